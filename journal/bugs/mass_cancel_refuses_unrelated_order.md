# A mass cancel of the offers got a bid refused

- **Found by** the independent test of the revisions area.
- **Symptom.** A bid behind a waiting cancel got `Unavailable` on an idle venue when a mass cancel of the offers
  followed it.
- **Cause.** A mass cancel that passed held orders refused all those of its instruments, whatever their side.
- **Fix.** It refuses only those of its sides. That left the bid refused if a plain cancel was also held behind it.
  Since [one rule in the ledger](rejected_replace_aliases_live_order_id.md), no cancel waits at the gateway for an
  outcome, so nothing is held behind one.
- **Test.** `accepts_an_order_between_cancels_of_reused_ids_and_a_mass_cancel_of_the_other_side` in
  crates/lotus-sim/src/tests/requests.rs.
