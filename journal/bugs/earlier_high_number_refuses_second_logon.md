# After one FIX `Logon` with a high 34, a valid second `Logon` of a whole second was refused

- **Found by** the independent test of the session fixes.
- **Symptom.** Another engine had tried 34=100. A later logon, logout and logon in one second got "needs a higher MsgSeqNum".
- **Cause.** One field served as both the previous and the highest `Logon` number.
- **Fix.** The checkpoint has both.
- **Test.** `compares_a_logon_of_the_same_whole_second_only_with_the_previous_number` in `lotus-fix`.
