//! Sequences of calls to the blocking wrappers, and pauses between them, against mock nodes.

use crate::harness::*;
use crate::sockets::{TIMEOUT, create_options, serve_connection, start_gateway};
use lotus_client::*;
use lotus_itch::{Content, SessionName, soup::ServerPacket};
use lotus_protocol::{ClientMessage, LogoutReason, ServerMessage};
use lotus_types::*;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::{io::Write, net::TcpListener, thread, time::Duration};

const CHANNEL: PartitionId = PartitionId(0);
/// The mock feed has the messages below this number.
const NEXT_NUMBER: u64 = 21;

/// Connects to a mock feed. `override_replies` can replace its replies to a request.
fn connect_subscriber(
    override_replies: impl Fn(&ClientMessage) -> Option<Vec<ServerMessage>> + Send + Sync + 'static,
) -> Subscriber {
    let (address, override_replies) = (Arc::new(OnceLock::new()), Arc::new(override_replies));
    let listed_address = address.clone();
    let respond = move |request| match request {
        ClientMessage::FeedLogin { .. } => vec![
            ServerMessage::FeedLoginAccepted { partition_count: 1, heartbeat_interval_ms: 10_000 },
            ServerMessage::ChannelInfo {
                partition: CHANNEL,
                addresses: vec![*listed_address.wait()],
            },
        ],
        _ => override_replies(&request).unwrap_or_else(|| create_replies(&request)),
    };
    let address = *address.get_or_init(|| start_gateway(usize::MAX, respond));
    let options = SubscriberOptions::new([address], CREDENTIALS);
    Subscriber::connect(options, TIMEOUT).unwrap()
}

fn create_replies(request: &ClientMessage) -> Vec<ServerMessage> {
    let &ClientMessage::Subscribe { from_number, .. } = request else {
        return vec![ServerMessage::SnapshotComplete {
            generation_id: Default::default(),
            partition: CHANNEL,
            next_number: NEXT_NUMBER,
        }];
    };
    let next_number = if from_number == 0 { NEXT_NUMBER } else { from_number };
    let messages = (next_number..NEXT_NUMBER).map(|number| {
        let (symbol, sequence, event) = (get_symbol(0), Sequence(number), FeedEvent::Unchanged);
        ServerMessage::Feed(FeedMessage { number, timestamp: WALL_TIME, symbol, sequence, event })
    });
    [ServerMessage::Subscribed {
        partition: CHANNEL,
        next_number,
        generation_id: Default::default(),
    }]
    .into_iter()
    .chain(messages)
    .collect()
}

/// Subscribes to messages 11 and 12, and returns the numbers that precede the next `Completed`.
fn receive_range(subscriber: &mut Subscriber) -> Vec<u64> {
    subscriber
        .subscribe(CHANNEL, Subscription { start: Start::Number(11), count: Some(2) })
        .unwrap();
    let mut numbers = Vec::new();
    loop {
        match subscriber.receive(TIMEOUT).unwrap().unwrap() {
            SubscriberEvent::Message { message, .. } => numbers.push(message.number),
            SubscriberEvent::Completed(_) => return numbers,
            _ => {}
        }
    }
}

#[test]
fn returns_no_queued_message_of_a_replaced_subscription() {
    let mut subscriber = connect_subscriber(|_| None);
    subscriber.subscribe(CHANNEL, Start::Number(1)).unwrap();
    while !matches!(subscriber.receive(TIMEOUT).unwrap().unwrap(), SubscriberEvent::Message { .. })
    {
    }

    assert_eq!(receive_range(&mut subscriber), [11, 12]);
}

#[test]
fn completes_a_subscription_after_a_snapshot_only_after_its_messages() {
    let mut subscriber = connect_subscriber(|_| None);
    subscriber.fetch_snapshot(get_symbol(0), TIMEOUT).unwrap();

    assert_eq!(receive_range(&mut subscriber), [11, 12]);
}

