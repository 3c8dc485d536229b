# An old site traded again after a promotion

- **Found by** the independent test of the admitted limits.
- **Symptom.** The old site was stopped before the promotion, as required. It restarted while the promoted site did not answer, and filled a resting order a second time.
- **Cause.** A starting node waited only 2 s for the other site.
- **Fix.** The timeout is gone. Each process needs a fact: a majority of its site knows no other site, the other site answers, a peer that has such a fact says so (cluster version 5), or an operator runs `standby resume` or `promote`.
  A waiting node is not ready, and not eligible for leadership. An answer counts only from the site's [current peer](replaced_standby_confirms_old_site.md), and [after a commit there](paused_standby_node_confirms_old_site.md).
  A node that merely sees a higher epoch after its start is not confirmed: the promotion may have committed before the stop, and been applied after it.
  **Cost:** a primary site whose nodes have all stopped does not trade until the other site answers or an operator resumes it. Before the upgrade is finalized, that holds for each restarted node.
  **What remains:** a site that has run throughout, against the operator's statement, sees the same messages whether the link is cut or the other site is promoted. It must trade in the first run. Only the tokens below stop it.
- **Test.** `trades_after_a_restart_without_the_other_site_only_once_an_operator_resumes_it` in crates/lotus-sim/src/tests/site_promotions.rs, and `serves_no_partition_and_no_login_on_an_old_site_that_restarts_after_a_promotion`, whose cut now lasts 6 s.

## A site that has run throughout

Logins carried no site epoch. The reasoning was that the old site already refuses a client with the new generation's numbers. That stopped the client for good
instead of moving it, missed a session without such a number, and left the old site trading with everyone else.

| Option | Result |
|---|---|
| The client refuses a lower epoch | Protects that client only. It also refuses a venue that was restored from an older backup |
| The login states a bare epoch, and the site stops | Any member could stop the venue with one number |
| A lease from the standby site | A cut link would stop the primary |
| **The login repeats an epoch and a keyed hash of it** | Chosen. The sites share the key in their records. A wrong proof is ignored, so a restored venue accepts the client |

The gateway refuses at once and closes its node. Its shard then commits the role `Superseded`, which stops the other nodes and survives restarts.
That write compares the record, so a node that has merely missed a switchover changes nothing.

A site that neither the promoted site nor one of its clients reaches cannot know, and trades on. FIX engines repeat no field of an earlier Logon, so they carry no epoch.

Tests: `stops_a_cut_off_old_site_at_the_login_of_a_client_of_the_promoted_one`, `ignores_a_later_site_epoch_with_a_wrong_proof`.

**The first version broke 3 of 60 switchovers in the simulator.** It assumed that only a primary issues tokens. But a site that hands over has the next epoch a moment
before its gateways close, and a login in between took that epoch to the successor, which stopped as superseded. A site now issues tokens only while its record says primary.
Test: `issues_no_token_of_the_next_epoch_while_it_hands_over`.
