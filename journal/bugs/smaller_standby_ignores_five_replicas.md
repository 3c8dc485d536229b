# `set replicas=5` succeeded beside a standby site of three nodes

- **Found by** the independent test of the site area.
- **Symptom.** That site traded on three replicas, and `rejoin` failed after it had renamed the directory.
- **Cause.** The check saw only the primary's nodes.
- **Fix.** It also checks the other site's layout, and `rejoin` checks before it changes anything. **Cost:** raising the setting needs that site's answer.
- **Test.** `refuses_more_replicas_than_the_standby_site_can_hold` in crates/lotus/tests/members/standby/rejoin.rs.
