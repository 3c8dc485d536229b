//! The reference data in a backup, and the records with which a new or restored venue starts.
//!
//! A backup has the three CSV files, with hashes in place of the secrets, and a list of the records
//! that those cannot express. The records take precedence.

use super::{Directory, ReferenceFiles};
use crate::read_json;
use anyhow::{Result, ensure};
use lotus_access::{RecordKey, ReferenceRecord};
use lotus_config::{
    ClusterConfig, Settings, Transaction, WriteMode, read_firms, read_instruments, read_login_rows,
    write_file,
};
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
        // An outdated logins file at the first start must not reinstate a retired secret.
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
        write_file(&path, &serde_json::to_vec(&self.records)?, WriteMode::Replace)?;
        self.files.store_files(config)
    }
}

/// Returns what a node imports into a control group that has no settings yet, or `None` if it lacks
/// one of the CSV files. Of two records with the same key, the first counts.
pub fn load_initial_records(config: &ClusterConfig) -> Result<Option<Vec<ReferenceRecord>>> {
    let files = ReferenceFiles::load(config)?;
    if files.instruments.is_none() || files.firms.is_none() || files.logins.is_none() {
        return Ok(None);
    }
    let path = config.path.with_file_name(RESTORED_RECORDS_FILE);
    let is_restored = path.exists();
    ensure!(
        is_restored || !config.is_restored,
        "{} is missing, but the first start after a restore needs its revocations and limits; copy \
         it from the restored directory",
        path.display()
    );
    let instruments = files.instruments.as_deref().unwrap_or_default();
    lotus_config::check_totals_row(&config.instruments_file, instruments, |_| is_restored)?;
    let mut records = if is_restored { read_json(&path)? } else { Vec::new() };
    records.push(ReferenceRecord::Settings(config.settings.format_venue_settings()));
    records.extend(files.iterate_records());
    Ok(Some(records))
}
