//! `lotus doctor`.

mod assessment;
mod probes;

use crate::arguments::parse_seconds;
use crate::output::{print_result, run_with_progress};
use anyhow::{Context, Result};
use assessment::{Measurements, NodeRoundTrip, assess_machine};
use lotus_config::{CLUSTER_FILE_NAME, ClusterConfig, NodeConfig, SettingOverride};
use lotus_journal::{FileSystem, OsFileSystem};
use rustix::process::{Resource, getrlimit};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

const EXIT_PROBLEM_FOUND: u8 = 6;
const BRIEF_DURATION: Duration = Duration::from_millis(200);

/// Measure the disk, the network and the limits, and say whether the order deadline can be met
#[derive(clap::Args)]
pub struct Arguments {
    /// A directory on the disk to measure. A cluster's directory also gives the settings and nodes
    #[arg(long = "dir", value_name = "DIR", default_value = ".")]
    directory: PathBuf,
    /// The longest duration of each measurement
    #[arg(long = "seconds", value_name = "S", default_value = "2", value_parser = parse_seconds)]
    duration: Duration,
    /// Member connections that one node must hold
    #[arg(long = "connections", value_name = "COUNT", default_value_t = 4000)]
    connection_count: u64,
    /// Assume this setting, such as order_deadline=20ms; repeatable
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<SettingOverride>,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let cluster_file = arguments.directory.join(CLUSTER_FILE_NAME);
    let config = cluster_file.exists().then(|| ClusterConfig::load(&cluster_file)).transpose()?;
    let nodes: Vec<_> = config.iter().flat_map(ClusterConfig::iterate_members).cloned().collect();
    let mut settings = config.map(|config| config.settings).unwrap_or_default();
    settings.apply_overrides(&arguments.settings)?;
    let measurements = run_with_progress("Measuring", || {
        measure_machine(&arguments.directory, &nodes, arguments.duration)
    })?;
    let assessment = assess_machine(measurements, &settings, arguments.connection_count);
    print_result(&assessment, &assessment)?;
    Ok(if assessment.problems.is_empty() { ExitCode::SUCCESS } else { EXIT_PROBLEM_FOUND.into() })
}

/// Measures briefly, and returns a warning if this machine cannot meet the cluster's deadline.
pub(super) fn find_deadline_warning(config: &ClusterConfig) -> Option<String> {
    let directory = &config.iterate_members().next()?.data_directory;
    let measurements = measure_machine(directory, &[], BRIEF_DURATION).ok()?;
    assess_machine(measurements, &config.settings, 0).describe_missed_deadline()
}

fn measure_machine(
    directory: &Path,
    nodes: &[NodeConfig],
    duration: Duration,
) -> Result<Measurements> {
    // Only an address of this machine can be bound.
    let is_local = |node: &&NodeConfig| {
        node.data_directory.is_dir()
            && std::net::UdpSocket::bind((node.peer_address.ip(), 0)).is_ok()
    };
    let directory = nodes.iter().find(is_local).map_or(directory, |node| &node.data_directory);
    let sync = probes::measure_sync(directory, duration).with_context(|| {
        format!("cannot write in {}; pass a writable directory as --dir", directory.display())
    })?;
    let measure_node = |node: &NodeConfig| {
        let result = probes::measure_handshake(node.admin_address, duration);
        let error = result.as_ref().err().map(ToString::to_string);
        let (id, zone, address) = (node.id, node.zone, node.admin_address);
        NodeRoundTrip { id, zone, address, round_trip: result.ok(), error }
    };
    Ok(Measurements {
        directory: std::path::absolute(directory)?,
        sync,
        is_in_memory: probes::is_in_memory(directory)?,
        available_bytes: OsFileSystem.read_available_bytes(directory)?,
        loopback: probes::measure_loopback(duration).context("cannot use TCP on 127.0.0.1")?,
        nodes: nodes.iter().map(measure_node).collect(),
        open_file_limit: getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX),
        reserved_file_count: lotus_driver::count_reserved_descriptors() as u64,
        cpu_count: std::thread::available_parallelism()?.get(),
    })
}
