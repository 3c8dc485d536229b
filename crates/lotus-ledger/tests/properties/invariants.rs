//! Recounts the ledger's running sums from the books, and the books from the output.

use crate::output::Output;
use crate::runner::{Failure, check_condition};
use lotus_book::BookRef;
use lotus_ledger::Replay;
use lotus_types::*;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Invariants {
    /// The displayed orders according to the feed.
    displayed_orders: BTreeMap<(Symbol, Sequence), (Price, Quantity)>,
    /// The applied requests minus their outcomes. Only a cancel job may leave a difference.
    unanswered_counts: BTreeMap<(SessionId, RequestId), i32>,
}

impl Invariants {
    pub fn check_entry(&mut self, replay: &Replay, output: &Output) -> Result<(), Failure> {
        for &session in &output.charged_sessions {
            let has_firm = replay.ledger.sessions.find_firm(session).is_some();
            check_condition(has_firm, "a charged session has no firm", || session.to_string())?;
        }
        check_fill_or_kill(output)?;
        self.check_outcomes(replay, output)?;
        check_removals(replay)?;
        output.feed_messages.iter().try_for_each(|message| self.apply_message(message))?;
        let mut displayed_count = 0;
        for (book, day) in
            replay.books.iterate_books().zip(replay.ledger.trading_day.instruments.iter())
        {
            check_condition(book.get_phase() == day.phase, "phase differs", || {
                format!("{book:?}")
            })?;
            check_levels(book)?;
            for order in book.iterate_orders() {
                let displayed =
                    self.displayed_orders.get(&(book.get_instrument().symbol, order.reference));
                let is_equal = displayed == Some(&(order.price, order.get_displayed_quantity()));
                check_condition(is_equal, "feed differs from book", || {
                    format!("{order:?} {displayed:?}")
                })?;
                displayed_count += 1;
            }
        }
        check_condition(
            displayed_count == self.displayed_orders.len(),
            "feed has extra orders",
            String::new,
        )?;
        check_order_counts(replay)
    }

    fn check_outcomes(&mut self, replay: &Replay, output: &Output) -> Result<(), Failure> {
        let outcomes = output
            .reports
            .iter()
            .filter_map(|it| Some(((it.session, it.report.kind.get_request_id()?), -1)));
        for (key, change) in output.applied_requests.iter().map(|&key| (key, 1)).chain(outcomes) {
            *self.unanswered_counts.entry(key).or_default() += change;
        }
        self.unanswered_counts.retain(|_, count| *count != 0);
        let is_valid = self
            .unanswered_counts
            .values()
            .all(|&count| count > 0 && replay.ledger.has_cancel_jobs());
        check_condition(is_valid, "a request has no single outcome", || {
            format!("{:?}", self.unanswered_counts)
        })
    }

    fn apply_message(&mut self, message: &FeedMessage) -> Result<(), Failure> {
        let (FeedMessage { symbol, sequence, event, .. }, orders) =
            (*message, &mut self.displayed_orders);
        let mut reduce_order = |reference, quantity: Quantity| {
            let (price, previous) = orders.remove(&(symbol, reference))?;
            let remainder = Quantity(previous.0.checked_sub(quantity.0)?);
            orders.extend((remainder.0 > 0).then_some(((symbol, reference), (price, remainder))));
            Some(())
        };
        let is_valid = match event {
            FeedEvent::Executed { reference, quantity, .. }
            | FeedEvent::AuctionExecuted { reference, quantity, .. }
            | FeedEvent::Reduced { reference, canceled_quantity: quantity, .. } => {
                reduce_order(reference, quantity).is_some()
            }
            FeedEvent::Added { price, quantity, .. } => {
                orders.insert((symbol, sequence), (price, quantity)).is_none()
            }
            FeedEvent::Replaced { reference, price, quantity } => {
                orders.insert((symbol, sequence), (price, quantity));
                orders.remove(&(symbol, reference)).is_some()
            }
            FeedEvent::Deleted { reference } => orders.remove(&(symbol, reference)).is_some(),
            _ => true,
        };
        check_condition(is_valid, "invalid feed message", || format!("{message:?}"))
    }
}

