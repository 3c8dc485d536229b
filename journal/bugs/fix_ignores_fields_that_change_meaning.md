# FIX executes a request without the fields that change its meaning

Status: fixed

- **Found by** sending the messages of common order management systems.
- **Symptom.** An order with `167=OPT|201=1`, `625=4` or `1138=10` bought the share at once, fully displayed. A mass cancel with `1=NOSUCH` or `65=WI` canceled the other orders.
- **Cause.** Only 13 tags were rejected, and only in orders and replaces.
- **Fix.** `field_rules.rs` classifies every field of the six request types in FIX 4.4, and common later ones, by value. 1138 is obeyed.
- **Not built.** Rejecting every unknown tag would reject most engines' orders for their descriptive fields. The venue knows no currency or ISIN, so it cannot check 15 or 48.
- **Tests.** `crates/lotus-fix/tests/acceptor/fields.rs`.
