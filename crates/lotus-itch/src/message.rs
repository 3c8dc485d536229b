//! The ITCH 5.0 messages that the venue sends, and the GLIMPSE end-of-snapshot message.

use crate::DecodeError;
use crate::field::{DecimalSequence, Field, check_end};
use lotus_types::{Side, Symbol};
use serde::{Serialize, Serializer};

/// One ITCH message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Message {
    /// The instrument's number in the directory, or 0 for none.
    pub locate: u16,
    /// The low bits of the event's instrument sequence number, or 0 without an event.
    pub tracking_number: u16,
    /// Nanoseconds since midnight. The wire holds 48 bits.
    pub timestamp: u64,
    /// The type and its fields.
    #[serde(flatten)]
    pub body: Body,
}

impl Message {
    /// Appends the message without a length prefix.
    pub fn encode(&self, output: &mut Vec<u8>) {
        output.push(self.body.get_type());
        self.locate.write(output);
        (u64::from(self.tracking_number) << 48 | self.timestamp & TIMESTAMP_MASK).write(output);
        self.body.write_fields(output);
    }

    /// Decodes exactly one message.
    pub fn decode(mut bytes: &[u8]) -> Result<Self, DecodeError> {
        let input = &mut bytes;
        let (message_type, locate, word) = (u8::read(input)?, u16::read(input)?, u64::read(input)?);
        let body = Body::read_fields(message_type, input)?;
        let (tracking_number, timestamp) = ((word >> 48) as u16, word & TIMESTAMP_MASK);
        check_end(Self { locate, tracking_number, timestamp, body }, bytes)
    }
}

const TIMESTAMP_MASK: u64 = (1 << 48) - 1;

fn serialize_symbol<S: Serializer>(symbol: &Symbol, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(symbol)
}

type Reason = [u8; 4];

fn serialize_reason<S: Serializer>(reason: &Reason, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(&reason.trim_ascii().escape_ascii())
}

