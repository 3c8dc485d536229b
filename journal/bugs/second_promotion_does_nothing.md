# `promote` reported success on an outdated site that had been promoted before

- **Found by** the independent test of the site area.
- **Symptom.** It printed the first promotion's table and called the market closed, which was open on an outdated book.
- **Cause.** It took the record's `is_promoted` for a repetition, although the site had got a new standby site since.
- **Fix.** It is a repetition only if every ledger's last promotion names the record's present peer, and the site does not wait for that peer. A repetition says that nothing was changed, and makes no claim about the market.
- **Test.** `claims_hold_through_a_switchover_and_three_losses_of_a_site` in crates/lotus/tests/members/standby/claims.rs. The original script waits until the restarted site trades, which now needs `standby resume`; it passes with that step.
