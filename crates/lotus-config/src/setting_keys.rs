//! [`Settings`] by key: overrides, differences, and the part that belongs to the whole venue.
//! Nothing here has code for a particular setting.

use crate::Settings;
use crate::error::hide_secrets;
use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;
use toml::{Table, Value};

/// The settings that each node takes from its own file, because they describe its machine and
/// network. Every other key is a *venue setting*, which the control group stores.
const NODE_KEYS: &[&str] = &[
    "archive_directory",
    "balance_threshold",
    "busy_poll",
    "cancel_deadline",
    "development",
    "disk_reserve_size",
    "disk_warning_size",
    "durability",
    "election_timeout",
    "failure_timeout",
    "fault_injection",
    "force_tls",
    "heal_delay",
    "itch_line_a",
    "itch_line_b",
    "journal_segment_size",
    "leader_return_delay",
    "multicast_ttl",
    "native_v2_line_a",
    "native_v2_line_b",
    "order_deadline",
    "peer_heartbeat_interval",
    "private_network",
    "rerequest_rate",
    "rerequest_sources",
    "session_heartbeat_interval",
    "threads",
];

/// An unknown setting or an invalid value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct SettingError(String);

impl SettingError {
    fn new(key: &str, cause: &str) -> Self {
        Self(hide_secrets(&format!("setting {key:?}: {cause}")))
    }
}

impl Settings {
    /// Sets one value from command-line text, such as `("order_deadline", "20ms")`.
    pub fn set(&mut self, key: &str, value: &str) -> Result<(), SettingError> {
        self.apply_overrides(&[SettingOverride { key: key.to_owned(), value: value.to_owned() }])
    }

    /// Sets the values in order. A table is validated after all its keys are set.
    pub fn apply_overrides(&mut self, overrides: &[SettingOverride]) -> Result<(), SettingError> {
        let mut table = self.create_table();
        overrides.iter().try_for_each(|setting| setting.insert_into(&mut table))?;
        // One key at a time, so that the error can name it.
        for key in overrides.iter().map(SettingOverride::get_root_key) {
            let entry = table.get(key).map(|value| (key.to_owned(), value.clone()));
            let settings = Self::convert_table(entry.into_iter().collect(), key)?;
            if let Some(message) = settings.describe_removed_settings().pop() {
                return Err(SettingError(message));
            }
            settings.check_new_values().map_err(|cause| SettingError::new(key, &cause))?;
        }
        *self = Self::convert_table(table, "")?;
        Ok(())
    }

    /// Returns the venue settings as TOML. It includes default values, so that a release with other
    /// defaults does not change the rules of an existing venue.
    pub fn format_venue_settings(&self) -> String {
        self.create_venue_table().to_string()
    }

    /// Returns these node settings with the venue settings of `text`.
    pub fn with_venue_settings(&self, text: &str) -> Result<Self, SettingError> {
        let describe = |error: toml::de::Error| SettingError(hide_secrets(error.message()));
        let mut table: Table = text.parse().map_err(describe)?;
        table.retain(|key, _| !NODE_KEYS.contains(&key));
        table
            .extend(self.create_table().into_iter().filter(|(key, _)| NODE_KEYS.contains(&&**key)));
        table.try_into().map_err(describe)
    }

    /// Returns each setting that differs: its key, its value here and its value in `other`.
    pub fn compare_settings(&self, other: &Self) -> Vec<[String; 3]> {
        let values = [self, other].map(|settings| flatten_table(settings.create_table()));
        let keys: BTreeSet<_> = values.iter().flat_map(BTreeMap::keys).collect();
        let compare_key = |key: &String| {
            let [own, other] = values.each_ref().map(|values| values.get(key));
            let format = |value: Option<&Value>| value.map_or("unset".into(), Value::to_string);
            (own != other).then(|| [key.clone(), format(own), format(other)])
        };
        keys.into_iter().filter_map(compare_key).collect()
    }

