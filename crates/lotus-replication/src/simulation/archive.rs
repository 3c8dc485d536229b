//! A model of the journal's archive with its gaps and snapshots, and the jobs that use it.
//!
//! The modelled application has a snapshot at each multiple of `Parameters::snapshot_interval`.
//! Like the venue, it recomputes one that a backfill has skipped once retention needs it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use lotus_journal::format::BodySummary;
use lotus_journal::{
    ArchiveEnd, Coverage, Entry, LogPosition, LossRecord, SnapshotOrigin, SnapshotPart,
};
use lotus_types::NodeId;
use rand::Rng;
use rand::seq::IteratorRandom;

use super::parameters::ENTRY_BYTES;
use super::world::World;
use super::{Failure, ViolationKind};
use crate::chunk::{
    ArchiveQuery, ArchiveUpdate, Chunk, ChunkContent, EncodedEntries, MAX_TERM_COUNT,
    select_start_snapshot,
};
use crate::codec::encode_entries;
use crate::configuration::ConfigurationExt;
use crate::consensus::Effect;

/// A snapshot has two parts with one byte of state each. The second also has the trailer.
const STATE_LENGTH: u64 = 2;
const ENTRIES_PER_PIECE: usize = 8;

#[derive(Clone, Default)]
pub(super) struct ArchiveModel {
    pub entries: BTreeMap<u64, Entry>,
    /// The [checksum](compute_checksum) of each snapshot, by index.
    pub snapshots: BTreeMap<u64, u32>,
    /// The origin of each of `snapshots` that has one.
    pub origins: BTreeMap<u64, SnapshotOrigin>,
    pub quarantined_entries: Vec<Entry>,
    skipped_snapshots: BTreeSet<u64>,
    expired_index: u64,
    pub loss_records: Vec<LossRecord>,
}

