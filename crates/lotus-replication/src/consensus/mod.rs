//! The pure core of one replica: inputs and time in, effects out.
//!
//! It wraps the `raft` crate's state machine, which it never ticks: all timers are here. The
//! driver gives it any number of inputs, calls [`Consensus::flush`], executes the effects in
//! order, and flushes again no later than [`Consensus::get_next_deadline`].
//!
//! After every input, Raft has no unstable entries and no queued messages, and the [`Log`] equals
//! Raft's state.

mod backfill;
mod catch_up;
mod copy;
mod election;
mod fast_path;
mod forcing;
mod freshness;
mod handover;
mod loss;
mod membership;
mod peer;
mod persistence;
mod probe;
mod recovery;
mod replication;
mod reporting;
mod reservation;
mod slow_links;
#[cfg(test)]
pub(super) mod tests;
mod transfer;

use lotus_journal::{Entry, HardState, LogPosition, StoredGroup};
use lotus_runtime::Time;
use lotus_transport::LinkSpeed;
use raft::{Raft, StateRole};

use self::backfill::Backfill;
use self::election::Election;
use self::handover::Handover;
use self::loss::Loss;
use self::membership::Membership;
use self::peer::Peer;
pub(super) use self::peer::PeerView;
use self::persistence::Persistence;
use self::recovery::Recovery;
pub use self::recovery::{detect_data_loss, is_initial_state};
use self::reservation::Reservation;
pub(super) use self::transfer::Priority;
use self::transfer::Transfer;
use super::chunk::{ArchiveQuery, ArchiveUpdate};
use super::log::Log;
use super::message::{Message, get_raft_id};
use super::planted_bug::is_planted;
use super::{Readiness, ReplicaOptions, create_configuration};
use lotus_types::NodeId;

/// The most unacknowledged appends per standby. The window in bytes is normally reached first.
const MAX_INFLIGHT_APPENDS: usize = 1024;

/// A request for I/O.
#[derive(Debug)]
pub(super) enum Effect {
    /// Send `message` on the current link to `to`, or drop it if there is none.
    Send { to: NodeId, message: Message },
    /// Append to the write-ahead log, then call `handle_durable`, in order.
    Write(Write),
    /// Append committed entries to the archive, then call `handle_batch_archived`.
    ArchiveBatch(Vec<Entry>),
    /// Read and encode a chunk of the archive, then call `handle_chunk_read`.
    ReadChunk { to: NodeId, nonce: u64, query: ArchiveQuery },
    /// Store a peer's answer in the archive, then call `handle_archive_updated`, in order.
    UpdateArchive { update: ArchiveUpdate, priority: Priority },
}

/// One append to the write-ahead log.
#[derive(Debug)]
pub(super) struct Write {
    pub number: u64,
    pub hard_state: HardState,
    /// If set, the write is a checkpoint, and `entries` is the whole log after this position.
    pub checkpoint_base: Option<LogPosition>,
    pub entries: Vec<Entry>,
}

/// One replica of one group.
pub(super) struct Consensus {
    options: ReplicaOptions,
    node: NodeId,
    membership: Membership,
    /// The other nodes that this replica exchanges messages with, in order of preference.
    peers: Vec<Peer>,
    /// Whether a peer was added since the driver last asked.
    has_new_peer: bool,
    raft: Raft<Log>,
    effects: Vec<Effect>,
    /// The time of the current input.
    now: Time,
    /// Timeouts count ticks, not time, so a pause of this node never looks like a peer's silence.
    next_tick: Time,
    last_nonce: u64,
    persistence: Persistence,
    election: Election,
    handover: Handover,
    link_speed: LinkSpeed,
    reservation: Option<Reservation>,
    recovery: Option<Recovery>,
    transfer: Option<Transfer>,
    backfill: Backfill,
    /// The `UpdateArchive` effects that have not ended.
    pending_update_count: usize,
    /// The peer of each `ReadChunk` effect that has not ended.
    chunk_readers: Vec<NodeId>,
    commit_notice_deadline: Option<Time>,
    /// When the evidence expires that this replica has reached its leader's commit index.
    current_until: Time,
    announced_readiness: Readiness,
    /// Whether the disk was empty or damaged and the log has not reached a floor since.
    has_lost_data: bool,
    /// Whether the disk is as cluster creation wrote it, and no round has completed since.
    is_initial: bool,
    loss: Loss,
    unlogged_evidence: Option<String>,
    /// Whether a forced recovery has discarded entries that this replica has committed.
    has_diverged: bool,
    is_eligible: bool,
    is_stopping: bool,
    applied_index: u64,
}

