//! A partition's whole state as one value, and its snapshot format.

use crate::encoding::append_encoded;
use crate::{Ledger, PlainBooks, format1, versioned};
use lotus_book::{BookHead, OrderPool, PoolCapture, SNAPSHOT_VERSION};
use lotus_types::FIRST_CLUSTER_VERSION;

/// The state after some prefix of the log.
pub struct Replay {
    /// Everything except the books.
    pub ledger: Ledger,
    /// The books of the ledger's instruments.
    pub books: PlainBooks,
}

fn append_book(snapshot: &mut Vec<u8>, book_bytes: &[u8]) {
    append_encoded(snapshot, &book_bytes.len());
    snapshot.extend_from_slice(book_bytes);
}

impl Ledger {
    /// The version follows the rules, so every release that can apply the log so far writes the same
    /// bytes, and reads them.
    fn start_snapshot(&self) -> Vec<u8> {
        let version = self.rules_version.clamp(FIRST_CLUSTER_VERSION, SNAPSHOT_VERSION);
        let mut output = Vec::new();
        versioned::append_value(version, &mut output, &(version, self, &self.sessions.id_history));
        output
    }

    /// Returns a copy for [`encode_capture`](Self::encode_capture), which shares the large tables.
    pub fn capture_state(&mut self) -> Box<Self> {
        self.sessions.records.share_slots();
        self.sessions.idle_sessions.share_slots();
        self.sessions.initial_positions.share_slots();
        self.sessions.id_history.last_entries.share_slots();
        self.sessions.labels.recent_orders.sessions.share_slots();
        lotus_types::charge_reductions(100);
        Box::new(self.clone())
    }

    /// Returns the snapshot of this ledger and `books`, which were captured at the same index.
    pub fn encode_capture(&self, books: PoolCapture) -> Vec<u8> {
        let mut output = self.start_snapshot();
        books.encode_books(|book_bytes| append_book(&mut output, book_bytes));
        output
    }

    /// Returns roughly the length of a snapshot, from typical sizes. Equal states give equal results.
    pub fn estimate_snapshot_length(&self, pool: &OrderPool) -> u64 {
        let Self { sessions, checkpoints, used_request_ids, instruments, .. } = self;
        let lengths = [
            pool.get_order_count() * 24,
            instruments.len() * 64,
            sessions.records.count_records() * 64,
            sessions.idle_sessions.count_records() * 28,
            sessions.labels.orders.count_entries() * 48,
            sessions.labels.recent_orders.entry_count * 24,
            checkpoints.copies.count_entries() * 128,
            used_request_ids.blocks.count_entries() * 16,
        ];
        lengths.iter().sum::<usize>() as u64
    }
}

impl Replay {
    /// Returns the state before the first entry.
    pub fn new(hash_seed: u64) -> Self {
        let books = PlainBooks { heads: Vec::new(), pool: OrderPool::new(hash_seed) };
        let mut ledger = Ledger::default();
        ledger.sessions.labels.orders.build_index(hash_seed);
        Self { ledger, books }
    }

    /// Encodes the version, the ledger and each book with its length. Equal states give equal bytes.
    pub fn encode_snapshot(&self) -> Vec<u8> {
        let (mut output, mut book_bytes) = (self.ledger.start_snapshot(), Vec::new());
        for book in self.books.iterate_books() {
            book_bytes.clear();
            book.encode(&mut book_bytes);
            append_book(&mut output, &book_bytes);
        }
        output
    }

    /// Converts a snapshot of a version that this release does not write, and returns any other unchanged.
    pub fn upgrade_snapshot(bytes: Vec<u8>) -> Result<Vec<u8>, String> {
        if matches!(postcard::from_bytes(&bytes), Ok(FIRST_CLUSTER_VERSION..=SNAPSHOT_VERSION)) {
            return Ok(bytes);
        }
        Ok(Self::decode_snapshot(&bytes, 0)?.encode_snapshot())
    }

    /// Decodes only the ledger, without its lookup indexes, which takes no time for the orders.
    pub fn decode_ledger(bytes: &[u8]) -> Result<Ledger, String> {
        Ok(Self::split_snapshot(bytes)?.1)
    }

    /// Returns the version, the ledger and the encoded books.
    fn split_snapshot(bytes: &[u8]) -> Result<(u16, Ledger, &[u8]), String> {
        let describe = |error: postcard::Error| error.to_string();
        let (version, remaining) = postcard::take_from_bytes::<u16>(bytes).map_err(describe)?;
        let decoded = match version {
            1 => postcard::take_from_bytes::<format1::Ledger>(remaining)
                .map(|(ledger, remaining)| (ledger.into(), remaining)),
            2 => versioned::take_value(version, remaining),
            3..=SNAPSHOT_VERSION => versioned::take_value::<(Ledger, _)>(version, remaining).map(
                |((mut ledger, id_history), remaining)| {
                    ledger.sessions.id_history = id_history;
                    (ledger, remaining)
                },
            ),
            _ => {
                return Err(format!(
                    "snapshot version is {version}, expected 1 to {SNAPSHOT_VERSION}"
                ));
            }
        };
        decoded.map(|(ledger, remaining)| (version, ledger, remaining)).map_err(describe)
    }

    /// Decodes what [`encode_snapshot`](Self::encode_snapshot) wrote in this or an earlier version.
    pub fn decode_snapshot(bytes: &[u8], hash_seed: u64) -> Result<Self, String> {
        let (version, mut ledger, mut remaining) = Self::split_snapshot(bytes)?;
        ledger.rebuild_indexes();
        ledger.sessions.labels.orders.build_index(hash_seed);
        let mut books = PlainBooks { heads: Vec::new(), pool: OrderPool::new(hash_seed) };
        books.pool.rules_version = ledger.rules_version;
        books.pool.max_fill_count = ledger.work_limits.max_fill_count;
        ledger.risk_controls.copy_risk_groups(&mut books.pool);
        for _ in ledger.get_instruments() {
            let book_bytes: &[u8];
            (book_bytes, remaining) =
                postcard::take_from_bytes(remaining).map_err(|error| error.to_string())?;
            let head = BookHead::decode(book_bytes, version, &mut books.pool);
            books.heads.push(head.map_err(|error| error.to_string())?);
        }
        ledger.cancel_jobs.group_orders(&mut books.pool);
        ledger.has_moved_sessions = books.iterate_books().any(|book| {
            book.iterate_live_orders().any(|order| ledger.has_other_firm(order.session, order.firm))
        });
        if ledger.rules_version < 4 {
            for (book, index) in books.iterate_books().zip(0..) {
                let orders = book.iterate_live_orders().filter(|order| order.order_id.is_quote());
                ledger.reserved_id_users.extend(orders.map(|order| (order.session, index)));
            }
        }
        Ok(Self { ledger, books })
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
