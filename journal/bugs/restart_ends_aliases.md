# A restarted client's cancel of an alias gets `UnknownOrder`

Status: fixed

The manual now states the promise, because no design can keep a stronger one.

- **Symptom.** Order 1 rests, a replace from 1 to 2 fails, the client restarts or omits [`LostAlias`](reconnect_ends_aliases.md), and its cancel of 2 gets `UnknownOrder`.
- **Proof.** Take two runs in which order 1 rests, the client's next message is lost with its connection, and a new connection cancels 2. In run A the lost message is the replace, and in run B
  it is a new order 2. The venue receives the same bytes in both, so it gives the same answer. Removing order 1 is wrong in B. A refusal tells the client to retry, and nothing ever changes
  the venue's knowledge, so B's cancel would never end while any older order rests; release 0.3.0 promises it `UnknownOrder`. Only the client knows which run it is in, and `LostAlias` is how it says so.
- **Rejected.** Keeping the aliases of the replaces that did reach the log. A client cannot rely on that, since it does not choose which ones arrive, and the replay already gives it their rejections.
- **The promise.** `UnknownOrder` means that no live order has the id or an alias from this connection. After `ReplayComplete` the reports give every live order's id, and no earlier request changes it.
- **Test.** `shows_a_restarted_client_the_live_id_of_each_order_whose_alias_has_ended` in `crates/lotus-sim/src/tests/requests.rs`.
