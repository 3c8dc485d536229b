//! A calendar and a partition for the tests.

mod changes;
mod first_days;
mod model;
mod operator_choices;

use crate::*;
use lotus_types::{Timestamp, TradingPhase};
use serde::Serialize;

/// Returns the time `hhmm` UTC on that `day` of January 1970.
fn create_time(day: i8, hhmm: u64) -> Timestamp {
    Timestamp((((day - 1) as u64 * 24 + hhmm / 100) * 60 + hhmm % 100) * 60_000_000_000)
}

/// Pre-open starts an hour before `open`, and the day ends an hour after `close`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
struct Calendar {
    open: u64,
    close: u64,
    holiday: i8,
    later_holiday: i8,
}

const REGULAR: Calendar = Calendar { open: 1000, close: 1600, holiday: 0, later_holiday: 0 };

impl TradingCalendar for Calendar {
    fn get_date(&self, time: Timestamp) -> Date {
        jiff::civil::date(1970, 1, (time.0 / create_time(2, 0).0) as i8 + 1)
    }

    fn find_day(&self, first_date: Date) -> Option<(Date, TradingHours)> {
        let first_day = first_date.max(jiff::civil::date(1970, 1, 1)).day();
        let day = (first_day..31).find(|day| ![self.holiday, self.later_holiday].contains(day))?;
        let stages = [
            (self.open - 100, Stage::PreOpen),
            (self.open, Stage::Continuous),
            (self.close - 100, Stage::ClosingAuction),
            (self.close, Stage::AfterClose),
        ];
        let segments = vec![stages.map(|(hhmm, stage)| (create_time(day, hhmm), stage)).into()];
        let end_time = Some(create_time(day, self.close + 100));
        Some((jiff::civil::date(1970, 1, day), TradingHours { segments, end_time }))
    }
}

#[derive(Clone, Debug, Serialize)]
struct Partition {
    progress: DayProgress,
    state: MarketState,
    phase_time: Timestamp,
}

impl Default for Partition {
    fn default() -> Self {
        let state = MarketState {
            day_number: 1,
            phase: TradingPhase::Continuous,
            has_opened: true,
            is_ending: false,
        };
        Self { progress: DayProgress::default(), state, phase_time: Timestamp(0) }
    }
}

impl Partition {
    fn copy_register(&mut self, version: u64, register: &DayRegister) {
        let version = RegisterVersion { cluster_id: [1; 16], version };
        self.progress.set_register(version, register.clone(), self.state, self.phase_time);
    }

    fn apply_command(&mut self, command: DayCommand, now: Timestamp) {
        if matches!(command, DayCommand::SetPhase { .. }) {
            self.phase_time = now;
        }
        self.progress.apply_command(command, &mut self.state, now);
        self.state.day_number += u32::from(std::mem::take(&mut self.state.is_ending));
    }

    /// Returns whether a step was due.
    fn take_step(&mut self, now: Timestamp) -> bool {
        let DayStep::Propose(command) = self.progress.plan_step(self.state, true, Some([now; 2]))
        else {
            return false;
        };
        self.apply_command(command, now);
        true
    }
}

/// One partition that is always connected to the control group.
#[derive(Clone, Default)]
struct Venue {
    register: DayRegister,
    version: u64,
    calendar: Option<Calendar>,
    partition: Partition,
    now: Timestamp,
}

impl Venue {
    fn create(calendar: Option<Calendar>, day: i8, hhmm: u64) -> Self {
        Self::resume(Partition::default(), calendar, day, hhmm)
    }

    /// Starts a new control group for `partition`.
    fn resume(partition: Partition, calendar: Option<Calendar>, day: i8, hhmm: u64) -> Self {
        let now = create_time(day, hhmm);
        let mut venue = Self { calendar, partition, now, version: now.0, ..Self::default() };
        if let Some(calendar) = calendar {
            let position = venue.recall_days(RecallPurpose::FirstDays);
            venue.register.issue_first_days(&position, &calendar, now);
        }
        venue.register.plan.get_or_insert_default();
        venue.settle_partition();
        venue
    }

    fn settle_partition(&mut self) -> (u32, TradingPhase) {
        self.version += 1;
        self.register.record_end(self.partition.progress.get_last_requested_end());
        self.partition.copy_register(self.version, &self.register);
        while self.partition.take_step(self.now) {}
        (self.partition.state.day_number, self.partition.state.phase)
    }

    fn recall_days(&mut self, purpose: RecallPurpose) -> DayPosition {
        self.register.recall = Some(Recall { id: self.version, purpose });
        self.settle_partition();
        self.partition.progress.answer_recall(self.partition.state).unwrap().1
    }

    fn run_until(&mut self, day: i8, hhmm: u64) -> (u32, TradingPhase) {
        self.now = create_time(day, hhmm);
        if let Some(calendar) = self.calendar {
            self.register.extend_plan(&calendar, self.now);
        }
        self.settle_partition()
    }

    fn change_schedule(
        &mut self,
        calendar: Option<Calendar>,
        start: Option<ScheduleStart>,
    ) -> Result<(u32, TradingPhase), ScheduleError> {
        if !calendar.is_some_and(|calendar| self.register.change_hours(&calendar, self.now, start))
        {
            let position = self.recall_days(RecallPurpose::Command(1));
            self.register.recall = None;
            let calendar = calendar.as_ref().map(|calendar| calendar as _);
            self.register.change_schedule(&position, calendar, self.now, start)?;
        }
        self.calendar = calendar;
        Ok(self.settle_partition())
    }

    fn set_calendar(&mut self, calendar: Calendar) -> (u32, TradingPhase) {
        self.change_schedule(Some(calendar), None).unwrap()
    }

    fn insert_needed_day(&mut self, action: DayAction) {
        let day_number = self.partition.state.day_number;
        if let (Some(plan), Some(calendar)) = (&self.register.plan, self.calendar)
            && !self.partition.progress.is_bound(self.partition.state)
            && plan.needs_extra_day((day_number, action), &calendar, self.now)
        {
            let position = self.recall_days(RecallPurpose::ExtraDay(day_number, action));
            self.register.insert_extra_day((day_number, action), &position, &calendar, self.now);
            self.settle_partition();
        }
    }

    fn set_phase(&mut self, phase: TradingPhase) -> (u32, TradingPhase) {
        if self.partition.state.phase == TradingPhase::Closed && phase != TradingPhase::Closed {
            self.insert_needed_day(DayAction::Open);
        }
        self.partition
            .apply_command(DayCommand::SetPhase { phase, ignores_clocks: false }, self.now);
        self.settle_partition()
    }

    fn end_day(&mut self) -> (u32, TradingPhase) {
        self.insert_needed_day(DayAction::End);
        self.partition.apply_command(DayCommand::EndOnRequest, self.now);
        self.settle_partition()
    }
}
