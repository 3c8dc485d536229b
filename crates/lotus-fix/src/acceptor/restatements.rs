//! Corrects the status reports that a replay repeats.
//!
//! A status report has `ExecID` 0, so the member applies every copy of it, while it skips the copies
//! of the order's later reports. Each of those is therefore followed by the order's status after it.

use crate::ReportId;
use lotus_types::{OrderId, PartitionId, Report, ReportKind, RequestKind, Symbol};
use std::collections::BTreeMap;

/// Beyond this, a repeated status counts for every order of its partition.
const MAX_ORDER_COUNT: usize = 4096;

/// Each value is the report number of the first repeated status.
#[derive(Debug, Default)]
pub(super) struct Restatements {
    orders: BTreeMap<(Symbol, OrderId), u64>,
    /// A list also implies the state of the orders that it omits.
    lists: BTreeMap<PartitionId, u64>,
    /// The partitions that may have further reports to repeat.
    replaying_partitions: BTreeMap<PartitionId, u64>,
}

fn insert_minimum<K: Ord>(numbers: &mut BTreeMap<K, u64>, key: K, number: u64) {
    let first_number = numbers.entry(key).or_insert(number);
    *first_number = number.min(*first_number);
}

impl Restatements {
    /// Records a repeated report, which answers a request of `request_kind`. Returns whether a
    /// status report must follow it.
    pub fn record_report(
        &mut self,
        partition: PartitionId,
        &Report { number, symbol, kind, .. }: &Report,
        request_kind: Option<RequestKind>,
    ) -> bool {
        use ReportKind::*;
        let (order_id, new_order_id) = match kind {
            Accepted { order_id, .. } | Executed { order_id, .. } | Canceled { order_id, .. } => {
                (order_id, order_id)
            }
            Replaced { order_id, new_order_id, .. } => (order_id, new_order_id),
            OrderStatus { order_id, .. } | Rejected { order_id, .. } => {
                let is_list = request_kind.is_some_and(RequestKind::is_mass_status);
                let is_status = request_kind == Some(RequestKind::Status);
                if is_list || is_status || matches!(kind, OrderStatus { .. }) {
                    self.insert_status(partition, (!is_list).then_some((symbol, order_id)), number);
                    insert_minimum(&mut self.replaying_partitions, partition, number);
                }
                return false;
            }
            MassCanceled { .. } | TradeBroken(_) => return false,
        };
        let status_numbers = [order_id, new_order_id].map(|id| self.orders.get(&(symbol, id)));
        let is_outdated =
            (status_numbers.into_iter().chain([self.lists.get(&partition)]).flatten())
                .any(|&status_number| status_number < number);
        if is_outdated && new_order_id != order_id {
            self.insert_status(partition, Some((symbol, new_order_id)), number);
        }
        is_outdated
    }

    fn insert_status(
        &mut self,
        partition: PartitionId,
        order: Option<(Symbol, OrderId)>,
        number: u64,
    ) {
        match order.filter(|_| self.orders.len() < MAX_ORDER_COUNT) {
            Some(order) => insert_minimum(&mut self.orders, order, number),
            None => insert_minimum(&mut self.lists, partition, number),
        }
    }

    /// Records that `partition` has repeated everything. Returns whether it had limited the position.
    pub fn finish_replay(&mut self, partition: PartitionId) -> bool {
        self.replaying_partitions.remove(&partition).is_some()
    }

    /// Lowers `report_numbers`, so that the next connection completes the corrections.
    pub fn limit_position(&self, report_numbers: &mut [u64]) {
        for (&partition, &number) in &self.replaying_partitions {
            ReportId { partition, number }.exclude_from(report_numbers);
        }
    }
}
