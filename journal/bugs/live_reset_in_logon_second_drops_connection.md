# A live FIX reset in the second of the `Logon` closed the connection without a `Logout`

- **Found by** the independent test of the session fixes.
- **Symptom.** With a clock that was 3 s off, the socket closed without a message. With a correct one, the reset was accepted against the manual.
- **Cause.** A live reset was checked against an empty state, so its epoch could equal or precede that of its connection.
- **Fix.** It has the same check of 52 as a first message, and gets a `Logout` that names the cause.
- **Test.** `answers_a_live_reset_whose_sending_time_is_not_later_with_a_logout` in `lotus-sim`.
