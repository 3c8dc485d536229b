//! The stored venue settings while `retained_days` and `discard_unarchived_days` are still in the
//! nodes' files, where releases before 0.4.0 kept them. Until they have moved, nothing expires.

use crate::{SettingOverride, Settings};

const DAY_COUNT_KEY: &str = "retained_days";
const DISCARD_KEY: &str = "discard_unarchived_days";
/// TOML has no null, so an omitted `retained_days` alone would mean that every day is retained.
const PENDING_COMMENT: &str = "# retained_days is pending";

/// The retention settings that neither the upgrade nor an operator has set yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PendingRetention {
    /// Whether `retained_days` is among them. Otherwise the upgrade has ended.
    pub has_day_count: bool,
    has_discard_flag: bool,
}

impl PendingRetention {
    /// The state in which an upgrade starts.
    pub const ALL: Self = Self { has_day_count: true, has_discard_flag: true };

    /// Reads the state from stored venue settings.
    pub fn parse(text: &str) -> Self {
        let has_line = |prefix| text.lines().any(|line| line.starts_with(prefix));
        let has_discard_flag = !has_line(DISCARD_KEY);
        Self { has_day_count: has_discard_flag || has_line(PENDING_COMMENT), has_discard_flag }
    }

    /// Returns the state after an operator has chosen `settings`, with the explicit `overrides`.
    pub fn apply_change(self, settings: &Settings, overrides: &[SettingOverride]) -> Self {
        let is_named = |key| overrides.iter().any(|item| item.key == key);
        if settings.retained_days.is_some() || is_named(DAY_COUNT_KEY) {
            return Self::default();
        }
        let is_flag_set = settings.discard_unarchived_days || is_named(DISCARD_KEY);
        Self { has_discard_flag: self.has_discard_flag && !is_flag_set, ..self }
    }

    /// Gives `target` the values that `source` has for the pending settings.
    pub fn copy_pending(self, source: &Settings, target: &mut Settings) {
        if self.has_day_count {
            target.retained_days = source.retained_days;
        }
        if self.has_discard_flag {
            target.discard_unarchived_days = source.discard_unarchived_days;
        }
    }

    /// Like [`Settings::format_venue_settings`], but the pending settings stay pending.
    pub fn format_settings(self, settings: &Settings) -> String {
        let mut table = settings.create_venue_table();
        if !self.has_day_count {
            return table.to_string();
        }
        table.retain(|key, _| {
            key != DAY_COUNT_KEY && !(self.has_discard_flag && key == DISCARD_KEY)
        });
        format!("{PENDING_COMMENT}\n{table}")
    }

    /// Returns the stored `text` with the given values for its pending settings.
    pub fn complete_settings(self, text: &str, day_count: u32, may_discard: bool) -> String {
        let flag = self.has_discard_flag.then(|| format!("{DISCARD_KEY} = {may_discard}\n"));
        let rest = text.strip_prefix(PENDING_COMMENT).unwrap_or(text).trim_start();
        format!("{}{DAY_COUNT_KEY} = {day_count}\n{rest}", flag.unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn completes_only_the_settings_that_no_operator_has_set() {
        for (argument, expected) in [
            ("firm_rate=5", (Some(3), true)),
            ("discard_unarchived_days=false", (Some(3), false)),
            ("retained_days=7", (Some(7), false)),
            ("retained_days=default", (None, false)),
        ] {
            let (mut settings, overrides) = (Settings::default(), [argument.parse().unwrap()]);
            settings.apply_overrides(&overrides).unwrap();
            let pending = PendingRetention::parse("").apply_change(&settings, &overrides);
            // A later change of another setting keeps the state.
            let pending = PendingRetention::parse(&pending.format_settings(&settings));
            let mut text = pending.apply_change(&settings, &[]).format_settings(&settings);

            if pending.has_day_count {
                text = pending.complete_settings(&text, 3, true);
            }

            let actual = settings.with_venue_settings(&text).unwrap();
            assert_eq!((actual.retained_days, actual.discard_unarchived_days), expected);
            assert_eq!(PendingRetention::parse(&text), PendingRetention::default(), "{argument}");
        }
    }
}
