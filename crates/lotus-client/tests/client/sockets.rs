//! The poller and the blocking client against mock gateways on loopback.

use crate::harness::*;
use lotus_client::*;
use lotus_protocol::{ClientMessage, LogoutReason, Message, ServerMessage};
use lotus_types::*;
use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

pub const TIMEOUT: Duration = Duration::from_secs(60);

/// Serves `connection_count` connections. `respond` gives the replies to each message after the
/// login; a connection closes after a `Logout` reply.
pub fn start_gateway(
    connection_count: usize,
    respond: impl FnMut(ClientMessage) -> Vec<ServerMessage> + Clone + Send + 'static,
) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for stream in listener.incoming().take(connection_count) {
            let respond = respond.clone();
            thread::spawn(move || serve_connection(stream?, respond));
        }
    });
    address
}

pub fn serve_connection(
    mut stream: TcpStream,
    mut respond: impl FnMut(ClientMessage) -> Vec<ServerMessage>,
) -> std::io::Result<()> {
    let (mut input, mut chunk) = (Vec::new(), [0; 4096]);
    loop {
        let length = stream.read(&mut chunk)?;
        input.extend(&chunk[..length]);
        let (mut output, mut is_closing) = (Vec::new(), length == 0);
        while let Some((message, length)) = ClientMessage::decode(&input).unwrap() {
            input.drain(..length);
            let replies = match message {
                ClientMessage::Login { .. } => vec![create_login_accepted(0)],
                ClientMessage::Heartbeat { client_time } => {
                    vec![ServerMessage::Heartbeat { client_time, gateway_time: 0 }]
                }
                ClientMessage::Logout => vec![create_logout(LogoutReason::Requested, 0)],
                _ => respond(message),
            };
            is_closing |= matches!(replies.last(), Some(ServerMessage::Logout { .. }));
            replies.iter().for_each(|reply| reply.encode(&mut output));
        }
        stream.write_all(&output)?;
        if is_closing {
            return Ok(());
        }
    }
}

fn get_request_id(message: &ClientMessage) -> RequestId {
    let ClientMessage::Request { request, .. } = message else { panic!("{message:?}") };
    request.request_id
}

pub fn create_options(gateways: &[SocketAddr]) -> SessionOptions {
    let options = SessionOptions::new(gateways, CREDENTIALS);
    SessionOptions { login_timeout: TIMEOUT, response_timeout: TIMEOUT, ..options }
}

/// Returns the address of a socket that refuses connections for as long as it is kept.
fn bind_without_listening() -> (socket2::Socket, SocketAddr) {
    let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
    let address = socket.local_addr().unwrap().as_socket().unwrap();
    (socket, address)
}

#[test]
fn resolves_the_requests_of_many_sessions_beyond_the_socket_buffers() {
    const SESSION_COUNT: usize = 50;
    let gateway =
        start_gateway(SESSION_COUNT, |message| vec![create_refused(get_request_id(&message))]);
    let (_socket, closed_gateway) = bind_without_listening();
    let mut poller = Poller::new().unwrap();
    for first_gateway_index in 0..SESSION_COUNT {
        let options =
            SessionOptions { first_gateway_index, ..create_options(&[gateway, closed_gateway]) };
        let now = poller.get_time();
        let index = poller.add(SessionState::new(options, None, now, Timestamp(now)));
        poller.get_mut(index).connect(now);
    }
    let (start, symbol) = (Instant::now(), get_symbol(0));
    while (0..SESSION_COUNT).any(|index| !poller.get(index).is_logged_in()) {
        assert!(start.elapsed() < TIMEOUT);
        poller.poll(TIMEOUT, |_, _, _| {}).unwrap();
    }

    // The first session's 12 MB do not fit into one write.
    let mut remaining_counts = [100; SESSION_COUNT];
    remaining_counts[0] = 200_000;
    for (index, &count) in remaining_counts.iter().enumerate() {
        let now = poller.get_time();
        (0..count).for_each(|_| assert!(poller.get_mut(index).send(now, symbol, ORDER).is_ok()));
    }

    while remaining_counts != [0; SESSION_COUNT] {
        assert!(start.elapsed() < TIMEOUT, "{remaining_counts:?}");
        let handle_event = |index: usize, _, event| {
            assert!(matches!(event, SessionEvent::Refused { .. }), "{event:?}");
            remaining_counts[index] -= 1;
        };
        poller.poll(TIMEOUT, handle_event).unwrap();
    }
}

