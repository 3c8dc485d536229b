//! Text names for orders. Books know orders by number, so a protocol with text ids sends each
//! request with a label, which is journaled and returned with the reports.

use crate::terms::StoredFlags;
use crate::{
    AveragePrice, BusinessDate, OrderId, OrderOptions, Price, Quantity, Report, Sequence, Side,
    TimeInForce,
};
use arrayvec::ArrayString;
use serde::{Deserialize, Serialize};

/// The longest [`ClientOrderId`], in bytes. A UUID has 36.
pub const MAX_CLIENT_ORDER_ID_LENGTH: usize = 40;

/// The digits of 2^63.
const MIN_NATIVE_ID_LENGTH: usize = 19;

/// A member's text name for an order or a request.
pub type ClientOrderId = ArrayString<MAX_CLIENT_ORDER_ID_LENGTH>;

/// A member's text name for the account of an order. The venue only repeats it.
pub type Account = ArrayString<32>;

impl OrderId {
    /// Reads `text` as any order id in canonical decimal form, or else as a `ClOrdID`.
    pub fn from_operator_text(text: &str) -> Self {
        let number = text.parse().ok().filter(|number: &u64| number.to_string() == text);
        number.map_or_else(|| Self::from_client_order_id(text), Self)
    }

    /// Returns the id of 2^63 or more that `text` is in canonical decimal form. Reports give that name
    /// to a native order, although it has another id as a `ClOrdID`.
    pub fn parse_native_id(text: &str) -> Option<Self> {
        let is_native =
            |number: &u64| i64::try_from(*number).is_err() && number.to_string() == text;
        (text.len() >= MIN_NATIVE_ID_LENGTH).then(|| text.parse().ok())?.filter(is_native).map(Self)
    }

    /// Returns the id that the decimal form of this one has as a `ClOrdID`, if that differs.
    pub fn hash_decimal_name(self) -> Option<Self> {
        i64::try_from(self.0).is_err().then(|| Self::from_client_order_id(&self.0.to_string()))
    }

    /// Returns the number by which books know `client_order_id`. A decimal number below 2^63
    /// without a leading zero is itself. Any other text gets 63 bits of its BLAKE3 hash, plus 2^63.
    pub fn from_client_order_id(client_order_id: &str) -> Self {
        let is_canonical = client_order_id.starts_with(|first| ('1'..='9').contains(&first))
            || client_order_id == "0";
        match client_order_id.parse::<i64>() {
            Ok(number) if is_canonical => Self(number.unsigned_abs()),
            _ => {
                let hash = blake3::hash(client_order_id.as_bytes());
                let prefix = hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
                Self(u64::from_le_bytes(*prefix) | 1 << 63)
            }
        }
    }
}

/// The terms of its order that a replace repeats. It cannot change them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredRestatement", into = "StoredRestatement")]
pub struct RestatedTerms {
    /// The time in force, if the replace names one.
    pub time_in_force: Option<TimeInForce>,
    /// The displayed quantity, or 0 if it names none.
    pub display_quantity: u32,
    /// Whether it asks for a post-only order.
    pub is_post_only: bool,
    /// The expire date, or 0 if it names none.
    pub expire_date: BusinessDate,
}

/// The encoding of [`RestatedTerms`].
#[derive(Serialize, Deserialize)]
struct StoredRestatement(Option<TimeInForce>, u32, StoredFlags<BusinessDate>);

impl From<RestatedTerms> for StoredRestatement {
    fn from(terms: RestatedTerms) -> Self {
        let flags = StoredFlags::new(terms.is_post_only, terms.expire_date);
        Self(terms.time_in_force, terms.display_quantity, flags)
    }
}

impl From<StoredRestatement> for RestatedTerms {
    fn from(StoredRestatement(time_in_force, display_quantity, flags): StoredRestatement) -> Self {
        let (is_post_only, expire_date) = flags.into_parts();
        Self { time_in_force, display_quantity, is_post_only, expire_date }
    }
}

impl RestatedTerms {
    /// Returns whether one of these differs from an order's `time_in_force` and `options`.
    pub fn changes_order(self, time_in_force: TimeInForce, options: OrderOptions) -> bool {
        self.time_in_force.is_some_and(|value| value != time_in_force)
            || ![0, options.display_quantity].contains(&self.display_quantity)
            || (self.is_post_only && !options.is_post_only)
            || ![BusinessDate::NONE, options.terms.expire_date].contains(&self.expire_date)
    }
}

