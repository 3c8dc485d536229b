"""A process that records the MoldUDP64 packet headers of some ports."""

import multiprocessing
import select
import socket
import struct
import time
from typing import NamedTuple

SO_RCVBUFFORCE = 33


class Packet(NamedTuple):
    time: float
    port: int
    source_port: int
    session: str
    sequence: int
    count: int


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
