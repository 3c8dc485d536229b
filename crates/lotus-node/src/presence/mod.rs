//! Cancel on disconnect: decides when a session is gone, and has its orders canceled.
//!
//! Each gateway announces a lease for each of its connections to every node, when it changes and
//! once per round. When a lease expires, the node commits a command in the partitions that it leads.
//! Every node holds every lease, so a change of leader restarts no timeout. Leases are soft state
//! and only time that command: its effect depends on the log alone, and an attach that precedes it
//! voids it. `journal/cancel-on-disconnect-timeouts.md` has the alternatives.

mod availability;
mod copy;
mod leases;
mod partitions;
mod watch;

pub(crate) use partitions::DisconnectGate;

use availability::{Availability, LONG_OUTAGE_MS};
use leases::Leases;
use lotus_access::Reference;
use lotus_frames::{
    FrameHeader, Lease, LeaseState, Milliseconds, PresenceMessage, ROUND_INTERVAL_MS, send_frame,
};
use lotus_gateway::convert_to_milliseconds;
use lotus_ledger::Login;
use lotus_ledger::encoding::append_encoded;
use lotus_options::VenueOptions;
use lotus_partition::Partitions;
use lotus_runtime::{
    Address, Class, Context, Outcome, Process, ProcessOptions, Restart, Supervisor, System, Waker,
};
use lotus_transport::Peers;
use lotus_types::{DisconnectTimeouts, NodeId, PartitionId, SessionId};
use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;
use watch::Watch;

/// How often it looks for expired leases.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A cancel waits this long for the announcement of a login that was just in time.
const ANNOUNCEMENT_DELAY_MS: Milliseconds = 50;
/// The leases or sessions that one kind of work handles in one activation.
const SLICE_LENGTH: usize = 256;
const SLICE_INTERVAL: Duration = Duration::from_micros(500);
/// Overflow drops the frame, and counts as a long outage.
const MAX_INBOX_LENGTH: usize = 8192;

/// The parts of a node that its [`Presence`] process works with.
#[derive(Clone)]
pub(crate) struct PresenceOptions {
    pub peers: Peers,
    pub venue: VenueOptions,
    pub reference: Rc<Reference>,
    pub partitions: Partitions,
    pub gate: DisconnectGate,
    /// Each shard with partitions holds every lease, and one of them answers for the node.
    pub serves_copies: bool,
}

struct ReceivedFrame {
    sender: NodeId,
    arrival_time: Milliseconds,
    body: Box<[u8]>,
}

pub(crate) struct Presence {
    options: PresenceOptions,
    system: System,
    leases: Leases,
    availability: Availability,
    copy: copy::CopyState,
    /// One frame is handled per activation, however many gateways send at once.
    inbox: VecDeque<ReceivedFrame>,
    /// The partitions that this node leads.
    watches: BTreeMap<PartitionId, Watch>,
    samples: BTreeMap<PartitionId, partitions::PartitionSample>,
    /// Subscribes to the leaders once cancel on disconnect is on. A subscription outlasts the process.
    unsubscribed_waker: Rc<Cell<Option<Waker>>>,
    /// The time of the last sample, if this node could cancel then.
    sample_time: Option<Milliseconds>,
    /// When a partition that this node leads has last been slow to commit.
    slow_commit_time: Option<Milliseconds>,
}

fn shift_leases(leases: &mut [(SessionId, Lease)], offset: Milliseconds) {
    leases.iter_mut().for_each(|(_, lease)| *lease = lease.shift_time(offset));
}

impl Presence {
    pub fn start(parent: &Supervisor, options: PresenceOptions) -> Address<Self> {
        let system = parent.get_system().clone();
        let address =
            system.create_address("presence", ProcessOptions::with_class(Class::Background));
        let unsubscribed_waker = Rc::new(Cell::new(Some(address.get_waker())));
        parent.start_child(&address, Restart::Permanent, move || Self {
            leases: Leases::default(),
            availability: Availability::new(convert_to_milliseconds(system.get_time())),
            copy: copy::CopyState::default(),
            inbox: VecDeque::new(),
            watches: BTreeMap::new(),
            samples: BTreeMap::new(),
            unsubscribed_waker: unsubscribed_waker.clone(),
            sample_time: None,
            slow_commit_time: None,
            options: options.clone(),
            system: system.clone(),
        });
        address
    }

    fn get_time(&self) -> Milliseconds {
        convert_to_milliseconds(self.system.get_time())
    }

    fn is_enabled(&self) -> bool {
        self.options.reference.get_protection().cancel_on_disconnect
    }

    /// Returns whether the feature is on, and this site trades.
    fn may_cancel_here(&self) -> bool {
        self.is_enabled() && crate::site::is_primary(&self.options.reference.control)
    }

    pub fn queue_frame(&mut self, sender: NodeId, body: &[u8], context: &mut Context<Self>) {
        let arrival_time = self.get_time();
        if self.inbox.len() < MAX_INBOX_LENGTH {
            self.inbox.push_back(ReceivedFrame { sender, arrival_time, body: body.into() });
        } else {
            self.availability = Availability::new(arrival_time);
        }
        context.wake();
    }

