//! Mass quotes, quote cancels and quote protection, with their responses.

use super::Sender;
use super::application::{Application, Delivery};
use super::field_rules::find_unsupported_quote_tag;
use super::requests::DecodedRequest;
use super::responses::{Response, ResponseId};
use super::unlisted_names::{ParsedSymbol, SymbolText};
use super::unsupported::check_echoed_lengths;
use crate::{FieldError, FieldProblem, Message, ParseValue, Writer, message_type, tag};
use lotus_types::{
    Account, Action, ClientOrderId, MAX_QUOTE_ENTRY_COUNT, Price, ProtectionAction, Quantity,
    QuoteEntry, QuoteLimits, RejectReason, ReportLabels, RequestKind, RequestLabel, Side, Symbol,
    Timestamp,
};

// Values of `QuoteStatus`.
const ACCEPTED: u32 = 0;
const CANCELED_FOR_SYMBOL: u32 = 1;
const CANCELED_ALL: u32 = 4;
pub(super) const REJECTED: u32 = 5;
const REMOVED_FROM_MARKET: u32 = 6;
pub(super) const PENDING: u32 = 10;

// These stand for a value that the venue cannot hold, so that the partition rejects its side.
const INVALID_PRICE: Price = Price(0);
const INVALID_QUANTITY: Quantity = Quantity(Quantity::MAX.0 + 1);

/// Returns `None` unless `message` concerns quotes.
pub(super) fn decode_quote_request(
    message: &Message,
    message_number: u32,
    partition_count: u16,
) -> Result<Option<DecodedRequest>, FieldError> {
    let (mut quote_parts, mut symbols) = (Vec::new(), SymbolReader::default());
    let (kind, symbol, action, id_tag) = match message.get_type() {
        message_type::MASS_QUOTE => {
            let entries = read_entries(message, &mut symbols)?;
            quote_parts = QuoteEntry::split_by_partition(&entries, partition_count);
            let symbol = match quote_parts[..] {
                [(partition, _)] => Some(Symbol::create_wildcard(partition)),
                _ => None,
            };
            let kind = RequestKind::MassQuote(quote_parts.len() as u16);
            (kind, symbol, Action::create_mass_quote(&entries), tag::QUOTE_ID)
        }
        message_type::QUOTE_CANCEL => {
            let (kind, symbol) = match message.get_field(tag::QUOTE_CANCEL_TYPE)? {
                "1" => (RequestKind::CancelInstrumentQuotes, symbols.read_field(message)?),
                "4" => (RequestKind::CancelAllQuotes, None),
                _ => return Err(create_error(tag::QUOTE_CANCEL_TYPE, FieldProblem::OutOfRange)),
            };
            (kind, symbol, Action::QUOTE_CANCEL, tag::QUOTE_ID)
        }
        message_type::QUOTE_STATUS_REQUEST => {
            let action = Action::Protection(read_protection(message)?);
            let symbol = symbols.read_field(message)?;
            (RequestKind::QuoteProtection, symbol, action, tag::QUOTE_STATUS_REQ_ID)
        }
        _ => return Ok(None),
    };
    if let Some(tag) = find_unsupported_quote_tag(message) {
        return Err(create_error(tag, FieldProblem::Unsupported));
    }
    let label = RequestLabel {
        kind,
        message_number,
        side: None,
        client_order_id: message.get_field(id_tag)?,
        original_client_order_id: ClientOrderId::new(),
        account: Account::new(),
    };
    let SymbolReader { has_transient_name, mut invalid_symbols } = symbols;
    let mut unsupported_field = None;
    if !invalid_symbols.is_empty() {
        check_echoed_lengths(message)?;
        if !matches!(kind, RequestKind::MassQuote(_)) {
            unsupported_field = Some(create_error(tag::SYMBOL, FieldProblem::OutOfRange));
            invalid_symbols.clear();
        }
    }
    Ok(Some(DecodedRequest {
        symbol,
        action,
        label,
        unsupported_field,
        has_valid_names: unsupported_field.is_none(),
        has_transient_name,
        invalid_symbols,
        quote_parts,
    }))
}