#[test]
fn names_the_address_and_cause_when_no_gateway_accepts() {
    let (_socket, address) = bind_without_listening();
    let result = Client::connect(create_options(&[address]), None, Duration::from_millis(200));
    let text = result.err().unwrap().to_string();
    let expected = format!("no login within 200ms; last failure at {address}: Connection refused");
    assert!(text.starts_with(&expected), "{text}");
}

#[test]
fn connects_after_a_slow_login_without_waiting_for_the_heartbeat_interval() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let options = create_options(&[listener.local_addr().unwrap()]);
    thread::spawn(move || {
        let mut stream = listener.accept()?.0;
        let (mut input, mut output) = (Vec::new(), Vec::new());
        while ClientMessage::decode(&input).unwrap().is_none() {
            let mut byte = [0];
            stream.read_exact(&mut byte)?;
            input.extend(byte);
        }
        thread::sleep(Duration::from_millis(80));
        // Neither value lets a regular or a refining heartbeat precede `TIMEOUT`.
        let accepted = ServerMessage::LoginAccepted {
            firm: FirmId(1),
            partition_count: PARTITION_COUNT,
            gateway_time: 0,
            order_deadline_ns: 2 * TIMEOUT.as_nanos() as u64,
            heartbeat_interval_ms: 4 * TIMEOUT.as_millis() as u32,
            first_request_id: RequestId(1),
            site_token: Default::default(),
        };
        accepted.encode(&mut output);
        stream.write_all(&output)?;
        serve_connection(stream, |_| vec![])
    });

    let client = Client::connect(options, None, TIMEOUT).unwrap();

    assert!(client.get_state().is_link_measured());
}

#[test]
fn returns_the_outcome_of_a_submitted_request_and_queues_the_other_events() {
    let gateway = start_gateway(1, |message| {
        let report = create_report(0, 1, get_request_id(&message));
        vec![create_replay_complete(0, 0), ServerMessage::Report(report)]
    });
    let mut client = Client::connect(create_options(&[gateway]), None, TIMEOUT).unwrap();

    let outcome = client.submit(get_symbol(0), ORDER, TIMEOUT).unwrap();

    assert_eq!(outcome, Outcome::Report(create_report(0, 1, RequestId(1))));
    let (events, position) = client.log_out().unwrap();
    assert!(matches!(events[..], [SessionEvent::LoggedIn { .. }, SessionEvent::ReplayComplete(_)]));
    assert_eq!(position.last_report_numbers, [1, 0]);
}

#[test]
fn awaits_the_outcomes_of_sent_requests_before_a_logout() {
    // Only the replay of the second gateway resolves the request.
    let gateways = [
        start_gateway(1, |_| vec![create_logout(LogoutReason::Move, 0)]),
        start_scripted_gateway(60_000, vec![create_replay_complete(0, 0)], |stream| {
            let _ = serve_connection(stream, |_| Vec::new());
        }),
    ];
    let mut client = Client::connect(create_options(&gateways), None, TIMEOUT).unwrap();
    let request_id = client.send(get_symbol(0), ORDER).unwrap().request_id;

    let (events, _) = client.log_out().unwrap();

    let resolved_ids = events.iter().filter_map(SessionEvent::get_resolved_request_id);
    assert_eq!(Vec::from_iter(resolved_ids), [request_id]);
}

#[test]
fn reports_a_request_as_in_doubt_at_the_logout_unless_an_earlier_call_has() {
    for is_submitted in [false, true] {
        let gateway = start_gateway(1, |_| vec![create_logout(LogoutReason::Revoked, 0)]);
        let mut client = Client::connect(create_options(&[gateway]), None, TIMEOUT).unwrap();
        let expected_ids = if is_submitted {
            client.submit(get_symbol(0), ORDER, TIMEOUT).unwrap_err();
            None
        } else {
            Some(vec![client.send(get_symbol(0), ORDER).unwrap().request_id])
        };

        let actual_ids = client.log_out().err().map(|error| match error {
            ClientError::InDoubtAtLogout { request_ids, cause: Some(_), .. } => request_ids,
            error => panic!("{error:?}"),
        });

        assert_eq!(actual_ids, expected_ids);
    }
}

#[test]
fn returns_the_known_outcomes_from_a_logout_with_a_request_in_doubt() {
    let mut request_count = 0;
    let gateway = start_gateway(1, move |message| {
        request_count += 1;
        vec![match request_count {
            1 => create_refused(get_request_id(&message)),
            _ => create_logout(LogoutReason::Revoked, 0),
        }]
    });
    let mut client = Client::connect(create_options(&[gateway]), None, TIMEOUT).unwrap();
    let sent_ids = [(); 2].map(|()| client.send(get_symbol(0), ORDER).unwrap().request_id);

    let error = client.log_out().unwrap_err();

    let ClientError::InDoubtAtLogout { request_ids, events, .. } = error else {
        panic!("{error:?}")
    };
    let resolved_ids = events.iter().filter_map(SessionEvent::get_resolved_request_id);
    assert_eq!([Vec::from_iter(resolved_ids), request_ids], sent_ids.map(|id| vec![id]));
}

