//! Cancels the order that an operator has listed, and no later one with its id.

use crate::{TraceView, execute_operator_action, fetch_traces};
use anyhow::Result;
use lotus_config::ClusterConfig;
use lotus_partition::{OrderState, TraceFilter};
use lotus_types::{OperatorAction, OrderId, Sequence, SessionId, Symbol};
use std::time::Duration;

/// The first makes the partition record the session's replaces, and the second can precede the trace
/// of one.
const MAX_TRACE_COUNT: usize = 4;

/// Cancels the order that had `order_id` and `reference` in a listing, also after its member has replaced
/// it. Returns false if it has ended, or cannot be told from another.
pub fn cancel_listed_order(
    config: &ClusterConfig,
    (symbol, session): (Symbol, SessionId),
    (order_id, reference): (OrderId, Sequence),
    timeout: Duration,
) -> Result<bool> {
    let try_cancel =
        |action| execute_operator_action(config, action, timeout).map(|count| count > 0);
    // A session has one quote on each side, whose replaces have no reports.
    if order_id.is_quote() {
        return try_cancel(OperatorAction::CancelOrder { symbol, session, order_id });
    } else if try_cancel(OperatorAction::CancelListedOrder {
        symbol,
        session,
        order_id,
        reference,
    })? {
        return Ok(true);
    }
    let filter =
        TraceFilter { id: order_id.to_string(), symbol: Some(symbol), session: Some(session) };
    for _ in 0..MAX_TRACE_COUNT {
        let (traces, _) = fetch_traces(config, filter.clone(), None, timeout)?;
        let Some((order_id, sequence)) = find_last_event(&traces, reference) else { break };
        if try_cancel(OperatorAction::CancelTracedOrder { symbol, session, order_id, sequence })? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Iterates over the order's id after each of its events, and that event's sequence number.
fn iterate_events(trace: &TraceView) -> impl Iterator<Item = (OrderId, Sequence)> {
    trace.events.iter().filter_map(|event| {
        let order_id = event.get("new_order_id").unwrap_or(&event["order_id"]).as_str()?;
        Some((OrderId(order_id.parse().ok()?), Sequence(event["sequence"].as_u64()?)))
    })
}

/// Returns the last event of the only one of `traces` that was live at the event `reference`, if it is open.
fn find_last_event(traces: &[TraceView], reference: Sequence) -> Option<(OrderId, Sequence)> {
    let mut candidates = traces.iter().filter(|trace| {
        (trace.is_carried || iterate_events(trace).any(|event| event.1 <= reference))
            && (trace.state == OrderState::Open
                || iterate_events(trace).any(|event| event.1 > reference))
    });
    let trace = candidates.next().filter(|_| candidates.next().is_none())?;
    iterate_events(trace).last().filter(|_| trace.state == OrderState::Open)
}
