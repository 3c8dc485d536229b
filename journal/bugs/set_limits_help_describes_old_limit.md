# The help described an earlier credit limit

- **Found by:** a review of the manual.
- **Symptom:** `lotus admin set-limits --help` called `--max-traded-notional` a limit on one partition's trades.
- **Cause:** The text was not changed with the rule.
- **Fix:** It describes the venue-wide limit that counts live orders.
- **Test:** `describes_the_credit_limit_with_its_live_orders`.
