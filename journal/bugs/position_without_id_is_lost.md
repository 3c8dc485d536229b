# A valid position without a generation id counts as lost

Status: open; no fix exists

- **Found by** reading the cost of [the fix that requires the id](position_without_id_resumes_elsewhere.md).
- **Symptom.** After a restore or a forced recovery, a program that saves only numbers is told at each restart that its position is lost.
- **Cause.** A number of a later generation is accepted only with that generation's id.
- **Failed attempt.** Accepting the number whenever the venue has seen no clock go back. A restored cluster knows nothing of an earlier restore of the same backup, which is the case that matters.
- **No fix exists.** Restore a backup at the clock reading T, publish report N, and let a program log in with the number N alone. In the first run it received that report. In the second it received report N of an earlier restore, at the same reading, whose cluster is lost, and another login of its session has received this cluster's report N. The venue has the same log and gets the same login. The first run must continue after N. The second must be refused, or the program keeps a void fill and skips a real one. Refusing both is the safe choice, and a program that saves the id is never affected.
- **Test.** `known_issue_position_without_id_is_lost` is an expected failure, and `refuses_a_lost_position_whose_number_recurs_after_the_clock_goes_back` shows the second run.

A second reader found that the proof holds only with the other login, which was then added.