    /// Covers a connection that trades before its gateway has announced it.
    pub fn handle_attach(
        &mut self,
        session: SessionId,
        login: Login,
        timeouts: DisconnectTimeouts,
    ) {
        let is_current = self.leases.get(session).is_none_or(|known| {
            known.is_new_login(login)
                || known.get_effective_lease().is_some_and(|lease| lease.login == login)
        });
        if is_current && self.is_enabled() {
            let (start_time, duration_ms) = (self.get_time(), timeouts.failover_timeout_ms);
            let lease = Lease { login, state: LeaseState::Connected, start_time, duration_ms };
            self.leases.merge_lease(session, lease);
        }
    }

    fn handle_frame(&mut self, frame: ReceivedFrame, now: Milliseconds) {
        let ReceivedFrame { sender, arrival_time, body } = frame;
        let message = postcard::from_bytes(&body)
            .unwrap_or_else(|error| panic!("node {sender} sent a malformed frame: {error}"));
        match message {
            PresenceMessage::Leases(leases) => self.merge_leases(leases, arrival_time),
            PresenceMessage::WaitingLogins(logins) => {
                for (session, epoch) in logins {
                    self.leases.merge_waiting_login(session, epoch, arrival_time);
                }
            }
            PresenceMessage::QueryGate(partition, time) => {
                // Every shard gets this frame, and only the one with the replica closes its gate.
                if self.samples.contains_key(&partition) && self.options.gate.is_open(partition) {
                    self.send_message([sender], &PresenceMessage::GateIsOpen(partition, time));
                }
            }
            PresenceMessage::GateIsOpen(partition, query_time) => {
                if self.samples.contains_key(&partition) && now - query_time < LONG_OUTAGE_MS {
                    self.options.gate.set_open(partition, true);
                }
            }
            PresenceMessage::RequestCopy { nonce, shard, complete_since } => {
                let complete_since = arrival_time.saturating_add(complete_since);
                self.handle_copy_request((sender, nonce), shard, complete_since, now);
            }
            PresenceMessage::Copy { nonce, next_shard, complete_since, leases } => {
                if self.is_awaited_part(nonce) {
                    self.merge_leases(leases, arrival_time);
                    let complete_since = arrival_time.saturating_add(complete_since);
                    self.continue_copy(sender, next_shard, complete_since, now);
                }
            }
        }
    }

    fn merge_leases(&mut self, leases: Vec<(SessionId, Lease)>, arrival_time: Milliseconds) {
        for (session, lease) in leases {
            self.leases.merge_lease(session, lease.shift_time(arrival_time));
        }
    }

    fn send_message(&self, nodes: impl IntoIterator<Item = NodeId>, message: &PresenceMessage) {
        let mut body = Vec::new();
        append_encoded(&mut body, message);
        for node in nodes {
            let append_body = |frame: &mut Vec<u8>| frame.extend_from_slice(&body);
            send_frame(&self.options.peers, node, FrameHeader::Presence, append_body);
        }
    }

    fn send_leases(
        &self,
        nodes: impl IntoIterator<Item = NodeId>,
        mut leases: Vec<(SessionId, Lease)>,
    ) {
        if !leases.is_empty() {
            shift_leases(&mut leases, -self.get_time());
            self.send_message(nodes, &PresenceMessage::Leases(leases));
        }
    }

    /// Returns whether this node hears the gateways, and any partition trades.
    fn update_availability(&mut self, now: Milliseconds) -> bool {
        let peers = &self.options.peers;
        let mut groups = peers.get_placement().iterate_groups();
        let is_available = self.may_cancel_here()
            && !peers.is_isolated()
            && groups.any(|group| peers.get_leader(group).is_some());
        if self.availability.record_sample(now, is_available) {
            self.copy.restart();
        }
        is_available
    }
}

impl Process for Presence {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        self.handle_timer(context)
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        self.sample_closed_partitions();
        if let Some(frame) = self.inbox.pop_front() {
            let now = self.get_time();
            // After a stall, this can run before the timer does.
            self.update_availability(now);
            self.handle_frame(frame, now);
        }
        if !self.inbox.is_empty() {
            context.wake();
        }
        Ok(())
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        let now = self.get_time();
        if self.is_enabled()
            && let Some(waker) = self.unsubscribed_waker.take()
        {
            self.options.peers.subscribe_leaders(waker.clone());
            self.options.peers.subscribe_suspicion(waker);
        }
        self.sample_partitions(now);
        if self.update_availability(now) {
            self.poll_copy(now);
        }
        // A lease that expired later may have its renewal in the inbox or on its way.
        let merged_until = self.inbox.front().map_or(now, |frame| frame.arrival_time);
        let cutoff_time = merged_until - ANNOUNCEMENT_DELAY_MS;
        let has_work = self.advance_watches(cutoff_time);
        let delay = match (has_work, self.is_enabled()) {
            (true, _) => SLICE_INTERVAL,
            (false, true) => POLL_INTERVAL,
            (false, false) => Duration::from_millis(ROUND_INTERVAL_MS.into()),
        };
        context.set_timer(context.get_time() + delay);
        Ok(())
    }
}
