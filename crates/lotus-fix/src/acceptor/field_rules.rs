//! The fields that change the meaning of a request in a way that the venue does not implement.
//!
//! The table covers every field that FIX 4.4 defines for D, F, G, H, q and AF, and common later ones.
//! A field that is absent from it is obeyed, or only describes the request or its booking.

use super::VENUE_COMP_ID;
use crate::{Message, ParseValue, message_type, tag};
use lotus_types::{Price, RequestKind};

/// Returns the first field of `message` that the venue must neither obey nor ignore.
pub(super) fn find_unsupported_tag(message: &Message, kind: RequestKind) -> Option<u32> {
    let is_supported = |tag, value| {
        is_instrument_supported(message, tag, value)
            && match kind {
                // Only a new order sets these terms.
                RequestKind::New(_)
                    if matches!(
                        tag,
                        tag::STOP_PX
                            | tag::MIN_QTY
                            | tag::SELF_MATCH_PREVENTION_ID
                            | tag::SELF_MATCH_PREVENTION_INSTRUCTION
                    ) =>
                {
                    true
                }
                RequestKind::New(_) | RequestKind::Replace(_) => is_term_supported(tag, value),
                RequestKind::Cancel | RequestKind::Status => true,
                _ => is_filter_supported(tag, value, kind),
            }
    };
    let names_one_order = matches!(
        kind,
        RequestKind::New(_) | RequestKind::Replace(_) | RequestKind::Cancel | RequestKind::Status
    );
    let mut fields = message.iterate_selected_fields(|tag| !(names_one_order && is_basic(tag)));
    fields.find(|&(tag, value)| !is_supported(tag, value)).map(|field| field.0)
}

/// Returns whether `tag` is in the standard header or in a plain order, so that it needs no table.
#[inline(always)]
fn is_basic(tag: u32) -> bool {
    matches!(
        tag,
        1 | 8 | 9 | 11 | 21 | 34 | 35 | 37 | 38 | 40 | 41 | 44 | 49 | 52 | 54..=56 | 59 | 60
    )
}

/// Returns the first field of an i, Z or a that the venue must neither obey nor ignore.
pub(super) fn find_unsupported_quote_tag(message: &Message) -> Option<u32> {
    let is_mass_quote = message.get_type() == message_type::MASS_QUOTE;
    let (mut symbol, mut security_id) = (None, None);
    let mut is_supported = |tag, value| match tag {
        // Each entry has its own Symbol and SecurityID, which precede its SecurityIDSource.
        tag::SYMBOL | 48 if is_mass_quote => {
            *(if tag == 48 { &mut security_id } else { &mut symbol }) = Some(value);
            true
        }
        22 if is_mass_quote => security_id.take() == symbol || value != b"8",
        // The underlying instrument only describes a quote set.
        305..=318 | 462 | 463 | 542 | 763 if is_mass_quote => true,
        // SettlType, SettlDate and the second leg of a swap.
        63 | 64 | 192 | 193 => is_term_supported(tag, value),
        _ => is_instrument_supported(message, tag, value) && is_session_supported(tag, value),
    };
    message.iterate_fields().find(|&(tag, value)| !is_supported(tag, value)).map(|field| field.0)
}

fn is_number(value: &[u8], expected: u64) -> bool {
    Price::parse_value(value) == Ok(Price(expected * Price::SCALE))
}

/// Covers the fields that select the instrument, the venue or the order, in any request.
fn is_instrument_supported(message: &Message, tag: u32, value: &[u8]) -> bool {
    match tag {
        // SecurityID, if SecurityIDSource says that it is the venue's symbol.
        48 => {
            message.get_field(22) != Ok("8")
                || message.get_field(tag::SYMBOL).map(str::as_bytes) == Ok(value)
        }
        // ExDestination, DeliverToCompID.
        100 | 128 => value == VENUE_COMP_ID.as_bytes(),
        // SecurityType, Product and CFICode of a share, a fund or a currency pair.
        167 => matches!(value, b"CS" | b"ETF" | b"MF" | b"FOR" | b"FXSPOT" | b"NONE"),
        460 => matches!(value, b"4" | b"5"),
        461 => matches!(value.get(..2), Some(b"ES" | b"EU" | b"EX" | b"CE" | b"IF")),
        // Factor, ContractMultiplier.
        228 | 231 => is_number(value, 1),
        // StrikePrice, CouponRate, NoLegs, NoUnderlyings, NoEvents.
        202 | 223 | 555 | 711 | 864 => is_number(value, 0),
        // SymbolSfx, SecuritySubType.
        65 | 762 => false,
        // The terms of a future or an option.
        200 | 201 | 205 | 206 | 541 | 667 | 947 | 1079 | 1194 => false,
        // The terms of a bond or a repurchase agreement.
        224 | 226 | 227 | 239 | 240 | 691 | 788 | 873..=876 | 898 | 913..=919 => false,
        // An underlying instrument, or a leg.
        305..=318 | 462 | 463 | 542 | 600 | 763 => false,
        // OrigOrdModTime makes the request depend on the order's last change.
        586 => false,
        _ => true,
    }
}

