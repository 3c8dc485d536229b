# A Python backlog of events stopped the heartbeats

**Found by.** The independent test of the clients area.

**Symptom.** The venue canceled the orders of a program that was working through its replay.

**Cause.** `receive_event` never suspended while an event was queued, in sessions and subscribers.

**Fix.** It yields to the event loop every 2 ms. Alone, that would let the reader outrun a slow handler until the session
stops at its queue limit. So above 65,536 events the reader waits for an application that is taking them.

**Test.** `test_sends_heartbeats_while_the_application_takes_queued_events` and
`test_reads_a_long_replay_only_as_fast_as_the_application_takes_it` in `python/tests/test_requests.py`.
