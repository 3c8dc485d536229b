//! Gives the busy processes of one host a CPU each.
//!
//! Left to the kernel, processes that wake together share a CPU for several scheduler ticks, which
//! is longer than the order deadline.

use anyhow::Result;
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
}

/// A pinned thread cannot escape another process, and can then wait 100 ms for its CPU. Other
/// processes keep away only while they find idle CPUs.
#[cfg(target_os = "linux")]
const MIN_IDLE_SHARE: f64 = 0.75;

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

/// Reserves `count` of this process's CPUs, or returns `None` if too few are free or the host is
/// busy. The last two stay unreserved, for disk interrupts and background threads.
#[cfg(target_os = "linux")]
pub fn reserve_cpus(count: usize) -> Option<CpuReservation> {
    use rustix::thread::{CpuSet, sched_getaffinity};

    if measure_idle_share()? < MIN_IDLE_SHARE {
        return None;
    }
    let allowed = sched_getaffinity(None).ok()?;
    // A container's quota can be far below the size of its affinity mask.
    let usable_count = std::thread::available_parallelism().ok()?.get().saturating_sub(2);
    let lock_cpu = |cpu| Some((cpu, UnixDatagram::bind_addr(&create_lock_name(cpu)).ok()?));
    let candidates = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).take(usable_count);
    let (cpus, _locks): (Vec<_>, _) = candidates.filter_map(lock_cpu).take(count).unzip();
    (cpus.len() == count).then_some(CpuReservation { cpus, _locks })
}

#[cfg(target_os = "linux")]
fn create_lock_name(cpu: usize) -> std::os::unix::net::SocketAddr {
    use std::os::linux::net::SocketAddrExt;
    std::os::unix::net::SocketAddr::from_abstract_name(format!("lotus-cpu-{cpu}"))
        .expect("the name is short")
}

/// Keeps the calling thread, and the threads that it starts later, off `own_cpu` and off every
/// reserved CPU, unless that leaves none. In a virtual machine the kernel does not count a halted
/// CPU as idle, so a thread that wakes would often preempt a pinned one.
pub fn avoid_pinned_cpus(own_cpu: usize) -> Result<()> {
    #[cfg(target_os = "linux")]
    {
        use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

        let (mut cpus, probe) = (sched_getaffinity(None)?, UnixDatagram::unbound()?);
        for cpu in 0..CpuSet::MAX_CPU {
            if cpu == own_cpu
                || cpus.is_set(cpu) && probe.connect_addr(&create_lock_name(cpu)).is_ok()
            {
                cpus.unset(cpu);
            }
        }
        if cpus.count() > 0 {
            sched_setaffinity(None, &cpus)?;
        }
    }
    #[cfg(not(target_os = "linux"))]
    let _ = own_cpu;
    Ok(())
}

/// Confines the calling thread, and the threads that it starts later, to `cpu`.
#[cfg(target_os = "linux")]
pub fn pin_thread(cpu: usize) -> Result<()> {
    use anyhow::{Context, ensure};
    use rustix::thread::{CpuSet, sched_setaffinity};

    ensure!(cpu < CpuSet::MAX_CPU, "CPU {cpu} does not exist");
    let mut cpus = CpuSet::new();
    cpus.set(cpu);
    sched_setaffinity(None, &cpus).with_context(|| format!("cannot run on CPU {cpu}"))
}

/// Only Linux can pin threads.
#[cfg(not(target_os = "linux"))]
pub fn reserve_cpus(_count: usize) -> Option<CpuReservation> {
    None
}

/// Only Linux can pin threads.
#[cfg(not(target_os = "linux"))]
pub fn pin_thread(cpu: usize) -> Result<()> {
    anyhow::bail!("cannot run on CPU {cpu}: pinning needs Linux")
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu};

    #[test]
    fn avoids_its_own_cpu_unless_that_is_the_only_one() {
        // No reservation takes the last CPU, so that one remains.
        let allowed = sched_getaffinity(None).unwrap();
        let cpu = (0..CpuSet::MAX_CPU).find(|&cpu| allowed.is_set(cpu)).unwrap();
        avoid_pinned_cpus(cpu).unwrap();
        assert_eq!(sched_getaffinity(None).unwrap().is_set(cpu), allowed.count() == 1);

        pin_thread(cpu).unwrap();
        avoid_pinned_cpus(cpu).unwrap();
        assert!(sched_getaffinity(None).unwrap().is_set(cpu));
    }

    #[test]
    fn pins_the_calling_thread_to_one_cpu() {
        let cpu = sched_getcpu();
        pin_thread(cpu).unwrap();

        let allowed = sched_getaffinity(None).unwrap();
        assert_eq!((allowed.count(), allowed.is_set(cpu)), (1, true));
        assert!(reserve_cpus(1).is_none(), "the last CPUs must stay unreserved");
        assert!(pin_thread(CpuSet::MAX_CPU).is_err());
    }
}
