# A replica whose output differs keeps and serves its files

- **Found by** a review of the code.
- **Symptom.** After a restart it loaded its own wrong snapshots and served replays from its wrong chunks. A peer's catch-up could fetch those snapshots.
- **Cause.** The stop was only a flag in memory. Nothing marked what the replica had computed since its last equal digest.
- **Fix.** It sets aside its snapshots after the last verified entry, and deletes its recorded output. A restart then recomputes both, and peers find no such snapshot to fetch. It keeps the snapshot with which its retained history starts, because nothing can replace that. If no digest was equal since its start, the next start replays all of its retained history. A crash before those jobs end leaves the files until the next comparison.
- **Test.** `repairs_a_replica_whose_snapshot_has_other_output_by_a_restart` in `crates/lotus-sim/src/tests/ledger_failures.rs`.
