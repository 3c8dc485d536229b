//! The records with which a new or restored venue starts.
//!
//! After a restore, the files may be newer or older than the backup. Access therefore needs both to
//! agree: what either has revoked or delisted stays so, and a login with two secrets is locked.

use super::backup::parse_records;
use super::files::deactivate_record;
use super::{Directory, ReferenceFiles};
use crate::read_json;
use anyhow::{Context, Result, bail, ensure};
use lotus_access::{LoginRecord, RecordKey, ReferenceRecord, SecretHashes};
use lotus_config::{ClusterConfig, PendingRetention, Transaction, WriteMode, write_file};
use lotus_journal::ClusterId;
use lotus_types::{FirmId, MAX_INSTRUMENT_COUNT, SessionId};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// Beside the cluster file of a restored venue.
const RESTORED_RECORDS_FILE: &str = "restored-reference.json";

/// The contents of [`RESTORED_RECORDS_FILE`].
#[derive(Default, Serialize, Deserialize)]
pub(super) struct RestoredRecords {
    cluster_id: String,
    /// These take precedence over the rows.
    #[serde(deserialize_with = "parse_records")]
    records: Vec<ReferenceRecord>,
    /// The secrets that were in effect at the backup.
    #[serde(default)]
    secret_fingerprints: Vec<(SessionId, u64)>,
    /// Each row of the backup as revoked or delisted, in case the files of the first start omit it.
    #[serde(default)]
    fallback_records: Vec<ReferenceRecord>,
}

fn get_fingerprint(record: &ReferenceRecord) -> Option<(SessionId, u64)> {
    let ReferenceRecord::Login(session, login) = record else { return None };
    Some((*session, u64::from_le_bytes(*login.hashes?.to_bytes().first_chunk()?)))
}

pub(super) fn create_locked_login(
    session: SessionId,
    firm: FirmId,
    permissions: lotus_types::Permissions,
) -> ReferenceRecord {
    ReferenceRecord::Login(
        session,
        LoginRecord { firm, hashes: Some(SecretHashes::LOCKED), permissions },
    )
}

impl RestoredRecords {
    /// `files` and `records` are those of the backup.
    pub fn new(
        config: &ClusterConfig,
        files: &ReferenceFiles,
        records: Vec<ReferenceRecord>,
    ) -> Self {
        Self {
            cluster_id: ClusterId(config.cluster_id).to_string(),
            records,
            secret_fingerprints: files
                .iterate_records()
                .filter_map(|row| get_fingerprint(&row))
                .collect(),
            fallback_records: files.iterate_records().filter_map(deactivate_record).collect(),
        }
    }

    pub fn store_file(&self, config: &ClusterConfig, transaction: &mut Transaction) -> Result<()> {
        let path = config.path.with_file_name(RESTORED_RECORDS_FILE);
        transaction.track_files(&[&path])?;
        Ok(write_file(&path, &serde_json::to_vec(self)?, WriteMode::Replace)?)
    }

    /// Returns `None` if the file is absent, or was left by another cluster.
    fn read_file(config: &ClusterConfig) -> Result<Option<Self>> {
        let path = config.path.with_file_name(RESTORED_RECORDS_FILE);
        if !path.exists() {
            return Ok(None);
        }
        let mut value: Value = read_json(&path)?;
        let cluster_id = ClusterId(config.cluster_id).to_string();
        // Releases before 0.3.0 wrote only the list.
        if value.is_array() {
            value = json!({ "cluster_id": cluster_id, "records": value });
        }
        let restored: Self = serde_json::from_value(value)
            .with_context(|| format!("cannot parse {}", path.display()))?;
        Ok((restored.cluster_id == cluster_id).then_some(restored))
    }

