//! The order port.

use crate::venue::*;
use lotus_client::*;
use lotus_protocol::{ClientMessage, LogoutReason, Message, PROTOCOL_VERSION, ServerMessage};
use lotus_types::*;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

fn get_logout_reason<T>(result: Result<T, ClientError>) -> LogoutReason {
    match result.err() {
        Some(ClientError::Stopped(DisconnectReason::Logout { reason, .. })) => reason,
        other => panic!("expected a logout, got {other:?}"),
    }
}

fn wait_for_logout(client: &mut Client) -> LogoutReason {
    loop {
        let result = client.receive(TIMEOUT);
        if !matches!(result, Ok(Some(_))) {
            return get_logout_reason(result);
        }
    }
}

/// Sends `bytes` on a new connection, and returns the logout with which the node closes it.
pub fn send_until_logout(address: SocketAddr, bytes: &[u8]) -> (LogoutReason, String) {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream.write_all(bytes).unwrap();
    let mut input = Vec::new();
    stream.read_to_end(&mut input).unwrap();
    loop {
        let (message, length) = ServerMessage::decode(&input).unwrap().expect("no logout arrived");
        input.drain(..length);
        if let ServerMessage::Logout { reason, text, .. } = message {
            assert_eq!(input, [0_u8; 0], "bytes follow the logout");
            return (reason, text);
        }
    }
}

#[test]
fn reports_a_trade_to_both_sides_at_different_gateways() {
    let venue = Venue::start();
    let (mut maker, mut taker) = (venue.connect_client(0, 0), venue.connect_client(1, 1));

    let resting = submit_action(&mut maker, create_order(1, Side::Sell, 100, "10.00"));
    let incoming = submit_action(&mut taker, create_order(2, Side::Buy, 30, "10.05"));

    assert!(matches!(resting.kind, ReportKind::Accepted { sequence: Sequence(1), .. }));
    assert!(matches!(incoming.kind, ReportKind::Accepted { sequence: Sequence(2), .. }));
    for (client, order_id, side, open_quantity, liquidity) in [
        (&mut maker, OrderId(1), Side::Sell, Quantity(70), Liquidity::Maker),
        (&mut taker, OrderId(2), Side::Buy, Quantity(0), Liquidity::Taker),
    ] {
        let (sequence, price, quantity) = (Sequence(3), Price(100_000), Quantity(30));
        let expected = ReportKind::Executed {
            sequence,
            order_id,
            side,
            price,
            quantity,
            open_quantity,
            executed_quantity: quantity,
            average_price: lotus_types::AveragePrice(1_000_000_000),
            liquidity,
        };
        assert_eq!(receive_report(client).kind, expected);
    }
}

#[test]
fn replays_missed_reports_after_reconnecting_at_another_gateway() {
    let venue = Venue::start();
    let mut maker = venue.connect_client(0, 0);
    let accepted = submit_action(&mut maker, create_order(1, Side::Sell, 100, "10.00"));
    let (_, position) = maker.log_out().unwrap();
    submit_action(&mut venue.connect_client(1, 1), create_order(1, Side::Buy, 30, "10.00"));

    let options = venue.create_session_options(0, 2);
    let mut resumed = Client::connect(options, Some(position), TIMEOUT).unwrap();
    let executed = receive_report(&mut resumed);
    assert!(matches!(executed.kind, ReportKind::Executed { open_quantity: Quantity(70), .. }));

    // A client without saved state gets everything, and takes the session over.
    let mut stateless = venue.connect_client(0, 1);
    let cancel = Action::Cancel { order_id: OrderId(1), side: Side::Sell };
    let canceled = submit_action(&mut stateless, cancel);
    assert!(matches!(canceled.kind, ReportKind::Canceled { canceled_quantity: Quantity(70), .. }));
    assert_eq!([(); 2].map(|()| receive_report(&mut stateless)), [accepted, executed]);
    assert_eq!(wait_for_logout(&mut resumed), LogoutReason::Superseded);
}

