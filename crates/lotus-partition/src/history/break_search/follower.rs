//! Collects what the break of one trade needs from the output of a replay.

use super::TradeState;
use super::cross::CrossFollower;
use lotus_ledger::{OutputSink, Replay, RoutedReport};
use lotus_types::{
    BookControl, BreakAttempt, BreakCommand, BrokenExecution, BrokenSide, DayBoundary, FeedEvent,
    FeedMessage, Price, ReportKind, Sequence, Symbol, Timestamp, TradeBreak,
};
use std::ops::RangeInclusive;

/// A reference price, from a trade or else from the operator.
#[derive(Clone, Copy, PartialEq)]
struct PriceEntry {
    trade_sequence: Option<Sequence>,
    price: Price,
    timestamp: Timestamp,
}

pub(super) struct TradeFollower {
    symbol: Symbol,
    trade_sequence: Sequence,
    pub sides: Vec<BrokenSide>,
    is_broken: bool,
    precedes_generation: bool,
    is_format_1_trade: bool,
    /// The events of the current day up to this one precede the replay.
    omitted_sequence: Sequence,
    /// The last price and the reference price before `prices`, unless a break has made them unknown.
    initial_prices: Option<(Option<Price>, Option<Price>)>,
    /// Without those of broken trades.
    prices: Vec<PriceEntry>,
    /// The instrument's last event, and its last one before the volatility anchor was last removed.
    last_sequence: Sequence,
    reset_sequence: Sequence,
    crosses: CrossFollower,
    rules_version: u16,
}

impl TradeFollower {
    pub fn new(symbol: Symbol, trade_sequence: Sequence) -> Self {
        Self {
            symbol,
            trade_sequence,
            sides: Vec::new(),
            is_broken: false,
            precedes_generation: false,
            is_format_1_trade: false,
            omitted_sequence: Sequence(0),
            initial_prices: Some((None, None)),
            prices: Vec::new(),
            last_sequence: Sequence(0),
            reset_sequence: Sequence(0),
            crosses: CrossFollower::default(),
            rules_version: 0,
        }
    }

    /// Starts again at `replay`, which is within the current day if `is_late`.
    pub fn start_replay(&mut self, replay: &Replay, is_late: bool) {
        *self = Self::new(self.symbol, self.trade_sequence);
        self.rules_version = replay.ledger.get_rules_version();
        if let Some(index) = replay.ledger.find_instrument(self.symbol) {
            let book = replay.books.get_book(index);
            self.initial_prices = Some((book.get_last_price(), book.get_reference_price()));
            if is_late {
                self.omitted_sequence = book.get_last_sequence();
            }
        }
    }

    /// Returns `None` if the state depends on the part of the day that precedes the replay.
    pub fn compute_state(&self, replay: &Replay) -> Option<TradeState> {
        let Self { symbol, trade_sequence, is_format_1_trade, .. } = *self;
        let index = replay.ledger.find_instrument(symbol).filter(|_| !symbol.is_reserved());
        let Some(index) = index.filter(|_| !self.sides.is_empty()) else {
            let is_omitted = (Sequence(1)..=self.omitted_sequence).contains(&trade_sequence);
            return (index.is_none() || !is_omitted).then_some(TradeState::Missing);
        };
        let is_trade = |entry: &PriceEntry| entry.trade_sequence == Some(trade_sequence);
        let position = self.prices.iter().rposition(is_trade).filter(|_| !self.is_broken);
        let Some(position) = position else { return Some(TradeState::Broken) };
        if self.precedes_generation && self.rules_version < 5 {
            return Some(TradeState::BeforeGeneration);
        }
        let (earlier, later) = (&self.prices[..position], &self.prices[position + 1..]);
        let mut others = earlier.iter().chain(later).rev();
        let reference_price = match others.clone().next() {
            Some(entry) => Some(entry.price),
            None => self.initial_prices?.1,
        };
        let last_price = match others.find(|entry| entry.trade_sequence.is_some()) {
            Some(entry) => Some(entry.price),
            None => self.initial_prices?.0,
        };
        let anchor_time = replay.books.get_book(index).get_anchor().map(|(_, since)| since);
        Some(TradeState::Standing(Box::new(BreakAttempt {
            command: BreakCommand {
                symbol,
                last_sequence: replay.books.get_book(index).get_last_sequence(),
                change: TradeBreak { trade_sequence, last_price, reference_price },
                sides: self.sides.clone(),
            },
            price_change_count: replay.ledger.get_price_change_count(),
            anchor_times: self.find_anchor_times(position, anchor_time),
            is_format_1_trade,
            cross: self.crosses.cross,
        })))
    }

