//! Applies log entries, all at once or with pauses between commands and inside long ones.

use super::look_ahead::Batch;
use super::{ApplyError, Books, CommandPosition, EntryHeader, Ledger, OutputSink, Step};
use lotus_types::charge_reductions;

/// Where applying continues.
#[derive(Default)]
pub(super) struct LogCursor {
    batch: Batch,
    part_index: usize,
    command_index: usize,
    /// The next [`CommandPosition::offset`] in the entry after `applied_index`.
    offset: u32,
}

/// Why [`Ledger::apply_entries`] returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SliceEnd {
    /// The entry after `applied_index` is not available.
    EndOfInput,
    /// It yielded between two commands.
    BetweenCommands,
    /// It yielded between two steps of a long command.
    InsideCommand,
}

impl Ledger {
    /// Applies the next committed entry.
    pub fn apply_entry(
        &mut self,
        index: u64,
        data: &[u8],
        books: &mut impl Books,
        sink: &mut impl OutputSink,
    ) -> Result<(), ApplyError> {
        self.apply_entry_slice(index, data, books, sink, || false)
    }

    /// Starts or continues the next committed entry, until it ends or `should_yield`.
    pub fn apply_entry_slice(
        &mut self,
        index: u64,
        data: &[u8],
        books: &mut impl Books,
        sink: &mut impl OutputSink,
        should_yield: impl Fn() -> bool,
    ) -> Result<(), ApplyError> {
        assert_eq!(index, self.applied_index + 1, "entries must be applied in log order");
        let get_entry = |next_index| (next_index == index).then_some(data);
        self.apply_entries(get_entry, books, sink, should_yield).map(drop)
    }

    /// Returns whether the entry after `applied_index` is partly applied.
    #[inline]
    pub fn is_paused(&self) -> bool {
        self.log_cursor.as_ref().is_some_and(|cursor| cursor.offset > 0)
    }

    /// Applies the committed entries that `get_entry` returns by index. It takes at least one step,
    /// and asks `should_yield` before each further one.
    pub fn apply_entries<D: AsRef<[u8]>>(
        &mut self,
        mut get_entry: impl FnMut(u64) -> Option<D>,
        books: &mut impl Books,
        sink: &mut impl OutputSink,
        should_yield: impl Fn() -> bool,
    ) -> Result<SliceEnd, ApplyError> {
        let mut cursor = self.log_cursor.take().unwrap_or_default();
        let position = CommandPosition { index: self.applied_index + 1, offset: cursor.offset };
        let mut step = Step { position, timestamp: self.log_time, books, sink };
        let mut has_progress = false;
        let slice_end = 'slice: loop {
            if cursor.part_index == cursor.batch.parts.len() {
                cursor.batch.decode_entries(step.position.index, &mut get_entry);
                (cursor.part_index, cursor.command_index) = (0, 0);
                if cursor.batch.parts.is_empty() {
                    break SliceEnd::EndOfInput;
                }
                self.prefetch_batch(&mut cursor.batch, step.books);
            }
            let part = &mut cursor.batch.parts[cursor.part_index];
            if has_progress && should_yield() {
                break SliceEnd::BetweenCommands;
            } else if part.is_malformed {
                return Err(ApplyError::Malformed(step.position.index));
            }
            self.renumber_if_declared(&mut step)?;
            match part.header.take() {
                Some(EntryHeader::Commands { timestamp }) => {
                    self.log_time = self.log_time.max(timestamp);
                    step.timestamp = self.log_time;
                    if self.has_format_2_rules {
                        self.event_accounts.advance_time(timestamp);
                    }
                }
                Some(EntryHeader::Skip(position)) => self.check_skipped(position)?,
                None => {}
            }
            while self.continuation.is_some() || cursor.command_index < part.end {
                if std::mem::replace(&mut has_progress, true) && should_yield() {
                    break 'slice match self.continuation {
                        Some(_) => SliceEnd::InsideCommand,
                        None => SliceEnd::BetweenCommands,
                    };
                }
                charge_reductions(1);
                if self.continuation.is_some() {
                    self.continue_command(&mut step, &should_yield)?;
                } else {
                    self.apply_command(&cursor.batch.commands[cursor.command_index], &mut step)?;
                    cursor.command_index += 1;
                    step.position.offset += 1;
                }
            }
            cursor.part_index += 1;
            if let Some(length) = part.entry_length {
                charge_reductions(1);
                has_progress = true;
                self.applied_index = step.position.index;
                self.applied_bytes += length as u64;
                step.position = CommandPosition { index: self.applied_index + 1, offset: 0 };
            }
        };
        cursor.offset = step.position.offset;
        self.log_cursor = Some(cursor);
        Ok(slice_end)
    }
}
