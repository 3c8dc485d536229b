//! One group's committed entries and its application's snapshots.
//!
//! Invariants: an entry never changes, and a reader sees only synced entries. The entries need not
//! be consecutive: installing a snapshot or isolating damage leaves a gap, which is filled from a
//! peer, and retention removes a prefix. Memory is 32 bytes per file.

mod contents;
mod copy;
mod copy_check;
mod copy_manifest;
mod derived;
mod file;
mod gaps;
mod loss_records;
mod markers;
mod open;
mod origin;
mod read;
mod retention;
mod scrub;
mod set;
mod snapshots;

use std::fmt;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use contents::Contents;
pub use contents::{ArchiveEnd, Coverage};
pub use copy::ArchiveCopy;
pub use copy_check::{CopyCheck, CopyState};
pub(crate) use copy_manifest::verify_file_list;
pub use derived::DerivedFile;
use file::EntriesFile;
pub use loss_records::LossRecord;
pub use markers::MarkerKind;
pub(crate) use open::{ArchiveScan, scan_archive};
pub use origin::{SnapshotOrigin, TermTable};
use read::ReadCursors;
pub use set::Archives;
pub use snapshots::SnapshotPart;

use crate::directory::Directory;
use crate::format::{FileLabel, encode_file_header};
use crate::types::assert_consecutive;
use crate::{Entry, Error, GroupId, LogPosition, OpenMode, Result, StoreOptions};

/// A handle to one group's archive. Methods that return a `Result` block on the disk, so a node
/// calls them only in jobs. Any number of threads may use it at once.
#[derive(Clone)]
pub struct Archive(Arc<Shared>);

