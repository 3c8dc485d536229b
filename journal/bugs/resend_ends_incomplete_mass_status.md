# A FIX resend from within a list repeats 912=Y after only part of it

Status: open

- **Found by** the independent test of the connectors.
- **Symptom.** An engine requests processed messages from the middle of a mass status. A second 912=Y follows only the later orders, which looks like a shorter list.
- **Cause.** A rewind starts at the requested message. The gateway cannot tell whether the engine has lost the rest of the list, which needs exactly this answer, or has processed it.
- **Not built.** Rewinding to the start of the list would stop an engine that loses some message of every long resend from making progress.
- **Test.** `known_issue_resend_ends_incomplete_mass_status` in `crates/lotus-fix/tests/acceptor/rewinds.rs`.
