# A delayed whole-second FIX `Logon` superseded a later one, and its refused order traded

- **Found by:** the independent test of the clients and connectors.
- **Symptom:** a `Logon` and an order were delayed. A second attempt in the same second got 380=4 for the order, which then traded.
- **Cause:** the fraction of a whole-second epoch comes from the arrival time, so the older `Logon` had the higher epoch.
- **Fix:** a `Logon` that only its arrival orders after the previous one attaches once the engine has answered a `TestRequest`, which an abandoned
  connection never does. The checkpoint also has the last `Logon`'s number, so a lower one of that second is refused before it displaces anything.
  Refusing every second `Logon` of a second was rejected, because an engine would wait for its reconnect interval after a quick logout.
- **Cost:** one round trip for such a logon. Logons that restart the numbers needed [a further fix](delayed_reset_logon_ends_live_session.md).
- **Test:** `attaches_no_delayed_logon_of_the_same_whole_second` in `lotus-fix`.
