# `set` returned before its rules were in effect

- **Found by:** the independent test of the core area.
- **Symptom:** on slow disks, an order that followed a confirmed `set price_band=1%` got the previous band.
- **Cause:** the command waited for the logged settings. The rules and the schedule follow in later commands.
- **Fix:** a leader reports no version while a change of the settings is pending, which it is until those commands are applied. The
  command takes one or two commits longer, and waits for an end of day that is in progress.
- **Test:** `confirms_changed_settings_only_once_their_rules_are_applied` in `lotus-sim`.
