//! The hours of one business date, and the schedule that supplies them.

use jiff::civil::Date;
use lotus_types::{Timestamp, TradingPhase};
use serde::{Deserialize, Serialize};
use std::fmt;

/// A section of a day's hours, in order of time. The order is part of the journal format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Stage {
    /// The market is closed, and the hours have not started.
    #[default]
    BeforeStart,
    /// [`TradingPhase::PreOpen`].
    PreOpen,
    /// [`TradingPhase::OpeningAuction`].
    OpeningAuction,
    /// [`TradingPhase::Continuous`].
    Continuous,
    /// [`TradingPhase::ClosingAuction`].
    ClosingAuction,
    /// The market is closed, and the day has not ended.
    AfterClose,
}

impl Stage {
    /// Returns the market phase during the stage.
    pub fn get_phase(self) -> TradingPhase {
        match self {
            Self::BeforeStart | Self::AfterClose => TradingPhase::Closed,
            Self::PreOpen => TradingPhase::PreOpen,
            Self::OpeningAuction => TradingPhase::OpeningAuction,
            Self::Continuous => TradingPhase::Continuous,
            Self::ClosingAuction => TradingPhase::ClosingAuction,
        }
    }
}

/// The UTC times of one day, which can span midnight. The default has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TradingHours {
    /// For each market segment, the start of each stage, in order. All instruments are in the first.
    pub segments: Vec<Vec<(Timestamp, Stage)>>,
    /// When the day ends, in all segments.
    pub end_time: Option<Timestamp>,
}

impl TradingHours {
    pub(crate) fn get_stages(&self) -> &[(Timestamp, Stage)] {
        self.segments.first().map_or(&[], Vec::as_slice)
    }

    /// Returns the time of the first transition.
    pub fn get_start_time(&self) -> Option<Timestamp> {
        self.get_stages().first().map(|&(time, _)| time)
    }

    pub(crate) fn find_stage(&self, time: Timestamp) -> Stage {
        let latest = self.get_stages().iter().rfind(|&&(start_time, _)| start_time <= time);
        latest.map_or(Stage::BeforeStart, |&(_, stage)| stage)
    }

    pub(crate) fn has_started(&self, time: Timestamp) -> bool {
        self.get_start_time().is_some_and(|start_time| start_time <= time)
    }

    pub(crate) fn has_ended(&self, time: Timestamp) -> bool {
        self.end_time.is_some_and(|end_time| end_time <= time)
    }
}

/// When the market trades. It reads no clock and does no I/O. Calendars with equal `Debug` output
/// must have equal days.
pub trait TradingCalendar: fmt::Debug + Send + Sync {
    /// Returns the local date at `time`.
    fn get_date(&self, time: Timestamp) -> Date;

    /// Returns the first business date from `first_date` on, and its hours. They must end before
    /// the second midnight after that date's start, and before the next hours start.
    fn find_day(&self, first_date: Date) -> Option<(Date, TradingHours)>;
}

/// Iterates over the days that have not ended at `time` and are later than `previous_date`.
pub(crate) fn iterate_days(
    calendar: &dyn TradingCalendar,
    time: Timestamp,
    previous_date: Option<Date>,
) -> impl Iterator<Item = (Date, TradingHours)> {
    let mut next_date = (calendar.get_date(time).yesterday().ok())
        .max(previous_date.and_then(|date| date.tomorrow().ok()));
    std::iter::from_fn(move || {
        calendar.find_day(next_date?).inspect(|(date, _)| next_date = date.tomorrow().ok())
    })
    .filter(move |(_, hours)| !hours.has_ended(time))
}
