# A sole survivor that crashed during its override refused the command

Status: fixed

- **Found by** group seeds 9,100,640,274 and 9,100,656,434, and on real processes by the independent test of the admitted area.
- **Symptom.** After the restart, `force-recovery --majority-lost` refused the partition. Only the command without that option ended the wait.
- **Cause.** The override's entry was archived, and the disk still counted as damaged. The replica was then a quorum by itself, which that option excludes.
- **Fix.** The only member of a forced configuration also accepts the option while it waits for an operator. Argument: it accepted the plain override in that state, and this one differs only in its higher term.
- **Test.** `keeps_a_detached_snapshot_through_a_crash_during_the_override`, which no longer applies the plain override first, and `finds_the_survivor_of_an_interrupted_override` for the command.
