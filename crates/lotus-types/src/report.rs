//! What the venue tells a session.

use crate::{
    AveragePrice, OrderId, OrderOptions, Price, Quantity, RequestId, Sequence, Side, Symbol,
    TimeInForce, Timestamp,
};
use serde::{Deserialize, Serialize};

/// A committed, replayable message to one session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    /// Position in the session's reports from the symbol's partition: gap-free, starting at 1.
    pub number: u64,
    /// Log timestamp of the command that caused the report.
    pub timestamp: Timestamp,
    /// The instrument.
    pub symbol: Symbol,
    /// What happened.
    pub kind: ReportKind,
}

/// Content of a [`Report`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ReportKind {
    /// A new order entered the book. Its executions follow.
    Accepted {
        /// The request that this answers.
        request_id: RequestId,
        /// Instrument sequence number of the event.
        sequence: Sequence,
        /// The order.
        order_id: OrderId,
        /// Side of the order.
        side: Side,
        /// Limit price, or `None` for a market order.
        price: Option<Price>,
        /// Total quantity.
        quantity: Quantity,
        /// Time in force of the order.
        time_in_force: TimeInForce,
        /// Instructions of the order.
        options: OrderOptions,
    },
    /// An order was replaced. Its executions at the new price follow.
    Replaced {
        /// The request that this answers, or 0 if a mass quote has reduced a quote that has traded.
        request_id: RequestId,
        /// Instrument sequence number of the event.
        sequence: Sequence,
        /// The previous name of the order.
        order_id: OrderId,
        /// The name of the order from now on.
        new_order_id: OrderId,
        /// Side of the order.
        side: Side,
        /// New limit price.
        price: Price,
        /// New total quantity minus the executed quantity.
        open_quantity: Quantity,
        /// Quantity that has traded so far, also under earlier order ids.
        executed_quantity: Quantity,
        /// Mean price of `executed_quantity`.
        average_price: AveragePrice,
    },
    /// The open quantity of an order was removed.
    Canceled {
        /// The cancel or replace that this answers, or `None` if the venue removed the order.
        request_id: Option<RequestId>,
        /// Instrument sequence number of the event.
        sequence: Sequence,
        /// The order that was live.
        order_id: OrderId,
        /// Side of the order.
        side: Side,
        /// Quantity removed.
        canceled_quantity: Quantity,
        /// Quantity that has traded so far, also under earlier order ids.
        executed_quantity: Quantity,
        /// Mean price of `executed_quantity`.
        average_price: AveragePrice,
        /// Why it was removed.
        reason: CancelReason,
    },
    /// An order traded. Both sides receive the same `sequence`, first the maker or, in an auction,
    /// the buyer.
    Executed {
        /// Instrument sequence number of the trade.
        sequence: Sequence,
        /// The order.
        order_id: OrderId,
        /// Side of the order.
        side: Side,
        /// Trade price.
        price: Price,
        /// Trade quantity.
        quantity: Quantity,
        /// Quantity of the order that is still open.
        open_quantity: Quantity,
        /// Quantity that has traded so far, also under earlier order ids.
        executed_quantity: Quantity,
        /// Mean price of `executed_quantity`.
        average_price: AveragePrice,
        /// Whether the order was resting.
        liquidity: Liquidity,
    },
    /// A request was committed and found invalid. It takes no instrument sequence number.
    Rejected {
        /// The request that this answers.
        request_id: RequestId,
        /// The `order_id` of the request.
        order_id: OrderId,
        /// Why it is invalid.
        reason: RejectReason,
    },
    /// A mass cancel is complete. Its `Canceled` reports precede this one. Before rules version 4, it
    /// also answers a kill switch request.
    MassCanceled {
        /// The request that this answers.
        request_id: RequestId,
        /// The orders that it removed, those of other sessions included.
        canceled_count: u64,
    },
    /// The state of a live order, after every earlier report.
    OrderStatus {
        /// The request that this answers.
        request_id: RequestId,
        /// The order.
        order_id: OrderId,
        /// Side of the order.
        side: Side,
        /// Limit price, or 0 for a waiting stop or auction-only order without one.
        price: Price,
        /// Quantity that can still trade, any hidden part included.
        open_quantity: Quantity,
        /// Quantity that has traded so far, also under earlier order ids.
        executed_quantity: Quantity,
        /// Mean price of `executed_quantity`.
        average_price: AveragePrice,
        /// Time in force of the order.
        time_in_force: TimeInForce,
        /// The stop price while the order waits for it, and otherwise 0.
        stop_price: Price,
        /// That of a good-till-date order, and otherwise 0.
        expire_date: crate::BusinessDate,
    },
    /// The operator has broken a trade, which will not settle. The order does not change.
    TradeBroken(BrokenExecution),
    /// The firm's kill switches in one partition, after a request that sets its own or asks for both.
    KillSwitchState {
        /// The request that this answers.
        request_id: RequestId,
        /// The orders that it removed. Their `Canceled` reports precede this one.
        canceled_count: u64,
        /// Whether the firm has engaged its own switch, or that for the risk group.
        is_engaged_by_firm: bool,
        /// Whether the operator's switch is engaged.
        is_engaged_by_operator: bool,
        /// Whether the risk group that the request concerns has engaged its own switch.
        is_engaged_by_group: bool,
    },
    /// The answer to a request that sets a limit or asks for the limits.
    RiskState {
        /// The request that this answers.
        request_id: RequestId,
        /// The state in the partition of the report's symbol.
        state: crate::RiskState,
    },
    /// A mass quote is in effect, apart from the sides whose `QuoteRejected` precede this report.
    MassQuoteApplied {
        /// The request that this answers.
        request_id: RequestId,
        /// The number of its entries.
        entry_count: u16,
        /// The number of its `QuoteRejected` reports.
        rejected_count: u16,
        /// It has caused the partition's feed messages from this number on.
        first_feed_number: u64,
        /// The number of those messages.
        feed_message_count: u32,
    },
    /// One side of an entry is invalid, and the session now has no quote there.
    QuoteRejected {
        /// The mass quote, whose outcome follows.
        request_id: RequestId,
        /// The entry's index among those of that request.
        entry_index: u16,
        /// The side.
        side: Side,
        /// Why it is invalid.
        reason: RejectReason,
    },
    /// The firm's quote protection in the symbol's product, after a request or a trigger.
    QuoteProtectionState {
        /// The request that this answers, or `None` after a trigger, whose `Canceled` reports precede it.
        request_id: Option<RequestId>,
        /// What a reset must name, or 0 while the firm may quote.
        trigger_id: u64,
        /// The limits in effect.
        limits: crate::QuoteLimits,
    },
    /// A trade has triggered a stop order, which is now an incoming market or limit order.
    Triggered {
        /// Instrument sequence number of the event.
        sequence: Sequence,
        /// The order.
        order_id: OrderId,
        /// Side of the order.
        side: Side,
        /// Its whole quantity.
        open_quantity: Quantity,
    },
}

