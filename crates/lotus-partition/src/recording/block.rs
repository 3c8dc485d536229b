//! The encoding of consecutive reports and feed messages as one *block*, which decodes on its own.
//!
//! A record is a tag, a 4-bit length for each field, and the fields without their high zero bytes.
//! Most fields are differences from the previous record of the same session or instrument. What
//! rarely changes, such as the timestamp, has its own record, which precedes the one that needs it.
//! Rare kinds and FIX labels follow in `postcard` encoding.

use lotus_ledger::RoutedReport;
use lotus_types::{
    AveragePrice, CancelReason, FeedEvent, FeedMessage, FirmId, LabeledReport, Liquidity, OrderId,
    OrderOptions, Price, Quantity, RejectReason, Report, ReportKind, RequestId, Sequence,
    SessionId, Side, Symbol, TimeInForce, Timestamp, prefetch,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Any 8-byte access at an offset that fits a `u8` is inside a window of this length.
const WINDOW_LENGTH: usize = 264;
/// Bounds the windows and the `postcard` values of one report or message.
pub(super) const MAX_RECORD_LENGTH: usize = 2048;
const SESSION_SLOT_COUNT: usize = 128;
const INSTRUMENT_SLOT_COUNT: usize = 256;

/// The high half of a record's first byte. The low half has a report's flags, or the length of an
/// event's only field.
mod tag {
    pub const ACCEPTED: u8 = 0x00;
    pub const REPLACED: u8 = 0x10;
    pub const CANCELED: u8 = 0x20;
    pub const EXECUTED: u8 = 0x30;
    pub const REJECTED: u8 = 0x40;
    pub const OTHER_REPORT: u8 = 0x50;
    pub const ORDER_ADDED: u8 = 0x60;
    pub const ORDER_EXECUTED: u8 = 0x70;
    pub const ORDER_REPLACED: u8 = 0x80;
    pub const ORDER_DELETED: u8 = 0x90;
    pub const OTHER_EVENT: u8 = 0xa0;
    pub const TIMESTAMP: u8 = 0xb0;
    /// Appends a firm, with its last drop copy number, to those of the block.
    pub const FIRM: u8 = 0xc0;
    /// Assigns a session slot.
    pub const SESSION: u8 = 0xd0;
    /// Sets the values of an event that the preceding report does not have.
    pub const EVENT_VALUES: u8 = 0xe0;

    pub const HAS_LABELS: u8 = 1;
    /// The executed quantity and the average price follow.
    pub const HAS_EXECUTIONS: u8 = 2;
    pub const IS_SELL: u8 = 4;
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
#[derive(Clone, Copy)]
#[repr(align(32))]
struct SessionSlot {
    session: u32,
    /// The index of its firm among those of the block.
    firm_index: u32,
    /// 0 while the slot is unused.
    next_number: u64,
    request_id: u64,
    order_id: u64,
}

/// The last values of one instrument in the block.
#[derive(Clone, Copy)]
#[repr(align(32))]
struct InstrumentSlot {
    symbol: u64,
    sequence: u64,
    price: u64,
}

/// What the encoder and the decoder both derive from the preceding records of the block.
struct BlockState {
    timestamp: u64,
    quantity: u64,
    /// The slot of the last record's instrument.
    instrument_index: u8,
    sessions: [SessionSlot; SESSION_SLOT_COUNT],
    instruments: [InstrumentSlot; INSTRUMENT_SLOT_COUNT],
}

impl BlockState {
    const INITIAL: Self = Self {
        timestamp: 0,
        quantity: 0,
        instrument_index: 0,
        sessions: [SessionSlot {
            session: 0,
            firm_index: 0,
            next_number: 0,
            request_id: 0,
            order_id: 0,
        }; _],
        instruments: [InstrumentSlot { symbol: 0, sequence: 0, price: 0 }; _],
    };
}

#[inline(always)]
fn get_session_index(session: SessionId) -> usize {
    session.0 as usize % SESSION_SLOT_COUNT
}

#[inline(always)]
fn hash_symbol(symbol: u64) -> u8 {
    (symbol.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8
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

/// The values that take no byte. Encoding any other one calls `postcard`.
const USUAL_ORDER_TERMS: (TimeInForce, bool, OrderOptions) =
    (TimeInForce::Day, false, OrderOptions::NONE);
const USUAL_CANCEL_CAUSE: (CancelReason, bool) = (CancelReason::Requested, false);

/// Returns a few small enumerations as one field, if they fit. That is 0 for the `usual` value.
#[inline(always)]
fn pack_value<T: Serialize + PartialEq>(value: T, usual: T) -> Option<u64> {
    if value == usual { Some(0) } else { pack_unusual_value(&value) }
}

#[inline(never)]
fn pack_unusual_value(value: &impl Serialize) -> Option<u64> {
    let mut bytes = [0; 8];
    postcard::to_slice(value, &mut bytes).ok()?;
    u64::from_le_bytes(bytes).checked_add(1)
}

#[inline(always)]
fn unpack_value<T: DeserializeOwned>(field: u64, usual: T) -> Option<T> {
    if field == 0 { Some(usual) } else { postcard::from_bytes(&(field - 1).to_le_bytes()).ok() }
}

#[inline(always)]
fn encode_side(side: Side) -> u8 {
    u8::from(matches!(side, Side::Sell)) * tag::IS_SELL
}

#[inline(always)]
fn decode_side(flags: u8) -> Side {
    if flags & tag::IS_SELL == 0 { Side::Buy } else { Side::Sell }
}

/// Encodes one block after another.
pub(super) struct BlockEncoder {
    writer: FieldWriter,
    state: BlockState,
}

struct FieldWriter {
    buffer: Box<[u8]>,
    length: usize,
}

/// Stores all of `field` at `offset`, and returns its length without the high zero bytes.
#[inline(always)]
fn store_field(window: &mut [u8; WINDOW_LENGTH], offset: u8, field: u64) -> u8 {
    *window[offset as usize..].first_chunk_mut().expect("it fits") = field.to_le_bytes();
    (71_u32.wrapping_sub(field.leading_zeros()) / 8) as u8
}

impl FieldWriter {
    #[inline(always)]
    fn get_window(&mut self) -> &mut [u8; WINDOW_LENGTH] {
        self.buffer[self.length..].first_chunk_mut().expect("a record fits")
    }

    /// Writes `prefix`, the lengths of `fields`, and `fields`.
    #[inline(always)]
    fn write_fields<const LENGTH: usize, const COUNT: usize>(
        &mut self,
        prefix: [u8; LENGTH],
        fields: [u64; COUNT],
    ) {
        let window = self.get_window();
        *window.first_chunk_mut().expect("it fits") = prefix;
        let (mut offset, mut index) = ((LENGTH + COUNT.div_ceil(2)) as u8, 0);
        while index < COUNT {
            let mut lengths = store_field(window, offset, fields[index]);
            offset = offset.wrapping_add(lengths);
            if index + 1 < COUNT {
                let length = store_field(window, offset, fields[index + 1]);
                (lengths, offset) = (lengths | length << 4, offset.wrapping_add(length));
            }
            window[LENGTH + index / 2] = lengths;
            index += 2;
        }
        self.length = self.length.wrapping_add(offset as usize);
    }

    #[inline(always)]
    fn write_single_field(&mut self, tag: u8, field: u64) {
        let window = self.get_window();
        let length = store_field(window, 1, field);
        window[0] = tag | length;
        self.length = self.length.wrapping_add(1 + length as usize);
    }

    /// Follows the fields of the report at `tag_offset`.
    #[inline(always)]
    fn write_executions(&mut self, tag_offset: usize, quantity: Quantity, price: AveragePrice) {
        if quantity.0 | price.0 != 0 {
            self.buffer[tag_offset] |= tag::HAS_EXECUTIONS;
            self.write_fields([], [quantity.0, price.0]);
        }
    }

    #[cold]
    fn write_bytes(&mut self, bytes: &[u8]) {
        self.buffer[self.length..][..bytes.len()].copy_from_slice(bytes);
        self.length += bytes.len();
    }

    fn write_value(&mut self, value: &impl Serialize) {
        let bytes = postcard::to_slice(value, &mut self.buffer[self.length..]);
        self.length += bytes.expect("a record fits").len();
    }
}

impl BlockEncoder {
    /// The caller starts a new block once one has reached `block_length`.
    pub fn new(block_length: usize) -> Self {
        let buffer = vec![0; block_length + MAX_RECORD_LENGTH].into();
        Self { writer: FieldWriter { buffer, length: 0 }, state: BlockState::INITIAL }
    }

    #[inline]
    pub fn get_bytes(&self) -> &[u8] {
        &self.writer.buffer[..self.writer.length]
    }

    #[inline(always)]
    pub fn get_length(&self) -> usize {
        self.writer.length
    }

    #[inline]
    pub fn prefetch_buffer(&self) {
        self.writer.buffer[self.writer.length..].first_chunk::<256>().map(prefetch);
    }

    /// Starts loading the slots that `routed` changes.
    #[inline(always)]
    pub fn prefetch_slots(&self, routed: &RoutedReport) {
        let instrument_index = hash_symbol(u64::from_le_bytes(routed.report.symbol.0));
        prefetch(&self.state.sessions[get_session_index(routed.session)]);
        prefetch(&self.state.instruments[instrument_index as usize]);
    }

    pub fn start_block(&mut self) {
        (self.writer.length, self.state) = (0, BlockState::INITIAL);
    }

    /// Gives `firm` the block's next firm index. Its next report follows `last_copy_number`.
    pub fn append_firm(&mut self, firm: FirmId, last_copy_number: u64) {
        self.writer.write_fields([tag::FIRM], [firm.0.into(), last_copy_number]);
    }

    /// Returns the firm index of the session, if `routed` directly follows its last report in the block.
    #[inline(always)]
    pub fn find_firm_index(&self, routed: &RoutedReport) -> Option<usize> {
        let slot = &self.state.sessions[get_session_index(routed.session)];
        let is_next = slot.session == routed.session.0 && slot.next_number == routed.report.number;
        if is_next { Some(slot.firm_index as usize) } else { None }
    }

    /// Must precede a report for which [`find_firm_index`](Self::find_firm_index) is not `firm_index`.
    pub fn append_session(&mut self, routed: &RoutedReport, firm_index: u32) {
        let (session, next_number) = (routed.session.0, routed.report.number);
        let slot = &mut self.state.sessions[get_session_index(routed.session)];
        *slot = SessionSlot { session, firm_index, next_number, ..*slot };
        self.writer.write_fields([tag::SESSION], [session.into(), firm_index.into(), next_number]);
    }

    #[inline(always)]
    fn set_timestamp(&mut self, timestamp: Timestamp) {
        if timestamp.0 != self.state.timestamp {
            let delta = encode_delta(&mut self.state.timestamp, timestamp.0);
            self.writer.write_single_field(tag::TIMESTAMP, delta);
        }
    }

    #[inline(always)]
    pub fn append_report(&mut self, routed: &RoutedReport) {
        self.set_timestamp(routed.report.timestamp);
        let (report, tag_offset) = (&routed.report, self.writer.length);
        let Self { writer, state } = self;
        let symbol = u64::from_le_bytes(report.symbol.0);
        let (session_index, instrument_index) =
            (get_session_index(routed.session), hash_symbol(symbol));
        state.instrument_index = instrument_index;
        let slots = ReportSlots {
            session: &mut state.sessions[session_index],
            instrument: &mut state.instruments[instrument_index as usize],
            quantity: &mut state.quantity,
        };
        slots.session.next_number = report.number.wrapping_add(1);
        let symbol = std::mem::replace(&mut slots.instrument.symbol, symbol) ^ symbol;
        let indexes = [session_index as u8, instrument_index];
        if write_kind(writer, (indexes, symbol), &report.kind, slots).is_none() {
            writer.write_fields([tag::OTHER_REPORT, indexes[0], indexes[1]], [symbol]);
            writer.write_value(&report.kind);
        }
        if let Some(labels) = &routed.labels {
            writer.write_bytes(labels.as_bytes());
            writer.buffer[tag_offset] |= tag::HAS_LABELS;
        }
    }

    #[inline(always)]
    pub fn append_message(&mut self, message: &FeedMessage) {
        self.set_timestamp(message.timestamp);
        let (state, sequence) = (&self.state, message.sequence.0);
        let instrument = &state.instruments[state.instrument_index as usize];
        let last_terms = (Price(instrument.price), Quantity(state.quantity));
        let (tag, detail, (price, quantity)) = match message.event {
            FeedEvent::Added { side, price, quantity } => {
                (tag::ORDER_ADDED, encode_side(side).into(), (price, quantity))
            }
            FeedEvent::Executed { reference, price, quantity } => {
                (tag::ORDER_EXECUTED, sequence.wrapping_sub(reference.0), (price, quantity))
            }
            FeedEvent::Replaced { reference, price, quantity } => {
                (tag::ORDER_REPLACED, sequence.wrapping_sub(reference.0), (price, quantity))
            }
            FeedEvent::Deleted { reference } => {
                (tag::ORDER_DELETED, sequence.wrapping_sub(reference.0), last_terms)
            }
            _ => (tag::OTHER_EVENT, 0, last_terms),
        };
        if (instrument.symbol ^ u64::from_le_bytes(message.symbol.0))
            | (instrument.sequence ^ sequence)
            | (instrument.price ^ price.0)
            | (state.quantity ^ quantity.0)
            != 0
        {
            self.append_event_values(message, price, quantity);
        }
        self.writer.write_single_field(tag, detail);
        if tag == tag::OTHER_EVENT {
            self.writer.write_value(&message.event);
        }
    }

    #[inline(never)]
    fn append_event_values(&mut self, message: &FeedMessage, price: Price, quantity: Quantity) {
        let (state, symbol) = (&mut self.state, u64::from_le_bytes(message.symbol.0));
        state.instrument_index = hash_symbol(symbol);
        let instrument = &mut state.instruments[usize::from(state.instrument_index)];
        let fields = [
            std::mem::replace(&mut instrument.symbol, symbol) ^ symbol,
            encode_delta(&mut instrument.sequence, message.sequence.0),
            encode_delta(&mut instrument.price, price.0),
            encode_delta(&mut state.quantity, quantity.0),
        ];
        self.writer.write_fields([tag::EVENT_VALUES, state.instrument_index], fields);
    }
}

/// The values from which the fields of one report are differences.
struct ReportSlots<'a> {
    session: &'a mut SessionSlot,
    instrument: &'a mut InstrumentSlot,
    quantity: &'a mut u64,
}

/// Writes a report with its slot `indexes` and its `symbol` field. Returns `None` without any change
/// if `kind` has no fields of its own.
#[inline(always)]
fn write_kind(
    writer: &mut FieldWriter,
    (indexes, symbol): ([u8; 2], u64),
    kind: &ReportKind,
    ReportSlots { session, instrument, quantity: last_quantity }: ReportSlots,
) -> Option<()> {
    let tag_offset = writer.length;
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
                symbol,
                pack_value((time_in_force, price.is_none(), options), USUAL_ORDER_TERMS)?,
                encode_delta(&mut session.request_id, request_id.0),
                encode_delta(&mut session.order_id, order_id.0),
                encode_delta(&mut instrument.sequence, sequence.0),
                encode_delta(&mut instrument.price, price.unwrap_or(Price(0)).0),
                encode_delta(last_quantity, quantity.0),
            ];
            writer
                .write_fields([tag::ACCEPTED | encode_side(side), indexes[0], indexes[1]], fields);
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
                symbol,
                encode_delta(&mut session.request_id, request_id.0),
                encode_delta(&mut session.order_id, order_id.0),
                encode_delta(&mut session.order_id, new_order_id.0),
                encode_delta(&mut instrument.sequence, sequence.0),
                encode_delta(&mut instrument.price, price.0),
                encode_delta(last_quantity, open_quantity.0),
            ];
            writer
                .write_fields([tag::REPLACED | encode_side(side), indexes[0], indexes[1]], fields);
            writer.write_executions(tag_offset, executed_quantity, average_price);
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
                symbol,
                pack_value((reason, request_id.is_none()), USUAL_CANCEL_CAUSE)?,
                request_id.map_or(0, |id| encode_delta(&mut session.request_id, id.0)),
                encode_delta(&mut session.order_id, order_id.0),
                encode_delta(&mut instrument.sequence, sequence.0),
                encode_delta(last_quantity, canceled_quantity.0),
            ];
            writer
                .write_fields([tag::CANCELED | encode_side(side), indexes[0], indexes[1]], fields);
            writer.write_executions(tag_offset, executed_quantity, average_price);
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
                symbol,
                pack_value(liquidity, Liquidity::Maker)?,
                encode_delta(&mut session.order_id, order_id.0),
                encode_delta(&mut instrument.sequence, sequence.0),
                encode_delta(&mut instrument.price, price.0),
                encode_delta(last_quantity, quantity.0),
                open_quantity.0,
                executed_quantity.0 ^ quantity.0,
                average_price.0 ^ convert_to_average(price),
            ];
            writer
                .write_fields([tag::EXECUTED | encode_side(side), indexes[0], indexes[1]], fields);
        }
        ReportKind::Rejected { request_id, order_id, reason } => {
            let fields = [
                symbol,
                pack_value(reason, RejectReason::UnknownOrder)?,
                encode_delta(&mut session.request_id, request_id.0),
                encode_delta(&mut session.order_id, order_id.0),
            ];
            writer.write_fields([tag::REJECTED, indexes[0], indexes[1]], fields);
        }
        _ => return None,
    }
    Some(())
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

    #[inline(always)]
    fn read_byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    #[inline(always)]
    fn read_single_field(&mut self, length: u8) -> Option<u64> {
        let field = u64::from_le_bytes(*self.0.first_chunk()?) & FIELD_MASKS[usize::from(length)];
        self.0 = self.0.get(length.into()..)?;
        Some(field)
    }

    #[inline(always)]
    fn read_executions(&mut self, flags: u8) -> Option<(Quantity, AveragePrice)> {
        let [quantity, price] =
            if flags & tag::HAS_EXECUTIONS == 0 { [0; 2] } else { self.read_fields()? };
        Some((Quantity(quantity), AveragePrice(price)))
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
    let (mut reader, mut state, mut firms) = (FieldReader(bytes), BlockState::INITIAL, Vec::new());
    while reader.0.len() > WINDOW_LENGTH {
        let (tag, low_bits) = reader.read_byte().map(|byte| (byte & 0xf0, byte & 0x0f))?;
        match tag {
            ..=tag::OTHER_REPORT => {
                let session = state.sessions.get_mut(usize::from(reader.read_byte()?))?;
                state.instrument_index = reader.read_byte()?;
                let instrument = &mut state.instruments[usize::from(state.instrument_index)];
                let slots = ReportSlots { session, instrument, quantity: &mut state.quantity };
                let kind = read_kind(&mut reader, (tag, low_bits), slots)?;
                let report = Report {
                    number: session.next_number,
                    timestamp: Timestamp(state.timestamp),
                    symbol: Symbol(instrument.symbol.to_le_bytes()),
                    kind,
                };
                let has_labels = low_bits & tag::HAS_LABELS != 0;
                let labels = if has_labels { Some(reader.read_value()?) } else { None };
                let (firm, copy_number): &mut (_, u64) =
                    firms.get_mut(session.firm_index as usize)?;
                session.next_number = session.next_number.wrapping_add(1);
                *copy_number = copy_number.wrapping_add(1);
                report_count += 1;
                visit_report(RecordedReport {
                    position: report_count,
                    session: SessionId(session.session),
                    firm: *firm,
                    copy_number: *copy_number,
                    labeled: LabeledReport { report, labels },
                });
            }
            tag::ORDER_ADDED..=tag::OTHER_EVENT => {
                feed_number += 1;
                visit_message(read_message(&mut reader, (tag, low_bits), feed_number, &state)?);
            }
            tag::TIMESTAMP => {
                decode_delta(&mut state.timestamp, reader.read_single_field(low_bits)?);
            }
            tag::FIRM => {
                let [firm, copy_number] = reader.read_fields()?;
                firms.push((FirmId(firm as u32), copy_number));
            }
            tag::SESSION => {
                let [session, firm_index, next_number] = reader.read_fields()?;
                let (session, firm_index) = (session as u32, firm_index as u32);
                let slot = &mut state.sessions[get_session_index(SessionId(session))];
                *slot = SessionSlot { session, firm_index, next_number, ..*slot };
            }
            tag::EVENT_VALUES => {
                state.instrument_index = reader.read_byte()?;
                let [symbol, sequence, price, quantity] = reader.read_fields()?;
                let instrument = &mut state.instruments[usize::from(state.instrument_index)];
                instrument.symbol ^= symbol;
                decode_delta(&mut instrument.sequence, sequence);
                decode_delta(&mut instrument.price, price);
                decode_delta(&mut state.quantity, quantity);
            }
            _ => return None,
        }
    }
    Some(())
}