#[test]
fn awaits_an_outcome_at_the_logout_for_longer_than_a_failover() {
    let gateway = start_gateway(usize::MAX, |_| Vec::new());
    let login_timeout = SessionOptions::new([gateway], CREDENTIALS).login_timeout;
    let options = SessionOptions { login_timeout, ..create_options(&[gateway]) };
    let mut client = Client::connect(options, None, TIMEOUT).unwrap();
    client.send(get_symbol(0), ORDER).unwrap();
    let start_time = Instant::now();

    client.log_out().unwrap_err();

    assert!(start_time.elapsed() >= Duration::from_secs(2), "{:?}", start_time.elapsed());
}

#[test]
fn reports_a_request_as_in_doubt_after_a_timeout_or_a_stop() {
    let (sender, receiver) = mpsc::channel();
    let mut request_count = 0;
    let gateway = start_gateway(1, move |message| {
        sender.send(get_request_id(&message)).unwrap();
        request_count += 1;
        if request_count == 1 {
            vec![]
        } else {
            vec![create_logout(LogoutReason::ProtocolError, 0)]
        }
    });
    let mut client = Client::connect(create_options(&[gateway]), None, TIMEOUT).unwrap();

    for (timeout, is_stopped) in [(Duration::from_millis(10), false), (TIMEOUT, true)] {
        let result = client.submit(get_symbol(0), ORDER, timeout);
        let Err(ClientError::InDoubt { request_id, cause }) = result else { panic!("{result:?}") };
        assert_eq!((request_id, cause.is_some()), (receiver.recv().unwrap(), is_stopped));
    }
}

/// Returns a client whose connection has ended. Its next login takes `delay`, and the receiver gets
/// the requests after it.
fn connect_before_outage(
    lifetime: Duration,
    delay: Duration,
) -> (Client, mpsc::Receiver<ClientMessage>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let options = SessionOptions {
        order_lifetime: OrderLifetime::Fixed(lifetime),
        ..create_options(&[listener.local_addr().unwrap()])
    };
    let (request_sender, requests) = mpsc::channel();
    let (outage_sender, outage) = mpsc::channel();
    thread::spawn(move || {
        serve_connection(listener.accept()?.0, |_| vec![create_logout(LogoutReason::Move, 0)])?;
        outage.recv().unwrap();
        thread::sleep(delay);
        serve_connection(listener.accept()?.0, |message| {
            let request_id = get_request_id(&message);
            request_sender.send(message).unwrap();
            vec![ServerMessage::Invalid { request_id, reason: RejectReason::UnknownSymbol }]
        })
    });
    let mut client = Client::connect(options, None, TIMEOUT).unwrap();
    client.send(get_symbol(0), ORDER).unwrap();
    while client.get_state().is_logged_in() {
        client.receive(TIMEOUT).unwrap();
    }
    outage_sender.send(()).unwrap();
    (client, requests)
}

#[test]
fn refuses_an_order_whose_lifetime_ends_during_an_outage_and_holds_a_cancel() {
    let (mut client, requests) =
        connect_before_outage(Duration::from_millis(10), Duration::from_secs(2));
    let cancel = Action::Cancel { order_id: OrderId(1), side: Side::Buy };

    let outcome = client.submit(get_symbol(0), ORDER, TIMEOUT).unwrap();
    client.submit(get_symbol(0), cancel, TIMEOUT).unwrap();

    assert!(
        matches!(outcome, Outcome::Refused { reason: RefuseReason::Unavailable, .. }),
        "{outcome:?}"
    );
    let first = requests.recv().unwrap();
    assert!(matches!(first, ClientMessage::Request { request, .. } if request.action == cancel));
}

#[test]
fn counts_the_wait_for_a_login_against_the_lifetime() {
    let (lifetime, delay) = (Duration::from_secs(30), Duration::from_secs(2));
    let (mut client, requests) = connect_before_outage(lifetime, delay);

    client.submit(get_symbol(0), ORDER, TIMEOUT).unwrap();

    // The gateway's time 0 is the end of the delay.
    let ClientMessage::Request { expiry, .. } = requests.recv().unwrap() else { unreachable!() };
    assert!(
        Duration::from_nanos(expiry).abs_diff(lifetime - delay) < delay / 2,
        "expiry is {expiry}"
    );
}

