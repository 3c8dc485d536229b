//! The client's state machines, against a venue that sends anything and closes at any time.

use crate::chunks::{create_step, join_chunks, split_steps};
use crate::protocol::decode_output;
use crate::samples::{self, ACTIONS, CREDENTIALS, PARTITION, SYMBOL, get_address};
use lotus_client::{
    Command, ConnectionId, OrderBook, SessionEvent, SessionOptions, SessionState, Start,
    StateMachine, SubscriberEvent, SubscriberOptions, SubscriberState,
};
use lotus_protocol::{ClientMessage, Message};
use lotus_types::Side;
use std::collections::{BTreeMap, BTreeSet};

// The low two bits of an operation. The other bits are its argument.
const DELIVER: u8 = 0;
const CLOSE: u8 = 1;
const ADVANCE_TIME: u8 = 2;
const CALL_APPLICATION: u8 = 3;

const TIME_UNIT_NS: u64 = 10_000_000;
const MAX_TIMER_COUNT_PER_STEP: usize = 64;

struct Driver<M: StateMachine> {
    machine: M,
    now: u64,
    /// The unconsumed input of each open connection.
    inputs: BTreeMap<ConnectionId, Vec<u8>>,
}

impl<M: StateMachine> Driver<M> {
    fn new(machine: M) -> Self {
        Self { machine, now: 0, inputs: BTreeMap::new() }
    }

    fn execute_commands(&mut self) {
        self.machine.drain_commands(|command| match command {
            Command::Connect(id, _) => assert_eq!(self.inputs.insert(id, Vec::new()), None),
            Command::Send(_, bytes) => drop(decode_output::<ClientMessage>(bytes)),
            Command::Close(id) => drop(self.inputs.remove(&id)),
        });
    }

    fn run_step(
        &mut self,
        (operation, payload): (u8, &[u8]),
        call_application: impl FnOnce(&mut M, u64, usize),
    ) -> Vec<M::Event> {
        self.execute_commands();
        let (argument, mut events) = (usize::from(operation >> 2), Vec::new());
        let connection = self.inputs.keys().copied().cycle().nth(argument);
        match (operation & 3, connection) {
            (DELIVER, Some(id)) => {
                let input = self.inputs.entry(id).or_default();
                input.extend_from_slice(payload);
                let length = self.machine.handle_input(self.now, id, input, &mut events);
                input.drain(..length);
            }
            (CLOSE, Some(id)) => {
                self.inputs.remove(&id);
                self.machine.handle_close(self.now, id, &mut events);
            }
            (CALL_APPLICATION, _) => call_application(&mut self.machine, self.now, argument),
            _ => self.advance_time(argument as u64 * TIME_UNIT_NS, &mut events),
        }
        events
    }

    fn advance_time(&mut self, duration_ns: u64, events: &mut Vec<M::Event>) {
        self.now += duration_ns;
        for _ in 0..MAX_TIMER_COUNT_PER_STEP {
            if self.machine.get_next_deadline().is_none_or(|deadline| deadline > self.now) {
                return;
            }
            self.machine.handle_timer(self.now, events);
        }
        panic!("the timer is still due at {} after {MAX_TIMER_COUNT_PER_STEP} calls", self.now);
    }
}

/// Reports are passed on consecutively, and a request gets at most one outcome and is outstanding
/// until then. Returns whether a request got an outcome.
pub fn check_session(input: &[u8]) -> bool {
    let options = SessionOptions::new([0, 1].map(get_address), CREDENTIALS);
    // At this wall time, request ids start at 1, like those of the samples.
    let mut driver = Driver::new(SessionState::new(options, None, 0, lotus_types::Timestamp(0)));
    driver.machine.connect(0);
    let (mut outstanding, mut last_numbers) = (BTreeSet::new(), BTreeMap::new());
    let mut has_outcome = false;
    for step in split_steps(input) {
        let events = driver.run_step(step, |session, now, argument| {
            if let Ok(sent) = session.send(now, SYMBOL, ACTIONS[argument % ACTIONS.len()]) {
                assert!(outstanding.insert(sent.request_id), "{sent:?} repeats a request id");
            }
        });
        for event in events {
            if let Some(request_id) = event.get_resolved_request_id() {
                assert!(outstanding.remove(&request_id), "{event:?} resolves nothing");
                has_outcome = true;
            }
            if let SessionEvent::GenerationStarted { partition, fork } = event {
                assert_eq!(
                    last_numbers.insert(partition, fork.generation).unwrap_or(0),
                    fork.last_number
                );
            }
            if let SessionEvent::Report { partition, report, .. } = event {
                assert_eq!(
                    last_numbers.insert(partition, report.number).unwrap_or(0) + 1,
                    report.number
                );
            }
        }
        assert_eq!(driver.machine.get_outstanding_count(), outstanding.len());
    }
    has_outcome
}

/// A subscription's messages are passed on consecutively, and one that does not apply to a book
/// leaves it unchanged. Returns whether a message was passed on.
pub fn check_subscriber(input: &[u8]) -> bool {
    let options = SubscriberOptions::new([get_address(0)], CREDENTIALS);
    let mut driver = Driver::new(SubscriberState::new(options, 0));
    let (mut book, mut next_number, mut has_message) = (OrderBook::new(SYMBOL), None, false);
    for step in split_steps(input) {
        let events = driver.run_step(step, |subscriber, now, argument| {
            let starts =
                [(Start::Snapshot(None), None), (Start::Live, None), (Start::Number(2), Some(2))];
            let (start, first_number) = starts[argument % starts.len()];
            if subscriber.subscribe(now, PARTITION, start).is_ok() {
                next_number = first_number;
            }
        });
        for event in events {
            match event {
                SubscriberEvent::Snapshot(snapshot) => {
                    next_number = Some(snapshot.next_number);
                    book = snapshot.instruments.first().map_or(book, OrderBook::from_snapshot);
                }
                SubscriberEvent::GenerationStarted { fork, .. } => {
                    next_number = fork.generation.checked_add(1)
                }
                SubscriberEvent::Message { message, .. } => {
                    assert_eq!(message.number, next_number.unwrap_or(message.number));
                    (next_number, has_message) = (message.number.checked_add(1), true);
                    let previous = book.clone();
                    assert!(book.apply(&message).is_ok() || book == previous, "{message:?}");
                }
                _ => {}
            }
        }
    }
    let order_count: usize =
        book.list_levels(Side::Buy).iter().map(|level| level.order_count).sum();
    assert_eq!(order_count, book.list_orders(Side::Buy).len());
    has_message
}

/// Delivers two messages, calls the application, delivers the rest, and starts a new connection.
fn create_seed(messages: &[impl Message], call_count: usize) -> Vec<u8> {
    let deliveries: Vec<_> =
        messages.iter().map(|message| create_step(DELIVER, &message.encode_frame())).collect();
    let (login, rest) = deliveries.split_at(2);
    let calls = vec![vec![CALL_APPLICATION]; call_count];
    let failover = [vec![CLOSE], vec![ADVANCE_TIME | 5 << 2]];
    join_chunks(&[login, &calls, rest, &failover, login].concat())
}

pub fn create_session_seeds() -> Vec<Vec<u8>> {
    let messages = samples::list_order_responses();
    vec![create_seed(&messages, ACTIONS.len() + 3), create_seed(&messages[..3], 2)]
}

pub fn create_subscriber_seeds() -> Vec<Vec<u8>> {
    let messages = samples::list_feed_responses();
    vec![create_seed(&messages, 1), create_seed(&messages[..8], 1)]
}
