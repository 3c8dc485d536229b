//! Reading entries. Files have no index: a read starts where a recent one ended or a recent append
//! started, or else at the start of the file.

use std::collections::VecDeque;
use std::ops::ControlFlow;

use super::file::{EntriesFile, decode_entries_from, new_unreadable_entry, visit_frames};
use super::{Archive, lock};
use crate::format::FILE_HEADER_SIZE;
use crate::read_window::ReadWindow;
use crate::{Entry, Error, OpenMode, Result};

const CURSOR_COUNT: usize = 16;
/// What an entry counts for in `max_bytes`, beyond its data.
const ENTRY_OVERHEAD: usize = 16;

/// The frame at `offset` of the file that starts at `first_index` starts with the entry `index`.
#[derive(Clone, Copy)]
struct ReadCursor {
    first_index: u64,
    index: u64,
    offset: u64,
}

/// Newest first. The lists are separate, so that appends evict no reader's cursor.
#[derive(Default)]
pub(super) struct ReadCursors {
    reads: VecDeque<ReadCursor>,
    appends: VecDeque<ReadCursor>,
}

impl ReadCursors {
    /// Records that the frame at `offset` of `file` starts with the entry `index`.
    pub fn add_append(
        &mut self,
        EntriesFile { first_index, .. }: EntriesFile,
        index: u64,
        offset: u64,
    ) {
        add_cursor(&mut self.appends, ReadCursor { first_index, index, offset });
    }
}

fn add_cursor(cursors: &mut VecDeque<ReadCursor>, cursor: ReadCursor) {
    cursors.truncate(CURSOR_COUNT - 1);
    cursors.push_front(cursor);
}

impl Archive {
    /// Visits the entries from `next_index` (at least 1) to the last, until `visit` breaks.
    ///
    /// Reaching a gap fails with [`Error::Missing`]. Reaching an unreadable entry fails with
    /// [`Error::Damaged`] and sets [`Coverage::has_damage`](super::Coverage::has_damage).
    pub fn visit_entries(
        &self,
        mut next_index: u64,
        mut visit: impl FnMut(Entry) -> ControlFlow<()>,
    ) -> Result<()> {
        assert!(next_index > 0, "next_index is 0");
        let last_index = self.get_last_position().index;
        while next_index <= last_index {
            let file = lock(&self.0.contents).find_file(next_index).ok_or_else(|| {
                Error::Missing { path: self.0.directory.path.clone(), index: next_index }
            })?;
            match self.visit_file(file, &mut next_index, &mut visit) {
                Ok(ControlFlow::Break(())) => break,
                Ok(ControlFlow::Continue(())) => {}
                // Another thread has renamed or removed the file.
                Err(_) if lock(&self.0.contents).find_file(next_index) != Some(file) => {}
                Err(error) => {
                    if error.is_damage() {
                        self.record_damage(file, &error);
                    }
                    return Err(error);
                }
            }
        }
        Ok(())
    }

    /// Returns consecutive entries from `from_index` until their size reaches `max_bytes`: at least
    /// one, or none if `from_index` is beyond the last. A gap or damage after the first entry only
    /// shortens the result.
    pub fn read(&self, from_index: u64, mut max_bytes: usize) -> Result<Vec<Entry>> {
        let mut entries = Vec::new();
        let result = self.visit_entries(from_index, |entry| {
            max_bytes = max_bytes.saturating_sub(ENTRY_OVERHEAD + entry.data.len());
            entries.push(entry);
            if max_bytes == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        match result {
            Err(error) if entries.is_empty() || !error.is_unavailable() => Err(error),
            _ => Ok(entries),
        }
    }

    fn visit_file(
        &self,
        file: EntriesFile,
        next_index: &mut u64,
        visit: &mut impl FnMut(Entry) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>> {
        let open = |file: EntriesFile| self.0.directory.open_file(&file.get_name(), OpenMode::Read);
        let handle = match open(file) {
            // The file may be in the middle of being sealed.
            Err(error) if error.is_damage() => open(file.to_sealed())?,
            result => result?,
        };
        let label = self.get_label(file);
        if *next_index == file.first_index {
            handle.read_header(label).map_err(Error::convert_wrong_identity)?;
        }
        let (mut cursor, mut flow) =
            (self.find_cursor(file, *next_index), ControlFlow::Continue(()));
        let window = ReadWindow::new(&handle, file.open_length.unwrap_or(u64::MAX))?;
        visit_frames(window, label, cursor.offset, |frame| {
            let index = frame.header.position;
            let Some(entries) =
                decode_entries_from(frame, *next_index).filter(|_| index <= *next_index)
            else {
                return Ok(ControlFlow::Break(()));
            };
            (cursor.index, cursor.offset) = (index, frame.offset);
            for entry in entries.into_iter().skip((*next_index - index) as usize) {
                *next_index += 1;
                flow = visit(entry);
                if flow.is_break() || *next_index > file.last_index {
                    return Ok(ControlFlow::Break(()));
                }
            }
            Ok(ControlFlow::Continue(()))
        })?;
        if flow.is_continue() && *next_index <= file.last_index {
            return Err(new_unreadable_entry(&handle.path, *next_index));
        }
        add_cursor(&mut lock(&self.0.cursors).reads, cursor);
        Ok(flow)
    }

    /// Returns the last known frame of `file` that starts at or before the entry `index`.
    fn find_cursor(&self, EntriesFile { first_index, .. }: EntriesFile, index: u64) -> ReadCursor {
        let start = ReadCursor { first_index, index: first_index, offset: FILE_HEADER_SIZE as u64 };
        let ReadCursors { reads, appends } = &*lock(&self.0.cursors);
        (reads.iter().chain(appends).copied())
            .filter(|cursor| cursor.first_index == first_index && cursor.index <= index)
            .max_by_key(|cursor| cursor.index)
            .unwrap_or(start)
    }

    fn record_damage(&self, file: EntriesFile, error: &Error) {
        if self.0.options.is_some()
            && self.change_coverage(|contents| contents.damaged_files.insert(file.first_index))
        {
            tracing::error!(%error, "found damaged entries; fetching them from a peer");
        }
    }
}
