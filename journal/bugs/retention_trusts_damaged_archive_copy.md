# Retention removed a day whose archived copies were damaged

- **Found by** the independent test of the admitted area.
- **Symptom.** A day's archived entries were deleted or corrupted while it was still retained. Every replica later removed it, and no record was left.
- **Cause.** Only the copy's manifest was read.
- **Fix.** Before it removes a day, a replica reads its copy's snapshot and entries back in paced steps. It moves a defective copy to `damaged-K-day-N` and writes a new one.
- **Cost.** Each day is read once more, which takes as long as its copy did and delays its removal.
- **Test.** `writes_a_damaged_copy_again_before_it_removes_the_day` in `lotus-sim`.
