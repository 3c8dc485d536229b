//! TLS and datagrams below the socket port, between two drivers.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::time::{Duration, Instant};

use lotus_driver::{DriverOptions, NodeTls};
use lotus_runtime::{Socket, Waker};
use lotus_tls::{Authority, TlsClient, TlsOptions, TlsServer};

use crate::fixture::*;

/// Returns a certificate for `host` from a new authority, and a client that trusts only that.
fn create_tls(host: &str) -> NodeTls {
    let directory = tempfile::tempdir().unwrap();
    let write_file = |name: &str, text: &str| {
        std::fs::write(directory.path().join(name), text).unwrap();
        directory.path().join(name)
    };
    let root = Authority::generate("test").unwrap();
    let authority = Authority::load(&root.certificate, &root.key).unwrap().unwrap();
    let node = authority.issue_certificate("node", &[host.to_owned()]).unwrap();
    let options = TlsOptions::with_ca_file(write_file("ca.pem", &root.certificate));
    let certificate_file = write_file("node.pem", &node.certificate);
    let server = TlsServer::load(&certificate_file, &write_file("node.key", &node.key)).unwrap();
    NodeTls { client: TlsClient::load(&options).unwrap(), server }
}

fn create_fixture(tls: &NodeTls) -> Fixture {
    Fixture::with_options(DriverOptions { tls: Some(tls.clone()), ..Default::default() })
}

fn count_datagrams(system: &lotus_runtime::System) -> u64 {
    let counters = system.get_metrics().take_snapshot().counters;
    counters.iter().find(|(_, label, _)| *label == "udp").unwrap().2
}

struct Pair {
    dialer: Fixture,
    acceptor: Fixture,
}

impl Pair {
    fn new() -> Pair {
        let tls = create_tls("127.0.0.1");
        Pair { dialer: create_fixture(&tls), acceptor: create_fixture(&tls) }
    }

    fn with_datagrams(tls: Option<NodeTls>) -> Pair {
        let [dialer, acceptor] = [(); 2].map(|()| {
            let port = ReservedPort::new();
            let (peer_address, tls) = (Some(port.address), tls.clone());
            Fixture::with_port(DriverOptions { peer_address, tls, ..Default::default() }, port)
        });
        Pair { dialer, acceptor }
    }

    /// Returns the dialer's and the acceptor's socket. The handshake may be unfinished.
    fn connect_sockets(&mut self) -> (Socket, Socket) {
        let network = self.dialer.system.get_network();
        let dialed = network.connect(self.acceptor.port.address, Waker::noop());
        self.dialer.driver.run_iteration().unwrap();
        (dialed, self.acceptor.accept_socket())
    }

    #[track_caller]
    fn run_until(&mut self, mut condition: impl FnMut() -> bool) {
        self.dialer.run_until(|| {
            self.acceptor.driver.run_iteration().unwrap();
            condition()
        });
    }
}

#[test]
fn transfers_more_than_all_buffers_hold_to_a_slow_reader_with_and_without_delay() {
    for delay in [Duration::ZERO, Duration::from_millis(1)] {
        let mut pair = Pair::new();
        pair.dialer.driver.update_peer_faults(|faults| _ = faults.outbound_delays.insert(1, delay));
        let (sender, receiver) = pair.connect_sockets();
        sender.set_peer_tag(1);
        receiver.set_peer_tag(0);
        let (expected, mut actual) = (create_pattern(12 << 20), Vec::new());
        write_bytes(&sender, &expected);
        pair.run_until(|| receiver.get_input_length() >= 64 << 10);
        pair.acceptor.run_briefly();
        assert!(receiver.get_input_length() <= 96 << 10);

        pair.run_until(|| {
            actual.extend(read_all(&receiver));
            actual.len() == expected.len()
        });

        assert!(actual == expected);
        write_bytes(&receiver, b"logout");
        drop(receiver);
        pair.run_until(|| sender.is_closed());
        assert_eq!(read_all(&sender), b"logout");
    }
}

#[test]
fn carries_a_busy_peer_stream_in_datagrams_and_repeats_the_lost_ones() {
    for tls in [None, Some(create_tls("127.0.0.1"))] {
        let mut pair = Pair::with_datagrams(tls);
        let system = pair.acceptor.system.clone();
        let (sender, receiver) = pair.connect_sockets();
        sender.set_peer_tag(1);
        receiver.set_peer_tag(0);
        let lose_datagram = |pair: &mut Pair| {
            let (expected_count, mut unread_length) = (count_datagrams(&system) + 100, 0);
            pair.run_until(|| {
                write_bytes(&sender, b"x");
                write_bytes(&receiver, b"y");
                read_all(&sender);
                unread_length = unread_length + 1 - read_all(&receiver).len();
                count_datagrams(&system) >= expected_count
            });
            pair.run_until(|| receiver.get_input_length() == unread_length);
            read_all(&receiver);
            pair.acceptor.driver.update_peer_faults(|faults| _ = faults.blocked_inbound.insert(0));
            write_bytes(&sender, b"lost");
            pair.run_until(|| sender.get_output_length() == 0);
            pair.acceptor.run_briefly();
            assert_eq!(receiver.get_input_length(), 0);
            pair.acceptor.driver.update_peer_faults(|faults| faults.blocked_inbound.clear());
        };

        lose_datagram(&mut pair);
        pair.run_until(|| receiver.get_input_length() >= 4);
        assert_eq!(read_all(&receiver), b"lost");

        lose_datagram(&mut pair);
        drop(sender);
        pair.run_until(|| receiver.is_closed());
        assert_eq!(read_all(&receiver), b"lost");
    }
}

