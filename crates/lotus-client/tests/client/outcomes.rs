//! Each request has one outcome, and each report is passed on once.

use crate::harness::*;
use lotus_client::*;
use lotus_protocol::{ClientMessage, PartitionPosition, ServerMessage};
use lotus_types::*;
use proptest::prelude::*;

#[test]
fn resolves_in_doubt_requests_by_replay_or_voids_them() {
    let mut harness = Harness::log_in();
    let [journaled, lost, other] = [0, 0, 1].map(|index| harness.send_order(index).request_id);
    harness.close();
    let ClientMessage::Login { partitions, .. } = harness.wait_for_login() else { panic!() };
    assert!(partitions.len() == 2 && partitions.iter().all(|position| position.is_urgent));
    harness.deliver(create_login_accepted(0));
    harness.send_order(0);
    harness.take_events();

    let (partition, report) = (PartitionId(0), create_report(0, 1, journaled));
    harness.deliver(ServerMessage::Report(report));
    harness.deliver(create_replay_complete(0, 1));

    let expected = [
        SessionEvent::Report { partition, report, is_outcome: true },
        SessionEvent::Voided { partition, request_id: lost },
        SessionEvent::ReplayComplete(partition),
    ];
    assert_eq!(harness.take_events(), expected);
    harness.deliver(create_replay_complete(1, 0));
    assert_eq!(harness.take_events()[0].get_resolved_request_id(), Some(other));
    assert_eq!(harness.machine.get_outstanding_count(), 1);
}

fn reconnect_with_order_in_doubt(partition: u16) -> Harness<SessionState> {
    let mut harness = Harness::log_in();
    harness.send_order(partition);
    harness.close();
    harness.wait_for_login();
    harness.deliver(create_login_accepted(0));
    harness.take_events();
    harness
}

#[test]
fn voids_nothing_when_replay_complete_reveals_a_gap() {
    let mut harness = reconnect_with_order_in_doubt(0);

    harness.deliver(create_replay_complete(0, 1));

    assert!(matches!(
        harness.take_events()[..],
        [
            SessionEvent::Anomaly(SessionAnomaly::ReportGap { expected_number: 1, .. }),
            SessionEvent::Disconnected { reason: DisconnectReason::ReportGap, .. },
        ]
    ));
    assert_eq!(harness.machine.get_outstanding_count(), 1);
}

#[test]
fn voids_a_request_if_no_report_that_could_answer_it_has_expired() {
    let mut harness = reconnect_with_order_in_doubt(1);

    for (index, last_report_number) in [(0, 7), (1, 0)] {
        let partition = PartitionId(index);
        harness.deliver(ServerMessage::ReportsExpired { partition, last_report_number });
        harness.deliver(create_replay_complete(index, last_report_number));
    }

    let events = harness.take_events();
    assert!(matches!(events[3], SessionEvent::Voided { .. }), "{events:?}");
}

/// Returns the first of two requests in doubt. The outcome of the second follows the expired reports,
/// and the connection ends once more before the replay is complete.
fn expire_outcome(harness: &mut Harness<SessionState>) -> RequestId {
    let [request_id, answered] = [1, 1].map(|index| harness.send_order(index).request_id);
    let (partition, report) = (PartitionId(1), create_report(1, 8, answered));
    let expiry = ServerMessage::ReportsExpired { partition, last_report_number: 7 };
    for message in [expiry, ServerMessage::Report(report)] {
        harness.close();
        harness.wait_for_login();
        harness.deliver(create_login_accepted(harness.now));
        harness.take_events();
        harness.deliver(message);
    }
    harness.deliver(create_replay_complete(1, 8));

    let expected = [
        SessionEvent::Report { partition, report, is_outcome: true },
        SessionEvent::Anomaly(SessionAnomaly::UnknownOutcome { partition, request_id }),
        SessionEvent::ReplayComplete(partition),
    ];
    assert_eq!(harness.take_events(), expected);
    assert_eq!(expected[1].get_resolved_request_id(), None);
    request_id
}

