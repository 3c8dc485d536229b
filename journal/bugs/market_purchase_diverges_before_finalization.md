# Under rules version 4, a market purchase can still depend on a cache

Status: open

- **Found by** the fix of [that dependence](market_purchase_makes_replicas_diverge.md).
- **Symptom.** Until the upgrade is finalized, a market purchase with cancel-resting above `max_order_notional` can have another outcome on a replica that has restarted. A later replay of such a command can differ from what was published. Neither outcome trades.
- **Cause.** Logs of version 4 must keep their outcomes, and they do not say whether the leader had the firm's depth.
- **No fix exists without later evidence.** A firm's fill-or-kill order builds its depth, and a snapshot follows. In one run node A keeps running, and in the other it restarts from that snapshot while it is a standby, which no log shows. A then becomes the leader, publishes its answer to the purchase, and dies before its next digest or snapshot. The survivors have the same log and snapshots, and the two runs need different answers.
- **Designs that were not built.** Either fixed answer renumbers some healthy log.
  - An amendment that pins the answer which matches the next snapshot's digest. 0.4.0 cannot read it, so it could be logged only after the finalization, whose snapshot already ends the divergence of restarted replicas. It would repair only replays of earlier entries whose recorded output is missing, and needs a replay of each such span for every combination of answers.
  - Making the caches equal with a preceding command. No command of version 4 builds or drops a depth without a report.
  - Refusing such purchases until the finalization. The leader cannot know the book at the command's turn, so it would refuse every market purchase with cancel-resting of a firm with both limits, although most have one outcome.
- **Test.** `known_issue_market_purchase_diverges_before_finalization` in `lotus-ledger`.

## Second reading

Verdict: holds in part.

- For a command that a leader of 0.4.0 has logged, and whose output no digest, snapshot or recorded chunk shows, it holds. It applies unchanged to the purchase at the close.
- It does not cover a leader of this release, which chooses what it proposes. That can refuse the purchase while the outcome may depend on the cache. The third design above is such a fix, and was rejected for its cost alone. It need not refuse a firm that has no offer in that book and no request in flight.
- Nor does it cover a replay with later evidence, for which the first design is a fix.

The leader's refusal was then designed against the code, in three forms, and not built:

| Refuses a market purchase with cancel-resting under `max_order_notional` | Result |
|---|---|
| always | Complete. With those two as the venue's defaults, no market purchase works from the first upgraded leader until the finalization |
| if the firm has an offer in the book, or a request in flight | Complete. It refuses the firms that use cancel-resting, for as long as they quote, and needs a count of each firm's requests on the path of every order |
| if the applied state shows a shortage of credit or a pending phase | It refuses nothing that would trade, but misses a shortage that requests in flight cause, which is how a busy firm gets one |

The first two stop valid orders in every upgrade, to prevent a divergence that needs a cached depth, a restart, and a purchase at the limit during a shortage or a change of phase, and in which nothing trades.
A mark in the command that makes replicas drop the depth first would refuse nothing, but 0.4.0 would replay that log differently.
