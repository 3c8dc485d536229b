//! When a session moves, stays or stops.

use crate::harness::*;
use lotus_client::*;
use lotus_protocol::{ClientMessage, LogoutReason, ServerMessage};
use lotus_types::{Fork, PartitionId, RequestId};
use std::collections::BTreeSet;

fn assert_moves(harness: &mut Harness<SessionState>, expected: &DisconnectReason) {
    let Some(SessionEvent::Disconnected { gateway, reason }) = harness.take_events().pop() else {
        panic!("the session did not disconnect");
    };
    assert_eq!(&reason, expected);
    harness.wait_for_login();
    assert_ne!(harness.machine.get_gateway(), gateway);
}

#[test]
fn moves_on_close_move_and_malformed_input() {
    let mut harness = Harness::log_in();
    harness.close();
    assert_moves(&mut harness, &DisconnectReason::Closed);

    harness.deliver(create_logout(LogoutReason::Move, 0));
    let (reason, text) = (LogoutReason::Move, String::new());
    assert_moves(&mut harness, &DisconnectReason::Logout { reason, value: 0, text });

    let id = harness.connections[&harness.machine.get_gateway()].id;
    harness.machine.handle_input(harness.now, id, &[0xff; 2], &mut harness.events);
    harness.execute_commands();
    let error = lotus_protocol::ProtocolError::FrameLength(0xffff);
    assert_moves(&mut harness, &DisconnectReason::Malformed(error));
}

#[test]
fn moves_when_the_login_times_out() {
    let mut harness = Harness::start_session(create_session_options(), None);
    harness.advance_time(399 * MILLISECOND);
    assert_eq!(harness.events, []);
    harness.advance_time(MILLISECOND);
    assert_moves(&mut harness, &DisconnectReason::LoginTimeout);
}

#[test]
fn moves_when_the_gateway_is_silent_for_16_ms_after_a_request() {
    let mut harness = Harness::log_in();
    harness.send_order(0);
    harness.advance_time(15 * MILLISECOND);
    assert_eq!(harness.events, []);
    harness.advance_time(MILLISECOND);
    assert_moves(&mut harness, &DisconnectReason::ResponseTimeout);
}

#[test]
fn moves_when_one_request_is_ignored_while_others_are_answered() {
    let mut harness = Harness::log_in();
    harness.send_order(0);
    for _ in 0..20 {
        let request_id = harness.send_order(1).request_id;
        harness.deliver(create_refused(request_id));
        harness.advance_time(10 * MILLISECOND);
    }
    assert_moves(&mut harness, &DisconnectReason::ResponseTimeout);
}

#[test]
fn stays_with_a_pending_request_until_the_gateway_stops_answering() {
    let mut harness = Harness::log_in();
    let request_id = harness.send_order(0).request_id;
    harness.deliver(ServerMessage::Pending { request_id });
    for _ in 0..300 {
        harness.advance_time(10 * MILLISECOND);
        harness.answer_heartbeats(harness.now);
    }
    assert_eq!(harness.attempts.len(), 1);

    harness.advance_time(120 * MILLISECOND);

    assert_moves(&mut harness, &DisconnectReason::ResponseTimeout);
}

#[test]
fn stays_after_a_stall_of_the_client_of_any_length() {
    let stalls = [3, 7, 15, 49, 199, 200, 201, 3000].into_iter();
    for (start_ms, stall_ms) in stalls.flat_map(|stall_ms| [(0, stall_ms), (15, stall_ms + 5)]) {
        let mut harness = Harness::log_in();
        let request_id = harness.send_order(0).request_id;
        harness.advance_time(start_ms * MILLISECOND);
        harness.now += stall_ms * MILLISECOND;
        // The request may not have been written yet, and a live gateway can take two deadlines.
        harness.advance_time(11 * MILLISECOND);
        harness.deliver(create_refused(request_id));
        harness.advance_time(1000 * MILLISECOND);
        assert_eq!(harness.attempts.len(), 1, "after a stall of {stall_ms} ms");
    }
}

#[test]
fn sends_one_heartbeat_per_interval_when_idle() {
    let mut harness = Harness::log_in();
    let mut heartbeat_count = 0;
    while heartbeat_count < 6 {
        harness.advance_time(harness.machine.get_next_deadline().unwrap() - harness.now);
        heartbeat_count += harness.answer_heartbeats(harness.now);
    }
    // The first heartbeat is jittered over the second half of the interval.
    assert!((55_000..=60_000).contains(&(harness.now / MILLISECOND)), "{}", harness.now);
    assert_eq!(harness.attempts.len(), 1);
}

#[test]
fn backs_off_with_jitter_and_visits_every_gateway() {
    let (mut second_gateways, mut second_times) = (BTreeSet::new(), BTreeSet::new());
    for seed in 0..50 {
        let gateways = (0..6).map(get_address).collect();
        let options = SessionOptions { seed, gateways, ..create_session_options() };
        let mut harness = Harness::start_session(options, None);
        for _ in 0..12 {
            harness.close();
            harness.wait_for_login();
        }
        let attempts = &harness.attempts;
        assert_eq!(attempts[..6].iter().map(|attempt| attempt.1).collect::<BTreeSet<_>>().len(), 6);
        assert!(attempts[1].0 <= 5 * MILLISECOND);
        assert!((250..=500).contains(&((attempts[12].0 - attempts[11].0) / MILLISECOND)));
        second_times.insert(attempts[1].0);
        second_gateways.insert(attempts[1].1);
    }
    assert!(second_times.len() > 40 && second_gateways.len() > 1);
}

