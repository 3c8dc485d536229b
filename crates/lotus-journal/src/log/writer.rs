//! The state machine that turns records into writes and background tasks. It performs no I/O.
//!
//! Invariants:
//! - The durable position advances only over a contiguous prefix of completed writes.
//! - No write touches a block that holds synced data.
//! - A segment is recycled only when a *synced* frame states a replay position beyond it.
//! - Each group's entries are consecutive from its last checkpoint.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use super::boot_marker::remove_markers;
use super::checkpoints::CheckpointSchedule;
use super::end_marker::EndMarker;
use super::manifest::Manifest;
use super::record_header::{AppendIndexes, RecordHeader};
use super::segments::{INITIAL_SEGMENT_COUNT, PrepareTask, Segment, SegmentFactory, SyncTask};
use crate::device::{AlignedBuffer, LogWrite};
use crate::format::{
    FRAME_ALIGNMENT, FrameHeader, RecordKind, SECTOR_SIZE, compute_framed_length,
    compute_payload_capacity, encode_record_header,
};
use crate::open_file::OpenFile;
use crate::{Durability, Error, GroupId, Result, StoreOptions, Ticket};

/// After a stall, the backlog drains at this size per write latency.
const MAX_WRITE_SIZE: usize = 1 << 20;
/// Capacity that the queue of unwritten records starts with and shrinks back to.
const QUEUE_CAPACITY: usize = 2 << 20;

struct UsedSegment {
    segment: Segment,
    /// Stream position after the segment's last frame.
    end_position: u64,
}

/// A prefix of the stream, and the replay position that its last frame states.
#[derive(Clone, Copy, Default)]
struct Prefix {
    end_position: u64,
    replay_position: u64,
}

pub(crate) struct LogWriter {
    options: StoreOptions,
    factory: SegmentFactory,
    end_marker: EndMarker,
    /// The synced position that the end marker states, or that a task is writing to it.
    marked_position: u64,
    schedule: CheckpointSchedule,
    pub append_indexes: AppendIndexes,

    /// Encoded records. Those before `queue_offset` have been submitted.
    queue: Vec<u8>,
    queue_offset: usize,
    /// How many unsubmitted bytes are not checkpoints.
    queued_append_bytes: usize,
    /// By how many bytes compression has shortened those.
    saved_append_bytes: usize,
    free_buffers: Vec<AlignedBuffer>,

    /// Oldest first; the last one is being written, at `write_offset`.
    used_segments: VecDeque<UsedSegment>,
    write_offset: u64,
    spare_segments: VecDeque<Segment>,
    next_generation: u64,
    is_preparing: bool,

    submitted_position: u64,
    /// The writes after `completed`, in order, and whether each has completed.
    writes: VecDeque<(Prefix, bool)>,
    completed: Prefix,
    synced: Prefix,
    /// With `Durability::Written`: what no sync task covers yet, and what the running one covers.
    unsynced_ranges: Vec<(Arc<OpenFile>, Range<u64>)>,
    syncing: Option<Prefix>,
    has_sync_failed: Arc<Mutex<bool>>,
}

impl LogWriter {
    pub fn new(
        factory: SegmentFactory,
        end_marker: EndMarker,
        segments: Vec<Segment>,
        manifest: &Manifest,
    ) -> Self {
        let options = factory.options;
        let segment_size = options.segment_size as usize;
        let write_depth =
            if options.durability == Durability::Synced { options.write_depth } else { 1 };
        let new_buffer =
            |_| AlignedBuffer::new(MAX_WRITE_SIZE.min(segment_size), options.block_size);
        // Filled with a non-zero byte, so that its pages are faulted in now.
        let mut queue = vec![1; QUEUE_CAPACITY.min(segment_size)];
        queue.clear();
        Self {
            options,
            factory,
            end_marker,
            marked_position: 0,
            schedule: CheckpointSchedule::new(options.segment_size * 3 / 2),
            append_indexes: AppendIndexes::new(manifest),
            queue,
            queue_offset: 0,
            queued_append_bytes: 0,
            saved_append_bytes: 0,
            free_buffers: (0..write_depth).map(new_buffer).collect(),
            used_segments: VecDeque::with_capacity(segments.len()),
            write_offset: options.segment_size,
            next_generation: segments.last().expect("a log has segments").generation + 1,
            spare_segments: segments.into(),
            is_preparing: false,
            submitted_position: 0,
            writes: VecDeque::with_capacity(write_depth),
            completed: Prefix::default(),
            synced: Prefix::default(),
            unsynced_ranges: Vec::new(),
            syncing: None,
            has_sync_failed: Arc::default(),
        }
    }

    pub fn get_last_ticket(&self) -> Ticket {
        Ticket(self.submitted_position + self.get_queued_length() as u64)
    }

    pub fn get_durable_ticket(&self) -> Ticket {
        Ticket(self.completed.end_position)
    }

    pub fn is_checkpoint_due(&self, group: GroupId) -> bool {
        self.schedule.is_due(group)
    }

