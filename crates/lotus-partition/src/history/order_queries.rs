//! An operator's searches for orders. These block, so they run as background jobs.

use super::queries::precedes_trades;
use super::{ArchivedReplay, History, HistoryError, LogView, apply_log_slices};
use crate::recording::RecordedReport;
use crate::trace::{OrderTrace, TraceFilter, Tracer};
use lotus_book::RestingOrder;
use lotus_ledger::{Ledger, Replay};
use lotus_types::{DayBoundary, FirmId, OrderLabel, PartitionId, SessionId, Symbol};
use serde::{Deserialize, Serialize};
use std::path::PathBuf;

/// A step of a search ends after this much log, so that other jobs get their turn.
pub(super) const STEP_LOG_BYTES: u64 = 4 << 20;

/// Selects the open orders that match every filter that is given.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OrderQuery {
    /// Only this firm's orders.
    pub firm: Option<FirmId>,
    /// Only this session's orders.
    pub session: Option<SessionId>,
    /// Only this instrument's orders.
    pub symbol: Option<Symbol>,
    /// Further orders are only counted.
    pub max_count: usize,
}

/// An order in a book.
#[derive(Clone, Copy, Debug)]
pub struct OpenOrder {
    /// The instrument.
    pub symbol: Symbol,
    /// Its state.
    pub order: RestingOrder,
    /// Its FIX identifiers.
    pub label: Option<OrderLabel>,
}

/// A trace on a running node.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TraceQuery {
    /// The orders.
    pub filter: TraceFilter,
    /// The replay starts no later than this trading day, as far as the history is retained.
    pub first_day_number: u32,
}

/// Returns whether `ledger` has no report of the day `day_number`.
fn precedes_reports(Ledger { trading_day, sessions, .. }: &Ledger, day_number: u32) -> bool {
    let day_start = trading_day.get_last_boundary().map_or(0, |last| last.report_count);
    (trading_day.get_day_number(), sessions.get_report_count()) <= (day_number, day_start)
}

impl History {
    /// Starts no later than `day_number` does, as far as the history is retained.
    pub(super) fn start_replay_of_day(&self, day_number: u32) -> Result<Replay, HistoryError> {
        let replay = self.start_replay(|ledger| precedes_reports(ledger, day_number))?;
        // A gap must not pass for retention, because another replica has what precedes it.
        match self.explain_late_start(&replay) {
            error if error.is_temporary() && !precedes_trades(&replay.ledger, day_number) => {
                Err(error)
            }
            _ => Ok(replay),
        }
    }

    /// Adds to `replays`, newest first, those of the earlier ranges of the log from `day_number` on.
    fn add_replays_before_gaps(
        &self,
        replays: &mut Vec<(Replay, LogView)>,
        day_number: u32,
    ) -> Result<(), HistoryError> {
        while let Some((Replay { ledger, .. }, _)) = replays.last()
            && !precedes_trades(ledger, day_number)
            && let Some(earlier) = self.start_replay_before_gap(ledger.applied_index, |it| {
                precedes_reports(it, day_number)
            })?
        {
            replays.push(earlier);
        }
        Ok(())
    }

    /// Returns the selected orders, by instrument and in priority order, and their total count.
    pub fn find_open_orders(
        &self,
        query: OrderQuery,
    ) -> Result<(Vec<OpenOrder>, usize), HistoryError> {
        let Replay { ledger, books, .. } = &self.advance_state(None)?;
        let mut orders = (books.iterate_books().zip(ledger.get_instruments()))
            .filter(|(_, instrument)| query.symbol.is_none_or(|only| only == instrument.symbol))
            .flat_map(|(book, instrument)| {
                let selected = book.iterate_live_orders().filter(|order| {
                    query.session.is_none_or(|only| only == order.session)
                        && query.firm.is_none_or(|only| only == order.firm)
                });
                Vec::from_iter(selected.map(|order| (instrument.symbol, order)))
            });
        let listed =
            Vec::from_iter(orders.by_ref().take(query.max_count).map(|(symbol, order)| {
                OpenOrder {
                    symbol,
                    order,
                    label: ledger.find_order_label(order.session, order.order_id, symbol),
                }
            }));
        let total_count = listed.len() + orders.count();
        Ok((listed, total_count))
    }
}

