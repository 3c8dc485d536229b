use crate::mold::{END_OF_SESSION, Header, MAX_PACKET_LENGTH, Packet, PacketWriter};
use crate::soup::{ClientPacket, Password, RejectReason, ServerPacket, Username};
use crate::*;
use lotus_types::{PartitionId, Secret, SessionId, Side, Symbol};

const SESSION: SessionName =
    SessionName { content: Content::Itch, partition: PartitionId(12), day: 3 };

#[test]
fn encodes_each_message_with_its_specified_length() {
    let (symbol, reference, shares, price, match_number) = (Symbol(*b"AAPL\0\0\0\0"), 1, 2, 3, 4);
    let imbalance = Body::Imbalance {
        paired_shares: 1,
        imbalance_shares: 2,
        direction: 'B',
        symbol,
        far_price: 3,
        near_price: 4,
        reference_price: 5,
        cross_type: 'O',
        variation: 'L',
    };
    for (body, expected_length) in [
        (Body::SystemEvent { code: 'O' }, 12),
        (Body::Directory { symbol, lot_size: 100, round_lots_only: 'Y' }, 39),
        (Body::TradingAction { symbol, state: 'P', reason: *b"LUDP" }, 25),
        (Body::Added { reference, side: Side::Sell, shares, symbol, price }, 36),
        (Body::Executed { reference, shares, match_number }, 31),
        (Body::ExecutedWithPrice { reference, shares, match_number, printable: 'N', price }, 36),
        (Body::Reduced { reference, shares }, 23),
        (Body::Deleted { reference }, 19),
        (Body::BrokenTrade { match_number }, 19),
        (Body::Replaced { reference, new_reference: 5, shares, price }, 35),
        (Body::CrossTrade { shares: 2, symbol, price, match_number, cross_type: 'C' }, 40),
        (imbalance, 50),
    ] {
        let message = Message { locate: 0x0102, tracking_number: 0x0304, timestamp: 0x0506, body };
        let mut bytes = Vec::new();
        message.encode(&mut bytes);

        assert_eq!(bytes.len(), expected_length, "{body:?}");
        assert_eq!(bytes[1..11], [1, 2, 3, 4, 0, 0, 0, 0, 5, 6]);
        assert_eq!(Message::decode(&bytes), Ok(message));
        assert_eq!(Message::decode(&bytes[..bytes.len() - 1]), Err(DecodeError::InvalidLength));
    }
}

#[test]
fn parses_session_names_with_and_without_a_day() {
    assert_eq!(SESSION.to_string(), "I001200003");
    assert_eq!(SessionName::parse(b"I001200003"), Some(SESSION));
    for (id, expected) in [(1, "I0012A0001"), (41_990_399, "I0012YZZZZ")] {
        let day = crate::select_first_day(lotus_types::GenerationId(id)).unwrap();
        assert_eq!(SessionName { day, ..SESSION }.to_string(), expected);
        assert_eq!(SessionName::parse(expected.to_lowercase().as_bytes()).unwrap().day, day);
    }
    assert_eq!(SessionName::parse(b"  i0012   "), Some(SessionName { day: 0, ..SESSION }));
    for text in ["", "I12", "I00123", "X0012", "I+012"] {
        assert_eq!(SessionName::parse(text.as_bytes()), None, "{text:?}");
    }
}

#[test]
fn fills_a_datagram_with_whole_messages() {
    let mut buffer = Vec::new();
    let mut writer = PacketWriter::new(&mut buffer, SESSION, 7);
    while writer.push_message(|output| output.extend([9; 36])) {}

    assert_eq!(buffer[..22], *b"I001200003\0\0\0\0\0\0\0\x07\0\x24\0\x24");
    assert!((MAX_PACKET_LENGTH - 37..=MAX_PACKET_LENGTH).contains(&buffer.len()));
    let packet = Packet::decode(&buffer).unwrap();
    assert!(packet.iterate_messages().eq((7..43).map(|sequence| (sequence, &[9; 36][..]))));
    assert!(Packet::decode(&buffer[..buffer.len() - 1]).is_err());
    assert!(Header::decode_request(&buffer).is_err());

    buffer.clear();
    Header { session: SESSION, sequence: 43, count: END_OF_SESSION }.encode(&mut buffer);
    assert_eq!(Packet::decode(&buffer).unwrap().get_end_sequence(), 43);
}

#[test]
fn accepts_logins_of_both_versions_with_any_padding_and_letter_case() {
    let expected_password = Password::derive(&Secret([0xab; 32]));
    for text in [
        "\0\x2fL7     THP3WZJVW5I0012     42                  ",
        "\0\x34L     7thp3wzjvw5     I00120000000000000000004215000",
    ] {
        let Ok(Some(ClientPacket::Login(login))) = ClientPacket::decode(&mut text.as_bytes())
        else {
            panic!("{text:?} is not a login");
        };
        assert_eq!(login.username.get_session(), Some(SessionId(7)));
        assert_eq!((login.password, login.sequence), (expected_password, 42));
    }
    assert_eq!(Username::new(SessionId(1_000_000)), None);
}

#[test]
fn decodes_server_packets_only_when_complete() {
    for packet in [
        ServerPacket::LoginAccepted { session: SESSION, sequence: u64::MAX },
        ServerPacket::LoginRejected(RejectReason::SessionUnavailable),
        ServerPacket::Sequenced(b"message"),
        ServerPacket::EndOfSession,
    ] {
        let mut bytes = Vec::new();
        packet.encode(&mut bytes);
        assert_eq!(ServerPacket::decode(&mut &bytes[..]), Ok(Some(packet)));
        assert_eq!(ServerPacket::decode(&mut &bytes[..bytes.len() - 1]), Ok(None));
    }
    assert!(ServerPacket::decode(&mut &b"GE"[..]).is_err());
}
