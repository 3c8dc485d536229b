//! Reads and validates a backup. `lotus restore` and `lotus journal verify` share these checks, so
//! a backup that passes the verification can be restored.

use super::{BACKUP_FORMAT_VERSION, read_json};
use crate::copies::{JournalCopy, read_complete_copies};
use crate::reference::{BACKUP_FILES, BackupReference};
use anyhow::{Context, Result, ensure};
use lotus_config::Settings;
use lotus_types::MAX_CLUSTER_VERSION;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

pub(super) const DESCRIPTION_FILE: &str = "backup.json";
/// The key of the hash of all other values of the description.
const CHECKSUM_KEY: &str = "checksum";
/// The first `format_version` with a checksum and fingerprints.
const FIRST_CHECKSUM_VERSION: u16 = 3;
/// The first cluster version that a description states. Release 0.4.0 refuses the unknown field.
pub(super) const FIRST_STATED_CLUSTER_VERSION: u16 = 5;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct BackupDescription {
    pub format_version: u16,
    /// The highest version of the commands, snapshots and records in the backup.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cluster_version: Option<u16>,
    pub node_count: u16,
    pub partition_count: u16,
    pub settings: Settings,
    /// Where the operator keeps the members' secrets, which the backup does not hold.
    #[serde(default)]
    pub logins_file: Option<PathBuf>,
    /// Where the operator's commands mark the firms that are revoked after the backup.
    #[serde(default)]
    pub firms_file: Option<PathBuf>,
    /// The absolute path of a relative `archive_directory`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive_path: Option<PathBuf>,
    /// Every request that was acknowledged before this time of the operator's machine is included.
    /// Formats 1 to 3 do not state it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub complete_until: Option<String>,
    /// The result of [`compute_fingerprints`]. Formats 1 and 2 have none.
    #[serde(default)]
    pub fingerprints: BTreeMap<String, String>,
}

impl BackupDescription {
    /// Returns the contents of the description file, with the checksum.
    pub fn format_file(&self) -> Result<Vec<u8>> {
        let mut value = serde_json::to_value(self)?;
        value[CHECKSUM_KEY] = compute_checksum(&value).into();
        Ok(serde_json::to_vec_pretty(&value)?)
    }
}

/// Returns the BLAKE3 hash of `value` as compact JSON with sorted keys.
fn compute_checksum(value: &Value) -> String {
    let mut value = value.clone();
    value.sort_all_objects();
    blake3::hash(value.to_string().as_bytes()).to_string()
}

/// Returns the BLAKE3 hash of each file of reference data, and the last index of each journal copy.
pub(super) fn compute_fingerprints(
    directory: &Path,
    copies: &[JournalCopy],
) -> Result<BTreeMap<String, String>> {
    let mut fingerprints = BTreeMap::new();
    for name in BACKUP_FILES {
        let path = directory.join(name);
        let bytes =
            std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        fingerprints.insert(name.to_owned(), blake3::hash(&bytes).to_string());
    }
    for copy in copies {
        let last_index = copy.store.get_group(copy.get_group()).get_last_position().index;
        fingerprints.insert(copy.name.to_string(), last_index.to_string());
    }
    Ok(fingerprints)
}

pub(super) struct Backup {
    pub description: BackupDescription,
    pub reference: BackupReference,
    /// One for each partition, in order.
    pub copies: Vec<JournalCopy>,
}

impl Backup {
    pub fn open(directory: &Path) -> Result<Self> {
        let (description, copies) =
            (read_description(directory)?, read_complete_copies(directory)?);
        let (expected_count, copy_count) =
            (description.partition_count, copies[0].name.partition_count);
        ensure!(
            copy_count == expected_count,
            "{DESCRIPTION_FILE} has partition_count {expected_count}, but the journals have {copy_count}"
        );
        for [first, second] in copies.array_windows() {
            ensure!(
                first.name.partition != second.name.partition,
                "{} has both {} and {}, so it mixes several backups; copy each into an empty directory",
                directory.display(),
                first.name,
                second.name
            );
        }
        copies.iter().try_for_each(JournalCopy::check_coverage)?;
        let fingerprints = compute_fingerprints(directory, &copies)?;
        for (name, expected) in &description.fingerprints {
            ensure!(
                fingerprints.get(name) == Some(expected),
                "{} is missing, damaged, edited or from another backup than {DESCRIPTION_FILE}",
                directory.join(name).display()
            );
        }
        let mut reference = BackupReference::read(directory, description.logins_file.as_deref())?;
        if let Some(path) = &description.firms_file {
            reference.adopt_firm_revocations(path);
        }
        Ok(Self { description, reference, copies })
    }
}

/// Fails if `directory` has any file that only a backup has, and cannot be restored.
pub(crate) fn check_backup(directory: &Path) -> Result<()> {
    if BACKUP_FILES.iter().chain([&DESCRIPTION_FILE]).any(|name| directory.join(name).exists()) {
        Backup::open(directory)?;
    }
    Ok(())
}

fn read_description(backup_directory: &Path) -> Result<BackupDescription> {
    let path = backup_directory.join(DESCRIPTION_FILE);
    let mut value: Value = read_json(&path).context("this is no complete backup")?;
    let (version, path) = (&value["format_version"], path.display());
    ensure!(
        (1..=BACKUP_FORMAT_VERSION).any(|supported| *version == supported),
        "{path} has format version {version}; this build reads versions 1 to {BACKUP_FORMAT_VERSION}"
    );
    let needs_checksum = version.as_u64() >= Some(FIRST_CHECKSUM_VERSION.into());
    let checksum = value.as_object_mut().and_then(|object| object.remove(CHECKSUM_KEY));
    // A checksum is verified in every version, because format_version itself can be damaged.
    ensure!(
        checksum.map_or(!needs_checksum, |checksum| checksum == compute_checksum(&value)),
        "{path} is damaged or edited: its {CHECKSUM_KEY} is missing or does not match"
    );
    let cluster_version = &value["cluster_version"];
    ensure!(
        cluster_version.as_u64() <= Some(MAX_CLUSTER_VERSION.into()),
        "{path} has cluster version {cluster_version}, but this build supports at most \
         {MAX_CLUSTER_VERSION}; use the release that wrote the backup, or a later one"
    );
    serde_json::from_value(value).with_context(|| format!("cannot read {path}"))
}
