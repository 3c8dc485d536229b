# The rejection of a mass status in an unlisted symbol hid its report number

- **Found by** the independent test of the order path's fixes.
- **Symptom.** The request got message j with 380=2, which the manual did not list. It used a report number without showing it, so the next `ExecID` seemed to follow a gap.
- **Cause.** The rejection became a report when it began to be journaled, but kept the text of an unjournaled one.
- **Fix.** Every message j that stands for a report ends with its id and time. The code stays, since FIX defines 2 as an unknown security, and the manual lists it.
- **Test.** `repeats_the_rejection_of_an_unlisted_symbol_under_its_id_although_it_is_listed_meanwhile` in `lotus-sim` requires the number in all six rejections.
