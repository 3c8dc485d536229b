# One gateway's slow clock stopped the sessions that moved to it

- **Found by** the independent test of the load area.
- **Symptom.** A node whose clock was two days slow answered every login with `InvalidEpoch`, which both libraries take as final.
- **Cause.** The gateway compared the epoch with its own clock, and not with the venue's.
- **Fix.** It also accepts an epoch that is valid by the [bounded time](../wall-clock-guard.md). It answers `InvalidEpoch` only if it is not isolated and every clock that it
  knows agrees, and otherwise `Move`. Its own clock still suffices to accept, or one slow clock of two known ones would close both gateways. Cost: beside a fast clock, a client
  whose epoch really is invalid keeps trying. A FIX `Logon` is still checked by the gateway's own clock; the engine then tries its next gateway.
- **Test.** `accepts_a_login_at_a_gateway_whose_clock_is_two_days_slow` in `lotus-sim`.
