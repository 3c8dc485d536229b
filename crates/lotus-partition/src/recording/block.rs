//! The encoding of consecutive reports and feed messages as one *block*, which decodes on its own.
//!
//! A record is a tag, a 4-bit length for each field, and the fields without their high zero bytes.
//! Most fields are differences from the previous record, or from the session's previous report.
//! Rare kinds and FIX labels follow in `postcard` encoding.

use lotus_ledger::RoutedReport;
use lotus_types::{
    AveragePrice, FeedEvent, FeedMessage, FirmId, LabeledReport, OrderId, Price, Quantity, Report,
    ReportKind, RequestId, Sequence, SessionId, Symbol, Timestamp,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Any 8-byte access at an offset that fits a `u8` is inside a window of this length.
const WINDOW_LENGTH: usize = 264;
/// Bounds the two windows and the `postcard` values of one record.
pub(super) const MAX_RECORD_LENGTH: usize = 2048;
const SESSION_SLOT_COUNT: usize = 128;

mod tag {
    pub const ACCEPTED: u8 = 0;
    pub const REPLACED: u8 = 1;
    pub const CANCELED: u8 = 2;
    pub const EXECUTED: u8 = 3;
    pub const REJECTED: u8 = 4;
    pub const OTHER_REPORT: u8 = 5;
    /// Added to the tag of a report.
    pub const HAS_LABELS: u8 = 8;
    pub const ORDER_ADDED: u8 = 16;
    pub const ORDER_EXECUTED: u8 = 17;
    pub const ORDER_REPLACED: u8 = 18;
    pub const ORDER_DELETED: u8 = 19;
    pub const OTHER_EVENT: u8 = 20;
}

/// How much output precedes a record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OutputCounts {
    /// The position of the last report.
    pub report_count: u64,
    /// The number of the last feed message.
    pub feed_number: u64,
}

/// A report, with what its readers select it by.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct RecordedReport {
    /// Its position among the partition's reports.
    pub position: u64,
    pub session: SessionId,
    pub firm: FirmId,
    /// Its number in the firm's drop copy.
    pub copy_number: u64,
    pub labeled: LabeledReport,
}

/// The last values of one session in the block.
#[derive(Clone, Copy, Default)]
struct SessionSlot {
    session: u32,
    firm: u32,
    /// 0 while the slot is unused.
    number: u64,
    copy_number: u64,
    request_id: u64,
    order_id: u64,
}

/// The last values of any record in the block.
#[derive(Clone, Copy, Default)]
struct RecentValues {
    timestamp: u64,
    symbol: u64,
    sequence: u64,
    price: u64,
    quantity: u64,
}

/// Returns the zigzag difference from `previous`, which becomes `value`.
#[inline(always)]
fn encode_delta(previous: &mut u64, value: u64) -> u64 {
    let delta = value.wrapping_sub(std::mem::replace(previous, value)) as i64;
    ((delta << 1) ^ (delta >> 63)) as u64
}

#[inline(always)]
fn decode_delta(previous: &mut u64, field: u64) -> u64 {
    *previous = previous.wrapping_add((field >> 1) ^ (field & 1).wrapping_neg());
    *previous
}

/// Returns the `postcard` encoding of a few small enumerations as one field, if it fits.
#[inline(always)]
fn pack_value(value: &impl Serialize) -> Option<u64> {
    let mut bytes = [0; 8];
    postcard::to_slice(value, &mut bytes).ok()?;
    Some(u64::from_le_bytes(bytes))
}

#[inline(always)]
fn unpack_value<T: DeserializeOwned>(field: u64) -> Option<T> {
    postcard::from_bytes(&field.to_le_bytes()).ok()
}

/// Encodes one block after another.
pub(super) struct BlockEncoder {
    buffer: Box<[u8]>,
    length: usize,
    recent: RecentValues,
    slots: [SessionSlot; SESSION_SLOT_COUNT],
}

/// The output of one record.
struct FieldWriter<'a> {
    buffer: &'a mut [u8],
    length: &'a mut usize,
}

