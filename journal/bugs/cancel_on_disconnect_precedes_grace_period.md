# Cancel on disconnect precedes grace period

Status: open

- **Found by** the cluster seeds 7006835 at `45682ad7`.
- **Symptom.** In one simulation, cancel on disconnect fired 265 ms after an attach, with a grace period of 300 ms.
- **Cause.** Unknown; it may be the checker, as in [the earlier case](cancel_on_disconnect_follows_attach.md).
- **Test.** `tests/known-issues/seeds/cancel_on_disconnect_precedes_grace_period.py`.
