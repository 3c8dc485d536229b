//! The leader's side of replication: windows, heartbeats, commit notices and retained entries.

use std::ops::Range;

use lotus_journal::LogPosition;
use lotus_runtime::Time;
use lotus_types::NodeId;

use super::Output;
use super::core::Core;
use super::lineage::record_sent;
use super::peer::{Peer, PeerRole, Standby};
use crate::Readiness;
use crate::compact::{CompactHeader, CompactKind};
use crate::message::{Message, RaftBody};
use crate::raft_adapter::StandbyProgress;

/// The most entries that one flush removes from memory.
const MAX_TRIM_COUNT: u64 = 1024;
/// A learner gets an entry after its commit, and can then need two syncs, each as long as a commit.
const MAX_LAG_IN_COMMITS: u32 = 4;

#[derive(Default)]
pub(super) struct Replication {
    commit_notice_deadline: Option<Time>,
}

impl Replication {
    pub fn get_deadline(&self) -> Option<Time> {
        self.commit_notice_deadline
    }

    pub fn advance_replication(&mut self, core: &mut Core, output: &mut impl Output) {
        let old_deadline = self.commit_notice_deadline.take();
        if !core.raft.is_leader() {
            return;
        }
        core.commit_timer.measure_latency(&core.env, core.raft.get_log());
        for peer_index in 0..core.peers.len() {
            if core.peers[peer_index].role == PeerRole::External {
                continue;
            }
            let matched_index = send_new_entries(core, peer_index, output);
            measure_lag(core, peer_index, matched_index);
            let commit = core.raft.get_commit_index();
            let index = matched_index.min(commit);
            if index > core.peers[peer_index].standby.sent_commit {
                let deadline = old_deadline
                    .unwrap_or_else(|| core.env.now + core.env.options.commit_notice_delay);
                if core.env.now >= deadline {
                    send_compact(
                        core,
                        peer_index,
                        CompactKind::CommitNotice,
                        index + 1..index + 1,
                        output,
                    );
                } else {
                    self.commit_notice_deadline = Some(deadline);
                }
            }
        }
    }
}

/// Sends what the window has room for, and returns the standby's matched index.
fn send_new_entries(core: &mut Core, peer_index: usize, output: &mut impl Output) -> u64 {
    let node = core.peers[peer_index].node;
    loop {
        let (progress, log) = (core.raft.get_standby_progress(node), core.raft.get_log());
        let StandbyProgress { matched_index, next_index, .. } = progress;
        let last_index = log.get_last_index();
        if next_index > last_index || next_index <= log.get_base().index || progress.is_paused {
            return matched_index;
        }
        let send_limit = compute_send_limit(core, &core.peers[peer_index], progress, None);
        let window_bytes = send_limit.saturating_sub(log.get_end_offset(next_index - 1));
        if window_bytes == 0 {
            return matched_index;
        }
        // After the leader's last entry without data, every entry has its term and configuration.
        if progress.is_replicating && next_index > log.get_last_empty_index() {
            let indexes = log.select_range(
                next_index,
                last_index,
                window_bytes.min(core.env.options.max_message_bytes),
            );
            core.raft.record_sent_entries(node, indexes.end - 1);
            send_compact(core, peer_index, CompactKind::Append, indexes.clone(), output);
            if indexes.end > last_index {
                return matched_index;
            }
        } else {
            core.raft.get_log_mut().send_limit = send_limit;
            core.raft.send_append(node);
            core.collect_raft_output();
        }
    }
}

fn send_compact(
    core: &mut Core,
    peer_index: usize,
    kind: CompactKind,
    indexes: Range<u64>,
    output: &mut impl Output,
) {
    let (term, commit) = (core.raft.get_term(), core.raft.get_commit_index());
    let Peer { node, standby, .. } = &mut core.peers[peer_index];
    standby.sent_commit = standby.sent_commit.max(commit.min(indexes.end - 1));
    let node = *node;
    if kind == CompactKind::Append {
        record_sent(core, node, LogPosition { term, index: indexes.end - 1 });
    }
    let header = CompactHeader { kind, term, index: indexes.start - 1, commit };
    core.env.execute_effects(output);
    output.send_compact(node, header, core.raft.get_log(), indexes);
}

