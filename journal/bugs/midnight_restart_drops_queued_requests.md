# Requests queued before a day's first FIX logon got no outcome

- **Found by** the independent test of the sessions area.
- **Symptom.** A cancel and an order that QuickFIX had numbered before its `Logon` were never answered.
- **Cause.** The first fix of the lockout at midnight requested nothing before that `Logon`.
- **Fix.** The venue requests the messages from 1, and answers the requests with 380=0.
- **Test.** `restarts_at_a_low_number_only_for_the_first_logon_of_a_day` in
  crates/lotus-fix/tests/acceptor/recovery.rs.
