//! Corrects the status reports that a replay repeats.
//!
//! A status report has `ExecID` 0, so the member applies every copy of it, while it skips the copies
//! of the order's later reports. Each of those is therefore followed by the order's status after it.
//! An `OrderCancelReject` has a status and no `ExecID`, and so counts as a status report.

use crate::ReportId;
use lotus_types::{
    OrderId, PartitionId, Report, ReportKind, ReportLabels, RequestKind, Sequence, Symbol,
    TargetState,
};
use std::collections::BTreeMap;

/// Beyond this, a repeated status counts for every order of its partition.
const MAX_ORDER_COUNT: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum OrderKey {
    Id(OrderId),
    /// A rejected request can name a live order by an id that it does not have.
    EntrySequence(Sequence),
}

/// Each value is the report number of the first repeated status.
#[derive(Debug, Default)]
pub(super) struct Restatements {
    orders: BTreeMap<(Symbol, OrderKey), u64>,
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
    /// Records a repeated report. Returns whether a status report must follow it.
    pub fn record_report(
        &mut self,
        partition: PartitionId,
        &Report { number, symbol, kind, .. }: &Report,
        labels: &ReportLabels,
    ) -> bool {
        use ReportKind::*;
        let request_kind = labels.request.map(|label| label.kind);
        let label_key = labels.order.map(|order| OrderKey::EntrySequence(order.entry_sequence));
        let (order_id, new_order_id) = match kind {
            Accepted { order_id, .. } | Executed { order_id, .. } | Canceled { order_id, .. } => {
                (order_id, order_id)
            }
            Replaced { order_id, new_order_id, .. } => (order_id, new_order_id),
            OrderStatus { order_id, .. } | Rejected { order_id, .. } => {
                let is_list = request_kind.is_some_and(RequestKind::is_mass_status);
                let is_status = request_kind == Some(RequestKind::Status);
                let named_key = Some(OrderKey::Id(order_id));
                let key = match request_kind {
                    Some(RequestKind::Cancel | RequestKind::Replace(_)) => label_key
                        .or(named_key.filter(|_| labels.target == TargetState::NeverEntered)),
                    _ => named_key
                        .filter(|_| is_list || is_status || matches!(kind, OrderStatus { .. })),
                };
                if let Some(key) = key {
                    self.insert_status(partition, (!is_list).then_some((symbol, key)), number);
                    insert_minimum(&mut self.replaying_partitions, partition, number);
                }
                return false;
            }
            MassCanceled { .. } | TradeBroken(_) => return false,
        };
        let keys = [Some(OrderKey::Id(order_id)), Some(OrderKey::Id(new_order_id)), label_key];
        let status_numbers = keys.map(|key| self.orders.get(&(symbol, key?)));
        let is_outdated =
            (status_numbers.into_iter().chain([self.lists.get(&partition)]).flatten())
                .any(|&status_number| status_number < number);
        if is_outdated && new_order_id != order_id {
            self.insert_status(partition, Some((symbol, OrderKey::Id(new_order_id))), number);
        }
        is_outdated
    }

    fn insert_status(
        &mut self,
        partition: PartitionId,
        order: Option<(Symbol, OrderKey)>,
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
