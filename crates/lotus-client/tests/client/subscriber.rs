//! A subscriber's streams through failovers.

use crate::harness::*;
use lotus_client::*;
use lotus_protocol::{ClientMessage, LogoutReason, ServerMessage, SubscribeRejectReason};
use lotus_types::*;
use proptest::prelude::*;

const CHANNEL: PartitionId = PartitionId(0);
/// The replicas of every channel, the leader first. Node 0 only lists them.
const REPLICAS: [u16; 3] = [1, 2, 3];

fn create_message(number: u64) -> ServerMessage {
    let (symbol, sequence, event) = (get_symbol(0), Sequence(number), FeedEvent::Unchanged);
    ServerMessage::Feed(FeedMessage { number, timestamp: WALL_TIME, symbol, sequence, event })
}

fn create_subscribe(from_number: u64, count: u64) -> ClientMessage {
    ClientMessage::Subscribe {
        partition: CHANNEL,
        from_number,
        count,
        generation_id: Default::default(),
    }
}

impl Harness<SubscriberState> {
    fn start_subscription(start: Start, count: Option<u64>) -> Self {
        let options = SubscriberOptions::new([get_address(0)], CREDENTIALS);
        let mut harness = Self::new(SubscriberState::new(options, 0));
        assert_eq!(harness.machine.subscribe(0, CHANNEL, start), Err(SubscribeError::NotReady));
        harness.serve_node(0);
        assert_eq!(harness.take_events(), [SubscriberEvent::Ready { partition_count: 2 }]);
        harness.machine.subscribe(0, CHANNEL, Subscription { start, count }).unwrap();
        harness.execute_commands();
        harness
    }

    /// Answers the logins and heartbeats that `node` has received, and returns the other messages.
    fn serve_node(&mut self, node: u16) -> Vec<ClientMessage> {
        let (address, mut requests) = (get_address(node), Vec::new());
        while self.connections.get(&address).is_some_and(|other| !other.messages.is_empty()) {
            for message in self.take_messages_to(address) {
                match message {
                    ClientMessage::FeedLogin { .. } => self.accept_login(node),
                    ClientMessage::Heartbeat { client_time } => self
                        .deliver(node, ServerMessage::Heartbeat { client_time, gateway_time: 0 }),
                    _ => requests.push(message),
                }
            }
        }
        requests
    }

    fn accept_login(&mut self, node: u16) {
        let (partition_count, heartbeat_interval_ms) = (PARTITION_COUNT, 10_000);
        let accepted = ServerMessage::FeedLoginAccepted { partition_count, heartbeat_interval_ms };
        self.deliver(node, accepted);
        for partition in (0..PARTITION_COUNT).map(PartitionId) {
            let addresses = REPLICAS.map(get_address).to_vec();
            self.deliver(node, ServerMessage::ChannelInfo { partition, addresses });
        }
    }

    fn deliver(&mut self, node: u16, message: ServerMessage) {
        self.deliver_from(get_address(node), message);
    }

    fn deliver_stream(&mut self, node: u16, numbers: std::ops::Range<u64>) {
        let next_number = numbers.start;
        self.deliver(
            node,
            ServerMessage::Subscribed {
                partition: CHANNEL,
                next_number,
                generation_id: Default::default(),
            },
        );
        numbers.for_each(|number| self.deliver(node, create_message(number)));
    }

    fn list_numbers(&self) -> Vec<u64> {
        let get_number = |event: &SubscriberEvent| match event {
            SubscriberEvent::Message { message, .. } => Some(message.number),
            _ => None,
        };
        self.events.iter().filter_map(get_number).collect()
    }
}

#[test]
fn starts_at_the_leader_and_resumes_elsewhere_when_it_closes() {
    let mut harness = Harness::start_subscription(Start::Live, None);
    assert_eq!(harness.serve_node(1), [create_subscribe(0, 0)]);
    harness.deliver_stream(1, 7..9);

    harness.close_from(get_address(1));

    assert_eq!(harness.serve_node(2), [create_subscribe(9, 0)]);
    harness.deliver_stream(2, 9..11);
    assert_eq!(harness.list_numbers(), [7, 8, 9, 10]);
}

