//! A partition's whole state as one value, and its snapshot format.

use super::{HistoryError, LogView};
use crate::encoding::append_encoded;
use crate::ledger::{Books, InstrumentIndex, Ledger, OutputSink, RequestCommand};
use lotus_book::Book;
use lotus_journal::Archive;
use lotus_types::Instrument;
use std::ops::ControlFlow;
use std::panic::{AssertUnwindSafe, catch_unwind};

const SNAPSHOT_VERSION: u16 = 1;

/// Books that no process owns.
pub(crate) struct PlainBooks {
    pub books: Vec<Book>,
    hash_seed: u64,
}

impl Books for PlainBooks {
    fn add_book(&mut self, instrument: Instrument) {
        self.books.push(Book::new(instrument, self.hash_seed));
    }

    fn prefetch_book(&self, index: InstrumentIndex) {
        lotus_types::prefetch(&self.books[index as usize]);
    }

    fn prefetch_orders(&self, requests: &[&RequestCommand]) {
        lotus_book::prefetch_actions(requests.iter().map(|request| {
            (&self.books[request.instrument as usize], request.session, &request.action)
        }));
    }

    fn access_book<R>(
        &mut self,
        index: InstrumentIndex,
        operation: impl FnOnce(&mut Book) -> R,
    ) -> Option<R> {
        catch_unwind(AssertUnwindSafe(|| operation(&mut self.books[index as usize]))).ok()
    }
}

/// The state after some prefix of the log.
pub(crate) struct Replay {
    pub ledger: Ledger,
    pub books: PlainBooks,
    /// Length of the snapshot from which this replay started, or 0.
    pub snapshot_length: usize,
}

impl Replay {
    /// Returns the state before the first entry.
    pub fn new(hash_seed: u64) -> Self {
        let books = PlainBooks { books: Vec::new(), hash_seed };
        Self { ledger: Ledger::default(), books, snapshot_length: 0 }
    }

    /// Loads the latest state that `is_early_enough`, which must be monotonic, among those from which
    /// `log` has no gap. If none is early enough, the result is the earliest of them.
    pub fn load_latest(
        log: &LogView,
        hash_seed: u64,
        is_early_enough: impl Fn(&Ledger) -> bool,
    ) -> Result<Self, HistoryError> {
        let earliest_index = log.archive.find_consecutive_start(log.archived_index) - 1;
        let mut candidates = log.archive.list_snapshots();
        candidates.retain(|index| (earliest_index..=log.get_last_index()).contains(index));
        let (mut best, mut earliest) = ((earliest_index == 0).then(|| Self::new(hash_seed)), None);
        // A binary search that tries the newest snapshot first, because that usually is the answer.
        let mut probe = candidates.len().saturating_sub(1);
        while let Some(&index) = candidates.get(probe) {
            match Self::load_snapshot(&log.archive, index, hash_seed) {
                Some(replay) if is_early_enough(&replay.ledger) => {
                    best = Some(replay);
                    candidates.drain(..=probe);
                }
                Some(replay) => {
                    earliest = best.is_none().then_some(replay);
                    candidates.truncate(probe);
                }
                None => _ = candidates.remove(probe),
            }
            probe = candidates.len() / 2;
        }
        best.or(earliest).ok_or(HistoryError::MissingEntry(earliest_index))
    }

    /// Returns `None`, and logs why, if the snapshot cannot be read.
    pub fn load_snapshot(archive: &Archive, index: u64, hash_seed: u64) -> Option<Self> {
        let bytes = archive.read_snapshot(index).map_err(|error| error.to_string());
        (bytes.and_then(|bytes| Self::decode_snapshot(&bytes, hash_seed)))
            .inspect_err(|error| {
                tracing::error!(index, error, "ignoring a snapshot that cannot be read")
            })
            .ok()
    }

    /// Applies the entries of `log` that follow this state, while `should_continue` after each.
    pub fn run<S: OutputSink>(
        &mut self,
        log: &LogView,
        sink: &mut S,
        mut should_continue: impl FnMut(&Self, &mut S) -> Result<bool, HistoryError>,
    ) -> Result<(), HistoryError> {
        log.visit_entries(self.ledger.applied_index + 1, |entry| {
            self.ledger.apply_entry(entry, &mut self.books, sink)?;
            Ok(match should_continue(self, sink)? {
                true => ControlFlow::Continue(()),
                false => ControlFlow::Break(()),
            })
        })
    }

    /// Encodes the version, the ledger and each book with its length. Equal states give equal bytes.
    pub fn encode_snapshot(&self) -> Vec<u8> {
        let (mut output, mut book_bytes) = (Vec::new(), Vec::new());
        append_encoded(&mut output, &(SNAPSHOT_VERSION, &self.ledger));
        for book in &self.books.books {
            book_bytes.clear();
            book.encode(&mut book_bytes);
            append_encoded(&mut output, &book_bytes.len());
            output.extend_from_slice(&book_bytes);
        }
        output
    }

    pub fn decode_snapshot(bytes: &[u8], hash_seed: u64) -> Result<Self, String> {
        let describe = |error: postcard::Error| error.to_string();
        let (version, remaining) = postcard::take_from_bytes::<u16>(bytes).map_err(describe)?;
        if version != SNAPSHOT_VERSION {
            return Err(format!("snapshot version is {version}, expected {SNAPSHOT_VERSION}"));
        }
        let (mut ledger, mut remaining) =
            postcard::take_from_bytes::<Ledger>(remaining).map_err(describe)?;
        ledger.rebuild_indexes();
        let mut books = PlainBooks { books: Vec::new(), hash_seed };
        for _ in ledger.get_instruments() {
            let book_bytes: &[u8];
            (book_bytes, remaining) = postcard::take_from_bytes(remaining).map_err(describe)?;
            books
                .books
                .push(Book::decode(book_bytes, hash_seed).map_err(|error| error.to_string())?);
        }
        Ok(Self { ledger, books, snapshot_length: bytes.len() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_a_snapshot_of_another_version() {
        let mut bytes = Replay::new(0).encode_snapshot();
        assert!(Replay::decode_snapshot(&bytes, 0).is_ok());
        bytes[0] = 99;

        let error = Replay::decode_snapshot(&bytes, 0).err().unwrap();

        assert!(error.starts_with("snapshot version is 99"), "{error}");
    }
}
