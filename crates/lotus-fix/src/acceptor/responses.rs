//! Translates reports and refusals into application messages. Every field and value is in the stock
//! FIX 4.4 dictionary, because a validating engine drops a message with any other.

use super::requests::get_message_type;
use super::unlisted_names::SymbolText;
use super::unsupported::get_reject_reason;
use crate::{
    FieldError, FieldProblem, FormatValue, ReportId, ValueBuffer, Writer, message_type, tag,
};
use lotus_types::{
    AveragePrice, BrokenExecution, CancelReason, FinalStatus, FinishedOrder, GenerationId,
    Liquidity, MarkedSide, OrderId, OrderOptions, Quantity, RejectReason, ReportKind, ReportLabels,
    RequestKind, RequestLabel, Sequence, SessionId, Side, TargetState, Timestamp,
};
use std::fmt::Display;
use std::io::Write;

/// `OrderID` where there is no order.
pub(super) const NO_ORDER_ID: &str = "NONE";
/// `ExecType` and `OrdStatus`.
pub(super) const REJECTED: &str = "8";

/// `ExecID`, and `SecondaryOrderID` in a status report or a message without that field.
#[derive(Clone, Copy)]
pub(super) enum ResponseId {
    Report(ReportId, SessionId, GenerationId),
    /// A report that the member may have got from format 1, and must recognize if it is repeated.
    Format1Report(ReportId),
    /// A time in microseconds or a hash, and the number of the request, for a response that is no single report.
    Request(u64, u32, SessionId),
    /// The contents of `Request`, and the index of one of that request's rejected sides.
    RejectedSide((u64, u32, SessionId), u32),
    /// The login epoch and the outbound number of a restatement, which answers no request.
    Restatement(u64, u32, SessionId),
}

impl FormatValue for ResponseId {
    fn format_value(&self, buffer: &mut ValueBuffer) {
        match *self {
            Self::Report(id, session, generation_id) => {
                (id, session.0).format_value(buffer);
                if generation_id != GenerationId::NONE {
                    write!(buffer, "-{generation_id}").expect("a vector accepts every write");
                }
            }
            Self::Format1Report(id) => id.format_value(buffer),
            Self::Restatement(epoch, number, session) => {
                buffer.extend(*b"RS");
                ((epoch, number), session.0).format_value(buffer);
            }
            Self::RejectedSide((time, number, session), index) => {
                (Self::Request(time, number, session), index).format_value(buffer)
            }
            Self::Request(epoch, number, session) => {
                buffer.push(b'R');
                ((epoch, number), session.0).format_value(buffer);
            }
        }
    }
}

/// What the responses about one order have in common.
pub(super) struct Response<'a> {
    pub id: ResponseId,
    /// The generation of the trade that the report breaks, if it breaks one.
    pub trade_generation_id: GenerationId,
    pub symbol: SymbolText<'a>,
    pub time: Timestamp,
    pub labels: &'a ReportLabels,
}

/// The state of an order after a report.
struct OrderState {
    order_id: OrderId,
    side: Side,
    open_quantity: Quantity,
    executed_quantity: Quantity,
    average_price: AveragePrice,
}

impl OrderState {
    fn get_status(&self) -> &'static str {
        match (self.open_quantity.0, self.executed_quantity.0) {
            (_, 0) => "0",
            (0, _) => "2",
            _ => "1",
        }
    }
}

impl<'a> Response<'a> {
    /// Returns a response that the gateway writes itself, and that names no instrument.
    pub fn without_report(id: ResponseId, time: Timestamp, labels: &'a ReportLabels) -> Self {
        let (symbol, trade_generation_id) = (SymbolText::Name(""), GenerationId::NONE);
        Self { id, trade_generation_id, symbol, time, labels }
    }

    /// Writes the body of the `ExecutionReport` for a report about an order.
    pub fn write_execution_report(&self, writer: &mut Writer, kind: &ReportKind) {
        let execution = self.write_event(writer, kind);
        self.write_order(writer, kind, execution);
    }

