//! Translates application messages into requests.

use super::field_rules::find_unsupported_tag;
use super::unlisted_names::ParsedSymbol;
use super::unsupported::check_echoed_lengths;
use crate::{FieldError, FieldProblem, Message, ParseValue, message_type, tag};
use lotus_types::{
    Action, CancelScope, ClientOrderId, OrderId, OrderOptions, OrderTerms, Price, ProtectionAction,
    Quantity, RequestKind, RequestLabel, RestatedTerms, SelfTradePrevention, ShortSale, Side,
    Symbol, TimeInForce,
};

/// If a field is unsupported, a placeholder stands for its value and `action` must not be executed.
pub(super) struct DecodedRequest {
    /// `None` for a request in all instruments.
    pub symbol: Option<Symbol>,
    pub action: Action,
    pub label: RequestLabel,
    /// The first well-formed field that the venue cannot obey.
    pub unsupported_field: Option<FieldError>,
    /// Whether the scope, the symbol and the ids are ones that an executed request can have.
    pub has_valid_names: bool,
    /// Whether it has a long name that the process does not keep.
    pub has_transient_name: bool,
    /// Each `Symbol` of a mass quote that no instrument can have.
    pub invalid_symbols: Vec<Box<str>>,
    /// The other entries of a mass quote.
    pub quote_parts: Vec<(lotus_types::PartitionId, Vec<lotus_types::QuoteEntry>)>,
}

/// Returns the `MsgType` of a request.
pub(super) fn get_message_type(kind: RequestKind) -> &'static str {
    match kind {
        RequestKind::New(_) => message_type::NEW_ORDER_SINGLE,
        RequestKind::Cancel | RequestKind::Unsupported { is_replace: false, .. } => {
            message_type::ORDER_CANCEL_REQUEST
        }
        RequestKind::Replace(_) | RequestKind::Unsupported { is_replace: true, .. } => {
            message_type::ORDER_CANCEL_REPLACE_REQUEST
        }
        RequestKind::Status => message_type::ORDER_STATUS_REQUEST,
        RequestKind::MassQuote(_) => message_type::MASS_QUOTE,
        RequestKind::CancelInstrumentQuotes | RequestKind::CancelAllQuotes => {
            message_type::QUOTE_CANCEL
        }
        RequestKind::QuoteProtection => message_type::QUOTE_STATUS_REQUEST,
        RequestKind::ListInstrument | RequestKind::ListAll => {
            message_type::ORDER_MASS_STATUS_REQUEST
        }
        RequestKind::CancelInstrument | RequestKind::CancelAll => {
            message_type::ORDER_MASS_CANCEL_REQUEST
        }
    }
}

/// Returns `None` if the venue does not support the type of `message`. Fails if it is malformed.
pub(super) fn decode_request(
    message: &Message,
    message_number: u32,
    partition_count: u16,
) -> Result<Option<DecodedRequest>, FieldError> {
    let reader = &mut FieldReader { message, unsupported_field: None };
    let Some(kind) = reader.read_kind()? else {
        return super::quotes::decode_quote_request(message, message_number, partition_count);
    };
    let id_tag = if kind.is_mass_status() { tag::MASS_STATUS_REQ_ID } else { tag::CL_ORD_ID };
    let symbol: Option<ParsedSymbol> = match kind.covers_all_partitions() {
        true => None,
        false => reader.read_required(tag::SYMBOL)?,
    };
    let original_client_order_id = match kind {
        RequestKind::Cancel | RequestKind::Replace(_) => {
            reader.read_required(tag::ORIG_CL_ORD_ID)?
        }
        _ => None,
    };
    let client_order_id = reader.read_required(id_tag)?.unwrap_or_default();
    let has_valid_names = reader.unsupported_field.is_none();
    let mut label = RequestLabel {
        kind,
        message_number,
        side: reader.read_side()?,
        client_order_id,
        original_client_order_id: match kind {
            RequestKind::Status => reader.read_optional(tag::ORD_STATUS_REQ_ID)?,
            _ => original_client_order_id,
        }
        .unwrap_or(ClientOrderId::new()),
        account: reader.read_optional(tag::ACCOUNT)?.unwrap_or_default(),
    };
    if let Some(tag) = find_unsupported_tag(message, kind) {
        reader.reject_field(tag, FieldProblem::Unsupported);
    }
    if matches!(kind, RequestKind::New(_)) && reader.read_short_sale().is_some() {
        label.original_client_order_id.push_str(message.get_field(tag::SIDE)?);
    }
    let action = reader.read_action(&mut label)?;
    let unsupported_field = reader.unsupported_field;
    if unsupported_field.is_some() {
        check_echoed_lengths(message)?;
    }
    Ok(Some(DecodedRequest {
        symbol: symbol.map(|parsed| parsed.symbol),
        action,
        label,
        unsupported_field,
        has_valid_names,
        has_transient_name: symbol.is_some_and(|parsed| parsed.is_transient),
        invalid_symbols: Vec::new(),
        quote_parts: Vec::new(),
    }))
}

