# `break-trade` failed on a leader of the previous release

- **Found by:** the independent test of the ledger's fixes.
- **Symptom:** during the upgrade the command exited with 1, although the trade was broken.
- **Cause:** a fix had renamed a field of a logged type, which was also the admin API's JSON answer.
- **Fix:** the answer has a type of its own.
- **Test:** `reads_and_writes_the_answer_to_a_break_as_release_0_4_0_does` in `lotus-admin`, with an answer of that release. Only the tester's script was seen to fail before the fix.
