use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use lotus_runtime::testing::{Harness, WakeCounter};
use lotus_runtime::{Listener, NetworkCommand, Socket, SocketPort, Time, Waker, WriteError};

use crate::fixture::{Fixture, MILLISECOND};

/// An address of the in-memory network; no test here opens a real socket.
const ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 1000);

fn write_bytes(socket: &Socket, bytes: &[u8]) -> Result<(), WriteError> {
    socket.write_with(|output| output.extend_from_slice(bytes))
}

fn read_all(socket: &Socket) -> Vec<u8> {
    let mut input = Vec::new();
    socket.read_with(|bytes| {
        input.extend_from_slice(bytes);
        bytes.len()
    });
    input
}

/// Returns a socket together with the driver's side of it.
fn create_port(fixture: &Fixture) -> (Socket, SocketPort) {
    let network = fixture.system.get_network();
    let socket = network.connect(ADDRESS, Waker::noop());
    let Some(NetworkCommand::Connect(port)) = network.pop_command() else {
        panic!("expected a connect command");
    };
    (socket, port)
}

/// Returns a harness, a listener on node 1, and the ends on nodes 0 and 1 of a connection.
fn connect_nodes() -> (Harness, Listener, Socket, Socket) {
    let mut harness = Harness::new(1);
    harness.add_node();
    harness.add_node_with_clock_offset(Duration::from_secs(100));
    let listener = harness.get_system(1).get_network().listen(ADDRESS, Waker::noop());
    harness.run_until_idle();
    let client = harness.get_system(0).get_network().connect(ADDRESS, Waker::noop());
    harness.run_until_idle();
    let server = listener.accept().unwrap();
    assert!(client.is_connected() && server.is_connected());
    (harness, listener, client, server)
}

#[test]
fn arrival_time_follows_the_unread_bytes() {
    let fixture = Fixture::new();
    let (socket, port) = create_port(&fixture);
    port.deliver_input(b"abc", Time(10));
    port.deliver_input(b"def", Time(20));

    socket.read_with(|_| 2);
    assert_eq!((socket.get_arrival_time(), socket.get_arrival_time_at(1)), (Time(10), Time(20)));
    socket.read_with(|_| 3);
    port.deliver_input(b"g", Time(30));
    assert_eq!((socket.get_arrival_time(), socket.get_arrival_time_at(1)), (Time(20), Time(30)));
    assert_eq!(read_all(&socket), b"fg");
}

#[test]
fn arrival_time_stays_a_lower_bound_after_many_small_deliveries() {
    let fixture = Fixture::new();
    let (socket, port) = create_port(&fixture);
    (0..200).for_each(|byte| port.deliver_input(&[byte], Time(byte.into())));

    for expected in 0..200 {
        socket.read_with(|bytes| {
            assert_eq!(bytes[0], expected);
            assert!(socket.get_arrival_time() <= Time(expected.into()));
            1
        });
    }
}

#[test]
fn reading_from_full_input_resumes_the_driver() {
    let fixture = Fixture::new();
    let network = fixture.system.get_network();
    let (socket, port) = create_port(&fixture);
    socket.set_input_limit(4);
    port.deliver_input(b"abcd", Time::ZERO);
    assert_eq!(port.get_input_capacity(), 0);

    socket.read_with(|_| 0);
    assert!(network.pop_command().is_none());
    socket.read_with(|_| 1);
    assert!(matches!(network.pop_command(), Some(NetworkCommand::ResumeInput(_))));
}

#[test]
fn dirty_sockets_are_listed_once_with_peers_first() {
    let fixture = Fixture::new();
    let ((client, client_port), (peer, peer_port)) = (create_port(&fixture), create_port(&fixture));
    peer.set_peer_tag(3);

    for socket in [&client, &peer, &client] {
        write_bytes(socket, b"x").unwrap();
    }

    let dirty = std::iter::from_fn(|| fixture.system.get_network().pop_dirty_socket());
    let ids: Vec<_> = dirty.map(|port| port.get_id()).collect();
    assert_eq!(ids, [peer_port.get_id(), client_port.get_id()]);
}

