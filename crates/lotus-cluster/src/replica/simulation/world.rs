//! The event loop that drives the simulated replicas.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use lotus_journal::{GroupId, LogPosition};
use lotus_runtime::Time;
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_pcg::Pcg64Mcg;

use super::checker::{Checker, Cursor};
use super::disk::Disk;
use super::network::{Network, Packet};
use super::{Failure, Summary, ViolationKind};
use crate::NodeId;
use crate::replica::ReplicaOptions;
use crate::replica::codec::{decode_entries, decode_frame, encode_entries, encode_frame};
use crate::replica::consensus::{Consensus, Effect, PeerView, Write};
use crate::replica::log::Log;
use crate::replica::message::Message;

pub(super) const ELECTION_TIMEOUT: Duration = Duration::from_millis(100);

/// How long the group may take to recover completely once the faults have ended.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(5);

/// The size that the log counts for a simulated proposal.
const ENTRY_BYTES: u64 = Log::ENTRY_OVERHEAD + 8;

/// What is fixed for one run. Each delay is drawn between half of its value and its value.
#[derive(Clone, Copy)]
pub(super) struct Parameters {
    pub node_count: usize,
    pub options: ReplicaOptions,
    pub network_delay: Duration,
    pub sync_delay: Duration,
    pub job_delay: Duration,
    pub detection_delay: Duration,
    pub proposal_interval: Duration,
}

