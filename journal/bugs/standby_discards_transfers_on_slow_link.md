# A standby site discarded its transfers on a slow link

- **Found by** the independent audit.
- **Symptom.** With under 1.7 Mbit/s for each lagging partition, it fetched the same 8 MiB again every 40 s.
- **Cause.** The timeout covered the whole body, whatever its progress, and the batch had a fixed size.
- **Fix.** A transfer fails only if it [stalls](dead_source_stalls_standby.md). Each request states its size, which the standby fits to 2 s of the link, so that entries count early. The field is last, and 0.4.0 ignores it.
- **Test.** `fits_the_batches_to_the_bandwidth` in crates/lotus/src/commands/node/admin/site_link.rs, and `ends_a_batch_at_the_size_that_the_request_allows`. No test waits for the former 40 s.
