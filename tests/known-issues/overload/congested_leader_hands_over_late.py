"""A leader whose link to its peers is too slow for its load keeps its partitions for up to 10 s, in
which they refuse orders and hold cancels.

Promise: with one slow replica trading continues after a failover within 1 s; a degraded, slow or
lossy node hands over its leaderships.
Trigger: three nodes with order_deadline=50ms serve 20,000 orders and as many cancels per second.
The output of node 0 to the other nodes is then limited to 4 Mbit/s, about a tenth of what it needs,
behind a queue of 100 ms. A link that is silent at times fails over in 0.3 s. No disk is slow, and
the survivors do not stall.
Cause: bytes keep arriving, so the standbys neither suspect node 0 nor find it late, and only it can
end its leadership. It is `Degraded` and moves its sessions, but `Handover::find_replacement`
(lotus-replication/src/consensus/handover.rs) needs a standby that `is_caught_up`, and an attempt
needs the standby's acknowledgement of the whole log within 20 ms plus two lags. The link's FIFO
backlog of seconds, which appends, reports, refusals and the moved sessions' replays keep refilling,
prevents both: after a failed attempt the leader serves again. It also stops being `Degraded`
whenever its samples are older than 2.5 heartbeats (`measure_links`,
lotus-transport/src/membership/speed.rs). (Which condition fails most is a guess.)
Optional: it builds a load generator, and needs a release build and over a minute.
"""

import time

from support.network import IS_CONTROL, MEMBER_HOST, Cluster, require_condition, run_reproduction

RATE, MEASURED_SECONDS = 20_000, 12


def run_trial():
    with Cluster(session_count=48, firm_count=48, order_deadline="50ms", threads=1) as cluster:
        cluster.start_cluster()
        load = cluster.start_load(MEMBER_HOST, 48, busy_sessions=48)
        load.set_rate(RATE)
        time.sleep(4)
        share = load.compute_sum("accepted", 2) / load.compute_sum("offered", 2)
        require_condition(share > 0.97, f"only {share:.1%} are accepted before the fault")
        start_index = len(load.rows)
        if not IS_CONTROL:
            cluster.limit_peer_bandwidth(0, 4, queue_ms=100)
        time.sleep(MEASURED_SECONDS)
        rows = load.rows[start_index:]
        percents = [max(0, round(100 - 100 * row["accepted"] / row["offered"])) for row in rows]
        print("orders not accepted in each second, in percent:", percents)
        print(
            "longest time to a cancel's report in each second, in ms:",
            [row["canceled_max_ms"] for row in rows],
        )
        # Node 0 leads a third of the partitions. The limit of 1.5 s allows for the moves of its sessions.
        outage = sum(row["offered"] - row["accepted"] for row in rows) / (RATE / 3)
        return (
            outage <= 1.5,
            f"""
            expected a failover within 1 s; got as many refused orders as the partitions of node 0 receive in {max(outage, 0):.1f} s,
            and cancels answered after up to {max(row["canceled_max_ms"] for row in rows)} ms""",
        )


def reproduce():
    """About one trial in four hands over in time, so this runs up to three."""
    for _ in range(3):
        is_correct, summary = run_trial()
        if not is_correct:
            break
    return is_correct, summary


run_reproduction(reproduce)
