//! ITCH, GLIMPSE, SoupBinTCP and MoldUDP64. Multicast stays on the loopback interface.

use crate::venue::*;
use lotus_client::*;
use lotus_config::Settings;
use lotus_itch::mold::{END_OF_SESSION, Header, Packet};
use lotus_itch::soup::{ClientPacket, Login, Password, RejectReason, ServerPacket, Username};
use lotus_itch::{Body, Content, SessionName};
use lotus_testing::{Tool, create_python_command};
use lotus_types::*;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream, UdpSocket};
use std::time::{Duration, Instant};

/// The first two share a channel, and the third has another.
const SYMBOLS: [Symbol; 3] = [SYMBOL, Symbol(*b"GOOG\0\0\0\0"), Symbol(*b"MSFT\0\0\0\0")];

pub fn get_session(content: Content) -> SessionName {
    SessionName { content, partition: SYMBOL.get_partition(PARTITION_COUNT), day: 1 }
}

/// Sets a multicast line A and a unicast line B, at addresses that no other test uses.
pub fn configure_lines(settings: &mut Settings, test_index: u8) {
    let [low, high, ..] = std::process::id().to_le_bytes();
    let create_line = |first, port| vec![([first, 240 + test_index, high, low], port).into()];
    (settings.itch_line_a, settings.itch_line_b) = (create_line(239, 9000), create_line(127, 9000));
    settings.native_v2_line_a = create_line(239, 9100);
    settings.multicast_ttl = 0;
}

struct PythonClients(Tool);

impl PythonClients {
    fn start() -> Self {
        Self(Tool::start(create_python_command().arg("crates/lotus/tests/members/itch_clients.py")))
    }

    fn run_command(&mut self, command: Value) -> Value {
        self.0.write_line(&command.to_string());
        serde_json::from_str(&self.0.read_line()).unwrap()
    }
}

/// Enters, reduces, moves, cancels and trades orders in every symbol.
fn trade_rounds(client: &mut Client, rounds: std::ops::Range<u64>) {
    for round in rounds {
        let (order_id, side) = (10 * round, [Side::Buy, Side::Sell][round as usize % 2]);
        let (price, quantity) = (Price(1_000_000 + round * 7 % 13 * 100), 20 + round % 11);
        let time_in_force = [TimeInForce::Day, TimeInForce::GoodTillCancel][round as usize / 6 % 2];
        let options = OrderOptions {
            display_quantity: if round % 5 == 0 { 4 } else { 0 },
            self_trade_prevention: Some(SelfTradePrevention::Off),
            ..OrderOptions::NONE
        };
        let replace = |offset, price, quantity| Action::Replace {
            order_id: OrderId(order_id + offset),
            new_order_id: OrderId(order_id + offset + 1),
            side,
            price,
            quantity: Quantity(quantity),
        };
        let actions = [
            Action::New {
                order_id: OrderId(order_id),
                side,
                price: Some(price),
                quantity: Quantity(quantity),
                time_in_force,
                options,
            },
            replace(0, price, quantity - 3),
            replace(1, Price(price.0 + 100), quantity),
            Action::Cancel { order_id: OrderId(order_id + 2), side },
        ];
        for &action in actions.iter().take([1, 2, 3, 1, 2, 3, 4][round as usize % 7]) {
            let (start, symbol) = (Instant::now(), SYMBOLS[round as usize % 3]);
            while !matches!(client.submit(symbol, action, TIMEOUT).unwrap(), Outcome::Report(_)) {
                assert!(start.elapsed() < TIMEOUT, "{action:?} was not journaled");
                std::thread::sleep(Duration::from_millis(20));
            }
        }
    }
}

/// Returns the price, quantity and order count of each level in the engine's books.
fn fetch_levels(venue: &Venue, symbols: &[Symbol]) -> Value {
    let mut subscriber = venue.connect_subscriber();
    Value::from_iter(symbols.iter().map(|&symbol| {
        let snapshot = subscriber.fetch_snapshot(symbol, TIMEOUT).unwrap();
        let book = OrderBook::from_snapshot(&snapshot.instruments[0]);
        let sides = [Side::Buy, Side::Sell].map(|side| {
            let levels = book.list_levels(side);
            assert!(!levels.is_empty(), "{symbol} has no {side:?} order");
            Vec::from_iter(
                levels.iter().map(|level| json!([level.price, level.quantity, level.order_count])),
            )
        });
        (symbol.to_string(), json!(sides))
    }))
}

fn check_books(books: &Value, expected_levels: &Value) {
    assert_eq!(books["levels"], *expected_levels);
    for counter in ["missing_ref", "dup_ref", "rejected", "clamped", "crossed_books"] {
        assert_eq!(books["statistics"][counter], 0, "{counter} in {}", books["statistics"]);
    }
}

