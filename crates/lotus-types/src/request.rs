//! What a member asks for.

use crate::{
    FirmId, OrderId, Price, ProtectionAction, Quantity, RequestId, SessionId, Symbol, Timestamp,
};
use serde::{Deserialize, Serialize};

/// Reference data of one instrument.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Instrument {
    /// Name of the instrument.
    #[serde(with = "crate::symbol::with_name")]
    pub symbol: Symbol,
    /// Every price is a positive multiple of this.
    pub tick_size: Price,
    /// Every quantity is a positive multiple of this.
    pub lot_size: Quantity,
}

impl Instrument {
    /// Checks the tick and lot size, and describes the first that is out of range.
    pub fn check_sizes(&self) -> Result<(), String> {
        let Self { tick_size, lot_size, .. } = *self;
        if !(Price(1)..=Price::MAX).contains(&tick_size) {
            let (value, maximum) = (tick_size.format_decimal(), Price::MAX.format_decimal());
            return Err(format!("tick_size {value} is not in 0.0001..={maximum}"));
        } else if !(Quantity(1)..=Quantity::ITCH_MAX).contains(&lot_size) {
            return Err(format!("lot_size {lot_size} is not in 1..={}", Quantity::ITCH_MAX));
        }
        Ok(())
    }

    /// Checks that `price` is a multiple of the tick size, up to `max_price`.
    pub fn check_reference_price(&self, price: Price, max_price: Price) -> Result<(), String> {
        if (Price(1)..=max_price).contains(&price) && price.0.is_multiple_of(self.tick_size.0) {
            return Ok(());
        }
        let [price, tick_size, maximum] =
            [price, self.tick_size, max_price].map(|value| value.format_decimal());
        Err(format!(
            "reference_price {price} of {} is not a multiple of {tick_size} in {tick_size}..={maximum}",
            self.symbol
        ))
    }
}

/// Side of the book.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Side {
    /// Bid.
    Buy,
    /// Offer.
    Sell,
}

impl Side {
    /// Returns the side that this one trades with.
    pub fn get_opposite(self) -> Self {
        match self {
            Self::Buy => Self::Sell,
            Self::Sell => Self::Buy,
        }
    }
}

/// How long an order stays live.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TimeInForce {
    /// The remainder of a limit order rests in the book until the end of the trading day.
    Day,
    /// The remainder is canceled.
    ImmediateOrCancel,
    /// The order fills completely or is canceled without trading.
    FillOrKill,
    /// The remainder of a limit order rests in the book, also across trading days.
    GoodTillCancel,
    /// Like `GoodTillCancel`, until the end of its [`expire_date`](crate::OrderTerms::expire_date).
    GoodTillDate,
    /// The order waits outside the book for the uncross that starts continuous trading.
    AtTheOpen,
    /// The order waits outside the book for the closing uncross.
    AtTheClose,
}

impl TimeInForce {
    /// Returns whether the remainder of a limit order rests in the book.
    pub fn can_rest(self) -> bool {
        matches!(self, Self::Day | Self::GoodTillCancel | Self::GoodTillDate)
    }

    /// Returns whether the order can trade only in one uncross.
    #[inline(always)]
    pub fn is_auction_only(self) -> bool {
        matches!(self, Self::AtTheOpen | Self::AtTheClose)
    }

    /// Returns whether a limit order can stay live after its request.
    pub fn can_stay_live(self) -> bool {
        self.can_rest() || self.is_auction_only()
    }
}

/// What happens when an incoming order would trade with a resting order of the same firm.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum SelfTradePrevention {
    /// They trade.
    #[default]
    Off,
    /// The remainder of the incoming order is canceled.
    CancelIncoming,
    /// The resting order is canceled, and the incoming order continues.
    CancelResting,
    /// Both are canceled.
    CancelBoth,
}

