//! The pure core of one replica: inputs and time in, effects out.
//!
//! [`Consensus`] only routes inputs to the components, each of which owns its state. The
//! driver gives it any number of inputs, calls [`Consensus::flush`], executes the effects in
//! order, and flushes again no later than [`Consensus::get_next_deadline`].

mod backfill;
mod commit_timer;
mod copy;
mod core;
mod election;
mod environment;
mod forcing;
mod handover;
mod irrevocable;
mod lineage;
mod loss;
mod membership;
mod output;
mod peer;
mod persistence;
mod probe;
mod recovery;
mod replication;
mod reporting;
mod reservation;
mod sent_entries;
mod steady;
#[cfg(test)]
pub(super) mod tests;
mod transfer;
mod vote_gate;

use lotus_journal::{ArchiveEnd, Coverage, DiskLevel, LogPosition, LossRecord, StoredGroup};
use lotus_runtime::Time;
use lotus_transport::{LinkSpeed, NodeSet};
use lotus_types::NodeId;

use self::core::Core;
use self::election::Election;
use self::environment::Environment;
use self::handover::Handover;
use self::lineage::Lineage;
use self::loss::RequiredStep;
use self::recovery::{Markers, Recovery};
use self::replication::Replication;
use self::transfer::Transfers;
use crate::chunk::Chunk;
use crate::log::Log;
use crate::message::Message;
use crate::{GroupStatus, HistoryStatus, Readiness, ReplicaOptions, TermStart};

pub(super) use self::lineage::{ClockSample, MachineState, RECORD_WORD_COUNT};
pub(super) use self::output::{Effect, Output, Write};
pub(super) use self::peer::PeerView;
pub(super) use self::probe::ClusterEvidence;
pub(super) use self::recovery::find_stored_unforced_commit;
pub use self::recovery::{detect_data_loss, is_initial_state};
pub(super) use self::steady::Replica;
pub(super) use self::transfer::Priority;

/// One replica of one group.
pub(super) struct Consensus {
    core: Core,
    replication: Replication,
    handover: Handover,
    recovery: Recovery,
    transfers: Transfers,
    /// Timeouts count ticks, not time, so a pause of this node never looks like a peer's silence.
    next_tick: Time,
    is_eligible: bool,
    is_stopping: bool,
}

impl Consensus {
    /// Creates the replica at the start of an OS process, in Recovery, from its disk and its
    /// machine's memory. `random` must differ between starts.
    pub fn new(
        now: Time,
        node: NodeId,
        target: &[NodeId],
        (stored, machine): (StoredGroup, MachineState),
        options: ReplicaOptions,
        random: u64,
    ) -> Self {
        let markers = Markers::read(&stored);
        let env = Environment::new(now, node, options, random);
        let lineage = Lineage::open(machine, &stored, &options, random);
        let mut log = Log::new(stored);
        // The record already reflects the stored entries.
        log.take_continuous_holders();
        let stored_index = log.get_last_index();
        lineage.sent_entries.restore_entries(&mut log);
        let mut consensus = Self::create(Core::new(env, log, markers, lineage), target);
        consensus.core.raft.limit_durable_index(stored_index);
        consensus.recovery.start_recovery(&mut consensus.core);
        consensus.run_required_steps();
        consensus
    }