    /// Like [`compare_settings`](Self::compare_settings), for the venue settings.
    pub fn compare_venue_settings(&self, other: &Self) -> Vec<[String; 3]> {
        let mut differences = self.compare_settings(other);
        differences.retain(|[key, ..]| !NODE_KEYS.contains(&key.as_str()));
        differences
    }

    /// Returns the values that differ from those in `base`.
    pub(crate) fn collect_changes(&self, base: &Self) -> Table {
        let (mut table, base_table) = (self.create_table(), base.create_table());
        table.retain(|key, value| base_table.get(key) != Some(value));
        table
    }

    pub(crate) fn create_table(&self) -> Table {
        Table::try_from(self).expect("every setting has a TOML representation")
    }

    /// Returns the venue settings by key.
    pub fn create_venue_table(&self) -> Table {
        self.create_table().into_iter().filter(|(key, _)| !NODE_KEYS.contains(&&**key)).collect()
    }

    fn convert_table(table: Table, key: &str) -> Result<Self, SettingError> {
        table.try_into().map_err(|error: toml::de::Error| SettingError::new(key, error.message()))
    }
}

/// Returns the values by their dotted keys.
fn flatten_table(table: Table) -> BTreeMap<String, Value> {
    let flatten_entry = |(key, value)| match value {
        Value::Table(inner) => {
            inner.into_iter().map(|(name, value)| (format!("{key}.{name}"), value)).collect()
        }
        value => vec![(key, value)],
    };
    table.into_iter().flat_map(flatten_entry).collect()
}

/// A `KEY=VALUE` command-line argument. Parsing checks the key and the value, unless the key is
/// inside a table, whose keys are only valid together.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SettingOverride {
    /// Name of a field of [`Settings`], or a dotted key such as `schedule.open`.
    pub key: String,
    /// The value as typed. `default` removes the key.
    pub value: String,
}

impl SettingOverride {
    /// Parses the value of the option `--replicas`, which stands for the setting.
    pub fn parse_replicas(value: &str) -> Result<Self, SettingError> {
        match value {
            "3" | "5" => format!("replicas={value}").parse(),
            _ => Err(SettingError("expected 3 or 5".to_owned())),
        }
    }

    /// Returns whether the control group stores this setting.
    pub fn is_venue_setting(&self) -> bool {
        !NODE_KEYS.contains(&self.get_root_key())
    }

    fn get_root_key(&self) -> &str {
        self.key.split_once('.').map_or(&self.key, |(root_key, _)| root_key)
    }

    fn insert_into(&self, root: &mut Table) -> Result<(), SettingError> {
        let Self { key, value: text } = self;
        let value = text.parse().ok().filter(|value: &Value| !value.is_datetime());
        let (table, name) = self.find_parent(root)?;
        table.insert(name.to_owned(), value.unwrap_or_else(|| text.as_str().into()));
        if text == "default" {
            // Only the deserializer knows the keys that have no value at present.
            match Settings::convert_table(root.clone(), key) {
                Err(error) if error.0.contains("unknown field") => return Err(error),
                _ => self.find_parent(root)?.0.remove(name),
            };
        }
        Ok(())
    }

    /// Returns the table that holds the key, and the key's name in it.
    fn find_parent<'a>(&self, root: &'a mut Table) -> Result<(&'a mut Table, &str), SettingError> {
        let Some((root_key, name)) = self.key.split_once('.') else { return Ok((root, &self.key)) };
        let table = root.entry(root_key).or_insert_with(|| Table::new().into()).as_table_mut();
        let create_error = || SettingError::new(&self.key, &format!("{root_key} is not a table"));
        Ok((table.ok_or_else(create_error)?, name))
    }
}

