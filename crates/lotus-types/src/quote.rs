//! Mass quotes and their protection.
//!
//! A quote is a post-only day order with a reserved id, so a session has at most one on each side of
//! an instrument, and whatever cancels, lists or limits orders also sees quotes.

use crate::{
    Action, CancelScope, OrderId, OrderOptions, PartitionId, Price, ProtectionAction, Quantity,
    Side, Symbol, TimeInForce,
};
use serde::{Deserialize, Serialize};

/// The most entries of one mass quote.
pub const MAX_QUOTE_ENTRY_COUNT: usize = 256;

impl OrderId {
    /// The id of a session's bid quote in any instrument.
    pub const BID_QUOTE: Self = Self(9_000_000_000_000_000_001);
    /// The id of a session's offer quote in any instrument.
    pub const OFFER_QUOTE: Self = Self(Self::BID_QUOTE.0 + 1);

    /// Returns the id of the quotes on `side`.
    #[inline(always)]
    pub fn from_quote_side(side: Side) -> Self {
        Self(Self::BID_QUOTE.0 + side as u64)
    }

    /// Returns whether this is [`BID_QUOTE`](Self::BID_QUOTE) or [`OFFER_QUOTE`](Self::OFFER_QUOTE).
    #[inline(always)]
    pub fn is_quote(self) -> bool {
        self.0.wrapping_sub(Self::BID_QUOTE.0) < 2
    }

    /// Returns whether an order with this id has the terms of a quote. One that was entered before
    /// the id was reserved can have any.
    #[inline(always)]
    pub fn has_quote_terms(
        self,
        side: Side,
        time_in_force: TimeInForce,
        options: &OrderOptions,
    ) -> bool {
        self == Self::from_quote_side(side)
            && time_in_force == TimeInForce::Day
            && options.is_post_only
            && options.display_quantity == 0
    }
}

impl OrderOptions {
    /// Those of a quote.
    pub const QUOTE: Self = Self { is_post_only: true, ..Self::NONE };
}

/// A session's new quotes in one instrument. A quantity is the open one, and 0 removes that side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuoteEntry {
    /// The instrument.
    pub symbol: Symbol,
    /// Ignored if `bid_quantity` is 0.
    pub bid_price: Price,
    /// The quantity to buy.
    pub bid_quantity: Quantity,
    /// Ignored if `offer_quantity` is 0.
    pub offer_price: Price,
    /// The quantity to sell.
    pub offer_quantity: Quantity,
}

impl QuoteEntry {
    /// Returns the price and the quantity of `side`.
    #[inline(always)]
    pub fn get_side(&self, side: Side) -> (Price, Quantity) {
        match side {
            Side::Buy => (self.bid_price, self.bid_quantity),
            Side::Sell => (self.offer_price, self.offer_quantity),
        }
    }

    /// Returns whether it has both sides, and they would trade with each other.
    #[inline(always)]
    pub fn is_crossed(&self) -> bool {
        self.bid_price >= self.offer_price && self.bid_quantity.0 > 0 && self.offer_quantity.0 > 0
    }

    /// Returns whether both sides are rejected with `WouldTrade`. From rules version 5, an offer of 0 is
    /// only an invalid price.
    #[inline(always)]
    pub fn rejects_both_sides(&self, rules_version: u16) -> bool {
        self.is_crossed() && (self.offer_price.0 > 0 || rules_version < 5)
    }

    /// Returns whether the offer must change first, so that the new bid does not meet the old offer.
    /// The new offer is then above the old bid too.
    #[inline(always)]
    pub fn is_offer_first(&self, old_offer_price: Price) -> bool {
        self.bid_quantity.0 > 0 && old_offer_price <= self.bid_price
    }

    /// Divides `entries` by partition, in ascending order. Each part keeps their order.
    pub fn split_by_partition(
        entries: &[Self],
        partition_count: u16,
    ) -> Vec<(PartitionId, Vec<Self>)> {
        let mut parts = Vec::<(_, Vec<_>)>::new();
        for (position, entry) in entries.iter().enumerate() {
            let partition = entry.symbol.get_partition(partition_count);
            let index =
                parts.binary_search_by_key(&partition, |part| part.0).unwrap_or_else(|index| {
                    let capacity = if position == 0 { entries.len() } else { 0 };
                    parts.insert(index, (partition, Vec::with_capacity(capacity)));
                    index
                });
            parts[index].1.push(*entry);
        }
        parts
    }
}

impl Action {
    /// The mass cancel of the session's quotes on both sides.
    pub const QUOTE_CANCEL: Self =
        Self::Protection(ProtectionAction::MassCancel { scope: CancelScope::Quotes, side: None });

    /// Returns the action that stands for `entries`.
    pub fn create_mass_quote(entries: &[QuoteEntry]) -> Self {
        let digest = entries.iter().fold(0_u64, |digest, entry| {
            let words = [
                u64::from_le_bytes(entry.symbol.0),
                entry.bid_price.0,
                entry.bid_quantity.0,
                entry.offer_price.0,
                entry.offer_quantity.0,
            ];
            let sum = words.into_iter().fold(digest, |sum, word| sum.rotate_left(23) ^ word);
            sum.wrapping_mul(0x9e37_79b9_7f4a_7c15)
        });
        Self::MassQuote { entry_count: entries.len() as u16, digest }
    }

    /// Returns the order that a new quote is.
    #[inline(always)]
    pub fn create_quote(side: Side, price: Price, quantity: Quantity) -> Self {
        Self::New {
            order_id: OrderId::from_quote_side(side),
            side,
            price: Some(price),
            quantity,
            time_in_force: TimeInForce::Day,
            options: OrderOptions::QUOTE,
        }
    }

    /// Returns whether it is a mass cancel of quotes only.
    pub fn is_quote_cancel(&self) -> bool {
        matches!(
            self,
            Self::Protection(ProtectionAction::MassCancel { scope: CancelScope::Quotes, .. })
        )
    }

    /// Returns whether it is a new order or a replace that names the id of a quote.
    #[inline(always)]
    pub fn names_quote_id(&self) -> bool {
        match *self {
            Self::New { order_id, .. } => order_id.is_quote(),
            Self::Replace { order_id, new_order_id, .. } => {
                order_id.is_quote() || new_order_id.is_quote()
            }
            _ => false,
        }
    }
}

/// The fills of a firm's quotes in one product at which the venue withdraws them. A threshold of 0 is off.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct QuoteLimits {
    /// A fill counts for this many milliseconds. 0 turns the protection off.
    pub window_ms: u16,
    /// The number of fills.
    pub max_fill_count: u32,
    /// The sum of their quantities.
    pub max_quantity: u64,
    /// The sum of price times quantity, in whole currency units.
    pub max_notional: u64,
}