/// The kind of message that a label came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestKind {
    /// A new order for this quantity.
    New(Quantity),
    /// A cancel.
    Cancel,
    /// A replace.
    Replace(RestatedTerms),
    /// An order status request.
    Status,
    /// A mass cancel in one instrument.
    CancelInstrument,
    /// One partition's part of a mass cancel in all instruments.
    CancelAll,
    /// A mass status request in one instrument.
    ListInstrument,
    /// One partition's part of a mass status request in all instruments.
    ListAll,
    /// A cancel or replace that the gateway rejects. It is logged as a status request, because the
    /// rejection must have the order's status.
    Unsupported {
        /// Whether it is a replace.
        is_replace: bool,
        /// The FIX field that the venue cannot obey.
        tag: u32,
    },
    /// One partition's part of a mass quote with this many parts.
    MassQuote(u16),
    /// A cancel of the quotes in one instrument.
    CancelInstrumentQuotes,
    /// One partition's part of a cancel of all quotes.
    CancelAllQuotes,
    /// A request that sets, resets or reads quote protection.
    QuoteProtection,
}

impl RequestKind {
    /// Returns whether the request lists orders.
    pub fn is_mass_status(self) -> bool {
        matches!(self, Self::ListInstrument | Self::ListAll)
    }

    /// Returns whether every partition gets a part of the request.
    pub fn covers_all_partitions(self) -> bool {
        matches!(self, Self::CancelAll | Self::ListAll | Self::CancelAllQuotes)
    }

    /// Returns whether the request sets or cancels quotes.
    pub fn changes_quotes(self) -> bool {
        matches!(self, Self::MassQuote(_) | Self::CancelInstrumentQuotes | Self::CancelAllQuotes)
    }
}

/// What a response must repeat of its request, whichever gateway sends it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestLabel {
    /// The kind of request.
    pub kind: RequestKind,
    /// The member's sequence number of the message.
    pub message_number: u32,
    /// The side, unless the request names both. A mass quote has a marker here; see
    /// [`has_part_acknowledgements`](Self::has_part_acknowledgements).
    pub side: Option<Side>,
    /// The name of the request, and of the order that it creates.
    pub client_order_id: ClientOrderId,
    /// The order that a cancel or replace names, the optional id of a status request, or the FIX
    /// `Side` of a new short sale.
    pub original_client_order_id: ClientOrderId,
    /// Empty if the request names none.
    pub account: Account,
}

impl RequestLabel {
    /// The first cluster version in which every gateway acknowledges the parts of a mass quote.
    pub const PART_ACKNOWLEDGEMENT_VERSION: u16 = 5;

    /// Marks a mass quote of that version. Earlier ones can read the label too.
    pub fn enable_part_acknowledgements(&mut self) {
        self.side = Some(Side::Buy);
    }

    /// Returns whether every delivery of this mass quote's report has a message, so that a repetition
    /// cannot reach the member as new.
    pub fn has_part_acknowledgements(&self) -> bool {
        self.side.is_some()
    }
}

/// The most by which the `SendingTime` of an accepted request is ahead of any node's clock.
pub const MAX_SENDING_TIME_LEAD: std::time::Duration = std::time::Duration::from_mins(4);

/// Bounds a session's labeled requests that have a report in a partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastLabeledRequest {
    /// At least the id of each, and so its `SendingTime` in microseconds.
    pub request_id: crate::RequestId,
    /// The highest [`RequestLabel::message_number`] since the numbers last fell.
    pub message_number: u32,
}

/// What a partition keeps for a live order that was entered or replaced with a label.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderLabel {
    /// The current name of the order.
    pub client_order_id: ClientOrderId,
    /// The event that first labeled the order. Unlike the name, it survives a replace.
    pub entry_sequence: Sequence,
    /// Limit price, or `None` for a market order.
    pub price: Option<Price>,
    /// Whether any of the order has traded.
    pub has_executed: bool,
    /// Empty if no request named one.
    pub account: Account,
    /// `None` if the order was entered without a label.
    pub terms: Option<(TimeInForce, OrderOptions)>,
}

