# A former line sender answered no re-request for old messages

Status: fixed

- **Found by** the independent test of the clients area.
- **Symptom.** A node handed a MoldUDP64 line back during the start of a day with two million orders. It then answered no re-request that needed the log, and its other lines were silent from the next start of a day.
- **Cause.** A cursor releases a recomputed result at its next read, and a sender without a line never reads. The result stayed charged to the one account of all MoldUDP64 readers, whose limit it exceeded, so no further task started.
- **Fix.** A sender releases its task whenever it skips its backlog. The other holders end with their connection or their answer.
  A line also checks its 60 s while it awaits a task, and the lines have an account of their own, so that a long backlog delays no re-request.
- **Tests.** `releases_the_task_of_a_line_that_it_gives_up` and `skips_a_backlog_whose_task_does_not_finish_in_time` in `crates/lotus-feed/src/mold/line.rs`.
