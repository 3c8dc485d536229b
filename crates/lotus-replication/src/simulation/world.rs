//! The event loop that drives the simulated replicas.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use lotus_journal::GroupId;
use lotus_runtime::Time;
use rand::Rng;
use rand_pcg::Pcg64Mcg;

use super::checker::{Checker, Cursor};
use super::disk::Disk;
use super::network::{Network, Packet};
use super::parameters::Parameters;
use super::{Failure, Summary, ViolationKind};
use crate::codec::encode_frame;
use crate::consensus::{
    ClockSample, ClusterEvidence, Consensus, Effect, MachineState, PeerView, Replica, Write,
};
use crate::message::Message;
use lotus_types::{MAX_CLUSTER_VERSION, NodeId};

/// How long the group may take to recover completely once the faults have ended.
pub(super) const PROGRESS_TIMEOUT: Duration = Duration::from_secs(5);
/// The nodes are assigned to the zones in turn.
const ZONE_COUNT: u16 = 3;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Event {
    Timer(usize),
    Sync(usize),
    Job(usize),
    Deliver { from: usize, to: usize },
    Connect(usize, usize),
    Detect { observer: usize, subject: usize },
    Propose,
}

/// The state of a running OS process.
pub(super) struct Running {
    pub consensus: Replica,
    pub views: Vec<PeerView>,
    pub cursor: Cursor,
    pub claimed_term: Option<u64>,
    /// Until when the node awaits the committed positions of other nodes.
    evidence_time: Time,
    timer: Time,
    /// Writes and jobs with their completion times, and whether the replica still awaits them.
    pub writes: VecDeque<(Time, Write, bool)>,
    pub jobs: VecDeque<(Time, Effect, bool)>,
}

#[derive(Default)]
pub(super) struct Node {
    pub running: Option<Running>,
    pub disk: Disk,
    pub old_disk: Disk,
    /// What its machine has kept since it booted.
    pub memory: Option<MachineState>,
    /// How far reverts have taken the clocks of its machine back.
    pub reverted_time_ms: u64,
    /// The disk and the memory of the machine that it has left.
    pub old_machine: Option<(Disk, Option<MachineState>)>,
    /// Whether the disk was created, emptied, damaged or rolled back and Recovery has not ended since.
    pub has_lost_data: bool,
    /// Like `has_lost_data`, until the backfill has ended too.
    pub has_lost_history: bool,
    /// Whether the placement gives the node no replica, so that a start does nothing.
    pub is_stopped: bool,
    pub is_paused: bool,
    pub is_disk_hung: bool,
    pub extra_sync_delay: Duration,
    pub extra_network_delay: Duration,
}

pub(super) struct World {
    pub parameters: Parameters,
    pub random: Pcg64Mcg,
    pub now: Time,
    pub nodes: Vec<Node>,
    /// The latest target voters.
    pub target: Vec<NodeId>,
    pub network: Network,
    pub checker: Checker,
    pub summary: Summary,
    /// The highest index up to which retention has removed entries on any node.
    pub max_first_index: u64,
    /// Whether retention sets no boundary.
    pub has_local_retention: bool,
    pub is_proposing: bool,
    /// Whether a replica learns the latest committed position whenever its view of a peer changes.
    pub has_witness: bool,
    /// Whether most random crashes spare the machine, and nodes move between machines.
    pub has_process_crashes: bool,
    /// Whether the jobs that are pending at a permanent failure outlast the operator's override.
    pub has_slow_jobs: bool,
    /// Whether the survivors of a permanent failure may be damaged, and crash during the override.
    pub has_damaged_survivors: bool,
    /// Whether the operator forces a majority from its logs despite a later snapshot, which the replicas
    /// must then discard.
    pub ignores_majority_snapshots: bool,
    /// The cluster version that the replicas learn with their next input.
    pub cluster_version: u16,
    /// How long a starting node awaits the committed positions of other nodes.
    pub evidence_delay: Duration,
    /// Whether the last event changed a term, a leader or a configuration, or advanced Recovery.
    pub is_in_transition: bool,
    events: BinaryHeap<Reverse<(Time, Event)>>,
    effects: Vec<Effect>,
    proposal_count: u64,
    is_traced: bool,
}

