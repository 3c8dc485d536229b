//! Copying a range of an archive into another data directory, in resumable steps.

use std::io::ErrorKind;
use std::ops::{ControlFlow, RangeInclusive};
use std::path::Path;

use super::copy_check::is_same_entry;
use super::file::EntriesFile;
use super::{Archive, ArchiveEnd, lock, scan_archive};
use crate::directory::Directory;
use crate::error::IoContext;
use crate::log::manifest::Manifest;
use crate::read_window::WINDOW_SIZE;
use crate::store::{LOG_DIRECTORY, get_group_directory};
use crate::{Configuration, Entry, Error, Result, StoredGroup};

/// The bytes that one step copies and syncs.
pub(super) const STEP_BYTES: usize = 512 << 10;

/// An unfinished copy of one group's history.
pub struct ArchiveCopy {
    source: Archive,
    /// Committed entries that continue the source.
    tail: Vec<Entry>,
    /// An earlier copy, whose files this one shares.
    base: Option<Archive>,
    root: Directory,
    target: Archive,
    indexes: RangeInclusive<u64>,
    /// The first entry that is copied.
    first_entry_index: u64,
    /// The next offset in the snapshot at the first index, while it is incomplete.
    snapshot_offset: Option<u64>,
    /// Replaces the configuration of every entry, when the copy founds a group on other nodes.
    pub(crate) configuration: Option<Configuration>,
}

impl Archive {
    /// Starts or resumes a copy of the entries at `indexes`, the last of which may be in `tail`,
    /// into a data directory of its own. Unless they start at 1, the copy also has the snapshot at
    /// their first index. A finished copy is never changed.
    pub fn start_copy(
        &self,
        path: &Path,
        indexes: RangeInclusive<u64>,
        tail: Vec<Entry>,
    ) -> Result<ArchiveCopy> {
        self.start_copy_in(self.0.directory.with_path(path), indexes, tail)
    }

    /// Like [`start_copy`](Self::start_copy), but links the intact files of the copy in `base_path` that
    /// have the same entries. Files state their node, so the new copy is that of `base_node_id` too.
    pub fn start_incremental_copy(
        &self,
        path: &Path,
        (base_path, base_node_id): (&Path, u16),
        indexes: RangeInclusive<u64>,
        tail: Vec<Entry>,
    ) -> Result<ArchiveCopy> {
        let mut root = self.0.directory.with_path(path);
        root.identity.node_id = base_node_id;
        let base = self.open_copy(&root.with_path(base_path));
        let base =
            base.inspect_err(|error| tracing::warn!(%error, "copying without the earlier copy"));
        Ok(ArchiveCopy { base: base.ok(), ..self.start_copy_in(root, indexes, tail)? })
    }

    fn start_copy_in(
        &self,
        root: Directory,
        indexes: RangeInclusive<u64>,
        tail: Vec<Entry>,
    ) -> Result<ArchiveCopy> {
        if Manifest::is_present(&root.get_child(LOG_DIRECTORY))? {
            return Err(Error::AlreadyExists { path: root.path });
        }
        ArchiveCopy::start(self, root, indexes, tail)
    }
}

impl ArchiveCopy {
    pub(crate) fn start(
        source: &Archive,
        root: Directory,
        indexes: RangeInclusive<u64>,
        tail: Vec<Entry>,
    ) -> Result<Self> {
        let group = source.0.group;
        let directory = get_group_directory(&root.with_bulk_pacing(), group);
        directory.create()?;
        let scan = scan_archive(&directory, group)?;
        scan.sync(&directory)?;
        scan.repair(&directory)?;
        let options = Some(source.0.options.unwrap_or_default());
        let target = Archive::new(directory, group, options, Some(&scan));
        let snapshot_offset = (*indexes.start() > 1).then_some(0);
        Ok(Self {
            source: source.clone(),
            tail,
            base: None,
            root,
            target,
            first_entry_index: *indexes.start(),
            indexes,
            snapshot_offset,
            configuration: None,
        })
    }

    /// Leaves out the snapshot at the first index, so that the copy alone cannot be replayed.
    pub fn omit_snapshot(&mut self) {
        if self.snapshot_offset.take().is_some() {
            // An archive accepts entries after a gap only if it has their snapshot, or has lost it.
            let index = *self.indexes.start();
            self.target.change_coverage(|contents| contents.damaged_snapshots.insert(index));
        }
    }

    /// Leaves out the entry at the first index, whose effect the snapshot there has.
    pub fn omit_first_entry(&mut self) {
        self.first_entry_index = self.indexes.start() + 1;
    }

    /// Stores `bytes` as the snapshot at the first index, in place of the source's.
    pub fn write_snapshot(&mut self, bytes: &[u8]) -> Result<()> {
        self.snapshot_offset = None;
        self.target.write_snapshot(*self.indexes.start(), bytes)
    }

