//! The scheduler and the feed thread each continue while the other is stalled, and readers share jobs.

use super::scenarios::*;
use super::trading_day::execute_request;
use crate::fault::Fault;
use crate::network::{EndpointId, HostIndex, Segment, Service, get_address};
use crate::plan::{Plan, SECRET};
use crate::random::{MILLISECOND, SECOND};
use crate::simulation::{Simulation, Verdict};
use lotus_access::{ReferenceChange, SecretHashes};
use lotus_protocol::{
    ClientMessage, Message, PROTOCOL_VERSION, ServerMessage, SubscribeRejectReason,
};
use lotus_types::{SessionId, Side};
use std::time::Duration;

const RING_CAPACITY: usize = 16;
/// Their messages overflow the queue to the feed thread.
const ORDER_COUNT: u64 = 4 * RING_CAPACITY as u64;

struct Reader {
    endpoint: EndpointId,
    input: Vec<u8>,
}

impl Reader {
    /// Logs in as the member of [`send_action`], and sends `request`.
    fn open(
        simulation: &mut Simulation,
        node: HostIndex,
        is_drop_copy: bool,
        request: ClientMessage,
    ) -> Self {
        let session = SessionId(simulation.plan.member_count as u32);
        Self::open_as(simulation, (session, node), is_drop_copy, request)
    }

    fn open_as(
        simulation: &mut Simulation,
        (session, node): (SessionId, HostIndex),
        is_drop_copy: bool,
        request: ClientMessage,
    ) -> Self {
        let Simulation { plan, network, now, .. } = simulation;
        let endpoint =
            network.connect(plan.get_member_host(0), get_address(node, Service::Feed), *now);
        let (protocol_version, secret, mut bytes) = (PROTOCOL_VERSION, SECRET, Vec::new());
        match is_drop_copy {
            true => ClientMessage::DropCopyLogin { protocol_version, session, secret },
            false => ClientMessage::FeedLogin { protocol_version, session, secret },
        }
        .encode(&mut bytes);
        request.encode(&mut bytes);
        assert_eq!(network.send(endpoint, &bytes, *now), bytes.len());
        Self { endpoint, input: Vec::new() }
    }

    fn take_messages(&mut self) -> Vec<ServerMessage> {
        let decode = || {
            let (message, length) = ServerMessage::decode(&self.input).unwrap()?;
            self.input.drain(..length);
            Some(message)
        };
        std::iter::from_fn(decode).collect()
    }

    /// Asserts that the feed messages or drop copies count from `first_number`, and returns how many.
    fn count_stream(&mut self, first_number: u64) -> u64 {
        let numbers = self.take_messages().into_iter().filter_map(|message| match message {
            ServerMessage::Feed(message) => Some(message.number),
            ServerMessage::DropCopy { number, .. } => Some(number),
            _ => None,
        });
        numbers
            .zip(first_number..)
            .inspect(|(actual, expected)| assert_eq!(actual, expected))
            .count() as u64
    }
}

fn receive_input(simulation: &mut Simulation, readers: &mut [Reader], duration: u64) -> Verdict {
    for _ in 0..duration / MILLISECOND {
        simulation.run_for(MILLISECOND)?;
        let Simulation { network, now, .. } = simulation;
        for reader in &mut *readers {
            while let Some((_, segment)) = network.receive(reader.endpoint, *now, || usize::MAX) {
                if let Segment::Data(bytes) = segment {
                    reader.input.extend(bytes);
                }
            }
        }
    }
    Ok(())
}

fn create_subscription(from_number: u64) -> ClientMessage {
    ClientMessage::Subscribe {
        partition: PARTITION,
        from_number,
        count: 0,
        generation_id: Default::default(),
    }
}

fn send_orders(simulation: &mut Simulation) -> Verdict {
    (1..=ORDER_COUNT)
        .try_for_each(|id| send_action(simulation, create_order(id, Side::Buy, 10)))?;
    assert_eq!(list_reports(simulation).len() as u64, ORDER_COUNT);
    Ok(())
}

/// Runs `script` with a standby that serves no other subscriber.
fn run_feed_script(script: impl Fn(&mut Simulation, HostIndex) -> Verdict) {
    let adjust_plan = |plan: &mut Plan| {
        plan.venue.session_heartbeat_interval = Duration::from_secs(10);
        plan.venue.order_deadline = Duration::from_millis(100);
        plan.venue.ring_capacity = RING_CAPACITY;
    };
    let violations = run_script(0, adjust_plan, |simulation, Roles { third, .. }| {
        // The member's host must leave the input of the script's connections unread.
        simulation.access_member(0, |member, context| member.pause_until(u64::MAX, context));
        script(simulation, third)
    });
    assert_eq!(violations, [""; 0]);
}

