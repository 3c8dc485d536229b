//! Checks single rules on one replica whose peers are scripted.

mod overrides;
pub(crate) mod probing;

use std::time::Duration;

use super::*;
use crate::chunk::{ArchiveQuery, ChunkContent};
use crate::codec::encode_entries;
use crate::message::ChunkHeader;
use crate::message::{CopyChunk, ProbeAnswer, RaftBody, VoteKind, VoteRequest, create_entry};
use crate::{RecoveryPhase, create_configuration};
use bytes::Bytes;
use lotus_journal::{Entry, HardState};

const FIRST: NodeId = NodeId(0);
const SECOND: NodeId = NodeId(1);
const LOCAL: NodeId = NodeId(2);
const VOTERS: [NodeId; 3] = [FIRST, SECOND, LOCAL];

fn create_position(term: u64, index: u64) -> LogPosition {
    LogPosition { term, index }
}

fn create_entries(first_index: u64, terms: &[u64]) -> Vec<Entry> {
    let configuration = create_configuration(&VOTERS);
    (first_index..)
        .zip(terms)
        .map(|(index, &term)| Entry { configuration, ..create_entry(index, term, Bytes::new()) })
        .collect()
}

/// Returns a disk whose log has entries of `terms`, and whose term is the last of them.
fn create_disk(terms: &[u64], commit: u64) -> StoredGroup {
    let hard_state = HardState { term: terms[terms.len() - 1], vote: 0, commit };
    let entries = create_entries(1, terms);
    StoredGroup { hard_state, entries, is_created: true, ..StoredGroup::default() }
}

struct Fixture {
    consensus: Consensus,
    now: Time,
    sent: Vec<(NodeId, Message)>,
    writes: Vec<Write>,
    is_disk_hung: bool,
}

impl Fixture {
    fn start(stored: StoredGroup) -> Self {
        let options = ReplicaOptions::default();
        let consensus = Consensus::new(
            Time::ZERO,
            LOCAL,
            &VOTERS,
            (stored, MachineState::allocate(&ReplicaOptions { sent_entry_bytes: 0, ..options })),
            options,
            0,
        );
        let (sent, writes) = (Vec::new(), Vec::new());
        let mut fixture = Self { consensus, now: Time::ZERO, sent, writes, is_disk_hung: false };
        fixture.connect_peer(FIRST, 1);
        fixture.connect_peer(SECOND, 2);
        fixture
    }

    /// Starts a replica with the log `[1, 1]` and completes a round with `floor`.
    fn start_with_floor(floor: LogPosition) -> Self {
        let mut fixture = Self::start(create_disk(&[1, 1], 1));
        fixture.answer_probes(floor.term, floor);
        fixture
    }

    fn flush(&mut self) {
        let mut effects = Vec::new();
        self.consensus.flush(self.now, &mut effects);
        for effect in effects {
            match effect {
                Effect::Send { to, message } => self.sent.push((to, message)),
                Effect::Write(write) => self.writes.push(write),
                _ => {}
            }
        }
        let number = self.writes.last().map_or(0, |write| write.number);
        if !self.is_disk_hung && !self.consensus.core.persistence.is_durable(number) {
            self.consensus.handle_durable(self.now, number);
            self.flush();
        }
    }

    fn resume_disk(&mut self) {
        self.is_disk_hung = false;
        self.flush();
    }

    fn advance_ticks(&mut self, count: u32) {
        for _ in 0..count {
            self.now += Duration::from_millis(100);
            self.flush();
        }
    }

    fn connect_peer(&mut self, node: NodeId, link: u64) {
        let view = PeerView { link: Some(link), ..PeerView::default() };
        self.consensus.update_peer(self.now, node, view);
        self.flush();
    }

    fn receive(&mut self, from: NodeId, message: Message) {
        self.consensus.handle_message(self.now, from, message);
        self.flush();
    }

    fn find_last_sent<T>(&self, select: impl Fn(NodeId, &Message) -> Option<T>) -> Option<T> {
        self.sent.iter().rev().find_map(|(to, message)| select(*to, message))
    }

    fn find_archive_request(&self) -> (u64, ArchiveQuery) {
        let request = self.sent.iter().rev().find_map(|(_, message)| match message {
            Message::ArchiveRequest { nonce, query } => Some((*nonce, *query)),
            _ => None,
        });
        request.expect("the replica has requested a chunk")
    }

