//! Copying a range of an archive into another data directory, in resumable steps.

use std::io::ErrorKind;
use std::ops::{ControlFlow, RangeInclusive};
use std::path::Path;

use super::{Archive, scan_archive};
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
        let root = self.0.directory.with_path(path);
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
        let mut entries = match self.tail.first() {
            Some(entry) if entry.index <= index => std::mem::take(&mut self.tail),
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
