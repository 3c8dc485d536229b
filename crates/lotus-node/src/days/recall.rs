//! The changes for which every partition must give back its days.

use super::Days;
use crate::PrepareError;
use lotus_access::{ReferenceChange, ReferenceRecord};
use lotus_days::{
    DayAction, DayPosition, DayRegister, Recall, RecallPurpose, ScheduleStart, WaitCause,
};
use lotus_placement::RecordWrite;
use lotus_transport::{CONTROL_GROUP, GroupId};

/// The record of a partition's last answer: the recall's id and its [`DayPosition`].
pub(super) fn format_answer_key(partition: u16) -> String {
    format!("trading-days/answer/{partition}")
}

impl Days {
    fn iterate_partitions(&self) -> impl Iterator<Item = u16> {
        0..self.peers.get_placement().get_group_count() as u16
    }

    pub(super) fn find_answer(&self, partition: u16, recall: Recall) -> Option<DayPosition> {
        let (id, position): (u64, _) = self.read_value(&format_answer_key(partition))?;
        (id == recall.id).then_some(position)
    }

    /// Returns the venue's position once every partition has answered the recall for `purpose`, and
    /// otherwise what it waits for. It starts that recall if there is none.
    pub(super) fn poll_recall(
        &self,
        register: &DayRegister,
        purpose: RecallPurpose,
    ) -> Result<DayPosition, String> {
        let Some(recall) = register.recall else {
            // No partition can open during a recall, so one that cannot complete is not started.
            let has_no_leader = |&id: &u16| self.peers.get_leader(GroupId(id)).is_none();
            let missing = Vec::from_iter(self.iterate_partitions().filter(has_no_leader));
            if !missing.is_empty() {
                return Err(format!(
                    "every partition must give back its next trading days, but partitions \
                     {missing:?} have no leader"
                ));
            } else if self.peers.get_leader(CONTROL_GROUP).is_none() {
                return Err(
                    "the control group, which issues the trading days, has no leader".into()
                );
            }
            // The compare-and-set makes this version higher than the id of any earlier recall.
            let recall = Some(Recall { id: self.reference.get_version(), purpose });
            self.submit_register(&DayRegister { recall, ..register.clone() });
            return Err("the partitions have yet to give back their next trading days".into());
        };
        if recall.purpose != purpose {
            return Err("another change of the trading days is in progress".into());
        }
        let (mut positions, mut missing) = (Vec::new(), Vec::new());
        for id in self.iterate_partitions() {
            self.find_answer(id, recall).map_or_else(|| missing.push(id), |it| positions.push(it));
        }
        match missing.is_empty() {
            true => Ok(DayPosition::merge_positions(positions)),
            false => {
                Err(format!("partitions {missing:?} have not given back their next trading days"))
            }
        }
    }

    /// Returns the write of the register that must commit together with `change`, if that has a new
    /// schedule or starts the current one now.
    pub fn prepare_change(
        &self,
        command_id: u64,
        change: &ReferenceChange,
    ) -> Result<Option<RecordWrite>, PrepareError> {
        let (settings, start) = match change {
            ReferenceChange::ReplaceSettings { settings, schedule_start, .. } => {
                (settings, *schedule_start)
            }
            ReferenceChange::Import(ReferenceRecord::Settings(settings)) => (settings, None),
            _ => return Ok(None),
        };
        let calendar = self.parse_calendar(settings);
        let is_unchanged = format!("{calendar:?}") == format!("{:?}", self.find_calendar());
        if is_unchanged && (calendar.is_none() || start != Some(ScheduleStart::Now)) {
            return Ok(None);
        }
        let (mut register, calendar) = (self.read_register(), calendar.as_deref());
        if register.plan.is_none() {
            self.poll_recall(&register, RecallPurpose::FirstDays).map_err(PrepareError::Waiting)?;
            return Err(PrepareError::Waiting(WaitCause::NotIssued.to_string()));
        }
        // Undated days need no clock.
        let now = (self.find_time().or(calendar.is_none().then(Default::default)))
            .ok_or_else(|| PrepareError::Waiting(WaitCause::ClocksDisagree.to_string()))?;
        if !calendar.is_some_and(|calendar| register.change_hours(calendar, now, start)) {
            let position = self.poll_recall(&register, RecallPurpose::Command(command_id));
            let position = position.map_err(PrepareError::Waiting)?;
            if let Err(error) = register.change_schedule(&position, calendar, now, start) {
                self.submit_register(&DayRegister { recall: None, ..register });
                return Err(PrepareError::Rejected(error.to_string()));
            }
        }
        Ok(Some(self.prepare_register(&register)))
    }

    /// Starts the recall that makes day `number` an extra day, if it still needs that.
    pub fn request_extra_day(&self, number: u32, action: DayAction) {
        let register = self.read_register();
        if self.is_reference_current()
            && let (Some(plan), Some(calendar), Some(now)) =
                (&register.plan, self.find_calendar(), self.find_time())
            && plan.needs_extra_day((number, action), &*calendar, now)
        {
            // The control group's leader completes it.
            let _ = self.poll_recall(&register, RecallPurpose::ExtraDay(number, action));
        }
    }
}