    fn has_sent(&self, predicate: impl Fn(&RaftBody) -> bool) -> bool {
        let is_match = |m: &Message| matches!(m, Message::Raft { body, .. } if predicate(body));
        self.sent.iter().any(|(_, message)| is_match(message))
    }

    fn has_granted_vote(&self) -> bool {
        self.has_sent(|body| matches!(body, RaftBody::VoteResponse { is_granted: true, .. }))
    }

    fn create_answer(&self, term: u64, last: LogPosition) -> ProbeAnswer {
        let nonce = self.consensus.core.env.get_last_nonce();
        let configuration = create_configuration(&VOTERS);
        ProbeAnswer {
            nonce,
            term,
            last,
            has_reached_floor: true,
            configuration,
            ..ProbeAnswer::default()
        }
    }

    /// Answers the current round: `FIRST` holds `last`, and `SECOND` an empty log.
    fn answer_probes(&mut self, term: u64, last: LogPosition) {
        self.receive(FIRST, Message::ProbeAnswer(self.create_answer(term, last)));
        self.receive(SECOND, Message::ProbeAnswer(self.create_answer(0, LogPosition::default())));
    }

    fn request_vote(&mut self, term: u64, last: LogPosition) {
        let body = RaftBody::VoteRequest(VoteRequest { kind: VoteKind::Election, last });
        self.receive(SECOND, Message::Raft { term, body });
    }

    fn request_handover_vote(&mut self, from: NodeId, term: u64) {
        let request = VoteRequest { kind: VoteKind::Handover, last: self.get_last_position() };
        self.receive(from, Message::Raft { term, body: RaftBody::VoteRequest(request) });
    }

    /// Receives entries of `terms` after the log `[1, 1]`.
    fn receive_append(&mut self, term: u64, terms: &[u64], commit: u64) {
        let (previous, entries) = (create_position(1, 2), create_entries(3, terms));
        let body = RaftBody::Append { previous, commit, entries };
        self.receive(FIRST, Message::Raft { term, body });
    }

    /// Receives a hand-over from the leader of `term`, and then its vote.
    fn take_over(&mut self, term: u64) {
        self.sent.clear();
        self.receive(FIRST, Message::Raft { term, body: RaftBody::TimeoutNow });
        let body = RaftBody::VoteResponse { is_pre_vote: false, is_granted: true };
        self.receive(FIRST, Message::Raft { term: term + 1, body });
    }

    /// Waits for a copy request and returns the chunk that holds the whole log `terms`.
    fn prepare_chunk(&mut self, terms: &[u64]) -> CopyChunk {
        self.advance_ticks(6);
        let nonce = self.find_last_sent(|_, message| match message {
            Message::CopyRequest { nonce, .. } => Some(*nonce),
            _ => None,
        });
        let entries = create_entries(1, terms);
        CopyChunk {
            nonce: nonce.expect("the replica requests a copy"),
            source_last: entries[terms.len() - 1].get_position(),
            previous: LogPosition::default(),
            entries,
        }
    }

    fn copy_log(&mut self, terms: &[u64]) {
        let chunk = self.prepare_chunk(terms);
        self.receive(FIRST, Message::CopyChunk(chunk));
    }

    fn get_last_position(&self) -> LogPosition {
        self.consensus.get_log().get_last_position()
    }
}

#[test]
fn discards_held_acknowledgement_when_link_changes() {
    let mut fixture = Fixture::start_with_floor(create_position(1, 2));
    fixture.is_disk_hung = true;
    fixture.receive_append(1, &[1], 0);
    fixture.connect_peer(FIRST, 3);
    fixture.resume_disk();
    assert_eq!(fixture.get_last_position(), create_position(1, 3));
    assert!(!fixture.has_sent(|body| matches!(body, RaftBody::AppendAccepted { .. })));
}

#[test]
fn ignores_answer_to_another_probe() {
    let mut fixture = Fixture::start(create_disk(&[1, 1], 1));
    let answer = fixture.create_answer(1, create_position(1, 2));
    fixture.receive(FIRST, Message::ProbeAnswer(answer));
    fixture.receive(SECOND, Message::ProbeAnswer(ProbeAnswer { nonce: 99, ..answer }));
    let status = fixture.consensus.get_status();
    assert_eq!((status.recovery, status.waiting_for), (Some(RecoveryPhase::Probing), vec![SECOND]));
}

