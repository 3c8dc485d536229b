//! Cancel on disconnect: decides when a session is gone, and has its orders canceled.
//!
//! Each gateway repeatedly announces its connected sessions to every node, which renews a lease for
//! each. When a lease expires, the node commits a command in the partitions that it leads. Leases
//! are soft state and only time that command: its effect depends on the log alone, and an attach
//! that precedes it voids it. `journal/cancel-on-disconnect.md` has the alternatives.

mod leases;
mod watch;

use leases::{Leases, SHARD_COUNT};
use lotus_frames::{FrameHeader, send_frame};
use lotus_gateway::Gateway;
use lotus_ledger::encoding::append_encoded;
use lotus_options::VenueOptions;
use lotus_partition::Partitions;
use lotus_runtime::{
    Address, Class, Context, Outcome, Process, ProcessOptions, Restart, Supervisor, Time,
};
use lotus_transport::Peers;
use lotus_types::{PartitionId, SessionId};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;
use watch::Watch;

const ROUNDS_PER_GRACE_PERIOD: u32 = 10;
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(10);
const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// The sessions, leases or session records that one kind of work handles in one activation.
const SLICE_LENGTH: usize = 1024;
const SLICE_INTERVAL: Duration = Duration::from_millis(2);

/// The times that follow from the settings.
#[derive(Clone, Copy)]
struct Timing {
    round_interval: Duration,
    /// The lease after a connection has closed. A new one is announced up to a round late.
    closed_lease: Duration,
    /// The lease of a connected session. If its gateway stops silently, an idle client notices
    /// only at its next heartbeat.
    connected_lease: Duration,
}

impl Timing {
    fn new(options: &VenueOptions) -> Self {
        let round_interval = (options.disconnect_grace_period / ROUNDS_PER_GRACE_PERIOD)
            .clamp(MIN_ROUND_INTERVAL, MAX_ROUND_INTERVAL);
        let closed_lease = options.disconnect_grace_period + round_interval;
        let connected_lease = closed_lease + options.session_heartbeat_interval;
        Self { round_interval, closed_lease, connected_lease }
    }
}

/// The parts of a node that its [`Presence`] process works with.
#[derive(Clone)]
pub(crate) struct PresenceOptions {
    pub peers: Peers,
    pub venue: VenueOptions,
    pub gateway: Option<Rc<Gateway>>,
    pub partitions: Partitions,
}

pub(crate) struct Presence {
    options: PresenceOptions,
    timing: Timing,
    leases: Leases,
    /// No session counts as gone before then, because this node has started, stalled or been cut
    /// off, and the whole cluster may have been with it.
    earliest_cancel_time: Time,
    next_round_time: Time,
    /// What this round has yet to announce: each session and whether it is connected.
    announcements: Vec<(SessionId, bool)>,
    next_shard: usize,
    /// The partitions that this node leads.
    watches: BTreeMap<PartitionId, Watch>,
}

impl Presence {
    pub fn start(parent: &Supervisor, options: PresenceOptions) -> Address<Self> {
        let process_options = ProcessOptions::with_class(Class::Background);
        let address = parent.get_system().create_address("presence", process_options);
        parent.start_child(&address, Restart::Permanent, move || Self {
            timing: Timing::new(&options.venue),
            leases: Leases::default(),
            earliest_cancel_time: Time::ZERO,
            next_round_time: Time::ZERO,
            announcements: Vec::new(),
            next_shard: SHARD_COUNT,
            watches: BTreeMap::new(),
            options: options.clone(),
        });
        address
    }

    pub fn handle_announcement(&mut self, session: SessionId, is_connected: bool, now: Time) {
        let Timing { connected_lease, closed_lease, .. } = self.timing;
        *self.leases.get_expiry_mut(session) =
            now + if is_connected { connected_lease } else { closed_lease };
    }

    /// Covers a connection that trades before its gateway has announced it.
    pub fn handle_attach(&mut self, session: SessionId, now: Time) {
        if self.options.venue.cancel_on_disconnect {
            self.leases.extend_lease(session, now + self.timing.closed_lease);
        }
    }

    fn start_round(&mut self, now: Time) {
        let PresenceOptions { peers, venue, gateway, .. } = &self.options;
        if now > self.next_round_time + self.timing.round_interval || peers.is_isolated() {
            self.earliest_cancel_time = now + self.timing.connected_lease;
        }
        self.next_round_time = now + self.timing.round_interval;
        self.next_shard %= SHARD_COUNT;
        if let Some(gateway) = gateway
            && venue.cancel_on_disconnect
            && self.announcements.is_empty()
        {
            self.announcements = gateway.take_announcements();
        }
    }

    fn announce_sessions(&mut self) {
        let slice =
            self.announcements.split_off(self.announcements.len().saturating_sub(SLICE_LENGTH));
        if slice.is_empty() {
            return;
        }
        let (peers, mut items) = (&self.options.peers, Vec::new());
        slice.iter().for_each(|announcement| append_encoded(&mut items, announcement));
        for node in peers.get_placement().iterate_nodes() {
            send_frame(peers, node, FrameHeader::Presence, |frame| frame.extend_from_slice(&items));
        }
    }

    fn take_expired(&mut self, now: Time) -> Vec<SessionId> {
        let (mut expired, mut lease_count) = (Vec::new(), 0);
        while self.next_shard < SHARD_COUNT && lease_count < SLICE_LENGTH {
            lease_count += self.leases.take_expired(self.next_shard, now, &mut expired);
            self.next_shard += 1;
        }
        expired
    }
}

impl Process for Presence {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        self.earliest_cancel_time = context.get_time() + self.timing.connected_lease;
        self.handle_timer(context)
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        let now = context.get_time();
        if now >= self.next_round_time {
            self.start_round(now);
        }
        self.announce_sessions();
        let expired = self.take_expired(now);
        let has_work = self.advance_watches(&expired, now)
            || !self.announcements.is_empty()
            || self.next_shard < SHARD_COUNT;
        context.set_timer(if has_work { now + SLICE_INTERVAL } else { self.next_round_time });
        Ok(())
    }
}
