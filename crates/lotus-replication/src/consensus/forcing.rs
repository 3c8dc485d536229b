//! The operator's overrides. Each can lose acknowledged entries, so each raises the term's
//! [fork count](lotus_journal::get_fork_count), from which the application learns of it.

use lotus_journal::{Configuration, get_next_fork_term};
use lotus_runtime::Time;

use super::Consensus;
use crate::configuration::{ConfigurationExt, create_configuration};
use crate::message::{Message, get_raft_id};
use lotus_types::NodeId;

/// Makes a forced log more up to date than any that the lost voters can have written meanwhile.
const FORCED_TERM_INCREMENT: u64 = 256 * get_next_fork_term(0);

impl Consensus {
    /// Records which entries keep their numbers after an override although their commit is unknown.
    ///
    /// Among three voters, a standby and its leader are a majority. Neither has voted in a later term
    /// without the standby's entries of the current one, so no leader can replace those.
    pub(super) fn update_majority_position(&mut self) {
        let (log, position) = (self.get_log(), self.get_durable_position());
        let configuration = log.get_configuration();
        let voters = configuration.get_voters();
        let other_ids = (voters - self.node.into()).iter().map(get_raft_id);
        let is_standby = other_ids.chain([raft::INVALID_ID]).any(|id| id == self.raft.vote);
        if is_standby
            && position.term == self.raft.term
            && voters.contains(self.node)
            && configuration.get_members().len() <= 3
            && configuration == log.get_committed_configuration()
        {
            self.raft.mut_store().record_majority_position(position);
        }
    }

    /// Returns whether Recovery cannot proceed with the reachable voters, although they are a quorum
    /// and have all answered. Only then is an override useful, and it discards no answer in flight.
    pub(super) fn can_force_recovery(&self) -> bool {
        let Some(summary) = self.summarize_round() else { return false };
        let voters = summary.configuration.get_voters();
        let reachable_nodes = self.select_nodes(|peer| peer.view.is_reachable());
        let is_waiting = !summary.nodes_with_data_loss.is_empty()
            || self.get_floor().is_none_or(|floor| !reachable_nodes.contains(floor.holder));
        is_waiting
            && !self.has_diverged
            && !self.has_reached_floor()
            && voters.contains(self.node)
            && (voters - summary.missing_nodes).is_quorum_of(voters)
            && (summary.missing_nodes & reachable_nodes).is_empty()
    }

    /// Completes the current round with the answers received so far, and returns true, if
    /// [`can_force_recovery`](Self::can_force_recovery). This loses the acknowledged entries that
    /// only the missing or emptied voters had.
    pub fn force_recovery(&mut self, now: Time) -> bool {
        self.now = now;
        let summary = self.summarize_round().filter(|_| self.can_force_recovery());
        let Some(summary) = summary else { return false };
        if !summary.is_configuration_known {
            self.raft.mut_store().set_founding_configuration(summary.configuration);
            self.collect_raft_output();
        }
        self.complete_round(summary.configuration);
        let witnessed = std::mem::take(&mut self.loss).witnessed.unwrap_or_default();
        self.become_follower(get_next_fork_term(self.raft.term.max(witnessed.term)));
        true
    }

    pub(super) fn can_force_sole_voter(&self) -> bool {
        let round = self.summarize_round().filter(|summary| summary.is_configuration_known);
        let voters = round.map_or(self.membership.voters, |round| round.configuration.get_voters());
        self.get_log().get_configuration().is_known()
            && !self.has_diverged
            && self.get_leader().is_none()
            && self.pending_update_count == 0
            && !self.select_nodes(|peer| peer.view.is_reachable()).is_quorum_of(voters)
    }

    /// Makes this replica the only voter, and returns true, if it cannot reach a quorum.
    pub fn force_sole_voter(&mut self, now: Time) -> bool {
        self.now = now;
        if !self.can_force_sole_voter() {
            return false;
        }
        self.update_majority_position();
        (self.recovery, self.transfer, self.has_lost_data) = (None, None, false);
        (self.is_initial, self.loss) = Default::default();
        self.become_follower(self.raft.term + FORCED_TERM_INCREMENT);
        let forced_index = self.get_log().get_last_index() + 1;
        self.append_configuration(Configuration {
            forced_range: self.get_log().compute_forced_range(forced_index),
            ..create_configuration(&[self.node])
        });
        self.broadcast(&Message::Forced { index: forced_index });
        true
    }

    pub(super) fn report_forced_index(&mut self, node: NodeId) {
        let index = self.get_log().get_committed_configuration().forced_range.get_end_index();
        if index > 0 {
            self.send(node, Message::Forced { index });
        }
    }

    /// Withdraws this replica if it has committed another entry than the forced one at `index`.
    /// Raft would take its commit index as proof that the two logs agree.
    pub(super) fn handle_forced(&mut self, index: u64) {
        let log = self.get_log();
        if log.hard_state.commit >= index
            && log.get_committed_configuration().forced_range.get_end_index() < index
        {
            self.withdraw_as_diverged();
        }
    }
}
