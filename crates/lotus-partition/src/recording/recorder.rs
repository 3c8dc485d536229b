//! Turns a ledger's output into chunks in memory. It does no I/O, so an applier can run it.

use super::block::{BlockEncoder, OutputCounts};
use super::key::{Key, get_order_ids, is_trade_report};
use lotus_ledger::{Ledger, OutputSink, RoutedReport};
use lotus_types::{FeedMessage, FirmId, ReportKind, charge_reductions, prefetch};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// About 400 requests. A reader decodes a whole block for one report.
const MAX_BLOCK_LENGTH: usize = 8 << 10;
const MIN_BLOCKS_PER_CHUNK: usize = 4;
/// A chunk ends only with an entry. If it grows to this multiple of its usual length, and to
/// [`MIN_OMITTED_LENGTH`], its output is omitted.
const OMISSION_FACTOR: usize = 16;
const MIN_OMITTED_LENGTH: usize = 2 << 20;

/// A point in the output.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct OutputPosition {
    /// The last entry whose output precedes it.
    pub entry_index: u64,
    pub counts: OutputCounts,
}

/// The output of some consecutive entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Span {
    pub start: OutputPosition,
    pub end: OutputPosition,
}

/// A part of the log whose ITCH messages do not follow from its feed messages alone.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ItchBarrier {
    /// The last feed message before it.
    pub feed_number: u64,
    pub last_entry_index: u64,
}

pub(super) struct Block {
    pub start: OutputCounts,
    pub bytes: Box<[u8]>,
    pub keys: Box<[Key]>,
    pub has_labels: bool,
}

/// A chunk that is not in a file yet.
pub(super) struct MemoryChunk {
    pub span: Span,
    pub blocks: Vec<Arc<Block>>,
    pub itch_barriers: Vec<ItchBarrier>,
    /// Whether it has no blocks, because an entry has too much output. Readers then replay the log.
    pub is_omitted: bool,
}

#[derive(Clone, Copy)]
struct FirmState {
    /// The last drop copy number before the open block.
    copy_number: u64,
    /// Its index in [`Recorder::block_firms`], if it is there.
    block_index: Option<u32>,
}

/// A firm with a report in the open block. The hot path uses only these few cache lines.
struct BlockFirm {
    firm: FirmId,
    report_count: u16,
    has_trade_key: bool,
}

pub(crate) struct Recorder {
    encoder: BlockEncoder,
    block_length: usize,
    block_start: OutputCounts,
    block_firms: Vec<BlockFirm>,
    keys: Vec<Key>,
    has_trade_key: bool,
    has_labels: bool,
    firms: FxHashMap<FirmId, FirmState>,
    /// The last drop copy number of a firm that is not in `firms`.
    generation: u64,
    counts: OutputCounts,
    /// The open chunk, up to the end of the last slice.
    chunk: MemoryChunk,
    chunk_length: usize,
    max_chunk_length: usize,
    itch_revision: u64,
    /// The day ends and journal cuts before the open chunk.
    period_count: usize,
}

fn get_position(ledger: &Ledger) -> OutputPosition {
    let (report_count, feed_number) = (ledger.sessions.get_report_count(), ledger.feed_number);
    let counts = OutputCounts { report_count, feed_number };
    OutputPosition { entry_index: ledger.applied_index, counts }
}

#[inline]
fn count_periods(Ledger { trading_day, .. }: &Ledger) -> usize {
    trading_day.boundaries.len() + trading_day.journal_cuts.len()
}

impl MemoryChunk {
    fn new(start: OutputPosition) -> Self {
        Self {
            span: Span { start, end: start },
            blocks: Vec::new(),
            itch_barriers: Vec::new(),
            is_omitted: false,
        }
    }
}

impl Recorder {
    /// Starts after `ledger`, which must be between two entries. It visits every session.
    pub fn new(ledger: &Ledger, max_chunk_length: usize) -> Self {
        assert!(!ledger.is_paused(), "entry {} is partly applied", ledger.applied_index + 1);
        let block_length = MAX_BLOCK_LENGTH.min(max_chunk_length / MIN_BLOCKS_PER_CHUNK);
        let create_state =
            |(firm, copy_number)| (firm, FirmState { copy_number, block_index: None });
        let start = get_position(ledger);
        Self {
            encoder: BlockEncoder::new(block_length),
            block_length,
            block_start: start.counts,
            block_firms: Vec::new(),
            keys: Vec::with_capacity(block_length / 4),
            has_trade_key: false,
            has_labels: false,
            firms: ledger.sessions.iterate_firm_report_counts().map(create_state).collect(),
            generation: ledger.generations.get_current_number(),
            counts: start.counts,
            chunk: MemoryChunk::new(start),
            chunk_length: 0,
            max_chunk_length,
            itch_revision: ledger.itch.get_revision(),
            period_count: count_periods(ledger),
        }
    }

    pub(super) fn get_start_index(&self) -> u64 {
        self.chunk.span.start.entry_index
    }

    fn copy_block(&self) -> Option<Arc<Block>> {
        let (start, bytes) = (self.block_start, self.encoder.get_bytes());
        charge_reductions(bytes.len() / 1024);
        (!bytes.is_empty()).then(|| {
            Arc::new(Block {
                start,
                bytes: bytes.into(),
                keys: self.keys[..].into(),
                has_labels: self.has_labels,
            })
        })
    }

