# A command that panics stops its partition while a replica is missing

Status: open

- **Found by** the review of the manual's stated limits.
- **Symptom.** With one standby killed, an injected panic in one instrument left another of its partition without an accepted order for the 15 s observed.
- **Cause.** A skip record needs the vote of every voter.
- **Why a majority is not safe.** A replica publishes a committed command's output as soon as it has applied it. Let A and B fail on a command while C is unreachable. In one run C is dead. In another, C has a binary without the defect, and has reported the command's trade. A and B observe the same in both, so a rule that skips in the first run loses a reported trade in the second. Nor can they postpone the command and continue with other instruments: report numbers, feed numbers and risk totals are per partition, and depend on its result.
  A safe fix must therefore withhold all output until a majority has *applied* the command.
- **What that protocol requires.** It was designed, and not built.
  - No existing message can carry the evidence. A standby applies a command only after it has learned of the commit, so every order needs a second round trip. A standby cannot apply earlier, because a book has no undo for an entry that a new leader replaces.
  - Reports and the feed are not the only output. Book snapshots, order queries, replays, archived snapshots and offline exports all read the applied state, and each would need a second, confirmed state or a wait.
  - A vote must outlast its process. Otherwise A votes, restarts with a repaired binary and forms a majority with C, while the leader skips on the votes of A and B. That needs a new stored record.
  - It adds stops. With one replica down, the leader acknowledges nothing while the other standby rebuilds its state or falls behind in applying. Today it needs only that standby's disk, as F3 promises. Such a rebuild follows every restart and catch-up, whereas this bug needs a defect in the book.
- **If C never received the command.** A leader could know that, but not that it stays so. C can return while the skip record is in flight, fetch the command from either replica, and apply it before the record arrives, because a commit index reaches it in steps. Preventing that needs a barrier in replication: no replica may reveal a commit index between the command and its skip record. It was not built, and would not cover a replica that fails after the command was sent.
- **An earlier reading.** Verdict: refuted as a proof that no fix exists. The two runs show only that a majority is unsafe while replicas publish at once, and the protocol above is a fix with a cost. An operator's statement that C is stopped and ran the same binary would be a cheaper one.
- **Healing does not end the stop,** because [the replaced replica may have published the result](healing_skips_reported_command.md) too.
- **What is proven.** No rule ends the stop without an operator while two things hold: an order is reported after one round of replication, and a commit needs only a standby's disk (F3).
  Under those, C may be the leader, commit the command with A's disk, apply and report it, and be cut off before A and B fail on it. In the other run C fails on it too, and dies.
  A and B get the same messages in both. The first run must never skip, and the second must skip to end the stop. The protocol above escapes that only by giving up both properties for every order.
- **Test.** The known-issue script `panic_waits_for_missing_replica.py`.
- **An operator can end the wait.** `lotus admin skip-without` states that the absent nodes run the same release, which is the fact that tells the two runs apart. The leader counts that as their vote on the command that it waits to skip,
  only while it suspects them, and discards it like any vote when their link changes. The test is `skips_a_command_without_a_stopped_node_on_the_statement_of_an_operator` in the `members` suite.
- **Fixed: the tools meanwhile.** `backup`, `journal verify` and `journal export` failed, because no replay can pass that command until its skip is decided. They now end before it.
  - A backup takes that partition from a replica that awaits the skip, up to the previous entry, and states that entry's time as the end of what it holds. A copy with the command was rejected: the cluster may skip it, and a restore with a repaired release would then give other reports the same numbers.
  - `verify` and `export` warn. They still fail if a replica has a later snapshot, because a replica has then applied the command.
  - The test is `backs_up_verifies_and_exports_a_partition_that_awaits_a_skip_record` in the `members` suite.

## Second reading

Verdict: holds in part.

- The two runs are equal for A and B while an order is reported after one round of replication, and a commit needs only a standby's disk.
- Both are choices of the design. The guarantees promise a latency and that the faster standby suffices, and neither property itself.
- The fix that is left is the protocol above: no output before a majority has applied the command. So the bug is open for its cost, and `skip-without` ends each stop.
