//! Handshake failures and unauthenticated connections.

use crate::fixture::{Fixture, create_placement, get_address, milliseconds};
use lotus_runtime::{ExitReason, Socket, Waker};
use lotus_transport::handshake::{
    Authenticator, DialRequest, Handshake, HandshakeError, Hello, MAX_HANDSHAKE_FRAME_LENGTH,
    Purpose, VersionRange,
};
use lotus_transport::wire::{self, Heartbeat};
use lotus_transport::{ClusterId, ClusterOptions};
use lotus_types::NodeId;
use proptest::prelude::*;
use std::time::Duration;

const REQUEST: DialRequest =
    DialRequest { acceptor: NodeId(1), relay: None, purpose: Purpose::Link(7) };

fn create_authenticator(node: u8) -> Authenticator {
    Authenticator::new(ClusterId([1; 16]), [0; 32], NodeId(node.into()), &[2; 32], &[node; 32])
}

/// Passes the frames in `input` to `handshake`. Returns its reply and whether it authenticated them.
fn feed_frames(
    handshake: &mut Handshake,
    mut input: &[u8],
) -> Result<(Vec<u8>, bool), HandshakeError> {
    let mut reply = Vec::new();
    while let Some(frame) = wire::decode_frame(input, MAX_HANDSHAKE_FRAME_LENGTH)? {
        input = &input[frame.get_encoded_length()..];
        if handshake.handle_frame(frame, &mut reply)?.is_some() {
            return Ok((reply, true));
        }
    }
    Ok((reply, false))
}

/// Runs a successful handshake, and returns all that the dialer and the acceptor sent.
fn record_handshake(dialer: &mut Authenticator, acceptor: &mut Authenticator) -> [Vec<u8>; 2] {
    let mut hello = Vec::new();
    let mut dialing = dialer.start_dialing(REQUEST, &mut hello);
    let mut accepting = acceptor.start_accepting();
    let (acceptor_bytes, _) = feed_frames(&mut accepting, &hello).unwrap();
    let (proof, is_acceptor_authenticated) = feed_frames(&mut dialing, &acceptor_bytes).unwrap();
    let (_, is_dialer_authenticated) = feed_frames(&mut accepting, &proof).unwrap();
    assert!(is_acceptor_authenticated && is_dialer_authenticated);
    [[hello, proof].concat(), acceptor_bytes]
}

/// Asserts that nodes 0 and 1 never link if `misconfigure` changes node 1, and that both say why.
#[track_caller]
fn assert_refusal(misconfigure: fn(&mut ClusterOptions), expected: &str) {
    let mut fixture = Fixture::start(2, |options| {
        if options.node == NodeId(1) {
            misconfigure(options);
        }
    });
    fixture.advance(Duration::from_secs(1));

    let dialer_cause = fixture.get_link_status(0, 1).last_error.unwrap();
    let acceptor_cause = fixture.get_peers(1).get_status().last_refusal.unwrap();
    assert!(dialer_cause.contains(expected), "{dialer_cause}");
    assert!(acceptor_cause.contains(expected), "{acceptor_cause}");
    assert_eq!(
        fixture.get_link_status(0, 1).link_count + fixture.get_link_status(1, 0).link_count,
        0
    );
}

fn connect_client(fixture: &Fixture, bytes: &[u8]) -> Socket {
    let socket = fixture.harness.get_system(0).get_network().connect(get_address(1), Waker::noop());
    socket.write_with(|output| output.extend_from_slice(bytes)).unwrap();
    socket
}

#[test]
fn refuses_a_node_with_another_secret() {
    assert_refusal(|options| options.secret[31] ^= 1, "cluster secret differs");
}

#[test]
fn refuses_a_node_of_another_cluster() {
    assert_refusal(|options| options.cluster_id = ClusterId([9; 16]), "another cluster");
}

#[test]
fn refuses_a_node_with_another_partition_count() {
    assert_refusal(|options| options.placement = create_placement(2, 9), "different configuration");
}

#[test]
fn refuses_a_node_that_listens_on_the_address_of_another() {
    let mut hello = Vec::new();
    create_authenticator(0).start_dialing(REQUEST, &mut hello);

    let actual = feed_frames(&mut create_authenticator(2).start_accepting(), &hello);

    assert_eq!(actual, Err(HandshakeError::WrongNode { expected: NodeId(1), actual: NodeId(2) }));
}

#[test]
fn refuses_another_format_version() {
    let mut hello = Vec::new();
    create_authenticator(0).start_dialing(REQUEST, &mut hello);
    hello[wire::HEADER_LENGTH + 4] = 200;

    let actual = feed_frames(&mut create_authenticator(1).start_accepting(), &hello);

    assert_eq!(actual, Err(HandshakeError::WrongVersion(200)));
}

