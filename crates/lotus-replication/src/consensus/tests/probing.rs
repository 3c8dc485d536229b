//! Checks which answers complete a probe round when the configuration has changed.

use lotus_journal::Configuration;

use super::*;

const THIRD: NodeId = NodeId(3);

impl Fixture {
    /// Returns the answer of a log that is longer than this replica's and has `configuration`.
    fn create_newer_answer(&self, configuration: Configuration) -> ProbeAnswer {
        ProbeAnswer { configuration, ..self.create_answer(1, create_position(1, 9)) }
    }

    #[track_caller]
    fn assert_waiting(&self, phase: RecoveryPhase, nodes: &[NodeId]) {
        let status = self.consensus.get_status();
        assert_eq!((status.recovery, &status.waiting_for[..]), (Some(phase), nodes));
    }
}

fn check_wait_for_third_node(configuration: Configuration) {
    let mut fixture = Fixture::start(create_disk(&[1, 1], 1));
    let answer = Message::ProbeAnswer(fixture.create_newer_answer(configuration));
    fixture.receive(FIRST, answer.clone());
    fixture.receive(SECOND, answer.clone());
    fixture.assert_waiting(RecoveryPhase::Probing, &[THIRD]);

    fixture.connect_peer(THIRD, 3);
    fixture.receive(THIRD, answer);
    assert_eq!(fixture.consensus.get_status().recovery, Some(RecoveryPhase::CatchingUp));
}

#[test]
fn waits_for_voter_that_only_an_answer_names() {
    check_wait_for_third_node(create_configuration(&[FIRST, LOCAL, THIRD]));
}

#[test]
fn waits_for_nonvoting_member() {
    let voters = create_configuration(&[FIRST, LOCAL]);
    check_wait_for_third_node(Configuration { nonvoters: 1 << THIRD.0, ..voters });
}

#[test]
fn waits_for_all_members_although_a_majority_has_answered() {
    let voters = create_configuration(&VOTERS);
    check_wait_for_third_node(Configuration { nonvoters: 1 << THIRD.0, ..voters });
}

#[test]
fn starts_as_nonmember_only_on_answers_of_recovered_voters() {
    let mut fixture = Fixture::start(StoredGroup::default());
    let answer = fixture.create_newer_answer(create_configuration(&[FIRST, SECOND, THIRD]));
    fixture.receive(FIRST, Message::ProbeAnswer(answer));
    let untrusted_answer = ProbeAnswer { has_reached_floor: false, ..answer };
    fixture.receive(SECOND, Message::ProbeAnswer(untrusted_answer));
    fixture.assert_waiting(RecoveryPhase::Probing, &[THIRD]);

    fixture.receive(SECOND, Message::ProbeAnswer(answer));
    assert_eq!(fixture.consensus.get_status().recovery, Some(RecoveryPhase::CatchingUp));
}

#[test]
fn waits_for_operator_when_two_voters_lose_data_while_a_fourth_joins() {
    let mut fixture = Fixture::start(StoredGroup::default());
    fixture.connect_peer(THIRD, 3);
    let answer = fixture.create_newer_answer(create_configuration(&[FIRST, SECOND, LOCAL, THIRD]));
    let answer = ProbeAnswer { has_uncommitted_voter: true, ..answer };
    fixture.receive(FIRST, Message::ProbeAnswer(answer));
    fixture.receive(SECOND, Message::ProbeAnswer(ProbeAnswer { has_lost_data: true, ..answer }));
    fixture.receive(THIRD, Message::ProbeAnswer(answer));
    fixture.assert_waiting(RecoveryPhase::MajorityLostData, &[SECOND, LOCAL]);
}

#[test]
fn reports_no_majority_position_for_a_tail_that_it_has_read_from_its_disk() {
    let mut fixture = Fixture::start(create_disk(&[1, 1], 1));

    fixture.receive(FIRST, Message::Probe { nonce: 1, lineage_id: 1, is_blocked: false });

    let actual = fixture.find_last_sent(|_, message| match message {
        Message::ProbeAnswer(answer) => Some(answer.majority_position),
        _ => None,
    });
    assert_eq!(actual, Some(create_position(1, 1)));
}
