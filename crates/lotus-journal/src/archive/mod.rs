//! One group's committed entries from index 1, and its application's snapshots.
//!
//! Invariants: the entries are consecutive and never change; a reader sees only synced entries;
//! every file but the last is complete. Memory is 16 bytes per file and a few sparse indexes.

mod file;
mod open;

use std::collections::VecDeque;
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use file::{FileId, FileIndex, decode_entries, new_unreadable_entry, scan_file};
pub(crate) use open::{ArchiveScan, scan_archive};

use crate::directory::Directory;
use crate::format::{FileKind, FileLabel, encode_file_header};
use crate::types::assert_consecutive;
use crate::{Entry, Error, GroupId, LogPosition, OpenMode, Result, StoreOptions};

/// An empty file with this prefix and a file's number makes the next open verify that file.
const DAMAGE_MARKER_PREFIX: &str = "verify-";
const SNAPSHOT_PREFIX: &str = "snapshot-";
const CACHED_INDEX_COUNT: usize = 16;
/// What an entry counts for in `max_bytes`, beyond its data.
const ENTRY_OVERHEAD: usize = 16;

/// A handle to one group's archive. Methods that return a `Result` block on the disk, so a node
/// calls them only in jobs. Any number of threads may read while one appends.
#[derive(Clone)]
pub struct Archive(Arc<Shared>);

struct Shared {
    directory: Directory,
    group: GroupId,
    /// `None` if the store was opened read-only.
    options: Option<StoreOptions>,
    /// Never held during I/O.
    contents: Mutex<Contents>,
    /// Indexes of complete files, most recently built first. Never held during I/O.
    index_cache: Mutex<VecDeque<Arc<FileIndex>>>,
    /// Held during every change of entries or snapshots.
    writer: Mutex<Writer>,
}

#[derive(Clone, Default)]
struct Contents {
    files: Vec<FileId>,
    last_file: Option<FileIndex>,
    last_position: LogPosition,
}

