# Random sequences of an operator's procedures

## Problem

Backup, restore, forced recovery, retention and journal cuts were each tested once and alone. Most of their losses needed two of them in a row.

## Design

`lotus-sim` draws eight procedures for each seed, with a trade or a cut in flight. A forced recovery has one of four kinds of survivor, and its generation
is delayed so that retention and a backup run first. After each procedure, the archived days and the data directories must verify and join without a gap.
They must hold every fill whose loss the operator has not accepted, and no report number or trade id may name two fills.

Real processes would also cover the commands, but take about 10 s for each forced recovery. A simulated sequence takes 0.4 s.

## Results

It found two new bugs: `bugs/backup_before_generation_reuses_numbers.md` and `bugs/emptied_leader_renumbers_committed_trades.md`. Both need a deposed leader as
the survivor, which the first version lacked. After their fixes 350 seeds pass. The eight default seeds fail if a generation uses the previous
override's range, if retention does not wait for the generation, or if a copy lacks its amendments.

It has one partition, an archive directory for each node, and neither trade breaks nor `--majority-lost`.
