//! Lets a following partition that is low on space make the primary site's next cut of the journal.
//!
//! Such a partition copies no entries, so it would never reach the copy of the cut. A cut names the
//! number of cuts before it, so that copy later changes nothing, and both sites have the same count.

use crate::Partition;
use lotus_journal::DiskLevel;
use lotus_ledger::encoding::append_encoded;
use lotus_ledger::{Command, EntryHeader, MarketCommand};
use serde::{Deserialize, Serialize};

/// The cut that an operator is about to make on the primary site, with `retained_days` at 0.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EarlyCut {
    /// The number of the primary site's cuts before it.
    pub cut_count: u32,
    /// The bytes of entries that each partition may copy into the disks' reserve afterwards. The disk
    /// level lags behind a fast link, and the removal needs the rest.
    pub reserve_byte_count: usize,
}

impl Partition {
    /// Proposes `cut` if the partition needs it. Returns false unless this replica leads and has
    /// proposed it, or has found it unnecessary.
    pub fn propose_early_cut(&self, cut: EarlyCut) -> bool {
        let Some((is_following, own_count)) = self.read_settled_ledger(|ledger| {
            Some((ledger.site.is_following, ledger.trading_day.journal_cuts.len() as u32))
        }) else {
            return false;
        };
        if !is_following || own_count > cut.cut_count || !self.group.is_low_on_space() {
            return true;
        }
        let (command, mut entry) = (Command::Market(MarketCommand::CutJournal(own_count)), vec![]);
        append_encoded(&mut entry, &(EntryHeader::Untimed, command));
        let Some(mut progress) = self.borrow_progress() else { return false };
        tracing::info!(partition = %self.id, "cutting the journal before the primary site");
        (progress.early_cut_number, progress.reserve_byte_count) =
            (own_count, cut.reserve_byte_count);
        self.group.propose(&entry).is_ok()
    }

    /// Returns whether the partition copies entries although it is low on space. It does while
    /// retention removes the part before an early cut, because a primary site that is low on space
    /// does not keep them.
    pub(super) fn can_copy_into_reserve(&self) -> bool {
        let Some(number) = self
            .borrow_progress()
            .and_then(|it| (it.reserve_byte_count > 0).then_some(it.early_cut_number))
        else {
            return false;
        };
        let cut =
            self.access_ledger(|it| it.trading_day.journal_cuts.get(number as usize).copied());
        let first_index = self.group.get_archive().get_coverage().first_index;
        cut.flatten().is_none_or(|(_, cut_index)| first_index < cut_index)
            && self.group.get_disk_level() < DiskLevel::Full
            && self.get_retention_status().error.is_none()
    }
}
