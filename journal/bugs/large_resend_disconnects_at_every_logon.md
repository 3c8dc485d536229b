# A large resend disconnected QuickFIX at every logon

- **Found by** the independent test of the FIX area.
- **Symptom.** With 80,000 unanswered requests, no connection lasted long enough to trade.
- **Cause.** The engine reads nothing while it resends, so the refusals exceeded the output limit.
- **Fix.** The venue asks for 4,096 messages at a time. The engine must read their refusals to find the next
  request. Pausing reads would deadlock an engine with blocking writes.
- **Test.** `requests_a_long_resend_in_bounded_ranges` in crates/lotus-fix/tests/acceptor/recovery.rs.
