//! Gives a restored cluster the archived history that precedes its backup.

use super::copy_prefixes::{remove_prefixes, write_prefix};
use super::earlier_copies::ArchivedPeriods;
use crate::copies::{Copies, JournalCopy, LINK_PREFIX};
use crate::day_parts::parse_name;
use anyhow::{Context, Result, anyhow, bail};
use lotus_config::ClusterConfig;
use lotus_journal::ClusterId;
use std::fs;
use std::os::unix::fs::{MetadataExt, lchown, symlink};
use std::path::{Component, Path, PathBuf};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

/// The time without progress after which the archive counts as hung.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns the resolved path of `archive_directory`, if the setting is a relative path.
pub(super) fn resolve_relative_archive(config: &ClusterConfig) -> Option<PathBuf> {
    let path = config.settings.archive_directory.as_ref().filter(|path| path.is_relative())?;
    Some(resolve_path(&std::path::absolute(config.path.with_file_name(path)).ok()?))
}

/// Removes the links and `..` from the absolute `path`, which need not exist. The result stays valid
/// if a directory that `path` only passes through is deleted.
fn resolve_path(path: &Path) -> PathBuf {
    path.components().fold(PathBuf::new(), |mut resolved, component| {
        match component {
            Component::ParentDir => _ = resolved.pop(),
            _ => resolved.push(component),
        }
        resolved.canonicalize().unwrap_or(resolved)
    })
}

/// Creates the links of the cluster `config`, which was restored from `copies`, and returns notices.
/// `old_path` is the old cluster's archive, if its setting was relative.
pub(super) fn link_old_archive(
    config: &ClusterConfig,
    old_path: Option<PathBuf>,
    copies: Vec<JournalCopy>,
) -> Vec<String> {
    let paths = old_path.zip(resolve_relative_archive(config));
    let mut notices = Vec::from_iter(paths.and_then(|(old, new)| link_archives(&old, &new)));
    if let Some(path) = &config.settings.archive_directory {
        let name = ClusterId(config.cluster_id).to_string();
        let directory = config.path.with_file_name(path).join(name);
        let result = link_with_timeout(directory.clone(), copies);
        notices.extend(result.unwrap_or_else(|error| vec![describe_failure(&directory, error)]));
    }
    notices
}

fn describe_failure(directory: &Path, error: anyhow::Error) -> String {
    format!(
        "cannot link the earlier parts of the backup's days into {}: {error:#}; if there are \
         any, copy them there from the old cluster's directory before you export those days",
        directory.display()
    )
}

/// Links each cluster's directory in the old archive `source` into the new one, `target`, where the
/// nodes read the earlier parts of a cut day. Returns a notice, unless no link is needed.
fn link_archives(source: &Path, target: &Path) -> Option<String> {
    let create_links = || {
        let mut names = Vec::new();
        for entry in fs::read_dir(source)? {
            names.push(entry?.file_name());
        }
        for name in names.iter().filter(|name| !target.join(name).exists()) {
            fs::create_dir_all(target)?;
            symlink(resolve_path(&source.join(name)), target.join(name))?;
        }
        // A killed restore may have created some of the links.
        names.retain(|name| source != target && target.join(name).is_symlink());
        std::io::Result::Ok(names.len())
    };
    let (source, target) = (source.display(), target.display());
    match create_links() {
        Ok(0) => None,
        Ok(_) => Some(format!("{target} links to the archived days in {source}; keep them")),
        Err(error) => Some(format!(
            "cannot link the archived days in {source}: {error}; if there are any, copy them to {target}"
        )),
    }
}

