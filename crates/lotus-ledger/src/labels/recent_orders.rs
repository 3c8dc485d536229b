//! The final states of one session's recent orders, for a cancel or status request that is too late.

use lotus_types::{
    CancelReason, FinalStatus, FinishedOrder, OrderId, OrderLabel, Quantity, Report, ReportKind,
    Symbol, TargetState,
};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// Overflow drops the oldest entry. The value affects reports, so it is part of the log's rules.
const CAPACITY: usize = 128;

/// What became of an order id.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Resolution {
    /// A replace gave the order this id.
    Renamed(OrderId),
    Final(TargetState),
}

const _: () = assert!(size_of::<((OrderId, Symbol), Resolution)>() <= 56, "7 KiB per session");

#[derive(Serialize, Deserialize)]
pub(crate) struct RecentOrders {
    /// Oldest first.
    entries: VecDeque<((OrderId, Symbol), Resolution)>,
    /// Whether every id without an entry or a live label has never been used.
    is_complete: bool,
}

impl RecentOrders {
    /// Starts before `first_report`.
    pub(super) fn new(first_report: &Report) -> Self {
        Self { entries: VecDeque::new(), is_complete: first_report.number == 1 }
    }

    fn add_entry(&mut self, key: (OrderId, Symbol), resolution: Resolution) {
        if self.entries.len() >= CAPACITY {
            self.entries.pop_front();
            self.is_complete = false;
        }
        self.entries.push_back((key, resolution));
    }

    /// Records the id, if any, that `report` ends or creates without a `label`.
    pub(super) fn handle_report(&mut self, report: &Report, label: Option<&OrderLabel>) {
        if let ReportKind::Replaced { order_id, new_order_id, .. } = report.kind {
            self.add_entry((order_id, report.symbol), Resolution::Renamed(new_order_id));
        }
        let entry = match (report.kind, label) {
            (
                ReportKind::Accepted { order_id, .. }
                | ReportKind::Replaced { new_order_id: order_id, .. },
                None,
            ) => Some((order_id, TargetState::Unknown)),
            (kind, label) => label.and_then(|label| find_final_state(kind, label)),
        };
        if let Some((order_id, state)) = entry {
            self.add_entry((order_id, report.symbol), Resolution::Final(state));
        }
    }

    /// Follows the latest use of `order_id` through its replaces.
    pub(super) fn resolve_id(&self, order_id: OrderId, symbol: Symbol) -> Option<Resolution> {
        let start = self.entries.iter().rposition(|entry| entry.0 == (order_id, symbol))?;
        let follow_entry = |current, &(key, next)| match current {
            Resolution::Renamed(order_id) if key == (order_id, symbol) => next,
            _ => current,
        };
        Some(self.entries.range(start..).fold(Resolution::Renamed(order_id), follow_entry))
    }

    /// Returns the state of an id that has neither an entry nor a live label.
    pub(super) fn get_default_state(&self) -> TargetState {
        if self.is_complete { TargetState::NeverEntered } else { TargetState::Unknown }
    }
}

fn find_final_state(kind: ReportKind, label: &OrderLabel) -> Option<(OrderId, TargetState)> {
    use ReportKind::{Canceled, Executed};
    let (Executed {
        order_id,
        side,
        executed_quantity,
        average_price,
        open_quantity: remainder @ Quantity(0),
        ..
    }
    | Canceled {
        order_id,
        side,
        executed_quantity,
        average_price,
        canceled_quantity: remainder,
        ..
    }) = kind
    else {
        return None;
    };
    let status = match kind {
        Canceled { reason: CancelReason::Expired, .. } => FinalStatus::Expired,
        Canceled { .. } => FinalStatus::Canceled,
        _ => FinalStatus::Filled,
    };
    let (entry_sequence, quantity) =
        (label.entry_sequence, Quantity(executed_quantity.0 + remainder.0));
    let order =
        FinishedOrder { status, entry_sequence, side, quantity, executed_quantity, average_price };
    Some((order_id, TargetState::Finished(order)))
}
