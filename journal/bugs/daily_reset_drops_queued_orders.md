# The QuickFIX example was locked out after its own daily restart

- **Found by** the independent test of the connectors area.
- **Symptom.** With a `StartTime` other than midnight UTC, each `Logon` was refused as too low until the attempts had counted up to the old number. Orders that the engine had numbered meanwhile were never requested.
- **Cause.** QuickFIX restarts its numbers without 141=Y, which the venue accepts only on a new UTC date.
- **Fix.** The example sends 141=Y with 34=1, and the manual states that rule. The venue is unchanged: accepting every 34=1 would break the promise that too low a number is refused and changes nothing,
  which protects a live engine from one that has lost its store. An engine without 141=Y still gets that refusal, with its cause.
- **Test.** `logs_on_at_once_after_the_engine_has_restarted_its_numbers_on_the_same_date` in `lotus`.
