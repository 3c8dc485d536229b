//! Decodes an entry's commands a batch at a time, and prefetches their sessions and books.

use super::{Books, Command, Ledger};
use crate::encoding::Items;
use lotus_book::PrefetchStage;

/// Replaces `batch` with the next of `commands`.
#[inline]
pub(super) fn decode_batch(
    commands: &mut Items<'_, Command>,
    batch: &mut Vec<Command>,
) -> postcard::Result<()> {
    batch.clear();
    while batch.len() < PrefetchStage::BATCH_LENGTH
        && commands.visit_next(|command| batch.push(command))?
    {}
    Ok(())
}

impl Ledger {
    pub(super) fn prefetch_batch(&self, batch: &[Command], books: &mut impl Books) {
        for command in batch {
            if let Command::Attach(attach) = command {
                self.sessions.prefetch(attach.session);
            }
        }
        let requests = batch.iter().filter_map(|command| match command {
            Command::Request(request) if (request.instrument as usize) < self.instruments.len() => {
                Some(request)
            }
            _ => None,
        });
        for request in requests.clone() {
            self.sessions.prefetch(request.session);
            books.prefetch_book(request.instrument);
        }
        if batch.len() == 1 {
            return;
        }
        for stage in PrefetchStage::ALL {
            for request in requests.clone() {
                books.access_book(request.instrument, |book| {
                    book.prefetch(stage, request.session, &request.action);
                });
            }
        }
    }
}
