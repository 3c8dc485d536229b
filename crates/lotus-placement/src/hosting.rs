//! Starts and stops this node's replicas as the layout changes, and reports on those that lead.

use super::handle::Startup;
use super::planner::{GroupReport, Report};
use super::{Change, Control, Submission};
use lotus_journal::DiskLevel;
use lotus_replication::{Group, GroupStatus, Readiness, Replicas};
use lotus_runtime::{Supervisor, SupervisorOptions, Time};
use lotus_transport::{CONTROL_GROUP, GroupId, NodeState};
use lotus_types::NodeId;
use std::collections::{BTreeMap, BTreeSet};

/// The application's side of the replicas that a node runs.
pub trait GroupHost {
    /// Starts the replica of `group` with [`Replicas::start_group`], and whatever uses it.
    fn start_group(&self, group: GroupId) -> Group;

    /// Stops every process that [`start_group`](Self::start_group) started.
    fn stop_group(&self, group: GroupId);

    /// Returns a counter of the work that `group` has done. Its rate is the group's load.
    fn count_work(&self, group: GroupId) -> Option<u64>;
}

struct HostedGroup {
    group: Group,
    last_sample: Option<(Time, u64)>,
    load: u32,
}

/// It outlives the placement process, as the replicas do.
pub(super) struct Hosting {
    control: Control,
    replicas: Replicas,
    application: Box<dyn GroupHost>,
    parent: Supervisor,
    /// Supervises the replica of the control group.
    control_supervisor: Option<Supervisor>,
    groups: BTreeMap<GroupId, HostedGroup>,
    /// The groups that run or have data here, although the layout does not say so.
    obsolete_groups: BTreeSet<GroupId>,
    layout_version: Option<u64>,
    barrier: Barrier,
}

/// After a damaged state file, the layout can be older than the node's replicas. So nothing is
/// deleted until one change has passed through the control group since the node started.
enum Barrier {
    Due,
    Pending(Submission),
    /// Holds the version of that change.
    Passed(u64),
}

impl Hosting {
    pub fn new(
        control: Control,
        parent: Supervisor,
        replicas: Replicas,
        application: Box<dyn GroupHost>,
    ) -> Self {
        Self {
            obsolete_groups: replicas.list_stored_groups().into_iter().collect(),
            control,
            replicas,
            application,
            parent,
            control_supervisor: None,
            groups: BTreeMap::new(),
            layout_version: None,
            barrier: Barrier::Due,
        }
    }

    /// Starts the missing replicas and passes on the targets. Returns whether the layout is new.
    pub fn follow_layout(&mut self) -> bool {
        let (layout, startup) = (self.control.get_layout(), &self.control.0.startup);
        if startup.get() == Startup::StartingReplicas {
            startup.set(Startup::Complete);
            if self.control.0.main_shard.is_none() {
                self.control.follow_layout_record();
            }
        }
        if self.layout_version == Some(layout.version) {
            return false;
        }
        // Version 0 is computed from the cluster file, so it shows no registration. The placement
        // also has the nodes that have only connected, which proves none.
        let placement = self.control.0.peers.get_placement();
        let is_unknown = |node: &NodeId| {
            !placement.is_founder(*node)
                && self.control.0.listed_nodes.contains(*node)
                && (layout.version == 0 || node.get_index() >= layout.placement.get_node_count())
        };
        self.replicas.set_unknown_nodes(placement.iterate_nodes().filter(is_unknown).collect());
        self.obsolete_groups.extend(self.groups.keys());
        for id in layout.iterate_hosted_groups(self.control.0.peers.get_local_node()) {
            self.obsolete_groups.remove(&id);
            if !self.groups.contains_key(&id) && self.replicas.is_assigned(id) {
                let group = self.start_group(id);
                self.groups.insert(id, HostedGroup { group, last_sample: None, load: 0 });
            }
        }
        let is_draining =
            |node: &NodeId| layout.placement.get_node_state(*node) != NodeState::Active;
        let draining_nodes = layout.placement.iterate_nodes().filter(is_draining).collect();
        for (&id, hosted) in &self.groups {
            hosted.group.set_draining_nodes(draining_nodes);
            hosted.group.set_target_voters(layout.placement.get_voters(id));
            hosted.group.set_retiring_nodes(layout.iterate_retiring_nodes(id).collect());
        }
        self.layout_version = Some(layout.version);
        true
    }

    fn start_group(&mut self, id: GroupId) -> Group {
        if id != CONTROL_GROUP {
            return self.application.start_group(id);
        }
        let supervisor = self.parent.start_supervisor("control-log", SupervisorOptions::default());
        let group = self.replicas.start_group(self.control_supervisor.insert(supervisor), id);
        self.control.set_group(Some(group.clone()));
        group
    }

    /// Stops at most one obsolete replica, because freeing its memory takes scheduler time.
    pub fn stop_obsolete_group(&mut self) {
        if self.obsolete_groups.is_empty() || !self.pass_barrier() {
            return;
        }
        self.follow_layout();
        let Some(id) = self.obsolete_groups.pop_first() else { return };
        if self.groups.remove(&id).is_some() {
            tracing::info!(group = id.0, "stopping a replica that has moved");
            match self.control_supervisor.take_if(|_| id == CONTROL_GROUP) {
                Some(supervisor) => {
                    self.control.set_group(None);
                    self.parent.stop_child(&supervisor.get_handle());
                }
                None => self.application.stop_group(id),
            }
        }
        self.replicas.stop_group(id);
    }

