# `set-limits` for one limit hides later changes of the others

Status: fixed

- **Symptom:** after the venue tightened `max_order_quantity`, a firm with its own `max_open_orders` kept the old value.
- **Cause:** the command stored a copy of all seven values.
- **Fix:** the record and the log hold only the named ones, and the ledger resolves them again when the defaults change. An old record does not say
  which values were named, so it keeps all.
- **Test:** `applies_a_change_of_the_venues_limits_to_those_that_a_firm_has_not_overridden` in `crates/lotus/tests/members/protection.rs`.
