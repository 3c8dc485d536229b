//! The operator's overrides. Each can lose acknowledged entries, so each raises the term's
//! [fork count](lotus_journal::get_fork_count), from which the application learns of it.

use lotus_journal::{
    ArchiveEnd, Configuration, Entry, ForcedRange, LogPosition, compute_override_term,
    get_fork_count,
};
use lotus_transport::NodeSet;
use lotus_types::NodeId;

use super::core::Core;
use super::peer::Peer;
use super::probe::RoundSummary;
use super::recovery::{Markers, Recovery};
use super::transfer::Transfers;
use crate::Readiness;
use crate::configuration::{ConfigurationExt, create_configuration};
use crate::message::{CopyChunk, Message};
use crate::raft_adapter::get_raft_id;

/// Makes a sole voter's log more up to date than any that the lost voters can have written
/// meanwhile, if the clock is too far behind to do that.
const SOLE_VOTER_FORK_INCREMENT: u64 = 256;

/// Records which entries keep their numbers after an override although their commit is unknown.
pub fn update_majority_position(core: &mut Core) {
    if let Some(position) = find_standby_position(core) {
        core.raft.get_log_mut().record_majority_position(position);
    }
}

/// Returns the majority position that an override would use, without recording it.
pub fn compute_majority_position(core: &Core) -> LogPosition {
    let log = core.raft.get_log();
    let position = find_standby_position(core).filter(|it| it.term >= log.get_fence_term());
    position.unwrap_or_default().max(log.get_majority_position())
}

/// Among three voters, a standby and its leader are a majority. Neither has voted in a later term
/// without the standby's entries of the current one, so no leader can replace those. That says nothing
/// about entries read from a disk, because the node may have voted with another disk meanwhile.
fn find_standby_position(core: &Core) -> Option<LogPosition> {
    let (log, position) = (core.raft.get_log(), core.raft.get_durable_position());
    let configuration = log.get_configuration();
    let voters = configuration.get_voters();
    let mut other_ids = (voters - core.env.node.into()).iter().map(get_raft_id);
    let is_standby = !core.raft.has_voted() || other_ids.any(|id| id == core.raft.get_vote());
    (is_standby
        && log.is_tail_verified
        && position.term == core.raft.get_term()
        && voters.contains(core.env.node)
        && configuration.get_members().len() <= 3
        && configuration == log.get_committed_configuration())
    .then_some(position)
}

/// Returns the reachable nodes, without the members of `configuration` whose replica the layout has
/// removed. Those never answer, and a log that has lost its last entries can still name them.
fn select_reachable_replicas(core: &Core, configuration: Configuration) -> NodeSet {
    let hosts = core.peers.get_target_set() | core.peers.get_retiring_nodes();
    let removed_nodes = configuration.get_members() - hosts - core.env.node.into();
    core.peers.select_nodes(|peer| peer.view.is_reachable()) - removed_nodes
}

/// Returns whether the replica has a floor that a reachable log reaches. Its holder can since have lost
/// the unsynced end of its log in a restart, or have dropped contradicted entries.
pub fn is_floor_held(core: &Core, summary: &RoundSummary) -> bool {
    let reachable_nodes = core.peers.select_nodes(|peer| peer.view.is_reachable());
    (core.gate.get_floor()).is_some_and(|floor| {
        reachable_nodes.contains(floor.holder) && summary.last >= floor.position
    })
}

/// Returns whether Recovery cannot proceed with the reachable voters, although they are a quorum
/// and have all answered. Only then is an override useful, and it discards no answer in flight.
pub fn can_force_recovery(core: &Core, recovery: &Recovery) -> bool {
    let Some(summary) = recovery.prober.summarize_round(core) else { return false };
    let voters = summary.configuration.get_voters();
    let is_waiting = !summary.nodes_with_data_loss.is_empty() || !is_floor_held(core, &summary);
    let is_about_to_complete = summary.awaits_evidence
        && (summary.missing_nodes | summary.nodes_with_data_loss).is_empty();
    is_waiting
        && !is_about_to_complete
        && !recovery.loss.has_diverged()
        && !core.gate.has_reached_floor(&core.raft)
        && voters.contains(core.env.node)
        && summary.configuration.is_quorum(voters - summary.missing_nodes)
        && (summary.missing_nodes & select_reachable_replicas(core, summary.configuration))
            .is_empty()
}

/// Completes the current round with the answers received so far, and returns true, if
/// [`can_force_recovery`](Self::can_force_recovery). This loses the acknowledged entries that
/// only the missing or emptied voters had.
pub fn force_recovery(core: &mut Core, recovery: &mut Recovery, wall_time_ns: u64) -> bool {
    if !can_force_recovery(core, recovery) {
        return false;
    }
    // Their higher term would make this log the most recent, and the answerer could never adopt it.
    if let Some(index) = core.raft.get_log().find_contradicted_index() {
        core.persistence.truncate_log(&mut core.raft, index);
        core.collect_raft_output();
    }
    let summary = recovery.prober.summarize_round(core).expect("a round is open");
    let summary = RoundSummary { is_disk_current: false, ..summary };
    if !summary.is_configuration_known {
        core.raft.get_log_mut().set_founding_configuration(summary.configuration);
        core.collect_raft_output();
    }
    recovery.complete_round(core, &summary);
    let witnessed = recovery.loss.discard_evidence(core).unwrap_or_default();
    let term = core.raft.get_term().max(witnessed.term);
    core.become_follower(compute_override_term(term, wall_time_ns, 1));
    true
}

