//! The supervised process that connects one replica's state machine to peers, journal and jobs.
//!
//! Inputs go to the state machine at once. In a steady period so do their effects, which only fill
//! buffers, and save an activation. Otherwise the effects wait for the next wakeup.

use std::convert::Infallible;
use std::rc::Rc;

use lotus_runtime::{Context, ExitReason, Outcome, Process, Time, Waker};

use super::chunk::ChunkContent;
use super::compact::{CompactEntries, CompactHeader};
use super::consensus::{ClockSample, PeerView, Replica};
use super::effects::EffectExecutor;
use super::election_log::ElectionLog;
use super::group::GroupState;
use super::message::{ChunkHeader, Message};
use super::replicas::Services;
use lotus_transport::Service;
use lotus_types::{NodeId, prefetch};

/// The values whose change wakes subscribers.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Published {
    commit_index: u64,
    archived_index: u64,
    term: u64,
    leader: Option<NodeId>,
    serving_term: Option<u64>,
    claimed_term: Option<u64>,
    is_recovering: bool,
    is_settled: bool,
    is_low_on_space: bool,
}

pub(super) struct ReplicaProcess {
    services: Rc<Services>,
    state: Rc<GroupState>,
    executor: EffectExecutor,
    published: Published,
    /// Until when the archiver needs no polling.
    archiver_idle_until: Time,
    /// [`Peers::get_view_version`](lotus_transport::Peers::get_view_version) at the last report of
    /// the peers, unless a link was congested then.
    view_version: Option<u64>,
    election_log: ElectionLog,
}

impl ReplicaProcess {
    pub fn new(services: Rc<Services>, state: Rc<GroupState>, waker: Waker) -> Self {
        Self {
            executor: EffectExecutor::new(services.clone(), &state, waker),
            election_log: ElectionLog::new(&services.system, &services.peers, state.id),
            services,
            state,
            published: Published::default(),
            archiver_idle_until: Time::ZERO,
            view_version: None,
        }
    }

    pub fn handle_frame(&mut self, from: NodeId, message: Message, context: &mut Context<Self>) {
        let (now, state) = (context.get_time(), self.state.clone());
        let mut consensus = state.consensus.borrow_mut();
        // Its sender need not run a replica.
        if !matches!(message, Message::Committed(_)) && !consensus.has_peer(from) {
            consensus.update_peer(now, from, PeerView::default());
        }
        self.update_peers(&mut consensus, now);
        if matches!(message, Message::ProbeAnswer(_)) {
            self.report_clocks(&mut consensus);
            consensus.update_cluster_evidence(now, self.services.get_cluster_evidence());
        }
        if let Message::ArchiveChunk(ChunkHeader { content: ChunkContent::Gap { .. }, .. }) =
            message
        {
            consensus.set_term_starts(state.committed_positions.get_term_starts(state.id));
        }
        consensus.handle_message(now, from, message);
        context.wake();
    }

    pub fn handle_compact(
        &mut self,
        from: NodeId,
        header: CompactHeader,
        entries: CompactEntries,
        context: &mut Context<Self>,
    ) {
        let (now, state) = (context.get_time(), self.state.clone());
        let (mut consensus, mut arena) = (state.consensus.borrow_mut(), state.arena.borrow_mut());
        consensus.prefetch_queues();
        if !consensus.has_peer(from) {
            consensus.update_peer(now, from, PeerView::default());
        }
        self.update_peers(&mut consensus, now);
        consensus.handle_compact(now, from, header, entries.map(|data| arena.copy_data(data)));
        if !self.try_steady_flush(&mut consensus, now, context) {
            context.wake();
        }
    }

    pub fn propose(&mut self, data: &[u8], context: &mut Context<Self>) -> Option<u64> {
        let (now, state) = (context.get_time(), self.state.clone());
        prefetch(&*state);
        let mut consensus = state.consensus.borrow_mut();
        consensus.prefetch_queues();
        let index = consensus.propose(state.arena.borrow_mut().copy_data(data))?;
        self.update_peers(&mut consensus, now);
        if !self.try_steady_flush(&mut consensus, now, context) {
            context.wake();
        }
        Some(index)
    }

    /// Reports the state of every link, if one has changed. Doing so before each input and each flush guarantees that
    /// no message is attributed to, or sent on, a link other than its own.
    #[inline]
    fn update_peers(&mut self, consensus: &mut Replica, now: Time) {
        let version = self.services.peers.get_view_version();
        let has_new_peer = !consensus.is_steady(now) && consensus.take_new_peer_flag();
        if self.view_version.replace(version) != Some(version) || has_new_peer {
            self.report_peers(consensus, now);
        }
    }

    #[cold]
    fn report_peers(&mut self, consensus: &mut Replica, now: Time) {
        let peers = &self.services.peers;
        consensus.set_link_speed(peers.get_link_speed(peers.get_local_node()));
        let placement = peers.get_placement();
        consensus.set_zones(placement.iterate_nodes().map(|node| placement.get_node(node).zone));
        for node in consensus.get_peer_nodes().iter() {
            let view = PeerView {
                link: peers.get_link(node).map(|link| link.0),
                is_suspected: peers.is_suspected(node),
                claimed_term: peers.get_claimed_term(node, self.state.id),
                is_late: peers.is_late(node),
                link_speed: peers.get_link_speed(node),
                is_congested: peers.is_congested(node),
            };
            self.view_version.take_if(|_| view.is_congested);
            consensus.update_peer(now, node, view);
        }
    }

