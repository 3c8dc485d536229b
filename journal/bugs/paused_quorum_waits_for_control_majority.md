# A partition that traded without a majority stopped after a pause of one replica

- **Found by:** the independent test of the fixes of trading days.
- **Symptom:** orders were refused until other nodes returned, and `status` blamed an election.
- **Cause:** every outage started the [wait for a majority](isolated_partition_trades_revoked_firm.md).
- **Fix:** a node that has observed the partition's leader for 1 s without reaching a majority waits only 0.5 s for one. The outage
  then adds no risk, because the partition was already trading without the other side's changes. `status` names the wait. [Other
  outages still wait](returning_partition_waits_for_majority.md).
- **Test:** `resumes_after_a_pause_if_it_has_traded_without_a_majority` in `lotus-sim`.
