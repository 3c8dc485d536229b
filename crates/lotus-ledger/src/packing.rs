//! The record of a member request. A gateway writes it, the leader sets two of its fields and
//! appends it to the log, and every replica reads it there (`journal/order-path-budget.md`).
//!
//! | Bytes | Field, little-endian |
//! |---|---|
//! | 1 | `RECORD_BIT`, the kind and three flags |
//! | 1 | The terms of a new order |
//! | 2, 4 | Instrument and gateway epoch, which the leader sets |
//! | 4, 8 | Session and login token |
//! | 2 × 4 or 8 | Request id and order id |
//! | 4, 4 | Price and quantity, for a new order or a replace |
//! | 4 or 8 | New order id, for a replace |
//! | 4, any | Optionally the length of a tail, and that in `postcard` |
//!
//! Any bytes after the first are a valid fixed part, so the leader need not decode them.
//!
//! A higher instrument index is logged in `postcard`, which has no `ChainState`. From rules version 5,
//! a cancel with one is logged as `WIDE_INDEX_TAG`, four bytes of the index, and its record.

use crate::encoding::{Item, PACKED_TAG, append_encoded};
use crate::{ChainState, Command, EntryHeader, RequestCommand};
use lotus_types::{
    Action, EncodedRequestLabel, OrderId, OrderOptions, Price, Quantity, RequestId,
    SelfTradePrevention, SessionId, Side, TimeInForce, Timestamp,
};

const RECORD_BIT: u8 = 0x80;
/// The bits of the first byte that must equal `RECORD_BIT`.
const TAG_MASK: u8 = 0xe0;
const WIDE_INDEX_TAG: u8 = 0xa0;
const KIND_MASK: u8 = 3;
const CANCEL_KIND: u8 = 0;
const NEW_KIND: u8 = 1;
const REPLACE_KIND: u8 = 2;
/// The action is in the tail.
const OTHER_KIND: u8 = 3;
const SELL_FLAG: u8 = 4;
/// Each id has eight bytes instead of four.
const WIDE_IDS_FLAG: u8 = 8;
const TAIL_FLAG: u8 = 16;

/// Indexed by bits 0 and 1 of the terms. Format 1 has the same order.
pub(crate) const TIMES_IN_FORCE: [TimeInForce; 4] = [
    TimeInForce::Day,
    TimeInForce::ImmediateOrCancel,
    TimeInForce::FillOrKill,
    TimeInForce::GoodTillCancel,
];
const MARKET_TERM: u8 = 4;
const POST_ONLY_TERM: u8 = 8;
/// Indexed by the high nibble of the terms. A higher index selects the venue's default.
const PREVENTIONS: [SelfTradePrevention; 4] = [
    SelfTradePrevention::Off,
    SelfTradePrevention::CancelIncoming,
    SelfTradePrevention::CancelResting,
    SelfTradePrevention::CancelBoth,
];

const HEADER_LENGTH: usize = 20;
const MAX_FIXED_LENGTH: usize = 52;

/// A tail starts with an action that the fixed part cannot hold, and the previous order ids. An
/// optional label follows, and since format 3 a `ChainState` may follow that.
type TailStart = (Option<Action>, Box<[OrderId]>);

/// Returns the length without the tail of a record whose first byte is `flags`.
#[inline(always)]
fn get_fixed_length(flags: u8) -> usize {
    const LENGTHS: [u8; 16] = [28, 36, 40, 28, 28, 36, 40, 28, 36, 44, 52, 36, 36, 44, 52, 36];
    LENGTHS[usize::from(flags & 15)].into()
}

/// Returns the fixed part and the tail of the record at the start of `input`, and advances `input`.
#[inline(always)]
fn take_parts<'a>(input: &mut &'a [u8]) -> Option<(&'a [u8], Option<EncodedTail<'a>>)> {
    let flags = *input.first().filter(|&flags| flags & TAG_MASK == RECORD_BIT)?;
    let fixed_part = input.split_off(..get_fixed_length(flags))?;
    if flags & TAIL_FLAG == 0 {
        return Some((fixed_part, None));
    }
    let length = read_integer::<4>(input.split_off(..4)?, 0)? as usize;
    Some((fixed_part, Some(EncodedTail { bytes: input.split_off(..length)?, flags })))
}

