# A bad sector in the log kept a node from starting

- **Found by** the durability audit (`durability-audit.md`).
- **Symptom.** The node exited with a read error at every start, until an operator emptied its directory and so discarded its intact archives too.
- **Cause.** An unreadable page of the log was fatal, because zeros in its place could pass for a torn tail.
- **Fix.** A page that fails a second read counts as zeros and as damage. The node keeps the intact prefix, sets the files aside, and recovers from its peers before it votes.
- **Test.** `reports_a_bad_sector_in_the_write_ahead_log_as_damage` in `lotus-journal`. It replaces the test that required the refusal, and includes a bad sector in the last write.
