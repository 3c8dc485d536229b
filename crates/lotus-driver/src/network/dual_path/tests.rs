use std::collections::VecDeque;
use std::time::Duration;

use lotus_runtime::Time;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;

use super::receiver::Receiver;
use super::sender::{DatagramPath, RETRANSMISSION_TIMEOUT, Sender};
use super::*;

const STEP: Duration = Duration::from_micros(100);

impl DatagramPath for Vec<Vec<u8>> {
    fn get_max_length(&self) -> usize {
        1400
    }

    fn send_segment(&mut self, header: &SegmentHeader, payload: &[u8]) {
        self.push([header.as_bytes(), payload].concat());
    }
}

/// One end of a connection, with what it has sent and the network has not delivered.
#[derive(Default)]
struct Endpoint {
    sender: Sender,
    receiver: Receiver,
    tcp_bytes: VecDeque<u8>,
    datagrams: Vec<Vec<u8>>,
    written_bytes: Vec<u8>,
    received_bytes: Vec<u8>,
}

impl Endpoint {
    fn new() -> Self {
        let preamble = Preamble { magic: MAGIC, id: ConnectionId::default(), port: 1.into() };
        Self { tcp_bytes: preamble.as_bytes().to_vec().into(), ..Self::default() }
    }

    fn write_bytes(&mut self, bytes: &[u8], now: Time) {
        let acknowledgement = self.receiver.get_acknowledgement();
        self.receiver.has_unreported_probe = false;
        let length = self.sender.write(bytes, acknowledgement, now, &mut self.datagrams);
        self.written_bytes.extend(&bytes[..length]);
        self.flush(now);
    }

    fn flush(&mut self, now: Time) {
        self.sender.flush(self.receiver.get_acknowledgement(), now, &mut self.tcp_bytes).unwrap();
    }

    fn receive_tcp_bytes(&mut self, bytes: &[u8]) -> std::io::Result<()> {
        let deliver = |bytes: &[u8]| std::io::Write::write_all(&mut self.received_bytes, bytes);
        self.receiver.handle_tcp_input(bytes, &mut self.sender, deliver)
    }

    fn receive_datagram(&mut self, datagram: &[u8]) {
        let deliver = |bytes: &[u8]| std::io::Write::write_all(&mut self.received_bytes, bytes);
        self.receiver.handle_datagram(datagram, &mut self.sender, deliver).unwrap();
    }

    /// Returns the number of bytes that came by TCP.
    fn receive_all(&mut self, remote: &mut Endpoint) -> usize {
        let bytes = Vec::from_iter(remote.tcp_bytes.drain(..));
        self.receive_tcp_bytes(&bytes).unwrap();
        remote.datagrams.drain(..).for_each(|datagram| self.receive_datagram(&datagram));
        bytes.len()
    }
}

/// Exchanges a byte in each direction, and returns the number of bytes that TCP carried.
fn exchange_bytes([first, second]: &mut [Endpoint; 2], now: &mut Time) -> usize {
    *now += STEP;
    first.write_bytes(b"a", *now);
    let length = second.receive_all(first);
    second.write_bytes(b"b", *now);
    length + first.receive_all(second)
}

fn create_busy_endpoints() -> ([Endpoint; 2], Time) {
    let (mut endpoints, mut now) = ([Endpoint::new(), Endpoint::new()], Time::ZERO);
    let tcp_lengths = Vec::from_iter((0..100).map(|_| exchange_bytes(&mut endpoints, &mut now)));
    assert_eq!(tcp_lengths[40..], [0; 60]);
    (endpoints, now)
}

#[test]
fn delivers_the_stream_whatever_happens_to_datagrams() {
    for seed in 0..200 {
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        let (mut endpoints, mut now) = create_busy_endpoints();
        let loss_share = [0.0, 0.02, 0.3, 1.0][seed as usize % 4];
        for _ in 0..3000 {
            now += STEP * random.random_range(0..3);
            endpoints.swap(0, random.random_range(0..2));
            let [local, remote] = &mut endpoints;
            match random.random_range(0..8) {
                0 | 1 => {
                    let max_length = if random.random_bool(0.05) { 4000 } else { 60 };
                    let mut bytes = vec![0; random.random_range(1..max_length)];
                    random.fill(&mut bytes[..]);
                    local.write_bytes(&bytes, now);
                }
                2 => local.flush(now),
                3 | 4 => {
                    let length = random.random_range(0..=remote.tcp_bytes.len());
                    let bytes = Vec::from_iter(remote.tcp_bytes.drain(..length));
                    local.receive_tcp_bytes(&bytes).unwrap();
                }
                _ if remote.datagrams.is_empty() => {}
                _ => {
                    let index = random.random_range(0..remote.datagrams.len());
                    if !random.random_bool(loss_share) {
                        local.receive_datagram(&remote.datagrams[index]);
                    }
                    if random.random_bool(0.9) {
                        remote.datagrams.remove(index);
                    }
                }
            }
        }
        for _ in 0..2 {
            endpoints.reverse();
            let [local, remote] = &mut endpoints;
            remote.datagrams.clear();
            remote.flush(now + RETRANSMISSION_TIMEOUT);
            local.receive_all(remote);
            assert!(local.received_bytes == remote.written_bytes, "seed {seed}");
        }
    }
}

