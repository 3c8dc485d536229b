//! Applies the commands of [`lotus_days`] to the [`TradingDay`].

use crate::Ledger;
use crate::trading_day::{DayEnding, TradingDay};
use lotus_book::ExpiryCursor;
use lotus_days::{DayCommand, DayEnd, DayProgress, DayRegister, MarketState, RegisterVersion};
use lotus_types::{Timestamp, TradingPhase};

/// The first rules version whose days the control group issues.
pub(crate) const ISSUED_DAYS_VERSION: u16 = 4;

impl TradingDay {
    /// Returns the current day and its phase.
    pub fn get_state(&self) -> MarketState {
        MarketState {
            day_number: self.get_day_number(),
            phase: self.get_market_phase(),
            has_opened: !self.is_awaiting_open && !self.is_ending(),
            is_ending: self.is_ending(),
        }
    }
}

impl Ledger {
    /// Returns whether [`days`](Self::days) has taken over from the schedule of formats 1 to 3.
    pub fn follows_issued_days(&self) -> bool {
        self.rules_version >= ISSUED_DAYS_VERSION
    }

    /// Continues the day of a log of formats 1 to 3.
    pub(crate) fn start_issued_days(&mut self) {
        if self.instruments.is_empty() && self.get_settings().is_none() {
            return;
        }
        let (day, schedule) = (&self.trading_day, &self.trading_day.schedule);
        let requested_end =
            DayEnd::from_request(schedule.operator_ended_day_number, schedule.operator_end_time);
        let last_end = match day.ending {
            Some(DayEnding { day_number, abandons_auctions: true, .. }) => {
                DayEnd::from_schedule(day_number, day.last_scheduled_time.unwrap_or_default())
            }
            Some(DayEnding { day_number, .. }) => DayEnd { day_number, ..requested_end },
            None => DayEnd::default(),
        };
        let legacy_time = day.last_scheduled_time.map(|time| time.max(schedule.start_time));
        *self.days = DayProgress::from_legacy_log(legacy_time, last_end, requested_end);
        self.trading_day.schedule.changes.clear();
    }

    pub(crate) fn set_days(&mut self, (version, register): (RegisterVersion, DayRegister)) {
        self.keep_scheduled_date();
        let day = &self.trading_day;
        self.days.set_register(version, register, day.get_state(), day.phase_time);
        self.trading_day.revision += 1;
    }

    pub(crate) fn apply_day_command(
        &mut self,
        day_number: u32,
        command: DayCommand,
        now: Timestamp,
    ) {
        let (mut state, day) = (self.trading_day.get_state(), &mut self.trading_day);
        if day_number != state.day_number || state.is_ending {
            return;
        }
        self.days.apply_command(command, &mut state, now);
        if self.rules_version >= 5 && matches!(command, DayCommand::SetPhase { .. }) {
            day.phase_time = now;
        }
        let is_held = &mut self.generations.is_market_held;
        *is_held &= !matches!(command, DayCommand::SetPhase { .. });
        // A day on which this partition is held closed opens, as it does in the other partitions.
        day.requested_phase = if *is_held { TradingPhase::Closed } else { state.phase };
        if day.is_awaiting_open && state.has_opened {
            day.opening_date = lotus_types::BusinessDate::from_timestamp(now);
        }
        day.is_awaiting_open = !state.has_opened;
        day.ending = state.is_ending.then(|| DayEnding {
            day_number,
            abandons_auctions: false,
            next_instrument: 0,
            cursor: ExpiryCursor::default(),
        });
    }

    /// Returns whether the day is ending, and an auction must not uncross at the log time `now`.
    pub(crate) fn is_uncross_overdue(&self, now: Timestamp) -> bool {
        let end = self.days.get_last_end();
        self.trading_day.ending.is_some_and(|ending| {
            ending.day_number == end.day_number && now > end.uncross_deadline
                || ending.abandons_auctions && self.is_legacy_uncross_overdue(now)
        })
    }
}
