# After a reconnect, the cancel of an alias is refused for good

- **Found by:** a review of the manual.
- **Symptom:** A cancel of the new id of a replace that has failed on an earlier connection gets the retryable `Overloaded` for as long as the order lives.
- **Cause:** [The aliases belong to a connection](reconnect_ends_aliases.md), and a request that was lost with it may have given the id another meaning.
- **Fix:** The refusal is now final, and names its cause. No fix lets the venue remove the order. A cancel under the id that the reports show works.
- **Test:** `known_issue_reconnect_refuses_alias_cancel` in `crates/lotus-sim/src/tests/requests.rs` expects the removal.

## The final refusal

The ledger gave one `Overloaded` for two causes: reports that it lacks for a moment, and a chain that leads to no live order but may lack an id. From rules version 5 it tells them apart.
The second is `Refused` with the appended `is_ambiguous`, or FIX's j with 380=1. It is given exactly where a complete chain would give `UnknownOrder`, so no cancel removes another order than before.
The gateway keeps the refusal retryable if it has cut the chain itself, for the session's rate or during a FIX replay.

This also ends the lasting refusal after [a full table](full_alias_table_refuses_cancels.md), and that of a FIX id derived from [an ambiguous one](lost_replace_onto_filled_id_misses_cancel.md). The gateway's own detection of the latter is removed.

- **Rejected.** `Invalid` or `Rejected` would be final for programs of 0.4.0 too, but they would take the order for gone, and that release promises them `Overloaded`.
- **Cost.** One byte in `Refused`. A native program that does not read the flag, and any program until the upgrade is finalized, still sees `Overloaded`.
- **Tests.** The three sequential models in `crates/lotus-gateway/src/aliases/ledger_tests.rs` allow the final refusal only for a lost alias or a full table, and the retryable one only while the ledger's history starts.
  `refuses_the_cancel_of_a_replace_that_has_failed_on_an_earlier_connection` and `rejects_a_cancel_as_ambiguous_if_a_fill_of_its_id_may_precede_a_lost_replace` cover both protocols.

## No fix removes the order

Orders 1 and 7 rest, and a replace from 1 to 2 is rejected. The client's next message is lost with its connection, and the next connection cancels 2. In run A the lost message is a heartbeat, and the cancel means order 1.
In run B it is a replace from 7 to 2, and the cancel means order 7. The venue receives the same bytes in both, with or without `LostAlias`. Only the client can name the order, which it does by canceling under the reported id.

FIX's message j in place of 9 has the same cause: after a lost connection, an id that the log lacks may be that of a lost replace, so 39=8 could be false.

## Second reading

Verdict: holds in part.

- It holds if the connection has broken and the client says no more than the id. Neither order may then be removed.
- The bytes are equal only because `LostAlias` has no other field. A library that has survived knows each replace that it has sent, so it knows which run it is in. It could append the replaced id to `LostAlias`, and that fix is left.
- After a `Logout` no message is lost, so run B is impossible. The gateway could log that the connection's replaces are complete.
