# A discarded history's copy kept the name of a later day

- **Found by** the independent test of the durability area.
- **Symptom.** A forced recovery discarded an archived part of day 2. After the new day 1 had been removed, that part stayed beside the real day 2 and exported its trade as standing. Where it was moved, its empty directory stayed and failed `journal verify`.
- **Cause.** A replica compared the copy's last entry with its own. Retention had removed that entry, and the failed read counted as agreement.
- **Fix.** A copy that ends before its day starts in the surviving history is superseded too. It moves when the first part of that day is archived. A directory that a move empties is removed.
  - Cost: a node that creates a copy in that directory at the same moment can fail once, and retries after 2 s.
- **Test.** `supersedes_a_copy_that_ends_before_its_day_starts` in `lotus-partition`.
