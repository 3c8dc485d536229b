# Partitions stayed stopped after all processes had crashed and one stayed down

Status: fixed

- **Found by** the independent test of the admitted area, with `lotus bench --fault 2:kill:all:1 --fault 2:kill:node=0`.
- **Symptom.** In three of four runs, about a tenth of the requests were refused to the end.
- **Cause.** A leader had sent an entry to the dead node alone, [and had not synced it](restarted_leader_waits_for_dead_standby.md).
- **Fix.** The leader regains such entries from its machine's memory.
- **Test.** `resumes_after_all_processes_crash_under_load_and_one_stays_down`.
