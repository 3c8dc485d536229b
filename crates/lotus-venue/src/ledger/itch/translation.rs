//! The ITCH form of feed events and of an instrument's state.

use super::identifiers::Identifiers;
use lotus_itch::{Body, Message};
use lotus_types::{
    Auction, FeedEvent, Instrument, PartitionId, Price, Quantity, Sequence, Side, Symbol,
    Timestamp, TradingPhase,
};

const NANOSECONDS_PER_DAY: u64 = 86_400_000_000_000;

/// Interleaves the numbers of all partitions, so that one book builder can read every channel.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ItchChannel {
    pub partition: PartitionId,
    pub partition_count: u16,
}

impl ItchChannel {
    /// Converts a number that counts from 1 in the partition to one that does so in the venue.
    fn interleave_number(self, number: u64) -> u64 {
        (number - 1) * u64::from(self.partition_count) + u64::from(self.partition.0) + 1
    }
}

/// Returns whether [`Translator::translate_event`] has a message for `event`.
#[inline(always)]
pub(super) fn has_message(event: &FeedEvent) -> bool {
    !matches!(
        event,
        FeedEvent::Unchanged
            | FeedEvent::DayEnded { .. }
            | FeedEvent::Reduced { canceled_quantity: Quantity(0), .. }
    )
}

pub(super) fn create_system_event(timestamp: Timestamp, code: char) -> Message {
    let timestamp = timestamp.0 % NANOSECONDS_PER_DAY;
    Message { locate: 0, tracking_number: 0, timestamp, body: Body::SystemEvent { code } }
}

/// Creates one message about one instrument.
pub(super) struct Translator<'a> {
    channel: ItchChannel,
    identifiers: &'a Identifiers,
    instrument_index: usize,
    timestamp: Timestamp,
    is_saturated: bool,
}

impl<'a> Translator<'a> {
    pub fn new(
        channel: ItchChannel,
        identifiers: &'a Identifiers,
        instrument_index: usize,
        timestamp: Timestamp,
    ) -> Self {
        Self { channel, identifiers, instrument_index, timestamp, is_saturated: false }
    }

    pub fn translate_listing(mut self, instrument: Instrument) -> Message {
        let body = Body::Directory {
            symbol: instrument.symbol,
            lot_size: self.convert_shares(instrument.lot_size),
            round_lots_only: 'Y',
        };
        self.create_message(Sequence(0), body)
    }

    pub fn translate_event(
        mut self,
        symbol: Symbol,
        sequence: Sequence,
        event: FeedEvent,
    ) -> Message {
        let body = match event {
            FeedEvent::Added { side, price, quantity } => Body::Added {
                reference: self.convert_sequence(sequence),
                side,
                shares: self.convert_shares(quantity),
                symbol,
                price: self.convert_price(price),
            },
            FeedEvent::Executed { reference, quantity, .. } => Body::Executed {
                reference: self.convert_sequence(reference),
                shares: self.convert_shares(quantity),
                match_number: self.convert_sequence(sequence),
            },
            FeedEvent::Reduced { reference, canceled_quantity, .. } => Body::Reduced {
                reference: self.convert_sequence(reference),
                shares: self.convert_shares(canceled_quantity),
            },
            FeedEvent::Replaced { reference, price, quantity } => Body::Replaced {
                reference: self.convert_sequence(reference),
                new_reference: self.convert_sequence(sequence),
                shares: self.convert_shares(quantity),
                price: self.convert_price(price),
            },
            FeedEvent::Deleted { reference } => {
                Body::Deleted { reference: self.convert_sequence(reference) }
            }
            FeedEvent::PhaseChanged { phase } => {
                let (state, reason) = convert_phase(phase);
                Body::TradingAction { symbol, state, reason: *reason }
            }
            FeedEvent::Imbalance {
                auction,
                price,
                paired_quantity,
                imbalance_quantity,
                imbalance_side,
            } => {
                let price = self.convert_price(price);
                Body::Imbalance {
                    paired_shares: paired_quantity.0,
                    imbalance_shares: imbalance_quantity.0,
                    direction: match imbalance_side {
                        _ if price == 0 => 'O',
                        None => 'N',
                        Some(Side::Buy) => 'B',
                        Some(Side::Sell) => 'S',
                    },
                    symbol,
                    far_price: price,
                    near_price: price,
                    reference_price: price,
                    cross_type: convert_auction(auction),
                    variation: if price == 0 { ' ' } else { 'L' },
                }
            }
            FeedEvent::AuctionExecuted { reference, side, price, quantity } => {
                let trade_sequence = Sequence(sequence.0 - u64::from(side == Side::Sell));
                Body::ExecutedWithPrice {
                    reference: self.convert_sequence(reference),
                    shares: self.convert_shares(quantity),
                    match_number: self.convert_sequence(trade_sequence),
                    printable: 'N',
                    price: self.convert_price(price),
                }
            }
            FeedEvent::Uncrossed { auction, price, quantity } => Body::CrossTrade {
                shares: quantity.0,
                symbol,
                price: self.convert_price(price),
                match_number: self.convert_sequence(sequence),
                cross_type: convert_auction(auction),
            },
            FeedEvent::Unchanged | FeedEvent::DayEnded { .. } => {
                unreachable!("{event:?} has no ITCH message")
            }
        };
        self.create_message(sequence, body)
    }