    /// Rebuilds the replica from its log after its supervised process crashed.
    ///
    /// Nothing that was written or promised is forgotten, so this is an ordinary Raft restart and
    /// needs no Recovery unless one was under way. The driver forgets its writes and jobs and
    /// reports every peer again.
    pub fn restart(&mut self, now: Time) {
        let log = std::mem::take(self.core.raft.get_log_mut());
        // Failing again escalates to a restart of the node, which reads the log from the disk.
        assert!(!log.is_placeholder(), "an earlier restart panicked while it held the log");
        let Core { env, peers, persistence, lineage, .. } = &self.core;
        let env = Environment::new(now, env.node, env.options, env.get_last_nonce());
        let restarted = Self::create(
            Core::new(env, log, persistence.markers, lineage.clone()),
            peers.get_target(),
        );
        let old = std::mem::replace(self, restarted);
        self.recovery.loss = old.recovery.loss.restart();
        self.core.env.cluster_evidence = old.core.env.cluster_evidence;
        self.core.peers.set_retiring_nodes(old.core.peers.get_retiring_nodes());
        self.core.peers.is_retiring = old.core.peers.is_retiring;
        self.core.peers.draining_nodes = old.core.peers.draining_nodes;
        self.core.peers.zones = old.core.peers.zones;
        self.transfers.await_updates(&mut self.core, &old.transfers);
        self.transfers.backfill = old.transfers.backfill.restart();
        self.transfers.term_starts = old.transfers.term_starts;
        self.is_eligible = old.is_eligible;
        self.is_stopping = old.is_stopping;
        self.core.applied_index = old.core.applied_index;
        self.core.election.set_history(old.core.election.get_history());
        // The first write is a checkpoint; until it completes, only the archive counts as durable.
        self.core.raft.limit_durable_index(self.get_log().archived_index);
        if old.core.gate.is_recovering() {
            self.recovery.start_recovery(&mut self.core);
        }
        self.run_required_steps();
    }

    fn create(core: Core, target: &[NodeId]) -> Self {
        let env = &core.env;
        let tick_phase = env.options.get_tick_interval() * (env.get_last_nonce() % 64) as u32 / 64;
        let mut consensus = Self {
            next_tick: env.now + tick_phase,
            core,
            replication: Replication::default(),
            handover: Handover::default(),
            recovery: Recovery::default(),
            transfers: Transfers::default(),
            is_eligible: true,
            is_stopping: false,
        };
        consensus.set_target_voters(target);
        consensus.core.election = Election::new(consensus.core.env.now);
        consensus
    }

    /// Handles a message that arrived on the link last reported for `from`.
    pub fn handle_message(&mut self, now: Time, from: NodeId, message: Message) {
        self.core.env.now = now;
        match self.core.peers.iter_mut().find(|peer| peer.node == from) {
            Some(peer) if !self.recovery.loss.has_diverged() => peer.idle_ticks = 0,
            None if matches!(message, Message::Committed(_) | Message::TermStarts(..)) => {}
            _ => return,
        }
        match message {
            Message::Raft { term, body } => {
                self.transfers.discard_unreached_snapshots(&mut self.core, term);
                if self.core.gate.may_handle_raft_message(&self.core.raft, &body)
                    && self.transfers.may_join_term(&self.core, term)
                    && self.recovery.loss.check_append(&mut self.core, term, &body)
                {
                    self.core.handle_raft_message(from, term, body);
                }
            }
            Message::Readiness(readiness) => self.handle_readiness(from, readiness),
            Message::Resync => self.handle_resync(from),
            Message::ReadinessRequest => {
                self.core.env.send(from, Message::Readiness(self.core.peers.own_readiness));
            }
            Message::Forced { index, term } => {
                forcing::handle_forced(&mut self.core, &mut self.recovery, index, term)
            }
            Message::Committed(position) => {
                self.recovery.loss.handle_committed_position(&mut self.core, position)
            }
            Message::LossProven { term } => {
                self.recovery.loss.handle_loss_proven(&mut self.core, from, term)
            }
            Message::EvidenceEnd { .. } => {}
            Message::TermStarts(starts, _) => self.set_term_starts(starts),
            Message::LineageRequest => lineage::answer_lineage_request(&mut self.core, from),
            Message::Lineage(id) => {
                lineage::handle_lineage(&mut self.core, from, id, &self.transfers)
            }
            Message::HeldIdsRequest => lineage::send_held_ids(&mut self.core, from),
            Message::HeldIds { commit, ids } => {
                lineage::handle_held_ids(&mut self.core, &self.transfers, commit, &ids)
            }
            Message::RetentionBoundaryRequest => {
                if let Some(index) = self.transfers.get_retention_boundary(&self.core) {
                    let term = self.get_log().get_commit_position().term;
                    self.core.env.send(from, Message::RetentionBoundary { index, term });
                }
            }
            Message::RetentionBoundary { index, term } => {
                self.transfers.handle_peer_boundary(&mut self.core, index, term)
            }
            Message::ReadPending { nonce } => self.transfers.handle_read_pending(nonce),
            Message::ReserveTerm { term } => {
                handover::handle_reserve_term(&mut self.core, from, term)
            }
            Message::TermReserved { term } => {
                self.handover.handle_term_reserved(&self.core, from, term)
            }
            Message::Probe { nonce, lineage_id, is_blocked } => {
                self.core.peers.get_peer_mut(from).is_blocked = is_blocked;
                probe::answer_probe(&mut self.core, from, nonce, lineage_id)
            }
            Message::ProbeAnswer(answer) => {
                self.core.lineage.record_answered_commit(from, answer.commit);
                self.recovery.handle_probe_answer(&mut self.core, from, answer)
            }
            Message::CopyRequest { nonce, floor, previous } => {
                copy::serve_copy(&mut self.core, from, nonce, floor, previous);
            }
            Message::CopyChunk(chunk) => {
                forcing::check_copy_source(&mut self.core, &mut self.recovery, from, &chunk);
                self.recovery.copier.handle_copy_chunk(&mut self.core, &self.transfers, from, chunk)
            }
            Message::Behind { base_index, is_urgent } => {
                self.transfers.handle_behind(&mut self.core, from, base_index, is_urgent);
            }
            Message::ArchiveRequest { nonce, query } => {
                self.transfers.serve_archive(&mut self.core, from, nonce, query)
            }
            Message::ArchivePiece { nonce, index, payload } => {
                self.transfers.handle_archive_piece(nonce, index, payload)
            }
            Message::ArchiveChunk(header) => {
                self.transfers.handle_archive_chunk(&mut self.core, &mut self.recovery.loss, header)
            }
        }
        self.run_required_steps();
    }