/// A trace that proceeds in steps.
pub struct TraceSearch {
    history: History,
    first_day_number: u32,
    tracer: Tracer,
    /// The ranges between gaps that remain in this pass, newest first. Empty between two passes.
    replays: Vec<(Replay, LogView)>,
    /// Where each range of the last pass started. The tracer's passes must agree on that.
    start_indexes: Vec<u64>,
    archive_directory: Option<(PathBuf, PartitionId)>,
    /// Whether the retained history starts within a day, whose earlier parts may be archived.
    needs_parts: bool,
    has_started: bool,
}

impl TraceSearch {
    /// Prepares the search without reading anything.
    pub fn new(history: History, TraceQuery { filter, first_day_number }: TraceQuery) -> Self {
        let (tracer, (replays, start_indexes, archive_directory, needs_parts)) =
            (Tracer::new(filter), Default::default());
        Self {
            history,
            first_day_number,
            tracer,
            replays,
            start_indexes,
            archive_directory,
            needs_parts,
            has_started: false,
        }
    }

    /// Sets where the parts of a day are that retention has removed from `partition`.
    pub fn set_archive_directory(&mut self, directory: PathBuf, partition: PartitionId) {
        self.archive_directory = Some((directory, partition));
    }

    /// Returns whether the next step may read the archive directory.
    pub fn reads_archive_directory(&self) -> bool {
        self.needs_parts
    }

    /// Returns the number of orders and reports that the search holds.
    pub fn count_results(&self) -> usize {
        self.tracer.traces.values().map(|trace| 1 + trace.reports.len()).sum()
    }

    /// Returns the traces if the chunks have all that they need.
    fn read_chunks(&self) -> Result<Option<Vec<OrderTrace>>, HistoryError> {
        let history = &self.history;
        let first_index = history.log.archive.get_coverage().first_index;
        let expired_day = history.days.boundaries.iter().find(|it| it.index == first_index);
        let min_day_number = expired_day.map_or(1, |boundary| boundary.day_number + 1);
        let mut day_number = self.first_day_number.max(min_day_number);
        let mut tracer = Tracer::new(self.tracer.filter.clone());
        let replay = loop {
            let boundary = history.days.find_previous_boundary(day_number);
            let index = boundary.map_or(0, |boundary| boundary.index);
            if history.list_chunks_after(index).is_empty() {
                return Ok(None);
            }
            let replay = match history.start_replay_at(index) {
                Ok(replay) if replay.ledger.applied_index == index => replay,
                Err(error) if !error.is_temporary() => return Err(error),
                _ => return Ok(None),
            };
            let is_retained = |it: &&DayBoundary| it.day_number >= min_day_number;
            match boundary.filter(is_retained).filter(|_| tracer.needs_earlier_start(&replay)) {
                Some(boundary) => day_number = boundary.day_number,
                None => break replay,
            }
        };
        tracer.start_pass(&replay);
        let position = replay.ledger.sessions.get_report_count();
        let Some(reports) = history.read_order_reports(position, &tracer)? else { return Ok(None) };
        loop {
            for RecordedReport { position, session, labeled, .. } in &reports {
                tracer.add_report(*position, *session, labeled);
            }
            if !tracer.finish_pass() {
                return Ok(Some(tracer.traces.into_values().collect()));
            }
            tracer.start_pass(&replay);
        }
    }

