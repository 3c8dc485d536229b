//! Labels in their `postcard` encoding. Every replica only passes a label on, from the log to the
//! recording and the gateway, so it copies these bytes (`journal/fix-path.md`).
//!
//! Each type has the same `serde` encoding as the label that it stands for.

use crate::{
    Account, ClientOrderId, OrderLabel, OrderOptions, Price, Quantity, ReportLabels, RequestKind,
    RequestLabel, Sequence, Side, TargetState, TimeInForce,
};
use arrayvec::ArrayString;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

/// Bounds the encoding of a [`RequestLabel`] and of an [`OrderLabel`].
const MAX_LABEL_LENGTH: usize = 152;
const NAME_CAPACITY: usize = ClientOrderId::new_const().capacity();
const ACCOUNT_CAPACITY: usize = Account::new_const().capacity();

macro_rules! encode_as_decoded {
    ($($encoded:ty: $decoded:ty),*) => {$(
        impl Serialize for $encoded {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                self.decode().serialize(serializer)
            }
        }

        impl<'de> Deserialize<'de> for $encoded {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                <$decoded>::deserialize(deserializer).map(|label| Self::from(&label))
            }
        }

        impl std::fmt::Debug for $encoded {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.decode().fmt(formatter)
            }
        }

        impl PartialEq for $encoded {
            fn eq(&self, other: &Self) -> bool {
                self.as_bytes() == other.as_bytes()
            }
        }

        impl Eq for $encoded {}

        impl $encoded {
            /// Decodes every field.
            pub fn decode(&self) -> $decoded {
                postcard::from_bytes(self.as_bytes()).expect("the bytes were encoded or checked")
            }
        }
    )*};
}

encode_as_decoded! {
    EncodedRequestLabel: RequestLabel,
    EncodedOrderLabel: OrderLabel,
    EncodedReportLabels: ReportLabels
}

/// Returns the string at the start of `input`, whose length must be one byte, and advances `input`.
#[inline(always)]
fn take_text<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let &length = input.split_off_first()?;
    input.split_off(..length.into())
}

/// Decodes the value at the start of `input`, and advances `input`.
#[inline(never)]
fn take_value<T: DeserializeOwned>(input: &mut &[u8]) -> Option<T> {
    let value;
    (value, *input) = postcard::take_from_bytes(input).ok()?;
    Some(value)
}

/// Like [`take_value`], without a call for a number below 2^28.
#[inline(always)]
fn take_number<T: DeserializeOwned + From<u32>>(input: &mut &[u8]) -> Option<T> {
    let mut number = 0;
    for (index, &byte) in input.iter().take(4).enumerate() {
        number |= u32::from(byte & 0x7f) << (7 * index);
        if byte < 0x80 {
            *input = &input[index + 1..];
            return Some(number.into());
        }
    }
    take_value(input)
}

#[inline(always)]
fn take_flag(input: &mut &[u8]) -> Option<bool> {
    input.split_off_first().filter(|&&byte| byte < 2).map(|&byte| byte == 1)
}

/// Takes the fields of a [`RequestLabel`] before its texts.
#[inline(always)]
fn take_request_start(input: &mut &[u8]) -> Option<(RequestKind, u32, Option<Side>)> {
    let kind = match **input {
        [0, ref rest @ ..] => {
            *input = rest;
            RequestKind::New(Quantity(take_number(input)?))
        }
        [1, ref rest @ ..] => {
            *input = rest;
            RequestKind::Cancel
        }
        _ => take_value(input)?,
    };
    let message_number = take_number(input)?;
    let side = match **input {
        [1, side @ 0..=1, ref rest @ ..] => {
            *input = rest;
            Some(if side == 0 { Side::Buy } else { Side::Sell })
        }
        _ => take_value(input)?,
    };
    Some((kind, message_number, side))
}

/// Sets `destination`, which is empty, to `bytes`.
#[inline(always)]
fn copy_text<const N: usize>(bytes: &[u8], destination: &mut ArrayString<N>) -> Option<()> {
    if !bytes.is_empty() {
        destination.try_push_str(str::from_utf8(bytes).ok()?).ok()?;
    }
    Some(())
}