/// One side of a broken trade, and the present state of its order. It is part of the journal format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BrokenExecution {
    /// The `sequence` of the trade's `Executed` report.
    pub trade_sequence: Sequence,
    /// The `number` of that report.
    pub execution_number: u64,
    /// The last name of the order.
    pub order_id: OrderId,
    /// Side of the order.
    pub side: Side,
    /// Trade price.
    pub price: Price,
    /// Trade quantity.
    pub quantity: Quantity,
    /// Quantity that is open or, with `is_canceled`, was removed.
    pub remaining_quantity: Quantity,
    /// Whether the order has been canceled.
    pub is_canceled: bool,
    /// Quantity that has traded so far, broken trades included.
    pub executed_quantity: Quantity,
    /// Mean price of `executed_quantity`.
    pub average_price: AveragePrice,
}

impl ReportKind {
    /// Returns the request whose outcome this is, if any.
    pub fn get_request_id(&self) -> Option<RequestId> {
        match *self {
            Self::OrderStatus { request_id: RequestId(0), .. } => None,
            Self::Replaced { request_id: RequestId(0), order_id, .. } if order_id.is_quote() => {
                None
            }
            Self::Accepted { request_id, .. }
            | Self::Replaced { request_id, .. }
            | Self::MassCanceled { request_id, .. }
            | Self::KillSwitchState { request_id, .. }
            | Self::MassQuoteApplied { request_id, .. }
            | Self::RiskState { request_id, .. }
            | Self::OrderStatus { request_id, .. }
            | Self::Rejected { request_id, .. } => Some(request_id),
            Self::Canceled { request_id, .. } | Self::QuoteProtectionState { request_id, .. } => {
                request_id
            }
            Self::Executed { .. }
            | Self::Triggered { .. }
            | Self::TradeBroken(_)
            | Self::QuoteRejected { .. } => None,
        }
    }
}