#[test]
fn continues_after_an_expired_outcome_only_if_the_application_acknowledges_it() {
    for is_acknowledged in [true, false] {
        let mut harness = Harness::log_in();
        let request_id = expire_outcome(&mut harness);

        if is_acknowledged {
            harness.machine.acknowledge_unknown_outcome(request_id);
        }
        for _ in 0..200 {
            if harness.machine.is_logged_in() {
                harness.answer_heartbeats(harness.now);
            }
            harness.advance_time(10 * MILLISECOND);
        }

        let stop = SessionEvent::Stopped(DisconnectReason::Expired(PartitionId(1)));
        assert_eq!(harness.take_events(), Vec::from_iter((!is_acknowledged).then_some(stop)));
        assert_eq!(harness.machine.is_logged_in(), is_acknowledged);
        assert_eq!(harness.machine.get_outstanding_count(), usize::from(!is_acknowledged));
    }
}

#[test]
fn surfaces_duplicate_and_skipped_reports_without_passing_them_on() {
    let mut harness = Harness::log_in();
    let [first, second] = [0, 0].map(|index| harness.send_order(index).request_id);
    let (partition, report) = (PartitionId(0), create_report(0, 1, first));
    harness.deliver(ServerMessage::Report(report));
    harness.take_events();

    harness.deliver(ServerMessage::Report(report));
    harness.deliver(ServerMessage::Report(create_report(0, 3, second)));

    let gap = SessionAnomaly::ReportGap { partition, expected_number: 2, actual_number: 3 };
    let expected = [
        SessionEvent::Anomaly(SessionAnomaly::DuplicateReport { partition, report }),
        SessionEvent::Anomaly(gap),
        SessionEvent::Disconnected { gateway: get_address(0), reason: DisconnectReason::ReportGap },
    ];
    assert_eq!(harness.take_events(), expected);
    let ClientMessage::Login { partitions, .. } = harness.wait_for_login() else { panic!() };
    assert_eq!(
        partitions,
        [PartitionPosition {
            partition,
            last_report_number: 1,
            is_urgent: true,
            generation_id: Default::default()
        }]
    );
}

#[test]
fn surfaces_a_second_outcome_as_an_anomaly() {
    let mut harness = Harness::log_in();
    let request_id = harness.send_order(0).request_id;
    harness.deliver(create_refused(request_id));
    assert_eq!(harness.take_events()[0].get_resolved_request_id(), Some(request_id));

    let report = create_report(0, 1, request_id);
    harness.deliver(create_refused(request_id));
    harness.deliver(ServerMessage::Report(report));

    let create_anomaly =
        |message| SessionEvent::Anomaly(SessionAnomaly::UnexpectedResponse { message, request_id });
    let passed = SessionEvent::Report { partition: PartitionId(0), report, is_outcome: false };
    assert_eq!(
        harness.take_events(),
        [create_anomaly("Refused"), create_anomaly("Rejected"), passed]
    );
}

/// Returns the events of a `report` that is replayed after the connection has ended.
fn replay_report(harness: &mut Harness<SessionState>, report: Report) -> Vec<SessionEvent> {
    harness.close();
    harness.wait_for_login();
    harness.deliver(create_login_accepted(0));
    harness.take_events();
    harness.deliver(ServerMessage::Report(report));
    harness.take_events()
}

/// Starts a process whose clock shows `WALL_TIME`, and issues it the ids from `first_id`.
fn start_process(position: Option<SessionPosition>, first_id: u64) -> Harness<SessionState> {
    let mut harness = Harness::start_session(create_session_options(), position);
    assert!(matches!(harness.wait_for_login(), ClientMessage::Login { next_request_id: None, .. }));
    let mut accepted = create_login_accepted(0);
    let ServerMessage::LoginAccepted { first_request_id, .. } = &mut accepted else { panic!() };
    *first_request_id = RequestId(first_id);
    harness.deliver(accepted);
    harness
}

#[test]
fn takes_no_report_of_a_client_between_two_connections_as_an_outcome_or_anomaly() {
    for other_first_id in [1 << 54, 1 << 56] {
        let mut harness = start_process(None, 1 << 55);
        let position = Some(harness.machine.get_position().clone());
        let refused_id = harness.send_order(0).request_id;
        harness.deliver(create_refused(refused_id));
        let SentRequest { partition, request_id, .. } = harness.send_order(0);
        let other_id = start_process(position, other_first_id).send_order(0).request_id;
        let report = create_report(0, 1, other_id);

        let events = replay_report(&mut harness, report);
        harness.deliver(create_replay_complete(0, 1));

        assert_eq!(events, [SessionEvent::Report { partition, report, is_outcome: false }]);
        assert_eq!(harness.take_events()[0], SessionEvent::Voided { partition, request_id });
    }
}

