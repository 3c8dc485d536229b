"""A blocking connection to the feed port, without failover."""

import socket
import time

from lotus_exchange import messages
from lotus_exchange.codec import encode_message, take_message

from .cluster import get_secret, require_condition


class FeedConnection:
    def __init__(self, cluster, session, node=0, login_class=messages.DropCopyLogin):
        self.socket = socket.create_connection(cluster.get_address(node, "feed"), timeout=20)
        self.buffer = bytearray()
        self.send_message(
            login_class(
                protocol_version=messages.PROTOCOL_VERSION,
                session=session,
                secret=bytes.fromhex(get_secret(session)),
            )
        )
        reply = self.receive_message()
        require_condition(isinstance(reply, messages.FeedLoginAccepted), f"no feed login: {reply}")

    def send_message(self, message):
        self.socket.sendall(encode_message(message))

    def receive_message(self):
        """Returns `None` if the connection has ended."""
        while (message := take_message(self.buffer)) is None:
            if not (data := self.socket.recv(1 << 18)):
                return None
            self.buffer += data
        return message

    def fetch_trades(self, day_number, cursor=0, partition=0):
        """Returns the reports from `cursor` on, and the last `TradePageComplete` or a rejection."""
        reports, deadline = [], time.monotonic() + 10
        while True:
            self.send_message(
                messages.TradePageRequest(partition=partition, day_number=day_number, cursor=cursor)
            )
            end_classes = (messages.TradePageComplete, messages.SubscribeRejected, messages.Logout)
            while (message := self.receive_message()) and not isinstance(message, end_classes):
                if isinstance(message, (messages.Executed, messages.TradeBroken)):
                    reports.append(message)
            if isinstance(message, messages.TradePageComplete) and not message.is_last:
                cursor = message.cursor
            elif (
                getattr(message, "reason", None) is messages.SubscribeRejectReason.UNAVAILABLE
                and time.monotonic() < deadline
            ):
                time.sleep(0.1)
            else:
                return reports, message
