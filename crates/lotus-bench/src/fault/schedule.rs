//! Starts and ends faults at their times.

use super::{
    FaultKind, FaultTarget, ScheduledFault,
    effects::{ActiveFault, Impairments, ProcessState, compute_impairments, compute_process_state},
};
use crate::{
    map_concurrently,
    status::{fetch_status, list_replicas},
};
use anyhow::{Context, Result};
use lotus_admin::{ClusterStatus, CrashTarget, LocalCluster, NodeFault, PartitionSummary};
use lotus_types::{PartitionId, Symbol};
use std::net::TcpStream;
use std::time::{Duration, Instant};

/// How long a symbolic target waits for its partition to have a leader.
const LEADER_TIMEOUT: Duration = Duration::from_secs(5);
const ADMIN_TIMEOUT: Duration = Duration::from_secs(1);
const START_TIMEOUT: Duration = Duration::from_secs(30);
/// Fetching the status takes milliseconds, which would delay and shorten a brief fault.
const STATUS_LEAD: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// Something that a [`FaultSchedule`] has just done.
#[derive(Clone, Debug)]
pub enum FaultEvent {
    /// A fault has taken effect.
    Started {
        /// The fault.
        spec: ScheduledFault,
        /// When its injection began.
        time: Instant,
        /// What its target resolved to.
        nodes: Vec<u16>,
        /// The partitions that those nodes led, or the one of a crashed instrument.
        partitions: Vec<PartitionId>,
    },
    /// A killed node's process was started.
    Restarted(u16),
    /// A fault has ended.
    Ended(ScheduledFault),
}

#[derive(Clone, Default)]
struct NodeState {
    process: ProcessState,
    /// What the node has confirmed.
    impairments: Impairments,
}

/// Executes a validated list of faults. Times count from a start that the caller chooses.
pub struct FaultSchedule<'a> {
    cluster: &'a LocalCluster,
    /// Latest first.
    pending: Vec<ScheduledFault>,
    active: Vec<ActiveFault>,
    nodes: Vec<NodeState>,
    /// The status for the next faults, fetched shortly before they are due.
    next_status: Option<ClusterStatus>,
    /// Why a running node does not have its impairments yet.
    admin_error: Option<anyhow::Error>,
}

fn get_end(spec: &ScheduledFault) -> Option<Duration> {
    match spec.fault.kind {
        FaultKind::Crash => Some(spec.start),
        _ => spec.fault.duration.map(|duration| spec.start + duration),
    }
}

fn find_partition(status: &ClusterStatus, symbol: Symbol) -> &PartitionSummary {
    &status.partitions[usize::from(symbol.get_partition(status.partitions.len() as u16).0)]
}

impl<'a> FaultSchedule<'a> {
    /// Copies the data of every node that a rollback may target, and starts no fault yet.
    pub fn new(cluster: &'a LocalCluster, faults: &[ScheduledFault]) -> Result<Self> {
        let mut pending = faults.to_vec();
        pending.sort_by_key(|spec| spec.start);
        pending.reverse();
        let nodes = vec![NodeState::default(); cluster.get_node_ids().len()];
        let schedule = Self {
            cluster,
            pending,
            active: Vec::new(),
            nodes,
            next_status: None,
            admin_error: None,
        };
        for spec in faults.iter().filter(|spec| spec.fault.kind == FaultKind::Rollback) {
            let status = schedule.wait_for_leaders(&[*spec]);
            let nodes = match spec.fault.target.get_symbol() {
                Some(symbol) => list_replicas(find_partition(&status, symbol)),
                None => schedule.resolve_target(spec.fault.target, &status),
            };
            nodes.into_iter().try_for_each(|node| cluster.save_node_data(node))?;
        }
        Ok(schedule)
    }

    /// Returns when a fault next starts or ends, or `None` if none does.
    pub fn get_next_time(&self) -> Option<Duration> {
        let ends = self.active.iter().filter_map(|fault| get_end(&fault.spec));
        ends.chain(self.pending.last().map(|spec| spec.start)).min()
    }

    /// Returns whether a fault keeps `node` killed.
    pub fn is_killed(&self, node: u16) -> bool {
        self.nodes[usize::from(node)].process == ProcessState::Killed
    }

