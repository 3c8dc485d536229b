# An uncross with over 4 GiB of output panics the applier repeatedly

- **Found by** the independent test of the sizes area.
- **Symptom.** An uncross of 60 million iceberg trades grew a node to 12 GB. The job that wrote its chunk panicked, and did so again after each restart.
- **Cause.** A chunk ends only between entries, and its file has 32-bit offsets.
- **Fix.** A chunk that reaches 16 times its usual length drops its output. An empty file with the inverted stamp marks the span, so that it is not recomputed; 0.4.0 deletes that file. Readers replay the log there. A panic of a recording job now only drops its chunk.
  What remains: the uncross still makes one trade for each displayed part, so that input stops its partition for over a minute. Matching an iceberg at once would change the allocation and needs a feed event for hidden quantity; it was not built.
- **Test.** `omits_the_output_of_a_huge_entry_for_good_and_answers_from_the_log` in `lotus-partition`.