#[test]
fn uses_a_configured_address_if_every_listed_one_drops_its_packets() {
    let mut harness = Harness::start_subscription(Start::Number(1), None);
    let mut requests = Vec::new();
    for _ in 0..50 {
        harness.advance_time(10 * MILLISECOND);
        requests.extend(harness.serve_node(0));
    }
    assert_eq!(requests, [create_subscribe(1, 0)]);
}

#[test]
fn resumes_elsewhere_within_100_ms_of_silence() {
    let mut harness = Harness::start_subscription(Start::Number(1), None);
    harness.serve_node(1);
    harness.deliver_stream(1, 1..3);
    harness.advance_time(100 * MILLISECOND);
    assert_eq!(harness.serve_node(2), [create_subscribe(3, 0)]);
}

#[test]
fn stays_at_an_idle_replica_through_client_stalls_and_closes_unused_connections() {
    let mut harness = Harness::start_subscription(Start::Number(1), None);
    harness.serve_node(1);
    harness.deliver_stream(1, 1..1);
    for step in 0..500 {
        harness.now += if step % 37 == 0 { 500 * MILLISECOND } else { 0 };
        harness.advance_time(10 * MILLISECOND);
        assert_eq!([harness.serve_node(0), harness.serve_node(1)], [[], []]);
    }
    assert_eq!(harness.connections.keys().collect::<Vec<_>>(), [&get_address(1)]);
    assert_eq!(harness.attempts.len(), 2);
}

#[test]
fn leaves_replicas_that_are_stale_rejecting_or_unresponsive() {
    let mut harness = Harness::start_subscription(Start::Number(1), None);
    let partition = CHANNEL;
    harness.serve_node(1);
    harness.deliver_stream(1, 1..2);

    let stale = ServerMessage::ChannelHeartbeat { partition, next_number: 2, is_current: false };
    harness.deliver(1, stale);
    assert_eq!(harness.serve_node(1), [create_subscribe(0, 1)]);
    assert_eq!(harness.serve_node(2), [create_subscribe(2, 0)]);

    let reason = SubscribeRejectReason::Unavailable;
    harness.deliver(2, ServerMessage::SubscribeRejected { partition, reason });
    assert_eq!(harness.serve_node(3), [create_subscribe(2, 0)]);

    let mut requests = Vec::new();
    for _ in 0..210 {
        harness.advance_time(10 * MILLISECOND);
        requests.extend([0, 1, 2, 3].map(|node| (node, harness.serve_node(node))));
    }
    requests.retain(|(_, messages)| !messages.is_empty());
    assert_eq!(requests, [(1, vec![create_subscribe(2, 0)])]);
}

#[test]
fn stops_only_if_a_replica_reports_an_expiry() {
    let reject = |reason| ServerMessage::SubscribeRejected { partition: CHANNEL, reason };
    for reason in [SubscribeRejectReason::Unavailable, SubscribeRejectReason::Expired] {
        let mut harness = Harness::start_subscription(Start::Number(1), None);
        harness.serve_node(1);
        harness.deliver(1, reject(SubscribeRejectReason::Unavailable));
        assert_eq!(harness.serve_node(2), [create_subscribe(1, 0)]);
        harness.deliver_stream(2, 1..3);
        harness.deliver(2, reject(reason));
        let is_expired = reason == SubscribeRejectReason::Expired;

        for _ in 0..if is_expired { 0 } else { 450 } {
            for node in REPLICAS {
                if harness.serve_node(node).contains(&create_subscribe(3, 0)) {
                    harness.deliver(node, reject(reason));
                }
            }
            harness.advance_time(10 * MILLISECOND);
        }

        assert_eq!(harness.list_numbers(), [1, 2]);
        let stop = SubscriberEvent::Stopped(DisconnectReason::Expired(CHANNEL));
        assert_eq!(harness.events.contains(&stop), is_expired, "{reason:?}");
    }
}