/// The bytes of a tail, and the first byte of its record.
#[derive(Clone, Copy)]
pub(crate) struct EncodedTail<'a> {
    bytes: &'a [u8],
    flags: u8,
}

impl EncodedTail<'_> {
    /// Returns whether it has a label, and neither an action nor previous order ids.
    #[inline(always)]
    pub fn has_only_label(self) -> bool {
        matches!(self.bytes, [0, 0, 1, ..])
    }

    /// Passes the bytes from the label on, if there is one, to `take_label`, which advances them.
    #[inline(always)]
    fn decode(
        self,
        take_label: impl FnOnce(&mut &[u8]) -> Option<()>,
    ) -> Option<(TailStart, Option<Box<ChainState>>)> {
        let (start, mut rest) = match self.bytes {
            [0, 0, rest @ ..] => (TailStart::default(), rest),
            bytes => postcard::take_from_bytes(bytes).ok()?,
        };
        match rest.split_off_first()? {
            0 => {}
            1 => take_label(&mut rest)?,
            _ => return None,
        }
        let mut chain_state = None;
        if !rest.is_empty() && self.flags & KIND_MASK == CANCEL_KIND {
            let state;
            (state, rest) = postcard::take_from_bytes(rest).ok()?;
            chain_state = Some(state);
        }
        let needs_action = self.flags & KIND_MASK == OTHER_KIND;
        (rest.is_empty() && start.0.is_some() == needs_action).then_some((start, chain_state))
    }

    #[inline(never)]
    fn check_encoding(self) -> Option<()> {
        self.decode(|input| { EncodedRequestLabel::EMPTY }.read_from(input)).map(drop)
    }

    /// Adds the tail to `command`, which has the fields of the fixed part. A label takes the
    /// allocation of `spare_label`, if there is one.
    #[inline(never)]
    pub fn complete_command(
        self,
        command: &mut RequestCommand,
        spare_label: &mut Option<Box<EncodedRequestLabel>>,
    ) -> Option<()> {
        let action;
        ((action, command.previous_order_ids), command.chain_state) = self.decode(|input| {
            let label = spare_label.take().unwrap_or_else(|| Box::new(EncodedRequestLabel::EMPTY));
            command.label.insert(label).read_from(input)
        })?;
        if let Some(action) = action {
            command.action = action;
        }
        Some(())
    }
}

#[inline(always)]
fn set_leader_fields(record: &mut [u8], instrument: u16, gateway_epoch: u32) {
    record[4..8].copy_from_slice(&gateway_epoch.to_le_bytes());
    record[2..4].copy_from_slice(&instrument.to_le_bytes());
}

/// The bytes of a record that is known to decode.
#[derive(Clone, Copy, Debug)]
pub struct RequestRecord<'a>(&'a [u8]);

impl<'a> RequestRecord<'a> {
    /// Checks the record at the start of `input`, and advances `input`.
    #[inline(always)]
    pub fn take_from(input: &mut &'a [u8]) -> Option<Self> {
        let bytes = *input;
        if let (_, Some(tail)) = take_parts(input)? {
            tail.check_encoding()?;
        }
        Some(Self(&bytes[..bytes.len() - input.len()]))
    }

    /// Returns whether the fixed part has the action, which is then a new order, cancel or replace.
    #[inline(always)]
    pub fn has_ordinary_action(self) -> bool {
        self.0[0] & KIND_MASK != OTHER_KIND
    }

    /// Appends the record to a log entry, with the two fields that only the leader knows.
    #[inline(always)]
    pub fn append_to(self, entry: &mut Vec<u8>, instrument: u16, gateway_epoch: u32) {
        let start = entry.len();
        entry.extend_from_slice(self.0);
        set_leader_fields(&mut entry[start..], instrument, gateway_epoch);
    }

