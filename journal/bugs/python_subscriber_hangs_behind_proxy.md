# A Python subscriber stayed silent behind a proxy

**Found by.** The independent test of the feed area.

**Symptom.** The login succeeded, and neither an event nor an error followed. The drop copy shares the code.

**Cause.** A channel used only the addresses in `ChannelInfo`, which the member could not reach.

**Fix.** Once all of them have failed before a login, the channel also tries the configured addresses, without a backoff
between them.

**Test.** `test_subscribes_at_its_configured_addresses_if_the_listed_ones_are_unreachable` in `python/tests/test_cluster.py`.
