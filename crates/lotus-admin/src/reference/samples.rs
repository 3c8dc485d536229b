//! Records which CSV files `lotus init` has filled with samples. A restore replaces only those.

use super::ReferenceFiles;
use crate::read_json;
use anyhow::Result;
use lotus_access::RecordKey;
use lotus_config::{ClusterConfig, Transaction, WriteMode, write_file};

/// Beside the cluster file. It has the hash of each file of samples, so an edit ends that state.
const SAMPLES_FILE: &str = "samples.json";

/// Returns the hashes of the instruments, firms and logins, with `None` where there is no row.
fn hash_tables(files: &ReferenceFiles) -> Result<[Option<String>; 3]> {
    let mut hashers: [Option<blake3::Hasher>; 3] = Default::default();
    for record in files.iterate_records() {
        let table_index = match record.get_key() {
            RecordKey::Instrument(_) => 0,
            RecordKey::Firm(_) => 1,
            _ => 2,
        };
        hashers[table_index].get_or_insert_default().update(&serde_json::to_vec(&record)?);
    }
    Ok(hashers.map(|hasher| Some(hasher?.finalize().to_string())))
}

/// Records which of the instruments, firms and logins in `files`, in that order, `are_samples`.
pub fn record_sample_files(
    config: &ClusterConfig,
    files: &ReferenceFiles,
    are_samples: [bool; 3],
    transaction: &mut Transaction,
) -> Result<()> {
    let tables = hash_tables(files)?.into_iter().zip(are_samples);
    let hashes = Vec::from_iter(tables.filter_map(|(hash, is_sample)| hash.filter(|_| is_sample)));
    if hashes.is_empty() {
        return Ok(());
    }
    let path = config.path.with_file_name(SAMPLES_FILE);
    transaction.track_files(&[&path])?;
    Ok(write_file(&path, &serde_json::to_vec(&hashes)?, WriteMode::Replace)?)
}

/// Reads the files of `config` that have rows from the operator.
pub(super) fn load_operator_files(config: &ClusterConfig) -> Result<ReferenceFiles> {
    let mut files = ReferenceFiles::load_without_logins(config)?;
    let (path, logins_file) =
        (config.path.with_file_name(SAMPLES_FILE), config.select_logins_file());
    if logins_file.exists() {
        // Samples need not match the operator's other files, so the firms are not checked.
        files.logins = Some(lotus_config::read_login_rows(&logins_file, None, |_| None)?);
    }
    let sample_hashes: Vec<String> = if path.exists() { read_json(&path)? } else { Vec::new() };
    let are_samples =
        hash_tables(&files)?.map(|hash| hash.is_none_or(|hash| sample_hashes.contains(&hash)));
    files.instruments.take_if(|_| are_samples[0]);
    files.firms.take_if(|_| are_samples[1]);
    files.logins.take_if(|_| are_samples[2]);
    Ok(files)
}
