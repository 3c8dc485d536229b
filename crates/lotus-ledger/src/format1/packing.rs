//! Decodes the packed requests of a format 1 log.
//!
//! Each starts with `PACKED_TAG`, then has one 4-bit length for each integer field, low nibble
//! first, and then the significant bytes of each field, little-endian.

use crate::RequestCommand;
use crate::packing::TIMES_IN_FORCE;
use lotus_types::{Action, OrderId, OrderOptions, Price, Quantity, RequestId, SessionId, Side};

/// An action's code is twice its kind, plus one for a sell. The lower kinds are new limit orders,
/// and index `TIMES_IN_FORCE`.
const CANCEL_KIND: u64 = 4;
const REPLACE_KIND: u64 = 5;

fn take_fields(input: &mut &[u8]) -> Option<[u64; 10]> {
    let (header, mut fields) = (input.split_off(..6)?, [0; 10]);
    for (index, field) in fields.iter_mut().enumerate() {
        let length = usize::from(header[1 + index / 2] >> (4 * (index % 2)) & 15);
        let bytes = input.split_off(..length).filter(|_| length <= 8)?;
        *field = bytes.iter().rfold(0, |value, &byte| value << 8 | u64::from(byte));
    }
    Some(fields)
}

/// Decodes the request at the start of `input`, and advances `input`.
#[inline(never)]
pub(crate) fn take_request(input: &mut &[u8]) -> Option<RequestCommand> {
    let [session, login_token, gateway_epoch, request_id, instrument, action @ ..] =
        take_fields(input)?;
    let [code, order_id, new_order_id, price, quantity] = action;
    let (order_id, new_order_id) = (OrderId(order_id), OrderId(new_order_id));
    let (price, quantity) = (Price(price), Quantity(quantity));
    let side = if code % 2 == 0 { Side::Buy } else { Side::Sell };
    let action = match code / 2 {
        CANCEL_KIND => Action::Cancel { order_id, side },
        REPLACE_KIND => Action::Replace { order_id, new_order_id, side, price, quantity },
        kind => {
            let (time_in_force, options) =
                (*TIMES_IN_FORCE.get(kind as usize)?, OrderOptions::NONE);
            Action::New { order_id, side, price: Some(price), quantity, time_in_force, options }
        }
    };
    Some(RequestCommand {
        session: SessionId(session.try_into().ok()?),
        login_token,
        gateway_epoch: gateway_epoch.try_into().ok()?,
        request_id: RequestId(request_id),
        instrument: instrument.try_into().ok()?,
        action,
        previous_order_ids: Box::default(),
        chain_state: None,
        label: None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::PACKED_TAG;

    #[test]
    fn decodes_a_replace_and_refuses_truncated_input() {
        let bytes = [PACKED_TAG, 0x12, 0x10, 0x11, 0x18, 0x11, 1, 1, 2, 3, 4, 11];
        let bytes = [&bytes[..], &[0xff; 8], &[5, 6, 7]].concat();

        let request = take_request(&mut &bytes[..]).unwrap();

        let RequestCommand { session, login_token, gateway_epoch, instrument, .. } = request;
        assert_eq!((session.0, login_token, gateway_epoch, instrument), (257, 2, 0, 4));
        let expected = Action::Replace {
            order_id: OrderId(u64::MAX),
            new_order_id: OrderId(5),
            side: Side::Sell,
            price: Price(6),
            quantity: Quantity(7),
        };
        assert_eq!((request.request_id, request.action), (RequestId(3), expected));
        assert!((0..bytes.len()).all(|length| take_request(&mut &bytes[..length]).is_none()));
    }

    #[test]
    fn refuses_a_field_of_more_than_eight_bytes() {
        for lengths in 0..=u8::MAX {
            let bytes = [&[PACKED_TAG, lengths, 0, 0, 0, 0][..], &[0xff; 30]].concat();
            let is_valid = (lengths >> 4).max(lengths & 15) <= 8;
            assert_eq!(take_fields(&mut &bytes[..]).is_some(), is_valid, "{lengths:#x}");
        }
    }
}
