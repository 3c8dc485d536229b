# QuickFIX could not log on after midnight

- **Found by** the independent test of the FIX area.
- **Symptom.** Every `Logon` of the new day was refused with "MsgSeqNum too low".
- **Cause.** The numbers restarted only at 34=1, which the engine had used for a failed attempt.
- **Fix.** The first `Logon` of a date, by its `SendingTime`, also restarts them if its number is too low. Resent
  requests from before that get 380=0
  ([stale_logon_refuses_executed_orders](stale_logon_refuses_executed_orders.md)).
- **Test.** `restarts_at_a_low_number_only_for_the_first_logon_of_a_day` in
  crates/lotus-fix/tests/acceptor/recovery.rs.
