//! The paced upkeep of one archive: isolating damage, removing expired files, and scrubbing.

use std::time::Duration;

use lotus_journal::{Archive, Coverage};
use lotus_runtime::Time;

use super::ReplicaOptions;

/// The time between two removals of a file, and between attempts to isolate damage.
const CLEANUP_INTERVAL: Duration = Duration::from_millis(50);

/// One blocking step.
#[derive(Clone, Copy)]
pub(super) enum Step {
    CleanUp,
    Scrub { index: u64, max_bytes: usize },
}

pub(super) enum StepResult {
    CleanedUp { has_more: bool },
    Scrubbed { next_index: Option<u64> },
}

impl Step {
    pub fn run(self, archive: &Archive) -> lotus_journal::Result<StepResult> {
        let has_more = match self {
            Self::Scrub { index, max_bytes } => {
                return Ok(StepResult::Scrubbed { next_index: archive.scrub(index, max_bytes)? });
            }
            Self::CleanUp if archive.remove_expired_file()? => true,
            Self::CleanUp if archive.get_coverage().has_damage => match archive.isolate_damage() {
                Err(error) if !error.is_disk_full() => return Err(error),
                _ => true,
            },
            Self::CleanUp => false,
        };
        Ok(StepResult::CleanedUp { has_more })
    }
}

/// When the next steps are due.
pub(super) struct Maintenance {
    cleanup_time: Time,
    scrub_time: Time,
    scrub_index: u64,
    first_index: u64,
}

impl Maintenance {
    /// `random` spreads the scrubbing steps of different groups over time. It also selects the start
    /// of the first pass, up to `last_index`: a pass can take longer than the time between two
    /// restarts, and would then never reach the later entries.
    pub fn new(now: Time, options: &ReplicaOptions, last_index: u64, random: u64) -> Self {
        let phase = options.scrub_step_interval * (random % 256) as u32 / 256;
        let scrub_time = now + options.scrub_pause + phase;
        let scrub_index = 1 + random / 256 % last_index.max(1);
        Self { cleanup_time: Time::MAX, scrub_time, scrub_index, first_index: 1 }
    }

    pub fn handle_coverage(&mut self, now: Time, coverage: &Coverage) {
        let old_index = std::mem::replace(&mut self.first_index, coverage.first_index);
        if coverage.has_damage || coverage.first_index > old_index {
            self.cleanup_time = self.cleanup_time.min(now + CLEANUP_INTERVAL);
        }
    }

    pub fn get_deadline(&self) -> Time {
        self.cleanup_time.min(self.scrub_time)
    }

    pub fn take_due_step(&mut self, now: Time, options: &ReplicaOptions) -> Option<Step> {
        if now >= self.cleanup_time {
            self.cleanup_time = Time::MAX;
            return Some(Step::CleanUp);
        }
        let step = Step::Scrub { index: self.scrub_index, max_bytes: options.scrub_step_bytes };
        (now >= self.scrub_time).then_some(step)
    }

    pub fn handle_result(&mut self, now: Time, result: StepResult, options: &ReplicaOptions) {
        match result {
            StepResult::CleanedUp { has_more: true } => self.cleanup_time = now + CLEANUP_INTERVAL,
            StepResult::CleanedUp { has_more: false } => {}
            StepResult::Scrubbed { next_index: Some(index) } => {
                (self.scrub_index, self.scrub_time) = (index, now + options.scrub_step_interval);
            }
            StepResult::Scrubbed { next_index: None } => {
                (self.scrub_index, self.scrub_time) = (1, now + options.scrub_pause);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn starts_scrubbing_in_every_part_of_the_archive_over_many_restarts() {
        let options = ReplicaOptions::default();
        let get_first_decile = |restart: u64| {
            let random = restart.wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let mut maintenance = Maintenance::new(Time::ZERO, &options, 1000, random);
            match maintenance.take_due_step(maintenance.get_deadline(), &options) {
                Some(Step::Scrub { index, .. }) => (index - 1) / 100,
                _ => panic!("the first step does not scrub"),
            }
        };

        assert_eq!(BTreeSet::from_iter((0..200).map(get_first_decile)), (0..10).collect());
    }
}
