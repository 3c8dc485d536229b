//! A fast encoding for the commands of ordinary requests. `journal/request-path.md` compares it with
//! `postcard`.
//!
//! A packed item starts with `PACKED_TAG`, then has one 4-bit length for each integer field, low
//! nibble first, and then the significant bytes of each field, little-endian. No branch depends on
//! a length.

use crate::encoding::{Item, PACKED_TAG};
use crate::{Command, RequestCommand};
use lotus_types::{
    Action, OrderId, OrderOptions, Price, Quantity, RequestId, SessionId, Side, TimeInForce,
};

/// The tag and this many lengths fill one `u64`.
const MAX_FIELD_COUNT: usize = 14;
const WINDOW_LENGTH: usize = 8 * (1 + MAX_FIELD_COUNT);
/// Exceeds the offset of every field. Reducing offsets modulo this removes their bounds checks.
const OFFSET_LIMIT: usize = WINDOW_LENGTH.next_power_of_two();

/// Appends the tag, the lengths and the significant bytes of `fields` to `output`.
#[inline(always)]
pub fn append_fields<const N: usize>(output: &mut Vec<u8>, fields: [u64; N]) {
    const { assert!(N <= MAX_FIELD_COUNT) };
    let start = output.len();
    output.extend_from_slice(&[0; WINDOW_LENGTH][..8 * (1 + N)]);
    let window = &mut output[start..][..8 * (1 + N)];
    let header_length = 1 + N.div_ceil(2);
    let (mut header, mut offset) = (u64::from(PACKED_TAG), header_length);
    for (index, field) in fields.iter().enumerate() {
        let length = (u64::BITS - field.leading_zeros()).div_ceil(8);
        header |= u64::from(length) << (8 + 4 * index);
        window[offset..][..8].copy_from_slice(&field.to_le_bytes());
        offset += length as usize;
    }
    window[..header_length].copy_from_slice(&header.to_le_bytes()[..header_length]);
    output.truncate(start + offset);
}

/// Decodes what [`append_fields`] wrote at the start of `input`, and advances `input`.
#[inline(always)]
pub fn take_fields<const N: usize>(input: &mut &[u8]) -> Option<[u64; N]> {
    /// Indexed by a field's length.
    const MASKS: [u64; 16] = {
        let (mut masks, mut length) = ([u64::MAX; 16], 0);
        while length < 8 {
            masks[length] = (1 << (8 * length)) - 1;
            length += 1;
        }
        masks
    };
    const NIBBLES: u64 = u64::MAX / 15;
    let mut padded;
    let window: &[u8; OFFSET_LIMIT + 8] = match input.first_chunk() {
        Some(window) => window,
        None => {
            padded = [0; _];
            padded[..input.len()].copy_from_slice(input);
            &padded
        }
    };
    let read_word =
        |offset: usize| Some(u64::from_le_bytes(*window[offset % OFFSET_LIMIT..].first_chunk()?));
    let (lengths, mut offset, mut fields) = (read_word(0)? >> 8, 1 + N.div_ceil(2), [0; N]);
    // A length exceeds 8 if it has the high bit and any other.
    if lengths & ((lengths & (7 * NIBBLES)) + 7 * NIBBLES) & ((8 * NIBBLES) >> (64 - 4 * N)) != 0 {
        return None;
    }
    for (index, field) in fields.iter_mut().enumerate() {
        let length = (lengths >> (4 * index)) as usize & 15;
        *field = read_word(offset)? & MASKS[length];
        offset += length;
    }
    *input = input.get(offset..)?;
    Some(fields)
}

/// An action's code is twice its kind, plus one for a sell. The kinds of a new limit order are the
/// indexes in this array. They are part of the journal format.
const NEW_KINDS: [TimeInForce; 4] = [
    TimeInForce::Day,
    TimeInForce::ImmediateOrCancel,
    TimeInForce::FillOrKill,
    TimeInForce::GoodTillCancel,
];
const CANCEL_KIND: u64 = 4;
const REPLACE_KIND: u64 = 5;

