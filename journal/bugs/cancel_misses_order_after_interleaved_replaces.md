# A cancel missed its order if over 4,096 failures separated two of its failed replaces

- **Found by** the independent test of the order path's fixes.
- **Symptom.** A session replaced each of 4,200 orders twice in one write, and all replaces were refused. The cancel of the last new id got
  `UnknownOrder` and the order stayed live, although its run of failed replaces began within the last 8,192.
- **Cause.** The gateway removed a link after 4,096 later failures if nothing depended on it yet. The next replace of its id began a chain that passed for complete.
- **Fix.** No link is removed for its age before 8,192 later failures. One without dependents does not count towards the 4,096 retained links,
  so unrelated failures still do not evict the chain of a held cancel.
  - Rejected: 8,192 recent links besides the retained ones. A chain could then exceed the 8,192 ids of a cancel, which would be refused where it works today.
  - Cost: a connection holds up to 12,288 failed replaces instead of 8,192, and one whose failures are unrelated holds 8,192 instead of 4,096.
    The links before one without dependents count as retained for longer, so a run that began before the last 8,192 failures can be refused sooner.
  - A replace that names a still older id was [another bug](replace_of_forgotten_id_misses_cancel.md).
- **Test.** In `crates/lotus-ledger/src/tests/cancel_chains.rs`, `cancels_the_order_whose_replace_names_any_of_the_last_8192_failures`.
  The sequential model there now excuses a miss only after twice the capacity.
  `rejects_the_cancel_of_a_finished_order_after_failed_replaces_were_removed` guards against a lasting refusal.
