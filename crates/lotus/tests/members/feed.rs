//! The feed port.

use crate::venue::*;
use lotus_client::*;
use lotus_protocol::{ClientMessage, LogoutReason, Message, PROTOCOL_VERSION, ServerMessage};
use lotus_types::*;
use std::io::{Read, Write};
use std::net::TcpStream;

/// Sends `requests`, and returns the first message for which `is_expected` holds.
pub fn exchange_until(
    mut stream: &TcpStream,
    requests: &[ClientMessage],
    is_expected: impl Fn(&ServerMessage) -> bool,
) -> ServerMessage {
    let (mut input, start_time) = (Vec::new(), std::time::Instant::now());
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    requests.iter().for_each(|request| stream.write_all(&request.encode_frame()).unwrap());
    while start_time.elapsed() < TIMEOUT {
        match ServerMessage::decode(&input).unwrap() {
            Some((message, _)) if is_expected(&message) => return message,
            Some(_) => input.clear(),
            None => assert_eq!(stream.take(1).read_to_end(&mut input).unwrap(), 1),
        }
    }
    panic!("the expected message did not arrive within {TIMEOUT:?}");
}

fn receive_messages(subscriber: &mut Subscriber, count: usize) -> Vec<FeedMessage> {
    let mut messages = Vec::new();
    while messages.len() < count {
        match subscriber.receive(TIMEOUT).unwrap().expect("a feed message is missing") {
            SubscriberEvent::Message { message, .. } => messages.push(message),
            SubscriberEvent::Anomaly(anomaly) => panic!("{anomaly}"),
            _ => {}
        }
    }
    messages
}

fn fetch_book(subscriber: &mut Subscriber) -> (OrderBook, u64) {
    let snapshot = subscriber.fetch_snapshot(SYMBOL, TIMEOUT).unwrap();
    (OrderBook::from_snapshot(&snapshot.instruments[0]), snapshot.next_number)
}

#[test]
fn builds_the_same_book_from_a_snapshot_with_the_feed_and_from_a_retransmission() {
    let venue = Venue::start();
    let partition = SYMBOL.get_partition(PARTITION_COUNT);
    let mut client = venue.connect_client(0, 0);
    for (order_id, side, price) in
        [(1, Side::Buy, "9.00"), (2, Side::Buy, "9.00"), (3, Side::Sell, "11.00")]
    {
        submit_action(&mut client, create_order(order_id, side, 10, price));
    }
    let mut subscriber = venue.connect_subscriber();
    let (mut book, next_number) = fetch_book(&mut subscriber);
    subscriber.subscribe(partition, Start::Number(next_number)).unwrap();

    // These cause events 4 to 7.
    submit_action(&mut venue.connect_client(1, 0), create_order(4, Side::Sell, 4, "9.00"));
    let (order_id, new_order_id, side) = (OrderId(3), OrderId(5), Side::Sell);
    let (price, quantity) = (Price(105_000), Quantity(20));
    submit_action(&mut client, Action::Replace { order_id, new_order_id, side, price, quantity });
    submit_action(&mut client, Action::Cancel { order_id: OrderId(2), side: Side::Buy });
    let live_messages = receive_messages(&mut subscriber, 8 - next_number as usize);
    live_messages.iter().for_each(|message| book.apply(message).unwrap());

    let expected_bids = [Level { price: Price(90_000), quantity: 6, order_count: 1 }];
    assert_eq!(book.list_levels(Side::Buy), expected_bids);
    assert_eq!(book.list_levels(Side::Sell), [Level { price, quantity: 20, order_count: 1 }]);
    let retransmission = Subscription { start: Start::Number(1), count: Some(7) };
    subscriber.subscribe(partition, retransmission).unwrap();
    let messages = receive_messages(&mut subscriber, 7);
    assert_eq!(subscriber.receive(TIMEOUT).unwrap(), Some(SubscriberEvent::Completed(partition)));
    assert!(messages.ends_with(&live_messages));
    let mut replayed_book = OrderBook::new(SYMBOL);
    messages.iter().for_each(|message| replayed_book.apply(message).unwrap());
    assert_eq!(replayed_book, book);
}

