//! Trading days, without I/O (`journal/issued-trading-days.md`).
//!
//! The control group stores one [`DayRegister`], whose [`DayPlan`] gives each day number a business
//! date and hours. Each partition copies it into its log, and its [`DayProgress`] follows that copy.
//!
//! **Invariant: all partitions that start the hours of a day number do so under the same date.**
//!
//! 1. A partition opens only a day of its plan, ends every number once and in order, and never
//!    reopens one.
//! 2. Appending days, or changing the hours of a date, keeps every number's date.
//! 3. Any other change needs a [`Recall`]. A partition that has logged it neither starts nor ends a
//!    day that is not [bound](DayPosition::is_bound) yet, and reports its [`DayPosition`].
//! 4. The change commits only with the reports of all partitions for that recall, and keeps the
//!    date of every bound day. That commit, or an abort, ends the recall.
//!
//! A new schedule has a stricter invariant: **no partition that has answered its recall follows the
//! old one where the two differ.** Its recall, [`RecallPurpose::Schedule`], replaces the limit of rule 3
//! by a time. The partition follows its plan until then, and afterwards waits for the decision. The
//! change commits only if the plans [agree](DayPlan::find_first_difference) before that time.

mod calendar;
mod difference;
mod plan;
mod progress;
mod register;
#[cfg(test)]
mod tests;

pub use calendar::{Stage, TradingCalendar, TradingHours};
pub use jiff::civil::Date;
pub use plan::{DayAction, DayPlan, DayRecord, ScheduledTransition};
pub use progress::{ClosedDay, DayCommand, DayProgress, DayStep, MarketState, WaitCause};
pub use register::{
    DayEnd, DayPosition, DayRegister, Recall, RecallPurpose, RegisterVersion, ScheduleError,
    ScheduleStart,
};
