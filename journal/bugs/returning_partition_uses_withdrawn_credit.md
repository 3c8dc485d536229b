# A returning partition uses credit that a missed raise has spent elsewhere

Status: fixed for the operator's limits, and open for a member's own

- **Found by:** reading the fix of [missed_raise_lets_trades_exceed_credit](missed_raise_lets_trades_exceed_credit.md); a script then showed it in 2 of 2 runs.
- **Symptom:** For about 200 ms after its return, a partition that has missed a temporary raise of a credit limit lets the firm trade past the limit.
- **Cause:** the returning partition gets only the last value of the limit. It sees no reduction, so it uses its share until the other asks again for its deficit.
- **Fix:** from cluster version 5, each reduction of a firm's or the default limit also writes an event, like a revocation. It has the replaced limit and the id of the previous event. A leader logs it before
  it trades, and the ledger then [grants only what that limit would leave](lowered_credit_limit_is_exceeded.md) until every peer has confirmed. A ledger that has missed two reductions assumes that there was no limit.

  Treating every copied record as a possible reduction would stop a firm in all partitions at each raise during an outage. Holding a raise back until every partition has it would make it useless then.

  Cost: one more control record for each firm whose limit was lowered. A partition that has missed a reduction grants less, or nothing, until its peers answer.
- **What remains:** a member's `SetLimit` goes to each partition by itself, so nothing records a value that a partition has missed. If the member raises and lowers its own limit during the outage, the returning
  partition uses its share until a peer's next request reaches it. The operator's limit still holds. Only a wait for every peer after each outage would prevent that, and one stopped partition would then stop the firm in another.
- **No fix exists** while two documented rules hold: a `SetLimit` is in effect in a partition once that has answered it, and a partition uses its part without its peers.
  The limit is 10 in three partitions, and partition 2 is down. In run A nothing happens. In run B the member sets 31 in the others, trades 10 there, and sets 10 again; both requests fail in partition 2.
  Then partitions 0 and 1 are cut off, partition 2 returns, and it gets an order worth 3. Its log, the control group and its messages are the same in both runs. It must accept the order in A, and not in B.
  - A record in the control group, as for the operator's limits, would make a member's `SetLimit` depend on that group, although its controls must work without it.
  - Giving up the first rule would work: a raise would wait until every partition has it. One stopped partition would then keep a firm at its old limit everywhere, in each outage, to protect a reduction
    whose failure in partition 2 the member was told. `collects_a_deficit_from_a_partition_that_has_missed_a_temporary_raise` requires the opposite.
- **Test:** `withholds_credit_in_a_partition_that_has_missed_an_operators_temporary_raise` in `crates/lotus-sim/src/tests/credit/limit_changes.rs`. `known_issue_returning_partition_uses_withdrawn_credit`
  is the same case with `SetLimit`, and is expected to fail.

## Second reading

Verdict: refuted as a proof that no fix exists.

- The two runs are equal only because a raise takes effect while a partition is down. A raise that waits for every partition is safe, and is the fix that is named above. Leaving it out is a choice of availability.
