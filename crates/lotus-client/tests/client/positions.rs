//! A session that skips the replay, and its saved position.

use crate::harness::*;
use lotus_client::*;
use lotus_protocol::{ClientMessage, LogoutReason};
use lotus_types::RefuseReason;

fn start_session(skips_replay: bool, position: Option<SessionPosition>) -> Harness<SessionState> {
    Harness::start_session(SessionOptions { skips_replay, ..create_session_options() }, position)
}

/// Returns the report number after which the next login resumes each partition, or `None` if it skips.
fn list_resume_numbers(harness: &mut Harness<SessionState>) -> [Option<u64>; 2] {
    let ClientMessage::Login { skips_replay, partitions, .. } = harness.wait_for_login() else {
        panic!("the first message is no login");
    };
    [0, 1].map(|index| {
        let position = partitions.iter().find(|it| it.partition.0 == index);
        position.map(|it| it.last_report_number).or((!skips_replay).then_some(0))
    })
}

#[test]
fn resumes_exactly_the_started_partitions_wherever_the_first_login_is_cut() {
    let answers =
        [create_login_accepted(0), create_replay_complete(0, 0), create_replay_complete(1, 5)];
    let positions = [[None, None], [None, None], [Some(0), None], [Some(0), Some(5)]];
    for (cut_index, expected) in positions.into_iter().enumerate() {
        let mut harness = start_session(true, None);
        assert_eq!(list_resume_numbers(&mut harness), [None, None]);
        answers[..cut_index].iter().for_each(|answer| harness.deliver(answer.clone()));
        let position = harness.machine.get_position().clone();

        harness.close();

        assert_eq!(list_resume_numbers(&mut harness), expected, "cut at {cut_index}");
        let successor = &mut start_session(true, Some(position));
        assert_eq!(list_resume_numbers(successor), expected, "saved at {cut_index}");
    }
}

#[test]
fn starts_a_partition_of_a_saved_position_also_without_the_option() {
    let mut first = start_session(true, None);
    first.deliver(create_login_accepted(0));
    first.deliver(create_replay_complete(0, 3));
    let mut harness = start_session(false, Some(first.machine.get_position().clone()));
    assert_eq!(list_resume_numbers(&mut harness), [Some(3), None]);

    harness.deliver(create_login_accepted(0));
    harness.deliver(create_replay_complete(1, 5));

    assert_eq!(harness.machine.get_position().last_report_numbers, [3, 5]);
}

#[test]
fn refuses_a_request_for_a_partition_before_its_start_and_sends_the_later_ones() {
    let mut harness = start_session(true, None);
    harness.deliver(create_login_accepted(0));
    harness.deliver(create_replay_complete(0, 0));
    harness.take_messages();
    harness.take_events();

    let [refused, sent] = [1, 0].map(|partition| harness.send_order(partition).request_id);
    harness.advance_time(0);

    let sent_ids = harness.take_messages().into_iter().filter_map(|message| match message {
        ClientMessage::Request { request, .. } => Some(request.request_id),
        _ => None,
    });
    assert_eq!(Vec::from_iter(sent_ids), [sent]);
    let events = harness.take_events();
    assert!(
        matches!(events[..], [SessionEvent::Refused { request_id, reason: RefuseReason::Unavailable, .. }] if request_id == refused),
        "{events:?}"
    );
    harness.close();
    assert_eq!(list_resume_numbers(&mut harness), [Some(0), None]);
}

#[test]
fn rejects_a_gap_before_the_replay_that_settles_a_request() {
    let mut harness = start_session(true, None);
    harness.deliver(create_login_accepted(0));
    harness.deliver(create_replay_complete(1, 0));
    harness.send_order(1);
    harness.close();
    assert_eq!(list_resume_numbers(&mut harness), [None, Some(0)]);
    harness.deliver(create_login_accepted(0));

    // The skipped reports could answer the request.
    harness.deliver(create_replay_complete(1, 5));

    assert!(!harness.machine.is_logged_in());
    assert_eq!(harness.machine.get_outstanding_count(), 1);
}

#[test]
fn saves_no_epoch_that_the_venue_has_refused() {
    let position = SessionPosition { login_epoch: 7, ..Default::default() };
    let mut harness = start_session(false, Some(position));

    harness.deliver(create_logout(LogoutReason::InvalidEpoch, 0));

    assert_eq!(harness.machine.get_position().login_epoch, 7);
}
