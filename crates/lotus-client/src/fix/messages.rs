//! Translates between the venue's types and FIX application messages.
//!
//! An order's `ClOrdID` is its order id in decimal. Other requests are named `symbol-request_id`.

use lotus_fix::{FieldError, FieldProblem, Message, ParseValue, Writer, message_type, tag};
use lotus_types::{
    Action, CancelReason, CancelScope, Liquidity, OrderId, OrderOptions, ProtectionAction,
    Quantity, RejectReason, ReportKind, Request, RequestId, Sequence,
};
use serde::de::{DeserializeOwned, IntoDeserializer, value};

/// Returns the `MsgType` of `request`, unless FIX cannot express it.
pub(super) fn get_request_type(request: &Request) -> Option<&'static str> {
    Some(match request.action {
        _ if request.symbol.get_wildcard_partition().is_some() => return None,
        Action::New { side: lotus_types::Side::Buy, options, .. }
            if options.terms.short_sale.is_some() =>
        {
            return None;
        }
        Action::New { options, .. } if options.terms.min_quantity == 1 => return None,
        Action::New { options, .. }
            if options.self_trade_prevention.is_some()
                || options.terms.self_trade_group != 0
                || options.terms.account_number != 0 =>
        {
            return None;
        }
        Action::New { .. } => message_type::NEW_ORDER_SINGLE,
        Action::Cancel { .. } => message_type::ORDER_CANCEL_REQUEST,
        Action::Replace { .. } => message_type::ORDER_CANCEL_REPLACE_REQUEST,
        Action::Protection(ProtectionAction::OrderStatus { .. }) => {
            message_type::ORDER_STATUS_REQUEST
        }
        Action::Protection(ProtectionAction::MassCancel {
            scope: CancelScope::Session, ..
        }) => message_type::ORDER_MASS_CANCEL_REQUEST,
        Action::Protection(_) | Action::MassQuote { .. } => return None,
    })
}

pub(super) fn write_request(writer: &mut Writer, request: &Request) {
    let request_id = request.request_id.0;
    writer.put_value(tag::SYMBOL, request.symbol);
    match request.action {
        Action::New { order_id, side, price, quantity, time_in_force, options } => {
            let display_quantity = Some(options.display_quantity).filter(|&floor| floor > 0);
            let terms = options.terms;
            writer.put_value(tag::CL_ORD_ID, order_id.0).put_optional(tag::SIDE, terms.short_sale);
            writer.put_optional(tag::SIDE, terms.short_sale.is_none().then_some(side));
            writer.put_value(
                tag::ORD_TYPE,
                1 + u32::from(price.is_some()) + 2 * u32::from(terms.is_stop()),
            );
            writer.put_optional(tag::STOP_PX, terms.is_stop().then_some(terms.stop_price));
            writer
                .put_optional(tag::MIN_QTY, (terms.min_quantity > 0).then_some(terms.min_quantity));
            writer.put_optional(tag::ORDER_CAPACITY, terms.capacity);
            writer.put_optional(tag::PRICE, price).put_value(tag::ORDER_QTY, quantity);
            writer.put_optional(tag::EXEC_INST, options.is_post_only.then_some(6_u32));
            writer.put_optional(tag::MAX_FLOOR, display_quantity);
            writer.put_optional(tag::EXPIRE_DATE, terms.expire_date.to_option());
            writer.put_value(tag::TIME_IN_FORCE, time_in_force)
        }
        Action::Cancel { order_id, side } => {
            writer
                .put_value(tag::CL_ORD_ID, (request.symbol, request_id))
                .put_value(tag::ORIG_CL_ORD_ID, order_id.0);
            writer.put_value(tag::SIDE, side)
        }
        Action::Replace { order_id, new_order_id, side, price, quantity } => {
            writer
                .put_value(tag::CL_ORD_ID, new_order_id.0)
                .put_value(tag::ORIG_CL_ORD_ID, order_id.0);
            writer.put_value(tag::SIDE, side).put_text(tag::ORD_TYPE, "2");
            writer.put_value(tag::PRICE, price).put_value(tag::ORDER_QTY, quantity)
        }
        Action::Protection(ProtectionAction::OrderStatus { order_id }) => writer
            .put_value(tag::CL_ORD_ID, order_id.0)
            .put_value(tag::ORD_STATUS_REQ_ID, request_id),
        Action::Protection(ProtectionAction::MassCancel { side, .. }) => {
            writer
                .put_value(tag::CL_ORD_ID, (request.symbol, request_id))
                .put_text(tag::MASS_CANCEL_REQUEST_TYPE, "1");
            writer.put_optional(tag::SIDE, side)
        }
        action @ (Action::Protection(_) | Action::MassQuote { .. }) => {
            unreachable!("{action:?} has no message type")
        }
    };
}

