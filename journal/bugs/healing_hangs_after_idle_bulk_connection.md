# Healing hung when a firewall had expired the bulk connections

**Found by.** The independent tests of the record area and, as `dead_bulk_connection_blocks_catch_up`, of the cluster area.

**Symptom.** Behind a stateful firewall, the replacement of a failed replica got no entry for about 15 minutes, and nothing named
a cause.

**Cause.** A bulk connection carries nothing between catch-ups, so the firewall forgot it. Only the main connection was monitored.

**Fix.** Each end sends an empty padding frame every second, and resets the link after six seconds, or six failure timeouts,
without input. TCP keepalive was rejected: it ends at a relay or a proxy, and the test networks cannot exercise it. The cost is a
new frame kind, and five bytes a second on each link.

**Test.** `keeps_bulk_connections_from_expiring_in_a_firewall` and `replaces_a_link_whose_bulk_connection_is_silently_dropped` in
`crates/lotus-transport/tests/transport/idle_links.rs`.
