//! Recovery: what a replica does after every start of its OS process, because it cannot tell
//! whether its disk is current, old or empty. `docs/internals/replication.md` states the five clauses.
//!
//! Safety argument. Whatever this node acknowledged before it stopped, it acknowledged to another
//! voter that had it in its log; whatever term it voted in, another voter had reached. Clause 1
//! guarantees that a voter which answers a probe will never again count an earlier incarnation's
//! messages. So the answers of *all* other members bound every forgotten promise: the highest term
//! bounds its votes, and the highest log position, the floor, bounds its acknowledgements.
//!
//! The argument fails if a majority has lost data. Empty and damaged disks and the loss of
//! unsynced writes are detected, and then no round completes without an operator. Old disks are
//! detected only if some node has [evidence](super::loss).

use lotus_journal::{Configuration, HardState, LogPosition, StoredGroup};

use super::Consensus;
use super::copy::LogCopy;
use super::probe::Round;
use crate::RecoveryPhase;
use crate::configuration::ConfigurationExt;
use crate::message::{Message, RaftBody};
use crate::options::TICKS_PER_TIMEOUT;
use crate::planted_bug::is_planted;
use lotus_types::NodeId;

/// Written in place of the vote from the detection of data loss until the log reaches a floor,
/// so that a further restart does not hide the loss. No election needs a stored vote, because
/// every start spends the vote of its term.
const DATA_LOSS_VOTE: u64 = u64::MAX;
/// Likewise, from the proof that committed entries are lost until an operator's override.
pub(super) const LOSS_PROVEN_VOTE: u64 = HardState::INITIAL_VOTE - 1;

/// Returns whether `stored` holds only what cluster creation or a restore wrote.
pub fn is_initial_state(stored: &StoredGroup) -> bool {
    stored.hard_state.vote == HardState::INITIAL_VOTE
        || (stored.is_created && stored.hard_state == HardState::default())
}

/// Returns whether `stored` was empty or damaged and has not been refilled since.
pub fn detect_data_loss(stored: &StoredGroup) -> bool {
    let is_empty = stored.hard_state == HardState::default();
    stored.is_damaged
        || stored.hard_state.vote == DATA_LOSS_VOTE
        || (is_empty && !stored.is_created)
}

/// The result of a complete probe round.
#[derive(Clone, Copy)]
pub(super) struct Floor {
    pub position: LogPosition,
    pub holder: NodeId,
    pub nonce: u64,
    /// Whether the round's configuration gives this replica a vote.
    pub is_voter: bool,
}

#[derive(Default)]
pub(super) struct Recovery {
    /// `None` until the first round completes.
    pub floor: Option<Floor>,
    pub copy: Option<LogCopy>,
    /// The round that awaits answers.
    pub round: Option<Round>,
    ticks_since_probe: u32,
    /// The write that removes [`DATA_LOSS_VOTE`] or [`HardState::INITIAL_VOTE`] from the disk.
    marker_write: u64,
}

impl Consensus {
    pub(super) fn start_recovery(&mut self) {
        if !is_planted!(self, SkipRecovery) {
            self.recovery = Some(Recovery::default());
            self.start_round();
        }
    }

    /// Returns what to store in place of the vote, if a restart must not forget a condition.
    pub(super) fn get_marker_vote(&self) -> Option<u64> {
        (self.loss.is_proven.then_some(LOSS_PROVEN_VOTE))
            .or(self.has_lost_data.then_some(DATA_LOSS_VOTE))
            .or(self.is_initial.then_some(HardState::INITIAL_VOTE))
    }

    pub fn is_recovering(&self) -> bool {
        self.recovery.is_some()
    }

    pub(super) fn is_probing(&self) -> bool {
        self.recovery.as_ref().is_some_and(|recovery| recovery.floor.is_none())
    }

    pub(super) fn get_floor(&self) -> Option<Floor> {
        self.recovery.as_ref()?.floor
    }

    /// Returns whether the durable log is complete enough for this replica to vote.
    pub(super) fn has_reached_floor(&self) -> bool {
        let Some(floor) = self.get_floor() else { return self.recovery.is_none() };
        if is_planted!(self, CountUnsyncedLog) {
            return self.get_log().get_last_position() >= floor.position;
        }
        self.get_durable_position() >= floor.position
    }

    pub(super) fn may_campaign(&self) -> bool {
        self.has_reached_floor() || (is_planted!(self, CampaignBelowFloor) && !self.is_probing())
    }

    /// Returns whether this replica may take part in an election, as a voter or as a candidate.
    fn may_take_part(&self, is_as_voter: bool) -> bool {
        let is_gate_skipped = if is_as_voter {
            is_planted!(self, VoteBelowFloor)
        } else {
            is_planted!(self, CampaignBelowFloor)
        };
        is_gate_skipped || self.has_reached_floor()
    }

    /// Clauses 2 and 4, for incoming messages.
    pub(super) fn may_handle_raft_message(&self, body: &RaftBody) -> bool {
        if self.is_probing() {
            return is_planted!(self, HandleRaftWhileProbing) && !body.is_election();
        }
        match (body, self.get_floor()) {
            (RaftBody::VoteRequest(request), Some(floor)) => {
                self.may_take_part(true)
                    && (request.last >= floor.position
                        || is_planted!(self, AcceptCandidateBelowFloor))
            }
            _ => !body.is_election() || self.may_take_part(false),
        }
    }