/// Limits what Raft can send to `node` when it handles that standby's `response`.
pub fn open_window(core: &mut Core, node: NodeId, response: &RaftBody) {
    let peer = core.peers.find_peer(node).expect("a standby is a peer");
    let progress = core.raft.get_standby_progress(node);
    core.raft.get_log_mut().send_limit = compute_send_limit(core, peer, progress, Some(response));
}

/// Returns the offset before which an entry must start to be sent to `peer`.
fn compute_send_limit(
    core: &Core,
    peer: &Peer,
    progress: StandbyProgress,
    response: Option<&RaftBody>,
) -> u64 {
    let matched_index = match response {
        Some(RaftBody::AppendAccepted { index }) => Some(progress.matched_index.max(*index)),
        _ if !progress.is_replicating => None,
        _ if progress.matched_index == 0 => Some(core.get_inherited_index()),
        _ => Some(progress.matched_index),
    };
    let log = core.raft.get_log();
    let limit = match matched_index {
        _ if peer.view.is_congested => 0,
        Some(index) => log.get_end_offset(index) + core.env.options.window_bytes,
        // While Raft probes for the matching index, it sends one message at a time.
        None => u64::MAX,
    };
    get_send_bound(core, peer.node).map_or(limit, |bound| limit.min(log.get_end_offset(bound)))
}

/// Returns the last index that `node` may receive. A nonvoter with an uncommitted entry, such as
/// its own demotion, could refuse every candidate that needs its vote, and not campaign either.
fn get_send_bound(core: &Core, node: NodeId) -> Option<u64> {
    (!core.peers.get_voters().contains(node)).then_some(core.raft.get_commit_index())
}

pub fn send_raft_message(core: &mut Core, to: NodeId, term: u64, mut body: RaftBody) {
    if let RaftBody::Append { entries, .. } = &mut body {
        // A new leader's broadcast bypasses `open_window`, and its entry bypasses the log.
        if let Some(bound) = get_send_bound(core, to) {
            entries.retain(|entry| entry.index <= bound);
        }
        for entry in entries.iter_mut().filter(|entry| entry.data.is_empty()) {
            entry.configuration = core.raft.get_log().get_configuration_at(entry.index);
        }
        entries.last().inspect(|entry| record_sent(core, to, entry.get_position()));
    }
    let commit = match &body {
        RaftBody::Heartbeat { commit, .. } => *commit,
        RaftBody::Append { previous, commit, entries } if core.raft.is_replicating(to) => {
            (previous.index + entries.len() as u64).min(*commit)
        }
        _ => 0,
    };
    let standby = &mut core.peers.get_peer_mut(to).standby;
    standby.sent_commit = standby.sent_commit.max(commit);
    core.env.send(to, Message::Raft { term, body });
}

/// Forgets what `node` has acknowledged and probes it from the end of the log.
pub fn reset_progress(core: &mut Core, node: NodeId) {
    core.peers.get_peer_mut(node).standby = Standby::default();
    core.raft.reset_progress(node);
    core.collect_raft_output();
}

pub fn tick_replication(core: &mut Core) {
    if !core.raft.is_leader() {
        return;
    }
    for peer_index in 0..core.peers.len() {
        let Peer { node, role, .. } = core.peers[peer_index];
        if role == PeerRole::External {
            continue;
        }
        send_heartbeat(core, node, true);
        report_if_behind(core, node);
        let last_index = core.raft.get_log().get_last_index();
        let max_lag = core.commit_timer.get_latency() * MAX_LAG_IN_COMMITS;
        let standby = &mut core.peers[peer_index].standby;
        let age = standby.lag_marker.map(|(_, start)| core.env.now - start);
        if age >= Some(max_lag) {
            (standby.lag, standby.stable_since) = (None, None);
        }
        standby.bounded_lag_ticks = standby.bounded_lag_ticks.saturating_add(1);
        if age >= Some(max_lag + core.env.options.election_timeout * 2) {
            (standby.lag_marker, standby.bounded_lag_ticks) = (None, 0);
        }
        standby.lag_marker.get_or_insert((last_index, core.env.now));
    }
}

