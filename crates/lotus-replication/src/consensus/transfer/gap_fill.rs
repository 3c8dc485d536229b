//! What the transfer for one gap concludes from sources that lack its entries.

use lotus_transport::NodeSet;

use super::{Purpose, Transfer, Transfers};
use crate::chunk::ArchiveUpdate;
use crate::consensus::core::Core;

pub(super) struct GapFill {
    /// The end of the gap.
    pub last_index: u64,
    /// The sources that have answered that they lack the requested entry.
    lacking_sources: NodeSet,
    /// Those of `lacking_sources` that have no entries at all, so their volume may be unmounted.
    pub empty_sources: NodeSet,
    /// The nodes whose archives are known to have the same gap.
    nodes_with_gap: NodeSet,
    /// The sources that have answered, but neither sent the entries nor shown that they lack them.
    pub inconclusive_sources: NodeSet,
    /// The lowest index at which the history of a source continues after an expiry of the gap.
    retained_index: Option<u64>,
}

impl GapFill {
    pub fn new(last_index: u64) -> Self {
        let (lacking_sources, nodes_with_gap, inconclusive_sources) = Default::default();
        Self {
            last_index,
            lacking_sources,
            empty_sources: NodeSet::default(),
            nodes_with_gap,
            inconclusive_sources,
            retained_index: None,
        }
    }
}

/// Returns the peers that must lack a gap for it to expire. A dead or stalled retiring node is not
/// awaited, because its replacement would then never be complete in a group that has removed a day.
/// The layout keeps such a replica while it has not answered for an expired gap.
fn select_required_sources(core: &Core) -> NodeSet {
    let linked_nodes = core.peers.select_nodes(|peer| peer.view.link.is_some());
    // A replica that has stalled before it learned of this one reports no readiness to it.
    let stalled_nodes = core.peers.select_nodes(|peer| peer.readiness <= crate::Readiness::Stalled);
    let retiring_nodes = core.peers.get_retiring_nodes();
    (core.peers.get_voters() | (retiring_nodes & linked_nodes))
        - (retiring_nodes & stalled_nodes)
        - core.env.node.into()
}

impl Transfer {
    /// Continues at `index` with the same source. A later transfer requests the skipped entries.
    pub(super) fn skip_entries(&mut self, index: u64) {
        self.first_skipped_index.get_or_insert(self.next_index);
        (self.next_index, self.may_skip) = (index, true);
    }
}

impl Transfers {
    /// Handles a source that lacks the requested entry. If it has expired there, the source's
    /// history continues at `retained_index`. Its answer shows that `nodes_with_gap` have the gap.
    pub(super) fn handle_absent_range(
        &mut self,
        core: &mut Core,
        retained_index: Option<u64>,
        nodes_with_gap: NodeSet,
    ) {
        let Some(transfer) = &mut self.transfer else { return };
        let Purpose::Backfill(fill) = &mut transfer.purpose else { return self.leave_source(core) };
        match retained_index {
            Some(index) if core.env.options.adopts_peer_expiry => {
                self.transfer = None;
                // An archive cannot start after its end, so the next attempt needs a longer one.
                if core.raft.get_log().archived_index < index {
                    core.persistence.request_checkpoint(&core.raft);
                }
                self.update_archive(core, ArchiveUpdate::SetFirstIndex(index));
            }
            Some(index) if index <= fill.last_index => transfer.skip_entries(index),
            // Without a snapshot after the gap, the application could never rebuild its state.
            Some(index) if self.backfill.snapshots.last() <= Some(&fill.last_index) => {
                transfer.skip_entries(index)
            }
            _ => {
                fill.lacking_sources = fill.lacking_sources | transfer.source.into();
                fill.nodes_with_gap = fill.nodes_with_gap | nodes_with_gap;
                fill.retained_index = fill.retained_index.into_iter().chain(retained_index).min();
                self.leave_source(core);
            }
        }
    }

    /// Handles the end of a transfer in which no source has sent the entry at `first_index`.
    pub(super) fn handle_unfilled_gap(&mut self, core: &mut Core, first_index: u64, fill: GapFill) {
        let GapFill { last_index, lacking_sources, nodes_with_gap, retained_index, .. } = fill;
        // A stalled retiring replica that still answers may be archiving the entries.
        let required_sources = select_required_sources(core)
            | (fill.inconclusive_sources & core.peers.get_retiring_nodes());
        let have_answered = |nodes: NodeSet| (nodes - lacking_sources).is_empty();
        let sources = if retained_index.is_none() { nodes_with_gap } else { NodeSet::default() };
        self.backfill.set_lacking_sources(first_index..=last_index, sources);
        if retained_index.is_none() || !have_answered(required_sources) {
            return;
        }
        let (gap, coverage) = (first_index..=last_index, self.backfill.get_coverage());
        // Starting the history after a leading gap removes nothing, but cannot be undone.
        if first_index == coverage.first_index
            && coverage.gaps.contains(&gap)
            && retained_index == Some(last_index + 1)
            && self.backfill.snapshots.contains(&(last_index + 1))
            && have_answered(core.peers.get_retiring_nodes())
            && fill.empty_sources.is_empty()
        {
            self.update_archive(core, ArchiveUpdate::SetFirstIndex(last_index + 1));
        } else {
            self.backfill.record_expiry(gap, lacking_sources, fill.empty_sources);
        }
    }

    /// Finds the gaps that every possible holder lacks. Unlike an expiry, this awaits dead nodes.
    pub fn update_lost_gaps(&mut self, core: &Core) {
        let peers = &core.peers;
        // With an outdated layout, a retiring node is still in the target set.
        let nodes = peers.get_voters() | peers.get_target_set() | peers.get_retiring_nodes();
        self.backfill.update_lost_gaps(nodes - core.env.node.into());
    }

    pub(super) fn update_expired_gaps(&mut self, core: &mut Core) {
        self.backfill.reopen_gaps(select_required_sources(core));
        self.update_lost_gaps(core);
        if let Some(records) = self.backfill.take_loss_record_change() {
            self.update_archive(core, ArchiveUpdate::SetLossRecords(records));
        }
        if let Some(expired) = self.backfill.take_expiry_change() {
            let lost = self.backfill.get_lost_gaps().to_vec();
            // A backup of this replica starts with a snapshot after the gaps.
            if !(expired.is_empty() && lost.is_empty())
                && self.backfill.snapshots.last() > Some(&core.raft.get_log().archived_index)
            {
                core.persistence.request_checkpoint(&core.raft);
            }
            self.update_archive(core, ArchiveUpdate::SetExpiredGaps(expired, lost));
        }
    }
}
