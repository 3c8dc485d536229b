# FIX reported a live or filled quote as an order that never existed

Status: fixed

- **Found by** the independent test of the FIX area.
- **Symptom.** A rejected cancel, replace or status request for a quote's id had 39=8.
- **Cause.** A quote has no `Accepted`, so its partition has no record of it.
- **Fix.** The gateway answers 380=1 for those two ids, as for a native order. That needs no new rules version.
- **Test.** `never_says_that_a_quote_has_not_existed` in `crates/lotus-fix/tests/acceptor/quotes.rs`.
