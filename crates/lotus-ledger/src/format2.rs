//! The ledger in a format 2 snapshot: its frozen layout, and the conversion to the current type.
//!
//! The rules of [`crate::format1`] apply. Fields have current types unless format 3 has changed
//! those. Copy a type to this module before you change its encoding.

use crate::CommandPosition;
use crate::checkpoints::CheckpointTable;
use crate::event_allowance::EventAccounts;
use crate::generation::Generations;
use crate::itch::ItchState;
use crate::protection::ProtectionState;
use crate::sessions::SessionTable;
use crate::trading_day::{DayEnding, InstrumentDay};
use lotus_types::{DayBoundary, Instrument, Timestamp, TradingPhase, TradingRules};
use serde::Deserialize;

#[derive(Deserialize)]
pub(crate) struct Ledger {
    applied_index: u64,
    applied_bytes: u64,
    log_time: Timestamp,
    has_format_2_rules: bool,
    feed_number: u64,
    generations: Generations,
    itch: ItchState,
    sessions: SessionTable,
    checkpoints: CheckpointTable,
    protection: ProtectionState,
    trading_day: TradingDay,
    event_accounts: EventAccounts,
    instruments: Vec<Instrument>,
    skipped: Vec<CommandPosition>,
}

impl From<Ledger> for crate::Ledger {
    fn from(old: Ledger) -> Self {
        Self {
            applied_index: old.applied_index,
            applied_bytes: old.applied_bytes,
            log_time: old.log_time,
            has_format_2_rules: old.has_format_2_rules,
            feed_number: old.feed_number,
            generations: old.generations,
            itch: old.itch,
            sessions: old.sessions,
            checkpoints: old.checkpoints,
            protection: old.protection,
            trading_day: old.trading_day.into(),
            event_accounts: old.event_accounts,
            instruments: old.instruments,
            skipped: old.skipped,
            ..Self::default()
        }
    }
}

#[derive(Deserialize)]
struct TradingDay {
    rules: TradingRules,
    requested_phase: TradingPhase,
    is_awaiting_open: bool,
    last_scheduled_time: Option<Timestamp>,
    ending: Option<DayEnding>,
    boundaries: Vec<DayBoundary>,
    journal_cuts: Vec<(u32, u64)>,
    instruments: Vec<InstrumentDay>,
}

impl From<TradingDay> for crate::TradingDay {
    fn from(old: TradingDay) -> Self {
        Self {
            rules: old.rules,
            requested_phase: old.requested_phase,
            is_awaiting_open: old.is_awaiting_open,
            last_scheduled_time: old.last_scheduled_time,
            ending: old.ending,
            boundaries: old.boundaries,
            journal_cuts: old.journal_cuts,
            instruments: old.instruments,
            ..Self::default()
        }
    }
}
