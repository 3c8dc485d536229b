# An operator's cancel that timed out was not reported as in doubt

**Found by.** The independent test of the console area.

**Symptom.** With stalled disks the cancel failed, the list showed the order as open, and it was canceled later.

**Cause.** The error named only the partitions that had not confirmed. The console also replaced the whole text of an
error that contained a failed call.

**Fix.** Every operator action, also on the command line, says that it may still take effect, and the console keeps that
part.

**Test.** `says_that_an_unconfirmed_cancel_may_take_effect` in `crates/lotus/tests/members/console_api.rs`.
