//! MoldUDP64 and SoupBinTCP in a simulated cluster, and the check of what their receivers got.

mod itch_book;

use crate::network::{DatagramFaults, Service, get_address};
use crate::plan::Plan;
use crate::random::Random;
use itch_book::{ItchBook, reduce_native_message};
use lotus_client::{StreamEvent, StreamPosition};
use lotus_feed::MoldOptions;
use lotus_itch::{Body, Content, Message};
use lotus_protocol::{Message as _, ServerMessage};
use lotus_types::{FeedMessage, JournalRecord};
use std::net::{Ipv4Addr, SocketAddr};

const GROUP: Ipv4Addr = Ipv4Addr::new(239, 0, 0, 1);

#[derive(Clone, Copy, Debug)]
pub(crate) struct MarketDataPlan {
    pub faults: DatagramFaults,
    pub seed: u64,
}

impl MarketDataPlan {
    pub fn generate(random: &mut Random) -> Self {
        let faults = DatagramFaults {
            loss_percent: random.choose(&[0, 2, 10, 30]),
            duplication_percent: random.choose(&[0, 10]),
            reordering_percent: random.choose(&[0, 5, 50]),
        };
        Self { faults, seed: random.generate_seed() }
    }
}

impl Plan {
    /// Line A is multicast and line B is unicast.
    pub fn create_mold_options(&self) -> MoldOptions {
        let receiver = get_address(self.get_receiver_host(), Service::Itch).ip();
        let create_lines = |port| match self.market_data {
            Some(_) => [GROUP.into(), receiver].map(|ip| vec![SocketAddr::new(ip, port)]),
            None => Default::default(),
        };
        MoldOptions {
            itch_lines: create_lines(1000),
            native_lines: create_lines(2000),
            multicast_ttl: 1,
            rerequest_sources: vec![receiver.into()],
            rerequest_rate: 1000,
        }
    }
}

/// What one receiver yielded.
#[derive(Clone)]
pub(crate) struct StreamRecord {
    pub start: StreamPosition,
    pub events: Vec<StreamEvent>,
}

/// Checks that `records`, which are those of one partition, are complete and agree with its
/// `journal`. The first is ITCH from the start. `day_number` is the current one, if the partition
/// has a leader. Each earlier day has a session, also a skipped one, which has no journal record.
pub(crate) fn check_streams(
    records: &[StreamRecord],
    journal: &[JournalRecord],
    day_number: Option<u32>,
) -> Result<(), String> {
    let feed_messages = Vec::from_iter(journal.iter().filter_map(|record| match record {
        JournalRecord::Feed(message) => Some(*message),
        _ => None,
    }));
    let itch_events = &records[0].events;
    let (_, actual) = replay_itch(itch_events)?;
    let expected: Vec<_> = feed_messages.iter().filter_map(reduce_native_message).collect();
    compare_items("ITCH event", &actual, &expected)?;
    let ended_day_number = journal.iter().rev().find_map(|record| match record {
        JournalRecord::DayEnded(boundary) => Some(boundary.day_number),
        _ => None,
    });
    let day_count = day_number.map(|number| number - 1).or(ended_day_number).unwrap_or(0) as usize;
    if ended_day_number.is_some_and(|number| number as usize > day_count) {
        return Err(format!(
            "day {day_number:?} is current, but day {ended_day_number:?} has ended"
        ));
    }
    let session_count =
        itch_events.iter().filter(|event| matches!(event, StreamEvent::SessionEnded(_))).count();
    compare_items("count of ended sessions", &[session_count], &[day_count])?;
    records[1..].iter().try_for_each(|StreamRecord { start, events }| match start.session.content {
        Content::Itch => compare_items("event of another ITCH receiver", events, itch_events),
        Content::Native => check_native_stream(events, &feed_messages),
        Content::Glimpse => check_snapshot_stream(events, itch_events),
    })
}

