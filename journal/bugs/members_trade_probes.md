# Members can trade a probe instrument

Status: fixed

- **Symptom.** Two members traded `_79`. The fill counted against their limits, but no trade file had it.
- **Cause.** A probe was an ordinary book that only the exports omitted.
- **First fix.** From rules version 4, an order that would cross in a probe is rejected with `WouldTrade`. Orders could still rest there, count against
  limits and be missing from the exports. One offer at 0.0001 made the partition reject every probe, which `lotus bench` reported as an endless outage.
- **Fix.** The leader also treats a reserved symbol as unlisted for every order and replace except `PROBE_ORDER`, which cannot rest. Earlier orders can be canceled.
  The book's rule remains for such an earlier offer, and `lotus bench` counts that rejection as a partition that works, because it is journaled too.
  Reserving probes for certain logins would need a new kind of login, because `lotus bench --cluster` probes with members' logins.
  The heavy member of `lotus bench` did trade in a probe, and now has an ordinary instrument `H:N`, whose events also reach ITCH.
- **Test.** `accepts_only_the_probe_order_in_a_reserved_symbol`.
