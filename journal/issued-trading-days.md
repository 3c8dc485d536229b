# The control group issues the trading days

## Problem

Each partition counted its own days from the schedule, its clock, a history of settings and six numbers that heartbeats spread.
Schedules had 56 bugs, many of them in earlier fixes, and six stayed open. Each inferred a fact that nobody had recorded: which date a
day number stands for, or whether an operator's close was meant for today.

## Invariant

All partitions that start the hours of a day number do so under the same business date. `lotus-days` states the four rules that keep it.

## Options

| Option | Result |
|---|---|
| Keep counting, and renumber after a cut | built earlier: [day orders expire in mid-session](bugs/cut_off_partition_misnumbers_day.md) |
| Ask the control group at each open | an open would need its quorum |
| Derive the number from the date | no number is left for a second day on one date, and existing venues' numbers would jump |
| Issue days ahead, and overwrite them at a change | the model finds two dates for one number (`AcceptsOneAnswer`) |
| **Issue seven days ahead, and recall them from every partition before a date changes** | chosen |

The recall is a two-phase commit whose decision is a compare-and-set of one record, so no coordinator has state. Its price: a partition
that is cut off between its answer and the decision cannot open until it learns the decision. No protocol avoids that, because it
observes the same whether the change committed or not. A recall therefore starts only while every partition has a leader, and is aborted after 5 s.
New hours for the same dates first needed no recall, because postponing the close is most useful while a partition is down; see below.

The model in `lotus-days` runs the real rules for two partitions, three times, two calendars, an extra day and two recalls. It has about 200,000 states and no
violation. It finds one if an old answer counts, if one answer suffices, or if a partition opens during a recall.

In one run of a test build on a busy host, a change with a recall took 0.3 s on 6 nodes and 0.5 to 0.7 s on 16. One without took 0.2 s and 0.4 s.

## A hold time for every change of the schedule

Without a recall, [a cut-off partition closed at the old time](bugs/cut_off_partition_ends_day_early.md). With the recall above, it [could open no day](bugs/recalled_day_waits_for_control_group.md),
whichever the change concerned, and still closed a started one at the old time. From cluster version 5, a new schedule's recall therefore withholds a time instead of days:

1. A first recall has no hold time. It shows that all partitions answer, and their positions give the new plan.
2. A second one has the first time at which the plans differ. A partition follows the old plan up to then, and afterwards accepts only cancels.
3. The change commits if, with the new answers, the plans still agree before that time. Otherwise step 2 repeats with the earlier time.

The invariant needs no clock: a partition binds only days that start before the hold time, and those keep their dates. The model has 680,000 states with this recall, and finds two dates if step 3 is omitted.

One partition can log the recall just before a transition and another just after it. So a partition answers only once it has made the transitions before the hold time, and a recall is withdrawn
when one at or after that time is less than a second away. Without a fault, the hold therefore never delays a scheduled transition.

## Decisions within it

- **A schedule that would reopen a manually closed market asks.** Four open bugs were guesses at this answer, and each uniform guess had one of them.
- **Every issued day gets a boundary in every partition,** also one that passed during an outage. Skipping it needs to know that no other partition
  opened it, which was the purpose of the gossip. Retention does not count a day that did not open in the partition.
- **Only an operator's end of day is shared.** If scheduled ends were, a partition that was cut off from longer hours would end everyone's day on its return.
- **One path starts a plan:** after creation, upgrade, restore and a forced recovery of the control group, a recall collects the partitions' positions.
  A backup therefore needs no copy of the record.
- **A majority of all members' clocks must show a stage.** Before, the known clocks decided. Now three right clocks of seven stop a scheduled market
  if all three nodes restart while the others are down, because they cannot be told from three equally wrong ones. [Half suffice](bugs/clock_minority_stops_market.md). An operator's phase overrides that.

## Wrong guesses

- An operator's open on a holiday first took the next record. Its `end-day` then consumed Monday. Hence extra days.
- I expected only opens to need an extra day. The test of all sequences of five commands found that a venue created in the evening has day 1 open
  under tomorrow's date, so `end-day` consumed tomorrow. An end before the hours now inserts one too.
- The same test found that an extra day without hours hid which date was used last, and that new hours could start the next day over an
  operator's close of it.
- Relayed clocks were clamped to the range of the direct ones. One slow node with two right relayed clocks then formed a false majority. The range now includes both.
- A partition whose due transition a recall held back first refused all requests. Simulator seed 768 showed that an abandoned command then stops a market
  that an operator has opened early. It now keeps its phase, and still closes on time.
- Counting every member's clock would stop a scheduled market of three nodes once three more had joined but not started. The control group
  records which joined nodes have started, and only those count.
- A recall recorded the end of its most advanced partition for all, with one exception that compared the clock with the plan. A removal,
  `--start now`, an extra day and a new plan lacked it: [a cut-off partition ended the others' day](bugs/cut_off_partition_ends_others_day.md).
