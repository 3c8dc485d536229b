//! Shared gateway health, held requests and planned moves.

use crate::harness::*;
use lotus_client::*;
use lotus_protocol::{ClientMessage, LogoutReason, MOVE_ALL_SESSIONS, ServerMessage};
use lotus_types::{Action, OrderId, Price, Quantity, RefuseReason, Side};

type Session = Harness<SessionState>;

const READY: ServerMessage = ServerMessage::Heartbeat { client_time: 0, gateway_time: 0 };

/// Returns two sessions of one process, both at gateway 0.
fn log_in_pair() -> [Session; 2] {
    let (first, mut second) = (Harness::log_in(), Harness::log_in());
    second.machine.set_directory(first.machine.get_directory().clone());
    [first, second]
}

/// Returns a session that has left the silent gateway 0, and one that is idle there.
fn suspect_gateway() -> [Session; 2] {
    let [mut detector, mut idle] = log_in_pair();
    detector.send_order(0);
    detector.advance_time(16 * MILLISECOND);
    detector.deliver(create_login_accepted(0));
    detector.deliver(create_replay_complete(0, 0));
    idle.advance_time(16 * MILLISECOND);
    assert_eq!(idle.events, []);
    [detector, idle]
}

fn assert_request_moves(session: &mut Session) {
    let sent = session.send_order(0);
    assert_eq!(session.take_messages(), []);
    session.advance_time(0);
    assert_ne!(session.machine.get_gateway(), get_address(0));
    session.deliver(create_login_accepted(session.now));
    let Some(ClientMessage::Request { request, expiry }) = session.take_messages().pop() else {
        panic!("the held request was not sent");
    };
    assert_eq!(request.request_id, sent.request_id);
    assert!(expiry > session.now && Some(expiry) <= sent.latest_expiry);
}

#[test]
fn moves_another_session_with_its_next_request() {
    assert_request_moves(&mut suspect_gateway()[1]);

    let [mut first, mut second] = log_in_pair();
    first.deliver(create_logout(LogoutReason::Move, MOVE_ALL_SESSIONS));
    assert_request_moves(&mut second);
}

#[test]
fn refuses_a_held_request_when_its_lifetime_ends_and_never_sends_it() {
    let mut session = Harness::log_in();
    session.close();
    let sent = session.send_order(0);
    assert_eq!(session.machine.get_reconnect_priority(), Some(ReconnectPriority::Busy));
    session.take_events();
    session.advance_time(10 * MILLISECOND - 1);
    assert_eq!((session.attempts[1].0, session.events.len()), (0, 0));
    session.advance_time(1);
    assert_eq!(session.events[0].get_resolved_request_id(), Some(sent.request_id));

    session.deliver(create_login_accepted(0));
    assert!(matches!(session.take_messages()[..], [ClientMessage::Login { .. }]));
}

#[test]
fn announces_the_new_id_of_a_replace_that_its_connection_has_not_carried() {
    let (mut session, side) = (Harness::log_in(), Side::Buy);
    let create_replace = |id| Action::Replace {
        order_id: OrderId(1),
        new_order_id: OrderId(id),
        side,
        price: Price(1),
        quantity: Quantity(1),
    };
    let list_lost_ids = |session: &mut Session| {
        for order_id in [1, 2, 2, 3].map(OrderId) {
            session.send_action(0, Action::Cancel { order_id, side });
        }
        Vec::from_iter(session.take_messages().iter().filter_map(|message| match message {
            ClientMessage::LostAlias { order_id, .. } => Some(order_id.0),
            _ => None,
        }))
    };
    session.send_action(0, create_replace(2));
    assert_eq!(list_lost_ids(&mut session), [0; 0]);

    session.close();
    session.send_action(0, create_replace(3));
    session.advance_time(10 * MILLISECOND);
    session.deliver(create_login_accepted(0));

    assert_eq!(list_lost_ids(&mut session), [2, 3]);
}

