# An interrupted `join` got no certificate when repeated

- **Found by:** the independent test of the cluster area.
- **Symptom:** The registration had committed, and the second run failed with "needs the files of `lotus certificate`".
- **Cause:** Only the response to `POST /nodes` has the certificate, and a repetition sent no request.
- **Fix:** `POST /nodes` is idempotent for the same id and address, and the repetition calls it.
- **Test:** `joins_through_a_seed_over_tls_and_leaves_again` in `crates/lotus/tests/administration/mod.rs`.
