//! Prefetches the sessions and books of the next requests in the log.
//!
//! It starts anew in each slice, because the cache does not keep what an earlier slice has loaded
//! (`journal/apply-path.md`). Nothing here can change an outcome.

use super::{Books, EntryHeader, InstrumentIndex, Ledger, RequestCommand};
use crate::encoding::{Item, PACKED_TAG};
use crate::labels::LabelPrefetcher;
use crate::packing::EncodedTail;
use lotus_book::{PREFETCH_ROUND_COUNT, PREFETCH_ROUND_LENGTH, Prefetcher};
use lotus_types::{SessionId, prefetch};

/// About the bytes that one round reads.
const ROUND_BYTE_COUNT: usize = 48 * PREFETCH_ROUND_LENGTH;

/// An entry's index, and a number of bytes from its start.
pub(super) type LogOffset = (u64, usize);

#[derive(Default)]
pub(super) struct LookAhead {
    /// Where each of the last rounds stopped reading.
    round_ends: [LogOffset; PREFETCH_ROUND_COUNT],
    oldest_index: usize,
    /// The oldest and the newest of `round_ends`.
    prepared_end: LogOffset,
    read_end: LogOffset,
    /// The requests that the last round has read.
    requests: [(SessionId, InstrumentIndex); PREFETCH_ROUND_LENGTH],
    request_count: usize,
    prefetcher: Prefetcher,
    labels: LabelPrefetcher,
}

impl Ledger {
    /// Prefetches the allocations that every request uses.
    #[inline]
    pub fn prefetch_tables(&self) {
        self.sessions.gateways.first().map(prefetch);
        self.events.first().map(prefetch);
    }
}

impl LookAhead {
    /// Runs the rounds that the command at `offset` has not had yet.
    #[inline(always)]
    pub fn prepare_command<'a>(
        &mut self,
        offset: LogOffset,
        get_entry: &impl Fn(u64) -> Option<&'a [u8]>,
        ledger: &Ledger,
        books: &mut impl Books,
    ) {
        let mut round_count = 0;
        while self.prepared_end <= offset
            && round_count < PREFETCH_ROUND_COUNT
            && self.run_round(offset, get_entry, ledger, books)
        {
            round_count += 1;
        }
    }

    /// Takes the next step for the requests that were read, and reads more, from `start` at the
    /// earliest. Returns whether any of them needs another round.
    #[inline(never)]
    pub fn run_round<'a>(
        &mut self,
        start: LogOffset,
        get_entry: &impl Fn(u64) -> Option<&'a [u8]>,
        ledger @ Ledger { sessions, instruments, .. }: &Ledger,
        books: &mut impl Books,
    ) -> bool {
        for &(session, instrument) in &self.requests[..self.request_count] {
            sessions.prefetch(session);
            books.prefetch_book(instrument);
        }
        self.prefetcher.start_round(books.get_pool(), |maker| sessions.prefetch(maker));
        self.labels.start_round(ledger);
        let (mut end, mut count) = (start.max(self.read_end), 0);
        'reading: while let Some(data) = get_entry(end.0)
            && let Some(mut input) = data.get(end.1..)
            && (end.1 > 0 || data.is_empty() || skip_header(&mut input))
        {
            while !input.is_empty() {
                end.1 = data.len() - input.len();
                if count == PREFETCH_ROUND_LENGTH {
                    prefetch_start(input);
                    (input.len() < ROUND_BYTE_COUNT)
                        .then(|| get_entry(end.0 + 1).map(prefetch_start));
                    break 'reading;
                }
                // Reading continues behind any other command once that has been applied.
                let Some((request, tail)) = RequestCommand::take_fixed_fields(&mut input) else {
                    break 'reading;
                };
                let RequestCommand { session, instrument: index, action, .. } = request;
                if index as usize >= instruments.len() {
                    break 'reading;
                }
                sessions.records.prefetch_shard(session);
                books.prefetch_address(index);
                self.prefetcher.add_action(books.get_pool(), index, session, &action);
                if tail.is_some_and(EncodedTail::has_only_label) {
                    self.labels.add_request(ledger, &request);
                }
                self.requests[count] = (session, index);
                count += 1;
            }
            end = (end.0 + 1, 0);
        }
        self.request_count = count;
        if count > 0 {
            books.get_pool().prefetch_vacant_slots();
        }
        let is_busy = count > 0 || !self.prefetcher.is_idle();
        if is_busy {
            self.round_ends[self.oldest_index] = end;
            self.oldest_index = (self.oldest_index + 1) % PREFETCH_ROUND_COUNT;
        } else {
            self.round_ends.fill(end);
        }
        (self.prepared_end, self.read_end) = (self.round_ends[self.oldest_index], end);
        is_busy
    }
}

#[inline(always)]
fn skip_header(input: &mut &[u8]) -> bool {
    input.starts_with(&[PACKED_TAG]) && EntryHeader::take_packed(input).is_some()
}

#[inline(always)]
fn prefetch_start(bytes: &[u8]) {
    bytes[..bytes.len().min(ROUND_BYTE_COUNT)].chunks(64).for_each(|line| prefetch(&line[0]));
}