#[test]
fn drops_append_until_probe_round_completes() {
    let mut fixture = Fixture::start(create_disk(&[1, 1], 1));
    fixture.receive_append(1, &[1], 0);
    assert_eq!(fixture.get_last_position(), create_position(1, 2));
}

#[test]
fn votes_only_after_the_adopted_term() {
    let mut fixture = Fixture::start(create_disk(&[1, 1], 1));
    fixture.answer_probes(4, create_position(1, 2));
    fixture.request_vote(4, create_position(1, 2));
    assert!(!fixture.has_granted_vote());
    fixture.request_vote(5, create_position(1, 2));
    assert!(fixture.has_granted_vote());
}

#[test]
fn votes_only_once_the_floor_is_durable() {
    let mut fixture = Fixture::start_with_floor(create_position(1, 3));
    fixture.is_disk_hung = true;
    fixture.copy_log(&[1, 1, 1]);
    fixture.request_vote(2, create_position(1, 3));
    fixture.resume_disk();
    assert!(!fixture.has_granted_vote());
    fixture.request_vote(2, create_position(1, 3));
    assert!(fixture.has_granted_vote());
}

#[test]
fn drops_vote_request_while_below_floor() {
    let mut fixture = Fixture::start_with_floor(create_position(1, 3));
    fixture.request_vote(2, create_position(1, 3));
    assert!(!fixture.has_sent(RaftBody::is_election));
}

#[test]
fn drops_held_vote_when_floor_rises() {
    let mut fixture = Fixture::start_with_floor(create_position(1, 2));
    fixture.is_disk_hung = true;
    fixture.request_vote(2, create_position(1, 2));
    assert_eq!(fixture.consensus.get_term(), 2);
    fixture.advance_ticks(5);
    fixture.answer_probes(2, create_position(1, 3));
    fixture.resume_disk();
    assert!(!fixture.has_granted_vote());
}

#[test]
fn ignores_candidate_whose_log_is_below_floor() {
    let mut fixture = Fixture::start_with_floor(create_position(1, 2));
    fixture.request_vote(2, create_position(1, 1));
    assert_eq!(fixture.consensus.get_term(), 1);
}

#[test]
fn copies_from_another_voter_when_holder_stalls() {
    let mut fixture = Fixture::start_with_floor(create_position(1, 3));
    let get_source =
        |to, message: &Message| matches!(message, Message::CopyRequest { .. }).then_some(to);
    fixture.advance_ticks(6);
    assert_eq!(fixture.find_last_sent(get_source), Some(FIRST));
    fixture.advance_ticks(5);
    assert_eq!(fixture.find_last_sent(get_source), Some(SECOND));
}

#[test]
fn ignores_chunk_of_an_earlier_round() {
    let mut fixture = Fixture::start_with_floor(create_position(1, 3));
    let chunk = fixture.prepare_chunk(&[1, 1, 1]);
    fixture.answer_probes(1, create_position(1, 3));
    fixture.receive(FIRST, Message::CopyChunk(chunk));
    assert_eq!(fixture.get_last_position(), create_position(1, 2));
}

#[test]
fn ignores_chunk_from_a_less_current_log() {
    let mut fixture = Fixture::start(create_disk(&[1, 3], 1));
    fixture.answer_probes(3, create_position(3, 3));
    fixture.copy_log(&[1, 2, 2]);
    assert_eq!(fixture.get_last_position(), create_position(3, 2));
}

#[test]
fn backs_off_when_preceding_entry_differs() {
    let mut fixture = Fixture::start_with_floor(create_position(2, 3));
    let mut chunk = fixture.prepare_chunk(&[1, 2, 2]);
    chunk.previous = create_position(2, 2);
    chunk.entries.drain(..2);
    fixture.receive(FIRST, Message::CopyChunk(chunk));
    assert_eq!(fixture.get_last_position(), create_position(1, 2));
}

#[test]
fn ignores_chunk_that_conflicts_with_committed_entry() {
    let mut fixture = Fixture::start_with_floor(create_position(2, 3));
    fixture.copy_log(&[2, 2, 2]);
    assert_eq!(fixture.get_last_position(), create_position(1, 2));
}

