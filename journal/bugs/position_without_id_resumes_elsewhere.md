# A position without a generation id resumed in another history

Status: fixed

- **Found by** a review of [the generation ids](../recovery-identity.md).
- **Symptom.** After the clocks had gone back, `--from`, `Start::Number`, a login without ids or an old SoupBinTCP session name could continue a lost generation's number in the surviving one.
- **Cause.** The id 0 meant both "the first generation" and "not stated", and the second was checked by its number alone.
- **Options.** No choice of numbers [can be certain](generation_after_clock_goes_back.md). Keeping the exception for old programs would have kept the wrong answer for exactly those.
- **Fix.** 0 only means a generation without an id. A position needs the id of its generation or a later one, so a reader keeps one id and can still ask for any older message.
  `SnapshotComplete` has the id, the Rust subscriber applies what it has received to `Start::Number`, and the commands have `--generation`.
- **Cost.** After a recovery, a program that saves only numbers is told that its position is lost at each restart, and must rebuild its state.
- **Test.** `refuses_every_position_of_a_lost_history_and_repeats_no_number`.
