# A clean restart beside a dead replica stopped the partition

- **Found by** the independent test of the admitted area.
- **Symptom.** With one replica dead, a second that was stopped by SIGTERM stayed `probing`, and the partition neither traded nor healed.
- **Cause.** Every start needed an answer from all voters, because the disk might be old.
- **Fix.** In a settled group of three, a stopping voter gives a random token to exactly one other, the voucher. It stores the token, its term and its durable position after its runtime has shut down. The voucher keeps the token in memory, and returns it only to the first round that probes it, and only if its own term and configuration are unchanged. A matching token on a disk that reaches that term and position completes the round.
  - Safety: that disk holds every promise of the stopped process. A process in between can have promised nothing, because its round needed the voucher's answer, which would have spent the token. Only other members could have avoided that answer, and among three voters, one of them stopped, no change commits without the voucher. What remains is an ordinary Raft restart. A forced recovery in between is outside the argument, as it is for all of Recovery.
  - Rejected: trusting undamaged disks; a token in `/run`, which a VM snapshot restores; a token at both peers, where one vouches after the other has.
  - After a crash no fix exists: the disk may be old, and the restarted and the dead node may have committed alone. The same holds in a group of five.
  - Cost: one round trip and one small file at a stop, and two peer messages.
- **Tests.** `resumes_after_each_clean_restart_beside_a_dead_voter_but_not_after_a_crash` and the two scenarios beside it, with the planted bugs `IgnoreRestartToken`, `ReuseRestartToken` and `TrustTokenFile`. A quarter of the [group seeds](bug-late_evidence_of_loss_ignored.md) stop cleanly, and save and restore such disks.
