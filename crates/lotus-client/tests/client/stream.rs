//! The MoldUDP64 and SoupBinTCP receivers.

use lotus_client::*;
use lotus_itch::mold::{Header, PacketWriter};
use lotus_itch::soup::{ClientPacket, ServerPacket};
use lotus_itch::{Content, SessionName};
use lotus_types::{PartitionId, Secret, SessionId};
use std::net::SocketAddr;
use std::ops::Range;

const SECOND: u64 = 1_000_000_000;

fn get_address(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

fn get_session(content: Content, day: u32) -> SessionName {
    SessionName { content, partition: PartitionId(0), day }
}

/// Delivers a packet at time 0, and returns the sequence numbers of the messages that result.
fn deliver_packet(receiver: &mut MoldReceiver, port: u16, sequences: Range<u64>) -> Vec<u64> {
    let (mut packet, mut events) = (Vec::new(), Vec::new());
    let mut writer = PacketWriter::new(&mut packet, get_session(Content::Itch, 1), sequences.start);
    sequences.for_each(|_| assert!(writer.push_message(|output| output.push(0))));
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