#[test]
fn raises_term_to_that_of_the_copied_log() {
    let mut fixture = Fixture::start_with_floor(create_position(1, 3));
    fixture.copy_log(&[1, 1, 1, 7]);
    assert_eq!(fixture.consensus.get_term(), 7);
}

#[test]
fn fences_leader_when_copy_truncates_log() {
    let mut fixture = Fixture::start_with_floor(create_position(2, 2));
    fixture.copy_log(&[1, 2]);
    assert_eq!(fixture.get_last_position(), create_position(2, 2));
    assert_eq!(fixture.consensus.get_term(), 3);
}

#[test]
fn keeps_entries_after_a_chunk_that_matches() {
    let mut fixture = Fixture::start(create_disk(&[1, 1], 0));
    fixture.answer_probes(1, create_position(1, 3));
    let mut chunk = fixture.prepare_chunk(&[1, 1, 1]);
    chunk.entries.truncate(1);
    fixture.receive(FIRST, Message::CopyChunk(chunk));
    assert_eq!(fixture.get_last_position(), create_position(1, 2));
}

#[test]
fn takes_no_commit_index_from_copy() {
    let mut fixture = Fixture::start_with_floor(create_position(1, 3));
    fixture.copy_log(&[1, 1, 1]);
    let status = fixture.consensus.get_status();
    assert_eq!((status.commit_index, status.last_index), (1, 3));
}

#[test]
fn ends_recovery_at_a_durable_commit_of_the_current_term() {
    let mut fixture = Fixture::start_with_floor(create_position(1, 2));
    fixture.is_disk_hung = true;
    fixture.receive_append(2, &[2], 3);
    assert!(fixture.consensus.is_recovering());
    fixture.resume_disk();
    assert!(!fixture.consensus.is_recovering());
}

#[test]
fn answers_an_append_when_recovery_restores_the_stored_vote_within_one_flush() {
    let mut disk = create_disk(&[1, 1], 2);
    disk.hard_state.vote = crate::raft_adapter::get_raft_id(FIRST);
    let mut fixture = Fixture::start(disk);
    let answer = Message::ProbeAnswer(fixture.create_answer(1, create_position(1, 2)));
    fixture.receive(FIRST, answer.clone());

    fixture.consensus.handle_message(fixture.now, SECOND, answer);
    let body = RaftBody::Append { previous: create_position(1, 5), commit: 2, entries: Vec::new() };
    fixture.receive(FIRST, Message::Raft { term: 1, body });

    assert!(!fixture.consensus.is_recovering());
    assert!(fixture.has_sent(|body| matches!(body, RaftBody::AppendRejected { .. })));
}

#[test]
fn can_be_forced_without_reachable_voters_whose_replicas_the_layout_has_removed() {
    let mut fixture = Fixture::start(create_disk(&[1, 1], 2));
    let answer = fixture.create_answer(1, create_position(1, 2));
    fixture.receive(SECOND, Message::ProbeAnswer(answer));
    let mut get_overrides = |target: [NodeId; 3], retiring_nodes: NodeSet| {
        fixture.consensus.set_target_voters(&target);
        fixture.consensus.set_retiring_nodes(retiring_nodes);
        let status = fixture.consensus.get_status();
        (status.can_force_recovery, status.can_force_sole_voter)
    };

    assert_eq!(get_overrides([NodeId(3), SECOND, LOCAL], FIRST.into()), (false, false));
    assert_eq!(get_overrides([NodeId(3), SECOND, LOCAL], NodeSet::default()), (true, false));
    assert_eq!(get_overrides([NodeId(3), NodeId(4), LOCAL], NodeSet::default()), (true, true));
}

#[test]
fn waits_for_operator_when_majority_has_lost_data() {
    // The first start writes to the empty disk; the second must still know of the loss.
    let hard_state = Fixture::start(StoredGroup::default()).writes[0].hard_state;
    let mut fixture = Fixture::start(StoredGroup { hard_state, ..StoredGroup::default() });
    let answer = fixture.create_answer(0, LogPosition::default());
    fixture.receive(FIRST, Message::ProbeAnswer(answer));
    // A reachable voter has yet to answer.
    assert!(!fixture.consensus.force_recovery(fixture.now, 0));
    fixture.receive(SECOND, Message::ProbeAnswer(ProbeAnswer { has_lost_data: true, ..answer }));
    fixture.request_vote(1, LogPosition::default());
    let status = fixture.consensus.get_status();
    assert_eq!(status.recovery, Some(RecoveryPhase::MajorityLostData));
    assert_eq!(status.waiting_for, [SECOND, LOCAL]);
    assert!(!fixture.has_granted_vote());

    assert!(fixture.consensus.force_recovery(fixture.now, 0));
    fixture.request_vote(1, LogPosition::default());
    assert!(!fixture.has_granted_vote(), "a leader of that term would not know of the fork");
    fixture.request_vote(lotus_journal::get_next_fork_term(0) + 1, LogPosition::default());
    assert!(fixture.has_granted_vote());
}

