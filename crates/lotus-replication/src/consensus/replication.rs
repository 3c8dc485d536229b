//! Stepping Raft, and the leader's side of replication: windows, heartbeats and commit notices.

use bytes::Bytes;
use lotus_runtime::Time;
use raft::{Progress, ProgressState};

use super::Consensus;
use super::peer::{Peer, PeerRole, Standby};
use crate::Readiness;
use crate::message::{Message, RaftBody, VoteKind, VoteRequest, get_node_id, get_raft_id};
use crate::planted_bug::is_planted;
use lotus_types::NodeId;

impl Consensus {
    /// Appends an entry and returns its index, unless this replica is not serving.
    pub fn propose(&mut self, data: Bytes) -> Option<u64> {
        self.get_serving_term()?;
        Some(self.append_proposal(data))
    }

    /// Returns the term in which this replica leads and knows that all entries of earlier terms
    /// are committed.
    pub fn get_claimed_term(&self) -> Option<u64> {
        let required_index = self.election.inherited_index + u64::from(self.is_recovering());
        let is_current = self.raft.raft_log.committed >= required_index
            || is_planted!(self, ServeBeforeEarlierCommits);
        (self.is_leader() && is_current).then_some(self.raft.term)
    }

    /// Returns the term in which this replica accepts proposals.
    pub fn get_serving_term(&self) -> Option<u64> {
        self.get_claimed_term().filter(|_| {
            let log = self.get_log();
            !self.handover.has_paused_leader()
                && self.has_available_quorum()
                && !self.is_backlogged()
                && log.count_bytes_after(log.hard_state.commit) <= self.options.max_backlog_bytes
        })
    }

    pub(super) fn handle_raft_message(&mut self, from: NodeId, term: u64, mut body: RaftBody) {
        if !self.may_handle_raft_message(&body) || !self.check_append(term, &body) {
            return;
        }
        // Dropping these bounds the held messages and the log. The leader resends.
        let is_heartbeat = matches!(body, RaftBody::Heartbeat { .. });
        if !self.is_leader() && self.is_backlogged() && !(is_heartbeat && term >= self.raft.term) {
            return;
        }
        if is_planted!(self, ClampHeartbeatCommit)
            && let RaftBody::Heartbeat { commit, .. } = &mut body
        {
            *commit = self.get_log().get_last_index().min(*commit);
        }
        if term == self.raft.term && self.try_fast_step(from, &mut body) {
            return;
        }
        match body {
            RaftBody::VoteRequest(request) => self.handle_vote_request(from, term, request),
            RaftBody::VoteResponse { is_pre_vote: false, is_granted: true }
                if !self.is_vote_durable() =>
            {
                self.get_peer_mut(from).deferred_vote_term = Some(term);
            }
            RaftBody::AppendRejected { .. } => {
                self.step_raft(from, term, body);
                self.report_if_behind(from);
            }
            _ => self.step_raft(from, term, body),
        }
    }

    pub(super) fn step_raft(&mut self, from: NodeId, term: u64, body: RaftBody) {
        if self.is_standby(from) && term == self.raft.term {
            self.get_peer_mut(from).standby.silent_ticks = 0;
            self.get_peer_mut(from).standby.follows_until = self.get_evidence_deadline();
            if let RaftBody::AppendRejected { index, .. } = body {
                self.resume_probing(from, index);
            }
            self.open_window(from, Some(&body));
        }
        let is_notice = matches!(body, RaftBody::Heartbeat { needs_response: false, .. });
        let leader_commit = match body {
            RaftBody::Heartbeat { is_behind: true, .. } => Some(u64::MAX),
            RaftBody::Append { commit, .. } | RaftBody::Heartbeat { commit, .. } => Some(commit),
            _ => None,
        };
        self.raft.step(body.convert_to_raft(from, term)).expect("only proposals can be refused");
        if is_notice {
            self.raft.msgs.clear();
        }
        if let Some(commit) = leader_commit.filter(|_| term == self.raft.term) {
            if self.raft.raft_log.committed >= commit {
                self.current_until = self.get_evidence_deadline();
            }
            self.election.silent_ticks = 0;
        }
        self.collect_raft_output();
    }

