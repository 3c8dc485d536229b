# After many failed replaces, a restarted client's cancel of an alias gets `UnknownOrder`

- **Found by:** the second reading of [`restart_ends_aliases`](restart_ends_aliases.md#second-reading), whose proof does not cover it.
- **Symptom:** One order has 9 failed new ids, or one connection has 65 refused replaces. The client restarts and cancels the oldest new id. It gets `UnknownOrder` while the order rests. A cancel under the id that the reports show works.
- **Cause:** The ledger keeps 8 failed new ids for an order (`MAX_ALIAS_COUNT`), and a connection passes on 64 refused replaces (`MAX_REFUSED_COUNT`). Both drop the oldest without recording that.
  So does a gateway that holds the replaces of 1,024 ended connections for an unavailable partition (`MAX_UNRECORDED_COUNT`), which no test shows.
- **Test:** `known_issue_many_failed_replaces_end_aliases` in `crates/lotus-gateway/src/aliases/ledger_tests.rs` expects the ambiguous refusal in both cases, and checks that 8 and 64 get it.
