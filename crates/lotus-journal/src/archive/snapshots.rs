//! The application's snapshots: whole for the application, and in parts for transfers.

use std::io;
use std::ops::ControlFlow;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Archive, lock};
use crate::directory::Directory;
use crate::error::IoContext;
use crate::format::{
    BodySummary, FILE_HEADER_SIZE, FileKind, FileLabel, create_digest, encode_summary_header,
    new_body_damage,
};
use crate::open_file::OpenFile;
use crate::read_window::{ReadWindow, WINDOW_SIZE};
use crate::{ArchiveEnd, Error, GroupId, OpenMode, Result, SnapshotOrigin, TermTable};

pub(super) const SNAPSHOT_PREFIX: &str = "snapshot-";
const RECEIVED_FILE_NAME: &str = "received-snapshot.tmp";
const BODY_OFFSET: u64 = FILE_HEADER_SIZE as u64;

/// Describes consecutive bytes of a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotPart {
    /// The index of the snapshot.
    pub index: u64,
    /// The offset of the bytes within the snapshot.
    pub offset: u64,
    /// The length and checksum of the whole snapshot.
    pub body: BodySummary,
}

pub(super) fn get_snapshot_name(index: u64) -> String {
    format!("{SNAPSHOT_PREFIX}{index:012}")
}

pub(super) fn get_snapshot_label(directory: &Directory, group: GroupId, index: u64) -> FileLabel {
    FileLabel { kind: FileKind::Snapshot, identity: directory.identity, group, index }
}

fn verify_body(handle: &OpenFile, body: BodySummary) -> Result<()> {
    let (mut window, mut digest) = (ReadWindow::new(handle, u64::MAX)?, create_digest());
    for offset in (0..body.length).step_by(WINDOW_SIZE) {
        let length = (body.length - offset).min(WINDOW_SIZE as u64) as usize;
        let bytes = window.read(BODY_OFFSET + offset, length)?;
        digest.update(bytes.ok_or_else(|| new_body_damage(&handle.path))?);
    }
    let is_intact = digest.finalize() as u32 == body.checksum;
    if is_intact { Ok(()) } else { Err(new_body_damage(&handle.path)) }
}

fn read_origin(handle: &OpenFile, body: BodySummary) -> Result<SnapshotOrigin> {
    SnapshotOrigin::decode_trailer(&handle.read_trailer(body)?)
        .ok_or_else(|| new_body_damage(&handle.path))
}

/// Returns the [last entry](SnapshotOrigin::get_end_at) of the snapshot at `index`, if that is intact.
pub(super) fn read_verified_end(
    directory: &Directory,
    group: GroupId,
    index: u64,
) -> Result<Option<ArchiveEnd>> {
    let read = |handle: OpenFile| {
        let body = handle.read_header(get_snapshot_label(directory, group, index))?;
        verify_body(&handle, body).and_then(|()| read_origin(&handle, body))
    };
    match directory.open_file(&get_snapshot_name(index), OpenMode::Read).and_then(read) {
        Err(error) if error.is_damage() => Ok(None),
        result => Ok(Some(result?.get_end_at(index))),
    }
}

impl Archive {
    /// Atomically writes and syncs the application's state after the entry at `index`.
    pub fn write_snapshot(&self, index: u64, bytes: &[u8]) -> Result<()> {
        self.replace_snapshot(None, index, bytes)
    }

    /// Like [`write_snapshot`](Self::write_snapshot), but first removes the snapshot at `old_index`, if
    /// that makes enough space. A crash in between leaves neither.
    pub fn replace_snapshot(&self, old_index: Option<u64>, index: u64, bytes: &[u8]) -> Result<()> {
        self.prepare_write()?;
        let old_length = old_index.map_or(Ok(0), |old_index| self.verify_snapshot(old_index))?;
        self.check_snapshot_space(index, bytes.len() as u64, old_length)?;
        let trailer = self.compute_origin(index)?.encode_trailer();
        let header = encode_summary_header(
            self.get_snapshot_label(index),
            BodySummary::compute(bytes, &trailer),
        );
        self.quarantine_if_damaged(index)?;
        old_index.map(|old_index| self.remove_snapshot(old_index)).transpose()?;
        self.0.directory.write_file(&get_snapshot_name(index), [&header, bytes, &trailer])?;
        self.add_snapshot(index);
        Ok(())
    }

