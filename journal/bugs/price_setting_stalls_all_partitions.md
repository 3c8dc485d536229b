# A change of a trading rule stalled all partitions

- **Found by** the independent test of sizes.
- **Symptom.** With a million instruments, `set price_band` delayed orders by 75 to 209 ms.
- **Cause.** Each book had a copy of the rules, and one command visited them all.
- **Fix.** The pool has the only copy. Each book's encoding repeats it, so no format or outcome has changed. The slowest order of a change took 8 to 16 ms on four shared CPUs, against 5 to 12 ms for a setting that no book had.
- **Test.** `sets_the_rules_of_many_instruments_without_visiting_them` in `lotus-ledger`.
