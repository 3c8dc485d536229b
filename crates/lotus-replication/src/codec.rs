//! The wire encoding of replica messages.
//!
//! A frame is the group id and either a [compact](super::compact) message or one in `postcard`
//! encoding, followed by its entries. Each entry is its term, configuration, length and data; indexes are implied.
//! Decoding copies the entries of a frame once, into one buffer that they share. It rejects whatever could
//! not be part of a Raft log, so that no frame reaches an assertion by its shape alone.

use bytes::Bytes;
use lotus_journal::{Configuration, Entry, GroupId, LogPosition};
use lotus_types::append_encoded;

use super::chunk::{ArchiveQuery, ChunkContent};
use super::compact::{CompactHeader, decode_compact};
use super::message::{CopyChunk, Message, RaftBody};

/// The largest valid term or index. It leaves room for arithmetic.
pub(super) const MAX_COUNTER: u64 = 1 << 62;

/// Why a frame was not decoded.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum DecodeError {
    #[error("invalid encoding: {0}")]
    Encoding(#[from] postcard::Error),
    #[error("{0} unexpected bytes follow the message")]
    TrailingBytes(usize),
    #[error("a term or an index is out of range or out of order")]
    InvalidPosition,
}

/// Appends the frame of `message` to `output`.
pub(super) fn encode_frame(group: GroupId, message: &Message, output: &mut Vec<u8>) {
    encode_group(group, output);
    if let Some(header) = CompactHeader::from_message(message) {
        let entries = match message {
            Message::Raft { body: RaftBody::Append { entries, .. }, .. } => &entries[..],
            _ => &[],
        };
        return header.encode(entries.iter().map(|entry| &entry.data[..]), output);
    }
    append_encoded(output, message);
    match message {
        Message::Raft { body: RaftBody::Append { entries, .. }, .. }
        | Message::CopyChunk(CopyChunk { entries, .. }) => encode_entries(entries, output),
        Message::ArchivePiece { payload, .. } => output.extend_from_slice(payload),
        _ => {}
    }
}

/// Appends consecutive `entries` to `output`.
pub(super) fn encode_entries(entries: &[Entry], output: &mut Vec<u8>) {
    for entry in entries {
        append_encoded(output, &(entry.term, entry.configuration, entry.data.len()));
        output.extend_from_slice(&entry.data);
    }
}

pub(super) fn encode_group(group: GroupId, output: &mut Vec<u8>) {
    output.extend_from_slice(&group.0.to_le_bytes());
}

/// Returns the group and the encoded message of `frame`.
pub(super) fn decode_group(frame: &[u8]) -> Result<(GroupId, &[u8]), DecodeError> {
    let (group, rest) =
        frame.split_first_chunk().ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
    Ok((GroupId(u16::from_le_bytes(*group)), rest))
}

pub(super) fn decode_frame(frame: &[u8]) -> Result<(GroupId, Message), DecodeError> {
    let (group, bytes) = decode_group(frame)?;
    if let Some((header, entries)) = decode_compact(bytes)? {
        return Ok((group, header.convert_to_message(entries.map(Bytes::copy_from_slice))));
    }
    let (mut message, rest) = postcard::take_from_bytes::<Message>(bytes)?;
    if !has_valid_counters(&message) {
        return Err(DecodeError::InvalidPosition);
    }
    match &mut message {
        Message::Raft { term, body: RaftBody::Append { previous, entries, .. } } => {
            *entries = decode_entries(&Bytes::copy_from_slice(rest), *previous, *term)?;
        }
        Message::CopyChunk(CopyChunk { source_last, previous, entries, .. }) => {
            *entries = decode_entries(&Bytes::copy_from_slice(rest), *previous, source_last.term)?;
        }
        Message::ArchivePiece { payload, .. } => *payload = Bytes::copy_from_slice(rest),
        _ if !rest.is_empty() => return Err(DecodeError::TrailingBytes(rest.len())),
        _ => {}
    }
    Ok((group, message))
}

/// Decodes the entries that follow `previous`. Their terms must ascend and not exceed `max_term`.
pub(super) fn decode_entries(
    buffer: &Bytes,
    mut previous: LogPosition,
    max_term: u64,
) -> Result<Vec<Entry>, DecodeError> {
    let mut entries = Vec::with_capacity(1);
    let mut rest = &buffer[..];
    while !rest.is_empty() {
        let (term, configuration, data): (u64, Configuration, &[u8]);
        ((term, configuration, data), rest) = postcard::take_from_bytes(rest)?;
        if !(previous.term.max(1)..=max_term).contains(&term) {
            return Err(DecodeError::InvalidPosition);
        }
        previous = LogPosition { term, index: previous.index + 1 };
        entries.push(Entry {
            index: previous.index,
            term,
            configuration,
            data: buffer.slice_ref(data),
        });
    }
    Ok(entries)
}

