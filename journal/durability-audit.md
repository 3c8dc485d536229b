# Reading the code against the kernel, `raft` and the manual

A language model that wrote none of the audited code did this audit. No person has reviewed it.

## Problem

The simulators check the code against the project's own models of a disk and a network. They cannot find an
assumption that model and code share, or a promise that nobody implemented.

## System calls

The in-memory disk modelled a failed sync as one that leaves its pages dirty, and the simulator cut the power after
each. Linux does otherwise. On ext4 over a loop device whose backing store was full, `fdatasync` failed with `ENOSPC`.
A second one on a new descriptor succeeded, and a read returned the data. After `POSIX_FADV_DONTNEED` the same read
failed with `EIO`. `MemoryFileSystem` can now do both. Each fault below has a test that failed before its fix.

| Fault | Fix |
|---|---|
| After a failed archive sync the node restarted, found the entries in the page cache, and dropped them from its write-ahead log | A scan evicts the file before it reads it |
| A copy of a closed day resumed the same way and was declared complete, so retention could delete the original | The same |
| `ENOSPC` from `sync_file_range` was retried as a full disk, although that call consumes the write-back error | It counts as a failed sync |
| Under `written`, a stop could record a clean close just after a background sync had failed | Both share a failure flag |
| A bad sector in an archive stopped the node, and the scrubber found it again after each restart | Unreadable pages read as zeros, which the checksums report as damage |
| `init`, `backup` and secret files never synced the directories that they created, nor `trade-file` its rename | They do. A test checks the commands under `strace` |
| A hung `archive_directory` blocked the thread that serves catch-ups and measures the disk | Copies have their own thread |
| A `state` file of another version counted as empty and was overwritten | A start refuses it, and such a snapshot |

Reading bad pages as zeros was rejected for the write-ahead log, where they could pass for a torn tail.

These were correct: the alignment of direct writes; short and failed `io_uring` completions, which stop the node;
`EINTR`; buffer lifetimes; zero-filled segments instead of `fallocate`; the journal's order of sync, rename and
directory sync; the locks on the directory and the segments.

## `raft` 0.7.0 and Recovery

No safety fault was found. The wrapper drives `Raft` without `RawNode`, so it has to keep these rules itself:

| The crate | The wrapper |
|---|---|
| `become_leader` asserts that the whole log is persisted | Vote requests wait for the sync; in a hand-over, the responses do |
| `hup` reads the entries after `applied` | Sets `applied` to the commit index after each step |
| `Storage::entries` should return at least one entry | Returns none for a closed window. That sends an empty append, and the send loop checks the window itself |
| A heartbeat's commit index is trusted | Sends at most `matched`, which every new link resets |
| Vote messages carry a commit index | Removes it |
| The leader lease expires by ticks | Never ticks, and clears `leader_id` instead |
| A simple change may neither alter two voters nor remove the last | Applies one node at a time, additions first |

All five clauses of Recovery are implemented. One promise of the design was not: a leader that is alive but keeps
missing deadlines did not hand over, unless its disk stalled. With 10 ms of delay on its links it was never suspected,
and accepted no order. Three triggers were considered, and only the last was built:

- Commit latency. A shared slow disk would then move every leader, which adds a pause and cures nothing.
- A lower readiness. That also gates promotions and restarts, so a distant zone could never receive a replica.
- Round trips to both standbys, announced in a message of their own. The latest sample is used, because the mean of
  an idle link would take longer to rise than the leader takes to decide.

## `unsafe`

The blocks in the allocator, the prefetch, `setsockopt`, `sync_file_range` and the ring are sound, and mimalloc's option
number matches its header. `posix_fadvise` had a safe wrapper, which replaces it.

## Caveats that hid a fault

| Caveat or promise | What happened | Now |
|---|---|---|
| Changed logins override the files | A wiped or restarted node accepted a replaced secret until it had its peers' records, and refused the new one with an error that stops a client | It answers `Move` until then |
| A backup holds every acknowledged request | A leader that lost its disk during the backup would supply an empty partition | Each request names the index to reach |
| Revoked logins stay out until the import | A revoked firm could log in to the restored cluster | Its logins are withheld too |
| Check before repeating `end-day` | The repetition ended an empty day, which counts for retention | It has no effect until the market opens |
| A leader with a slow clock is late | Its partition traded after the close | [Bounded both ways](wall-clock-guard.md) |
| Damage waits for the scrubber | Every start began at entry 1, and a pass over 20 GB takes a day | The first pass starts at a random entry |

Repair of damaged files, replay from rebuilt nodes, cancels on a low disk and version refusals had no test on real
processes. Restore and the cost of a restart had none in the simulator. All have one now.

## Files as users save them

412 automatic variants of 13 kinds of file showed no misread value. A PEM file or `reference.json` with a byte-order
mark was refused, and is now read.

One run aborted. **Wrong guess:** the variant. It was a race at exit: AWS-LC's destructor frees its random number
generator, and a thread that was still starting a TLS handshake with another node then called `abort`. On three busy
cores that hit 6 of about 380 admin commands. The program now ends with `_exit`, and none of 3,000 aborted.

## Left open

- Failed write-backs and bad sectors are injected by scripted tests only, not by random seeds.
- Only the simulator raises the protocol version in a rolling upgrade, because one release exists.
- Nothing warns if the settings or the CSV files differ between machines.
- A node that was paused or cut off, but not restarted, accepts a replaced secret until the records arrive. It then
  closes that connection.
- With one replica down, a leader cannot tell whether it or its only standby is the slow one, and stays.
