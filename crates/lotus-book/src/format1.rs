//! The frozen layouts of format 1, and their conversions to the current types.

use lotus_types::{
    FirmId, Instrument, OrderId, OrderOptions, Price, Quantity, SelfTradePrevention, Sequence,
    SessionId, Side, TimeInForce, Timestamp, TradingPhase,
};
use serde::{Deserialize, Serialize};

#[derive(Deserialize)]
pub(crate) struct BookState {
    instrument: Instrument,
    last_sequence: Sequence,
    phase: TradingPhase,
    rules: TradingRules,
    last_price: Option<Price>,
    anchor: Option<Anchor>,
}

impl From<BookState> for crate::book::BookState<lotus_types::TradingRules> {
    fn from(old: BookState) -> Self {
        Self {
            instrument: old.instrument,
            last_sequence: old.last_sequence,
            phase: old.phase,
            rules: old.rules.into(),
            last_price: old.last_price,
            anchor: old.anchor.map(Into::into),
            reference_price: old.last_price,
        }
    }
}

/// The format 1 layout of [`lotus_types::TradingRules`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TradingRules {
    self_trade_prevention: SelfTradePrevention,
    price_band_bps: u16,
    market_protection_bps: u16,
    volatility_band_bps: u16,
    volatility_window_ms: u32,
    reopening_auction_ms: u32,
    has_extended_range: bool,
}

impl From<TradingRules> for lotus_types::TradingRules {
    fn from(old: TradingRules) -> Self {
        Self {
            self_trade_prevention: old.self_trade_prevention,
            price_band_bps: old.price_band_bps,
            market_protection_bps: old.market_protection_bps,
            volatility_band_bps: old.volatility_band_bps,
            volatility_window_ms: old.volatility_window_ms,
            reopening_auction_ms: old.reopening_auction_ms,
            has_extended_range: old.has_extended_range,
            auction_collar_bps: 0,
            auction_extension_ms: 0,
            is_format_1: true,
        }
    }
}

#[derive(Deserialize)]
struct Anchor {
    price: Price,
    since: Timestamp,
}

impl From<Anchor> for crate::price_controls::Anchor {
    fn from(old: Anchor) -> Self {
        Self { price: old.price, since: old.since }
    }
}

#[derive(Deserialize)]
pub(crate) struct RestingOrder {
    reference: Sequence,
    session: SessionId,
    firm: FirmId,
    order_id: OrderId,
    side: Side,
    price: Price,
    open_quantity: Quantity,
    hidden_quantity: Quantity,
    executed_quantity: Quantity,
    traded_value: u128,
    time_in_force: TimeInForce,
    options: OrderOptions,
}

impl From<RestingOrder> for crate::RestingOrder {
    fn from(old: RestingOrder) -> Self {
        Self {
            reference: old.reference,
            session: old.session,
            firm: old.firm,
            order_id: old.order_id,
            side: old.side,
            price: old.price,
            open_quantity: old.open_quantity,
            hidden_quantity: old.hidden_quantity,
            executed_quantity: old.executed_quantity,
            traded_value: old.traded_value,
            time_in_force: old.time_in_force,
            options: old.options,
            first_reference: Sequence(0),
        }
    }
}

/// The format 1 layout of [`crate::ExpiryCursor`].
#[derive(Deserialize)]
pub struct ExpiryCursor(Option<RestingOrder>);

impl From<ExpiryCursor> for crate::ExpiryCursor {
    fn from(old: ExpiryCursor) -> Self {
        Self(old.0.map(Into::into))
    }
}
