# After the upgrade, each FIX session got no refusals for 4 minutes from its first logon

- **Found by:** the independent test of the clients and connectors.
- **Symptom:** an order that was lost after that logon got 380=0, however long ago the upgrade was.
- **Cause:** the requests of release 0.2.0 were bounded by the time at which its checkpoint was read.
- **Fix:** they are bounded by the time at which the gateway had opened a stream to every partition. Each then had a leader of this
  release, so no earlier one can commit a request. The process's start would not do, because a node can be upgraded alone. A checkpoint
  that confirms no report omits no request, and the time of a restart is no longer raised like that of a report.
- **What remains:** a session with reports from 0.2.0 gets 380=0 for requests from the first 4 minutes after the upgrade. Release 0.2.0
  journaled no `SendingTime`, so an engine with a fast clock can have had a request with the same number and time executed. If the gateway
  of the session's first logon has restarted since the upgrade, the 4 minutes count from then; the log's time of the upgrade would be exact,
  but no snapshot has it.
- **Test:** `refuses_a_lost_order_after_an_upgrade_unless_an_earlier_release_can_have_confirmed_it` in `lotus-fix`.
