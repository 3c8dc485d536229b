//! What the load takes of the host: its disk, its CPU time, and the CPU time that the hypervisor withholds.

use lotus_admin::ClusterStatus;
use lotus_config::ClusterConfig;
use std::{collections::BTreeMap, fs, os::unix::fs::MetadataExt, path::Path};

/// The index of `steal` in the first line of `/proc/stat`. The later fields repeat guest time.
const STEAL_INDEX: usize = 7;

/// The host's CPU time since its boot, in clock ticks.
#[derive(Clone, Copy)]
pub(crate) struct CpuTimes {
    total: u64,
    steal: u64,
}

impl CpuTimes {
    /// Returns `None` on a system without `/proc/stat`.
    pub fn read() -> Option<Self> {
        Self::parse(&fs::read_to_string("/proc/stat").ok()?)
    }

    fn parse(text: &str) -> Option<Self> {
        let fields = text.split_whitespace().skip(1).take(STEAL_INDEX + 1);
        let ticks: Vec<u64> = fields.map(|field| field.parse().ok()).collect::<Option<_>>()?;
        Some(Self { total: ticks.iter().sum(), steal: *ticks.get(STEAL_INDEX)? })
    }

    /// Returns the share of the time since `earlier` that other tenants took.
    pub fn compute_steal_share(self, earlier: Self) -> f64 {
        let total = self.total.saturating_sub(earlier.total).max(1);
        self.steal.saturating_sub(earlier.steal) as f64 / total as f64
    }
}

/// Adds up the nodes' CPU time, less their idle polling. It misses what a node uses between its last
/// status and its exit.
pub(crate) struct NodeCpuMeter {
    /// The last reading of each node.
    readings_us: BTreeMap<u16, (u32, u64)>,
    pub total_us: u64,
}

impl NodeCpuMeter {
    pub fn start(status: &ClusterStatus) -> Self {
        let mut meter = Self { readings_us: BTreeMap::new(), total_us: 0 };
        meter.record_status(status);
        Self { total_us: 0, ..meter }
    }

    /// Returns the microseconds since the previous status.
    pub fn record_status(&mut self, status: &ClusterStatus) -> u64 {
        let previous_total_us = self.total_us;
        for node in &status.nodes {
            if let Some(reading) = node.pid.zip(node.status["busy_cpu_us"].as_u64()) {
                self.record_reading(node.id, reading);
            }
        }
        self.total_us - previous_total_us
    }

    fn record_reading(&mut self, node: u16, (pid, busy_us): (u32, u64)) {
        let previous = self.readings_us.get(&node).filter(|reading| reading.0 == pid);
        let previous_us = previous.map_or(0, |reading| reading.1);
        // A node publishes its idle polling in steps, so a reading can be below the previous one.
        self.total_us += busy_us.saturating_sub(previous_us);
        self.readings_us.insert(node, (pid, busy_us.max(previous_us)));
    }
}

/// Returns the allocated bytes of each node's data directory, or 0 if it is not on this machine.
pub(crate) fn measure_data_bytes(config: &ClusterConfig) -> Vec<u64> {
    config.nodes.iter().map(|node| measure_directory_bytes(&node.data_directory)).collect()
}

/// Leaves out the files that the node deletes meanwhile.
fn measure_directory_bytes(directory: &Path) -> u64 {
    let measure_entry = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => measure_directory_bytes(&entry.path()),
        Ok(metadata) => metadata.blocks() * 512,
        Err(_) => 0,
    };
    fs::read_dir(directory).into_iter().flatten().flatten().map(measure_entry).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn adds_the_cpu_time_of_a_restarted_node_from_zero() {
        let mut meter = NodeCpuMeter { readings_us: [(0, (7, 100))].into(), total_us: 0 };
        for reading in [(7, 150), (7, 149), (7, 160), (8, 30)] {
            meter.record_reading(0, reading);
        }
        assert_eq!(meter.total_us, 90);
    }

    #[test]
    fn computes_the_steal_share_without_counting_guest_time_twice() {
        let earlier = CpuTimes::parse("cpu  10 0 10 100 0 0 0 5 0 0\ncpu0 1").unwrap();
        let later = CpuTimes::parse("cpu  50 0 20 125 0 0 0 30 40 0\ncpu0 2").unwrap();
        assert_eq!(later.compute_steal_share(earlier), 0.25);
    }
}
