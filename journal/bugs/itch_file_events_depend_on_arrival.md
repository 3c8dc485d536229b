# The system events of an ITCH file depended on the order of arrival

Status: fixed

- **Found by** a test that failed in 5 of 12 runs.
- **Symptom.** The same day was written with the events `OSQMQMEC` or `OSQMEC`.
- **Cause.** The merger paired the channels' closes by their count, which assumes that every channel opens and closes equally often.
- **Fix.** A file has one `Q`, from the first channel that opens, and one `M`, with the latest time, directly before `E` and `C`.
- **Tests.** `writes_each_event_once_in_every_interleaving_of_two_channels` merges channels with unequal counts in all 3,003 orders.
