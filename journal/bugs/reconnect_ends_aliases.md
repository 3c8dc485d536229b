# After a reconnect, a cancel got `UnknownOrder` while its order was live

Status: fixed

- **Found by** a review of [the aliases](../order-ids.md). The manual stated it as a limit, but the libraries move without being asked.
- **Symptom.** A replace from 1 to 2 fails or is lost, the session moves, and a cancel of 2 gets `UnknownOrder`. Order 1 rests.
- **Cause.** The aliases belong to a connection, and a replace that never reached the log is known to nobody but the client.
- **Fix.** The libraries keep the new ids of the replaces that are not known to have succeeded, and announce one with `LostAlias` before another connection names it.
  Such a cancel is refused unless it finds an order. Beyond 4,096 they keep one range of ids, which can only add refusals. A FIX session resends
  its unconfirmed replaces, which restores their aliases. For the confirmed ones its checkpoint has one bit, which turns "never entered" into "state unknown".
- **Rejected.** Refusing every cancel that finds nothing after a reconnect: a late cancel of a filled order is common. Restoring the alias itself: whether
  id 2 named another order at the time of the replace depends on the reports since, so each library would need a copy of the gateway's rules.
- **Tests.** `refuses_the_cancel_of_a_replace_that_has_failed_on_an_earlier_connection` in `crates/lotus-sim/src/tests/requests.rs`, its FIX counterpart in `fix_requests.rs`, and one in each library.