    /// Returns the start times of the anchors that have, or may get, their price from the trade at
    /// `position` in `prices`. `anchor_time` is that of the current anchor.
    fn find_anchor_times(
        &self,
        position: usize,
        anchor_time: Option<Timestamp>,
    ) -> Option<RangeInclusive<Timestamp>> {
        let (trade, next) = (&self.prices[position], self.prices.get(position + 1));
        let previous_price =
            self.prices[..position].last().map(|it| it.price).or_else(|| self.initial_prices?.1);
        // All trades of one log entry have the same timestamp, whether or not they precede the anchor.
        let precedes_anchor = |entry: &PriceEntry| {
            anchor_time.is_none_or(|time| entry.timestamp < time)
                || entry.trade_sequence.is_none_or(|sequence| sequence <= self.reset_sequence)
        };
        let is_source = match precedes_anchor(trade) {
            true => !next.is_some_and(precedes_anchor),
            false => previous_price.is_none(),
        };
        let first_time = match anchor_time {
            Some(time) if is_source => time,
            Some(time) => trade.timestamp.max(Timestamp(time.0.saturating_add(1))),
            None => trade.timestamp,
        };
        // Only the last price can be that of a later anchor.
        let last_time = if next.is_some() { anchor_time? } else { Timestamp(u64::MAX) };
        (previous_price != Some(trade.price)).then_some(first_time..=last_time)
    }

    /// Precedes a new ITCH session, in which no earlier trade has a match number.
    fn forget_trades(&mut self) {
        (self.sides, self.omitted_sequence) = (Vec::new(), Sequence(0));
        self.crosses = CrossFollower::default();
    }

    fn has_standing_trade(&self) -> bool {
        self.prices.iter().any(|entry| entry.trade_sequence.is_some())
    }
}

impl OutputSink for TradeFollower {
    fn handle_report(&mut self, routed: &RoutedReport) {
        if routed.report.symbol != self.symbol {
            return;
        }
        if let Some(change) = routed.to_order_change(self.rules_version) {
            self.sides.iter_mut().for_each(|side| side.apply_change(&change));
        }
        if let ReportKind::TradeBroken(execution) = &routed.report.kind {
            self.crosses.handle_break(execution);
        }
        // The initial price may be that of the broken trade, and the break has not named the one before.
        if let ReportKind::TradeBroken(execution) = routed.report.kind
            && execution.trade_sequence <= self.omitted_sequence
            && self.has_standing_trade()
        {
            self.initial_prices.take_if(|prices| prices.0 == Some(execution.price));
        }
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
        let entry = PriceEntry {
            trade_sequence: Some(sequence),
            price,
            timestamp: routed.report.timestamp,
        };
        if self.prices.last() != Some(&entry) {
            self.prices.push(entry);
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
            let labels = routed.decode_labels().unwrap_or_default();
            self.is_format_1_trade = labels.is_format_1;
            let details = lotus_types::OrderDetails { label: labels.order, is_expired: false };
            self.sides.push(BrokenSide { session: routed.session, execution, details });
        }
    }

    fn handle_rules_version(&mut self, version: u16) {
        self.rules_version = version;
    }

    fn handle_feed_message(&mut self, message: &FeedMessage) {
        if message.symbol == self.symbol {
            self.crosses.handle_message(message, self.trade_sequence, self.rules_version);
            self.last_sequence = message.sequence;
            if matches!(message.event, FeedEvent::PhaseChanged { .. }) {
                self.reset_sequence = message.sequence;
            }
        }
    }

    fn handle_control(&mut self, timestamp: Timestamp, symbol: Symbol, control: BookControl) {
        if symbol == self.symbol
            && matches!(
                control,
                BookControl::SetReferencePrice(_)
                    | BookControl::RemoveReferencePrice
                    | BookControl::BreakTrade { keeps_anchor: false, .. }
            )
        {
            self.reset_sequence = self.last_sequence;
        }
        match control {
            _ if symbol != self.symbol => {}
            BookControl::SetReferencePrice(price) => {
                self.prices.push(PriceEntry { trade_sequence: None, price, timestamp });
            }
            BookControl::RemoveReferencePrice => {
                (self.initial_prices, self.prices) = (Some((None, None)), Vec::new());
            }
            BookControl::BreakTrade { change, .. } => {
                self.prices.retain(|entry| entry.trade_sequence != Some(change.trade_sequence));
                self.is_broken |= change.trade_sequence == self.trade_sequence;
                if !self.has_standing_trade() {
                    self.initial_prices = Some((change.last_price, change.reference_price));
                }
            }
            BookControl::EndDay => self.forget_trades(),
            BookControl::StartGeneration(_) => self.precedes_generation = !self.sides.is_empty(),
            _ => {}
        }
    }

    fn handle_day_end(&mut self, _: &DayBoundary) {
        self.forget_trades();
    }
}