    /// Fires the timers that are due and executes the effects of all inputs so far.
    pub fn flush(&mut self, now: Time, output: &mut impl Output) {
        self.core.env.now = now;
        if self.is_tick_due(now) {
            self.next_tick = now + self.core.env.options.get_tick_interval();
            self.core.persistence.tick_persistence(&self.core.raft);
            election::tick_election(&mut self.core);
            replication::tick_replication(&mut self.core);
            membership::tick_membership(&mut self.core);
            self.recovery.tick_recovery(&mut self.core);
            self.run_required_steps();
            self.transfers.tick_transfer(&mut self.core);
            self.tick_peers();
            let is_durable = self.core.raft.get_durable_index() == self.get_log().get_last_index();
            self.core.lineage.tick_lineage(self.core.is_current(now), is_durable);
        }
        self.transfers.advance_transfer(&mut self.core);
        self.recovery.advance_recovery(&mut self.core, &mut self.transfers);
        self.announce_readiness();
        election::advance_election(&mut self.core, &self.transfers);
        self.recovery.loss.check_witnessed_position(&mut self.core);
        self.recovery.loss.advance_lookup(&mut self.core);
        self.run_required_steps();
        membership::advance_membership(&mut self.core, &self.handover, &self.transfers);
        self.core.persistence.advance_reservation(&mut self.core.env, &self.core.raft);
        self.handover.advance_handover(&mut self.core, &self.transfers);
        lineage::advance_lineage(&mut self.core, &self.transfers);
        irrevocable::store_irrevocable_position(&self.core);
        self.replication.advance_replication(&mut self.core, output);
        self.core.persistence.advance_persistence(
            &mut self.core.env,
            &self.core.raft,
            &self.core.gate,
            &self.core.lineage,
            output,
        );
        replication::trim_log(&mut self.core);
        self.core.env.execute_effects(output);
    }

    pub fn is_tick_due(&self, now: Time) -> bool {
        now >= self.next_tick
    }

    /// Returns when `flush` must run again if no input arrives.
    pub fn get_next_deadline(&self) -> Time {
        self.get_control_deadline().min(self.replication.get_deadline().unwrap_or(Time::MAX))
    }

    /// Returns the earliest timer except that of the commit notices.
    fn get_control_deadline(&self) -> Time {
        [
            self.core.election.get_deadline(),
            self.handover.get_attempt_deadline(&self.core),
            self.core.persistence.get_deadline(),
        ]
        .into_iter()
        .flatten()
        .fold(self.next_tick, Time::min)
    }

