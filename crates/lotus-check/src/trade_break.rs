//! Derives the contents of a trade break from the reports that precede it.

use crate::violations::{Violations, add_violation};
use lotus_types::{
    BookControl, BrokenExecution, Price, Report, ReportKind, Sequence, SessionId, Symbol,
    TradeBreak,
};
use rustc_hash::FxHashSet;
use std::collections::VecDeque;

/// Bounds the memory. The break of a trade that precedes this many reports is not checked.
const MAX_REPORT_COUNT: usize = 1 << 16;

type BrokenSide = (Symbol, SessionId, BrokenExecution);

#[derive(Default)]
pub(crate) struct BreakModel {
    /// The latest reports of the day, oldest first.
    reports: VecDeque<(SessionId, Report)>,
    /// Whether `reports` may lack a trade that can be broken.
    is_truncated: bool,
    broken_trades: FxHashSet<(Symbol, Sequence)>,
    /// The sides that the journal has not shown yet.
    expected_sides: VecDeque<BrokenSide>,
    /// The last broken trade that precedes `reports`.
    unchecked_trade: Option<(Symbol, Sequence)>,
}

impl BreakModel {
    pub(crate) fn add_report(&mut self, report: (SessionId, Report)) {
        if self.reports.len() == MAX_REPORT_COUNT {
            self.reports.pop_front();
            self.is_truncated = true;
        }
        self.reports.push_back(report);
    }

    /// Returns why `control` is wrong, if it is.
    pub(crate) fn check_control(
        &mut self,
        symbol: Symbol,
        control: BookControl,
    ) -> Option<&'static str> {
        match control {
            BookControl::BreakTrade { change, .. } => return self.check_break(symbol, change),
            // Earlier trades no longer determine the numbers or the prices of a break.
            BookControl::StartGeneration(_) | BookControl::RemoveReferencePrice => {
                self.is_truncated = true;
                self.reports.clear();
            }
            _ => {}
        }
        None
    }

    fn check_break(&mut self, symbol: Symbol, change: TradeBreak) -> Option<&'static str> {
        let trade = (symbol, change.trade_sequence);
        if !self.broken_trades.insert(trade) {
            return Some("the trade is already broken");
        }
        let mut last_price: Option<Price> = None;
        for (session, report) in self.reports.iter().filter(|(_, report)| report.symbol == symbol) {
            for (.., execution) in self.expected_sides.iter_mut().filter(|side| side.1 == *session)
            {
                update_order_state(execution, report.kind);
            }
            let Some(execution) = create_execution(report) else { continue };
            if execution.trade_sequence == change.trade_sequence {
                self.expected_sides.push_back((symbol, *session, execution));
            } else if !self.broken_trades.contains(&(symbol, execution.trade_sequence)) {
                last_price = Some(execution.price);
            }
        }
        if self.is_truncated && self.expected_sides.len() < 2 {
            self.expected_sides.clear();
            self.unchecked_trade = Some(trade);
        } else if self.expected_sides.is_empty() {
            return Some("trade_sequence is not a trade of the current day");
        }
        (last_price.is_some() && last_price != change.last_price)
            .then_some("last_price is not the price of the last unbroken trade")
    }

    pub(crate) fn check_side(&mut self, actual: BrokenSide, violations: &mut Violations) {
        let expected = self.expected_sides.pop_front();
        let is_checked = self.unchecked_trade != Some((actual.0, actual.2.trade_sequence));
        if is_checked && expected != Some(actual) {
            add_violation!(violations, "broken side {actual:?}, expected {expected:?}");
        }
    }

    pub(crate) fn check_sides_complete(&mut self, violations: &mut Violations) {
        for side in self.expected_sides.drain(..) {
            add_violation!(violations, "the journal lacks broken side {side:?}");
        }
    }
}

/// Returns the side that a break directly after `report` would have, if it is a fill.
fn create_execution(report: &Report) -> Option<BrokenExecution> {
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
    } = report.kind
    else {
        return None;
    };
    Some(BrokenExecution {
        trade_sequence: sequence,
        execution_number: report.number,
        order_id,
        side,
        price,
        quantity,
        remaining_quantity: open_quantity,
        is_canceled: false,
        executed_quantity,
        average_price,
    })
}

/// Applies a later report of the same session and instrument to `state`.
fn update_order_state(state: &mut BrokenExecution, kind: ReportKind) {
    // Another order may reuse the id of a finished one.
    if state.is_canceled || state.remaining_quantity.0 == 0 {
        return;
    }
    match kind {
        ReportKind::Replaced { order_id, new_order_id, open_quantity, .. }
            if order_id == state.order_id =>
        {
            (state.order_id, state.remaining_quantity) = (new_order_id, open_quantity);
        }
        ReportKind::Executed {
            order_id, open_quantity, executed_quantity, average_price, ..
        } if order_id == state.order_id => {
            state.remaining_quantity = open_quantity;
            (state.executed_quantity, state.average_price) = (executed_quantity, average_price);
        }
        ReportKind::Canceled { order_id, canceled_quantity, .. } if order_id == state.order_id => {
            (state.remaining_quantity, state.is_canceled) = (canceled_quantity, true);
        }
        _ => {}
    }
}