/// Returns a notice for each range of entries that it cannot link.
fn link_with_timeout(directory: PathBuf, copies: Vec<JournalCopy>) -> Result<Vec<String>> {
    let histories =
        Vec::from_iter(copies.iter().map(|copy| (copy.name.partition, copy.get_archive())));
    let needs_links = copies.iter().any(|copy| copy.get_archive().get_coverage().first_index > 1);
    let old_directory = directory.with_file_name(copies[0].cluster_id.to_string());
    let journals = Copies { finished: copies, ..Copies::default() }.into_journals();
    let mut first_day_number = u32::MAX;
    for (partition, _) in histories.iter().filter(|_| needs_links) {
        first_day_number = first_day_number.min(journals.load_start_position(*partition)?.period.0);
    }
    let (sender, receiver) = channel();
    let thread = std::thread::spawn(move || {
        remove_links(&directory)?;
        remove_prefixes(&directory)?;
        if !needs_links {
            return Ok(Vec::new());
        }
        let periods = ArchivedPeriods::find(&old_directory, first_day_number)?;
        let (mut notices, mut incomplete_partitions) = (Vec::new(), Vec::new());
        for history @ (partition, _) in histories {
            let report_progress = || _ = sender.send(());
            let mut copies = periods.select_copies(&journals, history, report_progress)?;
            for (sources, indexes) in copies.prefixes {
                let mut results = sources.iter().map(|(path, archive)| {
                    write_prefix(path, archive, indexes.clone(), &directory, report_progress)
                        .map_err(|error| {
                            notices.push(format!("cannot copy {}: {error:#}", path.display()))
                        })
                });
                match results.find_map(Result::ok) {
                    Some(path) => copies.paths.push((path, Some(*indexes.start()))),
                    None => copies.gaps.push(indexes.start() + 1..=*indexes.end()),
                }
            }
            for (path, first_index) in copies.paths {
                link_copy(&path, first_index, &directory)?;
                _ = sender.send(());
            }
            notices.extend(copies.gaps.iter().rev().map(|gap| {
                format!(
                    "no copy that can be linked replays entries {} to {} of partition {partition}, \
                     so the exports of {} lack them",
                    gap.start(),
                    gap.end(),
                    directory.display()
                )
            }));
            incomplete_partitions.extend((!copies.has_day_start).then_some(partition.0));
        }
        if !incomplete_partitions.is_empty() {
            let error = anyhow!(
                "no intact copies lead partitions {incomplete_partitions:?} back to the start of day {first_day_number}"
            );
            notices.push(describe_failure(&directory, error));
        }
        Ok(notices)
    });
    loop {
        match receiver.recv_timeout(ARCHIVE_TIMEOUT) {
            Ok(()) => {}
            Err(RecvTimeoutError::Timeout) => bail!("no response within {ARCHIVE_TIMEOUT:?}"),
            Err(RecvTimeoutError::Disconnected) => {
                return thread.join().ok().context("it panicked")?;
            }
        }
    }
}

/// Removes what a killed restore has linked into the new cluster's `directory`, perhaps for another
/// backup.
fn remove_links(directory: &Path) -> std::io::Result<()> {
    let list_paths =
        |path: &Path| path.read_dir().into_iter().flatten().flatten().map(|it| it.path());
    for period in list_paths(directory) {
        list_paths(&period).filter(|path| path.is_symlink()).try_for_each(fs::remove_file)?;
        // This fails if the operator has put a copy there.
        _ = fs::remove_dir(period);
    }
    Ok(())
}

/// Links `directory/PERIOD/NAME` to `path`, which is `OLD_ID/PERIOD/NAME` beside `directory`. Under the
/// old id, the parts that follow it can have breaks which the restore has discarded.
///
/// A piece is always named by its `first_index`, because the new cluster may archive its own first
/// piece of that period under the plain name.
fn link_copy(path: &Path, first_index: Option<u64>, directory: &Path) -> Result<()> {
    let relative_path = path.strip_prefix(directory.with_file_name(""))?;
    let [old_id, period, name] = Vec::from_iter(relative_path)[..] else {
        bail!("{} is not the path of a copy", path.display());
    };
    let mut period = period.to_string_lossy().into_owned();
    if let Some(index) = first_index
        && parse_name(period.as_ref()).is_none()
        && !period.contains("-from-")
    {
        period += &format!("-from-{index}");
    }
    let (old_directory, parent) = (directory.with_file_name(old_id), directory.join(period));
    create_directory_like(directory, &old_directory)?;
    create_directory_like(&parent, &old_directory)?;
    Ok(symlink(Path::new(LINK_PREFIX).join(relative_path), parent.join(name))?)
}

/// The nodes must be able to write into `path`, and may run as another user than the restore.
pub(super) fn create_directory_like(path: &Path, template: &Path) -> std::io::Result<()> {
    if path.exists() {
        return Ok(());
    }
    let metadata = template.symlink_metadata()?;
    fs::create_dir(path)?;
    if metadata.is_dir() && metadata.uid() != path.metadata()?.uid() {
        fs::set_permissions(path, metadata.permissions())
            .and_then(|()| lchown(path, Some(metadata.uid()), Some(metadata.gid())))
            .inspect_err(|_| _ = fs::remove_dir(path))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests;