#[test]
fn searches_the_replicas_again_for_a_repeated_subscription() {
    let subscription = Subscription { start: Start::Number(1), count: Some(2) };
    let reason = SubscribeRejectReason::Unavailable;
    let mut harness = Harness::start_subscription(subscription.start, subscription.count);
    for _ in 0..2 {
        harness.serve_node(1);
        harness.deliver(1, ServerMessage::SubscribeRejected { partition: CHANNEL, reason });
        assert_eq!(harness.serve_node(2), [create_subscribe(1, 2)]);
        harness.deliver_stream(2, 1..3);
        harness.now += 5000 * MILLISECOND;
        harness.machine.subscribe(harness.now, CHANNEL, subscription).unwrap();
        harness.execute_commands();
    }
    assert_eq!(harness.list_numbers(), [1, 2, 1, 2]);
}

#[test]
fn surfaces_a_gap_or_duplicate_and_repairs_the_stream() {
    for actual_number in [2, 4] {
        let mut harness = Harness::start_subscription(Start::Number(1), None);
        harness.serve_node(1);
        harness.deliver_stream(1, 1..3);

        harness.deliver(1, create_message(actual_number));

        let (address, partition) = (get_address(1), CHANNEL);
        let anomaly = FeedAnomaly { address, partition, expected_number: 3, actual_number };
        assert_eq!(harness.events.last(), Some(&SubscriberEvent::Anomaly(anomaly)));
        assert_eq!(harness.serve_node(2), [create_subscribe(3, 0)]);
        harness.deliver_stream(2, 3..5);
        assert_eq!(harness.list_numbers(), [1, 2, 3, 4]);
    }
}

#[test]
fn completes_a_retransmission_across_a_failover() {
    let mut harness = Harness::start_subscription(Start::Number(5), Some(3));
    assert_eq!(harness.serve_node(1), [create_subscribe(5, 3)]);
    harness.deliver_stream(1, 5..6);
    harness.close_from(get_address(1));
    assert_eq!(harness.serve_node(2), [create_subscribe(6, 2)]);

    harness.deliver_stream(2, 6..10);

    assert_eq!(harness.list_numbers(), [5, 6, 7]);
    assert_eq!(harness.events.last(), Some(&SubscriberEvent::Completed(CHANNEL)));
}

#[test]
fn discards_a_partial_snapshot_and_continues_live_after_a_complete_one() {
    let mut harness = Harness::start_subscription(Start::Snapshot(None), None);
    let (partition, symbol) = (CHANNEL, get_symbol(0));
    let instrument = Instrument { symbol, tick_size: Price(1), lot_size: Quantity(1) };
    let (last_sequence, phase) = (Sequence(4), TradingPhase::Continuous);
    let (reference, side, price, quantity) = (Sequence(3), Side::Buy, Price(9), Quantity(2));
    for node in [1, 2] {
        let request = ClientMessage::SnapshotRequest { partition, symbol: None };
        assert_eq!(harness.serve_node(node), [request]);
        let header = ServerMessage::SnapshotInstrument { instrument, last_sequence, phase };
        harness.deliver(node, header);
        let order = ServerMessage::SnapshotOrder { symbol, reference, side, price, quantity };
        harness.deliver(node, order);
        if node == 1 {
            harness.close_from(get_address(1));
        }
    }
    let result = harness.machine.subscribe(0, partition, Start::Live);
    assert_eq!(result, Err(SubscribeError::SnapshotInProgress(partition)));
    harness.take_events();

    harness.deliver(
        2,
        ServerMessage::SnapshotComplete {
            partition,
            next_number: 5,
            generation_id: Default::default(),
        },
    );

    let orders = vec![RestingOrder { reference, side, price, quantity }];
    let instruments = vec![InstrumentSnapshot { instrument, last_sequence, phase, orders }];
    let snapshot = Snapshot { partition, next_number: 5, instruments };
    assert_eq!(harness.take_events(), [SubscriberEvent::Snapshot(snapshot)]);
    assert_eq!(harness.serve_node(2), [create_subscribe(5, 0)]);
}

#[test]
fn passes_each_number_on_once_whatever_a_replaced_subscription_delivers() {
    for replaced_number in [1, 3, 50] {
        let mut harness = Harness::start_subscription(Start::Number(replaced_number), None);
        harness.serve_node(1);
        harness.machine.subscribe(0, CHANNEL, Start::Number(3)).unwrap();
        harness.deliver_stream(1, replaced_number..replaced_number + 3);
        harness.deliver_stream(1, 3..7);
        assert_eq!(harness.list_numbers(), [3, 4, 5, 6]);
    }
}

