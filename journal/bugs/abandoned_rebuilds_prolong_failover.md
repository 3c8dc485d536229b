# Each crash of an owner queues another whole rebuild

- **Found by** the independent test of the endurance area.
- **Symptom.** After 40 crashes of an owner on both standbys, a failover took 12 s.
- **Cause.** Dropping a job neither removed it from its queue nor interrupted it.
- **Fix.** A rebuild that nobody awaits does not start, and a running one ends after its current entry. The decoding of a snapshot is not interrupted.
- **Test.** `ends_an_abandoned_rebuild_after_its_current_entry` in `lotus-partition`.
