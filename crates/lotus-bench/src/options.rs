//! The command line of `lotus bench`.

use crate::fault::{ScheduledFault, parse_seconds};
use anyhow::{Context, Result};
use lotus_config::{MAX_NODE_COUNT, SettingOverride};
use lotus_types::MAX_PARTITION_COUNT;
use std::{path::PathBuf, time::Duration};

/// A built-in load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// 120,000 requests/s from 60,000 sessions on 4,000 instruments
    Steady,
    /// steady, with one second at five times the rate
    Open,
    /// open, with an opening auction of every instrument that uncrosses as that second starts
    Auction,
    /// 40,000 requests/s from 48 sessions, all on S0000
    Hot,
    /// 1,000,000 requests/s from 48 sessions
    Throughput,
    /// steady, while one firm floods S0000
    Overload,
    /// steady, in which the 48 busy sessions requote products of 250 instruments; rates and counts are in entries
    Quotes,
}

/// An order-entry protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Protocol {
    /// Simple Binary Encoding, on the order port
    Native,
    /// FIX 4.4
    Fix,
}

/// A member whose requests are costly, although each is valid.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize, serde::Deserialize,
)]
pub enum HeavyMemberKind {
    /// Sends 200 fill-or-kill orders each second, which fail after another firm's 37,000 offers
    FillOrKill,
    /// Sends 240 mass cancels a second that match none of another firm's 1 million orders
    EmptyMassCancel,
    /// Cancels its own 1 million orders with one request
    MassCancel,
    /// Buys 100,000 icebergs of 100 showing 1, then asks for all its reports again
    IcebergSweep,
    /// Logs two sessions in without positions, in a loop, after 5 million orders in the partition
    FullReplay,
    /// Cancels an unknown order 1 million times a second
    UnknownCancel,
    /// Engages its kill switch 1 million times a second
    KillSwitch,
}

