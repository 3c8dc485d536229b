# A partition confirmed a first credit limit during its scan

- **Found by** an independent test of the [jobs](../jobs.md), before any release had them.
- **Symptom.** A firm with 90,000 orders in one partition traded 30 to 50% past its first limit in another.
- **Cause.** A job leaves the table of jobs for the length of its step, and the ledger can pause there. A peer's check that arrived in such a pause saw no scan and only a part of the exposure, and was confirmed. The tests had examined the state only between entries.
- **Fix.** Whatever can run during a pause reads the jobs through `iterate_all_jobs` or `has_job`, which include the current one. The other readers of the table run inside commands, or only plan the next step.
- **Test.** `confirms_no_first_limit_at_any_pause_of_its_scan` in `lotus-ledger`.