#[test]
fn leaves_a_replica_whose_stream_starts_too_late() {
    let mut harness = Harness::start_subscription(Start::Number(3), None);
    harness.serve_node(1);
    harness.deliver_stream(1, 4..6);
    assert!(matches!(harness.events[..], [SubscriberEvent::Anomaly(_)]));
    assert_eq!(harness.serve_node(2), [create_subscribe(3, 0)]);
    assert_eq!(harness.list_numbers(), [0_u64; 0]);
}

#[test]
fn does_not_abandon_a_snapshot_when_an_earlier_request_is_rejected() {
    let mut harness = Harness::start_subscription(Start::Live, None);
    harness.serve_node(1);
    harness.machine.subscribe(0, CHANNEL, Start::Snapshot(None)).unwrap();
    let (partition, reason) = (CHANNEL, SubscribeRejectReason::Unavailable);

    harness.deliver(1, ServerMessage::SubscribeRejected { partition, reason });
    assert_eq!(harness.serve_node(2), []);

    harness.deliver(1, ServerMessage::SubscribeRejected { partition, reason });
    assert_eq!(harness.serve_node(2), [ClientMessage::SnapshotRequest { partition, symbol: None }]);
}

#[test]
fn stops_when_the_credentials_are_wrong() {
    let options = SubscriberOptions::new([0, 1].map(get_address), CREDENTIALS);
    let mut harness = Harness::new(SubscriberState::new(options, 0));
    harness.close_from(get_address(0));
    harness.advance_time(20 * MILLISECOND);
    harness.deliver(1, create_logout(LogoutReason::BadCredentials, 0));
    assert!(matches!(harness.events.last(), Some(SubscriberEvent::Stopped(_))));
    assert_eq!(harness.machine.get_next_deadline(), None);
}

proptest! {
    #[test]
    fn yields_consecutive_numbers_through_any_failovers(
        steps in prop::collection::vec((0..8, 1..=3_u16), 0..200),
    ) {
        let mut harness = Harness::start_subscription(Start::Number(1), None);
        // Each connection's next number. Replicas keep streaming after the subscriber has left.
        let mut streams = std::collections::BTreeMap::new();
        let mut healthy_start_count = None;
        let healthy_steps = (0..600).map(|index| (8, 1 + index % 3));
        for (kind, node) in steps.into_iter().chain(healthy_steps) {
            if kind == 8 {
                healthy_start_count.get_or_insert_with(|| harness.list_numbers().len());
            }
            harness.advance_time(if kind == 0 { 60 * MILLISECOND } else { 4 * MILLISECOND });
            for request in harness.serve_node(node) {
                let ClientMessage::Subscribe { from_number, .. } = request else { panic!() };
                let Some(connection) = harness.connections.get(&get_address(node)) else { break };
                let next_number = if from_number == 0 { 1000 } else { from_number };
                streams.insert(connection.id, next_number);
                harness.deliver_stream(node, next_number..next_number);
            }
            let connection = harness.connections.get(&get_address(node));
            let Some(number) = connection.and_then(|other| streams.get_mut(&other.id)) else {
                continue;
            };
            match kind {
                1 => harness.close_from(get_address(node)),
                2 => {
                    let (partition, next_number, is_current) = (CHANNEL, *number, false);
                    let stale = ServerMessage::ChannelHeartbeat { partition, next_number, is_current };
                    harness.deliver(node, stale);
                }
                _ => {
                    harness.deliver(node, create_message(*number));
                    *number += 1;
                }
            }
        }
        let numbers = harness.list_numbers();
        prop_assert!(numbers.len() > healthy_start_count.unwrap() + 100);
        prop_assert!(numbers.iter().copied().eq(1..=numbers.len() as u64));
        let is_anomaly = |event: &SubscriberEvent| matches!(event, SubscriberEvent::Anomaly(_));
        prop_assert!(!harness.events.iter().any(is_anomaly));
    }
}
