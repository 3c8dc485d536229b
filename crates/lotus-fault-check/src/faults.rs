//! Random faults within the fault model of `docs/concepts/guarantees.md`.

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_pcg::Pcg64;

use crate::population::{Population, ZONE_COUNT};

/// A kind of fault or planned operation. Unless stated, the target is one node or one zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum FaultKind {
    /// SIGKILL, and a restart with the same data
    Kill,
    /// The same, without what the node has kept in its machine's memory
    Power,
    /// SIGTERM, and a restart
    Stop,
    /// SIGSTOP for 3 s
    Pause,
    /// Several pauses of about one failure timeout
    Stutter,
    /// No peer traffic in either direction
    Cut,
    /// No peer traffic in one direction
    OneWayCut,
    /// No traffic between a leader and its successor
    LinkCut,
    /// A restart with an empty disk
    Wipe,
    /// A restart with an old disk
    Rollback,
    /// Delayed peer messages
    Delay,
    /// Delayed journal syncs
    SlowDisk,
    /// A panic of an instrument process
    Crash,
    /// One node stays down for longer than `heal_delay`
    Heal,
    /// SIGKILL or a power cut of every node
    KillAll,
    /// One zone returns with old disks while another is cut off or paused
    Overlap,
    /// One node crashes and restarts while another is down
    RestartBesideDead,
    /// With five replicas: overlapping faults on two nodes
    TwoNodes,
    /// With five replicas: two nodes return with old or empty disks, or after a power cut
    TwoDisks,
    /// With five replicas: one node loses its disk or power, and must vote again before a third is cut off
    RejoinBesideDead,
    /// With five replicas: a rolling restart of two nodes while a third is down
    RollingRestartBesideDead,
    /// A drain of one node, and its return
    Drain,
    /// A rolling restart of two nodes
    RollingRestart,
}

impl FaultKind {
    /// Whether each partition keeps a healthy majority of its replicas, so that P3 applies.
    pub(crate) fn keeps_quorum(self) -> bool {
        !matches!(self, Self::KillAll | Self::Overlap | Self::RestartBesideDead)
    }

    pub(crate) fn needs_five_replicas(self) -> bool {
        matches!(
            self,
            Self::TwoNodes
                | Self::TwoDisks
                | Self::RejoinBesideDead
                | Self::RollingRestartBesideDead
        )
    }

    /// Returns the arguments of the `lotus` commands that inject this fault and end it.
    pub(crate) fn choose_commands(
        self,
        node_count: usize,
        population: &Population,
        random: &mut Pcg64,
    ) -> Vec<String> {
        let (node, zone) = (random.random_range(0..node_count), random.random_range(0..ZONE_COUNT));
        let symbol = population.choose_symbol(random);
        let target = match random.random_range(0..6) {
            0 => format!("node={node}"),
            1 => format!("standby={symbol:?}"),
            2 | 3 => format!("owner={symbol:?}"),
            _ => format!("zone={zone}"),
        };
        // Longer than the limit of P3, so that the end of a fault cannot replace a failover.
        let seconds = f64::from(random.random_range(15..30)) / 10.0;
        let offset = random.random_range(1..node_count - 1);
        let [second_node, third_node] = [offset, offset + 1].map(|it| (node + it) % node_count);
        let mut choose = |values: &[&'static str]| *values.choose(random).expect("not empty");
        let specs = match self {
            Self::Kill => format!("kill:{target}:{seconds}"),
            Self::Power => format!("power:{target}:{seconds}"),
            Self::Stop => format!("stop:node={node}:{seconds}"),
            Self::Pause => format!("pause:{target}:3"),
            Self::Stutter => [0.0, 0.4, 0.8, 1.2]
                .map(|start| {
                    format!("{start}:pause:node={node}:{}", choose(&["0.02", "0.06", "0.15"]))
                })
                .join(" "),
            Self::Cut => format!("cut:{target}:{seconds}"),
            Self::OneWayCut => {
                format!("cut-{}:{target}:{seconds}", choose(&["inbound", "outbound"]))
            }
            Self::LinkCut => format!("cut:link={symbol:?}:{seconds}"),
            Self::Wipe => format!("wipe:{target}:{seconds}"),
            Self::Rollback => format!("2:rollback:{target}:0.2"),
            Self::Delay => format!("delay={}:{target}:{seconds}", choose(&["1", "3", "20", "100"])),
            Self::SlowDisk => {
                format!("slow-disk={}:{target}:{seconds}", choose(&["5", "50", "500"]))
            }
            Self::Crash => format!("crash:owner={symbol:?}"),
            Self::Heal => format!("kill:node={node}:13"),
            Self::KillAll => format!("{}:all:0.5", choose(&["kill", "power"])),
            Self::RestartBesideDead => {
                format!("0:power:node={node}:4 1:kill:node={second_node}:0.2")
            }
            Self::TwoNodes => {
                let kinds = [
                    "kill",
                    "power",
                    "wipe",
                    "rollback",
                    "pause",
                    "cut",
                    "cut-inbound",
                    "slow-disk=500",
                ];
                let (first, second, start) =
                    (choose(&kinds), choose(&kinds), choose(&["1", "1.1", "1.5", "2"]));
                format!(
                    "1:{first}:node={node}:{seconds} {start}:{second}:node={second_node}:{seconds}"
                )
            }
            Self::TwoDisks => {
                let kinds = ["power", "wipe", "rollback"];
                let (first, second, duration) =
                    (choose(&kinds), choose(&kinds), choose(&["0.2", "1.5"]));
                format!("2:{first}:node={node}:0.2 2:{second}:node={second_node}:{duration}")
            }
            Self::RejoinBesideDead => {
                let kind = choose(&["power", "wipe", "rollback"]);
                format!(
                    "1:power:node={node}:8.5 2:{kind}:node={second_node}:0.2 7.5:cut:node={third_node}:1.5"
                )
            }
            Self::Overlap => {
                let (kind, other_zone) = (choose(&["cut", "pause"]), (zone + 1) % ZONE_COUNT);
                format!("1:{kind}:zone={other_zone}:3 1.5:rollback:zone={zone}:0.2")
            }
            Self::RollingRestartBesideDead => {
                return vec![
                    format!("fault kill:node={node}"),
                    format!("admin rolling-restart --node {second_node} --node {third_node}"),
                    "fault --clear".to_owned(),
                ];
            }
            Self::Drain => {
                return vec![
                    format!("admin drain {node} --timeout 600"),
                    format!("admin undrain {node}"),
                ];
            }
            Self::RollingRestart => {
                let other_node = (node + 1) % node_count;
                return vec![format!("admin rolling-restart --node {node} --node {other_node}")];
            }
        };
        vec![format!("fault {specs}")]
    }
}
