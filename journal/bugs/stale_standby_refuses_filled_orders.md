# A FIX standby with lagging numbers got filled orders refused

- **Found by** the independent test of the connectors area.
- **Symptom.** A primary lost its connection before confirming ten filled orders. A standby whose store ended before them logged on and confirmed their reports.
  The primary returned, resent the orders, and got 380=4.
- **Cause.** A refusal assumes that no request above the confirmed inbound number has a report before the replay's start. The standby's confirmation moved that start, but not the number.
  Earlier fixes compared the member's clocks, and covered only restarts and confirmed requests.
- **Fix.** A connection that replays the report of a request numbered at or above its own `Logon` records that number in the checkpoint, as a range with a latest time. So does one whose `Logon` lowers the confirmed number.
  A resent request in that range gets 380=0. Cost: so does a lost request with such a number, if it was sent within 4 minutes of those reports. The checkpoint grows by up to 30 bytes.
- **Test.** `refuses_no_order_whose_report_a_standby_has_confirmed` in crates/lotus-fix/tests/acceptor/recovery.rs.
