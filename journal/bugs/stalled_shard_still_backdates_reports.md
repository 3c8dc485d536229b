# An entry that outlasted a stall backdated later requests

- **Found by:** the independent test of the record area.
- **Symptom:** After a stall of one shard's thread, a report's timestamp precedes the sending of its order by the length of the stall.
- **Cause:** an entry has the timestamp of its first command, and the sequencer proposes it in the last foreground class of a turn. If a stall had used up that class's time, the entry stayed open,
  and took the requests of the next turn.
- **Fix:** before it handles a gateway's frame, the leader proposes an open entry that is older than 1 ms. That is one comparison for each frame, and none for each request.
- **Test:** `stamps_no_order_with_the_time_of_an_entry_that_was_open_during_a_stall` in `crates/lotus-sim/src/tests/stalls.rs`.