    /// Writes the fields of the event itself, and returns its `ExecType` and sequence number.
    fn write_event(&self, writer: &mut Writer, kind: &ReportKind) -> (&str, Option<Sequence>) {
        match *kind {
            ReportKind::Accepted { sequence, .. } => ("0", Some(sequence)),
            ReportKind::Replaced { sequence, order_id, .. } => {
                let name =
                    self.labels.request.as_ref().map(|label| &label.original_client_order_id);
                let name = name.or(self.labels.replaced_name.as_ref());
                put_name(writer, tag::ORIG_CL_ORD_ID, name.map(|name| name.as_str()), order_id);
                ("5", Some(sequence))
            }
            ReportKind::Canceled { sequence, order_id, reason, .. } => {
                if self.labels.request.is_some() {
                    put_name(writer, tag::ORIG_CL_ORD_ID, self.get_order_name(), order_id);
                }
                if reason != CancelReason::Requested {
                    writer.put_explanation(format_args!("{reason:?}"));
                }
                (get_cancel_status(reason), Some(sequence))
            }
            ReportKind::Executed { sequence, price, quantity, liquidity, .. } => {
                let indicator = match liquidity {
                    Liquidity::Maker => Some(1_u32),
                    Liquidity::Taker => Some(2),
                    // The value for an auction was added after FIX 4.4.
                    Liquidity::Auction => None,
                };
                writer.put_value(tag::LAST_PX, price).put_value(tag::LAST_QTY, quantity);
                writer.put_optional(tag::LAST_LIQUIDITY_IND, indicator);
                ("F", Some(sequence))
            }
            ReportKind::TradeBroken(execution) => {
                if let ResponseId::Report(id, session, _) = self.id {
                    let id = ReportId { number: execution.execution_number, ..id };
                    let execution_id = match self.labels.is_format_1_trade {
                        true => ResponseId::Format1Report(id),
                        false => ResponseId::Report(id, session, self.trade_generation_id),
                    };
                    writer.put_value(tag::EXEC_REF_ID, execution_id);
                }
                writer
                    .put_value(tag::LAST_PX, execution.price)
                    .put_value(tag::LAST_QTY, execution.quantity);
                ("H", Some(execution.trade_sequence))
            }
            ReportKind::OrderStatus { .. } => ("I", None),
            // The `ExecType` L was added after FIX 4.4.
            ReportKind::Triggered { sequence, .. } => {
                writer
                    .put_value(tag::EXEC_RESTATEMENT_REASON, 8_u32)
                    .put_value(tag::WORKING_INDICATOR, true);
                ("D", Some(sequence))
            }
            ReportKind::Rejected { .. }
            | ReportKind::MassCanceled { .. }
            | ReportKind::KillSwitchState { .. }
            | ReportKind::RiskState { .. }
            | ReportKind::MassQuoteApplied { .. }
            | ReportKind::QuoteRejected { .. }
            | ReportKind::QuoteProtectionState { .. } => {
                unreachable!("{kind:?} is not about an order")
            }
        }
    }

