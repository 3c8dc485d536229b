# A delayed whole-second FIX `Logon` with 141=Y ended the live connection

- **Found by** the independent test of the order path's fixes.
- **Symptom.** An engine's first attempt arrived 2.3 s late. The connection of its second attempt, from the same second, got `Superseded`, and the stored numbers restarted.
- **Cause.** Neither 52 nor 34 orders two such logons, so the later arrival won. [Waiting for a reply](delayed_logon_executes_refused_order.md) kept it from trading,
  but its checkpoint had already displaced the live connection. The same held if only one of the two was a reset, or if both had the same 34.
- **Fix.** A `Logon` in the whole second of the previous one is refused, before it has any effect, unless its 34 is higher and neither has 141=Y.
- **Rejected.** Refusing only a `Logon` that arrives after its second would miss shorter delays.
- **Cost.** An engine that sends whole seconds and resets its numbers can log on once per second. The manuals of earlier releases required a later 52 of every `Logon`.
- **Test.** `refuses_a_logon_of_the_same_whole_second_that_its_number_does_not_order` in `lotus-fix`. `attaches_no_delayed_logon_of_the_same_whole_second` expected
  such a reset to wait for a reply. It now expects that of a higher 34. The setup of `allows_one_second_for_a_sending_time_without_a_fraction` had such a reset too, and
  now waits a second.
