//! Stopping a group that has provably lost committed entries.
//!
//! Recovery cannot tell that a majority has old disks. But all committed positions lie on one log,
//! and every election and probe round finds those that were committed before it began. So one
//! position that any node remembers can prove a loss. The group then stops until an operator's
//! override raises the fork count, which voids all older evidence.

use lotus_journal::{LogPosition, get_fork_count};
use lotus_runtime::Time;
use lotus_types::NodeId;
use raft::StateRole;

use super::Consensus;
use super::probe::RoundSummary;
use crate::configuration::ConfigurationExt;
use crate::message::{Message, RaftBody};
use crate::planted_bug::is_planted;

/// The consecutive probe rounds without a committed position that prove its loss. The first can be
/// older than the position, and the answers of one round are not simultaneous.
const PROVING_ROUND_COUNT: u32 = 3;

/// Survives a restart of the replica process.
#[derive(Clone, Copy, Default)]
pub(super) struct Loss {
    /// Whether the group is stopped. The stored vote records it.
    pub is_proven: bool,
    /// The highest position that is known to be committed and that this replica has yet to commit.
    pub witnessed: Option<LogPosition>,
    /// The complete rounds in which no log has reached `witnessed`.
    round_count: u32,
}

impl Consensus {
    /// Stops every replica of the group until an operator overrides that.
    pub fn report_loss(&mut self, now: Time, evidence: &str) {
        self.now = now;
        if !self.loss.is_proven && !self.has_diverged {
            self.loss.is_proven = true;
            self.unlogged_evidence = Some(evidence.to_owned());
            self.restart_recovery();
        }
    }

    /// Returns why the group has stopped, once.
    pub fn take_loss_evidence(&mut self) -> Option<String> {
        self.unlogged_evidence.take()
    }

    pub(super) fn handle_loss_proven(&mut self, from: NodeId, term: u64) {
        let members = self.get_log().get_configuration().get_members();
        if members.contains(from)
            && members.contains(self.node)
            && get_fork_count(term) >= get_fork_count(self.raft.term)
        {
            self.report_loss(self.now, &format!("node {from} has the evidence"));
        }
    }

    /// Reports that some replica, past or present, has committed `position`.
    pub fn handle_committed_position(&mut self, now: Time, position: LogPosition) {
        self.now = now;
        if self.has_diverged || get_fork_count(position.term) < get_fork_count(self.raft.term) {
            return;
        }
        self.raft.mut_store().record_reported_commit(position);
        if self.get_log().contradicts_commit(position) {
            self.handle_contradiction(position, position.term);
        } else if position.index > self.get_log().hard_state.commit
            && Some(position) > self.loss.witnessed
        {
            (self.loss.witnessed, self.loss.round_count) = (Some(position), 0);
            // A deposed leader may lack the position. The winner of a later election may not.
            if self.raft.state != StateRole::Follower && !self.get_log().contains_position(position)
            {
                self.broadcast(&Message::Committed(position));
                self.step_down();
            }
        }
    }

    /// Must precede a new leader's claim and its first proposals.
    pub(super) fn check_witnessed_position(&mut self) {
        let Some(position) = self.loss.witnessed.filter(|_| !self.has_diverged) else { return };
        let log = self.get_log();
        if get_fork_count(position.term) < get_fork_count(self.raft.term) {
            self.loss.witnessed = None;
        } else if log.contradicts_commit(position) {
            self.handle_contradiction(position, position.term);
        } else if position.index <= log.hard_state.commit {
            self.loss.witnessed = None;
        } else if self.is_leader() && !log.contains_position(position) {
            self.report_loss(self.now, &format!("a new leader lacks the committed {position:?}"));
        }
    }

    /// Returns whether `body` agrees with the committed entries. Raft assumes that, and would
    /// acknowledge the commit index without comparing any entry.
    pub(super) fn check_append(&mut self, term: u64, body: &RaftBody) -> bool {
        let RaftBody::Append { previous, entries, .. } = body else { return true };
        let log = self.get_log();
        if term < self.raft.term || previous.index > log.hard_state.commit {
            return true;
        }
        let committed = entries.iter().take_while(|entry| entry.index <= log.hard_state.commit);
        let position = committed.last().map_or(*previous, |entry| entry.get_position());
        let is_consistent = !log.contradicts_commit(position);
        if !is_consistent {
            self.handle_contradiction(position, term);
        }
        is_consistent
    }

    /// Handles a `position` in the log of `term` that contradicts the committed entries.
    fn handle_contradiction(&mut self, position: LogPosition, term: u64) {
        let commit = self.get_log().get_commit_position();
        if get_fork_count(term) > get_fork_count(commit.term) {
            self.withdraw_as_diverged();
        } else {
            let evidence = format!("{position:?} contradicts the log committed up to {commit:?}");
            self.report_loss(self.now, &evidence);
        }
    }

    /// Leaves the group, because an override has discarded entries that this replica has committed.
    pub(super) fn withdraw_as_diverged(&mut self) {
        if !is_planted!(self, IgnoreDivergence) {
            (self.has_diverged, self.loss) = (true, Loss::default());
            // The vote may still be the stored marker of the stop.
            self.raft.vote = self.raft.id;
            self.restart_recovery();
        }
    }

    fn restart_recovery(&mut self) {
        self.become_follower(self.raft.term);
        self.transfer = None;
        self.start_recovery();
    }

    /// Adopts or lifts the stop as the answers so far require. Returns whether the round may complete.
    pub(super) fn check_round_for_loss(&mut self, summary: &RoundSummary) -> bool {
        let is_member = summary.configuration.get_members().contains(self.node);
        let fork_count = get_fork_count(summary.term);
        if self.has_diverged {
            return false;
        } else if !self.loss.is_proven {
            if summary.is_loss_proven && is_member {
                self.report_loss(self.now, "another member has the evidence");
                return false;
            }
        } else if fork_count > get_fork_count(self.raft.term) && !summary.is_loss_proven {
            self.loss.is_proven = false;
            self.become_follower(summary.term);
        } else {
            // A former member must not stop the group if it joins again.
            if summary.is_configuration_known && !is_member {
                self.withdraw_as_diverged();
            }
            return false;
        }
        let is_missing = |position: &LogPosition| {
            *position > summary.last && get_fork_count(position.term) >= fork_count
        };
        let Some(position) = self.loss.witnessed.filter(is_missing) else { return true };
        if summary.is_complete() {
            self.loss.round_count += 1;
            if self.loss.round_count >= PROVING_ROUND_COUNT {
                self.report_loss(self.now, &format!("no member has the committed {position:?}"));
            } else {
                self.replace_round();
            }
        }
        false
    }
}