    fn report_clocks(&self, consensus: &mut Replica) {
        let local_time_ms = self.services.system.get_wall_time() / 1_000_000;
        for node in consensus.get_peer_nodes().iter() {
            if let Some(time) = self.services.peers.find_linked_wall_time(node) {
                let sample = ClockSample { local_time_ms, peer_time_ms: time / 1_000_000 };
                consensus.handle_clock_sample(node, sample);
            }
        }
    }

    fn publish_state(&mut self, current: Published) {
        let old = std::mem::replace(&mut self.published, current);
        if old.claimed_term != current.claimed_term {
            self.services.peers.set_leadership(self.state.id, current.claimed_term);
        }
        if (old.leader, old.is_recovering) != (current.leader, current.is_recovering) {
            let Published { term, leader, is_recovering, .. } = current;
            let (group, leader) = (self.state.id.0, leader.map(|node| node.0));
            tracing::info!(group, term, leader, is_recovering, "replica state changed");
            if leader.is_some() && !is_recovering {
                self.services.remove_move_marker(self.state.id);
            }
        }
        if old != current {
            self.wake_subscribers();
        }
    }

    fn wake_subscribers(&self) {
        self.state.subscribers.borrow().iter().for_each(|waker| waker.wake());
    }

    fn advance_replica(&mut self, context: &mut Context<Self>) -> Outcome {
        let (now, state) = (context.get_time(), self.state.clone());
        prefetch(&*state);
        let mut consensus = state.consensus.borrow_mut();
        consensus.prefetch_queues();
        self.update_peers(&mut consensus, now);
        if let Some(number) = self.executor.take_durable_number() {
            consensus.handle_durable(now, number);
        }
        if self.services.journal.is_checkpoint_due(state.id) {
            consensus.request_checkpoint();
        }
        if !self.try_steady_flush(&mut consensus, now, context) {
            self.flush_all(&mut consensus, now, context);
        }
        Ok(())
    }

    /// Flushes a [steady](Replica::is_steady) replica whose archiver is idle.
    fn try_steady_flush(
        &mut self,
        consensus: &mut Replica,
        now: Time,
        context: &mut Context<Self>,
    ) -> bool {
        if !consensus.is_steady(now) || now >= self.archiver_idle_until {
            return false;
        }
        consensus.flush(now, &mut self.executor);
        context.set_timer(consensus.get_next_deadline().min(self.archiver_idle_until));
        let commit_index = consensus.get_log().hard_state.commit;
        if std::mem::replace(&mut self.published.commit_index, commit_index) != commit_index {
            self.wake_subscribers();
        }
        true
    }

    pub fn get_journal(&self) -> &lotus_journal::Journal {
        &self.services.journal
    }

    #[inline(never)]
    fn flush_all(&mut self, consensus: &mut Replica, now: Time, context: &mut Context<Self>) {
        consensus.set_disk_level(self.services.journal.get_admission_level());
        consensus.set_cluster_version(self.services.peers.get_cluster_version());
        if consensus.is_recovering() {
            consensus.update_cluster_evidence(now, self.services.get_cluster_evidence());
        }
        if consensus.is_tick_due(now) {
            self.report_clocks(consensus);
        }
        self.executor.archiver.poll_jobs(consensus, now);
        consensus.flush(now, &mut self.executor);
        if let Some(evidence) = consensus.take_loss_evidence() {
            let group = self.state.id.0;
            tracing::error!(group, evidence, "committed entries are lost; waiting for an operator");
            let summary = format_args!("Group {group} has lost committed entries and stopped");
            self.services.system.record_event("loss", summary, evidence);
        }

        if let Some((to, message)) = self.executor.archiver.take_due_message(now) {
            self.executor.send_message(to, Service::Bulk, &message);
        }
        let archiver_time = self.executor.archiver.start_due_jobs(now, || context.get_waker());
        self.archiver_idle_until =
            if self.executor.archiver.is_idle() { archiver_time } else { Time::ZERO };
        context.set_timer(consensus.get_next_deadline().min(archiver_time));
        if consensus.get_leader() != self.published.leader {
            self.election_log
                .handle_leader_change(consensus.get_leader(), consensus.is_handover_term());
        }
        self.publish_state(Published {
            commit_index: consensus.get_log().hard_state.commit,
            archived_index: consensus.get_log().archived_index,
            term: consensus.get_term(),
            leader: consensus.get_leader(),
            serving_term: consensus.get_serving_term(),
            claimed_term: consensus.get_claimed_term(),
            is_recovering: consensus.is_recovering(),
            is_settled: consensus.is_settled(),
            is_low_on_space: consensus.is_low_on_space(),
        });
    }
}

impl Process for ReplicaProcess {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        context.wake();
        Ok(())
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        self.advance_replica(context)
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        self.advance_replica(context)
    }

    /// Withdraws the claim to lead, which makes the successor campaign.
    fn terminate(&mut self, _: &ExitReason, _: &mut Context<Self>) {
        self.publish_state(Published::default());
    }
}
