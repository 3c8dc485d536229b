# `trade-file` failed for a retained day

- **Found by** the independent test of the operations area, and of the storage area as trade_file_of_retained_day_expired.
- **Symptom.** If members were sending while a day ended, the trade file and the first drop copies of the next day expired together with it.
- **Cause.** Their requests shared the day's last entry, so the oldest snapshot had reports of the next day.
- **Fix.** A leader ends the entry after `FinishDay`. For older logs, trades, traces and breaks accept the snapshot at the boundary, because those requests cannot have traded.
- **Test.** `finds_the_trades_of_the_oldest_retained_day` in `lotus-partition`, and `sequences_no_command_behind_the_end_of_a_day_in_its_entry` in `lotus-sim`.