/// Returns whether `name` is the `ClOrdID` of `request`.
pub(super) fn has_name(request: &Request, name: &str) -> bool {
    let order_id = request.action.get_created_order_id().unwrap_or(request.action.get_order_id());
    match name.rsplit_once('-') {
        Some((_, id)) => id.parse() == Ok(request.request_id.0),
        None => name.parse() == Ok(order_id.0),
    }
}

/// How a response names its request.
pub(super) enum RequestName {
    Id(RequestId),
    CreatedOrder(OrderId),
}

/// Returns the request that an `ExecutionReport`, cancel reject or mass cancel report answers.
pub(super) fn read_request_name(message: &Message) -> Result<Option<RequestName>, FieldError> {
    Ok(match (message.get_type(), message.find_field(tag::EXEC_TYPE)?) {
        (_, Some("F" | "C" | "D")) => None,
        (_, Some("4")) if message.find_field::<&str>(tag::ORIG_CL_ORD_ID)?.is_none() => None,
        (_, Some("I")) => {
            Some(RequestName::Id(RequestId(message.get_field(tag::ORD_STATUS_REQ_ID)?)))
        }
        _ => {
            let name: &str = message.get_field(tag::CL_ORD_ID)?;
            match name.rsplit_once('-') {
                Some((_, id)) => id.parse().ok().map(RequestId).map(RequestName::Id),
                None => name.parse().ok().map(OrderId).map(RequestName::CreatedOrder),
            }
        }
    })
}

/// Reads the name of a reason from the start of `Text`.
pub(super) fn read_reason<T: DeserializeOwned>(message: &Message) -> Result<T, FieldError> {
    let text: &str = message.get_field(tag::TEXT)?;
    let name = text.split_once(':').map_or(text, |(name, _)| name);
    let error = FieldError { tag: tag::TEXT, problem: FieldProblem::OutOfRange };
    T::deserialize(name.into_deserializer()).map_err(|_: value::Error| error)
}

/// Reads the value after `prefix` in the `Text` of a `BusinessMessageReject`.
pub(super) fn read_text_value<'a, T: ParseValue<'a>>(
    message: &Message<'a>,
    prefix: &str,
) -> Result<T, FieldError> {
    let text: &str = message.get_field(tag::TEXT)?;
    let value = text.split("; ").find_map(|part| part.strip_prefix(prefix));
    let value = value.ok_or(FieldProblem::Missing).and_then(|text| T::parse_value(text.as_bytes()));
    value.map_err(|problem| FieldError { tag: tag::TEXT, problem })
}