#[test]
fn moves_the_idle_sessions_of_a_poller_after_one_session_has_found_their_gateway_silent() {
    const SESSION_COUNT: usize = 100;
    // The gateways answer only logins. With these limits no idle session sends a heartbeat.
    let gateways = [(); 2].map(|()| {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let mut output = Vec::new();
        ServerMessage::LoginAccepted {
            firm: lotus_types::FirmId(1),
            partition_count: PARTITION_COUNT,
            gateway_time: 0,
            order_deadline_ns: 500 * MILLISECOND,
            heartbeat_interval_ms: u32::MAX,
            first_request_id: RequestId(1),
            site_token: Default::default(),
        }
        .encode(&mut output);
        create_replay_complete(0, 0).encode(&mut output);
        thread::spawn(move || {
            for stream in listener.incoming().take(SESSION_COUNT) {
                let (mut stream, output) = (stream.unwrap(), output.clone());
                thread::spawn(move || {
                    stream.write_all(&output)?;
                    std::io::copy(&mut stream, &mut std::io::sink())
                });
            }
        });
        address
    });
    let mut poller = Poller::new().unwrap();
    let poll_until = |poller: &mut Poller<SessionState>, count: usize, gateway: SocketAddr| {
        let deadline = poller.get_time() + TIMEOUT.as_nanos() as u64;
        let is_ready =
            |state: &SessionState| state.is_logged_in() && state.get_gateway() == gateway;
        while !(0..count).all(|index| is_ready(poller.get(index))) {
            assert!(poller.get_time() < deadline, "not every session is at {gateway}");
            poller.poll(Duration::from_millis(1), |_, _, _| {}).unwrap();
        }
    };
    for index in 0..SESSION_COUNT {
        let (options, now) = (SessionOptions::new(gateways, CREDENTIALS), poller.get_time());
        let options = SessionOptions { login_timeout: TIMEOUT, ..options };
        poller.add(SessionState::new(options, None, now, WALL_TIME));
        poller.get_mut(index).connect(now);
        poll_until(&mut poller, index + 1, gateways[0]);
    }

    let now = poller.get_time();
    poller.get_mut(0).send(now, get_symbol(0), ORDER).unwrap();

    poll_until(&mut poller, SESSION_COUNT, gateways[1]);
}

#[test]
fn reconnects_with_sixteen_unanswered_tls_connections_per_100_ms() {
    let (listener, mut streams) = (TcpListener::bind("127.0.0.1:0").unwrap(), Vec::new());
    listener.set_nonblocking(true).unwrap();
    let ca_path = format!("{}/attempt-window-ca.pem", env!("CARGO_TARGET_TMPDIR"));
    std::fs::write(&ca_path, lotus_tls::Authority::generate("test").unwrap().certificate).unwrap();
    let mut poller = Poller::with_tls(&lotus_tls::TlsOptions::with_ca_file(ca_path)).unwrap();
    let (_socket, closed_gateway) = bind_without_listening();
    let start_time = poller.get_time();
    for _ in 0..48 {
        let options = create_options(&[closed_gateway, listener.local_addr().unwrap()]);
        let options = SessionOptions { first_gateway_index: 0, ..options };
        let index = poller.add(SessionState::new(options, None, start_time, WALL_TIME));
        poller.get_mut(index).connect(start_time);
    }

    while streams.len() < 48 {
        poller.poll(Duration::from_millis(1), |_, _, _| {}).unwrap();
        streams.extend(listener.accept());
        let elapsed = Duration::from_nanos(poller.get_time() - start_time);
        let max_count = 16 * (1 + elapsed.as_millis() as usize / 100);
        assert!(streams.len() <= max_count && elapsed < TIMEOUT, "{}, {elapsed:?}", streams.len());
    }
}

/// Accepts one login, sends `messages`, and passes the connection to `serve`.
fn start_scripted_gateway(
    heartbeat_interval_ms: u32,
    messages: Vec<ServerMessage>,
    serve: impl FnOnce(TcpStream) + Send + 'static,
) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let accepted = ServerMessage::LoginAccepted {
        firm: FirmId(1),
        partition_count: PARTITION_COUNT,
        gateway_time: 0,
        order_deadline_ns: 5 * MILLISECOND,
        heartbeat_interval_ms,
        first_request_id: RequestId(1),
        site_token: Default::default(),
    };
    thread::spawn(move || {
        let (mut stream, _) = listener.accept().unwrap();
        read_message(&mut stream);
        let mut output = accepted.encode_frame();
        messages.iter().for_each(|message| message.encode(&mut output));
        stream.write_all(&output).unwrap();
        serve(stream);
    });
    address
}