    /// Writes the order's terms, and its state after a report of `kind`.
    fn write_order(
        &self,
        writer: &mut Writer,
        kind: &ReportKind,
        (execution_type, sequence): (&str, Option<Sequence>),
    ) {
        let mut price = self.labels.order.as_ref().and_then(|order| order.price);
        let mut terms = self.labels.order.as_ref().and_then(|order| order.terms);
        let (mut removed_quantity, mut final_status) = (0, None);
        match *kind {
            ReportKind::Accepted { price: limit, time_in_force, options, .. } => {
                (price, terms) = (limit, Some((time_in_force, options)));
            }
            ReportKind::Replaced { price: limit, .. } => price = Some(limit),
            ReportKind::Canceled { canceled_quantity, reason, .. } => {
                (removed_quantity, final_status) =
                    (canceled_quantity.0, Some(get_cancel_status(reason)));
            }
            ReportKind::TradeBroken(execution) if execution.is_canceled => {
                let status = if self.labels.target == TargetState::Expired { "C" } else { "4" };
                (removed_quantity, final_status) = (execution.remaining_quantity.0, Some(status));
            }
            ReportKind::OrderStatus {
                price: limit,
                time_in_force,
                stop_price,
                expire_date,
                ..
            } => {
                price = Some(limit).filter(|price| price.0 > 0);
                let options = &mut terms.get_or_insert((time_in_force, OrderOptions::NONE)).1;
                options.terms.stop_price = options.terms.stop_price.max(stop_price);
                options.terms.expire_date = expire_date;
                writer.put_optional(
                    tag::WORKING_INDICATOR,
                    options.terms.is_stop().then_some(stop_price.0 == 0),
                );
            }
            _ => {}
        }
        if let Some((time_in_force, options)) = terms {
            let display_quantity = Some(options.display_quantity).filter(|&floor| floor > 0);
            let terms = options.terms;
            writer.put_value(
                tag::ORD_TYPE,
                1 + u32::from(price.is_some()) + 2 * u32::from(terms.is_stop()),
            );
            writer.put_optional(tag::STOP_PX, terms.is_stop().then_some(terms.stop_price));
            writer
                .put_optional(tag::MIN_QTY, (terms.min_quantity > 0).then_some(terms.min_quantity));
            writer.put_optional(tag::ORDER_CAPACITY, terms.capacity);
            writer.put_value(tag::TIME_IN_FORCE, time_in_force);
            writer.put_optional(tag::EXPIRE_DATE, terms.expire_date.to_option());
            writer.put_optional(tag::EXEC_INST, options.is_post_only.then_some(6_u32));
            writer.put_optional(tag::MAX_FLOOR, display_quantity);
        }
        let order = get_order_state(kind);
        let mut request = self.labels.request.as_ref();
        if let Some(request) = request.take_if(|request| request.kind.is_mass_status()) {
            writer.put_text(tag::MASS_STATUS_REQ_ID, request.client_order_id.as_str());
        }
        let request_name = request.map(|label| label.client_order_id.as_str());
        put_name(writer, tag::CL_ORD_ID, request_name.or(self.get_order_name()), order.order_id);
        let quantity = order.open_quantity.0 + order.executed_quantity.0 + removed_quantity;
        writer.put_value(tag::ORDER_QTY, quantity).put_optional(tag::PRICE, price);
        writer.put_optional(tag::SECONDARY_EXEC_ID, sequence.map(|sequence| sequence.0));
        self.write_state(
            writer,
            [execution_type, final_status.unwrap_or(order.get_status())],
            order,
        );
    }

    fn get_order_name(&self) -> Option<&str> {
        self.labels.order.as_ref().map(|order| order.client_order_id.as_str())
    }

    fn get_finished_order(&self) -> Option<FinishedOrder> {
        match self.labels.target {
            TargetState::Finished(order) => Some(order),
            _ => None,
        }
    }

