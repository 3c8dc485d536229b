//! The text names of a partition's live orders, so that any gateway can name an order in a report.

mod live_orders;
mod prefetch;
mod recent_orders;

pub(crate) use prefetch::LabelPrefetcher;

use crate::session_filter::SessionFilter;
use crate::versioned::RemovedIn;
use crate::{RequestCommand, RoutedReport, SpareLabels};
use live_orders::LiveOrders;
use lotus_types::{
    Action, EncodedOrderLabel, EncodedRequestLabel, LastLabeledRequest, OrderId, OrderLabel,
    OrderLabelFields, ProtectionAction, RejectReason, Report, ReportDetails, ReportKind, RequestId,
    RequestKind, SessionId, StatedName, Symbol, TargetState,
};
use recent_orders::{RecentOrderTable, Resolution};
use serde::{Deserialize, Serialize};

/// Bounds the work of rejecting a cancel that follows a long chain of failed replaces.
const MAX_LOOKUP_COUNT: usize = 8;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LabelTable {
    pub(crate) orders: LiveOrders,
    /// The sessions that have sent a label, so that the reports of the others skip the tree.
    pub(crate) session_filter: SessionFilter,
    /// The labeled request that is being applied, until its outcome is reported.
    #[serde(skip)]
    pub(crate) request: Option<PendingRequest>,
    /// The allocation of the last request's label, for the next one.
    #[serde(skip)]
    pub(crate) spare_label: Option<Box<EncodedRequestLabel>>,
    /// Has each session that has sent a label in format 2.
    pub(crate) recent_orders: RecentOrderTable,
    pub(crate) _has_format_2_rules: RemovedIn<4, bool>,
    /// A copy of [`Ledger::get_rules_version`](crate::Ledger::get_rules_version).
    #[serde(skip)]
    pub(crate) rules_version: u16,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PendingRequest {
    key: (SessionId, Option<RequestId>),
    label: EncodedRequestLabel,
    previous_order_ids: Box<[OrderId]>,
    /// The id that the name of a cancel stands for, if it has been computed.
    #[serde(skip)]
    own_id: Option<OrderId>,
    /// The unlisted long names in the request, sorted by key.
    #[serde(skip)]
    unlisted_names: Box<[StatedName]>,
}

impl crate::Ledger {
    /// Returns the label of a live order, if it was entered or replaced with one.
    pub fn find_order_label(
        &self,
        session: SessionId,
        order_id: OrderId,
        symbol: Symbol,
    ) -> Option<OrderLabel> {
        self.sessions.labels.orders.get(&(session, order_id, symbol)).map(EncodedOrderLabel::decode)
    }

    /// Returns the bound on the session's labeled requests. It is unknown before rules version 5, and
    /// afterwards while the session has only earlier ones.
    pub fn find_last_labeled_request(&self, session: SessionId) -> Option<LastLabeledRequest> {
        let orders = self.sessions.labels.recent_orders.find_session(session);
        let request = orders.map_or(Some(Default::default()), |orders| orders.last_request);
        request.filter(|_| self.rules_version >= 5)
    }
}

impl LabelTable {
    pub fn start_request(&mut self, command: &RequestCommand, label: &EncodedRequestLabel) {
        self.session_filter.insert(command.session);
        self.request = Some(PendingRequest {
            key: (command.session, Some(command.request_id)),
            label: *label,
            previous_order_ids: command.get_valid_previous_ids().into(),
            own_id: None,
            unlisted_names: Box::default(),
        });
    }

    /// Makes the rejections of the request that has just been admitted repeat `names`.
    pub fn set_unlisted_names(&mut self, names: &[StatedName]) {
        if let Some(request) = &mut self.request {
            request.unlisted_names = names.into();
        }
    }

    /// Starts loading what [`Self::find_alias`] reads for the request that has just started.
    pub fn prefetch_alias(&mut self, symbol: Symbol) {
        if let Some(request) =
            self.request.as_mut().filter(|it| it.label.kind == RequestKind::Cancel)
        {
            let order_id = OrderId::from_client_order_id(request.label.get_client_order_id());
            self.orders.prefetch_bucket(&(request.key.0, *request.own_id.insert(order_id), symbol));
        }
    }

    /// Returns the action of a labeled request that names an order by a decimal id of 2^63 or more,
    /// as reports name a native order. The gateway has hashed that text like a `ClOrdID`.
    #[inline(never)]
    pub fn resolve_native_id(&self, command: &RequestCommand, symbol: Symbol) -> Option<Action> {
        let (label, mut action) =
            (command.label.as_ref().filter(|_| self.rules_version >= 3)?, command.action);
        let (order_id, name) = match &mut action {
            Action::Cancel { order_id, .. } | Action::Replace { order_id, .. } => {
                (order_id, label.get_original_client_order_id())
            }
            Action::Protection(ProtectionAction::OrderStatus { order_id }) => {
                (order_id, label.get_client_order_id())
            }
            _ => return None,
        };
        let native_id = OrderId::parse_native_id(name)?;
        let is_client_order_id = *order_id != OrderId::from_client_order_id(name)
            || self.has_order(command.session, *order_id, symbol);
        *order_id = native_id;
        (!is_client_order_id).then_some(action)
    }

    /// If the chain of a labeled request ends with both ids that such a name can mean, returns the
    /// request with only the one that [`Self::resolve_native_id`] would select.
    #[cold]
    pub fn resolve_native_chain(
        &self,
        command: &RequestCommand,
        symbol: Symbol,
    ) -> Option<RequestCommand> {
        let [ref later_ids @ .., hashed_id, native_id] = *command.previous_order_ids else {
            return None;
        };
        (self.rules_version >= 3 && native_id.hash_decimal_name() == Some(hashed_id)).then(|| {
            let has_fix_order = self.has_order(command.session, hashed_id, symbol);
            let order_ids = [later_ids, &[if has_fix_order { hashed_id } else { native_id }]];
            RequestCommand { previous_order_ids: order_ids.concat().into(), ..command.clone() }
        })
    }

    /// Returns whether `order_id` names a live order with a label, or a recent order.
    fn has_order(&self, session: SessionId, order_id: OrderId, symbol: Symbol) -> bool {
        let recent_orders = self.recent_orders.find_session(session);
        self.orders.contains_key(&(session, order_id, symbol))
            || recent_orders.is_some_and(|orders| orders.resolve_id(order_id, symbol).is_some())
    }

    /// Returns false if the session's recent orders show that no order has had and lost `order_id`.
    pub fn may_have_ended(&self, session: SessionId, order_id: OrderId, symbol: Symbol) -> bool {
        self.recent_orders.find_session(session).is_none_or(|orders| {
            orders.get_default_state() != TargetState::NeverEntered
                || orders.resolve_id(order_id, symbol).is_some()
        })
    }

    /// Follows a report's change to its order, and sets its labels.
    #[inline(always)]
    pub fn handle_report(&mut self, routed: &mut RoutedReport, spare_labels: SpareLabels) {
        let has_labels = self.session_filter.may_contain(routed.session);
        if has_labels || self.rules_version < 2 {
            self.set_labels(routed, spare_labels);
        }
    }

    #[inline(never)]
    fn set_labels(&mut self, routed: &mut RoutedReport, spare_labels: SpareLabels) {
        let (session, report) = (routed.session, &routed.report);
        lotus_types::charge_reductions(2 * usize::from(self.session_filter.may_contain(session)));
        let is_outcome = self
            .request
            .as_ref()
            .is_some_and(|it| it.key == (session, report.kind.get_request_id()));
        // Every report of a mass status, and every rejection in a mass quote, repeats the request's label.
        let is_part = matches!(
            report.kind,
            ReportKind::OrderStatus { .. } | ReportKind::QuoteRejected { .. }
        );
        let pending =
            self.request.as_ref().filter(|it| is_outcome || is_part && it.key.0 == session);
        let request = pending.map(|request| &request.label);
        let mut details = (self.rules_version < 2)
            .then(|| ReportDetails { is_format_1: true, ..Default::default() });
        if let (ReportKind::Replaced { order_id, .. }, None) = (&report.kind, request)
            && self.rules_version >= 3
            && let Some(order) = self.orders.get(&(session, *order_id, report.symbol))
        {
            details.get_or_insert_default().replaced_name = Some(order.decode().client_order_id);
        }
        if let Some(PendingRequest { unlisted_names, .. }) = pending
            && let Ok(index) = unlisted_names.binary_search_by_key(&report.symbol, |it| it.symbol)
        {
            details.get_or_insert_default().replaced_name = unlisted_names[index].text.parse().ok();
        }
        let mut order = self.orders.update_order(session, report, request, self.rules_version);
        let has_labels = request.is_some() || order.is_some() || self.rules_version < 2;
        let has_recent_orders = match pending {
            Some(PendingRequest { key: (_, request_id), label, .. }) if self.rules_version >= 2 => {
                let is_first =
                    report.number == 1 || self.rules_version >= 3 && routed.previous_position == 0;
                let orders =
                    self.recent_orders.insert_session(session, is_first, self.rules_version);
                if let Some(request_id) = request_id.filter(|_| self.rules_version >= 5) {
                    let message_number = label.message_number;
                    orders.record_request(
                        LastLabeledRequest { request_id, message_number },
                        report.timestamp,
                    );
                }
                true
            }
            _ => self.recent_orders.find_session(session).is_some(),
        };
        match (pending.filter(|_| is_outcome), &report.kind) {
            _ if !has_recent_orders => {}
            (Some(request), ReportKind::Rejected { reason: RejectReason::UnknownSymbol, .. }) => {
                // A replace is also rejected in a delisted instrument, where its order has existed.
                details.get_or_insert_default().target = match request.label.kind {
                    RequestKind::Replace(_) => TargetState::Unknown,
                    _ => TargetState::NeverEntered,
                };
            }
            (Some(request), &ReportKind::Rejected { order_id, .. })
                if !matches!(request.label.kind, RequestKind::New(_)) =>
            {
                let previous_ids = request.previous_order_ids.iter().copied();
                let order_ids = std::iter::once(order_id).chain(previous_ids);
                (order, details.get_or_insert_default().target) =
                    self.find_target(session, report.symbol, order_ids);
            }
            _ => {
                let alias = pending.and_then(|request| self.find_alias(session, report, request));
                self.recent_orders.handle_report(
                    session,
                    report,
                    (order.as_ref(), alias),
                    self.rules_version,
                );
            }
        }
        if has_labels {
            let labels = routed.labels.insert(spare_labels.unwrap_or_default());
            labels.set_parts(request, order.as_ref(), details.as_ref());
        }
        if is_outcome {
            self.request = None;
        }
    }

    /// Returns the id of a cancel or replace that ends its order. That is the order's last name,
    /// unless a live order has it.
    fn find_alias(
        &self,
        session: SessionId,
        report: &Report,
        PendingRequest { label: request, own_id, .. }: &PendingRequest,
    ) -> Option<OrderId> {
        let ends_order = self.rules_version >= 3
            && matches!(report.kind, ReportKind::Canceled { .. })
            && matches!(request.kind, RequestKind::Cancel | RequestKind::Replace(_));
        let alias = ends_order.then(|| {
            own_id.unwrap_or_else(|| OrderId::from_client_order_id(request.get_client_order_id()))
        });
        alias.filter(|&alias| !self.orders.contains_key(&(session, alias, report.symbol)))
    }

    /// Returns the live label or else the state of the first of `order_ids` that has named an order.
    fn find_target(
        &self,
        session: SessionId,
        symbol: Symbol,
        mut order_ids: impl Iterator<Item = OrderId>,
    ) -> (Option<EncodedOrderLabel>, TargetState) {
        let recent_orders = self.recent_orders.find_session(session).expect("the caller found it");
        let find_label = |order_id| self.orders.get(&(session, order_id, symbol)).cloned();
        let target = order_ids.by_ref().take(MAX_LOOKUP_COUNT).find_map(|order_id| {
            let live_id = find_label(order_id).map(|_| Resolution::Renamed(order_id));
            Some(match live_id.or_else(|| recent_orders.resolve_id(order_id, symbol))? {
                Resolution::Renamed(order_id) => (find_label(order_id), TargetState::Unknown),
                Resolution::Final(state) => (None, state),
            })
        });
        target.unwrap_or_else(|| match order_ids.next() {
            Some(_) => (None, TargetState::Unknown),
            None => (None, recent_orders.get_default_state()),
        })
    }
}

impl LiveOrders {
    /// Follows the change of `report` to its order, and returns that order's label.
    #[inline(always)]
    fn update_order(
        &mut self,
        session: SessionId,
        report: &Report,
        request: Option<&EncodedRequestLabel>,
        rules_version: u16,
    ) -> Option<EncodedOrderLabel> {
        let get_key = |order_id| (session, order_id, report.symbol);
        let (mut terms, mut account) = (None, &b""[..]);
        let texts = request.map(EncodedRequestLabel::get_texts);
        let mut name = texts.map(|[name, ..]| name);
        let (decimal_name, decimal_account, previous_label);
        let (order_id, entry_sequence, price, has_executed) = match report.kind {
            ReportKind::Accepted { order_id, sequence, price, time_in_force, options, .. } => {
                terms = Some((time_in_force, options));
                // The drop copy and the trade file need the description of a native order too.
                if name.is_none() && options.terms.has_description() {
                    let number = Some(options.terms.account_number).filter(|&number| number > 0);
                    decimal_name = order_id.0.to_string();
                    decimal_account = number.map(|it| it.to_string()).unwrap_or_default();
                    (name, account) = (Some(decimal_name.as_bytes()), decimal_account.as_bytes());
                }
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
                previous_label = self.remove(&get_key(order_id));
                let previous = previous_label.as_ref().map(EncodedOrderLabel::get_fields);
                if let Some(previous) = previous {
                    (terms, account) = (previous.terms, previous.account);
                    if rules_version >= 3 && name.is_none() {
                        decimal_name = new_order_id.0.to_string();
                        name = Some(match new_order_id == order_id {
                            true => previous.client_order_id,
                            false => decimal_name.as_bytes(),
                        });
                    }
                }
                let entry_sequence = previous.map_or(sequence, |order| order.entry_sequence);
                (new_order_id, entry_sequence, Some(price), executed_quantity.0 > 0)
            }
            ReportKind::Executed { order_id, open_quantity, .. } if open_quantity.0 > 0 => {
                let fields = self.get(&get_key(order_id))?.get_fields();
                let order =
                    EncodedOrderLabel::from(OrderLabelFields { has_executed: true, ..fields });
                self.insert(get_key(order_id), order.clone());
                return Some(order);
            }
            ReportKind::Executed { order_id, .. } | ReportKind::Canceled { order_id, .. } => {
                return self.remove(&get_key(order_id));
            }
            ReportKind::MassCanceled { .. }
            | ReportKind::KillSwitchState { .. }
            | ReportKind::RiskState { .. }
            | ReportKind::MassQuoteApplied { .. }
            | ReportKind::QuoteRejected { .. }
            | ReportKind::QuoteProtectionState { .. }
            | ReportKind::TradeBroken(_) => return None,
            // The live order with the id of a rejected new order is another one.
            ReportKind::Rejected { .. }
                if rules_version >= 3
                    && request
                        .is_some_and(|request| matches!(request.kind, RequestKind::New(_))) =>
            {
                return None;
            }
            ReportKind::Rejected { order_id, .. }
            | ReportKind::Triggered { order_id, .. }
            | ReportKind::OrderStatus { order_id, .. } => {
                return self.get(&get_key(order_id)).cloned();
            }
        };
        let client_order_id = name?;
        let account = texts.map(|[.., it]| it).filter(|named| !named.is_empty()).unwrap_or(account);
        let order = EncodedOrderLabel::from(OrderLabelFields {
            client_order_id,
            entry_sequence,
            price,
            has_executed,
            account,
            terms,
        });
        self.insert(get_key(order_id), order.clone());
        Some(order)
    }
}
