"""The venue's first `max_traded_notional` stalls all nodes at once, so they log members out and stop
trading for seconds.

Promise: protection.md: finding a firm's live orders "delays each partition once, by about 0.1 s for
each million orders", which is 0.04 s for a partition here; bounded-work.md: every loop yields,
except six; the brief: the venue's "own restarts and elections must never become the stall". The
known `first_credit_limit_stalls_partitions` admits only that delay, and neither logouts nor
elections.
Trigger: `lotus admin set max_traded_notional=...` with 5 million quotes. The control sets
`max_order_notional`.
Cause: lotus-ledger/src/risk/exposure.rs, `start_tracking`, inserts every live order of the
partition into a map in one activation (0.25 s and a million reductions for 420,000 quotes). Every
replica of every partition does so at the same moment, one after another on each thread. The nodes
miss their heartbeats, suspect each other, reset their links, hold elections, and end their sessions
with `Move`. A member's own first `lotus order set-limits --max-traded-notional` scans all firms'
orders in the same loop (0.6 s with 3 million), and also resets the links.
Optional: it needs a release build, and time and memory for a venue of full size.
"""

import itertools

from support.harness import (
    ACCEPTED,
    IS_CONTROL,
    UNTHROTTLED,
    Cluster,
    RequestStream,
    encode_probes,
    enter_quotes,
    format_series,
    list_series,
    run_reproduction,
    time,
)

SERIES_COUNT, PARTITION_COUNT, MAX_GAP = 100_000, 12, 1.0


def reproduce_bug():
    with Cluster(map(format_series, range(SERIES_COUNT)), **UNTHROTTLED) as cluster:
        cluster.start_cluster()
        enter_quotes(cluster, SERIES_COUNT, range(1, 26))
        time.sleep(4)
        probes = encode_probes(list_series(PARTITION_COUNT)[-1:])
        streams = [
            RequestStream(cluster.log_in(node, 50 + node), probes, 0.01) for node in range(3)
        ]
        time.sleep(1)
        setting = "max_order_notional" if IS_CONTROL else "max_traded_notional"
        result = cluster.run_command("admin", "set", f"{setting}=1000000000", check=True)
        time.sleep(2)
        end_time, times = time.monotonic(), []
        for stream in streams:
            times += [sample[0] + sample[1] for sample in stream.stop() if sample[2] == ACCEPTED]
        times = sorted([*times, end_time])
        gap = max(later - earlier for earlier, later in itertools.pairwise(times))
        logout_count = sum(stream.session.is_closed for stream in streams)
        return logout_count == 0 and gap < MAX_GAP, (
            f"expected no logout, and no gap of {MAX_GAP} s between acknowledgements; got {logout_count} of 3 "
            f"sessions logged out, and a gap of {gap:.1f} s (the command took {result.duration:.1f} s)"
        )


run_reproduction(reproduce_bug)