#[test]
fn authenticates_only_a_removal_query_without_a_common_version() {
    for (purpose, expected) in [(Purpose::RemovalQuery, true), (Purpose::Link(1), false)] {
        let (mut dialer, mut acceptor) = (create_authenticator(0), create_authenticator(1));
        dialer.set_versions(VersionRange { min: 4, max: 4 });
        acceptor.set_versions(VersionRange { min: 5, max: 5 });
        let (mut hello, mut accepting) = (Vec::new(), acceptor.start_accepting());
        let mut dialing = dialer.start_dialing(DialRequest { purpose, ..REQUEST }, &mut hello);

        let actual = feed_frames(&mut accepting, &hello)
            .and_then(|(reply, _)| feed_frames(&mut dialing, &reply))
            .and_then(|(proof, _)| feed_frames(&mut accepting, &proof));

        assert_eq!(actual.is_ok(), expected, "{purpose:?}");
    }
}

#[test]
fn refuses_a_replayed_handshake_in_either_direction() {
    let (mut dialer, mut acceptor) = (create_authenticator(0), create_authenticator(1));
    let [dialer_bytes, acceptor_bytes] = record_handshake(&mut dialer, &mut acceptor);

    let at_acceptor = feed_frames(&mut acceptor.start_accepting(), &dialer_bytes);
    let at_dialer = feed_frames(&mut dialer.start_dialing(REQUEST, &mut vec![]), &acceptor_bytes);

    assert_eq!(at_acceptor, Err(HandshakeError::WrongProof(NodeId(0))));
    assert_eq!(at_dialer, Err(HandshakeError::WrongProof(NodeId(1))));
}

#[test]
fn refuses_its_own_proof() {
    let mut hello = Vec::new();
    create_authenticator(0).start_dialing(REQUEST, &mut hello);
    let mut accepting = create_authenticator(1).start_accepting();
    let (reply, _) = feed_frames(&mut accepting, &hello).unwrap();
    let own_hello = wire::decode_frame(&reply, MAX_HANDSHAKE_FRAME_LENGTH).unwrap().unwrap();

    let actual = feed_frames(&mut accepting, &reply[own_hello.get_encoded_length()..]);

    assert_eq!(actual, Err(HandshakeError::WrongProof(NodeId(0))));
}

#[test]
fn refuses_a_handshake_with_any_bit_changed() {
    let [bytes, _] = record_handshake(&mut create_authenticator(0), &mut create_authenticator(1));
    // The same seed gives the acceptor the same nonce, so only the changed bit can fail.
    let is_accepted = |bytes: &[u8]| {
        matches!(feed_frames(&mut create_authenticator(1).start_accepting(), bytes), Ok((_, true)))
    };
    assert!(is_accepted(&bytes));

    for bit in 0..bytes.len() * 8 {
        let mut changed = bytes.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        assert!(!is_accepted(&changed), "bit {bit}");
    }
}

#[test]
fn closes_a_connection_that_sends_garbage_and_keeps_the_link() {
    let mut fixture = Fixture::start_connected(2);
    let inputs: [&[u8]; 5] = [
        b"GET / HTTP/1.1\r\n\r\n",
        &[0; 999],
        &[1, 1, 0, 0, 0],
        &[0, 0, 0, 0, 6],
        &[0, 0, 0, 0, 99],
    ];

    let sockets = inputs.map(|bytes| connect_client(&fixture, bytes));
    fixture.advance(milliseconds(1));

    assert!(sockets.iter().all(Socket::is_closed));
    assert_eq!(fixture.get_link_status(1, 0).link_count, 1);
    fixture.assert_delivery(0, 1);
}

#[test]
fn bounds_and_times_out_idle_connections_without_locking_out_a_peer() {
    let mut fixture = Fixture::start_connected(2);
    let sockets: Vec<_> = (0..400).map(|_| connect_client(&fixture, &[])).collect();
    let count_open = || sockets.iter().filter(|socket| !socket.is_closed()).count();
    fixture.advance(milliseconds(1));
    assert_eq!(count_open(), 256);

    fixture.harness.get_system(0).find_process("peer-link-1").unwrap().exit(ExitReason::Shutdown);
    fixture.advance(milliseconds(1));
    assert_eq!(fixture.get_link_status(1, 0).link_count, 2);

    fixture.advance(Duration::from_secs(2));
    assert_eq!(count_open(), 0);
}

proptest! {
    #[test]
    fn parses_arbitrary_bytes_without_authenticating_them(bytes: Vec<u8>, kind in 0..2u8) {
        let frame = [&(bytes.len() as u32 + 6).to_le_bytes()[..], &[kind], b"LOTP\x01\0", &bytes];

        let result = feed_frames(&mut create_authenticator(1).start_accepting(), &frame.concat());

        prop_assert!(!matches!(result, Ok((_, true))));
        prop_assert!(Hello::decode(&bytes).is_err());
        if let Ok(heartbeat) = Heartbeat::decode(&bytes) {
            prop_assert!(heartbeat.claims.len() < bytes.len());
        }
    }
}
