# A large listing stopped the copying of trades

- **Found by** the independent test of the upgrade area.
- **Symptom.** At a round trip of 70 ms, the standby site copied nothing for 17 s for each 100,000 instruments.
- **Cause.** Each round trip carried 512 records, and every batch of entries was discarded until the records had caught up.
- **Fix.** From cluster version 5 a response has up to 1 MiB, which the standby commits in several changes. A batch is kept until its records arrive, so that continuous changes cannot starve it. Entries still wait for the records that they reflect.
- **Test.** `answers_with_the_records_of_many_changes_in_one_round_trip` in crates/lotus-sim/src/tests/sites.rs.