#[test]
fn surfaces_a_replayed_report_of_a_refused_request_as_an_anomaly() {
    let mut harness = Harness::log_in();
    let request_id = harness.send_order(0).request_id;
    harness.deliver(create_refused(request_id));

    let events = replay_report(&mut harness, create_report(0, 1, request_id));

    assert!(matches!(events[0], SessionEvent::Anomaly(_)), "{events:?}");
}

#[test]
fn does_not_take_an_earlier_clients_report_as_an_outcome() {
    let position = Some(SessionPosition::default());
    let mut harness = Harness::start_session(create_session_options(), position);
    harness.deliver(create_login_accepted(0));
    let request_id = harness.send_order(0).request_id;

    harness.deliver(ServerMessage::Report(create_report(0, 1, request_id)));
    harness.deliver(create_replay_complete(0, 1));

    assert!(harness.events.iter().all(|event| event.get_resolved_request_id().is_none()));
    assert_eq!(harness.machine.get_outstanding_count(), 1);
}

#[test]
fn continues_its_issued_request_ids_at_the_first_held_request() {
    let mut harness = start_process(None, 1 << 55);
    assert_eq!(harness.send_order(0).request_id, RequestId(1 << 55));
    harness.close();
    let held_ids = [0, 1].map(|partition| harness.send_order(partition).request_id);

    let ClientMessage::Login { next_request_id, .. } = harness.wait_for_login() else { panic!() };

    assert_eq!(held_ids.map(|id| id.0 - (1 << 55)), [1, 2]);
    assert_eq!(next_request_id, Some(held_ids[0]));
}

#[test]
fn fails_to_send_after_the_highest_possible_request_id() {
    let mut harness = start_process(None, u64::MAX);
    assert_eq!(harness.send_order(0).request_id, RequestId(u64::MAX));
    assert_eq!(harness.machine.send(0, get_symbol(0), ORDER), Err(SendError::RequestIdsExhausted));
}

#[test]
fn continues_from_a_saved_position() {
    let mut first = Harness::log_in();
    let request_id = first.send_order(1).request_id;
    first.deliver(ServerMessage::Report(create_report(1, 1, request_id)));
    let position = first.machine.get_position().clone();

    let mut second = Harness::start_session(create_session_options(), Some(position.clone()));

    let ClientMessage::Login { login_epoch, partitions, .. } = second.wait_for_login() else {
        panic!()
    };
    assert!(login_epoch > position.login_epoch);
    let partition = PartitionId(1);
    let expected = PartitionPosition {
        partition,
        last_report_number: 1,
        is_urgent: false,
        generation_id: Default::default(),
    };
    assert_eq!(partitions, [expected]);
}

#[test]
fn takes_a_report_under_an_earlier_id_as_the_outcome_of_a_cancel_behind_a_replace() {
    let mut harness = Harness::start_session(create_session_options(), None);
    harness.deliver(create_login_accepted(0));
    let (new_order_id, side, price, quantity) = (OrderId(2), Side::Buy, Price(1), Quantity(1));
    let replace = Action::Replace { order_id: OrderId(1), new_order_id, side, price, quantity };
    let [_, cancel] = [replace, Action::Cancel { order_id: new_order_id, side }]
        .map(|action| harness.send_action(0, action));
    harness.close();
    harness.wait_for_login();
    harness.deliver(create_login_accepted(0));
    harness.take_events();

    harness.deliver(ServerMessage::Report(create_report(0, 1, cancel.request_id)));

    assert_eq!(harness.take_events()[0].get_resolved_request_id(), Some(cancel.request_id));
}

/// Both processes start at the same wall time, as after a clock step, and send the same order.
#[test]
fn takes_no_report_from_after_a_saved_position_as_an_outcome() {
    for second_first_id in [1 << 54, 1 << 56] {
        let mut first = start_process(None, 1 << 55);
        let position = Some(first.machine.get_position().clone());
        let unsaved_id = first.send_order(0).request_id;
        let mut second = start_process(position, second_first_id);
        let SentRequest { partition, request_id, .. } = second.send_order(0);

        replay_report(&mut second, create_report(0, 1, unsaved_id));
        second.deliver(create_replay_complete(0, 1));

        assert_eq!(request_id, RequestId(second_first_id));
        assert_eq!(second.take_events()[0], SessionEvent::Voided { partition, request_id });
    }
}

