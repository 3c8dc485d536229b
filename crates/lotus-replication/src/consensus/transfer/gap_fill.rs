//! What the transfer for one gap concludes from sources that lack its entries.

use lotus_transport::NodeSet;

use super::{Purpose, Transfer, Transfers};
use crate::chunk::ArchiveUpdate;
use crate::consensus::core::Core;
use crate::message::ChunkHeader;

pub(super) struct GapFill {
    /// The end of the gap.
    pub last_index: u64,
    /// The nodes whose archives are known to have the same gap.
    nodes_with_gap: NodeSet,
}

impl GapFill {
    pub fn new(last_index: u64) -> Self {
        Self { last_index, nodes_with_gap: NodeSet::default() }
    }
}

impl Transfer {
    /// Continues at `index` with the same source. A later transfer requests the skipped entries.
    pub(super) fn skip_entries(&mut self, index: u64) {
        self.first_skipped_index.get_or_insert(self.next_index);
        (self.next_index, self.may_skip) = (index, true);
    }
}

impl Transfers {
    /// Handles the `header` of a source that lacks the requested entry.
    pub(super) fn handle_absent_range(&mut self, core: &mut Core, header: &ChunkHeader) {
        let Some(transfer) = &mut self.transfer else { return };
        let Purpose::Backfill(fill) = &mut transfer.purpose else { return self.leave_source(core) };
        if transfer.next_index < header.first_index {
            let Some(boundary) = header.retention_boundary else { return self.leave_source(core) };
            let last_index = fill.last_index;
            if transfer.next_index < boundary {
                self.transfer = None;
                return self.expire_gap(core, last_index, boundary.min(header.first_index));
            }
            // Without a snapshot after the gap, the application could never rebuild its state.
            if header.first_index <= last_index
                || self.backfill.snapshots.last() <= Some(&last_index)
            {
                return transfer.skip_entries(header.first_index);
            }
        }
        fill.nodes_with_gap = fill.nodes_with_gap | header.lacking_nodes | transfer.source.into();
        // The same holds if the source has the gap too. Its terms show that it has a later snapshot.
        let term_end = header.terms.as_ref().and_then(|terms| terms.term_ends.last());
        let last_index = fill.last_index;
        if term_end.is_some_and(|end| end.index > last_index)
            && transfer.next_index <= last_index
            && self.backfill.snapshots.last() < Some(&last_index)
        {
            return transfer.skip_entries(last_index + 1);
        }
        self.leave_source(core);
    }

    /// Handles the end of a transfer in which no source has sent the entry at `first_index`.
    pub(super) fn handle_unfilled_gap(&mut self, first_index: u64, fill: GapFill) {
        self.backfill.set_lacking_sources(first_index..=fill.last_index, fill.nodes_with_gap);
    }

    /// Finds the gaps that every possible holder lacks. It awaits dead nodes.
    pub fn update_lost_gaps(&mut self, core: &Core) {
        let peers = &core.peers;
        // With an outdated layout, a retiring node is still in the target set.
        let nodes = peers.get_voters() | peers.get_target_set() | peers.get_retiring_nodes();
        self.backfill.update_lost_gaps(nodes - core.env.node.into());
    }

    pub(super) fn store_lost_gaps(&mut self, core: &mut Core) {
        self.update_lost_gaps(core);
        if let Some(records) = self.backfill.take_loss_record_change() {
            self.update_archive(core, ArchiveUpdate::SetLossRecords(records));
        }
        if let Some(lost) = self.backfill.take_lost_gap_change() {
            // A backup of this replica starts with a snapshot after the gaps.
            if !lost.is_empty()
                && self.backfill.snapshots.last() > Some(&core.raft.get_log().archived_index)
            {
                core.persistence.request_checkpoint(&core.raft);
            }
            self.update_archive(core, ArchiveUpdate::SetLostGaps(lost));
        }
    }
}
