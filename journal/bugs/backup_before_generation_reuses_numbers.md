# A backup during a forced recovery kept the numbers of lost trades

- **Found by** the random sequences of procedures in the simulator.
- **Symptom.** A backup was taken after a forced recovery had committed its entries and before their generation. After its restore, an uncommitted trade had the report number and trade id of a lost one.
- **Cause.** The backup ended at the commit index, and a restore replaces the configurations that record the forced range.
- **Fix.** A replica writes a backup only once it has applied its log and no generation is due. So a backup also fails while its leader rebuilds or waits to skip a command.
- **Test.** `writes_no_backup_whose_forced_entries_lack_their_generation` in `lotus-sim`.
