"""A blocking connection of the native protocol, without failover or retries."""

import os
import select
import socket
import time

from lotus_exchange import messages
from lotus_exchange.codec import encode_message, take_message
from lotus_exchange.messages import SelfTradePrevention, Side, TimeInForce

from .sites import get_secret, require_condition

BUY, SELL = Side.BUY, Side.SELL
IS_VERBOSE = bool(os.environ.get("VERBOSE"))


def convert_price(price):
    return None if price is None else round(price * 10_000)


def describe_outcome(outcome):
    reason = getattr(outcome, "reason", None)
    return type(outcome).__name__ + (f"({reason.name})" if reason else "")


def create_entry(symbol, bid_price, bid_quantity, offer_price, offer_quantity):
    return messages.MassQuoteEntry(
        symbol=symbol,
        bid_price=convert_price(bid_price),
        bid_quantity=bid_quantity,
        offer_price=convert_price(offer_price),
        offer_quantity=offer_quantity,
    )


class Connection:
    """`received` has every message. `positions` maps partitions to last report numbers."""

    def __init__(self, cluster, session, node=0, positions=(), wait=True, **login_fields):
        self.socket = socket.create_connection(cluster.get_address(node, "order"), timeout=10)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.session, self.partition_count = session, cluster.partition_count
        self.buffer, self.received, self.outcomes = bytearray(), [], {}
        self.heartbeat_time, self.is_open = time.monotonic(), True
        epoch = time.time_ns() // 1000
        self.request_id = 2**53 + epoch
        entries = tuple(
            messages.LoginEntry(partition=partition, last_report_number=number, is_urgent=True)
            for partition, number in dict(positions).items()
        )
        self.send_message(
            messages.Login(
                protocol_version=messages.PROTOCOL_VERSION,
                session=session,
                secret=bytes.fromhex(get_secret(session)),
                login_epoch=epoch,
                next_request_id=self.request_id + 1,
                partitions=entries,
                **{"cancel_on_disconnect": False} | login_fields,
            )
        )
        if wait:
            require_condition(self.wait_for_replay(), f"no login: {self.received[-2:]}")

    def wait_for_replay(self, timeout=20):
        return self.poll_until(
            lambda: len(self.find_messages(messages.ReplayComplete)) == self.partition_count,
            timeout,
        )

    def close(self):
        self.socket.close()
        self.is_open = False

    def send_message(self, message):
        if IS_VERBOSE and not isinstance(message, (messages.HeartbeatRequest, messages.Login)):
            print(f"{self.session} > {str(message)[:260]}")
        try:
            self.socket.sendall(encode_message(message))
        except OSError:
            self.is_open = False

    def poll_input(self, timeout):
        if time.monotonic() > self.heartbeat_time + 0.5:
            self.heartbeat_time = time.monotonic()
            self.send_message(messages.HeartbeatRequest(client_time=0))
        if not self.is_open or not select.select([self.socket], [], [], timeout)[0]:
            return
        try:
            data = self.socket.recv(1 << 18)
        except OSError:
            data = b""
        self.is_open = bool(data)
        self.buffer += data
        while (message := take_message(self.buffer)) is not None:
            if isinstance(message, (messages.Heartbeat, messages.Pending, messages.GatewayList)):
                continue
            if IS_VERBOSE:
                print(f"{self.session} < {str(message)[:400]}")
            self.received.append(message)
            if getattr(message, "request_id", None):
                self.outcomes[message.request_id] = message

    def poll_until(self, condition, timeout):
        deadline = time.monotonic() + timeout
        while not condition() and self.is_open and time.monotonic() < deadline:
            self.poll_input(min(0.02, timeout))
        return bool(condition())

    def poll_for(self, seconds):
        self.poll_until(lambda: False, seconds)

    def find_messages(self, message_class):
        return [message for message in self.received if isinstance(message, message_class)]

    def send_request(self, message_class, **fields):
        """Returns the request id."""
        self.request_id += 1
        self.send_message(message_class(request_id=self.request_id, expiry=0, **fields))
        return self.request_id

    def wait_for_outcome(self, request_id, timeout=10):
        """Returns `None` after `timeout` seconds."""
        self.poll_until(lambda: request_id in self.outcomes, timeout)
        return self.outcomes.get(request_id)

    def submit_request(self, message_class, **fields):
        return self.wait_for_outcome(self.send_request(message_class, **fields))

    def submit_to_partitions(self, message_class, **fields):
        request_ids = [
            self.send_request(message_class, symbol=f"*{partition}", **fields)
            for partition in range(self.partition_count)
        ]
        return [self.wait_for_outcome(request_id) for request_id in request_ids]

    def send_order(self, symbol, side, quantity, price, time_in_force=TimeInForce.DAY, **terms):
        """`price` is in currency units, or `None`. The order id is the returned request id."""
        defaults = {
            "order_id": self.request_id + 1,
            "display_quantity": 0,
            "is_post_only": False,
            "stop_price": 0,
            "self_trade_prevention": SelfTradePrevention.NONE,
            "min_quantity": 0,
            "self_trade_group": 0,
            "account_number": 0,
            "short_sale": messages.ShortSale.NONE,
            "capacity": messages.Capacity.NONE,
            "expire_date": 0,
        }
        return self.send_request(
            messages.NewOrderWithTerms,
            symbol=symbol,
            side=side,
            quantity=quantity,
            price=convert_price(price),
            time_in_force=time_in_force,
            **defaults | terms,
        )

    def submit_order(self, *arguments, **terms):
        return self.wait_for_outcome(self.send_order(*arguments, **terms))

    def enter_order(self, *arguments, **terms):
        """Like `submit_order`, but repeats a refused order, and raises unless it is accepted."""
        for _ in range(50):
            outcome = self.submit_order(*arguments, **terms)
            if not isinstance(outcome, messages.Refused):
                break
            self.poll_for(0.05)
        require_condition(isinstance(outcome, messages.Accepted), f"{arguments}: {outcome}")
        return outcome

    def submit_quotes(self, *entries):
        """The entries must be in one partition."""
        return self.submit_request(messages.MassQuote, entries=entries)

    def set_limit(self, kind, value, risk_group=0):
        outcomes = self.submit_to_partitions(
            messages.SetLimit, kind=kind, value=value, risk_group=risk_group
        )
        require_condition(all(isinstance(it, messages.RiskState) for it in outcomes), f"{outcomes}")

    def list_orders(self, symbol):
        start_index = len(self.received)
        outcome = self.submit_request(
            messages.MassStatusRequest, symbol=symbol, side=messages.OptionalSide.NONE
        )
        require_condition(
            isinstance(outcome, (messages.OrderStatus, messages.Rejected)), f"{outcome}"
        )
        return [it for it in self.received[start_index:] if isinstance(it, messages.OrderStatus)]

    def send_unfilled_orders(
        self, symbol, order_count, time_in_force=TimeInForce.IMMEDIATE_OR_CANCEL
    ):
        """Sends purchases that cannot trade, and discards all input undecoded."""
        placeholder = 0x1122334455667788
        template = encode_message(
            messages.NewOrder(
                request_id=placeholder,
                expiry=0,
                order_id=placeholder,
                symbol=symbol,
                side=BUY,
                quantity=1,
                price=convert_price(90),
                time_in_force=time_in_force,
                display_quantity=0,
                is_post_only=False,
                self_trade_prevention=SelfTradePrevention.NONE,
            )
        )
        pieces = template.split(placeholder.to_bytes(8, "little"))
        for _ in range(0, order_count, 2000):
            request_ids = range(self.request_id + 1, self.request_id + 2001)
            self.request_id += 2000
            self.socket.sendall(
                b"".join(it.to_bytes(8, "little").join(pieces) for it in request_ids)
            )
            data = b""
            while self.request_id.to_bytes(8, "little") not in data:
                received_bytes = self.socket.recv(1 << 20)
                require_condition(received_bytes, "the gateway has closed the connection")
                data = data[-8:] + received_bytes
