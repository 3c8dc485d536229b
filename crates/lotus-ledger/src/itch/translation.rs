//! The ITCH form of feed events and of an instrument's state.

use super::identifiers::Identifiers;
use lotus_itch::{Body, Message};
use lotus_types::{
    Auction, FeedEvent, Instrument, PartitionId, Price, Quantity, Sequence, Side, Symbol,
    Timestamp, TradingPhase,
};
use std::num::NonZeroU16;

const NANOSECONDS_PER_DAY: u64 = 86_400_000_000_000;

/// Interleaves the numbers of all partitions, so that one book builder can read every channel.
#[derive(Clone, Copy, Debug)]
pub struct ItchChannel {
    /// The partition that publishes the channel.
    pub partition: PartitionId,
    /// The cluster's partition count, which determines the channel's identifiers.
    pub partition_count: u16,
}

impl ItchChannel {
    /// Converts a number that counts from 1 in the partition to one that does so in the venue.
    fn interleave_number(self, number: u64) -> u64 {
        (number - 1) * u64::from(self.partition_count) + u64::from(self.partition.0) + 1
    }

    /// Gives each `number` another code. The first `65535 / partition_count` get the channel's own
    /// share of the codes, and later ones the shares of the following channels.
    fn compute_locate(self, number: NonZeroU16) -> u16 {
        let Self { partition: PartitionId(partition), partition_count } = self;
        let (index, share_length) = (number.get() - 1, u16::MAX / partition_count);
        match index / share_length {
            round if round < partition_count => {
                index % share_length * partition_count + (partition + round) % partition_count + 1
            }
            _ => number.get(),
        }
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
    locate_number: NonZeroU16,
    timestamp: Timestamp,
}

impl<'a> Translator<'a> {
    pub fn new(
        channel: ItchChannel,
        identifiers: &'a Identifiers,
        (instrument_index, locate_number): (usize, NonZeroU16),
        timestamp: Timestamp,
    ) -> Self {
        Self { channel, identifiers, instrument_index, locate_number, timestamp }
    }

    pub fn translate_listing(self, instrument: Instrument) -> Message {
        let body = Body::Directory {
            symbol: instrument.symbol,
            lot_size: convert_shares(instrument.lot_size),
            round_lots_only: 'Y',
        };
        self.create_message(Sequence(0), body)
    }

    pub fn translate_event(self, symbol: Symbol, sequence: Sequence, event: FeedEvent) -> Message {
        let body = match event {
            FeedEvent::Added { side, price, quantity } => Body::Added {
                reference: self.convert_sequence(sequence),
                side,
                shares: convert_shares(quantity),
                symbol,
                price: convert_price(price),
            },
            FeedEvent::Executed { reference, quantity, .. } => Body::Executed {
                reference: self.convert_sequence(reference),
                shares: convert_shares(quantity),
                match_number: self.convert_sequence(sequence),
            },
            FeedEvent::Reduced { reference, canceled_quantity, .. } => Body::Reduced {
                reference: self.convert_sequence(reference),
                shares: convert_shares(canceled_quantity),
            },
            FeedEvent::Replaced { reference, price, quantity } => Body::Replaced {
                reference: self.convert_sequence(reference),
                new_reference: self.convert_sequence(sequence),
                shares: convert_shares(quantity),
                price: convert_price(price),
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
                let price = convert_price(price);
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
                    shares: convert_shares(quantity),
                    match_number: self.convert_sequence(trade_sequence),
                    printable: 'N',
                    price: convert_price(price),
                }
            }
            FeedEvent::Uncrossed { auction, price, quantity } => Body::CrossTrade {
                shares: quantity.0,
                symbol,
                price: convert_price(price),
                match_number: self.convert_sequence(sequence),
                cross_type: convert_auction(auction),
            },
            FeedEvent::TradeBroken { trade_sequence } => {
                Body::BrokenTrade { match_number: self.convert_sequence(trade_sequence) }
            }
            FeedEvent::Unchanged | FeedEvent::DayEnded { .. } => {
                unreachable!("{event:?} has no ITCH message")
            }
        };
        self.create_message(sequence, body)
    }

    fn create_message(self, sequence: Sequence, body: Body) -> Message {
        let locate = self.channel.compute_locate(self.locate_number);
        let tracking_number = sequence.0 as u16;
        Message { locate, tracking_number, timestamp: self.timestamp.0 % NANOSECONDS_PER_DAY, body }
    }

    fn convert_sequence(&self, sequence: Sequence) -> u64 {
        let identifier = self.identifiers.find_identifier(self.instrument_index, sequence);
        self.channel.interleave_number(identifier.expect("every live sequence has an identifier"))
    }
}

fn convert_price(price: Price) -> u32 {
    assert!(price <= Price::ITCH_MAX, "price {price} is in the extended range");
    price.0 as u32
}

fn convert_shares(quantity: Quantity) -> u32 {
    assert!(quantity <= Quantity::ITCH_MAX, "quantity {quantity} is in the extended range");
    quantity.0 as u32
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
    fn uses_every_locate_code_once_and_starts_with_the_interleaved_ones() {
        for (partition, partition_count) in [(0, 1), (5, 12), (1023, 1024), (7, 1000)] {
            let channel = ItchChannel { partition: PartitionId(partition), partition_count };
            let numbers = (1..=u16::MAX).filter_map(NonZeroU16::new);

            let mut locates = Vec::from_iter(numbers.map(|number| channel.compute_locate(number)));

            let interleaved =
                (1..=u16::MAX / partition_count).map(|it| channel.interleave_number(it.into()));
            assert!(interleaved.zip(&locates).all(|(expected, &actual)| expected == actual.into()));
            locates.sort();
            assert!(locates.into_iter().eq(1..=u16::MAX));
        }
    }
}
