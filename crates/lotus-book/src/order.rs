//! An order as the matching rules see it.

use crate::waiting::WaitingClass;
use lotus_types::{
    AveragePrice, FirmId, OrderId, OrderOptions, Price, Quantity, Sequence, SessionId, Side,
    TimeInForce,
};
use serde::{Deserialize, Serialize};

/// An order in the book. The order of the fields is part of the book's encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestingOrder {
    /// Sequence number of the event that gave the order its queue position.
    pub reference: Sequence,
    /// The owner.
    pub session: SessionId,
    /// The owner's firm when the order was entered.
    pub firm: FirmId,
    /// The owner's current name for the order.
    pub order_id: OrderId,
    /// Side of the order.
    pub side: Side,
    /// Limit price.
    pub price: Price,
    /// Quantity that can still trade, including `hidden_quantity`.
    pub open_quantity: Quantity,
    /// The part of an iceberg order that the feed does not show.
    pub hidden_quantity: Quantity,
    /// Quantity that has traded, also under earlier order ids.
    pub executed_quantity: Quantity,
    /// Sum of price times quantity over those trades.
    pub traded_value: u128,
    /// Time in force of the order.
    pub time_in_force: TimeInForce,
    /// Instructions of the order.
    pub options: OrderOptions,
    /// The `reference` before an iceberg order's first refill under the rules of version 4, or 0. The
    /// book's encoding appends it to iceberg orders only.
    #[serde(skip)]
    pub first_reference: Sequence,
}

impl RestingOrder {
    /// Returns a number that no other order of the book has had, and that a refill does not change.
    pub fn get_stable_reference(&self) -> Sequence {
        if self.first_reference.0 == 0 { self.reference } else { self.first_reference }
    }

    /// Returns whether it is a stop before its trigger or an auction-only order, which no feed shows.
    #[inline(always)]
    pub fn is_waiting(&self) -> bool {
        self.options.terms.is_stop() || self.time_in_force.is_auction_only()
    }

    pub(crate) fn get_waiting_class(&self) -> Option<WaitingClass> {
        WaitingClass::from_terms(self.time_in_force, &self.options.terms)
    }

    /// Returns whether self-trade prevention applies between this order and an incoming one of `firm`.
    #[inline(always)]
    pub(crate) fn is_own_for(&self, firm: FirmId, options: &OrderOptions) -> bool {
        let groups = [self.options.terms.self_trade_group, options.terms.self_trade_group];
        self.firm == firm && (groups[0] == groups[1] || groups.contains(&0))
    }

    /// Returns the quantity that the feed shows.
    #[inline(always)]
    pub fn get_displayed_quantity(&self) -> Quantity {
        Quantity(self.open_quantity.0 - self.hidden_quantity.0)
    }

    /// Returns the mean price of the order's trades.
    #[inline(always)]
    pub fn get_average_price(&self) -> AveragePrice {
        AveragePrice::from_totals(self.traded_value, self.executed_quantity)
    }

    /// Returns whether a replace cancels the order, or keeps its price and adds no quantity.
    #[inline(always)]
    pub fn is_reduced_by(&self, price: Price, total_quantity: Quantity) -> bool {
        let open_quantity = total_quantity.0.saturating_sub(self.executed_quantity.0);
        open_quantity == 0 || price == self.price && open_quantity <= self.open_quantity.0
    }

    /// Shows as much as the order's display quantity allows, and hides the rest.
    #[inline(always)]
    pub(crate) fn refresh_display(&mut self) {
        self.hidden_quantity = Quantity(match self.options.display_quantity {
            0 => 0,
            display_quantity => self.open_quantity.0.saturating_sub(display_quantity.into()),
        });
    }

    #[inline(always)]
    pub(crate) fn record_trade(&mut self, price: Price, quantity: Quantity) {
        self.open_quantity.0 -= quantity.0;
        self.executed_quantity.0 += quantity.0;
        self.traded_value += u128::from(price.0) * u128::from(quantity.0);
    }
}