    /// Decodes an [ordinary action](Self::has_ordinary_action).
    #[inline]
    pub fn decode_action(mut self) -> Action {
        let fields = RequestCommand::take_fixed_fields(&mut self.0);
        fields.expect("take_from has checked the record").0.action
    }

    /// Decodes every field.
    pub fn decode(mut self) -> RequestCommand {
        RequestCommand::take_record(&mut self.0).expect("take_from has checked the record")
    }
}

/// The kind, the terms, the side, the order ids, and the price and quantity.
type ActionFields = (u8, u8, Side, [OrderId; 2], [u32; 2]);

/// Returns `None` if the fixed part cannot hold `action`.
#[inline(always)]
fn split_action(action: &Action) -> Option<ActionFields> {
    let convert_amounts = |price: Price, quantity: Quantity| {
        Some([price.0.try_into().ok()?, quantity.0.try_into().ok()?])
    };
    Some(match *action {
        Action::New { order_id, side, price, quantity, time_in_force, options }
            if options.display_quantity == 0
                && options.terms.is_none()
                && (time_in_force as usize) < TIMES_IN_FORCE.len() =>
        {
            let prevention = options.self_trade_prevention.map_or(15, |value| value as u8);
            let terms = time_in_force as u8
                | (u8::from(price.is_none()) * MARKET_TERM)
                | (u8::from(options.is_post_only) * POST_ONLY_TERM)
                | prevention << 4;
            let amounts = convert_amounts(price.unwrap_or(Price(0)), quantity)?;
            (NEW_KIND, terms, side, [order_id, OrderId(0)], amounts)
        }
        Action::Cancel { order_id, side } => (CANCEL_KIND, 0, side, [order_id, OrderId(0)], [0; 2]),
        Action::Replace { order_id, new_order_id, side, price, quantity } => {
            (REPLACE_KIND, 0, side, [order_id, new_order_id], convert_amounts(price, quantity)?)
        }
        Action::New { .. } | Action::Protection(_) | Action::MassQuote { .. } => return None,
    })
}

/// Writes the fields after the header, with ids of `N` bytes.
#[inline(always)]
fn write_body<const N: usize>(body: &mut [u8], ids: [u64; 3], amounts: [u32; 2]) {
    body[..N].copy_from_slice(&ids[0].to_le_bytes()[..N]);
    body[N..][..N].copy_from_slice(&ids[1].to_le_bytes()[..N]);
    body[2 * N..][..4].copy_from_slice(&amounts[0].to_le_bytes());
    body[2 * N + 4..][..4].copy_from_slice(&amounts[1].to_le_bytes());
    body[2 * N + 8..][..N].copy_from_slice(&ids[2].to_le_bytes()[..N]);
}

#[inline(always)]
fn read_integer<const N: usize>(bytes: &[u8], offset: usize) -> Option<u64> {
    let mut word = [0; 8];
    *word.first_chunk_mut::<N>()? = *bytes.get(offset..)?.first_chunk()?;
    Some(u64::from_le_bytes(word))
}

/// Reads what [`write_body`] wrote. An action that is in the tail reads as a cancel.
#[inline(always)]
fn read_body<const N: usize>(body: &[u8], flags: u8, terms: u8) -> Option<(RequestId, Action)> {
    let order_id = OrderId(read_integer::<N>(body, N)?);
    let request_id = RequestId(read_integer::<N>(body, 0)?);
    let side = if flags & SELL_FLAG == 0 { Side::Buy } else { Side::Sell };
    if matches!(flags & KIND_MASK, CANCEL_KIND | OTHER_KIND) {
        return Some((request_id, Action::Cancel { order_id, side }));
    }
    let quantity = Quantity(read_integer::<4>(body, 2 * N + 4)?);
    let price = Price(read_integer::<4>(body, 2 * N)?);
    if flags & KIND_MASK == REPLACE_KIND {
        let new_order_id = OrderId(read_integer::<N>(body, 2 * N + 8)?);
        return Some((
            request_id,
            Action::Replace { order_id, new_order_id, side, price, quantity },
        ));
    }
    let price = (terms & MARKET_TERM == 0).then_some(price);
    let time_in_force = TIMES_IN_FORCE[usize::from(terms & 3)];
    let options = OrderOptions {
        display_quantity: 0,
        is_post_only: terms & POST_ONLY_TERM != 0,
        self_trade_prevention: PREVENTIONS.get(usize::from(terms >> 4)).copied(),
        terms: lotus_types::OrderTerms::NONE,
    };
    Some((request_id, Action::New { order_id, side, price, quantity, time_in_force, options }))
}

