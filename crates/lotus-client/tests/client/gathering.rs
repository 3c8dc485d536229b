//! The poller sends the output that it gathers.

use lotus_client::{Command, ConnectionId, Poller, StateMachine};
use std::io::Read;
use std::net::{SocketAddr, TcpListener};
use std::time::Duration;

/// Connects once, and then sends whatever is appended to `output`.
struct Sender {
    address: Option<SocketAddr>,
    output: Vec<u8>,
}

impl StateMachine for Sender {
    type Event = ();

    fn handle_input(&mut self, _: u64, _: ConnectionId, bytes: &[u8], _: &mut Vec<()>) -> usize {
        bytes.len()
    }

    fn handle_close(&mut self, _: u64, connection: ConnectionId, _: &mut Vec<()>) {
        panic!("{connection:?} was closed");
    }

    fn handle_timer(&mut self, _: u64, _: &mut Vec<()>) {}

    fn get_next_deadline(&self) -> Option<u64> {
        None
    }

    fn drain_commands(&mut self, mut execute: impl FnMut(Command<'_>)) {
        if let Some(address) = self.address.take() {
            execute(Command::Connect(ConnectionId(1), address));
        }
        if !self.output.is_empty() {
            execute(Command::Send(ConnectionId(1), &std::mem::take(&mut self.output)));
        }
    }
}

/// Sends until the poller gathers a byte, and asserts that every byte arrives after `release_output`.
fn assert_gathered_output_arrives(release_output: impl FnOnce(&mut Poller<Sender>)) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut poller = Poller::new().unwrap();
    poller.add(Sender { address: listener.local_addr().ok(), output: Vec::new() });
    poller.poll(Duration::from_secs(30), |_, _, ()| {}).unwrap();
    let (mut peer, _) = listener.accept().unwrap();
    peer.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    let mut expected = Vec::new();
    while poller.get(0).output.is_empty() {
        assert!(expected.len() < 10_000, "none of 10,000 consecutive sends was gathered");
        let byte = expected.len() as u8;
        expected.push(byte);
        poller.get_mut(0).output.push(byte);
        poller.poll(Duration::ZERO, |_, _, ()| {}).unwrap();
    }

    release_output(&mut poller);

    let mut received = vec![0; expected.len()];
    peer.read_exact(&mut received).unwrap();
    assert_eq!(received, expected);
}

#[test]
fn sends_gathered_output_in_the_first_poll_after_the_send_interval() {
    assert_gathered_output_arrives(|poller| {
        std::thread::sleep(Duration::from_micros(200));
        poller.poll(Duration::ZERO, |_, _, ()| {}).unwrap();
    });
}

#[test]
fn sends_gathered_output_in_a_blocking_poll() {
    assert_gathered_output_arrives(|poller| {
        poller.poll(Duration::from_millis(1), |_, _, ()| {}).unwrap()
    });
}

#[test]
fn sends_gathered_output_on_flush() {
    assert_gathered_output_arrives(Poller::flush);
}

#[test]
fn sends_for_all_machines_in_one_poll_of_a_periodic_caller() {
    const MACHINE_COUNT: usize = 40;
    let (listener, mut poller) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), Poller::new().unwrap());
    for _ in 0..MACHINE_COUNT {
        poller.add(Sender { address: listener.local_addr().ok(), output: vec![1] });
    }

    poller.poll(Duration::ZERO, |_, _, ()| {}).unwrap();

    assert!((0..MACHINE_COUNT).all(|index| poller.get(index).output.is_empty()));
}