#[test]
fn gives_each_request_one_true_outcome_when_the_gateway_is_killed() {
    const ORDER_COUNT: u64 = 200;
    let venue = Venue::start();
    let gateways = venue.cluster.get_config().list_order_addresses().into();
    let options = SessionOptions { gateways, ..venue.create_session_options(0, 0) };
    let mut client = Client::connect(options, None, TIMEOUT).unwrap();
    submit_action(&mut client, create_order(0, Side::Buy, 1, "1.00"));
    let is_gateway = |node: &u16| {
        venue.cluster.get_config().nodes[usize::from(*node)].order_address
            == client.get_state().get_gateway()
    };
    let gateway_node = venue.cluster.get_node_ids().find(is_gateway).unwrap();

    for order_id in 1..=ORDER_COUNT {
        if order_id == ORDER_COUNT * 3 / 4 {
            venue.cluster.kill_nodes(&[gateway_node]).unwrap();
        }
        client.send(SYMBOL, create_order(order_id, Side::Buy, 1, "1.00")).unwrap();
    }

    let (mut outcome_count, mut accepted_count) = (0, 1);
    while outcome_count < ORDER_COUNT {
        let event = client.receive(TIMEOUT).unwrap().expect("an outcome is missing");
        assert!(!matches!(event, SessionEvent::Anomaly(_)), "{event:?}");
        outcome_count += u64::from(event.get_resolved_request_id().is_some());
        accepted_count += u64::from(matches!(event, SessionEvent::Report { .. }));
    }
    assert!(accepted_count < ORDER_COUNT);
    // Each resting order took one sequence number, so no voided order reached the book.
    let report = submit_action(&mut client, create_order(1000, Side::Buy, 1, "1.00"));
    let ReportKind::Accepted { sequence, .. } = report.kind else { panic!("{report:?}") };
    assert_eq!(sequence, Sequence(accepted_count + 1));
}

#[test]
fn refuses_wrong_credentials_and_impossible_positions() {
    let venue = Venue::start();
    let valid = venue.get_credentials(0);
    for credentials in [
        Credentials { secret: venue.get_credentials(1).secret, ..valid },
        Credentials { session: SessionId(99), ..valid },
    ] {
        let options = SessionOptions { credentials, ..venue.create_session_options(0, 0) };
        let reason = get_logout_reason(Client::connect(options, None, TIMEOUT));
        assert_eq!(reason, LogoutReason::BadCredentials);
        let addresses = venue.cluster.get_config().list_feed_addresses();
        let options = SubscriberOptions::new(addresses, credentials);
        let reason = get_logout_reason(Subscriber::connect(options, TIMEOUT));
        assert_eq!(reason, LogoutReason::BadCredentials);
    }

    let last_report_numbers = vec![5; PARTITION_COUNT.into()];
    for (position, expected) in [
        (
            SessionPosition { login_epoch: 1 << 62, ..Default::default() },
            LogoutReason::InvalidEpoch,
        ),
        (
            SessionPosition { last_report_numbers, ..Default::default() },
            LogoutReason::InvalidReportNumber,
        ),
    ] {
        let reason =
            match Client::connect(venue.create_session_options(0, 0), Some(position), TIMEOUT) {
                Ok(mut client) => wait_for_logout(&mut client),
                result => get_logout_reason(result),
            };
        assert_eq!(reason, expected);
    }
}

