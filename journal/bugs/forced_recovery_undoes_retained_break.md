# A forced recovery undid a trade break that it kept

- **Found by** the independent test of the connectors area.
- **Symptom.** A confirmed break was among the renumbered entries. The trade stood again, and could not be broken.
- **Cause.** A break names its instrument's last sequence number, which the renumbering had replaced.
- **Fix.** Under the rules of format 3, the ledger keeps the replaced numbers and its break recordings until the generation's own entry. The new ITCH session has no match number for the trade, so it omits that break.
- **Cost.** Snapshots of format 3 have one more list, which is otherwise empty.
- **Test.** `keeps_a_break_in_the_entries_that_a_forced_recovery_renumbers` in `lotus-partition`.
