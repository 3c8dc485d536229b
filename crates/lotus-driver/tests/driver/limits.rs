//! Limits on unauthenticated connections and on those of one account.

use std::io::Write;
use std::net::{SocketAddr, TcpStream};

use lotus_driver::DriverOptions;
use lotus_runtime::{Socket, Waker};
use rustix::net::{AddressFamily, SocketType};

use crate::fixture::*;

/// Connects from 127.0.0.2, whereas `connect_client` uses 127.0.0.1.
fn connect_other_host(fixture: &mut Fixture) -> (TcpStream, Socket) {
    let remote = rustix::net::socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
    rustix::net::bind(&remote, &SocketAddr::from(([127, 0, 0, 2], 0))).unwrap();
    rustix::net::connect(&remote, &fixture.port.address).unwrap();
    (remote.into(), fixture.accept_socket())
}

fn log_in(fixture: &mut Fixture, account: u32) -> (TcpStream, Socket) {
    let (remote, socket) = fixture.connect_client();
    socket.set_authenticated(account);
    write_bytes(&socket, b"A");
    assert_eq!(fixture.receive_bytes(&remote, 1), b"A");
    (remote, socket)
}

fn list_open_indexes(connections: &[(TcpStream, Socket)]) -> Vec<usize> {
    (0..connections.len()).filter(|&index| !connections[index].1.is_closed()).collect()
}

#[test]
fn full_node_evicts_unauthenticated_connections_of_the_host_with_the_most() {
    let options = DriverOptions { max_connections: Some(5), ..Default::default() };
    let mut fixture = Fixture::with_options(options);
    let member = fixture.connect_client();
    member.1.set_authenticated(1);
    let slow_member = connect_other_host(&mut fixture);

    let idle_connections: Vec<_> = (0..20).map(|_| fixture.connect_client()).collect();

    assert!(member.1.is_connected() && slow_member.1.is_connected());
    assert_eq!(list_open_indexes(&idle_connections), [17, 18, 19]);
}

#[test]
fn idle_connections_to_the_peer_listener_do_not_displace_another_host() {
    let peer_port = ReservedPort::new();
    let options = DriverOptions { peer_address: Some(peer_port.address), ..Default::default() };
    let mut fixture = Fixture::with_options(options);
    fixture.listener = fixture.system.get_network().listen(peer_port.address, Waker::noop());
    fixture.port = peer_port;
    fixture.run_briefly();
    let peer = connect_other_host(&mut fixture);

    let idle_connections: Vec<_> = (0..200).map(|_| fixture.connect_client()).collect();

    assert!(peer.1.is_connected());
    assert_eq!(list_open_indexes(&idle_connections), Vec::from_iter(9..200));
}

#[test]
fn account_above_its_limit_loses_only_its_own_oldest_connections() {
    let mut fixture = Fixture::new();

    let connections: Vec<_> =
        [1].into_iter().chain([2; 66]).map(|account| log_in(&mut fixture, account)).collect();

    assert_eq!(list_open_indexes(&connections), Vec::from_iter([0].into_iter().chain(3..67)));
}

#[test]
fn lingering_connections_displace_no_live_one() {
    for max_connections in [None, Some(2)] {
        let mut fixture =
            Fixture::with_options(DriverOptions { max_connections, ..Default::default() });
        let (live, mut remotes) = (log_in(&mut fixture, 1), Vec::new());

        for _ in 0..70 {
            let (remote, socket) = log_in(&mut fixture, 1);
            drop(socket);
            assert_eq!(fixture.receive_bytes(&remote, usize::MAX), b"");
            remotes.push(remote);
        }

        assert!(live.1.is_connected());
    }
}

#[test]
fn lingering_ends_when_the_client_floods_the_connection() {
    let mut fixture = Fixture::new();
    let (mut remote, socket) = fixture.connect_client();
    drop(socket);

    let sender = std::thread::spawn(move || remote.write_all(&vec![0; 128 << 20]));
    fixture.run_until(|| sender.is_finished());

    assert!(sender.join().unwrap().is_err());
}
