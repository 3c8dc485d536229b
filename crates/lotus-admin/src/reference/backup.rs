//! The reference data in a backup, and the records with which a new or restored venue starts.
//!
//! A backup has the three CSV files, with hashes in place of the secrets, and a list of the records
//! that those cannot express. The records take precedence.

use super::{Directory, ReferenceFiles};
use crate::read_json;
use anyhow::{Context, Result, bail};
use lotus_access::{RecordKey, ReferenceRecord, get_fingerprint, merge_retired_secrets};
use lotus_config::{
    ClusterConfig, Settings, Transaction, WriteMode, read_firms, read_instruments, read_login_rows,
    write_file,
};
use lotus_journal::ClusterId;
use lotus_types::SessionId;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::path::Path;

/// The file of a backup with the limits of firms, and with everything that is revoked or delisted.
pub const BACKUP_RECORDS_FILE: &str = "reference.json";
/// Its copy beside the cluster file of a restored venue.
const RESTORED_RECORDS_FILE: &str = "restored-reference.json";
const TABLE_FILES: [&str; 3] = ["instruments.csv", "firms.csv", "logins.csv"];
/// The files of reference data in a backup.
pub(crate) const BACKUP_FILES: [&str; 4] =
    [TABLE_FILES[0], TABLE_FILES[1], TABLE_FILES[2], BACKUP_RECORDS_FILE];

/// Writes the reference data in effect into `backup_directory`, and returns the settings in effect.
pub(crate) fn back_up_reference(
    config: &ClusterConfig,
    backup_directory: &Path,
    transaction: &mut Transaction,
) -> Result<Settings> {
    transaction.track_new_paths(BACKUP_FILES.map(|name| backup_directory.join(name)))?;
    let directory = Directory::fetch_with_logins(config)?;
    let files = ReferenceFiles::from_directory(&directory);
    files.write_files(TABLE_FILES.map(|name| backup_directory.join(name)))?;
    let rows = files.create_directory();
    let is_missing = |&record: &&ReferenceRecord| {
        !matches!(record, ReferenceRecord::Settings(_))
            && rows.find_record(record.get_key()) != Some(record)
    };
    let text = serde_json::to_vec(&Vec::from_iter(directory.iterate_records().filter(is_missing)))?;
    write_file(&backup_directory.join(BACKUP_RECORDS_FILE), &text, WriteMode::Create)?;
    directory.resolve_settings(&config.settings)
}

/// The contents of [`RESTORED_RECORDS_FILE`].
#[derive(Default, Serialize, Deserialize)]
struct RestoredRecords {
    cluster_id: String,
    records: Vec<ReferenceRecord>,
    /// The secrets that were in effect at the backup.
    #[serde(default)]
    secret_fingerprints: Vec<(SessionId, u64)>,
    /// Each row of the backup as revoked or delisted, in case the files of the first start omit it.
    #[serde(default)]
    fallback_records: Vec<ReferenceRecord>,
}

/// The instruments, firms and logins of a backup.
pub(crate) struct BackupReference {
    files: ReferenceFiles,
    records: Vec<ReferenceRecord>,
}

impl BackupReference {
    /// The secrets come from `original_logins_file`, if this machine has that file.
    pub fn read(backup_directory: &Path, original_logins_file: Option<&Path>) -> Result<Self> {
        let [instruments, firms, logins] = TABLE_FILES.map(|name| backup_directory.join(name));
        let records: Vec<_> = read_json(&backup_directory.join(BACKUP_RECORDS_FILE))?;
        let mut records: Vec<_> =
            records.into_iter().map(ReferenceRecord::upgrade_format).collect();
        let (instruments, reference_prices) = read_instruments(&instruments)?;
        let mut files = ReferenceFiles {
            instruments: Some(instruments),
            reference_prices,
            firms: Some(read_firms(&firms)?),
            logins: Some(read_login_rows(&logins, None, |_| None)?),
        };
        files.update_rows(records.iter());
        records.extend(files.add_missing_firms());
        // For `load_initial_records`, in case the logins file then has a retired secret.
        let directory = files.create_directory();
        let logins = records.iter().filter_map(|record| match record {
            ReferenceRecord::RetiredSecrets(session, _) => {
                directory.find_record(RecordKey::Login(*session)).cloned()
            }
            _ => None,
        });
        records.extend(Vec::from_iter(logins));
        if let Some(path) = original_logins_file {
            // No node needs the secrets, so a damaged file must not prevent the restore.
            let _ = files.insert_secrets_from(path);
        }
        Ok(Self { files, records })
    }

    /// Replaces the files of a cluster that was never started, and keeps their matching secrets.
    pub fn restore_files(
        mut self,
        config: &ClusterConfig,
        transaction: &mut Transaction,
    ) -> Result<()> {
        self.files.insert_secrets_from(&config.logins_file)?;
        let path = config.path.with_file_name(RESTORED_RECORDS_FILE);
        transaction.track_files(&[
            &path,
            &config.instruments_file,
            &config.firms_file,
            &config.logins_file,
            &config.get_login_hashes_file(),
        ])?;
        let cluster_id = ClusterId(config.cluster_id).to_string();
        let secret_fingerprints =
            Vec::from_iter(self.files.iterate_records().filter_map(|record| {
                let RecordKey::Login(session) = record.get_key() else { return None };
                Some((session, u64::from_le_bytes(get_fingerprint(&record)?)))
            }));
        let fallback_records = self.files.iterate_records().filter_map(deactivate_record).collect();
        let value = RestoredRecords {
            cluster_id,
            records: self.records,
            secret_fingerprints,
            fallback_records,
        };
        write_file(&path, &serde_json::to_vec(&value)?, WriteMode::Replace)?;
        self.files.store_files(config)
    }
}