/// Returns the code, order id, new order id, price and quantity, if those describe `action`.
#[inline(always)]
fn pack_action(action: &Action) -> Option<[u64; 5]> {
    let create_code = |kind: u64, side| kind * 2 + u64::from(side == Side::Sell);
    Some(match *action {
        Action::New {
            order_id,
            side,
            price: Some(price),
            quantity,
            time_in_force,
            options: OrderOptions::NONE,
        } => {
            let kind = NEW_KINDS.iter().position(|&other| other == time_in_force)?;
            [create_code(kind as u64, side), order_id.0, 0, price.0, quantity.0]
        }
        Action::Cancel { order_id, side } => [create_code(CANCEL_KIND, side), order_id.0, 0, 0, 0],
        Action::Replace { order_id, new_order_id, side, price, quantity } => {
            [create_code(REPLACE_KIND, side), order_id.0, new_order_id.0, price.0, quantity.0]
        }
        Action::New { .. } | Action::Protection(_) => return None,
    })
}

#[inline(always)]
fn unpack_action([code, order_id, new_order_id, price, quantity]: [u64; 5]) -> Option<Action> {
    let (order_id, new_order_id) = (OrderId(order_id), OrderId(new_order_id));
    let (price, quantity) = (Price(price), Quantity(quantity));
    let side = if code % 2 == 0 { Side::Buy } else { Side::Sell };
    Some(match code / 2 {
        CANCEL_KIND => Action::Cancel { order_id, side },
        REPLACE_KIND => Action::Replace { order_id, new_order_id, side, price, quantity },
        kind => {
            let (time_in_force, options) = (*NEW_KINDS.get(kind as usize)?, OrderOptions::NONE);
            Action::New { order_id, side, price: Some(price), quantity, time_in_force, options }
        }
    })
}

impl Item for Command {
    #[inline(always)]
    fn append_packed(&self, output: &mut Vec<u8>) -> bool {
        let Self::Request(request @ RequestCommand { label: None, .. }) = self else {
            return false;
        };
        let action = pack_action(&request.action).filter(|_| request.previous_order_ids.is_empty());
        let Some([code, order_id, new_order_id, price, quantity]) = action else { return false };
        let fields = [
            request.session.0.into(),
            request.login_token,
            request.gateway_epoch.into(),
            request.request_id.0,
            request.instrument.into(),
            code,
            order_id,
            new_order_id,
            price,
            quantity,
        ];
        append_fields(output, fields);
        true
    }

    #[inline(always)]
    fn take_packed(input: &mut &[u8]) -> Option<Self> {
        let [session, login_token, gateway_epoch, request_id, instrument, action @ ..] =
            take_fields::<10>(input)?;
        Some(Self::Request(RequestCommand {
            session: SessionId(session.try_into().ok()?),
            login_token,
            gateway_epoch: gateway_epoch.try_into().ok()?,
            request_id: RequestId(request_id),
            instrument: instrument.try_into().ok()?,
            action: unpack_action(action)?,
            previous_order_ids: Box::default(),
            label: None,
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restores_fields_of_every_length_and_refuses_truncated_input() {
        for bit_count in 0..=64 {
            let expected = [u64::MAX.unbounded_shr(bit_count), 0, u64::MAX];
            let mut bytes = Vec::new();
            append_fields(&mut bytes, expected);
            assert_eq!(take_fields::<3>(&mut &bytes[..bytes.len() - 1]), None);
            for suffix_length in [0, 2 * WINDOW_LENGTH] {
                let bytes = [bytes.clone(), vec![0xaa; suffix_length]].concat();
                let mut input = bytes.as_slice();
                assert_eq!((take_fields(&mut input), input.len()), (Some(expected), suffix_length));
            }
        }
    }

    #[test]
    fn refuses_a_field_of_more_than_eight_bytes() {
        for lengths in 0..=u8::MAX {
            let bytes = [&[PACKED_TAG, lengths][..], &[0xff; 30]].concat();
            let is_valid = (lengths >> 4).max(lengths & 15) <= 8;
            assert_eq!(take_fields::<2>(&mut &bytes[..]).is_some(), is_valid, "{lengths:#x}");
        }
    }

    #[test]
    fn restores_every_action_that_it_packs() {
        for code in 0..2 * (REPLACE_KIND + 1) {
            let action = unpack_action([code, 1, 2, 3, 4]).unwrap();
            let fields = pack_action(&action).unwrap();
            assert_eq!((fields[0], unpack_action(fields)), (code, Some(action)));
        }
        assert_eq!(unpack_action([2 * (REPLACE_KIND + 1), 1, 2, 3, 4]), None);
    }
}