/// Checks that no fill-or-kill order, and none with a minimum quantity, trades less than that.
fn check_fill_or_kill(output: &Output) -> Result<(), Failure> {
    let mut minimums = BTreeMap::new();
    for routed in &output.reports {
        match routed.report.kind {
            ReportKind::Accepted { order_id, time_in_force, quantity, options, .. } => {
                let is_complete = time_in_force == TimeInForce::FillOrKill;
                let minimum =
                    if is_complete { quantity.0 } else { options.terms.min_quantity.into() };
                minimums.insert((routed.session, routed.report.symbol, order_id), minimum);
            }
            ReportKind::Canceled { order_id, executed_quantity, .. }
            | ReportKind::Executed {
                order_id,
                executed_quantity,
                open_quantity: Quantity(0),
                ..
            } => {
                let minimum =
                    minimums.remove(&(routed.session, routed.report.symbol, order_id)).unwrap_or(0);
                let is_valid = !(1..minimum).contains(&executed_quantity.0);
                check_condition(is_valid, "fill below minimum", || format!("{:?}", routed.report))?;
            }
            _ => {}
        }
    }
    Ok(())
}

/// Checks that no order outlives a kill switch, a delisting or its day, and no quote a halt.
fn check_removals(Replay { ledger, books }: &Replay) -> Result<(), Failure> {
    let day = &ledger.trading_day;
    for (book, index) in books.iterate_books().zip(0..).filter(|_| !ledger.has_cancel_jobs()) {
        let has_expired = ledger.follows_issued_days()
            && !day.get_expiring_instruments().contains(&index)
            && day.is_awaiting_open;
        for order in book.iterate_live_orders() {
            let risk_group = ledger.get_permissions(order.session).risk_group;
            let state = ledger.get_risk_state(RiskScope { firm: order.firm, risk_group });
            let is_killed = state.is_engaged_by_firm
                || state.is_engaged_by_operator
                || state.is_engaged_by_group;
            let is_day_order =
                order.time_in_force == TimeInForce::Day || order.time_in_force.is_auction_only();
            let is_quote = order.order_id.is_quote()
                && ledger.get_rules_version() >= 4
                && order.options.is_post_only;
            for (is_violated, signature) in [
                (is_killed, "an order outlives a kill switch"),
                (ledger.is_delisted(index), "an order outlives a delisting"),
                (has_expired && is_day_order, "an order outlives its day"),
                (is_quote && book.get_phase() == TradingPhase::Halted, "a quote outlives a halt"),
            ] {
                check_condition(!is_violated, signature, || format!("{order:?}"))?;
            }
        }
    }
    Ok(())
}

fn check_levels(book: BookRef) -> Result<(), Failure> {
    let mut sums = BTreeMap::new();
    for order in book.iterate_orders() {
        *sums.entry((order.side == Side::Sell, order.price)).or_default() +=
            u128::from(order.open_quantity.0);
    }
    let levels = [Side::Buy, Side::Sell].into_iter().flat_map(|side| {
        Vec::from_iter(
            book.iterate_levels(side).map(|(price, sum)| ((side == Side::Sell, price), sum)),
        )
    });
    check_condition(sums == levels.collect(), "level sums differ", || format!("{book:?}"))?;
    let prices = book.get_best_price(Side::Buy).zip(book.get_best_price(Side::Sell));
    let is_crossed = book.get_phase() == TradingPhase::Continuous
        && prices.is_some_and(|(bid, offer)| bid >= offer);
    check_condition(!is_crossed, "continuous book is crossed", || format!("{book:?}"))
}

fn check_order_counts(Replay { ledger, books }: &Replay) -> Result<(), Failure> {
    let (mut counts, mut minimum_values) = (BTreeMap::new(), BTreeMap::new());
    for book in books.iterate_books() {
        for order in book.iterate_live_orders() {
            *counts.entry(order.session).or_insert(0) += 1;
            let scope = RiskScope {
                firm: order.firm,
                risk_group: ledger.get_permissions(order.session).risk_group,
            };
            for scope in scope.iterate_enclosing() {
                *minimum_values.entry(scope).or_insert(0) +=
                    u128::from(order.price.0) * u128::from(order.open_quantity.0);
            }
        }
    }
    let mut is_equal = true;
    ledger.sessions.scan_records(0, usize::MAX, |record| {
        is_equal &= record.open_order_count == counts.get(&record.session).copied().unwrap_or(0);
    });
    check_condition(is_equal, "open_order_count differs", || format!("{counts:?}"))?;
    for (scope, account) in ledger.get_credit().iterate_accounts(None) {
        let is_valid = match minimum_values.get(&scope) {
            Some(&minimum) => {
                account.open_value >= minimum
                    || ledger.find_credit_limit(scope).is_none()
                    || ledger.is_scanning(scope.firm)
            }
            None => account.open_value == 0,
        };
        check_condition(is_valid, "open_value differs", || {
            format!("{scope:?} has {}", account.open_value)
        })?;
    }
    Ok(())
}
