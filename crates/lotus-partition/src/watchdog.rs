//! Finds a thread that never returns from a step of a ledger (`journal/ledger-failures.md`).
//!
//! Nothing can interrupt that thread, so the process must start again, without that partition. The
//! limit is on the thread's CPU time, which a pause or a busy machine does not advance.

use lotus_types::PartitionId;
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

/// The unit of the times in `/proc`.
const CLOCK_TICK: Duration = Duration::from_millis(10);

static THREADS: Mutex<Vec<Weak<ThreadActivity>>> = Mutex::new(Vec::new());
static EARLIER_STALLS: Mutex<Vec<LedgerStall>> = Mutex::new(Vec::new());

thread_local! {
    static ACTIVITY: Arc<ThreadActivity> = register_thread();
}

fn lock_list<T>(list: &Mutex<Vec<T>>) -> MutexGuard<'_, Vec<T>> {
    list.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Only its thread writes it.
#[derive(Default)]
struct ThreadActivity {
    /// The thread's directory in `/proc`.
    task_path: PathBuf,
    step_count: AtomicU64,
    partition: AtomicU64,
    /// The first entry of the current slice, or 0 outside a ledger.
    entry_index: AtomicU64,
}

fn register_thread() -> Arc<ThreadActivity> {
    let task_path = std::fs::canonicalize("/proc/thread-self").unwrap_or_default();
    let (activity, mut threads) =
        (Arc::new(ThreadActivity { task_path, ..Default::default() }), lock_list(&THREADS));
    threads.retain(|thread| thread.strong_count() > 0);
    threads.push(Arc::downgrade(&activity));
    activity
}

/// Returns the user time of the thread at `task_path`.
fn read_cpu_time(task_path: &Path) -> Option<Duration> {
    let text = std::fs::read_to_string(task_path.join("stat")).ok()?;
    // `utime` is field 14, and the name, which is field 2, can contain spaces.
    let tick_count: u32 = text.rsplit_once(')')?.1.split_whitespace().nth(11)?.parse().ok()?;
    Some(CLOCK_TICK * tick_count)
}

/// Exists while its thread is inside a ledger.
pub(crate) struct ApplyGuard(());

impl ApplyGuard {
    #[inline]
    pub fn new(partition: PartitionId, entry_index: u64) -> Self {
        let guard = Self(());
        guard.count_step();
        ACTIVITY.with(|activity| {
            activity.partition.store(partition.0.into(), Relaxed);
            activity.entry_index.store(entry_index, Relaxed);
        });
        guard
    }

    #[inline]
    pub fn count_step(&self) {
        ACTIVITY.with(|it| it.step_count.store(it.step_count.load(Relaxed) + 1, Relaxed));
    }
}

impl Drop for ApplyGuard {
    #[inline]
    fn drop(&mut self) {
        ACTIVITY.with(|activity| activity.entry_index.store(0, Relaxed));
    }
}

/// A step of a ledger that has not returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerStall {
    /// The partition of the ledger.
    pub partition: PartitionId,
    /// The step belongs to this entry, or to a later one of its slice.
    pub entry_index: u64,
}

pub(crate) fn find_earlier_stall(partition: PartitionId) -> Option<LedgerStall> {
    lock_list(&EARLIER_STALLS).iter().copied().find(|stall| stall.partition == partition)
}

/// Observes the ledgers of all threads of the process.
pub struct LedgerWatchdog {
    max_step_time: Duration,
    /// The threads that were inside a ledger, each with its step and its CPU time when that was first seen.
    observations: Vec<(Arc<ThreadActivity>, u64, Duration)>,
}

impl LedgerWatchdog {
    /// The partitions of `earlier_stalls` apply nothing in this process, if they start afterwards.
    pub fn new(max_step_time: Duration, earlier_stalls: &[LedgerStall]) -> Self {
        lock_list(&EARLIER_STALLS).extend(earlier_stalls);
        Self { max_step_time, observations: Vec::new() }
    }

    /// Returns a step that has used `max_step_time` since an earlier call. Blocks.
    pub fn find_stall(&mut self) -> Option<LedgerStall> {
        let previous = std::mem::take(&mut self.observations);
        let threads = Vec::from_iter(lock_list(&THREADS).iter().filter_map(Weak::upgrade));
        threads.into_iter().find_map(|thread| {
            let entry_index = Some(thread.entry_index.load(Relaxed)).filter(|&index| index > 0)?;
            let partition = PartitionId(thread.partition.load(Relaxed) as u16);
            let (time, step) = (read_cpu_time(&thread.task_path)?, thread.step_count.load(Relaxed));
            let same_step = previous.iter().find(|it| Arc::ptr_eq(&it.0, &thread) && it.1 == step);
            let start_time = same_step.map_or(time, |it| it.2);
            self.observations.push((thread, step, start_time));
            (time >= start_time + self.max_step_time)
                .then_some(LedgerStall { partition, entry_index })
        })
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    const STALL: LedgerStall = LedgerStall { partition: PartitionId(999), entry_index: 7 };
    const MAX_STEP_TIME: Duration = Duration::from_millis(200);

    /// Runs `iterate` inside a ledger until a stall is found or twice the limit has been used.
    fn find_own_stall(iterate: impl Fn(&ApplyGuard)) -> Option<LedgerStall> {
        let mut watchdog = LedgerWatchdog::new(MAX_STEP_TIME, &[]);
        let guard = ApplyGuard::new(STALL.partition, STALL.entry_index);
        let get_time = || read_cpu_time("/proc/thread-self".as_ref()).unwrap();
        let end_time = get_time() + 2 * MAX_STEP_TIME;
        std::iter::from_fn(|| (get_time() < end_time).then(|| iterate(&guard))).find_map(|()| {
            (0..100_000).for_each(|value| _ = std::hint::black_box(value));
            watchdog.find_stall().filter(|stall| stall.partition == STALL.partition)
        })
    }

    #[test]
    fn finds_an_endless_step_but_no_long_sequence_of_steps() {
        assert_eq!(find_own_stall(|_| {}), Some(STALL));
        assert_eq!(find_own_stall(ApplyGuard::count_step), None);
    }
}