    /// Extends the origin of the preceding snapshot with the entries up to `index`. The result is
    /// the default if the entry at `index` cannot be read.
    fn compute_origin(&self, index: u64) -> Result<SnapshotOrigin> {
        // A file has no index, so reading one entry would scan megabytes.
        let uniform_entry = lock(&self.0.contents).find_uniform_entry(index);
        let last_entry = match uniform_entry {
            Some(_) => uniform_entry,
            None => match self.read(index.max(1), 1) {
                Err(error) if error.is_unavailable() => None,
                result => result?.pop().map(|entry| (entry, index)),
            },
        };
        let Some((last_entry, uniform_index)) = last_entry else {
            return Ok(SnapshotOrigin::default());
        };
        let (base_index, mut origin) =
            self.find_last_origin(last_entry.index - 1)?.unwrap_or_default();
        if origin.get_end().is_none_or(|end| end.position.term != last_entry.term) {
            let first_index = self.find_consecutive_start(index).max(base_index + 1);
            let result = self.visit_entries(first_index, |entry| {
                if entry.index < index {
                    origin.append_entry(&entry);
                }
                if entry.index >= uniform_index {
                    return ControlFlow::Break(());
                }
                ControlFlow::Continue(())
            });
            result.or_else(|error| if error.is_unavailable() { Ok(()) } else { Err(error) })?;
        }
        // Terms ascend, so the entries between two of one term need not be read.
        if let Some(end) = origin.terms.term_ends.last_mut()
            && end.term == last_entry.term
        {
            end.index = index - 1;
        }
        origin.append_entry(&last_entry);
        self.read_earlier_terms(&mut origin.terms)?;
        Ok(origin)
    }

    /// Extends `terms` backwards over the consecutive entries before it, which a snapshot of formats 1
    /// to 3 or a gap had left out. Later snapshots inherit the result.
    fn read_earlier_terms(&self, terms: &mut TermTable) -> Result<()> {
        while terms.first_index > lock(&self.0.contents).expired_index + 1 {
            let last_index = terms.first_index - 1;
            let Some(file) = lock(&self.0.contents).find_file(last_index) else { break };
            let mut earlier = TermTable { first_index: file.first_index, term_ends: Vec::new() };
            let result = self.visit_entries(file.first_index, |entry| {
                earlier.append_position(entry.get_position());
                // Terms ascend, so the rest of the file has this term too.
                if entry.index == last_index || entry.term == terms.term_ends[0].term {
                    return ControlFlow::Break(());
                }
                ControlFlow::Continue(())
            });
            match result {
                Err(error) if error.is_unavailable() => break,
                result => result?,
            }
            terms.term_ends.iter().for_each(|&end| earlier.append_position(end));
            *terms = earlier;
        }
        Ok(())
    }

    /// Returns the index and the origin of the newest readable snapshot up to `max_index`.
    pub fn find_last_origin(&self, max_index: u64) -> Result<Option<(u64, SnapshotOrigin)>> {
        for index in self.list_snapshots().into_iter().rev().filter(|index| *index <= max_index) {
            match self.access_snapshot(index, |handle, label| {
                read_origin(handle, handle.read_header(label)?)
            }) {
                Err(error) if error.is_damage() => {}
                result => return Ok(Some((index, result?))),
            }
        }
        Ok(None)
    }

    /// Returns the [last entry](SnapshotOrigin::get_end_at) of the newest intact snapshot, if that is beyond the archive's end, as
    /// after damage or during a catch-up. Does not block on the disk.
    pub fn get_detached_snapshot(&self) -> Option<ArchiveEnd> {
        let contents = lock(&self.0.contents);
        contents.detached_snapshot.filter(|ArchiveEnd { position, .. }| {
            position.index > contents.end.position.index
                && contents.snapshots.contains(&position.index)
        })
    }