#[test]
fn fails_to_send_when_disconnected_or_at_the_outstanding_limit() {
    let options = SessionOptions { max_outstanding_count: 1, ..create_session_options() };
    let mut harness = Harness::start_session(options, None);
    assert_eq!(harness.machine.send(0, get_symbol(0), ORDER), Err(SendError::Disconnected));
    harness.deliver(create_login_accepted(0));
    harness.send_order(0);
    assert_eq!(
        harness.machine.send(0, get_symbol(0), ORDER),
        Err(SendError::TooManyOutstanding(1))
    );
    harness.close();
    // Requests are held only during the first attempts at other gateways.
    for _ in 0..6 {
        harness.wait_for_login();
        harness.close();
    }
    assert_eq!(harness.machine.send(0, get_symbol(0), ORDER), Err(SendError::Disconnected));
}

/// A correct venue whose connections end at any point.
#[derive(Default)]
struct Venue {
    journals: [Vec<Report>; 2],
    /// Requests of the current connection that have no response yet.
    queued: Vec<(u16, RequestId)>,
    /// The login's report number for each partition that it has not attached to yet.
    unattached: [Option<u64>; 2],
}

impl Venue {
    fn attach(&mut self, harness: &mut Harness<SessionState>, partition: u16) {
        let Some(last_number) = self.unattached[usize::from(partition)].take() else { return };
        let journal = &self.journals[usize::from(partition)];
        for &report in &journal[last_number as usize..] {
            harness.deliver(ServerMessage::Report(report));
        }
        harness.deliver(create_replay_complete(partition, journal.len() as u64));
    }

    fn record_request(&mut self, partition: u16, request_id: RequestId) -> Report {
        let journal = &mut self.journals[usize::from(partition)];
        journal.push(create_report(partition, journal.len() as u64 + 1, request_id));
        *journal.last().unwrap()
    }

    /// Ends the connection. The queued requests selected by the bits of `mask` were journaled.
    fn reconnect(&mut self, harness: &mut Harness<SessionState>, mask: usize) {
        for (index, (partition, request_id)) in std::mem::take(&mut self.queued).iter().enumerate()
        {
            if mask.rotate_right(index as u32) & 1 == 1 {
                self.record_request(*partition, *request_id);
            }
        }
        harness.close();
        let ClientMessage::Login { partitions, .. } = harness.wait_for_login() else { panic!() };
        self.unattached = [Some(0); 2];
        for position in partitions {
            self.unattached[usize::from(position.partition.0)] = Some(position.last_report_number);
        }
        harness.deliver(create_login_accepted(0));
    }
}

proptest! {
    #[test]
    fn gives_each_request_one_true_outcome_through_any_reconnections(
        steps in prop::collection::vec((0..10, any::<usize>()), 0..200),
    ) {
        let (mut harness, mut venue, mut sent_ids) = (Harness::log_in(), Venue::default(), vec![]);
        for (kind, choice) in steps {
            let partition = (choice % 2) as u16;
            match kind {
                0 => venue.reconnect(&mut harness, choice),
                1 => venue.attach(&mut harness, partition),
                2..=5 if !venue.queued.is_empty() => {
                    let index = choice % venue.queued.len();
                    let (partition, request_id) = venue.queued[index];
                    let message = match kind {
                        2 => ServerMessage::Pending { request_id },
                        3 => create_refused(request_id),
                        _ => {
                            venue.attach(&mut harness, partition);
                            ServerMessage::Report(venue.record_request(partition, request_id))
                        }
                    };
                    harness.deliver(message);
                    if kind != 2 {
                        venue.queued.remove(index);
                    }
                }
                _ => {
                    let request_id = harness.send_order(partition).request_id;
                    sent_ids.push(request_id);
                    venue.queued.push((partition, request_id));
                }
            }
        }
        venue.reconnect(&mut harness, 0b0101);
        (0..2).for_each(|partition| venue.attach(&mut harness, partition));

        let (mut resolved_ids, mut reports) = (vec![], [vec![], vec![]]);
        for event in harness.take_events() {
            resolved_ids.extend(event.get_resolved_request_id());
            match event {
                SessionEvent::Report { partition, report, is_outcome } => {
                    prop_assert!(is_outcome);
                    reports[usize::from(partition.0)].push(report);
                }
                SessionEvent::Anomaly(anomaly) => prop_assert!(false, "{anomaly}"),
                _ => {}
            }
        }
        resolved_ids.sort();
        prop_assert_eq!(resolved_ids, sent_ids);
        prop_assert_eq!(reports, venue.journals);
    }
}
