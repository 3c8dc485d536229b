# A FIX restart by a slow clock got unconfirmed fills refused

- **Found by** the independent test of the connectors area.
- **Symptom.** A standby whose clock was 2 s slow logged on with 141=Y, and confirmed the reports of its primary's last orders. The primary resent those, and got 380=4.
- **Cause.** The time of the restart covered only confirmed requests.
- **Fix.** That of [the stale standby](stale_standby_refuses_filled_orders.md), which needs no comparison of the two clocks.
- **Test.** The second case of `refuses_no_order_whose_report_a_standby_has_confirmed`.
