# A release undoes a halt that was started after it

Status: open

- **Found by** a review of the limits in [the design of releases](../operator-command-order.md).
- **Symptom.** `halt --all` starts and succeeds while the first request of an earlier `resume --all` is delayed. The venue then reopens. By reading, a kill switch is released in the same way, and two concurrent phases can each win in some partitions, which fails both commands.
- **Cause.** A release removes the restrictions whose ids it has read, so it starts only when that read returns. The read may take 2 s.
- **Fix.** Open. Ordering by the operators' clocks was tried in 0.3.0, where a fast clock let a release undo a kill switch. A number from the control group would make a kill switch depend on its quorum. Not tried: a release that takes the ids which the operator has seen.
- **Test.** The known-issue script `release_undoes_concurrent_halt.py` delays the read in a proxy.
