"""A TCP proxy for the native protocol, which can delay, withhold and cut at any frame."""

import contextlib
import queue
import socket
import struct
import threading
import time
from dataclasses import replace

from lotus_exchange.codec import decode_message, encode_message
from lotus_exchange.messages import ChannelInfo

from .cluster import CLEANUP, NODE_COUNT

FORWARD, DROP, CUT = "forward", "drop", "cut"


class Proxy:
    """`decide(connection_index, is_from_client, template_id)` returns FORWARD, DROP or CUT."""

    def __init__(self, target, delay=0.0, decide=lambda *_: FORWARD):
        self.target, self.delay, self.decide, self.connection_count = target, delay, decide, 0
        self.listener, self.sockets = socket.create_server(("127.0.0.1", 0)), []
        # Maps each port in a `ChannelInfo` to the one that the client is told.
        self.translated_ports = {}
        self.address = "%s:%d" % self.listener.getsockname()
        CLEANUP.callback(self.listener.close)
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def cut_connections(self, sockets=None):
        for end in sockets or list(self.sockets):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def accept_connections(self):
        while True:
            try:
                client, _ = self.listener.accept()
            except OSError:
                return
            try:
                server = socket.create_connection(self.target)
            except OSError:
                client.close()
                continue
            self.sockets += [client, server]
            for source, sink in ((client, server), (server, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                chunks = queue.Queue(64)
                arguments = (source, chunks, self.connection_count, source is client)
                threading.Thread(target=self.read_frames, args=arguments, daemon=True).start()
                threading.Thread(
                    target=self.write_chunks, args=(source, sink, chunks), daemon=True
                ).start()
            self.connection_count += 1

    def read_frames(self, source, chunks, connection_index, is_from_client):
        buffer, action = b"", FORWARD
        with contextlib.suppress(OSError):
            while action != CUT and (data := source.recv(1 << 16)):
                buffer, offset, output = buffer + data, 0, []
                while action != CUT and len(buffer) - offset >= 6:
                    length, _, template_id = struct.unpack_from("<3H", buffer, offset)
                    if len(buffer) - offset < length:
                        break
                    if (
                        action := self.decide(connection_index, is_from_client, template_id)
                    ) == FORWARD:
                        output.append(
                            self.translate_frame(template_id, buffer[offset : offset + length])
                        )
                    offset += length
                buffer = buffer[offset:]
                chunks.put((time.monotonic() + self.delay, b"".join(output)))
        chunks.put((time.monotonic() + self.delay, None))

    def translate_frame(self, template_id, frame):
        if template_id != ChannelInfo.TEMPLATE_ID or not self.translated_ports:
            return frame
        info = decode_message(bytearray(frame))
        addresses = tuple(replace(it, port=self.translated_ports[it.port]) for it in info.addresses)
        return encode_message(replace(info, addresses=addresses))

    def write_chunks(self, source, sink, chunks):
        with contextlib.suppress(OSError):
            while True:
                send_time, data = chunks.get()
                time.sleep(max(send_time - time.monotonic(), 0))
                if data is None:
                    break
                sink.sendall(data)
        self.cut_connections([source, sink])


def start_feed_proxies(cluster, **options):
    """Returns a proxy for each node's feed port. Their clients learn no other address."""
    proxies = [Proxy(cluster.get_address(node, "feed"), **options) for node in range(NODE_COUNT)]
    for proxy in proxies:
        proxy.translated_ports = {it.target[1]: it.listener.getsockname()[1] for it in proxies}
    return proxies
