//! How the operator's commands show open orders and traces.

use super::{describe_report, format_side, print_result};
use anyhow::Result;
use lotus_admin::{OrderView, TraceView};
use lotus_partition::{OpenOrder, OrderTrace};
use lotus_types::{LabeledReport, OrderId, OrderNames, Report};
use serde_json::Value;
use std::time::{Duration, UNIX_EPOCH};

pub fn create_order_view(
    OpenOrder { symbol, order, label }: &OpenOrder,
    log_index: u64,
) -> OrderView {
    let format_price = |price: lotus_types::Price| (price.0 > 0).then(|| price.format_decimal());
    OrderView {
        symbol: symbol.to_string(),
        firm: order.firm,
        session: order.session,
        order_id: order.order_id.to_string(),
        reference: order.get_stable_reference(),
        log_index,
        client_order_id: label.map(|label| label.client_order_id.to_string()),
        venue_order_id: label.map(|label| format!("{symbol}-{}", label.entry_sequence)),
        account: label.map(|label| label.account.to_string()).filter(|text| !text.is_empty()),
        side: format_side(order.side).to_owned(),
        price: match (order.price, order.options.terms.stop_price) {
            (price, _) if order.time_in_force.is_auction_only() => {
                let price = if price.0 == 0 { "market".into() } else { price.format_decimal() };
                format!("{price} on {}", crate::output::format_time_in_force(order.time_in_force))
            }
            (price, lotus_types::Price(0)) => price.format_decimal(),
            (lotus_types::Price(0), stop) => format!("stop {}", stop.format_decimal()),
            (price, stop) => format!("{} stop {}", price.format_decimal(), stop.format_decimal()),
        },
        limit_price: format_price(order.price),
        stop_price: format_price(order.options.terms.stop_price),
        time_in_force: Some(crate::output::format_time_in_force(order.time_in_force).to_owned()),
        expire_date: order.options.terms.expire_date.to_option().map(|date| date.to_string()),
        open_quantity: order.open_quantity.to_string(),
        executed_quantity: order.executed_quantity.to_string(),
    }
}

/// Like [`describe_report`], with those of the FIX identifiers that are not empty.
pub fn describe_named_report(
    report: &Report,
    OrderNames { client_order_id, account, short_sale, capacity }: OrderNames,
) -> (String, Value) {
    let (mut text, mut value) = describe_report(report);
    for (key, tag, name) in
        [("client_order_id", "ClOrdID", &*client_order_id), ("account", "Account", &*account)]
    {
        if !name.is_empty() {
            text += &format!(", {tag} {name:?}");
            value[key] = name.into();
        }
    }
    let descriptions = [
        ("short_sale", short_sale.map(|it| it.to_string())),
        ("capacity", capacity.map(|it| it.to_string())),
    ];
    for (key, description) in descriptions {
        if let Some(description) = description {
            text += &format!(", {key} {description}");
            value[key] = description.into();
        }
    }
    (text, value)
}

pub fn create_trace_view(trace: &OrderTrace) -> TraceView {
    let mut previous_name = None;
    let describe_event = |LabeledReport { report, labels }: &LabeledReport| {
        let labels = labels.as_deref().copied().unwrap_or_default();
        let (mut text, mut event) = describe_named_report(report, labels.get_names());
        let order_name = labels.order.map(|order| order.client_order_id);
        let request_names = labels
            .request
            .map(|request| [request.client_order_id, request.original_client_order_id]);
        // The text shows each name instead of its hash.
        for name in request_names.into_iter().flatten().chain(order_name).chain(previous_name) {
            let order_id = OrderId::from_client_order_id(&name).to_string();
            text = text.replace(&order_id, &name.escape_debug().to_string());
        }
        previous_name = order_name.or(previous_name);
        let time = UNIX_EPOCH + Duration::from_nanos(report.timestamp.0);
        event["time"] = humantime::format_rfc3339_micros(time).to_string().into();
        event["description"] = text.into();
        event
    };
    TraceView {
        symbol: trace.symbol.to_string(),
        session: trace.session,
        venue_order_id: trace
            .find_entry_sequence()
            .map(|number| format!("{}-{number}", trace.symbol)),
        state: trace.get_state(),
        is_carried: trace.is_carried,
        events: trace.reports.iter().map(describe_event).collect(),
    }
}

pub fn print_trace(view: &TraceView) -> Result<()> {
    let state = format!("{:?}", view.state).to_lowercase();
    let mut text = format!("{}, session {}: {state}", view.symbol, view.session);
    text.extend(view.venue_order_id.iter().map(|id| format!(", OrderID {id}")));
    if view.is_carried {
        text += "\n  (entered before the searched history)";
    }
    for event in &view.events {
        let [time, description] =
            ["time", "description"].map(|key| event[key].as_str().unwrap_or_default());
        text += &format!("\n  {time} {description}");
    }
    print_result(text, view)
}
