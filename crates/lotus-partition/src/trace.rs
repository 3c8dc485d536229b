//! Collects the reports of the orders that have had an id, from the chunks or a replay of the log.
//!
//! An order may get the id at its last replace. So a first pass finds the orders, and a second
//! stores their reports and those of no others. A quote has no report before it trades, so only a
//! replay can follow the id of one.

use crate::recording::{Key, get_order_ids};
use lotus_book::RestingOrder;
use lotus_ledger::{OutputSink, Replay, RoutedReport};
use lotus_types::{
    Action, AppliedRequest, LabeledReport, OrderId, ReportKind, Sequence, SessionId, Symbol,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, HashMap};

/// Lower numbers belong to the orders that rest at the start of the replay.
const FIRST_REPORT_NUMBER: u64 = 1 << 32;

/// Selects the orders of a trace.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TraceFilter {
    /// A native order id, a `ClOrdID`, or the venue's `OrderID`, such as `AAPL-17`.
    pub id: String,
    /// Only this instrument's orders.
    pub symbol: Option<Symbol>,
    /// Only this session's orders.
    pub session: Option<SessionId>,
}

/// The life of one order, across replaces.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OrderTrace {
    /// The instrument.
    pub symbol: Symbol,
    /// The owner.
    pub session: SessionId,
    /// Whether it already rested at the start of the replay, so that its first reports are missing.
    pub is_carried: bool,
    /// Whether it still rested where a gap in the log begins, so that its last reports are missing.
    pub is_truncated: bool,
    /// The state of a quote, if a mass quote has set it.
    pub quote_state: Option<OrderState>,
    /// Oldest first.
    pub reports: Vec<LabeledReport>,
}

/// What has become of an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OrderState {
    /// It rests in the book.
    Open,
    /// All of it has traded.
    Filled,
    /// Its member or the venue has removed it.
    Canceled,
    /// It never entered the book.
    Rejected,
    /// It was open where a lost range of the log begins.
    Unknown,
}

impl OrderTrace {
    fn new(symbol: Symbol, session: SessionId, is_carried: bool) -> Self {
        let (quote_state, reports) = Default::default();
        Self { symbol, session, is_carried, is_truncated: false, quote_state, reports }
    }

    /// Returns the state after the last report.
    pub fn get_state(&self) -> OrderState {
        if let Some(state) = self.quote_state {
            return state;
        } else if self.is_truncated {
            return OrderState::Unknown;
        }
        let state = self.reports.iter().rev().find_map(|labeled| get_state(&labeled.report.kind));
        state.unwrap_or(if self.is_carried { OrderState::Open } else { OrderState::Rejected })
    }

    /// Returns the number in the venue's `OrderID`, unless the reports do not show it.
    pub fn find_entry_sequence(&self) -> Option<Sequence> {
        self.reports.iter().find_map(find_entry_sequence)
    }
}

fn find_entry_sequence(LabeledReport { report, labels }: &LabeledReport) -> Option<Sequence> {
    match report.kind {
        ReportKind::Accepted { sequence, .. } => Some(sequence),
        _ => Some(labels.as_ref()?.order?.entry_sequence),
    }
}

/// Returns the order's state after a report, or `None` if the report changes nothing.
fn get_state(kind: &ReportKind) -> Option<OrderState> {
    match kind {
        ReportKind::Executed { open_quantity, .. } if open_quantity.0 == 0 => {
            Some(OrderState::Filled)
        }
        ReportKind::Accepted { .. } | ReportKind::Replaced { .. } | ReportKind::Executed { .. } => {
            Some(OrderState::Open)
        }
        ReportKind::Canceled { .. } => Some(OrderState::Canceled),
        _ => None,
    }
}

/// Names a live order.
pub(crate) type OrderKey = (Symbol, SessionId, OrderId);

pub(crate) struct Tracer {
    pub filter: TraceFilter,
    /// The id as a `ClOrdID`, and as a number.
    order_ids: [OrderId; 2],
    /// The id as the venue's `OrderID`.
    entry: Option<(Symbol, Sequence)>,
    /// Gives the reports of one order the same number, across replaces and the reuse of ids.
    live_numbers: HashMap<OrderKey, u64>,
    /// The selected live quotes that this pass has seen enter, and that have had no report.
    unreported_quotes: BTreeSet<OrderKey>,
    /// The orders that rested at the start of this pass, or after one of its gaps.
    carried_count: u64,
    /// The gaps that this pass has skipped.
    gap_count: u32,
    /// Whether this is the second pass.
    is_collecting: bool,
    /// By `gap_count` and number.
    pub traces: BTreeMap<(u32, u64), OrderTrace>,
}

