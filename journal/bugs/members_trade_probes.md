# Members can trade a probe instrument

Status: fixed

- **Symptom.** Two members traded `_79`. The fill counted against their limits, but no trade file had it.
- **Cause.** A probe was an ordinary book that only the exports omitted.
- **Fix.** From rules version 4, an order or replace that would cross in a probe is rejected with `WouldTrade`. A probe order only has to be acknowledged.
  Reserving probes for certain logins would need a new kind of login, because `lotus bench --cluster` probes with members' logins.
  The heavy member of `lotus bench` did trade in a probe, and now has an ordinary instrument `H:N`, whose events also reach ITCH.
- **Test.** `rejects_every_order_that_would_trade_a_probe`.
