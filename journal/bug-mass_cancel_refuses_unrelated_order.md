# A mass cancel of the offers got a bid refused

Status: open

- **Found by** the independent test of the revisions area.
- **Symptom.** A bid behind a waiting cancel got `Unavailable` on an idle venue when a mass cancel of the offers
  followed it.
- **Cause.** A mass cancel that passed held orders refused all those of its instruments, whatever their side.
- **Fix.** It refuses only those of its sides, as the partition does. The bid is still refused if a plain cancel in
  its instrument is also held behind it, and a selected order still gets `Unavailable` instead of `Overtaken`.
- **Test.** `refuses_an_order_behind_a_waiting_cancel_only_for_a_mass_cancel_of_its_side` in
  crates/lotus-sim/src/tests/requests.rs. `known_issue_mass_cancel_refuses_unrelated_order` shows what remains.
