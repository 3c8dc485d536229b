//! Trading phases, and the parameters and operations with which the venue controls a book.

use crate::{OrderId, Price, Quantity, SelfTradePrevention, SessionId, Timestamp};
use serde::{Deserialize, Serialize};
use std::fmt;

/// What an instrument does with orders. Cancels are accepted in every phase.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum TradingPhase {
    /// Orders are rejected.
    Closed,
    /// Limit orders queue for the opening auction.
    PreOpen,
    /// As [`PreOpen`](Self::PreOpen), and the feed shows the indicative price.
    OpeningAuction,
    /// Orders trade on arrival.
    #[default]
    Continuous,
    /// Limit orders queue for the auction that sets the closing price.
    ClosingAuction,
    /// Orders are rejected until an operator resumes the instrument.
    Halted,
    /// Limit orders queue for the auction that ends a halt.
    ReopeningAuction,
    /// Limit orders queue for an auction, because a trade would have left the volatility band.
    VolatilityAuction,
}

impl TradingPhase {
    /// Returns the auction whose indicative price the feed shows in this phase.
    pub fn get_auction(self) -> Option<Auction> {
        match self {
            Self::OpeningAuction => Some(Auction::Opening),
            Self::ClosingAuction => Some(Auction::Closing),
            Self::ReopeningAuction | Self::VolatilityAuction => Some(Auction::Reopening),
            Self::Closed | Self::PreOpen | Self::Continuous | Self::Halted => None,
        }
    }

    /// Returns whether a whole market can be in this phase. The others interrupt one instrument.
    pub fn is_market_phase(self) -> bool {
        !matches!(self, Self::Halted | Self::ReopeningAuction | Self::VolatilityAuction)
    }
}

impl fmt::Display for TradingPhase {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// The occasion of an uncross.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Auction {
    /// It starts the day's continuous trading.
    Opening,
    /// It sets the closing price.
    Closing,
    /// It ends an operator's halt or a volatility halt.
    Reopening,
}

impl fmt::Display for Auction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// The parameters that affect matching. They are logged. The default turns every control off,
/// which gives a plain price-time book.
///
/// Distances are in basis points (0.01%) of a price, and 0 turns that control off.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TradingRules {
    /// Applies to orders that do not choose a mode.
    pub self_trade_prevention: SelfTradePrevention,
    /// How far a buy may be priced above, or a sell below, the reference price.
    pub price_band_bps: u16,
    /// How far beyond the best opposite price a market order trades.
    pub market_protection_bps: u16,
    /// How far from the anchor price a trade may be without a volatility halt.
    pub volatility_band_bps: u16,
    /// Age at which the anchor price moves to the last trade price.
    pub volatility_window_ms: u32,
    /// Length of the auction after a volatility halt or an operator's resume.
    pub reopening_auction_ms: u32,
    /// Whether orders may exceed what ITCH can represent. The partition then has no ITCH feed.
    pub has_extended_range: bool,
    /// How far from the reference price an auction may uncross before its first extension.
    pub auction_collar_bps: u16,
    /// Length of one extension of an auction.
    pub auction_extension_ms: u32,
    /// Whether a log of file format 1 set these rules. Its commands keep their outcomes: a width
    /// can be below one tick, a reducing replace is checked like any other, and an order is valued
    /// only on entry, at the best opposite price.
    pub is_format_1: bool,
}

impl TradingRules {
    /// Returns the highest price and the highest quantity of an order.
    #[inline]
    pub fn get_order_maximums(&self) -> (Price, Quantity) {
        match self.has_extended_range {
            true => (Price::MAX, Quantity::MAX),
            false => (Price::ITCH_MAX, Quantity::ITCH_MAX),
        }
    }
}

/// An operation of the venue on one book.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BookControl {
    /// Changes the rules for later requests.
    SetRules(TradingRules),
    /// Enters a phase, after an uncross if that ends an auction.
    SetPhase(TradingPhase),
    /// Publishes the indicative price, if the book is in an auction.
    PublishImbalance,
    /// Publishes the closing price. The day orders have already expired.
    EndDay,
    /// Skips the sequence numbers up to this [generation](crate::Fork).
    StartGeneration(u64),
    /// Centers the price controls on this price, until the next trade.
    SetReferencePrice(Price),
    /// Leaves a book that has never traded without a reference price.
    RemoveReferencePrice,
    /// Announces that the auction continues in this phase, because its price is outside the collar.
    ExtendAuction(TradingPhase),
    /// Cancels a sale or market purchase that would exceed `max_order_notional` at the auction price.
    /// Rules version 4 does not have it.
    CancelOffer(SessionId, OrderId),
    /// Announces that a trade is broken, and restores the prices.
    BreakTrade {
        /// The trade, and the prices without it.
        change: TradeBreak,
        /// Whether the volatility band keeps its center.
        keeps_anchor: bool,
    },
    /// Makes a waiting stop an incoming order at this log time.
    ActivateStop(crate::SessionId, crate::OrderId, Timestamp),
    /// Cancels a triggered stop or an order in an uncross, whose trades could exceed a credit limit.
    CancelUncovered(SessionId, OrderId),
    /// Names the current day's date. It directly precedes each entry or expiry of good-till-date orders.
    SetBusinessDate(crate::BusinessDate),
}

/// What breaking a trade does to its book. It is part of the journal format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TradeBreak {
    /// The event of the trade.
    pub trade_sequence: crate::Sequence,
    /// The price of the last trade that stands.
    pub last_price: Option<Price>,
    /// That price, or a newer one of the operator.
    pub reference_price: Option<Price>,
}

/// Where a trading day ends in a partition's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DayBoundary {
    /// Number of the day that ended, starting at 1.
    pub day_number: u32,
    /// Log index of the entry that ended it.
    pub index: u64,
    /// Log timestamp of that entry.
    pub timestamp: Timestamp,
    /// Number of the day's last feed message.
    pub feed_number: u64,
    /// Number of reports that the partition had produced, over all sessions and days.
    pub report_count: u64,
}

/// A change of the settings, as logs of format 3 have it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SettingsChange {
    /// The settings whose schedule applies before `time`, if they are known.
    pub previous_settings: Option<Box<str>>,
    /// When the operator made the change.
    pub time: Timestamp,
}

/// What a schedule does at one time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Transition {
    /// The market enters this phase.
    EnterPhase(TradingPhase),
    /// The trading day ends.
    EndDay,
}
