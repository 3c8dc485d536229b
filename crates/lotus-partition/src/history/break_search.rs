//! Derives the command that breaks a trade from a replay of its day. It blocks, so it runs in jobs.

use super::order_queries::STEP_LOG_BYTES;
use super::{History, HistoryError, apply_log_slices};
use lotus_ledger::{OutputSink, Replay, RoutedReport};
use lotus_types::{
    BookControl, BreakCommand, BrokenExecution, BrokenSide, DayBoundary, Price, ReportKind,
    Sequence, Symbol, Timestamp, TradeBreak,
};

/// The state of a trade at the end of a [`History`].
pub enum TradeState {
    /// The retained history of the current day and generation has no such trade.
    Missing,
    /// The command breaks it, unless the instrument has had another event.
    Standing(Box<BreakCommand>),
    /// It has been broken.
    Broken,
}

/// Follows one trade, its two orders and the prices of its instrument.
pub struct BreakSearch {
    replay: Option<Replay>,
    follower: TradeFollower,
}

struct TradeFollower {
    symbol: Symbol,
    trade_sequence: Sequence,
    sides: Vec<BrokenSide>,
    is_broken: bool,
    /// The prices of the trades that stand, and without a sequence those of the operator.
    prices: Vec<(Option<Sequence>, Price)>,
}

impl BreakSearch {
    /// Prepares the search without reading anything.
    pub fn new(symbol: Symbol, trade_sequence: Sequence) -> Self {
        let follower = TradeFollower {
            symbol,
            trade_sequence,
            sides: Vec::new(),
            is_broken: false,
            prices: Vec::new(),
        };
        Self { replay: None, follower }
    }

    /// Returns the parties, once the trade is found.
    pub fn get_sides(&self) -> &[BrokenSide] {
        &self.follower.sides
    }

    /// Replays the next part of `history`, which may have grown since the last step. Returns `None`
    /// before its end.
    pub fn run_step(&mut self, history: &History) -> Result<Option<TradeState>, HistoryError> {
        let (symbol, follower) = (self.follower.symbol, &mut self.follower);
        let Some(replay) = &mut self.replay else {
            let day_number = history.advance_state(None)?.ledger.trading_day.get_day_number();
            let replay = self.replay.insert(history.start_replay_of_day(day_number)?);
            if let Some(index) = replay.ledger.find_instrument(symbol) {
                let book = replay.books.get_book(index);
                follower
                    .prices
                    .extend(book.get_last_price().map(|price| (Some(Sequence(0)), price)));
                follower.prices.extend(book.get_reference_price().map(|price| (None, price)));
            }
            return Ok(None);
        };
        replay.ledger.set_amendments(&history.amendments)?;
        let end_bytes = replay.ledger.applied_bytes + STEP_LOG_BYTES;
        apply_log_slices(replay, &history.log, follower, |ledger, _| {
            ledger.applied_bytes < end_bytes
        })?;
        Ok((replay.ledger.applied_index >= history.get_last_index())
            .then(|| follower.compute_state(replay)))
    }
}

impl TradeFollower {
    fn compute_state(&self, replay: &Replay) -> TradeState {
        let Self { symbol, trade_sequence, .. } = *self;
        let index = replay.ledger.find_instrument(symbol);
        let Some(index) = index.filter(|_| !self.sides.is_empty() && !symbol.is_reserved()) else {
            return TradeState::Missing;
        };
        if self.is_broken {
            return TradeState::Broken;
        }
        let mut prices = self.prices.iter().rev().filter(|entry| entry.0 != Some(trade_sequence));
        let reference_price = prices.clone().next().map(|entry| entry.1);
        let last_price = prices.find_map(|&(sequence, price)| sequence.and(Some(price)));
        TradeState::Standing(Box::new(BreakCommand {
            symbol,
            last_sequence: replay.books.get_book(index).get_last_sequence(),
            change: TradeBreak { trade_sequence, last_price, reference_price },
            sides: self.sides.clone(),
        }))
    }
}

/// Applies `routed` to `side`, if it changes that side's order.
fn follow_order(side: &mut BrokenSide, routed: &RoutedReport) {
    use ReportKind::{Canceled, Executed, Replaced};
    let (order_ids, remaining_quantity, executed_quantity, average_price) = match routed.report.kind
    {
        Replaced {
            order_id,
            new_order_id,
            open_quantity,
            executed_quantity,
            average_price,
            ..
        } => ([order_id, new_order_id], open_quantity, executed_quantity, average_price),
        Executed {
            order_id, open_quantity: remaining, executed_quantity, average_price, ..
        }
        | Canceled {
            order_id,
            canceled_quantity: remaining,
            executed_quantity,
            average_price,
            ..
        } => ([order_id; 2], remaining, executed_quantity, average_price),
        _ => return,
    };
    let previous = side.execution;
    let is_open = previous.remaining_quantity.0 > 0 && !previous.is_canceled;
    if is_open && (side.session, previous.order_id) == (routed.session, order_ids[0]) {
        let (order_id, is_canceled) = (order_ids[1], matches!(routed.report.kind, Canceled { .. }));
        side.execution = BrokenExecution {
            order_id,
            remaining_quantity,
            is_canceled,
            executed_quantity,
            average_price,
            ..previous
        };
        side.label = routed.labels.as_ref().and_then(|labels| labels.order);
    }
}

impl OutputSink for TradeFollower {
    fn handle_report(&mut self, routed: &RoutedReport) {
        if routed.report.symbol != self.symbol {
            return;
        }
        self.sides.iter_mut().for_each(|side| follow_order(side, routed));
        let ReportKind::Executed {
            sequence,
            order_id,
            side,
            price,
            quantity,
            open_quantity,
            executed_quantity,
            average_price,
            ..
        } = routed.report.kind
        else {
            return;
        };
        if self.prices.last() != Some(&(Some(sequence), price)) {
            self.prices.push((Some(sequence), price));
        }
        if sequence == self.trade_sequence {
            let execution = BrokenExecution {
                trade_sequence: sequence,
                execution_number: routed.report.number,
                order_id,
                side,
                price,
                quantity,
                remaining_quantity: open_quantity,
                is_canceled: false,
                executed_quantity,
                average_price,
            };
            let label = routed.labels.as_ref().and_then(|labels| labels.order);
            self.sides.push(BrokenSide { session: routed.session, execution, label });
        }
    }

    fn handle_control(&mut self, _: Timestamp, symbol: Symbol, control: BookControl) {
        match control {
            _ if symbol != self.symbol => {}
            BookControl::RemoveReferencePrice => self.prices.clear(),
            BookControl::SetReferencePrice(price) => self.prices.push((None, price)),
            BookControl::BreakTrade(TradeBreak { trade_sequence, .. }) => {
                self.prices.retain(|entry| entry.0 != Some(trade_sequence));
                self.is_broken |= trade_sequence == self.trade_sequence;
            }
            // Both precede a new ITCH session, in which the trade has no match number.
            BookControl::EndDay | BookControl::StartGeneration(_) => self.sides.clear(),
            _ => {}
        }
    }

    fn handle_day_end(&mut self, _: &DayBoundary) {
        self.sides.clear();
    }
}
