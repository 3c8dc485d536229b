# A stale FIX `Logon` after midnight got filled orders refused

- **Found by** the independent test of the sessions area.
- **Symptom.** A standby's low number restarted the numbers. The primary returned, resent its confirmed orders, and
  got 380=4.
- **Cause.** The first fix of the lockout at midnight considered only requests before the stale `Logon`. A restart
  lowers the inbound number but not the report numbers, so the replay lacks those orders.
- **Fix.** The checkpoint stores the time of every restart. A resent request from before it is never refused, and
  gets 380=0 unless the replay has its report. After a restart at a number above 1, that extends 4 minutes, by which
  two clocks of a member may differ. Such a standby still displaces its primary, like one that sends 34=1.
- **Test.** `restarts_at_a_low_number_only_for_the_first_logon_of_a_day` in
  crates/lotus-fix/tests/acceptor/recovery.rs.