/// Collects the fields of a [`DecodedRequest`] that describe its symbols.
#[derive(Default)]
struct SymbolReader {
    has_transient_name: bool,
    invalid_symbols: Vec<Box<str>>,
}

impl SymbolReader {
    fn read_field(&mut self, message: &Message) -> Result<Option<Symbol>, FieldError> {
        self.read_value(message.get_field::<&str>(tag::SYMBOL)?.as_bytes())
    }

    /// Returns `None` for a well-formed value that no instrument can have.
    fn read_value(&mut self, bytes: &[u8]) -> Result<Option<Symbol>, FieldError> {
        if let Ok(ParsedSymbol { symbol, is_transient }) = ParsedSymbol::parse_value(bytes) {
            self.has_transient_name |= is_transient;
            return Ok(Some(symbol));
        }
        let text = <&str>::parse_value(bytes).map_err(|it| create_error(tag::SYMBOL, it))?;
        self.invalid_symbols.push(text.into());
        Ok(None)
    }
}

fn create_error(tag: u32, problem: FieldProblem) -> FieldError {
    FieldError { tag, problem }
}

fn read_protection(message: &Message) -> Result<ProtectionAction, FieldError> {
    let trigger_id = message.find_field(tag::QUOTE_ID)?;
    let limits = (
        message.find_field(tag::MAX_QUOTE_FILL_COUNT)?,
        message.find_field(tag::MAX_QUOTE_QUANTITY)?,
        message.find_field(tag::MAX_QUOTE_NOTIONAL)?,
    );
    match (message.find_field::<u64>(tag::QUOTE_WINDOW_MS)?, trigger_id) {
        (None, _) if limits != (None, None, None) => {
            Err(create_error(tag::QUOTE_WINDOW_MS, FieldProblem::Missing))
        }
        (None, _) => {
            Ok(ProtectionAction::ResetQuoteProtection { trigger_id: trigger_id.unwrap_or(0) })
        }
        (Some(_), Some(_)) => Err(create_error(tag::QUOTE_ID, FieldProblem::Unsupported)),
        (Some(window_ms), None) => Ok(ProtectionAction::SetQuoteLimits(QuoteLimits {
            window_ms: window_ms.try_into().map_err(|_| {
                create_error(tag::QUOTE_WINDOW_MS, FieldProblem::TooHigh(u16::MAX.into()))
            })?,
            max_fill_count: limits.0.unwrap_or(0),
            max_quantity: limits.1.unwrap_or(0),
            max_notional: limits.2.unwrap_or(0),
        })),
    }
}

/// The fields of one entry. Index 0 is the bid. The inner `None` is a well-formed value that the venue
/// cannot hold, which fails only its side or entry.
#[derive(Default)]
struct EntryFields {
    symbol: Option<Option<Symbol>>,
    prices: [Option<Option<Price>>; 2],
    quantities: [Option<Option<Quantity>>; 2],
}

fn set_field<T>(field: &mut Option<T>, value: T) -> Result<(), FieldProblem> {
    field.replace(value).map_or(Ok(()), |_| Err(FieldProblem::Repeated))
}

fn set_number<'a, T: ParseValue<'a>>(
    field: &mut Option<Option<T>>,
    bytes: &'a [u8],
) -> Result<(), FieldProblem> {
    match T::parse_value(bytes) {
        Err(FieldProblem::OutOfRange | FieldProblem::TooPrecise(_)) => set_field(field, None),
        result => set_field(field, Some(result?)),
    }
}