#[test]
fn writes_fail_above_the_output_limit_until_the_output_drains() {
    let fixture = Fixture::new();
    let (socket, port) = create_port(&fixture);
    let counter = WakeCounter::default();
    socket.set_waker(counter.get_waker());
    socket.set_output_limit(3);
    write_bytes(&socket, b"abcd").unwrap();
    assert_eq!(write_bytes(&socket, b"e"), Err(WriteError::Full));
    socket.wake_when_drained();

    port.drain_output(|_| 3);
    assert_eq!(counter.take_count(), 0);
    port.drain_output(|_| 1);
    assert_eq!(counter.take_count(), 1);
    assert_eq!(write_bytes(&socket, b"e"), Ok(()));
}

#[test]
fn one_drain_sends_every_segment_of_a_long_output() {
    let fixture = Fixture::new();
    let (socket, port) = create_port(&fixture);
    let (expected, mut actual) = (b"abcdefg".repeat(140_000), Vec::new());
    expected.chunks(1000).for_each(|bytes| write_bytes(&socket, bytes).unwrap());

    let sent_count = port.drain_output(|bytes| {
        assert!(bytes.len() <= 256 << 10, "a segment has {} bytes", bytes.len());
        actual.extend_from_slice(bytes);
        bytes.len()
    });

    assert_eq!((sent_count, port.get_output_length()), (expected.len(), 0));
    assert!(actual == expected, "the sent bytes differ from the written bytes");
}

#[test]
fn panicking_writer_leaves_no_partial_frame() {
    let (mut harness, _listener, client, server) = connect_nodes();
    write_bytes(&client, b"first").unwrap();

    let result = catch_unwind(AssertUnwindSafe(|| {
        client.write_with(|output| {
            output.push(b'!');
            panic!("planted panic");
        })
    }));
    harness.run_until_idle();

    assert!(result.is_err());
    assert_eq!(read_all(&server), b"first");
}

#[test]
fn dropped_socket_flushes_and_then_closes() {
    let (mut harness, _listener, client, server) = connect_nodes();
    write_bytes(&client, b"last").unwrap();

    drop(client);
    harness.run_until_idle();

    assert!(server.is_closed());
    assert_eq!(read_all(&server), b"last");
    assert_eq!(write_bytes(&server, b"x"), Err(WriteError::Closed));
}

#[test]
fn slow_reader_applies_back_pressure_without_loss() {
    let (mut harness, _listener, client, server) = connect_nodes();
    let expected: Vec<u8> = (0..1_000_000).map(|index| (index % 251) as u8).collect();
    write_bytes(&client, &expected).unwrap();
    harness.run_until_idle();
    assert!(client.get_output_length() > 0);

    let mut actual = Vec::new();
    while server.get_input_length() > 0 {
        actual.extend(read_all(&server));
        harness.run_until_idle();
    }

    assert!(actual == expected, "received {} bytes", actual.len());
}

#[test]
fn bytes_that_reach_a_paused_node_keep_their_arrival_time() {
    let (mut harness, _listener, client, server) = connect_nodes();
    harness.set_latency(MILLISECOND);
    harness.set_paused(1, true);
    let expected = harness.get_system(1).get_time() + MILLISECOND;
    write_bytes(&client, b"x").unwrap();
    harness.advance(Duration::from_secs(3));
    assert_eq!(server.get_input_length(), 0);

    harness.set_paused(1, false);
    harness.run_until_idle();

    assert_eq!(server.get_arrival_time(), expected);
}

#[test]
fn blocked_direction_holds_bytes_and_the_close_of_a_crashed_node() {
    let (mut harness, _listener, client, server) = connect_nodes();
    harness.set_blocked(0, 1, true);
    write_bytes(&client, b"held").unwrap();
    write_bytes(&server, b"passes").unwrap();
    harness.run_until_idle();
    assert_eq!(read_all(&client), b"passes");
    harness.crash_node(0);
    harness.advance(Duration::from_secs(1));
    assert!(server.is_connected() && server.get_input_length() == 0);

    harness.set_blocked(0, 1, false);

    assert!(harness.run_until(MILLISECOND, || server.is_closed()));
    assert_eq!(read_all(&server), b"held");
}

#[test]
fn connect_fails_after_the_listener_is_dropped() {
    let (mut harness, listener, client, _server) = connect_nodes();
    drop(listener);
    harness.run_until_idle();

    let refused = harness.get_system(0).get_network().connect(ADDRESS, Waker::noop());
    harness.run_until_idle();

    assert!(refused.is_closed() && client.is_connected());
}
