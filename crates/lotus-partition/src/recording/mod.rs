//! A replica's reports and feed messages, stored in indexed *chunks* so that a read of old output
//! costs in proportion to its answer (`journal/recorded-history.md`).
//!
//! Invariant: a chunk holds exactly what a replay of its entries outputs. The log stays the only
//! truth, so chunks are never synced, and a missing or damaged one is recomputed. A generation or a
//! skip record can change earlier output, so each changes the *stamp* that every chunk must have.

mod batch;
mod block;
mod chunk_file;
mod key;
mod reader;
mod rebuild;
mod recorder;
mod store;
#[cfg(test)]
mod tests;

pub(crate) use batch::OutputBatch;
pub(crate) use block::RecordedReport;
pub(crate) use key::{Key, get_order_ids, is_trade_report};
pub(crate) use reader::{Chunk, ChunkSet, select_consecutive, skip_chunks};
pub(crate) use rebuild::RebuildRecording;
pub(crate) use recorder::Recorder;

use crate::Partition;
use crate::history::{History, HistoryError, ItchCursors};
use crate::state::PartitionState;
use crc_fast::CrcAlgorithm;
use lotus_journal::Archive;
use lotus_ledger::Ledger;
use lotus_runtime::{Job, JobQueue, Outcome, Time};
use recorder::MemoryChunk;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use store::{ChunkList, ChunkStore};

/// Changes with the encoding of blocks, keys or files, and of the types in them.
const FORMAT_VERSION: u16 = 2;
/// Further complete chunks are dropped while the disk is slow, and are recomputed later.
const MAX_UNWRITTEN_COUNT: usize = 8;
/// The delay of the first search for gaps after a rebuild, which lets the replica catch up.
const FIRST_SEARCH_DELAY: Duration = Duration::from_secs(1);
/// The interval of the searches for gaps and damaged chunks.
const SEARCH_INTERVAL: Duration = Duration::from_secs(5);

fn compute_stamp(archive: &Archive, ledger: &Ledger) -> u64 {
    let versions = (FORMAT_VERSION, archive.get_cluster_id().0);
    let bytes = postcard::to_extend(&versions, ledger.get_amendments().encode());
    crc_fast::checksum(CrcAlgorithm::Crc64Nvme, &bytes.expect("integers serialize"))
}

/// Changes with the stamp of a ledger.
fn count_amendments(ledger: &Ledger) -> (u64, usize) {
    (ledger.generations.get_current_number(), ledger.get_skipped().len())
}

/// The recording of one live state.
pub(crate) struct Recording {
    pub recorder: Box<Recorder>,
    store: ChunkStore,
    amendment_count: (u64, usize),
    chunks: ChunkSet,
    /// The index up to which the files of earlier states are used, until they have been listed.
    unlisted_index: Option<u64>,
    /// Chunks that are written, but not in `chunks` yet.
    recomputed_chunks: ChunkList,
    /// The job that changes the list of files, and the number of unwritten chunks that it takes.
    update_job: Option<(Job<Result<ChunkList, HistoryError>>, usize)>,
    gap_job: Option<Job<Result<Option<ChunkList>, HistoryError>>>,
    is_update_due: bool,
    /// Whether the next search needs the whole log, which is costly to capture.
    may_have_gap: bool,
    next_search_time: Time,
    itch_cursors: ItchCursors,
}

impl Recording {
    /// Continues the recording of the rebuild that has computed `ledger`, unless nothing is recorded.
    pub fn new(rebuilt: RebuildRecording, ledger: &Ledger, partition: &Partition) -> Option<Self> {
        let (recorder, unwritten) = (rebuilt.recorder?, rebuilt.chunks);
        let start_index =
            unwritten.first().map_or(recorder.get_start_index(), |it| it.span.start.entry_index);
        let (archive, max_chunk_length) =
            (partition.group.get_archive(), partition.options.chunk_length);
        Some(Self {
            recorder,
            store: ChunkStore { stamp: compute_stamp(&archive, ledger), archive, max_chunk_length },
            amendment_count: count_amendments(ledger),
            chunks: ChunkSet { unwritten, ..ChunkSet::default() },
            unlisted_index: Some(start_index),
            recomputed_chunks: Vec::new(),
            update_job: None,
            gap_job: None,
            is_update_due: true,
            may_have_gap: true,
            next_search_time: partition.system.get_time() + FIRST_SEARCH_DELAY,
            itch_cursors: ItchCursors::default(),
        })
    }

    /// Returns what a background job should free.
    pub fn into_memory(self) -> impl Send {
        (self.recorder, self.chunks, self.itch_cursors)
    }

    /// Returns whether the chunks with this stamp are those of the group's history.
    fn is_current(&self, ledger: &Ledger, partition: &Partition) -> bool {
        self.amendment_count == count_amendments(ledger) && !partition.is_generation_due(ledger)
    }

    /// Lets the queries of `history`, which must end with `ledger`, read the chunks.
    pub fn share_chunks(&self, history: &mut History, ledger: &Ledger, partition: &Partition) {
        if self.is_current(ledger, partition) {
            history.chunks = self.chunks.clone();
            history.chunks.unwritten.push(Arc::new(self.recorder.copy_chunk()));
            history.itch_cursors = self.itch_cursors.clone();
        }
    }

