# The example market maker ignored a change of the tick size

- **Found by** the independent test of the clients and connectors.
- **Symptom.** It stopped quoting, and left its old bid resting.
- **Cause.** It read the sizes once, and the feed announces no change.
- **Fix.** After a rejection of a price or quantity it reads a new snapshot, at most once a second.
- **Test.** `test_market_maker_follows_a_change_of_the_tick_size` in `python/tests/test_cluster.py`.
