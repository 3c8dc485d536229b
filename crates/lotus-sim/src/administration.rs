//! An operator who adds, drains and removes nodes and writes control records, and the checks that
//! the cluster then converges.

use crate::fault::Fault;
use crate::network::{HostIndex, Service, get_address};
use crate::plan::{NodePlan, Plan};
use crate::random::{Random, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_placement::{
    Change, ChangeError, Control, JoinedNode, Layout, LayoutChange, RecordWrite, Submission,
};
use lotus_replication::RecoveryPhase;
use lotus_transport::{CONTROL_GROUP, NodeState};
use lotus_types::NodeId;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

const CONVERGENCE_TIMEOUT: u64 = 30 * SECOND;
const COUNTER_KEY: &str = "simulation/counter";

#[derive(Clone, Copy, Debug)]
pub(crate) enum AdminAction {
    Join,
    /// Undrains the node when the fault ends.
    Drain(HostIndex),
    Remove(HostIndex),
    /// Increments a counter record with compare-and-set, and writes a key of its own with it.
    WriteRecord,
}

#[derive(Default)]
pub(crate) struct Administration {
    /// The state that each node is meant to reach. Failed submissions are repeated until it does.
    pub goals: BTreeMap<HostIndex, NodeState>,
    writes: Vec<Submission>,
    write_results: Vec<Result<u64, ChangeError>>,
    layout_changes: Vec<Submission>,
}

/// Adds machines that can join, and makes healing and balancing react to ordinary faults and load.
pub(crate) fn enable_administration(plan: &mut Plan, mut random: Random) {
    plan.has_administration = true;
    plan.control.heal_delay = Duration::from_millis(random.choose(&[100, 300, 800]));
    plan.control.balance_threshold = random.choose(&[10, 10_000]);
    for _ in 0..random.draw_uniform(1..=3) {
        add_spare_node(plan, random.draw_index(3) as u16);
    }
}

pub(crate) fn add_spare_node(plan: &mut Plan, zone: u16) {
    plan.nodes.push(NodePlan { zone, is_matching: true, is_gateway: true, drift_ppm: 0 });
    plan.spare_count += 1;
}

fn get_write_key(index: usize) -> String {
    format!("simulation/write-{index}")
}

fn read_counter(control: &Control) -> (usize, u64) {
    control.get_record(COUNTER_KEY).map_or((0, 0), |record| (record.value.len(), record.version))
}

impl Simulation {
    /// Returns the newest layout that any node has had, and tells the nodes its version.
    pub fn refresh_layout(&mut self) -> Arc<Layout> {
        let layouts = self.nodes.iter().filter_map(|node| Some(node.get_control()?.get_layout()));
        let newest = layouts.chain([self.layout.clone()]).max_by_key(|layout| layout.version);
        self.layout = newest.expect("the chain is not empty");
        self.nodes.iter_mut().for_each(|node| node.newest_layout_version = self.layout.version);
        self.layout.clone()
    }

    pub fn draw_admin_fault(&self, random: &mut Random) -> Fault {
        let [through, node] = [(); 2].map(|()| random.draw_index(self.nodes.len()));
        let action = match random.draw_uniform(0..=9) {
            0..=2 => AdminAction::Join,
            3 | 4 if self.can_spare_node(node) => AdminAction::Drain(node),
            5 | 6 if self.can_spare_node(node) => AdminAction::Remove(node),
            7 => {
                let voters = self.layout.placement.get_voters(CONTROL_GROUP);
                let majority = voters.iter().take(voters.len() / 2 + 1);
                return Fault::Pause { nodes: majority.map(|node| node.get_index()).collect() };
            }
            _ => AdminAction::WriteRecord,
        };
        Fault::Admin { through, action }
    }

    fn is_active(&self, node: HostIndex) -> bool {
        let initial = (node < self.plan.get_founder_count()).then_some(&NodeState::Active);
        self.administration.goals.get(&node).or(initial) == Some(&NodeState::Active)
    }

    /// Returns whether `node` is active, and three matching zones, two gateway zones and room for
    /// every replica remain without it.
    fn can_spare_node(&self, node: HostIndex) -> bool {
        let count_zones = |has_role: fn(&NodePlan) -> bool| {
            let others = (0..self.nodes.len()).filter(|&host| host != node && self.is_active(host));
            let plans = others.map(|host| self.plan.nodes[host]).filter(has_role);
            BTreeSet::from_iter(plans.map(|plan| plan.zone)).len()
        };
        let count_usable_nodes = |zone| {
            let hosts = (0..self.nodes.len()).filter(|&host| host != node && self.is_active(host));
            let plans = hosts.map(|host| self.plan.nodes[host]);
            plans.filter(|plan| plan.is_matching && plan.zone == zone).count().min(2)
        };
        self.is_active(node)
            && (!self.plan.replica_counts.contains(&5)
                || (0..3).map(count_usable_nodes).sum::<usize>() >= 5)
            && count_zones(|plan| plan.is_matching) == 3
            && count_zones(|plan| plan.is_gateway) >= 2
    }

    /// Returns whether node `through` took a submission.
    pub fn start_admin_action(&mut self, through: HostIndex, action: AdminAction) -> bool {
        let (node, goal) = match action {
            AdminAction::Join => {
                let mut spare_nodes = self.plan.get_founder_count()..self.nodes.len();
                let node = spare_nodes.find(|node| !self.administration.goals.contains_key(node));
                let Some(node) = node else { return false };
                self.nodes[node].is_absent = false;
                self.network.wake_host(node, self.now);
                (node, NodeState::Active)
            }
            AdminAction::Drain(node) => (node, NodeState::Draining),
            AdminAction::Remove(node) => (node, NodeState::Removed),
            AdminAction::WriteRecord => return self.write_record(through),
        };
        self.administration.goals.insert(node, goal);
        self.submit_next_change(through)
    }

    pub fn end_drain(&mut self, through: HostIndex, node: HostIndex) {
        self.administration.goals.insert(node, NodeState::Active);
        self.submit_next_change(through);
    }

    pub fn submit_change(&mut self, through: HostIndex, change: Change) -> Option<Submission> {
        self.network.wake_host(through, self.now);
        self.nodes[through].access_venue(self.now, |node| node.get_control().submit(change))
    }

    fn write_record(&mut self, through: HostIndex) -> bool {
        let Some((count, version)) = self.nodes[through].get_control().map(read_counter) else {
            return false;
        };
        let (key, value) = (get_write_key(self.administration.writes.len()), vec![0; count + 1]);
        let writes = vec![
            RecordWrite { key, value: Default::default(), expected_version: None },
            RecordWrite {
                key: COUNTER_KEY.into(),
                value: value.into(),
                expected_version: Some(version),
            },
        ];
        let submission = self.submit_change(through, Change::WriteRecords(writes));
        submission.map(|submission| self.administration.writes.push(submission)).is_some()
    }

    /// Lists the changes that the goals still need, the ones that others depend on first.
    fn list_due_changes(&mut self) -> Vec<LayoutChange> {
        let (layout, mut changes) = (self.refresh_layout(), Vec::new());
        for (&host, &goal) in &self.administration.goals {
            let node = NodeId(host as u16);
            if host >= layout.placement.get_node_count() {
                let joined = JoinedNode {
                    peer_address: get_address(host, Service::Peer),
                    client_address: get_address(host, Service::Feed),
                    description: self.plan.describe_node(host),
                };
                changes.push(LayoutChange::AddNode(node, self.plan.nodes[host].into(), joined));
                continue;
            }
            match (layout.placement.get_node_state(node), goal) {
                (NodeState::Active, NodeState::Removed) => {
                    changes.push(LayoutChange::SetNodeState(node, NodeState::Draining));
                }
                (state, _) if state != goal => changes.push(LayoutChange::SetNodeState(node, goal)),
                _ => {}
            }
        }
        changes.sort_by_key(|change| {
            matches!(change, LayoutChange::SetNodeState(_, NodeState::Removed))
        });
        changes
    }

    fn submit_next_change(&mut self, through: HostIndex) -> bool {
        let change = self.list_due_changes().into_iter().next();
        let submission =
            change.and_then(|change| self.submit_change(through, Change::Layout(change)));
        submission.map(|submission| self.administration.layout_changes.push(submission)).is_some()
    }

    /// Waits until every goal is reached, and switches off the removed machines. All faults must
    /// have ended.
    pub fn complete_administration(&mut self) -> Verdict {
        self.wait_until(CONVERGENCE_TIMEOUT, |simulation| {
            simulation.vote_for_former_voters();
            let pending = &mut simulation.administration.layout_changes;
            pending.retain_mut(|submission| submission.take_result().is_none());
            let (is_idle, changes) = (pending.is_empty(), simulation.list_due_changes());
            let through = (0..simulation.nodes.len()).find(|&node| simulation.is_active(node));
            if let Some(through) = through.filter(|_| is_idle) {
                simulation.submit_next_change(through);
            }
            let is_complete = is_idle && changes.is_empty();
            is_complete.then_some(()).ok_or_else(|| {
                let statuses =
                    Vec::from_iter(simulation.nodes.iter().map(|node| node.get_status()));
                format!("{changes:?} remain in {:?}: {statuses:?}", simulation.layout)
            })
        })?;
        for (&node, &goal) in &self.administration.goals {
            if goal == NodeState::Removed {
                self.nodes[node].is_absent = true;
                self.nodes[node].stop(false, &mut self.network, self.now);
            }
        }
        Ok(())
    }

    /// Waits until the control group has a leader, and overrides its wait if a majority lost data.
    pub fn recover_control_group(&mut self) -> Verdict {
        self.wait_until(CONVERGENCE_TIMEOUT, |simulation| {
            let mut result = Err("the control group has no leader".to_owned());
            for host in 0..simulation.nodes.len() {
                let control = simulation.nodes[host].get_control();
                let Some(group) = control.and_then(Control::get_group) else { continue };
                if group.get_serving_term().is_some() {
                    result = Ok(());
                } else if group.get_status().recovery == Some(RecoveryPhase::MajorityLostData) {
                    simulation.force_group(host, lotus_transport::CONTROL_GROUP, false);
                }
            }
            result
        })
    }

    /// Loses a node permanently, if the cluster can spare one, and checks that it heals.
    pub fn lose_random_node(&mut self, random: &mut Random) -> Verdict {
        let nodes = Vec::from_iter((0..self.nodes.len()).filter(|&node| self.can_spare_node(node)));
        if nodes.is_empty() { Ok(()) } else { self.lose_node(random.choose(&nodes)) }
    }

    pub fn lose_node(&mut self, node: HostIndex) -> Verdict {
        tracing::info!(node, "a node is lost permanently");
        self.applied_faults.insert("PermanentLoss".to_owned());
        self.nodes[node].is_absent = true;
        self.nodes[node].stop(false, &mut self.network, self.now);
        self.wait_until_healthy()
    }

    /// Checks that the control group is healthy, every node has its state, and no replica is moving.
    pub fn check_layout(&self) -> Result<(), String> {
        let controls = Vec::from_iter(self.nodes.iter().filter_map(|node| node.get_control()));
        let versions = BTreeSet::from_iter(controls.iter().map(|control| control.get_version()));
        if versions.len() != 1 {
            return Err(format!("the nodes have the control versions {versions:?}"));
        }
        let groups =
            Vec::from_iter(controls.iter().filter_map(|control| control.get_status().replica));
        if groups.iter().any(|group| group.recovery.is_some())
            || !groups.iter().any(|group| group.is_settled)
        {
            return Err(format!("the control group is not healthy: {groups:?}"));
        }
        let layout = controls[0].get_layout();
        let is_resized = |group: lotus_transport::GroupId| {
            let count = layout.placement.get_voters(group).len();
            // A group that grows has no retiring replica, so only its leader shows that it has yet to end.
            let partition = lotus_types::PartitionId(group.0);
            let mut statuses = self.nodes.iter().filter_map(|it| it.get_group_status(partition));
            let is_growing = count == 5 && statuses.any(|it| it.is_serving && !it.is_settled);
            let expected = controls[0].get_replica_count();
            !is_growing && (count < 3 || expected.is_none_or(|expected| count == expected))
        };
        let is_absent_host = |node: NodeId| {
            self.nodes[node.get_index()].is_absent && layout.iterate_hosted_groups(node).count() > 0
        };
        if layout.placement.iterate_nodes().any(is_absent_host)
            || !layout.retiring_replicas.is_empty()
            || !layout.placement.iterate_groups().all(is_resized)
        {
            return Err(format!("replicas have yet to move: {layout:?}"));
        }
        Ok(())
    }

    /// Checks on every node that each write took effect once or not at all, as its result says.
    pub fn check_records(&mut self) -> Verdict {
        self.wait_until(CONVERGENCE_TIMEOUT, |simulation| {
            let Administration { writes, write_results, .. } = &mut simulation.administration;
            while let Some(submission) = writes.get_mut(write_results.len()) {
                write_results.push(submission.take_result().ok_or("a write has no result")?);
            }
            simulation.check_layout()
        })?;
        let mut violations = Vec::new();
        for control in self.nodes.iter().filter_map(|node| node.get_control()) {
            let mut applied_count = 0;
            for (index, result) in self.administration.write_results.iter().enumerate() {
                let version =
                    control.get_record(&get_write_key(index)).map(|record| record.version);
                applied_count += usize::from(version.is_some());
                if *result != Err(ChangeError::Unavailable) && result.clone().ok() != version {
                    violations
                        .push(format!("write {index} has {result:?} but version {version:?}"));
                }
            }
            let (count, _) = read_counter(control);
            if count != applied_count {
                violations.push(format!("{applied_count} increments give the count {count}"));
            }
        }
        if violations.is_empty() { Ok(()) } else { Err(violations) }
    }
}