fn has_valid_counters(message: &Message) -> bool {
    // Only the position before the first entry has term 0.
    let is_valid = |position: &LogPosition| {
        position.term.max(position.index) <= MAX_COUNTER
            && (position.term == 0) == (position.index == 0)
    };
    let is_range = |first: u64, last: u64| (1..=last.min(MAX_COUNTER)).contains(&first);
    match message {
        // Raft treats a message with term 0 as a local command.
        Message::Raft { term, body } => {
            (1..=MAX_COUNTER).contains(term)
                && match body {
                    RaftBody::Append { previous, .. } => is_valid(previous),
                    RaftBody::AppendAccepted { index } => *index <= MAX_COUNTER,
                    RaftBody::AppendRejected { index, hint } => {
                        hint.index <= *index && *index <= MAX_COUNTER
                    }
                    RaftBody::VoteRequest(request) => is_valid(&request.last),
                    _ => true,
                }
        }
        Message::ProbeAnswer(answer) => answer.term <= MAX_COUNTER && is_valid(&answer.last),
        Message::CopyRequest { previous, .. } => is_valid(previous),
        Message::Committed(position) => is_valid(position),
        Message::TermStarts(starts, _) => starts
            .iter()
            .all(|start| start.term.max(start.index).max(start.previous_term) <= MAX_COUNTER),
        Message::CopyChunk(chunk) => is_valid(&chunk.source_last) && is_valid(&chunk.previous),
        Message::ArchiveRequest { query, .. } => match *query {
            ArchiveQuery::Entries { first_index, last_index, .. } => {
                is_range(first_index, last_index)
            }
            ArchiveQuery::Snapshot { .. } => true,
        },
        Message::ArchiveChunk(header) => {
            let is_committed =
                |position: &LogPosition| is_valid(position) && position.term <= header.term;
            header.term.max(header.first_index) <= MAX_COUNTER
                && header.terms.iter().flat_map(|terms| &terms.term_ends).all(is_committed)
                && match header.content {
                    ChunkContent::Nothing => true,
                    ChunkContent::Gap { next } => is_committed(&next),
                    ChunkContent::Entries { first_index, last_index } => {
                        is_range(first_index, last_index) && last_index <= MAX_COUNTER
                    }
                    ChunkContent::Snapshot(part) => {
                        is_range(part.index, part.index) && part.offset <= MAX_COUNTER
                    }
                }
        }
        Message::Readiness(_)
        | Message::Resync
        | Message::ReadinessRequest
        | Message::Forced { .. }
        | Message::LossProven { .. }
        | Message::ReserveTerm { .. }
        | Message::TermReserved { .. }
        | Message::Probe { .. }
        | Message::ArchivePiece { .. }
        | Message::EvidenceEnd { .. }
        | Message::LineageRequest
        | Message::Lineage(_)
        | Message::HeldIdsRequest
        | Message::HeldIds { .. }
        | Message::RetentionBoundaryRequest
        | Message::RetentionBoundary { .. }
        | Message::ReadPending { .. }
        | Message::Behind { .. } => true,
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::message::create_entry;

    fn create_append(term: u64, previous: LogPosition, terms: &[u64]) -> Message {
        let create = |(index, &term)| create_entry(index, term, vec![7; term as usize].into());
        let entries = (previous.index + 1..).zip(terms).map(create).collect();
        Message::Raft { term, body: RaftBody::Append { previous, commit: 40, entries } }
    }

    fn encode(message: &Message) -> Vec<u8> {
        let mut frame = Vec::new();
        encode_frame(GroupId(9), message, &mut frame);
        frame
    }

    #[test]
    fn encodes_append_with_five_bytes_for_each_entry() {
        let message = create_append(3, LogPosition { term: 1, index: 41 }, &[1, 3]);
        let frame = encode(&message);
        assert_eq!(frame, [9, 0, 0, 3, 0, 1, 41, 40, 1, 0, 0, 0, 1, 7, 3, 0, 0, 0, 3, 7, 7, 7]);
        assert_eq!(decode_frame(&frame), Ok((GroupId(9), message)));
    }

    #[test]
    fn decodes_a_compact_append_only_up_to_the_end_of_an_entry() {
        let create = |terms| create_append(3, LogPosition { term: 3, index: 41 }, terms);
        let frame = encode(&create(&[3, 3]));
        let decoded: Vec<_> = (0..=frame.len())
            .filter_map(|length| Some((length, decode_frame(&frame[..length]).ok()?.1)))
            .collect();
        assert_eq!(decoded, [(27, create(&[])), (34, create(&[3])), (41, create(&[3, 3]))]);
    }

    #[test]
    fn rejects_entries_that_no_log_can_hold() {
        let previous = LogPosition { term: 2, index: 5 };
        for message in [
            create_append(3, previous, &[1]),
            create_append(3, previous, &[3, 2]),
            create_append(3, previous, &[4]),
            create_append(0, LogPosition::default(), &[]),
            create_append(3, LogPosition { term: 0, index: 5 }, &[3]),
            create_append(3, LogPosition { term: 2, index: MAX_COUNTER + 1 }, &[3]),
        ] {
            assert_eq!(decode_frame(&encode(&message)), Err(DecodeError::InvalidPosition));
        }
    }

    proptest! {
        #[test]
        fn decodes_arbitrary_frame_to_an_error_or_a_message_that_round_trips(
            frame in prop::collection::vec(prop_oneof![4 => 0..12u8, 1 => any::<u8>()], 0..16),
        ) {
            if let Ok((_, message)) = decode_frame(&frame) {
                prop_assert_eq!(decode_frame(&encode(&message)), Ok((GroupId(9), message)));
            }
        }
    }
}
