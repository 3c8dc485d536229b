# One fill-or-kill market purchase hangs every replica

- **Found by** the independent test of the rules area.
- **Symptom.** A firm with a sell stop or an at-the-close sale, and no visible offer, sent a fill-or-kill market purchase with cancel-resting. No replica ever finished it, also after restarts.
- **Cause.** `prepare_action` repeated both preparations until they were complete in one pass. Both build the firm's depth, and an empty one is dropped. With a waiting order the build takes two steps, so each preparation discarded the other's progress.
- **Fix.** The continuation counts the complete preparations and repeats none. It has no rules version: no replica has published an outcome, and `SetRules(5)` would wait behind the command. Keeping the empty depth would also end the loop, but under version 4 it changes [other outcomes](market_purchase_makes_replicas_diverge.md). 0.4.0 still hangs on such a log until a snapshot follows the command.
- **Test.** `completes_every_kind_of_order_with_and_without_resting_orders_of_its_firm`, under both rules versions.