#[inline(always)]
fn convert_to_text(bytes: &[u8]) -> &str {
    str::from_utf8(bytes).expect("the text was encoded or checked")
}

/// A [`RequestLabel`].
#[derive(Clone, Copy)]
pub struct EncodedRequestLabel {
    /// See [`RequestLabel::kind`].
    pub kind: RequestKind,
    /// See [`RequestLabel::message_number`].
    pub message_number: u32,
    /// Where the two names and the account start in `bytes`.
    text_offset: u8,
    length: u8,
    bytes: [u8; MAX_LABEL_LENGTH],
}

impl EncodedRequestLabel {
    /// A placeholder for [`read_from`](Self::read_from).
    pub const EMPTY: Self = Self {
        kind: RequestKind::New(Quantity(0)),
        message_number: 0,
        text_offset: 4,
        length: 7,
        bytes: [0; _],
    };

    /// Becomes the label at the start of `input`, and advances `input`. Fails if that is malformed.
    #[inline]
    pub fn read_from(&mut self, input: &mut &[u8]) -> Option<()> {
        let mut rest = *input;
        let (kind, message_number, _) = take_request_start(&mut rest)?;
        let texts = rest;
        for capacity in [NAME_CAPACITY, NAME_CAPACITY, ACCOUNT_CAPACITY] {
            take_text(&mut rest).filter(|text| text.len() <= capacity)?;
        }
        let (text_offset, length) = (input.len() - texts.len(), input.len() - rest.len());
        // Each length is an ASCII byte, so it splits no character.
        let texts = &input[text_offset..length];
        (texts.is_ascii() || str::from_utf8(texts).is_ok()).then_some(())?;
        self.bytes.get_mut(..length)?.copy_from_slice(&input[..length]);
        (self.kind, self.message_number) = (kind, message_number);
        (self.text_offset, self.length, *input) = (text_offset as u8, length as u8, rest);
        Some(())
    }

    /// Returns the encoding.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.length.into()]
    }

    /// Returns the bytes of `client_order_id`, `original_client_order_id` and `account`.
    #[inline]
    pub fn get_texts(&self) -> [&[u8]; 3] {
        let input = &mut &self.bytes[self.text_offset.into()..];
        let mut take_next = || take_text(input).expect("the lengths were checked");
        [take_next(), take_next(), take_next()]
    }

    /// Returns [`RequestLabel::client_order_id`].
    #[inline]
    pub fn get_client_order_id(&self) -> &str {
        convert_to_text(self.get_texts()[0])
    }

    /// Returns [`RequestLabel::original_client_order_id`].
    #[inline]
    pub fn get_original_client_order_id(&self) -> &str {
        convert_to_text(self.get_texts()[1])
    }
}

impl From<&RequestLabel> for EncodedRequestLabel {
    #[inline]
    fn from(label: &RequestLabel) -> Self {
        let RequestLabel { kind, message_number, .. } = *label;
        let mut encoded = Self { kind, message_number, ..Self::EMPTY };
        let length = postcard::to_slice(label, &mut encoded.bytes).expect("a label fits").len();
        let text_length = 3
            + label.client_order_id.len()
            + label.original_client_order_id.len()
            + label.account.len();
        (encoded.text_offset, encoded.length) = ((length - text_length) as u8, length as u8);
        encoded
    }
}

/// The fields of an [`OrderLabel`], with borrowed texts.
#[derive(Clone, Copy, Serialize)]
#[expect(missing_docs, reason = "`OrderLabel` describes them")]
pub struct OrderLabelFields<'a> {
    #[serde(serialize_with = "serialize_text")]
    pub client_order_id: &'a [u8],
    pub entry_sequence: Sequence,
    pub price: Option<Price>,
    pub has_executed: bool,
    #[serde(serialize_with = "serialize_text")]
    pub account: &'a [u8],
    pub terms: Option<(TimeInForce, OrderOptions)>,
}

