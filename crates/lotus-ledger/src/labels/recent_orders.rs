//! The final states of each session's recent orders, for a cancel or status request that is too late.

use crate::session_map::{SessionKey, SessionMap};
use crate::versioned::AddedIn;
use lotus_types::{
    CancelReason, EncodedOrderLabel, FinalStatus, FinishedOrder, LastLabeledRequest,
    MAX_SENDING_TIME_LEAD, MarkedSide, OrderId, Quantity, Report, ReportKind, RequestId, SessionId,
    Side, Symbol, TargetState, Timestamp,
};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// Overflow drops the oldest entry. The value affects reports, so it is part of the log's rules.
const CAPACITY: usize = 128;
/// The entries of all of a partition's sessions. It is part of the log's rules too.
const PARTITION_CAPACITY: usize = 1 << 18;

/// Returns the entries that a session may have. In format 3 a canceled order takes two.
fn get_capacity(rules_version: u16) -> usize {
    if rules_version >= 3 { 2 * CAPACITY } else { CAPACITY }
}

/// What became of an order id.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Resolution {
    /// A replace gave the order this id.
    Renamed(OrderId),
    Final(TargetState),
}

const _: () = assert!(size_of::<((OrderId, Symbol), Resolution)>() <= 56, "14 KiB per session");

/// Overflow drops the oldest entry of each session in turn, so idle sessions make room for busy
/// ones, and a busy one cannot displace more than its share.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RecentOrderTable {
    pub(crate) sessions: SessionMap<RecentOrders>,
    /// The sessions that have entries, starting with the next to lose one.
    eviction_queue: VecDeque<SessionId>,
    pub(crate) entry_count: usize,
}

impl RecentOrderTable {
    /// Starts following `session` unless it is followed already. `is_complete` says that it has had no report.
    pub(super) fn insert_session(
        &mut self,
        session: SessionId,
        is_complete: bool,
        rules_version: u16,
    ) -> &mut RecentOrders {
        if self.sessions.get(session).is_none() {
            let last_request = (rules_version >= 5).then(LastLabeledRequest::default);
            let entries = VecDeque::new();
            self.sessions.insert(RecentOrders { session, entries, is_complete, last_request });
        }
        self.sessions.get_mut(session).expect("it was just inserted")
    }

    /// Starts loading the end of the session's entries.
    #[inline]
    pub(super) fn prefetch_entries(&self, session: SessionId) {
        if let Some(orders) = self.sessions.get(session) {
            orders.entries.back().map(lotus_types::prefetch);
            // At the capacity, the next entries take the slots just before this one.
            orders.entries.front().map(lotus_types::prefetch);
        }
    }

    pub(super) fn find_session(&self, session: SessionId) -> Option<&RecentOrders> {
        self.sessions.get(session)
    }

