//! Recovery: what a replica does after every start of its OS process, because it cannot tell
//! whether its disk is current, old or empty. `docs/internals/replication.md` states the five clauses.
//!
//! Safety argument. Whatever this node acknowledged before it stopped, it acknowledged to another
//! voter that had it in its log; whatever term it voted in, another voter had reached. Clause 1
//! guarantees that a voter which answers a probe will never again count an earlier incarnation's
//! messages. So the answers of *all* other members bound every forgotten promise: the highest term
//! bounds its votes, and the highest log position, the floor, bounds its acknowledgements. A
//! member that has restarted too may have counted a promise and forgotten it, after the others had
//! answered. So only a second round counts then.
//!
//! The argument fails if a majority has lost data. Empty and damaged disks and the loss of
//! unsynced writes are detected, and then no round completes without an operator. Old disks are
//! detected only if some node has [evidence](super::loss). Evidence is a position, so a restarted
//! quorum skips a random number of terms: two histories then do not share a position.

use lotus_journal::{HardState, LogPosition, StoredGroup, get_next_fork_term};
use lotus_transport::NodeSet;
use lotus_types::NodeId;

use super::copy::Copier;
use super::core::Core;
use super::loss::Loss;
use super::probe::{Prober, RoundSummary};
use super::transfer::Transfers;
use super::vote_gate::{Floor, VoteGate};
use super::{forcing, irrevocable, lineage};
use crate::RecoveryPhase;
use crate::configuration::ConfigurationExt;
use crate::log::Log;
use crate::message::{Message, ProbeAnswer};
use crate::options::TICKS_PER_TIMEOUT;

/// Written in place of the vote from the detection of data loss until the log reaches a floor,
/// so that a further restart does not hide the loss. No election needs a stored vote, because
/// every start spends the vote of its term.
const DATA_LOSS_VOTE: u64 = u64::MAX;
/// Likewise, from the proof that committed entries are lost until an operator's override.
const LOSS_PROVEN_VOTE: u64 = HardState::INITIAL_VOTE - 1;
/// The marker of a replica that stores only its [unforced commit](Log::get_unforced_commit).
const PLAIN_MARKER_VOTE: u64 = LOSS_PROVEN_VOTE - 1;
/// A marker that stores `index` is lower by `(index + 1) * MARKER_COUNT`.
const MARKER_COUNT: u64 = 4;
/// No node's id is as high.
const MIN_MARKER_VOTE: u64 = 1 << 63;
/// The terms at the end of a fork count that only elections use, so that no skip raises that count.
const RESERVED_TERM_COUNT: u64 = 1 << 30;

/// The result is a fence term.
fn get_max_skipped_term(term: u64) -> u64 {
    get_next_fork_term(term) - RESERVED_TERM_COUNT
}

/// Returns the marker in the vote of `state`, and the unforced commit index that it stores.
fn decode_marker(HardState { vote, .. }: HardState) -> Option<(u64, Option<u64>)> {
    let distance = u64::MAX - vote;
    (vote >= MIN_MARKER_VOTE)
        .then(|| (u64::MAX - distance % MARKER_COUNT, (distance / MARKER_COUNT).checked_sub(1)))
}

fn has_marker(stored: &StoredGroup, expected: u64) -> bool {
    decode_marker(stored.hard_state).is_some_and(|(marker, _)| marker == expected)
}

pub fn find_stored_unforced_commit(state: HardState) -> Option<u64> {
    decode_marker(state)?.1
}

/// Returns whether `stored` holds only what cluster creation or a restore wrote.
pub fn is_initial_state(stored: &StoredGroup) -> bool {
    stored.hard_state.vote == HardState::INITIAL_VOTE
        || (stored.is_created && stored.hard_state == HardState::default())
}

/// Returns whether `stored` was empty or damaged and has not been refilled since.
pub fn detect_data_loss(stored: &StoredGroup) -> bool {
    let is_empty = stored.hard_state == HardState::default();
    stored.is_damaged || has_marker(stored, DATA_LOSS_VOTE) || (is_empty && !stored.is_created)
}

/// The conditions that a restart must not forget. They are stored in place of the vote.
#[derive(Clone, Copy, Default)]
pub(super) struct Markers {
    /// Whether the group is stopped because committed entries are [lost](super::loss).
    pub is_loss_proven: bool,
    /// Whether the disk was empty or damaged and the log has not reached a floor since.
    pub has_lost_data: bool,
    /// Whether the disk is as cluster creation wrote it, and no round has completed since.
    pub is_initial: bool,
}

impl Markers {
    pub fn read(stored: &StoredGroup) -> Self {
        Self {
            is_loss_proven: has_marker(stored, LOSS_PROVEN_VOTE),
            has_lost_data: detect_data_loss(stored),
            is_initial: is_initial_state(stored),
        }
    }