/// The fields of a [`RequestCommand`] that a gateway knows.
#[derive(Clone, Copy)]
#[expect(missing_docs, reason = "`RequestCommand` describes them")]
pub struct RecordFields<'a> {
    pub session: SessionId,
    pub login_token: u64,
    pub request_id: RequestId,
    pub action: &'a Action,
    pub previous_order_ids: &'a [OrderId],
    pub chain_state: Option<&'a ChainState>,
    pub label: Option<&'a EncodedRequestLabel>,
}

impl<'a> From<&'a RequestCommand> for RecordFields<'a> {
    fn from(command: &'a RequestCommand) -> Self {
        let RequestCommand { session, login_token, request_id, ref action, .. } = *command;
        let (previous_order_ids, label) = (&*command.previous_order_ids, command.label.as_deref());
        let chain_state = command.chain_state.as_deref();
        Self { session, login_token, request_id, action, previous_order_ids, chain_state, label }
    }
}

impl RecordFields<'_> {
    /// Appends the record, with 0 in the fields that the leader sets.
    #[inline(always)]
    pub fn append_to(self, output: &mut Vec<u8>) {
        let (kind, terms, side, [order_id, new_order_id], amounts) = split_action(self.action)
            .unwrap_or((OTHER_KIND, 0, Side::Buy, [OrderId(0); 2], [0; 2]));
        let ids = [self.request_id.0, order_id.0, new_order_id.0];
        let has_wide_ids = ids[0] | ids[1] | ids[2] > u32::MAX.into();
        let has_tail = kind == OTHER_KIND
            || !self.previous_order_ids.is_empty()
            || self.chain_state.is_some()
            || self.label.is_some();
        let flags = RECORD_BIT
            | kind
            | (u8::from(side == Side::Sell) * SELL_FLAG)
            | (u8::from(has_wide_ids) * WIDE_IDS_FLAG)
            | (u8::from(has_tail) * TAIL_FLAG);
        let start = output.len();
        output.extend_from_slice(&[0; MAX_FIXED_LENGTH]);
        let (header, body) = output[start..][..MAX_FIXED_LENGTH].split_at_mut(HEADER_LENGTH);
        header[..2].copy_from_slice(&[flags, terms]);
        header[8..12].copy_from_slice(&self.session.0.to_le_bytes());
        header[12..].copy_from_slice(&self.login_token.to_le_bytes());
        match has_wide_ids {
            true => write_body::<8>(body, ids, amounts),
            false => write_body::<4>(body, ids, amounts),
        }
        output.truncate(start + get_fixed_length(flags));
        if has_tail {
            let action = (kind == OTHER_KIND).then_some(self.action);
            let start = output.len();
            output.extend_from_slice(&[0; 4]);
            append_encoded(output, &(action, self.previous_order_ids, self.label.is_some()));
            self.label.inspect(|label| output.extend_from_slice(label.as_bytes()));
            self.chain_state.inspect(|state| append_encoded(output, state));
            let (length, tail) = output[start..].split_at_mut(4);
            length.copy_from_slice(&(tail.len() as u32).to_le_bytes());
        }
    }
}

impl RequestCommand {
    /// Returns whether only rules version 5 and later can log it.
    #[inline]
    pub fn needs_wide_index(&self) -> bool {
        self.chain_state.is_some() && self.instrument > u16::MAX.into()
    }

