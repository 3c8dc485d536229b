//! Finds trades and orders in the chunks. Such an answer is complete only without a gap, so each
//! query returns `None` unless the chunks have all that it must examine.

use super::queries::MAX_RESULT_COUNT;
use super::recorded_streams::{MAX_STEP_CHUNK_COUNT, ignore_damage};
use super::{History, HistoryError, TradePage, TradeQuery, TradeSide};
use crate::recording::{Chunk, Key, RecordedReport, get_order_ids, select_consecutive};
use crate::trace::{OrderKey, Tracer};
use lotus_ledger::Ledger;
use lotus_types::{DayBoundary, GenerationList};
use rustc_hash::FxHashSet;
use std::collections::BTreeMap;

/// A trace of more ids or reports replays the log, in steps between which its size is limited.
const MAX_TRACE_ID_COUNT: usize = 1 << 14;
const MAX_TRACE_REPORT_COUNT: usize = 1 << 18;

/// What the captured ledger knows about its trading days.
#[derive(Clone, Default)]
pub(crate) struct DaySummary {
    pub boundaries: Vec<DayBoundary>,
    pub day_number: u32,
    report_count: u64,
    pub generations: GenerationList,
    pub cursors: super::TradeCursors,
    pub is_generation_due: bool,
}

impl DaySummary {
    pub fn new(Ledger { trading_day, sessions, generations, .. }: &Ledger) -> Self {
        Self {
            boundaries: trading_day.boundaries.clone(),
            day_number: trading_day.get_day_number(),
            report_count: sessions.get_report_count(),
            generations: generations.create_list(),
            cursors: super::TradeCursors::new(generations.iterate_report_counts()),
            is_generation_due: false,
        }
    }

    pub(super) fn find_previous_boundary(&self, day_number: u32) -> Option<&DayBoundary> {
        self.boundaries.iter().rfind(|boundary| boundary.day_number < day_number)
    }
}

