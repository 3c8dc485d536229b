//! Copies the start of an archived copy whose later entries a restore may have discarded.
//!
//! The results are pieces in `NEW_ID-earlier`, beside the restored cluster's directory `NEW_ID`, which
//! links to them as to those of any other cluster.

use super::archive_links::create_directory_like;
use crate::day_parts::parse_name;
use anyhow::{Context, Result};
use lotus_journal::Archive;
use lotus_partition::journal_copy::INCOMPLETE_PREFIX;
use std::fs;
use std::io;
use std::ops::RangeInclusive;
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::{Path, PathBuf};

fn get_prefix_directory(cluster_directory: &Path) -> PathBuf {
    let mut path = cluster_directory.as_os_str().to_owned();
    path.push("-earlier");
    path.into()
}

/// Removes what a killed restore has written for `cluster_directory`, perhaps from another backup.
pub(super) fn remove_prefixes(cluster_directory: &Path) -> io::Result<()> {
    let directory = get_prefix_directory(cluster_directory);
    if directory.exists() { fs::remove_dir_all(directory) } else { Ok(()) }
}

/// Copies `indexes` of `archive`, which is the copy in `source`. Returns the path of the new copy.
pub(super) fn write_prefix(
    source: &Path,
    archive: &Archive,
    indexes: RangeInclusive<u64>,
    cluster_directory: &Path,
    report_progress: impl Fn(),
) -> Result<PathBuf> {
    let (period, name) = source.parent().zip(source.file_name()).context("expected a copy")?;
    let prefix = if parse_name(period).is_some() { INCOMPLETE_PREFIX } else { "" };
    let period_name = period.file_name().unwrap_or_default().to_string_lossy();
    let directory = get_prefix_directory(cluster_directory);
    let parent = directory.join(format!("{prefix}{period_name}"));
    create_directory_like(&directory, period)?;
    create_directory_like(&parent, period)?;
    let (path, first_index) = (parent.join(name), *indexes.start());
    let write_copy = || {
        let mut copy = archive.start_copy(&path, indexes, Vec::new())?;
        if !archive.contains_entry(first_index) {
            copy.omit_first_entry();
        }
        while copy.copy_part()? {
            report_progress();
        }
        copy.finish()?;
        anyhow::Ok(copy_owner(&path, &source.metadata()?)?)
    };
    write_copy().inspect_err(|_| _ = fs::remove_dir_all(&path))?;
    Ok(path)
}

/// The nodes must be able to read the tree at `path`, and may run as another user than the restore.
fn copy_owner(path: &Path, template: &fs::Metadata) -> io::Result<()> {
    let metadata = path.symlink_metadata()?;
    if metadata.uid() == template.uid() {
        return Ok(());
    } else if metadata.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| copy_owner(&entry?.path(), template))?;
    }
    lchown(path, Some(template.uid()), Some(template.gid()))
}
