//! The history that placement decisions need: how long nodes have been up or down, and how much
//! load each group has sustained. A new control leader starts without any.

use crate::Layout;
use lotus_journal::DiskLevel;
use lotus_runtime::Time;
use lotus_transport::{GroupId, NodeSet};
use lotus_types::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// Load counts once it has lasted this long, so a shorter burst moves nothing.
const LOAD_WINDOW: Duration = Duration::from_secs(3);
/// Likewise for the move of a standby, which always copies its journal.
const APPLIED_LOAD_WINDOW: Duration = Duration::from_secs(10);
/// A new replica is not moved for load for this long.
const REPLICA_COOLDOWN: Duration = Duration::from_secs(300);
const REPORT_LIFETIME: Duration = Duration::from_secs(2);
/// After its preferred leader has changed, a group is not moved for load for this long.
const MOVE_COOLDOWN: Duration = Duration::from_secs(30);
/// After a failure a node is stable in half of `heal_delay`, or of this if it is shorter. Each
/// further recent failure doubles that.
const MAX_STABILITY_BASE: Duration = Duration::from_secs(10);
const MAX_FAILURE_COUNT: u32 = 7;

/// What a node tells the control leader periodically.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    /// The version of the layout that the node's replicas follow.
    pub layout_version: u64,
    /// A stalled disk counts as full.
    pub disk_level: DiskLevel,
    /// The groups that the node leads.
    pub groups: Vec<GroupReport>,
    /// The groups in which the node's replica may need entries of a retiring one.
    pub dependent_groups: Vec<u16>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GroupReport {
    pub group: u16,
    pub term: u64,
    /// The application's units of work per second.
    pub load: u32,
    /// Whether the group's members are its target voters, or at the end of a move some of them while
    /// another is down.
    pub is_settled: bool,
    /// The replicas that could lead at once and hold the whole history.
    pub ready_nodes: NodeSet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Health {
    /// Down for `heal_delay` without interruption.
    Dead,
    Down,
    Up,
    /// Up for long enough to be given work that could stay where it is.
    Stable,
}

/// The extremes of a load during a window, or the sums of such extremes.
#[derive(Clone, Copy, Default)]
pub(super) struct LoadRange {
    /// 0 until the window is full.
    pub min: u64,
    pub max: u64,
}

impl std::ops::AddAssign for LoadRange {
    fn add_assign(&mut self, other: Self) {
        (self.min, self.max) = (self.min + other.min, self.max + other.max);
    }
}

pub(super) struct GroupView {
    pub leader: NodeId,
    /// The leader reports so, and every host that is up knows the target.
    pub is_settled: bool,
    pub ready_nodes: NodeSet,
    /// The target voters that have not reported that they need no entry of a retiring replica.
    pub dependent_nodes: NodeSet,
    /// During [`LOAD_WINDOW`].
    pub load: LoadRange,
    /// During [`APPLIED_LOAD_WINDOW`].
    pub applied_load: LoadRange,
    /// The voters that were added during [`REPLICA_COOLDOWN`].
    pub new_nodes: NodeSet,
    pub has_moved_recently: bool,
}

/// The state of the cluster at one time.
pub(crate) struct Observation {
    /// Indexed by node id.
    pub(super) health: Vec<Health>,
    /// From each node's latest report, indexed by node id.
    pub(super) disk_levels: Vec<DiskLevel>,
    /// The nodes whose disks have been unfit for a new replica for `heal_delay`.
    pub(super) unfit_nodes: NodeSet,
    /// The nodes that are up, but have sent no recent report for the current layout.
    pub(super) unreported_nodes: NodeSet,
    /// The groups whose leader follows the current layout.
    pub(super) groups: BTreeMap<GroupId, GroupView>,
}

impl Observation {
    pub(super) fn is_dead(&self, node: NodeId) -> bool {
        self.health[node.get_index()] == Health::Dead
    }
}

struct NodeHistory {
    is_up: bool,
    since: Time,
    failure_count: u32,
}

#[derive(Default)]
struct GroupHistory {
    /// The first sample precedes the longer window, once there have been samples for that long.
    loads: VecDeque<(Time, u32)>,
    preferred_leader: Option<NodeId>,
    cooldown_end: Time,
    /// Has every voter.
    replica_cooldown_ends: BTreeMap<NodeId, Time>,
}

impl GroupHistory {
    fn compute_load(&self, now: Time, window: Duration) -> LoadRange {
        let first_index = self.loads.iter().rposition(|&(time, _)| now - time >= window);
        let loads = self.loads.range(first_index.unwrap_or(0)..).map(|&(_, load)| u64::from(load));
        let min = first_index.and(loads.clone().min());
        LoadRange { min: min.unwrap_or(0), max: loads.max().unwrap_or(0) }
    }

    /// Starts the cooldowns for what has changed, and returns the `voters` that are in one.
    fn record_voters(&mut self, now: Time, voters: &[NodeId]) -> NodeSet {
        let previous_leader = self.preferred_leader.replace(voters[0]);
        if previous_leader.is_some_and(|previous| previous != voters[0]) {
            self.cooldown_end = now + MOVE_COOLDOWN;
        }
        let new_end = previous_leader.map_or(now, |_| now + REPLICA_COOLDOWN);
        let ends = &mut self.replica_cooldown_ends;
        ends.retain(|node, _| voters.contains(node));
        voters.iter().copied().filter(|&node| now < *ends.entry(node).or_insert(new_end)).collect()
    }
}

pub(crate) struct Observer {
    heal_delay: Duration,
    nodes: BTreeMap<NodeId, NodeHistory>,
    reports: BTreeMap<NodeId, (Time, Report)>,
    /// Since when each node has reported a disk level above `Low`.
    unfit_times: BTreeMap<NodeId, Time>,
    groups: BTreeMap<u16, GroupHistory>,
}

impl Observer {
    pub fn new(heal_delay: Duration) -> Self {
        let (nodes, reports, unfit_times, groups) = Default::default();
        Self { heal_delay, nodes, reports, unfit_times, groups }
    }

    fn get_stability_delay(&self, failure_count: u32) -> Duration {
        let factor = failure_count.checked_sub(1).map_or(0, |exponent| 1 << exponent);
        self.heal_delay.min(MAX_STABILITY_BASE) / 2 * factor
    }

    pub fn record_liveness(&mut self, now: Time, node: NodeId, is_up: bool) {
        let max_delay = self.get_stability_delay(MAX_FAILURE_COUNT);
        let history =
            self.nodes.entry(node).or_insert(NodeHistory { is_up, since: now, failure_count: 0 });
        if history.is_up && !is_up {
            let recent_count =
                if now - history.since > max_delay { 0 } else { history.failure_count };
            history.failure_count = MAX_FAILURE_COUNT.min(recent_count + 1);
            self.reports.remove(&node);
        }
        if std::mem::replace(&mut history.is_up, is_up) != is_up {
            history.since = now;
        }
    }

    pub fn record_report(&mut self, now: Time, node: NodeId, report: Report) {
        for &GroupReport { group, load, .. } in &report.groups {
            let loads = &mut self.groups.entry(group).or_default().loads;
            loads.push_back((now, load));
            while loads.get(1).is_some_and(|&(time, _)| now - time >= APPLIED_LOAD_WINDOW) {
                loads.pop_front();
            }
        }
        if report.disk_level > DiskLevel::Low {
            self.unfit_times.entry(node).or_insert(now);
        } else {
            self.unfit_times.remove(&node);
        }
        self.reports.insert(node, (now, report));
    }

    fn get_health(&self, now: Time, node: NodeId) -> Health {
        let Some(history) = self.nodes.get(&node) else { return Health::Down };
        let duration = now - history.since;
        match history.is_up {
            true if duration >= self.get_stability_delay(history.failure_count) => Health::Stable,
            true => Health::Up,
            false if duration >= self.heal_delay => Health::Dead,
            false => Health::Down,
        }
    }

    pub fn create_observation(&mut self, now: Time, layout: &Layout) -> Observation {
        let placement = &layout.placement;
        let health: Vec<_> = placement.iterate_nodes().map(|id| self.get_health(now, id)).collect();
        let get_report = |node| {
            let (time, report) = self.reports.get(&node)?;
            (now - *time < REPORT_LIFETIME && report.layout_version == layout.version)
                .then_some(report)
        };
        let mut leaders = BTreeMap::<u16, (NodeId, GroupReport)>::new();
        for node in placement.iterate_nodes() {
            for &report in get_report(node).iter().flat_map(|report| &report.groups) {
                if leaders.get(&report.group).is_none_or(|(_, other)| other.term < report.term) {
                    leaders.insert(report.group, (node, report));
                }
            }
        }
        // A host with an older layout would undo the move if it became the leader.
        let is_informed =
            |node: NodeId| health[node.get_index()] < Health::Up || get_report(node).is_some();
        let unreported_nodes =
            placement.iterate_nodes().filter(|&node| !is_informed(node)).collect();
        let groups = placement.iterate_all_groups().filter_map(|group| {
            let (&(leader, report), history) =
                (leaders.get(&group.0)?, self.groups.get_mut(&group.0)?);
            let new_nodes = history.record_voters(now, placement.get_voters(group));
            let view = GroupView {
                leader,
                is_settled: report.is_settled && layout.iterate_hosts(group).all(is_informed),
                ready_nodes: report.ready_nodes,
                dependent_nodes: placement
                    .get_voters(group)
                    .iter()
                    .copied()
                    .filter(|&node| {
                        get_report(node)
                            .is_none_or(|report| report.dependent_groups.contains(&group.0))
                    })
                    .collect(),
                load: history.compute_load(now, LOAD_WINDOW),
                applied_load: history.compute_load(now, APPLIED_LOAD_WINDOW),
                new_nodes,
                has_moved_recently: now < history.cooldown_end,
            };
            Some((group, view))
        });
        let groups = groups.collect();
        let get_disk_level = |node| {
            self.reports.get(&node).map_or(DiskLevel::Normal, |(_, report)| report.disk_level)
        };
        let disk_levels = placement.iterate_nodes().map(get_disk_level).collect();
        let unfit_nodes =
            self.unfit_times.iter().filter(|&(_, &time)| now - time >= self.heal_delay);
        let unfit_nodes = unfit_nodes.map(|(&node, _)| node).collect();
        Observation { health, disk_levels, unfit_nodes, unreported_nodes, groups }
    }
}