/// Returns the checksum of the state after `entry`, whose term identifies all earlier entries.
pub(super) fn compute_checksum(entry: &Entry) -> u32 {
    (entry.term.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32
}

impl ArchiveModel {
    pub fn find_last_snapshot_index(&self) -> u64 {
        let start_index = (self.expired_index > 0).then_some(self.expired_index + 1);
        self.snapshots.keys().next_back().copied().max(start_index).unwrap_or(0)
    }

    fn discard_snapshots_after(&mut self, commit_index: u64) {
        let last_index = commit_index.max(self.get_last_position().index);
        self.snapshots.retain(|index, _| *index <= last_index);
        if self.expired_index >= last_index {
            self.expired_index = 0;
        }
    }

    fn find_last_origin(&self, max_index: u64) -> Option<(u64, SnapshotOrigin)> {
        let (index, _) = self.snapshots.range(..=max_index).next_back()?;
        Some((*index, self.origins.get(index).cloned().unwrap_or_default()))
    }

    pub fn get_detached_snapshot(&self) -> Option<ArchiveEnd> {
        let (index, origin) = self.find_last_origin(u64::MAX)?;
        (index > self.get_last_position().index.max(self.expired_index))
            .then(|| origin.get_end_at(index))
    }

    fn compute_snapshot(&mut self, index: u64) {
        if let Some(entry) = self.entries.get(&index)
            && !self.snapshots.contains_key(&index)
        {
            let (base_index, mut origin) = self.find_last_origin(index).unwrap_or_default();
            self.entries
                .range(base_index + 1..=index)
                .for_each(|(_, entry)| origin.append_entry(entry));
            self.snapshots.insert(index, compute_checksum(entry));
            self.origins.insert(index, origin);
        }
    }

    pub fn get_last_position(&self) -> LogPosition {
        self.get_end().position
    }

    pub fn get_end(&self) -> ArchiveEnd {
        self.entries.values().next_back().map(ArchiveEnd::from).unwrap_or_default()
    }

    /// Keeps only the last entry and the snapshot at the first index, as a tombstone does.
    pub fn discard_history(&mut self) {
        self.entries = self.entries.pop_last().into_iter().collect();
        self.snapshots.retain(|&index, _| index == self.expired_index + 1);
    }

    pub fn get_coverage(&self) -> Coverage {
        let first_index = self.expired_index + 1;
        let (mut gaps, mut next_index) = (Vec::new(), first_index);
        let has_start = first_index == 1 || self.snapshots.contains_key(&first_index);
        if !has_start && self.entries.contains_key(&first_index) {
            gaps.push(first_index..=first_index);
        }
        for (&index, _) in self.entries.range(first_index..) {
            gaps.extend((index > next_index).then(|| next_index..=index - 1));
            next_index = index + 1;
        }
        Coverage { first_index, gaps, has_damage: false }
    }

    /// Returns whether a snapshot and the entries after it yield the state at `index`.
    pub fn can_rebuild(&self, index: u64) -> bool {
        let start = self.snapshots.range(..=index).next_back().map_or(0, |(start, _)| *start);
        (start + 1..=index).all(|index| self.entries.contains_key(&index))
    }

    fn append(&mut self, entries: Vec<Entry>, snapshot_interval: u64) {
        for entry in entries {
            let (index, next_index) = (entry.index, self.get_last_position().index + 1);
            if index >= next_index {
                let is_attached =
                    index == next_index || self.snapshots.range(index - 1..=index).next().is_some();
                assert!(is_attached, "index {index} follows neither the archive nor a snapshot");
                self.entries.insert(index, entry);
                if index.is_multiple_of(snapshot_interval) && self.can_rebuild(index) {
                    self.compute_snapshot(index);
                }
            }
        }
    }

    fn set_first_index(&mut self, first_index: u64) {
        if (self.expired_index + 1..=self.get_last_position().index).contains(&first_index) {
            self.expired_index = first_index - 1;
            self.entries.retain(|index, _| *index >= first_index);
            self.snapshots.retain(|index, _| *index >= first_index);
        }
    }

    fn read_chunk(&self, query: ArchiveQuery, max_entry_count: usize) -> Option<Chunk> {
        let (first_index, last_index, may_skip) = match query {
            ArchiveQuery::Entries { first_index, .. } if first_index <= self.expired_index => {
                return None;
            }
            ArchiveQuery::Entries { first_index, last_index, may_skip } => {
                (first_index, last_index, may_skip)
            }
            ArchiveQuery::Snapshot { index, offset } => {
                let checksum = *self.snapshots.get(&index)?;
                let trailer = self.find_last_origin(index)?.1.encode_trailer();
                let (length, trailer_length) =
                    (STATE_LENGTH + trailer.len() as u64, trailer.len() as u32);
                let body = BodySummary { length, checksum, trailer_length };
                let piece =
                    Bytes::from([&[0][..], if offset == 0 { &[][..] } else { &trailer }].concat());
                let content = ChunkContent::Snapshot(SnapshotPart { index, offset, body });
                return Some(Chunk { content, terms: None, pieces: vec![piece] });
            }
        };
        let snapshots = self.snapshots.range(first_index..).map(|(index, _)| *index);
        let contains_entry = |index| self.entries.contains_key(&index);
        if may_skip
            && let Some(index) =
                select_start_snapshot(snapshots, first_index..=last_index, contains_entry)
        {
            return self.read_chunk(ArchiveQuery::Snapshot { index, offset: 0 }, max_entry_count);
        }
        let (_, next) = self.entries.range(first_index..).next()?;
        if next.index > first_index {
            let content = ChunkContent::Gap { next: next.get_position() };
            let terms = (self.find_last_origin(self.get_last_position().index))
                .filter(|(index, _)| *index >= first_index)
                .map(|(_, origin)| origin.terms.select_from(first_index, MAX_TERM_COUNT));
            return Some(Chunk { content, terms, pieces: Vec::new() });
        }
        let indexes = (first_index..=last_index).take(max_entry_count);
        let entries: Vec<_> =
            indexes.map_while(|index| self.entries.get(&index).cloned()).collect();
        let encode_piece = |entries: &[Entry]| {
            let mut piece = Vec::new();
            encode_entries(entries, &mut piece);
            piece.into()
        };
        let content = ChunkContent::Entries { first_index, last_index: entries.last()?.index };
        Some(Chunk {
            content,
            terms: None,
            pieces: entries.chunks(ENTRIES_PER_PIECE).map(encode_piece).collect(),
        })
    }
}

impl World {
    /// Applies `job` to the disk and returns what it read.
    pub fn run_job(&mut self, node: usize, job: &Effect) -> Result<Chunk, Failure> {
        let interval = self.parameters.snapshot_interval;
        match job {
            Effect::ReadChunk { query, .. } => {
                self.recompute_start_snapshots(node);
                let count = self.parameters.options.catch_up_chunk_bytes / ENTRY_BYTES as usize;
                return Ok(self.get_archive(node).read_chunk(*query, count).unwrap_or_default());
            }
            Effect::ArchiveBatch(entries) => {
                self.check_archived(node, entries)?;
                self.get_archive(node).append(entries.clone(), interval);
            }
            Effect::UpdateArchive { update, .. } => self.apply_update(node, update)?,
            other => unreachable!("{other:?} is not a job"),
        }
        Ok(Chunk::default())
    }

    fn recompute_start_snapshots(&mut self, node: usize) {
        for other in self.iterate_others(node) {
            let index = self.get_archive(other).expired_index + 1;
            let archive = self.get_archive(node);
            if archive.skipped_snapshots.contains(&index) && archive.can_rebuild(index) {
                archive.skipped_snapshots.remove(&index);
                archive.compute_snapshot(index);
            }
        }
    }

    fn get_archive(&mut self, node: usize) -> &mut ArchiveModel {
        &mut self.nodes[node].disk.archive
    }

    fn check_archived(&mut self, node: usize, entries: &[Entry]) -> Result<(), Failure> {
        entries.iter().try_for_each(|entry| self.checker.check_entry(node, u64::MAX, entry))
    }

    fn decode_chunk(
        &mut self,
        node: usize,
        encoded: &EncodedEntries,
    ) -> Result<Vec<Entry>, Failure> {
        self.summary.archive_chunk_count += 1;
        let entries: Vec<_> =
            encoded.decode_pieces().flat_map(|entries| entries.expect("a valid piece")).collect();
        self.check_archived(node, &entries).map(|()| entries)
    }

    fn apply_update(&mut self, node: usize, update: &ArchiveUpdate) -> Result<(), Failure> {
        match update {
            ArchiveUpdate::Append(encoded) => {
                let (entries, interval) =
                    (self.decode_chunk(node, encoded)?, self.parameters.snapshot_interval);
                self.get_archive(node).append(entries, interval);
            }
            ArchiveUpdate::FillGap { entries, .. } => {
                let (entries, archive) =
                    (self.decode_chunk(node, entries)?, self.get_archive(node));
                let retained = archive.expired_index + 1..=archive.get_last_position().index;
                let entries = entries.into_iter().filter(|entry| retained.contains(&entry.index));
                for entry in entries {
                    if !archive.snapshots.contains_key(&entry.index) {
                        archive.skipped_snapshots.insert(entry.index);
                    }
                    archive.entries.insert(entry.index, entry);
                }
            }
            ArchiveUpdate::QuarantineEntries(entries) => {
                self.get_archive(node).quarantined_entries.extend_from_slice(entries)
            }
            ArchiveUpdate::Snapshot(part, pieces) if part.offset > 0 => {
                let origin =
                    SnapshotOrigin::decode_trailer(&pieces[0][1..]).expect("a valid trailer");
                self.get_archive(node).origins.insert(part.index, origin);
                self.summary.installed_snapshot_count += 1;
                self.get_archive(node).snapshots.insert(part.index, part.body.checksum);
                let archive = &self.nodes[node].disk.archive;
                if part.index <= archive.get_last_position().index {
                    self.checker.check_snapshots(node, archive, part.index..part.index + 1)?;
                }
            }
            ArchiveUpdate::DiscardSnapshots(index) => {
                self.get_archive(node).discard_snapshots_after(*index)
            }
            ArchiveUpdate::Snapshot(..)
            | ArchiveUpdate::SetLostGaps(_)
            | ArchiveUpdate::Barrier => {}
            ArchiveUpdate::SetLossRecords(records) => {
                self.get_archive(node).loss_records.clone_from(records)
            }
            ArchiveUpdate::SetFirstIndex(index) => {
                let may_remove = self.has_retention_boundary() && *index <= self.max_first_index;
                let archive = self.get_archive(node);
                // The entry at a first index above 1 has no use without the snapshot there.
                let start_index = archive.expired_index + 1 + u64::from(archive.expired_index > 0);
                let mut held = archive.entries.range(start_index..).map(|(held, _)| *held);
                if let Some(held) = held.next().filter(|held| held < index && !may_remove) {
                    let description = format!("node {node} removes entry {held} before {index}");
                    return Err((ViolationKind::RemovedHistory, description));
                }
                archive.set_first_index(*index);
            }
        }
        Ok(())
    }

    /// Returns false if each replica removes entries by itself, as releases before 0.4.0 did.
    fn has_retention_boundary(&self) -> bool {
        self.parameters.options.adopts_peer_expiry || !self.has_local_retention
    }

    /// Tells the replica on `node`, if it is running, what its archive holds.
    pub fn report_coverage(&mut self, node: usize) {
        let coverage = self.get_archive(node).get_coverage();
        let snapshots = Vec::from_iter(self.get_archive(node).snapshots.keys().copied());
        let boundary = if self.has_retention_boundary() { coverage.first_index } else { 1 };
        if let Some(running) = &mut self.nodes[node].running {
            running.consensus.set_retention_boundary(boundary);
            running.consensus.set_snapshots(snapshots);
            running.consensus.set_coverage(coverage);
        }
    }

    /// Applies retention on `node`: its history then starts with the snapshot at `index`.
    pub fn expire_entries(&mut self, node: usize, index: u64) {
        self.summary.removed_prefix_count += 1;
        self.max_first_index = self.max_first_index.max(index);
        self.get_archive(node).set_first_index(index);
        self.report_coverage(node);
    }

    /// Applies retention on `node`, up to a random one of its snapshots.
    pub fn remove_prefix(&mut self, node: usize) {
        let archive = &mut self.nodes[node].disk.archive;
        let candidates =
            archive.snapshots.keys().filter(|index| archive.entries.contains_key(index));
        let Some(&index) = candidates.choose(&mut self.random) else { return };
        // As in the venue, where a day is removed long after every replica has computed its end.
        let holders = self.select_nodes(|node| node.disk.archive.snapshots.contains_key(&index));
        let last_entry = &self.checker.committed.last().expect("a snapshot exists").0;
        if holders.is_quorum_of(last_entry.configuration.get_voters()) {
            self.expire_entries(node, index);
        }
    }

    /// Removes one archived entry other than the last, as the isolation of damage does.
    pub fn drop_archived_entry(&mut self, node: usize) {
        let last_index = self.get_archive(node).get_last_position().index;
        if last_index > 1 {
            let index = self.random.random_range(1..last_index);
            self.get_archive(node).entries.remove(&index);
            self.report_coverage(node);
        }
    }

    /// Requires that the archive of `node` yields the state at its end, and has only gaps that
    /// retention has removed somewhere and of which no target voter holds any entry.
    pub fn check_history(&self, node: usize) -> Result<(), Failure> {
        let archive = &self.nodes[node].disk.archive;
        let coverage = archive.get_coverage();
        let is_expired = |gap: &RangeInclusive<u64>| {
            let can_fill = |voter: &NodeId| {
                let source = &self.nodes[voter.get_index()].disk.archive;
                // After damage, an archive can again store entries that its retention has removed.
                let mut retained = gap.clone().filter(|index| *index > source.expired_index);
                retained.any(|index| source.entries.contains_key(&index))
                    && (!archive.entries.contains_key(gap.end())
                        || source.snapshots.contains_key(gap.end()))
            };
            !self.has_retention_boundary()
                && *gap.end() < self.max_first_index
                && !self.target.iter().any(can_fill)
        };
        if coverage.gaps.iter().all(is_expired)
            && archive.can_rebuild(archive.get_last_position().index)
        {
            return Ok(());
        }
        Err((ViolationKind::IncompleteHistory, format!("node {node} has {coverage:?}")))
    }
}
