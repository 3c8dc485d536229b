# A cancel waits behind another firm's long command

Status: open

- **Found by** the benchmarks and the independent test of the timing promises.
- **Symptom.** A cancel waits 0.4 to 1.2 s behind a mass cancel of a million orders, or a large sweep.
- **Cause.** A partition applies its commands in order, each to its end.
- **Why it is not split.** Splitting helps only if the other firm's cancel is applied between two parts. That contradicts two promises: "Nothing else happens in the
  partition between its first and last cancel" in `docs/members/protection.md`, and "atomic per partition" for a mass cancel or kill switch in
  `docs/concepts/guarantees.md`. Nor can the cancel be ordered first, once the long command has published a numbered event. An order that sweeps the book
  cannot be split either: the cancel may be of an order that it has yet to reach, which price-time priority gives to the earlier command.
  Expiries and revocations have no such promise.
- **No complete fix exists.** Let one order fill n resting orders of a session whose cancel is sequenced next. The session's reports are numbered without gaps and
  delivered in order, so the cancel's outcome follows n `Executed` reports, and n has no limit. A limit would reject orders that the rule book accepts.
- **Not fixed in part either.** The outcome for a firm that the long command does not touch could be computed early, since it needs only the count of that command's
  events in its instrument. But a command that panics is skipped on every replica, which changes that count, and an acknowledged sequence number cannot be
  withdrawn. The gateway's stream and the partition's report positions are also numbered in the order of application. This was examined, not built.
- **Test.** The known-issue script `cancel_waits_behind_long_command.py`. With 300,000 orders a release build shows 65 ms, against 4 ms without the trigger.
