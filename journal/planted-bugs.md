# Planted bugs outside the shipped code

## Problem

68 deliberate defects show that the tests and simulators detect what they should. Each was a condition inside the rule that it breaks, such as
`is_requested || is_planted!(AcceptStaleChunk)`. Recovery's clauses were hard to read, the ledger had a module that carried two defects through the log in
spare bits of an epoch, and every test build had the `planted-bugs` feature, so no test ran the code that is shipped.

## Options

| Option | Result |
|---|---|
| Fail points, as in the `fail` crate | Not built. The rules would still contain them, and the tests would still need a feature. |
| One patch and one build for each defect | Not built. One build of the simulator takes about 5 CPU minutes, and CI has 15 minutes in all. |
| One unified diff with all defects | Not built. Any edit within three lines of a defect breaks it. |
| Insertions at named expressions of a copy, built once, selected by an environment variable | Built: 69 s on 32 busy cores, 6.7 CPU minutes. |

An edit only inserts text, so two defects can share an expression. An edit that matches nothing, or twice, fails the script within a second.

The tests no longer know of the defects. The script runs each named test without its defect and with it, and repeats without the defect each seed that
catches one; the cluster simulation had lacked that control. The unit tests of `lotus-replication` fell from 25 s to 3 s.

Four defects changed form. `AcknowledgeBeforeSync` now sends at the next flush instead of at once, `IgnoreLossOfHalf` ignores the uncommitted promotion
in the threshold, and the two epoch checks are switched for the whole process instead of through the log.

## Cost

A change to a named expression needs a change in `tests/planted-bugs/`, and the compiler does not say so; the script does. `cargo test --all-features`
still has the feature `fuzzing`, which only adds entry points.