/// Locks are taken in the order of the fields.
struct Shared {
    directory: Directory,
    group: GroupId,
    /// `None` if the store was opened read-only.
    options: Option<StoreOptions>,
    has_directory: AtomicBool,
    /// Counts the changes of the [`Coverage`], from 1.
    coverage_version: AtomicU64,
    /// The temporary file that is filling a gap. Held while sealed files are added or removed.
    gap_file: Mutex<Option<EntriesFile>>,
    /// Whether a failure has left the open file in an unknown state. Held while that file changes.
    has_append_failed: Mutex<bool>,
    /// Never held during I/O.
    contents: Mutex<Contents>,
    /// Where recent reads ended, most recent first. Never held during I/O.
    cursors: Mutex<ReadCursors>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Archive {
    pub(crate) fn new(
        directory: Directory,
        group: GroupId,
        options: Option<StoreOptions>,
        scan: Option<&ArchiveScan>,
    ) -> Self {
        Self(Arc::new(Shared {
            directory,
            group,
            options,
            has_directory: AtomicBool::new(scan.is_some()),
            coverage_version: AtomicU64::new(1),
            gap_file: Mutex::default(),
            has_append_failed: Mutex::default(),
            contents: Mutex::new(scan.map(|scan| scan.contents.clone()).unwrap_or_default()),
            cursors: Mutex::default(),
        }))
    }

    /// Returns, without blocking, whether a read of one of its files has stopped making progress.
    pub fn has_hung_read(&self) -> bool {
        self.0.directory.has_hung_read()
    }

    /// Returns the position of the last synced entry.
    pub fn get_last_position(&self) -> LogPosition {
        self.get_end().position
    }

    /// Returns the position and the configuration of the last synced entry.
    pub fn get_end(&self) -> ArchiveEnd {
        lock(&self.0.contents).end
    }

    /// Returns whether a file holds the entry at `index`.
    pub fn contains_entry(&self, index: u64) -> bool {
        lock(&self.0.contents).find_file(index).is_some()
    }

    /// Returns the first retained index from which no entry up to `last_index` is missing.
    pub fn find_consecutive_start(&self, last_index: u64) -> u64 {
        let contents = lock(&self.0.contents);
        let gap = contents.list_entry_gaps().into_iter().rfind(|gap| *gap.start() <= last_index);
        gap.map_or(contents.expired_index, |gap| *gap.end()) + 1
    }

    /// Returns the maximal ranges of `indexes` without a missing entry, in ascending order.
    pub fn list_held_ranges(&self, indexes: &RangeInclusive<u64>) -> Vec<RangeInclusive<u64>> {
        let contents = lock(&self.0.contents);
        (contents.files.chunk_by(|left, right| left.last_index + 1 == right.first_index))
            .map(|files| (files[0].first_index, files[files.len() - 1].last_index))
            .map(|(first, last)| first.max(*indexes.start())..=last.min(*indexes.end()))
            .filter(|range| !range.is_empty())
            .collect()
    }

    /// Returns which part of the history is present.
    pub fn get_coverage(&self) -> Coverage {
        lock(&self.0.contents).get_coverage()
    }

    /// Returns the coverage if it has changed since `known_version`, which starts at 0. It never
    /// waits for another thread, so the scheduler may call it; a later call then has the change.
    pub fn poll_coverage(&self, known_version: &mut u64) -> Option<Coverage> {
        let version = self.0.coverage_version.load(Ordering::Acquire);
        if version == *known_version {
            return None;
        }
        let coverage = self.0.contents.try_lock().ok()?.get_coverage();
        *known_version = version;
        Some(coverage)
    }

    fn change_coverage<R>(&self, change: impl FnOnce(&mut Contents) -> R) -> R {
        let result = change(&mut lock(&self.0.contents));
        self.0.coverage_version.fetch_add(1, Ordering::Release);
        result
    }

    /// Returns whether [`append`](Self::append) accepts entries from `index`: they connect to the
    /// last entry, or the snapshot at `index` or `index - 1` stands in for the entries in between.
    pub fn can_append_from(&self, index: u64) -> bool {
        let contents = lock(&self.0.contents);
        index <= contents.end.position.index + 1
            || [&contents.snapshots, &contents.damaged_snapshots]
                .iter()
                .any(|snapshots| snapshots.range(index - 1..=index).next().is_some())
    }

    /// Appends and syncs those of the consecutive committed `entries` that follow the last entry.
    /// If the disk [is full](Error::is_disk_full) the call can be repeated. After any other error
    /// every later append fails, and the node must stop.
    ///
    /// # Panics
    /// Unless [`can_append_from`](Self::can_append_from) the first of `entries`, or if `entries`
    /// has another term at the archive's last index.
    pub fn append(&self, entries: &[Entry]) -> Result<()> {
        assert_consecutive(entries);
        let (group, options) = (self.0.group, self.prepare_write()?);
        let mut has_failed = lock(&self.0.has_append_failed);
        if *has_failed {
            return Err(Error::ReadOnly { path: self.0.directory.path.clone() });
        }
        let last = self.get_last_position();
        let (present, mut missing) =
            entries.split_at(entries.partition_point(|entry| entry.index <= last.index));
        if let Some(entry) = present.last().filter(|entry| entry.index == last.index) {
            assert_eq!(entry.get_position(), last, "group {group}: committed entries differ");
        }
        if let Some(first) = missing.first() {
            assert!(self.can_append_from(first.index), "group {group}: gap in the archive");
        }
        while !missing.is_empty() {
            missing = (self.append_to_one_file(missing, options))
                .inspect_err(|error| *has_failed = !error.is_disk_full())?;
        }
        Ok(())
    }

    /// Creates the directory if necessary, and returns the options unless the store is read-only.
    fn prepare_write(&self) -> Result<StoreOptions> {
        let Shared { directory, options, has_directory, .. } = &*self.0;
        let options = options.ok_or_else(|| Error::ReadOnly { path: directory.path.clone() })?;
        if !has_directory.load(Ordering::Acquire) {
            directory.create()?;
            has_directory.store(true, Ordering::Release);
        }
        Ok(options)
    }

    /// Appends and syncs a non-empty prefix of `entries`, and returns the rest.
    fn append_to_one_file<'a>(
        &self,
        entries: &'a [Entry],
        options: StoreOptions,
    ) -> Result<&'a [Entry]> {
        let (directory, first_index) = (&self.0.directory, entries[0].index);
        let last_file = lock(&self.0.contents).files.last().copied();
        let mut file = match last_file {
            Some(file) if file.accepts_entry(first_index, options.archive_file_size) => file,
            _ => {
                self.seal_open_file()?;
                let file = EntriesFile::new(first_index);
                let header = encode_file_header(self.get_label(file), &[]);
                directory.write_file(&file.get_name(), [&header[..]])?;
                file
            }
        };
        let handle = directory.open_file(&file.get_name(), OpenMode::Write)?;
        let old_length = file.open_length.expect("the file is open");
        // A fresh block, so that a torn write cannot damage entries that were synced earlier.
        let offsets =
            old_length.next_multiple_of(options.block_size as u64)..options.archive_file_size;
        let rest = match file.write_frames(&handle, self.get_label(file), offsets.clone(), entries)
        {
            Err(error) if error.is_disk_full() => {
                if file.first_index == first_index {
                    directory.remove_file(&file.get_name())?;
                } else {
                    handle.truncate(old_length)?;
                }
                return Err(error);
            }
            result => result?,
        };
        handle.sync()?;
        lock(&self.0.cursors).add_append(file, first_index, offsets.start);

        let has_gap = first_index > self.get_last_position().index + 1;
        let publish = |contents: &mut Contents| {
            contents.insert_file(file);
            contents.advance_end(&entries[..entries.len() - rest.len()]);
        };
        if has_gap {
            self.change_coverage(publish)
        } else {
            publish(&mut lock(&self.0.contents))
        }
        Ok(rest)
    }

    /// The caller holds `has_append_failed`.
    fn seal_open_file(&self) -> Result<()> {
        let last_file = lock(&self.0.contents).files.last().copied();
        if let Some(file) = last_file.filter(|file| file.open_length.is_some()) {
            self.0.directory.rename_file(&file.get_name(), &file.to_sealed().get_name())?;
            lock(&self.0.contents).insert_file(file.to_sealed());
        }
        Ok(())
    }

    fn get_label(&self, file: EntriesFile) -> FileLabel {
        file.get_label(&self.0.directory, self.0.group)
    }
}

impl fmt::Debug for Archive {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_tuple("Archive").field(&self.0.directory.path).finish()
    }
}