impl World {
    /// Creates a new group and starts its nodes.
    pub fn new(parameters: Parameters, random: Pcg64Mcg, is_traced: bool) -> Self {
        let founding_configuration = parameters.create_founding_configuration();
        let disk = Disk { founding_configuration, ..Disk::default() };
        let node_count = parameters.voter_count + parameters.spare_count;
        let create_node = |node| {
            if node < parameters.voter_count {
                let (disk, old_disk) = (disk.clone(), disk.clone());
                Node { disk, old_disk, has_lost_data: true, ..Node::default() }
            } else {
                Node { is_stopped: true, ..Node::default() }
            }
        };
        let mut world = Self {
            parameters,
            random,
            now: Time::ZERO,
            nodes: (0..node_count).map(create_node).collect(),
            target: parameters.list_founding_voters(),
            network: Network::new(node_count),
            checker: Checker::default(),
            summary: Summary::default(),
            max_first_index: 1,
            has_local_retention: false,
            is_proposing: true,
            has_witness: false,
            has_process_crashes: false,
            has_slow_jobs: false,
            has_damaged_survivors: false,
            ignores_majority_snapshots: false,
            cluster_version: MAX_CLUSTER_VERSION,
            evidence_delay: Duration::ZERO,
            is_in_transition: false,
            events: BinaryHeap::from([Reverse((Time::ZERO, Event::Propose))]),
            effects: Vec::new(),
            proposal_count: 0,
            is_traced,
        };
        (0..parameters.voter_count).for_each(|node| world.start_node(node));
        world
    }

    pub fn get_summary(&self) -> Summary {
        let steps = self.checker.committed.windows(2);
        let changes =
            steps.filter(|pair| pair[0].0.configuration.voters != pair[1].0.configuration.voters);
        Summary {
            voter_change_count: changes.count() as u64,
            committed_count: self.checker.committed.len() as u64,
            leadership_count: self.checker.leaders.len() as u64,
            ..self.summary
        }
    }

    pub fn trace(&self, line: std::fmt::Arguments) {
        if self.is_traced {
            eprintln!("{:>10.3} ms  {line}", self.now.0 as f64 / 1e6);
        }
    }

    pub fn get_consensus(&self, node: usize) -> Option<&Consensus> {
        self.nodes[node].running.as_ref().map(|running| &*running.consensus)
    }

    pub fn iterate_others(&self, node: usize) -> impl Iterator<Item = usize> + use<> {
        (0..self.nodes.len()).filter(move |&other| other != node)
    }

    /// Returns the serving leader with the highest term.
    pub fn find_leader(&self) -> Option<usize> {
        let get_term = |node| Some((self.get_consensus(node)?.get_serving_term()?, node));
        (0..self.nodes.len()).filter_map(get_term).max().map(|(_, node)| node)
    }

    pub fn draw_time(&mut self, max_delay: Duration) -> Time {
        let nanoseconds = max_delay.as_nanos() as u64;
        Time(self.now.0 + self.random.random_range(nanoseconds / 2..=nanoseconds))
    }

    pub fn schedule_event(&mut self, time: Time, event: Event) {
        self.events.push(Reverse((time.max(self.now), event)));
    }

    pub fn start_node(&mut self, node: usize) {
        let mut target = self.nodes[node].disk.target.clone();
        if target.is_empty() {
            target = self.parameters.list_founding_voters();
        }
        let (stored, options) = (self.nodes[node].disk.open_group(), self.parameters.options);
        let random = self.random.random();
        let allocate = || MachineState::allocate(&options);
        let memory = self.nodes[node].memory.get_or_insert_with(allocate).clone();
        let machine = MachineState { has_moved: self.nodes[node].disk.has_moved, ..memory };
        self.nodes[node].running = Some(Running {
            consensus: Consensus::new(
                self.now,
                NodeId(node as u16),
                &target,
                (stored, machine),
                options,
                random,
            )
            .into(),
            views: vec![PeerView::default(); self.nodes.len()],
            cursor: Cursor::default(),
            claimed_term: None,
            evidence_time: self.now + self.evidence_delay,
            timer: Time::MAX,
            writes: VecDeque::new(),
            jobs: VecDeque::new(),
        });
        let is_outdated = self.get_running(node).consensus.is_disk_outdated();
        assert!(
            !is_outdated || self.nodes[node].has_lost_data,
            "node {node} rejects its intact disk"
        );
        let snapshot_index = self.nodes[node].disk.archive.find_last_snapshot_index();
        let detached = self.nodes[node].disk.archive.get_detached_snapshot();
        self.get_running(node).consensus.set_stored_snapshots(snapshot_index, detached);
        let zones = (0..self.nodes.len() as u16).map(|node| node % ZONE_COUNT);
        self.get_running(node).consensus.set_zones(zones);
        let records = self.nodes[node].disk.archive.loss_records.clone();
        self.get_running(node).consensus.set_loss_records(records);
        self.report_coverage(node);
        self.resume_events(node);
    }

