# A later order overtook a mass status request

- **Found by:** the independent test of the record area.
- **Symptom:** A mass status request waited behind a cancel, and its answer listed an order that the session had sent after it.
- **Cause:** Nothing held the orders in the other instruments' mailboxes.
- **Fix:** An order that leaves its mailbox waits for its connection's earlier mass status requests. It still counts as queued, so its cancels follow it. Cost: beyond 128 such orders, a further one is refused. A later cancel of another order still passes, because no status request may delay it.
- **Test:** `holds_a_later_order_until_the_mass_status_request_has_left` in `crates/lotus-partition/src/leader/admission.rs`.
