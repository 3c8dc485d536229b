# Under rules version 4, a market purchase can still depend on a cache

Status: open

- **Found by** the fix of [that dependence](market_purchase_makes_replicas_diverge.md).
- **Symptom.** Until the upgrade is finalized, a market purchase with cancel-resting above `max_order_notional` can have another outcome on a replica that has restarted. A later replay of such a command can differ from what was published. Neither outcome trades.
- **Cause.** Logs of version 4 must keep their outcomes, and they do not say whether the leader had the firm's depth.
- **Fix.** None yet. Either fixed answer renumbers some healthy log. A replay could try both answers, and pin the one that matches the next snapshot's digest; that was not built.
- **Test.** `known_issue_market_purchase_diverges_before_finalization` in `lotus-ledger`.
