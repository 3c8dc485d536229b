# A cut-off old site kept trading after a promotion

Status: fixed, as far as any design can.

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