    fn create_message(mut self, sequence: Sequence, body: Body) -> Message {
        let locate = self.channel.interleave_number(self.instrument_index as u64 + 1);
        let locate = self.saturate_value(locate, u16::MAX.into()) as u16;
        let flag = if self.is_saturated { Message::SATURATED_FLAG } else { 0 };
        let tracking_number = sequence.0 as u16 & Message::SEQUENCE_MASK | flag;
        Message { locate, tracking_number, timestamp: self.timestamp.0 % NANOSECONDS_PER_DAY, body }
    }

    fn convert_sequence(&self, sequence: Sequence) -> u64 {
        let identifier = self.identifiers.find_identifier(self.instrument_index, sequence);
        self.channel.interleave_number(identifier.expect("every live sequence has an identifier"))
    }

    fn convert_price(&mut self, price: Price) -> u32 {
        self.saturate_value(price.0, Message::MAX_PRICE)
    }

    fn convert_shares(&mut self, quantity: Quantity) -> u32 {
        self.saturate_value(quantity.0, u32::MAX)
    }

    fn saturate_value(&mut self, value: u64, maximum: u32) -> u32 {
        self.is_saturated |= value > maximum.into();
        value.min(maximum.into()) as u32
    }
}

fn convert_phase(phase: TradingPhase) -> (char, &'static [u8; 4]) {
    use TradingPhase::*;
    match phase {
        Continuous => ('T', b"    "),
        Closed | Halted => ('H', b"    "),
        PreOpen | OpeningAuction | ClosingAuction | ReopeningAuction => ('Q', b"    "),
        VolatilityAuction => ('P', b"LUDP"),
    }
}

fn convert_auction(auction: Auction) -> char {
    match auction {
        Auction::Opening => 'O',
        Auction::Closing => 'C',
        Auction::Reopening => 'H',
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn saturates_and_flags_values_that_exceed_their_fields() {
        let mut identifiers = Identifiers::default();
        identifiers.add_instrument(Sequence(0), Vec::new());
        let channel = ItchChannel { partition: PartitionId(2), partition_count: 3 };
        let (symbol, side) = (Symbol(*b"ABCDEFGH"), Side::Buy);
        for (price, quantity, expected_tracking_number) in [
            (2_000_000_000, 0xffff_ffff, 5),
            (2_000_000_001, 0xffff_ffff, 0x8005),
            (2_000_000_000, 1 << 32, 0x8005),
        ] {
            let event =
                FeedEvent::Added { side, price: Price(price), quantity: Quantity(quantity) };
            let translator = Translator::new(channel, &identifiers, 0, Timestamp(0));

            let message = translator.translate_event(symbol, Sequence(5), event);

            let (shares, price) = (u32::MAX, Message::MAX_PRICE);
            assert_eq!(message.body, Body::Added { reference: 18, side, shares, symbol, price });
            assert_eq!((message.locate, message.tracking_number), (3, expected_tracking_number));
        }
    }
}
