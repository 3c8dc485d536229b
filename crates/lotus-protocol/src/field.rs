//! Fixed-length fields: the SBE encoding of each Rust type.

use crate::{LogoutReason, SubscribeRejectReason};
use lotus_types::{
    Account, Auction, AveragePrice, BusinessDate, CancelReason, CancelScope, Capacity,
    ClientOrderId, FirmId, GenerationId, LimitKind, Liquidity, OrderId, PartitionId, Price,
    Quantity, RefuseReason, RejectReason, RequestId, RiskGroupId, Secret, SelfTradePrevention,
    Sequence, SessionId, ShortSale, Side, Symbol, TimeInForce, Timestamp, TradingPhase,
};
use std::net::Ipv6Addr;

/// A type with a fixed-length encoding. Both methods receive exactly `LENGTH` bytes.
pub(crate) trait Field: Sized {
    /// Encoded length in bytes.
    const LENGTH: usize;
    /// Name of the type in the schema.
    #[cfg(test)]
    const SCHEMA_TYPE: &str;

    fn write(&self, bytes: &mut [u8]);

    /// Fails with the value of an undefined enumeration member.
    fn read(bytes: &[u8]) -> Result<Self, u8>;
}

/// Defines fields by their conversions to and from a byte array.
macro_rules! define_fields {
    ($($type:ty as $name:literal [$length:literal]: $encode:expr, $decode:expr;)*) => {$(
        impl Field for $type {
            const LENGTH: usize = $length;
            #[cfg(test)]
            const SCHEMA_TYPE: &str = $name;

            #[inline(always)]
            fn write(&self, bytes: &mut [u8]) {
                let encode: fn(Self) -> [u8; $length] = $encode;
                bytes.copy_from_slice(&encode(*self));
            }

            #[inline(always)]
            fn read(bytes: &[u8]) -> Result<Self, u8> {
                let decode: fn([u8; $length]) -> Self = $decode;
                Ok(decode(bytes.try_into().expect("the caller passes LENGTH bytes")))
            }
        }
    )*};
}

/// Defines the fields of integer newtypes.
macro_rules! define_newtypes {
    ($($type:ident($integer:ty) as $name:literal [$length:literal];)*) => {
        define_fields! {$(
            $type as $name [$length]:
                |value| value.0.to_le_bytes(), |bytes| $type(<$integer>::from_le_bytes(bytes));
        )*}
    };
}

fn pad_text<const LENGTH: usize>(text: &str) -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    bytes[..text.len()].copy_from_slice(text.as_bytes());
    bytes
}

/// Reads ASCII characters up to the first NUL or other byte.
fn parse_text<T: std::str::FromStr + Default>(bytes: &[u8]) -> T {
    let length = bytes.iter().take_while(|byte| (1..0x80).contains(*byte)).count();
    String::from_utf8_lossy(&bytes[..length]).parse().unwrap_or_default()
}

/// The SBE null value of `uint64`.
const NULL_PRICE: u64 = u64::MAX;

define_fields! {
    u16 as "uint16" [2]: u16::to_le_bytes, u16::from_le_bytes;
    u32 as "uint32" [4]: u32::to_le_bytes, u32::from_le_bytes;
    u64 as "uint64" [8]: u64::to_le_bytes, u64::from_le_bytes;
    u128 as "Excess" [16]: u128::to_le_bytes, u128::from_le_bytes;
    Symbol as "Symbol" [8]: |symbol| symbol.0, Symbol;
    ClientOrderId as "ClientOrderId" [40]: |text| pad_text(&text), |bytes| parse_text(&bytes);
    Account as "Account" [32]: |text| pad_text(&text), |bytes| parse_text(&bytes);
    Secret as "Secret" [32]: |secret| secret.0, Secret;
    Ipv6Addr as "IpAddress" [16]: |address| address.octets(), Ipv6Addr::from;
    // A limit price equal to the null value must stay an invalid limit price. Encoded as it is, it
    // would become a market order.
    Option<Price> as "OptionalPrice" [8]:
        |price| price.map_or(NULL_PRICE, |price| price.0.min(NULL_PRICE - 1)).to_le_bytes(),
        |bytes| Some(Price(u64::from_le_bytes(bytes))).filter(|price| price.0 != NULL_PRICE);
    Option<RequestId> as "OptionalRequestId" [8]:
        |request_id| request_id.unwrap_or_default().0.to_le_bytes(),
        |bytes| Some(RequestId(u64::from_le_bytes(bytes))).filter(|request_id| request_id.0 != 0);
    Option<Symbol> as "OptionalSymbol" [8]:
        |symbol| symbol.map_or([0; 8], |symbol| symbol.0),
        |bytes| (bytes != [0; 8]).then_some(Symbol(bytes));
}