#[test]
fn independent_clients_build_the_exact_book_through_a_failover_and_packet_loss() {
    let venue = Venue::start_with(&SYMBOLS, |settings| configure_lines(settings, 0));
    let (config, session) = (venue.cluster.get_config(), get_session(Content::Itch));
    let status = lotus_admin::ClusterStatus::fetch(config, TIMEOUT);
    let leader = status.partitions[usize::from(session.partition.0)].leader.unwrap();
    let mut addresses = config.list_itch_addresses();
    addresses.rotate_left(leader.into());
    let mut lines = config.settings.list_first_destinations(true);
    lines.iter_mut().for_each(|line| line.set_port(line.port() + session.partition.0));
    let login_text = venue.run_command("feed --print-login --session 2", 0);
    let login: Vec<_> = login_text.lines().skip(addresses.len()).map(|line| &line[9..]).collect();
    let mut python = PythonClients::start();
    python.run_command(json!(["start_streams", login, addresses, session.to_string(), lines]));
    let mut client = venue.connect_client(0, (usize::from(leader) + 1) % 3);

    venue.run_command("admin phase opening-auction", 0);
    submit_action(&mut client, create_order(1, Side::Buy, 30, "100.00"));
    submit_action(&mut venue.connect_client(1, 0), create_order(1, Side::Sell, 20, "100.00"));
    while !venue.run_command("feed AAPL --count 1", 0).contains("20 paired") {}
    venue.run_command("admin phase continuous", 0);
    trade_rounds(&mut client, 1..60);
    let snapshot_length =
        python.run_command(json!(["join_from_snapshot", addresses, session.to_string()]));
    venue.cluster.kill_nodes(&[leader]).unwrap();
    trade_rounds(&mut client, 60..120);
    venue.run_command("admin phase closed", 0);

    assert!(snapshot_length.as_u64() > Some(10), "{snapshot_length}");
    let expected_levels = fetch_levels(&venue, &SYMBOLS[..2]);
    for (name, events) in [("soup", "OSQMQM"), ("mold", "OSQMQM"), ("snapshot", "OSQM")] {
        check_books(
            &python.run_command(json!(["build_stream_books", name, events])),
            &expected_levels,
        );
    }
    venue.run_command("admin end-day", 0);
    let day = python.run_command(json!(["build_stream_books", "mold", "OSQMQMEC"]));
    assert_eq!(day, python.run_command(json!(["build_stream_books", "soup", "OSQMQMEC"])));
    assert_eq!([&day["system_events"], &day["trading_states"]], ["OSQMQMEC", "TTQQTTHH"]);
    assert_eq!(day["trades"][0], "Q 20 1000000");
    assert_eq!(
        day["imbalances"].as_array().unwrap().iter().rfind(|row| *row != "O 0 O 0 0").unwrap(),
        "O 20 B 10 1000000"
    );
    let counts = python.run_command(json!(["count_recoveries"]));
    assert!(
        counts.as_object().unwrap().values().all(|count| count.as_u64() >= Some(2)),
        "{counts}"
    );

    // The next session restates the good-till-cancel orders. One file holds every channel.
    let expected_levels = fetch_levels(&venue, &SYMBOLS);
    let mut subscriber = venue.connect_subscriber();
    let count_orders =
        |symbol| subscriber.fetch_snapshot(symbol, TIMEOUT).unwrap().instruments[0].orders.len();
    let count = 1 + 2 * SYMBOLS.len() + SYMBOLS.map(count_orders).iter().sum::<usize>();
    let mold =
        format!("--day 2 --from 1 --transport mold --line {}", config.settings.itch_line_a[0]);
    for options in ["--day 2 --from 1", &mold, "--snapshot"] {
        let path = venue.directory.path().join(options.replace(' ', ""));
        venue.run_command(
            &format!("feed --itch {options} --count {count} --output {}", path.display()),
            0,
        );
        check_books(&python.run_command(json!(["build_file_books", path])), &expected_levels);
    }
}

