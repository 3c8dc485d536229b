//! From when a partition that has missed a new plan would differ from one that has it.

use crate::{DayPlan, DayRecord, Stage};
use lotus_types::Timestamp;

/// Partitions can make one transition this far before or after the time that another node reads.
const CLOCK_TOLERANCE_NS: u64 = 1_000_000_000;

impl DayPlan {
    /// Iterates over the transitions of `day`. The end has no stage.
    fn iterate_transitions<'a>(
        &self,
        day: &'a DayRecord,
    ) -> impl Iterator<Item = (Timestamp, Option<Stage>)> + use<'a> {
        let stages = day.hours.get_stages().iter().map(|&(time, stage)| (time, Some(stage)));
        stages.chain(self.find_end_time(day.number).map(|time| (time, None)))
    }

    fn iterate_transition_times(&self) -> impl Iterator<Item = Timestamp> {
        self.days.iter().flat_map(|day| self.iterate_transitions(day)).map(|(time, _)| time)
    }

    fn find_next_transition_time(&self, now: Timestamp) -> Option<Timestamp> {
        self.iterate_transition_times().filter(|&time| time > now).min()
    }

    /// Returns the first time at which it matters whether `new_plan` has replaced this plan at `now`.
    /// It is never after the first transition of a day whose date changes.
    pub fn find_first_difference(&self, new_plan: &Self, now: Timestamp) -> Option<Timestamp> {
        let Some(first_day) = new_plan.days.first() else {
            return self.find_next_transition_time(now);
        };
        if self.days.is_empty() {
            return match first_day.hours.find_stage(now) {
                Stage::Continuous => new_plan.find_next_transition_time(now),
                _ => Some(now),
            };
        }
        let days = self.days.iter().filter(|day| day.number >= first_day.number);
        days.filter_map(|day| self.find_day_difference(day, new_plan, now)).min()
    }

    fn find_day_difference(
        &self,
        day: &DayRecord,
        new_plan: &Self,
        now: Timestamp,
    ) -> Option<Timestamp> {
        let (number, old_transitions) = (day.number, Vec::from_iter(self.iterate_transitions(day)));
        let new_day = new_plan.find_day(number);
        let new_transitions =
            Vec::from_iter(new_day.into_iter().flat_map(|day| new_plan.iterate_transitions(day)));
        let Some(new_day) = new_day.filter(|it| (it.date, it.is_extra) == (day.date, day.is_extra))
        else {
            let new_times = new_transitions.iter().map(|&(time, _)| time.max(now));
            return old_transitions.iter().map(|&(time, _)| time).chain(new_times).min();
        };
        // A stage that moves from the past into the future changes nothing at once.
        if (new_plan.has_ended(number, now), new_day.hours.find_stage(now))
            > (self.has_ended(number, now), day.hours.find_stage(now))
        {
            return Some(now);
        }
        (old_transitions.iter().chain(&new_transitions))
            .filter(|it| !old_transitions.contains(it) || !new_transitions.contains(it))
            .map(|&(time, _)| time)
            .filter(|&time| time > now)
            .min()
    }

    /// Returns whether, at `now`, one partition may have made a transition that a recall with
    /// `hold_time` withholds from another, which has logged that recall earlier.
    pub fn has_contested_transition(&self, hold_time: Timestamp, now: Timestamp) -> bool {
        let end_time = now.0.saturating_add(CLOCK_TOLERANCE_NS);
        let range = hold_time.0.saturating_sub(CLOCK_TOLERANCE_NS)..=end_time;
        hold_time.0 <= end_time && self.iterate_transition_times().any(|it| range.contains(&it.0))
    }
}