    fn pass_barrier(&mut self) -> bool {
        if let Barrier::Pending(submission) = &mut self.barrier
            && let Some(result) = submission.take_result()
        {
            self.barrier = result.map_or(Barrier::Due, Barrier::Passed);
        }
        if matches!(self.barrier, Barrier::Due) {
            self.barrier = Barrier::Pending(self.control.submit(Change::WriteRecords(Vec::new())));
        }
        matches!(self.barrier, Barrier::Passed(version) if self.control.get_version() >= version)
    }

    /// Sets each group's load to its rate of work since the last call.
    pub fn measure_loads(&mut self, now: Time) {
        for (&id, hosted) in self.groups.range_mut(..CONTROL_GROUP) {
            let sample = self.application.count_work(id).map(|count| (now, count));
            let samples = std::mem::replace(&mut hosted.last_sample, sample).zip(sample);
            hosted.load = samples.map_or(0, |((start, old_count), (_, count))| {
                (count.saturating_sub(old_count) as f64 / (now - start).as_secs_f64()) as u32
            });
        }
    }

    pub fn create_report(&self) -> Report {
        let local_node = self.control.0.peers.get_local_node();
        let layout = self.control.get_layout();
        let create_group_report = |HostedGroup { group, load, .. }: &HostedGroup| {
            let (term, status) = (group.get_serving_term()?, group.get_status());
            // A move ends once a replica is complete, even if its disk is too slow for a leader.
            let is_moving = layout.iterate_retiring_nodes(group.get_id()).next().is_some();
            let followers = status.followers.iter().filter(|follower| {
                let is_complete = is_moving && !self.control.0.peers.is_suspected(follower.node);
                (follower.is_caught_up || is_complete) && follower.readiness == Readiness::Ready
            });
            let ready_leader = (status.history.missing_entry_count == 0).then_some(local_node);
            let is_suspected = |node| self.control.0.peers.is_suspected(node);
            let is_settled = status.is_settled
                || (is_moving && awaits_only_new_voters(&status, local_node, is_suspected));
            Some(GroupReport {
                group: group.get_id().0,
                term,
                load: *load,
                is_settled,
                ready_nodes: followers.map(|follower| follower.node).chain(ready_leader).collect(),
            })
        };
        let is_stalled = (self.groups.values())
            .any(|hosted| hosted.group.get_status().readiness == Readiness::Stalled);
        let is_dependent = |group: &&Group| {
            layout.iterate_retiring_nodes(group.get_id()).next().is_some() && {
                let GroupStatus { is_serving, readiness, history, .. } = group.get_status();
                // A replica that has not caught up does not know its gaps yet.
                !(is_serving || readiness == Readiness::Ready) || history.missing_entry_count > 0
            }
        };
        let groups = self.groups.values().map(|hosted| &hosted.group);
        Report {
            layout_version: self.layout_version.unwrap_or(0),
            disk_level: if is_stalled { DiskLevel::Full } else { self.replicas.get_disk_level() },
            groups: self.groups.values().filter_map(create_group_report).collect(),
            dependent_groups: groups.filter(is_dependent).map(|group| group.get_id().0).collect(),
        }
    }
}

/// Returns whether every member of the group that `leader` leads is a target voter, and one of the
/// target voters that have yet to join is suspected. The move has then ended as far as it can.
fn awaits_only_new_voters(
    status: &GroupStatus,
    leader: NodeId,
    is_suspected: impl Fn(NodeId) -> bool,
) -> bool {
    let GroupStatus { followers, voters, target_voters, .. } = status;
    let mut replicas = followers.iter().map(|follower| follower.node).chain([leader]);
    replicas.all(|node| target_voters.contains(&node))
        && target_voters.iter().any(|node| !voters.contains(node) && is_suspected(*node))
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_replication::FollowerStatus;

    #[test]
    fn ends_a_move_beside_a_dead_new_voter_only_if_no_retiring_replica_is_a_member() {
        for (follower_ids, dead_id, expected) in
            [(&[1, 2][..], 2, true), (&[1, 2], 1, false), (&[1, 2, 3], 2, false)]
        {
            let create_follower = |&id| FollowerStatus {
                node: NodeId(id),
                matched_index: 0,
                lag: 0,
                is_caught_up: true,
                readiness: Readiness::Ready,
            };
            let status = GroupStatus {
                voters: [0, 1].map(NodeId).into(),
                target_voters: [0, 1, 2].map(NodeId).into(),
                followers: follower_ids.iter().map(create_follower).collect(),
                ..GroupStatus::default()
            };

            let actual = awaits_only_new_voters(&status, NodeId(0), |node| node.0 == dead_id);

            assert_eq!(actual, expected, "{follower_ids:?}, node {dead_id} is dead");
        }
    }
}
