//! Reads numbered streams from the chunks. Each query returns a prefix of its answer. If that is
//! empty, the caller replays the log.

use super::queries::MAX_RESULT_COUNT;
use super::{History, HistoryError};
use crate::recording::{Chunk, Key, RecordedReport, select_consecutive, skip_chunks};
use lotus_ledger::{ItchChannel, ItchFollower, Ledger};
use lotus_types::{DropCopy, FeedMessage, FirmId};
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};

/// Each cursor holds the ITCH identifiers of a day. Overflow drops the least recently used.
const MAX_ITCH_CURSOR_COUNT: usize = 4;
/// Advancing a cursor by more messages takes about as long as a replay from a snapshot.
const MAX_ITCH_DISTANCE: u64 = 1 << 22;
/// A query returns what it has found after this many chunks, so that other jobs get their turn.
pub(super) const MAX_STEP_CHUNK_COUNT: usize = 64;

/// Converts the damage of a chunk, or a failed read of it, into `None`, because the log can answer instead.
pub(super) fn ignore_damage<T>(
    result: lotus_journal::Result<T>,
) -> Result<Option<T>, HistoryError> {
    match result {
        Err(error) if error.is_damage() || matches!(error, lotus_journal::Error::Io { .. }) => {
            Ok(None)
        }
        result => Ok(Some(result?)),
    }
}

struct ItchCursor {
    follower: ItchFollower,
    /// The follower has passed the barriers up to this entry.
    entry_index: u64,
}

/// Where the recent ITCH queries of a replica have ended.
#[derive(Clone, Default)]
pub(crate) struct ItchCursors(Arc<Mutex<VecDeque<ItchCursor>>>);

impl ItchCursors {
    fn take_nearest(&self, position: u64) -> Option<ItchCursor> {
        let mut cursors = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let distances = cursors.iter().enumerate().filter_map(|(index, cursor)| {
            Some((position.checked_sub(cursor.follower.get_next_position())?, index))
        });
        let (_, index) = distances.min().filter(|(distance, _)| *distance <= MAX_ITCH_DISTANCE)?;
        cursors.remove(index)
    }

    fn insert_cursor(&self, cursor: ItchCursor) {
        let mut cursors = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        cursors.truncate(MAX_ITCH_CURSOR_COUNT - 1);
        cursors.push_front(cursor);
    }

    /// Lets a later query continue after `ledger`, which must be between two entries.
    pub(super) fn insert_ledger(&self, ledger: Ledger) {
        let entry_index = ledger.applied_index;
        self.insert_cursor(ItchCursor { follower: ItchFollower::new(ledger), entry_index });
    }
}

impl History {
    pub(super) fn list_chunks(&self) -> Vec<Chunk<'_>> {
        self.chunks.list_chunks(&self.log.archive)
    }

    /// Returns the chunk that has the entry after `index`, and those that follow without a gap.
    pub(super) fn list_chunks_after(&self, index: u64) -> Vec<Chunk<'_>> {
        let chunks = self.list_chunks();
        let chunks = &chunks[chunks.partition_point(|chunk| chunk.span.end.entry_index <= index)..];
        let has_entry = chunks.first().is_some_and(|first| first.span.start.entry_index <= index);
        if has_entry { select_consecutive(chunks).to_vec() } else { Vec::new() }
    }

    pub(super) fn read_feed_messages(
        &self,
        numbers: Range<u64>,
    ) -> Result<Vec<FeedMessage>, HistoryError> {
        let (chunks, mut messages) = (self.list_chunks(), Vec::new());
        let is_earlier = |chunk: &Chunk| chunk.span.end.counts.feed_number < numbers.start;
        for chunk in &chunks[chunks.partition_point(is_earlier)..] {
            let after_number = numbers.start.saturating_sub(1) + messages.len() as u64;
            let visit = |message: FeedMessage| {
                let is_next = message.number == numbers.start + messages.len() as u64
                    && message.number < numbers.end;
                messages.extend(is_next.then_some(message));
                is_next
            };
            if ignore_damage(chunk.read(|reader| reader.visit_messages(after_number, visit)))?
                != Some(true)
            {
                break;
            }
        }
        Ok(messages)
    }

    pub(super) fn read_itch_messages(
        &self,
        channel: ItchChannel,
        positions: Range<u64>,
    ) -> Result<Vec<lotus_itch::Message>, HistoryError> {
        let Some(mut cursor) = self.itch_cursors.take_nearest(positions.start) else {
            return Ok(Vec::new());
        };
        let ItchCursor { follower, entry_index } = &mut cursor;
        follower.start_recording(channel, positions.clone());
        for chunk in self.list_chunks_after(*entry_index) {
            let is_passed = chunk.read(|reader| {
                let barriers = reader.list_itch_barriers()?;
                let barrier = barriers.iter().find(|it| it.last_entry_index > *entry_index);
                let is_complete = reader.visit_messages(follower.get_feed_number(), |message| {
                    let is_next = barrier.is_none_or(|it| message.number <= it.feed_number)
                        && follower.get_next_position() < positions.end;
                    is_next.then(|| follower.handle_message(message)).is_some()
                })?;
                Ok(is_complete && barrier.is_none())
            });
            if ignore_damage(is_passed)? != Some(true) {
                break;
            }
            *entry_index = chunk.span.end.entry_index;
        }
        let messages = follower.take_messages();
        if !messages.is_empty() {
            self.itch_cursors.insert_cursor(cursor);
        }
        Ok(messages)
    }

    pub(super) fn read_drop_copies(
        &self,
        firm: FirmId,
        numbers: Range<u64>,
    ) -> Result<Vec<DropCopy>, HistoryError> {
        let (chunks, key, mut copies) = (self.list_chunks(), Key::from_firm(firm), Vec::new());
        let get_number =
            |report: &RecordedReport| (report.firm == firm).then_some(report.copy_number);
        let end = numbers.end.min(numbers.start.saturating_add(MAX_RESULT_COUNT as u64));
        let chunks = skip_chunks(&chunks, key, numbers.start.saturating_sub(1), get_number);
        let mut used_count = 0;
        for chunk in ignore_damage(chunks)?.unwrap_or_default() {
            let visit = |recorded: RecordedReport| {
                let next_number = numbers.start + copies.len() as u64;
                match get_number(&recorded) {
                    Some(number) if number == next_number => copies.push(recorded.into_drop_copy()),
                    other => return other.is_none_or(|number| number < next_number),
                }
                next_number + 1 < end
            };
            let is_open = chunk.read(|reader| {
                let indexes = reader.find_blocks(&[key])?;
                reader.visit_reports(&indexes, visit)
            });
            used_count += usize::from(!copies.is_empty());
            if ignore_damage(is_open)? != Some(true) || used_count >= MAX_STEP_CHUNK_COUNT {
                break;
            }
        }
        Ok(copies)
    }
}

impl RecordedReport {
    fn into_drop_copy(self) -> DropCopy {
        let names = self.labeled.labels.and_then(|labels| labels.get_names().into_boxed());
        DropCopy {
            number: self.copy_number,
            session: self.session,
            report: self.labeled.report,
            names,
        }
    }
}
