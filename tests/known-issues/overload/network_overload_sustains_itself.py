"""After 3 s of network overload, gateways keep logging out all their sessions in turn, and a load that
fitted before is no longer served.

Promise: overload is refused at the gateway; the cluster's own elections never become the stall; "a
network that is slow everywhere has no fast node, and moves nothing".
Trigger: three nodes with TLS and order_deadline=100ms, each on a link of 40 Mbit/s, serve 15,000
sessions of one Rust `Poller` at 8,000 orders and as many cancels per second without a refusal. The
rate is five times that for 3 s, and then returns. No node fails.
Cause: a node takes the congestion of its own link for a fault. `SpeedEstimator::handle_tick`
(lotus-transport/src/membership/speed.rs) reports `Degraded` after 4 ticks with packet loss or 3
with a round trip over half of the deadline. That is sooner than the gateway's credit limits
anything (two deadlines), and sooner than the other nodes' median round trip leaves `Fast`.
`Mover::handle_wakeup` (lotus-gateway/src/moves.rs) then logs out every session at once with `Move`,
unpaced, and the node hands over its partitions. The remaining nodes get that traffic plus thousands
of TLS handshakes and replays, and degrade in turn. The emptied node is `Fast` again after 120 ms
(`HOLD_TICK_COUNT`), so there is always a faster gateway. Each round costs a `Poller` over 10 s of
handshakes.
Optional: it builds a load generator, and needs a release build and over a minute.
"""

import time

from support.network import IS_CONTROL, MEMBER_HOST, Cluster, require_condition, run_reproduction

SESSION_COUNT, RATE, LINK_MBIT = 15_000, 8_000, 40
RECOVERY_SECONDS, MEASURED_SECONDS = 30, 20


def reproduce():
    settings = {"order_deadline": "100ms", "threads": 1}
    with Cluster(session_count=SESSION_COUNT, firm_count=350, **settings) as cluster:
        cluster.start_cluster()
        load = cluster.start_load(MEMBER_HOST, SESSION_COUNT)
        for node in range(3):
            cluster.limit_bandwidth(node, LINK_MBIT)

        def get_share(seconds):
            return load.compute_sum("accepted", seconds) / load.compute_sum("offered", seconds)

        load.set_rate(RATE)
        time.sleep(8)
        require_condition(
            get_share(6) > 0.99, f"only {get_share(6):.1%} are accepted before the overload"
        )
        load.set_rate(RATE if IS_CONTROL else 5 * RATE)
        time.sleep(3)
        load.set_rate(RATE)
        time.sleep(RECOVERY_SECONDS + MEASURED_SECONDS)
        rows = load.rows[-MEASURED_SECONDS:]
        print("connected sessions in each second:", [row["connected"] for row in load.rows[-55:]])
        share, connected_count = get_share(MEASURED_SECONDS), min(row["connected"] for row in rows)
        handover_count = sum(cluster.read_log(node).count("no longer leading") for node in range(3))
        return (
            share > 0.97 and connected_count > 0.97 * SESSION_COUNT,
            f"""
            expected over 97% of the orders accepted and of the sessions connected from {RECOVERY_SECONDS} s after the
            overload on; got {share:.0%} accepted, as few as {connected_count} of {SESSION_COUNT} sessions, and
            {handover_count} changes of leader in all""",
        )


run_reproduction(reproduce)