#[test]
fn fetches_a_snapshot_after_a_timeout_without_taking_the_late_reply() {
    // Each connection has a thread, which answers the first symbol only at its next request.
    thread_local!(static LATE_REPLY: std::cell::Cell<Option<ServerMessage>> = None.into());
    let mut subscriber = connect_subscriber(|request| match *request {
        ClientMessage::SnapshotRequest { partition, symbol } if symbol == Some(get_symbol(0)) => {
            LATE_REPLY.set(Some(ServerMessage::SnapshotComplete {
                partition,
                next_number: 1,
                generation_id: Default::default(),
            }));
            Some(Vec::new())
        }
        _ => Some(LATE_REPLY.take().into_iter().chain(create_replies(request)).collect()),
    });
    let result = subscriber.fetch_snapshot(get_symbol(0), Duration::from_millis(10));
    assert!(matches!(result, Err(ClientError::Timeout { .. })), "{result:?}");

    assert_eq!(subscriber.fetch_snapshot(get_symbol(1), TIMEOUT).unwrap().next_number, NEXT_NUMBER);
}

/// Asserts that one `call` after a pause can connect what `create` returns. Its wait has a time
/// limit that a busy host can exceed, so it gets several attempts, each with a new client.
fn assert_connects_in_one_call<T>(create: impl Fn() -> T, call: impl Fn(T) -> bool) {
    assert!((0..30).any(|_| {
        let client = create();
        thread::sleep(Duration::from_millis(500));
        call(client)
    }));
}

#[test]
fn logs_in_within_one_call_after_an_outage_that_outlasts_the_failover_attempts() {
    const FAILURE_COUNT: usize = 8;
    let create = || {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let options = create_options(&[listener.local_addr().unwrap()]);
        thread::spawn(move || {
            serve_connection(listener.accept()?.0, |_| vec![create_logout(LogoutReason::Move, 0)])?;
            listener.incoming().take(FAILURE_COUNT).for_each(drop);
            serve_connection(listener.accept()?.0, |_| Vec::new())
        });
        let mut client = Client::connect(options, None, TIMEOUT).unwrap();
        client.send(get_symbol(0), ORDER).unwrap();
        for _ in 0..FAILURE_COUNT {
            while !matches!(
                client.receive(TIMEOUT).unwrap().unwrap(),
                SessionEvent::Disconnected { .. }
            ) {}
        }
        client
    };
    assert_connects_in_one_call(create, |mut client| {
        client.receive(Duration::ZERO).unwrap();
        client.get_state().is_logged_in()
    });
}

#[test]
fn resumes_a_subscription_within_one_call_after_a_pause() {
    let create = || {
        let is_first = AtomicBool::new(true);
        let mut subscriber = connect_subscriber(move |_| {
            is_first
                .swap(false, Ordering::Relaxed)
                .then(|| vec![create_logout(LogoutReason::Move, 0)])
        });
        subscriber.subscribe(CHANNEL, Start::Live).unwrap();
        subscriber
    };
    assert_connects_in_one_call(create, |mut subscriber| {
        subscriber.receive(Duration::ZERO).unwrap();
        subscriber.is_streaming(CHANNEL)
    });
}

#[test]
fn starts_a_soup_channel_within_one_call_after_a_pause() {
    let session = SessionName { content: Content::Itch, partition: CHANNEL, day: 1 };
    let create = || {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let options = SoupOptions::new(vec![listener.local_addr().unwrap()], CREDENTIALS).unwrap();
        thread::spawn(move || {
            let (mut stream, mut output) = (listener.accept()?.0, Vec::new());
            ServerPacket::LoginAccepted { session, sequence: 1 }.encode(&mut output);
            stream.write_all(&output)?;
            std::io::copy(&mut stream, &mut std::io::sink())
        });
        let starts = [StreamPosition { session, sequence: 1 }];
        StreamSubscriber::start(Transport::Soup(options), &starts).unwrap()
    };
    assert_connects_in_one_call(create, |mut subscriber| {
        let mut has_started = false;
        let handle_event = |_, event| has_started |= matches!(event, StreamEvent::Started(..));
        subscriber.poll(Duration::ZERO, handle_event).unwrap();
        has_started
    });
}
