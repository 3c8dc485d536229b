# A repeated FIX status report left a filled order shown as live

- **Found by** the independent test of the FIX area.
- **Symptom.** A replay repeated a status and the later fill. The documented rules applied the first, whose `ExecID`
  is 0, and skipped the second.
- **Cause.** Status reports are replayed like all others, but FIX gives them no id by which a member skips a copy.
- **Fix.** After a repeated status, each later repeated report of that order is followed by the order's status after
  it, and the position stays before the status until the replay ends. The member sees the old state during the
  replay and the true one before `ReplayComplete`. Cost: those extra messages. Omitting the status was rejected: its
  request would need a refusal as a second outcome, and the report numbers would have a gap. A nonzero `ExecID`
  contradicts FIX 4.4.
- **Test.** `restates_an_order_that_has_changed_since_its_repeated_status` in
  crates/lotus-fix/tests/acceptor/rewinds.rs.