    /// Must follow every change to Raft's state.
    pub(super) fn collect_raft_output(&mut self) {
        self.store_raft_state();
        self.apply_configuration();
        self.observe_leader();
        let mut messages = std::mem::take(&mut self.raft.msgs);
        for message in messages.drain(..) {
            let (to, term) = (get_node_id(message.to).expect("a peer"), message.term);
            let body = RaftBody::convert_from_raft(message);
            if let RaftBody::VoteRequest(VoteRequest { kind: VoteKind::Handover, .. }) = body {
                // The responses wait for the sync instead.
                let is_durable = self.is_term_reserved(term)
                    && self.raft.raft_log.persisted == self.get_log().get_last_index();
                self.election.vote_write = if is_durable { 0 } else { self.get_covering_write() };
                self.election.handover_term = term;
                self.send_raft_message(to, term, body);
            } else if matches!(body, RaftBody::VoteResponse { is_pre_vote: false, .. })
                && self.is_term_reserved(term)
                && self.may_release_vote(&body)
            {
                self.send_raft_message(to, term, body);
            } else if body.needs_sync() {
                self.hold_message(to, term, body);
            } else {
                self.send_raft_message(to, term, body);
            }
        }
        self.raft.msgs = messages;
    }

    /// Returns the last index that `node` may receive. A nonvoter with an uncommitted entry, such as
    /// its own demotion, could refuse every candidate that needs its vote, and not campaign either.
    fn get_send_bound(&self, node: NodeId) -> Option<u64> {
        (!self.membership.voters.contains(node) && !is_planted!(self, SendUncommittedToNonvoter))
            .then_some(self.raft.raft_log.committed)
    }

    pub(super) fn send_raft_message(&mut self, to: NodeId, term: u64, mut body: RaftBody) {
        if let RaftBody::Append { entries, .. } = &mut body {
            // A new leader's broadcast bypasses `open_window`, and its entry bypasses the log.
            if let Some(bound) = self.get_send_bound(to) {
                entries.retain(|entry| entry.index <= bound);
            }
            for entry in entries.iter_mut().filter(|entry| entry.data.is_empty()) {
                entry.configuration = self.get_log().get_configuration_at(entry.index);
            }
        }
        let commit = match &body {
            RaftBody::Heartbeat { commit, .. } => *commit,
            RaftBody::Append { previous, commit, entries }
                if self.get_progress(to).state == ProgressState::Replicate =>
            {
                (previous.index + entries.len() as u64).min(*commit)
            }
            _ => 0,
        };
        let standby = &mut self.get_peer_mut(to).standby;
        standby.sent_commit = standby.sent_commit.max(commit);
        self.send(to, Message::Raft { term, body });
    }

    pub(super) fn get_progress(&self, node: NodeId) -> &Progress {
        self.raft.prs().get(get_raft_id(node)).expect("every standby has a progress")
    }

    /// Lets a new leader that serves at once send entries before its first one is acknowledged.
    /// Raft would wait a whole sync for that acknowledgement.
    pub(super) fn assume_matching_logs(&mut self) {
        let next_index = self.get_log().get_last_index() + 1;
        let voters = self.membership.voters & self.select_nodes(Peer::is_available);
        if self.get_claimed_term().is_some() {
            for node in (voters - self.node.into()).iter() {
                let progress = self.get_progress_mut(node);
                progress.become_replicate();
                progress.next_idx = next_index;
            }
        }
    }

    /// Undoes that assumption after a rejection of `index`, from which Raft would restart at 1.
    fn resume_probing(&mut self, node: NodeId, index: u64) {
        let progress = self.get_progress_mut(node);
        if progress.state == ProgressState::Replicate && progress.matched == 0 {
            progress.become_probe();
            progress.next_idx = index + 1;
        }
    }

    pub(super) fn get_progress_mut(&mut self, node: NodeId) -> &mut Progress {
        self.raft.mut_prs().get_mut(get_raft_id(node)).expect("every standby has a progress")
    }

    /// Limits what Raft can send to `node` next, taking into account its unhandled `response`.
    fn open_window(&mut self, node: NodeId, response: Option<&RaftBody>) {
        let progress = self.get_progress(node);
        let matched_index = match response {
            Some(RaftBody::AppendAccepted { index }) => Some(progress.matched.max(*index)),
            _ if progress.state != ProgressState::Replicate => None,
            _ if progress.matched == 0 => Some(self.election.inherited_index),
            _ => Some(progress.matched),
        };
        let is_congested = self.find_peer(node).is_some_and(|peer| peer.view.is_congested);
        let bound = self.get_send_bound(node);
        let log = self.raft.mut_store();
        log.send_limit = match matched_index {
            _ if is_congested => 0,
            Some(index) => log.get_end_offset(index) + self.options.window_bytes,
            // While Raft probes for the matching index, it sends one message at a time.
            None => u64::MAX,
        };
        if let Some(bound) = bound {
            log.send_limit = log.send_limit.min(log.get_end_offset(bound));
        }
    }