    /// Reads the chunks, or replays the next part of the log. Returns the traces after the last step.
    pub fn run_step(&mut self) -> Result<Option<Vec<OrderTrace>>, HistoryError> {
        if !std::mem::replace(&mut self.has_started, true)
            && !self.tracer.has_quote_id()
            && let Some(traces) = self.read_chunks()?
        {
            return Ok(Some(traces));
        }
        let Self { history, tracer, .. } = self;
        let Some((replay, log)) = self.replays.last_mut() else {
            let (mut replay, mut parts) =
                (history.start_replay_of_day(self.first_day_number)?, Vec::new());
            let day_number = replay.ledger.trading_day.get_day_number();
            if let Some((directory, partition)) = &self.archive_directory
                && day_number >= self.first_day_number
                && !precedes_trades(&replay.ledger, day_number)
            {
                if !std::mem::replace(&mut self.needs_parts, true) {
                    return Ok(None);
                }
                let copies = history.open_archived_parts(directory, *partition, day_number);
                if let Some(archived) = history.start_archived_replay(&copies) {
                    ArchivedReplay { replay, parts } = archived;
                    replay.ledger.set_amendments(&history.amendments)?;
                }
                // A part is missing or unreadable, so the trace could omit reports.
                if !precedes_trades(&replay.ledger, day_number) {
                    return Err(HistoryError::Expired(replay.ledger.applied_index));
                }
            }
            if (2..=self.first_day_number).contains(&day_number)
                && tracer.needs_earlier_start(&replay)
            {
                self.first_day_number = day_number - 1;
            } else {
                self.replays.push((replay, history.extend_log(&parts)));
                history.add_replays_before_gaps(&mut self.replays, self.first_day_number)?;
                let indexes = self.replays.iter().map(|(replay, _)| replay.ledger.applied_index);
                let start_indexes = Vec::from_iter(indexes);
                if start_indexes != self.start_indexes {
                    self.start_indexes = start_indexes;
                    tracer.restart_search();
                }
                self.replays.last().inspect(|(replay, _)| tracer.start_pass(replay));
            }
            return Ok(None);
        };
        let end_bytes = replay.ledger.applied_bytes + STEP_LOG_BYTES;
        apply_log_slices(replay, log, tracer, |ledger, _| ledger.applied_bytes < end_bytes)?;
        if replay.ledger.applied_index < log.get_last_index() {
            return Ok(None);
        }
        self.replays.pop();
        if let Some((replay, _)) = self.replays.last() {
            tracer.skip_gap(replay);
            return Ok(None);
        }
        let is_complete = !tracer.finish_pass();
        Ok(is_complete.then(|| std::mem::take(&mut tracer.traces).into_values().collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{TestLog, create_order};
    use lotus_ledger::{Command, MarketCommand};
    use lotus_types::{Action, OrderId, Price, Quantity, Side, TimeInForce};

    #[test]
    fn traces_a_carried_native_order_by_its_venue_id() {
        for is_replaced in [false, true] {
            let (mut log, mut order) = (TestLog::new(), create_order(7, Side::Buy, 5));
            if let Action::New { time_in_force, .. } = &mut order {
                *time_in_force = TimeInForce::GoodTillCancel;
            }
            let (order_id, new_order_id, side) = (OrderId(7), OrderId(8), Side::Buy);
            let replace = Action::Replace {
                order_id,
                new_order_id,
                side,
                price: Price(49),
                quantity: Quantity(5),
            };
            log.append_actions(1, [order].into_iter().chain(is_replaced.then_some(replace)));
            let end_day = MarketCommand::EndDay { day_number: 1, scheduled_time: None };
            let advance = MarketCommand::Advance(0);
            log.append_commands(
                [end_day, advance, advance, MarketCommand::FinishDay].map(Command::Market),
            );
            log.write_snapshots(u64::MAX / 2);
            let history = log.get_history();
            if !is_replaced {
                history.log.archive.set_first_index(history.get_last_index()).unwrap();
            }
            let filter = TraceFilter { id: "A-1".to_owned(), symbol: None, session: None };
            let mut search = TraceSearch::new(history, TraceQuery { filter, first_day_number: 2 });

            let traces = std::iter::repeat_with(|| search.run_step().unwrap()).flatten().next();

            assert_eq!(traces.unwrap().len(), 1, "is_replaced {is_replaced}");
        }
    }
}
