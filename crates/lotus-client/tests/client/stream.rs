//! The MoldUDP64 and SoupBinTCP receivers.

use lotus_client::*;
use lotus_itch::mold::{Header, PacketWriter};
use lotus_itch::soup::{ClientPacket, RejectReason, ServerPacket};
use lotus_itch::{Content, SessionName, SnapshotEnd};
use lotus_types::{PartitionId, Secret, SessionId};
use std::io::Write;
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;
use std::time::{Duration, Instant};

const SECOND: u64 = 1_000_000_000;

fn get_address(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

fn get_session(content: Content, day: u32) -> SessionName {
    SessionName { content, partition: PartitionId(0), day }
}

fn create_packet(sequences: Range<u64>) -> Vec<u8> {
    let mut packet = Vec::new();
    let mut writer = PacketWriter::new(&mut packet, get_session(Content::Itch, 1), sequences.start);
    sequences.for_each(|_| assert!(writer.push_message(|output| output.push(0))));
    packet
}

/// Delivers a packet at time 0, and returns the sequence numbers of the messages that result.
fn deliver_packet(receiver: &mut MoldReceiver, port: u16, sequences: Range<u64>) -> Vec<u64> {
    let (packet, mut events) = (create_packet(sequences), Vec::new());
    receiver.handle_datagram(0, get_address(port), &packet, &mut events);
    Vec::from_iter(events.iter().filter_map(|event| match event {
        StreamEvent::Message(position, _) => Some(position.sequence),
        _ => None,
    }))
}

#[test]
fn requests_only_what_both_lines_lost_and_changes_node_after_a_timeout() {
    let session = get_session(Content::Itch, 1);
    let mut receiver = MoldReceiver::new(StreamPosition { session, sequence: 0 });
    assert_eq!(deliver_packet(&mut receiver, 1, 5..7), [5, 6]);
    assert_eq!(deliver_packet(&mut receiver, 1, 9..11), [0; 0]);
    assert_eq!(receiver.poll_request(0), None);
    assert_eq!(deliver_packet(&mut receiver, 2, 6..10), [7, 8, 9, 10]);
    assert_eq!(receiver.poll_request(SECOND), None);

    deliver_packet(&mut receiver, 2, 14..15);

    for port in [1, 2, 1] {
        let (request, server) =
            receiver.poll_request(receiver.get_next_deadline().unwrap()).unwrap();
        assert_eq!(
            Header::decode_request(&request),
            Ok(Header { session, sequence: 11, count: 3 })
        );
        assert_eq!(server, get_address(port));
    }
}

#[test]
fn reports_an_expiry_only_once_a_node_states_it() {
    for is_silent in [false, true] {
        let credentials = Credentials { session: SessionId(0), secret: Secret([1; 32]) };
        let options = SoupOptions::new(vec![get_address(1), get_address(2)], credentials).unwrap();
        let position = StreamPosition { session: get_session(Content::Itch, 1), sequence: 1 };
        let mut receiver = SoupReceiver::new(options, position);
        let (mut now, mut events) = (0, Vec::new());
        let (mut failed_port, mut expiry_count) = (None, 0);

        while events.is_empty() && now < 30 * SECOND {
            now = receiver.get_next_deadline().unwrap();
            receiver.handle_timer(now, &mut events);
            let (mut connection, mut response) = (None, Vec::new());
            receiver.drain_commands(|command| {
                if let Command::Connect(id, address) = command {
                    connection = Some((id, address.port()));
                }
            });
            let Some((id, port)) = connection else { continue };
            let packet = if port != *failed_port.get_or_insert(port) {
                expiry_count += 1;
                ServerPacket::Debug(lotus_itch::EXPIRED_TEXT.as_bytes())
            } else if is_silent {
                continue;
            } else {
                ServerPacket::LoginRejected(RejectReason::SessionUnavailable)
            };
            packet.encode(&mut response);
            receiver.handle_input(now, id, &response, &mut events);
        }

        assert!(matches!(events[..], [StreamEvent::Expired(_)]), "{events:?}");
        assert_eq!(expiry_count, 1, "it stopped at {now} ns");
    }
}

#[test]
fn asks_for_the_current_day_again_after_an_interrupted_snapshot() {
    let credentials = Credentials { session: SessionId(1), secret: Secret([1; 32]) };
    let options = SoupOptions::new(vec![get_address(1)], credentials).unwrap();
    let session = get_session(Content::Glimpse, 0);
    let mut receiver = SoupReceiver::new(options, StreamPosition { session, sequence: 1 });
    for now in [0, SECOND] {
        let (mut login, mut response) = (None, Vec::new());
        receiver.handle_timer(now, &mut Vec::new());
        receiver.drain_commands(|command| {
            if let Command::Send(id, mut bytes) = command
                && let Ok(Some(ClientPacket::Debug(b"addresses"))) =
                    ClientPacket::decode(&mut bytes)
                && let Ok(Some(ClientPacket::Login(packet))) = ClientPacket::decode(&mut bytes)
            {
                login = Some((id, packet.session));
            }
        });
        let (id, requested_session) = login.unwrap();
        assert_eq!(SessionName::parse(&requested_session), Some(session));

        ServerPacket::LoginAccepted { session: SessionName { day: 7, ..session }, sequence: 1 }
            .encode(&mut response);
        receiver.handle_input(now, id, &response, &mut Vec::new());
        receiver.handle_close(now, id, &mut Vec::new());
    }
}

/// Returns a node's socket, and a line whose port that socket reserves.
fn create_line() -> (UdpSocket, MoldOptions) {
    let node = UdpSocket::bind("127.0.0.1:0").unwrap();
    let line = SocketAddr::from(([127, 0, 0, 2], node.local_addr().unwrap().port()));
    (node, MoldOptions { lines: vec![line], interface: [127, 0, 0, 1].into() })
}

/// Publishes message 5 of channel 0 until the subscriber has heard it.
fn publish_until_started(subscriber: &mut StreamSubscriber, node: &UdpSocket, line: SocketAddr) {
    let (start_time, mut has_started) = (Instant::now(), false);
    while !has_started {
        assert!(start_time.elapsed() < Duration::from_secs(30), "the line is not read");
        node.send_to(&create_packet(5..6), line).unwrap();
        let handle_event = |_, event| has_started |= matches!(event, StreamEvent::Started(..));
        subscriber.poll(Duration::from_millis(10), handle_event).unwrap();
    }
}

#[test]
fn reports_a_stall_after_unanswered_requests_and_not_after_a_pause_of_the_caller() {
    let ((node, options), timeout) = (create_line(), Duration::from_millis(300));
    let start = StreamPosition { session: get_session(Content::Itch, 1), sequence: 1 };
    let mut subscriber =
        StreamSubscriber::start(Transport::Mold(options.clone(), None), &[start]).unwrap();
    publish_until_started(&mut subscriber, &node, options.lines[0]);

    std::thread::sleep(2 * timeout);

    assert_eq!(subscriber.find_stalled_position(timeout), None);
    while subscriber.get_request_count() < 10 {
        subscriber.poll(timeout, |_, _| {}).unwrap();
    }
    assert_eq!(subscriber.find_stalled_position(timeout), Some(start));
}

#[test]
fn follows_a_line_while_the_snapshot_of_another_channel_is_missing() {
    let (listener, (node, options)) = (TcpListener::bind("127.0.0.1:0").unwrap(), create_line());
    let credentials = Credentials { session: SessionId(1), secret: Secret([1; 32]) };
    let soup = SoupOptions::new(vec![listener.local_addr().unwrap()], credentials).unwrap();
    let (session, mut snapshot, mut end) = (get_session(Content::Glimpse, 1), vec![], vec![]);
    SnapshotEnd { next_sequence: 5 }.encode(&mut end);
    ServerPacket::LoginAccepted { session, sequence: 1 }.encode(&mut snapshot);
    ServerPacket::Sequenced(&end).encode(&mut snapshot);
    // Every login gets the snapshot of channel 0, which the receiver of channel 1 refuses.
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let _ = stream.write_all(&snapshot);
            let _ = std::io::copy(&mut stream, &mut std::io::sink());
        }
    });
    let starts = [0, 1].map(|index| StreamPosition {
        session: SessionName { partition: PartitionId(index), day: 0, ..session },
        sequence: 1,
    });

    let transport = Transport::Mold(options.clone(), Some(soup));
    let mut subscriber = StreamSubscriber::start(transport, &starts).unwrap();

    publish_until_started(&mut subscriber, &node, options.lines[0]);
}