#[test]
fn continues_without_a_gap_when_the_replica_is_paused() {
    let venue = Venue::start();
    let mut subscriber = venue.connect_subscriber();
    subscriber.subscribe(SYMBOL.get_partition(PARTITION_COUNT), Start::Live).unwrap();
    let address = loop {
        if let SubscriberEvent::Subscribed { address, .. } =
            subscriber.receive(TIMEOUT).unwrap().expect("the subscription did not start")
        {
            break address;
        }
    };
    let nodes = &venue.cluster.get_config().nodes;
    let node = nodes.iter().find(|node| node.feed_address == address).unwrap().id;
    let mut client = venue.connect_client(0, (usize::from(node) + 1) % nodes.len());
    submit_action(&mut client, create_order(1, Side::Buy, 1, "1.00"));

    venue.cluster.pause_nodes(&[node]).unwrap();
    submit_action(&mut client, create_order(2, Side::Buy, 1, "1.00"));

    let messages = receive_messages(&mut subscriber, 2);
    assert_eq!(messages.iter().map(|message| message.sequence.0).collect::<Vec<_>>(), [1, 2]);
}

#[test]
fn logs_out_a_revoked_connection_that_has_no_subscription() {
    let venue = Venue::start_with(&[SYMBOL], |settings| {
        settings.session_heartbeat_interval = std::time::Duration::from_secs(60)
    });
    let Credentials { session, secret } = venue.get_credentials(1);
    let stream = TcpStream::connect(venue.cluster.get_config().nodes[0].feed_address).unwrap();
    let login = ClientMessage::FeedLogin { protocol_version: PROTOCOL_VERSION, session, secret };
    let is_accepted = |message: &_| matches!(message, ServerMessage::FeedLoginAccepted { .. });
    exchange_until(&stream, &[login], is_accepted);

    venue.run_operator_command("admin revoke-login 1", 0);

    exchange_until(&stream, &[], |message| {
        matches!(message, ServerMessage::Logout { reason: LogoutReason::Revoked, .. })
    });
}

#[test]
fn rejects_a_snapshot_whose_read_hangs_while_writes_complete() {
    let venue = Venue::start_with(&[SYMBOL], |settings| {
        settings.session_heartbeat_interval = std::time::Duration::from_secs(60)
    });
    venue.run_operator_command("admin cut-journal", 0);
    let partition = SYMBOL.get_partition(PARTITION_COUNT);
    let directory = venue.directory.path().join(format!("node-0/data/group-{partition}"));
    let snapshot_path = lotus_testing::retry_until_ok(|| {
        let mut paths =
            directory.read_dir().into_iter().flatten().map(|entry| entry.unwrap().path());
        let is_snapshot = |name: &str| name.starts_with("snapshot-") && !name.contains('.');
        paths
            .find(|path| is_snapshot(&path.file_name().unwrap().to_string_lossy()))
            .ok_or("no snapshot")
    });
    // The file appears before the replica lists it, and a request would then not read it.
    venue.wait_for_status(|status| {
        let mut replicas = status.nodes[0].parsed_status.iter().flat_map(|node| &node.partitions);
        replicas.any(|it| it.partition == partition && it.retention.finished_day_count == 1)
    });
    // Opening a FIFO blocks until it has a writer.
    let fifo_path = venue.directory.path().join("fifo");
    assert!(std::process::Command::new("mkfifo").arg(&fifo_path).status().unwrap().success());
    std::fs::rename(fifo_path, snapshot_path).unwrap();

    let Credentials { session, secret } = venue.get_credentials(1);
    let stream = TcpStream::connect(venue.cluster.get_config().nodes[0].feed_address).unwrap();
    let login = ClientMessage::FeedLogin { protocol_version: PROTOCOL_VERSION, session, secret };
    let request = ClientMessage::SnapshotRequest { partition, symbol: None };
    exchange_until(&stream, &[login, request], |message| {
        matches!(message, ServerMessage::SubscribeRejected { .. })
    });
}
