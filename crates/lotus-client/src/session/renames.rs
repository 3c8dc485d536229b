//! The new ids of the replaces that are not known to have succeeded.
//!
//! Only the connection that has carried such a replace knows the order that its new id stands for. On
//! any other, `LostAlias` must precede a request that names the id, or a cancel would be rejected
//! with `UnknownOrder` while the order rests.

use lotus_types::{Action, OrderId, RejectReason, Report, ReportKind, Request, RequestId, Symbol};
use std::collections::BTreeMap;

/// Older replaces are only kept as one range of ids.
const CAPACITY: usize = 4096;

type OrderKey = (Symbol, OrderId);

#[derive(Clone, Copy, Debug)]
struct Rename {
    request_id: RequestId,
    /// The connection that knows it, if any has.
    connection: Option<u32>,
    /// Whether the replaced id may itself stand for another.
    has_parent: bool,
}

#[derive(Debug, Default)]
pub(super) struct Renames {
    /// The last replace that creates each id.
    by_new_id: BTreeMap<OrderKey, Rename>,
    by_request_id: BTreeMap<RequestId, OrderKey>,
    /// The lowest and the highest evicted id.
    evicted_range: Option<(OrderId, OrderId)>,
    /// The connection that knows every evicted replace, if any does.
    evicted_connection: Option<u32>,
}

impl Renames {
    /// Records a replace that changes an id. `connection` is `None` if it was never sent.
    pub fn record_replace(&mut self, request: &Request, connection: Option<u32>) {
        let Action::Replace { order_id, new_order_id, .. } = request.action else { return };
        let (request_id, key) = (request.request_id, (request.symbol, new_order_id));
        let has_parent =
            self.by_new_id.contains_key(&(request.symbol, order_id)) || self.is_evicted(order_id);
        self.remove_rename(key);
        self.by_new_id.insert(key, Rename { request_id, connection, has_parent });
        self.by_request_id.insert(request_id, key);
        if self.by_request_id.len() > CAPACITY
            && let Some((_, key @ (_, id))) = self.by_request_id.pop_first()
            && let Some(Rename { connection, .. }) = self.by_new_id.remove(&key)
        {
            let is_first = self.evicted_range.is_none();
            self.evicted_connection =
                connection.filter(|_| is_first || connection == self.evicted_connection);
            let (min_id, max_id) = self.evicted_range.unwrap_or((id, id));
            self.evicted_range = Some((min_id.min(id), max_id.max(id)));
        }
    }

    /// Returns whether `LostAlias` must precede `request` on `connection`, which then knows the id.
    pub fn take_lost_alias(&mut self, request: &Request, connection: u32) -> bool {
        let (Action::Cancel { order_id, .. } | Action::Replace { order_id, .. }) = request.action
        else {
            return false;
        };
        match self.by_new_id.get_mut(&(request.symbol, order_id)) {
            Some(rename) => rename.connection.replace(connection) != Some(connection),
            None => self.is_evicted(order_id) && self.evicted_connection != Some(connection),
        }
    }

    /// Removes the replace, if any, whose new id `report` shows to stand for no other id.
    pub fn handle_report(&mut self, report: &Report) {
        match report.kind {
            ReportKind::Accepted { request_id, order_id, .. }
            | ReportKind::Replaced { request_id, new_order_id: order_id, .. } => {
                let key = (report.symbol, order_id);
                if self.by_new_id.get(&key).is_some_and(|rename| rename.request_id <= request_id) {
                    self.remove_rename(key);
                }
            }
            ReportKind::Rejected { request_id, reason: RejectReason::UnknownOrder, .. } => {
                let key = self.by_request_id.get(&request_id);
                if let Some(&key) = key.filter(|key| !self.by_new_id[key].has_parent) {
                    self.remove_rename(key);
                }
            }
            _ => {}
        }
    }

    fn is_evicted(&self, order_id: OrderId) -> bool {
        self.evicted_range.is_some_and(|(min_id, max_id)| (min_id..=max_id).contains(&order_id))
    }

    fn remove_rename(&mut self, key: OrderKey) {
        if let Some(rename) = self.by_new_id.remove(&key) {
            self.by_request_id.remove(&rename.request_id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_types::{Price, Quantity, Side};

    fn create_replace(order_id: u64, new_order_id: u64) -> Request {
        let action = Action::Replace {
            order_id: OrderId(order_id),
            new_order_id: OrderId(new_order_id),
            side: Side::Buy,
            price: Price(1),
            quantity: Quantity(1),
        };
        Request { request_id: RequestId(new_order_id), symbol: "A".parse().unwrap(), action }
    }

    #[test]
    fn announces_an_evicted_id_only_on_another_connection() {
        let mut renames = Renames::default();
        (10..20 + CAPACITY as u64)
            .for_each(|id| renames.record_replace(&create_replace(1, id), Some(0)));

        let actual = [(10, 0), (9, 1), (10, 1), (19, 1), (20, 1), (20, 1)]
            .map(|(id, connection)| renames.take_lost_alias(&create_replace(id, 2), connection));

        assert_eq!(actual, [false, false, true, true, true, false]);
        assert_eq!(renames.by_new_id.len(), CAPACITY);
    }
}
