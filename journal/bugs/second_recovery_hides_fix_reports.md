# Two recoveries between FIX logons hid reports

Status: fixed

- **Found by** a review of [the generation ids](../recovery-identity.md).
- **Symptom.** A session's stored position was in a lost generation. The clocks went back, and two more generations started. The session never got the reports of the first of them.
- **Cause.** The checkpoint had only the lost id, and the gateway guessed that the histories had parted before the newest generation.
- **Fix.** The checkpoint records the last two forks that the session has passed, and the session continues at the fork point of the first lost one. If both are lost, it continues
  before the first generation with an id, which repeats reports under their `ExecID`s. A full list would be exact, but a checkpoint is journaled at every confirmation.
- **Test.** `sends_a_fix_member_the_reports_between_two_recoveries_that_follow_its_lost_generation`.
