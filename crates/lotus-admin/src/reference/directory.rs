//! A copy of the reference data that is in effect.

use anyhow::{Context, Result, bail};
use lotus_access::{FirmRecord, RecordKey, ReferenceChange, ReferenceRecord};
use lotus_config::{ClusterConfig, PendingRetention, SettingOverride, Settings};
use lotus_types::{FirmId, Symbol};
use std::collections::BTreeMap;

/// The venue's settings, instruments, firms and logins.
#[derive(Default)]
pub struct Directory {
    records: BTreeMap<RecordKey, ReferenceRecord>,
    /// The version that was fetched, or 0 if the records come from files.
    pub version: u64,
}

impl Extend<ReferenceRecord> for Directory {
    fn extend<I: IntoIterator<Item = ReferenceRecord>>(&mut self, records: I) {
        self.records
            .extend(records.into_iter().map(|record| (record.get_key(), record.upgrade_format())));
    }
}

impl Directory {
    /// Iterates over the records in order of key.
    pub fn iterate_records(&self) -> impl Iterator<Item = &ReferenceRecord> {
        self.records.values()
    }

    /// Returns the record of `key`, even if it is revoked or delisted.
    pub fn find_record(&self, key: RecordKey) -> Option<&ReferenceRecord> {
        self.records.get(&key)
    }

    /// Fails if `firm` does not exist.
    pub fn find_firm(&self, firm: FirmId) -> Result<&FirmRecord> {
        match self.find_record(RecordKey::Firm(firm)) {
            Some(ReferenceRecord::Firm(_, record)) => Ok(record),
            _ => bail!("firm {firm} does not exist; see `lotus admin firms`"),
        }
    }

    /// Returns the firm to which `session` belongs.
    pub fn find_session_firm(&self, session: lotus_types::SessionId) -> Option<FirmId> {
        match self.find_record(RecordKey::Login(session))? {
            ReferenceRecord::Login(_, login) => Some(login.firm),
            _ => None,
        }
    }

    /// Returns false if `record` is delisted or revoked, or is a login of a revoked firm.
    pub fn is_active(&self, record: &ReferenceRecord) -> bool {
        match record {
            ReferenceRecord::Listing(listing) => !listing.is_delisted,
            ReferenceRecord::Firm(_, firm) => !firm.is_revoked,
            ReferenceRecord::Login(_, login) => {
                let firm = self.find_record(RecordKey::Firm(login.firm));
                login.hashes.is_some() && firm.is_none_or(|firm| self.is_active(firm))
            }
            ReferenceRecord::MissingRow(_) => false,
            ReferenceRecord::Instrument(_) | ReferenceRecord::Settings(_) => true,
        }
    }

    fn get_settings_text(&self) -> Result<&str> {
        match self.find_record(RecordKey::Settings) {
            Some(ReferenceRecord::Settings(text)) => Ok(text),
            _ => bail!("the venue has no settings yet"),
        }
    }

    /// Returns the venue settings in effect, together with the node settings of `file_settings`.
    pub fn resolve_settings(&self, file_settings: &Settings) -> Result<Settings> {
        Ok(file_settings.with_venue_settings(self.get_settings_text()?)?)
    }

    /// Returns the settings that a cluster file with `file_settings` should have. Those that an upgrade
    /// has yet to take from the nodes' files stay as they are.
    pub fn resolve_file_settings(&self, file_settings: &Settings) -> Result<Settings> {
        let mut settings = self.resolve_settings(file_settings)?;
        PendingRetention::parse(self.get_settings_text()?)
            .copy_pending(file_settings, &mut settings);
        Ok(settings)
    }

    /// Applies `overrides` to the venue settings. Returns the change and the new settings.
    pub fn prepare_settings_change(
        &self,
        config: &ClusterConfig,
        overrides: &[SettingOverride],
    ) -> Result<(ReferenceChange, Settings)> {
        let mut settings = self.resolve_settings(&config.settings)?;
        settings.apply_overrides(overrides)?;
        Ok((self.create_settings_change(config, &settings, overrides)?, settings))
    }

    /// Returns the only instrument whose symbol equals `symbol` apart from letter case, or else
    /// `symbol` itself.
    pub fn resolve_symbol(&self, symbol: Symbol) -> Symbol {
        let name = symbol.get_text();
        let matches = Vec::from_iter(self.records.keys().filter_map(|key| match *key {
            RecordKey::Instrument(other) if other.get_text().eq_ignore_ascii_case(&name) => {
                Some(other)
            }
            _ => None,
        }));
        if let [only] = matches[..] { only } else { symbol }
    }

    /// Validates `settings`, and returns the change that puts their venue settings into effect.
    /// `overrides` are those of them that the operator has named.
    pub fn create_settings_change(
        &self,
        config: &ClusterConfig,
        settings: &Settings,
        overrides: &[SettingOverride],
    ) -> Result<ReferenceChange> {
        let current = self.resolve_settings(&config.settings)?;
        settings.check_time_zone(&current).map_err(anyhow::Error::msg)?;
        if settings.replicas > current.replicas {
            let nodes = crate::discover_nodes(config);
            lotus_config::check_replica_count(
                settings.replicas,
                nodes.iter().filter(|node| !node.removed),
            )
            .map_err(anyhow::Error::msg)?;
            crate::standby::check_other_site_replicas(config, settings.replicas)
                .context("the setting replicas also applies to the venue's other site")?;
        }
        ClusterConfig { settings: current, ..config.clone() }.check_settings(settings)?;
        let previous = self.get_settings_text()?.to_owned();
        let pending = PendingRetention::parse(&previous).apply_change(settings, overrides);
        Ok(ReferenceChange::ReplaceSettings {
            schedule_start: None,
            omitted_partitions: Vec::new(),
            previous,
            settings: pending.format_settings(settings),
        })
    }
}
