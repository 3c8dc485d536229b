# A mass cancel got an unrelated cancel refused

- **Found by** the independent test of the sessions area.
- **Symptom.** A cancel got `Unavailable` on an idle venue when a mass cancel of the other side followed it.
- **Cause.** A cancel that waited for an outcome was refused so that the mass cancel would not wait.
- **Fix.** The mass cancel passes it, and it keeps waiting, also during a replay.
  The wait has since been replaced by [one rule in the ledger](rejected_replace_aliases_live_order_id.md).
- **Test.** `keeps_a_waiting_cancel_that_a_mass_cancel_of_the_other_side_passes` in
  crates/lotus-sim/src/tests/requests.rs.
