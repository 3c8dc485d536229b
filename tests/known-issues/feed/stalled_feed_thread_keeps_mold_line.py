"""While the feed thread of a line's sender is stalled, no replica takes over its MoldUDP64 line.

Promise: "If a sender fails, or is not current for 500 ms, another replica takes over its line."
Trigger: the thread `feed` of line A's sender is stopped for 5 s, while orders trade. The line has
no packet for all that time. The control stops the whole node with SIGSTOP instead, and another
replica takes over.
Cause: crates/lotus-feed/src/link.rs, `FeedPublisher::send_report`: the scheduler calls
`set_published_groups` from the replica's state alone, and never checks that the feed thread takes
its reports. An overflow of the queue does not end the claim either, because `update_publication`
appends a new `Reset` before each report.
"""

import ctypes
import itertools
import os
import signal
import time
from pathlib import Path

from support.cluster import NODE_COUNT, Cluster, require_condition, run_case
from support.mold import LineRecorder
from support.native import BUY, Connection

LINE_A_PORT, LINE_B_PORT, STALL_SECONDS, MAX_SILENCE_SECONDS = 9100, 9200, 5, 2
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT, WAIT_ALL = 17, 0x4206, 0x4207, 0x40000000
LIBC = ctypes.CDLL(None, use_errno=True)


def stop_feed_thread(process):
    tasks = Path(f"/proc/{process.pid}/task").iterdir()
    thread_id = next(int(it.name) for it in tasks if (it / "comm").read_text().strip() == "feed")
    require_condition(
        LIBC.ptrace(PTRACE_SEIZE, thread_id, 0, 0) == 0, f"ptrace: errno {ctypes.get_errno()}"
    )
    LIBC.ptrace(PTRACE_INTERRUPT, thread_id, 0, 0)
    os.waitpid(thread_id, WAIT_ALL)
    return thread_id


def send_orders(cluster, member, seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        member.enter_order(cluster.symbols[0], BUY, 1, 99)
        member.poll_for(0.02)


def check_case(directory, is_control):
    cluster = Cluster(
        directory,
        settings={
            "itch_line_a": f"127.0.0.1:{LINE_A_PORT}",
            "itch_line_b": f"127.0.0.1:{LINE_B_PORT}",
        },
    )
    recorder = LineRecorder([LINE_A_PORT])
    time.sleep(3)
    source_port = recorder.finish_recording()[-1].source_port
    sender = next(
        node for node in range(NODE_COUNT) if cluster.get_address(node, "itch")[1] == source_port
    )
    member, process = Connection(cluster, 11, (sender + 1) % NODE_COUNT), cluster.processes[sender]

    recorder = LineRecorder([LINE_A_PORT])
    start_time = time.monotonic()
    if is_control:
        process.send_signal(signal.SIGSTOP)
    else:
        thread_id = stop_feed_thread(process)
    try:
        send_orders(cluster, member, STALL_SECONDS)
        end_time, packets = time.monotonic(), recorder.finish_recording()
    finally:
        if is_control:
            process.send_signal(signal.SIGCONT)
        else:
            LIBC.ptrace(PTRACE_DETACH, thread_id, 0, 0)

    times = [start_time, *(it.time for it in packets), end_time]
    silence = max(later - earlier for earlier, later in itertools.pairwise(times))
    return (
        silence < MAX_SILENCE_SECONDS,
        f"line A silent for under {MAX_SILENCE_SECONDS} s",
        f"silent for {silence:.1f} s",
    )


run_case(check_case)
