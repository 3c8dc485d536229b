//! The command line.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;

use crate::faults::FaultKind;

/// Checks the venue's promises on a new cluster, under load and random faults.
#[derive(clap::Parser)]
#[command(name = "fault-check", args_override_self = true)]
pub struct Options {
    /// Duration of the load, which continues until the last fault has ended
    #[arg(long, default_value = "2", value_name = "M", value_parser = parse_minutes)]
    pub(crate) minutes: Duration,
    /// Seed of the requests and faults [default: from the clock]
    #[arg(long, value_name = "N")]
    pub(crate) seed: Option<u64>,
    /// Requests per second
    #[arg(long, default_value_t = 120_000, value_name = "R", value_parser = clap::value_parser!(u32).range(100..=2_000_000))]
    pub(crate) rate: u32,
    /// Number of nodes, in three zones
    #[arg(long, default_value_t = 6, value_name = "N", value_parser = clap::value_parser!(u32).range(3..))]
    pub(crate) nodes: u32,
    /// Replicas of each partition. With 5, two nodes also fail at once
    #[arg(long, default_value_t = 3, value_name = "3|5")]
    pub(crate) replicas: u8,
    /// Change a setting of the cluster; repeatable
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub(crate) settings: Vec<String>,
    /// The binary to check [default in scripts/fault-check: a release build of this checkout]
    #[arg(long, value_name = "BINARY")]
    pub(crate) lotus: PathBuf,
    /// Upgrade to this binary between the faults, go back, upgrade again and finalize
    #[arg(long, value_name = "BINARY", conflicts_with = "hosts")]
    pub(crate) next_lotus: Option<PathBuf>,
    /// Inject only these kinds of fault, each at least once [default: all, while time remains]
    #[arg(long, value_name = "KIND,...", value_delimiter = ',')]
    pub(crate) faults: Vec<FaultKind>,
    /// Longest time in which a partition with a quorum may accept no order
    #[arg(long, default_value_t = 1000, value_name = "MS")]
    pub(crate) max_gap_ms: u32,
    /// Write the requests, refusals, mean wait and longest gap of each second as CSV
    #[arg(long, value_name = "FILE")]
    pub(crate) timeline: Option<PathBuf>,
    /// Run one node on each of these hosts. Faults then come from outside
    #[arg(long = "host", value_name = "HOST,...", value_delimiter = ',')]
    #[arg(conflicts_with_all = ["nodes", "faults"], requires_all = ["start_command", "stop_command"])]
    pub(crate) hosts: Vec<String>,
    /// Shell command that copies the directory $LOTUS_DIR to the hosts and starts the nodes
    #[arg(long, value_name = "COMMAND", requires = "hosts")]
    pub(crate) start_command: Option<String>,
    /// Shell command that stops the nodes and replaces each $LOTUS_DIR/node-N/data with its host's
    #[arg(long, value_name = "COMMAND", requires = "hosts")]
    pub(crate) stop_command: Option<String>,
    /// How far a host's wall clock may differ from this machine's
    #[arg(long, default_value_t = 0, value_name = "MS", requires = "hosts")]
    pub(crate) clock_tolerance_ms: u32,
    /// Keeps every record in `Summary::recordings`, so memory grows with the run.
    #[arg(skip)]
    pub retains_records: bool,
}

fn parse_minutes(text: &str) -> Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse::<f64>()? * 60.0)?)
}