/// Tells `node` to catch up from an archive if it needs entries that have left memory.
pub fn report_if_behind(core: &mut Core, node: NodeId) {
    let base_index = core.raft.get_log().get_base().index;
    if core.is_standby(node) && core.raft.get_next_index(node) <= base_index {
        let is_urgent = core.peers.get_voters().contains(node)
            && !core.peers.has_quorum_with(|peer| peer.node != node && peer.is_caught_up());
        core.env.send(node, Message::Behind { base_index, is_urgent });
    }
}

pub fn send_heartbeat(core: &mut Core, node: NodeId, needs_response: bool) {
    let commit = core.raft.get_matched_index(node).min(core.raft.get_commit_index());
    let awaits_confirmation = needs_response && core.needs_confirmation();
    if awaits_confirmation {
        core.heartbeat_deadline = Some(core.env.get_evidence_deadline());
    }
    let is_behind = awaits_confirmation || commit < core.raft.get_commit_index();
    let body = RaftBody::Heartbeat { commit, needs_response, is_behind };
    send_raft_message(core, node, core.raft.get_term(), body);
}

/// Once a quorum has responded after the last heartbeat, repeats it as evidence for the standbys.
pub fn confirm_heartbeat(core: &mut Core) {
    let Some(deadline) = core.heartbeat_deadline else { return };
    if core.peers.has_quorum_with(|peer| peer.standby.follows_until >= deadline) {
        core.heartbeat_deadline = None;
        for node in Vec::from_iter(core.iterate_standbys().map(|peer| peer.node)) {
            send_heartbeat(core, node, false);
        }
    }
}

fn measure_lag(core: &mut Core, peer_index: usize, matched_index: u64) {
    let now = core.env.now;
    let last_index = core.raft.get_log().get_last_index();
    // A gap in the history that no replica can fill must not pin the leadership.
    let min_readiness = core.peers.own_readiness.max(Readiness::Backfilling);
    let peer = &mut core.peers[peer_index];
    let standby = &mut peer.standby;
    if standby.lag.is_none() {
        standby.lag_marker.get_or_insert((last_index, now));
    }
    if let Some((_, start)) = standby.lag_marker.take_if(|(index, _)| *index <= matched_index) {
        // Only ticks end being caught up, so that a pause of this node does not.
        let max_lag = (core.commit_timer.get_latency() * MAX_LAG_IN_COMMITS)
            .max(core.env.options.get_tick_interval());
        if standby.lag.is_some() || now - start <= max_lag {
            standby.lag = Some(now - start);
        } else if matched_index < last_index {
            standby.lag_marker = Some((last_index, now));
        } else {
            standby.lag = Some(max_lag);
        }
    }
    if peer.is_caught_up() && peer.readiness >= min_readiness {
        peer.standby.stable_since.get_or_insert(now);
    }
}

pub fn trim_log(core: &mut Core) {
    let log = core.raft.get_log();
    if log.count_bytes_after(log.get_base().index + 1) < core.env.options.min_retained_bytes {
        return;
    }
    // Entries stay for a standby that is catching up, or live traffic could outrun it forever.
    let standbys = core.iterate_standbys().filter(|peer| peer.view.is_reachable());
    let matched_indexes = standbys.map(|peer| core.raft.get_matched_index(peer.node));
    let unneeded_index = matched_indexes.fold(core.applied_index, u64::min);
    let log = core.raft.get_log_mut();
    let last_index = log.archived_index.min(log.get_base().index + MAX_TRIM_COUNT);
    while log.get_base().index < last_index {
        let first_index = log.get_base().index + 1;
        let limit = if first_index <= unneeded_index {
            core.env.options.min_retained_bytes
        } else {
            core.env.options.max_retained_bytes
        };
        if log.count_bytes_after(first_index) < limit {
            break;
        }
        log.remove_first_entry();
    }
}
