"""An operator's mass cancel of one large instrument runs at once, and with many stops it makes all
nodes drop their links.

Promise: protection.md: a mass cancel "runs in steps if its sessions have over 8,192 orders in the
partition, unless it names one instrument with no more than that ... Other requests are served
between the steps"; mass cancels stay within 8,192 reductions and delay no other firm's cancels.
Trigger: `lotus admin mass-cancel --symbol A0` with a million stops of ten firms, while another firm
cancels in another instrument every 10 ms. By reading, `delist-instrument` takes the same path. The
control cancels the stops with `--firm`, one firm at a time, which does run in steps.
Cause: lotus-ledger/src/protection/cancel_jobs.rs, `try_start_jobs`, returns false for
`Scope::AllSessions`, so the sweep is one command. Within it, lotus-book/src/selection.rs,
`Selection::add_book`, adds all waiting orders (stops and auction-only orders) in a single step of 3
million reductions. That holds every replica's thread for 0.2 s at the same moment: each node logs
"the local node was paused", suspects its peers and resets its links.
Optional: it needs a release build, and time and memory for a venue of full size.
"""

from support.harness import (
    ACCEPTED_WITH_TERMS,
    BUY,
    IS_CONTROL,
    Cluster,
    RequestStream,
    encode_cancel,
    encode_stop,
    encode_symbol,
    require_condition,
    run_in_processes,
    run_reproduction,
    time,
)

SESSIONS, STOPS_PER_SESSION, MAX_LATENCY = range(1, 11), 100_000, 0.3


def reproduce_bug():
    with Cluster(["A0", "A1"], partition_count=1, session_rate=10**7, firm_rate=10**7) as cluster:
        cluster.start_cluster()

        def enter_stops(session_id):
            key, order_ids = encode_symbol("A0"), range(1, STOPS_PER_SESSION + 1)
            frames = (
                encode_stop(key, order_id, BUY, 1_010_000, 1_000_000) for order_id in order_ids
            )
            counts = cluster.log_in(session_id % 3, session_id).submit_requests(frames, 4000)
            return counts[ACCEPTED_WITH_TERMS] == STOPS_PER_SESSION

        require_condition(all(run_in_processes(enter_stops, SESSIONS)), "a stop was rejected")
        time.sleep(2)

        def count_pauses():
            return sum(cluster.read_log(node).count("was paused pause") for node in range(3))

        previous_pause_count = count_pauses()
        stream = RequestStream(cluster.log_in(0, 50), [encode_cancel(encode_symbol("A1"), 1)], 0.01)
        filters = [["--firm", id + 1] for id in SESSIONS] if IS_CONTROL else [[]]
        for options in filters:
            cluster.run_command("admin", "mass-cancel", "--symbol", "A0", *options, check=True)
        time.sleep(1)
        latency = max(sample[1] for sample in stream.stop())
        return latency < MAX_LATENCY and not stream.session.is_closed, (
            f"expected another firm's cancels to be answered within {MAX_LATENCY} s; got {latency:.2f} s, "
            f"{count_pauses() - previous_pause_count} pauses of nodes, and the logout {stream.session.logout_text}"
        )


run_reproduction(reproduce_bug)