impl Consensus {
    /// Creates the replica at the start of an OS process, in Recovery. `random` must differ
    /// between starts.
    pub fn new(
        now: Time,
        node: NodeId,
        target: &[NodeId],
        stored: StoredGroup,
        options: ReplicaOptions,
        random: u64,
    ) -> Self {
        let has_lost_data = recovery::detect_data_loss(&stored);
        let is_initial = recovery::is_initial_state(&stored);
        let is_loss_proven = stored.hard_state.vote == recovery::LOSS_PROVEN_VOTE;
        let mut consensus = Self::create(now, node, target, Log::new(stored), options, random);
        if is_planted!(consensus, TrustTargetVoters) && consensus.get_log().get_last_index() == 0 {
            consensus.raft.mut_store().set_founding_configuration(create_configuration(target));
            consensus.collect_raft_output();
        }
        consensus.has_lost_data = has_lost_data;
        consensus.is_initial = is_initial;
        consensus.loss.is_proven = is_loss_proven;
        consensus.start_recovery();
        consensus
    }

    /// Rebuilds the replica from its log after its supervised process crashed.
    ///
    /// Nothing that was written or promised is forgotten, so this is an ordinary Raft restart and
    /// needs no Recovery unless one was under way. The driver forgets its writes and jobs and
    /// reports every peer again.
    pub fn restart(&mut self, now: Time) {
        let log = std::mem::take(self.raft.mut_store());
        // Failing again escalates to a restart of the node, which reads the log from the disk.
        assert!(!log.is_placeholder(), "an earlier restart panicked while it held the log");
        let restarted = Self::create(
            now,
            self.node,
            &self.membership.target,
            log,
            self.options,
            self.last_nonce,
        );
        let old = std::mem::replace(self, restarted);
        self.has_lost_data = old.has_lost_data;
        self.is_initial = old.is_initial;
        self.loss = old.loss;
        self.has_diverged = old.has_diverged;
        self.backfill.is_restoring = old.backfill.is_restoring;
        self.is_eligible = old.is_eligible;
        self.is_stopping = old.is_stopping;
        self.applied_index = old.applied_index;
        self.election.history = old.election.history;
        // The first write is a checkpoint; until it completes, only the archive counts as durable.
        self.raft.raft_log.persisted = self.get_log().archived_index;
        if old.recovery.is_some() {
            self.start_recovery();
        }
    }