#[test]
fn grants_only_the_best_of_the_deferred_pre_votes() {
    let mut fixture = Fixture::start_with_floor(create_position(1, 2));
    fixture.receive_append(2, &[2], 3);
    for (node, last_index) in [(FIRST, 3), (SECOND, 4)] {
        let request = VoteRequest { kind: VoteKind::PreVote, last: create_position(2, last_index) };
        fixture.receive(node, Message::Raft { term: 3, body: RaftBody::VoteRequest(request) });
    }
    assert!(!fixture.has_granted_vote());

    super::election::abandon_leader(&mut fixture.consensus.core);
    fixture.flush();

    fixture.sent.retain(|(_, message)| {
        matches!(
            message,
            Message::Raft { body: RaftBody::VoteResponse { is_granted: true, .. }, .. }
        )
    });
    assert_eq!(Vec::from_iter(fixture.sent.iter().map(|(to, _)| *to)), [SECOND]);
}

#[test]
fn stores_a_chunk_only_if_its_pieces_arrive_in_order() {
    for (indexes, expected) in [([0, 1], true), ([1, 0], false), ([0, 0], false)] {
        let mut fixture = Fixture::start_with_floor(create_position(1, 2));
        fixture.receive(SECOND, Message::Behind { base_index: 4, is_urgent: false });
        let (nonce, _) = fixture.find_archive_request();
        for index in indexes {
            let mut payload = Vec::new();
            encode_entries(&create_entries(1 + 2 * index as u64, &[1, 1]), &mut payload);
            fixture
                .receive(SECOND, Message::ArchivePiece { nonce, index, payload: payload.into() });
        }

        let header = ChunkHeader { piece_count: 2, ..create_chunk_header(nonce) };
        fixture.receive(SECOND, Message::ArchiveChunk(header));

        assert_eq!(fixture.consensus.transfers.has_pending_update(), expected, "{indexes:?}");
    }
}

#[test]
fn asks_the_next_source_for_the_entries_that_an_incomplete_snapshot_would_have_replaced() {
    let mut fixture = Fixture::start(create_disk(&[1, 1], 2));
    fixture.answer_probes(1, create_position(1, 2));
    fixture.consensus.handle_batch_archived(fixture.now, (&create_entries(2, &[1])[0]).into());
    fixture.receive(SECOND, Message::Behind { base_index: 40, is_urgent: false });
    let body = lotus_journal::format::BodySummary { length: 2, checksum: 0, trailer_length: 0 };
    let part = lotus_journal::SnapshotPart { index: 20, offset: 0, body };
    // Retention removes the first snapshot, and the source fails in the middle of the second.
    for (first_index, content) in [
        (10, ChunkContent::Nothing),
        (20, ChunkContent::Nothing),
        (20, ChunkContent::Snapshot(part)),
    ] {
        let (nonce, _) = fixture.find_archive_request();
        fixture.receive(SECOND, Message::ArchivePiece { nonce, index: 0, payload: "s".into() });
        let header = ChunkHeader { first_index, content, ..create_chunk_header(nonce) };
        fixture.receive(SECOND, Message::ArchiveChunk(header));
    }
    fixture.consensus.handle_archive_updated(fixture.now, ArchiveEnd::default(), true);
    fixture.flush();

    fixture.advance_ticks(11);

    let (_, query) = fixture.find_archive_request();
    assert!(matches!(query, ArchiveQuery::Entries { first_index: 3, .. }), "{query:?}");
}

/// Returns the header of one piece with the entries 1 to 4, from a source in term 3.
fn create_chunk_header(nonce: u64) -> ChunkHeader {
    ChunkHeader {
        commit: LogPosition::default(),
        nonce,
        term: 3,
        first_index: 1,
        archived_index: 4,
        terms: None,
        retention_boundary: None,
        lacking_nodes: NodeSet::default(),
        piece_count: 1,
        content: ChunkContent::Entries { first_index: 1, last_index: 4 },
    }
}