    /// Starts and ends the faults that are due at `elapsed`. Call it regularly: it also gives a
    /// restarted or resumed node its cuts and delays, once that answers.
    pub fn advance(
        &mut self,
        elapsed: Duration,
        observe: &mut impl FnMut(FaultEvent),
    ) -> Result<()> {
        while let Some(time) = self.get_next_time().filter(|&time| time <= elapsed) {
            self.end_faults(|spec| get_end(spec).is_some_and(|end| end <= time), observe)?;
            let index = self.pending.partition_point(|spec| spec.start > time);
            let due: Vec<_> = self.pending.drain(index..).rev().collect();
            if !due.is_empty() {
                self.start_faults(&due, observe)?;
            }
        }
        self.update_impairments();
        if self.next_status.is_none()
            && self.active.is_empty()
            && self.pending.last().is_some_and(|spec| spec.start <= elapsed + STATUS_LEAD)
        {
            self.next_status = Some(self.wait_for_leaders(&[]));
        }
        Ok(())
    }

    /// Ends every active fault.
    pub fn end_all(&mut self, observe: &mut impl FnMut(FaultEvent)) -> Result<()> {
        self.end_faults(|_| true, observe)?;
        self.confirm_impairments()
    }

    /// Waits until every running node has the cuts and delays of the active faults, and no others.
    pub fn confirm_impairments(&mut self) -> Result<()> {
        let deadline = Instant::now() + LEADER_TIMEOUT;
        while self.admin_error.is_some() && Instant::now() < deadline {
            std::thread::sleep(RETRY_INTERVAL);
            self.update_impairments();
        }
        self.admin_error.take().map_or(Ok(()), Err)
    }

    /// Returns the status once the partitions that `specs` name have leaders, or on a timeout.
    fn wait_for_leaders(&self, specs: &[ScheduledFault]) -> ClusterStatus {
        // The layout can have nodes that the cluster file lacks.
        let is_running = |node: u16| {
            self.nodes
                .get(usize::from(node))
                .is_none_or(|state| state.process == ProcessState::Running)
        };
        let deadline = Instant::now() + LEADER_TIMEOUT;
        loop {
            let status = fetch_status(self.cluster, is_running);
            let mut symbols = specs.iter().filter_map(|spec| spec.fault.target.get_symbol());
            if symbols.all(|symbol| find_partition(&status, symbol).leader.is_some())
                || Instant::now() > deadline
            {
                return status;
            }
            std::thread::sleep(RETRY_INTERVAL);
        }
    }

    fn resolve_target(&self, target: FaultTarget, status: &ClusterStatus) -> Vec<u16> {
        let list_replicas = |symbol| list_replicas(find_partition(status, symbol));
        let nodes = self.cluster.get_config().iterate_members();
        match target {
            FaultTarget::Node(id) => nodes.map(|node| node.id).filter(|&node| node == id).collect(),
            FaultTarget::Zone(zone) => {
                nodes.filter(|node| node.zone == zone).map(|node| node.id).collect()
            }
            FaultTarget::All => self.cluster.iterate_member_ids().collect(),
            FaultTarget::Owner(symbol) => list_replicas(symbol)[..1].to_vec(),
            FaultTarget::Standby(symbol) => list_replicas(symbol)[1..2].to_vec(),
            FaultTarget::Link(symbol) => list_replicas(symbol)[..2].to_vec(),
        }
    }

    /// Starts simultaneous faults. All their targets resolve before any takes effect.
    fn start_faults(
        &mut self,
        specs: &[ScheduledFault],
        observe: &mut impl FnMut(FaultEvent),
    ) -> Result<()> {
        let has_symbols = specs.iter().any(|spec| spec.fault.target.get_symbol().is_some());
        let status = (self.next_status.take().filter(|_| !has_symbols))
            .unwrap_or_else(|| self.wait_for_leaders(specs));
        let resolve_fault = |&spec: &ScheduledFault| ActiveFault {
            spec,
            nodes: self.resolve_target(spec.fault.target, &status),
        };
        let started: Vec<_> = specs.iter().map(resolve_fault).collect();
        for ActiveFault { spec, nodes } in &started {
            let is_listed = |node: &u16| self.cluster.get_node_ids().contains(node);
            anyhow::ensure!(
                !nodes.is_empty() && nodes.iter().all(is_listed),
                "fault {spec}: the target was removed, or is not in this cluster file"
            );
        }
        self.active.extend_from_slice(&started);
        let time = Instant::now();
        // SIGSTOP takes effect at once. Reaping a killed process can take longer than the outage.
        let stopped_nodes: Vec<_> = (self.cluster.get_node_ids())
            .filter(|&node| compute_process_state(&started, node) != ProcessState::Running)
            .collect();
        let is_terminated = |node: &u16| {
            let mut faults = started.iter().filter(|fault| fault.nodes.contains(node));
            faults.any(|fault| fault.spec.fault.kind == FaultKind::Stop)
        };
        let (terminated_nodes, paused_nodes): (Vec<_>, Vec<_>) =
            stopped_nodes.iter().copied().partition(is_terminated);
        self.cluster.pause_nodes(&paused_nodes)?;
        for &node in &stopped_nodes {
            self.nodes[usize::from(node)].process = compute_process_state(&self.active, node);
        }
        self.update_impairments();
        for ActiveFault { spec, nodes } in started.iter().cloned() {
            let partitions = match (spec.fault.kind, spec.fault.target.get_symbol()) {
                (FaultKind::Crash, Some(symbol)) => {
                    let target = CrashTarget::Instrument(symbol.to_string());
                    let client = self.cluster.get_admin_client(nodes[0]);
                    client.inject_fault(&NodeFault::CrashProcess { target })?;
                    vec![find_partition(&status, symbol).id]
                }
                _ => (status.partitions.iter())
                    .filter(|partition| partition.leader.is_some_and(|node| nodes.contains(&node)))
                    .map(|partition| partition.id)
                    .collect(),
            };
            observe(FaultEvent::Started { spec, time, nodes, partitions });
        }
        self.cluster.stop_nodes(&terminated_nodes)?;
        let killed_nodes: Vec<_> =
            stopped_nodes.into_iter().filter(|&node| self.is_killed(node)).collect();
        self.cluster.kill_nodes(&killed_nodes)?;
        for ActiveFault { spec, nodes } in &started {
            nodes.iter().try_for_each(|&node| match spec.fault.kind {
                FaultKind::Power => self.cluster.cut_power(node),
                FaultKind::Wipe => self.cluster.wipe_node(node),
                FaultKind::Rollback => self.cluster.rollback_node(node),
                _ => Ok(()),
            })?;
        }
        Ok(())
    }

