//! The unit in which one archive is copied to another, and the blocking jobs at both ends.
//!
//! A chunk's payload is a list of pieces. Each piece is allocated, sent and received by itself, so
//! the scheduler thread never handles more than one piece in a step.

use std::ops::{ControlFlow, RangeInclusive};

use bytes::Bytes;
use lotus_journal::{Archive, Entry, LogPosition, SnapshotPart, TermTable};
use serde::{Deserialize, Serialize};

use super::codec::{DecodeError, decode_entries, encode_entries};

/// A piece ends after this many bytes.
pub(super) const PIECE_BYTES: usize = 56 << 10;
/// Leaves room for the entry that ends a piece.
const PIECE_CAPACITY: usize = 64 << 10;
/// A snapshot costs round trips and syncs whatever its size, so a backfill fetches at most one for
/// this many entries. The application recomputes the others if it needs them.
const MIN_BACKFILL_ENTRY_COUNT: u64 = 64;
/// The terms in one answer. A log with more uncommitted terms asks again.
pub(super) const MAX_TERM_COUNT: usize = 256;

/// Returns the newest of the ascending `snapshots` that can start a transfer of `indexes`. The
/// entries continue at its index or, if a gap ends there, at the next one.
pub(super) fn select_start_snapshot(
    mut snapshots: impl DoubleEndedIterator<Item = u64>,
    indexes: RangeInclusive<u64>,
    contains_entry: impl Fn(u64) -> bool,
) -> Option<u64> {
    let (first_index, last_index) = indexes.into_inner();
    let max_index = first_index.max(last_index.saturating_sub(MIN_BACKFILL_ENTRY_COUNT));
    snapshots.rfind(|&index| {
        (first_index..=max_index).contains(&index)
            && (contains_entry(index) || (index < last_index && contains_entry(index + 1)))
    })
}

/// What a replica asks of a peer's archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum ArchiveQuery {
    /// A prefix of these entries or, if `may_skip`, the start of a
    /// [snapshot](select_start_snapshot) among them.
    Entries { first_index: u64, last_index: u64, may_skip: bool },
    /// The next part of a snapshot.
    Snapshot { index: u64, offset: u64 },
}

/// What the pieces of a chunk hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum ChunkContent {
    /// The archive lacks what was requested.
    #[default]
    Nothing,
    /// Each piece is a whole number of encoded entries.
    Entries {
        first_index: u64,
        last_index: u64,
    },
    Snapshot(SnapshotPart),
    /// The first requested entry is in a gap, after which the archive continues with `next`.
    Gap {
        next: LogPosition,
    },
}

#[derive(Clone, Debug, Default)]
pub(super) struct Chunk {
    pub content: ChunkContent,
    /// For a gap that a later snapshot replaces, what that records of the terms from the requested entry on.
    pub terms: Option<TermTable>,
    pub pieces: Vec<Bytes>,
}

/// A change of the local archive that a peer's answer causes.
#[derive(Debug)]
pub(super) enum ArchiveUpdate {
    /// Extends the archive. The entries connect to its end, or follow a stored snapshot.
    Append(EncodedEntries),
    /// `is_snapshot_absent` says that the peer has no snapshot at the first entry.
    FillGap {
        entries: EncodedEntries,
        is_snapshot_absent: bool,
    },
    Snapshot(SnapshotPart, Vec<Bytes>),
    /// Keeps entries whose commit is unknown, before an `Append` replaces them.
    QuarantineEntries(Vec<Entry>),
    /// Discards the snapshots beyond both this commit index and the last archived entry.
    DiscardSnapshots(u64),
    SetFirstIndex(u64),
    SetLostGaps(Vec<RangeInclusive<u64>>),
    SetLossRecords(Vec<lotus_journal::LossRecord>),
    /// Changes nothing. Like every update, it ends after all earlier ones.
    Barrier,
}

/// Committed entries from a peer's archive, left encoded so that a job can decode them.
#[derive(Debug)]
pub(super) struct EncodedEntries {
    pub first_index: u64,
    pub max_term: u64,
    pub pieces: Vec<Bytes>,
}

impl EncodedEntries {
    /// Returns the entries of each piece. Stop at the first error.
    pub fn decode_pieces(&self) -> impl Iterator<Item = Result<Vec<Entry>, DecodeError>> {
        let mut previous = LogPosition { term: 0, index: self.first_index - 1 };
        self.pieces.iter().map(move |piece| {
            let entries = decode_entries(piece, previous, self.max_term)?;
            previous = entries.last().map_or(previous, Entry::get_position);
            Ok(entries)
        })
    }
}

/// Answers `query` with about `max_bytes`. A gap or damage shortens or empties the chunk.
pub(super) fn read_chunk(
    archive: &Archive,
    query: ArchiveQuery,
    max_bytes: usize,
) -> lotus_journal::Result<Chunk> {
    let (index, offset) = match query {
        ArchiveQuery::Snapshot { index, offset } => (index, offset),
        // A file can still hold expired entries. Serving them would hide the expiry from a peer
        // that needs the snapshot there.
        ArchiveQuery::Entries { first_index, .. }
            if first_index < archive.get_coverage().first_index =>
        {
            return Ok(Chunk::default());
        }
        ArchiveQuery::Entries { first_index, last_index, may_skip } => {
            let contains_entry = |index| archive.contains_entry(index);
            let snapshots = if may_skip { archive.list_snapshots() } else { Vec::new() };
            match select_start_snapshot(
                snapshots.into_iter(),
                first_index..=last_index,
                contains_entry,
            ) {
                Some(index) => (index, 0),
                None => return read_entries(archive, first_index, last_index, max_bytes),
            }
        }
    };
    match archive.read_snapshot_part(index, offset, max_bytes, PIECE_BYTES) {
        Ok((part, pieces)) => {
            Ok(Chunk { content: ChunkContent::Snapshot(part), terms: None, pieces })
        }
        Err(error) if error.is_unavailable() => Ok(Chunk::default()),
        Err(error) => Err(error),
    }
}

