"""After a stall of one shard's thread, a report's timestamp precedes the sending of its order by the
length of the stall.

Promise: protocol.md, "Encoding": a `Timestamp` is "taken when the command's batch entered the
journal, which can be about 1 ms before the command's arrival".
journal/bugs/stalled_shard_backdates_requests.md calls the longer case fixed.
Trigger: Orders flow while the leader's partition shard is stopped for 8 ms again and again (ptrace,
as a stand-in for preemption).
Cause: A guess. `Sequencer::append_with` in lotus-partition/src/leader/sequencer.rs stamps an entry
at its first command, and `Inbox::take_batch` in lotus-runtime/src/channel.rs only limits the age of
the current turn. An entry that stays open into the next turn, as when the stall has used up the
time of `Class::Flush` in `TurnBudget`, takes the requests that arrived meanwhile.
"""

import ctypes
import multiprocessing
import random
import time

from support.cluster import (
    ACCEPTED,
    IMMEDIATE_OR_CANCEL,
    IS_CONTROL,
    Cluster,
    Connection,
    Path,
    os,
    read_integer,
    require_condition,
    run_reproduction,
)

PTRACE_CONT, PTRACE_SEIZE, PTRACE_INTERRUPT, WAIT_ALL = 7, 0x4206, 0x4207, 0x40000000
STALL_SECONDS, TOLERANCE_MS, RUN_SECONDS = 0.008, 4, 10 if IS_CONTROL else 90


def stall_thread(thread):
    ptrace = ctypes.CDLL(None).ptrace
    require_condition(ptrace(PTRACE_SEIZE, thread, None, None) == 0, "ptrace is not permitted")
    while ptrace(PTRACE_INTERRUPT, thread, None, None) == 0:
        os.waitpid(thread, WAIT_ALL)
        time.sleep(STALL_SECONDS)
        ptrace(PTRACE_CONT, thread, None, None)
        time.sleep(random.uniform(0, 0.0004))


def reproduce_backdating():
    with Cluster(
        partition_count=1,
        threads=2,
        order_deadline="200ms",
        session_rate=100_000,
        firm_rate=100_000,
    ) as cluster:
        symbol, leader = cluster.list_symbols(0)[0], cluster.get_leader(0)
        connections = [Connection(cluster, (leader + 1) % 3, session) for session in (1, 2)]
        threads = [
            int(path.name)
            for path in Path(f"/proc/{cluster.pids[leader]}/task").iterdir()
            if (path / "comm").read_text().startswith("shard-1")
        ]
        require_condition(threads, "the leader has no thread shard-1")
        stallers = [
            multiprocessing.Process(target=stall_thread, args=[thread], daemon=True)
            for thread in ([] if IS_CONTROL else threads)
        ]
        for staller in stallers:
            staller.start()
        end_time, send_times, max_lead_ms, order_count = time.time() + RUN_SECONDS, {}, 0, 0
        while time.time() < end_time and max_lead_ms <= TOLERANCE_MS:
            for connection in connections:
                send_times[connection.queue_order(symbol, 1, time_in_force=IMMEDIATE_OR_CANCEL)] = (
                    time.time_ns()
                )
                connection.poll_messages()
                for request_id, (template, block) in connection.outcomes.items():
                    if template == ACCEPTED:
                        max_lead_ms, order_count = (
                            max(
                                max_lead_ms,
                                (send_times.pop(request_id) - read_integer(block, 8)) / 1e6,
                            ),
                            order_count + 1,
                        )
                connection.outcomes.clear()
                connection.messages.clear()
            time.sleep(0.0001)
        require_condition(
            order_count > 0 and all(staller.is_alive() for staller in stallers),
            "no order was accepted, or a stall failed",
        )
        for staller in stallers:
            staller.kill()
            staller.join()
        return (
            max_lead_ms > TOLERANCE_MS,
            "timestamps at most about 1 ms before the send",
            f"{max_lead_ms:.1f} ms within {order_count} orders",
        )


run_reproduction(reproduce_backdating)