impl std::fmt::Display for SelfTradePrevention {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// Optional instructions of a new order. A replace keeps them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "crate::terms::StoredOptions", into = "crate::terms::StoredOptions")]
pub struct OrderOptions {
    /// Makes an iceberg order, which shows at most this quantity at a time. 0 shows all of it.
    pub display_quantity: u32,
    /// The order, or a replace of it, is rejected if its price crosses the opposite side.
    pub is_post_only: bool,
    /// Applies while the order is the incoming one. `None` selects the venue's default.
    pub self_trade_prevention: Option<SelfTradePrevention>,
    /// Stop price, minimum quantity, self-trade group and descriptions.
    pub terms: crate::OrderTerms,
}

impl OrderOptions {
    /// A plain order.
    pub const NONE: Self = Self {
        display_quantity: 0,
        is_post_only: false,
        self_trade_prevention: None,
        terms: crate::OrderTerms::NONE,
    };
    /// An iceberg order's quantity is at most this many times its `display_quantity`, which bounds
    /// the events that one resting order can cause in one command.
    pub const MAX_ICEBERG_RATIO: u64 = 100;
}

/// Who sent a request, and when it was sequenced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Origin {
    /// The sender.
    pub session: SessionId,
    /// The sender's firm.
    pub firm: FirmId,
    /// Log timestamp.
    pub timestamp: Timestamp,
}

/// An operation on one instrument's book.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Enters an order.
    New {
        /// Name of the new order.
        order_id: OrderId,
        /// Side of the new order.
        side: Side,
        /// Limit price, or `None` for a market order, which never rests.
        price: Option<Price>,
        /// Total quantity.
        quantity: Quantity,
        /// What happens to the quantity that does not trade at once.
        time_in_force: TimeInForce,
        /// Post-only, iceberg and self-trade instructions.
        options: OrderOptions,
    },
    /// Removes the open quantity of an order.
    Cancel {
        /// The live order.
        order_id: OrderId,
        /// Recorded for audit only: a cancel is never rejected because of it.
        side: Side,
    },
    /// Changes an order's price and total quantity, and optionally its id.
    Replace {
        /// The live order.
        order_id: OrderId,
        /// Name of the order afterwards. Usually `order_id`, so that a cancel cannot miss the order.
        new_order_id: OrderId,
        /// Must equal the side of the live order.
        side: Side,
        /// New limit price.
        price: Price,
        /// New total quantity, including what has executed.
        quantity: Quantity,
    },
    /// A mass cancel, kill switch or status request. It never reaches a book.
    Protection(ProtectionAction),
    /// Stands for the [entries](crate::QuoteEntry) of a mass quote in one partition, which travel
    /// beside it. The request's symbol is the partition's wildcard.
    MassQuote {
        /// The number of entries.
        entry_count: u16,
        /// A hash of them, by which a history checker compares what was sent and what was applied.
        digest: u64,
    },
}

impl Action {
    /// Returns a replace that keeps the order's id. `quantity` includes what has executed.
    pub fn create_replace(order_id: OrderId, side: Side, price: Price, quantity: Quantity) -> Self {
        Self::Replace { order_id, new_order_id: order_id, side, price, quantity }
    }

    /// Returns whether the action is a replace that gives its order another id.
    #[inline(always)]
    pub fn changes_order_id(&self) -> bool {
        matches!(self, Self::Replace { order_id, new_order_id, .. } if order_id != new_order_id)
    }

    /// Returns the order that the action enters, cancels, replaces or asks for, or else 0.
    pub fn get_order_id(&self) -> OrderId {
        match *self {
            Self::New { order_id, .. }
            | Self::Cancel { order_id, .. }
            | Self::Replace { order_id, .. }
            | Self::Protection(ProtectionAction::OrderStatus { order_id }) => order_id,
            Self::Protection(_) | Self::MassQuote { .. } => OrderId(0),
        }
    }

    /// Returns the order id that exists afterwards if the action succeeds.
    pub fn get_created_order_id(&self) -> Option<OrderId> {
        match self {
            Self::New { order_id, .. } => Some(*order_id),
            Self::Replace { new_order_id, .. } => Some(*new_order_id),
            Self::Cancel { .. } | Self::Protection(_) | Self::MassQuote { .. } => None,
        }
    }

    /// Returns whether the action is a cancel, or a protection request that is served like one.
    pub fn is_cancel(&self) -> bool {
        matches!(self, Self::Cancel { .. } | Self::Protection(_))
    }

    /// Returns whether the action is an order status request. It is ordered like a cancel, but
    /// must not exhaust the capacity that is reserved for cancels.
    pub fn is_status_request(&self) -> bool {
        self.get_ordering_class() == crate::OrderingClass::Status
    }
}

/// One request of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// Identifies the request in its responses.
    pub request_id: RequestId,
    /// The instrument.
    pub symbol: Symbol,
    /// The operation.
    pub action: Action,
}