/// Returns `record` as revoked or delisted, or `None` if it needs no row.
fn deactivate_record(mut record: ReferenceRecord) -> Option<ReferenceRecord> {
    match &mut record {
        ReferenceRecord::Listing(listing) if !listing.instrument.symbol.is_reserved() => {
            listing.is_delisted = true;
        }
        ReferenceRecord::Firm(_, firm) => firm.is_revoked = true,
        ReferenceRecord::Login(_, login) => login.hashes = None,
        _ => return None,
    }
    Some(record)
}

/// Returns `None` if the file is absent, or was left by another cluster.
fn read_restored_records(config: &ClusterConfig) -> Result<Option<RestoredRecords>> {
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
    let restored: RestoredRecords = serde_json::from_value(value)
        .with_context(|| format!("cannot parse {}", path.display()))?;
    Ok((restored.cluster_id == cluster_id).then_some(restored))
}

/// Returns the lists of retired secrets that gain a secret of the backup, because its row in `rows`
/// has another or is missing.
fn retire_superseded_secrets(restored: &RestoredRecords, rows: Directory) -> Vec<ReferenceRecord> {
    let mut imported = rows;
    imported.extend(restored.records.iter().cloned());
    let lists = restored.secret_fingerprints.iter().filter_map(|&(session, fingerprint)| {
        let fingerprint = fingerprint.to_le_bytes();
        let older = match imported.find_record(RecordKey::RetiredSecrets(session)) {
            Some(ReferenceRecord::RetiredSecrets(_, fingerprints)) => fingerprints.clone(),
            _ => Vec::new(),
        };
        let current = imported.find_record(RecordKey::Login(session)).and_then(get_fingerprint);
        (current != Some(fingerprint))
            .then(|| merge_retired_secrets(session, vec![fingerprint], older))
    });
    lists.collect()
}

/// Fails if one of `rows` gives a session of the backup to another firm. The partitions would keep its
/// orders for the former firm, and refuse its logins.
fn check_session_firms(restored: &RestoredRecords, rows: &Directory) -> Result<()> {
    // A revoked login has no row in the backup.
    for record in restored.fallback_records.iter().chain(&restored.records) {
        if let ReferenceRecord::Login(session, login) = record
            && let Some(firm) = rows.find_session_firm(*session).filter(|&firm| firm != login.firm)
        {
            bail!(
                "in the logins file, session {session} has firm {firm}, but belongs to firm {} \
                 permanently; use a new session id",
                login.firm
            );
        }
    }
    Ok(())
}

/// Revokes or delists each of `records` that `rows` omit.
fn deactivate_omitted_records(records: &mut [ReferenceRecord], rows: &Directory) {
    for record in records.iter_mut().filter(|record| rows.find_record(record.get_key()).is_none()) {
        if let Some(inactive_record) = deactivate_record(record.clone()) {
            *record = inactive_record;
        }
    }
}

/// Removes each login of the backup that has a secret, unless `rows` would give it a retired one.
fn remove_superseded_logins(records: &mut Vec<ReferenceRecord>, rows: &Directory) {
    let mut backup = Directory::default();
    backup.extend(records.iter().cloned());
    records.retain(|record| {
        let RecordKey::Login(session) = record.get_key() else { return true };
        let row = rows.find_record(record.get_key());
        get_fingerprint(record).is_none()
            || backup
                .find_record(RecordKey::RetiredSecrets(session))
                .is_none_or(|retired| row.is_some_and(|login| retired.has_retired_secret_of(login)))
    });
}

/// Returns what a node imports into a control group that has no settings yet, or `None` if it lacks
/// one of the CSV files, or the records of its restore. Of two records with the same key, the first
/// counts.
pub fn load_initial_records(config: &ClusterConfig) -> Result<Option<Vec<ReferenceRecord>>> {
    let files = ReferenceFiles::load(config)?;
    if files.instruments.is_none() || files.firms.is_none() || files.logins.is_none() {
        return Ok(None);
    }
    let records = read_restored_records(config)?;
    let is_restored = records.is_some();
    if config.is_restored && !is_restored {
        return Ok(None);
    }
    let instruments = files.instruments.as_deref().unwrap_or_default();
    lotus_config::check_totals_row(&config.instruments_file, instruments, |_| is_restored)?;
    let mut restored = records.unwrap_or_default();
    let rows = files.create_directory();
    check_session_firms(&restored, &rows)?;
    deactivate_omitted_records(&mut restored.records, &rows);
    remove_superseded_logins(&mut restored.records, &rows);
    let mut records = retire_superseded_secrets(&restored, rows);
    records.extend(restored.records);
    records.push(ReferenceRecord::Settings(config.settings.format_venue_settings()));
    records.extend(files.iterate_records());
    records.extend(restored.fallback_records);
    Ok(Some(records))
}
