# A returning partition uses credit that a missed raise has spent elsewhere

Status: fixed

- **Found by:** reading the fix of [missed_raise_lets_trades_exceed_credit](missed_raise_lets_trades_exceed_credit.md); a script then showed it in 2 of 2 runs.
- **Symptom:** For about 200 ms after its return, a partition that has missed a temporary raise of a credit limit lets the firm trade past the limit.
- **Cause:** the returning partition gets only the last value of the limit. It sees no reduction, so it uses its share until the other asks again for its deficit.
- **Fix for the operator's limits:** from cluster version 5, each reduction of a firm's or the default limit also writes an event, like a revocation. It has the replaced limit and the id of the previous event. A leader logs it before
  it trades, and the ledger then [grants only what that limit would leave](lowered_credit_limit_is_exceeded.md) until every peer has confirmed. A ledger that has missed two reductions assumes that there was no limit.

  Treating every copied record as a possible reduction would stop a firm in all partitions at each raise during an outage. Holding a raise back until every partition has it would make it useless then.

  Cost: one more control record for each firm whose limit was lowered. A partition that has missed a reduction grants less, or nothing, until its peers answer.
- **Fix for a member's own limit:** a `SetLimit` goes to each partition by itself and must work without the control group, so nothing can record a value that a partition has missed. From rules version 5 a raise
  or removal therefore applies only once every peer has confirmed that its own limit is at least as high. Each partition has then logged every limit that another can have used, and treats the return as a reduction.
  Until then the lowest limit since the last confirmation decides the grants, the deficits and the gifts. Only the final rejection uses the new one, so that an order between the two is refused retryably.

  The operator's lower limit could hide a member's reduction in the same way: one partition had logged no change, while another lacked the `SetLimit` and used the operator's next raise. A firm's reduction now has a check
  of its own, and until that is confirmed the previous value counts as far as the operator's limit allows it.

  Cost: a member's raise takes one check, which starts within 25 ms or at the first refusal. It has no effect while any partition is down or lacks it.
  An independent test found that the checks' intervals, which doubled without a bound, could delay it by the length of an outage if the returning partition already had that value. They now stop at 1 s.
- **A wrong proof:** an earlier entry claimed that no fix exists, from two runs that were equal only because a raise took effect while a partition was down.
- **Test:** in `crates/lotus-sim/src/tests/credit/limit_changes.rs`, `withholds_credit_in_a_partition_that_has_missed_an_operators_temporary_raise`, `withholds_a_members_raise_while_a_partition_lacks_it`,
  `grants_a_members_raise_once_every_partition_has_it` and `keeps_a_members_lower_limit_that_a_peer_lacks_when_the_operator_raises_its_own`.
  `collects_a_deficit_from_a_partition_that_has_missed_a_temporary_raise` required a member's raise to apply during an outage, and now makes the same assertions with the operator's.
  That was weaker, because that peer sends a check, so `collects_a_deficit_from_before_the_finalization_from_a_peer_that_sends_no_check` was added.