    /// Schedules whatever a change of the faults around `node` may have unblocked or revealed.
    pub fn resume_events(&mut self, node: usize) {
        if let Some(running) = &mut self.nodes[node].running {
            running.timer = self.now;
        }
        for event in [Event::Timer(node), Event::Sync(node), Event::Job(node)] {
            self.schedule_event(self.now, event);
        }
        for other in self.iterate_others(node) {
            let time = self.draw_time(self.parameters.network_delay * 4);
            self.schedule_event(time, Event::Connect(node, other));
            for (from, to) in [(node, other), (other, node)] {
                self.schedule_delivery(from, to);
                self.schedule_detection(to, from);
            }
        }
    }

    /// Runs the next event.
    pub fn step(&mut self) -> Result<(), Failure> {
        let Reverse((time, event)) = self.events.pop().expect("proposals never end");
        self.now = time;
        self.summary.event_count += 1;
        self.is_in_transition = false;
        match event {
            Event::Timer(node) => match &mut self.nodes[node].running {
                Some(running) if running.timer == time => {
                    running.timer = Time::MAX;
                    self.flush_replica(node)
                }
                _ => Ok(()),
            },
            Event::Sync(node) => self.complete_writes(node),
            Event::Job(node) => self.complete_jobs(node),
            Event::Deliver { from, to } => self.deliver_packet(from, to),
            Event::Connect(first, second) => {
                self.connect_nodes(first, second);
                Ok(())
            }
            Event::Detect { observer, subject } => {
                let is_suspected =
                    !self.is_active(subject) || self.network.get_channel(subject, observer).is_cut;
                self.update_view(observer, subject, |view| view.is_suspected = is_suspected)
            }
            Event::Propose => {
                let time = self.draw_time(self.parameters.proposal_interval);
                self.schedule_event(time, Event::Propose);
                let node_count = if self.is_proposing { self.nodes.len() } else { 0 };
                let count = self.random.random_range(1..=2);
                (0..node_count).try_for_each(|node| self.propose_entries(node, count))
            }
        }
    }