#[test]
fn stops_when_a_live_session_is_superseded_or_the_credentials_are_wrong() {
    for reason in [LogoutReason::Superseded, LogoutReason::BadCredentials] {
        let mut harness = Harness::log_in();
        harness.deliver(create_logout(reason, u64::MAX));
        assert!(matches!(harness.take_events()[..], [SessionEvent::Stopped(_)]));
        assert!(harness.connections.is_empty() && harness.machine.get_next_deadline().is_none());
    }
}

#[test]
fn stops_when_it_is_superseded_during_its_first_replay() {
    let (partition, fork) = (
        PartitionId(0),
        Fork { last_number: 0, generation: 1 << 50, generation_id: Default::default() },
    );
    for message in [
        ServerMessage::Report(create_report(0, 1, RequestId(1))),
        ServerMessage::ReportsExpired { partition, last_report_number: 5 },
        ServerMessage::GenerationStarted { partition, fork },
    ] {
        let mut harness = Harness::start_session(create_session_options(), None);
        harness.deliver(create_login_accepted(0));
        harness.deliver(message);
        harness.deliver(create_logout(LogoutReason::Superseded, WALL_TIME.0 / 1000 + 1));
        assert!(harness.machine.is_stopped());
    }
}

#[test]
fn reconnects_below_the_epoch_of_any_later_program() {
    let mut harness = Harness::log_in();
    let first_epoch = harness.machine.get_position().login_epoch;
    harness.now += 60_000 * MILLISECOND;

    harness.deliver(create_logout(LogoutReason::Move, 0));

    let ClientMessage::Login { login_epoch, .. } = harness.wait_for_login() else { panic!() };
    assert_eq!(login_epoch, first_epoch + 1);
}

#[test]
fn outranks_a_later_program_after_each_explicit_connect() {
    let mut harness = Harness::log_in();
    for _ in 0..2 {
        harness.machine.disconnect();
        harness.now += 60_000 * MILLISECOND;
        let min_epoch = (WALL_TIME.0 + harness.now) / 1000;

        harness.machine.connect(harness.now);
        harness.execute_commands();

        let ClientMessage::Login { login_epoch, .. } = harness.wait_for_login() else { panic!() };
        assert!(login_epoch >= min_epoch, "{login_epoch} is below {min_epoch}");
        // The other program's clock is ahead.
        harness.deliver(create_login_accepted(0));
        harness.deliver(create_logout(LogoutReason::Superseded, login_epoch + 5000));
        assert!(!harness.machine.is_stopped());
    }
}

#[test]
fn starts_above_the_reconnects_of_the_program_that_saved_its_position() {
    let saved_epoch = WALL_TIME.0 / 1000 + 60_000_000;
    let position = SessionPosition { login_epoch: saved_epoch, ..Default::default() };

    let mut harness = Harness::start_session(create_session_options(), Some(position));

    let ClientMessage::Login { login_epoch, .. } = harness.wait_for_login() else { panic!() };
    assert_eq!(login_epoch, saved_epoch + 1001);
}

#[test]
fn gives_the_first_login_after_a_move_the_time_that_its_link_needs() {
    const ROUND_TRIP: u64 = 45 * MILLISECOND;
    let mut harness = Harness::start_session(create_session_options(), None);
    harness.advance_time(ROUND_TRIP);
    harness.deliver(create_login_accepted(0));
    harness.deliver(create_logout(LogoutReason::Move, 0));
    harness.wait_for_login();
    harness.take_events();

    harness.advance_time(3 * ROUND_TRIP);

    assert_eq!(harness.take_events(), []);
}

#[test]
fn retries_a_superseded_first_login_once_with_a_higher_epoch() {
    let mut harness = Harness::start_session(create_session_options(), None);
    let winning_epoch = WALL_TIME.0 / 1000 + 60_000_000;
    harness.deliver(create_login_accepted(0));
    harness.deliver(create_logout(LogoutReason::Superseded, winning_epoch));

    let ClientMessage::Login { login_epoch, .. } = harness.wait_for_login() else { panic!() };
    assert_eq!(login_epoch, winning_epoch + 1001);
    harness.deliver(create_logout(LogoutReason::Superseded, winning_epoch + 5000));
    assert!(harness.machine.is_stopped());
}

#[test]
fn passes_on_outcomes_until_the_logout_is_confirmed() {
    let mut harness = Harness::log_in();
    let request_id = harness.send_order(0).request_id;
    harness.machine.log_out(0);
    harness.deliver(create_refused(request_id));
    assert_eq!(harness.take_messages().pop(), Some(ClientMessage::Logout));
    harness.deliver(create_logout(LogoutReason::Requested, 0));
    assert!(matches!(harness.events[..], [SessionEvent::Refused { .. }, SessionEvent::Stopped(_)]));
}

#[test]
fn ignores_an_abandoned_connection() {
    let mut harness = Harness::log_in();
    let id = harness.connections[&get_address(0)].id;
    harness.machine.disconnect();
    harness.machine.connect(0);
    assert_eq!(harness.machine.handle_input(0, id, &[0xff; 4], &mut harness.events), 4);
    harness.machine.handle_close(0, id, &mut harness.events);
    assert_eq!(harness.events, []);
}

#[test]
fn gives_only_an_idle_session_a_low_reconnect_priority() {
    for expected in [ReconnectPriority::Idle, ReconnectPriority::Busy] {
        let mut harness = Harness::log_in();
        if expected == ReconnectPriority::Busy {
            harness.send_order(0);
        }
        assert_eq!(harness.machine.get_reconnect_priority(), None);
        harness.close();

        assert_eq!(harness.machine.get_reconnect_priority(), Some(expected));
        assert!(harness.machine.get_next_deadline().unwrap() - harness.now <= 5_000_000);
    }
}
