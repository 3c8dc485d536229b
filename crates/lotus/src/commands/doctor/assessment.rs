//! Compares a machine's measurements with a cluster's settings.

use super::probes::Latency;
use lotus_config::{Durability, Settings};
use serde::Serialize;
use std::fmt;
use std::net::SocketAddr;
use std::path::PathBuf;

/// A request waits for the log write in progress, and then for its own.
const SYNCS_PER_ORDER: f64 = 2.0;
/// Member to gateway, gateway to leader, and leader to standby.
const ROUND_TRIPS_PER_ORDER: f64 = 3.0;

#[derive(Serialize)]
pub struct Measurements {
    pub directory: PathBuf,
    pub sync: Latency,
    pub is_in_memory: bool,
    pub available_bytes: u64,
    pub loopback: Latency,
    pub nodes: Vec<NodeRoundTrip>,
    /// The hard limit, to which a node raises its soft limit.
    pub open_file_limit: u64,
    pub reserved_file_count: u64,
    pub cpu_count: usize,
}

#[derive(Serialize)]
pub struct NodeRoundTrip {
    pub id: u16,
    pub zone: u16,
    pub address: SocketAddr,
    pub round_trip: Option<Latency>,
    pub error: Option<String>,
}

#[derive(Serialize)]
pub struct Assessment {
    #[serde(flatten)]
    measurements: Measurements,
    estimated_latency_ms: f64,
    order_deadline_ms: f64,
    can_meet_deadline: bool,
    pub problems: Vec<String>,
    warnings: Vec<String>,
}

pub fn assess_machine(
    measurements: Measurements,
    settings: &Settings,
    connection_count: u64,
) -> Assessment {
    let Measurements { sync, loopback, ref nodes, open_file_limit, cpu_count, .. } = measurements;
    let is_synced = settings.durability == Durability::Synced;
    let disk_ms = if is_synced { SYNCS_PER_ORDER * sync.p99_ms } else { 0.0 };
    // A node has too few samples for a p99.
    let round_trips = nodes.iter().filter_map(|node| Some(node.round_trip?.p50_ms));
    let network_ms = ROUND_TRIPS_PER_ORDER * round_trips.fold(loopback.p99_ms, f64::max);
    let estimated_latency_ms = disk_ms + network_ms;
    let order_deadline_ms = settings.order_deadline.as_micros() as f64 / 1e3;
    let can_meet_deadline = estimated_latency_ms <= order_deadline_ms;

    let (mut problems, mut warnings) = (Vec::new(), Vec::new());
    if !can_meet_deadline {
        let remedy = match disk_ms > network_ms {
            true => "syncs are too slow; use an unshared disk with power-loss protection",
            false => "round trips are too slow; use idle machines that are closer together",
        };
        let deadline_ms = (2.0 * estimated_latency_ms).ceil();
        problems.push(format!("{remedy}, or set order_deadline={deadline_ms}ms"));
    }
    let file_count = connection_count.saturating_add(measurements.reserved_file_count);
    if open_file_limit < file_count {
        problems.push(format!(
            "{connection_count} connections need at least {file_count} open files; raise the hard \
             limit (`ulimit -Hn`, or LimitNOFILE in systemd)"
        ));
    }
    if measurements.available_bytes < settings.disk_reserve_size {
        problems.push("the disk has less than disk_reserve_size available; free space".to_owned());
    } else if measurements.available_bytes < settings.disk_warning_size {
        warnings.push("the disk has less than disk_warning_size available; free space".to_owned());
    }
    if measurements.is_in_memory {
        warnings.push(
            "the directory is in memory, where a sync stores nothing; pass one on a disk as --dir"
                .to_owned(),
        );
    }
    let local_count = nodes.iter().filter(|node| node.address.ip().is_loopback()).count().max(1);
    if cpu_count <= local_count {
        warnings.push(format!(
            "{local_count} nodes share {cpu_count} CPUs; provide one per node and one more"
        ));
    }
    warnings.extend(nodes.iter().filter(|node| node.error.is_some()).map(|node| {
        format!("the estimate omits node {}; start it, or check the firewall", node.id)
    }));
    Assessment {
        measurements,
        estimated_latency_ms,
        order_deadline_ms,
        can_meet_deadline,
        problems,
        warnings,
    }
}

