//! Decodes an entry's commands a batch at a time, and prefetches their sessions and books.

use super::{Books, Command, Ledger};
use crate::encoding::Items;
use lotus_book::PrefetchStage;
use std::collections::VecDeque;

/// Commands that are decoded but not yet applied.
pub(super) type DecodedCommands = VecDeque<postcard::Result<Command>>;

impl Ledger {
    /// Returns the next of `commands`. `decoded_commands` must be empty at the start of an entry.
    #[inline]
    pub(super) fn take_command(
        &mut self,
        commands: &mut Items<'_, Command>,
        books: &mut impl Books,
    ) -> Option<postcard::Result<Command>> {
        if self.decoded_commands.is_empty() {
            self.decoded_commands.extend(commands.take(PrefetchStage::BATCH_LENGTH));
            self.prefetch_batch(books);
        }
        self.decoded_commands.pop_front()
    }

    fn prefetch_batch(&self, books: &mut impl Books) {
        let requests = self.decoded_commands.iter().filter_map(|command| match command {
            Ok(Command::Request(request)) => {
                ((request.instrument as usize) < self.instruments.len()).then_some(request)
            }
            Ok(Command::Attach(attach)) => {
                self.sessions.prefetch(attach.session);
                None
            }
            _ => None,
        });
        for request in requests.clone() {
            self.sessions.prefetch(request.session);
            books.prefetch_book(request.instrument);
        }
        if self.decoded_commands.len() == 1 {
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