/// What to run.
#[derive(Clone, Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("load").required(true).args(["scenario", "script"]))]
pub struct BenchOptions {
    /// Built-in load
    #[arg(long, value_name = "NAME")]
    pub scenario: Option<Scenario>,
    /// CSV file of scheduled requests
    #[arg(long, value_name = "FILE")]
    pub script: Option<PathBuf>,
    /// Protocol of the load's sessions; probes are always native
    #[arg(long, value_name = "NAME", default_value = "native")]
    pub protocol: Protocol,
    /// How the subscribers receive market data [default: native messages on the feed port]
    #[arg(long, value_name = "NAME", conflicts_with = "cluster")]
    pub feed: Option<crate::Feed>,
    /// Subscribes only to these partitions, so that several load machines can divide the feed
    #[arg(long, value_name = "N,...", value_delimiter = ',', requires = "recording_file")]
    pub feed_partitions: Option<Vec<u16>>,
    /// Number of nodes, in three zones
    #[arg(long, value_name = "N", default_value_t = 16)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=MAX_NODE_COUNT as i64))]
    pub nodes: u16,
    /// Number of partitions [default: four per node, or two with more than eight nodes]
    #[arg(long, value_name = "N", conflicts_with = "cluster")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=i64::from(MAX_PARTITION_COUNT)))]
    pub partitions: Option<u16>,
    /// Voters of each partition [default: 3]
    #[arg(long, value_name = "3|5", conflicts_with = "cluster")]
    pub replicas: Option<u8>,
    /// Multiplies a scenario's rates (also --rate) and session counts
    #[arg(long, value_name = "F", default_value_t = 1.0, value_parser = parse_positive)]
    pub scale: f64,
    /// Requests per second, instead of the scenario's own
    #[arg(long, value_name = "R", value_parser = parse_positive)]
    pub rate: Option<f64>,
    /// Requests in the peak second of open or auction [default: five times the rate]
    #[arg(long, value_name = "R", conflicts_with = "script", value_parser = parse_positive)]
    pub peak_rate: Option<f64>,
    /// Front-loads the peak second: it starts at this rate and falls to the normal one
    #[arg(long, value_name = "R", conflicts_with = "script", value_parser = parse_positive)]
    pub peak_start_rate: Option<f64>,
    /// Duration of the load [default: 20]; a script always runs to its last row
    #[arg(long, value_name = "S", value_parser = parse_seconds)]
    pub seconds: Option<Duration>,
    /// Seed of a scenario's random choices
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub seed: u64,
    /// AT_SECONDS:KIND:TARGET[:DURATION_SECONDS], such as 12:pause:owner=S0007:3
    #[allow(rustdoc::broken_intra_doc_links, reason = "the comment is help text")]
    #[arg(long = "fault", value_name = "SPEC")]
    pub faults: Vec<ScheduledFault>,
    /// Pauses a random node for 10 to 100 ms, once in every second
    #[arg(long, conflicts_with_all = ["recording_file", "probe"])]
    pub random_stalls: bool,
    /// Overrides a cluster setting, such as durability=written
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub settings: Vec<SettingOverride>,
    /// Creates the cluster in this directory and keeps its files
    #[arg(long = "dir", value_name = "DIR")]
    pub directory: Option<PathBuf>,
    /// Writes the JSON report to this file
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Uses the running cluster that this directory describes, and leaves it running
    #[arg(long, value_name = "DIR", conflicts_with_all = ["directory", "nodes", "settings"])]
    pub cluster: Option<PathBuf>,
    /// Saves what the clients observed, for `lotus journal check`, instead of checking the history.
    /// The nodes may then run on other machines, and may stop and restart during the load
    #[arg(long = "record", value_name = "FILE", requires = "cluster", conflicts_with = "faults")]
    pub recording_file: Option<PathBuf>,
    /// Sends probe orders throughout the load, to time outages that --fault does not cause
    #[arg(long, conflicts_with = "faults")]
    pub probe: bool,
    /// Number of sessions, instead of the scenario's own; --scale does not apply
    #[arg(long, value_name = "N", conflicts_with = "script", value_parser = clap::value_parser!(u32).range(1..))]
    pub sessions: Option<u32>,
    /// Number of instruments [default: 4000]; a running cluster may list fewer
    #[arg(long, value_name = "N", conflicts_with = "script", value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    pub instruments: Option<u32>,
    /// Number of generator processes for the normal traffic [default: by rate and cores]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub generators: Option<u16>,
    /// Requests in each second's 1 ms microburst, at most half the rate [default: 2000, scaled]
    #[arg(long, value_name = "N", conflicts_with = "script")]
    pub burst_size: Option<u32>,
    /// Sends half of the requests to one instrument of each of these partitions, in equal shares
    #[arg(long, value_name = "N,...", value_delimiter = ',', conflicts_with_all = ["script", "cluster"])]
    pub hot_partitions: Vec<u16>,
    /// Variations of a scenario
    #[command(flatten)]
    pub shape: crate::TrafficShape,
    /// Leaves the choice of CPUs to the kernel [default: one each, if the host has enough]
    #[arg(long)]
    pub no_pin: bool,
    /// Enters resting orders before the load: 2 million, or COUNT
    #[arg(long, value_name = "COUNT", conflicts_with = "script", num_args = 0..=1)]
    #[arg(require_equals = true, default_missing_value = "2000000")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=16_000_000))]
    pub preload: Option<u32>,
    /// Requests per second of the flooding firm in the overload scenario
    #[arg(long, value_name = "R", default_value_t = 4e6, value_parser = parse_positive)]
    pub flood_rate: f64,
    /// Logs in 30,000 more sessions within 2 s, starting at this second
    #[arg(long, value_name = "AT_SECONDS", value_parser = parse_seconds)]
    pub login_storm: Option<Duration>,
    /// Adds a member that reconnects in a loop and asks for all its 100,000 reports each time
    #[arg(long)]
    pub replay_loop: bool,
    /// Adds a member with costly requests in the partition of the first symbol, from second 1
    #[arg(long, value_name = "KIND", conflicts_with_all = ["script", "cluster"])]
    pub heavy_member: Option<HeavyMemberKind>,
    /// Requests per second of the heavy member, instead of its own; --scale does not apply
    #[arg(long, value_name = "R", requires = "heavy_member", value_parser = parse_positive)]
    pub heavy_rate: Option<f64>,
    /// Adds a subscriber at every node that never reads
    #[arg(long)]
    pub stalled_subscriber: bool,
    /// Further readers of the feed
    #[command(flatten)]
    pub feed_load: crate::FeedLoad,
}

impl BenchOptions {
    /// Returns whether the run watches the nodes' processes, which must then be on this machine.
    pub(crate) fn has_local_nodes(&self) -> bool {
        self.recording_file.is_none()
    }

    /// Returns `count` times the scale, and at least 1.
    pub(crate) fn scale_count(&self, count: usize) -> usize {
        ((count as f64 * self.scale).round() as usize).max(1)
    }
}

fn parse_positive(text: &str) -> Result<f64> {
    let value = text.parse().ok().filter(|value| *value > 0.0 && *value <= 1e8);
    value.context("expected a number above 0 and at most 100000000")
}
