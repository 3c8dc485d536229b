//! The encoding of a firm's limits. Formats 1 to 3 stored a value for each. Their JSON needs no
//! conversion, and their binary encoding is that of the first two variants here.

use super::FirmLimits;
use lotus_types::{RateLimits, RiskLimits};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Serialize, Deserialize)]
enum StoredLimits {
    None,
    Complete(RiskLimits, RateLimits),
    Partial(FirmLimits),
}

pub(super) fn serialize<S: Serializer>(
    limits: &Option<FirmLimits>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    match serializer.is_human_readable() {
        true => limits.serialize(serializer),
        false => limits.map_or(StoredLimits::None, StoredLimits::Partial).serialize(serializer),
    }
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<FirmLimits>, D::Error> {
    if deserializer.is_human_readable() {
        return Option::deserialize(deserializer);
    }
    Ok(match StoredLimits::deserialize(deserializer)? {
        StoredLimits::None => None,
        StoredLimits::Complete(risk, rates) => {
            Some(FirmLimits { risk: risk.into(), rates: rates.into() })
        }
        StoredLimits::Partial(limits) => Some(limits),
    })
}
