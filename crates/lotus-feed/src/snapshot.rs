//! Encodes a channel's books for a subscriber, in a background job.

use lotus_itch::SnapshotEnd;
use lotus_itch::soup::append_sequenced;
use lotus_ledger::ItchChannel;
use lotus_partition::{History, HistoryError};
use lotus_protocol::{ServerMessage, SubscribeRejectReason};
use lotus_types::{PartitionId, Symbol};
use std::collections::VecDeque;

const CHUNK_BYTES: usize = 32 << 10;

/// Whole encoded messages, in pieces that the scheduler can copy without a stall.
#[derive(Default)]
pub(super) struct Chunks(pub VecDeque<Vec<u8>>);

impl Chunks {
    fn push(&mut self, message: &ServerMessage) {
        self.append_bytes(|output| message.encode(output));
    }

    fn append_bytes(&mut self, write: impl FnOnce(&mut Vec<u8>)) {
        match self.0.back_mut().filter(|chunk| chunk.len() < CHUNK_BYTES) {
            Some(chunk) => write(chunk),
            None => write(self.0.push_back_mut(Vec::new())),
        }
    }
}

/// Encodes the books at the end of `history`, or only the book of `symbol`.
pub(super) fn encode_snapshot(
    history: &History,
    partition: PartitionId,
    symbol: Option<Symbol>,
) -> Result<Chunks, HistoryError> {
    let mut chunks = Chunks::default();
    let state = match history.compute_state() {
        Err(error) if error.is_temporary() => {
            let reason = SubscribeRejectReason::Unavailable;
            chunks.push(&ServerMessage::SubscribeRejected { partition, reason });
            return Ok(chunks);
        }
        result => result?,
    };
    for book in &state.books.books {
        let instrument = book.get_instrument();
        if symbol.is_some_and(|symbol| symbol != instrument.symbol) {
            continue;
        }
        let (last_sequence, phase) = (book.get_last_sequence(), book.get_phase());
        chunks.push(&ServerMessage::SnapshotInstrument { instrument, last_sequence, phase });
        for order in book.iterate_orders() {
            chunks.push(&ServerMessage::SnapshotOrder {
                symbol: instrument.symbol,
                reference: order.reference,
                side: order.side,
                price: order.price,
                quantity: order.get_displayed_quantity(),
            });
        }
    }
    let next_number = state.ledger.feed_number + 1;
    chunks.push(&ServerMessage::SnapshotComplete { partition, next_number });
    Ok(chunks)
}

/// Encodes the SoupBinTCP packets of a GLIMPSE snapshot, unless `history` ends before `day` starts.
pub(super) fn encode_glimpse(
    history: &History,
    channel: ItchChannel,
    day: u32,
) -> Result<Option<Chunks>, HistoryError> {
    let state = history.compute_state()?;
    let (timestamp, itch) = (state.ledger.get_log_time(), state.ledger.itch);
    let Some(positions) = itch.sessions.find_positions(day) else { return Ok(None) };
    let end = SnapshotEnd { next_sequence: itch.get_next_position() - positions.start + 1 };
    let mut chunks = Chunks::default();
    for message in itch.into_snapshot(channel, &state.books.books, timestamp) {
        chunks.append_bytes(|output| append_sequenced(output, |output| message.encode(output)));
    }
    chunks.append_bytes(|output| append_sequenced(output, |output| end.encode(output)));
    Ok(Some(chunks))
}
