//! The part of a report that concerns order ids.

use lotus_types::{CancelReason, Liquidity, OrderId, Quantity, ReportKind, RequestId};
use serde::{Deserialize, Serialize};

/// The order of fields and variants is part of the snapshot format.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum IdChange {
    None,
    /// The request has given the first id to a new order, or to the order that had the second.
    Created(RequestId, OrderId, Option<OrderId>),
    /// The request has canceled the order, or replaced it under the same id.
    Found(RequestId, OrderId),
    /// The order has ended, and the report names no request.
    Ended(OrderId),
    /// Like `Ended`. If the session has caused it, `MassCancelFinished` follows.
    MassCanceled(OrderId),
    MassCancelFinished(RequestId),
    /// Has the id that the request has named.
    Rejected(RequestId, OrderId),
}

impl IdChange {
    /// Returns the request, if the report can be the outcome of a replace that changes an id.
    pub fn get_replace_id(self) -> Option<RequestId> {
        match self {
            Self::Created(request_id, ..) | Self::Rejected(request_id, _) => Some(request_id),
            _ => None,
        }
    }

    /// Returns whether it can change a replace among the sorted `order_ids`.
    pub fn affects_ids(self, order_ids: &[OrderId]) -> bool {
        let contains_id = |order_id| order_ids.binary_search(&order_id).is_ok();
        match self {
            Self::None => false,
            Self::MassCancelFinished(_) => true,
            Self::Created(_, order_id, source_id) => {
                contains_id(order_id) || source_id.is_some_and(contains_id)
            }
            Self::Found(_, order_id)
            | Self::Ended(order_id)
            | Self::MassCanceled(order_id)
            | Self::Rejected(_, order_id) => contains_id(order_id),
        }
    }
}

impl From<&ReportKind> for IdChange {
    #[inline(always)]
    fn from(kind: &ReportKind) -> Self {
        use ReportKind::{Accepted, Canceled, Executed, MassCanceled, Rejected, Replaced};
        match *kind {
            Accepted { request_id, order_id, .. } => Self::Created(request_id, order_id, None),
            Replaced { request_id, order_id, new_order_id, .. } if order_id == new_order_id => {
                Self::Found(request_id, order_id)
            }
            Replaced { request_id, order_id, new_order_id, .. } => {
                Self::Created(request_id, new_order_id, Some(order_id))
            }
            Canceled { request_id: Some(request_id), order_id, .. } => {
                Self::Found(request_id, order_id)
            }
            // The order ends in the command of a `Created` or `Found`, so before every later replace.
            Canceled { reason: CancelReason::Unfilled, .. }
            | Executed { liquidity: Liquidity::Taker, .. } => Self::None,
            Canceled {
                reason: CancelReason::MassCancel | CancelReason::KillSwitch,
                order_id,
                ..
            } => Self::MassCanceled(order_id),
            Canceled { order_id, .. } | Executed { order_id, open_quantity: Quantity(0), .. } => {
                Self::Ended(order_id)
            }
            MassCanceled { request_id, .. }
            | ReportKind::KillSwitchState { request_id, .. }
            | ReportKind::RiskState { request_id, .. } => Self::MassCancelFinished(request_id),
            // A waiting stop cannot be replaced, so no rename precedes this report.
            ReportKind::Triggered { order_id, .. } => Self::Ended(order_id),
            Rejected { request_id, order_id, .. } => Self::Rejected(request_id, order_id),
            Executed { .. }
            | ReportKind::OrderStatus { .. }
            | ReportKind::TradeBroken(_)
            | ReportKind::MassQuoteApplied { .. }
            | ReportKind::QuoteRejected { .. }
            | ReportKind::QuoteProtectionState { .. } => Self::None,
        }
    }
}