/// How an order left the book.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FinalStatus {
    /// All of it traded.
    Filled,
    /// Its member or the venue canceled it.
    Canceled,
    /// Its trading day ended.
    Expired,
}

/// A side with its marking as a short sale. The first two variants have the encoding of [`Side`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MarkedSide {
    /// A purchase.
    Buy,
    /// A long sale, or any sale before rules version 5.
    Sell,
    /// A short sale.
    SellShort(crate::ShortSale),
}

/// What a partition keeps for a labeled order that has recently left the book.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinishedOrder {
    /// How it left the book.
    pub status: FinalStatus,
    /// See [`OrderLabel::entry_sequence`].
    pub entry_sequence: Sequence,
    /// Side of the order.
    pub side: MarkedSide,
    /// Total quantity.
    pub quantity: Quantity,
    /// Quantity that has traded, also under earlier order ids.
    pub executed_quantity: Quantity,
    /// Mean price of `executed_quantity`.
    pub average_price: AveragePrice,
}

/// The state of the order that a rejected request names, if it has no live label.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum TargetState {
    /// The session has never had an order with that id in the instrument.
    #[default]
    NeverEntered,
    /// The order has left the book.
    Finished(FinishedOrder),
    /// The order may have existed, but its state is not retained.
    Unknown,
    /// Only for a break, from rules version 5: the order has expired.
    Expired,
}

/// The labels that belong to one report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportLabels {
    /// The label of the request that the report answers.
    pub request: Option<RequestLabel>,
    /// The label of the order after the report.
    pub order: Option<OrderLabel>,
    /// Only for a break, or a rejected cancel, replace or status request.
    pub target: TargetState,
    /// Whether a command of format 1 caused the report, which then keeps its id of that release.
    pub is_format_1: bool,
    /// Only for a break: whether the report of the trade had `is_format_1`.
    pub is_format_1_trade: bool,
    /// For a replace without a label: the order's previous name. From rules version 5, for
    /// `UnknownSymbol`: the long name that the request has had in place of the report's key.
    pub replaced_name: Option<ClientOrderId>,
}

/// The member's names and descriptions of a report's order. Each is empty if it has none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderNames {
    /// `ClOrdID`: that of the request that the report answers, or else of the order.
    pub client_order_id: ClientOrderId,
    /// `Account`.
    pub account: Account,
    /// The order's marking as a short sale.
    pub short_sale: Option<crate::ShortSale>,
    /// The order's capacity.
    pub capacity: Option<crate::Capacity>,
}

impl OrderNames {
    /// Returns `None` if all are empty.
    pub fn into_boxed(self) -> Option<Box<Self>> {
        (self != Self::default()).then(|| Box::new(self))
    }
}

impl ReportLabels {
    /// Returns the names that the report has in FIX.
    pub fn get_names(&self) -> OrderNames {
        let request = self.request.filter(|request| !request.kind.is_mass_status());
        let request = request.map(|request| (request.client_order_id, request.account));
        let order = self.order.map(|order| (order.client_order_id, order.account));
        let terms = self
            .order
            .and_then(|order| order.terms)
            .unwrap_or((TimeInForce::Day, OrderOptions::NONE))
            .1
            .terms;
        OrderNames {
            short_sale: terms.short_sale,
            capacity: terms.capacity,
            client_order_id: request.or(order).unwrap_or_default().0,
            account: order.or(request).unwrap_or_default().1,
        }
    }
}

/// A report with its labels. They are boxed, so that a report without any grows by one word.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LabeledReport {
    /// The report.
    pub report: Report,
    /// `None` stands for the default.
    pub labels: Option<Box<ReportLabels>>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gives_different_texts_different_order_ids() {
        let texts = ["0", "7", "07", "+7", "-7", "7 ", "a", "9223372036854775808"];
        let mut order_ids = texts.map(|text| OrderId::from_client_order_id(text).0).to_vec();

        assert_eq!(order_ids[..2], [0, 7]);
        assert!(order_ids[2..].iter().all(|order_id| order_id >> 63 == 1));
        order_ids.sort_unstable();
        order_ids.dedup();
        assert_eq!(order_ids.len(), texts.len());
    }
}