impl<'a> OrderLabelFields<'a> {
    #[inline(always)]
    fn take_from(input: &mut &'a [u8]) -> Option<Self> {
        Some(Self {
            client_order_id: take_text(input)?,
            entry_sequence: Sequence(take_number(input)?),
            price: if take_flag(input)? { Some(Price(take_number(input)?)) } else { None },
            has_executed: take_flag(input)?,
            account: take_text(input)?,
            terms: match **input {
                [1, 0, 0, 0, 0, ref rest @ ..] => {
                    *input = rest;
                    Some((TimeInForce::Day, OrderOptions::NONE))
                }
                _ => take_value(input)?,
            },
        })
    }
}

#[inline(always)]
fn serialize_text<S: Serializer>(text: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(text)
}

/// An [`OrderLabel`]. Only one with long texts and rare terms allocates.
pub struct EncodedOrderLabel(SmallVec<[u8; 88]>);

impl Clone for EncodedOrderLabel {
    #[inline]
    fn clone(&self) -> Self {
        Self(SmallVec::from_slice(&self.0))
    }
}

impl EncodedOrderLabel {
    #[inline]
    fn encode(label: &impl Serialize) -> Self {
        let buffer = &mut [0; MAX_LABEL_LENGTH];
        Self(SmallVec::from_slice(postcard::to_slice(label, buffer).expect("a label fits")))
    }

    /// Returns the encoding.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Decodes it without copying a text.
    #[inline]
    pub fn get_fields(&self) -> OrderLabelFields<'_> {
        OrderLabelFields::take_from(&mut self.as_bytes()).expect("the bytes were encoded")
    }
}

impl From<&OrderLabel> for EncodedOrderLabel {
    fn from(label: &OrderLabel) -> Self {
        Self::encode(label)
    }
}

/// Each text must be that of another label.
impl From<OrderLabelFields<'_>> for EncodedOrderLabel {
    #[inline]
    fn from(fields: OrderLabelFields<'_>) -> Self {
        Self::encode(&fields)
    }
}

/// The fields of [`ReportLabels`] after its two labels.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[expect(missing_docs, reason = "`ReportLabels` describes them")]
pub struct ReportDetails {
    pub target: TargetState,
    pub is_format_1: bool,
    pub is_format_1_trade: bool,
    pub replaced_name: Option<ClientOrderId>,
}

/// The encoding of the default [`ReportDetails`].
const DEFAULT_DETAILS: &[u8; 4] = &[0; 4];

impl ReportLabels {
    /// Decodes the labels at the start of `input` in place, and advances `input`.
    pub fn take_boxed(input: &mut &[u8]) -> Option<Box<Self>> {
        let mut labels = Box::<Self>::default();
        let (name, account) = (ClientOrderId::new(), Account::new());
        if take_flag(input)? {
            let (kind, message_number, side) = take_request_start(input)?;
            let request = labels.request.insert(RequestLabel {
                kind,
                message_number,
                side,
                client_order_id: name,
                original_client_order_id: name,
                account,
            });
            copy_text(take_text(input)?, &mut request.client_order_id)?;
            copy_text(take_text(input)?, &mut request.original_client_order_id)?;
            copy_text(take_text(input)?, &mut request.account)?;
        }
        if take_flag(input)? {
            let fields @ OrderLabelFields { entry_sequence, price, has_executed, terms, .. } =
                OrderLabelFields::take_from(input)?;
            let order = labels.order.insert(OrderLabel {
                client_order_id: name,
                entry_sequence,
                price,
                has_executed,
                account,
                terms,
            });
            copy_text(fields.client_order_id, &mut order.client_order_id)?;
            copy_text(fields.account, &mut order.account)?;
        }
        match input.strip_prefix(DEFAULT_DETAILS) {
            Some(rest) => *input = rest,
            None => {
                ReportDetails {
                    target: labels.target,
                    is_format_1: labels.is_format_1,
                    is_format_1_trade: labels.is_format_1_trade,
                    replaced_name: labels.replaced_name,
                } = take_value(input)?
            }
        }
        Some(labels)
    }
}

/// [`ReportLabels`].
#[derive(Clone)]
pub struct EncodedReportLabels {
    /// Where the request's `client_order_id` starts in `bytes`, or 0 if there is no request.
    name_offset: u8,
    bytes: SmallVec<[u8; 112]>,
}

