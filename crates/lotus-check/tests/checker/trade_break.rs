//! The contents of a trade break against the earlier reports.

use crate::history::*;
use lotus_types::*;

const TRADE_SEQUENCE: Sequence = Sequence(4);

/// Returns the correct sides of the trade in [`History::with_trade`].
fn create_sides(history: &History) -> Vec<(SessionId, BrokenExecution)> {
    let create_side = |record: &JournalRecord| {
        let JournalRecord::Report(session, report) = *record else { return None };
        let ReportKind::Executed { side, average_price, .. } = report.kind else { return None };
        let execution = BrokenExecution {
            trade_sequence: TRADE_SEQUENCE,
            execution_number: report.number,
            order_id: OrderId(1),
            side,
            price: Price(100),
            quantity: Quantity(20),
            remaining_quantity: Quantity(if session == MAKER { 30 } else { 0 }),
            is_canceled: false,
            executed_quantity: Quantity(20),
            average_price,
        };
        Some((session, execution))
    };
    history.journal.iter().filter_map(create_side).collect()
}

fn break_trade(
    history: &mut History,
    last_price: Option<Price>,
    sides: &[(SessionId, BrokenExecution)],
) {
    let change =
        TradeBreak { trade_sequence: TRADE_SEQUENCE, last_price, reference_price: last_price };
    history.apply_control(BookControl::BreakTrade { change, keeps_anchor: false });
    for &(session, execution) in sides {
        let event = ProtectionEvent::BrokenSide(SYMBOL, session, execution);
        history.journal.push(JournalRecord::Protection(LOG_TIME, event));
        history.add_report(session, ReportKind::TradeBroken(execution));
    }
}

#[test]
fn detects_a_wrong_missing_or_repeated_side_of_a_break() {
    type Mutation = fn(&mut Vec<(SessionId, BrokenExecution)>);
    let create_history = |mutate: Mutation| {
        let mut history = History::with_trade();
        let mut sides = create_sides(&history);
        mutate(&mut sides);
        break_trade(&mut history, None, &sides);
        history
    };
    create_history(|_| {}).assert_correct();
    let mutations: [Mutation; 10] = [
        |sides| sides[0].0 = sides[1].0,
        |sides| sides[0].1.execution_number += 1,
        |sides| sides[0].1.order_id.0 += 1,
        |sides| sides[0].1.price.0 += 1,
        |sides| sides[0].1.quantity.0 += 1,
        |sides| sides[0].1.remaining_quantity.0 += 1,
        |sides| sides[0].1.executed_quantity.0 += 1,
        |sides| sides[0].1.is_canceled = true,
        |sides| sides.truncate(1),
        |sides| sides.push(sides[1]),
    ];
    for mutate in mutations {
        create_history(mutate).assert_violation("broken side");
    }
}

#[test]
fn requires_the_current_state_of_the_order_in_a_break() {
    for is_current in [true, false] {
        let mut history = History::with_trade();
        let mut sides = create_sides(&history);
        history.submit_request(MAKER, create_replace(1, 3, 100, 40));
        history.submit_request(MAKER, create_cancel(3));
        history.submit_request(MAKER, create_order(3, Side::Buy, 100, 70));
        history.submit_request(MAKER, create_cancel(3));
        let (_, maker) = sides.iter_mut().find(|side| side.0 == MAKER).unwrap();
        (maker.order_id, maker.remaining_quantity) = (OrderId(3), Quantity(20));
        maker.is_canceled = is_current;
        break_trade(&mut history, None, &sides);
        if is_current { history.assert_correct() } else { history.assert_violation("broken side") }
    }
}

#[test]
fn detects_the_break_of_a_missing_or_broken_trade() {
    let mut history = History::new();
    break_trade(&mut history, None, &[]);
    history.assert_violation("not a trade of the current day");

    let mut history = History::with_trade();
    let sides = create_sides(&history);
    (0..2).for_each(|_| break_trade(&mut history, None, &sides));
    history.assert_violation("already broken");
}

#[test]
fn requires_the_last_price_of_the_last_unbroken_trade() {
    let create_history = |last_price| {
        let mut history = History::with_trade();
        let sides = create_sides(&history);
        history.submit_request(MAKER, create_order(3, Side::Buy, 105, 10));
        history.submit_request(TAKER, create_order(2, Side::Sell, 105, 10));
        break_trade(&mut history, Some(Price(last_price)), &sides);
        history
    };
    create_history(105).assert_correct();
    create_history(100).assert_violation("last unbroken trade");
}
