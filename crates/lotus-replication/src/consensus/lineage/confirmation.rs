//! Keeping the id of a stopped voter through a catch-up, on the word of another holder.
//!
//! A later lineage of that voter has started with the answer of this replica or, while one of the two
//! had no vote, with that of the other holder or after a demotion in that holder's log. So if both
//! still have the id, and that holder has every skipped entry, there is no such lineage.
//!
//! A replica only keeps an id in this way, and never learns one: it may have answered the probe of a
//! later lineage that has yet to reach the other holder.

use lotus_journal::LogPosition;
use lotus_transport::NodeSet;
use lotus_types::NodeId;

use super::{
    Lineage, covers_index, drop_ids_of_former_voters, may_hold_ids, select_voting_holders,
};
use crate::consensus::core::Core;
use crate::consensus::transfer::Transfers;
use crate::message::Message;

/// The cluster version that has [`Message::HeldIdsRequest`].
const HELD_IDS_VERSION: u16 = 5;

impl Lineage {
    /// Removes the ids of `nodes` from the record until a holder confirms them up to `skipped_index`.
    pub(super) fn suspend_ids(&mut self, nodes: NodeSet, skipped_index: u64) {
        self.skipped_index = skipped_index.max(self.skipped_index);
        for node in nodes.iter() {
            let id = self.get_held_id(node);
            if id != 0 {
                self.set_held_id(node, 0);
                self.suspended_ids.insert(node, id);
            }
        }
    }
}

/// Asks the `available_nodes`, if some other voter cannot confirm its own id.
pub(super) fn request_held_ids(core: &mut Core, available_nodes: NodeSet) {
    let other_voters = core.continuous_holders - core.env.node.into();
    if core.env.cluster_version >= HELD_IDS_VERSION && !(other_voters - available_nodes).is_empty()
    {
        for node in (other_voters & available_nodes).iter() {
            core.env.send(node, Message::HeldIdsRequest);
        }
    }
}

/// Sends the held ids and this replica's own. Before a chunk of entries, that keeps the receiver `to` from
/// suspending them.
pub fn send_held_ids(core: &mut Core, to: NodeId) {
    drop_ids_of_former_voters(core);
    if core.env.cluster_version >= HELD_IDS_VERSION
        && may_hold_ids(core)
        && !core.raft.get_log().is_fork_uncommitted()
    {
        let get_id = |node| match node == core.env.node {
            true => core.lineage.id,
            false => core.lineage.get_held_id(node),
        };
        let ids = select_voting_holders(core).iter().map(|node| (node, get_id(node)));
        let ids = ids.filter(|&(_, id)| id != 0).collect();
        let commit = core.raft.get_log().get_commit_position();
        core.env.send(to, Message::HeldIds { commit, ids });
    }
}

pub fn handle_held_ids(
    core: &mut Core,
    transfers: &Transfers,
    commit: LogPosition,
    ids: &[(NodeId, u64)],
) {
    drop_ids_of_former_voters(core);
    let index = core.lineage.skipped_index.max(transfers.find_bypassed_index().unwrap_or(0));
    if !may_hold_ids(core) || !covers_index(core, commit, index) {
        return;
    }
    let (voters, lineage) = (select_voting_holders(core), &mut core.lineage);
    for node in voters.iter() {
        let Some(&(_, id)) = ids.iter().find(|(owner, _)| *owner == node) else { continue };
        if lineage.suspended_ids.get(&node) == Some(&id) {
            lineage.set_held_id(node, id);
            lineage.confirmed_commits.insert(node, commit);
        } else if id != 0 && lineage.get_held_id(node) == id {
            lineage.raise_confirmed_commit(node, commit);
        }
    }
}
