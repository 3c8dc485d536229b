//! Applies log entries, all at once or with pauses between commands and inside long ones.

use super::look_ahead::LookAhead;
use super::{
    ApplyError, Books, Command, CommandPosition, EntryHeader, Ledger, OutputSink, RequestCommand,
    Step,
};
use crate::encoding::{Item, Items};
use lotus_types::charge_reductions;
use std::panic::{AssertUnwindSafe, catch_unwind};

/// Where applying continues in the entry after `applied_index`.
#[derive(Clone, Copy, Default)]
pub(super) struct LogCursor {
    /// The length of its header and of the commands that have been started.
    read_length: usize,
    /// The next [`CommandPosition::offset`].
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
        self.log_cursor.offset > 0
    }

    /// Applies the committed entries that `get_entry` returns by index. It takes at least one step,
    /// and asks `should_yield` before each further one. It catches panics, also those of `sink`.
    pub fn apply_entries<'a>(
        &mut self,
        get_entry: impl Fn(u64) -> Option<&'a [u8]>,
        books: &mut impl Books,
        sink: &mut impl OutputSink,
        should_yield: impl Fn() -> bool,
    ) -> Result<SliceEnd, ApplyError> {
        let (index, offset) = (self.applied_index + 1, self.log_cursor.offset);
        let position = CommandPosition { index, offset };
        let mut step = Step { position, timestamp: self.log_time, books, sink };
        catch_unwind(AssertUnwindSafe(|| self.apply_steps(get_entry, &mut step, should_yield)))
            .unwrap_or(Err(ApplyError::LedgerFailed(step.position)))
    }

    #[inline(always)]
    fn apply_steps<'a>(
        &mut self,
        get_entry: impl Fn(u64) -> Option<&'a [u8]>,
        step: &mut Step<'_, impl Books, impl OutputSink>,
        should_yield: impl Fn() -> bool,
    ) -> Result<SliceEnd, ApplyError> {
        let mut cursor = self.log_cursor;
        let mut look_ahead = LookAhead::default();
        let mut has_progress = false;
        let slice_end = 'slice: loop {
            let index = step.position.index;
            let Some(data) = get_entry(index) else { break SliceEnd::EndOfInput };
            if has_progress && should_yield() {
                break SliceEnd::BetweenCommands;
            }
            self.renumber_if_declared(step)?;
            if cursor.read_length == 0 && !data.is_empty() {
                cursor.read_length = self.apply_header(data, step)?;
            }
            let mut commands = &data[cursor.read_length..];
            while self.continuation.is_some() || cursor.read_length < data.len() {
                if std::mem::replace(&mut has_progress, true) && should_yield() {
                    break 'slice match *self.continuation {
                        Some(_) => SliceEnd::InsideCommand,
                        None => SliceEnd::BetweenCommands,
                    };
                }
                charge_reductions(1);
                if self.continuation.is_some() {
                    self.continue_command(step, &should_yield)?;
                    self.withdraw_triggered_quotes(step);
                    self.activate_triggered_stops();
                    continue;
                }
                let offset = (index, cursor.read_length);
                look_ahead.prepare_command(offset, &get_entry, self, step.books);
                self.apply_next_command(&mut commands, step)?;
                cursor.read_length = data.len() - commands.len();
                step.position.offset += 1;
                self.withdraw_triggered_quotes(step);
                self.activate_triggered_stops();
            }
            if !self.pending_skips.is_empty() {
                self.record_unreached_skips(index);
            }
            charge_reductions(1);
            (has_progress, cursor.read_length, self.applied_index) = (true, 0, index);
            self.applied_bytes += data.len() as u64;
            step.sink.handle_entry_end(self, step.books.get_pool());
            step.position = CommandPosition { index: index + 1, offset: 0 };
        };
        cursor.offset = step.position.offset;
        self.log_cursor = cursor;
        Ok(slice_end)
    }

    /// Returns the length of the header of the non-empty entry `data`.
    #[inline]
    fn apply_header(
        &mut self,
        data: &[u8],
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<usize, ApplyError> {
        let (mut items, mut result) = (Items::new(data), Ok(()));
        let decoding_result = items.visit_next(
            #[inline(always)]
            |header| match header {
                EntryHeader::Commands { timestamp } => {
                    self.advance_log_time(timestamp);
                    if self.rules_version >= 2 {
                        self.event_accounts.advance_time(timestamp);
                    }
                }
                EntryHeader::Skip(position) => result = self.check_skipped(position),
                EntryHeader::Untimed => {}
            },
        );
        decoding_result.or(Err(ApplyError::Malformed(step.position.index)))?;
        step.timestamp = self.log_time;
        result.map(|()| data.len() - items.get_remaining_length())
    }

    #[inline(always)]
    fn apply_next_command(
        &mut self,
        commands: &mut &[u8],
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        let start = *commands;
        let Some((mut request, tail)) = RequestCommand::take_fixed_fields(commands) else {
            return self.apply_other_command(start, step).map(|rest| *commands = rest);
        };
        let Some(tail) = tail else { return self.apply_request(&request, step) };
        tail.complete_command(&mut request, &mut self.sessions.labels.spare_label)
            .ok_or(ApplyError::Malformed(step.position.index))?;
        let result = self.apply_request(&request, step);
        if request.label.is_some() {
            self.sessions.labels.spare_label = request.label;
        }
        result
    }

    /// Applies the first of `commands`, which is no request record, and returns the others.
    #[inline(never)]
    fn apply_other_command<'a>(
        &mut self,
        mut commands: &'a [u8],
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<&'a [u8], ApplyError> {
        let start = commands;
        let command = Command::take_from(&mut commands)
            .or(Err(ApplyError::Malformed(step.position.index)))?;
        if self.has_cancel_jobs() && self.complete_jobs_before(&command, step) {
            // It is read again after those jobs.
            return Ok(start);
        }
        self.apply_command(&command, step)?;
        Ok(commands)
    }
}
