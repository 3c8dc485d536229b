//! How the member commands print reports.

use crate::output::{format_side, format_time_in_force};
use lotus_types::{
    BrokenExecution, BusinessDate, CancelReason, Liquidity, OrderId, OrderOptions, Price,
    RejectReason, Report, ReportKind, TimeInForce,
};
use serde_json::{Value, json};

/// Returns the text form and the JSON form, which has every field of `report`.
pub fn describe_report(report: &Report) -> (String, Value) {
    let Report { number, timestamp, symbol, kind } = *report;
    let (text, mut value) = describe_kind(kind);
    value["report_number"] = number.into();
    value["timestamp_ns"] = timestamp.0.to_string().into();
    value["symbol"] = symbol.to_string().into();
    if let Some(request_id) = kind.get_request_id() {
        value["request_id"] = request_id.to_string().into();
    }
    (text, value)
}

fn describe_risk_state(state: lotus_types::RiskState) -> (String, Value) {
    let lotus_types::RiskState {
        risk_group,
        is_engaged_by_operator,
        is_engaged_by_firm,
        is_engaged_by_group,
        limits,
        traded_value,
        open_value,
        granted_value,
    } = state;
    let lotus_types::RiskLimits {
        max_order_quantity,
        max_order_notional,
        max_open_orders,
        max_traded_notional,
    } = limits;
    let values = [traded_value, open_value];
    let is_counted = max_traded_notional > 0 || values != [Default::default(); 2];
    let [traded, open] = values.map(|value| is_counted.then(|| value.format_decimal()));
    let granted = granted_value.format_decimal();
    let exposure = match (&traded, &open) {
        (Some(traded), Some(open)) => {
            format!("{traded} traded, {open} open, {granted} granted here")
        }
        _ => "no credit limit, so the exposure is not known".to_owned(),
    };
    let switches = [
        (is_engaged_by_operator, "operator"),
        (is_engaged_by_firm, "firm"),
        (is_engaged_by_group, "risk group"),
    ];
    let switches = String::from_iter(
        switches
            .iter()
            .filter(|it| it.0)
            .map(|it| format!("; kill switch of the {} engaged", it.1)),
    );
    let scope =
        if risk_group.0 == 0 { "firm".to_owned() } else { format!("risk group {risk_group}") };
    (
        format!(
            "{scope}: {exposure}; max_order_quantity \
             {max_order_quantity}, max_order_notional {max_order_notional}, max_open_orders \
             {max_open_orders}, max_traded_notional {max_traded_notional}{switches}"
        ),
        json!({ "type": "risk_state", "risk_group": (risk_group.0 > 0).then_some(risk_group),
                "is_engaged_by_operator": is_engaged_by_operator,
                "is_engaged_by_firm": is_engaged_by_firm, "is_engaged_by_group": is_engaged_by_group,
                "limits": limits, "traded_value": traded, "open_value": open,
                "granted_value": granted }),
    )
}

/// Returns a suffix for the text form, and the JSON value.
fn describe_stop_price(stop_price: Price) -> (String, Option<String>) {
    let value = (stop_price.0 > 0).then(|| stop_price.format_decimal());
    (value.as_ref().map(|price| format!(" with stop {price}")).unwrap_or_default(), value)
}

/// Returns a suffix for the text form, and the JSON value of `expire_date`.
fn describe_lifetime(
    time_in_force: TimeInForce,
    expire_date: BusinessDate,
) -> (String, Option<String>) {
    let value = expire_date.to_option().map(|date| date.to_string());
    let text = match time_in_force.is_auction_only() {
        true => format!(" on {}", format_time_in_force(time_in_force)),
        false => value.as_ref().map(|date| format!(" until {date}")).unwrap_or_default(),
    };
    (text, value)
}

