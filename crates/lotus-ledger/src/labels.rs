//! The text names of a partition's live orders, so that any gateway can name an order in a report.

use lotus_types::{
    Account, OrderId, OrderLabel, Report, ReportKind, ReportLabels, RequestId, RequestLabel,
    SessionId, Symbol,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const FILTER_WORD_COUNT: usize = 1024;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct LabelTable {
    /// A tree, because growing a hash table of this size would stall the scheduler.
    pub(crate) orders: BTreeMap<(SessionId, OrderId, Symbol), OrderLabel>,
    /// One bit for each session id modulo 65,536 that has sent a label, so that the reports of
    /// other sessions skip the tree. Empty until the first label.
    pub(crate) session_filter: Vec<u64>,
    /// The labeled request that is being applied, until its outcome is reported.
    #[serde(skip)]
    pub(crate) request: Option<(SessionId, RequestId, RequestLabel)>,
}

impl LabelTable {
    /// Returns the index of the session's word in the filter, and its bit.
    #[inline]
    fn get_filter_position(session: SessionId) -> (usize, u64) {
        (session.0 as usize / 64 % FILTER_WORD_COUNT, 1 << (session.0 % 64))
    }

    pub fn start_request(&mut self, session: SessionId, id: RequestId, label: &RequestLabel) {
        let (index, bit) = Self::get_filter_position(session);
        self.session_filter.resize(FILTER_WORD_COUNT, 0);
        self.session_filter[index] |= bit;
        self.request = Some((session, id, *label));
    }

    /// Follows `report`'s change to its order, and returns its labels.
    #[inline]
    pub fn handle_report(
        &mut self,
        session: SessionId,
        report: &Report,
    ) -> Option<Box<ReportLabels>> {
        let (index, bit) = Self::get_filter_position(session);
        self.session_filter.get(index).filter(|&word| word & bit != 0)?;
        self.find_labels(session, report)
    }

    #[inline(never)]
    fn find_labels(&mut self, session: SessionId, report: &Report) -> Option<Box<ReportLabels>> {
        let request = (self.request)
            .take_if(|(sender, id, _)| {
                *sender == session && report.kind.get_request_id() == Some(*id)
            })
            .map(|(.., label)| label);
        let order = self.update_order(session, report, request.as_ref());
        (request.is_some() || order.is_some()).then(|| Box::new(ReportLabels { request, order }))
    }

    fn update_order(
        &mut self,
        session: SessionId,
        report: &Report,
        request: Option<&RequestLabel>,
    ) -> Option<OrderLabel> {
        let get_key = |order_id| (session, order_id, report.symbol);
        let (mut terms, mut account) = (None, Account::new());
        let (order_id, entry_sequence, price, has_executed) = match report.kind {
            ReportKind::Accepted { order_id, sequence, price, time_in_force, options, .. } => {
                terms = Some((time_in_force, options));
                (order_id, sequence, price, false)
            }
            ReportKind::Replaced {
                order_id,
                new_order_id,
                sequence,
                price,
                executed_quantity,
                ..
            } => {
                let previous = self.orders.remove(&get_key(order_id));
                if let Some(previous) = previous {
                    (terms, account) = (previous.terms, previous.account);
                }
                let entry_sequence = previous.map_or(sequence, |order| order.entry_sequence);
                (new_order_id, entry_sequence, Some(price), executed_quantity.0 > 0)
            }
            ReportKind::Executed { order_id, open_quantity, .. } if open_quantity.0 > 0 => {
                let order = self.orders.get_mut(&get_key(order_id))?;
                order.has_executed = true;
                return Some(*order);
            }
            ReportKind::Executed { order_id, .. } | ReportKind::Canceled { order_id, .. } => {
                return self.orders.remove(&get_key(order_id));
            }
            ReportKind::MassCanceled { .. } => return None,
            ReportKind::Rejected { order_id, .. } | ReportKind::OrderStatus { order_id, .. } => {
                return self.orders.get(&get_key(order_id)).copied();
            }
        };
        let client_order_id = request?.client_order_id;
        let account = Some(request?.account).filter(|named| !named.is_empty()).unwrap_or(account);
        let order =
            OrderLabel { client_order_id, entry_sequence, price, has_executed, account, terms };
        self.orders.insert(get_key(order_id), order);
        Some(order)
    }
}