#[test]
fn dates_input_before_a_stall_during_and_after_the_handshake() {
    let mut pair = Pair::new();
    let (sender, receiver) = pair.connect_sockets();
    // The acceptor must not run once the dialer has finished, so it reads the first order in the
    // last step of its handshake.
    let start = Instant::now();
    while !sender.is_connected() {
        assert!(start.elapsed() < TIMEOUT);
        pair.acceptor.driver.run_iteration().unwrap();
        pair.dialer.driver.run_iteration().unwrap();
    }
    let mut earliest_time = lotus_runtime::Time::ZERO;
    for _ in 0..2 {
        write_bytes(&sender, b"order");
        pair.dialer.run_until(|| sender.get_output_length() == 0);
        let stall_start = pair.acceptor.system.refresh_time();
        std::thread::sleep(Duration::from_millis(50));

        pair.acceptor.run_until(|| receiver.get_input_length() > 0);

        assert!((earliest_time..=stall_start).contains(&receiver.get_arrival_time()));
        assert_eq!(read_all(&receiver), b"order");
        earliest_time = pair.acceptor.system.refresh_time();
        pair.acceptor.run_briefly();
    }
}

#[test]
fn completes_more_concurrent_handshakes_than_the_queues_hold() {
    let mut pair = Pair::new();
    let network = pair.dialer.system.get_network().clone();
    let senders = [(); 800].map(|()| network.connect(pair.acceptor.port.address, Waker::noop()));
    senders.iter().for_each(|sender| write_bytes(sender, b"login"));
    pair.dialer.run_briefly();

    let (Pair { dialer, acceptor }, mut receivers) = (&mut pair, Vec::new());
    dialer.run_until(|| {
        acceptor.driver.run_iteration().unwrap();
        receivers.extend(std::iter::from_fn(|| acceptor.listener.accept()));
        receivers.iter().filter(|socket| socket.get_input_length() == 5).count() == senders.len()
    });
}

#[test]
fn sends_nothing_to_a_certificate_of_another_authority_or_address() {
    let other_address = create_tls("127.0.0.2");
    let other_authority = (create_tls("127.0.0.1"), create_tls("127.0.0.1"));
    for (dialer, acceptor) in [(other_address.clone(), other_address), other_authority] {
        let mut pair =
            Pair { dialer: create_fixture(&dialer), acceptor: create_fixture(&acceptor) };
        let (sender, receiver) = pair.connect_sockets();
        write_bytes(&sender, b"secret");

        pair.run_until(|| sender.is_closed() && receiver.is_closed());

        assert_eq!(read_all(&receiver), b"");
    }
}

#[test]
fn closes_an_unencrypted_client_without_delivering_its_input() {
    let mut fixture = create_fixture(&create_tls("127.0.0.1"));
    let (mut remote, socket) = fixture.connect_client();
    remote.write_all(b"an unencrypted login").unwrap();

    fixture.run_until(|| socket.is_closed());

    assert_eq!(read_all(&socket), b"");
}

#[test]
fn ignores_a_datagram_that_an_observer_of_the_connection_has_forged() {
    let mut pair = Pair::with_datagrams(Some(create_tls("127.0.0.1")));
    let (relay, address) = (TcpListener::bind("127.0.0.1:0").unwrap(), pair.acceptor.port.address);
    let sender =
        pair.dialer.system.get_network().connect(relay.local_addr().unwrap(), Waker::noop());
    let observer = std::thread::spawn(move || {
        let streams = [relay.accept().unwrap().0, TcpStream::connect(address).unwrap()];
        let forward = |source: usize| {
            let [mut input, mut output] =
                [source, 1 - source].map(|index| streams[index].try_clone().unwrap());
            std::thread::spawn(move || std::io::copy(&mut input, &mut output));
        };
        forward(0);
        let mut preamble = [0; 22];
        (&streams[1]).read_exact(&mut preamble).unwrap();
        (&streams[0]).write_all(&preamble).unwrap();
        forward(1);
        preamble
    });
    pair.dialer.driver.run_iteration().unwrap();
    let receiver = pair.acceptor.accept_socket();
    let transfer_byte = |pair: &mut Pair| {
        write_bytes(&sender, b"x");
        pair.run_until(|| receiver.is_closed() || receiver.get_input_length() > 0);
        assert_eq!((read_all(&receiver), receiver.is_closed()), (b"x".to_vec(), false));
    };
    transfer_byte(&mut pair);
    let (preamble, system) = (observer.join().unwrap(), pair.acceptor.system.clone());

    // The payload continues the stream, with and without room for an authentication tag.
    for length in [8000_u32, 7984] {
        let parts = [&preamble[8..20], &[0; 8], &length.to_le_bytes(), &[0; 9], &[0xff; 8000]];
        UdpSocket::bind("127.0.0.1:0").unwrap().send_to(&parts.concat(), address).unwrap();
    }
    pair.run_until(|| count_datagrams(&system) == 2);

    transfer_byte(&mut pair);
}

#[test]
fn dropped_socket_encrypts_and_sends_all_its_output() {
    let mut pair = Pair::new();
    let (client, accepted) = pair.connect_sockets();
    write_bytes(&client, b"login");
    pair.run_until(|| accepted.get_input_length() > 0);
    let (expected, mut actual) = (create_pattern(12 << 20), Vec::new());
    write_bytes(&accepted, &expected);

    drop(accepted);

    pair.run_until(|| {
        actual.extend(read_all(&client));
        client.is_closed()
    });
    assert!(actual == expected);
}
