# A FIX resend from within a list repeats 912=Y after only part of it

Status: fixed

- **Found by** the independent test of the connectors.
- **Symptom.** An engine requests processed messages from the middle of a mass status. A second 912=Y follows only the later orders, which looks like a shorter list.
- **Cause.** A rewind starts at the requested message. The gateway cannot tell whether the engine has lost the rest of the list, which needs exactly this answer, or has processed it.
- **Not built.** Rewinding to the start of the list would stop an engine that loses some message of every long resend from making progress.
- **Fix.** Every copy of 912=Y has the same `ExecID`, so an engine that has processed it skips it. It also has the length of the whole list in 911.
- **Test.** `repeats_the_end_of_a_list_with_its_exec_id_and_its_whole_count` in `crates/lotus-fix/tests/acceptor/rewinds.rs`.
