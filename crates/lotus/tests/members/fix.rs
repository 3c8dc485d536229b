//! FIX over a raw socket, for what a well-behaved engine cannot be made to send.

use crate::venue::*;
use lotus_fix::{CompId, Frame, Link, Output, split_frame};
use lotus_types::{Side, Timestamp};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, UNIX_EPOCH};

const ORDER: &str = "11=resting|55=AAPL|54=1|38=9|40=2|44=100|59=1";

pub struct RawSession {
    stream: TcpStream,
    link: Link,
    input: Vec<u8>,
}

impl RawSession {
    /// Connects as `sessions[0]`, and sends a `Logon` with the secret of `sessions[1]`.
    pub fn log_on(venue: &Venue, node: usize, sessions: [usize; 2], number: u32) -> Self {
        Self::log_on_with_fields(venue, node, sessions, number, "")
    }

    pub fn log_on_with_fields(
        venue: &Venue,
        node: usize,
        [session, secret_owner]: [usize; 2],
        number: u32,
        fields: &str,
    ) -> Self {
        // Two logons must differ in their SendingTime.
        std::thread::sleep(Duration::from_millis(2));
        let stream =
            TcpStream::connect(venue.cluster.get_config().list_fix_addresses()[node]).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        let ids = [&session.to_string(), "LOTUS"].map(|id| CompId::from(id).unwrap());
        let mut client =
            Self { stream, link: Link::new(ids, 1, number, 300, 0), input: Vec::new() };
        let secret = venue.get_credentials(secret_owner).secret.expose_hex();
        client.send("A", &format!("98=0|108=300|554={secret}|{fields}"));
        client
    }

    /// Sends a message under the next number or, as a possible duplicate, under `resent_number`.
    fn write_message(&mut self, message_type: &str, resent_number: Option<u32>, fields: &str) {
        let mut output = Output::default();
        let wall_time = Timestamp(UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64);
        output.wall_time = wall_time;
        let write_fields = |writer: &mut lotus_fix::Writer| {
            for (tag, value) in fields.split('|').filter_map(|field| field.split_once('=')) {
                writer.put_text(tag.parse().unwrap(), value);
            }
        };
        match resent_number {
            Some(number) => self.link.resend_message(
                &mut output,
                (message_type, number),
                wall_time,
                write_fields,
            ),
            None => _ = self.link.send_message(&mut output, message_type, write_fields),
        }
        self.stream.write_all(&output.bytes).unwrap();
    }

    pub fn send(&mut self, message_type: &str, fields: &str) {
        self.write_message(message_type, None, fields);
    }

    /// Returns the next message other than a `TestRequest`, or `None` once the connection is closed.
    pub fn receive_message(&mut self) -> Option<String> {
        std::iter::from_fn(|| self.receive_any_message()).find(|text| !text.contains("|35=1|"))
    }

    fn receive_any_message(&mut self) -> Option<String> {
        loop {
            let length = match split_frame(&self.input) {
                Frame::Message(message) => message.get_bytes().len(),
                _ => 0,
            };
            let text = String::from_utf8(self.input.drain(..length).collect()).unwrap();
            if text.is_empty() {
                let mut buffer = [0; 4096];
                let count =
                    Some(self.stream.read(&mut buffer).unwrap()).filter(|&count| count > 0)?;
                self.input.extend(&buffer[..count]);
            } else {
                return Some(text.replace('\x01', "|"));
            }
        }
    }

    /// Asserts that the next messages have the given fields, in any order of messages.
    #[track_caller]
    pub fn expect_messages(&mut self, expected: &[&str]) {
        let actual = Vec::from_iter(expected.iter().filter_map(|_| self.receive_message()));
        for fields in expected {
            let has_fields =
                |text: &String| fields.split('|').all(|field| text.contains(&format!("|{field}|")));
            assert!(actual.iter().any(has_fields), "expected {fields}, got {actual:#?}");
        }
    }
}

