//! The reference data in a backup, and its restore.
//!
//! A backup has the three CSV files, with hashes in place of the secrets, and a list of the records
//! that those cannot express. The records take precedence.

use super::files::{compute_hashes, deactivate_record};
use super::first_start::{RestoredRecords, create_locked_login};
use super::samples::load_operator_files;
use super::{Directory, ReferenceFiles};
use crate::read_json;
use anyhow::{Context, Result, bail};
use lotus_access::{MissingRow, RecordKey, ReferenceRecord, SecretHashes};
use lotus_config::{
    ClusterConfig, Credential, Settings, Transaction, WriteMode, read_firms, read_login_rows,
    read_venue_instruments, write_file,
};
use lotus_types::FirmId;
use serde::{Deserialize, Deserializer};
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

/// The file of a backup with the limits of firms, and with everything that is revoked or delisted.
pub const BACKUP_RECORDS_FILE: &str = "reference.json";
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
    let is_missing = |&record: &&ReferenceRecord| match record {
        ReferenceRecord::Settings(_) => false,
        // The revocation must take precedence over the row of an older firms file.
        ReferenceRecord::Firm(_, firm) if firm.is_revoked => true,
        _ => rows.find_record(record.get_key()) != Some(record),
    };
    let text = serde_json::to_vec(&Vec::from_iter(directory.iterate_records().filter(is_missing)))?;
    write_file(&backup_directory.join(BACKUP_RECORDS_FILE), &text, WriteMode::Create)?;
    directory.resolve_settings(&config.settings)
}

/// Parses a list of records of any format. Format 3 also lists replaced secrets, which it skips.
pub(super) fn parse_records<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<ReferenceRecord>, D::Error> {
    let values = Vec::<Value>::deserialize(deserializer)?.into_iter();
    (values.filter(|value| value.get("retired_secrets").is_none()))
        .map(|value| serde_json::from_value(value).map(ReferenceRecord::upgrade_format))
        .collect::<Result<_, _>>()
        .map_err(serde::de::Error::custom)
}

/// Reads the records of a backup or of `lotus admin export-reference`.
pub fn read_reference_records(path: &Path) -> Result<Vec<ReferenceRecord>> {
    parse_records(read_json::<Value>(path)?)
        .with_context(|| format!("cannot parse {}", path.display()))
}

/// Adds each [`MissingRow`] of `records`. Only a backup of format 1 has active records without `rows`.
fn suspend_records_without_rows(records: &mut Vec<ReferenceRecord>, rows: &Directory) {
    let (mut backup, mut missing_rows) = (Directory::default(), Vec::new());
    backup.extend(records.iter().cloned());
    for record in records.iter_mut() {
        if backup.is_active(record) && rows.find_record(record.get_key()).is_none() {
            missing_rows.extend(MissingRow::from_record(record));
            if let ReferenceRecord::Login(_, login) = record {
                login.hashes = Some(SecretHashes::SUSPENDED);
            }
        }
    }
    records.extend(missing_rows.into_iter().map(ReferenceRecord::MissingRow));
}

/// Returns as locked each login of `files` for which the logins file at `path` has another secret
/// or no row.
fn lock_disputed_logins(files: &ReferenceFiles, path: &Path) -> Result<Vec<ReferenceRecord>> {
    let other_rows = read_login_rows(path, None, |_| Some(Credential::ABSENT))?;
    let credentials =
        BTreeMap::from_iter(other_rows.iter().map(|row| (row.session, row.credential)));
    let disputed_rows = files.logins.iter().flatten().filter(|row| {
        compute_hashes(row.credential) != SecretHashes::SUSPENDED
            && credentials.get(&row.session).is_none_or(|&other| {
                other != Credential::ABSENT
                    && compute_hashes(other) != compute_hashes(row.credential)
            })
    });
    Ok(disputed_rows
        .map(|row| create_locked_login(row.session, row.firm, row.permissions))
        .collect())
}

/// Removes each role of the backup that the logins file at `path` has withdrawn since.
fn withdraw_roles(files: &mut ReferenceFiles, path: &Path) -> Result<()> {
    let other_rows = read_login_rows(path, None, |_| Some(Credential::ABSENT))?;
    let roles =
        BTreeMap::from_iter(other_rows.iter().map(|row| (row.session, row.permissions.roles)));
    for row in files.logins.iter_mut().flatten() {
        let other_roles = roles.get(&row.session).copied().unwrap_or_default();
        row.permissions.roles = row.permissions.roles.intersect_with(other_roles);
    }
    Ok(())
}

/// Returns a notice for each way in which `restored` differs from `backup`.
fn describe_differences(backup: &Directory, restored: &Directory) -> Vec<String> {
    let mut keys = BTreeMap::<_, Vec<_>>::new();
    for record in restored.iterate_records() {
        let (key, previous) = (record.get_key(), backup.find_record(record.get_key()));
        let effect = match record {
            ReferenceRecord::Login(_, login) if login.is_locked() => {
                "locked until `lotus admin replace-secret`, because the logins file of this cluster \
                 or of the original one does not confirm the backup's secret"
            }
            ReferenceRecord::Login(_, login) if login.is_suspended() => {
                "suspended until `lotus admin keep-login`, because release 0.1.0 had no row for it"
            }
            _ if previous == Some(record) => continue,
            _ if previous.is_none() => "added, because the files have it and the backup does not",
            _ if deactivate_record(record.clone()).as_ref() == Some(record) => {
                "revoked or delisted, because the files omit it or mark it so"
            }
            _ => "as in the files, which differ from the backup",
        };
        keys.entry(effect).or_default().push(key.to_string());
    }
    keys.into_iter().map(|(effect, keys)| format!("{}: {effect}", keys.join(", "))).collect()
}

