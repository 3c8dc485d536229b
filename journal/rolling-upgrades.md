# Rolling upgrades

## Problem

Every upgrade so far stopped the venue. A new leader logged its newest rules unconditionally, every snapshot had the newest layout, and the planner raised the protocol
version by itself as soon as the last node had restarted, which left no time to go back. No trading code read that version. A release that changed a rule by mistake
would have given members other reports after a failover, and nothing would have noticed.

## One version, three switches

| Option | Verdict |
|---|---|
| Separate negotiated versions for the wire, the files and the rules | An operator gains nothing from finalizing them separately, and each combination needs tests |
| Lengths and optional tails on rare messages | Not built. A new variant that is sent only after the finalization does the same, and costs no byte until then |
| **One cluster version** | Chosen. Messages and files follow it directly. Rules follow it through `SetRules`, and a snapshot follows the rules at its index |

A node that meets unknown rules exits. The plan was that it keeps storing entries. But it can get there only if it is downgraded during the finalization, and its peers then refuse its hello and
send messages that it cannot decode, so it could not store them for long. `finalize` takes the lease of `rolling-restart` to close that window.

A layout that has never changed is not stored, so a new release cannot tell its own new cluster from an old one. The cluster file therefore has `initial_version`.

## Digests

| Option | Verdict |
|---|---|
| Compare the checksums of snapshots | Free, but a quiet partition writes one a day, and a wrong price of a trade may leave no trace in the state |
| The leader logs its digest | It would also check offline replays. But a wrong digest is then in the log for good: after going back, no replica could replay past it |
| A digest of windows of the live output | No state, but it misses what the new release has replayed at its start, and a restart forgets a difference |
| **A chained digest in the ledger, compared in a peer message** | Chosen. Three multiplications for each report |

`derive(Hash)` was rejected, because its value may change with the compiler or with an added field, and two releases must agree.

The standby stops, even if both standbys agree with each other. A majority would pick the right rules more often, but members have already seen the leader's reports, and
a vote would replace them silently. A stopped standby keeps replicating, so a false alarm costs redundancy and no trading.

The comparison is bound to the leader's term. A digest from before a forced recovery can name an index that has since got another entry.

**Limits.** A standby that is elected within 250 ms of a difference has not compared it, so its first digest is [put to a vote](bugs/wrong_standby_escapes_digest.md). The stop is not stored, so a restart repeats the comparison.

## The test release

A Cargo feature would be enabled by `--all-features`, and a `cfg` flag rebuilds every dependency. The next release is therefore a list of edits to a copy of the sources, which is also
the next author's example. Its build takes minutes, so the ordinary tests run the procedure in the simulator with a version that changes nothing.

## Check

`scripts/test-upgrade` passed with the two debug binaries: an upgrade, its reversal, a second upgrade and the finalization, with a fault after each step, at 2,000 requests/s on three nodes.
422,176 requests had no violation, and the longest gap with a quorum was 335 ms. A binary whose new rule ignored the rules version stopped one replica after its restart, and the previous binary repaired it.

The fault check also ran for 30 minutes with five replicas on six nodes, at 1,000 requests/s, with that upgrade at its start: 132 faults of 23 kinds, and no violation in 1,801,180 requests.
The nodes shared four CPUs of a busy host, and at that rate the limit of a gap is seconds, so its longest gap with a quorum, 2,105 ms, says nothing about the time of a failover.

**Two sites** each have a cluster version, and the standby follows the primary's logged rules whatever its own says. Its status therefore called an upgrade reversible that was not, and it could be finalized first. Both are corrected.
The standby site now [finalizes itself](bugs/standby_site_accepts_old_binary.md) when it copies the new rules.