impl FieldWriter<'_> {
    #[inline(always)]
    fn write_fields<const COUNT: usize>(&mut self, tag: Option<u8>, fields: [u64; COUNT]) {
        let window: &mut [u8; WINDOW_LENGTH] =
            self.buffer[*self.length..].first_chunk_mut().expect("a record fits");
        let tag_length = usize::from(tag.is_some());
        let control_length = COUNT.div_ceil(2);
        let (mut offset, mut control) = ((tag_length + control_length) as u8, 0_u64);
        for (index, field) in fields.into_iter().enumerate() {
            window[usize::from(offset)..][..8].copy_from_slice(&field.to_le_bytes());
            let length = (71_u32.wrapping_sub(field.leading_zeros()) / 8) as u8;
            control |= u64::from(length) << (4 * index);
            offset = offset.wrapping_add(length);
        }
        window[..tag_length].copy_from_slice(tag.as_slice());
        window[tag_length..][..control_length]
            .copy_from_slice(&control.to_le_bytes()[..control_length]);
        *self.length = self.length.wrapping_add(offset.into());
    }

    #[cold]
    fn write_value(&mut self, value: &impl Serialize) {
        let bytes = postcard::to_slice(value, &mut self.buffer[*self.length..]);
        *self.length += bytes.expect("a record fits").len();
    }
}

impl BlockEncoder {
    /// The caller starts a new block once one has reached `block_length`.
    pub fn new(block_length: usize) -> Self {
        Self {
            buffer: vec![0; block_length + MAX_RECORD_LENGTH].into(),
            length: 0,
            recent: RecentValues::default(),
            slots: [SessionSlot::default(); _],
        }
    }

    #[inline]
    pub fn get_bytes(&self) -> &[u8] {
        &self.buffer[..self.length]
    }

    #[inline]
    pub fn get_length(&self) -> usize {
        self.length
    }

    pub fn start_block(&mut self) {
        (self.length, self.recent) = Default::default();
        self.slots.fill(SessionSlot::default());
    }

    /// Returns false if the block certainly had a report of the same session before.
    #[inline(always)]
    pub fn append_report(&mut self, routed: &RoutedReport, copy_number: u64) -> bool {
        let Self { buffer, length, recent, slots } = self;
        let (tag_offset, session, firm) = (*length, routed.session.0, routed.firm.0);
        let (mut writer, report) = (FieldWriter { buffer, length }, &routed.report);
        let slot = &mut slots[session as usize % SESSION_SLOT_COUNT];
        let is_new_session = (slot.session != session) | (slot.number == 0);
        let symbol = u64::from_le_bytes(report.symbol.0);
        slot.session = session;
        let common_fields = [
            session.into(),
            (std::mem::replace(&mut slot.firm, firm) ^ firm).into(),
            encode_delta(&mut slot.number, report.number.wrapping_sub(1)),
            encode_delta(&mut slot.copy_number, copy_number.wrapping_sub(1)),
            encode_delta(&mut recent.timestamp, report.timestamp.0),
            std::mem::replace(&mut recent.symbol, symbol) ^ symbol,
        ];
        (slot.number, slot.copy_number) = (report.number, copy_number);
        writer.write_fields(Some(0), common_fields);
        let mut tag = write_kind(&mut writer, &report.kind, slot, recent).unwrap_or_else(|| {
            writer.write_value(&report.kind);
            tag::OTHER_REPORT
        });
        if let Some(labels) = &routed.labels {
            writer.write_value(labels);
            tag |= tag::HAS_LABELS;
        }
        writer.buffer[tag_offset] = tag;
        is_new_session
    }

    #[inline(always)]
    pub fn append_message(&mut self, message: &FeedMessage) {
        let Self { buffer, length, recent, .. } = self;
        let (mut writer, sequence) = (FieldWriter { buffer, length }, message.sequence.0);
        let symbol = u64::from_le_bytes(message.symbol.0);
        let mut write_event = |tag, detail, terms: Option<(Price, Quantity)>| {
            let (price, quantity) =
                terms.map_or((recent.price, recent.quantity), |terms| (terms.0.0, terms.1.0));
            let fields = [
                encode_delta(&mut recent.timestamp, message.timestamp.0),
                std::mem::replace(&mut recent.symbol, symbol) ^ symbol,
                encode_delta(&mut recent.sequence, sequence),
                detail,
                encode_delta(&mut recent.price, price),
                encode_delta(&mut recent.quantity, quantity),
            ];
            writer.write_fields(Some(tag), fields);
        };
        let measure_age = |reference: Sequence| sequence.wrapping_sub(reference.0);
        let (tag, detail, terms) = match message.event {
            FeedEvent::Added { side, price, quantity } => {
                let side = pack_value(&side).expect("a side is one byte");
                (tag::ORDER_ADDED, side, Some((price, quantity)))
            }
            FeedEvent::Executed { reference, price, quantity } => {
                (tag::ORDER_EXECUTED, measure_age(reference), Some((price, quantity)))
            }
            FeedEvent::Replaced { reference, price, quantity } => {
                (tag::ORDER_REPLACED, measure_age(reference), Some((price, quantity)))
            }
            FeedEvent::Deleted { reference } => (tag::ORDER_DELETED, measure_age(reference), None),
            _ => (tag::OTHER_EVENT, 0, None),
        };
        write_event(tag, detail, terms);
        if tag == tag::OTHER_EVENT {
            writer.write_value(&message.event);
        }
    }
}

