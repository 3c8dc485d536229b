//! The commands that break a trade. They are part of the journal format.

use crate::{
    AveragePrice, BrokenExecution, CancelReason, OrderId, OrderLabel, Quantity, ReportKind,
    Sequence, SessionId, Symbol, Timestamp, TradeBreak,
};
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;

/// Breaks one trade, if its instrument has had no event since the replay. The break is such an
/// event, so a repetition has no effect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BreakCommand {
    /// The instrument.
    pub symbol: Symbol,
    /// Its last event in the replay.
    pub last_sequence: Sequence,
    /// The effect on its book.
    pub change: TradeBreak,
    /// In the order of their `Executed` reports.
    pub sides: Vec<BrokenSide>,
}

/// A [`BreakCommand`] that the ledger can bring up to date with the events after the replay.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BreakAttempt {
    /// The break as of the end of the replay.
    pub command: BreakCommand,
    /// The partition's changes of reference prices in the replay. Another one voids the attempt.
    pub price_change_count: u64,
    /// A volatility anchor that starts at one of these times at the trade's price came from the trade.
    pub anchor_times: Option<RangeInclusive<Timestamp>>,
    /// Whether a command of format 1 made the trade.
    pub is_format_1_trade: bool,
    /// Only for an auction trade. The log has it beside the other fields, whose encoding is older.
    #[serde(skip)]
    pub cross: Option<CrossTrade>,
}

/// The ITCH message that carries the volume of an uncross. It is part of the journal format.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CrossTrade {
    /// The event that has its match number: the uncross, or the last break that corrected it.
    pub sequence: Sequence,
    /// The kind of auction.
    pub auction: crate::Auction,
    /// The auction price.
    pub price: crate::Price,
    /// The volume of its trades that stand.
    pub quantity: crate::Quantity,
}

/// What a break's FIX report needs besides its [`BrokenExecution`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredDetails", into = "StoredDetails")]
pub struct OrderDetails {
    /// The last label of the order.
    pub label: Option<OrderLabel>,
    /// Whether its cancel was an expiry. It is false before rules version 5.
    pub is_expired: bool,
}

/// The encoding of [`OrderDetails`]. The first two variants have that of an `Option`, as in version 4.
#[derive(Serialize, Deserialize)]
enum StoredDetails {
    Unlabeled,
    Labeled(OrderLabel),
    Expired(Option<OrderLabel>),
}

impl From<OrderDetails> for StoredDetails {
    fn from(OrderDetails { label, is_expired }: OrderDetails) -> Self {
        if is_expired { Self::Expired(label) } else { label.map_or(Self::Unlabeled, Self::Labeled) }
    }
}

impl From<StoredDetails> for OrderDetails {
    fn from(stored: StoredDetails) -> Self {
        let (label, is_expired) = match stored {
            StoredDetails::Unlabeled => (None, false),
            StoredDetails::Labeled(label) => (Some(label), false),
            StoredDetails::Expired(label) => (label, true),
        };
        Self { label, is_expired }
    }
}

/// What one party to a broken trade is told.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BrokenSide {
    /// The recipient.
    pub session: SessionId,
    /// The content of its report.
    pub execution: BrokenExecution,
    /// The rest of its order's state.
    pub details: OrderDetails,
}

impl BrokenSide {
    /// Returns whether its order is still in the book.
    pub fn is_open(&self) -> bool {
        self.execution.remaining_quantity.0 > 0 && !self.execution.is_canceled
    }

    /// Applies `change`, if it concerns this side's order.
    pub fn apply_change(&mut self, change: &OrderChange) {
        let OrderChange {
            session,
            previous_order_id,
            order_id,
            remaining_quantity,
            is_canceled,
            executed_quantity,
            average_price,
            details,
        } = *change;
        if self.is_open() && (self.session, self.execution.order_id) == (session, previous_order_id)
        {
            self.execution = BrokenExecution {
                order_id,
                remaining_quantity,
                is_canceled,
                executed_quantity,
                average_price,
                ..self.execution
            };
            self.details = details;
        }
    }
}

/// The state of an order after a replace, a trade or a cancel.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OrderChange {
    session: SessionId,
    previous_order_id: OrderId,
    order_id: OrderId,
    remaining_quantity: Quantity,
    is_canceled: bool,
    executed_quantity: Quantity,
    average_price: AveragePrice,
    details: OrderDetails,
}

impl OrderChange {
    /// Returns the change that a report of `session` states, if any.
    pub fn from_report(
        session: SessionId,
        kind: ReportKind,
        label: Option<OrderLabel>,
        rules_version: u16,
    ) -> Option<Self> {
        use ReportKind::{Canceled, Executed, Replaced};
        let (Replaced {
            order_id,
            open_quantity: remaining_quantity,
            executed_quantity,
            average_price,
            ..
        }
        | Executed {
            order_id,
            open_quantity: remaining_quantity,
            executed_quantity,
            average_price,
            ..
        }
        | Canceled {
            order_id,
            canceled_quantity: remaining_quantity,
            executed_quantity,
            average_price,
            ..
        }) = kind
        else {
            return None;
        };
        let is_expired =
            rules_version >= 5 && matches!(kind, Canceled { reason: CancelReason::Expired, .. });
        Some(Self {
            session,
            previous_order_id: order_id,
            order_id: if let Replaced { new_order_id, .. } = kind {
                new_order_id
            } else {
                order_id
            },
            remaining_quantity,
            is_canceled: matches!(kind, Canceled { .. }),
            executed_quantity,
            average_price,
            details: OrderDetails { label, is_expired },
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MarkedSide, Side};

    #[test]
    fn keeps_the_encodings_of_version_4() {
        let label = OrderLabel {
            client_order_id: "a".parse().unwrap(),
            entry_sequence: Sequence(1),
            price: None,
            has_executed: true,
            account: Default::default(),
            terms: None,
        };
        for label in [None, Some(label)] {
            let actual = postcard::to_stdvec(&OrderDetails { label, is_expired: false });
            assert_eq!(actual, postcard::to_stdvec(&label));
        }
        assert_eq!(
            postcard::to_stdvec(&[MarkedSide::Buy, MarkedSide::Sell]),
            postcard::to_stdvec(&[Side::Buy, Side::Sell])
        );
    }
}