impl Default for EncodedReportLabels {
    #[inline]
    fn default() -> Self {
        Self {
            name_offset: 0,
            bytes: SmallVec::from_buf_and_len([0; _], 2 + DEFAULT_DETAILS.len()),
        }
    }
}

impl EncodedReportLabels {
    /// Replaces the contents, in the same allocation. `None` stands for the default `details`.
    #[inline]
    pub fn set_parts(
        &mut self,
        request: Option<&EncodedRequestLabel>,
        order: Option<&EncodedOrderLabel>,
        details: Option<&ReportDetails>,
    ) {
        self.name_offset = request.map_or(0, |request| 1 + request.text_offset);
        let parts = [request.map(|it| it.as_bytes()), order.map(|it| it.as_bytes())];
        let mut buffer;
        let details: &[u8] = match details {
            Some(details) => {
                buffer = [0; MAX_LABEL_LENGTH];
                postcard::to_slice(details, &mut buffer).expect("the details fit")
            }
            None => DEFAULT_DETAILS,
        };
        let [request, order] = parts.map(Option::unwrap_or_default);
        let length = 2 + request.len() + order.len() + details.len();
        match length <= self.bytes.inline_size() {
            true => self.bytes = SmallVec::from_buf_and_len([0; _], length),
            false => self.bytes.resize(length, 0),
        }
        let mut output = &mut self.bytes[..];
        for part in [request, order] {
            let (tag, rest) = output.split_first_mut().expect("the length includes the tags");
            let (destination, rest) = rest.split_at_mut(part.len());
            destination.copy_from_slice(part);
            (*tag, output) = (u8::from(!part.is_empty()), rest);
        }
        output.copy_from_slice(details);
    }

    /// Returns the encoding.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns the bytes of the `client_order_id` of the request, if there is one.
    #[inline]
    pub fn find_request_name(&self) -> Option<&[u8]> {
        take_text(&mut &self.bytes[self.name_offset.into()..]).filter(|_| self.name_offset > 0)
    }
}

impl From<&ReportLabels> for EncodedReportLabels {
    fn from(labels: &ReportLabels) -> Self {
        let ReportLabels { request, order, target, is_format_1, is_format_1_trade, replaced_name } =
            *labels;
        let mut encoded = Self::default();
        encoded.set_parts(
            request.as_ref().map(Into::into).as_ref(),
            order.as_ref().map(Into::into).as_ref(),
            Some(&ReportDetails { target, is_format_1, is_format_1_trade, replaced_name }),
        );
        encoded
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        AveragePrice, BusinessDate, Capacity, FinalStatus, FinishedOrder, MarkedSide, OrderTerms,
        RestatedTerms, SelfTradePrevention, ShortSale,
    };

    /// Returns labels in which every field has its longest encoding.
    fn create_longest_labels() -> ReportLabels {
        let (name, account) = ("é".repeat(20).parse().unwrap(), "a".repeat(32).parse().unwrap());
        let expire_date = BusinessDate::from_parts(2099, 12, 31).unwrap();
        let terms = OrderTerms {
            stop_price: Price(u64::MAX),
            min_quantity: u32::MAX,
            self_trade_group: u32::MAX,
            account_number: u32::MAX,
            short_sale: Some(ShortSale::Exempt),
            capacity: Some(Capacity::Agency),
            expire_date,
        };
        let (display_quantity, time_in_force) = (u32::MAX, TimeInForce::GoodTillDate);
        let self_trade_prevention = Some(SelfTradePrevention::CancelBoth);
        let options =
            OrderOptions { display_quantity, is_post_only: true, self_trade_prevention, terms };
        ReportLabels {
            request: Some(RequestLabel {
                kind: RequestKind::Replace(RestatedTerms {
                    time_in_force: Some(time_in_force),
                    display_quantity,
                    is_post_only: true,
                    expire_date,
                }),
                message_number: u32::MAX,
                side: Some(Side::Sell),
                client_order_id: name,
                original_client_order_id: "o".repeat(40).parse().unwrap(),
                account,
            }),
            order: Some(OrderLabel {
                client_order_id: name,
                entry_sequence: Sequence(u64::MAX),
                price: Some(Price(u64::MAX)),
                has_executed: true,
                account,
                terms: Some((time_in_force, options)),
            }),
            target: TargetState::Finished(FinishedOrder {
                status: FinalStatus::Expired,
                entry_sequence: Sequence(u64::MAX),
                side: MarkedSide::SellShort(ShortSale::Short),
                quantity: Quantity(u64::MAX),
                executed_quantity: Quantity(u64::MAX),
                average_price: AveragePrice(u64::MAX),
            }),
            is_format_1: true,
            is_format_1_trade: true,
            replaced_name: Some(name),
        }
    }