/// Stops the group again if an override has made this replica copy a log that contradicts its committed
/// entries. The source then takes part in the next override, and drops the contradicted entries.
pub fn check_copy_source(
    core: &mut Core,
    recovery: &mut Recovery,
    from: NodeId,
    chunk: &CopyChunk,
) {
    let log = core.raft.get_log();
    let mut positions = chunk.entries.iter().map(Entry::get_position).chain([chunk.previous]);
    if core.gate.get_floor().is_some_and(|floor| floor.nonce == chunk.nonce)
        && get_fork_count(chunk.source_last.term) < get_fork_count(core.raft.get_term())
        && get_fork_count(chunk.source_last.term) == get_fork_count(log.get_commit_position().term)
        && positions.any(|position| log.contradicts_commit(position))
    {
        let evidence =
            format!("the log of node {from} contradicts {:?}", log.get_commit_position());
        recovery.loss.report_loss(core, &evidence);
    }
}

/// Returns whether this replica has a detached snapshot, and reaches a quorum that cannot elect a leader.
/// Only a sole voter can continue from a snapshot, which may be newer than every log of that quorum.
pub fn can_force_from_snapshot(core: &Core, transfers: &Transfers) -> bool {
    transfers.find_detached_snapshot(core).is_some_and(|ArchiveEnd { configuration, .. }| {
        let mut available_nodes = core.peers.select_nodes(Peer::is_available);
        if core.peers.own_readiness == Readiness::Unavailable {
            available_nodes = available_nodes - core.env.node.into();
        }
        configuration.is_quorum(select_reachable_replicas(core, configuration))
            && !configuration.is_quorum(available_nodes)
    })
}

pub fn can_force_sole_voter(core: &Core, transfers: &Transfers, recovery: &Recovery) -> bool {
    let round =
        recovery.prober.summarize_round(core).filter(|summary| summary.is_configuration_known);
    let stored_configuration = (transfers.find_detached_snapshot(core))
        .map_or(core.raft.get_log().get_configuration(), |end| end.configuration);
    let configuration = round.map_or(stored_configuration, |round| round.configuration);
    // A crash during the override can leave its configuration on a disk that still counts as damaged.
    let is_interrupted = configuration.get_members() == core.env.node.into()
        && core.raft.get_log().get_configuration().forced_range.get_end_index() > 0
        && can_force_recovery(core, recovery);
    stored_configuration.is_known()
        && !recovery.loss.has_diverged()
        && core.raft.get_leader().is_none()
        && !transfers.has_pending_update()
        && (is_interrupted
            || can_force_from_snapshot(core, transfers)
            || !configuration.is_quorum(select_reachable_replicas(core, configuration)))
}

/// Makes this replica the only voter, and returns true, if it cannot reach a quorum.
pub fn force_sole_voter(
    core: &mut Core,
    recovery: &mut Recovery,
    transfers: &mut Transfers,
    wall_time_ns: u64,
) -> bool {
    if !can_force_sole_voter(core, transfers, recovery) {
        return false;
    }
    transfers.cancel();
    let witnessed = recovery.loss.get_witnessed_position().unwrap_or_default();
    let term = compute_override_term(
        core.raft.get_term().max(witnessed.term),
        wall_time_ns,
        SOLE_VOTER_FORK_INCREMENT,
    );
    let mut configuration = create_configuration(&[core.env.node]);
    if let Some(snapshot) = transfers.find_detached_snapshot(core) {
        let index = snapshot.position.index + 1;
        configuration.forced_range = ForcedRange::new(index, index);
        transfers.attach_snapshot(core, Entry { index, term, configuration, ..Entry::default() });
    } else {
        let index = core.raft.get_log().get_last_index() + 1;
        update_majority_position(core);
        enter_sole_voter_term(core, recovery, term);
        configuration.forced_range = core.raft.get_log().compute_forced_range(index);
        core.append_configuration(configuration);
        core.peers.broadcast(&mut core.env, &Message::Forced { index, term });
    }
    true
}

/// Completes an override from a detached snapshot, if the archive ends with its entry at `last`. Every
/// other entry reaches the archive only after the replica has adopted its term.
pub fn complete_snapshot_override(core: &mut Core, recovery: &mut Recovery, last: LogPosition) {
    if last.term > core.raft.get_term() {
        enter_sole_voter_term(core, recovery, last.term);
        core.peers
            .broadcast(&mut core.env, &Message::Forced { index: last.index, term: last.term });
    }
}

fn enter_sole_voter_term(core: &mut Core, recovery: &mut Recovery, term: u64) {
    recovery.end_recovery(core);
    recovery.loss.discard_evidence(core);
    core.persistence.markers = Markers::default();
    core.become_follower(term);
}

pub fn report_forced_index(core: &mut Core, node: NodeId) {
    let index = core.raft.get_log().get_committed_configuration().forced_range.get_end_index();
    if index > 0 {
        let term = core.raft.get_log().get_commit_position().term;
        core.env.send(node, Message::Forced { index, term });
    }
}

/// Withdraws this replica if it has committed another entry than the forced one at `index`.
/// Raft would take its commit index as proof that the two logs agree. If it has committed an entry
/// of a later override than that of `term`, the sender's history is the discarded one.
pub fn handle_forced(core: &mut Core, recovery: &mut Recovery, index: u64, term: u64) {
    let log = core.raft.get_log();
    if log.hard_state.commit >= index
        && get_fork_count(term) >= get_fork_count(log.get_commit_position().term)
        && log.get_committed_configuration().forced_range.get_end_index() < index
    {
        recovery.loss.withdraw_as_diverged(core);
    }
}
