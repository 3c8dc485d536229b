//! The ends and the versions of SoupBinTCP sessions.

use crate::itch::{get_session, log_in};
use crate::venue::*;
use lotus_itch::Content;
use lotus_itch::soup::ServerPacket;
use lotus_types::Side;
use std::io::Read;
use std::net::TcpStream;

/// Returns the next packet, from its type on.
fn read_packet(stream: &mut TcpStream) -> Vec<u8> {
    let mut length = [0; 2];
    stream.read_exact(&mut length).unwrap();
    let mut packet = vec![0; u16::from_be_bytes(length).into()];
    stream.read_exact(&mut packet).unwrap();
    packet
}

fn skip_heartbeats(stream: &mut TcpStream) -> Vec<u8> {
    std::iter::repeat_with(|| read_packet(stream)).find(|packet| packet != b"H").unwrap()
}

/// Returns the connection and the accepted sequence number.
fn start_session(venue: &Venue, session: [u8; 10], sequence: u64) -> (TcpStream, u64) {
    lotus_testing::retry_until_ok(|| {
        let mut stream = log_in(venue, &venue.get_credentials(0).secret, session, sequence);
        let mut bytes = [0; 33];
        stream.read_exact(&mut bytes).map_err(|error| error.to_string())?;
        match ServerPacket::decode(&mut &bytes[..]) {
            Ok(Some(ServerPacket::LoginAccepted { sequence, .. })) => Ok((stream, sequence)),
            packet => Err(format!("expected Login Accepted, got {packet:?}")),
        }
    })
}

#[test]
fn waits_at_the_highest_sequence_number() {
    let venue = Venue::start();
    for content in [Content::Itch, Content::Native] {
        let (mut stream, sequence) =
            start_session(&venue, get_session(content).to_bytes(), u64::MAX);

        assert_eq!(sequence, u64::MAX);
        assert_ne!(read_packet(&mut stream), b"Z");
    }
}

/// Returns a venue whose nodes have removed the first six ITCH messages, which are all so far.
fn start_with_expired_messages() -> Venue {
    let venue = Venue::start_with(&[SYMBOL], |settings| {
        settings.set("discard_unarchived_days", "true").unwrap();
        settings.set("retained_days", "1").unwrap();
    });
    venue.run_command(&format!("order new buy AAPL 1 10 {RETRIES}"), 0);
    (0..3).for_each(|_| drop(venue.run_operator_command("admin cut-journal", 0)));
    let group = format!("group-{}", SYMBOL.get_partition(PARTITION_COUNT));
    let find_marker = |node: usize| {
        let directory = venue.directory.path().join(format!("node-{node}/data/{group}"));
        let names =
            directory.read_dir().into_iter().flatten().map(|entry| entry.unwrap().file_name());
        names.filter(|name| name.to_string_lossy().starts_with("start-")).max()
    };
    lotus_testing::wait_until(|| (0..3).all(|node| find_marker(node).is_some()));
    // A marker takes effect once it is synced, which the next one proves.
    let markers = [0, 1, 2].map(find_marker);
    venue.run_operator_command("admin cut-journal", 0);
    lotus_testing::wait_until(|| (0..3).all(|node| find_marker(node) > markers[node]));
    venue
}

#[test]
fn fails_the_feed_command_at_an_expired_position() {
    let venue = start_with_expired_messages();
    let command = format!("feed AAPL --itch --from 1 --seconds {}", TIMEOUT.as_secs() / 2);
    let output = venue.run_command(&command, 1);
    assert!(output.contains("no replica retains message 1 of"), "{output}");
}

#[test]
fn starts_after_the_most_recent_message_if_that_has_expired() {
    let venue = start_with_expired_messages();
    let (mut stream, sequence) = start_session(&venue, get_session(Content::Itch).to_bytes(), 0);
    submit_action(&mut venue.connect_client(0, 0), create_order(2, Side::Buy, 1, "10"));

    assert_eq!(sequence, 7);
    assert!(skip_heartbeats(&mut stream).starts_with(b"SA"));
}

#[test]
fn reports_a_broken_trade_in_the_native_session() {
    let venue = Venue::start_with(&[SYMBOL], |settings| {
        crate::itch::configure_lines(settings, 4);
    });
    submit_action(&mut venue.connect_client(0, 0), create_order(1, Side::Buy, 2, "100"));
    submit_action(&mut venue.connect_client(1, 0), create_order(1, Side::Sell, 2, "100"));
    venue.run_operator_command("admin break-trade AAPL 3", 0);

    let run_feed =
        |options: &str| venue.run_command(&format!("feed AAPL --from 4 --count 1{options}"), 0);
    assert!(run_feed("").contains("broken"), "{}", run_feed(""));
    assert_eq!(run_feed(" --transport soup"), run_feed(""));
    assert_eq!(run_feed(" --transport mold"), run_feed(""));
}