    #[test]
    fn has_the_bytes_of_the_decoded_labels() {
        let longest = create_longest_labels();
        for request in [None, longest.request, Some(EncodedRequestLabel::EMPTY.decode())] {
            for order in [None, longest.order] {
                let labels = ReportLabels { request, order, ..longest };
                let encoded = EncodedReportLabels::from(&labels);
                let mut plain = encoded.clone();
                plain.set_parts(
                    request.as_ref().map(Into::into).as_ref(),
                    order.map(|it| EncodedOrderLabel::from(&it).get_fields().into()).as_ref(),
                    None,
                );

                assert_eq!(encoded.as_bytes(), postcard::to_stdvec(&labels).unwrap());
                let expected = ReportLabels { request, order, ..Default::default() };
                assert_eq!(plain.as_bytes(), postcard::to_stdvec(&expected).unwrap());
                let name = request.as_ref().map(|it| it.client_order_id.as_bytes());
                assert_eq!(encoded.find_request_name(), name);
            }
        }
    }

    #[test]
    fn decodes_report_labels_like_postcard() {
        let longest = create_longest_labels();
        let (name, account) = ("a".parse().unwrap(), Account::new());
        let request = RequestLabel {
            side: Some(Side::Buy),
            client_order_id: name,
            ..EncodedRequestLabel::EMPTY.decode()
        };
        let terms = Some((TimeInForce::Day, OrderOptions::NONE));
        let order = OrderLabel {
            client_order_id: name,
            entry_sequence: Sequence(1 << 27),
            price: Some(Price(1 << 28)),
            has_executed: false,
            account,
            terms,
        };
        let plain =
            ReportLabels { request: Some(request), order: Some(order), ..Default::default() };
        for labels in [longest, plain, EncodedReportLabels::default().decode()] {
            let bytes = postcard::to_stdvec(&labels).unwrap();
            for (index, value) in (0..bytes.len()).flat_map(|i| [0, 1, 2, 3, 41].map(|it| (i, it)))
            {
                let mut bytes = bytes.clone();
                bytes[index] = value;
                let mut input = &bytes[..];

                let actual = ReportLabels::take_boxed(&mut input).map(|it| (*it, input));

                assert_eq!(actual, postcard::take_from_bytes(&bytes).ok(), "{index}: {value}");
            }
        }
    }

    #[test]
    fn reads_only_a_request_label_that_decodes() {
        let label = create_longest_labels().request.unwrap();
        let bytes = postcard::to_stdvec(&(label, [7_u8; 3])).unwrap();
        for (index, value) in (0..bytes.len()).flat_map(|i| [0, 1, 41, 0xc3].map(|it| (i, it))) {
            let (mut bytes, mut actual) = (bytes.clone(), EncodedRequestLabel::EMPTY);
            bytes[index] = value;
            let mut input = &bytes[..];

            let result = actual.read_from(&mut input);

            let expected = postcard::take_from_bytes::<RequestLabel>(&bytes).ok();
            assert_eq!(result.map(|()| (actual.decode(), input)), expected, "{index}: {value}");
            if let Some((label, _)) = expected {
                assert_eq!(
                    (actual.kind, actual.message_number),
                    (label.kind, label.message_number)
                );
                assert_eq!(actual.get_texts(), EncodedRequestLabel::from(&label).get_texts());
                assert_eq!(actual.get_original_client_order_id(), &*label.original_client_order_id);
            }
        }
    }
}