    /// Reports that the writes up to `number` are durable.
    pub fn handle_durable(&mut self, now: Time, number: u64) {
        self.core.env.now = now;
        let durable_index = self.core.persistence.complete_writes(number, &self.core.lineage);
        self.core.advance_durable_index(durable_index);
    }

    /// Reports that an [`Effect::ArchiveBatch`] has completed and the archive ends at `last`.
    pub fn handle_batch_archived(&mut self, now: Time, last: ArchiveEnd) {
        self.core.env.now = now;
        self.core.persistence.end_archive_batch();
        self.core.adopt_archive_end(last);
    }

    /// Reports the wall clock of `node`, as measured on its current link. Call it about once in a tick,
    /// and before a probe answer.
    pub fn handle_clock_sample(&mut self, node: NodeId, sample: ClockSample) {
        let had_kept_time = self.core.lineage.has_kept_time_with(node);
        self.core.lineage.handle_clock_sample(node, sample, self.core.gate.is_probing());
        if !had_kept_time && self.core.gate.is_probing() {
            self.recovery.check_round(&mut self.core);
            self.run_required_steps();
        }
    }

    /// Reports the current view of any other `node`. A new link must be reported before any
    /// message that arrives on it and before any effect is sent on it.
    pub fn update_peer(&mut self, now: Time, node: NodeId, view: PeerView) {
        self.core.env.now = now;
        if self.core.peers.find_peer(node).is_none() {
            self.core.peers.add_peers(node.into());
        }
        let peer = self.core.peers.get_peer_mut(node);
        let old = std::mem::replace(&mut peer.view, view);
        let is_link_changed = old.link != view.link;
        let has_failed = old.is_reachable() && (is_link_changed || view.is_suspected);
        if has_failed {
            peer.record_failure();
        }
        let slow_until = now + old.get_slow_penalty(&self.core.env.options);
        let peer = self.core.peers.get_peer_mut(node);
        peer.slow_until = peer.slow_until.max(slow_until);
        if has_failed && self.core.raft.get_leader().is_some_and(|leader| leader != node) {
            self.core.election.record_former_leader_failure(&self.core.env, &self.core.peers, node);
        }
        if is_link_changed {
            self.handle_link_change(node);
        }
        let term = Some(self.core.raft.get_term());
        let is_claim_withdrawn = old.claimed_term == term && view.claimed_term != term;
        if self.core.raft.get_leader() == Some(node)
            && (has_failed
                || is_link_changed
                || is_claim_withdrawn
                || (view.is_late && !old.is_late))
        {
            election::abandon_leader(&mut self.core);
        } else if is_link_changed
            || (old.is_suspected, old.is_late) != (view.is_suspected, view.is_late)
        {
            self.core.reconsider_election();
        }
    }

    /// Recovery clause 1: the peer may be a new incarnation that has forgotten everything.
    fn handle_link_change(&mut self, node: NodeId) {
        self.core.env.discard_messages(node);
        self.core.persistence.discard_messages(node);
        let peer = self.core.peers.get_peer_mut(node);
        (peer.readiness, peer.is_blocked) = (Readiness::Unavailable, false);
        (peer.deferred_request, peer.deferred_vote_term) = (None, None);
        self.core.lineage.handle_link_change(node);
        self.recovery.prober.discard_answer(node);
        self.recovery.copier.cancel_copy_request(&self.core, node);
        self.core.env.send(
            node,
            if self.core.raft.is_leader() { Message::ReadinessRequest } else { Message::Resync },
        );
        self.synchronize_peer(node);
    }

    fn handle_resync(&mut self, from: NodeId) {
        self.core.peers.get_peer_mut(from).is_blocked = false;
        if self.core.raft.get_leader() == Some(from) {
            election::abandon_leader(&mut self.core);
        }
        self.synchronize_peer(from);
    }