impl History {
    /// Returns the chunk that has the report after `position`, and those that follow without a gap.
    fn list_chunks_after_report(&self, position: u64) -> Option<Vec<Chunk<'_>>> {
        let chunks = self.list_chunks();
        let index =
            chunks.iter().rposition(|chunk| chunk.span.start.counts.report_count <= position)?;
        let chunks = select_consecutive(&chunks[index..]);
        (position <= chunks[0].span.end.counts.report_count).then(|| chunks.to_vec())
    }

    pub(super) fn read_trades(&self, query: TradeQuery) -> Result<Option<TradePage>, HistoryError> {
        let (days, TradeQuery { day_number, firm, after_index, includes_orders }) =
            (&self.days, query);
        let day_start = days.find_previous_boundary(day_number).map_or(0, |it| it.report_count);
        let day_end = days.boundaries.iter().find(|boundary| boundary.day_number == day_number);
        let end = day_end.map_or(days.report_count, |boundary| boundary.report_count);
        let start = after_index.max(day_start);
        let is_known_day = day_end.is_some() || day_number == days.day_number;
        let Some(chunks) = self.list_chunks_after_report(start).filter(|_| is_known_day) else {
            return Ok(None);
        };
        let key = firm.map_or(Key::TRADES, Key::from_trading_firm);
        let (mut sides, mut position) = (Vec::new(), start);
        for chunk in chunks.iter().take(MAX_STEP_CHUNK_COUNT) {
            let visit = |RecordedReport { position, session, firm: own_firm, labeled, .. }| {
                if query.selects_report(&labeled.report)
                    && position > start
                    && position <= end
                    && firm.is_none_or(|only| only == own_firm)
                {
                    sides.push(TradeSide::new(
                        position,
                        own_firm,
                        session,
                        labeled,
                        &days.generations,
                    ));
                }
                // One command can have any number of reports, and is never split among chunks.
                position < end && sides.len() < MAX_RESULT_COUNT
            };
            let result = chunk.read(|reader| {
                let mut indexes = match includes_orders {
                    true => Vec::from_iter(0..reader.list_block_starts()?.len()),
                    false => reader.find_blocks(&[key])?,
                };
                if chunk.span.start.counts.report_count < start {
                    let starts = reader.list_block_starts()?;
                    indexes.retain(|index| {
                        starts.get(index + 1).is_none_or(|next| next.report_count > start)
                    });
                }
                reader.visit_reports(&indexes, visit)
            });
            if ignore_damage(result)?.is_none() {
                return Ok(None);
            }
            let full_page_end = sides.get(MAX_RESULT_COUNT - 1).map(|side| side.position);
            position = full_page_end.unwrap_or(chunk.span.end.counts.report_count.max(start));
            if position >= end || full_page_end.is_some() {
                break;
            }
        }
        let next_index = (position < end).then_some(position);
        let has_day_ended = next_index.is_none() && day_end.is_some();
        Ok((position > start || start >= end).then_some(TradePage {
            sides,
            next_index,
            last_index: position.min(end),
            has_day_ended,
        }))
    }

    /// Returns, in log order, at least the reports after `position` that belong to the orders which
    /// `tracer` selects. It follows their replaces in both directions.
    pub(super) fn read_order_reports(
        &self,
        position: u64,
        tracer: &Tracer,
    ) -> Result<Option<Vec<RecordedReport>>, HistoryError> {
        let Some(chunks) = self.list_chunks_after_report(position).filter(|chunks| {
            chunks
                .last()
                .is_some_and(|last| last.span.end.counts.report_count >= self.days.report_count)
        }) else {
            return Ok(None);
        };
        let mut search = OrderSearch {
            tracer,
            after_position: position,
            keys: tracer.list_filter_keys(),
            orders: FxHashSet::default(),
            reports: BTreeMap::new(),
        };
        tracer.iterate_selected_orders().for_each(|order| search.add_order(order));
        // How many of the keys each chunk was searched for.
        let mut progress = Vec::from_iter(chunks.into_iter().map(|chunk| (chunk, 0)));
        while progress.iter().any(|(_, key_count)| *key_count < search.keys.len()) {
            for (chunk, key_count) in &mut progress {
                if *key_count < search.keys.len()
                    && ignore_damage(search.read_chunk(chunk, key_count))? != Some(true)
                {
                    return Ok(None);
                }
            }
            progress.reverse();
        }
        Ok(Some(search.reports.into_values().collect()))
    }
}

struct OrderSearch<'a> {
    tracer: &'a Tracer,
    after_position: u64,
    /// Those of the filter, and then one for each of `orders`.
    keys: Vec<Key>,
    orders: FxHashSet<OrderKey>,
    /// By position.
    reports: BTreeMap<u64, RecordedReport>,
}

impl OrderSearch<'_> {
    fn add_order(&mut self, order: OrderKey) {
        if self.orders.insert(order) {
            self.keys.push(Key::from_order(order.2));
        }
    }

    /// Searches for the keys from `key_count` on. Returns false if the result has become too large.
    fn read_chunk(&mut self, chunk: &Chunk, key_count: &mut usize) -> lotus_journal::Result<bool> {
        chunk.read(|reader| {
            while *key_count < self.keys.len() {
                let indexes = reader.find_blocks(&self.keys[*key_count..])?;
                *key_count = self.keys.len();
                if !reader.visit_reports(&indexes, |report| self.handle_report(report))? {
                    return Ok(false);
                }
            }
            Ok(true)
        })
    }

    fn handle_report(&mut self, recorded: RecordedReport) -> bool {
        let RecordedReport { position, session, ref labeled, .. } = recorded;
        if let Some(ids) =
            get_order_ids(&labeled.report.kind).filter(|_| position > self.after_position)
        {
            let orders = ids.map(|id| (labeled.report.symbol, session, id));
            if orders.iter().any(|order| self.orders.contains(order))
                || self.tracer.is_selected(session, labeled, ids)
            {
                orders.into_iter().for_each(|order| self.add_order(order));
                self.reports.insert(position, recorded);
            }
        }
        self.keys.len() <= MAX_TRACE_ID_COUNT && self.reports.len() <= MAX_TRACE_REPORT_COUNT
    }
}
