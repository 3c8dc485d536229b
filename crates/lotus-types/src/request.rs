//! What a member asks for.

use crate::{OrderId, Price, Quantity, RequestId, Symbol};
use serde::{Deserialize, Serialize};

/// Reference data of one instrument.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Instrument {
    /// Name of the instrument.
    pub symbol: Symbol,
    /// Every price is a positive multiple of this.
    pub tick_size: Price,
    /// Every quantity is a positive multiple of this.
    pub lot_size: Quantity,
}

/// Side of the book.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Side {
    /// Bid.
    Buy,
    /// Offer.
    Sell,
}

/// How long an order stays live.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TimeInForce {
    /// The remainder of a limit order rests in the book.
    Day,
    /// The remainder is canceled.
    ImmediateOrCancel,
    /// The order fills completely or is canceled without trading.
    FillOrKill,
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
    },
    /// Removes the open quantity of an order.
    Cancel {
        /// The live order.
        order_id: OrderId,
        /// Recorded for audit only: a cancel is never rejected because of it.
        side: Side,
    },
    /// Renames an order and changes its price and total quantity.
    Replace {
        /// The live order.
        order_id: OrderId,
        /// Name of the order afterwards.
        new_order_id: OrderId,
        /// Must equal the side of the live order.
        side: Side,
        /// New limit price.
        price: Price,
        /// New total quantity, including what has executed.
        quantity: Quantity,
    },
}

impl Action {
    /// Returns the order that the action enters, cancels or replaces.
    pub fn get_order_id(&self) -> OrderId {
        let (Self::New { order_id, .. }
        | Self::Cancel { order_id, .. }
        | Self::Replace { order_id, .. }) = self;
        *order_id
    }

    /// Returns the order id that exists afterwards if the action succeeds.
    pub fn get_created_order_id(&self) -> Option<OrderId> {
        match self {
            Self::New { order_id, .. } => Some(*order_id),
            Self::Replace { new_order_id, .. } => Some(*new_order_id),
            Self::Cancel { .. } => None,
        }
    }

    /// Returns whether the action is a cancel.
    pub fn is_cancel(&self) -> bool {
        matches!(self, Self::Cancel { .. })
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
