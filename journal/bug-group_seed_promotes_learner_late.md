# A group seed does not finish a change of voters in time

Status: open

- **Found by** the group simulation, seed 950942917: the only failure among seeds 950000000 to 950999999.
- **Symptom.** A group of one voter moves to another node. At the limit of 5 s after the last fault, the learner has all 2,838 entries and is ready, but does not vote yet. No safety check fails.
- **Cause.** Not isolated. It resembles [two earlier seeds](bug-group_seeds_make_no_progress.md), whose learners copied too slowly.
- **Not fixed.** No change was tried.
- **Test.** `known_issue_group_seed_promotes_learner_late`, an expected failure.
