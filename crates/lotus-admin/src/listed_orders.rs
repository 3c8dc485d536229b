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
/// it. Returns false if it has ended, or cannot be followed.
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

/// Returns the last event of the order that has had `reference`, if `traces` show which, and it is open.
fn find_last_event(traces: &[TraceView], reference: Sequence) -> Option<(OrderId, Sequence)> {
    let has_event = |trace, sequence| iterate_events(trace).any(|event| event.1.0 == sequence);
    let owner = (traces.iter())
        .find(|trace| trace.carried_reference == Some(reference) || has_event(trace, reference.0));
    let trace = owner.or_else(|| {
        // The remainder of an incoming order rests with the event after its last report.
        let sequence = reference.0.checked_sub(1)?;
        let mut candidates = traces.iter().filter(|trace| has_event(trace, sequence));
        candidates.next().filter(|_| candidates.next().is_none())
    })?;
    iterate_events(trace).last().filter(|_| trace.state == OrderState::Open)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each event has the order's id and a sequence number.
    fn create_trace(carried_reference: Option<u64>, events: &[(u64, u64)]) -> TraceView {
        let create_event = |&(order_id, sequence): &(u64, u64)| serde_json::json!({ "order_id": order_id.to_string(), "sequence": sequence });
        TraceView {
            symbol: "A".to_owned(),
            session: SessionId(1),
            venue_order_id: None,
            state: OrderState::Open,
            is_carried: carried_reference.is_some(),
            carried_reference: carried_reference.map(Sequence),
            events: events.iter().map(create_event).collect(),
        }
    }

    /// The order has canceled a resting one with the sequence number 4, and rests with 5.
    #[test]
    #[should_panic(expected = "the order is not found")]
    fn known_issue_console_misses_order_after_self_trade_prevention() {
        let traces = [create_trace(None, &[(1, 3), (1, 9)])];

        assert!(find_last_event(&traces, Sequence(5)).is_some(), "the order is not found");
    }

    #[test]
    fn selects_only_the_order_that_has_had_the_listed_reference() {
        let renamed_order = create_trace(None, &[(1, 3), (2, 4)]);
        for (traces, expected_sequence) in [
            (vec![renamed_order.clone(), create_trace(None, &[(1, 5), (1, 9)])], Some(9)),
            (vec![create_trace(None, &[(1, 4), (1, 9)])], Some(9)),
            (vec![renamed_order, create_trace(None, &[(1, 4), (1, 9)])], None),
            (vec![create_trace(Some(5), &[(1, 9)])], Some(9)),
            (vec![create_trace(Some(7), &[(1, 9)])], None),
            (vec![create_trace(Some(2), &[(1, 9)])], None),
        ] {
            let actual = find_last_event(&traces, Sequence(5)).map(|event| event.1.0);

            assert_eq!(actual, expected_sequence, "{traces:?}");
        }
    }
}