/// Returns the entries whose symbols an instrument can have.
fn read_entries(
    message: &Message,
    symbols: &mut SymbolReader,
) -> Result<Vec<QuoteEntry>, FieldError> {
    let (mut entries, mut declared_count) = (Vec::<EntryFields>::new(), 0_u64);
    let mut default_quantities = [None; 2];
    for (tag, value) in message.iterate_fields() {
        let is_offer =
            usize::from(matches!(tag, tag::OFFER_PX | tag::OFFER_SIZE | tag::DEF_OFFER_SIZE));
        let result = match (tag, entries.last_mut()) {
            (_, _) if value.is_empty() => Err(FieldProblem::Empty),
            (tag::QUOTE_ENTRY_ID, _) => {
                entries.push(EntryFields::default());
                Ok(())
            }
            (tag::NO_QUOTE_ENTRIES, _) => {
                u32::parse_value(value).map(|count| declared_count += u64::from(count))
            }
            (tag::SYMBOL, Some(entry)) => set_field(&mut entry.symbol, symbols.read_value(value)?),
            (tag::BID_PX | tag::OFFER_PX, Some(entry)) => {
                set_number(&mut entry.prices[is_offer], value)
            }
            (tag::BID_SIZE | tag::OFFER_SIZE, Some(entry)) => {
                set_number(&mut entry.quantities[is_offer], value)
            }
            (tag::DEF_BID_SIZE | tag::DEF_OFFER_SIZE, _) => {
                set_number(&mut default_quantities[is_offer], value)
            }
            // An indicative quote must not trade.
            (tag::QUOTE_TYPE, _) if value != b"1" => Err(FieldProblem::Unsupported),
            // ValidUntilTime, ExpireTime and QuoteSetValidUntilTime.
            (62 | 126 | 367, _) => Err(FieldProblem::Unsupported),
            _ => Ok(()),
        };
        result.map_err(|problem| create_error(tag, problem))?;
    }
    if entries.len() > MAX_QUOTE_ENTRY_COUNT {
        return Err(create_error(
            tag::NO_QUOTE_ENTRIES,
            FieldProblem::TooHigh(MAX_QUOTE_ENTRY_COUNT),
        ));
    } else if entries.is_empty() || declared_count != entries.len() as u64 {
        return Err(create_error(tag::NO_QUOTE_ENTRIES, FieldProblem::OutOfRange));
    }
    let convert_entry = |EntryFields { symbol, prices, quantities }| {
        let get_quantity = |index: usize, size_tag| match (prices[index], quantities[index]) {
            (None | Some(Some(Price(0))), None) => Ok(Quantity(0)),
            (_, quantity) => (quantity.or(default_quantities[index]))
                .map(|quantity| quantity.unwrap_or(INVALID_QUANTITY))
                .ok_or(create_error(size_tag, FieldProblem::Missing)),
        };
        let symbol = symbol.ok_or(create_error(tag::SYMBOL, FieldProblem::Missing))?;
        let (bid_quantity, offer_quantity) =
            (get_quantity(0, tag::BID_SIZE)?, get_quantity(1, tag::OFFER_SIZE)?);
        let [bid_price, offer_price] = prices.map(|price| price.flatten().unwrap_or(INVALID_PRICE));
        Ok(symbol.map(|symbol| QuoteEntry {
            symbol,
            bid_price,
            bid_quantity,
            offer_price,
            offer_quantity,
        }))
    };
    entries.into_iter().map(convert_entry).filter_map(Result::transpose).collect()
}

impl Application {
    /// Rejects both sides of each invalid symbol of a mass quote that was first sent at `time`, as a
    /// partition does for an unlisted one. If there is no other entry, it also sends the outcome. These
    /// responses depend only on `request`, so its resend gets the same ones.
    #[cold]
    pub fn reject_invalid_symbols(
        &mut self,
        sender: &mut Sender,
        request: &DecodedRequest,
        time: Timestamp,
    ) {
        let (label, labels) = (&request.label, ReportLabels::default());
        let id_parts = (time.0 / 1000, label.message_number, self.logon.session);
        let id = ResponseId::Request(id_parts.0, id_parts.1, id_parts.2);
        let outcome = Response::without_report(id, time, &labels);
        let is_resend = label.message_number < self.logon.number;
        let header =
            (message_type::MASS_QUOTE_ACKNOWLEDGEMENT, Delivery { is_report: false, is_resend });
        let sides =
            request.invalid_symbols.iter().flat_map(|name| [(name, Side::Buy), (name, Side::Sell)]);
        for (index, (name, side)) in (0..).zip(sides) {
            lotus_types::charge_reductions(4);
            let id = ResponseId::RejectedSide(id_parts, index);
            let response = Response { id, symbol: SymbolText::Name(name), ..outcome };
            self.send_response(sender, header, |writer| {
                response.write_entry_rejection(writer, label, (side, RejectReason::UnknownSymbol));
            });
        }
        if request.quote_parts.is_empty() {
            self.send_response(sender, header, |writer| {
                outcome.write_quote_status(writer, label, ACCEPTED);
            });
        }
    }
}