#[test]
fn explains_malformed_and_oversized_messages_and_affects_no_other_session() {
    let venue = Venue::start();
    let mut other_client = venue.connect_client(0, 0);
    submit_action(&mut other_client, create_order(1, Side::Buy, 1, "1.00"));
    let Credentials { session, secret } = venue.get_credentials(1);
    let encode_login = |protocol_version, login_epoch| {
        let partitions = Vec::new();
        ClientMessage::Login {
            protocol_version,
            session,
            secret,
            login_epoch,
            cancel_on_disconnect: true,
            is_auxiliary: false,
            skips_replay: false,
            site_token: Default::default(),
            disconnect_grace_period_ms: 0,
            next_request_id: None,
            partitions,
        }
        .encode_frame()
    };
    let protocol_version = PROTOCOL_VERSION;
    let feed_login = ClientMessage::FeedLogin { protocol_version, session, secret }.encode_frame();
    let action = create_order(1, Side::Sell, 1, "1.00");
    let request = Request { request_id: RequestId(1), symbol: SYMBOL, action };
    let order = ClientMessage::Request { request, expiry: 0 }.encode_frame();
    let mut undefined_side = order.clone();
    undefined_side[58] = 9;

    let node = &venue.cluster.get_config().nodes[0];
    let (order_port, feed_port) = (node.order_address, node.feed_address);
    for (address, prefix, bytes, expected) in [
        (order_port, vec![], &b"GET / HTTP/1.1\r\n\r\n"[..], "schema_id 21576"),
        (order_port, vec![], &order, "expected Login"),
        (order_port, encode_login(3, 1), &[0xff, 0xff], "frame_length 65535"),
        (order_port, encode_login(3, 2), &undefined_side, "side has the undefined value 9"),
        (order_port, encode_login(3, 3), &feed_login, "expected an order request"),
        (feed_port, vec![], &[0xff, 0xff], "frame_length 65535"),
        (feed_port, feed_login.clone(), &order, "expected Subscribe"),
    ] {
        let (reason, text) = send_until_logout(address, &[&prefix, bytes].concat());
        assert!(
            reason == LogoutReason::ProtocolError && text.contains(expected),
            "{reason}: {text}"
        );
    }
    // Versions 1 and 2 have these block lengths, and entries of 11 bytes.
    for (version, block_length) in [(1, 47), (2, 52)] {
        let mut login = vec![block_length + 25, 0, block_length, 0, 1, 0, 0x58, 0x4c, version, 0];
        login.extend([&[version, 0, 1, 0, 0, 0][..], &secret.0].concat());
        let mut feed_login = login.clone();
        login.resize(10 + usize::from(block_length), 0);
        login.extend([&[11, 0, 1, 0][..], &[0; 11]].concat());
        assert_eq!(send_until_logout(order_port, &login).0, LogoutReason::UnsupportedVersion);
        for template_id in [21, 31] {
            feed_login[..5].copy_from_slice(&[48, 0, 38, 0, template_id]);
            let (reason, _) = send_until_logout(feed_port, &feed_login);
            assert_eq!(reason, LogoutReason::UnsupportedVersion);
        }
    }
    let (reason, _) = send_until_logout(order_port, &encode_login(u16::MAX, 4));
    assert_eq!(reason, LogoutReason::UnsupportedVersion);

    let report = submit_action(&mut other_client, create_order(2, Side::Buy, 1, "1.00"));
    assert!(matches!(report.kind, ReportKind::Accepted { sequence: Sequence(2), .. }));
    let (events, _) = other_client.log_out().unwrap();
    let is_login = |event: &&SessionEvent| matches!(event, SessionEvent::LoggedIn { .. });
    assert_eq!(events.iter().filter(is_login).count(), 1, "{events:?}");
}

#[test]
fn sends_only_later_reports_to_a_login_that_skips_the_replay() {
    let venue = Venue::start();
    let mut earlier_client = venue.connect_client(0, 0);
    let resting = submit_action(&mut earlier_client, create_order(1, Side::Sell, 100, "10.00"));
    let options = SessionOptions { skips_replay: true, ..venue.create_session_options(0, 1) };
    let mut client = Client::connect(options, None, TIMEOUT).unwrap();

    let accepted = submit_action(&mut client, create_order(2, Side::Sell, 5, "11.00"));
    submit_action(&mut venue.connect_client(1, 2), create_order(3, Side::Buy, 30, "10.00"));

    let fill = receive_report(&mut client);
    assert_eq!([accepted.number, fill.number], [resting.number + 1, resting.number + 2]);
    assert!(matches!(fill.kind, ReportKind::Executed { order_id: OrderId(1), .. }), "{fill:?}");
}