/// Defines [`Body`] and its codec from one list of fields in wire order. Bytes after `then` follow
/// the field on the wire: the venue never varies them, and decoding skips them.
macro_rules! define_bodies {
    ($($(#[$documentation:meta])* $name:ident = $code:literal {
        $($(#[$attribute:meta])* $field:ident: $type:ident $(then $constant:literal)?,)*
    })*) => {
        /// The part of a [`Message`] after the common header. Prices are in units of 0.0001.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
        #[serde(tag = "type", rename_all = "snake_case")]
        pub enum Body {
            $($(#[$documentation])* $name { $($(#[$attribute])* $field: $type,)* },)*
        }

        impl Body {
            /// Returns the message type byte.
            pub fn get_type(&self) -> u8 {
                match self {
                    $(Self::$name { .. } => $code,)*
                }
            }

            fn write_fields(&self, output: &mut Vec<u8>) {
                match self {
                    $(Self::$name { $($field,)* } => {
                        $($field.write(output); $($constant.write(output);)?)*
                    })*
                }
            }

            fn read_fields(message_type: u8, input: &mut &[u8]) -> Result<Self, DecodeError> {
                match message_type {
                    $($code => {
                        $(
                            let $field = Field::read(input)?;
                            $(<[u8; $constant.len()]>::read(input)?;)?
                        )*
                        Ok(Self::$name { $($field,)* })
                    })*
                    _ => Err(DecodeError::UnknownType(message_type)),
                }
            }
        }
    };
}

define_bodies! {
    /// `S`: a step of the trading day.
    SystemEvent = b'S' {
        /// `O` first message, `S` system open, `Q` market open, `M` market close, `E` system
        /// close or `C` last message.
        code: char,
    }
    /// `R`: assigns the locate to an instrument.
    Directory = b'R' {
        /// The instrument.
        #[serde(serialize_with = "serialize_symbol")]
        symbol: Symbol then b"QN",
        /// Shares in a round lot.
        lot_size: u32,
        /// `Y` if quantities must be multiples of `lot_size`, or else `N`.
        round_lots_only: char then b"CZ PNN1N\0\0\0\0N",
    }
    /// `H`: the instrument's trading state.
    TradingAction = b'H' {
        /// The instrument.
        #[serde(serialize_with = "serialize_symbol")]
        symbol: Symbol,
        /// `H` halted, `P` paused, `Q` quotation only or `T` trading.
        state: char then b" ",
        /// A reason code, or spaces.
        #[serde(serialize_with = "serialize_reason")]
        reason: Reason,
    }
    /// `A`: an order joined the back of its price level.
    Added = b'A' {
        /// The new order.
        reference: u64,
        /// Side of the order.
        side: Side,
        /// Displayed quantity.
        shares: u32,
        /// The instrument.
        #[serde(serialize_with = "serialize_symbol")]
        symbol: Symbol,
        /// Limit price.
        price: u32,
    }
    /// `E`: a resting order traded at its own price.
    Executed = b'E' {
        /// The order, which leaves the book at zero shares.
        reference: u64,
        /// Trade quantity.
        shares: u32,
        /// Identifies the trade.
        match_number: u64,
    }
    /// `C`: a resting order traded at another price.
    ExecutedWithPrice = b'C' {
        /// The order, which leaves the book at zero shares.
        reference: u64,
        /// Trade quantity.
        shares: u32,
        /// Identifies the trade.
        match_number: u64,
        /// `N` if another message carries the volume, or else `Y`.
        printable: char,
        /// Trade price.
        price: u32,
    }
    /// `X`: a resting order lost shares and kept its queue position.
    Reduced = b'X' {
        /// The order.
        reference: u64,
        /// Shares removed.
        shares: u32,
    }
    /// `D`: an order left the book.
    Deleted = b'D' {
        /// The order.
        reference: u64,
    }
    /// `B`: a trade was broken.
    BrokenTrade = b'B' {
        /// The trade.
        match_number: u64,
    }
    /// `U`: an order left the book, and a new one on its side joined the back of a price level.
    Replaced = b'U' {
        /// The order that left.
        reference: u64,
        /// The new order.
        new_reference: u64,
        /// Displayed quantity of the new order.
        shares: u32,
        /// Limit price of the new order.
        price: u32,
    }
    /// `Q`: the volume of an auction.
    CrossTrade = b'Q' {
        /// Sum of the trade quantities.
        shares: u64,
        /// The instrument.
        #[serde(serialize_with = "serialize_symbol")]
        symbol: Symbol,
        /// Auction price.
        price: u32,
        /// Identifies the auction.
        match_number: u64,
        /// `O` opening, `C` closing or `H` after a halt.
        cross_type: char,
    }
    /// `I`: what an uncross would do now.
    Imbalance = b'I' {
        /// Quantity that would trade.
        paired_shares: u64,
        /// Quantity that accepts the price and would not trade.
        imbalance_shares: u64,
        /// `B` buy, `S` sell, `N` balanced or `O` nothing would trade.
        direction: char,
        /// The instrument.
        #[serde(serialize_with = "serialize_symbol")]
        symbol: Symbol,
        /// Clearing price of the auction-only orders.
        far_price: u32,
        /// Clearing price of all orders.
        near_price: u32,
        /// The price at which the quantities are computed.
        reference_price: u32,
        /// `O` opening, `C` closing or `H` after a halt.
        cross_type: char,
        /// `L` if `near_price` is within 1% of `reference_price`, or a space without a price.
        variation: char,
    }
}

/// `G`: the last message of a GLIMPSE snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SnapshotEnd {
    /// Sequence number of the first ITCH message that the snapshot does not include.
    pub next_sequence: u64,
}

impl SnapshotEnd {
    /// Appends the message without a length prefix.
    pub fn encode(&self, output: &mut Vec<u8>) {
        output.push(b'G');
        DecimalSequence(self.next_sequence).write(output);
    }

    /// Decodes exactly one message.
    pub fn decode(mut bytes: &[u8]) -> Result<Self, DecodeError> {
        match u8::read(&mut bytes)? {
            b'G' => check_end(Self { next_sequence: DecimalSequence::read(&mut bytes)?.0 }, bytes),
            other => Err(DecodeError::UnknownType(other)),
        }
    }
}
