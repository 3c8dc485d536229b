"""A process that records the MoldUDP64 packet headers of some ports."""

import multiprocessing
import select
import socket
import struct
import time
from typing import NamedTuple

END_OF_SESSION = 0xFFFF
SO_RCVBUFFORCE = 33


class Packet(NamedTuple):
    time: float
    port: int
    source_port: int
    session: str
    sequence: int
    count: int


def count_udp_drops():
    """Returns the datagrams that the kernel has dropped in this network namespace."""
    names, values = [line.split() for line in open("/proc/net/snmp") if line.startswith("Udp:")]
    counters = dict(zip(names, values, strict=False))
    return int(counters["InErrors"]) + int(counters["SndbufErrors"])


def record_packets(sockets, pipe):
    packets = []
    while pipe not in (ready := select.select([*sockets, pipe], [], [])[0]):
        for line in ready:
            data, (_, source_port) = line.recvfrom(2000)
            name, sequence, count = struct.unpack_from(">10sQH", data)
            packets.append(
                Packet(time.monotonic(), sockets[line], source_port, name.decode(), sequence, count)
            )
    pipe.send(packets)


class LineRecorder:
    def __init__(self, ports):
        sockets = {socket.socket(socket.AF_INET, socket.SOCK_DGRAM): port for port in ports}
        for line, port in sockets.items():
            try:
                line.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
            except PermissionError:
                line.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 20)
            line.bind(("127.0.0.1", port))
        context = multiprocessing.get_context("fork")
        self.pipe, child_pipe = context.Pipe()
        self.process = context.Process(
            target=record_packets, args=(sockets, child_pipe), daemon=True
        )
        self.process.start()
        for line in sockets:
            line.close()

    def finish_recording(self):
        self.pipe.send(None)
        packets = self.pipe.recv()
        self.process.join()
        return packets


def list_missing_numbers(packets, session):
    """Returns the numbers that none of `packets` has, below the highest one that they announce."""
    packets = [it for it in packets if it.session == session and it.count != END_OF_SESSION]
    numbers = set(range(1, max((it.sequence + it.count for it in packets), default=1)))
    for packet in packets:
        numbers.difference_update(range(packet.sequence, packet.sequence + packet.count))
    return sorted(numbers)
