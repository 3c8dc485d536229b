# A FIX mass status with an `Account` got a `Reject`

- **Found by** the independent test of the connectors.
- **Symptom.** Tag 1 got 373=2, although the manual says that a request's other fields are ignored.
- **Cause.** The decoder treated it as an unsupported filter. It also validated the tag in a mass cancel.
- **Fix.** Both requests ignore it. Each listed order has its own account.
- **Test.** `ignores_the_account_of_a_mass_request` in `crates/lotus-fix/tests/acceptor/session.rs`.