    #[cold]
    fn finish_block(&mut self) {
        self.chunk_length += self.encoder.get_length();
        self.chunk.is_omitted |=
            self.chunk_length > MIN_OMITTED_LENGTH.max(OMISSION_FACTOR * self.max_chunk_length);
        match self.chunk.is_omitted {
            true => self.chunk.blocks.clear(),
            false => self.chunk.blocks.extend(self.copy_block()),
        }
        self.encoder.start_block();
        self.keys.clear();
        (self.block_start, self.has_trade_key, self.has_labels) = (self.counts, false, false);
        for BlockFirm { firm, report_count, .. } in self.block_firms.drain(..) {
            let state = self.firms.get_mut(&firm).expect("a block's firm has a state");
            state.copy_number += u64::from(report_count);
            state.block_index = None;
        }
    }

    #[inline(always)]
    pub(super) fn prefetch_slots(&self, routed: &RoutedReport) {
        self.encoder.prefetch_slots(routed);
    }

    /// Starts loading what any report changes.
    #[inline]
    pub(super) fn prefetch_buffers(&self) {
        self.encoder.prefetch_buffer();
        self.keys.last().map(prefetch);
        self.block_firms.iter().step_by(8).take(8).for_each(prefetch);
    }

    /// Adds the session of `routed` to the block, and returns the index of its firm.
    #[inline(never)]
    fn add_session(&mut self, routed: &RoutedReport) -> usize {
        let RoutedReport { session, firm, .. } = *routed;
        let state = (self.firms.entry(firm))
            .or_insert(FirmState { copy_number: self.generation, block_index: None });
        let index = *state.block_index.get_or_insert_with(|| {
            self.encoder.append_firm(firm, state.copy_number);
            self.keys.push(Key::from_firm(firm));
            self.block_firms.push(BlockFirm { firm, report_count: 0, has_trade_key: false });
            self.block_firms.len() as u32 - 1
        });
        self.encoder.append_session(routed, index);
        self.keys.push(Key::from_session(session));
        index as usize
    }

    /// Must follow each slice that `ledger` applies. Returns the chunk if it is complete.
    #[inline]
    pub(super) fn finish_slice(&mut self, ledger: &Ledger) -> Option<MemoryChunk> {
        if self.itch_revision != ledger.itch.get_revision() {
            self.add_itch_barrier(ledger);
        }
        self.chunk.span.end = get_position(ledger);
        // Retention removes whole periods, so a chunk ends with one.
        let is_due = self.chunk_length >= self.max_chunk_length
            || self.period_count != count_periods(ledger);
        (is_due && !ledger.is_paused()).then(|| self.finish_chunk(ledger))
    }

    #[cold]
    fn add_itch_barrier(&mut self, ledger: &Ledger) {
        self.itch_revision = ledger.itch.get_revision();
        let last_entry_index = ledger.applied_index + u64::from(ledger.is_paused());
        let OutputPosition { entry_index, counts } = self.chunk.span.end;
        match self.chunk.itch_barriers.last_mut() {
            Some(last) if last.last_entry_index >= entry_index => {
                last.last_entry_index = last_entry_index
            }
            _ => (self.chunk.itch_barriers)
                .push(ItchBarrier { feed_number: counts.feed_number, last_entry_index }),
        }
    }

    /// Ends the chunk after the last slice, which must have completed an entry.
    #[cold]
    pub(super) fn finish_chunk(&mut self, ledger: &Ledger) -> MemoryChunk {
        self.finish_block();
        (self.chunk_length, self.period_count) = (0, count_periods(ledger));
        std::mem::replace(&mut self.chunk, MemoryChunk::new(get_position(ledger)))
    }

    /// Returns the open chunk. It can end with part of the output of the entry after its span.
    pub(super) fn copy_chunk(&self) -> MemoryChunk {
        let MemoryChunk { span, blocks, itch_barriers, is_omitted } = &self.chunk;
        charge_reductions(blocks.len() / 16);
        let blocks = blocks.iter().cloned().chain(self.copy_block()).collect();
        MemoryChunk {
            span: *span,
            blocks,
            itch_barriers: itch_barriers.clone(),
            is_omitted: *is_omitted,
        }
    }
}

impl OutputSink for Recorder {
    #[inline(always)]
    fn handle_report(&mut self, routed: &RoutedReport) {
        let firm_index = match self.encoder.find_firm_index(routed) {
            Some(index) if self.block_firms[index].firm == routed.firm => index,
            _ => self.add_session(routed),
        };
        self.encoder.append_report(routed);
        let (keys, kind) = (&mut self.keys, &routed.report.kind);
        let firm = &mut self.block_firms[firm_index];
        firm.report_count += 1;
        if let Some([order_id, new_order_id]) = get_order_ids(kind) {
            keys.push(Key::from_order(order_id));
            if new_order_id != order_id {
                keys.push(Key::from_order(new_order_id));
            }
        }
        if let ReportKind::Accepted { sequence, .. } = *kind {
            keys.push(Key::from_entry(routed.report.symbol, sequence));
        } else if is_trade_report(kind) && !std::mem::replace(&mut firm.has_trade_key, true) {
            keys.push(Key::from_trading_firm(routed.firm));
            keys.extend((!std::mem::replace(&mut self.has_trade_key, true)).then_some(Key::TRADES));
        }
        if let Some(labels) = &routed.labels {
            self.has_labels = true;
            keys.extend(labels.find_request_name().map(Key::from_request_name));
        }
        self.counts.report_count = routed.position;
        if self.encoder.get_length() >= self.block_length {
            self.finish_block();
        }
    }

    #[inline(always)]
    fn handle_feed_message(&mut self, message: &FeedMessage) {
        self.encoder.append_message(message);
        self.counts.feed_number = message.number;
        if self.encoder.get_length() >= self.block_length {
            self.finish_block();
        }
    }

    fn handle_generation(&mut self, generation: u64) {
        (self.generation, self.counts.feed_number) = (generation, generation);
        self.finish_block();
        self.firms.clear();
    }
}