    /// Sends everything that `node` needs if it has received nothing so far.
    fn synchronize_peer(&mut self, node: NodeId) {
        forcing::report_forced_index(&mut self.core, node);
        self.core.env.send(node, Message::Readiness(self.core.peers.own_readiness));
        self.recovery.prober.repeat_probe(&mut self.core, node);
        if self.core.is_standby(node) {
            replication::reset_progress(&mut self.core, node);
        }
    }

    fn handle_readiness(&mut self, from: NodeId, readiness: Readiness) {
        let peer = self.core.peers.get_peer_mut(from);
        if readiness != peer.readiness {
            peer.record_failure();
            let was_stalled =
                std::mem::replace(&mut peer.readiness, readiness) == Readiness::Stalled;
            if was_stalled && self.core.is_standby(from) {
                // It has dropped appends, which Raft repeats only after a heartbeat's response.
                replication::send_heartbeat(&mut self.core, from, true);
            }
            self.core.reconsider_election();
        }
    }

    fn get_readiness(&self) -> Readiness {
        // A replica that is about to be stopped must not join on a leader's stale target.
        let has_left = !(self.core.peers.get_voters() | self.core.peers.get_target_set())
            .contains(self.core.env.node);
        // A leader passed the floor when it was elected, even if a later round has raised it.
        if !self.core.raft.is_leader()
            && (has_left
                || !self.core.gate.has_reached_floor(&self.core.raft)
                || self.transfers.is_catching_up())
        {
            Readiness::Unavailable
        } else if self.core.persistence.is_disk_stalled(&self.core.env, &self.core.raft) {
            Readiness::Stalled
        } else if !self.is_eligible || self.is_stopping {
            Readiness::Ineligible
        } else if self.core.persistence.get_disk_level() >= DiskLevel::Critical {
            Readiness::LowOnSpace
        } else if !self.transfers.backfill.is_complete() {
            Readiness::Backfilling
        } else {
            Readiness::Ready
        }
    }

    fn announce_readiness(&mut self) {
        let readiness = self.get_readiness();
        if readiness != self.core.peers.own_readiness {
            self.core.peers.own_readiness = readiness;
            self.core.peers.broadcast(&mut self.core.env, &Message::Readiness(readiness));
            self.core.reconsider_election();
        }
    }

    /// Forgets the external peers that have been silent for two election timeouts.
    fn tick_peers(&mut self) {
        let may_forget = !self.core.gate.is_recovering() && !self.transfers.is_running();
        let leader = self.core.raft.get_leader();
        for node in
            self.core.peers.discard_idle_peers(|node| may_forget && Some(node) != leader).iter()
        {
            // Nothing would discard them if the link changed.
            self.core.persistence.discard_messages(node);
        }
    }

    /// Must follow every call that can find evidence of a loss.
    fn run_required_steps(&mut self) {
        while let Some(step) = self.recovery.loss.take_required_step() {
            match step {
                RequiredStep::RestartRecovery => {
                    self.core.become_follower(self.core.raft.get_term());
                    self.transfers.cancel();
                    self.core.lineage.erase_record();
                    self.recovery.start_recovery(&mut self.core);
                }
                RequiredStep::ReplaceRound => self.recovery.replace_round(&mut self.core),
            }
        }
    }

    pub fn set_target_voters(&mut self, target: &[NodeId]) {
        let is_new_preference = self.core.peers.get_target().first() != target.first();
        self.core.peers.set_target(target);
        self.core.collect_raft_output();
        self.core.peers.sort_peers();
        if is_new_preference {
            self.core.election.reset_return_backoff();
            if target[0] != self.core.env.node {
                self.core.peers.get_peer_mut(target[0]).has_failed = false;
            }
        }
    }

    pub fn set_retiring_nodes(&mut self, nodes: NodeSet) {
        self.core.peers.set_retiring_nodes(nodes);
        self.transfers.update_lost_gaps(&self.core);
    }

    pub fn set_draining_nodes(&mut self, nodes: NodeSet) {
        self.core.peers.draining_nodes = nodes;
    }

    /// Reports the zone of each node, by id.
    pub fn set_zones(&mut self, zones: impl IntoIterator<Item = u16>) {
        self.core.peers.zones.clear();
        self.core.peers.zones.extend(zones);
    }

