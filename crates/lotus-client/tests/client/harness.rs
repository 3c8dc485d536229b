//! A virtual-time driver, in which the test plays the venue.

use lotus_client::*;
use lotus_protocol::{ClientMessage, LogoutReason, ServerMessage};
use lotus_types::*;
use std::{collections::BTreeMap, net::SocketAddr};

pub const MILLISECOND: u64 = 1_000_000;
pub const WALL_TIME: Timestamp = Timestamp(1_800_000_000_000_000_000);
pub const CREDENTIALS: Credentials = Credentials { session: SessionId(0), secret: Secret([1; 32]) };
pub const PARTITION_COUNT: u16 = 2;
pub const ORDER: Action = Action::New {
    order_id: OrderId(1),
    side: Side::Buy,
    price: Some(Price(1)),
    quantity: Quantity(1),
    time_in_force: TimeInForce::Day,
    options: OrderOptions::NONE,
};

/// Returns the address of a node. Nothing connects to it.
pub fn get_address(node: u16) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], 100 + node))
}

pub fn get_symbol(partition: u16) -> Symbol {
    let mut symbols = (0..).map(|index| format!("S{index}").parse::<Symbol>().unwrap());
    symbols.find(|symbol| symbol.get_partition(PARTITION_COUNT).0 == partition).unwrap()
}

pub fn create_login_accepted(gateway_time: u64) -> ServerMessage {
    create_login_accepted_with_deadline(gateway_time, 5 * MILLISECOND)
}

pub fn create_login_accepted_with_deadline(gateway_time: u64, deadline_ns: u64) -> ServerMessage {
    ServerMessage::LoginAccepted {
        firm: FirmId(1),
        partition_count: PARTITION_COUNT,
        gateway_time,
        order_deadline_ns: deadline_ns,
        heartbeat_interval_ms: 10_000,
        first_request_id: RequestId(1),
        site_token: Default::default(),
    }
}

pub fn create_replay_complete(partition: u16, last_number: u64) -> ServerMessage {
    ServerMessage::ReplayComplete {
        partition: PartitionId(partition),
        last_report_number: last_number,
        generation_id: Default::default(),
    }
}

/// Returns a report that answers `request_id`.
pub fn create_report(partition: u16, number: u64, request_id: RequestId) -> Report {
    let kind =
        ReportKind::Rejected { request_id, order_id: OrderId(1), reason: RejectReason::Halted };
    Report { number, timestamp: WALL_TIME, symbol: get_symbol(partition), kind }
}

pub fn create_refused(request_id: RequestId) -> ServerMessage {
    ServerMessage::Refused { request_id, reason: RefuseReason::Overloaded, retry_after_us: 0 }
}

pub fn create_logout(reason: LogoutReason, value: u64) -> ServerMessage {
    ServerMessage::Logout { reason, value, text: String::new() }
}

pub struct Connection {
    pub id: ConnectionId,
    /// What the client sent and the test has not taken.
    pub messages: Vec<ClientMessage>,
}

pub struct Harness<M: StateMachine> {
    pub machine: M,
    pub now: u64,
    pub events: Vec<M::Event>,
    pub connections: BTreeMap<SocketAddr, Connection>,
    /// The time and address of every connection attempt.
    pub attempts: Vec<(u64, SocketAddr)>,
}

impl<M: StateMachine> Harness<M> {
    pub fn new(machine: M) -> Self {
        let (events, connections, attempts) = Default::default();
        let mut harness = Self { machine, now: 0, events, connections, attempts };
        harness.execute_commands();
        harness
    }

    pub fn execute_commands(&mut self) {
        self.machine.drain_commands(|command| match command {
            Command::Connect(id, address) => {
                self.attempts.push((self.now, address));
                let previous =
                    self.connections.insert(address, Connection { id, messages: vec![] });
                assert!(previous.is_none(), "second connection to {address}");
            }
            Command::Send(id, mut bytes) => {
                let connection =
                    self.connections.values_mut().find(|other| other.id == id).unwrap();
                while !bytes.is_empty() {
                    let (message, length) = ClientMessage::decode(bytes).unwrap().unwrap();
                    connection.messages.push(message);
                    bytes = &bytes[length..];
                }
            }
            Command::Close(id) => self.connections.retain(|_, other| other.id != id),
        });
    }

