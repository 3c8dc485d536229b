# A voter that returned from an earlier forced recovery made the current majority `diverged`

**Found by.** The independent test of the storage area.

**Symptom.** After a second forced recovery from an older disk, the survivor of the first returned. The replicas with the current
history withdrew.

**Cause.** The notice of a forced entry had only its index, and the higher index passed for the later override.

**Fix.** It also has a committed term. A replica ignores it if it has itself committed an entry with a higher fork count. Safety:
that entry belongs to a later override, which has discarded whatever contradicts it, and the sender withdraws on its first
contradicting append. A replica that has only heard of the later term still obeys the notice. [Clocks that are behind the earlier
override](generation_after_clock_goes_back.md) invert this rank too.

**Test.** `withdraws_for_the_forced_index_of_a_later_override_but_not_of_an_earlier_one` in the group simulation, with the planted
bug `ObeyEarlierOverride`.
