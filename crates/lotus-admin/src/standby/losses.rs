//! Reads what a superseded site has and the promoted one lacks, from its journals and its archive.

use crate::OpenedJournals;
use crate::backup::ArchivedPeriods;
use anyhow::{Result, ensure};
use lotus_config::ClusterConfig;
use lotus_journal::ClusterId;
use lotus_ledger::Promotion;
use lotus_partition::audit::ClusterJournals;
use lotus_types::{JournalRecord, PartitionId};
use std::ops::RangeInclusive;

/// Returns nothing if the site has no archive, or this machine cannot read it.
fn list_archived_journals(config: &ClusterConfig, partition: PartitionId) -> Vec<ClusterJournals> {
    let Some(path) = &config.settings.archive_directory else { return Vec::new() };
    let directory = config.path.with_file_name(path).join(ClusterId(config.cluster_id).to_string());
    ArchivedPeriods::find(&directory, 0).map_or(Vec::new(), |it| it.list_own_journals(partition))
}

/// Passes the records that `promotion` has lost to `visit`, in log order. `opened` are the journals of
/// the site of `config`. Returns the entries that may be lost too, but that no journal has any more.
pub fn replay_losses(
    config: &ClusterConfig,
    opened: &OpenedJournals,
    (partition, promotion): (PartitionId, &Promotion),
    mut visit: impl FnMut(JournalRecord),
) -> Result<Vec<RangeInclusive<u64>>> {
    let journals = &opened.journals;
    ensure!(
        !opened.is_unused_restore
            && promotion.source.is_none_or(|source| journals.reaches_position(partition, source)),
        "the data directories in {} are older than the promotion of partition {partition}; copy each \
         node's data directory there from its machine",
        config.path.with_file_name("").display()
    );
    let archived = match journals.precedes_loss(partition, promotion)? {
        true => Vec::new(),
        false => list_archived_journals(config, partition),
    };
    // Each with the last index that no later one has.
    let (mut pieces, mut gaps, mut earliest) = (vec![(journals, u64::MAX)], Vec::new(), journals);
    let first_lost_index = promotion.source.map_or(1, |source| source.index + 1);
    while !earliest.precedes_loss(partition, promotion)? {
        let index = earliest.get_start_index(partition);
        let get_end = |piece: &&ClusterJournals| piece.get_last_index(partition).min(index);
        let earlier = archived.iter().filter(|piece| piece.get_start_index(partition) < index);
        let piece = earlier.max_by_key(get_end);
        let end_index = piece.as_ref().map_or(0, get_end);
        // After a forced recovery, entries before `first_lost_index` can be lost too.
        let min_index = if first_lost_index <= index { first_lost_index } else { 1 };
        gaps.extend((end_index < index).then(|| min_index.max(end_index + 1)..=index));
        let Some(piece) = piece else { break };
        pieces.push((piece, index));
        earliest = piece;
    }
    for (piece, last_index) in pieces.into_iter().rev() {
        piece.replay_lost_prefix(partition, promotion, last_index, &mut visit)?;
    }
    gaps.reverse();
    Ok(gaps)
}