#[test]
fn rejects_deposed_leader_after_catching_up_from_archive() {
    let mut fixture = Fixture::start_with_floor(create_position(1, 2));
    fixture.receive(SECOND, Message::Behind { base_index: 4, is_urgent: false });
    let mut payload = Vec::new();
    encode_entries(&create_entries(1, &[1, 1, 1, 1]), &mut payload);
    let (nonce, _) = fixture.find_archive_request();
    fixture.receive(SECOND, Message::ArchivePiece { nonce, index: 0, payload: payload.into() });
    let header = create_chunk_header(nonce);
    fixture.receive(SECOND, Message::ArchiveChunk(header));
    fixture.consensus.handle_archive_updated(
        fixture.now,
        (&create_entries(4, &[1])[0]).into(),
        true,
    );
    // The leader of term 2 has other entries at 3 and 4, and must not count them as matched.
    fixture.receive_append(2, &[2, 2], 0);
    assert!(!fixture.has_sent(|body| *body == RaftBody::AppendAccepted { index: 4 }));
    assert!(!fixture.consensus.get_status().is_loss_proven());
}

#[test]
fn syncs_own_vote_during_the_election_of_a_handover() {
    let mut fixture = Fixture::start_with_floor(create_position(1, 2));
    fixture.receive_append(2, &[2], 3);
    fixture.is_disk_hung = true;
    fixture.take_over(2);
    assert!(fixture.has_sent(|body| matches!(body, RaftBody::VoteRequest(_))));
    assert_eq!(fixture.consensus.get_leader(), None);
    fixture.resume_disk();
    assert_eq!(fixture.consensus.get_claimed_term(), Some(3));
}

#[test]
fn requests_votes_at_once_and_counts_them_after_its_own_is_durable() {
    let mut fixture = Fixture::start_with_floor(create_position(1, 2));
    fixture.receive_append(2, &[2], 3);
    fixture.advance_ticks(20);
    fixture.is_disk_hung = true;
    for is_pre_vote in [true, false] {
        let body = RaftBody::VoteResponse { is_pre_vote, is_granted: true };
        fixture.receive(SECOND, Message::Raft { term: 3, body });
    }
    assert!(fixture.has_sent(|body| {
        matches!(body, RaftBody::VoteRequest(VoteRequest { kind: VoteKind::Election, .. }))
    }));
    assert_eq!(fixture.consensus.get_leader(), None);
    fixture.resume_disk();
    assert_eq!(fixture.consensus.get_leader(), Some(LOCAL));
}

#[test]
fn counts_uncommitted_entries_as_final_only_as_a_standby_of_their_term_among_three() {
    let [leader_id, own_id] = [FIRST, LOCAL].map(crate::raft_adapter::get_raft_id);
    let three = create_configuration(&VOTERS);
    let four = create_configuration(&[FIRST, SECOND, LOCAL, NodeId(3)]);
    let joining = lotus_journal::Configuration { nonvoters: 1 << 3, ..three };
    // Only the first of the two entries is committed.
    for case @ (term, vote, configurations, expected_index) in [
        (2, leader_id, [three, three], 2),
        (2, own_id, [three, three], 1),
        (3, leader_id, [three, three], 1),
        (2, leader_id, [four, four], 1),
        (2, leader_id, [joining, joining], 1),
        (2, leader_id, [joining, three], 1),
    ] {
        let mut stored = create_disk(&[2, 2], 1);
        stored.hard_state = HardState { term, vote, commit: 1 };
        [stored.entries[0].configuration, stored.entries[1].configuration] = configurations;
        let mut fixture = Fixture::start(stored);
        fixture.consensus.core.raft.get_log_mut().is_tail_verified = true;
        forcing::update_majority_position(&mut fixture.consensus.core);
        let actual = fixture.consensus.get_log().get_majority_position();
        assert_eq!(actual, create_position(2, expected_index), "{case:?}");
    }
}

#[test]
fn votes_without_a_write_only_once_the_reservation_is_durable() {
    for is_durable in [false, true] {
        let mut fixture = Fixture::start_with_floor(create_position(1, 2));
        fixture.receive_append(2, &[2], 3);
        fixture.is_disk_hung = !is_durable;
        fixture.receive(FIRST, Message::ReserveTerm { term: 3 });
        fixture.is_disk_hung = true;
        fixture.request_handover_vote(SECOND, 3);
        assert_eq!(fixture.has_granted_vote(), is_durable);
    }
}

