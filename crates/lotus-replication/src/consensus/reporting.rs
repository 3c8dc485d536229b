//! Assembles the status of a replica.

use lotus_journal::DiskLevel;

use super::core::Core;
use super::forcing;
use super::handover::Handover;
use super::peer::Peer;
use super::recovery::Recovery;
use super::transfer::Transfers;
use crate::configuration::ConfigurationExt;
use crate::raft_adapter::StateRole;
use crate::{FollowerStatus, GroupStatus, HistoryStatus, Readiness, Role};

/// Returns the term in which this replica accepts proposals.
pub fn get_serving_term(core: &Core, handover: &Handover) -> Option<u64> {
    core.get_claimed_term().filter(|_| {
        let log = core.raft.get_log();
        !handover.has_paused_leader(core)
            && core.peers.has_available_quorum()
            && !core.persistence.is_backlogged(&core.env, &core.raft)
            && log.count_bytes_after(log.hard_state.commit) <= core.env.options.max_backlog_bytes
    })
}

pub fn get_status(
    core: &Core,
    transfers: &Transfers,
    handover: &Handover,
    recovery: &Recovery,
    is_eligible: bool,
) -> GroupStatus {
    let log = core.raft.get_log();
    let (recovery_phase, mut waiting_for) = match recovery.get_recovery_progress(core) {
        Some((phase, nodes)) => (Some(phase), nodes),
        None => (None, Vec::new()),
    };
    let is_blocked = core.raft.get_leader().is_none()
        || (core.raft.is_leader() && !core.peers.has_available_quorum());
    if waiting_for.is_empty() && is_blocked {
        waiting_for.extend(
            core.peers
                .iterate_voting_peers()
                .filter(|peer| !peer.is_available())
                .map(|peer| peer.node),
        );
    }
    let followers = core.iterate_standbys();
    let can_force_sole_voter = forcing::can_force_sole_voter(core, transfers, recovery);
    let snapshot = transfers.find_detached_snapshot(core).filter(|_| can_force_sole_voter);
    let last = snapshot.map_or(log.get_last_position(), |end| end.position);
    GroupStatus {
        role: match core.raft.get_role() {
            StateRole::Follower => Role::Follower,
            StateRole::PreCandidate | StateRole::Candidate => Role::Candidate,
            StateRole::Leader => Role::Leader,
        },
        term: core.raft.get_term(),
        leader: core.raft.get_leader(),
        is_serving: get_serving_term(core, handover).is_some(),
        is_learner: is_learner(core, transfers, recovery),
        is_incomplete_predecessor: is_incomplete_predecessor(core, transfers),
        readiness: core.peers.own_readiness,
        is_disk_slow: core.persistence.is_disk_slow(),
        voters: core.peers.list_voters(),
        paired_voters: core.peers.sort_by_preference(core.peers.get_paired_voters()),
        committed_voters: core
            .peers
            .sort_by_preference(log.get_committed_configuration().get_voters()),
        target_voters: core.peers.get_target().to_vec(),
        is_settled: core.is_settled(),
        first_index: log.get_base().index + 1,
        archived_index: log.archived_index,
        applied_index: core.applied_index,
        commit_index: log.hard_state.commit,
        durable_index: core.raft.get_durable_index(),
        last_index: last.index,
        last_term: last.term,
        followers: followers.map(|peer| get_follower_status(core, peer)).collect(),
        recovery: recovery_phase,
        waiting_for,
        can_force_recovery: forcing::can_force_recovery(core, recovery),
        lacks_recovery_source: (recovery.prober.summarize_round(core))
            .is_some_and(|summary| !forcing::is_floor_held(core, &summary)),
        can_force_sole_voter,
        can_force_from_snapshot: forcing::can_force_from_snapshot(core, transfers),
        pending_index: transfers.find_pending_index(core).unwrap_or(0),
        lacks_state: !is_eligible && !transfers.backfill.can_rebuild_state(last.index),
        can_resume_without: recovery.find_excusable_nodes(core).is_some(),
        majority_position: forcing::compute_majority_position(core),
        has_moved: core.lineage.has_moved,
        catch_up_source: transfers.get_source().filter(|_| transfers.is_catching_up()),
        history: get_history_status(core, transfers),
        leader_change_count: core.election.get_history().change_count,
    }
}

