//! Shows operators an entry that holds its partition for long. Nothing can tell whether it will end,
//! so the replica keeps applying it (`journal/ledger-failures.md`).

use super::{Applier, Phase};
use crate::status::LongEntry;
use lotus_runtime::Time;
use std::time::Duration;

const MIN_DURATION: Duration = Duration::from_secs(1);

/// The entry that was partly applied at the last sample, and the times of its first and last samples.
#[derive(Default)]
pub(super) struct LongEntryTimer(Option<(u64, Time, Time)>);

impl LongEntryTimer {
    fn record_sample(&mut self, paused_index: Option<u64>, now: Time) {
        let previous = self.0.filter(|it| Some(it.0) == paused_index);
        self.0 = paused_index.map(|index| (index, previous.map_or(now, |it| it.1), now));
    }

    fn find_entry(&self, paused_index: Option<u64>) -> Option<LongEntry> {
        let (index, first_time, last_time) = self.0.filter(|it| Some(it.0) == paused_index)?;
        let duration = last_time - first_time;
        (duration >= MIN_DURATION).then_some(LongEntry { index, seconds: duration.as_secs() })
    }
}

impl Applier {
    fn find_paused_index(&self) -> Option<u64> {
        match &self.phase {
            Phase::Running(state) if state.ledger.is_paused() => {
                Some(state.ledger.applied_index + 1)
            }
            Phase::Rebuilding(job, _) => job.paused_index,
            _ => None,
        }
    }

    pub(super) fn sample_paused_entry(&mut self) {
        self.long_entry.record_sample(self.find_paused_index(), self.partition.system.get_time());
    }

    pub(crate) fn find_long_entry(&self) -> Option<LongEntry> {
        self.long_entry.find_entry(self.find_paused_index())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_only_one_entry_that_stays_unfinished() {
        let (mut timer, get_time) =
            (LongEntryTimer::default(), |it| Time::ZERO + MIN_DURATION * it);
        timer.record_sample(Some(6), get_time(0));
        timer.record_sample(Some(7), get_time(1));
        assert_eq!(timer.find_entry(Some(7)), None);

        timer.record_sample(Some(7), get_time(4));

        let actual = [Some(7), Some(8), None].map(|index| timer.find_entry(index));
        assert_eq!(actual, [Some(LongEntry { index: 7, seconds: 3 }), None, None]);
    }
}
