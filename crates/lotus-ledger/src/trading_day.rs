//! The replicated state of a partition's trading day.
//!
//! The partition has one market phase, and each instrument follows it with commands of its own, so
//! that no command touches more than one book's orders. What an instrument does next is a function
//! of this state and the log time, and not of the command. A repeated command therefore has no
//! effect, and a new leader continues where the log ends without knowing what was in flight.

use super::InstrumentIndex;
use crate::PhaseCounts;
use crate::copy_on_write::Shared;
use crate::versioned::AddedIn;
use lotus_book::{ExpiryCursor, format1};
use lotus_types::{
    DayBoundary, Price, SettingsChange, Symbol, Timestamp, TradingPhase, TradingRules,
};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// The logged rules, the phases and the boundaries of closed days.
#[derive(Clone, Serialize, Deserialize)]
pub struct TradingDay {
    /// The rules in force.
    pub rules: TradingRules,
    /// The last phase that the schedule or an operator has set. It waits while a day is ending.
    pub(super) requested_phase: TradingPhase,
    /// Whether the market has stayed closed since the last day began to end.
    pub is_awaiting_open: bool,
    /// Time of the last transition that a log of formats 1 to 3 has applied.
    pub last_scheduled_time: Option<Timestamp>,
    pub(super) ending: Option<DayEnding>,
    /// The end of every closed day, oldest first.
    pub boundaries: Vec<DayBoundary>,
    /// The day number and log index of every cut of the journal within a day, oldest first.
    pub journal_cuts: Vec<(u32, u64)>,
    /// By [`InstrumentIndex`].
    pub instruments: Shared<Vec<InstrumentDay>>,
    /// The schedule's progress, apart from `last_scheduled_time`.
    #[serde(deserialize_with = "AddedIn::<3>::deserialize")]
    pub schedule: ScheduleState,
    /// The indexes into `journal_cuts` that only complete the cut before them.
    #[serde(deserialize_with = "AddedIn::<3>::deserialize")]
    pub uncounted_cuts: Vec<u32>,
    /// The date on which the last day opened, in UTC or by its former schedule, if that is known.
    #[serde(deserialize_with = "AddedIn::<4>::deserialize")]
    pub(crate) opening_date: lotus_types::BusinessDate,
    /// The log time at which an operator last set the market phase.
    #[serde(deserialize_with = "AddedIn::<5>::deserialize")]
    #[serde(skip_serializing_if = "AddedIn::<5>::is_absent")]
    pub(crate) phase_time: Timestamp,
    /// Counts market commands, so that the leader knows when those that it proposed are applied.
    #[serde(skip)]
    pub command_count: u64,
    /// Changes whenever an instrument may have a new step.
    #[serde(skip)]
    pub revision: u64,
    /// Derived from `instruments`.
    #[serde(skip)]
    pub phase_counts: PhaseCounts,
}

impl Default for TradingDay {
    fn default() -> Self {
        Self {
            // A log of format 1 can hold requests and no rules.
            rules: format1::TradingRules::default().into(),
            requested_phase: TradingPhase::Continuous,
            is_awaiting_open: false,
            last_scheduled_time: None,
            ending: None,
            boundaries: Vec::new(),
            journal_cuts: Vec::new(),
            instruments: Shared::default(),
            schedule: ScheduleState::default(),
            uncounted_cuts: Vec::new(),
            opening_date: Default::default(),
            phase_time: Timestamp(0),
            command_count: 0,
            revision: 0,
            phase_counts: PhaseCounts::default(),
        }
    }
}

/// What format 3 records about the schedule.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ScheduleState {
    /// The calendar of the current settings has no transitions up to this time.
    pub start_time: Timestamp,
    /// The schedule's last phase, from the start of a scheduled day until its scheduled end.
    pub phase: Option<TradingPhase>,
    /// Whether the last transition was an end of day.
    pub has_ended_day: bool,
    /// The changes that the schedule has yet to follow, oldest first.
    pub changes: VecDeque<SettingsChange>,
    /// The time of the last change that was copied from the control group.
    pub last_change_time: Timestamp,
    /// The last day that passed without opening or ending, or 0.
    pub(super) skipped_day_number: u32,
    /// The last day that has ended at an operator's request, or 0.
    pub operator_ended_day_number: u32,
    /// The log time of that request.
    pub operator_end_time: Timestamp,
    /// When an operator last set a phase of the current day. A closing phase has the previous phase's time.
    pub operator_phase_time: Option<Timestamp>,
}

