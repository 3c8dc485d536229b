//! ITCH, MoldUDP64 and SoupBinTCP: the codecs, the receivers and a running cluster's listener.

use crate::chunks::{join_chunks, split_chunks};
use crate::node::{FIRST_ITCH_PORT, start_cluster};
use crate::samples::{CREDENTIALS, SYMBOL, get_address};
use lotus_client::{
    Command, MoldReceiver, SoupOptions, SoupReceiver, StateMachine, StreamEvent, StreamPosition,
};
use lotus_itch::mold::{END_OF_SESSION, Header, PacketWriter};
use lotus_itch::soup::{ClientPacket, Login, ServerPacket};
use lotus_itch::{Body, Content, Message, SessionName, SnapshotEnd};
use lotus_runtime::Waker;
use lotus_types::{PartitionId, Side};
use std::time::Duration;

const STEP_NS: u64 = 10_000_000;

fn get_session(content: Content, day: u32) -> SessionName {
    SessionName { content, partition: PartitionId(0), day }
}

fn create_soup_options() -> SoupOptions {
    SoupOptions::new(vec![get_address(FIRST_ITCH_PORT)], CREDENTIALS).unwrap()
}

fn collect_bytes(write: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut bytes = Vec::new();
    write(&mut bytes);
    bytes
}

/// Messages are consecutive, and those that decode survive a round trip. Returns whether the
/// stream reached a valid message of a second session.
fn check_events(events: &[StreamEvent]) -> bool {
    let (mut next, mut is_complete) = (None::<StreamPosition>, false);
    for event in events {
        match event {
            StreamEvent::Started(position, _) => assert_eq!(next.replace(*position), None),
            StreamEvent::Message(position, bytes) => {
                let following = StreamPosition { sequence: position.sequence + 1, ..*position };
                assert_eq!(next.replace(following), Some(*position));
                if let Ok(message) = Message::decode(bytes) {
                    assert_eq!(
                        Message::decode(&collect_bytes(|output| message.encode(output))),
                        Ok(message)
                    );
                    is_complete |= position.session.day == 2;
                }
            }
            StreamEvent::SessionEnded(ended) => {
                let session = SessionName { day: ended.day + 1, ..*ended };
                assert_eq!(
                    next.replace(StreamPosition { session, sequence: 1 }).unwrap().session,
                    *ended
                );
            }
            StreamEvent::Snapshot { .. }
            | StreamEvent::Warning(..)
            | StreamEvent::HistoryChanged(_)
            | StreamEvent::Expired(_)
            | StreamEvent::NotAuthorized => {}
        }
    }
    is_complete
}

pub fn check_mold_receiver(input: &[u8]) -> bool {
    let start = StreamPosition { session: get_session(Content::Itch, 0), sequence: 1 };
    let (mut receiver, mut events) = (MoldReceiver::new(start), Vec::new());
    for (datagram, step) in split_chunks(input).into_iter().zip(0..) {
        let _ = Header::decode_request(datagram);
        receiver.handle_datagram(
            step * STEP_NS,
            get_address(step as u16 % 3),
            datagram,
            &mut events,
        );
        if let Some((request, _)) = receiver.poll_request(step * STEP_NS) {
            assert!(!Header::decode_request(&request).is_ok_and(|header| header.count == 0));
        }
    }
    check_events(&events)
}

pub fn check_soup_receiver(input: &[u8]) -> bool {
    let start = StreamPosition { session: get_session(Content::Glimpse, 0), sequence: 1 };
    let mut receiver = SoupReceiver::new(create_soup_options(), start);
    let (mut events, mut connection) = (Vec::new(), None);
    for (chunk, step) in split_chunks(input).into_iter().zip(0..) {
        receiver.handle_timer(step * STEP_NS, &mut events);
        receiver.drain_commands(|command| {
            if let Command::Connect(id, _) = command {
                connection = Some((id, Vec::new()));
            }
        });
        if let Some((id, bytes)) = &mut connection {
            bytes.extend_from_slice(chunk);
            bytes.drain(..receiver.handle_input(step * STEP_NS, *id, bytes, &mut events));
        }
    }
    check_events(&events)
}

/// Whatever a client sends, every response is well formed. Returns whether it got a message.
pub fn check_soup_port(input: &[u8]) -> bool {
    let (mut harness, _nodes) = start_cluster();
    let host = harness.add_node();
    let socket =
        harness.get_system(host).get_network().connect(get_address(FIRST_ITCH_PORT), Waker::noop());
    for chunk in split_chunks(input) {
        // The node may have closed the connection.
        let _ = socket.write_with(|output| output.extend_from_slice(chunk));
        harness.advance(Duration::from_nanos(STEP_NS));
    }
    let mut has_message = false;
    socket.read_with(|mut bytes| {
        while !bytes.is_empty() {
            let packet =
                ServerPacket::decode(&mut bytes).expect("valid output").expect("whole packet");
            has_message |= matches!(packet, ServerPacket::Sequenced(_));
        }
        0
    });
    has_message
}

fn list_messages() -> [Vec<u8>; 3] {
    [
        Body::Directory { symbol: SYMBOL, lot_size: 1, round_lots_only: 'Y' },
        Body::Added { reference: 1, side: Side::Buy, shares: 2, symbol: SYMBOL, price: 3 },
        Body::Executed { reference: 1, shares: 2, match_number: 4 },
    ]
    .map(|body| Message { locate: 1, tracking_number: 2, timestamp: 3, body })
    .map(|message| collect_bytes(|output| message.encode(output)))
}

/// Two sessions, out of order.
pub fn create_mold_seeds() -> Vec<Vec<u8>> {
    let create_packet = |day, sequence| {
        collect_bytes(|buffer| {
            let mut writer = PacketWriter::new(buffer, get_session(Content::Itch, day), sequence);
            for message in list_messages() {
                writer.push_message(|output| output.extend(message));
            }
        })
    };
    let end = Header { session: get_session(Content::Itch, 1), sequence: 6, count: END_OF_SESSION };
    let end = collect_bytes(|output| end.encode(output));
    vec![join_chunks(&[create_packet(1, 3), create_packet(2, 1), end, create_packet(1, 1)])]
}

/// A snapshot and two sessions.
pub fn create_soup_receiver_seeds() -> Vec<Vec<u8>> {
    let create_response = |(content, day)| {
        collect_bytes(|output| {
            ServerPacket::LoginAccepted { session: get_session(content, day), sequence: 1 }
                .encode(output);
            let end = collect_bytes(|output| SnapshotEnd { next_sequence: 1 }.encode(output));
            for message in
                list_messages().into_iter().chain((content == Content::Glimpse).then_some(end))
            {
                ServerPacket::Sequenced(&message).encode(output);
            }
            ServerPacket::Heartbeat.encode(output);
            ServerPacket::EndOfSession.encode(output);
        })
    };
    vec![join_chunks(
        &[(Content::Glimpse, 1), (Content::Itch, 1), (Content::Itch, 2)].map(create_response),
    )]
}

pub fn create_soup_port_seeds() -> Vec<Vec<u8>> {
    let SoupOptions { username, password, .. } = create_soup_options();
    let create_seed = |content| {
        let login =
            Login { username, password, session: get_session(content, 0).to_bytes(), sequence: 1 };
        let packets = [
            ClientPacket::Login(login),
            ClientPacket::Heartbeat,
            ClientPacket::Debug(b"text"),
            ClientPacket::Logout,
        ];
        join_chunks(&packets.map(|packet| collect_bytes(|output| packet.encode(output))))
    };
    [Content::Itch, Content::Glimpse].map(create_seed).into()
}
