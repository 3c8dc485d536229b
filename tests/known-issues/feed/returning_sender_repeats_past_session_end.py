"""A node that was down at the end of a day takes its MoldUDP64 line back in the next session, and then
sends only the end of the past session for a second.

Promise: market-data.md, "A line repeats the end of a session ten times in one second, and then
starts the next session on the same port"; "The lines have the same messages". line.rs notes that "a
receiver may abort at another session's name".
Trigger: line A's sender is stopped, the day ends, and the next one trades for 3 s on the replica
that took over. The node starts again. Line A then has end-of-session packets of `I000000001`
between the messages of `I000000002`, whose live messages it withholds meanwhile. That depends on
the timing of the start, so the script tries two restarts and then a pause, on successive days. The
control ends each day before the fault.
Cause: crates/lotus-feed/src/mold/line.rs: `skip_backlog` calls `end_session` when the replica's
catch-up passes the end of the day, however long ago that was. The replica is current a moment
later, so the other node yields the line, and `send_packets` sends nothing but `session_end` for the
rest of `SESSION_END_DURATION`.
"""

import itertools
import signal
import time

from support.cluster import NODE_COUNT, Cluster, require_condition, run_case
from support.mold import END_OF_SESSION, LineRecorder
from support.native import BUY, Connection

LINE_A_PORT, LINE_B_PORT, FAULTS = 9100, 9200, ("restart", "restart", "pause")


def send_orders(cluster, member, seconds):
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        member.enter_order(cluster.symbols[0], BUY, 1, 99)
        member.poll_for(0.02)


def start_next_day(cluster):
    cluster.run_command("admin end-day")
    cluster.run_command("admin phase continuous")


def record_return(cluster, member, sender, fault, is_control):
    """Returns line A's packets from 1 s before the return of `sender`."""
    if is_control:
        start_next_day(cluster)
        send_orders(cluster, member, 2)
    if fault == "pause":
        cluster.processes[sender].send_signal(signal.SIGSTOP)
    else:
        cluster.kill_nodes(sender, signal_number=signal.SIGTERM)
    send_orders(cluster, member, 0.5)
    if not is_control:
        start_next_day(cluster)
    send_orders(cluster, member, 2)
    recorder = LineRecorder([LINE_A_PORT])
    send_orders(cluster, member, 1)
    if fault == "pause":
        cluster.processes[sender].send_signal(signal.SIGCONT)
    else:
        cluster.start_nodes(sender, wait=False)
    send_orders(cluster, member, 7)
    return recorder.finish_recording()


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
    member = Connection(cluster, 11, (sender + 1) % NODE_COUNT)

    expected = "no packet of a past session on line A, once the next session has started there"
    for day, fault in enumerate(FAULTS, 2):
        session, packets = (
            f"I0000{day:05}",
            record_return(cluster, member, sender, fault, is_control),
        )
        require_condition(
            packets and packets[0].session == session, f"line A starts with {packets[:1]}"
        )
        if past_packets := [it for it in packets if it.session != session]:
            end_count = sum(it.count == END_OF_SESSION for it in past_packets)
            times = [it.time for it in packets if it.session == session and it.count]
            silence = max(later - earlier for earlier, later in itertools.pairwise(times))
            return (
                False,
                expected,
                (
                    f"after a {fault}, {len(past_packets)} packets of {past_packets[0].session}, {end_count} of"
                    f" them its end, and no message of {session} for {silence:.2f} s"
                ),
            )
    return True, expected, "none"


run_case(check_case)
