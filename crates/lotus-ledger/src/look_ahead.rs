//! Decodes an entry's commands a batch at a time, and prefetches their sessions and books.

use super::{Books, Command, Ledger};
use crate::encoding::Items;
use lotus_book::PREFETCH_BATCH_LENGTH;
use smallvec::SmallVec;

/// Replaces `batch` with the next of `commands`.
#[inline]
pub(super) fn decode_batch(
    commands: &mut Items<'_, Command>,
    batch: &mut Vec<Command>,
) -> postcard::Result<()> {
    batch.clear();
    while batch.len() < PREFETCH_BATCH_LENGTH
        && commands.visit_next(|command| batch.push(command))?
    {}
    Ok(())
}

impl Ledger {
    pub(super) fn prefetch_batch(&self, batch: &[Command], books: &impl Books) {
        let mut requests = SmallVec::<[_; PREFETCH_BATCH_LENGTH]>::new();
        let mut previous_instrument = None;
        for command in batch {
            match command {
                Command::Request(request)
                    if (request.instrument as usize) < self.instruments.len() =>
                {
                    self.sessions.prefetch(request.session);
                    if previous_instrument.replace(request.instrument) != Some(request.instrument) {
                        books.prefetch_book(request.instrument);
                    }
                    requests.push(request);
                }
                Command::Attach(attach) => self.sessions.prefetch(attach.session),
                _ => {}
            }
        }
        // One request has nothing to overlap with.
        if requests.len() > 1 {
            books.prefetch_orders(&requests);
        }
    }
}