#[test]
fn repeats_no_vote_of_a_reserved_term_after_a_power_loss() {
    let mut fixture = Fixture::start_with_floor(create_position(1, 2));
    fixture.receive_append(2, &[2], 3);
    fixture.receive(FIRST, Message::ReserveTerm { term: 3 });
    let hard_state = fixture.writes.last().expect("a write").hard_state;
    fixture.is_disk_hung = true;
    fixture.request_handover_vote(SECOND, 3);
    assert!(fixture.has_granted_vote());

    let stored = StoredGroup { hard_state, ..create_disk(&[1, 1, 2], 3) };
    let mut fixture = Fixture::start(stored);
    fixture.answer_probes(2, create_position(2, 3));
    fixture.request_handover_vote(FIRST, 3);
    assert!(!fixture.has_granted_vote());
}

#[test]
fn claims_no_leadership_while_an_inherited_entry_is_uncommitted() {
    let mut fixture = Fixture::start_with_floor(create_position(1, 2));
    fixture.receive_append(2, &[2, 2], 3);
    fixture.take_over(2);
    assert_eq!(fixture.consensus.get_leader(), Some(LOCAL));
    assert_eq!(fixture.consensus.get_claimed_term(), None);
}

#[test]
fn requests_no_snapshot_while_the_log_has_unarchived_entries() {
    let mut fixture = Fixture::start_with_floor(create_position(1, 2));
    fixture.receive(SECOND, Message::Behind { base_index: 4, is_urgent: false });
    let expected = ArchiveQuery::Entries { first_index: 1, last_index: u64::MAX, may_skip: false };
    assert_eq!(fixture.find_archive_request().1, expected);
}

#[test]
fn recovers_empty_disk_when_every_answer_is_empty() {
    let mut fixture = Fixture::start(StoredGroup::default());
    assert_eq!(fixture.consensus.get_status().recovery, Some(RecoveryPhase::Probing));
    fixture.answer_probes(0, LogPosition::default());
    assert_eq!(fixture.consensus.get_status().recovery, Some(RecoveryPhase::AwaitingLeader));
    let hard_state = fixture.writes.last().expect("a write").hard_state;
    assert!(!recovery::detect_data_loss(&StoredGroup { hard_state, ..StoredGroup::default() }));
}

#[test]
fn keeps_vote_and_log_across_restart_of_process() {
    let mut fixture = Fixture::start_with_floor(create_position(1, 2));
    fixture.receive_append(2, &[2, 2], 3);
    fixture.consensus.restart(fixture.now);
    fixture.writes.clear();
    fixture.flush();

    let status = fixture.consensus.get_status();
    assert_eq!((status.recovery, status.term), (None, 2));
    assert_eq!((status.commit_index, status.durable_index), (3, 4));
    assert_eq!(fixture.writes[0].entries, create_entries(1, &[1, 1, 2, 2]));
}

#[test]
fn stops_the_group_when_a_leader_contradicts_a_committed_entry() {
    let mut fixture = Fixture::start_with_floor(create_position(1, 2));
    fixture.receive_append(1, &[1, 1], 4);
    fixture.sent.clear();
    fixture.receive_append(2, &[2], 2);
    assert!(fixture.consensus.get_status().is_loss_proven());
    assert!(!fixture.has_sent(|body| matches!(body, RaftBody::AppendAccepted { .. })));
    assert!(fixture.sent.contains(&(FIRST, Message::LossProven { term: 1 })));
}

#[test]
fn acknowledges_once_for_the_writes_of_one_sync() {
    let mut fixture = Fixture::start_with_floor(create_position(1, 2));
    fixture.is_disk_hung = true;
    (1..=3).for_each(|count| fixture.receive_append(1, &vec![1; count], 0));
    fixture.sent.clear();

    let second_write = fixture.writes[fixture.writes.len() - 2].number;
    fixture.consensus.handle_durable(fixture.now, second_write);
    fixture.flush();

    let body = RaftBody::AppendAccepted { index: 4 };
    assert_eq!(fixture.sent, [(FIRST, Message::Raft { term: 1, body })]);
}