    /// Must follow each slice that `ledger` applies. A chunk also ends after the last snapshot, at
    /// `snapshot_index`, because a rebuild can record only what follows that.
    #[inline]
    pub fn finish_slice(&mut self, ledger: &Ledger, snapshot_index: u64) {
        if let Some(chunk) = self.recorder.finish_slice(ledger) {
            self.add_chunk(chunk);
        } else if self.recorder.get_start_index() < snapshot_index && !ledger.is_paused() {
            let chunk = self.recorder.finish_chunk(ledger);
            self.add_chunk(chunk);
        }
    }

    #[cold]
    fn add_chunk(&mut self, chunk: MemoryChunk) {
        if self.chunks.unwritten.len() < MAX_UNWRITTEN_COUNT {
            self.chunks.unwritten.push(Arc::new(chunk));
            self.is_update_due = true;
        }
    }

    /// Takes the results of the jobs, and starts the next update.
    #[inline]
    pub fn poll(&mut self, ledger: &Ledger, partition: &Partition) -> Outcome {
        match self.is_update_due || self.update_job.is_some() || self.gap_job.is_some() {
            true => self.poll_jobs(ledger, partition),
            false => Ok(()),
        }
    }

    #[inline(never)]
    fn poll_jobs(&mut self, ledger: &Ledger, partition: &Partition) -> Outcome {
        if let Some(result) = self.gap_job.as_ref().and_then(Job::try_take) {
            (self.gap_job, self.may_have_gap) = (None, false);
            // A panic only leaves the gap.
            if let Some(Some(chunks)) = partition.unwrap_history_result(result.or(Ok(Ok(None))))? {
                (self.recomputed_chunks, self.is_update_due) = (chunks, true);
                (self.next_search_time, self.may_have_gap) = (Time::ZERO, true);
            }
        }
        if let Some((job, taken_count)) = &self.update_job {
            let Some(result) = job.try_take() else { return Ok(()) };
            let stored = match result {
                Ok(result) => Arc::new(result.map_err(|error| partition.stop_node(&error))?),
                // A panic only drops the unwritten chunks.
                Err(_) => self.chunks.stored.clone(),
            };
            let old_chunks = (
                std::mem::replace(&mut self.chunks.stored, stored),
                Vec::from_iter(self.chunks.unwritten.drain(..taken_count)),
            );
            let waker = lotus_runtime::Waker::noop();
            drop(partition.system.spawn_job(JobQueue::Record, waker, move || drop(old_chunks)));
            self.update_job = None;
        }
        if self.is_update_due && self.is_current(ledger, partition) {
            self.start_update(partition);
        }
        Ok(())
    }

    fn start_update(&mut self, partition: &Partition) {
        let (store, ChunkSet { stored, unwritten }) = (self.store.clone(), self.chunks.clone());
        let (unlisted_index, taken_count) = (self.unlisted_index.take(), unwritten.len());
        let recomputed_chunks = std::mem::take(&mut self.recomputed_chunks);
        let update = move || {
            let mut chunks = match unlisted_index {
                Some(index) => store.load_chunks(index)?,
                None => stored.iter().cloned().chain(recomputed_chunks).collect(),
            };
            store.update_chunks(&mut chunks, &unwritten)?;
            Ok(chunks)
        };
        let job =
            partition.system.spawn_job(JobQueue::Record, partition.applier.get_waker(), update);
        (self.update_job, self.is_update_due) = (Some((job, taken_count)), false);
    }
}

impl PartitionState {
    /// Removes the chunks that have expired or whose space is needed, and recomputes missing ones.
    fn maintain_recording(&mut self, partition: &Partition) -> Option<()> {
        let (recording, now) = (self.recording.as_mut()?, partition.system.get_time());
        if let Some(oldest) = recording.chunks.stored.first()
            && (!partition.group.has_spare_space(store::MIN_RESERVE_FACTOR)
                || oldest.span.start.entry_index < self.ledger.retention_boundary)
        {
            recording.is_update_due = true;
        }
        let is_idle = recording.gap_job.is_none()
            && recording.recomputed_chunks.is_empty()
            && recording.update_job.is_none()
            && recording.unlisted_index.is_none();
        if recording.is_update_due {
            partition.applier.wake();
        }
        if !is_idle
            || now < recording.next_search_time
            || !recording.is_current(&self.ledger, partition)
        {
            return None;
        }
        let (store, stored) = (recording.store.clone(), recording.chunks.stored.clone());
        let end_index = (recording.chunks.unwritten.first())
            .map_or(recording.recorder.get_start_index(), |chunk| chunk.span.start.entry_index);
        let (may_have_gap, archived_index) =
            (recording.may_have_gap, partition.group.get_archived_index());
        let max_index = if may_have_gap { u64::MAX } else { archived_index };
        let history = self.capture_log(partition, self.ledger.applied_index.min(max_index))?;
        let fill_gap = move || {
            // The update that follows removes it, which leaves a gap.
            match stored.iter().any(|chunk| chunk.is_damaged.load(Ordering::Relaxed)) {
                true => Ok(Some(Vec::new())),
                false if may_have_gap => store.fill_gap(&stored, end_index, &history),
                false => Ok(store.find_gap(&stored, end_index, &history).map(|_| Vec::new())),
            }
        };
        let (recording, waker) = (self.recording.as_mut()?, partition.applier.get_waker());
        recording.gap_job = Some(partition.system.spawn_job(JobQueue::Recompute, waker, fill_gap));
        recording.next_search_time = now + SEARCH_INTERVAL;
        Some(())
    }
}

impl Partition {
    /// Must be called a few times per second.
    pub(crate) fn maintain_recording(&self) {
        let _ = self.applier.call(|applier, _| applier.get_state_mut()?.maintain_recording(self));
    }
}
