//! Assembles the status of a replica.

use raft::StateRole;

use super::Consensus;
use super::peer::Peer;
use crate::configuration::ConfigurationExt;
use crate::{FollowerStatus, GroupStatus, Role};

impl Consensus {
    pub fn get_term(&self) -> u64 {
        self.raft.term
    }

    pub fn get_status(&self) -> GroupStatus {
        let log = self.get_log();
        let (recovery, mut waiting_for) = match self.get_recovery_progress() {
            Some((phase, nodes)) => (Some(phase), nodes),
            None => (None, Vec::new()),
        };
        let is_blocked =
            self.get_leader().is_none() || (self.is_leader() && !self.has_available_quorum());
        if waiting_for.is_empty() && is_blocked {
            waiting_for.extend(
                self.iterate_voting_peers()
                    .filter(|peer| !peer.is_available())
                    .map(|peer| peer.node),
            );
        }
        let followers = self.iterate_standbys();
        GroupStatus {
            role: match self.raft.state {
                StateRole::Follower => Role::Follower,
                StateRole::PreCandidate | StateRole::Candidate => Role::Candidate,
                StateRole::Leader => Role::Leader,
            },
            term: self.raft.term,
            leader: self.get_leader(),
            is_serving: self.get_serving_term().is_some(),
            is_learner: !self.is_voter()
                && !self.is_probing()
                && self.get_floor().is_none_or(|floor| !floor.is_voter),
            readiness: self.announced_readiness,
            voters: self.list_voters(),
            committed_voters: self
                .sort_by_preference(log.get_committed_configuration().get_voters()),
            target_voters: self.membership.target.clone(),
            is_settled: self.is_settled(),
            first_index: log.get_base().index + 1,
            archived_index: log.archived_index,
            applied_index: self.applied_index,
            commit_index: log.hard_state.commit,
            durable_index: self.raft.raft_log.persisted,
            last_index: log.get_last_index(),
            last_term: log.get_last_position().term,
            followers: followers.map(|peer| self.get_follower_status(peer)).collect(),
            recovery,
            waiting_for,
            can_force_recovery: self.can_force_recovery(),
            can_force_sole_voter: self.can_force_sole_voter(),
            catch_up_source: (self.transfer.as_ref().map(|transfer| transfer.source))
                .filter(|_| self.is_catching_up()),
            history: self.get_history_status(),
            leader_change_count: self.election.history.change_count,
        }
    }

    fn get_follower_status(&self, peer: &Peer) -> FollowerStatus {
        let matched_index = self.get_progress(peer.node).matched;
        FollowerStatus {
            node: peer.node,
            matched_index,
            lag: self.get_log().get_last_index().saturating_sub(matched_index),
            is_caught_up: peer.is_caught_up(),
            readiness: peer.readiness,
        }
    }
}
