# A restarted client's cancel of an alias got `UnknownOrder`

- **Found by:** a review of the manual, which stated it as a limit.
- **Symptom:** Order 1 rests, a replace from 1 to 2 fails, the client restarts or omits [`LostAlias`](reconnect_ends_aliases.md), and its cancel of 2 gets `UnknownOrder`.
- **Cause:** Only the connection and the library knew the alias, although the ledger had rejected the replace.
- **Fix:** From rules version 5, the ledger keeps the last 8 rejected new ids with each live order, and refuses a later connection's cancel of one with `Overloaded`. It does not remove the order, because a lost request may have given the id another meaning. Cost: two lookups in a mostly empty map for a session that changes ids.
  A replace that never reached the log has no fix. Take two runs in which order 1 rests, the client's next message is lost with its connection, and a new connection cancels 2. In run A the lost message is the replace, and in run B it is a new order 2. The venue receives the same bytes in both. Removing order 1 is wrong in B, and a refusal would never end there while any older order rests. A replace that a gateway or leader has refused is not in the log either, and the same proof covers it: let the gateway refuse that message in both runs, and then die. Only a commit
  before each refusal would tell the runs apart, and a refusal must also be possible while the partition is down or overloaded. In that case the client was told that its replace had no effect.
- **Test:** `refuses_the_cancel_of_an_earlier_connections_failed_replace_while_its_order_lives` in `crates/lotus-ledger/src/tests/format_3.rs`. `shows_a_restarted_client_the_live_id_of_each_order_whose_alias_has_ended` in `crates/lotus-sim/src/tests/requests.rs` expected `UnknownOrder`, and now expects the refusal. The sequential model in `crates/lotus-gateway/src/aliases/ledger_tests.rs` accepts a refusal for such an id alone, and only where it removes no order. The known-issue script `restart_ends_aliases.py` shows the refused replace.

## An earlier reading

Verdict: holds in part.

- For a lost replace it holds. The venue never had the id, a restarted client has forgotten it, and refusing every unknown id would never end.
- For a refused replace, the proof needs the gateway to die. A gateway that survives has the id, and could keep it for the session's next connection, or log it once the partition serves again. That part, which the known-issue script shows, has a fix.
- No fix exists if the replace was lost, or if its gateway fails before it can pass the id on.

## A gateway that survives

That part is built. When a native connection ends, its node keeps the new ids of its last 64 refused replaces whose orders may be live. The session's next native connection there treats each as announced with `LostAlias`.
A client usually restarts at the same node, because the libraries choose the first gateway by session.

- **Cost.** As after `LostAlias`, the refusal lasts for that connection even if the order has ended meanwhile.
- **Rejected.** Passing on the links themselves would remove the wrong order after a lost replace onto the same id. Logging each refused replace would defeat the throttle that refuses it.
- **What remains.** A restart at another node, and a lost replace. The known-issue script now shows the first.
- **Test.** `refuses_a_restarted_clients_cancel_of_a_replace_that_the_same_node_has_refused` in `crates/lotus-sim/src/tests/requests.rs`.

## A restart at another node

From cluster version 5, the gateway also sends those replaces to their partitions when the connection ends, and again on each new stream until the partition has [confirmed them](leader_failure_drops_refused_replaces.md). The leader logs
`RecordFailedReplaces`, and the ledger keeps each new id with its live order, like that of a rejected replace. It only ever turns `UnknownOrder` into [the ambiguous refusal](reconnect_refuses_alias_cancel.md#the-final-refusal).

- **Two further cases** had the same wrong answer, and are fixed: a rejected replace of a refused one's new id, and a refused replace on the new connection that names an alias of the old one.
- **Cost.** At most one command for each partition and login. A session's logins are rate-limited, so this does not defeat the throttle.
- **Tests.** `refuses_a_restarted_clients_cancel_of_a_replace_that_another_node_has_refused` in the simulator. The model's short histories now end with a new login, on which no alias may get `UnknownOrder` or remove an order.
- **What remains** is what the proof covers: a lost replace, and a gateway that fails, or is slower than the client's next cancel, before its message is logged. The known-issue script shows the lost replace.

## Second reading

Verdict: holds in part.

- It holds for a lost replace, and for a gateway that fails before its message is logged.
- The code gives the same wrong answer in cases that the two runs do not cover, because the venue had the id and dropped it. An order keeps 8 failed new ids (`MAX_ALIAS_COUNT`), also of rejections that are in the log.
  A connection passes on its last 64 refused replaces (`MAX_REFUSED_COUNT`), which one refused update of 100 orders exceeds. A gateway keeps the replaces of 1,024 ended connections for a partition.
- The fix that is left: record that an id was dropped, and refuse the session's unknown ids as ambiguous while an order from before that rests. A connection's full table already does that. These cases are [`many_failed_replaces_end_aliases`](many_failed_replaces_end_aliases.md).