    /// `alias` is another id of the order, if `report` ends it.
    pub(super) fn handle_report(
        &mut self,
        session: SessionId,
        report: &Report,
        (label, alias): (Option<&EncodedOrderLabel>, Option<OrderId>),
        rules_version: u16,
    ) {
        let Some(orders) = self.sessions.get_mut(session) else { return };
        let (old_count, capacity) = (orders.entries.len(), get_capacity(rules_version));
        orders.handle_report(report, (label, alias), rules_version);
        if let Some(excess_count @ 1..) = orders.entries.len().checked_sub(capacity) {
            orders.entries.drain(..excess_count);
            orders.entries.shrink_to(capacity + 2);
            orders.is_complete = false;
        }
        self.entry_count += orders.entries.len() - old_count;
        if old_count == 0 && !orders.entries.is_empty() {
            self.eviction_queue.push_back(session);
        }
        while self.entry_count > PARTITION_CAPACITY
            && let Some(session) = self.eviction_queue.pop_front()
            && let Some(RecentOrders { entries, is_complete, .. }) = self.sessions.get_mut(session)
        {
            entries.pop_front();
            (self.entry_count, *is_complete) = (self.entry_count - 1, false);
            if entries.len() * 2 < entries.capacity() {
                entries.shrink_to(entries.len() * 3 / 2);
            }
            if !entries.is_empty() {
                self.eviction_queue.push_back(session);
            }
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RecentOrders {
    session: SessionId,
    /// Oldest first.
    entries: VecDeque<((OrderId, Symbol), Resolution)>,
    /// Whether every id without an entry or a live label has never been used.
    is_complete: bool,
    /// `None` until the session's first labeled request under rules version 5.
    #[serde(deserialize_with = "AddedIn::<5>::deserialize")]
    #[serde(skip_serializing_if = "AddedIn::<5>::is_absent")]
    pub(super) last_request: Option<LastLabeledRequest>,
}

impl SessionKey for RecentOrders {
    fn get_session(&self) -> SessionId {
        self.session
    }
}

impl RecentOrders {
    /// Raises `last_request` to `request`, which has a report at `timestamp`.
    #[inline]
    pub(super) fn record_request(&mut self, request: LastLabeledRequest, timestamp: Timestamp) {
        // The requests under earlier rules have left no ids, so only the time bounds them.
        let last = self.last_request.get_or_insert_with(|| LastLabeledRequest {
            request_id: RequestId(timestamp.0 / 1000 + MAX_SENDING_TIME_LEAD.as_micros() as u64),
            message_number: 0,
        });
        match request.request_id >= last.request_id {
            true => *last = request,
            false => last.message_number = last.message_number.max(request.message_number),
        }
    }

    /// Records the id, if any, that `report` ends or creates without a `label`.
    fn handle_report(
        &mut self,
        report: &Report,
        (label, alias): (Option<&EncodedOrderLabel>, Option<OrderId>),
        rules_version: u16,
    ) {
        if let ReportKind::Replaced { order_id, new_order_id, .. } = report.kind {
            // Such a replace, like the reduction of a quote, neither ends nor creates an id.
            if order_id == new_order_id && rules_version >= 5 {
                return;
            }
            self.entries.push_back(((order_id, report.symbol), Resolution::Renamed(new_order_id)));
        }
        let entry = match (report.kind, label) {
            (
                ReportKind::Accepted { order_id, .. }
                | ReportKind::Replaced { new_order_id: order_id, .. },
                None,
            ) => Some((order_id, TargetState::Unknown)),
            (kind, label) => label.and_then(|label| find_final_state(kind, label, rules_version)),
        };
        if let Some((order_id, state)) = entry {
            self.entries.push_back(((order_id, report.symbol), Resolution::Final(state)));
        }
        // Only a decimal name can also be the id of an order without a label, which may be live.
        let is_unlabeled_order = |alias: OrderId| {
            i64::try_from(alias.0).is_ok()
                && matches!(
                    self.resolve_id(alias, report.symbol),
                    Some(Resolution::Final(TargetState::Unknown))
                )
        };
        if let Some(alias) = alias.filter(|&alias| !is_unlabeled_order(alias)) {
            let state = entry.map_or(TargetState::Unknown, |(_, state)| state);
            self.entries.push_back(((alias, report.symbol), Resolution::Final(state)));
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

fn find_final_state(
    kind: ReportKind,
    label: &EncodedOrderLabel,
    rules_version: u16,
) -> Option<(OrderId, TargetState)> {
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
    let label = label.get_fields();
    let status = match kind {
        Canceled { reason: CancelReason::Expired, .. } => FinalStatus::Expired,
        Canceled { .. } => FinalStatus::Canceled,
        _ => FinalStatus::Filled,
    };
    let side = match (side, label.terms.and_then(|(_, options)| options.terms.short_sale)) {
        (Side::Buy, _) => MarkedSide::Buy,
        (Side::Sell, Some(short_sale)) if rules_version >= 5 => MarkedSide::SellShort(short_sale),
        (Side::Sell, _) => MarkedSide::Sell,
    };
    let (entry_sequence, quantity) =
        (label.entry_sequence, Quantity(executed_quantity.0 + remainder.0));
    let order =
        FinishedOrder { status, entry_sequence, side, quantity, executed_quantity, average_price };
    Some((order_id, TargetState::Finished(order)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_types::{OrderOptions, Sequence, TimeInForce};

    #[test]
    fn bounds_the_requests_of_earlier_rules_by_the_time_and_later_ones_by_their_ids() {
        let create_request =
            |id, message_number| LastLabeledRequest { request_id: RequestId(id), message_number };
        for (rules_version, expected_id) in [(4, 240_000_001), (5, 9)] {
            let mut table = RecentOrderTable::default();
            let orders = table.insert_session(SessionId(1), true, rules_version);

            orders.record_request(create_request(9, 3), Timestamp(1000));
            orders.record_request(create_request(8, 2), Timestamp(2000));

            assert_eq!(orders.last_request, Some(create_request(expected_id, 3)));
        }
    }

    #[test]
    fn bounds_the_entries_of_a_partition_and_keeps_those_of_a_busy_session() {
        let (mut table, symbol) = (RecentOrderTable::default(), "A".parse().unwrap());
        let session_count = 2 * (PARTITION_CAPACITY / CAPACITY) as u32;
        for session in (0..session_count).map(SessionId) {
            for number in 1..=CAPACITY as u64 {
                let kind = ReportKind::Accepted {
                    request_id: RequestId(number),
                    sequence: Sequence(number),
                    order_id: OrderId(number),
                    side: Side::Buy,
                    price: None,
                    quantity: Quantity(1),
                    time_in_force: TimeInForce::Day,
                    options: OrderOptions::NONE,
                };
                let report = Report { number, timestamp: Timestamp(0), symbol, kind };
                table.insert_session(session, number == 1, 2);
                table.handle_report(session, &report, (None, None), 2);
            }
        }

        let lengths: Vec<_> =
            table.sessions.list_records().iter().map(|orders| orders.entries.len()).collect();
        let capacities =
            table.sessions.list_records().into_iter().map(|orders| orders.entries.capacity());
        assert_eq!(lengths.iter().sum::<usize>(), PARTITION_CAPACITY);
        assert!(capacities.sum::<usize>() <= 2 * PARTITION_CAPACITY);
        assert!(lengths.last() >= Some(&(CAPACITY - 1)));
        assert_eq!(
            table.find_session(SessionId(0)).unwrap().get_default_state(),
            TargetState::Unknown
        );
    }
}
