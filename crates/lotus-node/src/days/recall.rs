//! The changes for which every partition must give back its days.

use super::Days;
use lotus_days::{DayAction, DayPosition, DayRegister, Recall, RecallPurpose};
use lotus_transport::{CONTROL_GROUP, GroupId};

/// The record of a partition's last answer: the recall's id and its [`DayPosition`].
pub(super) fn format_answer_key(partition: u16) -> String {
    format!("trading-days/answer/{partition}")
}

impl Days {
    pub(super) fn iterate_partitions(&self, omitted_ids: &[u16]) -> impl Iterator<Item = u16> {
        let ids = 0..self.peers.get_placement().get_group_count() as u16;
        ids.filter(|id| !omitted_ids.contains(id))
    }

    /// Returns whether `recall` keeps the partitions from trading, although all that have a leader
    /// have answered it.
    pub(super) fn is_holding_for_command(&self, recall: Recall) -> bool {
        let RecallPurpose::Schedule { hold_time: Some(hold_time), .. } = recall.purpose else {
            return false;
        };
        self.find_time().is_some_and(|now| now >= hold_time)
            && self.iterate_partitions(&[]).all(|id| {
                self.peers.get_leader(GroupId(id)).is_none()
                    || self.find_answer(id, recall).is_some()
            })
    }

    /// Submits a recall for `purpose`, which replaces any that `register` has.
    pub(super) fn start_recall(&self, register: &DayRegister, purpose: RecallPurpose) -> String {
        // The compare-and-set makes this version higher than the id of any earlier recall.
        let recall = Some(Recall { id: self.reference.get_version(), purpose });
        self.submit_register(&DayRegister { recall, ..register.clone() });
        "the partitions have yet to give back their next trading days".into()
    }

    pub(super) fn find_answer(&self, partition: u16, recall: Recall) -> Option<DayPosition> {
        let (id, position): (u64, _) = self.read_value(&format_answer_key(partition))?;
        (id == recall.id).then_some(position)
    }

    /// Returns the venue's position once all but `omitted_partitions` have answered the recall for
    /// `purpose`, and otherwise what it waits for. It starts that recall if there is none.
    pub(super) fn poll_recall(
        &self,
        register: &DayRegister,
        purpose: RecallPurpose,
        omitted_partitions: &[u16],
    ) -> Result<DayPosition, String> {
        let partitions = self.iterate_partitions(omitted_partitions);
        let Some(recall) = register.recall else {
            // No partition can open during a recall, so one that cannot complete is not started.
            let has_no_leader = |&id: &u16| self.peers.get_leader(GroupId(id)).is_none();
            let missing = Vec::from_iter(partitions.filter(has_no_leader));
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
            return Err(self.start_recall(register, purpose));
        };
        if recall.purpose != purpose {
            return Err("another change of the trading days is in progress".into());
        }
        let (mut positions, mut missing) = (Vec::new(), Vec::new());
        for id in partitions {
            self.find_answer(id, recall).map_or_else(|| missing.push(id), |it| positions.push(it));
        }
        match missing.is_empty() {
            true => Ok(DayPosition::merge_positions(positions)),
            false => {
                Err(format!("partitions {missing:?} have not given back their next trading days"))
            }
        }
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
            let _ = self.poll_recall(&register, RecallPurpose::ExtraDay(number, action), &[]);
        }
    }
}