impl Tracer {
    pub fn new(filter: TraceFilter) -> Self {
        let id = filter.id.as_str();
        let entry = id.rsplit_once('-').and_then(|(symbol, sequence)| {
            Some((Symbol::parse_untrusted(symbol).ok()?, Sequence(sequence.parse().ok()?)))
        });
        Self {
            order_ids: [OrderId::from_client_order_id(id), OrderId::from_operator_text(id)],
            entry,
            filter,
            live_numbers: HashMap::new(),
            unreported_quotes: BTreeSet::new(),
            carried_count: 0,
            gap_count: 0,
            is_collecting: false,
            traces: BTreeMap::new(),
        }
    }

    /// Returns whether the searched `OrderID` can be that of an order which rests in `replay` but no
    /// longer shows it: one without a label that has since moved in its queue.
    pub(crate) fn needs_earlier_start(&self, Replay { ledger, books, .. }: &Replay) -> bool {
        let Some((symbol, sequence)) = self.entry else { return false };
        ledger.find_instrument(symbol).is_some_and(|index| {
            books.get_book(index).iterate_live_orders().any(|order| {
                order.reference > sequence
                    && self.is_in_scope(symbol, order.session)
                    && ledger.find_order_label(order.session, order.order_id, symbol).is_none()
            })
        })
    }

    /// Returns whether the searched id is that of a quote, whose changes the chunks lack.
    pub(crate) fn has_quote_id(&self) -> bool {
        self.order_ids.iter().any(|order_id| order_id.is_quote())
    }

    /// Forgets what the earlier passes have found.
    pub fn restart_search(&mut self) {
        *self = Self::new(self.filter.clone());
    }

    /// Numbers the orders that rest in the state from which a pass starts.
    pub fn start_pass(&mut self, Replay { ledger, books, .. }: &Replay) {
        for book in books.iterate_books() {
            let symbol = book.get_instrument().symbol;
            for RestingOrder { session, order_id, reference, .. } in book.iterate_live_orders() {
                if !self.is_in_scope(symbol, session) {
                    continue;
                }
                let number = self.carried_count;
                self.carried_count += 1;
                self.live_numbers.insert((symbol, session, order_id), number);
                let label = ledger.find_order_label(session, order_id, symbol);
                if self.order_ids.contains(&order_id)
                    || self.entry
                        == Some((symbol, label.map_or(reference, |label| label.entry_sequence)))
                {
                    let trace = OrderTrace::new(symbol, session, true);
                    self.traces.insert((self.gap_count, number), trace);
                }
            }
        }
    }

    /// Continues the pass at `replay`. An id may name another order after the gap, so no trace does.
    pub fn skip_gap(&mut self, replay: &Replay) {
        for (_, number) in self.live_numbers.drain() {
            self.traces
                .entry((self.gap_count, number))
                .and_modify(|trace| trace.is_truncated = true);
        }
        self.unreported_quotes.clear();
        self.gap_count += 1;
        self.start_pass(replay);
    }

    fn is_in_scope(&self, symbol: Symbol, session: SessionId) -> bool {
        self.filter.symbol.is_none_or(|only| only == symbol)
            && self.filter.session.is_none_or(|only| only == session)
    }

    /// Ends a pass. Returns whether the same reports must be replayed again.
    pub fn finish_pass(&mut self) -> bool {
        let is_repeated =
            !std::mem::replace(&mut self.is_collecting, true) && !self.traces.is_empty();
        let quotes = std::mem::take(&mut self.unreported_quotes);
        for ((symbol, session, _), number) in quotes.into_iter().zip(0..).filter(|_| !is_repeated) {
            let mut trace = OrderTrace::new(symbol, session, false);
            trace.quote_state = Some(OrderState::Open);
            self.traces.insert((self.gap_count + 1, number), trace);
        }
        self.live_numbers.clear();
        (self.carried_count, self.gap_count) = (0, 0);
        is_repeated
    }

