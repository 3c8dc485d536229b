//! The three messages of steady replication, in a fixed layout that is read without allocating.
//!
//! After the frame's group id come a tag, which no variant of [`Message`] has, and the term, the
//! index and the commit index as little-endian `u64`. Each entry of an append is a `u32` length and
//! its data.

use bytes::Bytes;
use lotus_journal::LogPosition;

use super::codec::{DecodeError, MAX_COUNTER};
use super::message::{Message, RaftBody, create_entry};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum CompactKind {
    /// Entries with data, which follow `index`. They and the entry at `index` are of `term`.
    Append = 0x70,
    /// [`RaftBody::AppendAccepted`] for `index`.
    Acknowledgement,
    /// The receiver may commit up to `index`. The leader has committed up to `commit`.
    CommitNotice,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct CompactHeader {
    pub kind: CompactKind,
    pub term: u64,
    pub index: u64,
    pub commit: u64,
}

impl CompactHeader {
    const LENGTH: usize = 25;

    /// Appends this header and `entries` to `output`.
    pub fn encode<'a>(self, entries: impl Iterator<Item = &'a [u8]>, output: &mut Vec<u8>) {
        let mut bytes = [self.kind as u8; Self::LENGTH];
        bytes[1..].copy_from_slice(
            [self.term, self.index, self.commit].map(u64::to_le_bytes).as_flattened(),
        );
        output.extend_from_slice(&bytes);
        for data in entries {
            let length = u32::try_from(data.len()).expect("an entry is shorter than 4 GiB");
            output.extend_from_slice(&length.to_le_bytes());
            output.extend_from_slice(data);
        }
    }

    /// Returns the header with which `message` can be sent, if it has a compact form.
    pub fn from_message(message: &Message) -> Option<Self> {
        let Message::Raft { term, ref body } = *message else { return None };
        let (kind, index, commit) = match *body {
            RaftBody::AppendAccepted { index } => (CompactKind::Acknowledgement, index, 0),
            RaftBody::Heartbeat { commit, needs_response: false, is_behind }
                if commit <= MAX_COUNTER =>
            {
                (CompactKind::CommitNotice, commit, commit + u64::from(is_behind))
            }
            RaftBody::Append { previous, commit, ref entries }
                if previous.term == term
                    && entries.iter().all(|entry| {
                        entry.term == term
                            && !entry.data.is_empty()
                            && entry.configuration == Default::default()
                    }) =>
            {
                (CompactKind::Append, previous.index, commit)
            }
            _ => return None,
        };
        Some(Self { kind, term, index, commit })
    }

    pub fn convert_to_message(self, entries: impl Iterator<Item = Bytes>) -> Message {
        let Self { kind, term, index, commit } = self;
        let body = match kind {
            CompactKind::Append => {
                let entries =
                    entries.zip(index + 1..).map(|(data, index)| create_entry(index, term, data));
                RaftBody::Append {
                    previous: LogPosition { term, index },
                    commit,
                    entries: entries.collect(),
                }
            }
            CompactKind::Acknowledgement => RaftBody::AppendAccepted { index },
            CompactKind::CommitNotice => RaftBody::Heartbeat {
                commit: index,
                needs_response: false,
                is_behind: index < commit,
            },
        };
        Message::Raft { term, body }
    }
}

/// Iterates over the data of the encoded entries, up to the first that is empty or incomplete.
#[derive(Clone)]
pub(super) struct CompactEntries<'a>(&'a [u8]);

impl<'a> Iterator for CompactEntries<'a> {
    type Item = &'a [u8];

    fn next(&mut self) -> Option<&'a [u8]> {
        let (length, rest) = self.0.split_first_chunk()?;
        let parts = rest.split_at_checked(u32::from_le_bytes(*length) as usize);
        let (data, rest) = parts.filter(|(data, _)| !data.is_empty())?;
        self.0 = rest;
        Some(data)
    }
}

/// Returns the compact message in `bytes`, or `None` if they have another tag.
pub(super) fn decode_compact(
    bytes: &[u8],
) -> Result<Option<(CompactHeader, CompactEntries<'_>)>, DecodeError> {
    let kinds = [CompactKind::Append, CompactKind::Acknowledgement, CompactKind::CommitNotice];
    let Some(kind) = kinds.into_iter().find(|&kind| bytes.first() == Some(&(kind as u8))) else {
        return Ok(None);
    };
    let (header, rest) = bytes
        .split_first_chunk::<{ CompactHeader::LENGTH }>()
        .ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
    let (words, _) = header[1..].as_chunks();
    let [term, index, commit] = [words[0], words[1], words[2]].map(u64::from_le_bytes);
    let is_append = kind == CompactKind::Append;
    if !(1..=MAX_COUNTER).contains(&term) || !(u64::from(is_append)..=MAX_COUNTER).contains(&index)
    {
        return Err(DecodeError::InvalidPosition);
    }
    let mut unread = CompactEntries(rest);
    while is_append && unread.next().is_some() {}
    match unread.0.len() {
        0 => Ok(Some((CompactHeader { kind, term, index, commit }, CompactEntries(rest)))),
        length => Err(DecodeError::TrailingBytes(length)),
    }
}
