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
use std::cmp::Reverse;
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
    /// The message at which it has stopped, because the venue has declared it expired.
    pub expired_position: Option<StreamPosition>,
}

impl StreamRecord {
    /// Returns the part of `expected` that this record must equal, if it has `actual_count` items.
    fn limit_expected<'a, T>(&self, expected: &'a [T], actual_count: usize) -> &'a [T] {
        let count = self.expired_position.map_or(usize::MAX, |_| actual_count);
        &expected[..count.min(expected.len())]
    }
}

/// Checks that `records`, which are those of one partition, are complete up to any expiry and agree
/// with its `journal`. At least one is ITCH from the start. `day_number` is the current one, if the partition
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
    let reference = (records.iter().filter(|record| record.start.session.content == Content::Itch))
        .min_by_key(|record| record.expired_position.map(Reverse))
        .expect("a receiver has ITCH from the start");
    let (itch_events, is_complete) = (&reference.events, reference.expired_position.is_none());
    let (_, actual) = replay_itch(itch_events, is_complete)?;
    let expected: Vec<_> = feed_messages.iter().filter_map(reduce_native_message).collect();
    compare_items("ITCH event", &actual, reference.limit_expected(&expected, actual.len()))?;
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
    if is_complete {
        compare_items("count of ended sessions", &[session_count], &[day_count])?;
    }
    records.iter().try_for_each(|record| match record.start.session.content {
        Content::Itch => compare_items(
            "event of another ITCH receiver",
            &record.events,
            record.limit_expected(itch_events, record.events.len()),
        ),
        Content::Native => check_native_stream(record, &feed_messages),
        Content::Glimpse => check_snapshot_stream(record, reference),
    })
}

/// Checks that the message at `position` is in a day that ends by `start_index`, where the retained
/// history starts.
pub(crate) fn check_expiry(
    position: StreamPosition,
    journal: &[JournalRecord],
    start_index: u64,
) -> Result<(), String> {
    let mut last_number = 0;
    for record in journal {
        match (record, position.session.content) {
            (JournalRecord::Feed(message), _) => last_number = message.number,
            (JournalRecord::DayEnded(end), _) if end.index > start_index => break,
            (JournalRecord::DayEnded(_), Content::Native) if position.sequence <= last_number => {
                return Ok(());
            }
            (JournalRecord::DayEnded(end), Content::Itch)
                if position.session.day <= end.day_number =>
            {
                return Ok(());
            }
            _ => {}
        }
    }
    Err(format!("{position:?} is retained, but was declared expired"))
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

fn check_native_stream(record: &StreamRecord, messages: &[FeedMessage]) -> Result<(), String> {
    let actual = Vec::from_iter(record.events.iter().filter_map(|event| match event {
        StreamEvent::Message(position, bytes) => Some((position.sequence, bytes.clone())),
        _ => None,
    }));
    let expected = Vec::from_iter(
        messages
            .iter()
            .map(|message| (message.number, ServerMessage::Feed(*message).encode_frame())),
    );
    compare_items("native message", &actual, record.limit_expected(&expected, actual.len()))
}

/// A snapshot equals the book at its position, and the rest of the stream follows it.
fn check_snapshot_stream(record: &StreamRecord, reference: &StreamRecord) -> Result<(), String> {
    let [StreamEvent::Snapshot { messages, next_position }, rest @ ..] = &record.events[..] else {
        return Err("a snapshot is missing".to_owned());
    };
    if reference.expired_position.is_some_and(|position| position < *next_position) {
        return Ok(());
    }
    let full_stream = &reference.events;
    let is_included = |event: &StreamEvent| match event {
        StreamEvent::Message(position, _) => position < next_position,
        StreamEvent::SessionEnded(session) => *session < next_position.session,
        _ => true,
    };
    let (included, expected_rest) = full_stream.split_at(full_stream.partition_point(is_included));
    let mut book = ItchBook::default();
    messages.iter().try_for_each(|message| book.apply_message(message).map(drop))?;
    if !book.has_same_state(&replay_itch(included, true)?.0) {
        return Err(format!("the snapshot at {next_position:?} differs from the stream"));
    }
    compare_items(
        "event after a snapshot",
        reference.limit_expected(rest, expected_rest.len()),
        record.limit_expected(expected_rest, rest.len()),
    )
}

/// Returns the last book and the events. Each session must first restate the orders of the last.
/// Unless `is_complete`, the events may end during that.
fn replay_itch(
    events: &[StreamEvent],
    is_complete: bool,
) -> Result<(ItchBook, Vec<itch_book::CommonEvent>), String> {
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
    if is_complete {
        compare_items("order that was not restated", &carried_orders, &[])?;
    }
    Ok((book, common_events))
}
