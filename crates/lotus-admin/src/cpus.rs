//! Gives the busy processes of one host a CPU each.
//!
//! Left to the kernel, processes that wake together share a CPU for several scheduler ticks, which
//! is longer than the order deadline.

use anyhow::Result;
#[cfg(target_os = "linux")]
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::os::unix::net::UnixDatagram;

/// CPUs that no other reservation on this host has. Dropping it releases them.
pub struct CpuReservation {
    cpus: Vec<usize>,
    _locks: Vec<UnixDatagram>,
}

impl CpuReservation {
    /// Returns the reserved CPUs.
    pub fn get_cpus(&self) -> &[usize] {
        &self.cpus
    }

    /// Moves the CPUs from `index` on into a reservation of their own.
    pub fn split_off(&mut self, index: usize) -> Self {
        Self { cpus: self.cpus.split_off(index), _locks: self._locks.split_off(index) }
    }
}

/// A pinned thread cannot escape another process, and can then wait 100 ms for its CPU. Other
/// processes keep away only while they find idle CPUs.
#[cfg(target_os = "linux")]
const MIN_IDLE_SHARE: f64 = 0.75;
/// Measurements of the idle share. An earlier run's files and sockets take seconds to disappear.
#[cfg(target_os = "linux")]
const MAX_IDLE_ATTEMPT_COUNT: usize = 30;

/// Returns the share of the host's CPU time that is idle during the next 100 ms.
#[cfg(target_os = "linux")]
fn measure_idle_share() -> Option<f64> {
    // The first line of /proc/stat: user, nice, system, idle, iowait, irq, softirq and steal.
    let read_ticks = || {
        let text = std::fs::read_to_string("/proc/stat").ok()?;
        let fields = text.split_whitespace().skip(1).take(8);
        let ticks: Vec<f64> = fields.map(|field| field.parse().ok()).collect::<Option<_>>()?;
        Some((ticks.get(3)? + ticks.get(4)?, ticks.iter().sum::<f64>()))
    };
    let (idle_before, total_before) = read_ticks()?;
    std::thread::sleep(std::time::Duration::from_millis(100));
    let (idle, total) = read_ticks()?;
    Some((idle - idle_before) / (total - total_before).max(1.0))
}

/// Reserves `count` of this process's CPUs, or says why it cannot. The last two stay unreserved, for
/// disk interrupts and background threads.
#[cfg(target_os = "linux")]
pub fn reserve_cpus(count: usize) -> Result<CpuReservation> {
    let allowed = sched_getaffinity(None)?;
    // A container's quota can be far below the size of its affinity mask.
    let usable_count = std::thread::available_parallelism()?.get().saturating_sub(2);
    let lock_cpu = |cpu| Some((cpu, UnixDatagram::bind_addr(&create_lock_name(cpu)).ok()?));
    let candidates = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).take(usable_count);
    let (cpus, _locks): (Vec<_>, _) = candidates.filter_map(lock_cpu).take(count).unzip();
    anyhow::ensure!(cpus.len() == count, "they need {count} CPUs, but {} are free", cpus.len());
    let mut idle_shares = (0..MAX_IDLE_ATTEMPT_COUNT).map_while(|_| measure_idle_share());
    anyhow::ensure!(
        idle_shares.any(|share| share >= MIN_IDLE_SHARE),
        "the host stays less than {}% idle",
        MIN_IDLE_SHARE * 100.0
    );
    Ok(CpuReservation { cpus, _locks })
}

#[cfg(target_os = "linux")]
fn create_lock_name(cpu: usize) -> std::os::unix::net::SocketAddr {
    use std::os::linux::net::SocketAddrExt;
    std::os::unix::net::SocketAddr::from_abstract_name(format!("lotus-cpu-{cpu}"))
        .expect("the name is short")
}

/// Returns the CPU that has completed over 90% of the disk requests, as with a single-queue disk.
#[cfg(target_os = "linux")]
fn find_disk_cpu(softirq_table: &str) -> Option<usize> {
    let row = softirq_table.lines().find_map(|line| line.trim_start().strip_prefix("BLOCK:"))?;
    let counts: Vec<u64> = row.split_whitespace().map_while(|count| count.parse().ok()).collect();
    let total_count: u64 = counts.iter().sum();
    counts.iter().position(|count| count * 10 > total_count * 9)
}