#[test]
fn writes_a_file_of_one_day_whose_volume_excludes_broken_auction_trades() {
    let venue = Venue::start_with(&SYMBOLS, |_| {});
    let (mut buyer, mut seller) = (venue.connect_client(0, 0), venue.connect_client(1, 0));
    venue.run_command("admin phase opening-auction", 0);
    submit_action(&mut buyer, create_order(1, Side::Buy, 150, "100"));
    submit_action(&mut seller, create_order(1, Side::Sell, 100, "100"));
    submit_action(&mut seller, create_order(2, Side::Sell, 50, "100"));
    venue.run_command("admin phase continuous", 0);
    let is_buy_execution = |count: &u64| {
        let text = venue.run_command(&format!("feed AAPL --from 1 --count {count} --json"), 0);
        text.contains("auction_executed")
    };
    let first_sequence = (4..).find(is_buy_execution).unwrap();
    for sequence in [first_sequence, first_sequence + 2] {
        venue.run_command(&format!("admin break-trade AAPL {sequence}"), 0);
    }
    for command in ["admin phase closed", "admin end-day", "admin phase continuous"] {
        venue.run_command(command, 0);
    }
    let path = venue.directory.path().join("day.itch");

    venue.run_command(&format!("feed --itch --day 1 --from 1 --output {}", path.display()), 0);

    let (bytes, mut codes, mut listing_count) = (std::fs::read(path).unwrap(), String::new(), 0);
    let (mut rest, mut crosses, mut volumes) = (&bytes[..], BTreeMap::new(), Vec::<u64>::new());
    while let Some((length, blocks)) = rest.split_first_chunk() {
        assert!(!codes.ends_with('C'), "a message follows the end of messages");
        let block;
        (block, rest) = blocks.split_at(u16::from_be_bytes(*length).into());
        match lotus_itch::Message::decode(block).unwrap().body {
            Body::SystemEvent { code } => codes.push(code),
            Body::Directory { .. } => listing_count += 1,
            Body::CrossTrade { match_number, shares, .. } => {
                assert_eq!(crosses.insert(match_number, shares), None)
            }
            Body::BrokenTrade { match_number } => _ = crosses.insert(match_number, 0),
            _ => {}
        }
        volumes.push(crosses.values().sum());
    }
    volumes.dedup();
    assert_eq!((codes.as_str(), listing_count), ("OSQMEC", SYMBOLS.len()));
    assert_eq!(volumes, [0, 150, 0, 50, 0]);
}

#[test]
fn prints_the_same_messages_over_every_transport() {
    let venue = Venue::start_with(&SYMBOLS, |settings| configure_lines(settings, 1));
    let config = venue.cluster.get_config();
    let mold = MoldOptions {
        lines: config.settings.itch_line_a.clone(),
        interface: Ipv4Addr::LOCALHOST.into(),
    };
    let soup = SoupOptions::new(config.list_itch_addresses(), venue.get_credentials(1)).unwrap();
    let start = StreamPosition { session: get_session(Content::Glimpse), sequence: 1 };
    let mut client = venue.connect_client(0, 0);
    submit_action(&mut client, create_order(1, Side::Buy, 30, "99.50"));
    let mut subscriber =
        StreamSubscriber::start(Transport::Mold(mold, Some(soup)), &[start]).unwrap();
    let (mut events, start_time) = (Vec::new(), Instant::now());
    let mut wait_for_events = |count| {
        while events.len() < count {
            assert!(start_time.elapsed() < TIMEOUT, "{events:?}");
            subscriber.poll(Duration::from_millis(100), |_, event| events.push(event)).unwrap();
        }
    };
    wait_for_events(1);
    trade_rounds(&mut client, 1..30);
    wait_for_events(3);

    let [StreamEvent::Snapshot { next_position, .. }, _, StreamEvent::Message(position, _), ..] =
        &events[..]
    else {
        panic!("the snapshot is not followed by a message: {events:?}")
    };
    assert_eq!(position, next_position);
    let run_feed =
        |options| venue.run_command(&format!("feed AAPL --from 1 --count 20{options}"), 0);
    assert_eq!(run_feed(" --transport soup"), run_feed(""));
    assert_eq!(run_feed(" --transport mold"), run_feed(""));
    assert!(venue.run_command("feed --itch NOPE", 1).contains("NOPE is not listed"));
    let itch = run_feed(" --itch");
    assert_eq!(run_feed(" --itch --transport mold"), itch);
    assert!(itch.contains("price=995000") && !itch.contains("GOOG"), "{itch}");
}

#[test]
fn repeats_the_end_of_a_mold_session_before_it_names_the_next_session() {
    let venue = Venue::start_with(&[SYMBOL], |settings| configure_lines(settings, 3));
    let mut address = venue.cluster.get_config().settings.itch_line_b[0];
    address.set_port(address.port() + get_session(Content::Itch).partition.0);
    let socket = UdpSocket::bind(address).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let mut headers = std::iter::repeat_with(|| {
        let mut datagram = [0; 2000];
        let length = socket.recv(&mut datagram).unwrap();
        Packet::decode(&datagram[..length]).unwrap().header
    });
    headers.next();

    venue.run_command("admin end-day", 0);

    let first_day = headers.by_ref().take_while(|header| header.session.day == 1);
    let end_count = first_day.filter(|header| header.count == END_OF_SESSION).count();
    assert!(end_count > 1, "the end of the session was sent {end_count} times");
    assert_eq!(headers.next().unwrap().session.day, 2);
}

