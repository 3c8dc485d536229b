# Python's drop copy reconnected whenever a heartbeat passed a report

- **Found by:** the independent test of the clients area.
- **Symptom:** a replay of options trading crawled.
- **Cause:** a report waits for its instrument's name, a heartbeat passes it, and `receive_copy` expected the report directly after its header.
- **Fix:** `receive_copy`, which `fetch_trades` uses too, skips heartbeats.
- **Test:** `test_delivers_a_copy_although_a_heartbeat_precedes_its_name`.
