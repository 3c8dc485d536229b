//! Measures the free space of the store's disk, so that the node can act before it is full.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use lotus_runtime::{
    Class, Context, ExitReason, Job, JobQueue, Outcome, Process, ProcessOptions, Restart,
    Supervisor, Time,
};
use serde::{Deserialize, Serialize};

use crate::directory::Directory;
use crate::{Result, StoreOptions};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// How much space a disk has left, from most to least.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskLevel {
    /// At least `disk_warning_size`.
    #[default]
    Normal,
    /// Less than `disk_warning_size`: an operator should act.
    Low,
    /// Less than `disk_reserve_size`: only essential writes should continue.
    Critical,
    /// Less than a quarter of `disk_reserve_size`: the node should store nothing more.
    Full,
}

/// The latest measurement of a store's disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskStatus {
    /// What the available space means for the node.
    pub level: DiskLevel,
    /// `None` until it has been measured.
    pub available_bytes: Option<u64>,
    /// Whether [`release_reserve`](crate::Journal::release_reserve) was called since the disk
    /// became [`Full`](DiskLevel::Full).
    #[serde(default)]
    pub is_reserve_released: bool,
}

/// A level ends an eighth above its threshold, so that it does not oscillate.
fn compute_level(available_bytes: u64, old_level: DiskLevel, options: &StoreOptions) -> DiskLevel {
    let thresholds = [
        (DiskLevel::Full, options.disk_reserve_size / 4),
        (DiskLevel::Critical, options.disk_reserve_size),
        (DiskLevel::Low, options.disk_warning_size),
    ];
    let is_reached = |&(level, size): &(DiskLevel, u64)| {
        available_bytes < size.saturating_add(if old_level >= level { size / 8 } else { 0 })
    };
    thresholds.into_iter().find(is_reached).map_or(DiskLevel::Normal, |(level, _)| level)
}

/// What every shard of a node knows about its disk. Reading a normal level takes no lock.
pub(crate) struct SharedDisk {
    is_normal: AtomicBool,
    is_awaiting_checkpoints: AtomicBool,
    /// With the time until which the reserve is leased.
    status: Mutex<(DiskStatus, Time)>,
    reserve_size: u64,
}

impl SharedDisk {
    pub fn new(options: &StoreOptions) -> Self {
        Self {
            is_normal: true.into(),
            is_awaiting_checkpoints: false.into(),
            status: Mutex::new((DiskStatus::default(), Time::ZERO)),
            reserve_size: options.disk_reserve_size,
        }
    }

    fn lock_status(&self) -> MutexGuard<'_, (DiskStatus, Time)> {
        self.status.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn get_status(&self) -> DiskStatus {
        self.lock_status().0
    }

    /// Returns the level, or `Critical` for a full disk while its released reserve lasts.
    pub fn get_admission_level(&self, now: Time) -> DiskLevel {
        if self.is_normal.load(Ordering::Relaxed) {
            return DiskLevel::Normal;
        }
        let (DiskStatus { level, available_bytes, is_reserve_released }, lease_end) =
            *self.lock_status();
        let has_reserve = (is_reserve_released || now < lease_end)
            && available_bytes >= Some(self.reserve_size / 8);
        if has_reserve { level.min(DiskLevel::Critical) } else { level }
    }

    pub fn has_spare_space(&self, factor: u64) -> bool {
        let min_byte_count = self.reserve_size.saturating_mul(factor);
        self.get_status().available_bytes.is_none_or(|count| count >= min_byte_count)
    }

    pub fn release_reserve(&self) {
        let (status, _) = &mut *self.lock_status();
        status.is_reserve_released = status.level == DiskLevel::Full;
    }

    pub fn lease_reserve(&self, end_time: Time) {
        self.lock_status().1 = end_time;
    }

    pub fn is_awaiting_checkpoints(&self) -> bool {
        self.is_awaiting_checkpoints.load(Ordering::Relaxed)
    }

    pub fn set_awaiting_checkpoints(&self, is_awaiting: bool) {
        // A store would take the cache line from every reader.
        if self.is_awaiting_checkpoints() != is_awaiting {
            self.is_awaiting_checkpoints.store(is_awaiting, Ordering::Relaxed);
        }
    }
}

pub(crate) struct DiskMonitor {
    directory: Directory,
    options: StoreOptions,
    disk: Arc<SharedDisk>,
    job: Option<Job<Result<u64>>>,
}

impl DiskMonitor {
    /// Starts the process, named `disk-monitor`, which maintains the status of `disk`.
    pub fn start(
        supervisor: &Supervisor,
        directory: Directory,
        options: StoreOptions,
        disk: Arc<SharedDisk>,
    ) {
        let process_options = ProcessOptions::with_class(Class::Control);
        let address = supervisor.get_system().create_address("disk-monitor", process_options);
        supervisor.start_child(&address, Restart::Permanent, move || Self {
            directory: directory.clone(),
            options,
            disk: disk.clone(),
            job: None,
        });
    }

    fn update_status(&self, available_bytes: u64) {
        let mut guard = self.disk.lock_status();
        let DiskStatus { level: old_level, is_reserve_released, .. } = guard.0;
        let level = compute_level(available_bytes, old_level, &self.options);
        guard.0 = DiskStatus {
            level,
            available_bytes: Some(available_bytes),
            is_reserve_released: is_reserve_released && level == DiskLevel::Full,
        };
        drop(guard);
        self.disk.is_normal.store(level == DiskLevel::Normal, Ordering::Relaxed);
        let directory = self.directory.path.display();
        if level > old_level {
            tracing::error!(%directory, available_bytes, ?level, "the disk is filling up");
        } else if level < old_level {
            tracing::info!(%directory, available_bytes, ?level, "disk space has returned");
        }
    }
}

impl Process for DiskMonitor {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        self.handle_timer(context)
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        let directory = self.directory.clone();
        let measure = move || directory.read_available_bytes();
        self.job =
            Some(context.get_system().spawn_job(JobQueue::Bulk, context.get_waker(), measure));
        Ok(())
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        if let Some(result) = self.job.as_ref().and_then(Job::try_take) {
            self.update_status(
                result.map_err(ExitReason::from_error)?.map_err(ExitReason::from_error)?,
            );
            context.set_timer(context.get_time() + POLL_INTERVAL);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::DiskLevel::*;
    use super::*;

    #[test]
    fn enters_a_level_below_its_threshold_and_leaves_it_an_eighth_above() {
        let options =
            StoreOptions { disk_warning_size: 8000, disk_reserve_size: 800, ..Default::default() };
        let mut level = Normal;
        for (available_bytes, expected) in [
            (8000, Normal),
            (7999, Low),
            (799, Critical),
            (199, Full),
            (224, Full),
            (899, Critical),
            (900, Low),
            (9000, Normal),
        ] {
            level = compute_level(available_bytes, level, &options);
            assert_eq!(level, expected, "available_bytes {available_bytes}");
        }
    }
}