    /// Copies the next part, and returns whether more remain. A running node leaves
    /// `disk_reserve_size` free, because the copy may be on the disk of its store.
    pub fn copy_part(&mut self) -> Result<bool> {
        let reserve_size = self.source.0.options.map_or(0, |options| options.disk_reserve_size);
        if self.root.read_available_bytes()? < reserve_size {
            return Err(ErrorKind::StorageFull.into()).add_context("copy to", &self.root.path);
        }
        let (first_index, last_index) = self.indexes.clone().into_inner();
        if let Some(offset) = self.snapshot_offset {
            let (part, pieces) =
                self.source.read_snapshot_part(first_index, offset, STEP_BYTES, WINDOW_SIZE)?;
            self.target.write_snapshot_part(part, &pieces)?;
            self.snapshot_offset =
                Some(offset + STEP_BYTES as u64).filter(|offset| *offset < part.body.length);
            return Ok(true);
        }
        let index = self.first_entry_index.max(self.target.get_last_position().index + 1);
        if index > last_index {
            self.target.set_first_index(first_index)?;
            return Ok(false);
        }
        let base_file = self.base.as_ref().and_then(|base| lock(&base.0.contents).find_file(index));
        let base_file =
            base_file.filter(|file| file.open_length.is_none() && file.last_index <= last_index);
        if let Some(file) = base_file.filter(|file| file.first_index == index)
            && self.link_file(file)?
        {
            return Ok(true);
        }
        // The next file can be linked only if this step ends before it.
        let last_index = base_file.map_or(last_index, |file| file.last_index);
        let mut entries = match self.tail.first() {
            Some(entry) if entry.index <= index => self.tail.clone(),
            _ => self.source.read(index, STEP_BYTES)?,
        };
        entries.retain(|entry| (index..=last_index).contains(&entry.index));
        if entries.is_empty() {
            return Err(Error::Missing { path: self.source.0.directory.path.clone(), index });
        }
        if let Some(configuration) = self.configuration {
            entries.iter_mut().for_each(|entry| entry.configuration = configuration);
        }
        self.target.append(&entries)?;
        // Reading the part back verifies its checksums and evicts it from the page cache.
        self.target.visit_entries(index, |_| ControlFlow::Continue(()))?;
        Ok(true)
    }

    /// Links `file` of the base, unless it differs from the source, is damaged or cannot be linked.
    fn link_file(&mut self, file: EntriesFile) -> Result<bool> {
        let Some(base) = &self.base else { return Ok(false) };
        let (mut index, mut end) = (file.first_index, ArchiveEnd::default());
        while index <= file.last_index {
            let [Ok(actual), Ok(expected)] =
                [base, &self.source].map(|it| it.read(index, STEP_BYTES))
            else {
                return Ok(false);
            };
            let pairs = actual
                .iter()
                .zip(&expected)
                .take_while(|(entry, _)| entry.index <= file.last_index);
            let Some((last, _)) = pairs
                .clone()
                .last()
                .filter(|_| pairs.clone().all(|(left, right)| is_same_entry(left, right)))
            else {
                return Ok(false);
            };
            (index, end) = (last.index + 1, last.into());
        }
        let (target, _append_guard) = (&self.target.0, lock(&self.target.0.has_append_failed));
        if let Err(error) = target.directory.link_file(&base.0.directory, &file.get_name()) {
            tracing::warn!(%error, "copying without the earlier copy");
            self.base = None;
            return Ok(false);
        }
        self.target.seal_open_file()?;
        target.directory.sync()?;
        self.target.change_coverage(|contents| {
            contents.insert_file(file);
            (contents.end, contents.uniform_start_index) = (end, None);
        });
        Ok(true)
    }

    /// Removes what it has written, so that a copy of other indexes can start in the same directory.
    pub fn discard_files(self) -> Result<()> {
        let directory = &self.target.0.directory;
        directory.list_names()?.iter().try_for_each(|name| directory.remove_file(name))?;
        directory.sync()
    }

    pub(crate) fn get_stored_group(&self) -> StoredGroup {
        StoredGroup {
            base: self.target.get_last_position(),
            base_configuration: self.configuration.unwrap_or_default(),
            is_created: true,
            ..Default::default()
        }
    }

    /// Writes the manifest, which makes the copy a store that [`read_store`](crate::read_store) reads.
    ///
    /// # Panics
    /// If parts remain.
    pub fn finish(self) -> Result<()> {
        let (stored, log) = (self.get_stored_group(), self.root.get_child(LOG_DIRECTORY));
        assert!(stored.base.index >= *self.indexes.end(), "the copy ends at {:?}", stored.base);
        log.create()?;
        Manifest { groups: [(self.source.0.group, stored)].into(), ..Manifest::default() }
            .write(&log)
    }
}
