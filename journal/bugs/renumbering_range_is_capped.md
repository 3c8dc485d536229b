# A forced recovery renumbered at most 524,287 entries

- **Found by** the design of generations (`history-generations.md`).
- **Symptom.** Earlier unconfirmed entries would have kept numbers that lost requests had.
- **Cause.** The range's length had the 19 spare bits of an index.
- **Fix.** The field has 128 bits. It is stored as a varint, so the encoding of every earlier value is unchanged, and it fits in what was padding.
- **Test.** `stores_a_forced_range_of_any_length_and_reads_that_of_format_2` in `lotus-journal`.