/// Returns the tag, or `None` without any change if `kind` has no fields of its own.
#[inline(always)]
fn write_kind(
    writer: &mut FieldWriter,
    kind: &ReportKind,
    slot: &mut SessionSlot,
    recent: &mut RecentValues,
) -> Option<u8> {
    match *kind {
        ReportKind::Accepted {
            request_id,
            sequence,
            order_id,
            side,
            price,
            quantity,
            time_in_force,
            options,
        } => {
            let fields = [
                pack_value(&(side, time_in_force, price.is_none(), options))?,
                encode_delta(&mut slot.request_id, request_id.0),
                encode_delta(&mut slot.order_id, order_id.0),
                encode_delta(&mut recent.sequence, sequence.0),
                encode_delta(&mut recent.price, price.map_or(0, |price| price.0)),
                encode_delta(&mut recent.quantity, quantity.0),
            ];
            writer.write_fields(None, fields);
            Some(tag::ACCEPTED)
        }
        ReportKind::Replaced {
            request_id,
            sequence,
            order_id,
            new_order_id,
            side,
            price,
            open_quantity,
            executed_quantity,
            average_price,
        } => {
            let fields = [
                pack_value(&side)?,
                encode_delta(&mut slot.request_id, request_id.0),
                encode_delta(&mut slot.order_id, order_id.0),
                encode_delta(&mut slot.order_id, new_order_id.0),
                encode_delta(&mut recent.sequence, sequence.0),
                encode_delta(&mut recent.price, price.0),
                encode_delta(&mut recent.quantity, open_quantity.0),
                executed_quantity.0,
                average_price.0,
            ];
            writer.write_fields(None, fields);
            Some(tag::REPLACED)
        }
        ReportKind::Canceled {
            request_id,
            sequence,
            order_id,
            side,
            canceled_quantity,
            executed_quantity,
            average_price,
            reason,
        } => {
            let fields = [
                pack_value(&(side, reason, request_id.is_none()))?,
                request_id.map_or(0, |id| encode_delta(&mut slot.request_id, id.0)),
                encode_delta(&mut slot.order_id, order_id.0),
                encode_delta(&mut recent.sequence, sequence.0),
                encode_delta(&mut recent.quantity, canceled_quantity.0),
                executed_quantity.0,
                average_price.0,
            ];
            writer.write_fields(None, fields);
            Some(tag::CANCELED)
        }
        ReportKind::Executed {
            sequence,
            order_id,
            side,
            price,
            quantity,
            open_quantity,
            executed_quantity,
            average_price,
            liquidity,
        } => {
            let fields = [
                pack_value(&(side, liquidity))?,
                encode_delta(&mut slot.order_id, order_id.0),
                encode_delta(&mut recent.sequence, sequence.0),
                encode_delta(&mut recent.price, price.0),
                encode_delta(&mut recent.quantity, quantity.0),
                open_quantity.0,
                executed_quantity.0 ^ quantity.0,
                average_price.0 ^ convert_to_average(price),
            ];
            writer.write_fields(None, fields);
            Some(tag::EXECUTED)
        }
        ReportKind::Rejected { request_id, order_id, reason } => {
            let fields = [
                pack_value(&reason)?,
                encode_delta(&mut slot.request_id, request_id.0),
                encode_delta(&mut slot.order_id, order_id.0),
            ];
            writer.write_fields(None, fields);
            Some(tag::REJECTED)
        }
        _ => None,
    }
}

