# A cancel is refused behind a chain of over 8,192 failed replaces

Status: open

- **Found by** the review of the tests that [an earlier fix](expired_duplicate_replace_redirects_cancel.md) had changed. One no longer required this case.
- **Symptom.** 9,999 replaces of one order are refused, each naming the new id of the one before. A cancel of the last id gets `Overloaded`, also when
  retried, although it names one of the last 4,096 failed replaces. A cancel under the order's own id works.
- **Cause.** The gateway evicts the oldest links, and a refusal does not prove that their ids are absent.
- **No safe fix is known.** Release 0.2.0 guessed, and could cancel another order. The earlier entry has the rejected designs.
- **Test.** `known_issue_long_replace_chain_refuses_cancel` in `crates/lotus-ledger/src/tests/cancel_chains.rs`. It passes with 8,192 replaces.
