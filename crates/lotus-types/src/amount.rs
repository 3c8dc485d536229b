//! Sums of prices times quantities.

use crate::Price;
use crate::scalar::format_fixed_point;
use serde::{Deserialize, Serialize};

/// A value in units of 0.0001, in `LENGTH` bytes. The default holds a million orders of the highest
/// price and quantity. A value below 2^64 has the same `postcard` encoding as a [`Price`].
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "u128", into = "u128")]
pub struct Amount<const LENGTH: usize = 15>([u8; LENGTH]);

impl<const LENGTH: usize> Amount<LENGTH> {
    /// Returns the number of units.
    pub fn get_units(self) -> u128 {
        let mut bytes = [0; 16];
        bytes[..LENGTH].copy_from_slice(&self.0);
        u128::from_le_bytes(bytes)
    }

    /// Returns the part that fits a [`Price`], and the excess.
    pub fn split_excess(self) -> (Price, u128) {
        let part = u64::try_from(self.get_units()).unwrap_or(u64::MAX);
        (Price(part), self.get_units() - u128::from(part))
    }

    /// Reverses [`split_excess`](Self::split_excess).
    pub fn from_parts(part: Price, excess: u128) -> Self {
        excess.saturating_add(part.0.into()).into()
    }

    /// Formats the value in currency units, with two to four decimal places.
    pub fn format_decimal(self) -> String {
        format_fixed_point(self.get_units(), Price::SCALE)
    }
}

/// Saturates at the highest value.
impl<const LENGTH: usize> From<u128> for Amount<LENGTH> {
    fn from(units: u128) -> Self {
        let bytes = units.min(u128::MAX >> (128 - 8 * LENGTH)).to_le_bytes();
        Self(std::array::from_fn(|index| bytes[index]))
    }
}

impl<const LENGTH: usize> From<Amount<LENGTH>> for u128 {
    fn from(amount: Amount<LENGTH>) -> Self {
        amount.get_units()
    }
}

impl<const LENGTH: usize> Default for Amount<LENGTH> {
    fn default() -> Self {
        Self([0; LENGTH])
    }
}

impl<const LENGTH: usize> std::fmt::Debug for Amount<LENGTH> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.get_units().fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::append_encoded;

    #[test]
    fn encodes_a_value_of_64_bits_like_a_price() {
        for units in [0, 300, u64::MAX] {
            let (mut actual, mut expected) = (Vec::new(), Vec::new());

            append_encoded(&mut actual, &Amount::<15>::from(u128::from(units)));
            append_encoded(&mut expected, &Price(units));

            assert_eq!(actual, expected);
        }
    }

    #[test]
    fn holds_the_highest_credit_limit_in_9_bytes_and_adds_nothing_to_a_report() {
        let units = crate::CreditLimit::MAX.get_value();

        assert_eq!(Amount::<9>::from(units).format_decimal(), "10000000000000000.00");
        assert_eq!(size_of::<crate::ReportKind>(), 88);
    }
}
