use std::io::Write;
use std::net::TcpStream;
use std::thread;
use std::time::Duration;

use lotus_driver::DriverOptions;
use lotus_runtime::Waker;

use crate::fixture::*;

const STALL: Duration = Duration::from_millis(20);

#[test]
fn output_larger_than_the_kernel_buffers_arrives_intact() {
    let mut fixture = Fixture::new();
    let (remote, socket) = fixture.connect_client();
    let expected = create_pattern(24 << 20);
    write_bytes(&socket, &expected);
    fixture.run_briefly();
    assert!(socket.get_output_length() > 0);

    assert!(fixture.receive_bytes(&remote, expected.len()) == expected);
}

#[test]
fn one_iteration_sends_only_part_of_a_large_client_output() {
    let mut fixture = Fixture::new();
    let (_remote, socket) = fixture.connect_client();
    write_bytes(&socket, &create_pattern(1 << 20));

    fixture.run_until(|| socket.get_output_length() < 1 << 20);

    assert!(socket.get_output_length() >= 768 << 10);
}

#[test]
fn full_input_stops_reading_and_loses_nothing_before_the_close() {
    let mut fixture = Fixture::new();
    let (mut remote, socket) = fixture.connect_client();
    socket.set_input_limit(1000);
    let expected = create_pattern(30_000);
    remote.write_all(&expected).unwrap();
    drop(remote);
    fixture.run_until(|| socket.get_input_length() == 1000);
    fixture.run_briefly();
    assert!(socket.get_input_length() == 1000 && !socket.is_closed());

    let mut actual = Vec::new();
    fixture.run_until(|| {
        actual.extend(read_all(&socket));
        socket.is_closed()
    });

    assert!(actual == expected);
}

#[test]
fn dropped_socket_sends_its_output_and_closes() {
    let mut fixture = Fixture::new();
    let (remote, socket) = fixture.connect_client();
    write_bytes(&socket, b"logout");

    drop(socket);

    assert_eq!(fixture.receive_bytes(&remote, usize::MAX), b"logout");
}

#[test]
fn dropped_socket_sends_all_its_output_to_a_late_reader_that_keeps_sending() {
    let mut fixture = Fixture::new();
    // The kernel takes all of the first output at once, and only a part of the second.
    for length in [300_000, 24 << 20] {
        let (mut remote, socket) = fixture.connect_client();
        let expected = create_pattern(length);
        write_bytes(&socket, &expected);

        drop(socket);
        fixture.run_briefly();
        remote.write_all(b"heartbeat").unwrap();
        fixture.run_briefly();

        assert!(fixture.receive_bytes(&remote, usize::MAX) == expected);
    }
}

#[test]
fn stopping_driver_waits_for_a_client_that_has_not_closed() {
    let mut fixture = Fixture::new();
    let (_remote, socket) = fixture.connect_client();
    drop(socket);
    let start_time = std::time::Instant::now();

    fixture.driver.shut_down();

    assert!((Duration::from_secs(1)..TIMEOUT / 3).contains(&start_time.elapsed()));
}

#[test]
fn input_beyond_the_read_budget_is_reported_as_undelivered() {
    let mut fixture = Fixture::new();
    let mut clients: Vec<_> = (0..300).map(|_| fixture.connect_client()).collect();
    clients.iter_mut().for_each(|(remote, _)| remote.write_all(b"h").unwrap());
    let time = fixture.system.get_time();
    let sockets = || clients.iter().map(|(_, socket)| socket);
    assert!(sockets().all(|socket| socket.may_have_undelivered_input(time)));

    fixture.driver.run_iteration().unwrap();

    assert!(sockets().any(|socket| socket.may_have_undelivered_input(time)));
    fixture.run_until(|| {
        sockets().all(|socket| {
            socket.get_input_length() == 1 && !socket.may_have_undelivered_input(time)
        })
    });
}

#[test]
fn outbound_connection_sends_what_was_written_while_connecting() {
    let mut fixture = Fixture::new();
    let socket = fixture.system.get_network().connect(fixture.port.address, Waker::noop());
    write_bytes(&socket, b"hello");

    let accepted = fixture.accept_socket();
    fixture.run_until(|| accepted.get_input_length() == 5);

    assert!(socket.is_connected());
}

#[test]
fn refused_connection_closes_the_socket() {
    let mut fixture = Fixture::new();
    let port = ReservedPort::new();
    let socket = fixture.system.get_network().connect(port.address, Waker::noop());

    fixture.run_until(|| socket.is_closed());
}

#[test]
fn port_in_use_stops_the_node_and_names_the_address() {
    let mut fixture = Fixture::new();
    let (_occupant, address) = create_listener();
    let _listener = fixture.system.get_network().listen(address, Waker::noop());

    fixture.driver.run_iteration().unwrap();

    let reason = fixture.driver.get_runtime().get_exit_reason().unwrap().to_string();
    assert!(reason.starts_with(&format!("cannot listen on {address}: ")), "{reason}");
}

#[test]
fn restarted_listener_gets_its_port_back() {
    let mut fixture = Fixture::new();
    let _established = fixture.connect_client();
    let network = fixture.system.get_network().clone();

    drop(fixture.listener);
    fixture.listener = network.listen(fixture.port.address, Waker::noop());
    fixture.driver.run_iteration().unwrap();

    assert!(fixture.connect_client().1.is_connected());
}