    /// Advances the time, firing each timer when it is due.
    pub fn advance_time(&mut self, duration_ns: u64) {
        let end = self.now + duration_ns;
        while let Some(deadline) = self.machine.get_next_deadline().filter(|&time| time <= end) {
            self.now = self.now.max(deadline);
            self.machine.handle_timer(self.now, &mut self.events);
            self.execute_commands();
        }
        self.now = end;
    }

    /// Delivers `message` in two parts.
    pub fn deliver_from(&mut self, address: SocketAddr, message: ServerMessage) {
        let id = self.connections[&address].id;
        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        assert_eq!(
            self.machine.handle_input(
                self.now,
                id,
                &bytes[..11.min(bytes.len() - 1)],
                &mut self.events
            ),
            0
        );
        assert_eq!(self.machine.handle_input(self.now, id, &bytes, &mut self.events), bytes.len());
        self.execute_commands();
    }

    pub fn close_from(&mut self, address: SocketAddr) {
        let id = self.connections.remove(&address).unwrap().id;
        self.machine.handle_close(self.now, id, &mut self.events);
        self.execute_commands();
    }

    pub fn take_messages_to(&mut self, address: SocketAddr) -> Vec<ClientMessage> {
        std::mem::take(&mut self.connections.get_mut(&address).unwrap().messages)
    }

    pub fn take_events(&mut self) -> Vec<M::Event> {
        std::mem::take(&mut self.events)
    }
}

pub fn create_session_options() -> SessionOptions {
    SessionOptions::new([0, 1, 2].map(get_address), CREDENTIALS)
}

impl Harness<SessionState> {
    pub fn start_session(options: SessionOptions, position: Option<SessionPosition>) -> Self {
        let mut session = SessionState::new(options, position, 0, WALL_TIME);
        session.connect(0);
        Self::new(session)
    }

    /// Returns a new session that is attached to every partition, with no events or messages.
    pub fn log_in() -> Self {
        let position = Some(SessionPosition::default());
        let mut harness = Self::start_session(create_session_options(), position);
        harness.deliver(create_login_accepted(0));
        (0..PARTITION_COUNT).for_each(|index| harness.deliver(create_replay_complete(index, 0)));
        assert!(harness.machine.is_replay_complete());
        harness.take_events();
        harness.take_messages();
        harness
    }

    pub fn deliver(&mut self, message: ServerMessage) {
        self.deliver_from(self.machine.get_gateway(), message);
    }

    pub fn close(&mut self) {
        self.close_from(self.machine.get_gateway());
    }

    pub fn take_messages(&mut self) -> Vec<ClientMessage> {
        self.take_messages_to(self.machine.get_gateway())
    }

    pub fn send_order(&mut self, partition: u16) -> SentRequest {
        self.send_action(partition, ORDER)
    }

    pub fn send_action(&mut self, partition: u16, action: Action) -> SentRequest {
        let sent = self.machine.send(self.now, get_symbol(partition), action).unwrap();
        self.execute_commands();
        sent
    }

    /// Waits for the next connection and returns its login.
    pub fn wait_for_login(&mut self) -> ClientMessage {
        while self.connections.is_empty() {
            self.advance_time(self.machine.get_next_deadline().unwrap().saturating_sub(self.now));
        }
        self.take_messages().remove(0)
    }

    /// Answers the heartbeats sent so far, and returns their number.
    pub fn answer_heartbeats(&mut self, gateway_time: u64) -> usize {
        let mut count = 0;
        for message in self.take_messages() {
            if let ClientMessage::Heartbeat { client_time } = message {
                self.deliver(ServerMessage::Heartbeat { client_time, gateway_time });
                count += 1;
            }
        }
        count
    }
}
