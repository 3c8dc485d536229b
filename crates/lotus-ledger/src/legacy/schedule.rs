//! The commands with which logs of formats 1 to 3 follow a schedule. Only replays apply them.

use crate::market::add_milliseconds;
use crate::trading_day::DayEnding;
use crate::{Books, Continuation, Ledger, MarketCommand, OutputSink, Step};
use lotus_book::ExpiryCursor;
use lotus_types::{SettingsChange, Timestamp, TradingPhase};

/// An auction is abandoned this long after the scheduled end of its day, which exceeds a failover.
/// It is part of the journal format.
const MAX_UNCROSS_DELAY_MS: u32 = 5000;

impl MarketCommand {
    /// Returns the calendar's time for the command, if it is a transition of the schedule.
    fn get_scheduled_time(&self) -> Option<Timestamp> {
        match *self {
            Self::SetPhase { scheduled_time, .. } | Self::EndDay { scheduled_time, .. } => {
                scheduled_time
            }
            Self::ContinueDay { scheduled_time, .. } | Self::SkipDay(scheduled_time) => {
                Some(scheduled_time)
            }
            _ => None,
        }
    }
}

impl Ledger {
    pub(crate) fn apply_legacy_schedule_command(
        &mut self,
        command: MarketCommand,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        // A day on which this partition is held closed counts, as it does in the other partitions.
        let opens_day = matches!(command, MarketCommand::SetPhase { phase, .. } if phase != TradingPhase::Closed);
        self.record_scheduled_phase(command, step.timestamp);
        match self.generations.restrict_command(command) {
            MarketCommand::StartSchedule { change_time, start_time, phase } => {
                let schedule = &mut self.trading_day.schedule;
                if schedule.changes.front().is_some_and(|change| change.time == change_time) {
                    schedule.changes.pop_front();
                    (schedule.start_time, schedule.phase) = (start_time, phase);
                }
            }
            MarketCommand::SkipDay(time) => {
                let (is_new, day) = (self.advance_schedule(Some(time)), &mut self.trading_day);
                if is_new && day.is_awaiting_open && !day.is_ending() {
                    day.schedule.skipped_day_number = day.get_day_number();
                    step.sink.handle_day_skip(day.schedule.skipped_day_number);
                    let restatement = self.itch.start_next_session(step.timestamp);
                    self.set_continuation(Continuation::DaySkip(restatement));
                }
            }
            MarketCommand::ContinueDay { phase, scheduled_time } => {
                if phase.is_market_phase()
                    && self.advance_schedule(Some(scheduled_time))
                    && self.trading_day.requested_phase != TradingPhase::Closed
                {
                    self.trading_day.requested_phase = phase;
                }
            }
            MarketCommand::SetPhase { phase, scheduled_time } => {
                if phase.is_market_phase() && self.advance_schedule(scheduled_time) {
                    self.trading_day.requested_phase = phase;
                    self.trading_day.is_awaiting_open &= !opens_day;
                }
            }
            MarketCommand::EndDay { day_number, scheduled_time } => {
                self.start_day_ending(day_number, scheduled_time);
            }
            MarketCommand::EndRequestedDay(day_number) => {
                self.start_day_ending(day_number, None);
                let schedule = &mut self.trading_day.schedule;
                if day_number > schedule.operator_ended_day_number {
                    schedule.operator_ended_day_number = day_number;
                    schedule.operator_end_time = step.timestamp;
                }
            }
            MarketCommand::EndOverdueDay(day_number) => {
                self.start_day_ending(day_number, None);
                if let Some(ending) = &mut self.trading_day.ending {
                    ending.abandons_auctions |= ending.day_number == day_number;
                }
            }
            _ => unreachable!("{command:?} is no command of a schedule"),
        }
    }

    pub(crate) fn is_legacy_uncross_overdue(&self, now: Timestamp) -> bool {
        let end_time = self.trading_day.last_scheduled_time.unwrap_or_default();
        self.rules_version < 3 || now > add_milliseconds(end_time, MAX_UNCROSS_DELAY_MS)
    }

    /// Stores `settings`, and queues those of the `changes` that led to them that are new.
    pub(crate) fn change_settings(
        &mut self,
        settings: Box<str>,
        mut changes: Vec<SettingsChange>,
        now: Timestamp,
    ) {
        let is_changed = self.get_settings() != Some(&settings);
        let (mut replaced, day) =
            (self.protection.settings.replace(settings), &mut self.trading_day);
        changes.retain(|change| change.time > day.schedule.last_change_time);
        match changes.last() {
            Some(change) => day.schedule.last_change_time = change.time,
            None => changes.extend(
                is_changed.then_some(SettingsChange { previous_settings: None, time: now }),
            ),
        }
        for SettingsChange { previous_settings, time } in changes {
            let previous_settings = previous_settings.or(replaced.take());
            day.schedule.changes.push_back(SettingsChange { previous_settings, time });
        }
        day.revision += 1;
    }

    fn record_scheduled_phase(&mut self, command: MarketCommand, now: Timestamp) {
        let day = &mut self.trading_day;
        if self.rules_version >= 3
            && let MarketCommand::SetPhase { phase, scheduled_time: None } = command
        {
            // A close keeps the date of its session, which can have opened before midnight.
            let session_time = day.schedule.operator_phase_time.max(day.last_scheduled_time);
            let is_open = day.requested_phase != TradingPhase::Closed;
            day.schedule.operator_phase_time = match phase {
                // Before any schedule, the last change is the creation of the venue.
                TradingPhase::Closed if is_open => {
                    session_time.or(Some(day.schedule.last_change_time))
                }
                TradingPhase::Closed => day.schedule.operator_phase_time,
                TradingPhase::ClosingAuction if is_open => session_time.or(Some(now)),
                _ => Some(now),
            };
        }
        if self.rules_version >= 3 && command.get_scheduled_time() > day.last_scheduled_time {
            day.schedule.has_ended_day =
                matches!(command, MarketCommand::EndDay { .. } | MarketCommand::SkipDay(_));
            day.schedule.phase = match command {
                // A close starts no day.
                MarketCommand::SetPhase { phase: phase @ TradingPhase::Closed, .. } => {
                    day.schedule.phase.and(Some(phase))
                }
                MarketCommand::SetPhase { phase, .. }
                | MarketCommand::ContinueDay { phase, .. } => Some(phase),
                _ => None,
            };
        }
    }

    /// Returns false for a transition of the schedule that is not later than the last one.
    fn advance_schedule(&mut self, scheduled_time: Option<Timestamp>) -> bool {
        let last_time = self.trading_day.last_scheduled_time;
        self.trading_day.last_scheduled_time = last_time.max(scheduled_time);
        scheduled_time.is_none() || scheduled_time > last_time
    }

    fn start_day_ending(&mut self, day_number: u32, scheduled_time: Option<Timestamp>) {
        let is_new = self.advance_schedule(scheduled_time);
        let day = &mut self.trading_day;
        if is_new && !day.is_ending() && day_number >= day.get_day_number() {
            let phase = std::mem::replace(&mut day.requested_phase, TradingPhase::Closed);
            (day.is_awaiting_open, day.schedule.operator_phase_time) = (true, None);
            day.ending = Some(DayEnding {
                day_number,
                abandons_auctions: scheduled_time.is_some()
                    && (self.rules_version >= 3 || phase != TradingPhase::Closed),
                next_instrument: 0,
                cursor: ExpiryCursor::default(),
            });
        }
    }
}