    /// Keeps the file of a damaged snapshot that is about to be replaced or removed.
    fn quarantine_if_damaged(&self, index: u64) -> Result<()> {
        if !lock(&self.0.contents).damaged_snapshots.contains(&index) {
            return Ok(());
        }
        self.quarantine_snapshot_file(index)
    }

    fn quarantine_snapshot_file(&self, index: u64) -> Result<()> {
        match self.0.directory.quarantine_file(&get_snapshot_name(index)) {
            Err(error) if error.is_not_found() => Ok(()),
            result => result,
        }
    }

    fn add_snapshot(&self, index: u64) {
        self.change_coverage(|contents| {
            contents.damaged_snapshots.remove(&index);
            contents.snapshots.insert(index);
        });
    }

    /// Returns the indexes of the retained snapshots that are not known to be damaged, in ascending
    /// order. Some may be in a gap or beyond the last entry.
    pub fn list_snapshots(&self) -> Vec<u64> {
        let contents = lock(&self.0.contents);
        contents.snapshots.range(contents.expired_index + 1..).copied().collect()
    }

    /// Returns a snapshot, or [`Error::Damaged`](crate::Error::Damaged) if it is corrupt or was
    /// removed. A corrupt snapshot becomes a gap, and the caller can use an earlier one.
    pub fn read_snapshot(&self, index: u64) -> Result<Vec<u8>> {
        self.access_snapshot(index, OpenFile::read_body)
    }

    /// Like [`read_snapshot`](Self::read_snapshot), but returns only the length.
    pub fn verify_snapshot(&self, index: u64) -> Result<u64> {
        self.access_snapshot(index, |handle, label| {
            let body = handle.read_header(label)?;
            verify_body(handle, body).map(|()| body.length)
        })
    }

    /// Returns up to `max_bytes` of a snapshot from `offset`, in pieces of `piece_bytes`. The part
    /// at offset 0 verifies the whole snapshot.
    pub fn read_snapshot_part(
        &self,
        index: u64,
        offset: u64,
        max_bytes: usize,
        piece_bytes: usize,
    ) -> Result<(SnapshotPart, Vec<Bytes>)> {
        self.access_snapshot(index, |handle, label| {
            let body = handle.read_header(label)?;
            if offset == 0 {
                verify_body(handle, body)?;
            }
            let end_offset = offset.saturating_add(max_bytes as u64).min(body.length);
            let (mut window, mut pieces) = (ReadWindow::new(handle, u64::MAX)?, Vec::new());
            for start in (offset..end_offset).step_by(piece_bytes) {
                let length = piece_bytes.min((end_offset - start) as usize);
                let bytes = window.read(BODY_OFFSET + start, length)?;
                let bytes = bytes.ok_or_else(|| new_body_damage(&handle.path))?;
                pieces.push(Bytes::copy_from_slice(bytes));
            }
            Ok((SnapshotPart { index, offset, body }, pieces))
        })
    }

    /// Stores the next part of the one snapshot that is being received. The last part verifies the
    /// checksum and makes the snapshot durable and visible.
    pub fn write_snapshot_part(&self, part: SnapshotPart, pieces: &[Bytes]) -> Result<()> {
        self.prepare_write()?;
        let SnapshotPart { index, mut offset, body } = part;
        let directory = self.0.directory.with_bulk_pacing();
        let mode = if offset == 0 { OpenMode::Create } else { OpenMode::Write };
        let handle = directory.open_file(RECEIVED_FILE_NAME, mode)?;
        if offset == 0 {
            self.check_snapshot_space(index, body.length, 0)?;
            handle.write_paced(&encode_summary_header(self.get_snapshot_label(index), body), 0)?;
        }
        for piece in pieces {
            handle.write_paced(piece, BODY_OFFSET + offset)?;
            offset += piece.len() as u64;
        }
        if offset >= body.length {
            verify_body(&handle, body)?;
            let end = read_origin(&handle, body)?.get_end_at(index);
            self.quarantine_if_damaged(index)?;
            directory.publish_file(&handle, &get_snapshot_name(index))?;
            self.add_snapshot(index);
            if self.get_detached_snapshot().is_none_or(|old| old.position.index <= index) {
                lock(&self.0.contents).detached_snapshot = Some(end);
            }
        }
        Ok(())
    }