#[test]
fn starts_at_the_most_recent_message_for_soup_sequence_0() {
    let venue = Venue::start();
    submit_action(&mut venue.connect_client(0, 0), create_order(1, Side::Buy, 30, "99.50"));
    let (secret, session) = (venue.get_credentials(0).secret, get_session(Content::Itch));

    // The order is message 6. The first login waits until the node has it.
    for sequence in [6, 0] {
        let (mut stream, mut bytes) =
            (log_in(&venue, &secret, session.to_bytes(), sequence), [0; 33]);
        stream.read_exact(&mut bytes).unwrap();
        let expected = ServerPacket::LoginAccepted { session, sequence: 6 };
        assert_eq!(ServerPacket::decode(&mut &bytes[..]), Ok(Some(expected)));
        while bytes[2] != b'S' {
            stream.read_exact(&mut bytes[..3]).unwrap();
        }
    }
}

pub fn log_in(venue: &Venue, secret: &Secret, session: [u8; 10], sequence: u64) -> TcpStream {
    let mut stream =
        TcpStream::connect(venue.cluster.get_config().list_itch_addresses()[0]).unwrap();
    let (username, password) = (Username::new(SessionId(0)).unwrap(), Password::derive(secret));
    let mut bytes = Vec::new();
    ClientPacket::Login(Login { username, password, session, sequence }).encode(&mut bytes);
    stream.write_all(&bytes).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream
}

#[test]
fn rejects_invalid_logins_and_ignores_rerequests_that_are_not_permitted() {
    let venue = Venue::start_with(&[SYMBOL], |settings| {
        configure_lines(settings, 2);
        settings.set("rerequest_sources", "127.0.0.2/31").unwrap();
        settings.rerequest_rate = 1;
    });
    submit_action(&mut venue.connect_client(0, 0), create_order(1, Side::Buy, 30, "99.50"));
    let session = get_session(Content::Itch);
    for (login_index, name, sequence, expected_reason) in [
        (1, session.to_bytes(), 1, RejectReason::NotAuthorized),
        (0, *b"          ", 1, RejectReason::SessionUnavailable),
        (0, *b"I0003     ", 1, RejectReason::SessionUnavailable),
        (0, SessionName { day: 2, ..session }.to_bytes(), 1, RejectReason::SessionUnavailable),
        (0, get_session(Content::Glimpse).to_bytes(), 2, RejectReason::SessionUnavailable),
    ] {
        let (secret, mut bytes) = (venue.get_credentials(login_index).secret, Vec::new());
        log_in(&venue, &secret, name, sequence).read_to_end(&mut bytes).unwrap();
        let expected = ServerPacket::LoginRejected(expected_reason);
        assert_eq!((ServerPacket::decode(&mut &bytes[..]), bytes.len()), (Ok(Some(expected)), 4));
    }

    let (mut request, mut reply) = (Vec::new(), [0; 2000]);
    let header = Header { session, sequence: 2, count: 3 };
    header.encode(&mut request);
    let [forbidden, limited, permitted] = [1, 2, 3].map(|host| {
        let socket = UdpSocket::bind(SocketAddr::from(([127, 0, 0, host], 0))).unwrap();
        socket.connect(venue.cluster.get_config().list_itch_addresses()[0]).unwrap();
        socket.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
        socket
    });
    let start = Instant::now();
    let mut wait_for_reply = |socket: &UdpSocket| loop {
        assert!(start.elapsed() < TIMEOUT, "a permitted re-request got no reply");
        forbidden.send(&request).unwrap();
        socket.send(&request).unwrap();
        if let Ok(length) = socket.recv(&mut reply) {
            return assert_eq!(Packet::decode(&reply[..length]).unwrap().header, header);
        }
    };
    wait_for_reply(&permitted);
    let first_request_time = Instant::now();
    wait_for_reply(&limited);
    wait_for_reply(&limited);

    assert!(first_request_time.elapsed() >= Duration::from_millis(900), "the rate is not limited");
    assert!(forbidden.recv(&mut reply).is_err(), "a forbidden address got a reply");
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_lotus"));
    command.args("feed --itch --transport mold --from 1 --timeout 5 --dir".split(' '));
    let error = command.arg(venue.directory.path()).output().unwrap().stderr;
    assert!(
        String::from_utf8_lossy(&error).contains("rerequest_sources"),
        "{}",
        error.escape_ascii()
    );
}
