//! Translates application messages into requests.

use crate::{FieldError, FieldProblem, Message, message_type, tag};
use lotus_types::{
    Action, CancelScope, ClientOrderId, OrderId, OrderOptions, Price, ProtectionAction, Quantity,
    RequestKind, RequestLabel, RestatedTerms, Symbol, TimeInForce,
};

/// Ignoring one of these would enter a different order than the member asked for.
const UNSUPPORTED_ORDER_TAGS: [u32; 13] = [
    tag::SYMBOL_SFX,
    tag::STOP_PX,
    tag::MIN_QTY,
    tag::EXPIRE_TIME,
    tag::CASH_ORDER_QTY,
    tag::EFFECTIVE_TIME,
    tag::MATURITY_MONTH_YEAR,
    tag::STRIKE_PRICE,
    tag::MAX_SHOW,
    tag::PEG_OFFSET_VALUE,
    tag::DISCRETION_INST,
    tag::EXPIRE_DATE,
    tag::MATURITY_DATE,
];

pub(super) struct DecodedRequest {
    /// `None` for a request in all instruments.
    pub symbol: Option<Symbol>,
    pub action: Action,
    pub label: RequestLabel,
}

/// Returns the `MsgType` of a request.
pub(super) fn get_message_type(kind: RequestKind) -> &'static str {
    match kind {
        RequestKind::New(_) => message_type::NEW_ORDER_SINGLE,
        RequestKind::Cancel => message_type::ORDER_CANCEL_REQUEST,
        RequestKind::Replace(_) => message_type::ORDER_CANCEL_REPLACE_REQUEST,
        RequestKind::Status => message_type::ORDER_STATUS_REQUEST,
        RequestKind::ListInstrument | RequestKind::ListAll => {
            message_type::ORDER_MASS_STATUS_REQUEST
        }
        RequestKind::CancelInstrument | RequestKind::CancelAll => {
            message_type::ORDER_MASS_CANCEL_REQUEST
        }
    }
}

fn reject_value<T>(tag: u32) -> Result<T, FieldError> {
    Err(FieldError { tag, problem: FieldProblem::OutOfRange })
}

/// Returns `None` if the venue does not support the type of `message`.
pub(super) fn decode_request(
    message: &Message,
    message_number: u32,
) -> Result<Option<DecodedRequest>, FieldError> {
    let kind = match message.get_type() {
        message_type::NEW_ORDER_SINGLE => RequestKind::New(message.get_field(tag::ORDER_QTY)?),
        message_type::ORDER_CANCEL_REQUEST => RequestKind::Cancel,
        message_type::ORDER_CANCEL_REPLACE_REQUEST => {
            let OrderOptions { display_quantity, is_post_only, .. } = decode_options(message)?;
            let time_in_force = message.find_field(tag::TIME_IN_FORCE)?;
            RequestKind::Replace(RestatedTerms { time_in_force, display_quantity, is_post_only })
        }
        message_type::ORDER_STATUS_REQUEST => RequestKind::Status,
        message_type::ORDER_MASS_STATUS_REQUEST => {
            match message.get_field(tag::MASS_STATUS_REQ_TYPE)? {
                "1" => RequestKind::ListInstrument,
                "7" => RequestKind::ListAll,
                _ => return reject_value(tag::MASS_STATUS_REQ_TYPE),
            }
        }
        message_type::ORDER_MASS_CANCEL_REQUEST => {
            match message.get_field(tag::MASS_CANCEL_REQUEST_TYPE)? {
                "1" => RequestKind::CancelInstrument,
                "7" => RequestKind::CancelAll,
                _ => return reject_value(tag::MASS_CANCEL_REQUEST_TYPE),
            }
        }
        other => {
            return match other.as_bytes() {
                [b'0'..=b'9' | b'A'..=b'Z' | b'a'..=b'z']
                | [b'A', b'A'..=b'Z']
                | [b'B', b'A'..=b'H'] => Ok(None),
                _ => Err(FieldError { tag: tag::MSG_TYPE, problem: FieldProblem::UnknownType }),
            };
        }
    };
    let id_tag = if kind.is_mass_status() { tag::MASS_STATUS_REQ_ID } else { tag::CL_ORD_ID };
    let label = RequestLabel {
        kind,
        message_number,
        side: message.find_field(tag::SIDE)?,
        client_order_id: message.get_field(id_tag)?,
        original_client_order_id: match kind {
            RequestKind::Cancel | RequestKind::Replace(_) => {
                message.get_field(tag::ORIG_CL_ORD_ID)?
            }
            RequestKind::Status => message.find_field(tag::ORD_STATUS_REQ_ID)?.unwrap_or_default(),
            _ => ClientOrderId::new(),
        },
        account: match kind {
            RequestKind::ListInstrument
            | RequestKind::ListAll
            | RequestKind::CancelInstrument
            | RequestKind::CancelAll => Default::default(),
            _ => message.find_field(tag::ACCOUNT)?.unwrap_or_default(),
        },
    };
    let symbol =
        (!kind.covers_all_partitions()).then(|| message.get_field(tag::SYMBOL)).transpose()?;
    Ok(Some(DecodedRequest { symbol, action: decode_action(message, &label)?, label }))
}