#[derive(Default)]
struct Writer {
    has_directory: bool,
    /// After a failed write or sync the state of the last file is unknown.
    has_failed: bool,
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
        let contents = Mutex::new(scan.map(|scan| scan.contents.clone()).unwrap_or_default());
        let writer = Mutex::new(Writer { has_directory: scan.is_some(), has_failed: false });
        let index_cache = Mutex::default();
        Self(Arc::new(Shared { directory, group, options, contents, index_cache, writer }))
    }

    /// Returns the position of the last synced entry. Does not block on the disk.
    pub fn get_last_position(&self) -> LogPosition {
        lock(&self.0.contents).last_position
    }

    /// Appends and syncs those of the consecutive committed `entries` that the archive lacks.
    /// After an error every later change fails, and the node must stop.
    ///
    /// # Panics
    /// If `entries` would leave a gap, or has another term at the archive's last index.
    pub fn append(&self, entries: &[Entry]) -> Result<()> {
        assert_consecutive(entries);
        let (mut writer, options) = self.lock_writer()?;
        let last = self.get_last_position();
        let (present, mut missing) =
            entries.split_at(entries.partition_point(|entry| entry.index <= last.index));
        if let Some(entry) = present.last().filter(|entry| entry.index == last.index) {
            assert_eq!(
                entry.get_position(),
                last,
                "group {}: committed entries differ",
                self.0.group
            );
        }
        if let Some(first) = missing.first() {
            assert_eq!(first.index, last.index + 1, "group {}: gap in the archive", self.0.group);
        }
        writer.has_failed = true;
        while !missing.is_empty() {
            missing = self.append_to_one_file(missing, options)?;
        }
        writer.has_failed = false;
        Ok(())
    }

    fn lock_writer(&self) -> Result<(MutexGuard<'_, Writer>, StoreOptions)> {
        let mut writer = lock(&self.0.writer);
        let options = (self.0.options.filter(|_| !writer.has_failed))
            .ok_or_else(|| Error::ReadOnly { path: self.0.directory.path.clone() })?;
        if !writer.has_directory {
            self.0.directory.create()?;
            writer.has_directory = true;
        }
        Ok((writer, options))
    }

    /// Appends and syncs a non-empty prefix of `entries`, and returns the rest.
    fn append_to_one_file<'a>(
        &self,
        mut entries: &'a [Entry],
        options: StoreOptions,
    ) -> Result<&'a [Entry]> {
        let Shared { directory, group, .. } = &*self.0;
        let first_index = entries[0].index;
        let last_file = lock(&self.0.contents).last_file.clone();
        let mut index = match last_file {
            Some(index) if index.end_offset < options.archive_file_size => index,
            full_file => {
                let id =
                    FileId { number: full_file.map_or(1, |file| file.id.number + 1), first_index };
                let header = encode_file_header(id.get_label(directory, *group), &[]);
                directory.write_file(&id.get_name(), [&header[..]])?;
                FileIndex::new(id)
            }
        };
        let file = directory.open_file(&index.id.get_name(), OpenMode::Write)?;
        let codec = index.id.get_codec(directory, *group);
        // A fresh block, so that a torn write cannot damage entries that were synced earlier.
        let mut offset = index.end_offset.next_multiple_of(options.block_size as u64);
        let mut frame = Vec::new();
        let last_position = loop {
            let entry_count = index.encode_frame(codec, entries, first_index, offset, &mut frame);
            file.write_paced(&frame, offset)?;
            offset += frame.len() as u64;
            let last_position = entries[entry_count - 1].get_position();
            entries = &entries[entry_count..];
            if entries.is_empty() || offset >= options.archive_file_size {
                break last_position;
            }
        };
        file.sync()?;

        let mut contents = lock(&self.0.contents);
        if contents.files.last() != Some(&index.id) {
            contents.files.push(index.id);
        }
        (contents.last_file, contents.last_position) = (Some(index), last_position);
        Ok(entries)
    }

    /// Returns consecutive entries from `from_index` (at least 1) until their size reaches
    /// `max_bytes`: at least one, or none if `from_index` is beyond the last.
    ///
    /// If the entry at `from_index` is unreadable the result is [`Error::Damaged`]; damage after
    /// it only shortens the result. The damage is also recorded on disk, so that the next
    /// [`open_store`](crate::open_store) drops the entries from there on and reports the group as
    /// damaged.
    pub fn read(&self, from_index: u64, max_bytes: usize) -> Result<Vec<Entry>> {
        assert!(from_index > 0, "from_index is 0");
        let last_index = self.get_last_position().index;
        let mut output = ReadOutput { entries: Vec::new(), next_index: from_index, max_bytes };
        while output.next_index <= last_index && !output.is_full() {
            let id = self.find_file(output.next_index);
            match self
                .read_range(id, &mut output)
                .inspect_err(|error| self.record_damage(id, error))
            {
                Err(error) if error.is_damage() && !output.entries.is_empty() => break,
                result => result?,
            }
        }
        Ok(output.entries)
    }

    /// Adds at least one entry to `output`, from one range of the file `id`.
    fn read_range(&self, id: FileId, output: &mut ReadOutput) -> Result<()> {
        let Shared { directory, group, .. } = &*self.0;
        let from_index = output.next_index;
        let find_range = |index: &FileIndex| index.find_range(from_index, output.max_bytes as u64);
        let last_file_range =
            lock(&self.0.contents).last_file.as_ref().filter(|file| file.id == id).map(find_range);
        let range = match last_file_range {
            Some(range) => range,
            None => find_range(&*self.load_index(id)?),
        };
        let file = directory.open_file(&id.get_name(), OpenMode::Read)?;
        let bytes = file.read_range(range.start, range.end)?;
        let frames = id.get_codec(directory, *group).scan_frames(&bytes, range.start);
        for entry in frames.filter_map(|frame| decode_entries(&frame)).flatten() {
            if entry.index > output.next_index || output.is_full() {
                break;
            } else if entry.index == output.next_index {
                output.push_entry(entry);
            }
        }
        if output.next_index == from_index {
            return Err(new_unreadable_entry(&file.path, from_index));
        }
        Ok(())
    }

    fn find_file(&self, index: u64) -> FileId {
        let files = &lock(&self.0.contents).files;
        files[files.partition_point(|file| file.first_index <= index) - 1]
    }

    fn load_index(&self, id: FileId) -> Result<Arc<FileIndex>> {
        if let Some(index) = lock(&self.0.index_cache).iter().find(|index| index.id == id) {
            return Ok(index.clone());
        }
        let index = Arc::new(scan_file(&self.0.directory, self.0.group, id)?.index);
        let mut cache = lock(&self.0.index_cache);
        cache.truncate(CACHED_INDEX_COUNT - 1);
        cache.push_front(index.clone());
        Ok(index)
    }

    fn record_damage(&self, id: FileId, error: &Error) {
        if error.is_damage() && self.0.options.is_some() {
            tracing::error!(%error, "restart this node to repair its archive from its peers");
            let name = format!("{DAMAGE_MARKER_PREFIX}{}", id.number);
            let directory = &self.0.directory;
            if let Err(error) = directory.open_file(&name, OpenMode::Create).and(directory.sync()) {
                tracing::error!(%error, "cannot record archive damage");
            }
        }
    }

    /// Atomically writes and syncs the application's state after the entry at `index`.
    pub fn write_snapshot(&self, index: u64, bytes: &[u8]) -> Result<()> {
        let _writer = self.lock_writer()?;
        self.0.directory.write_body(
            &get_snapshot_name(index),
            self.get_snapshot_label(index),
            bytes,
        )
    }

    /// Returns the indexes of the snapshots, in ascending order. After damage was repaired, some
    /// may be beyond the last entry.
    pub fn list_snapshots(&self) -> Result<Vec<u64>> {
        self.0.directory.list_numbers(SNAPSHOT_PREFIX)
    }

    /// Returns a snapshot, or [`Error::Damaged`] if it is corrupt or was removed. The caller can
    /// then use an earlier one, or replay from index 1.
    pub fn read_snapshot(&self, index: u64) -> Result<Vec<u8>> {
        self.0.directory.read_body(&get_snapshot_name(index), self.get_snapshot_label(index))
    }

    /// Removes a snapshot, if it exists.
    pub fn remove_snapshot(&self, index: u64) -> Result<()> {
        let _writer = self.lock_writer()?;
        self.0.directory.remove_file(&get_snapshot_name(index))
    }

    fn get_snapshot_label(&self, index: u64) -> FileLabel {
        let identity = self.0.directory.identity;
        FileLabel { kind: FileKind::Snapshot, identity, group: self.0.group, index }
    }
}

impl fmt::Debug for Archive {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_tuple("Archive").field(&self.0.directory.path).finish()
    }
}

fn get_snapshot_name(index: u64) -> String {
    format!("{SNAPSHOT_PREFIX}{index:012}")
}

struct ReadOutput {
    entries: Vec<Entry>,
    next_index: u64,
    /// What remains of the caller's limit.
    max_bytes: usize,
}

impl ReadOutput {
    fn is_full(&self) -> bool {
        self.max_bytes == 0 && !self.entries.is_empty()
    }

    fn push_entry(&mut self, entry: Entry) {
        self.max_bytes = self.max_bytes.saturating_sub(ENTRY_OVERHEAD + entry.data.len());
        self.next_index += 1;
        self.entries.push(entry);
    }
}