fn is_learner(core: &Core, transfers: &Transfers, recovery: &Recovery) -> bool {
    let is_required = core.gate.get_floor().map(|floor| floor.is_required);
    // No leader tells a removed replica of its removal, so its own log can still make it a voter.
    let has_left =
        is_required == Some(false) && !core.peers.get_target_set().contains(core.env.node);
    has_left
        || (!core.peers.is_voter()
            && !core.gate.is_probing()
            && !recovery.was_blocked_voter
            && !transfers.backfill.is_restoring()
            && !awaits_vote(core)
            && is_required != Some(true))
}

fn is_incomplete_predecessor(core: &Core, transfers: &Transfers) -> bool {
    core.peers.is_retiring
        && (core.persistence.markers.has_lost_data
            || (!transfers.backfill.is_complete() && has_complete_voter(core)))
}

fn has_complete_voter(core: &Core) -> bool {
    let mut peers = core.peers.iterate_voting_peers();
    peers.any(|peer| peer.is_available() && peer.readiness == Readiness::Ready)
}

/// Returns whether an override has left too few voters, and this replica has yet to join them.
fn awaits_vote(core: &Core) -> bool {
    let configuration = core.raft.get_log().get_committed_configuration();
    !core.gate.is_recovering() && core.peers.is_own_vote_missing(configuration.get_voters())
}

fn get_follower_status(core: &Core, peer: &Peer) -> FollowerStatus {
    let matched_index = core.raft.get_matched_index(peer.node);
    FollowerStatus {
        node: peer.node,
        matched_index,
        lag: core.raft.get_log().get_last_index().saturating_sub(matched_index),
        is_caught_up: peer.is_caught_up(),
        readiness: peer.readiness,
    }
}

pub fn get_history_status(core: &Core, transfers: &Transfers) -> HistoryStatus {
    let gaps = transfers.backfill.iterate_missing_ranges();
    let count_entries = |gap: &std::ops::RangeInclusive<u64>| gap.end() - gap.start() + 1;
    HistoryStatus {
        first_index: transfers.backfill.get_coverage().first_index,
        missing_entry_count: gaps.map(count_entries).sum(),
        lost_entry_count: transfers.backfill.get_lost_gaps().iter().map(count_entries).sum(),
        backfill_source: transfers.get_source().filter(|_| !transfers.is_catching_up()),
        is_restoring: is_restoring(core, transfers) || awaits_vote(core),
    }
}

/// Returns whether a gap keeps the node out of service. Neither healing nor a gap that no reachable
/// replica can fill may do that.
fn is_restoring(core: &Core, Transfers { backfill, .. }: &Transfers) -> bool {
    let peers = || core.peers.iterate_voting_peers();
    let may_fill_gap = || {
        let sources = peers().filter(|peer| peer.view.is_reachable()).map(|peer| peer.node);
        peers().any(|peer| peer.readiness != Readiness::Backfilling)
            && !backfill.have_same_gaps(sources.collect())
    };
    // A retiring replica does not report whether it is complete, so only a transfer can show that.
    let may_retiring_replica_fill_gap = || {
        let reachable_nodes = core.peers.select_nodes(|peer| peer.view.is_reachable());
        !(core.peers.get_retiring_nodes() & reachable_nodes).is_empty()
            && backfill.has_untried_gap()
    };
    (backfill.is_restoring() && (may_fill_gap() || may_retiring_replica_fill_gap()))
        || (backfill.has_catch_up_gap() && has_complete_voter(core))
}

/// Returns whether this replica's disk is critical, or a quorum depends on one that is.
pub fn is_low_on_space(core: &Core) -> bool {
    let is_low = |peer: &Peer| peer.is_available() && peer.readiness == Readiness::LowOnSpace;
    let has_space = |peer: &Peer| {
        peer.is_available() && !matches!(peer.readiness, Readiness::Stalled | Readiness::LowOnSpace)
    };
    core.persistence.get_disk_level() >= DiskLevel::Critical
        || (core.peers.iterate_voting_peers().any(is_low) && !core.peers.has_quorum_with(has_space))
}