fn decode_action(message: &Message, label: &RequestLabel) -> Result<Action, FieldError> {
    let get_own_id = || OrderId::from_client_order_id(&label.client_order_id);
    let get_original_id = || OrderId::from_client_order_id(&label.original_client_order_id);
    let side = label.side.ok_or(FieldError { tag: tag::SIDE, problem: FieldProblem::Missing });
    Ok(match label.kind {
        RequestKind::New(quantity) => Action::New {
            order_id: get_own_id(),
            side: side?,
            price: decode_price(message)?,
            quantity,
            time_in_force: message.find_field(tag::TIME_IN_FORCE)?.unwrap_or(TimeInForce::Day),
            options: decode_options(message)?,
        },
        RequestKind::Cancel => Action::Cancel { order_id: get_original_id(), side: side? },
        RequestKind::Replace(_) => Action::Replace {
            order_id: get_original_id(),
            new_order_id: get_own_id(),
            side: side?,
            price: decode_price(message)?.map_or(reject_value(tag::ORD_TYPE), Ok)?,
            quantity: message.get_field(tag::ORDER_QTY)?,
        },
        RequestKind::ListInstrument | RequestKind::ListAll => {
            Action::Protection(ProtectionAction::MassStatus { side: label.side })
        }
        RequestKind::Status => {
            Action::Protection(ProtectionAction::OrderStatus { order_id: get_own_id() })
        }
        RequestKind::CancelInstrument | RequestKind::CancelAll => {
            let scope = CancelScope::Session;
            Action::Protection(ProtectionAction::MassCancel { scope, side: label.side })
        }
    })
}

/// Returns the limit price, or `None` for a market order.
fn decode_price(message: &Message) -> Result<Option<Price>, FieldError> {
    let mut tags = message.iterate_fields().map(|(tag, _)| tag);
    if let Some(tag) = tags.find(|tag| UNSUPPORTED_ORDER_TAGS.contains(tag)) {
        return Err(FieldError { tag, problem: FieldProblem::Unsupported });
    }
    match (message.get_field(tag::ORD_TYPE)?, message.find_field(tag::PRICE)?) {
        ("1", None | Some(Price(0))) => Ok(None),
        ("1", Some(_)) => reject_value(tag::PRICE),
        ("2", None) => Err(FieldError { tag: tag::PRICE, problem: FieldProblem::Missing }),
        ("2", price) => Ok(price),
        _ => reject_value(tag::ORD_TYPE),
    }
}

fn decode_options(message: &Message) -> Result<OrderOptions, FieldError> {
    let is_post_only = match message.find_field(tag::EXEC_INST)? {
        None => false,
        Some("6") => true,
        Some(_) => return reject_value(tag::EXEC_INST),
    };
    // Elsewhere a MaxFloor of 0 hides an order, so it must not display all of it here.
    let display_quantity = match message.find_field(tag::MAX_FLOOR)? {
        None => 0,
        Some(Quantity(quantity @ 1..=0xffff_ffff)) => quantity as u32,
        Some(_) => return reject_value(tag::MAX_FLOOR),
    };
    Ok(OrderOptions { display_quantity, is_post_only, ..OrderOptions::NONE })
}