    /// Returns the `OrdStatus` of the order that a rejected request names, unless it is unknown.
    fn find_target_status(&self, kind: RequestKind) -> Option<&'static str> {
        Some(match (self.labels.order, self.labels.target) {
            // A status report also needs the quantities, which only the book has.
            (Some(_), _) if kind == RequestKind::Status => return None,
            (Some(order), _) if order.has_executed => "1",
            (Some(_), _) => "0",
            (None, TargetState::NeverEntered) => REJECTED,
            (None, TargetState::Finished(order)) => match order.status {
                FinalStatus::Filled => "2",
                FinalStatus::Canceled => "4",
                FinalStatus::Expired => "C",
            },
            (None, TargetState::Expired) => "C",
            (None, TargetState::Unknown) => return None,
        })
    }

    /// Returns the `MsgType` that rejects a request. FIX 4.4 has no `OrdStatus` for an unknown
    /// state, so that takes a message without the field.
    pub fn get_rejection_type(&self, kind: RequestKind) -> &'static str {
        match kind {
            RequestKind::New(_) => message_type::EXECUTION_REPORT,
            RequestKind::CancelInstrument | RequestKind::CancelAll => {
                message_type::ORDER_MASS_CANCEL_REPORT
            }
            RequestKind::ListInstrument
            | RequestKind::ListAll
            | RequestKind::MassQuote(_)
            | RequestKind::CancelInstrumentQuotes
            | RequestKind::CancelAllQuotes
            | RequestKind::QuoteProtection => message_type::BUSINESS_MESSAGE_REJECT,
            _ if self.find_target_status(kind).is_none() => message_type::BUSINESS_MESSAGE_REJECT,
            RequestKind::Status => message_type::EXECUTION_REPORT,
            RequestKind::Cancel | RequestKind::Replace(_) | RequestKind::Unsupported { .. } => {
                message_type::ORDER_CANCEL_REJECT
            }
        }
    }

    /// Writes `OrderID`, and the `Account` of the order or else of the request.
    fn write_order_id(&self, writer: &mut Writer) {
        let ReportLabels { request, order, .. } = self.labels;
        let account = order.as_ref().map(|order| &order.account);
        let account = account.or(request.as_ref().map(|request| &request.account));
        if let Some(account) = account.filter(|account| !account.is_empty()) {
            writer.put_text(tag::ACCOUNT, account.as_str());
        }
        let live_sequence = order.as_ref().map(|order| order.entry_sequence);
        match live_sequence.or(self.get_finished_order().map(|order| order.entry_sequence)) {
            Some(entry_sequence) => {
                writer.put_value(tag::ORDER_ID, (self.symbol, entry_sequence.0))
            }
            None => writer.put_text(tag::ORDER_ID, NO_ORDER_ID),
        };
    }

    /// Writes the required fields of an `ExecutionReport`.
    fn write_state(&self, writer: &mut Writer, [kind, status]: [&str; 2], order: OrderState) {
        self.write_order_id(writer);
        writer.put_value(tag::EXEC_ID, self.id);
        writer.put_optional(tag::SECONDARY_ORDER_ID, (kind == "I").then_some(self.id));
        writer.put_text(tag::EXEC_TYPE, kind);
        writer.put_text(tag::ORD_STATUS, status).put_value(tag::SYMBOL, self.symbol);
        let short_sale = match self.labels.target {
            TargetState::Finished(FinishedOrder { side: MarkedSide::SellShort(it), .. }) => {
                Some(it)
            }
            _ => self.labels.order.as_ref().and_then(|order| order.terms?.1.terms.short_sale),
        };
        let new_order =
            self.labels.request.as_ref().filter(|it| matches!(it.kind, RequestKind::New(_)));
        match (short_sale, new_order.map(|request| request.original_client_order_id.as_str())) {
            (Some(short_sale), _) => writer.put_value(tag::SIDE, short_sale),
            (None, Some(code @ ("5" | "6"))) => writer.put_text(tag::SIDE, code),
            _ => writer.put_value(tag::SIDE, order.side),
        };
        writer.put_value(tag::LEAVES_QTY, order.open_quantity);
        writer
            .put_value(tag::CUM_QTY, order.executed_quantity)
            .put_value(tag::AVG_PX, order.average_price);
        writer.put_time(tag::TRANSACT_TIME, self.time);
        if let Some(RequestLabel { kind: RequestKind::Status, original_client_order_id, .. }) =
            &self.labels.request
            && !original_client_order_id.is_empty()
        {
            writer.put_text(tag::ORD_STATUS_REQ_ID, original_client_order_id.as_str());
        }
    }

    /// Writes the body of the message, of type [`Self::get_rejection_type`], that rejects `request`.
    pub fn write_rejection(
        &self,
        writer: &mut Writer,
        request: &RequestLabel,
        reason: RejectReason,
    ) {
        let text = std::fmt::from_fn(|formatter| match request.kind {
            RequestKind::Unsupported { tag, .. } if reason == get_reject_reason(tag) => {
                let error = FieldError { tag, problem: FieldProblem::Unsupported };
                write!(formatter, "{reason:?}: {error}")
            }
            _ => write!(formatter, "{reason:?}: {reason}"),
        });
        match (request.kind, self.find_target_status(request.kind)) {
            (RequestKind::New(_), _) => self.write_order_rejection(writer, request, reason),
            (RequestKind::CancelInstrument | RequestKind::CancelAll, _) => {
                // The dictionary declares this field as one character, so "99" would not validate.
                let code = (reason == RejectReason::UnknownSymbol).then_some(1_u32);
                writer.put_optional(tag::MASS_CANCEL_REJECT_REASON, code);
                self.write_mass_cancel_report(writer, request, 0, false);
            }
            (
                RequestKind::ListInstrument
                | RequestKind::ListAll
                | RequestKind::MassQuote(_)
                | RequestKind::CancelInstrumentQuotes
                | RequestKind::CancelAllQuotes
                | RequestKind::QuoteProtection,
                _,
            ) => {
                let code = if reason == RejectReason::UnknownSymbol { 2 } else { 0 };
                return self.write_business_rejection(
                    writer,
                    request,
                    code,
                    format_args!("{text}"),
                );
            }
            (_, None) => {
                let text = format_args!("{text}; see the order's last report");
                return self.write_business_rejection(writer, request, 1, text);
            }
            (RequestKind::Status, Some(status)) => match self.get_finished_order() {
                Some(order) => return self.write_final_status(writer, request, status, order),
                None => self.write_order_rejection(writer, request, reason),
            },
            (
                RequestKind::Cancel | RequestKind::Replace(_) | RequestKind::Unsupported { .. },
                Some(status),
            ) => self.write_cancel_rejection(writer, request, reason, status),
        }
        writer.put_explanation(text);
    }

    /// Message j has no field for the id and time of a report, so they follow `text`.
    fn write_business_rejection(
        &self,
        writer: &mut Writer,
        request: &RequestLabel,
        code: u32,
        text: std::fmt::Arguments,
    ) {
        let (mut id, mut time) = (ValueBuffer::new(), ValueBuffer::new());
        self.id.format_value(&mut id);
        self.time.format_value(&mut time);
        let (id, time) = (id.escape_ascii(), time.escape_ascii());
        let text = format_args!("{text}; id={id}; time={time}");
        write_business_reject(writer, request, code, text);
    }

    fn write_final_status(
        &self,
        writer: &mut Writer,
        request: &RequestLabel,
        status: &str,
        order: FinishedOrder,
    ) {
        let FinishedOrder { side, quantity, executed_quantity, average_price, .. } = order;
        writer.put_text(tag::CL_ORD_ID, request.client_order_id.as_str());
        writer.put_value(tag::ORDER_QTY, quantity);
        let side = if side == MarkedSide::Buy { Side::Buy } else { Side::Sell };
        let unfilled = create_unfilled_state(OrderId(0), side, Quantity(0));
        self.write_state(
            writer,
            ["I", status],
            OrderState { executed_quantity, average_price, ..unfilled },
        );
    }

    fn write_order_rejection(
        &self,
        writer: &mut Writer,
        request: &RequestLabel,
        reason: RejectReason,
    ) {
        writer.put_text(tag::CL_ORD_ID, request.client_order_id.as_str());
        writer.put_value(tag::ORD_REJ_REASON, get_order_rejection_code(reason));
        let mut execution_type = "I";
        if let RequestKind::New(quantity) = request.kind {
            execution_type = REJECTED;
            writer.put_value(tag::ORDER_QTY, quantity);
        }
        let side = request.side.unwrap_or(Side::Buy);
        // The label of an order, after a duplicate id, is that of the earlier order.
        let labels = &ReportLabels { order: None, ..*self.labels };
        let order = create_unfilled_state(OrderId(0), side, Quantity(0));
        Response { labels, ..*self }.write_state(writer, [execution_type, REJECTED], order);
    }

    fn write_cancel_rejection(
        &self,
        writer: &mut Writer,
        request: &RequestLabel,
        reason: RejectReason,
        status: &str,
    ) {
        let code: u32 = match reason {
            _ if self.get_finished_order().is_some() => 0,
            RejectReason::UnknownOrder | RejectReason::UnknownSymbol => 1,
            RejectReason::DuplicateOrderId => 6,
            _ => 99,
        };
        let request_code = if get_message_type(request.kind) == message_type::ORDER_CANCEL_REQUEST {
            "1"
        } else {
            "2"
        };
        self.write_order_id(writer);
        writer.put_value(tag::SECONDARY_ORDER_ID, self.id).put_text(tag::ORD_STATUS, status);
        writer.put_text(tag::CL_ORD_ID, request.client_order_id.as_str());
        writer.put_text(tag::ORIG_CL_ORD_ID, request.original_client_order_id.as_str());
        writer
            .put_text(tag::CXL_REJ_RESPONSE_TO, request_code)
            .put_value(tag::CXL_REJ_REASON, code);
        writer.put_time(tag::TRANSACT_TIME, self.time);
    }

    /// Writes the body of the `ExecutionReport` that ends a mass status. It describes no order.
    pub fn write_mass_status_end(
        &self,
        writer: &mut Writer,
        request: &RequestLabel,
        order_count: u64,
    ) {
        writer.put_text(tag::MASS_STATUS_REQ_ID, request.client_order_id.as_str());
        writer.put_value(tag::LAST_RPT_REQUESTED, true).put_value(tag::SECONDARY_ORDER_ID, self.id);
        writer.put_value(tag::TOT_NUM_REPORTS, order_count).put_value(tag::EXEC_ID, self.id);
        for (tag, text) in [
            (tag::ORDER_ID, NO_ORDER_ID),
            (tag::EXEC_TYPE, "I"),
            (tag::ORD_STATUS, REJECTED),
            (tag::SYMBOL, "[N/A]"),
            (tag::SIDE, "7"),
            (tag::LEAVES_QTY, "0"),
            (tag::CUM_QTY, "0"),
            (tag::AVG_PX, "0"),
        ] {
            writer.put_text(tag, text);
        }
        writer.put_time(tag::TRANSACT_TIME, self.time);
    }

    /// Writes the body of an `OrderMassCancelReport`.
    pub fn write_mass_cancel_report(
        &self,
        writer: &mut Writer,
        request: &RequestLabel,
        canceled_count: u64,
        is_complete: bool,
    ) {
        let symbol = Some(self.symbol).filter(|_| request.kind == RequestKind::CancelInstrument);
        let scope = if symbol.is_some() { "1" } else { "7" };
        writer.put_value(tag::ORDER_ID, self.id).put_optional(tag::SYMBOL, symbol);
        writer.put_text(tag::CL_ORD_ID, request.client_order_id.as_str());
        writer.put_text(tag::MASS_CANCEL_REQUEST_TYPE, scope).put_optional(tag::SIDE, request.side);
        writer.put_text(tag::MASS_CANCEL_RESPONSE, if is_complete { scope } else { "0" });
        writer.put_value(tag::TOTAL_AFFECTED_ORDERS, canceled_count);
        writer.put_time(tag::TRANSACT_TIME, self.time);
    }
}