    /// Fails if one of `rows` gives a session of the backup to another firm. The partitions would
    /// keep its orders for the former firm, and refuse its logins. A risk group is permanent too, but
    /// a row may omit it.
    fn check_session_firms(&self, rows: &Directory) -> Result<()> {
        // A revoked login has no row in the backup.
        for record in self.fallback_records.iter().chain(&self.records) {
            if let ReferenceRecord::Login(session, login) = record
                && let Some(firm) =
                    rows.find_session_firm(*session).filter(|&firm| firm != login.firm)
            {
                bail!(
                    "in the logins file, session {session} has firm {firm}, but belongs to firm {} \
                     permanently; use a new session id",
                    login.firm
                );
            }
            if let ReferenceRecord::Login(session, login) = record
                && let Some(ReferenceRecord::Login(_, row)) = rows.find_record(record.get_key())
                && let [actual, expected] = [row, login].map(|it| it.permissions.risk_group)
                && ![expected, Default::default()].contains(&actual)
            {
                bail!(
                    "in the logins file, session {session} has risk_group {actual}, but has \
                     risk_group {expected} permanently; use a new session id"
                );
            }
        }
        Ok(())
    }

    /// Returns what is in effect after a first start with `files`.
    pub fn merge_files(self, files: &ReferenceFiles) -> Result<Directory> {
        let rows = files.create_directory();
        self.check_session_firms(&rows)?;
        let get_permissions = |record: &ReferenceRecord| match *record {
            ReferenceRecord::Login(session, login) => Some((session, login.permissions)),
            _ => None,
        };
        let backup_records = self.fallback_records.iter().chain(&self.records);
        let backup_permissions =
            std::collections::BTreeMap::from_iter(backup_records.filter_map(get_permissions));
        // A file may predate a restriction, so it can withdraw a role but grant none.
        let restrict_login = |mut record| {
            if let ReferenceRecord::Login(session, login) = &mut record
                && let Some(&permissions) = backup_permissions.get(session)
            {
                let row = rows.find_record(RecordKey::Login(*session)).and_then(get_permissions);
                login.permissions = permissions;
                login.permissions.roles =
                    permissions.roles.intersect_with(row.unwrap_or_default().1.roles);
            }
            record
        };
        let locked_logins = self.secret_fingerprints.into_iter().filter_map(|(session, secret)| {
            let row_secret = get_fingerprint(rows.find_record(RecordKey::Login(session))?)?.1;
            let firm = rows.find_session_firm(session)?;
            (row_secret != secret).then(|| create_locked_login(session, firm, Default::default()))
        });
        let records = self.records.into_iter().map(|mut record| {
            match (rows.find_record(record.get_key()), &mut record) {
                (Some(ReferenceRecord::Firm(_, row)), ReferenceRecord::Firm(_, firm)) => {
                    firm.name.clone_from(&row.name);
                    firm.is_revoked |= row.is_revoked;
                    record
                }
                (Some(_), _) => record,
                (None, _) => deactivate_record(record.clone()).unwrap_or(record),
            }
        });
        // Of two records with the same key, the later one counts.
        let mut directory = Directory::default();
        directory.extend(self.fallback_records);
        directory.extend(
            rows.iterate_records().cloned().chain(records).chain(locked_logins).map(restrict_login),
        );
        Ok(directory)
    }
}

/// Returns what a node imports into a control group that has no settings yet, or `None` if it lacks
/// one of the CSV files, or the records of its restore.
pub fn load_initial_records(config: &ClusterConfig) -> Result<Option<Vec<ReferenceRecord>>> {
    if crate::standby::is_standby_directory(config) {
        return Ok(None);
    }
    let files = ReferenceFiles::load(config)?;
    if files.instruments.is_none() || files.firms.is_none() || files.logins.is_none() {
        return Ok(None);
    }
    let restored = RestoredRecords::read_file(config)?;
    let is_restored = restored.is_some();
    if config.is_restored && !is_restored {
        return Ok(None);
    }
    let instruments = files.instruments.as_deref().unwrap_or_default();
    lotus_config::check_totals_row(&config.instruments_file, instruments, |_| is_restored)?;
    ensure!(
        is_restored || instruments.len() <= MAX_INSTRUMENT_COUNT,
        "{} exceeds the limit of {MAX_INSTRUMENT_COUNT} instruments",
        config.instruments_file.display()
    );
    let mut directory = restored.unwrap_or_default().merge_files(&files)?;
    // The nodes of a cluster of 0.1.0 may retain more days than this node's file says.
    let pending = match is_restored || config.creating_release.is_some() {
        true => PendingRetention::default(),
        false => PendingRetention::ALL,
    };
    directory.extend([ReferenceRecord::Settings(pending.format_settings(&config.settings))]);
    Ok(Some(directory.iterate_records().cloned().collect()))
}
