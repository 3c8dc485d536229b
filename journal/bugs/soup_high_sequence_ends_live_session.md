# The highest SoupBinTCP sequence number ended a live session

**Found by.** The independent test of the connectors area.

**Symptom.** A login with 2^64 − 1 got the end of the session.

**Cause.** Its position saturated at the value that also stands for the end of a session that has not ended.

**Fix.** Positions stay below that value, also for MoldUDP64 re-requests.

**Test.** `waits_at_the_highest_sequence_number` in `crates/lotus/tests/members/soup.rs`.
