# A delayed FIX `Logon` from a faster clock executed a refused order

- **Found by:** the independent test of the clients and connectors, from reading.
- **Symptom:** two engines shared a store. The primary's `Logon` and order were delayed, the standby resent the order and got 380=4, and it then traded.
- **Cause:** the primary's clock was 0.3 s ahead, so its earlier `Logon` had the higher epoch.
- **Fix:** a `Logon` whose number is below that of any earlier one since the numbers restarted attaches only once the engine has answered a `TestRequest`,
  which an abandoned connection never does. It is not refused, because engines with separate stores send such numbers. Cost: one round trip for such a logon.
  It still ends the live connection, which logs on again. An engine that answers beside its standby is not held back.
  A `Logon` with 141=Y needed [a further fix](delayed_reset_of_faster_clock_executes_refused_order.md).
- **Test:** `attaches_no_delayed_logon_from_a_faster_clock` in `lotus-fix`.
