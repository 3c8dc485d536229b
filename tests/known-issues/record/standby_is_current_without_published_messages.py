"""During an election a standby's feed says `is_current` although it has lacked an acknowledged order
for far over 200 ms.

Promise: "`is_current` says that the replica has had evidence of being up to date within the last
200 ms".
Trigger: Links take 20 ms and syncs 300 ms. The leader is paused just after it has acknowledged an
order, before the standbys learn of that commit. From the election until the new leader's first
commit, the other standby's `ChannelHeartbeat` has `is_current` true and a `next_number` that
precedes the order, until 2 s after the acknowledgement. A subscriber that follows the manual stays
there with a stale book.
Cause: `record_leader_commit` in lotus-replication/src/consensus/core.rs extends `current_until`
whenever the standby has reached the commit index in its leader's message, also if that leader has
not yet committed an entry of its term and so lacks the true index.
"""

import time

from support.cluster import (
    IS_CONTROL,
    Cluster,
    Connection,
    get_secret,
    os,
    read_integer,
    require_condition,
    run_reproduction,
    signal,
    socket,
)

FEED_LOGIN, SUBSCRIBE, CHANNEL_HEARTBEAT, FEED_ADDED, MAX_AGE_SECONDS = 21, 22, 125, 131, 0.35


def subscribe_feed(cluster, node):
    """Reuses the framing of `Connection` on the feed port."""
    feed = Connection.__new__(Connection)
    feed.socket = socket.create_connection(("127.0.0.1", cluster.get_order_port(node) + 1))
    feed.input, feed.output, feed.messages, feed.outcomes, feed.is_closed, feed.heartbeat_time = (
        b"",
        b"",
        [],
        {},
        False,
        float("inf"),
    )
    feed.queue_frame(FEED_LOGIN, "HI32s", 3, 2, bytes.fromhex(get_secret(2)))
    feed.queue_frame(SUBSCRIBE, "QQHQ", 1, 0, 0, 0)
    require_condition(
        feed.wait_until(lambda: feed.list_messages(CHANNEL_HEARTBEAT), 3),
        f"node {node} sends no ChannelHeartbeat",
    )
    return feed


def reproduce_staleness():
    with Cluster(partition_count=1, order_deadline="1s") as cluster:
        leader = cluster.get_leader(0)
        connection, feeds = (
            Connection(cluster, leader, 1),
            [subscribe_feed(cluster, node) for node in range(3) if node != leader],
        )
        connection.rest_order("S0", 1)
        cluster.run_command("fault", "delay=20:all", "slow-disk=300:all")
        time.sleep(1)
        connection.rest_order("S0", 2)
        if not IS_CONTROL:
            os.kill(cluster.pids[leader], signal.SIGSTOP)
        acknowledgement_time = time.time()
        while time.time() < acknowledgement_time + 5:
            for feed in feeds:
                feed.poll_messages(0.002)
        max_age = 0
        for feed in feeds:
            order_times = [
                arrival_time
                for arrival_time, block in feed.list_messages(FEED_ADDED)
                if read_integer(block, 24) == 2
            ]
            require_condition(order_times, "the order never appeared on a standby's feed")
            for arrival_time, block in feed.list_messages(CHANNEL_HEARTBEAT):
                if block[10] == 1 and arrival_time < order_times[0]:
                    max_age = max(max_age, arrival_time - acknowledgement_time)
        return (
            max_age > MAX_AGE_SECONDS,
            "is_current without the order for at most 200 ms",
            f"it until {max_age * 1000:.0f} ms after the acknowledgement",
        )


run_reproduction(reproduce_staleness)