impl Parameters {
    pub fn generate(random: &mut Pcg64Mcg) -> Self {
        let mut choose = |values: &[u64]| *values.choose(random).expect("there are values");
        let archive_batch_bytes = choose(&[2, 8, 1000]) * ENTRY_BYTES;
        let min_retained_bytes = choose(&[1, 4, 16, 1000]) * ENTRY_BYTES;
        Self {
            node_count: choose(&[1, 2, 5, 5, 5, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3]) as _,
            options: ReplicaOptions {
                election_timeout: ELECTION_TIMEOUT,
                leader_return_delay: ELECTION_TIMEOUT * choose(&[0, 1, 2]) as u32,
                handover_timeout: Duration::from_millis(10),
                max_message_bytes: choose(&[1, 3, 100]) * ENTRY_BYTES,
                window_bytes: choose(&[4, 100]) * ENTRY_BYTES,
                archive_batch_bytes,
                min_retained_bytes,
                max_retained_bytes: min_retained_bytes + choose(&[40, 100]) * ENTRY_BYTES,
                max_backlog_bytes: archive_batch_bytes + choose(&[20, 1000]) * ENTRY_BYTES,
                catch_up_chunk_bytes: (choose(&[4, 100]) * ENTRY_BYTES) as usize,
                ..ReplicaOptions::default()
            },
            network_delay: Duration::from_micros(choose(&[100, 500, 2000])),
            sync_delay: Duration::from_micros(choose(&[200, 1000, 4000])),
            job_delay: Duration::from_micros(choose(&[500, 3000])),
            detection_delay: Duration::from_millis(choose(&[1, 20, 300])),
            proposal_interval: Duration::from_millis(choose(&[6, 20, 80])),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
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
    pub consensus: Consensus,
    pub views: Vec<PeerView>,
    cursor: Cursor,
    claimed_term: Option<u64>,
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
    /// Whether the disk was emptied or rolled back and Recovery has not ended since.
    pub has_lost_data: bool,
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
    pub network: Network,
    pub checker: Checker,
    pub summary: Summary,
    pub is_proposing: bool,
    /// Whether the last event changed a term or a leader, or advanced Recovery.
    pub is_in_transition: bool,
    events: BinaryHeap<Reverse<(Time, Event)>>,
    effects: Vec<Effect>,
    proposal_count: u64,
    is_traced: bool,
}

impl World {
    /// Creates a new group and starts its nodes.
    pub fn new(parameters: Parameters, random: Pcg64Mcg, is_traced: bool) -> Self {
        let disk = Disk { is_created: true, ..Disk::default() };
        let create_node =
            |_| Node { disk: disk.clone(), old_disk: disk.clone(), ..Node::default() };
        let mut world = Self {
            parameters,
            random,
            now: Time::ZERO,
            nodes: (0..parameters.node_count).map(create_node).collect(),
            network: Network::new(parameters.node_count),
            checker: Checker::default(),
            summary: Summary::default(),
            is_proposing: true,
            is_in_transition: false,
            events: BinaryHeap::from([Reverse((Time::ZERO, Event::Propose))]),
            effects: Vec::new(),
            proposal_count: 0,
            is_traced,
        };
        (0..parameters.node_count).for_each(|node| world.start_node(node));
        world
    }

    pub fn get_summary(&self) -> Summary {
        Summary {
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
        self.nodes[node].running.as_ref().map(|running| &running.consensus)
    }

    pub fn iterate_others(&self, node: usize) -> impl Iterator<Item = usize> + use<> {
        (0..self.nodes.len()).filter(move |&other| other != node)
    }

    /// Returns the serving leader with the highest term.
    pub fn find_leader(&self) -> Option<usize> {
        let get_term = |node| Some((self.get_consensus(node)?.get_serving_term()?, node));
        (0..self.nodes.len()).filter_map(get_term).max().map(|(_, node)| node)
    }

    fn draw_time(&mut self, max_delay: Duration) -> Time {
        let nanoseconds = max_delay.as_nanos() as u64;
        Time(self.now.0 + self.random.random_range(nanoseconds / 2..=nanoseconds))
    }

    fn schedule_event(&mut self, time: Time, event: Event) {
        self.events.push(Reverse((time.max(self.now), event)));
    }

    pub fn start_node(&mut self, node: usize) {
        let voters: Vec<NodeId> = (0..self.nodes.len() as u16).map(NodeId).collect();
        let (stored, options) = (self.nodes[node].disk.open_group(), self.parameters.options);
        let random = self.random.random();
        self.nodes[node].running = Some(Running {
            consensus: Consensus::new(self.now, voters[node], &voters, stored, options, random),
            views: vec![PeerView::default(); voters.len()],
            cursor: Cursor::default(),
            claimed_term: None,
            timer: Time::MAX,
            writes: VecDeque::new(),
            jobs: VecDeque::new(),
        });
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

    pub fn schedule_detection(&mut self, observer: usize, subject: usize) {
        let time = self.draw_time(self.parameters.detection_delay);
        self.schedule_event(time, Event::Detect { observer, subject });
    }

    fn schedule_delivery(&mut self, from: usize, to: usize) {
        let channel = self.network.get_channel(from, to);
        if let Some(&(time, _)) = channel.packets.front()
            && !std::mem::replace(&mut channel.is_delivery_scheduled, true)
        {
            self.schedule_event(time, Event::Deliver { from, to });
        }
    }

    pub fn send_packet(&mut self, from: usize, to: usize, packet: Packet) {
        let delay = self.parameters.network_delay + self.nodes[from].extra_network_delay;
        let time = self.draw_time(delay);
        self.network.get_channel(from, to).packets.push_back((time, packet));
        self.schedule_delivery(from, to);
    }

    /// Sends a packet on the link that `from` believes to have, unless that link has been reset.
    fn send_on_link(&mut self, from: usize, to: usize, create_packet: impl FnOnce(u64) -> Packet) {
        let own_link = self.nodes[from].running.as_ref().and_then(|running| running.views[to].link);
        if let Some(link) = self.network.get_channel(from, to).link.filter(|&l| Some(l) == own_link)
        {
            self.send_packet(from, to, create_packet(link));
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
                    self.apply_input(node, |_, _| {})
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

    /// Gives an input to the replica on `node`, if it is active, and executes the effects.
    pub fn apply_input(
        &mut self,
        node: usize,
        input: impl FnOnce(&mut Consensus, Time),
    ) -> Result<(), Failure> {
        let (now, node_count) = (self.now, self.nodes.len());
        let Node { running: Some(running), is_paused: false, has_lost_data, .. } =
            &mut self.nodes[node]
        else {
            return Ok(());
        };
        let consensus = &mut running.consensus;
        let get_state = |c: &Consensus| (c.get_term(), c.get_leader(), c.is_recovering());
        let old_state = get_state(consensus);
        input(consensus, now);
        self.checker.check_replica(node, consensus, &mut running.cursor, node_count)?;
        consensus.set_applied_index(consensus.get_log().hard_state.commit);
        let mut effects = std::mem::take(&mut self.effects);
        consensus.flush(now, &mut effects);
        self.checker.check_replica(node, consensus, &mut running.cursor, node_count)?;
        *has_lost_data &= consensus.is_recovering();
        self.is_in_transition |= get_state(consensus) != old_state;

        let (claim, deadline) = (consensus.get_claimed_term(), consensus.get_next_deadline());
        assert!(deadline > now, "node {node} has a deadline that its flush left due");
        let is_claim_changed = std::mem::replace(&mut running.claimed_term, claim) != claim;
        if deadline < running.timer {
            running.timer = deadline;
            self.schedule_event(deadline, Event::Timer(node));
        }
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

    fn get_running(&mut self, node: usize) -> &mut Running {
        self.nodes[node].running.as_mut().expect("the node is running")
    }

    fn is_disk_active(&self, node: usize) -> bool {
        self.is_active(node) && !self.nodes[node].is_disk_hung
    }

    fn complete_writes(&mut self, node: usize) -> Result<(), Failure> {
        let now = self.now;
        while self.is_disk_active(node)
            && let Some((_, write, is_awaited)) =
                self.get_running(node).writes.pop_front_if(|(time, ..)| *time <= now)
        {
            let number = write.number;
            self.nodes[node].disk.apply_write(write);
            if is_awaited {
                self.apply_input(node, |consensus, now| consensus.handle_durable(now, number))?;
            }
        }
        Ok(())
    }

    fn complete_jobs(&mut self, node: usize) -> Result<(), Failure> {
        let now = self.now;
        while self.is_disk_active(node)
            && let Some((_, job, is_awaited)) =
                self.get_running(node).jobs.pop_front_if(|(time, ..)| *time <= now)
        {
            let payload = self.run_job(node, &job)?;
            let last = self.nodes[node].disk.get_archive_end();
            self.apply_input(node, |consensus, now| match job {
                _ if !is_awaited => {}
                Effect::ArchiveBatch(_) => consensus.handle_batch_archived(now, last),
                Effect::ArchiveChunk { .. } => consensus.handle_chunk_archived(now, last),
                Effect::ReadChunk { to, previous_index } => {
                    consensus.handle_chunk_read(to, previous_index, payload);
                }
                other => unreachable!("{other:?} is not a job"),
            })?;
        }
        Ok(())
    }

    /// Applies `job` to the disk and returns the bytes that it read.
    pub fn run_job(&mut self, node: usize, job: &Effect) -> Result<Bytes, Failure> {
        let entries = match job {
            Effect::ArchiveBatch(entries) => entries.clone(),
            Effect::ArchiveChunk { chunk, .. } => {
                self.summary.archive_chunk_count += 1;
                let previous = LogPosition { term: 0, index: chunk.previous_index };
                decode_entries(&chunk.payload, previous, chunk.max_term).expect("a valid chunk")
            }
            Effect::ReadChunk { previous_index, .. } => {
                let entries = &self.nodes[node].disk.archive[*previous_index as usize..];
                let count = self.parameters.options.catch_up_chunk_bytes / ENTRY_BYTES as usize;
                let mut payload = Vec::new();
                encode_entries(&entries[..count.min(entries.len())], &mut payload);
                return Ok(payload.into());
            }
            other => unreachable!("{other:?} is not a job"),
        };
        entries.iter().try_for_each(|entry| self.checker.check_entry(node, u64::MAX, entry))?;
        self.nodes[node].disk.append_to_archive(entries);
        Ok(Bytes::new())
    }

    fn connect_nodes(&mut self, first: usize, second: usize) {
        let directions = [(first, second), (second, first)];
        let can_connect = directions.into_iter().all(|(from, to)| {
            let channel = self.network.get_channel(from, to);
            channel.link.is_none() && !channel.is_cut && self.is_active(from)
        });
        if can_connect {
            let link = self.network.allocate_link();
            for (from, to) in directions {
                self.network.get_channel(from, to).link = Some(link);
                self.send_packet(from, to, Packet::Open(link));
            }
        }
    }

    pub fn update_view(
        &mut self,
        observer: usize,
        subject: usize,
        update: impl FnOnce(&mut PeerView),
    ) -> Result<(), Failure> {
        if !self.is_active(observer) {
            return Ok(());
        }
        let view = &mut self.get_running(observer).views[subject];
        let old_view = *view;
        update(view);
        let view = *view;
        if view == old_view {
            return Ok(());
        }
        self.trace(format_args!("node {observer} sees node {subject}: {view:?}"));
        let subject = NodeId(subject as u16);
        self.apply_input(observer, |consensus, now| consensus.update_peer(now, subject, view))
    }

    fn deliver_packet(&mut self, from: usize, to: usize) -> Result<(), Failure> {
        let (now, is_active) = (self.now, self.is_active(to));
        let channel = self.network.get_channel(from, to);
        channel.is_delivery_scheduled = false;
        if channel.is_cut || !is_active {
            return Ok(());
        }
        let packet = channel.packets.pop_front_if(|(time, _)| *time <= now);
        self.schedule_delivery(from, to);
        let own_link = self.get_running(to).views[from].link;
        match packet.map(|(_, packet)| packet) {
            Some(Packet::Open(link)) => {
                let new_view = PeerView { link: Some(link), ..PeerView::default() };
                self.update_view(to, from, |view| *view = new_view)?;
                self.schedule_detection(to, from);
                let claim = self.get_running(to).claimed_term;
                self.send_on_link(to, from, |link| Packet::Claim(link, claim));
                Ok(())
            }
            Some(Packet::Close(link)) if own_link == Some(link) => {
                self.update_view(to, from, |view| *view = PeerView::default())
            }
            Some(Packet::Claim(link, term)) if own_link == Some(link) => {
                self.update_view(to, from, |view| view.claimed_term = term)
            }
            Some(Packet::Frame(link, frame)) if own_link == Some(link) => {
                self.update_view(to, from, |view| view.is_suspected = false)?;
                let (_, message) = decode_frame(&frame).expect("a replica sent a valid frame");
                self.trace(format_args!("node {to} receives from node {from}: {message:?}"));
                self.is_in_transition |=
                    matches!(message, Message::ProbeAnswer(_) | Message::CopyChunk(_));
                let from = NodeId(from as u16);
                self.apply_input(to, |consensus, now| consensus.handle_message(now, from, message))
            }
            _ => Ok(()),
        }
    }

    /// Requires that every replica recovers, the preferred leader serves, and every replica
    /// learns of the commit of all its entries.
    pub fn check_progress(&mut self) -> Result<(), Failure> {
        let old_count = self.checker.committed.len() as u64;
        let is_healthy = |world: &World| {
            let mut replicas = (0..world.nodes.len()).map(|node| world.get_consensus(node));
            let last_index = world.get_consensus(0).map(|leader| leader.get_log().get_last_index());
            replicas.all(|replica| {
                replica.is_some_and(|replica| {
                    let commit_index = replica.get_log().hard_state.commit;
                    !replica.is_recovering()
                        && commit_index > old_count
                        && (world.is_proposing || Some(commit_index) == last_index)
                })
            }) && world.find_leader() == Some(0)
        };
        for is_proposing in [true, false] {
            self.is_proposing = is_proposing;
            if !self.run_until(PROGRESS_TIMEOUT, is_healthy)? {
                let get_status = |node| self.get_consensus(node).map(Consensus::get_status);
                let statuses: Vec<_> = (0..self.nodes.len()).map(get_status).collect();
                return Err((ViolationKind::NoProgress, format!("{statuses:?}")));
            }
        }
        Ok(())
    }
}