    pub fn set_eligible(&mut self, is_eligible: bool) {
        self.is_eligible = is_eligible;
    }

    pub fn prepare_to_stop(&mut self) {
        self.is_stopping = true;
    }

    pub fn get_log(&self) -> &Log {
        self.core.raft.get_log()
    }

    pub fn find_irrevocable_position(&self) -> Option<LogPosition> {
        irrevocable::find_irrevocable_position(&self.core)
    }

    pub fn get_serving_term(&self) -> Option<u64> {
        reporting::get_serving_term(&self.core, &self.handover)
    }

    pub fn get_term(&self) -> u64 {
        self.core.raft.get_term()
    }

    pub fn get_leader(&self) -> Option<NodeId> {
        self.core.raft.get_leader()
    }

    pub fn get_claimed_term(&self) -> Option<u64> {
        self.core.get_claimed_term()
    }

    pub fn is_handover_term(&self) -> bool {
        self.core.election.is_handover_term(&self.core.raft)
    }

    pub fn is_handing_over(&self) -> bool {
        handover::is_handing_over(&self.core)
    }

    /// Reports [`Archive::find_last_snapshot_index`](lotus_journal::Archive::find_last_snapshot_index)
    /// and [`Archive::get_detached_snapshot`](lotus_journal::Archive::get_detached_snapshot), before
    /// any message or flush.
    pub fn set_stored_snapshots(&mut self, last_index: u64, detached: Option<ArchiveEnd>) {
        self.transfers.set_stored_snapshots(last_index, detached);
    }

    /// Must precede each [`handle_archive_updated`](Self::handle_archive_updated).
    pub fn set_detached_snapshot(&mut self, detached: Option<ArchiveEnd>) {
        self.transfers.set_detached_snapshot(detached);
    }

    /// Reports the group's term starts that the node knows of, in ascending order.
    pub fn set_term_starts(&mut self, starts: Vec<TermStart>) {
        self.transfers.term_starts = starts;
    }

    pub fn get_retention_boundary(&self) -> Option<u64> {
        self.transfers.get_retention_boundary(&self.core)
    }

    pub fn set_retention_boundary(&mut self, index: u64) {
        self.transfers.backfill.retention_boundary = Some(index);
    }

    pub fn list_lost_gaps(&self) -> Vec<std::ops::RangeInclusive<u64>> {
        self.transfers.backfill.get_lost_gaps().to_vec()
    }

    /// Returns whether the disk lacks what the machine's record has.
    pub fn is_disk_outdated(&self) -> bool {
        self.core.lineage.is_disk_outdated
    }

    pub fn is_recovering(&self) -> bool {
        self.core.gate.is_recovering()
    }

    pub fn is_settled(&self) -> bool {
        self.core.is_settled()
    }

    pub fn is_low_on_space(&self) -> bool {
        reporting::is_low_on_space(&self.core)
    }

    pub fn is_disk_hung(&self) -> bool {
        self.core.persistence.is_disk_hung()
    }

    pub fn is_disk_slow(&self) -> bool {
        self.core.persistence.is_disk_slow()
    }

    pub fn probe_disk(&self, has_hung_read: bool) {
        self.core.persistence.request_probe(has_hung_read);
    }

    pub fn is_current(&self, now: Time) -> bool {
        self.core.is_current(now)
    }

    pub fn find_evidence_time(&self, now: Time) -> Option<Time> {
        self.core.find_evidence_time(now)
    }

    pub fn get_retiring_nodes(&self) -> NodeSet {
        self.core.peers.get_retiring_nodes()
    }

    pub fn list_voters(&self) -> Vec<NodeId> {
        self.core.peers.list_voters()
    }

    pub fn get_status(&self) -> GroupStatus {
        let Self { core, transfers, handover, recovery, is_eligible, .. } = self;
        reporting::get_status(core, transfers, handover, recovery, *is_eligible)
    }

    pub fn get_history_status(&self) -> HistoryStatus {
        reporting::get_history_status(&self.core, &self.transfers)
    }

    pub fn has_peer(&self, node: NodeId) -> bool {
        self.core.peers.has_peer(node)
    }