#[inline(always)]
fn read_message(
    reader: &mut FieldReader,
    (tag, length): (u8, u8),
    number: u64,
    state: &BlockState,
) -> Option<FeedMessage> {
    let detail = reader.read_single_field(length)?;
    let InstrumentSlot { symbol, sequence, price } =
        state.instruments[usize::from(state.instrument_index)];
    let (price, quantity) = (Price(price), Quantity(state.quantity));
    let reference = Sequence(sequence.wrapping_sub(detail));
    let event = match tag {
        tag::ORDER_ADDED => FeedEvent::Added { side: decode_side(detail as u8), price, quantity },
        tag::ORDER_EXECUTED => FeedEvent::Executed { reference, price, quantity },
        tag::ORDER_REPLACED => FeedEvent::Replaced { reference, price, quantity },
        tag::ORDER_DELETED => FeedEvent::Deleted { reference },
        _ => reader.read_value()?,
    };
    Some(FeedMessage {
        number,
        timestamp: Timestamp(state.timestamp),
        symbol: Symbol(symbol.to_le_bytes()),
        sequence: Sequence(sequence),
        event,
    })
}

#[inline(always)]
fn read_kind(
    reader: &mut FieldReader,
    (tag, flags): (u8, u8),
    ReportSlots { session, instrument, quantity: last_quantity }: ReportSlots,
) -> Option<ReportKind> {
    let side = decode_side(flags);
    let (symbol, kind) = match tag {
        tag::ACCEPTED => {
            let [symbol, packed, request_id, order_id, sequence, price, quantity] =
                reader.read_fields()?;
            let (time_in_force, is_market, options) = unpack_value(packed, USUAL_ORDER_TERMS)?;
            let price = Price(decode_delta(&mut instrument.price, price));
            let kind = ReportKind::Accepted {
                request_id: RequestId(decode_delta(&mut session.request_id, request_id)),
                sequence: Sequence(decode_delta(&mut instrument.sequence, sequence)),
                order_id: OrderId(decode_delta(&mut session.order_id, order_id)),
                side,
                price: (!is_market).then_some(price),
                quantity: Quantity(decode_delta(last_quantity, quantity)),
                time_in_force,
                options,
            };
            (symbol, kind)
        }
        tag::REPLACED => {
            let [symbol, request_id, order_id, new_id, sequence, price, open] =
                reader.read_fields()?;
            let (executed_quantity, average_price) = reader.read_executions(flags)?;
            let kind = ReportKind::Replaced {
                request_id: RequestId(decode_delta(&mut session.request_id, request_id)),
                sequence: Sequence(decode_delta(&mut instrument.sequence, sequence)),
                order_id: OrderId(decode_delta(&mut session.order_id, order_id)),
                new_order_id: OrderId(decode_delta(&mut session.order_id, new_id)),
                side,
                price: Price(decode_delta(&mut instrument.price, price)),
                open_quantity: Quantity(decode_delta(last_quantity, open)),
                executed_quantity,
                average_price,
            };
            (symbol, kind)
        }
        tag::CANCELED => {
            let [symbol, packed, request_id, order_id, sequence, canceled] =
                reader.read_fields()?;
            let (executed_quantity, average_price) = reader.read_executions(flags)?;
            let (reason, is_unsolicited) = unpack_value(packed, USUAL_CANCEL_CAUSE)?;
            let request_id = RequestId(decode_delta(&mut session.request_id, request_id));
            let kind = ReportKind::Canceled {
                request_id: (!is_unsolicited).then_some(request_id),
                sequence: Sequence(decode_delta(&mut instrument.sequence, sequence)),
                order_id: OrderId(decode_delta(&mut session.order_id, order_id)),
                side,
                canceled_quantity: Quantity(decode_delta(last_quantity, canceled)),
                executed_quantity,
                average_price,
                reason,
            };
            (symbol, kind)
        }
        tag::EXECUTED => {
            let [symbol, packed, order_id, sequence, price, quantity, open, executed, average] =
                reader.read_fields()?;
            let liquidity = unpack_value(packed, Liquidity::Maker)?;
            let price = Price(decode_delta(&mut instrument.price, price));
            let quantity = decode_delta(last_quantity, quantity);
            let kind = ReportKind::Executed {
                sequence: Sequence(decode_delta(&mut instrument.sequence, sequence)),
                order_id: OrderId(decode_delta(&mut session.order_id, order_id)),
                side,
                price,
                quantity: Quantity(quantity),
                open_quantity: Quantity(open),
                executed_quantity: Quantity(executed ^ quantity),
                average_price: AveragePrice(average ^ convert_to_average(price)),
                liquidity,
            };
            (symbol, kind)
        }
        tag::REJECTED => {
            let [symbol, reason, request_id, order_id] = reader.read_fields()?;
            let kind = ReportKind::Rejected {
                request_id: RequestId(decode_delta(&mut session.request_id, request_id)),
                order_id: OrderId(decode_delta(&mut session.order_id, order_id)),
                reason: unpack_value(reason, RejectReason::UnknownOrder)?,
            };
            (symbol, kind)
        }
        _ => (reader.read_fields::<1>()?[0], reader.read_value()?),
    };
    instrument.symbol ^= symbol;
    Some(kind)
}