/// The patterns name every field, so that a new one cannot be forgotten.
fn describe_kind(kind: ReportKind) -> (String, Value) {
    let (sequence, text, mut value) = match kind {
        ReportKind::Accepted {
            request_id: _,
            sequence,
            order_id,
            side,
            price,
            quantity,
            time_in_force,
            options,
        } => {
            let OrderOptions { display_quantity, is_post_only, self_trade_prevention, terms } =
                options;
            let lotus_types::OrderTerms {
                stop_price,
                min_quantity,
                self_trade_group,
                account_number,
                short_sale,
                capacity,
                expire_date,
            } = terms;
            let (lifetime_text, expire_date) = describe_lifetime(time_in_force, expire_date);
            let (stop_text, stop_price) = describe_stop_price(stop_price);
            let [min_quantity, self_trade_group, account_number] =
                [min_quantity, self_trade_group, account_number].map(std::num::NonZeroU32::new);
            let (side, price) = (format_side(side), price.map(Price::format_decimal));
            let price_text = price.as_deref().unwrap_or("market");
            (
                sequence,
                format!(
                    "accepted: order {order_id}, {side} {quantity} at {price_text}{stop_text}{lifetime_text}"
                ),
                json!({ "type": "accepted", "order_id": order_id.to_string(),
                        "side": side, "price": price,
                        "quantity": quantity, "time_in_force": format_time_in_force(time_in_force),
                        "display_quantity": (display_quantity > 0).then_some(display_quantity),
                        "is_post_only": is_post_only,
                        "self_trade_prevention": self_trade_prevention, "stop_price": stop_price,
                        "min_quantity": min_quantity, "self_trade_group": self_trade_group,
                        "account_number": account_number, "short_sale": short_sale,
                        "capacity": capacity, "expire_date": expire_date }),
            )
        }
        ReportKind::Triggered { sequence, order_id, side, open_quantity } => (
            sequence,
            format!("triggered: order {order_id}"),
            json!({ "type": "triggered", "order_id": order_id.to_string(),
                    "side": format_side(side), "open_quantity": open_quantity }),
        ),
        ReportKind::Replaced {
            request_id: _,
            sequence,
            order_id,
            new_order_id,
            side,
            price,
            open_quantity,
            executed_quantity,
            average_price,
        } => {
            let price = price.format_decimal();
            let id_change = match new_order_id == order_id {
                true => String::new(),
                false => format!(" is now {new_order_id}"),
            };
            (
                sequence,
                format!("replaced: order {order_id}{id_change}, {open_quantity} open at {price}"),
                json!({ "type": "replaced", "order_id": order_id.to_string(),
                        "new_order_id": new_order_id.to_string(),
                        "price": price, "open_quantity": open_quantity, "side": format_side(side),
                        "executed_quantity": executed_quantity,
                        "average_price": average_price.format_decimal() }),
            )
        }
        ReportKind::Canceled {
            request_id: _,
            sequence,
            order_id,
            side,
            canceled_quantity,
            executed_quantity,
            average_price,
            reason,
        } => {
            let reason = match reason {
                CancelReason::Requested => "requested",
                CancelReason::Unfilled => "unfilled",
                CancelReason::Expired => "expired",
                CancelReason::SelfTrade => "self-trade",
                CancelReason::PriceProtection => "price-protection",
                CancelReason::FillLimit => "fill-limit",
                CancelReason::MassCancel => "mass-cancel",
                CancelReason::Disconnected => "disconnected",
                CancelReason::KillSwitch => "kill-switch",
                CancelReason::Operator => "operator",
                CancelReason::QuoteUpdate => "quote-update",
                CancelReason::QuoteProtection => "quote-protection",
                CancelReason::Halt => "halt",
                CancelReason::CreditLimit => "credit-limit",
            };
            (
                sequence,
                format!("canceled: order {order_id}, {canceled_quantity} removed ({reason})"),
                json!({ "type": "canceled", "order_id": order_id.to_string(),
                        "canceled_quantity": canceled_quantity, "reason": reason,
                        "side": format_side(side),
                        "executed_quantity": executed_quantity,
                        "average_price": average_price.format_decimal() }),
            )
        }
        ReportKind::Executed {
            sequence,
            side,
            order_id,
            price,
            quantity,
            open_quantity,
            executed_quantity,
            average_price,
            liquidity,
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
                json!({ "type": "executed", "order_id": order_id.to_string(),
                        "side": format_side(side),
                        "price": price,
                        "quantity": quantity, "open_quantity": open_quantity,
                        "liquidity": liquidity,
                        "executed_quantity": executed_quantity,
                        "average_price": average_price.format_decimal() }),
            )
        }
        ReportKind::TradeBroken(BrokenExecution {
            trade_sequence,
            order_id,
            side,
            price,
            quantity,
            execution_number,
            remaining_quantity,
            is_canceled,
            executed_quantity,
            average_price,
        }) => {
            let price = price.format_decimal();
            return (
                format!("trade {trade_sequence} broken: order {order_id}, {quantity} at {price}"),
                json!({ "type": "trade_broken", "trade_sequence": trade_sequence, "price": price,
                        "order_id": order_id.to_string(),
                        "side": format_side(side),
                        "quantity": quantity, "execution_number": execution_number,
                        "remaining_quantity": remaining_quantity, "is_canceled": is_canceled,
                        "executed_quantity": executed_quantity,
                        "average_price": average_price.format_decimal() }),
            );
        }
        ReportKind::KillSwitchState {
            request_id: _,
            canceled_count,
            is_engaged_by_firm,
            is_engaged_by_operator,
            is_engaged_by_group,
        } => {
            let group = if is_engaged_by_group { ", risk group engaged" } else { "" };
            let [firm, operator] = [is_engaged_by_firm, is_engaged_by_operator]
                .map(|is_engaged| if is_engaged { "engaged" } else { "released" });
            return (
                format!(
                    "kill switch: firm {firm}, operator {operator}{group}, {canceled_count} orders canceled"
                ),
                json!({ "type": "kill_switch_state", "canceled_count": canceled_count,
                        "is_engaged_by_firm": is_engaged_by_firm,
                        "is_engaged_by_operator": is_engaged_by_operator,
                        "is_engaged_by_group": is_engaged_by_group }),
            );
        }
        ReportKind::MassQuoteApplied { entry_count, rejected_count, .. } => {
            return (
                format!("mass quote: {entry_count} entries, {rejected_count} sides rejected"),
                json!({ "type": "mass_quote_applied", "entry_count": entry_count,
                        "rejected_count": rejected_count }),
            );
        }
        ReportKind::QuoteRejected { side, reason, .. } => {
            let side = if side == lotus_types::Side::Buy { "bid" } else { "offer" };
            return (
                format!("{side} quote rejected: {reason}"),
                json!({ "type": "quote_rejected", "quote_side": side, "reason": format!("{reason:?}") }),
            );
        }
        ReportKind::QuoteProtectionState { trigger_id, limits, .. } => {
            let state = match trigger_id {
                0 => "not triggered".to_owned(),
                _ => format!("triggered, trigger id {trigger_id}"),
            };
            return (
                format!(
                    "quote protection: {state}; window {} ms, max fill count {}, max quantity {}, max notional {}",
                    limits.window_ms,
                    limits.max_fill_count,
                    limits.max_quantity,
                    limits.max_notional
                ),
                json!({ "type": "quote_protection_state", "trigger_id": trigger_id.to_string(), "limits": limits }),
            );
        }
        ReportKind::RiskState { request_id: _, state } => return describe_risk_state(state),
        ReportKind::MassCanceled { request_id: _, canceled_count } => {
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
            time_in_force,
            stop_price,
            expire_date,
            request_id: _,
        } => {
            let (lifetime_text, expire_date) = describe_lifetime(time_in_force, expire_date);
            let (side, price) = (format_side(side), (price.0 > 0).then(|| price.format_decimal()));
            let (price_text, (stop_text, stop_price)) =
                (price.as_deref().unwrap_or("market"), describe_stop_price(stop_price));
            return (
                format!(
                    "live: order {order_id}, {side} {open_quantity} open at {price_text}{stop_text}{lifetime_text}, \
                     {executed_quantity} executed"
                ),
                json!({ "type": "status", "order_id": order_id.to_string(),
                        "side": side, "price": price, "stop_price": stop_price,
                        "open_quantity": open_quantity, "executed_quantity": executed_quantity,
                        "time_in_force": format_time_in_force(time_in_force), "expire_date": expire_date,
                        "average_price": average_price.format_decimal() }),
            );
        }
        ReportKind::Rejected { order_id, reason, .. } => {
            return describe_rejection(order_id, reason);
        }
    };
    value["sequence"] = sequence.0.into();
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
        json!({ "type": kind, "order_id": order_id.to_string(), "reason": reason,
                "text": cause.to_string() }),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn states_an_exposure_of_0_only_under_a_credit_limit() {
        for (max_traded_notional, expected) in [(0, Value::Null), (1, "0.00".into())] {
            let limits = lotus_types::RiskLimits { max_traded_notional, ..Default::default() };

            let (_, value) =
                describe_risk_state(lotus_types::RiskState { limits, ..Default::default() });

            assert_eq!([&value["traded_value"], &value["open_value"]], [&expected; 2]);
        }
    }
}
