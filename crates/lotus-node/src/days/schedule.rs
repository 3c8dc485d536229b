//! An operator's change of the schedule. The command repeats its request, and each repetition takes
//! the next step: a recall that holds nothing, one with a hold time, and the commit.

use super::Days;
use crate::PrepareError::{self, Rejected, Waiting};
use lotus_access::{ReferenceChange, ReferenceRecord};
use lotus_days::{DayPlan, DayRegister, RecallPurpose, ScheduleStart, TradingCalendar, WaitCause};
use lotus_placement::RecordWrite;
use lotus_types::Timestamp;

/// The first cluster version with [`RecallPurpose::Schedule`].
const HOLD_VERSION: u16 = 5;
const TRANSITION_DUE: &str = "a transition of the old schedule is due, and precedes the change";
const OMISSION_ADVICE: &str = ". To change the hours although partitions do not answer, name them \
    in --without-partitions; one that is only cut off then closes and expires its day orders at the \
    old times";
const OMISSION_REFUSAL: &str =
    ". --without-partitions does not apply, because the change affects more than the hours";

struct ScheduleChange<'a> {
    command_id: u64,
    calendar: Option<&'a dyn TradingCalendar>,
    start: Option<ScheduleStart>,
    omitted_partitions: &'a [u16],
}

impl Days {
    /// Returns the write of the register that must commit together with `change`, if that has a new
    /// schedule or starts the current one now.
    pub fn prepare_change(
        &self,
        command_id: u64,
        change: &ReferenceChange,
    ) -> Result<Option<RecordWrite>, PrepareError> {
        let (settings, start, omitted_partitions) = match change {
            ReferenceChange::ReplaceSettings {
                settings,
                schedule_start,
                omitted_partitions,
                ..
            } => (settings, *schedule_start, &omitted_partitions[..]),
            ReferenceChange::Import(ReferenceRecord::Settings(settings)) => {
                (settings, None, &[][..])
            }
            _ => return Ok(None),
        };
        let calendar = self.parse_calendar(settings);
        let is_unchanged = format!("{calendar:?}") == format!("{:?}", self.find_calendar());
        if is_unchanged && (calendar.is_none() || start != Some(ScheduleStart::Now)) {
            return Ok(None);
        }
        let (register, calendar) = (self.read_register(), calendar.as_deref());
        let Some(plan) = &register.plan else {
            self.poll_recall(&register, RecallPurpose::FirstDays, &[]).map_err(Waiting)?;
            return Err(Waiting(WaitCause::NotIssued.to_string()));
        };
        // Undated days need no clock.
        let now = (self.find_time().or(calendar.is_none().then(Default::default)))
            .ok_or_else(|| Waiting(WaitCause::ClocksDisagree.to_string()))?;
        let change = ScheduleChange { command_id, calendar, start, omitted_partitions };
        Ok(Some(self.prepare_register(&self.poll_change(&change, (&register, plan), now)?)))
    }

    /// Returns the register to commit, once no partition can act on `plan` where the new one differs.
    fn poll_change(
        &self,
        &ScheduleChange { command_id, calendar, start, omitted_partitions }: &ScheduleChange,
        (register, plan): (&DayRegister, &DayPlan),
        now: Timestamp,
    ) -> Result<DayRegister, PrepareError> {
        let mut new_register = DayRegister { recall: None, ..register.clone() };
        let keeps_dates = calendar.is_some_and(|it| new_register.change_hours(it, now, start));
        let find_difference =
            |new: &DayRegister| plan.find_first_difference(new.plan.as_ref()?, now);
        let needs_answers = find_difference(&new_register).is_some()
            && self.iterate_partitions(omitted_partitions).next().is_some();
        if keeps_dates && register.recall.is_none() && !needs_answers {
            return Ok(new_register);
        }
        let create_purpose = |hold_time| RecallPurpose::Schedule { command_id, hold_time };
        let purpose = match register.recall.map(|recall| recall.purpose) {
            Some(RecallPurpose::Command(id)) if id == command_id => RecallPurpose::Command(id),
            Some(RecallPurpose::Schedule { command_id: id, hold_time }) if id == command_id => {
                if hold_time.is_some_and(|time| plan.has_contested_transition(time, now)) {
                    self.start_recall(register, create_purpose(None));
                    return Err(Waiting(TRANSITION_DUE.into()));
                }
                create_purpose(hold_time)
            }
            _ if self.peers.get_cluster_version() < HOLD_VERSION => {
                RecallPurpose::Command(command_id)
            }
            _ => create_purpose(None),
        };
        let (omitted_partitions, advice) = match (keeps_dates, omitted_partitions) {
            (true, _) => (omitted_partitions, OMISSION_ADVICE),
            (false, []) => (omitted_partitions, ""),
            (false, _) => (&[][..], OMISSION_REFUSAL),
        };
        let position = self.poll_recall(register, purpose, omitted_partitions);
        let position = position.map_err(|cause| Waiting(cause + advice))?;
        if !keeps_dates
            && let Err(error) = new_register.change_schedule(&position, calendar, now, start)
        {
            self.submit_register(&new_register);
            return Err(Rejected(error.to_string()));
        }
        match (purpose, find_difference(&new_register)) {
            (RecallPurpose::Schedule { hold_time, .. }, Some(time))
                if hold_time.is_none_or(|hold_time| time < hold_time) =>
            {
                Err(Waiting(match plan.has_contested_transition(time, now) {
                    true => TRANSITION_DUE.into(),
                    false => self.start_recall(register, create_purpose(Some(time))),
                }))
            }
            _ => Ok(new_register),
        }
    }
}
