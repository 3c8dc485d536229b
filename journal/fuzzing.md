# Fuzzing the parsers

## Problem

Members, peers, disks and operators all supply bytes. Property tests covered single decoders, but not the code behind a login or a checksum, and they have no coverage feedback.

## Decisions

**The bodies are in a workspace crate.** `fuzz/` holds only entry points. Ordinary tests run each body on its seeds and on 300 fixed mutations, in about a second in all, so a format change breaks a test instead of silently stranding a target. Seeds come from the encoders, and a test asserts that each is accepted. That test caught one of the first seeds, a lot size of `1,000`, which the reader refuses as ambiguous.

**Checksums are computed by the target.** A feature that disables them would fuzz code that does not ship. The `store` input is a list of steps, and a step seals its payload into a file or frame; other steps append raw bytes or corrupt one.

**Allocation is counted.** libFuzzer's allocation limit needs a sanitizer, which the stable toolchain lacks, and untouched pages do not raise the resident size. A counting allocator checks the peak of each input instead.

**No value profiles.** With them `member_ports` ran 15 inputs per second, and without them 269 (single runs on a loaded host).

## Results

60 s per target on one thread each, on a shared host, continuing from the corpus of shorter runs. No run below failed.

| Target | Inputs | Edges | Target | Inputs | Edges |
|---|---|---|---|---|---|
| `client_messages` | 2,442,608 | 299 | `log_entries` | 1,760,508 | 1,480 |
| `server_messages` | 2,404,063 | 350 | `venue_snapshot` | 2,379,673 | 1,064 |
| `member_ports` | 12,796 | 10,347 | `book` | 3,599,556 | 785 |
| `client_session` | 1,307,698 | 1,073 | `store` | 113,338 | 2,708 |
| `client_subscriber` | 1,300,798 | 1,107 | `reference_tables` | 18,416 | 1,359 |
| `peer_handshake` | 2,060,007 | 388 | `script` | 48,428 | 1,045 |
| `peer_frames` | 3,536,716 | 578 | `cluster_file` | 184,091 | 3,364 |
| `replica_messages` | 3,519,076 | 773 | `arguments` | 1,232,382 | 3,121 |
| `venue_frames` | 3,296,988 | 1,021 | `admin_json` | 2,292,419 | 2,511 |

**One defect, found by `store` within its first 8 s.** A manifest with a valid checksum and a quarantine generation above its first generation made an open quarantine the segment that it had just created. The store opened as healthy, and the next open reported damage. The writer never produces such a manifest. It is now reported as damage, as is a generation near 2^64, which reading the same code showed would overflow.

## Planted faults

Each run started from the seeds alone. The count is libFuzzer's last logged input before the failure.

| Fault | Target | Failure | After |
|---|---|---|---|
| No minimum frame length | `client_messages` | the decoder waits for a complete frame | 18 |
| A book reserves its stated order count | `book` | 23 input bytes allocated 13.8 GB | 92 |
| The client accepts a gap of one report | `client_session` | reports are not consecutive | 447 |
| Entry terms may descend | `replica_messages` | term 3 follows term 9 | 2,556 |
| A prefix of a proof is accepted | `peer_handshake` | a changed hello is authenticated | 3,672 |
| An archive frame may skip an index | `store` | **not found** in 84,888 inputs | |
| The same, with a stronger assertion | `store` | a restart did not repair the archive | 23 |

None of these faults panics by itself. The `store` target first allowed any read to report damage, which hid the skipped index; it now requires that the next open repairs what a read has found. Choosing the first fault exposed a similar weakness: the assertion on waiting needed 16 KiB of input, above libFuzzer's default limit of 4 KiB.

## Not covered

- Messages from an authenticated peer are fuzzed through their decoders, but not into a live Raft group or partition. The design tolerates crashes, not peers that lie.
- A decoded venue snapshot is encoded again, but no entries are applied to it.
- The admin API's HTTP framing, which is `hyper`'s, and the benchmark's own worker messages and recordings.
- `member_ports`, `reference_tables` and `script` run under 1,000 inputs per second, so a minute explores little of them.
