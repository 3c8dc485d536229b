# A clean restart beside a dead replica stopped the partition

The tokens below have been [replaced](../restart-without-everyone.md).

- **Found by** the independent test of the admitted area.
- **Symptom.** With one replica dead, a second that was stopped by SIGTERM stayed `probing`, and the partition neither traded nor healed.
- **Cause.** Every start needed an answer from all voters, because the disk might be old.
- **Fix.** A stopping voter gives a random token to the other available voters. After its runtime has shut down, it stores the token, the holders that have confirmed it, its term and its durable position. On a disk that reaches that term and position, the token completes a round under two rules. The first version had one holder, and worked only in a settled group of three and within one term.
  - Safety: that disk holds every promise of the stopped process R, so what remains is an ordinary Raft restart unless a process in between has completed a round. Let P be the first that has.
    1. P did not use the token. Any two sets of shares that suffice intersect, and a share has one owner, which returns it to one round and passes it on only if it has not.
    2. The holders that answer now confirmed before the stop, have run since, and have not answered P. With R's disk they have forgotten nothing that was promised before P, and they are a quorum of the configuration of their most up-to-date log L. That log would win an election, so it has every entry committed before P.
    3. Let H be the holder with L, or any answering voter if L is R's own. P's round needed no answer from H, so H or R was no member of the configuration that was current then. Its demotion had committed, and so is in L. A promotion after it is later than the stop, so L is not R's own, and H has appended or skipped an entry without that vote since it confirmed. H has then dropped the token, which is a contradiction.

    A forced recovery in between is outside the argument, as it is for all of Recovery. A holder drops the token when it sees one.
  - Rejected: trusting undamaged disks; a token in `/run`, which a VM snapshot restores; a token that either peer can return alone, where one vouches after the other has; counting a holder without its confirmation, because the token can reach it after a later process has run.
  - After a crash no fix exists: the disk may be old, and the restarted and the dead node may have committed alone.
  - Cost: one round trip and one small file at a stop, and three peer messages.
- **Tests.** The scenarios in `restart_tokens.rs`, for three and five voters, with the planted bugs `IgnoreRestartToken`, `ReuseRestartToken`, `TrustTokenFile`, `TrustAnyShare`, `PassOnReturnedShare`, `KeepTokenOfFormerVoter` and `TrustHoldersWithoutQuorum`. `trades_after_a_clean_restart_beside_a_dead_node_but_not_from_an_old_copy_of_that_disk` runs real processes. A quarter of the [group seeds](late_evidence_of_loss_ignored.md) stop cleanly, and save and restore such disks.