#[test]
fn repeats_a_lost_datagram_as_soon_as_the_receiver_reports_the_gap() {
    let (mut endpoints, mut now) = create_busy_endpoints();
    endpoints[0].write_bytes(b"lost", now);
    assert!(endpoints[0].datagrams.pop().is_some());

    exchange_bytes(&mut endpoints, &mut now);
    let [first, second] = &mut endpoints;
    first.flush(now);
    second.receive_all(first);

    assert_eq!(second.received_bytes, first.written_bytes);
    assert_eq!(exchange_bytes(&mut endpoints, &mut now), 0);
}

#[test]
fn repeats_a_lost_datagram_despite_an_acknowledgement_beyond_the_stream() {
    let ([mut first, mut second], now) = create_busy_endpoints();
    first.write_bytes(b"lost", now);
    assert!(first.datagrams.pop().is_some());

    first.sender.handle_acknowledgement(Acknowledgement { offset: 105.into(), flags: 0 });
    first.flush(now + RETRANSMISSION_TIMEOUT);
    second.receive_all(&mut first);

    assert_eq!(first.written_bytes.len(), 104);
    assert_eq!(second.received_bytes, first.written_bytes);
}

#[test]
fn ignores_truncated_and_extended_datagrams() {
    let ([mut first, mut second], now) = create_busy_endpoints();
    first.write_bytes(b"payload", now);
    let length = first.datagrams[0].len();
    let extended = [&first.datagrams[0][..], b"extra"].concat();

    for wrong_length in (0..length).chain(length + 1..=extended.len()) {
        second.receive_datagram(&extended[..wrong_length]);
        assert_eq!(second.received_bytes, [b'a'; 100], "length {wrong_length}");
    }
    second.receive_all(&mut first);

    assert_eq!(second.received_bytes, first.written_bytes);
}

#[test]
fn delays_nothing_if_no_datagram_arrives() {
    let [mut first, mut second] = [Endpoint::new(), Endpoint::new()];
    for index in 0..200 {
        first.write_bytes(b"a", Time::ZERO + STEP * index);
        first.datagrams.clear();
        second.receive_all(&mut first);
        assert_eq!(second.received_bytes, first.written_bytes);
        std::mem::swap(&mut first, &mut second);
    }
}

#[test]
fn stops_sending_datagrams_to_a_silent_peer() {
    let ([mut endpoint, _], now) = create_busy_endpoints();
    for index in 1..100 {
        endpoint.flush(now + RETRANSMISSION_TIMEOUT * index);
        endpoint.write_bytes(b"a", now + RETRANSMISSION_TIMEOUT * index);
    }

    assert_eq!(endpoint.datagrams.len(), 7);
}

#[test]
fn sends_only_probes_if_the_round_trip_exceeds_the_timeout() {
    let [mut first, mut second] = [Endpoint::new(), Endpoint::new()];
    let mut lengths = Vec::new();
    for index in 1..=1000 {
        first.write_bytes(b"a", Time::ZERO + STEP * index);
        if index % 100 == 0 {
            lengths.extend(first.datagrams.iter().map(Vec::len));
            second.receive_all(&mut first);
            second.write_bytes(b"b", Time::ZERO + STEP * index);
            first.receive_all(&mut second);
        }
    }

    assert_eq!(lengths, [size_of::<SegmentHeader>(); 2]);
}

#[test]
fn passes_on_a_stream_without_a_preamble() {
    let mut endpoint = Endpoint::new();
    for part in ["LOT", "US and", " more"] {
        endpoint.receive_tcp_bytes(part.as_bytes()).unwrap();
    }

    assert_eq!(endpoint.received_bytes, b"LOTUS and more");
}

#[test]
fn fails_if_a_tcp_segment_follows_a_gap() {
    let ([mut endpoint, _], _) = create_busy_endpoints();
    let acknowledgement = Acknowledgement { offset: u64::MAX.into(), flags: u8::MAX };
    let header = SegmentHeader { offset: u64::MAX.into(), length: 1.into(), acknowledgement };
    let segment = [header.as_bytes(), b"x"].concat();

    endpoint.receive_datagram(&segment);

    assert!(endpoint.receive_tcp_bytes(&segment).is_err());
    assert_eq!(endpoint.received_bytes, [b'b'; 100]);
}
