# Python sent a held request with an id below another client's

- **Found by** the independent test of the connectors, by reading.
- **Symptom.** A cancel or kill switch that waited for a login would get `DuplicateRequestId` if `lotus order` had used the session during the outage.
- **Cause.** The ids continued from the start of the process, and the other client started at the current time.
- **Fix.** Held requests, whose ids no caller has seen, get new ones from the time of the login. Ids that are ahead of the clock stay.
  A request below such an id gets `Invalid`, which is the documented outcome, and has no effect.
- **Test.** `test_sends_held_requests_above_the_ids_of_a_client_during_the_outage` in `python/tests/test_requests.py`.