#[test]
fn connection_above_the_limit_is_closed_except_on_the_peer_listener() {
    let peer_port = ReservedPort::new();
    let (max_connections, peer_address) = (Some(1), Some(peer_port.address));
    let mut fixture = Fixture::with_options(DriverOptions {
        max_connections,
        peer_address,
        ..Default::default()
    });
    let peer_listener = fixture.system.get_network().listen(peer_port.address, Waker::noop());
    let first = fixture.connect_client();
    first.1.set_authenticated(1);

    let second = TcpStream::connect(fixture.port.address).unwrap();
    assert_eq!(fixture.receive_bytes(&second, usize::MAX), b"");
    let _peer = TcpStream::connect(peer_port.address).unwrap();
    fixture.run_until(|| peer_listener.accept().is_some());

    drop(first);
    fixture.run_briefly();
    assert!(fixture.connect_client().1.is_connected());
}

#[test]
fn backlog_of_a_stalled_node_is_old_to_its_last_byte_and_later_input_is_new() {
    let mut fixture = Fixture::new();
    let (mut remote, socket) = fixture.connect_client();
    fixture.run_briefly();
    let first_send_time = fixture.system.get_time();
    // Several reads are needed, so the last byte is read iterations after the stall.
    remote.write_all(&create_pattern(50_000)).unwrap();
    thread::sleep(STALL);

    fixture.run_until(|| socket.get_input_length() == 50_000);
    assert!(socket.get_arrival_time_at(49_999) <= first_send_time);

    read_all(&socket);
    let drained_time = fixture.system.get_time();
    fixture.driver.run_iteration().unwrap();
    let second_send_time = fixture.system.get_time();
    remote.write_all(b"x").unwrap();
    fixture.run_until(|| socket.get_input_length() == 1);
    assert!((drained_time..=second_send_time).contains(&socket.get_arrival_time()));
}

#[test]
fn input_of_a_connection_that_waited_in_the_accept_backlog_is_old() {
    let mut fixture = Fixture::new();
    let send_time = fixture.system.get_time();
    // More than one iteration accepts.
    let remotes = [(); 40].map(|()| TcpStream::connect(fixture.port.address).unwrap());
    remotes.iter().for_each(|mut remote| remote.write_all(b"x").unwrap());
    thread::sleep(STALL);

    for _ in &remotes {
        let socket = fixture.accept_socket();
        fixture.run_until(|| socket.get_input_length() == 1);
        assert!(socket.get_arrival_time() <= send_time);
    }
}

#[test]
fn one_iteration_serves_a_peer_but_only_part_of_a_client_flood() {
    let mut fixture = Fixture::new();
    let clients: Vec<_> = (0..200).map(|_| fixture.connect_client()).collect();
    let (mut remote_peer, peer) = fixture.connect_client();
    peer.set_peer_tag(1);
    fixture.run_briefly();
    for (remote, socket) in &clients {
        (&*remote).write_all(&[0; 4000]).unwrap();
        write_bytes(socket, b"report");
    }
    remote_peer.write_all(b"heartbeat").unwrap();
    write_bytes(&peer, b"heartbeat");
    let count_input = || clients.iter().map(|client| client.1.get_input_length()).sum::<usize>();
    let count_output = || clients.iter().map(|client| client.1.get_output_length()).sum::<usize>();

    fixture.driver.run_iteration().unwrap();

    assert_eq!((peer.get_input_length(), peer.get_output_length()), (9, 0));
    assert!(count_input() < 400_000 && count_output() > 600);
    fixture.run_until(|| (count_input(), count_output()) == (800_000, 0));
}

#[test]
fn reads_a_peer_at_once_and_keeps_input_old_when_one_poll_cannot_report_every_socket() {
    let mut fixture = Fixture::new();
    let clients: Vec<_> = (0..1100).map(|_| fixture.connect_client()).collect();
    let (mut remote_peer, peer) = fixture.connect_client();
    peer.set_peer_tag(1);
    remote_peer.write_all(b"x").unwrap();
    fixture.run_until(|| peer.get_input_length() == 1);
    fixture.run_briefly();
    let send_time = fixture.system.get_time();
    clients.iter().for_each(|(remote, _)| (&*remote).write_all(b"x").unwrap());
    remote_peer.write_all(b"x").unwrap();
    thread::sleep(STALL);

    fixture.driver.run_iteration().unwrap();

    assert_eq!(peer.get_input_length(), 2);
    fixture.run_until(|| clients.iter().all(|(_, socket)| socket.get_input_length() == 1));
    assert!(clients.iter().all(|(_, socket)| socket.get_arrival_time() <= send_time));
}

#[test]
fn reads_the_input_that_follows_an_urgent_byte() {
    let mut fixture = Fixture::new();
    let (mut remote, socket) = fixture.connect_client();
    for _ in 0..2 {
        remote.write_all(b"before ").unwrap();
        rustix::net::send(&remote, b"!", rustix::net::SendFlags::OOB).unwrap();
        remote.write_all(b"after").unwrap();

        fixture.run_until(|| socket.get_input_length() >= 12);

        assert_eq!(read_all(&socket), b"before after");
    }
}