#[test]
fn refuses_a_wrong_secret_and_a_second_logon_and_hides_orders_from_other_firms() {
    let venue = Venue::start();
    let mut owner = RawSession::log_on(&venue, 0, [0, 0], 1);
    owner.send("D", ORDER);
    owner.expect_messages(&["35=A|34=1", "150=0"]);

    let mut wrong_secret = RawSession::log_on(&venue, 1, [0, 1], 3);
    assert!(wrong_secret.receive_message().unwrap().contains("|58=BadCredentials"));
    assert_eq!(wrong_secret.receive_message(), None);
    assert_eq!(RawSession::log_on(&venue, 0, [0, 0], 3).receive_message(), None);
    let mut other_firm = RawSession::log_on(&venue, 0, [1, 1], 1);
    other_firm.send("F", "11=x|41=resting|55=AAPL|54=1");
    other_firm.send("H", "11=resting|55=AAPL|54=1");
    other_firm.send("q", "11=y|530=7");
    other_firm.expect_messages(&["35=A", "35=9|102=1|37=NONE", "150=I|103=5", "35=r|533=0"]);

    let test_request = owner.receive_any_message().unwrap();
    assert!(test_request.contains("|35=1|") && test_request.contains("|34=3|"), "{test_request}");
    owner.send("0", "112=3");
    owner.send("H", "11=resting|55=AAPL|54=1");
    owner.expect_messages(&["150=I|151=9"]);
}

#[test]
fn keeps_the_live_connection_and_the_numbers_when_a_logon_is_refused_for_its_numbers() {
    let venue = Venue::start();
    let send_refused_logons = |node| {
        for (number, fields, expected) in
            [(1, "", "MsgSeqNum too low"), (9, "789=900000", "NextExpectedMsgSeqNum 900000")]
        {
            let mut refused = RawSession::log_on_with_fields(&venue, node, [0, 0], number, fields);
            let actual = refused.receive_message().unwrap();
            assert!(actual.contains("|35=5|") && actual.contains(expected), "{actual}");
            assert_eq!(refused.receive_message(), None);
        }
    };
    let mut live = RawSession::log_on(&venue, 0, [0, 0], 1);
    live.expect_messages(&["35=A"]);
    live.send("D", ORDER);
    live.expect_messages(&["150=0"]);
    assert!(live.receive_any_message().unwrap().contains("|112=3|"));
    live.send("0", "112=3");
    live.send("1", "112=confirmed");
    live.expect_messages(&["35=0|34=4"]);
    // This commits after the confirmed position in every partition.
    live.send("q", "11=barrier|530=7|54=2");
    live.expect_messages(&["35=r|533=0"]);

    send_refused_logons(1);

    live.send("H", "11=resting|55=AAPL|54=1");
    live.expect_messages(&["150=I|151=9"]);
    live.send("5", "");
    let logout = live.receive_message().unwrap();
    let number = logout.split('|').find_map(|field| field.strip_prefix("34=")?.parse::<u32>().ok());
    let mut native = venue.connect_client(0, 1);
    submit_action(&mut native, create_order(1, Side::Buy, 1, "99"));

    send_refused_logons(1);

    submit_action(&mut native, create_order(2, Side::Buy, 1, "99"));
    native.log_out().unwrap();
    RawSession::log_on(&venue, 2, [0, 0], 8)
        .expect_messages(&[&format!("35=A|34={}", number.unwrap() + 1)]);
}

#[test]
fn keeps_names_numbers_and_outcomes_through_a_restart_of_every_node() {
    let venue = Venue::start();
    let mut first = RawSession::log_on(&venue, 0, [0, 0], 1);
    first.send("q", "11=all|530=7");
    first.expect_messages(&["35=A", "35=r|531=7"]);
    first.send("D", ORDER);
    first.expect_messages(&["34=3|150=0"]);

    venue.cluster.kill_nodes(&[0, 1, 2]).unwrap();
    venue.cluster.start().unwrap();
    venue.cluster.wait_until_trading(TIMEOUT, || Ok(())).unwrap();
    submit_action(&mut venue.connect_client(1, 2), create_order(1, Side::Sell, 9, "100"));

    let mut second = RawSession::log_on(&venue, 1, [0, 0], 5);
    second.write_message("q", Some(2), "11=all|530=7");
    second.write_message("D", Some(3), ORDER);
    second.write_message("q", Some(4), "11=lost|530=7");
    second.write_message("4", Some(1), "123=Y|36=2");
    second.expect_messages(&[
        "35=A|34=100001",
        "35=2|7=1",
        "35=r|97=Y|11=all|531=7",
        "150=0|97=Y|11=resting",
        "150=F|97=Y|11=resting|39=2|37=AAPL-1",
        "35=j|379=lost|380=4",
    ]);
    second.send("1", "112=end");
    second.expect_messages(&["35=0|112=end"]);
}

