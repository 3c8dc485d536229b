# `lotus status` did not show that no gateway accepts logins

- **Found by** the independent test of the core.
- **Symptom.** It printed order and FIX addresses for matching-only nodes, and no warning while no gateway accepted logins.
- **Cause.** The text ignored the gateways' status.
- **Fix.** It prints `-` for those addresses, and a line if no answering gateway is active, has reference data and reaches a majority. The exit status and the JSON are unchanged.
- **Test.** `reports_that_no_gateway_accepts_logins` in `crates/lotus/tests/members`.