/// Returns the `QuoteStatus` of a request that has taken effect in every partition.
pub(super) fn get_success_status(kind: RequestKind) -> u32 {
    match kind {
        RequestKind::CancelInstrumentQuotes => CANCELED_FOR_SYMBOL,
        RequestKind::CancelAllQuotes => CANCELED_ALL,
        _ => ACCEPTED,
    }
}

impl Response<'_> {
    /// Writes the start of a `MassQuoteAcknowledgement`.
    pub fn write_quote_status(&self, writer: &mut Writer, request: &RequestLabel, status: u32) {
        writer.put_value(tag::QUOTE_REQ_ID, self.id);
        writer.put_text(tag::QUOTE_ID, request.client_order_id.as_str());
        writer.put_value(tag::QUOTE_STATUS, status);
    }

    /// Writes the `MassQuoteAcknowledgement` that rejects one side of an entry.
    pub fn write_entry_rejection(
        &self,
        writer: &mut Writer,
        request: &RequestLabel,
        (side, reason): (Side, RejectReason),
    ) {
        use RejectReason::*;
        let code: u32 = match reason {
            UnknownSymbol => 1,
            Halted | Closed => 2,
            QuantityLimit | NotionalLimit | OpenOrderLimit | TradedNotionalLimit
            | InsufficientCredit => 3,
            WouldTrade => 7,
            InvalidPrice | PriceOutOfBand => 8,
            KillSwitch | QuoteProtection | NotPermitted => 9,
            _ => 99,
        };
        self.write_quote_status(writer, request, REJECTED);
        writer.put_explanation(format_args!("{reason:?}: {reason}"));
        writer.put_text(tag::NO_QUOTE_SETS, "1").put_text(tag::QUOTE_SET_ID, "1");
        writer.put_text(tag::NO_QUOTE_ENTRIES, "1").put_value(tag::QUOTE_ENTRY_ID, self.symbol);
        writer.put_value(tag::SYMBOL, self.symbol);
        writer.put_text(if side == Side::Buy { tag::BID_SIZE } else { tag::OFFER_SIZE }, "0");
        writer.put_value(tag::QUOTE_ENTRY_REJECT_REASON, code);
    }

    /// Writes the `QuoteStatusReport` with a firm's quote protection.
    pub fn write_protection_state(
        &self,
        writer: &mut Writer,
        trigger_id: u64,
        limits: QuoteLimits,
    ) {
        if let Some(request) = &self.labels.request {
            writer.put_text(tag::QUOTE_STATUS_REQ_ID, request.client_order_id.as_str());
        }
        writer.put_value(tag::QUOTE_REQ_ID, self.id).put_value(tag::QUOTE_ID, trigger_id);
        writer.put_value(tag::SYMBOL, self.symbol).put_time(tag::TRANSACT_TIME, self.time);
        let status = if trigger_id == 0 { ACCEPTED } else { REMOVED_FROM_MARKET };
        let QuoteLimits { window_ms, max_fill_count, max_quantity, max_notional } = limits;
        writer.put_value(tag::QUOTE_STATUS, status).put_explanation(format_args!(
            "window_ms={window_ms}; max_fill_count={max_fill_count}; \
             max_quantity={max_quantity}; max_notional={max_notional}"
        ));
    }
}
