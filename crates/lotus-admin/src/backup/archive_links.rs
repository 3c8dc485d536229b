//! Gives a restored cluster the archived history that precedes its backup.

use crate::copies::{Copies, JournalCopy};
use crate::day_parts::parse_name;
use anyhow::{Context, Result, bail};
use lotus_config::ClusterConfig;
use lotus_journal::{Archive, ClusterId};
use std::collections::BTreeMap;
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
    if let Some(path) = &config.settings.archive_directory
        && copies.iter().any(|copy| copy.get_archive().get_coverage().first_index > 1)
    {
        let name = ClusterId(config.cluster_id).to_string();
        let directory = config.path.with_file_name(path).join(name);
        notices.extend(link_with_timeout(directory.clone(), copies).err().map(|error| {
            format!(
                "cannot link the earlier parts of the backup's days into {}: {error:#}; if there are \
                 any, copy them there from the old cluster's directory before you export those days",
                directory.display()
            )
        }));
    }
    notices
}

/// Links each cluster's directory in the old archive `source` into the new one, `target`, where the
/// nodes read the earlier parts of a cut day. Returns a notice, unless no link is needed.
fn link_archives(source: &Path, target: &Path) -> Option<String> {
    let create_links = || {
        let mut names = Vec::new();
        for entry in fs::read_dir(source)? {
            names.push(entry?.file_name());
        }
        names.retain(|name| !target.join(name).exists());
        for name in &names {
            fs::create_dir_all(target)?;
            symlink(resolve_path(&source.join(name)), target.join(name))?;
        }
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

fn link_with_timeout(directory: PathBuf, copies: Vec<JournalCopy>) -> Result<()> {
    let histories =
        Vec::from_iter(copies.iter().map(|copy| (copy.name.partition, copy.get_archive())));
    let old_directory = directory.with_file_name(copies[0].cluster_id.to_string());
    let journals = Copies { finished: copies, ..Copies::default() }.into_journals();
    let mut first_day_number = u32::MAX;
    for (partition, _) in &histories {
        first_day_number = first_day_number.min(journals.load_initial_day_number(*partition)?);
    }
    let (sender, receiver) = channel();
    let thread = std::thread::spawn(move || {
        let periods = list_periods(&old_directory, first_day_number)?;
        let mut incomplete_partitions = Vec::new();
        for history @ (partition, _) in histories {
            let earliest =
                link_earlier_copies(&directory, &periods, history, || _ = sender.send(()))?;
            if earliest.as_ref().unwrap_or(&journals).load_first_whole_day_number(partition)?
                > first_day_number
            {
                incomplete_partitions.push(partition.0);
            }
        }
        anyhow::ensure!(
            incomplete_partitions.is_empty(),
            "no intact copies lead partitions {incomplete_partitions:?} back to the start of day {first_day_number}"
        );
        Ok(())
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

/// The directories of all clusters for each day number and part number.
type Periods = BTreeMap<(u32, u32), Vec<PathBuf>>;

/// The directories to which `old_directory` leads come first. Others may be those of a trial restore.
fn list_periods(old_directory: &Path, first_day_number: u32) -> Result<Periods> {
    let mut periods = Periods::new();
    for cluster in old_directory.with_file_name("").read_dir()? {
        for path in cluster?.path().read_dir().into_iter().flatten().flatten().map(|it| it.path()) {
            if let Some(period) = parse_name(&path).filter(|(day, _)| *day >= first_day_number) {
                periods.entry(period).or_default().push(path);
            }
        }
    }
    for paths in periods.values_mut() {
        let own_paths = paths.iter().filter(|path| path.starts_with(old_directory));
        let entries = own_paths.flat_map(|path| path.read_dir()).flatten().flatten();
        let targets = Vec::from_iter(entries.flat_map(|entry| entry.path().canonicalize()));
        paths.sort_by_cached_key(|path| {
            !path
                .canonicalize()
                .is_ok_and(|path| targets.iter().any(|target| target.starts_with(&path)))
        });
    }
    Ok(periods)
}

/// Links the copies that lead to `archive` into the new cluster's `directory`. Under the old id, the
/// parts that follow them can have breaks which the restore has discarded. Returns the earliest copies.
fn link_earlier_copies(
    directory: &Path,
    periods: &Periods,
    (partition, archive): (lotus_types::PartitionId, Archive),
    report_progress: impl Fn(),
) -> Result<Option<lotus_partition::audit::ClusterJournals>> {
    let mut earliest_copies = None;
    let (mut index, mut earliest) = (archive.get_coverage().first_index, vec![archive]);
    for path in periods.values().rev().flatten() {
        report_progress();
        let mut copies = Copies::default();
        if index <= 1 || copies.read_directory(path, |id| id == partition).is_err() {
            continue;
        }
        copies.finished.retain(|copy| {
            !copy.path.is_symlink() && copy.get_archive().precedes_any(&earliest, index)
        });
        let archives = Vec::from_iter(copies.finished.iter().map(JournalCopy::get_archive));
        let first_indexes = archives.iter().map(|archive| archive.get_coverage().first_index);
        let Some(first_index) = first_indexes.min() else { continue };
        for (copy, archive) in copies.finished.iter().zip(&archives) {
            // The new cluster archives the rest of a period in which its history starts.
            if archive.get_last_position().index == index {
                link_copy(&copy.path, directory)?;
            }
        }
        (index, earliest) = (first_index, archives);
        earliest_copies = Some(copies);
    }
    Ok(earliest_copies.map(Copies::into_journals))
}

/// Links `directory/PERIOD/NAME` to `path`, which is `OLD_ID/PERIOD/NAME` beside `directory`.
fn link_copy(path: &Path, directory: &Path) -> Result<()> {
    let relative_path = path.strip_prefix(directory.with_file_name(""))?;
    let [old_id, period, name] = Vec::from_iter(relative_path)[..] else {
        bail!("{} is not the path of a copy", path.display());
    };
    let old_directory = directory.with_file_name(old_id);
    create_directory_like(directory, &old_directory)?;
    create_directory_like(&directory.join(period), &old_directory)?;
    Ok(symlink(Path::new("../..").join(relative_path), directory.join(period).join(name))?)
}

/// The nodes must be able to write into `path`, and may run as another user than the restore.
fn create_directory_like(path: &Path, template: &Path) -> std::io::Result<()> {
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