/// Returns the report that `message` encodes. `request` is the one that it answers.
pub(super) fn read_report(
    message: &Message,
    request: Option<&Request>,
) -> Result<ReportKind, FieldError> {
    let request_id = request.map_or(RequestId(0), |request| request.request_id);
    let is_rejection = match message.get_type() {
        // The native protocol rejects a status request for a finished order.
        message_type::EXECUTION_REPORT => matches!(
            (message.get_field(tag::EXEC_TYPE)?, message.get_field(tag::LEAVES_QTY)?),
            ("8", _) | ("I", Quantity(0))
        ),
        message_type::ORDER_CANCEL_REJECT | message_type::BUSINESS_MESSAGE_REJECT => true,
        _ if message.get_field::<u32>(tag::MASS_CANCEL_RESPONSE)? == 0 => true,
        _ => {
            let canceled_count = message.get_field(tag::TOTAL_AFFECTED_ORDERS)?;
            return Ok(ReportKind::MassCanceled { request_id, canceled_count });
        }
    };
    if is_rejection {
        let order_id = request.map_or(OrderId(0), |request| request.action.get_order_id());
        let reason =
            match (message.find_field(tag::EXEC_TYPE)?, message.find_field(tag::ORD_STATUS)?) {
                (Some("I"), Some("2" | "4" | "C")) => RejectReason::UnknownOrder,
                _ => read_reason(message)?,
            };
        return Ok(ReportKind::Rejected { request_id, order_id, reason });
    }
    let original_id = message.find_field(tag::ORIG_CL_ORD_ID)?;
    // The name of a cancel is not an order id.
    let order_id =
        OrderId(message.get_field(tag::CL_ORD_ID).or_else(|error| original_id.ok_or(error))?);
    let (previous_id, short_sale) =
        (original_id.map_or(order_id, OrderId), message.get_field(tag::SIDE).ok());
    let side = if short_sale.is_some() {
        lotus_types::Side::Sell
    } else {
        message.get_field(tag::SIDE)?
    };
    let stop_price = message.find_field(tag::STOP_PX)?.unwrap_or_default();
    let expire_date = message.find_field(tag::EXPIRE_DATE)?.unwrap_or_default();
    let sequence = Sequence(message.find_field(tag::SECONDARY_EXEC_ID)?.unwrap_or(0));
    let (quantity, executed_quantity): (Quantity, Quantity) =
        (message.get_field(tag::ORDER_QTY)?, message.get_field(tag::CUM_QTY)?);
    let (open_quantity, average_price) =
        (message.get_field(tag::LEAVES_QTY)?, message.get_field(tag::AVG_PX)?);
    Ok(match message.get_field(tag::EXEC_TYPE)? {
        "0" => ReportKind::Accepted {
            request_id,
            sequence,
            order_id,
            side,
            price: message.find_field(tag::PRICE)?,
            quantity,
            time_in_force: message.get_field(tag::TIME_IN_FORCE)?,
            options: OrderOptions {
                display_quantity: message.find_field(tag::MAX_FLOOR)?.unwrap_or(0),
                is_post_only: message.find_field(tag::EXEC_INST)? == Some("6"),
                self_trade_prevention: None,
                terms: lotus_types::OrderTerms {
                    stop_price,
                    min_quantity: message.find_field(tag::MIN_QTY)?.unwrap_or(0),
                    short_sale,
                    expire_date,
                    capacity: message.find_field(tag::ORDER_CAPACITY)?,
                    ..Default::default()
                },
            },
        },
        "D" => ReportKind::Triggered { sequence, order_id, side, open_quantity },
        "5" => ReportKind::Replaced {
            request_id,
            sequence,
            order_id: previous_id,
            new_order_id: order_id,
            side,
            price: message.get_field(tag::PRICE)?,
            open_quantity,
            executed_quantity,
            average_price,
        },
        "F" => ReportKind::Executed {
            sequence,
            order_id,
            side,
            price: message.get_field(tag::LAST_PX)?,
            quantity: message.get_field(tag::LAST_QTY)?,
            open_quantity,
            executed_quantity,
            average_price,
            liquidity: match message.find_field(tag::LAST_LIQUIDITY_IND)? {
                None => Liquidity::Auction,
                Some("1") => Liquidity::Maker,
                Some(_) => Liquidity::Taker,
            },
        },
        "I" => ReportKind::OrderStatus {
            request_id,
            order_id,
            side,
            price: message.find_field(tag::PRICE)?.unwrap_or_default(),
            stop_price: match message.find_field(tag::WORKING_INDICATOR)? {
                Some(false) => stop_price,
                _ => Default::default(),
            },
            expire_date,
            open_quantity,
            executed_quantity,
            average_price,
            time_in_force: message.get_field(tag::TIME_IN_FORCE)?,
        },
        _ => ReportKind::Canceled {
            request_id: request.map(|request| request.request_id),
            sequence,
            order_id: previous_id,
            side,
            canceled_quantity: Quantity(quantity.0.saturating_sub(executed_quantity.0)),
            executed_quantity,
            average_price,
            reason: read_reason(message).unwrap_or(CancelReason::Requested),
        },
    })
}
