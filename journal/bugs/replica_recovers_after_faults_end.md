# Replica recovers after faults end

Status: open

- **Found by** the cluster seeds 7021709 at `45682ad7`.
- **Symptom.** A replica can still be recovering 20 s after all faults have ended. Only the simulator has shown it.
- **Cause.** Unknown.
- **Test.** `tests/known-issues/seeds/replica_recovers_after_faults_end.py`.