fn read_entries(
    archive: &Archive,
    first_index: u64,
    last_index: u64,
    max_bytes: usize,
) -> lotus_journal::Result<Chunk> {
    let (mut chunk, mut piece, mut byte_count) = (Chunk::default(), Vec::new(), 0);
    let result = archive.visit_entries(first_index, |entry| {
        if piece.len() >= PIECE_BYTES {
            byte_count += piece.len();
            chunk.pieces.push(std::mem::take(&mut piece).into());
        }
        if piece.is_empty() {
            piece.reserve_exact(PIECE_CAPACITY.min(max_bytes));
        }
        encode_entries(std::slice::from_ref(&entry), &mut piece);
        chunk.content = ChunkContent::Entries { first_index, last_index: entry.index };
        let is_complete = entry.index >= last_index || byte_count + piece.len() >= max_bytes;
        if is_complete { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    chunk.pieces.extend((!piece.is_empty()).then(|| piece.into()));
    match result {
        Err(error) if !error.is_unavailable() => Err(error),
        _ if chunk.pieces.is_empty() => describe_gap(archive, first_index),
        _ => Ok(chunk),
    }
}

/// Returns the end of the gap that contains `index`, or an empty chunk.
fn describe_gap(archive: &Archive, index: u64) -> lotus_journal::Result<Chunk> {
    let gap = archive.get_coverage().gaps.into_iter().find(|gap| gap.contains(&index));
    let entries = match gap.map(|gap| archive.read(gap.end() + 1, 1)) {
        Some(Ok(entries)) => entries,
        Some(Err(error)) if !error.is_unavailable() => return Err(error),
        _ => Vec::new(),
    };
    let Some(next) = entries.first().map(Entry::get_position) else { return Ok(Chunk::default()) };
    let terms = (archive.find_last_origin(archive.get_last_position().index)?)
        .filter(|(snapshot_index, _)| *snapshot_index >= index)
        .map(|(_, origin)| origin.terms.select_from(index, MAX_TERM_COUNT));
    Ok(Chunk { content: ChunkContent::Gap { next }, terms, pieces: Vec::new() })
}

/// Why an [`ArchiveUpdate`] was not applied completely.
#[derive(Debug, thiserror::Error)]
pub(super) enum UpdateError {
    #[error(transparent)]
    Storage(#[from] lotus_journal::Error),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("entry {0} follows neither the archive nor a snapshot")]
    Detached(u64),
}

impl UpdateError {
    /// Returns whether the disk has failed, as opposed to the transfer.
    pub fn is_fatal(&self) -> bool {
        matches!(self, Self::Storage(error) if !error.is_damage() && !error.is_disk_full())
    }
}

pub(super) fn apply_update(archive: &Archive, update: &ArchiveUpdate) -> Result<(), UpdateError> {
    match update {
        ArchiveUpdate::Append(entries) if !archive.can_append_from(entries.first_index) => {
            Err(UpdateError::Detached(entries.first_index))
        }
        ArchiveUpdate::Append(entries) => {
            // One append, because each one syncs.
            let pieces = entries.decode_pieces().collect::<Result<Vec<_>, _>>()?;
            Ok(archive.append(&pieces.concat())?)
        }
        ArchiveUpdate::FillGap { entries, is_snapshot_absent } => {
            if *is_snapshot_absent {
                archive.abandon_snapshot(entries.first_index)?;
            }
            entries.decode_pieces().try_for_each(|entries| Ok(archive.fill_gap(&entries?)?))
        }
        ArchiveUpdate::Snapshot(part, pieces) => Ok(archive.write_snapshot_part(*part, pieces)?),
        ArchiveUpdate::DiscardSnapshots(index) => Ok(archive.discard_snapshots_after(*index)?),
        ArchiveUpdate::QuarantineEntries(entries) => Ok(archive.quarantine_entries(entries)?),
        ArchiveUpdate::Barrier => Ok(()),
        ArchiveUpdate::SetFirstIndex(index) => Ok(archive.set_first_index(*index)?),
        ArchiveUpdate::SetLossRecords(records) => Ok(archive.write_loss_records(records)?),
        ArchiveUpdate::SetLostGaps(lost_gaps) => {
            archive.set_lost_gaps(lost_gaps.clone());
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::select_start_snapshot;

    #[test]
    fn selects_the_snapshot_at_which_a_gap_ends() {
        for (gap_end, expected) in [(199, 200), (200, 200), (201, 100)] {
            let contains_entry = |index| !(150..=gap_end).contains(&index);

            let actual = select_start_snapshot([100, 200].into_iter(), 1..=300, contains_entry);

            assert_eq!(actual, Some(expected), "the gap ends at {gap_end}");
        }
    }
}
