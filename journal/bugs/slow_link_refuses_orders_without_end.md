# One slow link got orders refused without end

**Found by.** The independent test of the overload area.

**Symptom.** With 30 ms of delay between two nodes, each refused every order for the partitions of the other, although both had
fast links to a third.

**Cause.** A link was relayed only after a suspicion, whose timeout grows with the round trip. Neither node is degraded, because
each has a fast link.

**Fix.** After 400 ms of round trips above half of `order_deadline`, the dialer opens a new direct and a new relayed connection,
and compares the best of at least eight round trips on each. It switches if the relay is twice as fast. Comparing the relay with
the live link was rejected, because a backlog of its own traffic would cause a switch. The direct path returns after 5 s under
stricter limits. The cost is two connection attempts every 5 s on a slow link that no relay improves.

**Test.** `relays_while_the_direct_path_is_too_slow_for_orders` in `crates/lotus-transport/tests/transport/relay.rs`;
`keeps_slow_links_direct_if_no_relay_is_faster` guards against needless switches.