    pub fn get_peer_nodes(&self) -> NodeSet {
        self.core.peers.get_peer_nodes()
    }

    pub fn take_new_peer_flag(&mut self) -> bool {
        self.core.peers.take_new_peer_flag()
    }

    pub fn set_link_speed(&mut self, speed: LinkSpeed) {
        self.handover.set_link_speed(speed);
    }

    /// Returns the last level that was set.
    pub fn get_disk_level(&self) -> DiskLevel {
        self.core.persistence.get_disk_level()
    }

    pub fn set_disk_level(&mut self, level: DiskLevel) {
        self.core.persistence.set_disk_level(level);
    }

    pub fn set_coverage(&mut self, coverage: Coverage) {
        self.transfers.backfill.set_coverage(coverage);
    }

    /// Must accompany the first coverage.
    pub fn set_loss_records(&mut self, records: Vec<LossRecord>) {
        self.transfers.backfill.loss_records = records;
    }

    /// Must accompany each coverage.
    pub fn set_snapshots(&mut self, indexes: Vec<u64>) {
        self.transfers.backfill.snapshots = indexes;
    }

    pub fn request_checkpoint(&mut self) {
        self.core.persistence.request_checkpoint(&self.core.raft);
    }

    pub fn request_handover(&mut self, now: Time) {
        self.handover.request_handover(&self.core, now);
    }

    pub fn create_tombstone(&self) -> StoredGroup {
        self.core.persistence.create_tombstone(&self.core.raft)
    }

    pub fn handle_chunk_read(&mut self, to: NodeId, nonce: u64, chunk: Chunk) {
        if to == self.core.env.node {
            self.recovery.loss.handle_lookup_result(&mut self.core, chunk);
            self.run_required_steps();
        } else {
            self.transfers.handle_chunk_read(&mut self.core, to, nonce, chunk);
        }
    }

    pub fn handle_archive_updated(&mut self, now: Time, last: ArchiveEnd, is_complete: bool) {
        self.core.env.now = now;
        forcing::complete_snapshot_override(&mut self.core, &mut self.recovery, last.position);
        self.transfers.handle_archive_updated(&mut self.core, last, is_complete);
    }

    pub fn report_loss(&mut self, now: Time, evidence: &str) {
        self.core.env.now = now;
        self.recovery.loss.report_loss(&mut self.core, evidence);
        self.run_required_steps();
    }

    pub fn handle_committed_position(&mut self, now: Time, position: LogPosition) {
        self.core.env.now = now;
        self.recovery.loss.handle_committed_position(&mut self.core, position);
        self.run_required_steps();
    }

    pub fn get_cluster_evidence(&self) -> ClusterEvidence {
        self.core.env.cluster_evidence
    }

    /// Reports what the node awaits. Like a message, it must follow the reports of the links.
    pub fn set_cluster_evidence(&mut self, now: Time, evidence: ClusterEvidence) {
        (self.core.env.now, self.core.env.cluster_evidence) = (now, evidence);
        self.recovery.check_round(&mut self.core);
        self.run_required_steps();
    }

    pub fn resume_without(&mut self, now: Time, nodes: NodeSet) -> bool {
        self.core.env.now = now;
        let is_accepted = self.recovery.resume_without(&mut self.core, nodes);
        self.run_required_steps();
        is_accepted
    }

    pub fn declare_old_machine_erased(&mut self) {
        self.core.lineage.has_moved = false;
    }

    pub fn raise_fence_term(&mut self, term: u64) {
        self.core.raft.get_log_mut().raise_fence_term(term);
    }

    pub fn force_recovery(&mut self, now: Time, wall_time_ns: u64) -> bool {
        self.core.env.now = now;
        forcing::force_recovery(&mut self.core, &mut self.recovery, wall_time_ns)
    }

    pub fn force_sole_voter(&mut self, now: Time, wall_time_ns: u64) -> bool {
        self.core.env.now = now;
        forcing::force_sole_voter(
            &mut self.core,
            &mut self.recovery,
            &mut self.transfers,
            wall_time_ns,
        )
    }
}
