# After a forced recovery, the group does not regain its voters

Status: open

- **Found by** group seed 84232135, the only failure in 300,000.
- **Symptom.** The forced leader serves, but it is still backfilling and the only voter when the simulator's 5 s for progress end.
- **Cause.** Unknown.
- **Not fixed.** No change has been tried yet.
- **Test.** The known-issue script `forced_leader_adds_no_voters.py` runs that seed.
