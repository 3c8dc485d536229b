"""Client of the native protocol of Lotus Exchange, for asyncio.

`Session` trades, `FeedSubscriber` follows books and `DropCopySubscriber` follows a firm's reports.
All three move to another node by themselves. `lotus_exchange.messages` has the message classes.
"""

from .book import Level, OrderBook, RestingOrder
from .connection import ConnectionOptions, Credentials
from .drop_copy import DropCopyReport, DropCopySubscriber
from .errors import (
    ExpiredError,
    HistoryLostError,
    InDoubtError,
    LoggedOutError,
    LotusError,
    NotConnectedError,
    ProtocolError,
)
from .events import Disconnected, LoggedIn, Outcome, SessionEvent, SessionPosition, Voided
from .feed import FeedSubscriber, Snapshot
from .messages import (
    CancelScope,
    Capacity,
    LimitKind,
    MassQuoteEntry,
    SelfTradePrevention,
    ShortSale,
    Side,
    TimeInForce,
)
from .quotes import BID_QUOTE_ID, OFFER_QUOTE_ID, QuoteResult
from .session import Session
from .trades import TradeDay, fetch_trades
from .values import format_price, get_partition, parse_price

__all__ = [
    "BID_QUOTE_ID",
    "OFFER_QUOTE_ID",
    "CancelScope",
    "Capacity",
    "ConnectionOptions",
    "Credentials",
    "Disconnected",
    "DropCopyReport",
    "DropCopySubscriber",
    "ExpiredError",
    "FeedSubscriber",
    "HistoryLostError",
    "InDoubtError",
    "Level",
    "LimitKind",
    "LoggedIn",
    "LoggedOutError",
    "LotusError",
    "MassQuoteEntry",
    "NotConnectedError",
    "OrderBook",
    "Outcome",
    "ProtocolError",
    "QuoteResult",
    "RestingOrder",
    "SelfTradePrevention",
    "Session",
    "SessionEvent",
    "SessionPosition",
    "ShortSale",
    "Side",
    "Snapshot",
    "TimeInForce",
    "TradeDay",
    "Voided",
    "fetch_trades",
    "format_price",
    "get_partition",
    "parse_price",
]