    /// Returns whether the log has grown to half of `max_log_size` while a checkpoint is due. Only
    /// further appends make the other groups due, so without one a pause would never end.
    pub fn is_awaiting_checkpoints(&self) -> bool {
        let segment_count = self.used_segments.len();
        segment_count > INITIAL_SEGMENT_COUNT
            && segment_count as u64 * self.options.segment_size > self.options.max_log_size / 2
            && self.schedule.has_due_group()
    }

    fn get_queued_length(&self) -> usize {
        self.queue.len() - self.queue_offset
    }

    /// Panics on invalid arguments before it changes anything, so the caller's crash is contained.
    pub fn add_record(
        &mut self,
        header: &RecordHeader,
        mirror_index: Option<usize>,
        encode_entries: impl FnOnce(&mut Vec<u8>),
    ) {
        self.append_indexes.add_record(header);
        let (group, start_position) = (header.group, self.get_last_ticket().0);
        let is_first = self.schedule.add_record(group, start_position, mirror_index);
        let kind = match header.checkpoint_base {
            Some(base) => RecordKind::CompressedCheckpoint(base),
            None if is_first => RecordKind::CompressedFirstAppend,
            None => RecordKind::CompressedAppend,
        };
        encode_record_header(group, kind, header.hard_state, header.entry_count, &mut self.queue);
        encode_entries(&mut self.queue);
        let end_position = self.get_last_ticket().0;
        match header.checkpoint_base {
            Some(_) => self.schedule.add_checkpoint(group, start_position..end_position),
            None => {
                let length = (end_position - start_position) as usize;
                self.queued_append_bytes += length;
                self.saved_append_bytes += header.data_length.saturating_sub(length);
            }
        }
    }

    /// Returns whether [`start_write`](Self::start_write) would return a write.
    pub fn can_start_write(&self) -> bool {
        self.get_queued_length() > 0 && !self.free_buffers.is_empty() && self.has_space()
    }

    fn has_space(&self) -> bool {
        self.write_offset < self.options.segment_size || !self.spare_segments.is_empty()
    }

    /// Returns one write of as much of the queue as fits, and calls `notify_due` for each group
    /// whose checkpoint has become due.
    pub fn start_write(&mut self, notify_due: impl FnMut(GroupId)) -> Option<LogWrite> {
        if !self.can_start_write() {
            return None;
        }
        let StoreOptions { segment_size, block_size, durability, .. } = self.options;
        if self.write_offset == segment_size {
            let segment = self.spare_segments.pop_front()?;
            self.used_segments.push_back(UsedSegment { segment, end_position: 0 });
            self.write_offset = block_size as u64;
        }
        let mut buffer = self.free_buffers.pop()?;
        let offset = self.write_offset;
        let block_offset = offset as usize % block_size;
        let capacity = (buffer.get_capacity() - block_offset).min((segment_size - offset) as usize);
        // A parity frame normally takes the place of padding, which a block of one sector lacks.
        let has_parity = durability == Durability::Synced && block_size > SECTOR_SIZE;
        let parity_length = if has_parity { SECTOR_SIZE } else { 0 };
        let payload_length = self
            .get_queued_length()
            .min(compute_payload_capacity(offset, capacity - parity_length));
        // Unsynced blocks may be shared, so `Written` does not pad each write to a block.
        let alignment = if durability == Durability::Synced { block_size } else { FRAME_ALIGNMENT };
        let get_write_length = |length: usize| {
            (compute_framed_length(offset, length) + parity_length).next_multiple_of(alignment)
        };
        let write_length = get_write_length(payload_length);

        let header = FrameHeader {
            position: self.submitted_position,
            synced_position: self.synced.end_position,
            replay_position: self.schedule.get_replay_position(),
        };
        let active = self.used_segments.back_mut().expect("a segment is active");
        // The file system would first read a block that is not cached and only partly overwritten.
        let starts_block = block_offset == 0 || block_offset + write_length > block_size;
        let padding_unit = if starts_block { block_size } else { SECTOR_SIZE };
        let end_offset = (offset + write_length as u64).next_multiple_of(padding_unit as u64);
        let output = buffer.resize((end_offset - offset) as usize);
        let payload = &self.queue[self.queue_offset..][..payload_length];
        active.segment.codec.encode_sectors(output, offset, header, payload);
        if has_parity {
            active.segment.codec.encode_parity(output, offset, header.position, payload);
        }

        self.write_offset += write_length as u64;
        self.submitted_position += payload_length as u64;
        let end_position = self.submitted_position;
        active.end_position = end_position;
        let file = active.segment.file.clone();
        self.writes
            .push_back((Prefix { end_position, replay_position: header.replay_position }, false));
        self.consume_queue(payload_length);
        self.factory.directory.pacing.add_live_write(payload_length);

        let append_bytes = self.queued_append_bytes.min(payload_length);
        if append_bytes > 0 {
            self.queued_append_bytes -= append_bytes;
            let length =
                get_write_length(append_bytes + std::mem::take(&mut self.saved_append_bytes));
            self.schedule.add_used_bytes(length as u64, notify_due);
        }
        if durability == Durability::Written {
            match self.unsynced_ranges.last_mut() {
                Some((last, range)) if Arc::ptr_eq(last, &file) => range.end = self.write_offset,
                _ => self.unsynced_ranges.push((file.clone(), offset..self.write_offset)),
            }
        }
        Some(LogWrite {
            file,
            offset,
            buffer,
            end_position,
            durability,
            start_time: Default::default(),
        })
    }

