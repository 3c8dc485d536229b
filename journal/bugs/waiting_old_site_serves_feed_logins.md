# A site that waited for the other one served market data

Status: fixed

- **Found by** the independent test of the tools area.
- **Symptom.** An old site restarted after a promotion, with the link still cut. It accepted logins on the feed port, also one that the promoted site had revoked, served its outdated book and a void trade, and sent heartbeats on its lines.
- **Cause.** [The wait](cut_off_site_keeps_trading.md) closed the gateway and stopped the leaders. The feed knew only the site's role, which was still that of the primary.
- **Fix.** The publisher gets the confirmation too. Without it no replica is current, which covers streams, snapshots, trade pages and lines. A waiting node answers each login with `Move`, or over SoupBinTCP with rejection `S`.
  A superseded or standby site still accepts a login, in order to name the other site's addresses.
- **Test.** `accepts_no_feed_login_and_sends_no_line_while_a_site_waits_for_the_other` in `crates/lotus-sim/src/tests/sites.rs`.
