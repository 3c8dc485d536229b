# Open: `price_setting_stalls_all_partitions`

- **Found by:** the independent test of the sizes area.
- **Symptom:** A change of a trading rule, such as `price_band`, holds every order and cancel while it visits each instrument.
- **Cause:** lotus-ledger/src/market.rs, `set_rules` and `continue_rules`. One log command sends `SetRules` to every book, delisted ones included, and nothing else is applied meanwhile. All partitions do that at the same moment. `mass-cancel --all` visits every book in one command too (0.37 s for 2,000,000 empty ones).
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/sizes/price_setting_stalls_all_partitions.py`, which is expected to fail.