/// Returns `OrdRejReason`.
pub(super) fn get_order_rejection_code(reason: RejectReason) -> u32 {
    use RejectReason::*;
    match reason {
        UnknownSymbol => 1,
        Halted | Closed => 2,
        QuantityLimit | NotionalLimit | OpenOrderLimit | TradedNotionalLimit => 3,
        OpeningEnded => 4,
        UnknownOrder => 5,
        DuplicateOrderId => 6,
        InvalidOptions | InvalidTerms | InvalidExpireDate | LimitPriceRequired => 11,
        InvalidQuantity => 13,
        _ => 99,
    }
}

fn get_cancel_status(reason: CancelReason) -> &'static str {
    if reason == CancelReason::Expired { "C" } else { "4" }
}

/// Writes the name of an order or, for one that the native protocol entered, its number.
fn put_name(writer: &mut Writer, tag: u32, name: Option<&str>, order_id: OrderId) {
    match name {
        Some(name) => writer.put_text(tag, name),
        None => writer.put_value(tag, order_id.0),
    };
}

fn create_unfilled_state(order_id: OrderId, side: Side, open_quantity: Quantity) -> OrderState {
    let (executed_quantity, average_price) = Default::default();
    OrderState { order_id, side, open_quantity, executed_quantity, average_price }
}