#[test]
fn trades_while_every_feed_thread_is_stalled_and_then_continues_each_stream_without_a_gap() {
    run_feed_script(|simulation, node| {
        let mut readers = [false, true].map(|is_drop_copy| {
            Reader::open(simulation, node, is_drop_copy, create_subscription(1))
        });
        receive_input(simulation, &mut readers, 100 * MILLISECOND)?;
        let resume_time = simulation.now + ORDER_COUNT * ROUND_TRIP;
        REPLICAS.iter().for_each(|&node| simulation.nodes[node].stall_feed(resume_time));

        send_orders(simulation)?;
        receive_input(simulation, &mut readers, SECOND)?;

        let feed_number = simulation.nodes[node].get_status().unwrap().partitions[0].feed_number;
        let report_count = simulation.members[simulation.plan.member_count].reports.len() as u64;
        assert_eq!(readers.map(|mut reader| reader.count_stream(1)), [feed_number, report_count]);
        Ok(())
    });
}

#[test]
fn stops_claiming_to_be_current_while_the_scheduler_is_stalled() {
    run_feed_script(|simulation, node| {
        let mut readers = [Reader::open(simulation, node, false, create_subscription(0))];
        let endpoint = readers[0].endpoint;
        let mut list_claims = |simulation: &mut Simulation, duration| {
            receive_input(simulation, &mut readers, duration).unwrap();
            let mut claims = Vec::new();
            for message in readers[0].take_messages() {
                if let ServerMessage::ChannelHeartbeat { is_current, .. } = message {
                    claims.push(is_current);
                }
            }
            claims.dedup();
            claims
        };
        assert_eq!(list_claims(simulation, 200 * MILLISECOND), [true]);

        simulation.nodes[node].stall_scheduler(simulation.now + SECOND);
        list_claims(simulation, 70 * MILLISECOND);

        assert_eq!(list_claims(simulation, 500 * MILLISECOND), [false]);
        let mut bytes = Vec::new();
        create_subscription(0).encode(&mut bytes);
        simulation.network.send(endpoint, &bytes, simulation.now);
        list_claims(simulation, 70 * MILLISECOND);
        assert_eq!(list_claims(simulation, 100 * MILLISECOND), [false], "a request was rejected");
        Ok(())
    });
}

#[test]
fn shares_jobs_among_simultaneous_snapshots_and_retransmissions() {
    run_feed_script(|simulation, node| {
        send_orders(simulation)?;
        let initial_count = simulation.nodes[node].count_feed_jobs();
        let mut readers = Vec::from_iter((0..100).map(|index| {
            let snapshot = ClientMessage::SnapshotRequest { partition: PARTITION, symbol: None };
            Reader::open(
                simulation,
                node,
                false,
                if index < 50 { snapshot } else { create_subscription(1) },
            )
        }));

        receive_input(simulation, &mut readers, SECOND)?;

        for reader in &mut readers[..50] {
            let messages = reader.take_messages();
            let is_order = |message: &&_| matches!(message, ServerMessage::SnapshotOrder { symbol, .. } if !symbol.is_reserved());
            assert_eq!(messages.iter().filter(is_order).count() as u64, ORDER_COUNT);
            assert!(matches!(messages.last(), Some(ServerMessage::SnapshotComplete { .. })));
        }
        assert!(readers[50..].iter_mut().all(|reader| reader.count_stream(1) >= ORDER_COUNT));
        let job_count = simulation.nodes[node].count_feed_jobs() - initial_count;
        assert!((2..=4).contains(&job_count), "{job_count} jobs");
        Ok(())
    });
}

#[test]
fn resumes_a_drop_copy_from_recent_reports_and_from_the_log() {
    run_feed_script(|simulation, node| {
        send_orders(simulation)?;
        let last_number = simulation.members[simulation.plan.member_count].reports.len() as u64;
        for first_number in [last_number - 5, 1] {
            let mut readers =
                [Reader::open(simulation, node, true, create_subscription(first_number))];
            receive_input(simulation, &mut readers, SECOND)?;

            let actual =
                readers[0].take_messages().into_iter().filter_map(|message| match message {
                    ServerMessage::Report(report) => Some(report),
                    _ => None,
                });
            let reports = &simulation.members[simulation.plan.member_count].reports;
            assert_eq!(Vec::from_iter(actual), reports[first_number as usize - 1..]);
        }
        Ok(())
    });
}