/// Fails for a malformed field. It records an unsupported one, and reads that as `None`.
struct FieldReader<'a, 'b> {
    message: &'a Message<'b>,
    unsupported_field: Option<FieldError>,
}

impl<'b> FieldReader<'_, 'b> {
    fn reject_field(&mut self, tag: u32, problem: FieldProblem) {
        self.unsupported_field.get_or_insert(FieldError { tag, problem });
    }

    #[inline(always)]
    fn record_unsupported<T>(
        &mut self,
        result: Result<Option<T>, FieldError>,
    ) -> Result<Option<T>, FieldError> {
        use FieldProblem::{OutOfRange, TooLong, TooPrecise};
        if let Err(FieldError {
            tag,
            problem: problem @ (OutOfRange | TooLong(_) | TooPrecise(_)),
        }) = result
        {
            self.reject_field(tag, problem);
            return Ok(None);
        }
        result
    }

    #[inline(always)]
    fn read_optional<T: ParseValue<'b>>(&mut self, tag: u32) -> Result<Option<T>, FieldError> {
        self.record_unsupported(self.message.find_field(tag))
    }

    #[inline(always)]
    fn read_required<T: ParseValue<'b>>(&mut self, tag: u32) -> Result<Option<T>, FieldError> {
        self.record_unsupported(self.message.get_field(tag).map(Some))
    }

    /// Fails unless the value is one of the dictionary's `codes`, which a rejection can repeat.
    fn read_code(&self, tag: u32, codes: &[u8]) -> Result<u8, FieldError> {
        match *self.message.get_field::<&str>(tag)?.as_bytes() {
            [code] if codes.contains(&code) => Ok(code),
            _ => Err(FieldError { tag, problem: FieldProblem::OutOfRange }),
        }
    }

    fn read_side(&mut self) -> Result<Option<Side>, FieldError> {
        let side = self.message.find_field(tag::SIDE);
        if self.read_short_sale().is_some() {
            return Ok(Some(Side::Sell));
        } else if side.is_err() {
            self.read_code(tag::SIDE, b"3456789ABCDEFG")?;
        }
        self.record_unsupported(side)
    }

    fn read_short_sale(&self) -> Option<ShortSale> {
        self.message.find_field(tag::SIDE).ok().flatten()
    }

    /// Reads what only a new order has.
    fn read_new_options(&mut self) -> Result<OrderOptions, FieldError> {
        let is_stop = matches!(self.message.get_field(tag::ORD_TYPE)?, "3" | "4");
        let stop_price = self.read_optional(tag::STOP_PX)?.unwrap_or(Price(0));
        if is_stop != (stop_price.0 > 0) {
            let problem = if is_stop { FieldProblem::Missing } else { FieldProblem::Unsupported };
            self.reject_field(tag::STOP_PX, problem);
        }
        let Quantity(min_quantity) = self.read_optional(tag::MIN_QTY)?.unwrap_or(Quantity(0));
        let group = self.message.find_field::<&str>(tag::SELF_MATCH_PREVENTION_ID)?;
        let mut check_range = |tag, value: Option<u32>| {
            value.is_none().then(|| self.reject_field(tag, FieldProblem::OutOfRange));
            value.unwrap_or(0)
        };
        // Any trade has a quantity of 1, so that minimum fits every order.
        let min_quantity = if min_quantity == 1 { 0 } else { min_quantity };
        let min_quantity = check_range(tag::MIN_QTY, min_quantity.try_into().ok());
        let self_trade_group =
            check_range(tag::SELF_MATCH_PREVENTION_ID, group.unwrap_or("0").parse().ok());
        let self_trade_prevention = match self
            .message
            .find_field(tag::SELF_MATCH_PREVENTION_INSTRUCTION)?
        {
            None => None,
            Some("1") => Some(SelfTradePrevention::CancelIncoming),
            Some("2") => Some(SelfTradePrevention::CancelResting),
            Some("3") => Some(SelfTradePrevention::CancelBoth),
            Some(_) => {
                self.reject_field(tag::SELF_MATCH_PREVENTION_INSTRUCTION, FieldProblem::OutOfRange);
                None
            }
        };
        let (short_sale, capacity) =
            (self.read_short_sale(), self.read_optional(tag::ORDER_CAPACITY)?);
        let terms = OrderTerms {
            stop_price,
            min_quantity,
            self_trade_group,
            account_number: 0,
            short_sale,
            capacity,
            expire_date: self.read_optional(tag::EXPIRE_DATE)?.unwrap_or_default(),
        };
        Ok(OrderOptions { self_trade_prevention, terms, ..self.read_options()? })
    }

    /// Returns whether a mass request is for one instrument.
    fn read_scope(&mut self, tag: u32, codes: &[u8]) -> Result<bool, FieldError> {
        let code = self.read_code(tag, codes)?;
        if !matches!(code, b'1' | b'7') {
            self.reject_field(tag, FieldProblem::OutOfRange);
        }
        Ok(code == b'1')
    }

    /// The contents of the kind are placeholders until `read_action`.
    fn read_kind(&mut self) -> Result<Option<RequestKind>, FieldError> {
        Ok(Some(match self.message.get_type() {
            message_type::NEW_ORDER_SINGLE => RequestKind::New(Quantity(0)),
            message_type::ORDER_CANCEL_REQUEST => RequestKind::Cancel,
            message_type::ORDER_CANCEL_REPLACE_REQUEST => RequestKind::Replace(Default::default()),
            message_type::ORDER_STATUS_REQUEST => RequestKind::Status,
            message_type::ORDER_MASS_STATUS_REQUEST => {
                match self.read_scope(tag::MASS_STATUS_REQ_TYPE, b"12345678")? {
                    true => RequestKind::ListInstrument,
                    false => RequestKind::ListAll,
                }
            }
            message_type::ORDER_MASS_CANCEL_REQUEST => {
                match self.read_scope(tag::MASS_CANCEL_REQUEST_TYPE, b"1234567")? {
                    true => RequestKind::CancelInstrument,
                    false => RequestKind::CancelAll,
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
        }))
    }

    fn read_action(&mut self, label: &mut RequestLabel) -> Result<Action, FieldError> {
        let get_own_id = || OrderId::from_client_order_id(&label.client_order_id);
        let get_original_id = || OrderId::from_client_order_id(&label.original_client_order_id);
        let message = self.message;
        let get_side = || match label.side {
            Some(side) => Ok(side),
            None => message.get_field::<&str>(tag::SIDE).map(|_| Side::Buy),
        };
        Ok(match &mut label.kind {
            RequestKind::New(quantity) => {
                let (side, price) = (get_side()?, self.read_price()?);
                *quantity = self.read_quantity()?;
                Action::New {
                    order_id: get_own_id(),
                    side,
                    price,
                    quantity: *quantity,
                    time_in_force: self
                        .read_optional(tag::TIME_IN_FORCE)?
                        .unwrap_or(TimeInForce::Day),
                    options: self.read_new_options()?,
                }
            }
            RequestKind::Cancel => {
                Action::Cancel { order_id: get_original_id(), side: get_side()? }
            }
            RequestKind::Replace(terms) => {
                let OrderOptions { display_quantity, is_post_only, .. } = self.read_options()?;
                let time_in_force = self.read_optional(tag::TIME_IN_FORCE)?;
                let expire_date = self.read_optional(tag::EXPIRE_DATE)?.unwrap_or_default();
                *terms =
                    RestatedTerms { time_in_force, display_quantity, is_post_only, expire_date };
                let price = self.read_price()?;
                if price.is_none() || message.get_field(tag::ORD_TYPE) != Ok("2") {
                    self.reject_field(tag::ORD_TYPE, FieldProblem::OutOfRange);
                }
                Action::Replace {
                    order_id: get_original_id(),
                    new_order_id: get_own_id(),
                    side: get_side()?,
                    price: price.unwrap_or(Price(0)),
                    quantity: self.read_quantity()?,
                }
            }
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
            kind => unreachable!("read_kind never returns {kind:?}"),
        })
    }

    fn read_quantity(&mut self) -> Result<Quantity, FieldError> {
        // An unsupported field, such as `CashOrderQty`, can stand in its place.
        let quantity = match self.unsupported_field {
            Some(_) => self.read_optional(tag::ORDER_QTY)?,
            None => self.read_required(tag::ORDER_QTY)?,
        };
        Ok(quantity.unwrap_or(Quantity(0)))
    }

    /// Returns the limit price, or `None` for a market order.
    fn read_price(&mut self) -> Result<Option<Price>, FieldError> {
        let price = self.read_optional(tag::PRICE)?;
        match (self.message.get_field(tag::ORD_TYPE)?, price) {
            ("1" | "3", None | Some(Price(0))) => {}
            ("1" | "3", Some(_)) => self.reject_field(tag::PRICE, FieldProblem::OutOfRange),
            ("2" | "4", None) => self.reject_field(tag::PRICE, FieldProblem::Missing),
            ("2" | "4", _) => return Ok(price),
            _ => self.reject_field(tag::ORD_TYPE, FieldProblem::OutOfRange),
        }
        Ok(None)
    }

    fn read_options(&mut self) -> Result<OrderOptions, FieldError> {
        let instructions = self.message.find_field::<&str>(tag::EXEC_INST)?;
        let is_post_only = instructions.is_some_and(|codes| codes.contains('6'));
        let mut display_quantity = 0;
        for tag in [tag::MAX_FLOOR, tag::DISPLAY_QTY] {
            match self.read_optional(tag)?.map(|Quantity(quantity)| u32::try_from(quantity)) {
                None => {}
                // Elsewhere a value of 0 hides an order, so it must not display all of it here.
                Some(Ok(quantity @ 1..)) if [0, quantity].contains(&display_quantity) => {
                    display_quantity = quantity
                }
                Some(_) => self.reject_field(tag, FieldProblem::OutOfRange),
            }
        }
        Ok(OrderOptions { display_quantity, is_post_only, ..OrderOptions::NONE })
    }
}
