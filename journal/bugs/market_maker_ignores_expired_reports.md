# The example market maker forgot the inventory of expired reports

**Found by.** The independent test of the connectors area, from the code.

**Symptom.** With retention, a restart at its inventory limit kept running with an inventory of 0.

**Cause.** It restores its inventory from the replay, and ignored `ReportsExpired`.

**Fix.** It exits with an error unless `--expired-inventory` gives the missing quantity, and quotes only after it has handled
the whole replay.

**Test.** `test_market_maker_needs_the_inventory_of_its_expired_reports` in `python/tests/test_cluster.py`.
