//! Settings of earlier releases. A stored cluster file may have them, and they have no effect.

use crate::Settings;
use serde::de::{Deserialize, Deserializer, IgnoredAny};

/// A key that accepts any value, and is never written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RemovedSetting {
    is_present: bool,
}

impl<'de> Deserialize<'de> for RemovedSetting {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        IgnoredAny::deserialize(deserializer).map(|_| Self { is_present: true })
    }
}

impl Settings {
    /// Returns a message for each removed setting that is present.
    pub fn describe_removed_settings(&self) -> Vec<String> {
        [
            (self.native_line_a, "native_line_a", "native_v2_line_a"),
            (self.native_line_b, "native_line_b", "native_v2_line_b"),
        ]
        .into_iter()
        .filter(|(setting, ..)| setting.is_present)
        .map(|(_, key, successor)| format!("{key} was removed and has no effect; use {successor}"))
        .collect()
    }
}
