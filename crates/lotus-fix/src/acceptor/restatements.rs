//! Corrects the `OrdStatus` of a repeated `OrderCancelReject`.
//!
//! That message has no `ExecID`, so the member applies every copy of it, while it skips the copies
//! of the order's later reports. A status report with a new `ExecID` therefore follows those.

use super::Sender;
use super::application::{Application, Delivery};
use super::resend::iterate_body;
use super::responses::{NO_ORDER_ID, ResponseId};
use super::store::StoredMessage;
use crate::link::charge_frame;
use crate::message_type::EXECUTION_REPORT;
use crate::{Message, ParseValue, ReportId, tag};
use ironfix_tagvalue::SOH;
use lotus_types::{
    OrderId, PartitionId, Report, ReportKind, ReportLabels, RequestKind, Sequence, Symbol,
    TargetState, charge_reductions,
};
use std::collections::BTreeMap;

/// Beyond this, a repeated rejection counts for every order of its partition.
const MAX_ORDER_COUNT: usize = 4096;
/// The fields of an `ExecutionReport` that describe its event and not its order.
const EVENT_TAGS: [u32; 9] = [
    tag::CL_ORD_ID,
    tag::EXEC_ID,
    tag::LAST_PX,
    tag::LAST_QTY,
    tag::ORIG_CL_ORD_ID,
    tag::TEXT,
    tag::EXEC_TYPE,
    tag::SECONDARY_EXEC_ID,
    tag::LAST_LIQUIDITY_IND,
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum OrderKey {
    Id(OrderId),
    /// A rejected request can name a live order by an id that it does not have.
    EntrySequence(Sequence),
}

/// Each value is the report number of the first repeated rejection.
#[derive(Debug, Default)]
pub(super) struct Restatements {
    orders: BTreeMap<(Symbol, OrderKey), u64>,
    /// The partitions with a rejection that did not fit into `orders`.
    overflows: BTreeMap<PartitionId, u64>,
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
            Accepted { order_id, .. }
            | Executed { order_id, .. }
            | Triggered { order_id, .. }
            | Canceled { order_id, .. } => (order_id, order_id),
            Replaced { order_id, new_order_id, .. } => (order_id, new_order_id),
            Rejected { order_id, .. } => {
                let is_unknown = labels.target == TargetState::NeverEntered;
                if let Some(
                    RequestKind::Cancel | RequestKind::Replace(_) | RequestKind::Unsupported { .. },
                ) = request_kind
                    && let Some(key) = label_key.or(is_unknown.then_some(OrderKey::Id(order_id)))
                {
                    self.insert_status(partition, (symbol, key), number);
                    insert_minimum(&mut self.replaying_partitions, partition, number);
                }
                return false;
            }
            OrderStatus { .. }
            | MassCanceled { .. }
            | ReportKind::KillSwitchState { .. }
            | ReportKind::RiskState { .. }
            | ReportKind::MassQuoteApplied { .. }
            | ReportKind::QuoteRejected { .. }
            | ReportKind::QuoteProtectionState { .. }
            | TradeBroken(_) => return false,
        };
        let keys = [Some(OrderKey::Id(order_id)), Some(OrderKey::Id(new_order_id)), label_key];
        let status_numbers = keys.map(|key| self.orders.get(&(symbol, key?)));
        let is_outdated =
            (status_numbers.into_iter().chain([self.overflows.get(&partition)]).flatten())
                .any(|&status_number| status_number < number);
        if is_outdated && new_order_id != order_id {
            self.insert_status(partition, (symbol, OrderKey::Id(new_order_id)), number);
        }
        is_outdated
    }

    fn insert_status(&mut self, partition: PartitionId, order: (Symbol, OrderKey), number: u64) {
        match self.orders.len() < MAX_ORDER_COUNT {
            true => insert_minimum(&mut self.orders, order, number),
            false => insert_minimum(&mut self.overflows, partition, number),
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

/// Returns a value from the venue's own `frame`, which has no data field. `prefix` is the delimiter,
/// the tag and `=`. A resend cannot afford to parse all its frames in one step.
fn find_value<'a>(frame: &'a [u8], prefix: &[u8]) -> Option<&'a [u8]> {
    let rest = &frame[memchr::memmem::find(frame, prefix)? + prefix.len()..];
    rest.split(|&byte| byte == SOH).next()
}

