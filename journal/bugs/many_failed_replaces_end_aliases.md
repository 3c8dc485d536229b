# After many failed replaces, a restarted client's cancel of an alias gets `UnknownOrder`

- **Found by:** the second reading of [`restart_ends_aliases`](restart_ends_aliases.md#second-reading), whose proof does not cover it.
- **Symptom:** One order has 9 failed new ids, or one connection has 65 refused replaces. The client restarts and cancels the oldest new id. It gets `UnknownOrder` while the order rests. A cancel under the id that the reports show works.
- **Cause:** The ledger keeps 8 failed new ids for an order (`MAX_ALIAS_COUNT`), and a connection passes on 64 refused replaces (`MAX_REFUSED_COUNT`). Both drop the oldest without recording that.
  So does a gateway that holds the replaces of 1,024 ended connections for an unavailable partition (`MAX_UNRECORDED_COUNT`), which no test shows.
- **Test:** `known_issue_many_failed_replaces_end_aliases` in `crates/lotus-gateway/src/aliases/ledger_tests.rs` expects the ambiguous refusal in both cases, and checks that 8 and 64 get it.

## A failed attempt

Two changes together gave the ambiguous refusal in both cases of the test, and left the recorded logs of version 4 unchanged. Both are reverted.

- **The ledger marked each order that had dropped an id**, in about 40 lines, and refused a later connection's cancel of any unknown id in that instrument while a marked order was live.
  The mark must follow every successful replace, because any new id may be the retry of a dropped one. An order that a market maker keeps replacing therefore never loses it.
  After 9 rejections, 981 successful replaces and a new login, the cancel of an unrelated order that had just been filled was refused as ambiguous. A program of 0.4.0 sees the retryable `Overloaded` for that.
  All three sequential models failed (seeds 189 and 938) with a refusal where `UnknownOrder` is right. It also changes the snapshots of version 5.
- **The gateway passed on 12,000 refused replaces**, the capacity of its table. A flag alone would not do, because the ledger needs each order to know when the refusal ends.
  The command had 156 KB, and applying it took 23 ms in one step, in a test build on a loaded machine. A throttled session could cause that with each login, and it only moves the limit.

**Not tried.** A filter of the dropped ids would confine the ledger's refusal until it saturates. The gateway could send its replaces in several commands, each with its own confirmation. There is no proof that no fix exists.