    /// Fails unless `length` bytes fit after the removal of `removed_length`. The attempt would use up
    /// the space that is reserved for cancels.
    fn check_snapshot_space(&self, index: u64, length: u64, removed_length: u64) -> Result<()> {
        let available_length =
            self.0.directory.read_available_bytes()?.saturating_add(removed_length);
        if length <= available_length {
            return Ok(());
        }
        let message =
            format!("a snapshot needs {length} bytes, but {available_length} are available");
        Err(io::Error::new(io::ErrorKind::StorageFull, message))
            .add_context("write", &self.0.directory.path.join(get_snapshot_name(index)))
    }

    /// Removes a snapshot, if it exists.
    pub fn remove_snapshot(&self, index: u64) -> Result<()> {
        self.prepare_write()?;
        self.quarantine_if_damaged(index)?;
        self.change_coverage(|contents| {
            contents.damaged_snapshots.remove(&index);
            contents.snapshots.remove(&index);
        });
        self.0.directory.remove_file(&get_snapshot_name(index))
    }

    /// Returns the highest index at which a snapshot is stored or the retained history starts, or 0.
    pub fn find_last_snapshot_index(&self) -> u64 {
        let contents = lock(&self.0.contents);
        let start_index = (contents.expired_index > 0).then_some(contents.expired_index + 1);
        contents.find_last_snapshot().max(start_index).unwrap_or(0)
    }

    /// Durably sets aside the snapshots beyond both `commit_index` and the last entry, and revokes
    /// a first index there. Their files stay, because each may be the last copy of its state.
    pub fn discard_snapshots_after(&self, commit_index: u64) -> Result<()> {
        self.prepare_write()?;
        loop {
            let contents = lock(&self.0.contents);
            let last_index = commit_index.max(contents.end.position.index);
            let index = contents.find_last_snapshot().filter(|&index| index > last_index);
            drop(contents);
            match index {
                Some(index) => self.quarantine_snapshot(index)?,
                None => return self.revoke_first_index_after(last_index),
            }
        }
    }

    /// Like [`remove_snapshot`](Self::remove_snapshot), but keeps the file under another name.
    pub fn quarantine_snapshot(&self, index: u64) -> Result<()> {
        self.prepare_write()?;
        self.quarantine_snapshot_file(index)?;
        self.remove_snapshot(index)
    }

    /// Stops repairing the snapshot at `index`, if it is damaged and the entries can replace it.
    pub fn abandon_snapshot(&self, index: u64) -> Result<()> {
        let contents = lock(&self.0.contents);
        let is_replaceable = contents.expired_index == 0 || index > contents.expired_index + 1;
        let is_abandoned = is_replaceable && contents.damaged_snapshots.contains(&index);
        drop(contents);
        if is_abandoned { self.remove_snapshot(index) } else { Ok(()) }
    }

    /// Runs `read` on a snapshot's file, and records the damage that it finds.
    fn access_snapshot<T>(
        &self,
        index: u64,
        read: impl FnOnce(&OpenFile, FileLabel) -> Result<T>,
    ) -> Result<T> {
        let handle = self.0.directory.open_file(&get_snapshot_name(index), OpenMode::Read);
        let result = handle.and_then(|handle| read(&handle, self.get_snapshot_label(index)));
        let result = result.map_err(Error::convert_wrong_identity);
        if let Err(error) = &result
            && error.is_damage()
            && self.0.options.is_some()
            && self.change_coverage(|contents| {
                contents.snapshots.remove(&index) && contents.damaged_snapshots.insert(index)
            })
        {
            tracing::error!(%error, "found a damaged snapshot; fetching it from a peer");
        }
        result
    }

    fn get_snapshot_label(&self, index: u64) -> FileLabel {
        get_snapshot_label(&self.0.directory, self.0.group, index)
    }
}
