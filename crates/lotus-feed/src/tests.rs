//! A feed server whose scheduler the tests play.

mod group_copies;

use crate::cursor::{Cursor, Encoding, Wait};
use crate::history::Account;
use crate::link::{CaptureRequest, Source};
use crate::{FeedLink, FeedOptions, FeedServer};
use lotus_options::VenueOptions;
use lotus_partition::{FeedItem, FeedQueue, Numbering};
use lotus_runtime::Waker;
use lotus_runtime::testing::Harness;
use lotus_types::{
    DropCopy, FeedEvent, FeedMessage, FirmId, NodeId, OrderId, RejectReason, Report, ReportKind,
    RequestId, Sequence, SessionId, Timestamp,
};
use rtrb::{Consumer, Producer, RingBuffer};
use std::rc::Rc;
use std::time::Duration;

const RING_CAPACITY: usize = 4096;

pub(crate) struct Fixture {
    harness: Harness,
    pub server: Rc<FeedServer>,
    requests: Consumer<CaptureRequest>,
    sources: Producer<(u64, Source)>,
}

impl Fixture {
    pub fn new() -> Self {
        let flags = crate::FeedFlags::new(1, std::task::Waker::noop().clone());
        let (_, items) = FeedQueue::new(1, flags.signal.clone());
        let (requests, sources) = (RingBuffer::new(1), RingBuffer::new(1));
        let link = FeedLink {
            backlogs: rtrb::RingBuffer::new(1).0,
            options: FeedOptions {
                address_book: lotus_access::AddressBook {
                    configured_nodes: Vec::new(),
                    parse_description: |_| None,
                },
                node: NodeId(0),
                partition_count: 1,
                venue: VenueOptions { ring_capacity: RING_CAPACITY, ..VenueOptions::default() },
                addresses: vec![([127, 0, 0, 1], 1).into()],
                itch_address: None,
                mold: Default::default(),
            },
            flags,
            items,
            reports: RingBuffer::new(1).1,
            interests: RingBuffer::new(1).0,
            requests: requests.0,
            sources: sources.1,
            traffic_meter: Default::default(),
        };
        let mut harness = Harness::new(1);
        let node = harness.add_node();
        let server = FeedServer::start(
            &harness.get_supervisor(node),
            vec![link],
            lotus_types::ShardLayout::create_single(false),
        );
        Self { harness, server, requests: requests.1, sources: sources.0 }
    }

    fn publish_item(&self, item: FeedItem) {
        self.server.channels[0].apply_item(item, &mut Vec::new());
    }

    /// Starts to publish the firm's copies at `next_number`, and returns a cursor at the first.
    fn start_copies(&self, firm: FirmId, next_number: u64) -> Cursor {
        self.publish_item(FeedItem::CopyNumbering(
            firm,
            Numbering { next_number, ..Numbering::default() },
        ));
        Cursor::new(&self.server, &self.server.channels[0], Encoding::DropCopy(firm), Waker::noop())
    }
}

fn create_copy(number: u64) -> DropCopy {
    let (request_id, order_id) = (RequestId(number), OrderId(number));
    let kind = ReportKind::Rejected { request_id, order_id, reason: RejectReason::InternalError };
    let report = Report { number, timestamp: Timestamp(1), symbol: "A".parse().unwrap(), kind };
    DropCopy { number, session: SessionId(1), report, names: None }
}

#[test]
fn reads_no_recomputed_message_beyond_those_that_were_published() {
    let mut fixture = Fixture::new();
    let mut cursor = fixture.start_copies(FirmId(1), 3);
    cursor.request_history(Account::Rerequests);
    fixture.harness.advance(Duration::from_millis(1));
    let source = Source::Copies((1..=5).rev().map(create_copy).collect());
    assert!(fixture.sources.push((fixture.requests.pop().unwrap().id, source)).is_ok());
    fixture.harness.advance(Duration::from_millis(100));

    assert!(cursor.read_messages(u64::MAX, |_| true) == Wait::Wakeup);
    assert_eq!(cursor.position, 3);
}

#[test]
fn limits_the_drop_copies_of_all_firms_together() {
    let fixture = Fixture::new();
    let cursors = Vec::from_iter((0..30).map(|firm| fixture.start_copies(FirmId(firm), 1)));
    for number in 1..=RING_CAPACITY as u64 {
        for firm in 0..30 {
            fixture.publish_item(FeedItem::DropCopy(
                lotus_types::RiskScope::from_firm(FirmId(firm)),
                create_copy(number).into(),
            ));
        }
    }

    let count_copies =
        |cursor: &Cursor| cursor.stream.get_live().unwrap().log.get_positions().count();
    let copy_count: usize = cursors.iter().map(count_copies).sum();
    assert!((RING_CAPACITY..3 * RING_CAPACITY).contains(&copy_count), "{copy_count}");
}

#[test]
fn encodes_the_latest_native_messages_at_the_first_read() {
    let (fixture, symbol) = (Fixture::new(), "A".parse().unwrap());
    let stream = fixture.server.channels[0].get_stream(Encoding::Native);
    let create_message = |number| FeedMessage {
        number,
        timestamp: Timestamp(number),
        symbol,
        sequence: Sequence(number),
        event: FeedEvent::Unchanged,
    };
    let mut next_number = 1;
    for batch_count in [3, 100, 1] {
        for _ in 0..batch_count {
            let numbering = Numbering { next_number, ..Numbering::default() };
            fixture.publish_item(FeedItem::Numbering(numbering));
            let messages = (next_number..next_number + 100).map(create_message);
            fixture.publish_item(FeedItem::Messages(messages.collect()));
            next_number += 100;
        }

        let live = stream.get_live().unwrap();

        let (positions, capacity) = (live.log.get_positions(), RING_CAPACITY as u64);
        assert_eq!(positions.end, next_number);
        let starts =
            next_number.saturating_sub(2 * capacity)..=next_number.saturating_sub(capacity).max(1);
        assert!(starts.contains(&positions.start), "{positions:?}");
        for number in positions {
            let mut expected = Vec::new();
            lotus_protocol::ServerMessage::Feed(create_message(number)).encode(&mut expected);
            assert_eq!(live.log.get_message(number), Some(&expected[..]));
        }
    }
}