#[test]
fn stays_current_on_every_replica_under_continuous_traffic() {
    run_feed_script(|simulation, _| {
        // A stream that starts in the future has only heartbeats.
        let mut readers = REPLICAS
            .map(|node| Reader::open(simulation, node, false, create_subscription(1 << 40)));
        let symbol = simulation.plan.instruments[0].symbol;
        for order_id in 1..=1000 {
            simulation.access_member(simulation.plan.member_count, |member, context| {
                member.send_request(symbol, create_order(order_id, Side::Buy, 10), context);
            });
            receive_input(simulation, &mut readers, 2 * MILLISECOND)?;
        }

        for (node, reader) in readers.iter_mut().enumerate() {
            let mut counts = [0; 2];
            for message in reader.take_messages() {
                if let ServerMessage::ChannelHeartbeat { is_current, .. } = message {
                    counts[usize::from(is_current)] += 1;
                }
            }
            assert!(counts[0] == 0 && counts[1] > 40, "node {node}: {counts:?}");
        }
        Ok(())
    });
}

#[test]
fn wakes_the_feed_thread_for_output_only_while_its_channel_has_a_reader() {
    let adjust_plan = |plan: &mut Plan| {
        plan.venue.session_heartbeat_interval = Duration::from_secs(10);
        (plan.venue.ring_capacity, plan.market_data) = (1 << 15, None);
    };
    let violations = run_script(0, adjust_plan, |simulation, Roles { third: node, .. }| {
        simulation.access_member(0, |member, context| member.pause_until(u64::MAX, context));
        let count_wakeups = |simulation: &mut Simulation, readers: &mut [Reader]| {
            let initial_count = simulation.nodes[node].get_feed_wakeups().0;
            let mut deadlines = std::collections::BTreeSet::new();
            for _ in 0..200 {
                simulation.send_probe(PARTITION);
                receive_input(simulation, readers, MILLISECOND).unwrap();
                deadlines.extend(simulation.nodes[node].get_feed_wakeups().1);
            }
            simulation.nodes[node].get_feed_wakeups().0 - initial_count + deadlines.len() as u64
        };
        let mut readers = [Reader::open(simulation, node, false, create_subscription(0))];
        let watched_count = count_wakeups(simulation, &mut readers);

        let mut bytes = Vec::new();
        ClientMessage::Logout.encode(&mut bytes);
        simulation.network.send(readers[0].endpoint, &bytes, simulation.now);
        simulation.run_for(2 * SECOND)?;
        let unwatched_count = count_wakeups(simulation, &mut []);

        assert!(
            watched_count >= 150 && unwatched_count <= 15,
            "{watched_count}, {unwatched_count}"
        );
        Ok(())
    });
    assert_eq!(violations, [""; 0]);
}

/// Requests a snapshot and old messages, and returns whether each was rejected within `duration`.
/// Panics unless each was either rejected or served.
fn request_history(simulation: &mut Simulation, node: HostIndex, duration: u64) -> [bool; 2] {
    let snapshot = ClientMessage::SnapshotRequest { partition: PARTITION, symbol: None };
    let mut readers = [snapshot, create_subscription(1)]
        .map(|request| Reader::open(simulation, node, false, request));
    receive_input(simulation, &mut readers, duration).unwrap();
    let find_outcome = |message| match message {
        ServerMessage::Feed(_) | ServerMessage::SnapshotComplete { .. } => Some(false),
        ServerMessage::SubscribeRejected { reason: SubscribeRejectReason::Unavailable, .. } => {
            Some(true)
        }
        _ => None,
    };
    readers.map(|mut reader| {
        reader.take_messages().into_iter().find_map(find_outcome).expect("a request has no answer")
    })
}

#[test]
fn rejects_requests_for_history_while_the_disk_of_a_quiet_replica_hangs() {
    run_feed_script(|simulation, node| {
        send_orders(simulation)?;
        simulation.run_for(SECOND)?;
        simulation.start_fault(&Fault::HangDisk { node });
        assert_eq!(request_history(simulation, node, 2 * SECOND), [true; 2]);
        simulation.end_fault(&Fault::HangDisk { node });
        simulation.run_for(2 * SECOND)?;

        // The standby never learns that this order has committed.
        simulation.start_fault(&Fault::HangDisk { node });
        send_action(simulation, create_order(ORDER_COUNT + 1, Side::Buy, 10))?;
        assert_eq!(request_history(simulation, node, 2 * SECOND), [true; 2]);
        assert_eq!(request_history(simulation, node, 100 * MILLISECOND), [true; 2]);

        // A job that only takes long is not failed.
        simulation.end_fault(&Fault::HangDisk { node });
        simulation.run_for(SECOND)?;
        simulation.start_fault(&Fault::SlowJobs { node, delay: 3 * SECOND });
        assert_eq!(request_history(simulation, node, 4 * SECOND), [false; 2]);
        Ok(())
    });
}