/// What a restore does with the backup's logins, of which it cannot know whether they were revoked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnconfirmedLogins {
    /// They are valid as in the backup.
    Keep,
    /// They keep their orders, and are refused until each has a new secret.
    Lock,
}

/// The instruments, firms and logins of a backup.
pub(crate) struct BackupReference {
    files: ReferenceFiles,
    records: Vec<ReferenceRecord>,
    /// The firms that the original cluster's firms file marks as revoked.
    revoked_firms: Vec<FirmId>,
}

impl BackupReference {
    /// The secrets come from `original_logins_file`, if this machine has that file. A login about
    /// which it disagrees with the backup is locked.
    pub fn read(backup_directory: &Path, original_logins_file: Option<&Path>) -> Result<Self> {
        let [instruments, firms, logins] = TABLE_FILES.map(|name| backup_directory.join(name));
        let mut records = read_reference_records(&backup_directory.join(BACKUP_RECORDS_FILE))?;
        let (instruments, reference_prices) = read_venue_instruments(&instruments)?;
        let mut files = ReferenceFiles {
            instruments: Some(instruments),
            reference_prices,
            firms: Some(read_firms(&firms)?),
            logins: Some(read_login_rows(&logins, None, |_| None)?),
        };
        suspend_records_without_rows(&mut records, &files.create_directory());
        files.update_rows(records.iter());
        records.extend(files.add_missing_firms());
        // A damaged file counts as an absent one, so that it does not prevent the restore.
        if let Some(path) = original_logins_file {
            let _ = files.insert_secrets_from(path);
            if withdraw_roles(&mut files, path).is_ok() {
                records.extend(lock_disputed_logins(&files, path).unwrap_or_default());
            }
        }
        Ok(Self { files, records, revoked_firms: Vec::new() })
    }

    /// Keeps each firm revoked that the original cluster's firms file marks so, if this machine has
    /// that file and it is readable.
    pub fn adopt_firm_revocations(&mut self, original_firms_file: &Path) {
        let Ok(firms) = read_firms(original_firms_file) else { return };
        self.revoked_firms = firms.iter().filter(|it| it.is_revoked).map(|it| it.id).collect();
    }

    /// Applies `choice` to the backup's valid logins, and returns notices. Fails without a `choice`.
    ///
    /// Files can withdraw access but never confirm it, because each operator's files lack the
    /// revocations that were made with another `--dir`.
    pub fn resolve_unconfirmed_logins(
        &mut self,
        choice: Option<UnconfirmedLogins>,
    ) -> Result<Vec<String>> {
        let mut rows = self.files.logins.iter().flatten().peekable();
        match choice {
            _ if rows.peek().is_none() => Ok(Vec::new()),
            Some(UnconfirmedLogins::Lock) => {
                self.records.extend(
                    rows.filter(|row| compute_hashes(row.credential) != SecretHashes::SUSPENDED)
                        .map(|row| create_locked_login(row.session, row.firm, row.permissions)),
                );
                Ok(Vec::new())
            }
            Some(UnconfirmedLogins::Keep) => Ok(vec![
                "the firms and logins are valid as in the backup and the files, which the restore \
                 cannot verify; repeat each later revoke-login, revoke-firm and replace-secret, \
                 including those with another --dir, before members can reach the gateways"
                    .to_owned(),
            ]),
            None => bail!(
                "no file shows which firms and logins were revoked after the backup, because each \
                 lacks the changes that were made with another --dir. Add `--unconfirmed-logins lock` \
                 to refuse each login until `lotus admin replace-secret`, or `--unconfirmed-logins \
                 keep` to accept each secret of the backup that no file withdraws"
            ),
        }
    }

    /// Gives a cluster that was never started each file in which the operator has put no rows.
    /// Returns a notice for each way in which its first start will differ from the backup.
    pub fn restore_files(
        self,
        config: &ClusterConfig,
        transaction: &mut Transaction,
    ) -> Result<Vec<String>> {
        let Self { mut files, mut records, revoked_firms } = self;
        let operator_files = load_operator_files(config)?;
        let mut backup = files.create_directory();
        backup.extend(records.iter().cloned());
        let revocations = Vec::from_iter(revoked_firms.into_iter().filter_map(|firm| {
            deactivate_record(backup.find_record(RecordKey::Firm(firm))?.clone())
        }));
        files.update_rows(revocations.iter());
        records.extend(revocations);
        let restored = RestoredRecords::new(config, &files, records);
        restored.store_file(config, transaction)?;

        files.instruments.take_if(|_| operator_files.instruments.is_some());
        files.firms.take_if(|_| operator_files.firms.is_some());
        files.logins.take_if(|_| operator_files.logins.is_some());
        if let (Some(logins), Some(firms)) = (&mut files.logins, operator_files.firms) {
            let firm_ids = BTreeSet::from_iter(firms.iter().map(|firm| firm.id));
            logins.retain(|row| firm_ids.contains(&row.firm));
        }
        transaction.track_files(&[
            &config.instruments_file,
            &config.firms_file,
            &config.logins_file,
            &config.get_login_hashes_file(),
        ])?;
        files.store_files(config)?;
        Ok(describe_differences(&backup, &restored.merge_files(&ReferenceFiles::load(config)?)?))
    }
}