#[test]
fn returns_an_expired_outcome_as_an_error_and_continues() {
    for is_submitted in [false, true] {
        let first = start_gateway(1, |_| vec![create_logout(LogoutReason::Move, 0)]);
        let expiry =
            ServerMessage::ReportsExpired { partition: PartitionId(0), last_report_number: 3 };
        let replay = vec![expiry, create_replay_complete(0, 3)];
        let second = start_scripted_gateway(10_000, replay, |stream| {
            _ = serve_connection(stream, |message| vec![create_refused(get_request_id(&message))]);
        });
        let options = SessionOptions { first_gateway_index: 0, ..create_options(&[first, second]) };
        let mut client = Client::connect(options, None, TIMEOUT).unwrap();

        let expected_id = if is_submitted {
            let result = client.submit(get_symbol(0), ORDER, TIMEOUT);
            let Err(ClientError::InDoubt { request_id, .. }) = result else { panic!("{result:?}") };
            request_id
        } else {
            client.send(get_symbol(0), ORDER).unwrap().request_id
        };
        let error = (0..6).find_map(|_| client.receive(TIMEOUT).err());

        let Some(ClientError::InDoubt { request_id, .. }) = error else { panic!("{error:?}") };
        assert_eq!((request_id, client.get_state().get_outstanding_count()), (expected_id, 0));
        let outcome = client.submit(get_symbol(0), ORDER, TIMEOUT).unwrap();
        assert!(matches!(outcome, Outcome::Refused { .. }), "{outcome:?}");
    }
}

#[test]
fn connects_only_once_the_partitions_have_started() {
    let first = start_scripted_gateway(10_000, vec![create_replay_complete(0, 3)], drop);
    let replays = vec![create_replay_complete(0, 3), create_replay_complete(1, 5)];
    let second = start_scripted_gateway(10_000, replays, |stream| {
        _ = serve_connection(stream, |_| Vec::new());
    });
    let options = SessionOptions { skips_replay: true, ..create_options(&[first, second]) };

    let client = Client::connect(options, None, TIMEOUT).unwrap();

    assert_eq!(client.get_state().get_position().last_report_numbers, [3, 5]);
}

fn read_message(stream: &mut TcpStream) -> Option<ClientMessage> {
    let (mut input, mut byte) = (Vec::new(), [0]);
    loop {
        stream.read_exact(&mut byte).ok()?;
        input.extend(byte);
        if let Some((message, _)) = ClientMessage::decode(&input).unwrap() {
            return Some(message);
        }
    }
}

#[test]
fn sends_heartbeats_while_the_application_takes_queued_events() {
    const REPORT_COUNT: u64 = 1000;
    let create_message = |number| ServerMessage::Report(create_report(0, number, RequestId(1)));
    let (sender, messages) = mpsc::channel();
    let reports = (1..=REPORT_COUNT).map(create_message).collect();
    let gateway = start_scripted_gateway(100, reports, move |mut stream| {
        sender.send(read_message(&mut stream)).unwrap();
    });
    let mut client = Client::connect(create_options(&[gateway]), None, TIMEOUT).unwrap();

    for _ in 0..200 {
        assert!(client.receive(TIMEOUT).unwrap().is_some());
        thread::sleep(Duration::from_millis(1));
    }

    drop(client);
    assert!(matches!(messages.recv().unwrap(), Some(ClientMessage::Heartbeat { .. })));
}

#[test]
fn leaves_a_silent_gateway_within_one_call_after_a_pause() {
    let silent_gateway =
        start_scripted_gateway(
            200,
            Vec::new(),
            |mut stream| {
                while read_message(&mut stream).is_some() {}
            },
        );
    let gateways = [silent_gateway, start_gateway(usize::MAX, |_| Vec::new())];
    let response_timeout = Duration::from_millis(10);
    let options = SessionOptions { response_timeout, ..create_options(&gateways) };
    let mut client = Client::connect(options, None, TIMEOUT).unwrap();
    thread::sleep(Duration::from_millis(100));

    client.receive(Duration::ZERO).unwrap();

    let (events, _) = client.log_out().unwrap();
    let is_login =
        |event| matches!(event, SessionEvent::LoggedIn { gateway, .. } if gateway == gateways[1]);
    assert!(events.into_iter().any(is_login));
}