impl FromStr for SettingOverride {
    type Err = SettingError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (key, value) = text.split_once('=').ok_or_else(|| {
            SettingError("expected KEY=VALUE, such as order_deadline=20ms".to_owned())
        })?;
        let (key, value) = (key.trim().to_owned(), value.trim().to_owned());
        if !key.contains('.') {
            Settings::default().set(&key, &value)?;
        }
        Ok(Self { key, value })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SCHEDULE: &str = "schedule.open=09:00 schedule.close=16:00:00 schedule.time_zone=UTC";

    fn create_settings(arguments: &str) -> Result<Settings, SettingError> {
        let overrides: Vec<_> = arguments.split(' ').map(str::parse).collect::<Result<_, _>>()?;
        let mut settings = Settings::default();
        settings.apply_overrides(&overrides).map(|()| settings)
    }

    #[test]
    fn sets_changes_and_removes_the_keys_of_a_table() {
        let mut settings = create_settings(SCHEDULE).unwrap();
        let original = settings.clone();
        settings.set("schedule.open", "09:30").unwrap();
        settings.set("schedule.holidays", "[2027-01-18]").unwrap();

        let expected = [
            ["schedule.holidays", "unset", "[\"2027-01-18\"]"],
            ["schedule.open", "\"09:00\"", "\"09:30\""],
        ];
        assert_eq!(original.compare_venue_settings(&settings), expected);
        settings.set("schedule", "default").unwrap();
        assert_eq!(settings, Settings::default());
    }

    #[test]
    fn names_the_cause_of_an_invalid_dotted_or_removed_key() {
        for (arguments, expected) in [
            ("schedule.open=09:00", "setting \"schedule\": missing field `time_zone`"),
            (&format!("{SCHEDULE} schedule.opne=09:00"), "unknown field `opne`"),
            (&format!("{SCHEDULE} schedule.holiday=default"), "unknown field `holiday`"),
            ("shedule=default", "unknown field `shedule`"),
            ("price_band.open=1", "price_band is not a table"),
        ] {
            let actual = create_settings(arguments).unwrap_err().to_string();
            assert!(actual.contains(expected), "expected {expected:?}, got {actual:?}");
        }
    }

    #[test]
    fn refuses_a_new_credit_limit_that_no_report_can_state_and_keeps_a_stored_one() {
        assert!(create_settings("max_traded_notional=1844674407370955").is_ok());
        let error = create_settings("max_traded_notional=1844674407370956").unwrap_err();
        assert!(error.to_string().contains("maximum of 1844674407370955"), "{error}");

        let stored = Settings { max_traded_notional: 10u64.pow(16), ..Settings::default() };
        let mut settings = stored.with_venue_settings(&stored.format_venue_settings()).unwrap();
        assert_eq!(settings.set("max_open_orders", "5"), Ok(()));
    }

    #[test]
    fn replaces_the_venue_settings_and_keeps_those_of_the_node() {
        let venue =
            create_settings(&format!("{SCHEDULE} price_band=1% order_deadline=1s")).unwrap();
        let node = create_settings("max_open_orders=5 order_deadline=2s").unwrap();

        let actual = node.with_venue_settings(&venue.format_venue_settings()).unwrap();

        assert_eq!(actual, Settings { order_deadline: node.order_deadline, ..venue });
        assert_eq!(actual.with_venue_settings(&node.format_venue_settings()), Ok(node));
    }

    #[test]
    fn loads_a_removed_setting_from_a_file_and_refuses_it_as_an_override() {
        let expected = "native_line_b was removed and has no effect; use native_v2_line_b";

        let settings: Settings = toml::from_str("native_line_b = ['239.1.1.1:9000']").unwrap();

        assert_eq!(settings.describe_removed_settings(), [expected]);
        assert_eq!(settings.create_table(), Settings::default().create_table());
        let error = create_settings("native_line_b=239.1.1.1:9000").unwrap_err();
        assert_eq!(error.to_string(), expected);
    }

    #[test]
    fn every_node_key_is_a_setting() {
        NODE_KEYS.iter().for_each(|key| Settings::default().set(key, "default").unwrap());
    }
}
