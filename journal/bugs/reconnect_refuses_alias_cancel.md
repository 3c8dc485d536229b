# After a reconnect, the cancel of an alias is refused for good

- **Found by:** a review of the manual.
- **Symptom:** A cancel of the new id of a replace that has failed on an earlier connection gets the retryable `Overloaded` for as long as the order lives.
- **Cause:** [The aliases belong to a connection](reconnect_ends_aliases.md), and a request that was lost with it may have given the id another meaning.
- **Fix:** None yet. Removing the order needs the client to confirm what the id stands for, and a final refusal needs a reason that existing programs do not know. A cancel under the id that the reports show works.
- **Test:** `known_issue_reconnect_refuses_alias_cancel` in `crates/lotus-sim/src/tests/requests.rs` is expected to fail.