    /// Clause 4, for an election message that has awaited a sync.
    pub(super) fn may_release_vote(&self, body: &RaftBody) -> bool {
        self.may_take_part(matches!(body, RaftBody::VoteResponse { .. }))
            || is_planted!(self, ReleaseVotesBelowFloor)
    }

    /// Clause 3.
    pub(super) fn complete_round(&mut self, configuration: Configuration) {
        let round = self.recovery.as_mut().and_then(|recovery| recovery.round.take());
        let round = round.expect("a round is open");
        let is_first_round = self.is_probing();
        self.update_majority_position();
        let term = round.answers.iter().map(|(_, answer)| answer.term).max().unwrap_or(0);
        let is_term_adopted = term > self.raft.term && !is_planted!(self, SkipTermAdoption);
        if is_term_adopted {
            self.become_follower(term);
        }
        if (is_first_round || is_term_adopted) && !is_planted!(self, KeepVoteUnspent) {
            self.raft.vote = self.raft.id;
            self.collect_raft_output();
        }
        // Among equal logs, one with a gap in its archive may be unable to serve a copy.
        let get_readiness = |node| self.find_peer(node).map(|peer| peer.readiness);
        let highest = (round.answers.iter().map(|(node, answer)| (answer.last, *node)))
            .max_by_key(|&(last, node)| (last, get_readiness(node), node));
        let (position, holder) = highest
            .filter(|_| !is_planted!(self, IgnoreFloor))
            .unwrap_or((LogPosition::default(), self.node));
        let was_initial = std::mem::take(&mut self.is_initial);
        self.has_lost_data |= was_initial && self.get_log().get_last_position() < position;
        let covering_write = self.get_covering_write();
        let is_floor_replaced = is_first_round || !is_planted!(self, KeepFirstFloor);
        let recovery = self.recovery.as_mut().expect("only Recovery has rounds");
        if was_initial {
            recovery.marker_write = covering_write;
        }
        if is_floor_replaced {
            let is_voter = configuration.get_voters().contains(self.node);
            recovery.floor = Some(Floor { position, holder, nonce: round.nonce, is_voter });
            recovery.copy = None;
        }
        if is_first_round {
            self.broadcast(&Message::Resync);
        }
    }

    pub(super) fn tick_recovery(&mut self) {
        self.tick_copy();
        let Some(recovery) = &mut self.recovery else { return };
        recovery.ticks_since_probe += 1;
        if recovery.ticks_since_probe >= TICKS_PER_TIMEOUT {
            recovery.ticks_since_probe = 0;
            self.start_round();
        }
    }

    pub(super) fn advance_recovery(&mut self) {
        if self.recovery.is_none() {
            return;
        }
        self.advance_copy();
        if !self.has_reached_floor() {
            return;
        }
        let had_lost_data = std::mem::take(&mut self.has_lost_data);
        let covering_write = self.get_covering_write();
        // Clause 5.
        let index = self.raft.raft_log.committed.min(self.raft.raft_log.persisted);
        let is_current =
            self.get_leader().is_some() && self.get_log().get_term(index) == Some(self.raft.term);
        let may_end = is_current || is_planted!(self, EndRecoveryAtFloor);
        let recovery = self.recovery.as_mut().expect("checked above");
        if had_lost_data {
            recovery.marker_write = covering_write;
        }
        if may_end && self.persistence.is_durable(recovery.marker_write) {
            self.backfill.is_restoring =
                recovery.floor.is_some_and(|floor| floor.is_voter) && !self.backfill.is_complete();
            self.recovery = None;
            // The vote stays spent, and tells the next start that this replica was a standby.
            self.raft.vote = self.raft.leader_id;
            self.store_raft_state();
        }
    }

    /// Returns the step of Recovery and the nodes that it waits for.
    pub(super) fn get_recovery_progress(&self) -> Option<(RecoveryPhase, Vec<NodeId>)> {
        let floor = self.recovery.as_ref()?.floor;
        let (missing_nodes, nodes_with_data_loss) = (self.summarize_round())
            .map(|summary| (summary.missing_nodes, summary.nodes_with_data_loss))
            .unwrap_or_default();
        Some(match floor {
            _ if self.has_diverged => (RecoveryPhase::Diverged, Vec::new()),
            _ if self.loss.is_proven => (RecoveryPhase::LossProven, Vec::new()),
            _ if self.has_reached_floor() => (RecoveryPhase::AwaitingLeader, Vec::new()),
            _ if missing_nodes.is_empty() && !nodes_with_data_loss.is_empty() => {
                (RecoveryPhase::MajorityLostData, self.sort_by_preference(nodes_with_data_loss))
            }
            Some(floor) => {
                (RecoveryPhase::CatchingUp, vec![self.get_leader().unwrap_or(floor.holder)])
            }
            None => (RecoveryPhase::Probing, self.sort_by_preference(missing_nodes)),
        })
    }
}