fn is_session_supported(tag: u32, value: &[u8]) -> bool {
    match tag {
        // TradingSessionID, where 1 is the whole day, and TradingSessionSubID.
        336 => value == b"1",
        625 => false,
        _ => true,
    }
}

/// Covers the terms of a new order or a replace.
fn is_term_supported(tag: u32, value: &[u8]) -> bool {
    match tag {
        // Post-only, and: not held, held, do not increase, do not reduce, strict limit.
        tag::EXEC_INST => (value.split(|&byte| byte == b' '))
            .all(|code| matches!(code, b"6" | b"1" | b"5" | b"E" | b"F" | b"b")),
        // MinQty, MatchIncrement.
        110 | 1089 => is_number(value, 0) || is_number(value, 1),
        // SettlType, StopPx, CashOrderQty, PegOffsetValue, NoStipulations, DiscretionOffsetValue.
        63 | 99 | 152 | 211 | 232 | 389 => is_number(value, 0),
        // OrderPercent, BookingType, QtyType, NoStrategyParameters, MaxPriceLevels,
        // PriceProtectionScope, AuctionType.
        516 | 775 | 854 | 957 | 1090 | 1092 | 1803 => is_number(value, 0),
        // LocateReqd, ForexReq.
        114 | 121 => value == b"N",
        // PriceType, where 2 is per unit.
        423 => value == b"2",
        // DisplayWhen and DisplayMethod, where these refill an exhausted display to its first size.
        1083 => value == b"2",
        1084 => value == b"1",
        // Other display instructions, and LotType.
        210 | 1082 | 1085..=1088 | 1093 => false,
        // ExpireTime, EffectiveTime, ExposureDuration.
        126 | 168 | 1629 => false,
        // SettlDate, the second leg of a swap, and stipulations.
        64 | 192 | 193 | 640 | 233 | 234 => false,
        // A price as a spread or a yield.
        218 | 220..=222 | 235 | 236 | 662 | 663 | 696..=699 | 701 | 761 => false,
        // Peg and discretion instructions.
        388 | 835..=838 | 840..=844 | 846 | 1094 | 1096..=1099 => false,
        // Strategies, triggers and ContingencyType.
        847..=849 | 958..=960 | 1100..=1114 | 1385 => false,
        // IOIID, QuoteID and RefOrderID select the counterparty.
        23 | 117 | 1080 => false,
        // Self-match prevention, under its standard and its common user-defined tags.
        2362 | 2964 | 7928 | 8000 => false,
        // These belong in the Logon.
        tag::CANCEL_ON_DISCONNECT | tag::DISCONNECT_GRACE_PERIOD => false,
        _ => is_session_supported(tag, value),
    }
}

/// Covers the fields that would restrict a mass cancel or a mass status.
fn is_filter_supported(tag: u32, value: &[u8], kind: RequestKind) -> bool {
    match tag {
        tag::SYMBOL => !kind.covers_all_partitions() || matches!(value, b"[N/A]" | b"*"),
        // SecurityID.
        48 => !kind.covers_all_partitions(),
        tag::ACCOUNT | tag::ORDER_ID | tag::ORIG_CL_ORD_ID => false,
        tag::ORD_TYPE | tag::PRICE | tag::TIME_IN_FORCE => false,
        // ListID, ClOrdLinkID, SecurityGroup, MarketSegmentID, MarketID, and target parties.
        66 | 583 | 1151 | 1300 | 1301 | 1462..=1464 => false,
        _ => is_session_supported(tag, value),
    }
}
