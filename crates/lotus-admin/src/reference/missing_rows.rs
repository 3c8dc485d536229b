//! Finds the logins and instruments whose rows may have been deleted under release 0.1.0.
//!
//! Releases 0.2.0 and 0.3.0 kept those active, and only the operator can tell them from added ones.

use super::{Directory, ReferenceFiles};
use anyhow::{Result, ensure};
use lotus_access::{RecordKey, StoredRecords};
use lotus_config::ClusterConfig;
use lotus_journal::StateFile;

/// The most records that an error names.
const MAX_NAMED_ROW_COUNT: usize = 10;

/// Fails with `advice` unless `keys` is empty.
fn reject_missing_rows(config: &ClusterConfig, keys: &[RecordKey], advice: &str) -> Result<()> {
    let names = Vec::from_iter(keys.iter().take(MAX_NAMED_ROW_COUNT).map(ToString::to_string));
    ensure!(
        keys.is_empty(),
        "the files beside {} have no row for {} active logins and instruments, such as {}; {advice}",
        config.path.display(),
        keys.len(),
        names.join(", ")
    );
    Ok(())
}

/// Fails if a login or an instrument can trade in `directory`, and has no row in the files of `config`.
pub fn check_missing_rows(config: &ClusterConfig, directory: &Directory) -> Result<()> {
    let advice = "`lotus admin apply-files` lists them. Use `revoke-login` or `delist-instrument` \
                  for each that you had deleted, and then `lotus admin write-files` with that \
                  directory to keep the others";
    let keys = ReferenceFiles::load(config)?.list_missing_rows(directory);
    reject_missing_rows(config, &keys, advice)
}

/// Like [`check_missing_rows`], for the records in a stopped node's `state_file` that release 0.1.0
/// stored and no later one has changed. Before the first import, which suspends them, it passes.
pub fn check_format_1_rows(config: &ClusterConfig, state_file: &StateFile) -> Result<()> {
    let stored_records = StoredRecords::from(lotus_placement::read_saved_records(state_file));
    let format_1_records = stored_records.list_format_1_records();
    if format_1_records.is_empty() {
        return Ok(());
    }
    let (mut directory, mut original) = (Directory::default(), Directory::default());
    directory.extend(stored_records.decode_records());
    original.extend(format_1_records);
    if directory.find_record(RecordKey::Settings).is_none() {
        return Ok(());
    }
    let mut keys = ReferenceFiles::load(config)?.list_missing_rows(&directory);
    keys.retain(|&key| original.find_record(key) == directory.find_record(key));
    let advice = "release 0.1.0 stored them. With the previous release, use `revoke-login` or \
                  `delist-instrument` for each that you had deleted, and `lotus admin write-files` \
                  to keep the others. Give those files to one node, and start again";
    reject_missing_rows(config, &keys, advice)
}