define_newtypes! {
    BusinessDate(u16) as "Date" [2];
    PartitionId(u16) as "uint16" [2];
    SessionId(u32) as "uint32" [4];
    FirmId(u32) as "uint32" [4];
    RiskGroupId(u32) as "uint32" [4];
    OrderId(u64) as "uint64" [8];
    GenerationId(u64) as "uint64" [8];
    RequestId(u64) as "uint64" [8];
    Sequence(u64) as "uint64" [8];
    Quantity(u64) as "uint64" [8];
    Price(u64) as "Price" [8];
    AveragePrice(u64) as "AveragePrice" [8];
    Timestamp(u64) as "Timestamp" [8];
}

/// Defines one-byte enumerations. A member after `|` has no value of its own in the protocol.
macro_rules! define_enumerations {
    ($($type:ty as $name:literal { $($value:literal => [$($member:tt)+] $(| [$alias:pat])?,)* })*) => {
        $(impl Field for $type {
            const LENGTH: usize = 1;
            #[cfg(test)]
            const SCHEMA_TYPE: &str = $name;

            #[inline(always)]
            fn write(&self, bytes: &mut [u8]) {
                bytes[0] = match self { $($($member)+ $(| $alias)? => $value,)* };
            }

            #[inline(always)]
            fn read(bytes: &[u8]) -> Result<Self, u8> {
                match bytes[0] {
                    $($value => Ok($($member)+),)*
                    undefined => Err(undefined),
                }
            }
        })*

        /// Each enumeration's schema name, with the Rust path and value of its members.
        #[cfg(test)]
        pub(crate) const ENUMERATIONS: &[(&str, &[(&str, u8)])] =
            &[$(($name, &[$((stringify!($($member)+), $value)),*])),*];
    };
}