#[test]
fn moves_one_of_many_late_sessions_while_another_hears_their_gateway() {
    let mut heard = Harness::log_in();
    let mut late_sessions = [(); 5].map(|()| Harness::log_in());
    for session in &mut late_sessions {
        session.machine.set_directory(heard.machine.get_directory().clone());
        session.send_order(0);
    }
    let mut count_moves_after = |duration_ms| {
        for _ in 0..duration_ms {
            let request_id = heard.send_order(0).request_id;
            heard.deliver(create_refused(request_id));
            heard.advance_time(MILLISECOND);
            late_sessions.iter_mut().for_each(|session| session.advance_time(MILLISECOND));
        }
        late_sessions.iter().filter(|session| !session.events.is_empty()).count()
    };

    assert_eq!([190, 20, 900, 500].map(&mut count_moves_after), [0, 1, 1, 5]);
}

#[test]
fn moves_an_idle_session_only_if_the_silence_lasts() {
    for has_recovered in [false, true] {
        let [mut detector, mut idle] = suspect_gateway();
        detector.advance_time(180 * MILLISECOND);
        assert_eq!(idle.machine.get_reconnect_priority(), None);
        if has_recovered {
            let id = detector.connections[&get_address(0)].id;
            detector.machine.handle_input(detector.now, id, &[0], &mut detector.events);
        }
        detector.advance_time(10 * MILLISECOND);

        let expected = (!has_recovered).then_some(ReconnectPriority::Idle);
        assert_eq!(idle.machine.get_reconnect_priority(), expected);
        idle.advance_time(190 * MILLISECOND);
        assert_eq!(idle.attempts.len() == 1, has_recovered);
    }
}

#[test]
fn leaves_a_gateway_that_only_refuses_unless_the_firm_causes_it() {
    for (reason, expected_attempt_count) in [
        (RefuseReason::DeadlineExpired, 2),
        (RefuseReason::Unavailable, 2),
        (RefuseReason::Throttled, 1),
    ] {
        let mut session = Harness::log_in();
        for _ in 0..11 {
            let request_id = session.send_order(0).request_id;
            session.deliver(ServerMessage::Refused { request_id, reason, retry_after_us: 0 });
            session.advance_time(5 * MILLISECOND);
        }
        assert_eq!(session.attempts.len(), 1);
        session.send_order(0);
        session.advance_time(0);
        assert_eq!(session.attempts.len(), expected_attempt_count, "{reason:?}");
    }
}

#[test]
fn trades_until_the_target_of_a_planned_move_is_ready_and_leaves_nothing_in_doubt() {
    let mut session = Harness::log_in();
    session.deliver(ServerMessage::MoveRequest);
    session.advance_time(0);
    session.deliver_from(session.attempts[1].1, create_logout(LogoutReason::Move, 0));
    session.advance_time(60 * MILLISECOND);
    let target = session.attempts[2].1;
    assert_eq!(session.take_messages_to(target), [ClientMessage::Probe]);
    let request_id = session.send_order(0).request_id;

    session.deliver_from(target, READY);
    session.send_order(0);
    session.advance_time(MILLISECOND);
    assert_eq!((session.take_messages().len(), session.take_messages_to(target).len()), (1, 0));
    session.deliver(create_refused(request_id));
    session.advance_time(0);
    session.deliver_from(target, create_login_accepted(0));

    let messages = session.take_messages_to(target);
    let [ClientMessage::Login { partitions, .. }, ClientMessage::Request { .. }] = &messages[..]
    else {
        panic!("{messages:?}");
    };
    assert!(partitions.is_empty() && session.connections.len() == 1);
}

#[test]
fn uses_listed_gateways_unless_the_venue_is_behind_a_proxy() {
    for (listed_nodes, expected_node) in [([0, 7], 7), ([6, 7], 0)] {
        let options = SessionOptions::new([get_address(0)], CREDENTIALS);
        let mut session = Harness::start_session(options, None);
        session.deliver(create_login_accepted(0));
        session.deliver(ServerMessage::GatewayList {
            addresses: listed_nodes.map(get_address).into(),
        });
        session.close();
        assert_eq!(session.machine.get_gateway(), get_address(expected_node));
    }
}
