# Replays are shared, fair and bounded

## Problem

One job per partition served all waiting sessions, from the snapshot that preceded the *earliest* gap, and all partitions
shared one thread. Two logins without positions kept another firm's single missed fill waiting for 35 s. The job checked its
limit only between entries, so one sweep of 100,000 icebergs made it collect 2 GB. A search of the ring followed up to
32,768 links in one activation.

## Options

1. **Check the limit inside an entry, and nothing else.** Each 65,536 reports then repeat the sweep from its start: 150 passes
   for 10 million reports.
2. **Indexed report files.** Constant cost per query, but several times the journal's writes on three replicas. Not built.
3. **A scan that pauses inside an entry and survives between jobs.** Chosen. It costs a copy of the state, so each lane keeps
   two at most.

Progress never depends on a kept scan: a fresh step continues until its primary request has a report. With more than two
readers at different positions, steps reload a snapshot, which is slower but still fair.

## Details that were not obvious

- The order of jobs was not the only queue. Chunks left through one paced first-in-first-out mailbox, where 30,000 replaying
  sessions would put 15 s ahead of a newcomer. That queue now has the same lanes and turns.
- Sessions stay in one pass only if the next step waits until they have read the last. It waits 1.25 times the time that
  sending takes.
- Evicting from the firm with the most buffered reports would let abandoned small buffers displace an active large one forever.
  Least recent use has no such case.
- The set of waiting requests travels with the job, so the scheduler never iterates over it.
- A page of trades can now end inside an entry, so its cursor counts reports instead of entries.

## Results

On a busy host, with three nodes: `--heavy-member iceberg-sweep` left the largest node at 325 and 360 MB in two runs. Beside
`full-replay`, the other firm's slowest cancel took 139 and 380 ms. One session's replay reached only 85,000 to 140,000 reports a
second there, probably because it has one chunk of 128 in flight.
