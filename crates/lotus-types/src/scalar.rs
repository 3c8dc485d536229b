//! Integer newtypes.

use serde::{Deserialize, Serialize};
use std::fmt;

macro_rules! define_scalars {
    ($($(#[$documentation:meta])* $name:ident($integer:ty);)*) => {$(
        $(#[$documentation])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        #[serde(transparent)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    )*};
}

define_scalars! {
    /// Price in units of 0.0001. `Display` prints the integer.
    Price(u64);
    /// Number of shares or contracts.
    Quantity(u64);
    /// The member's name for an order, unique among the session's live orders.
    OrderId(u64);
    /// The member's name for a request. It starts at 1 or higher and increases within a session.
    RequestId(u64);
    /// A login. It outlives any one connection.
    SessionId(u32);
    /// A member firm.
    FirmId(u32);
    /// A set of instruments with one replicated log and one feed channel.
    PartitionId(u16);
    /// Position of an event in one instrument's stream, starting at 1.
    Sequence(u64);
    /// Nanoseconds since the Unix epoch.
    Timestamp(u64);
}

/// A decimal price that is malformed, too precise or too large.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not a price: expected a number such as 101.25 with at most 4 decimal places")]
pub struct ParsePriceError(String);

impl Price {
    /// Highest valid price.
    pub const MAX: Self = Self(1_000_000_000_000_000);
    /// Price units in one currency unit.
    pub const SCALE: u64 = 10_000;

    /// Parses currency units, such as `101.25`, without rounding.
    pub fn parse_decimal(text: &str) -> Result<Self, ParsePriceError> {
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        let significant = fraction.trim_end_matches('0');
        let is_numeric = whole.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit());
        let is_valid = is_numeric && significant.len() <= 4 && whole.len() + fraction.len() > 0;
        is_valid
            .then(|| format!("{whole}{significant:0<4}").parse().ok())
            .flatten()
            .map(Self)
            .ok_or_else(|| ParsePriceError(text.to_owned()))
    }

    /// Formats the price in currency units, with two to four decimal places.
    pub fn format_decimal(self) -> String {
        let fraction = format!("{:04}", self.0 % Self::SCALE);
        format!("{}.{:0<2}", self.0 / Self::SCALE, fraction.trim_end_matches('0'))
    }
}

impl Quantity {
    /// Highest valid quantity.
    pub const MAX: Self = Self(1_000_000_000_000_000);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_and_formats_decimal_prices_exactly() {
        for (text, units, formatted) in [
            ("101.25", 1_012_500, "101.25"),
            (".0001", 1, "0.0001"),
            ("7", 70_000, "7.00"),
            ("0.010000", 100, "0.01"),
        ] {
            assert_eq!(Price::parse_decimal(text), Ok(Price(units)));
            assert_eq!(Price(units).format_decimal(), formatted);
        }
    }

    #[test]
    fn rejects_malformed_prices() {
        for text in ["", ".", "-1", "+1", "1.00001", "1,5", "1.2.3", "99999999999999999999"] {
            assert!(Price::parse_decimal(text).is_err(), "{text:?} was accepted");
        }
    }
}
