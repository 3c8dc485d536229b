//! Applies a log entry, all at once or with pauses inside its long commands.

use super::look_ahead::decode_batch;
use super::{ApplyError, Books, CommandPosition, EntryHeader, Ledger, OutputSink, Step};
use crate::encoding::decode_sequence;

/// Where a partly applied entry continues.
#[derive(Clone, Copy)]
pub(super) struct EntryCursor {
    position: CommandPosition,
    remaining_length: usize,
    /// The next of the commands that are already decoded.
    batch_index: usize,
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
        self.apply_entry_slice(index, data, books, sink, u32::MAX).map(drop)
    }

    /// Returns whether the entry after `applied_index` is partly applied.
    #[inline]
    pub fn is_paused(&self) -> bool {
        self.entry_cursor.is_some()
    }

    /// Starts or continues the next committed entry, and returns the cost, counted in commands.
    /// It pauses only in a continuation, once the cost has reached `max_cost`.
    pub fn apply_entry_slice(
        &mut self,
        index: u64,
        data: &[u8],
        books: &mut impl Books,
        sink: &mut impl OutputSink,
        max_cost: u32,
    ) -> Result<u32, ApplyError> {
        assert_eq!(index, self.applied_index + 1, "entries must be applied in log order");
        let (mut cost, first_feed_number) = (0, self.feed_number);
        if !data.is_empty() {
            let malformed = |_| ApplyError::Malformed(index);
            match decode_sequence(data).map_err(malformed)? {
                (EntryHeader::Skip(position), _) => self.check_skipped(position)?,
                (EntryHeader::Commands { timestamp }, mut commands) => {
                    let timestamp = timestamp.max(self.log_time);
                    self.log_time = timestamp;
                    let position = CommandPosition { index, offset: 0 };
                    let mut step = Step { position, timestamp, books, sink };
                    let mut batch = std::mem::take(&mut self.decoded_commands);
                    let mut batch_index = batch.len();
                    if let Some(cursor) = self.entry_cursor.take() {
                        (step.position, batch_index) = (cursor.position, cursor.batch_index);
                        commands.set_remaining_length(cursor.remaining_length);
                    }
                    loop {
                        if self.continuation.is_some() {
                            self.continue_command(&mut step, &mut cost, max_cost)?;
                            if self.continuation.is_some() {
                                let remaining_length = commands.get_remaining_length();
                                self.entry_cursor = Some(EntryCursor {
                                    position: step.position,
                                    remaining_length,
                                    batch_index,
                                });
                                self.decoded_commands = batch;
                                return Ok(cost);
                            }
                        }
                        if batch_index == batch.len() {
                            decode_batch(&mut commands, &mut batch).map_err(malformed)?;
                            self.prefetch_batch(&batch, step.books);
                            batch_index = 0;
                        }
                        let Some(command) = batch.get(batch_index) else { break };
                        self.apply_command(command, &mut step)?;
                        batch_index += 1;
                        step.position.offset += 1;
                        cost += 1;
                    }
                    self.decoded_commands = batch;
                }
            }
        }
        self.applied_index = index;
        self.applied_bytes += data.len() as u64;
        // One uncross or expiry does the work of many requests.
        Ok(cost.max((self.feed_number - first_feed_number).min(u16::MAX.into()) as u32))
    }
}