fn get_order_state(kind: &ReportKind) -> OrderState {
    use ReportKind::*;
    let (order_id, side, open_quantity) = match *kind {
        Accepted { order_id, side, quantity: open_quantity, .. }
        | Replaced { new_order_id: order_id, side, open_quantity, .. }
        | Executed { order_id, side, open_quantity, .. }
        | Triggered { order_id, side, open_quantity, .. }
        | OrderStatus { order_id, side, open_quantity, .. } => (order_id, side, open_quantity),
        Canceled { order_id, side, .. }
        | TradeBroken(BrokenExecution { order_id, side, is_canceled: true, .. }) => {
            (order_id, side, Quantity(0))
        }
        TradeBroken(execution) => {
            (execution.order_id, execution.side, execution.remaining_quantity)
        }
        Rejected { .. }
        | MassCanceled { .. }
        | ReportKind::KillSwitchState { .. }
        | ReportKind::RiskState { .. }
        | ReportKind::MassQuoteApplied { .. }
        | ReportKind::QuoteRejected { .. }
        | ReportKind::QuoteProtectionState { .. } => {
            unreachable!("{kind:?} is not about an order")
        }
    };
    match *kind {
        Replaced { executed_quantity, average_price, .. }
        | Executed { executed_quantity, average_price, .. }
        | Canceled { executed_quantity, average_price, .. }
        | TradeBroken(BrokenExecution { executed_quantity, average_price, .. })
        | OrderStatus { executed_quantity, average_price, .. } => {
            OrderState { order_id, side, open_quantity, executed_quantity, average_price }
        }
        _ => create_unfilled_state(order_id, side, open_quantity),
    }
}

/// Writes the body of a `BusinessMessageReject`.
pub(super) fn write_business_reject(
    writer: &mut Writer,
    request: &RequestLabel,
    reason_code: u32,
    explanation: impl Display,
) {
    // The `ClOrdID` of a status request is that of an order, which a member retries after 0 or 4.
    let name = match (request.kind, request.original_client_order_id) {
        (RequestKind::Status, id) if matches!(reason_code, 0 | 4) => {
            let is_distinct = !id.is_empty() && id != request.client_order_id;
            if is_distinct { request.original_client_order_id.as_str() } else { "[N/A]" }
        }
        _ => request.client_order_id.as_str(),
    };
    writer.put_value(tag::REF_SEQ_NUM, request.message_number);
    writer.put_text(tag::REF_MSG_TYPE, get_message_type(request.kind));
    writer.put_text(tag::BUSINESS_REJECT_REF_ID, name);
    writer.put_value(tag::BUSINESS_REJECT_REASON, reason_code).put_explanation(explanation);
}
