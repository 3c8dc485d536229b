//! Filling gaps with a peer's entries, and turning damage into gaps.

use std::ops::ControlFlow;

use super::file::{EntriesFile, decode_entries, visit_frames};
use super::{Archive, lock};
use crate::format::{FILE_HEADER_SIZE, encode_file_header};
use crate::read_window::ReadWindow;
use crate::types::assert_consecutive;
use crate::{Entry, OpenMode, Result};

const GAP_FILE_NAME: &str = "backfill.tmp";
const TAIL_FILE_NAME: &str = "unconfirmed.tmp";

impl Archive {
    /// Stores those of the consecutive committed `entries` that lie in a gap. They become durable
    /// and readable once they complete the gap or a file, or the next call does not continue them.
    pub fn fill_gap(&self, entries: &[Entry]) -> Result<()> {
        assert_consecutive(entries);
        self.write_gap_entries(&mut lock(&self.0.gap_file), entries)
    }

    /// After an error `gap_file` is `None`, which discards the entries that it held.
    fn write_gap_entries(
        &self,
        gap_file: &mut Option<EntriesFile>,
        mut entries: &[Entry],
    ) -> Result<()> {
        let max_length = self.prepare_write()?.archive_file_size;
        let directory = self.0.directory.with_bulk_pacing();
        while let Some(index) = entries.first().map(|entry| entry.index) {
            if !gap_file.is_some_and(|file| file.accepts_entry(index, max_length)) {
                self.seal_gap_file(gap_file)?;
            }
            let Some(end_index) = self.find_gap_end(index) else {
                entries = &entries[1..];
                continue;
            };
            let mode = if gap_file.is_some() { OpenMode::Write } else { OpenMode::Create };
            let mut file = gap_file.take().unwrap_or(EntriesFile::new(index));
            let (handle, label) = (directory.open_file(GAP_FILE_NAME, mode)?, self.get_label(file));
            if mode == OpenMode::Create {
                handle.write_paced(&encode_file_header(label, &[]), 0)?;
            }
            let entry_count = entries.partition_point(|entry| entry.index < end_index);
            let offsets = file.open_length.expect("the file is open")..max_length;
            let rest = file.write_frames(&handle, label, offsets, &entries[..entry_count])?;
            entries = &entries[entry_count - rest.len()..];
            *gap_file = Some(file);
            if file.last_index + 1 == end_index {
                self.seal_gap_file(gap_file)?;
            }
        }
        Ok(())
    }

    /// Returns the index after the gap that contains `index`, if one does.
    fn find_gap_end(&self, index: u64) -> Option<u64> {
        let contents = lock(&self.0.contents);
        let next_file = contents.find_next_file(index);
        let end_index = next_file.map_or(contents.end.position.index + 1, |file| file.first_index);
        (contents.expired_index < index && index < end_index).then_some(end_index)
    }

    fn seal_gap_file(&self, gap_file: &mut Option<EntriesFile>) -> Result<()> {
        let Some(file) = gap_file.take().map(EntriesFile::to_sealed) else { return Ok(()) };
        let handle = self.0.directory.open_file(GAP_FILE_NAME, OpenMode::Write)?;
        self.0.directory.publish_file(&handle, &file.get_name())?;
        self.change_coverage(|contents| {
            contents.insert_file(file);
            contents.uniform_start_index.take_if(|index| *index <= file.last_index);
        });
        Ok(())
    }

    /// Durably keeps the consecutive `entries`, whose commit is unknown, in a `damaged-*` entries file.
    pub fn quarantine_entries(&self, entries: &[Entry]) -> Result<()> {
        assert_consecutive(entries);
        let Some(first) = entries.first() else { return Ok(()) };
        self.prepare_write()?;
        let (directory, mut file) = (&self.0.directory, EntriesFile::new(first.index));
        let (handle, label) =
            (directory.open_file(TAIL_FILE_NAME, OpenMode::Create)?, self.get_label(file));
        handle.write_paced(&encode_file_header(label, &[]), 0)?;
        file.write_frames(&handle, label, FILE_HEADER_SIZE as u64..u64::MAX, entries)?;
        directory
            .publish_file(&handle, &directory.find_quarantine_name(&file.to_sealed().get_name())?)
    }

    /// Moves one file in which a read found damage aside, and rewrites its intact frames. The
    /// entries of the other frames become gaps.
    pub fn isolate_damage(&self) -> Result<()> {
        self.prepare_write()?;
        let (directory, gap_file) = (&self.0.directory, &mut *lock(&self.0.gap_file));
        let Some(index) = lock(&self.0.contents).damaged_files.first().copied() else {
            return Ok(());
        };
        let file = {
            let _append_lock = lock(&self.0.has_append_failed);
            let file = lock(&self.0.contents).find_file(index);
            if file.is_some_and(|file| file.open_length.is_some()) {
                self.seal_open_file()?;
            }
            file.map(EntriesFile::to_sealed)
        };
        let mut damaged = None;
        if let Some(file) = file {
            match directory.open_file(&file.get_name(), OpenMode::Read) {
                Ok(handle) => {
                    directory.quarantine_file(&file.get_name())?;
                    damaged = Some((handle, self.get_label(file)));
                }
                Err(error) if error.is_damage() => {}
                Err(error) => return Err(error),
            }
        }
        self.change_coverage(|contents| {
            contents.files.retain(|other| Some(*other) != file);
            contents.damaged_files.remove(&index);
        });
        *lock(&self.0.cursors) = Default::default();
        let Some((handle, label)) = damaged else { return Ok(()) };
        visit_frames(ReadWindow::new(&handle, u64::MAX)?, label, 0, |frame| {
            self.write_gap_entries(gap_file, &decode_entries(frame).unwrap_or_default())?;
            Ok(ControlFlow::Continue(()))
        })?;
        self.seal_gap_file(gap_file)
    }
}
