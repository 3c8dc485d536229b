//! Expiry stamping.

use crate::harness::*;
use lotus_client::*;
use lotus_protocol::{ClientMessage, ServerMessage};
use lotus_types::*;
use proptest::prelude::*;

const LIFETIME: u64 = 10 * MILLISECOND;

/// Sends an order, and returns its expiry and its latest local expiry.
fn stamp_order(harness: &mut Harness<SessionState>) -> (u64, u64) {
    let sent = harness.send_order(0);
    let connection = harness.connections.values_mut().next().unwrap();
    let Some(ClientMessage::Request { expiry, .. }) = connection.messages.pop() else { panic!() };
    harness.deliver(create_refused(sent.request_id));
    (expiry, sent.latest_expiry.unwrap())
}

#[test]
fn lengthens_expiries_after_a_slow_login_and_refines_them_promptly() {
    const OFFSET: u64 = 7000 * MILLISECOND;
    let response_timeout = std::time::Duration::from_secs(10);
    let options = SessionOptions { response_timeout, ..create_session_options() };
    let mut harness = Harness::start_session(options, None);
    // The gateway reads its clock 100 ms after the send, and the reply takes another 200 ms.
    harness.advance_time(300 * MILLISECOND);
    harness.deliver(create_login_accepted(OFFSET + 100 * MILLISECOND));
    // A heartbeat with the same delays shows that they are the link's.
    harness.advance_time(MILLISECOND);
    let Some(ClientMessage::Heartbeat { client_time }) = harness.take_messages().pop() else {
        panic!("no heartbeat has followed the slow login");
    };
    harness.advance_time(300 * MILLISECOND);
    let gateway_time = OFFSET + harness.now - 200 * MILLISECOND;
    harness.deliver(ServerMessage::Heartbeat { client_time, gateway_time });
    let (expiry, latest_expiry) = stamp_order(&mut harness);
    assert_eq!((expiry - OFFSET - harness.now) / MILLISECOND, 110);
    assert_eq!((latest_expiry - harness.now) / MILLISECOND, 310);

    harness.advance_time(4 * MILLISECOND);
    assert_eq!(harness.answer_heartbeats(OFFSET + harness.now), 1);

    let (expiry, latest_expiry) = stamp_order(&mut harness);
    assert!((expiry - OFFSET - harness.now - LIFETIME) < 10_000);
    assert!((latest_expiry - harness.now - LIFETIME) < 10_000);
}

#[test]
fn adds_no_login_that_an_outage_has_slowed_to_the_lifetime() {
    let mut harness = Harness::log_in();
    harness.close();
    harness.wait_for_login();
    harness.advance_time(400 * MILLISECOND);
    harness.deliver(create_login_accepted(harness.now));

    let (expiry, latest_expiry) = stamp_order(&mut harness);

    assert_eq!((expiry - harness.now).div_ceil(MILLISECOND), 60);
    assert_eq!((latest_expiry - harness.now) / MILLISECOND, 60);
}

#[test]
fn adds_no_slow_first_login_to_the_lifetime() {
    let mut harness = Harness::start_session(create_session_options(), None);
    for expected_ms in [110, 60] {
        harness.advance_time(700 * MILLISECOND);
        harness.deliver(create_login_accepted(harness.now));
        assert_eq!(harness.machine.is_link_measured(), expected_ms == 60);

        let (expiry, _) = stamp_order(&mut harness);

        assert_eq!((expiry - harness.now).div_ceil(MILLISECOND), expected_ms);
        harness.advance_time(MILLISECOND);
        assert_eq!(harness.answer_heartbeats(harness.now), 1);
        harness.close();
        harness.wait_for_login();
    }
}

#[test]
fn measures_the_link_at_once_after_a_slow_first_login_whatever_the_order_deadline() {
    for deadline_ms in [5, 500] {
        let mut harness = Harness::start_session(create_session_options(), None);
        harness.advance_time(80 * MILLISECOND);
        harness.deliver(create_login_accepted_with_deadline(0, deadline_ms * MILLISECOND));

        harness.advance_time(MILLISECOND);

        assert_eq!(harness.answer_heartbeats(MILLISECOND), 1, "deadline of {deadline_ms} ms");
        assert!(harness.machine.is_link_measured());
    }
}

#[test]
fn restarts_the_offset_after_the_clients_clock_was_suspended() {
    const SUSPENSION: u64 = 60_000 * MILLISECOND;
    let mut harness = Harness::log_in();
    harness.advance_time(harness.machine.get_next_deadline().unwrap());
    assert_eq!(harness.answer_heartbeats(SUSPENSION + harness.now), 1);
    assert!(stamp_order(&mut harness).0 >= SUSPENSION + harness.now + LIFETIME);
}

#[test]
fn stamps_no_expiry_on_cancels() {
    let mut harness = Harness::log_in();
    let cancel = Action::Cancel { order_id: OrderId(1), side: Side::Buy };
    assert_eq!(harness.machine.send(0, get_symbol(0), cancel).unwrap().latest_expiry, None);
    harness.execute_commands();
    assert!(matches!(harness.take_messages()[..], [ClientMessage::Request { expiry: 0, .. }]));
}

/// Short delays leave no margin that could hide a missing drift allowance.
fn generate_delay() -> impl Strategy<Value = u64> {
    prop_oneof![0..100_000_u64, 0..50 * MILLISECOND]
}

proptest! {
    #[test]
    fn expiry_falls_between_the_lifetime_and_the_reported_bound(
        offset in 0..1_u64 << 62,
        drift_ppm in -199..=199_i64,
        exchanges in prop::collection::vec((generate_delay(), generate_delay()), 1..8),
    ) {
        let convert_time = |time: u64| {
            (offset + time).checked_add_signed(time as i64 * drift_ppm / 1_000_000).unwrap()
        };
        let mut harness = Harness::start_session(create_session_options(), None);
        for (outbound_delay, inbound_delay) in exchanges {
            let gateway_time = convert_time(harness.now + outbound_delay);
            harness.advance_time(outbound_delay + inbound_delay);
            if harness.machine.is_logged_in() {
                prop_assert_eq!(harness.answer_heartbeats(gateway_time), 1);
            } else {
                harness.take_messages();
                harness.deliver(create_login_accepted(gateway_time));
            }
            // Checks just after the sample, and when it is oldest.
            for _ in 0..2 {
                let (expiry, latest_expiry) = stamp_order(&mut harness);
                prop_assert!(expiry >= convert_time(harness.now + LIFETIME));
                prop_assert!(expiry <= convert_time(latest_expiry));
                while harness.connections.values().all(|other| other.messages.is_empty()) {
                    harness.advance_time(harness.machine.get_next_deadline().unwrap() - harness.now);
                }
            }
        }
    }
}
