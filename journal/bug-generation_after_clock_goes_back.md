# A generation reused numbers if the clock had gone back

Status: open

- **Found by** the design of generations (`history-generations.md`).
- **Symptom.** With the clocks an hour behind, a second restore gave new fills the numbers of lost ones.
- **Cause.** A generation starts at the time in microseconds. If that was below the surviving numbers, it continued directly after them.
- **Fix.** A leader whose clock is behind the log time or the numbers skips at least 10^12 numbers. The remainder still follows the clock, so two restores of one backup differ. Only the proposal changes, so old logs replay as before.
- **Cost.** Until the clock reaches that number, within 24 days, each rebuild of the partition takes one second longer.
- **What remains.** Nothing that survives reveals a clock that has gone back to a time after the backup's last entry, or a lost history that averaged a million events per second in one partition. Random numbers would only make a collision unlikely, and too few fit below 2^53.
- **Test.** `reuses_no_number_after_the_clocks_have_gone_back` in `lotus-sim`. `known_issue_generation_after_clock_goes_back` in `lotus-ledger` shows what remains.
