# While the clocks disagree, cancels time out and the market shows its last phase

Status: fixed

- **Found by:** an independent test of the issued days.
- **Symptom:** without a majority of clocks, a member's mass cancel timed out, and `lotus admin market` showed `continuous` past the close.
- **Cause:** the leader stopped trading by accepting no gateway. Its status had the logged phase, which no longer said what the partition did.
- **Fix:** such a leader serves the gateways, and refuses only orders and replaces. An open partition that takes no orders reports `halted` and the cause,
  also while it waits for the reference data.
- **Test:** `accepts_cancels_but_no_orders_while_the_clocks_do_not_show_the_phase` and
  `reports_a_halt_and_its_cause_while_the_clocks_do_not_show_the_phase` in `lotus-sim`.
