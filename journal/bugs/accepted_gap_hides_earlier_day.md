# After an accepted loss in one day, `trade-file` failed for the earlier days

**Found by.** The independent test of the standby area.

**Symptom.** It reported them as no longer retained, although every replica held them.

**Cause.** A replay started only in the range that reaches the last entry.

**Fix.** A page of trades may also start before a gap, and fails if it reaches that gap. Backups and offline commands still read
nothing across it.

**Test.** `finds_the_trades_of_a_day_that_ends_before_a_lost_gap` in `lotus-partition`.
