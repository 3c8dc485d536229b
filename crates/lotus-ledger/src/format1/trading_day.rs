//! Rules, phases and closed days in format 1.

use super::convert_items;
use crate::trading_day;
use lotus_book::format1::{ExpiryCursor, TradingRules};
use lotus_types::{Timestamp, TradingPhase};
use serde::Deserialize;

#[derive(Deserialize)]
pub(super) struct TradingDay {
    rules: TradingRules,
    requested_phase: TradingPhase,
    is_awaiting_open: bool,
    last_scheduled_time: Option<Timestamp>,
    ending: Option<DayEnding>,
    boundaries: Vec<DayBoundary>,
    instruments: Vec<InstrumentDay>,
}

impl From<TradingDay> for trading_day::TradingDay {
    fn from(old: TradingDay) -> Self {
        Self {
            rules: old.rules.into(),
            requested_phase: old.requested_phase,
            is_awaiting_open: old.is_awaiting_open,
            last_scheduled_time: old.last_scheduled_time,
            ending: old.ending.map(Into::into),
            boundaries: convert_items(old.boundaries),
            instruments: convert_items::<_, Vec<_>>(old.instruments).into(),
            ..Self::default()
        }
    }
}

#[derive(Deserialize)]
struct DayEnding {
    day_number: u32,
    abandons_auctions: bool,
    next_instrument: u32,
    cursor: ExpiryCursor,
}

impl From<DayEnding> for trading_day::DayEnding {
    fn from(old: DayEnding) -> Self {
        Self {
            day_number: old.day_number,
            abandons_auctions: old.abandons_auctions,
            next_instrument: old.next_instrument,
            cursor: old.cursor.into(),
        }
    }
}

#[derive(Deserialize)]
struct DayBoundary {
    day_number: u32,
    index: u64,
    timestamp: Timestamp,
    feed_number: u64,
    report_count: u64,
}

impl From<DayBoundary> for lotus_types::DayBoundary {
    fn from(old: DayBoundary) -> Self {
        Self {
            day_number: old.day_number,
            index: old.index,
            timestamp: old.timestamp,
            feed_number: old.feed_number,
            report_count: old.report_count,
        }
    }
}

#[derive(Deserialize)]
struct InstrumentDay {
    phase: TradingPhase,
    auction_end: Option<Timestamp>,
    is_probe: bool,
}

impl From<InstrumentDay> for trading_day::InstrumentDay {
    fn from(old: InstrumentDay) -> Self {
        Self {
            phase: old.phase,
            auction_end: old.auction_end,
            is_probe: old.is_probe,
            extension: None,
            initial_price: None,
            is_halted_with_all: false,
        }
    }
}