    /// Forgets what `node` has acknowledged and probes it from the end of the log.
    pub(super) fn reset_progress(&mut self, node: NodeId) {
        if is_planted!(self, KeepFollowerProgress) || is_planted!(self, ClampHeartbeatCommit) {
            return;
        }
        let next_index = self.get_log().get_last_index() + 1;
        let progress = self.get_progress_mut(node);
        progress.matched = 0;
        progress.become_probe();
        progress.next_idx = next_index;
        self.get_peer_mut(node).standby = Standby::default();
        self.raft.send_append(get_raft_id(node));
        self.collect_raft_output();
    }

    pub(super) fn tick_replication(&mut self) {
        if !self.is_leader() {
            return;
        }
        for peer_index in 0..self.peers.len() {
            let Peer { node, role, .. } = self.peers[peer_index];
            if role == PeerRole::External {
                continue;
            }
            self.send_heartbeat(node, true);
            self.report_if_behind(node);
            let last_index = self.get_log().get_last_index();
            let standby = &mut self.peers[peer_index].standby;
            if standby.lag_marker.is_some() {
                (standby.lag, standby.stable_since) = (None, None);
            }
            standby.lag_marker = Some((last_index, self.now));
        }
    }

    /// Tells `node` to catch up from an archive if it needs entries that have left memory.
    fn report_if_behind(&mut self, node: NodeId) {
        let base_index = self.get_log().get_base().index;
        if self.is_standby(node) && self.get_progress(node).next_idx <= base_index {
            let is_urgent = self.membership.voters.contains(node)
                && !self.has_quorum_with(|peer| peer.node != node && peer.is_caught_up());
            self.send(node, Message::Behind { base_index, is_urgent });
        }
    }

    /// Returns the commit index that `node` may learn without an append.
    fn get_safe_commit(&self, node: NodeId) -> u64 {
        self.get_progress(node).matched.min(self.raft.raft_log.committed)
    }

    pub(super) fn send_heartbeat(&mut self, node: NodeId, needs_response: bool) {
        let commit = self.get_safe_commit(node);
        let is_behind = commit < self.raft.raft_log.committed;
        let body = RaftBody::Heartbeat { commit, needs_response, is_behind };
        self.send_raft_message(node, self.raft.term, body);
    }

    pub(super) fn advance_replication(&mut self) {
        let old_deadline = self.commit_notice_deadline.take();
        if !self.is_leader() {
            return;
        }
        let deadline = old_deadline.unwrap_or(self.now + self.options.commit_notice_delay);
        for peer_index in 0..self.peers.len() {
            let Peer { node, role, .. } = self.peers[peer_index];
            if role == PeerRole::External {
                continue;
            }
            self.send_new_entries(node);
            self.measure_lag(node);
            if self.get_safe_commit(node) > self.peers[peer_index].standby.sent_commit {
                if self.now >= deadline {
                    self.send_heartbeat(node, false);
                } else {
                    self.commit_notice_deadline = Some(deadline);
                }
            }
        }
    }

    fn send_new_entries(&mut self, node: NodeId) {
        if self.get_progress(node).next_idx > self.get_log().get_last_index() {
            return;
        }
        self.open_window(node, None);
        loop {
            let (progress, log) = (self.get_progress(node), self.get_log());
            if progress.is_paused()
                || !(log.get_base().index + 1..=log.get_last_index()).contains(&progress.next_idx)
                || log.get_end_offset(progress.next_idx - 1) >= log.send_limit
            {
                return;
            }
            if !self.try_fast_send(node) {
                self.raft.send_append(get_raft_id(node));
                self.collect_raft_output();
            }
        }
    }

    fn measure_lag(&mut self, node: NodeId) {
        let (now, matched_index): (Time, _) = (self.now, self.get_progress(node).matched);
        let last_index = self.get_log().get_last_index();
        // A gap in the history that no replica can fill must not pin the leadership.
        let min_readiness = self.announced_readiness.max(Readiness::Backfilling);
        let peer = self.get_peer_mut(node);
        let standby = &mut peer.standby;
        if standby.lag.is_none() {
            standby.lag_marker.get_or_insert((last_index, now));
        }
        if let Some((_, start)) = standby.lag_marker.take_if(|(index, _)| *index <= matched_index) {
            standby.lag = Some(now - start);
        }
        if peer.is_caught_up() && peer.readiness >= min_readiness {
            peer.standby.stable_since.get_or_insert(now);
        }
    }
}
