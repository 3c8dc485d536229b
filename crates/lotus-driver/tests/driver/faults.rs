use std::io::Write;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use lotus_driver::PeerFaults;
use lotus_runtime::{Socket, Waker};

use crate::fixture::*;

const PEER: u16 = 1;

fn connect_peer(fixture: &mut Fixture, peer_tag: u16) -> (TcpStream, Socket) {
    let (remote, socket) = fixture.connect_client();
    socket.set_peer_tag(peer_tag);
    (remote, socket)
}

fn block_inbound(faults: &mut PeerFaults) {
    faults.blocked_inbound.insert(PEER);
}

fn block_outbound(faults: &mut PeerFaults) {
    faults.blocked_outbound.insert(PEER);
}

fn clear_faults(faults: &mut PeerFaults) {
    *faults = PeerFaults::default();
}

#[test]
fn inbound_cut_holds_bytes_and_close_of_that_peer_alone() {
    let mut fixture = Fixture::new();
    let (mut remote, socket) = connect_peer(&mut fixture, PEER);
    let (mut other_remote, other_socket) = connect_peer(&mut fixture, PEER + 1);
    fixture.driver.update_peer_faults(block_inbound);

    write_bytes(&socket, b"out");
    assert_eq!(fixture.receive_bytes(&remote, 3), b"out");
    remote.write_all(b"held").unwrap();
    drop(remote);
    other_remote.write_all(b"x").unwrap();
    fixture.run_until(|| other_socket.get_input_length() == 1);
    // The second write fails in the kernel, which must not reveal the close either.
    for _ in 0..2 {
        write_bytes(&socket, b"lost");
        fixture.run_briefly();
    }
    assert!(socket.is_connected() && socket.get_input_length() == 0);

    fixture.driver.update_peer_faults(clear_faults);
    fixture.run_until(|| socket.is_closed());
    assert_eq!(read_all(&socket), b"held");
}

#[test]
fn outbound_cut_holds_bytes_and_close_in_order() {
    let mut fixture = Fixture::new();
    let (mut remote, socket) = connect_peer(&mut fixture, PEER);
    fixture.driver.update_peer_faults(block_outbound);

    write_bytes(&socket, b"first ");
    remote.write_all(b"in").unwrap();
    fixture.run_until(|| socket.get_input_length() == 2);
    write_bytes(&socket, b"second");
    drop(socket);
    fixture.run_briefly();
    assert!(is_silent(&remote));

    fixture.driver.update_peer_faults(clear_faults);
    assert_eq!(fixture.receive_bytes(&remote, usize::MAX), b"first second");
}

#[test]
fn cut_in_either_direction_holds_new_connections() {
    for block in [block_inbound, block_outbound] {
        let mut fixture = Fixture::new();
        fixture.driver.update_peer_faults(block);
        let (remote_listener, address) = create_listener();
        remote_listener.set_nonblocking(true).unwrap();
        let dialed = fixture.system.get_network().connect(address, Waker::noop());
        dialed.set_peer_tag(PEER);
        let (mut remote, accepted) = connect_peer(&mut fixture, PEER);
        write_bytes(&accepted, b"out");
        remote.write_all(b"in").unwrap();

        fixture.run_briefly();
        assert!(remote_listener.accept().is_err() && !dialed.is_connected() && !dialed.is_closed());
        assert!(is_silent(&remote) && accepted.get_input_length() == 0);

        fixture.driver.update_peer_faults(clear_faults);
        fixture.run_until(|| dialed.is_connected() && accepted.get_input_length() == 2);
        assert_eq!(fixture.receive_bytes(&remote, 3), b"out");
    }
}

#[test]
fn delay_applies_to_bytes_and_close() {
    const DELAY: Duration = Duration::from_millis(30);
    let mut fixture = Fixture::new();
    let (remote, socket) = connect_peer(&mut fixture, PEER);
    fixture.driver.update_peer_faults(|faults| _ = faults.outbound_delays.insert(PEER, DELAY));
    let start = Instant::now();

    write_bytes(&socket, b"late");
    drop(socket);

    assert_eq!(fixture.receive_bytes(&remote, 1), b"late");
    assert!(start.elapsed() >= DELAY);
    assert_eq!(fixture.receive_bytes(&remote, usize::MAX), b"");
}

#[test]
fn removing_a_delay_keeps_the_order_of_more_than_a_window_of_bytes() {
    let mut fixture = Fixture::new();
    let (remote, socket) = connect_peer(&mut fixture, PEER);
    socket.set_output_limit(usize::MAX);
    fixture.driver.update_peer_faults(|faults| _ = faults.outbound_delays.insert(PEER, TIMEOUT));
    let expected = create_pattern(20 << 20);
    let (first_part, second_part) = expected.split_at(10 << 20);
    write_bytes(&socket, first_part);
    fixture.run_briefly();
    assert!(is_silent(&remote));

    fixture.driver.update_peer_faults(clear_faults);
    write_bytes(&socket, second_part);

    assert!(fixture.receive_bytes(&remote, expected.len()) == expected);
}

#[cfg(target_os = "linux")]
#[test]
fn injected_loss_is_measured_by_the_sender_and_loses_no_byte() {
    let (mut sender, mut receiver) = (Fixture::new(), Fixture::new());
    let output = sender.system.get_network().connect(receiver.port.address, Waker::noop());
    output.set_peer_tag(PEER);
    sender.run_until(|| output.is_connected());
    let input = receiver.accept_socket();
    input.set_peer_tag(PEER);
    receiver
        .driver
        .update_peer_faults(|faults| _ = faults.inbound_losses_ppm.insert(PEER, 200_000));
    let (mut expected, mut actual, mut lost_count) = (Vec::new(), Vec::new(), 0);

    sender.run_until(|| {
        let bytes = expected.len().to_le_bytes();
        write_bytes(&output, &bytes);
        expected.extend(bytes);
        receiver.driver.run_iteration().unwrap();
        actual.extend(read_all(&input));
        lost_count += output.take_packet_counts().lost_count;
        lost_count >= 3
    });

    receiver.driver.update_peer_faults(clear_faults);
    receiver.run_until(|| {
        sender.driver.run_iteration().unwrap();
        actual.extend(read_all(&input));
        actual.len() >= expected.len()
    });
    assert!(actual == expected);
}
