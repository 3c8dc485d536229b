//! Checks when an override applies, and what a replica stores until the override has committed.

use lotus_journal::get_next_fork_term;

use super::*;

const FORK_TERM: u64 = get_next_fork_term(1);

impl Fixture {
    /// Flushes without completing a write, and returns whether a job extends the archive.
    fn flush_and_detect_archiving(&mut self) -> bool {
        let mut effects = Vec::new();
        self.consensus.flush(self.now, &mut effects);
        let is_archiving = |effect: &Effect| {
            matches!(
                effect,
                Effect::ArchiveBatch(_)
                    | Effect::UpdateArchive { .. }
                    | Effect::Send { message: Message::ArchiveRequest { .. }, .. }
            )
        };
        let has_archiving = effects.iter().any(is_archiving);
        self.writes.extend(effects.into_iter().filter_map(|effect| match effect {
            Effect::Write(write) => Some(write),
            _ => None,
        }));
        has_archiving
    }

    #[track_caller]
    fn assert_archiving_awaits_write(&mut self) {
        assert!(!self.flush_and_detect_archiving(), "the archive grows before the write");
        let Write { number, hard_state, .. } = *self.writes.last().unwrap();
        assert_eq!(
            (hard_state.term, find_stored_unforced_commit(hard_state)),
            (FORK_TERM, Some(1))
        );

        self.consensus.handle_durable(self.now, number);

        assert!(self.flush_and_detect_archiving(), "the archive does not grow after the write");
    }
}

#[test]
fn archives_what_an_override_has_committed_only_once_the_disk_shows_the_override() {
    let mut fixture = Fixture::start_with_floor(create_position(1, 2));
    let body = RaftBody::Append { previous: create_position(1, 2), commit: 2, entries: Vec::new() };

    fixture.consensus.handle_message(fixture.now, FIRST, Message::Raft { term: FORK_TERM, body });
    fixture.consensus.request_checkpoint();

    assert_eq!(fixture.consensus.get_status().commit_index, 2);
    fixture.assert_archiving_awaits_write();
}

#[test]
fn catches_up_from_a_forced_source_only_once_the_disk_shows_the_override() {
    let mut fixture = Fixture::start_with_floor(create_position(1, 2));
    fixture.receive(SECOND, Message::Behind { base_index: 4, is_urgent: false });
    let mut payload = Vec::new();
    encode_entries(&create_entries(1, &[1, 1, 1, 1]), &mut payload);
    let (nonce, _) = fixture.find_archive_request();
    fixture.receive(SECOND, Message::ArchivePiece { nonce, index: 0, payload: payload.into() });
    let header = ChunkHeader {
        commit: LogPosition::default(),
        nonce,
        term: FORK_TERM,
        first_index: 1,
        archived_index: 4,
        terms: None,
        retention_boundary: None,
        lacking_nodes: NodeSet::default(),
        piece_count: 1,
        content: ChunkContent::Entries { first_index: 1, last_index: 4 },
    };

    fixture.consensus.handle_message(fixture.now, SECOND, Message::ArchiveChunk(header));

    fixture.assert_archiving_awaits_write();
}

#[test]
fn can_be_forced_if_the_holder_of_its_floor_has_restarted_with_a_shorter_log() {
    for (last_index, expected) in [(9, false), (8, true)] {
        let mut fixture = Fixture::start_with_floor(create_position(1, 9));
        fixture.consensus.update_peer(fixture.now, SECOND, PeerView::default());
        fixture.connect_peer(FIRST, 3);
        fixture.advance_ticks(crate::options::TICKS_PER_TIMEOUT);
        let nonce = fixture.find_last_sent(|_, message| match message {
            Message::Probe { nonce, .. } => Some(*nonce),
            _ => None,
        });
        let answer = fixture.create_answer(1, create_position(1, last_index));

        fixture
            .receive(FIRST, Message::ProbeAnswer(ProbeAnswer { nonce: nonce.unwrap(), ..answer }));

        assert_eq!(fixture.consensus.force_recovery(fixture.now, 0), expected);
    }
}
