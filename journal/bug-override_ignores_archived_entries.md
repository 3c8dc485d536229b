# A forced sole voter reused indexes that its archive already held

- **Found by** the override phase of the group simulation, seed 52165.
- **Symptom.** The forced replica committed new entries at archived indexes, and then panicked.
- **Cause.** Its process had crashed during a catch-up. A job of the old process extended the archive afterwards, and nothing told the new process.
- **Fix.** A replica aligns its log with the end of its archive before an override. That does not cover a job which is still running when the operator's command arrives.
- **Test.** `keeps_entries_in_an_override_that_a_job_of_a_crashed_process_has_archived` in the group simulation.
