# A read-only secret locked operators out

- **Found by:** the independent test of the access area.
- **Symptom:** With 100 concurrent scrapes or stream requests, `/health` and operators' requests got 503.
- **Cause:** All requests shared the scheduler's queue of 64, and the port admits 128 connections.
- **Fix:** Each read-only secret has four permits, and further requests wait. A permit is taken after the body has arrived, and kept until the work has run even if the client leaves. Pages are encoded outside the server's thread, where they delayed a kill switch.
- **Test:** `refuses_no_request_while_a_read_only_secret_uses_most_connections`.
