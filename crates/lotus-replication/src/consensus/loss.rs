//! Stopping a group that has provably lost committed entries.
//!
//! Recovery cannot tell that a majority has old disks. But all committed positions lie on one log,
//! and every election and probe round finds those that were committed before it began. So one
//! position that any node remembers can prove a loss. The group then stops until an operator's
//! override raises the fork count, which voids all older evidence.

use std::collections::VecDeque;

use lotus_journal::{LogPosition, get_fork_count};
use lotus_types::NodeId;

use super::core::Core;
use super::probe::RoundSummary;
use super::{Effect, election};
use crate::chunk::{ArchiveQuery, Chunk, EncodedEntries};
use crate::configuration::ConfigurationExt;
use crate::message::{Message, RaftBody};
use crate::raft_adapter::StateRole;

/// The consecutive probe rounds without a committed position that prove its loss. The first can be
/// older than the position, and the answers of one round are not simultaneous. The later rounds are
/// an election timeout apart, in which former members learn of the current ones.
const PROVING_ROUND_COUNT: u32 = 4;
/// The most positions that await a lookup in the archive, and the most that are remembered after it.
const MAX_LOOKUP_COUNT: usize = 32;

/// What new evidence requires of Recovery.
pub(super) enum RequiredStep {
    RestartRecovery,
    ReplaceRound,
}

/// Survives a restart of the replica process.
#[derive(Default)]
pub(super) struct Loss {
    /// Whether a forced recovery has discarded entries that this replica has committed.
    has_diverged: bool,
    unlogged_evidence: Option<String>,
    required_step: Option<RequiredStep>,
    /// The highest position that is known to be committed and that this replica has yet to commit.
    witnessed: Option<LogPosition>,
    /// The complete rounds in which no log has reached `witnessed`.
    round_count: u32,
    /// Whether `round_count` includes the open round.
    is_round_counted: bool,
    /// The committed positions before the log's base that the archive has yet to confirm.
    pending_lookups: VecDeque<LogPosition>,
    /// Whether the first of `pending_lookups` is being read.
    is_reading: bool,
    confirmed_positions: VecDeque<LogPosition>,
}

impl Loss {
    pub fn has_diverged(&self) -> bool {
        self.has_diverged
    }

    pub fn has_witnessed_position(&self) -> bool {
        self.witnessed.is_some()
    }

    pub fn is_round_counted(&self) -> bool {
        self.is_round_counted
    }

    pub fn forget_round(&mut self) {
        self.is_round_counted = false;
    }

    /// Returns what survives a restart of the replica process, which forgets its jobs.
    pub fn restart(self) -> Self {
        Self { is_reading: false, ..self }
    }

    pub fn take_required_step(&mut self) -> Option<RequiredStep> {
        self.required_step.take()
    }

    /// Stops every replica of the group until an operator overrides that.
    pub fn report_loss(&mut self, core: &mut Core, evidence: &str) {
        if !core.persistence.markers.is_loss_proven && !self.has_diverged {
            core.persistence.markers.is_loss_proven = true;
            self.unlogged_evidence = Some(evidence.to_owned());
            self.required_step = Some(RequiredStep::RestartRecovery);
        }
    }

    /// Returns why the group has stopped, once.
    pub fn take_loss_evidence(&mut self) -> Option<String> {
        self.unlogged_evidence.take()
    }

    /// Ends the stop, and returns the position that was known to be committed.
    pub fn discard_evidence(&mut self, core: &mut Core) -> Option<LogPosition> {
        core.persistence.markers.is_loss_proven = false;
        self.round_count = 0;
        self.witnessed.take()
    }

    pub fn get_witnessed_position(&self) -> Option<LogPosition> {
        self.witnessed
    }

    pub fn handle_loss_proven(&mut self, core: &mut Core, from: NodeId, term: u64) {
        let members = core.raft.get_log().get_configuration().get_members();
        if !core.gate.has_reached_floor(&core.raft) {
            // `members` may be obsolete, so a round decides whether `from` is a member.
            if !core.persistence.markers.is_loss_proven {
                self.required_step.get_or_insert(RequiredStep::ReplaceRound);
            }
        } else if members.contains(from)
            && members.contains(core.env.node)
            && get_fork_count(term) >= get_fork_count(core.raft.get_term())
        {
            self.report_loss(core, &format!("node {from} has the evidence"));
        }
    }

    /// Reports that some replica, past or present, has committed `position`.
    pub fn handle_committed_position(&mut self, core: &mut Core, position: LogPosition) {
        if self.has_diverged || get_fork_count(position.term) < get_fork_count(core.raft.get_term())
        {
            return;
        }
        core.raft.get_log_mut().record_reported_commit(position);
        if core.raft.get_log().contradicts_commit(position) {
            self.handle_witnessed_contradiction(core, position);
        } else if position.index <= core.raft.get_log().hard_state.commit {
            self.request_lookup(core, position);
        } else if Some(position) > self.witnessed {
            (self.witnessed, self.round_count) = (Some(position), 0);
            // A deposed leader may lack the position. The winner of a later election may not.
            if core.raft.get_role() != StateRole::Follower
                && !core.raft.get_log().contains_position(position)
            {
                core.peers.broadcast(&mut core.env, &Message::Committed(position));
                election::step_down(core);
            }
        }
    }

    /// Queues a comparison with the archive, unless the entries in memory confirm `position`.
    fn request_lookup(&mut self, core: &Core, position: LogPosition) {
        if position.index > 0
            && position.term < core.raft.get_log().get_base().term
            && self.pending_lookups.len() < MAX_LOOKUP_COUNT
            && !self.pending_lookups.contains(&position)
            && !self.confirmed_positions.contains(&position)
        {
            self.pending_lookups.push_back(position);
        }
    }