    #[cold]
    fn take_wide_record(input: &mut &[u8]) -> Option<Self> {
        let instrument = read_integer::<4>(input.split_off(..5)?, 1)? as u32;
        Some(Self { instrument, ..Self::take_record(input)? })
    }

    #[inline(always)]
    fn take_record(input: &mut &[u8]) -> Option<Self> {
        let (mut command, tail) = Self::take_fixed_fields(input)?;
        if let Some(tail) = tail {
            tail.complete_command(&mut command, &mut None)?;
        }
        Some(command)
    }

    /// Advances `input` over the record at its start, and decodes all but the tail.
    #[inline(always)]
    pub(crate) fn take_fixed_fields<'a>(
        input: &mut &'a [u8],
    ) -> Option<(Self, Option<EncodedTail<'a>>)> {
        let (fixed_part, tail) = take_parts(input)?;
        let (header, body) = fixed_part.split_first_chunk::<HEADER_LENGTH>()?;
        let [flags, terms, ..] = *header;
        let (request_id, action) = match flags & WIDE_IDS_FLAG {
            0 => read_body::<4>(body, flags, terms)?,
            _ => read_body::<8>(body, flags, terms)?,
        };
        let command = Self {
            instrument: read_integer::<2>(header, 2)? as u32,
            gateway_epoch: read_integer::<4>(header, 4)? as u32,
            session: SessionId(read_integer::<4>(header, 8)? as u32),
            login_token: read_integer::<8>(header, 12)?,
            request_id,
            action,
            previous_order_ids: Box::default(),
            chain_state: None,
            label: None,
        };
        Some((command, tail))
    }
}

impl Item for EntryHeader {
    #[inline(always)]
    fn append_packed(&self, output: &mut Vec<u8>) -> bool {
        let Self::Commands { timestamp } = self else { return false };
        let mut bytes = [PACKED_TAG; 9];
        bytes[1..].copy_from_slice(&timestamp.0.to_le_bytes());
        output.extend_from_slice(&bytes);
        true
    }

    #[inline(always)]
    fn take_packed(input: &mut &[u8]) -> Option<Self> {
        Some(Self::Commands { timestamp: Timestamp(read_integer::<8>(input.split_off(..9)?, 1)?) })
    }
}

impl Item for Command {
    #[inline]
    fn append_packed(&self, output: &mut Vec<u8>) -> bool {
        let Self::Request(request) = self else { return false };
        let instrument = match u16::try_from(request.instrument) {
            Ok(instrument) => instrument,
            Err(_) if request.needs_wide_index() => {
                output.push(WIDE_INDEX_TAG);
                output.extend_from_slice(&request.instrument.to_le_bytes());
                0
            }
            Err(_) => return false,
        };
        let start = output.len();
        RecordFields::from(request).append_to(output);
        set_leader_fields(&mut output[start..], instrument, request.gateway_epoch);
        true
    }

    #[inline(always)]
    fn take_packed(input: &mut &[u8]) -> Option<Self> {
        match input.first() {
            Some(&PACKED_TAG) => crate::format1::take_request(input).map(Self::Request),
            Some(&WIDE_INDEX_TAG) => RequestCommand::take_wide_record(input).map(Self::Request),
            _ => RequestCommand::take_record(input).map(Self::Request),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_the_chain_state_of_a_cancel_at_every_instrument_index() {
        for instrument in [0, 65_535, 65_536, 1_999_999] {
            let state = ChainState { report_number: 7, links: Vec::new(), is_incomplete: true };
            let cancel = RequestCommand {
                session: SessionId(1),
                login_token: 2,
                gateway_epoch: 3,
                request_id: RequestId(4),
                instrument,
                action: Action::Cancel { order_id: OrderId(5), side: Side::Sell },
                previous_order_ids: [OrderId(6)].into(),
                chain_state: Some(state.into()),
                label: None,
            };
            let (expected, mut bytes) = (Command::Request(cancel), Vec::new());

            expected.append_to(&mut bytes);

            let actual = Command::take_from(&mut &bytes[..]).unwrap();
            assert_eq!(format!("{actual:?}"), format!("{expected:?}"));
        }
    }
}