/// Role of an order in a trade.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Liquidity {
    /// The order was resting.
    Maker,
    /// The order was incoming.
    Taker,
    /// The order traded in an uncross.
    Auction,
}

/// Why an order left the book without trading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CancelReason {
    /// The member canceled it, or replaced it with a total at or below the executed quantity.
    Requested,
    /// A market, immediate-or-cancel or fill-or-kill order could not trade this quantity.
    Unfilled,
    /// The trading day of a day order, the date of a good-till-date order or the auction of an
    /// auction-only order ended.
    Expired,
    /// It would have traded with an order of the same firm.
    SelfTrade,
    /// An order that cannot rest reached its protection price or the volatility band, or an offer
    /// would have exceeded `max_order_notional` at an auction price.
    PriceProtection,
    /// A mass cancel of its firm removed it.
    MassCancel,
    /// Its session stayed disconnected.
    Disconnected,
    /// Its firm's kill switch was engaged.
    KillSwitch,
    /// An operator removed it.
    Operator,
    /// The incoming order had `max_fills_per_order` trades, or as a fill-or-kill order needed more.
    FillLimit,
    /// A mass quote has removed or replaced this quote, which had traded.
    QuoteUpdate,
    /// The fills of its firm's quotes have reached their limits.
    QuoteProtection,
    /// It is a quote, and its instrument was halted.
    Halt,
    /// It is a triggered stop or an order in an uncross, and the credit does not cover its price now.
    CreditLimit,
}

