# A missed fill is replayed from memory

## Problem

Beside `--heavy-member empty-mass-cancel` or `full-replay`, the bystander's slowest cancel took 226 and 352 ms, and 2.9 s on a busy host.
Its kill switches in that run took at most 19 ms, so the partition was not slow, and the heavy member's requests were not the cause.

A cancel takes effect at once, but its report follows the fill that its session missed. A million reports of another firm had overrun the
ring, so a job recomputed that fill. Its binary search decoded every order of each snapshot that it tried, only to read one report number.

## Options

| Option | Verdict |
|---|---|
| The search decodes only ledgers | Built. It would have been enough for the benchmark, whose fill precedes the large book. A later fill still needs that book and up to 64 MiB of log. |
| Every replica keeps each session's last reports | A lookup and a copy for every report, on three replicas. Not built. |
| The gateway keeps what it could not deliver | The next login may be at another gateway. Not built. |
| The gateway returns it to the leader | Built. It costs connected sessions nothing, and the leader already had buffers for recomputed reports. |

The two were not timed separately. A gateway returns the first 128 reports of each run, so a cancel on disconnect of a million orders does not
travel twice.

## Result

In runs of 68 s on a host with more runnable threads than cores, the slowest of 770 and 1,052 cancels took 39 and 21 ms. Other firms' p99 was 34 and 13 ms.

A scan is still needed after a change of leader, beyond 128 reports, and for reports that reached a socket but not the member.
