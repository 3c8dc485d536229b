//! A channel's books, encoded once by a job and sent to any number of readers.

use super::{Failure, Query, Ticket};
use crate::FeedServer;
use lotus_itch::SnapshotEnd;
use lotus_itch::soup::append_sequenced;
use lotus_ledger::{ItchChannel, Replay};
use lotus_protocol::ServerMessage;
use lotus_runtime::{Socket, Time, Waker};
use lotus_types::{FirmId, PartitionId, Symbol};
use std::collections::BTreeMap;
use std::ops::Range;

/// One activation sends about this much.
const CHUNK_BYTES: usize = 32 << 10;
/// Above the length of every message, and of a report with its `DropCopy`.
const CHUNK_RESERVE_BYTES: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SnapshotFormat {
    Native,
    /// The SoupBinTCP packets for the session of this day.
    Glimpse(u32),
    /// A page of trades in place of the books.
    Trades(super::TradeSelection),
}

#[derive(Default)]
pub(crate) struct Snapshot {
    /// Each holds whole messages. The last one ends the snapshot, of one book or of all.
    chunks: Vec<Box<[u8]>>,
    /// The chunks of each book, in the native format.
    books: BTreeMap<Symbol, Range<usize>>,
    buffer: Vec<u8>,
}

impl Snapshot {
    pub(super) fn count_bytes(&self) -> usize {
        self.chunks.iter().map(|chunk| chunk.len() + CHUNK_RESERVE_BYTES).sum()
    }

    pub(super) fn append_message(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        encode(&mut self.buffer);
        if self.buffer.len() + CHUNK_RESERVE_BYTES > CHUNK_BYTES {
            self.end_chunk();
        }
    }

    pub(super) fn end_chunk(&mut self) {
        self.chunks.push(self.buffer[..].into());
        self.buffer.clear();
    }

    /// Returns `None` if `state` lacks the session that `format` names.
    pub(super) fn encode(
        state: &mut Replay,
        channel: ItchChannel,
        format: SnapshotFormat,
    ) -> Option<Self> {
        let mut snapshot = Self::default();
        match format {
            SnapshotFormat::Native => snapshot.append_books(state, channel.partition),
            SnapshotFormat::Glimpse(day) => snapshot.append_glimpse(state, channel, day)?,
            SnapshotFormat::Trades(_) => return None,
        }
        snapshot.end_chunk();
        Some(Self { buffer: Vec::new(), ..snapshot })
    }

    fn append_books(&mut self, state: &Replay, partition: PartitionId) {
        for book in state.books.iterate_books() {
            let (instrument, first_index) = (book.get_instrument(), self.chunks.len());
            let (last_sequence, phase) = (book.get_last_sequence(), book.get_phase());
            let header = ServerMessage::SnapshotInstrument { instrument, last_sequence, phase };
            let orders = book.iterate_orders().map(|order| ServerMessage::SnapshotOrder {
                symbol: instrument.symbol,
                reference: order.reference,
                side: order.side,
                price: order.price,
                quantity: order.get_displayed_quantity(),
            });
            for message in std::iter::once(header).chain(orders) {
                self.append_message(|output| message.encode(output));
            }
            self.end_chunk();
            self.books.insert(instrument.symbol, first_index..self.chunks.len());
        }
        let next_number = state.ledger.feed_number + 1;
        let generation_id = state.ledger.generations.create_list().find_id(u64::MAX);
        ServerMessage::SnapshotComplete { partition, next_number, generation_id }
            .encode(&mut self.buffer);
    }

    fn append_glimpse(&mut self, state: &mut Replay, channel: ItchChannel, day: u32) -> Option<()> {
        let (timestamp, itch) = (state.ledger.get_log_time(), &mut state.ledger.itch);
        let positions = itch.sessions.find_positions(day).filter(|range| range.end == u64::MAX)?;
        let end = SnapshotEnd { next_sequence: itch.get_next_position() - positions.start + 1 };
        for message in itch.create_snapshot(channel, &state.books, timestamp) {
            self.append_message(|output| append_sequenced(output, |output| message.encode(output)));
        }
        append_sequenced(&mut self.buffer, |output| end.encode(output));
        Some(())
    }
}

/// How far [`SnapshotReader::send_chunk`] got.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SnapshotProgress {
    /// The waker fires when the snapshot is computed.
    Waiting,
    Incomplete,
    Complete,
}

/// One connection's position in a shared snapshot.
pub(crate) struct SnapshotReader {
    pub partition: PartitionId,
    ticket: Ticket,
    symbol: Option<Symbol>,
    /// `None` before the first chunk.
    unsent_indexes: Option<Range<usize>>,
}

/// What a connection has asked for.
pub(crate) struct SnapshotRequest {
    pub partition: PartitionId,
    pub format: SnapshotFormat,
    /// The only book to send, or `None` for all.
    pub symbol: Option<Symbol>,
    /// The snapshot reflects everything that the replica had applied by this time.
    pub time: Time,
}

impl SnapshotReader {
    pub fn new(server: &FeedServer, request: SnapshotRequest, firm: FirmId, waker: Waker) -> Self {
        let SnapshotRequest { partition, format, symbol, time } = request;
        let query = Query::Snapshot { format, time };
        let ticket = server.history.request_result(
            partition,
            query,
            super::Account::Firm(firm),
            waker,
            server.system.get_time(),
        );
        Self { partition, ticket, symbol, unsent_indexes: None }
    }

    pub fn is_trade_page(&self) -> bool {
        matches!(self.ticket.get_query(), Query::Snapshot { format: SnapshotFormat::Trades(_), .. })
    }

    pub fn has_started(&self) -> bool {
        self.unsent_indexes.is_some()
    }

    pub fn send_chunk(&mut self, socket: &Socket) -> Result<SnapshotProgress, Failure> {
        let Some(output) = self.ticket.get_output()? else { return Ok(SnapshotProgress::Waiting) };
        let super::Output::Snapshot(Snapshot { chunks, books, .. }) = &*output else {
            unreachable!("a snapshot query has produced messages");
        };
        let last_index = chunks.len() - 1;
        let indexes = self.unsent_indexes.get_or_insert_with(|| match self.symbol {
            Some(symbol) => books.get(&symbol).cloned().unwrap_or_default(),
            None => 0..last_index,
        });
        let index = indexes.next();
        let _ = socket.write_with(|output| output.extend(&chunks[index.unwrap_or(last_index)]));
        Ok(index.map_or(SnapshotProgress::Complete, |_| SnapshotProgress::Incomplete))
    }
}