    /// Reads the entry of the next lookup, as a chunk for this node itself.
    pub fn advance_lookup(&mut self, core: &mut Core) {
        if let Some(&LogPosition { index, .. }) = self.pending_lookups.front()
            && !std::mem::replace(&mut self.is_reading, true)
        {
            let query =
                ArchiveQuery::Entries { first_index: index, last_index: index, may_skip: false };
            core.env.push_effect(Effect::ReadChunk { to: core.env.node, nonce: 0, query });
        }
    }

    /// Completes a lookup. A gap or an expired entry proves nothing.
    pub fn handle_lookup_result(&mut self, core: &mut Core, Chunk { pieces, .. }: Chunk) {
        self.is_reading = false;
        let Some(position) = self.pending_lookups.pop_front() else { return };
        let encoded = EncodedEntries { first_index: position.index, max_term: u64::MAX, pieces };
        let Some(entry) = encoded.decode_pieces().flatten().flatten().next() else { return };
        if entry.term == position.term {
            self.confirmed_positions.truncate(MAX_LOOKUP_COUNT - 1);
            self.confirmed_positions.push_front(position);
        } else if get_fork_count(position.term) >= get_fork_count(core.raft.get_term()) {
            self.handle_witnessed_contradiction(core, position);
        }
    }

    /// Must precede a new leader's claim and its first proposals.
    pub fn check_witnessed_position(&mut self, core: &mut Core) {
        let Some(position) = self.witnessed.filter(|_| !self.has_diverged) else { return };
        let log = core.raft.get_log();
        if get_fork_count(position.term) < get_fork_count(core.raft.get_term()) {
            self.witnessed = None;
        } else if log.contradicts_commit(position) {
            self.handle_witnessed_contradiction(core, position);
        } else if position.index <= log.hard_state.commit {
            self.witnessed = None;
            self.request_lookup(core, position);
        } else if core.raft.is_leader() && !log.contains_position(position) {
            self.report_loss(core, &format!("a new leader lacks the committed {position:?}"));
        }
    }

    /// Returns whether `body` agrees with the committed entries. Raft assumes that, and would
    /// acknowledge the commit index without comparing any entry.
    pub fn check_append(&mut self, core: &mut Core, term: u64, body: &RaftBody) -> bool {
        let RaftBody::Append { previous, entries, .. } = body else { return true };
        let log = core.raft.get_log();
        if term < core.raft.get_term() || previous.index > log.hard_state.commit {
            return true;
        }
        let committed = entries.iter().take_while(|entry| entry.index <= log.hard_state.commit);
        let position = committed.last().map_or(*previous, |entry| entry.get_position());
        let is_consistent = !log.contradicts_commit(position);
        if !is_consistent {
            self.handle_contradiction(core, position, term);
        }
        is_consistent
    }

    /// Handles a reported `position` that contradicts the committed entries. Its fork count shows an
    /// override of this log only once a member has passed that count on: it may instead be of a
    /// history that a recovery from an older disk has discarded.
    fn handle_witnessed_contradiction(&mut self, core: &mut Core, position: LogPosition) {
        // The next override must exceed its fork count.
        self.witnessed = self.witnessed.max(Some(position));
        self.handle_contradiction(core, position, position.term.min(core.raft.get_term()));
    }

    /// Handles a `position` in the log of `term` that contradicts the committed entries.
    fn handle_contradiction(&mut self, core: &mut Core, position: LogPosition, term: u64) {
        let commit = core.raft.get_log().get_commit_position();
        if get_fork_count(term) > get_fork_count(commit.term) {
            self.withdraw_as_diverged(core);
        } else {
            let evidence = format!("{position:?} contradicts the log committed up to {commit:?}");
            self.report_loss(core, &evidence);
        }
    }

    /// Leaves the group, because an override has discarded entries that this replica has committed.
    pub fn withdraw_as_diverged(&mut self, core: &mut Core) {
        self.has_diverged = true;
        self.discard_evidence(core);
        // The vote may still be the stored marker of the stop.
        core.raft.spend_vote(core.env.node);
        self.required_step = Some(RequiredStep::RestartRecovery);
    }

    /// Adopts or lifts the stop as the answers so far require. Returns whether the round may complete.
    pub fn check_round_for_loss(&mut self, core: &mut Core, summary: &RoundSummary) -> bool {
        let is_member = summary.configuration.get_members().contains(core.env.node);
        let fork_count = get_fork_count(summary.term);
        if self.has_diverged {
            return false;
        } else if !core.persistence.markers.is_loss_proven {
            if summary.is_loss_proven && is_member {
                self.report_loss(core, "another member has the evidence");
                return false;
            }
        } else if fork_count > get_fork_count(core.raft.get_term()) && !summary.is_loss_proven {
            core.persistence.markers.is_loss_proven = false;
            core.become_follower(summary.term);
        } else {
            // A former member must not stop the group if it joins again.
            if summary.is_configuration_known && !is_member {
                self.withdraw_as_diverged(core);
            }
            return false;
        }
        let is_missing = |position: &LogPosition| {
            *position > summary.last && get_fork_count(position.term) >= fork_count
        };
        let Some(position) = self.witnessed.filter(is_missing) else { return true };
        if summary.is_complete()
            && summary.silent_targets.is_empty()
            && !std::mem::replace(&mut self.is_round_counted, true)
        {
            self.round_count += 1;
            if self.round_count >= PROVING_ROUND_COUNT {
                self.report_loss(core, &format!("no member has the committed {position:?}"));
            } else if self.round_count == 1 {
                self.required_step = Some(RequiredStep::ReplaceRound);
            }
        }
        false
    }
}