/// Returns the last report of each order that has changed since an `OrderCancelReject` below the
/// message `end_number`, with the id of the first such rejection. `reports` has the newest first.
pub(super) fn find_changed_orders(
    reports: &[StoredMessage],
    end_number: u32,
) -> Vec<(ReportId, Box<[u8]>)> {
    // An order is known by its `OrderID` or, if the message has none, by its name.
    let (mut rejections, mut last_reports) = (BTreeMap::new(), BTreeMap::new());
    for stored in reports.iter().rev() {
        let get_value = |prefix: &[u8]| find_value(stored.frame, prefix);
        let is_rejection = stored.number < end_number && get_value(b"\x0135=") == Some(b"9");
        if !is_rejection && rejections.is_empty() {
            continue;
        }
        charge_reductions(2);
        let get_id = |prefix: &[u8]| ReportId::parse_value(get_value(prefix)?).ok();
        let order_id = get_value(b"\x0137=").filter(|&id| id != NO_ORDER_ID.as_bytes());
        let (name, previous_name) = (get_value(b"\x0111="), get_value(b"\x0141="));
        let get_key = |name| if order_id.is_some() { (order_id, None) } else { (None, name) };
        if is_rejection && let Some(id) = get_id(b"\x01198=") {
            rejections.entry((id.partition, get_key(previous_name))).or_insert(id);
        } else if let Some(b"0" | b"4" | b"5" | b"C" | b"F") = get_value(b"\x01150=")
            && let Some(ReportId { partition, .. }) = get_id(b"\x0117=")
            && let Some(&id) = [get_key(name), (None, name), (None, previous_name)]
                .into_iter()
                .filter_map(|key| rejections.get(&(partition, key)))
                .min_by_key(|id| id.number)
        {
            rejections.insert((partition, get_key(name)), id);
            let symbol = get_value(b"\x0155=");
            last_reports.remove(&(symbol, (None, previous_name)));
            last_reports.insert((symbol, get_key(name)), (id, stored));
        }
    }
    let mut changed_orders = Vec::from_iter(last_reports.into_values());
    changed_orders.sort_by_key(|(_, stored)| stored.number);
    changed_orders.into_iter().map(|(id, stored)| (id, stored.frame.into())).collect()
}

impl Application {
    /// Sends the order's status after `report`. A rewind to it starts before the report `cause`.
    pub fn send_restatement(&mut self, sender: &mut Sender, report: &Message, cause: ReportId) {
        let (epoch, number) =
            (self.checkpoint.highest_login_epoch, sender.link.get_next_outbound());
        let id = ResponseId::Restatement(epoch, number, self.logon.session);
        self.report_log.add_report(number, cause);
        charge_frame(report.get_bytes());
        // The report of a cancel has the name of that request.
        let is_replace = report.get_field(tag::EXEC_TYPE) == Ok("5");
        let name = report.get_field::<&str>(tag::ORIG_CL_ORD_ID).ok().filter(|_| !is_replace);
        let name =
            name.or(report.get_field(tag::CL_ORD_ID).ok()).expect("a report names its order");
        let delivery = Delivery { is_report: true, is_resend: true };
        self.send_response(sender, (EXECUTION_REPORT, delivery), |writer| {
            writer.put_text(tag::CL_ORD_ID, name).put_value(tag::EXEC_ID, id);
            writer.put_text(tag::EXEC_TYPE, "I");
            for (tag, value) in iterate_body(report).filter(|field| !EVENT_TAGS.contains(&field.0))
            {
                writer.put_text(tag, value);
            }
        });
    }
}
