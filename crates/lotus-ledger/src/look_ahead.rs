//! Decodes the next commands of the log, across entries, and prefetches their sessions and books.

use super::{Books, Command, EntryHeader, Ledger};
use crate::encoding::{Items, decode_sequence};
use lotus_book::{PREFETCH_BATCH_LENGTH, PrefetchBatch};

/// Commands that are decoded and not yet all applied.
#[derive(Default)]
pub(super) struct Batch {
    pub commands: Vec<Command>,
    /// One for each consecutive entry.
    pub parts: Vec<EntryPart>,
    /// The undecoded length of the last of those entries.
    remaining_length: usize,
    prefetch: PrefetchBatch,
}

/// What a batch has of one entry.
#[derive(Default)]
pub(super) struct EntryPart {
    /// `None` in an empty entry, and once it has been applied.
    pub header: Option<EntryHeader>,
    /// The index in [`Batch::commands`] after its last command.
    pub end: usize,
    /// The length of the entry, if it ends here.
    pub entry_length: Option<usize>,
    pub is_malformed: bool,
}

impl Batch {
    /// Replaces the content with the next commands, which start in the entry `index`.
    #[inline]
    pub fn decode_entries<D: AsRef<[u8]>>(
        &mut self,
        index: u64,
        get_entry: &mut impl FnMut(u64) -> Option<D>,
    ) {
        self.commands.clear();
        self.parts.clear();
        while self.commands.len().max(self.parts.len()) < PREFETCH_BATCH_LENGTH
            && let Some(data) = get_entry(index + self.parts.len() as u64)
        {
            let part = self.decode_part(data.as_ref());
            self.parts.push(part.unwrap_or(EntryPart { is_malformed: true, ..Default::default() }));
        }
    }

    fn decode_part(&mut self, data: &[u8]) -> postcard::Result<EntryPart> {
        let (mut header, mut items) =
            (None, Items::new(&data[data.len() - self.remaining_length..]));
        if std::mem::take(&mut self.remaining_length) == 0 && !data.is_empty() {
            (header, items) = decode_sequence(data).map(|(header, items)| (Some(header), items))?;
        }
        while self.commands.len() < PREFETCH_BATCH_LENGTH
            && items.visit_next(
                #[inline(always)]
                |command| self.commands.push(command),
            )?
        {}
        self.remaining_length = items.get_remaining_length();
        let entry_length = (self.remaining_length == 0).then_some(data.len());
        Ok(EntryPart { header, end: self.commands.len(), entry_length, is_malformed: false })
    }
}

impl Ledger {
    pub(super) fn prefetch_batch(&self, batch: &mut Batch, books: &mut impl Books) {
        for command in &batch.commands {
            match command {
                Command::Request(request)
                    if (request.instrument as usize) < self.instruments.len() =>
                {
                    let (instrument, session) = (request.instrument, request.session);
                    self.sessions.prefetch(session);
                    books.prefetch_book(instrument);
                    lotus_types::prefetch(&self.instruments[instrument as usize].symbol.0[0]);
                    batch.prefetch.add_action(
                        books.get_pool(),
                        instrument,
                        session,
                        &request.action,
                    );
                }
                _ => {}
            }
        }
        batch.prefetch.finish(books.get_pool());
    }
}
