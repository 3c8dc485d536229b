//! A partition's whole state as one value, and its snapshot format.

use crate::encoding::append_encoded;
use crate::{Books, InstrumentIndex, Ledger, RequestCommand, format1};
use lotus_book::{Book, SNAPSHOT_VERSION};
use lotus_types::Instrument;
use std::panic::{AssertUnwindSafe, catch_unwind};

/// Books that no process owns.
pub struct PlainBooks {
    /// Indexed by [`InstrumentIndex`].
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
pub struct Replay {
    /// Everything except the books.
    pub ledger: Ledger,
    /// The books of the ledger's instruments.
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

    /// Converts a snapshot of an earlier version to the current one, which it returns unchanged.
    pub fn upgrade_snapshot(bytes: Vec<u8>) -> Result<Vec<u8>, String> {
        if postcard::from_bytes(&bytes) == Ok(SNAPSHOT_VERSION) {
            return Ok(bytes);
        }
        Ok(Self::decode_snapshot(&bytes, 0)?.encode_snapshot())
    }

    /// Decodes what [`encode_snapshot`](Self::encode_snapshot) wrote in this or an earlier version.
    pub fn decode_snapshot(bytes: &[u8], hash_seed: u64) -> Result<Self, String> {
        let describe = |error: postcard::Error| error.to_string();
        let (version, remaining) = postcard::take_from_bytes::<u16>(bytes).map_err(describe)?;
        let decoded = match version {
            1 => postcard::take_from_bytes::<format1::Ledger>(remaining)
                .map(|(ledger, remaining)| (ledger.into(), remaining)),
            SNAPSHOT_VERSION => postcard::take_from_bytes::<Ledger>(remaining),
            _ => {
                return Err(format!(
                    "snapshot version is {version}, expected 1 to {SNAPSHOT_VERSION}"
                ));
            }
        };
        let (mut ledger, mut remaining) = decoded.map_err(describe)?;
        ledger.rebuild_indexes();
        let mut books = PlainBooks { books: Vec::new(), hash_seed };
        for _ in ledger.get_instruments() {
            let book_bytes: &[u8];
            (book_bytes, remaining) = postcard::take_from_bytes(remaining).map_err(describe)?;
            let book = Book::decode(book_bytes, version, hash_seed);
            books.books.push(book.map_err(|error| error.to_string())?);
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