    /// The stored commit index cannot replace the unforced one, because the archive raises it.
    pub fn get_vote(&self, log: &Log) -> Option<u64> {
        let marker = (self.is_loss_proven.then_some(LOSS_PROVEN_VOTE))
            .or(self.has_lost_data.then_some(DATA_LOSS_VOTE))
            .or(self.is_initial.then_some(HardState::INITIAL_VOTE));
        if marker == Some(HardState::INITIAL_VOTE) || !log.is_fork_uncommitted() {
            return marker;
        }
        let index = log.get_unforced_commit().min(MIN_MARKER_VOTE / MARKER_COUNT - 2);
        Some(marker.unwrap_or(PLAIN_MARKER_VOTE) - (index + 1) * MARKER_COUNT)
    }
}

#[derive(Default)]
pub(super) struct Recovery {
    pub prober: Prober,
    pub copier: Copier,
    pub loss: Loss,
    /// Whether it was a voter while its first round was blocked. It may since have been removed for that.
    pub was_blocked_voter: bool,
    ticks_since_probe: u32,
    /// Whether every member has answered an earlier round, and so counts no earlier process's promise.
    has_fenced_members: bool,
    /// The write that removes [`DATA_LOSS_VOTE`] or [`HardState::INITIAL_VOTE`] from the disk.
    marker_write: u64,
}

impl Recovery {
    pub fn start_recovery(&mut self, core: &mut Core) {
        core.gate.start_probing();
        self.forget_progress();
        self.start_round(core);
    }

    pub fn end_recovery(&mut self, core: &mut Core) {
        core.gate = VoteGate::default();
        core.lineage.start_record();
        self.forget_progress();
    }

    fn forget_progress(&mut self) {
        self.loss.forget_round();
        *self = Self { loss: std::mem::take(&mut self.loss), ..Self::default() };
    }

    fn start_round(&mut self, core: &mut Core) {
        self.prober.send_probes(core);
        self.check_round(core);
    }

    /// Starts a round in which no earlier answer counts.
    pub fn replace_round(&mut self, core: &mut Core) {
        self.prober.take_round();
        self.loss.forget_round();
        self.start_round(core);
    }

    pub fn handle_probe_answer(&mut self, core: &mut Core, from: NodeId, answer: ProbeAnswer) {
        if self.prober.record_answer(from, answer) {
            core.raft.get_log_mut().record_majority_position(answer.majority_position);
            core.raft.get_log_mut().record_answered_commit(answer.commit);
            self.check_round(core);
        }
    }

    pub fn check_round(&mut self, core: &mut Core) {
        let Some(summary) = self.prober.summarize_round(core) else { return };
        // A new peer is probed when the driver reports its link.
        core.peers.add_peers(summary.configuration.get_members());
        if !self.loss.check_round_for_loss(core, &summary) || !summary.is_complete() {
            return;
        }
        let was_fenced = std::mem::replace(&mut self.has_fenced_members, !summary.is_disk_current);
        let needs_second_round = core.gate.is_probing() && summary.has_recovering_member;
        if needs_second_round && !was_fenced && !summary.is_disk_current {
            return self.replace_round(core);
        }
        self.complete_round(core, &summary);
    }

    /// Returns the silent members for which alone the first round waits, if a quorum with this replica
    /// has intact disks and every position that is known to be committed.
    pub fn find_excusable_nodes(&self, core: &Core) -> Option<NodeSet> {
        let summary = self.prober.summarize_round(core)?;
        let reachable_nodes = core.peers.select_nodes(|peer| peer.view.is_reachable());
        let is_possible = core.gate.is_probing()
            && summary.has_intact_quorum
            && summary.term < get_max_skipped_term(summary.term)
            && !summary.is_loss_proven
            && !core.persistence.markers.is_loss_proven
            && !self.loss.has_diverged()
            && self.loss.get_witnessed_position() <= Some(summary.last)
            && (summary.missing_nodes & reachable_nodes).is_empty();
        Some(summary.missing_nodes).filter(|nodes| is_possible && !nodes.is_empty())
    }

    /// Takes an operator's word that the disks of the answering voters are current. Returns false, and
    /// changes nothing, unless `nodes` include all of [`find_excusable_nodes`](Self::find_excusable_nodes)
    /// and no earlier machine can have a [record](lineage).
    pub fn resume_without(&mut self, core: &mut Core, nodes: NodeSet) -> bool {
        let missing_nodes = self.find_excusable_nodes(core).filter(|&it| (it - nodes).is_empty());
        let Some(missing_nodes) = missing_nodes.filter(|_| !core.lineage.has_moved) else {
            return false;
        };
        self.prober.excused_nodes = missing_nodes;
        self.check_round(core);
        true
    }