    /// Returns the keys of the reports that can select an order.
    pub fn list_filter_keys(&self) -> Vec<Key> {
        let entry_key = self.entry.map(|(symbol, sequence)| Key::from_entry(symbol, sequence));
        let keys = self.order_ids.map(Key::from_order).into_iter().chain(entry_key);
        keys.chain([Key::from_request_name(&self.filter.id)]).collect()
    }

    /// Iterates over the live orders that are selected.
    pub fn iterate_selected_orders(&self) -> impl Iterator<Item = OrderKey> {
        let is_selected = |number: u64| self.traces.contains_key(&(self.gap_count, number));
        self.live_numbers
            .iter()
            .filter(move |(_, number)| is_selected(**number))
            .map(|(order, _)| *order)
    }

    /// Returns whether a report about `order_ids` selects its order.
    pub fn is_selected(
        &self,
        session: SessionId,
        labeled: &LabeledReport,
        order_ids: [OrderId; 2],
    ) -> bool {
        let request = labeled.labels.as_ref().and_then(|labels| labels.request.as_ref());
        self.is_in_scope(labeled.report.symbol, session)
            && (order_ids.iter().any(|order_id| self.order_ids.contains(order_id))
                || request.is_some_and(|request| request.client_order_id == *self.filter.id)
                || self.entry.is_some_and(|(symbol, sequence)| {
                    symbol == labeled.report.symbol
                        && find_entry_sequence(labeled) == Some(sequence)
                }))
    }

    /// Examines the partition's report at `position`.
    pub fn add_report(&mut self, position: u64, session: SessionId, labeled: &LabeledReport) {
        let (symbol, kind) = (labeled.report.symbol, &labeled.report.kind);
        let Some(order_ids) = get_order_ids(kind).filter(|_| self.is_in_scope(symbol, session))
        else {
            return;
        };
        // Its order may have finished, and another may have that id now.
        if let ReportKind::TradeBroken(execution) = kind {
            let is_execution =
                |other: &LabeledReport| other.report.number == execution.execution_number;
            let trace = self.traces.values_mut().find(|trace| {
                (trace.symbol, trace.session) == (symbol, session)
                    && trace.reports.iter().any(is_execution)
            });
            return trace.into_iter().for_each(|trace| trace.reports.push(labeled.clone()));
        }
        if get_state(kind).is_some() {
            self.unreported_quotes.remove(&(symbol, session, order_ids[0]));
        }
        let live_number = self.live_numbers.remove(&(symbol, session, order_ids[0]));
        let number = live_number.unwrap_or(FIRST_REPORT_NUMBER + position);
        if get_state(kind).map_or(live_number.is_some(), |state| state == OrderState::Open) {
            self.live_numbers.insert((symbol, session, order_ids[1]), number);
        }
        if self.is_collecting {
            self.traces
                .entry((self.gap_count, number))
                .and_modify(|trace| trace.reports.push(labeled.clone()));
        } else if self.is_selected(session, labeled, order_ids) {
            let trace = OrderTrace::new(symbol, session, number < FIRST_REPORT_NUMBER);
            self.traces.entry((self.gap_count, number)).or_insert(trace);
        }
    }
}

impl OutputSink for Tracer {
    fn handle_quote_action(&mut self, AppliedRequest { session, request, .. }: &AppliedRequest) {
        let key @ (symbol, _, order_id) = (request.symbol, *session, request.action.get_order_id());
        if !self.order_ids.contains(&order_id) || !self.is_in_scope(symbol, *session) {
            return;
        }
        match request.action {
            Action::New { .. } => {
                self.live_numbers.remove(&key);
                self.unreported_quotes.insert(key);
            }
            // The number stays for the report that follows if the quote has traded.
            Action::Cancel { .. } => {
                self.unreported_quotes.remove(&key);
                if let Some(&number) = self.live_numbers.get(&key)
                    && let Some(trace) = self.traces.get_mut(&(self.gap_count, number))
                {
                    trace.quote_state = Some(OrderState::Canceled);
                }
            }
            Action::Replace { .. } | Action::Protection(_) | Action::MassQuote { .. } => {}
        }
    }

    fn handle_report(&mut self, routed: &RoutedReport) {
        self.add_report(routed.position, routed.session, &routed.to_labeled_report());
    }
}
