//! A setting in basis points, written as a percentage.

use lotus_types::Price;
use serde::{Deserialize, Deserializer, Serializer, de::Error};

const MAX_BASIS_POINTS: u64 = 10_000;
/// A percentage is parsed like a price, into units of 0.0001.
const UNITS_PER_BASIS_POINT: u64 = Price::SCALE / 100;

pub fn serialize<S: Serializer>(basis_points: &u16, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(&format_args!("{}%", f64::from(*basis_points) / 100.0))
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u16, D::Error> {
    let value = toml::Value::deserialize(deserializer)?;
    let parse = |text: &str| {
        let Price(units) = Price::parse_decimal(text.strip_suffix('%')?.trim()).ok()?;
        let basis_points = units / UNITS_PER_BASIS_POINT;
        (units.is_multiple_of(UNITS_PER_BASIS_POINT) && basis_points <= MAX_BASIS_POINTS)
            .then_some(basis_points as u16)
    };
    value.as_str().and_then(parse).ok_or_else(|| {
        Error::custom(format!(
            "{value} is not a percentage from \"0%\" to \"100%\" in steps of 0.01%, such as \"2.5%\""
        ))
    })
}