#[test]
fn serves_neither_the_previous_day_nor_its_books_after_a_stall() {
    run_feed_script(|simulation, node| {
        let heartbeat = || ClientMessage::Heartbeat { client_time: 0 };
        let mut readers = [(); 2].map(|()| Reader::open(simulation, node, false, heartbeat()));
        send_action(simulation, create_order(1, Side::Buy, 10))?;
        simulation.nodes[node].stall_scheduler(simulation.now + SECOND);
        execute_request(simulation, lotus_partition::MarketRequest::EndDay { day_number: 1 })?;
        simulation.run_for(300 * MILLISECOND)?;

        let snapshot = ClientMessage::SnapshotRequest { partition: PARTITION, symbol: None };
        let requests = [create_subscription(lotus_protocol::DAY_START_NUMBER), snapshot];
        for (reader, request) in readers.iter().zip(requests) {
            simulation.network.send(reader.endpoint, &request.encode_frame(), simulation.now);
        }
        receive_input(simulation, &mut readers, SECOND)?;

        // A replica that has caught up by its first report starts the subscription in the new day.
        let records = simulation.read_journals().unwrap().remove(0);
        let is_feed = |record: &&_| matches!(record, lotus_types::JournalRecord::Feed(_));
        let day_start_number = records.iter().filter(is_feed).count() as u64 + 1;
        let [subscription, snapshot] = readers.map(|mut reader| {
            let mut messages = reader.take_messages();
            messages.retain(|message| match *message {
                ServerMessage::FeedLoginAccepted { .. }
                | ServerMessage::ChannelInfo { .. }
                | ServerMessage::Heartbeat { .. } => false,
                ServerMessage::ChannelHeartbeat { next_number, .. } => {
                    next_number != day_start_number
                }
                _ => true,
            });
            messages
        });
        let is_expected = match subscription[..] {
            [ServerMessage::Subscribed { next_number, .. }] => next_number == day_start_number,
            [ServerMessage::SubscribeRejected { .. }] => true,
            _ => false,
        };
        assert!(is_expected, "{subscription:?}");
        assert!(matches!(snapshot[..], [ServerMessage::SubscribeRejected { .. }]), "{snapshot:?}");
        Ok(())
    });
}

#[test]
fn shows_no_report_to_a_login_that_was_revoked_while_the_node_was_paused() {
    run_feed_script(|simulation, node| {
        (1..=4).try_for_each(|id| send_action(simulation, create_order(id, Side::Buy, 10)))?;
        let (session, firm) =
            (SessionId(5000), simulation.plan.get_firm(simulation.plan.member_count));
        let hashes = SecretHashes::compute(&SECRET);
        let change = ReferenceChange::AddLogin(session, firm, hashes, Default::default());
        assert!(simulation.change_reference(GATEWAY, change));
        simulation.run_for(SECOND / 2)?;
        // The node merges the records that it misses only after its replica has caught up.
        let queue = lotus_runtime::JobQueue::Rebuild(u16::MAX);
        simulation.nodes[node].occupy_job_queue(queue, simulation.now, 10 * SECOND);
        let pause = Fault::Pause { nodes: vec![node] };
        simulation.start_fault(&pause);
        simulation.run_for(SECOND)?;
        super::control_log::write_many_records(simulation, 4)?;
        assert!(simulation.change_reference(GATEWAY, ReferenceChange::SetSecret(session, None)));
        simulation.run_for(SECOND)?;
        simulation.end_fault(&pause);
        simulation.run_for(2 * SECOND)?;

        let mut readers = [false, true].map(|is_drop_copy| {
            Reader::open_as(simulation, (session, node), is_drop_copy, create_subscription(1))
        });

        receive_input(simulation, &mut readers, SECOND)?;
        assert_eq!(readers.map(|mut reader| reader.count_stream(1)), [0, 0]);
        Ok(())
    });
}

#[test]
fn serves_no_retransmission_while_the_node_may_have_missed_a_revocation() {
    run_feed_script(|simulation, node| {
        (1..=4).try_for_each(|id| send_action(simulation, create_order(id, Side::Buy, 10)))?;
        let number = simulation.nodes[node].get_status().unwrap().partitions[0].feed_number;
        let mut readers = [Reader::open(simulation, node, false, create_subscription(number))];
        receive_input(simulation, &mut readers, 100 * MILLISECOND)?;
        assert_eq!(readers[0].count_stream(number), 1);
        simulation.nodes[node].stall_scheduler(simulation.now + SECOND);
        receive_input(simulation, &mut readers, 250 * MILLISECOND)?;

        let request = create_subscription(number).encode_frame();
        simulation.network.send(readers[0].endpoint, &request, simulation.now);

        receive_input(simulation, &mut readers, 500 * MILLISECOND)?;
        assert_eq!(readers[0].count_stream(number), 0);
        Ok(())
    });
}
