//! How the member commands print reports.

use crate::output::format_side;
use lotus_types::{
    BrokenExecution, CancelReason, Liquidity, OrderId, Price, RejectReason, Report, ReportKind,
};
use serde_json::{Value, json};

/// Returns the text form and the JSON form.
pub fn describe_report(report: &Report) -> (String, Value) {
    let (sequence, text, mut value) = match report.kind {
        ReportKind::Accepted { sequence, order_id, side, price, quantity, .. } => {
            let (side, price) = (format_side(side), price.map(Price::format_decimal));
            let price_text = price.as_deref().unwrap_or("market");
            (
                sequence,
                format!("accepted: order {order_id}, {side} {quantity} at {price_text}"),
                json!({ "type": "accepted", "order_id": order_id, "side": side, "price": price,
                        "quantity": quantity }),
            )
        }
        ReportKind::Replaced { sequence, order_id, new_order_id, price, open_quantity, .. } => {
            let price = price.format_decimal();
            (
                sequence,
                format!(
                    "replaced: order {order_id} is now {new_order_id}, {open_quantity} open at {price}"
                ),
                json!({ "type": "replaced", "order_id": order_id, "new_order_id": new_order_id,
                        "price": price, "open_quantity": open_quantity }),
            )
        }
        ReportKind::Canceled { sequence, order_id, canceled_quantity, reason, .. } => {
            let reason = match reason {
                CancelReason::Requested => "requested",
                CancelReason::Unfilled => "unfilled",
                CancelReason::Expired => "expired",
                CancelReason::SelfTrade => "self-trade",
                CancelReason::PriceProtection => "price-protection",
                CancelReason::MassCancel => "mass-cancel",
                CancelReason::Disconnected => "disconnected",
                CancelReason::KillSwitch => "kill-switch",
                CancelReason::Operator => "operator",
            };
            (
                sequence,
                format!("canceled: order {order_id}, {canceled_quantity} removed ({reason})"),
                json!({ "type": "canceled", "order_id": order_id,
                        "canceled_quantity": canceled_quantity, "reason": reason }),
            )
        }
        ReportKind::Executed {
            sequence,
            side,
            order_id,
            price,
            quantity,
            open_quantity,
            liquidity,
            ..
        } => {
            let price = price.format_decimal();
            let liquidity = match liquidity {
                Liquidity::Maker => "maker",
                Liquidity::Taker => "taker",
                Liquidity::Auction => "auction",
            };
            (
                sequence,
                format!(
                    "executed: order {order_id}, {quantity} at {price} as {liquidity}, \
                     {open_quantity} open"
                ),
                json!({ "type": "executed", "order_id": order_id, "side": format_side(side),
                        "price": price,
                        "quantity": quantity, "open_quantity": open_quantity,
                        "liquidity": liquidity }),
            )
        }
        ReportKind::TradeBroken(BrokenExecution {
            trade_sequence,
            order_id,
            side,
            price,
            quantity,
            ..
        }) => {
            let price = price.format_decimal();
            return (
                format!("trade {trade_sequence} broken: order {order_id}, {quantity} at {price}"),
                json!({ "type": "trade_broken", "trade_sequence": trade_sequence, "price": price,
                        "order_id": order_id, "side": format_side(side), "quantity": quantity }),
            );
        }
        ReportKind::MassCanceled { canceled_count, .. } => {
            return (
                format!("mass cancel: {canceled_count} orders canceled"),
                json!({ "type": "mass_canceled", "canceled_count": canceled_count }),
            );
        }
        ReportKind::OrderStatus {
            order_id,
            side,
            price,
            open_quantity,
            executed_quantity,
            average_price,
            ..
        } => {
            let (side, price) = (format_side(side), price.format_decimal());
            return (
                format!(
                    "live: order {order_id}, {side} {open_quantity} open at {price}, \
                     {executed_quantity} executed"
                ),
                json!({ "type": "status", "order_id": order_id, "side": side, "price": price,
                        "open_quantity": open_quantity, "executed_quantity": executed_quantity,
                        "average_price": average_price.format_decimal() }),
            );
        }
        ReportKind::Rejected { order_id, reason, .. } => {
            return describe_rejection(order_id, reason);
        }
    };
    value["sequence"] = sequence.0.into();
    value["timestamp_ns"] = report.timestamp.0.into();
    (format!("sequence {sequence} {text}"), value)
}

pub fn describe_rejection(order_id: OrderId, reason: RejectReason) -> (String, Value) {
    describe_failure("rejected", order_id, &format!("{reason:?}"), &reason)
}

pub fn describe_failure(
    kind: &str,
    order_id: OrderId,
    reason: &str,
    cause: &dyn std::fmt::Display,
) -> (String, Value) {
    (
        format!("{kind}: order {order_id}: {cause}"),
        json!({ "type": kind, "order_id": order_id, "reason": reason, "text": cause.to_string() }),
    )
}