    /// Clause 3.
    pub fn complete_round(&mut self, core: &mut Core, summary: &RoundSummary) {
        let round = self.prober.take_round().expect("a round is open");
        let is_first_round = core.gate.is_probing();
        if !summary.is_disk_current {
            core.lineage.erase_record();
        } else if is_first_round {
            irrevocable::restore_irrevocable_position(core);
        }
        forcing::update_majority_position(core);
        let first_term = match is_first_round && !self.prober.excused_nodes.is_empty() {
            true => irrevocable::get_next_fence_term(summary.term),
            false => summary.term,
        };
        let max_skipped_term = get_max_skipped_term(summary.term);
        let term = summary.term.max(max_skipped_term.min(first_term + summary.term_increment));
        let is_term_adopted = term > core.raft.get_term();
        if is_term_adopted {
            core.become_follower(term);
        }
        if is_first_round || is_term_adopted {
            core.raft.spend_vote(core.env.node);
            core.collect_raft_output();
        }
        // Among equal logs, one with a gap in its archive may be unable to serve a copy.
        let get_readiness = |node| core.peers.find_peer(node).map(|peer| peer.readiness);
        let highest = (round.answers.iter().map(|(node, answer)| (answer.last, *node)))
            .max_by_key(|&(last, node)| (last, get_readiness(node), node));
        let own_last = core.raft.get_log().get_last_position();
        let has_every_promise =
            summary.is_disk_current && lineage::select_later_receivers(core, own_last).is_empty();
        let highest = highest.filter(|_| !has_every_promise);
        let (position, holder) = highest.unwrap_or((LogPosition::default(), core.env.node));
        let was_initial = std::mem::take(&mut core.persistence.markers.is_initial);
        core.persistence.markers.has_lost_data |=
            was_initial && core.raft.get_log().get_last_position() < position;
        let covering_write = core.persistence.request_covering_write(&core.raft);
        if was_initial {
            self.marker_write = covering_write;
        }
        let voters = summary.configuration.get_voters();
        let is_voter = voters.contains(core.env.node);
        let is_required = is_voter || core.peers.is_own_vote_missing(voters);
        core.gate.set_floor(Floor { position, holder, nonce: round.nonce, is_voter, is_required });
        self.copier.cancel();
        if is_first_round {
            core.peers.broadcast(&mut core.env, &Message::Resync);
        }
    }

    pub fn tick_recovery(&mut self, core: &mut Core) {
        self.copier.tick_copy(core);
        if !core.gate.is_recovering() {
            return;
        }
        self.ticks_since_probe += 1;
        if self.ticks_since_probe >= TICKS_PER_TIMEOUT {
            self.ticks_since_probe = 0;
            let summary = self.prober.summarize_round(core).filter(|_| core.gate.is_probing());
            self.was_blocked_voter |= summary.is_some_and(|it| {
                it.is_configuration_known && it.configuration.get_voters().contains(core.env.node)
            });
            if self.loss.is_round_counted() {
                return self.replace_round(core);
            }
            self.start_round(core);
        }
    }

    pub fn advance_recovery(&mut self, core: &mut Core, transfers: &mut Transfers) {
        if !core.gate.is_recovering() {
            return;
        }
        self.copier.advance_copy(core, transfers);
        if !core.gate.has_reached_floor(&core.raft) {
            return;
        }
        let had_lost_data = std::mem::take(&mut core.persistence.markers.has_lost_data);
        let covering_write = core.persistence.request_covering_write(&core.raft);
        // Clause 5.
        let index = core.raft.get_commit_index().min(core.raft.get_durable_index());
        let is_current = core.raft.get_leader().is_some()
            && core.raft.get_log().get_term(index) == Some(core.raft.get_term());
        if had_lost_data {
            self.marker_write = covering_write;
        }
        // After a restart of the replica process, its first write replaces `marker_write`.
        if is_current && core.persistence.is_durable(self.marker_write.max(1)) {
            let is_required = core.gate.get_floor().is_some_and(|floor| floor.is_required);
            transfers.backfill.set_restoring(is_required || self.was_blocked_voter);
            self.end_recovery(core);
            core.raft.get_log_mut().is_tail_verified = true;
            // The vote stays spent, and tells an override that this replica was a standby.
            core.raft.spend_vote(core.raft.get_leader().unwrap_or(core.env.node));
            core.persistence.store_raft_state(&mut core.raft);
        }
    }

    /// Returns the step of Recovery and the nodes that it waits for.
    pub fn get_recovery_progress(&self, core: &Core) -> Option<(RecoveryPhase, Vec<NodeId>)> {
        let floor = core.gate.is_recovering().then(|| core.gate.get_floor())?;
        let (missing_nodes, nodes_with_data_loss) = (self.prober.summarize_round(core))
            .map(|summary| match summary.is_complete() {
                true => (summary.silent_targets, summary.nodes_with_data_loss),
                false => (summary.missing_nodes, summary.nodes_with_data_loss),
            })
            .unwrap_or_default();
        Some(match floor {
            _ if self.loss.has_diverged() => (RecoveryPhase::Diverged, Vec::new()),
            _ if core.persistence.markers.is_loss_proven => (RecoveryPhase::LossProven, Vec::new()),
            _ if core.gate.has_reached_floor(&core.raft) => {
                (RecoveryPhase::AwaitingLeader, Vec::new())
            }
            _ if missing_nodes.is_empty() && !nodes_with_data_loss.is_empty() => (
                RecoveryPhase::MajorityLostData,
                core.peers.sort_by_preference(nodes_with_data_loss),
            ),
            Some(floor) => {
                (RecoveryPhase::CatchingUp, vec![core.raft.get_leader().unwrap_or(floor.holder)])
            }
            None => (RecoveryPhase::Probing, core.peers.sort_by_preference(missing_nodes)),
        })
    }
}