impl Assessment {
    /// Returns the effect, cause and remedy, unless the machine can meet the deadline.
    pub fn describe_missed_deadline(&self) -> Option<String> {
        let problem = self.problems.first().filter(|_| !self.can_meet_deadline)?;
        Some(format!(
            "orders may be refused, because a slow acknowledgement takes about {:.1} ms here and \
             order_deadline is {} ms: {problem}",
            self.estimated_latency_ms, self.order_deadline_ms
        ))
    }
}

impl fmt::Display for Assessment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let machine = &self.measurements;
        let available_gib = machine.available_bytes as f64 / f64::from(1 << 30);
        let directory = machine.directory.display();
        writeln!(formatter, "disk        {directory}, {available_gib:.1} GiB available")?;
        writeln!(formatter, "sync        {}", machine.sync)?;
        writeln!(formatter, "loopback    {}", machine.loopback)?;
        for NodeRoundTrip { id, zone, address, round_trip, error } in &machine.nodes {
            let result = round_trip.map(|latency| latency.to_string()).or(error.clone());
            let result = result.unwrap_or_default();
            writeln!(formatter, "node {id:<6} {result}, {address} in zone {zone}")?;
        }
        writeln!(formatter, "open files  {}", machine.open_file_limit)?;
        writeln!(formatter, "CPUs        {}\n", machine.cpu_count)?;
        write!(
            formatter,
            "This machine {} meet the order deadline of {} ms: syncs and round trips take about \
             {:.2} ms of a slow acknowledgement.\n`lotus bench` measures the latency under load.",
            if self.can_meet_deadline { "can" } else { "cannot" },
            self.order_deadline_ms,
            self.estimated_latency_ms
        )?;
        self.problems.iter().try_for_each(|text| write!(formatter, "\nProblem: {text}."))?;
        self.warnings.iter().try_for_each(|text| write!(formatter, "\nWarning: {text}."))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_problems(adjust: impl FnOnce(&mut Measurements, &mut Settings)) -> String {
        let latency = Latency { p50_ms: 0.1, p99_ms: 0.5, sample_count: 100 };
        let mut measurements = Measurements {
            directory: PathBuf::new(),
            sync: latency,
            is_in_memory: false,
            available_bytes: u64::MAX,
            loopback: latency,
            nodes: Vec::new(),
            open_file_limit: 5024,
            reserved_file_count: 1024,
            cpu_count: 4,
        };
        let mut settings = Settings::default();
        adjust(&mut measurements, &mut settings);
        assess_machine(measurements, &settings, 4000).problems.join("\n")
    }

    #[test]
    fn names_each_insufficient_resource() {
        assert_eq!(find_problems(|_, _| {}), "");
        assert!(find_problems(|machine, _| machine.sync.p99_ms = 2.0).starts_with("syncs"));
        assert!(find_problems(|machine, _| machine.open_file_limit -= 1).contains("ulimit"));
        assert!(find_problems(|machine, _| machine.available_bytes = 1).contains("disk_reserve"));
        let distant_node = NodeRoundTrip {
            id: 1,
            zone: 1,
            address: ([127, 0, 0, 1], 0).into(),
            round_trip: Some(Latency { p50_ms: 2.0, p99_ms: 2.0, sample_count: 20 }),
            error: None,
        };
        assert!(find_problems(|machine, _| machine.nodes.push(distant_node)).starts_with("round"));
    }

    #[test]
    fn ignores_sync_latency_when_durability_is_written() {
        let problems = find_problems(|machine, settings| {
            (machine.sync.p99_ms, settings.durability) = (50.0, Durability::Written);
        });
        assert_eq!(problems, "");
    }
}
