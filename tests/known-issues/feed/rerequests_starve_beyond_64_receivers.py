"""While 64 MoldUDP64 receivers recover older messages at each replica, further receivers get no answer
from any, far below `rerequest_rate`.

Promise: "Any message that the journal still holds can be fetched again". a re-request from
`rerequest_sources` within `rerequest_rate` gets one packet; without an answer, "repeat it at
another replica".
Trigger: 250 receivers each read a session of 40,000 messages from its start, with 4 re-requests a
second, and change replica after each one without an answer. Some get nothing for as long as the
others read. The limit counts pairs of receiver and channel, so 6 receivers of 12 channels exceed it
at a node. A start of day that the lines omit (`mold_lines_omit_start_of_day`) causes this daily:
with 200,000 carried orders, 97 of 200 `lotus feed --transport mold` at distinct addresses exited
with "no node answered the re-requests for message 1". The control has 60 receivers.
Cause: crates/lotus-feed/src/mold/rerequest.rs, `handle_request`: beyond `MAX_RECOVERY_COUNT` a
request may not even join a finished task that has its message, and each request of an admitted
receiver renews its `Recovery`.
"""

import socket
import struct
import time

from support.cluster import NODE_COUNT, Cluster, require_condition, run_case
from support.native import BUY, Connection, messages

ORDER_COUNT, BATCH_LENGTH, REQUEST_INTERVAL, DURATION = 40_000, 500, 0.25, 15
HEADER = struct.Struct(">10sQH")


class Receiver:
    def __init__(self, index):
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.setblocking(False)
        self.node, self.next_number = index % NODE_COUNT, 1

    def send_request(self, addresses):
        self.socket.sendto(HEADER.pack(b"I000000001", self.next_number, 30), addresses[self.node])

    def read_answer(self):
        try:
            _, sequence, count = HEADER.unpack_from(self.socket.recv(2000))
            self.next_number = max(self.next_number, sequence + count)
        except BlockingIOError:
            self.node = (self.node + 1) % NODE_COUNT


def check_case(directory, is_control):
    cluster = Cluster(
        directory,
        settings={
            "itch_line_a": "127.0.0.1:9100",
            "session_rate": 0,
            "firm_rate": 0,
            "max_open_orders": 0,
        },
    )
    member = Connection(cluster, 11)
    for _ in range(2 * ORDER_COUNT // BATCH_LENGTH):
        if (accepted_count := len(member.find_messages(messages.Accepted))) >= ORDER_COUNT:
            break
        request_ids = [
            member.send_order(cluster.symbols[0], BUY, 1, 99) for _ in range(BATCH_LENGTH)
        ]
        member.wait_for_outcome(request_ids[-1])
    require_condition(accepted_count >= ORDER_COUNT, f"only {accepted_count} orders were accepted")

    addresses = [cluster.get_address(node, "itch") for node in range(NODE_COUNT)]
    receivers = [Receiver(index) for index in range(60 if is_control else 250)]
    for _ in range(int(DURATION / REQUEST_INTERVAL)):
        for receiver in receivers:
            receiver.send_request(addresses)
            time.sleep(REQUEST_INTERVAL / 2 / len(receivers))
        time.sleep(REQUEST_INTERVAL / 2)
        for receiver in receivers:
            receiver.read_answer()

    starved_count = sum(receiver.next_number == 1 for receiver in receivers)
    require_condition(starved_count < len(receivers), "no re-request was answered")
    return (
        starved_count == 0,
        f"an answer for each of {len(receivers)} receivers within {DURATION} s",
        f"{starved_count} without any answer from the {NODE_COUNT} replicas",
    )


run_case(check_case)
