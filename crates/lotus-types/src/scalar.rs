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
    /// Quantity-weighted mean price of an order's trades in units of 10^-8, or 0 without a trade.
    AveragePrice(u64);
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
    /// A part of a firm's logins, such as one sponsored client. Each firm has its own numbers, from 1.
    RiskGroupId(u32);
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
    /// Highest price of the extended range.
    pub const MAX: Self = Self(1_000_000_000_000_000);
    /// Highest price of ITCH, 200,000.0000.
    pub const ITCH_MAX: Self = Self(2_000_000_000);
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
        format_fixed_point(self.0.into(), Self::SCALE)
    }
}

impl AveragePrice {
    /// Units in one currency unit.
    pub const SCALE: u64 = 100_000_000;

    /// Divides `traded_value`, the sum of price times quantity over trades at valid prices, by
    /// their `executed_quantity`, and rounds half up.
    #[inline]
    pub fn from_totals(traded_value: u128, executed_quantity: Quantity) -> Self {
        let divisor = u128::from(executed_quantity.0);
        if divisor == 0 {
            return Self(0);
        }
        let dividend = traded_value * u128::from(Self::SCALE / Price::SCALE) + divisor / 2;
        Self((dividend / divisor) as u64)
    }

    /// Formats the price in currency units, with two to eight decimal places.
    pub fn format_decimal(self) -> String {
        format_fixed_point(self.0.into(), Self::SCALE)
    }
}

pub(crate) fn format_fixed_point(units: u128, scale: u64) -> String {
    let scale = u128::from(scale);
    let fraction = format!("{:01$}", units % scale, scale.ilog10() as usize);
    format!("{}.{:0<2}", units / scale, fraction.trim_end_matches('0'))
}

impl Quantity {
    /// Highest quantity of the extended range.
    pub const MAX: Self = Self(1_000_000_000_000_000);
    /// Highest order quantity and lot size of ITCH.
    pub const ITCH_MAX: Self = Self(u32::MAX as u64);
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
    fn rounds_the_average_price_and_covers_the_largest_order() {
        let format = |value, quantity| AveragePrice::from_totals(value, quantity).format_decimal();
        assert_eq!(format(0, Quantity(0)), "0.00");
        assert_eq!(format(100_000 + 2 * 100_100, Quantity(3)), "10.00666667");
        let largest_value = u128::from(Price::MAX.0) * u128::from(Quantity::MAX.0);
        assert_eq!(format(largest_value, Quantity::MAX), Price::MAX.format_decimal());
    }

    #[test]
    fn rejects_malformed_prices() {
        for text in ["", ".", "-1", "+1", "1.00001", "1,5", "1.2.3", "99999999999999999999"] {
            assert!(Price::parse_decimal(text).is_err(), "{text:?} was accepted");
        }
    }
}
