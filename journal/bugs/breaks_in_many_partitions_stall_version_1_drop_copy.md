# Breaks in many partitions cost a version 1 drop copy one logout each

**Found by.** The independent test of the logons.

**Symptom.** With one break in each of 64 partitions, `lotus drop-copy --today` of 0.1.0 took 5.8 s and 63 logouts.

**Cause.** The fix of `version_1_logout_drops_break_notice` sent the notice at the end of any one channel's replay.

**Fix.** The notice waits, for at most 1.1 s, until no subscription of the connection replays. A client cannot take a channel for
complete meanwhile, because it lacks the placeholder.

**Test.** `names_the_breaks_of_several_channels_to_version_1_with_few_logouts` in
`crates/lotus-sim/src/tests/live_market.rs`.