    fn consume_queue(&mut self, length: usize) {
        self.queue_offset += length;
        // At most one byte is moved for each byte consumed.
        if self.queue_offset >= self.get_queued_length() {
            self.queue.drain(..self.queue_offset);
            self.queue_offset = 0;
            if self.queue.is_empty() && self.queue.capacity() > 8 * QUEUE_CAPACITY {
                self.queue.shrink_to(QUEUE_CAPACITY);
            }
        }
    }

    /// Accepts a successful write, in any order.
    pub fn complete_write(&mut self, write: LogWrite) {
        let mut writes = self.writes.iter_mut();
        let slot = writes.find(|(prefix, _)| prefix.end_position == write.end_position);
        slot.expect("the write is in flight").1 = true;
        self.free_buffers.push(write.buffer);
        while let Some((prefix, _)) = self.writes.pop_front_if(|(_, is_complete)| *is_complete) {
            self.completed = prefix;
        }
        if self.options.durability == Durability::Synced {
            self.set_synced(self.completed);
        }
    }

    fn set_synced(&mut self, synced: Prefix) {
        self.synced = synced;
        self.schedule.set_synced_position(synced.end_position);
    }

    /// With `Durability::Written`, returns a task once an eighth of a segment is unsynced.
    pub fn start_sync(&mut self) -> Option<SyncTask> {
        let length: u64 =
            self.unsynced_ranges.iter().map(|(_, range)| range.end - range.start).sum();
        if length < self.options.segment_size / 8
            || self.syncing.is_some()
            || !self.writes.is_empty()
        {
            return None;
        }
        self.write_offset = self.write_offset.next_multiple_of(self.options.block_size as u64);
        self.syncing = Some(self.completed);
        let ranges = self.unsynced_ranges.drain(..).collect();
        Some(SyncTask { ranges, has_failed: self.has_sync_failed.clone() })
    }

    pub fn complete_sync(&mut self) {
        let synced = self.syncing.take().expect("a sync task is running");
        self.set_synced(synced);
    }

    pub fn is_end_marker_outdated(&self) -> bool {
        self.marked_position < self.synced.end_position
    }

    /// Returns a task that records the synced position in the end marker.
    pub fn start_marker_update(&mut self) -> impl FnOnce() -> Result<()> + Send + use<> {
        let (end_marker, position) = (self.end_marker.clone(), self.synced.end_position);
        self.marked_position = position;
        move || end_marker.record_synced_position(position)
    }

    /// Syncs every completed write and records that on disk. Unlike the other methods it blocks.
    pub fn close(&self) -> Result<()> {
        if self.options.durability == Durability::Written {
            let files = self.used_segments.iter().map(|used| used.segment.file.clone());
            let ranges = files.map(|file| (file, 0..self.options.segment_size)).collect();
            SyncTask { ranges, has_failed: self.has_sync_failed.clone() }.run()?;
        }
        self.end_marker.record_synced_position(self.completed.end_position)?;
        remove_markers(&self.factory.directory)
    }

    /// Returns a task that recycles the obsolete segments or, if there is neither one of those nor
    /// a spare, allocates a segment while the active one is being filled.
    pub fn start_preparation(&mut self) -> Result<Option<PrepareTask>> {
        if self.is_preparing {
            return Ok(None);
        }
        let mut obsolete_segments = Vec::new();
        while self.used_segments.len() > 1
            && let Some(used) = self
                .used_segments
                .pop_front_if(|used| used.end_position <= self.synced.replay_position)
        {
            obsolete_segments.push(used.segment);
        }
        if obsolete_segments.is_empty() {
            let StoreOptions { segment_size, max_log_size, .. } = self.options;
            if !self.spare_segments.is_empty() {
                return Ok(None);
            } else if (self.used_segments.len() as u64 + 1) * segment_size > max_log_size {
                // Without space no further checkpoint can be written, so waiting would not help.
                let is_stuck =
                    !self.has_space() && self.writes.is_empty() && self.syncing.is_none();
                return if is_stuck { Err(Error::LogFull { max_log_size }) } else { Ok(None) };
            }
        }
        self.is_preparing = true;
        let (factory, first_generation) = (self.factory.clone(), self.next_generation);
        let end_marker = self.end_marker.clone();
        Ok(Some(PrepareTask { factory, end_marker, first_generation, obsolete_segments }))
    }

    pub fn complete_preparation(&mut self, segments: Vec<Segment>) {
        self.is_preparing = false;
        self.next_generation += segments.len() as u64;
        self.spare_segments.extend(segments);
    }
}