    /// Runs until `condition` holds or `timeout` has passed, and returns whether it holds.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        condition: impl Fn(&World) -> bool,
    ) -> Result<bool, Failure> {
        let deadline = self.now + timeout;
        while !condition(self) {
            if self.events.peek().is_some_and(|Reverse((time, _))| *time > deadline) {
                self.now = deadline;
                return Ok(false);
            }
            self.step()?;
        }
        Ok(true)
    }

    /// Proposes `count` distinct entries if `node` is serving.
    pub fn propose_entries(&mut self, node: usize, count: u64) -> Result<(), Failure> {
        if self.get_consensus(node).and_then(Consensus::get_serving_term).is_none() {
            return Ok(());
        }
        let values = self.proposal_count..self.proposal_count + count;
        self.proposal_count += count;
        self.apply_input(node, |consensus, _| {
            for value in values {
                consensus.propose(Bytes::copy_from_slice(&value.to_le_bytes()));
            }
        })
    }

    pub fn is_active(&self, node: usize) -> bool {
        self.nodes[node].running.is_some() && !self.nodes[node].is_paused
    }

    fn read_wall_time_ms(&self, node: usize) -> u64 {
        let Node { memory, reverted_time_ms, .. } = &self.nodes[node];
        let offset = memory.as_ref().map_or(1, |memory| memory.record.read_clock_offset_ms());
        self.now.0 / 1_000_000 + offset - reverted_time_ms
    }

    /// Reports the clocks of its linked peers to the replica of `node`, at each tick and in Recovery.
    fn report_clocks(&mut self, node: usize) {
        let (now, local_time_ms) = (self.now, self.read_wall_time_ms(node));
        let consensus = &self.get_running(node).consensus;
        if !consensus.is_tick_due(now) && !consensus.is_recovering() {
            return;
        }
        for peer in consensus.get_peer_nodes().iter() {
            let peer_time_ms = self.read_wall_time_ms(peer.get_index());
            let Running { consensus, views, .. } = self.get_running(node);
            if views[peer.get_index()].link.is_some() {
                consensus.handle_clock_sample(peer, ClockSample { local_time_ms, peer_time_ms });
            }
        }
    }

    /// Runs `function` on the replica of `node`, which must be running, and checks the result.
    fn run_checked(
        &mut self,
        node: usize,
        function: impl FnOnce(&mut Replica, Time),
    ) -> Result<(), Failure> {
        self.report_clocks(node);
        let Node { running, disk, has_lost_data, has_lost_history, .. } = &mut self.nodes[node];
        let Running { consensus, cursor, views, evidence_time, .. } =
            running.as_mut().expect("the node is running");
        let get_state = |c: &Consensus| {
            (c.get_term(), c.get_leader(), c.is_recovering(), c.get_log().get_configuration())
        };
        let old_state = get_state(consensus);
        for peer in consensus.get_peer_nodes().iter() {
            consensus.update_peer(self.now, peer, views[peer.get_index()]);
        }
        consensus.set_cluster_version(self.cluster_version);
        let is_pending = self.now < *evidence_time;
        let evidence = ClusterEvidence { is_pending, ..ClusterEvidence::default() };
        consensus.update_cluster_evidence(self.now, evidence);
        function(consensus, self.now);
        let next_index = cursor.commit_index + 1;
        self.checker.check_replica(node, consensus, cursor)?;
        self.checker.check_snapshots(node, &disk.archive, next_index..cursor.commit_index + 1)?;
        consensus.set_applied_index(consensus.get_log().hard_state.commit);
        disk.has_moved &= consensus.is_recovering();
        *has_lost_data &= consensus.is_recovering();
        *has_lost_history = *has_lost_history
            && (consensus.is_recovering()
                || consensus.get_history_status().missing_entry_count > 0);
        self.is_in_transition |= get_state(consensus) != old_state;
        Ok(())
    }

    /// Gives an input to the replica on `node`, if it is active, and flushes now or soon.
    pub fn apply_input(
        &mut self,
        node: usize,
        input: impl FnOnce(&mut Replica, Time),
    ) -> Result<(), Failure> {
        if !self.is_active(node) {
            return Ok(());
        }
        self.run_checked(node, input)?;
        if !self.random.random_ratio(self.parameters.batching_percent, 100) {
            return self.flush_replica(node);
        }
        let time = self.draw_time(self.parameters.network_delay);
        self.set_timer(node, time);
        Ok(())
    }

    fn set_timer(&mut self, node: usize, time: Time) {
        if time < self.get_running(node).timer {
            self.get_running(node).timer = time;
            self.schedule_event(time, Event::Timer(node));
        }
    }

    fn flush_replica(&mut self, node: usize) -> Result<(), Failure> {
        if !self.is_active(node) {
            return Ok(());
        }
        let mut effects = std::mem::take(&mut self.effects);
        self.run_checked(node, |consensus, now| consensus.flush(now, &mut effects))?;
        let (now, running) = (self.now, self.get_running(node));
        let consensus = &running.consensus;
        let (claim, deadline) = (consensus.get_claimed_term(), consensus.get_next_deadline());
        assert!(deadline > now, "node {node} has a deadline that its flush left due");
        let is_claim_changed = std::mem::replace(&mut running.claimed_term, claim) != claim;
        self.set_timer(node, deadline);
        effects.drain(..).for_each(|effect| self.execute_effect(node, effect));
        self.effects = effects;
        for other in self.iterate_others(node).filter(|_| is_claim_changed) {
            self.send_on_link(node, other, |link| Packet::Claim(link, claim));
        }
        Ok(())
    }

    fn execute_effect(&mut self, node: usize, effect: Effect) {
        self.trace(format_args!("node {node}: {effect:?}"));
        let extra_delay = self.nodes[node].extra_sync_delay;
        match effect {
            Effect::Send { to, message } => {
                assert_ne!(to.get_index(), node, "the replica sends {message:?} to itself");
                self.summary.copy_chunk_count +=
                    u64::from(matches!(message, Message::CopyChunk(_)));
                let mut frame = Vec::with_capacity(64);
                encode_frame(GroupId(0), &message, &mut frame);
                self.send_on_link(node, to.get_index(), |link| Packet::Frame(link, frame));
            }
            Effect::Write(write) => {
                let time = self.draw_time(self.parameters.sync_delay + extra_delay);
                self.get_running(node).writes.push_back((time, write, true));
                self.schedule_event(time, Event::Sync(node));
            }
            job => {
                let time = self.draw_time(self.parameters.job_delay);
                self.get_running(node).jobs.push_back((time, job, true));
                self.schedule_event(time, Event::Job(node));
            }
        }
    }

    pub fn get_running(&mut self, node: usize) -> &mut Running {
        self.nodes[node].running.as_mut().expect("the node is running")
    }

    /// Requires that the group settles and that each target voter obtains the whole history.
    pub fn check_progress(&mut self) -> Result<(), Failure> {
        self.check_settlement()?;
        self.check_histories()
    }

    pub fn describe_stall(&self) -> Failure {
        let get_status = |node| self.get_consensus(node).map(Consensus::get_status);
        let statuses: Vec<_> = (0..self.nodes.len()).map(get_status).collect();
        (ViolationKind::NoProgress, format!("{statuses:?}"))
    }

    /// Requires that the target voters become the only members, that each of them recovers, that
    /// the preferred leader serves, and that every voter learns of the commit of all its entries.
    pub fn check_settlement(&mut self) -> Result<(), Failure> {
        let old_count = self.checker.committed.len() as u64;
        let voters: Vec<usize> = self.target.iter().map(|voter| voter.get_index()).collect();
        let is_healthy = |world: &World| {
            let mut replicas = voters.iter().map(|&node| world.get_consensus(node));
            let leader = world.get_consensus(voters[0]);
            let last_index = leader.map(|leader| leader.get_log().get_last_index());
            replicas.all(|replica| {
                replica.is_some_and(|replica| {
                    let commit_index = replica.get_log().hard_state.commit;
                    !replica.is_recovering()
                        && commit_index > old_count
                        && (world.is_proposing || Some(commit_index) == last_index)
                })
            }) && world.find_leader() == Some(voters[0])
                && leader.is_some_and(Consensus::is_settled)
        };
        for is_proposing in [true, false] {
            self.is_proposing = is_proposing;
            if !self.run_until(PROGRESS_TIMEOUT, is_healthy)? {
                return Err(self.describe_stall());
            }
        }
        Ok(())
    }

    fn check_histories(&mut self) -> Result<(), Failure> {
        let voters: Vec<usize> = self.target.iter().map(|voter| voter.get_index()).collect();
        let has_changed_voters = self.get_summary().voter_change_count > 0;
        let check_histories = |world: &World| {
            let mut results = voters.iter().map(|&node| world.check_history(node));
            // Replacing the only voter with the whole history while it is down leaves a gap.
            let archives = voters.iter().map(|&node| &world.nodes[node].disk.archive);
            let mut gaps = archives.clone().flat_map(|archive| archive.get_coverage().gaps);
            let is_lost =
                |index| archives.clone().all(|archive| !archive.entries.contains_key(&index));
            if has_changed_voters
                && results.clone().all(|result| result.is_err())
                && gaps.any(|mut gap| gap.any(is_lost))
            {
                return Ok(());
            }
            results.try_for_each(|result| result)
        };
        self.run_until(PROGRESS_TIMEOUT, |world| check_histories(world).is_ok())?;
        check_histories(self)
    }
}