#[test]
fn refuses_orders_above_the_session_rate() {
    let venue = Venue::start_with(&[SYMBOL], |settings| settings.session_rate = 1);
    let mut client = RawSession::log_on(&venue, 0, [0, 0], 1);
    client.expect_messages(&["35=A"]);
    (0..100).for_each(|_| client.send("D", ORDER));

    let mut responses = (0..100).filter_map(|_| client.receive_message());
    assert!(responses.any(|text| text.contains("|380=4|58=Throttled")));
}

#[test]
fn restarts_the_numbers_of_a_live_connection_and_keeps_its_orders() {
    let venue = Venue::start();
    let mut session = RawSession::log_on(&venue, 0, [0, 0], 1);
    session.send("D", ORDER);
    session.expect_messages(&["35=A|34=1", "150=0"]);
    // The timeout of the first login has passed.
    std::thread::sleep(Duration::from_millis(5100));

    session.link = Link::new(["0", "LOTUS"].map(|id| CompId::from(id).unwrap()), 1, 1, 300, 0);
    let secret = venue.get_credentials(0).secret.expose_hex();
    session.send("A", &format!("98=0|108=300|141=Y|554={secret}"));
    session.send("F", "11=c|41=resting|55=AAPL|54=1");

    session.expect_messages(&["35=A|34=1|141=Y", "34=2|150=0|97=Y", "34=3|150=4|41=resting"]);
}

#[test]
fn resends_the_retained_reports_after_the_earlier_ones_have_expired() {
    let venue = Venue::start_without_retained_days();
    submit_action(&mut venue.connect_client(0, 0), create_order(1, Side::Buy, 1, "100"));
    venue.remove_all_reports();
    let mut session = RawSession::log_on(&venue, 0, [0, 0], 1);
    session.expect_messages(&["35=A", "148=Reports expired"]);
    for id in 0..11 {
        session.send("D", &format!("11=o{id}|55=AAPL|54=1|38=100|40=2|44=100|111=1"));
        session.expect_messages(&["150=0"]);
    }
    submit_action(&mut venue.connect_client(1, 1), create_order(1, Side::Sell, 1100, "100"));
    (0..1100).for_each(|_| session.expect_messages(&["150=F"]));
    // The id of a `TestRequest` is the position that it confirms, which must follow message 14.
    let mut confirmed_number = 0;
    while confirmed_number <= 14 {
        let request = session.receive_any_message().unwrap();
        let id = request.split('|').find_map(|field| field.strip_prefix("112=")).unwrap();
        session.send("0", &format!("112={id}"));
        confirmed_number = id.parse().unwrap_or(0);
    }

    session.send("2", "7=14|16=0");
    session.send("1", "112=ReplayComplete");

    session.expect_messages(&["35=4|34=14", "148=Reports expired"]);
    (0..1111).for_each(|_| session.expect_messages(&["35=8|97=Y"]));
    session.expect_messages(&["112=ReplayComplete"]);
}

#[test]
fn refuses_a_lost_order_that_follows_the_last_request_with_an_expired_report() {
    let venue = Venue::start_without_retained_days();
    submit_action(&mut venue.connect_client(0, 0), create_order(1, Side::Buy, 1, "100"));
    venue.remove_all_reports();
    let mut session = RawSession::log_on(&venue, 0, [0, 0], 3);
    session.expect_messages(&["35=A"]);

    session.write_message("4", Some(1), "123=Y|36=2");
    session.write_message("D", Some(2), ORDER);

    let mut messages = std::iter::from_fn(|| session.receive_message());
    assert!(messages.any(|text| text.contains("|148=Reports expired|")));
    let answer = messages.find(|text| text.contains("|379=resting|")).unwrap();
    assert!(answer.contains("|380=4|"), "{answer}");
}
