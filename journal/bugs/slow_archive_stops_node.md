# A slow archive stalled the log, and could stop the node

- **Found by** the measurements of the log (`log-write-path.md`).
- **Symptom.** While archive writes were slow, the log stopped after its four segments. Had it grown, the node would have exited at 1 GiB.
- **Cause.** New segments were prepared in the archives' job queue. Each group limits its own backlog, but nothing limited their sum, and one late group keeps every segment.
- **Fix.** The log has its own job thread. At half of its limit, while a checkpoint is due, the replicas take no more entries, as on a full disk, so leaders move or refuse orders.
- **Cost.** One more thread.
- **Test.** `trades_while_every_archive_stalls_and_pauses_before_the_log_reaches_its_limit` in `lotus-sim`.