    fn end_faults(
        &mut self,
        is_ended: impl Fn(&ScheduledFault) -> bool,
        observe: &mut impl FnMut(FaultEvent),
    ) -> Result<()> {
        let ended: Vec<_> = self.active.extract_if(.., |fault| is_ended(&fault.spec)).collect();
        for (node, state) in self.cluster.get_node_ids().zip(&mut self.nodes) {
            let process = compute_process_state(&self.active, node);
            let previous = std::mem::replace(&mut state.process, process);
            if previous == ProcessState::Killed && process != previous {
                self.cluster.start_node(node)?;
                state.impairments = Impairments::default();
                observe(FaultEvent::Restarted(node));
            }
            match process {
                _ if process == previous => {}
                ProcessState::Paused => self.cluster.pause_nodes(&[node])?,
                _ => self.cluster.resume_nodes(&[node])?,
            }
        }
        self.update_impairments();
        ended.into_iter().for_each(|fault| observe(FaultEvent::Ended(fault.spec)));
        Ok(())
    }

    fn update_impairments(&mut self) {
        let (cluster, node_count) = (self.cluster, self.nodes.len() as u16);
        let changes: Vec<_> = (cluster.get_node_ids().zip(&mut self.nodes))
            .filter(|(node, _)| !cluster.get_config().nodes[usize::from(*node)].removed)
            .map(|(node, state)| (node, compute_impairments(&self.active, node, node_count), state))
            .filter(|(_, required, state)| {
                state.process == ProcessState::Running && state.impairments != *required
            })
            .collect();
        let results = map_concurrently(changes, |(node, required, state)| {
            let client = cluster.get_admin_client(node).with_timeout(ADMIN_TIMEOUT);
            for change in required.list_changes(&state.impairments) {
                client
                    .inject_fault(&change)
                    .with_context(|| format!("node {node} took no fault"))?;
            }
            state.impairments = required;
            anyhow::Ok(())
        });
        self.admin_error = results.into_iter().find_map(Result::err);
    }
}

/// Ends every fault, whoever started it: resumes, restarts and reconnects all nodes.
pub fn clear_faults(cluster: &LocalCluster) -> Result<()> {
    let mut running_nodes = cluster.list_running_nodes()?;
    cluster.resume_nodes(&running_nodes)?;
    // A node that another program has started has no pid file.
    running_nodes.extend(cluster.list_locked_nodes()?);
    running_nodes.sort_unstable();
    running_nodes.dedup();
    let mut stopped_nodes = cluster.iterate_member_ids().filter(|id| !running_nodes.contains(id));
    stopped_nodes.try_for_each(|node| cluster.start_node(node))?;
    // A node that an earlier fault has just restarted does not listen yet.
    let deadline = Instant::now() + START_TIMEOUT;
    for node in running_nodes {
        let address = cluster.get_config().nodes[usize::from(node)].admin_address;
        while TcpStream::connect_timeout(&address, ADMIN_TIMEOUT).is_err()
            && Instant::now() < deadline
        {
            std::thread::sleep(RETRY_INTERVAL);
        }
        cluster.get_admin_client(node).inject_fault(&NodeFault::Clear)?;
    }
    Ok(())
}