// In a required field 0 is undefined, so one that a client forgot to set is an error.
define_enumerations! {
    bool as "Boolean" { 0 => [false], 1 => [true], }
    Side as "Side" { 1 => [Self::Buy], 2 => [Self::Sell], }
    Option<Side> as "OptionalSide" { 0 => [None], 1 => [Some(Side::Buy)], 2 => [Some(Side::Sell)], }
    TimeInForce as "TimeInForce" {
        1 => [Self::Day],
        2 => [Self::ImmediateOrCancel],
        3 => [Self::FillOrKill],
        4 => [Self::GoodTillCancel],
        5 => [Self::AtTheOpen],
        6 => [Self::AtTheClose],
        7 => [Self::GoodTillDate],
    }
    Option<SelfTradePrevention> as "SelfTradePrevention" {
        0 => [None],
        1 => [Some(SelfTradePrevention::Off)],
        2 => [Some(SelfTradePrevention::CancelIncoming)],
        3 => [Some(SelfTradePrevention::CancelResting)],
        4 => [Some(SelfTradePrevention::CancelBoth)],
    }
    TradingPhase as "TradingPhase" {
        1 => [Self::Closed],
        2 => [Self::PreOpen],
        3 => [Self::OpeningAuction],
        4 => [Self::Continuous],
        5 => [Self::ClosingAuction],
        6 => [Self::Halted],
        7 => [Self::ReopeningAuction],
        8 => [Self::VolatilityAuction],
    }
    Auction as "Auction" { 1 => [Self::Opening], 2 => [Self::Closing], 3 => [Self::Reopening], }
    Liquidity as "Liquidity" { 1 => [Self::Maker], 2 => [Self::Taker], 3 => [Self::Auction], }
    CancelScope as "CancelScope" { 1 => [Self::Session], 2 => [Self::Firm], 3 => [Self::Quotes], }
    LimitKind as "LimitKind" {
        1 => [Self::MaxOrderQuantity],
        2 => [Self::MaxOrderNotional],
        3 => [Self::MaxOpenOrders],
        4 => [Self::MaxTradedNotional],
    }
    Option<ShortSale> as "ShortSale" {
        0 => [None],
        1 => [Some(ShortSale::Short)],
        2 => [Some(ShortSale::Exempt)],
    }
    Option<Capacity> as "Capacity" {
        0 => [None],
        1 => [Some(Capacity::Agency)],
        2 => [Some(Capacity::Proprietary)],
        3 => [Some(Capacity::Individual)],
        4 => [Some(Capacity::Principal)],
        5 => [Some(Capacity::RisklessPrincipal)],
        6 => [Some(Capacity::AgentForOtherMember)],
    }
    CancelReason as "CancelReason" {
        1 => [Self::Requested],
        2 => [Self::Unfilled],
        3 => [Self::Expired],
        4 => [Self::SelfTrade],
        5 => [Self::PriceProtection],
        6 => [Self::FillLimit],
        32 => [Self::MassCancel],
        33 => [Self::Disconnected],
        34 => [Self::KillSwitch],
        35 => [Self::Operator],
        36 => [Self::QuoteUpdate],
        37 => [Self::QuoteProtection],
        38 => [Self::Halt],
        39 => [Self::CreditLimit],
    }
    RejectReason as "RejectReason" {
        1 => [Self::InvalidPrice],
        2 => [Self::InvalidQuantity],
        3 => [Self::UnknownOrder],
        4 => [Self::DuplicateOrderId],
        5 => [Self::SideMismatch],
        6 => [Self::Halted],
        7 => [Self::InternalError],
        8 => [Self::UnknownSymbol],
        9 => [Self::DuplicateRequestId],
        10 => [Self::Closed],
        11 => [Self::InvalidOptions],
        12 => [Self::WouldTrade],
        13 => [Self::PriceOutOfBand],
        14 => [Self::AuctionInProgress],
        32 => [Self::KillSwitch],
        33 => [Self::QuantityLimit],
        34 => [Self::NotionalLimit],
        35 => [Self::OpenOrderLimit],
        36 => [Self::TradedNotionalLimit] | [Self::InsufficientCredit],
        37 => [Self::QuoteProtection],
        38 => [Self::ReservedOrderId],
        39 => [Self::InvalidEntryCount],
        48 => [Self::NotPermitted],
        49 => [Self::InvalidTerms],
        50 => [Self::OpeningEnded],
        51 => [Self::InvalidExpireDate],
        52 => [Self::NotReplaceable],
        53 => [Self::LimitPriceRequired],
    }
    RefuseReason as "RefuseReason" {
        1 => [Self::DeadlineExpired],
        2 => [Self::Overloaded] | [Self::AmbiguousOrderId],
        3 => [Self::Unavailable],
        32 => [Self::Throttled],
        33 => [Self::Overtaken],
        48 => [Self::InsufficientCredit],
    }
    LogoutReason as "LogoutReason" {
        1 => [Self::Requested],
        2 => [Self::BadCredentials],
        3 => [Self::UnsupportedVersion],
        4 => [Self::ProtocolError],
        5 => [Self::Superseded],
        6 => [Self::InvalidEpoch],
        7 => [Self::InvalidReportNumber],
        8 => [Self::IdleTimeout],
        9 => [Self::SlowConsumer],
        10 => [Self::Move],
        32 => [Self::Revoked],
        48 => [Self::NotPermitted],
    }
    SubscribeRejectReason as "SubscribeRejectReason" {
        1 => [Self::NotHosted],
        2 => [Self::Unavailable],
        3 => [Self::Expired],
        4 => [Self::HistoryLost],
    }
}