/// Returns the average price of an order whose only execution is at `price`.
#[inline(always)]
fn convert_to_average(price: Price) -> u64 {
    price.0.wrapping_mul(AveragePrice::SCALE / Price::SCALE)
}

struct FieldReader<'a>(&'a [u8]);

impl FieldReader<'_> {
    #[inline(always)]
    fn read_fields<const COUNT: usize>(&mut self) -> Option<[u64; COUNT]> {
        let window: &[u8; WINDOW_LENGTH] = self.0.first_chunk()?;
        let read_word = |offset: u8| {
            u64::from_le_bytes(*window[usize::from(offset)..].first_chunk().expect("it fits"))
        };
        let (control, mut offset) = (read_word(0), COUNT.div_ceil(2) as u8);
        let fields = std::array::from_fn(|index| {
            let length = (control >> (4 * index)) as u8 & 15;
            let field = read_word(offset) & FIELD_MASKS[usize::from(length)];
            offset = offset.wrapping_add(length);
            field
        });
        self.0 = &self.0[offset.into()..];
        Some(fields)
    }

    #[cold]
    fn read_value<T: DeserializeOwned>(&mut self) -> Option<T> {
        let value;
        (value, self.0) = postcard::take_from_bytes(self.0).ok()?;
        Some(value)
    }
}

/// By the length of a field.
static FIELD_MASKS: [u64; 16] = {
    let (mut masks, mut length) = ([u64::MAX; 16], 0);
    while length < 8 {
        masks[length] = (1 << (8 * length)) - 1;
        length += 1;
    }
    masks
};

/// Visits the records of the block `bytes`, to which it appends padding. Returns `None` if the block
/// is malformed.
#[inline(always)]
pub(super) fn decode_block(
    bytes: &mut Vec<u8>,
    OutputCounts { mut report_count, mut feed_number }: OutputCounts,
    mut visit_report: impl FnMut(RecordedReport),
    mut visit_message: impl FnMut(FeedMessage),
) -> Option<()> {
    bytes.extend_from_slice(&[0; WINDOW_LENGTH]);
    let (mut reader, mut recent) = (FieldReader(bytes), RecentValues::default());
    let mut slots = [SessionSlot::default(); SESSION_SLOT_COUNT];
    while reader.0.len() > WINDOW_LENGTH {
        let tag = *reader.0.split_off_first()?;
        if tag >= tag::ORDER_ADDED {
            feed_number += 1;
            visit_message(read_message(&mut reader, tag, feed_number, &mut recent)?);
            continue;
        }
        let [session, firm, number, copy_number, timestamp, symbol] = reader.read_fields()?;
        let slot = &mut slots[session as usize % SESSION_SLOT_COUNT];
        slot.firm ^= firm as u32;
        slot.number = decode_delta(&mut slot.number, number).wrapping_add(1);
        slot.copy_number = decode_delta(&mut slot.copy_number, copy_number).wrapping_add(1);
        recent.symbol ^= symbol;
        let report = Report {
            number: slot.number,
            timestamp: Timestamp(decode_delta(&mut recent.timestamp, timestamp)),
            symbol: Symbol(recent.symbol.to_le_bytes()),
            kind: read_kind(&mut reader, tag & !tag::HAS_LABELS, slot, &mut recent)?,
        };
        let labels = if tag & tag::HAS_LABELS == 0 { None } else { Some(reader.read_value()?) };
        report_count += 1;
        visit_report(RecordedReport {
            position: report_count,
            session: SessionId(session as u32),
            firm: FirmId(slot.firm),
            copy_number: slot.copy_number,
            labeled: LabeledReport { report, labels },
        });
    }
    Some(())
}

#[inline(always)]
fn read_message(
    reader: &mut FieldReader,
    tag: u8,
    number: u64,
    recent: &mut RecentValues,
) -> Option<FeedMessage> {
    let [timestamp, symbol, sequence, detail, price, quantity] = reader.read_fields()?;
    recent.symbol ^= symbol;
    let sequence = decode_delta(&mut recent.sequence, sequence);
    let price = Price(decode_delta(&mut recent.price, price));
    let quantity = Quantity(decode_delta(&mut recent.quantity, quantity));
    let reference = Sequence(sequence.wrapping_sub(detail));
    let event = match tag {
        tag::ORDER_ADDED => FeedEvent::Added { side: unpack_value(detail)?, price, quantity },
        tag::ORDER_EXECUTED => FeedEvent::Executed { reference, price, quantity },
        tag::ORDER_REPLACED => FeedEvent::Replaced { reference, price, quantity },
        tag::ORDER_DELETED => FeedEvent::Deleted { reference },
        _ => reader.read_value()?,
    };
    Some(FeedMessage {
        number,
        timestamp: Timestamp(decode_delta(&mut recent.timestamp, timestamp)),
        symbol: Symbol(recent.symbol.to_le_bytes()),
        sequence: Sequence(sequence),
        event,
    })
}

