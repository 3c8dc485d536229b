# A trace in the console ignored the Firm field

**Found by.** The independent test of the console area.

**Symptom.** A trace of firm 2 showed other firms' orders with the same id, each with a button that breaks its trade.

**Cause.** The trace query has no firm, and the search dropped that field. `lotus admin trace` has no such option.

**Fix.** The search keeps only the traces of that firm's sessions, and fails if there is none. The confirmation of a
break names the session.

**Test.** `traces_only_the_orders_of_the_given_firm` in `crates/lotus/tests/members/console_api.rs`.