/// Why a request is invalid. Sending it again gives the same result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum RejectReason {
    /// The price check failed.
    #[error(
        "the price is zero, not a multiple of the tick size, or above the limit (200000 by default)"
    )]
    InvalidPrice,
    /// The quantity check failed.
    #[error("the quantity is zero, above the limit or not a multiple of the lot size")]
    InvalidQuantity,
    /// The order is not live.
    #[error("the session has no live order with this id in this instrument")]
    UnknownOrder,
    /// The new order id is in use.
    #[error("the session already has a live order with this id in this instrument")]
    DuplicateOrderId,
    /// A replace names the wrong side.
    #[error("the side differs from the side of the live order")]
    SideMismatch,
    /// The instrument is halted.
    #[error("the instrument is halted and accepts only cancels")]
    Halted,
    /// The command made the instrument process fail on every replica and was skipped.
    #[error("the request caused an internal error and had no effect")]
    InternalError,
    /// The symbol is not listed. Such a request is not journaled.
    #[error("the symbol is not listed")]
    UnknownSymbol,
    /// The request id does not increase. Such a request is not journaled.
    #[error("the request id does not follow the connection's previous request id")]
    DuplicateRequestId,
    /// The market is closed.
    #[error("the market is closed and accepts only cancels")]
    Closed,
    /// The options do not fit the order.
    #[error(
        "post-only and iceberg orders must be day or good-till-cancel limit orders, and the \
         display quantity must be a multiple of the lot size and at least 1% of the quantity; a \
         replace cannot change the options or the time in force"
    )]
    InvalidOptions,
    /// A post-only order, or any order in a probe instrument, crosses.
    #[error("the price of the post-only order crosses the opposite side")]
    WouldTrade,
    /// The price band check failed.
    #[error("the price is outside the price band")]
    PriceOutOfBand,
    /// A market, immediate-or-cancel or fill-or-kill order arrived while orders queue.
    #[error("an auction is in progress and accepts only day and good-till-cancel limit orders")]
    AuctionInProgress,
    /// The firm or the operator has stopped the firm's trading.
    #[error("the firm's kill switch is engaged")]
    KillSwitch,
    /// The order is too large.
    #[error("the quantity is above the max_order_quantity of the firm or risk group")]
    QuantityLimit,
    /// The order is worth too much.
    #[error("price times quantity is above the max_order_notional of the firm or risk group")]
    NotionalLimit,
    /// The session has too many live orders.
    #[error("the session has max_open_orders live orders in the instrument's partition")]
    OpenOrderLimit,
    /// The order exceeds the credit limit of its firm or risk group.
    #[error("today's trades and the live orders would exceed max_traded_notional")]
    TradedNotionalLimit,
    /// The firm's quote protection has been triggered.
    #[error("the firm's quote protection has been triggered in this product, and needs a reset")]
    QuoteProtection,
    /// An order or a replace names the id of a quote.
    #[error("the order ids 9000000000000000001 and 9000000000000000002 are reserved for quotes")]
    ReservedOrderId,
    /// A mass quote is empty or too long. Such a request is not journaled.
    #[error("a mass quote must have 1 to 256 entries")]
    InvalidEntryCount,
    /// The login lacks a role, or belongs to a risk group.
    #[error("the login's roles or risk group do not permit the request")]
    NotPermitted,
    /// The terms do not fit the order.
    #[error(
        "the stop price, minimum quantity or short sale marking does not fit this kind of order"
    )]
    InvalidTerms,
    /// An at-the-open order has missed its auction.
    #[error("an at-the-open order is accepted only in pre-open and in the opening auction")]
    OpeningEnded,
    /// The `expire_date` does not fit the order.
    #[error(
        "a good-till-date order needs an expire date that is not before the current business date, \
         and no other order may have one"
    )]
    InvalidExpireDate,
    /// A replace names an order that waits outside the book.
    #[error(
        "a waiting stop, at-the-open or at-the-close order cannot be replaced; cancel it instead"
    )]
    NotReplaceable,
    /// Nothing would bound the value of the order, so it would evade every limit.
    #[error(
        "the order needs a limit price: it is a stop buy and market_protection is off, or an auction \
         order and the instrument has no reference price"
    )]
    LimitPriceRequired,
    /// From rules version 5, for a side of a quote: only the partition's part of a credit limit is
    /// used up. The protocol states it as `TradedNotionalLimit` with `is_retryable`.
    #[error(
        "the quote needs a part of max_traded_notional that other partitions hold; they transfer it \
         unless it is in use, so send the quote again"
    )]
    InsufficientCredit,
}

/// Why a request was not sequenced. It has had no effect and never will, so it can be retried,
/// except after [`AmbiguousOrderId`](Self::AmbiguousOrderId).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RefuseReason {
    /// The deadline passed, or too little of it was left to commit.
    #[error("the request could not be sequenced before its deadline (order_deadline)")]
    DeadlineExpired,
    /// A queue or the firm's share of it is full.
    #[error("the instrument or the firm's share of it is overloaded")]
    Overloaded,
    /// The partition is failing over, or the session is not yet attached to it.
    #[error("the instrument's partition is unavailable")]
    Unavailable,
    /// A request rate is used up.
    #[error("the session or its firm has exceeded its request rate")]
    Throttled,
    /// The order or replace was still queued when its session's mass cancel was sequenced.
    #[error("a later mass cancel or kill switch request of the session overtook the request")]
    Overtaken,
    /// The partition's part of a credit limit is used up. It asks the other partitions for more.
    #[error(
        "the order needs a part of max_traded_notional that other partitions hold; they transfer it unless it is in use"
    )]
    InsufficientCredit,
    /// From rules version 5, for a cancel: no live order has the id, and the venue cannot tell whether
    /// it stands for one. The protocol states it as `Overloaded` with `is_ambiguous`.
    #[error(
        "no live order has this id, but it may be the new id of a failed replace whose order is live; \
         do not retry, and cancel under the id that the order's last report shows"
    )]
    AmbiguousOrderId,
}
