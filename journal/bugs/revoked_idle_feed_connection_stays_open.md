# A revoked feed connection without a subscription stayed open

**Found by.** The independent test of the access area.

**Symptom.** It got no `Logout` after `revoke-login`.

**Cause.** The login was checked only when the process woke, and nothing woke it.

**Fix.** Such a connection checks every 100 ms, as SoupBinTCP does. That also sends it a changed `ChannelInfo`, which had the same
delay.

**Test.** `logs_out_a_revoked_connection_that_has_no_subscription` in `crates/lotus/tests/members/feed.rs`.
