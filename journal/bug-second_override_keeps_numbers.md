# A second forced recovery can keep numbers that the first should have replaced

Status: open

- **Found by** the design of generations (`history-generations.md`). The simulator reproduces it with one entry in each append.
- **Symptom.** A replica commits only a part of a forced recovery's range, and its transfer is cut before the entry that records the range. If it is then the only survivor of a second forced recovery, that part keeps numbers that lost requests had.
- **Cause.** Nothing on its disk distinguishes those commits from ordinary ones.
- **Fix.** None was built. Renumbering from the last snapshot whenever the fork count skips a value would also change confirmed trade ids after an override that was merely repeated. An exact fix must mark the range's entries in archive chunks, and withhold their commit in appends, heartbeats and Recovery's copy. That changes replication, and needs its own argument and simulation.
- **Test.** `known_issue_second_override_keeps_numbers` in `lotus-sim` is expected to fail. `renumbers_the_forced_entries_if_a_second_override_precedes_the_generation` in `lotus-sim` covers a survivor that has the whole range.