    fn create(
        now: Time,
        node: NodeId,
        target: &[NodeId],
        log: Log,
        options: ReplicaOptions,
        random: u64,
    ) -> Self {
        let configuration = raft::Config {
            max_size_per_msg: options.max_message_bytes,
            max_inflight_msgs: MAX_INFLIGHT_APPENDS,
            // Without ticks this only makes a voter ignore candidates while it has a leader.
            check_quorum: true,
            pre_vote: true,
            skip_bcast_commit: true,
            ..raft::Config::new(get_raft_id(node))
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let tick_phase = options.get_tick_interval() * (random % 64) as u32 / 64;
        let mut consensus = Self {
            options,
            node,
            membership: Membership::default(),
            peers: Vec::new(),
            has_new_peer: false,
            raft: Raft::new(&configuration, log, &logger).expect("the Raft configuration is valid"),
            effects: Vec::new(),
            now,
            next_tick: now + tick_phase,
            last_nonce: random,
            persistence: Persistence::new(),
            election: Election::default(),
            handover: Handover::default(),
            link_speed: LinkSpeed::Fast,
            reservation: None,
            recovery: None,
            transfer: None,
            backfill: Backfill::default(),
            pending_update_count: 0,
            chunk_readers: Vec::new(),
            commit_notice_deadline: None,
            current_until: Time::ZERO,
            announced_readiness: Readiness::Unavailable,
            has_lost_data: false,
            is_initial: false,
            loss: Loss::default(),
            unlogged_evidence: None,
            has_diverged: false,
            is_eligible: true,
            is_stopping: false,
            applied_index: 0,
        };
        consensus.set_target_voters(target);
        consensus.election = Election::new(now);
        consensus
    }

    /// Handles a message that arrived on the link last reported for `from`.
    pub fn handle_message(&mut self, now: Time, from: NodeId, message: Message) {
        self.now = now;
        match self.peers.iter_mut().find(|peer| peer.node == from) {
            Some(peer) if !self.has_diverged => peer.idle_ticks = 0,
            None if matches!(message, Message::Committed(_)) => {}
            _ => return,
        }
        match message {
            Message::Raft { term, body } => self.handle_raft_message(from, term, body),
            Message::Readiness(readiness) => self.handle_readiness(from, readiness),
            Message::Resync => self.handle_resync(from),
            Message::ReadinessRequest => {
                self.send(from, Message::Readiness(self.announced_readiness));
            }
            Message::Forced { index } => self.handle_forced(index),
            Message::Committed(position) => self.handle_committed_position(now, position),
            Message::LossProven { term } => self.handle_loss_proven(from, term),
            Message::ReserveTerm { term } => self.handle_reserve_term(from, term),
            Message::TermReserved { term } => self.handle_term_reserved(from, term),
            Message::Probe { nonce } => self.answer_probe(from, nonce),
            Message::ProbeAnswer(answer) => self.handle_probe_answer(from, answer),
            Message::CopyRequest { nonce, floor, previous } => {
                self.serve_copy(from, nonce, floor, previous);
            }
            Message::CopyChunk(chunk) => self.handle_copy_chunk(from, chunk),
            Message::Behind { base_index, is_urgent } => {
                self.handle_behind(from, base_index, is_urgent);
            }
            Message::ArchiveRequest { nonce, query } => self.serve_archive(from, nonce, query),
            Message::ArchivePiece { nonce, payload } => self.handle_archive_piece(nonce, payload),
            Message::ArchiveChunk(header) => self.handle_archive_chunk(header),
        }
    }

    /// Fires the timers that are due and moves the effects of all inputs so far to `effects`.
    pub fn flush(&mut self, now: Time, effects: &mut Vec<Effect>) {
        self.now = now;
        if now >= self.next_tick {
            self.next_tick = now + self.options.get_tick_interval();
            self.tick_persistence();
            self.tick_election();
            self.tick_replication();
            self.tick_recovery();
            self.tick_transfer();
            self.tick_peers();
        }
        self.advance_transfer();
        self.advance_recovery();
        self.announce_readiness();
        self.advance_election();
        self.check_witnessed_position();
        self.advance_membership();
        self.advance_reservation();
        self.advance_handover();
        self.advance_replication();
        self.advance_persistence();
        effects.append(&mut self.effects);
    }

    /// Returns when `flush` must run again if no input arrives.
    pub fn get_next_deadline(&self) -> Time {
        [
            self.election.get_deadline(),
            self.handover.get_deadline(),
            self.commit_notice_deadline,
            self.persistence.deferral_deadline,
        ]
        .into_iter()
        .flatten()
        .fold(self.next_tick, Time::min)
    }

    pub fn get_log(&self) -> &Log {
        self.raft.store()
    }

    pub fn set_eligible(&mut self, is_eligible: bool) {
        self.is_eligible = is_eligible;
    }

    pub fn prepare_to_stop(&mut self) {
        self.is_stopping = true;
    }

    pub fn set_applied_index(&mut self, index: u64) {
        self.applied_index = index;
    }

    fn is_leader(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    fn send(&mut self, to: NodeId, message: Message) {
        self.effects.push(Effect::Send { to, message });
    }

    fn broadcast(&mut self, message: &Message) {
        let sends =
            self.peers.iter().map(|peer| Effect::Send { to: peer.node, message: message.clone() });
        self.effects.extend(sends);
    }

    /// Becomes a follower without a leader at `term`, which must not be below the current term.
    fn become_follower(&mut self, term: u64) {
        assert!(term >= self.raft.term, "term {term} is below current term {}", self.raft.term);
        self.raft.become_follower(term, raft::INVALID_ID);
        self.collect_raft_output();
    }
}