/// An end of day that has begun.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct DayEnding {
    pub day_number: u32,
    /// Whether a scheduled end of formats 1 to 3 began it. In format 3 only a late uncross is abandoned.
    pub abandons_auctions: bool,
    /// The day has ended for the instruments before this one.
    pub next_instrument: InstrumentIndex,
    pub cursor: ExpiryCursor,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct InstrumentDay {
    /// A copy of the book's phase, which saves the leader a call to each owner.
    pub phase: TradingPhase,
    /// Set during a reopening or volatility auction, and during any extension.
    pub auction_end: Option<Timestamp>,
    /// Probe instruments ignore the trading day, so that they measure availability at any hour.
    pub(crate) is_probe: bool,
    /// Set from an auction's first extension until its end or a new reference price.
    pub extension: Option<AuctionExtension>,
    /// The listing's latest reference price. Repeating it must not undo an operator's price.
    pub(crate) initial_price: Option<Price>,
    /// Whether only a halt of all instruments keeps it halted.
    pub is_halted_with_all: bool,
}

/// The state of an auction whose price was outside the collar.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct AuctionExtension {
    /// The number of extensions so far. It saturates.
    pub(crate) count: u8,
    /// The auction price that caused the latest one.
    pub price: Price,
}

/// What an instrument has to do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InstrumentStep {
    /// Changes its phase.
    EnterPhase(TradingPhase),
    /// Expires the next of its orders that end with the day.
    ExpireOrders,
}

impl TradingDay {
    pub(super) fn add_instrument(&mut self, symbol: Symbol) {
        let state = InstrumentDay { is_probe: symbol.is_reserved(), ..Default::default() };
        self.instruments.push(state);
        self.phase_counts.update_counts(&state, 1);
        self.revision += 1;
    }

    /// Every change of an instrument's `phase`, or of whether it has an `auction_end`, must use this.
    pub(super) fn set_instrument(&mut self, index: InstrumentIndex, state: InstrumentDay) {
        let previous = std::mem::replace(&mut self.instruments[index as usize], state);
        self.phase_counts.update_counts(&previous, -1);
        self.phase_counts.update_counts(&state, 1);
    }

    pub(super) fn recount_phases(&mut self) {
        self.phase_counts = PhaseCounts::default();
        self.instruments.iter().for_each(|state| self.phase_counts.update_counts(state, 1));
    }

    /// Returns the instruments whose orders have yet to expire in the day that is ending.
    pub fn get_expiring_instruments(&self) -> std::ops::Range<InstrumentIndex> {
        let end = self.instruments.len() as InstrumentIndex;
        self.ending.map_or(end, |ending| ending.next_instrument)..end
    }

    /// Returns the requested phase, or `Closed` while a day is ending.
    #[inline]
    pub fn get_market_phase(&self) -> TradingPhase {
        if self.is_ending() { TradingPhase::Closed } else { self.requested_phase }
    }

    /// Returns the number of the current trading day, starting at 1.
    #[inline]
    pub fn get_day_number(&self) -> u32 {
        self.get_ended_day_number().max(self.schedule.skipped_day_number).saturating_add(1)
    }

    /// Returns the number of the last closed day, or 0.
    pub fn get_ended_day_number(&self) -> u32 {
        self.get_last_boundary().map_or(0, |boundary| boundary.day_number)
    }

    /// Returns the end of the last closed day.
    pub fn get_last_boundary(&self) -> Option<DayBoundary> {
        self.boundaries.last().copied()
    }

    /// Returns whether the day has started to end but has no boundary yet.
    #[inline]
    pub fn is_ending(&self) -> bool {
        self.ending.is_some()
    }

    /// Returns whether the day is ending and has ended for every instrument.
    pub fn can_finish_day(&self) -> bool {
        self.ending.is_some_and(|ending| ending.next_instrument as usize >= self.instruments.len())
    }

    /// Returns the step that is due for instrument `index` at log time `now`.
    #[inline]
    pub fn find_step(&self, index: InstrumentIndex, now: Timestamp) -> Option<InstrumentStep> {
        let InstrumentDay { phase, auction_end, is_probe, .. } = self.instruments[index as usize];
        let target = if is_probe { TradingPhase::Continuous } else { self.get_market_phase() };
        let is_due = match (auction_end, phase, target) {
            (None, ..) => phase != target && phase != TradingPhase::Halted,
            (Some(end), _, TradingPhase::Continuous) => now >= end,
            (Some(end), TradingPhase::ClosingAuction, TradingPhase::Closed) => {
                now >= end || self.is_ending()
            }
            (Some(_), ..) => true,
        };
        if is_due {
            return Some(InstrumentStep::EnterPhase(target));
        }
        let is_next = self.ending.as_ref().is_some_and(|ending| ending.next_instrument == index);
        is_next.then_some(InstrumentStep::ExpireOrders)
    }
}
