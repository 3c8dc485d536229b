//! Checks of the replica codec, for the fuzz targets.

use bytes::Bytes;
use lotus_journal::{Entry, GroupId, LogPosition};

use super::Readiness;
use super::chunk::{ArchiveQuery, ChunkContent};
use super::codec::{decode_entries, decode_frame, encode_entries, encode_frame};
use super::message::{
    ChunkHeader, CopyChunk, Message, ProbeAnswer, RaftBody, VoteKind, VoteRequest, create_entry,
};
use lotus_types::NodeId;

/// Returns whether `frame` decodes.
///
/// # Panics
/// If the message changes in a round trip, or carries entries that no log can hold.
pub fn check_replica_frame(frame: &[u8]) -> bool {
    let Ok((group, message)) = decode_frame(frame) else { return false };
    let mut encoded = Vec::new();
    encode_frame(group, &message, &mut encoded);
    assert_eq!(decode_frame(&encoded), Ok((group, message.clone())));
    match message {
        Message::Raft { term, body } => {
            if let RaftBody::Append { previous, entries, .. } = &body {
                assert_entries_follow(*previous, entries, term);
            }
            let converted =
                RaftBody::convert_from_raft(body.clone().convert_to_raft(NodeId(1), term));
            // The `raft` crate's heartbeat has no `needs_response`.
            assert!(converted == body || matches!(body, RaftBody::Heartbeat { .. }), "{body:?}");
        }
        Message::CopyChunk(CopyChunk { source_last, previous, entries, .. }) => {
            assert_entries_follow(previous, &entries, source_last.term);
        }
        Message::ArchivePiece { payload, .. } => {
            let (previous, term) = (LogPosition { term: 1, index: 7 }, 3);
            let Ok(entries) = decode_entries(&payload, previous, term) else { return false };
            assert_entries_follow(previous, &entries, term);
        }
        _ => {}
    }
    true
}

fn assert_entries_follow(mut previous: LogPosition, entries: &[Entry], max_term: u64) {
    for position in entries.iter().map(Entry::get_position) {
        let is_term_valid = (previous.term.max(1)..=max_term).contains(&position.term);
        assert!(
            is_term_valid && position.index == previous.index + 1,
            "{position:?} follows {previous:?} with max_term {max_term}"
        );
        previous = position;
    }
}

/// Returns one frame of every kind of message.
pub fn create_replica_frames() -> Vec<Vec<u8>> {
    let (previous, last) = (LogPosition { term: 1, index: 7 }, LogPosition { term: 3, index: 9 });
    let configuration = super::create_configuration(&[NodeId(0), NodeId(1), NodeId(127)]);
    let entries = vec![
        Entry { configuration, ..create_entry(8, 1, Bytes::new()) },
        create_entry(9, 3, "data".into()),
    ];
    let mut payload = Vec::new();
    encode_entries(&entries, &mut payload);
    let bodies = [
        RaftBody::Append { previous, commit: 7, entries: entries.clone() },
        RaftBody::AppendAccepted { index: 9 },
        RaftBody::AppendRejected { index: 9, hint: previous },
        RaftBody::Heartbeat { commit: 7, needs_response: false, is_behind: true },
        RaftBody::HeartbeatResponse,
        RaftBody::VoteRequest(VoteRequest { kind: VoteKind::Handover, last }),
        RaftBody::VoteResponse { is_pre_vote: true, is_granted: true },
        RaftBody::TimeoutNow,
    ];
    let others = [
        Message::Readiness(Readiness::Stalled),
        Message::Resync,
        Message::ReadinessRequest,
        Message::Forced { index: 8, term: 3 },
        Message::RetentionBoundaryRequest,
        Message::RetentionBoundary { index: 8, term: 3 },
        Message::ReserveTerm { term: 4 },
        Message::TermReserved { term: 4 },
        Message::Committed(last),
        Message::TermStarts(
            vec![crate::TermStart { term: 3, index: 7, previous_term: 1 }],
            Some(3),
        ),
        Message::LossProven { term: 3 },
        Message::Probe { nonce: 5, lineage_id: 6, is_blocked: true },
        Message::ProbeAnswer(ProbeAnswer {
            nonce: 5,
            term: 3,
            last,
            configuration,
            ..ProbeAnswer::default()
        }),
        Message::CopyRequest { nonce: 5, floor: last, previous },
        Message::CopyChunk(CopyChunk { nonce: 5, source_last: last, previous, entries }),
        Message::Behind { base_index: 7, is_urgent: true },
        Message::ArchiveRequest {
            nonce: 5,
            query: ArchiveQuery::Entries { first_index: 8, last_index: 9, may_skip: true },
        },
        Message::ArchivePiece { nonce: 5, index: 0, payload: payload.into() },
        Message::ArchiveChunk(ChunkHeader {
            commit: LogPosition::default(),
            nonce: 5,
            term: 3,
            first_index: 1,
            retention_boundary: Some(1),
            archived_index: 9,
            terms: Some(lotus_journal::TermTable {
                first_index: 1,
                term_ends: vec![previous, last],
            }),
            lacking_nodes: Default::default(),
            piece_count: 1,
            content: ChunkContent::Entries { first_index: 8, last_index: 9 },
        }),
    ];
    let encode = |message| {
        let mut frame = Vec::new();
        encode_frame(GroupId(2), &message, &mut frame);
        frame
    };
    bodies
        .into_iter()
        .map(|body| Message::Raft { term: 3, body })
        .chain(others)
        .map(encode)
        .collect()
}