#[cfg(target_os = "linux")]
fn exclude_cpus(cpus: CpuSet, is_excluded: impl Fn(usize) -> bool) -> CpuSet {
    let mut remaining = CpuSet::new();
    (0..CpuSet::MAX_CPU)
        .filter(|&cpu| cpus.is_set(cpu) && !is_excluded(cpu))
        .for_each(|cpu| remaining.set(cpu));
    if remaining.count() > 0 { remaining } else { cpus }
}

/// Keeps the calling thread, and the threads that it starts later, off `own_cpu`, off every
/// reserved CPU and off the disk's CPU, unless that leaves none. A busy background thread delays
/// a scheduler, or every sync of the host, by milliseconds (`journal/background-threads.md`).
pub fn avoid_pinned_cpus(own_cpu: usize) -> Result<()> {
    #[cfg(target_os = "linux")]
    {
        let probe = UnixDatagram::unbound()?;
        let disk_cpu =
            find_disk_cpu(&std::fs::read_to_string("/proc/softirqs").unwrap_or_default());
        let cpus = exclude_cpus(sched_getaffinity(None)?, |cpu| {
            cpu == own_cpu
                || Some(cpu) == disk_cpu
                || probe.connect_addr(&create_lock_name(cpu)).is_ok()
        });
        sched_setaffinity(None, &cpus)?;
    }
    #[cfg(not(target_os = "linux"))]
    let _ = own_cpu;
    Ok(())
}

/// Runs `function` under [`avoid_pinned_cpus`], and then restores the calling thread's CPUs.
pub fn run_on_unpinned_cpus<R>(function: impl FnOnce() -> Result<R>) -> Result<R> {
    #[cfg(target_os = "linux")]
    let cpus = sched_getaffinity(None)?;
    avoid_pinned_cpus(usize::MAX)?;
    let result = function();
    #[cfg(target_os = "linux")]
    sched_setaffinity(None, &cpus)?;
    result
}

/// Confines the calling thread, and the threads that it starts later, to `cpu`.
#[cfg(target_os = "linux")]
pub fn pin_thread(cpu: usize) -> Result<()> {
    use anyhow::{Context, ensure};

    ensure!(cpu < CpuSet::MAX_CPU, "CPU {cpu} does not exist");
    let mut cpus = CpuSet::new();
    cpus.set(cpu);
    sched_setaffinity(None, &cpus).with_context(|| format!("cannot run on CPU {cpu}"))
}

/// Only Linux can pin threads.
#[cfg(not(target_os = "linux"))]
pub fn reserve_cpus(_count: usize) -> Result<CpuReservation> {
    anyhow::bail!("pinning needs Linux")
}

/// Only Linux can pin threads.
#[cfg(not(target_os = "linux"))]
pub fn pin_thread(cpu: usize) -> Result<()> {
    anyhow::bail!("cannot run on CPU {cpu}: pinning needs Linux")
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use rustix::thread::sched_getcpu;

    #[test]
    fn finds_the_disk_cpu_only_if_one_dominates() {
        let tables =
            ["  CPU0 CPU1\n TIMER: 900 1\n BLOCK: 3 97\n", " BLOCK: 40 60", " BLOCK: 0 0", ""];
        assert_eq!(tables.map(find_disk_cpu), [Some(1), None, None, None]);
    }

    #[test]
    fn stays_on_its_own_cpu_if_that_is_the_only_one() {
        let cpu = sched_getcpu();
        pin_thread(cpu).unwrap();
        avoid_pinned_cpus(cpu).unwrap();
        assert!(sched_getaffinity(None).unwrap().is_set(cpu));
    }

    #[test]
    fn removes_the_excluded_cpus_unless_none_would_remain() {
        let mut cpus = CpuSet::new();
        (0..3).for_each(|cpu| cpus.set(cpu));
        let remaining = exclude_cpus(cpus, |cpu| cpu != 1);
        assert_eq!((remaining.count(), remaining.is_set(1)), (1, true));
        assert_eq!(exclude_cpus(cpus, |_| true).count(), 3);
    }

    #[test]
    fn pins_the_calling_thread_to_one_cpu() {
        let cpu = sched_getcpu();
        pin_thread(cpu).unwrap();

        let allowed = sched_getaffinity(None).unwrap();
        assert_eq!((allowed.count(), allowed.is_set(cpu)), (1, true));
        assert!(reserve_cpus(1).is_err(), "the last CPUs must stay unreserved");
        assert!(pin_thread(CpuSet::MAX_CPU).is_err());
    }
}
