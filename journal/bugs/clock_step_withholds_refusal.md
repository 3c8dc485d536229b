# After a FIX member's clock had stepped back, lost orders got no refusal

- **Found by** the independent test of the connectors area. [An earlier fix](slow_standby_reset_refuses_filled_orders.md) had caused it.
- **Symptom.** For 30 s after a correction of 30 s, each lost order got 380=0, although the numbers had not restarted.
- **Cause.** Every confirmation raised the time of the last restart.
- **Fix.** The latest confirmed request's time has its own field, which only a restart reads.
- **Test.** `refuses_a_lost_order_after_the_members_clock_has_stepped_back` in crates/lotus-fix/tests/acceptor/recovery.rs.
