//! MoldUDP64 lines and re-requests for messages that have left the nodes' memory.

use crate::itch::{configure_lines, get_session};
use crate::venue::*;
use lotus_itch::Content;
use lotus_itch::mold::{Header, Packet};
use lotus_testing::retry_until_ok;
use lotus_types::{Action, Side, TimeInForce};
use std::net::UdpSocket;
use std::time::{Duration, Instant};

/// A node keeps 32,768 messages of a channel.
const ORDER_COUNT: u64 = 36_000;
const BATCH_LENGTH: u64 = 1000;

fn start_venue_with_orders(test_index: u8) -> Venue {
    let venue = Venue::start_with(&[SYMBOL], |settings| {
        configure_lines(settings, test_index);
        settings.disable_protection();
        settings.rerequest_rate = 1_000_000;
    });
    let mut client = venue.connect_client(0, 0);
    let (mut accepted_count, mut order_ids) = (0, 1..);
    while accepted_count < ORDER_COUNT {
        for order_id in order_ids.by_ref().take(BATCH_LENGTH as usize) {
            let mut order = create_order(order_id, Side::Buy, 1, "1");
            if let Action::New { time_in_force, .. } = &mut order {
                *time_in_force = TimeInForce::GoodTillCancel;
            }
            retry_until_ok(|| client.send(SYMBOL, order).map_err(|error| error.to_string()));
        }
        let mut outcome_count = 0;
        while outcome_count < BATCH_LENGTH {
            let event = client.receive(TIMEOUT).unwrap().expect("an order has no outcome");
            let is_outcome = event.get_resolved_request_id().is_some();
            let is_report = matches!(event, lotus_client::SessionEvent::Report { .. });
            outcome_count += u64::from(is_outcome);
            accepted_count += u64::from(is_outcome && is_report);
        }
    }
    venue
}

fn receive_header(socket: &UdpSocket) -> Option<Header> {
    let mut datagram = [0; 2000];
    let length = socket.recv(&mut datagram).ok()?;
    Some(Packet::decode(&datagram[..length]).unwrap().header)
}

#[test]
fn sends_the_start_of_a_day_that_exceeds_the_memory_of_the_channel() {
    let venue = start_venue_with_orders(5);
    let mut address = venue.cluster.get_config().settings.itch_line_b[0];
    address.set_port(address.port() + get_session(Content::Itch).partition.0);

    // A sender that stalls for a second skips its backlog, so a later day may be needed.
    let has_sent_start = (2..6).any(|day| {
        let socket = UdpSocket::bind(address).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        venue.run_command("admin phase continuous", 0);
        venue.run_command("admin end-day", 0);
        let mut headers = std::iter::repeat_with(|| receive_header(&socket).unwrap());
        let first = headers.find(|it| it.session.day == day && (it.count > 0 || it.sequence > 1));
        first.unwrap().sequence == 1
    });

    assert!(has_sent_start);
}

#[test]
fn answers_every_receiver_while_many_others_recover_old_messages() {
    let venue = start_venue_with_orders(6);
    let address = venue.cluster.get_config().list_itch_addresses()[0];
    let mut request = Vec::new();
    Header { session: get_session(Content::Itch), sequence: 1, count: 1 }.encode(&mut request);
    let mut receivers = [(); 100].map(|()| (UdpSocket::bind("127.0.0.1:0").unwrap(), false));
    let start_time = Instant::now();

    while let count @ 1.. = receivers.iter().filter(|(_, has_answer)| !has_answer).count() {
        assert!(start_time.elapsed() < TIMEOUT, "{count} receivers have no answer");
        for (socket, has_answer) in &mut receivers {
            socket.set_nonblocking(true).unwrap();
            *has_answer |= receive_header(socket).is_some_and(|header| header.count == 1);
            socket.send_to(&request, address).unwrap();
            std::thread::sleep(Duration::from_micros(500));
        }
    }
}
