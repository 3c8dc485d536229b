# Under rules version 4, a market purchase can still depend on a cache

Status: fixed for a leader of this release, and open for the commands that 0.4.0 has logged

- **Found by** the fix of [that dependence](market_purchase_makes_replicas_diverge.md).
- **Symptom.** Under rules version 4, a market purchase with cancel-resting above `max_order_notional` can have another outcome on a replica that has restarted. A later replay of such a command can differ from what was published. Neither outcome trades.
- **Cause.** Logs of version 4 must keep their outcomes, and they do not say whether the leader had the firm's depth.
- **No fix exists for a logged purchase without later evidence.** A firm's fill-or-kill order builds its depth, and a snapshot follows. In one run node A keeps running, and in the other it restarts from that snapshot while it is a standby, which no log shows. A then becomes the leader, publishes its answer to the purchase, and dies before its next digest or snapshot. The survivors have the same log and snapshots, and the two runs need different answers.
- **Designs that were not built.** Either fixed answer renumbers some healthy log.
  - An amendment that pins the answer which matches the next snapshot's digest. 0.4.0 cannot read it, so it could be logged only after the finalization, whose snapshot already ends the divergence of restarted replicas. It would repair only replays of earlier entries whose recorded output is missing, and needs a replay of each such span for every combination of answers.
  - Making the caches equal with a preceding command. No command of version 4 builds or drops a depth without a report.
  - A mark in the command that makes replicas drop the depth first. 0.4.0 would replay that log differently.
- **Test.** `known_issue_market_purchase_diverges_before_finalization` in `lotus-ledger`.

## The leader's refusal

A leader of this release chooses what it proposes. Until its ledger has rules version 5, it refuses a market purchase with `Overloaded` if all of these may hold at its turn:

1. It cancels resting orders, and the operator limits the firm's `max_order_notional`. Otherwise no depth is read.
2. The firm or its risk group has a credit limit, or the book is about to leave continuous trading. Otherwise every check follows a preparation that has built the depth.
3. The firm has an offer in the book. Otherwise the depth is empty.
4. Some offer's price times the purchase's quantity exceeds `max_order_notional`. Otherwise both answers are "within the limit".

No cancel or trade makes a condition true, and stop sales count as offers. So the leader needs only the applied book and a summary of the sales that it has sequenced since: their highest price and their firms, for each instrument.
While a command that can change the operator's limits, the rules or the market phase is in flight, it refuses every such purchase. It decides when the purchase leaves its mailbox.

| Other form | Result |
|---|---|
| Refuse every purchase with condition 1 | With the venue's defaults, no market purchase works until the finalization |
| Decide exactly once nothing of the firm is in flight | Incomplete: other firms' orders in flight move the protection price and the purchase's value |
| Decide exactly once nothing in the instrument is in flight | A busy instrument never gets there |
| Refuse only if the applied state shows a shortage of credit | It misses the shortages that requests in flight cause |

- **Cost.** Before the finalization, a firm with a credit limit that quotes in a book with a very high offer must use a limit price or another self-trade prevention there. A book with over 1,024 offers counts as having one of a firm with over 1,024 orders.
  The leader decodes each request's action meanwhile. From version 5 on, an order pays one test of a pointer.
- **First attempt.** It searched only the book, and assumed both kinds of offer after 1,024 offers or stops. The independent test of credit showed that this refused a firm without any order. The stop sales now have an index by limit
  price, and the firm's orders are searched first. `finds_the_own_and_the_high_offers_of_a_large_book_or_a_large_firm` covers that.
- **Test.** `admits_no_purchase_that_depends_on_a_cache_behind_random_pending_commands` in `lotus-ledger` compares each admitted purchase with a replica without caches.
  `refuses_only_a_market_purchase_that_can_depend_on_a_cache_until_the_finalization` in `lotus-sim` covers the leader.

## Second reading

Verdict: holds in part.

- It holds for a purchase of 0.4.0's leader that no digest or snapshot follows.
- That is the rare case. Usually a later snapshot exists, and its digest shows which answer the leader gave. The two runs say nothing about it.
- The fix that is left: a replay tries the answers of the purchases between two snapshots, and keeps those that reach the second one. That needs no amendment in the log. Its cost grows with the number of such purchases, which is no proof.