#[inline(always)]
fn read_kind(
    reader: &mut FieldReader,
    tag: u8,
    slot: &mut SessionSlot,
    recent: &mut RecentValues,
) -> Option<ReportKind> {
    Some(match tag {
        tag::ACCEPTED => {
            let [packed, request_id, order_id, sequence, price, quantity] = reader.read_fields()?;
            let (side, time_in_force, is_market, options): (_, _, bool, _) = unpack_value(packed)?;
            let price = Price(decode_delta(&mut recent.price, price));
            ReportKind::Accepted {
                request_id: RequestId(decode_delta(&mut slot.request_id, request_id)),
                sequence: Sequence(decode_delta(&mut recent.sequence, sequence)),
                order_id: OrderId(decode_delta(&mut slot.order_id, order_id)),
                side,
                price: (!is_market).then_some(price),
                quantity: Quantity(decode_delta(&mut recent.quantity, quantity)),
                time_in_force,
                options,
            }
        }
        tag::REPLACED => {
            let [side, request_id, order_id, new_id, sequence, price, open, executed, average] =
                reader.read_fields()?;
            ReportKind::Replaced {
                request_id: RequestId(decode_delta(&mut slot.request_id, request_id)),
                sequence: Sequence(decode_delta(&mut recent.sequence, sequence)),
                order_id: OrderId(decode_delta(&mut slot.order_id, order_id)),
                new_order_id: OrderId(decode_delta(&mut slot.order_id, new_id)),
                side: unpack_value(side)?,
                price: Price(decode_delta(&mut recent.price, price)),
                open_quantity: Quantity(decode_delta(&mut recent.quantity, open)),
                executed_quantity: Quantity(executed),
                average_price: AveragePrice(average),
            }
        }
        tag::CANCELED => {
            let [packed, request_id, order_id, sequence, canceled, executed, average] =
                reader.read_fields()?;
            let (side, reason, is_unsolicited): (_, _, bool) = unpack_value(packed)?;
            let request_id = RequestId(decode_delta(&mut slot.request_id, request_id));
            ReportKind::Canceled {
                request_id: (!is_unsolicited).then_some(request_id),
                sequence: Sequence(decode_delta(&mut recent.sequence, sequence)),
                order_id: OrderId(decode_delta(&mut slot.order_id, order_id)),
                side,
                canceled_quantity: Quantity(decode_delta(&mut recent.quantity, canceled)),
                executed_quantity: Quantity(executed),
                average_price: AveragePrice(average),
                reason,
            }
        }
        tag::EXECUTED => {
            let [packed, order_id, sequence, price, quantity, open, executed, average] =
                reader.read_fields()?;
            let (side, liquidity) = unpack_value(packed)?;
            let price = Price(decode_delta(&mut recent.price, price));
            let quantity = decode_delta(&mut recent.quantity, quantity);
            ReportKind::Executed {
                sequence: Sequence(decode_delta(&mut recent.sequence, sequence)),
                order_id: OrderId(decode_delta(&mut slot.order_id, order_id)),
                side,
                price,
                quantity: Quantity(quantity),
                open_quantity: Quantity(open),
                executed_quantity: Quantity(executed ^ quantity),
                average_price: AveragePrice(average ^ convert_to_average(price)),
                liquidity,
            }
        }
        tag::REJECTED => {
            let [reason, request_id, order_id] = reader.read_fields()?;
            ReportKind::Rejected {
                request_id: RequestId(decode_delta(&mut slot.request_id, request_id)),
                order_id: OrderId(decode_delta(&mut slot.order_id, order_id)),
                reason: unpack_value(reason)?,
            }
        }
        _ => reader.read_value()?,
    })
}