/// Removes the further ITCH receivers that have a correct prefix of the first one's events, and were
/// then told that a day has expired which ends by `start_index`, where the retained history starts.
pub(crate) fn remove_expired_records(
    records: &mut Vec<StreamRecord>,
    journal: &[JournalRecord],
    start_index: u64,
) {
    let is_removed = |day| {
        journal.iter().any(|record| {
            matches!(record, JournalRecord::DayEnded(end) if end.day_number == day && end.index <= start_index)
        })
    };
    let others = records.split_off(1);
    let is_justified = |record: &StreamRecord| {
        let [prefix @ .., StreamEvent::Expired(position)] = &record.events[..] else {
            return false;
        };
        record.start.session.content == Content::Itch
            && records[0].events.starts_with(prefix)
            && is_removed(position.session.day)
    };
    let others = Vec::from_iter(others.into_iter().filter(|record| !is_justified(record)));
    records.extend(others);
}

fn compare_items<T: PartialEq + std::fmt::Debug>(
    name: &str,
    actual: &[T],
    expected: &[T],
) -> Result<(), String> {
    let mut pairs =
        (0..=expected.len()).map(|index| (index, actual.get(index), expected.get(index)));
    pairs.find(|(_, actual, expected)| actual != expected).map_or(
        Ok(()),
        |(index, actual, expected)| {
            Err(format!("the {name} at index {index} is {actual:?}, expected {expected:?}"))
        },
    )
}

fn check_native_stream(events: &[StreamEvent], messages: &[FeedMessage]) -> Result<(), String> {
    let actual = Vec::from_iter(events.iter().filter_map(|event| match event {
        StreamEvent::Message(position, bytes) => Some((position.sequence, bytes.clone())),
        _ => None,
    }));
    let expected = Vec::from_iter(
        messages
            .iter()
            .map(|message| (message.number, ServerMessage::Feed(*message).encode_frame())),
    );
    compare_items("native message", &actual, &expected)
}

/// A snapshot equals the book at its position, and the rest of the stream follows it.
fn check_snapshot_stream(
    events: &[StreamEvent],
    full_stream: &[StreamEvent],
) -> Result<(), String> {
    let [StreamEvent::Snapshot { messages, next_position }, rest @ ..] = events else {
        return Err("a snapshot is missing".to_owned());
    };
    let is_included = |event: &StreamEvent| match event {
        StreamEvent::Message(position, _) => position < next_position,
        StreamEvent::SessionEnded(session) => *session < next_position.session,
        _ => true,
    };
    let (included, expected_rest) = full_stream.split_at(full_stream.partition_point(is_included));
    let mut book = ItchBook::default();
    messages.iter().try_for_each(|message| book.apply_message(message).map(drop))?;
    if !book.has_same_state(&replay_itch(included)?.0) {
        return Err(format!("the snapshot at {next_position:?} differs from the stream"));
    }
    compare_items("event after a snapshot", rest, expected_rest)
}

/// Returns the last book and the events. Each session must first restate the orders of the last.
fn replay_itch(events: &[StreamEvent]) -> Result<(ItchBook, Vec<itch_book::CommonEvent>), String> {
    let (mut book, mut common_events, mut carried_orders) = (ItchBook::default(), vec![], vec![]);
    let (mut last_body, mut sequence) = (None, 0);
    for event in events {
        if let StreamEvent::Message(position, bytes) = event {
            let message =
                Message::decode(bytes).map_err(|error| format!("{position:?}: {error}"))?;
            sequence += 1;
            compare_items("sequence number", &[position.sequence], &[sequence])?;
            let is_first = message.body == Body::SystemEvent { code: 'O' };
            compare_items("start of messages", &[is_first], &[position.sequence == 1])?;
            last_body = Some(message.body);
            let common_event = book.apply_message(&message)?;
            if carried_orders.is_empty() {
                common_events.extend(common_event);
            } else if book.get_order_count() == carried_orders.len() {
                compare_items(
                    "carried order",
                    &book.list_carried_orders(),
                    &std::mem::take(&mut carried_orders),
                )?;
            }
        } else if let StreamEvent::SessionEnded(_) = event {
            compare_items("last message", &[last_body], &[Some(Body::SystemEvent { code: 'C' })])?;
            sequence = 0;
            carried_orders = std::mem::take(&mut book).list_carried_orders();
        }
    }
    compare_items("order that was not restated", &carried_orders, &[])?;
    Ok((book, common_events))
}
