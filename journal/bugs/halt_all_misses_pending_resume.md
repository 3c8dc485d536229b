# `halt --all` halted nothing behind an uncommitted resume

- **Found by:** the independent test of the core area.
- **Symptom:** during a disk stall, `halt --all` succeeded after a `resume --all` had timed out, and the market then traded.
- **Cause:** a request selected its instruments from the applied state, which lacked the earlier request.
- **Fix:** the leader keeps the log index of its last request. A resume, phase or end of day waits until that is applied. A halt never
  waits: while a resume is unapplied, it covers the halted instruments too.
- **Test:** `orders_a_request_for_all_instruments_after_an_earlier_one_that_is_uncommitted` in `lotus-sim`.
