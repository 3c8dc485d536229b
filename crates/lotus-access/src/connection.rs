//! What the order port and the feed port share: accepting, framing, logins and logouts.

use crate::{IdleTimer, LoginTable, Logins};
use lotus_protocol::{
    ClientMessage, IDLE_INTERVAL_COUNT, LogoutReason, PROTOCOL_VERSION, ServerMessage,
};
use lotus_runtime::{
    Context, ExitReason, Listener, Outcome, Process, SLICE_REDUCTIONS, Socket, Time,
};
use lotus_types::{FirmId, LoginRoles, Secret, SessionId, get_reduction_count};
use std::cell::Cell;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

/// A connection that has not logged in by then is closed.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(5);
/// Connections accepted in one activation, so that a burst of logins cannot delay orders.
const ACCEPTS_PER_ACTIVATION: usize = 16;
/// A client that leaves this much output unread is disconnected.
const MAX_OUTPUT_BYTES: usize = 8 << 20;

/// Listens on one address and passes each new connection to a function.
pub struct Acceptor {
    address: SocketAddr,
    listener: Option<Listener>,
    handle_connection: Rc<dyn Fn(Socket)>,
}

impl Acceptor {
    /// Creates a process that listens on `address` and passes each socket to `handle_connection`.
    pub fn new(address: SocketAddr, handle_connection: Rc<dyn Fn(Socket)>) -> Self {
        Self { address, listener: None, handle_connection }
    }
}

impl Process for Acceptor {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        let network = context.get_system().get_network();
        self.listener = Some(network.listen(self.address, context.get_waker()));
        Ok(())
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        for _ in 0..ACCEPTS_PER_ACTIVATION {
            let Some(socket) = self.listener.as_ref().and_then(Listener::accept) else {
                return Ok(());
            };
            (self.handle_connection)(socket);
        }
        context.wake();
        Ok(())
    }
}

/// Why a connection ends, as the client is told.
pub struct Logout {
    /// The code that the member receives.
    pub reason: LogoutReason,
    value: u64,
    /// An explanation for people, or empty.
    pub text: String,
}

impl Logout {
    /// Creates a logout with an explanation.
    pub fn with_text(reason: LogoutReason, text: impl ToString) -> Self {
        Self { reason, value: 0, text: text.to_string() }
    }

    /// Creates a logout with the number that the protocol defines for `reason`.
    pub fn with_value(reason: LogoutReason, value: u64) -> Self {
        Self { value, ..reason.into() }
    }

    /// Creates a protocol error that names the `expected` message.
    pub fn for_unexpected_message(expected: &str) -> Self {
        Self::with_text(LogoutReason::ProtocolError, format_args!("expected {expected}"))
    }
}

impl From<LogoutReason> for Logout {
    fn from(reason: LogoutReason) -> Self {
        Self::with_text(reason, reason)
    }
}

/// Checks the first message of a connection and returns the session's firm.
pub fn authenticate(
    logins: &Logins,
    protocol_version: u16,
    session: SessionId,
    secret: &Secret,
) -> Result<FirmId, Logout> {
    authenticate_with_table(
        logins.get_current_table().as_deref(),
        protocol_version,
        session,
        secret,
        LoginRoles::ORDER_PORT,
    )
}

/// Like [`authenticate`], with the result of [`Logins::get_current_table`]. The login must
/// have one of `roles`.
pub fn authenticate_with_table(
    table: Option<&LoginTable>,
    protocol_version: u16,
    session: SessionId,
    secret: &Secret,
    roles: LoginRoles,
) -> Result<FirmId, Logout> {
    if protocol_version != PROTOCOL_VERSION {
        return Err(Logout::with_value(LogoutReason::UnsupportedVersion, PROTOCOL_VERSION.into()));
    }
    check_secret(table, session, secret, roles)
}

/// Returns the session's firm if `secret` is its secret and it may use the order port.
pub fn check_credentials(
    logins: &Logins,
    session: SessionId,
    secret: &Secret,
) -> Result<FirmId, Logout> {
    check_secret(logins.get_current_table().as_deref(), session, secret, LoginRoles::ORDER_PORT)
}

fn check_secret(
    table: Option<&LoginTable>,
    session: SessionId,
    secret: &Secret,
    roles: LoginRoles,
) -> Result<FirmId, Logout> {
    let table = table.ok_or(LogoutReason::Move)?;
    let reason =
        if table.may_be_outdated { LogoutReason::Move } else { LogoutReason::BadCredentials };
    let firm = table.authenticate(session, secret).ok_or(reason)?;
    match table.find_permissions(session).unwrap_or_default().roles {
        own_roles if own_roles.has_any(roles) => Ok(firm),
        _ if table.may_be_outdated => Err(LogoutReason::Move.into()),
        own_roles => Err(Logout::with_text(
            LogoutReason::NotPermitted,
            format_args!(
                "session {session} has the roles [{own_roles}], expected one of [{roles}]"
            ),
        )),
    }
}

/// A member's connection.
pub struct Connection {
    /// The member's socket.
    pub socket: Socket,
    idle_timer: IdleTimer,
    idle_timeout: Cell<Duration>,
    /// Whether `idle_timer` has the login timeout.
    is_awaiting_login: Cell<bool>,
}

impl Connection {
    /// Limits the output buffer of `socket` and starts the login timeout.
    pub fn new(socket: Socket, now: Time, heartbeat_interval: Duration) -> Self {
        socket.set_output_limit(MAX_OUTPUT_BYTES);
        let idle_timeout = (heartbeat_interval * IDLE_INTERVAL_COUNT).into();
        Self {
            socket,
            idle_timer: IdleTimer::new(now + LOGIN_TIMEOUT),
            idle_timeout,
            is_awaiting_login: true.into(),
        }
    }

    /// Starts the idle timeout of a login that is accepted at `now`, with the heartbeat `interval`.
    pub fn start_heartbeats(&self, now: Time, interval: Duration) {
        self.idle_timeout.set(interval * IDLE_INTERVAL_COUNT);
        self.idle_timer.set_deadline(now + self.idle_timeout.get());
    }

    /// Starts the login timeout again.
    pub fn restart_login(&self, now: Time) {
        self.idle_timer.set_deadline(now + LOGIN_TIMEOUT);
        self.is_awaiting_login.set(true);
    }

    /// Passes at most `max_count` complete messages to `handle`, each with its earliest possible
    /// arrival time. Returns whether more may be waiting.
    #[inline]
    pub fn read_messages(
        &self,
        now: Time,
        max_count: usize,
        mut handle: impl FnMut(ClientMessage, Time) -> Result<(), Logout>,
    ) -> Result<bool, Logout> {
        let mut result = Ok(true);
        let slice_end = get_reduction_count() + SLICE_REDUCTIONS;
        let consumed_count = self.socket.read_with(|bytes| {
            let mut offset = 0;
            for _ in 0..max_count {
                let outcome = ClientMessage::visit_frame(
                    &bytes[offset..],
                    #[inline(always)]
                    |message, length| {
                        offset += length;
                        handle(message, self.socket.get_arrival_time_at(offset - 1))
                    },
                );
                result = match outcome {
                    Ok(Some(Ok(()))) if get_reduction_count() < slice_end => continue,
                    Ok(Some(result)) => result.map(|()| true),
                    Ok(None) => Ok(false),
                    Err(error) => Err(Logout::with_text(LogoutReason::ProtocolError, error)),
                };
                break;
            }
            offset
        });
        if consumed_count > 0 {
            self.is_awaiting_login.set(false);
            self.idle_timer.set_deadline(now + self.idle_timeout.get());
        }
        result
    }

    /// Queues `message`. A message that does not fit is lost, so [`Self::check_limits`] then fails.
    #[inline]
    pub fn send(&self, message: &ServerMessage) {
        let _ = self.socket.write_with(|output| message.encode(output));
    }

    /// Must be called after sending and before the process yields to the driver.
    #[inline]
    pub fn check_limits(&self) -> Result<(), Logout> {
        match self.socket.get_output_length() > MAX_OUTPUT_BYTES {
            true => Err(LogoutReason::SlowConsumer.into()),
            false => Ok(()),
        }
    }

    /// Returns when to check again.
    #[inline]
    pub fn check_idle(&self, now: Time) -> Result<Time, Logout> {
        let deadline =
            self.idle_timer.poll_deadline(now, &self.socket, || self.has_unread_message());
        deadline.ok_or_else(|| self.explain_timeout())
    }

    /// Says what this node has received, because it cannot know what the client has sent.
    #[cold]
    fn explain_timeout(&self) -> Logout {
        if self.has_unread_message() {
            return Logout::with_text(
                LogoutReason::Move,
                "the node has not read this connection's messages in time",
            );
        }
        let text = match self.is_awaiting_login.get() {
            true => format!("no login was received within {LOGIN_TIMEOUT:?}"),
            false => format!(
                "no complete message was received for {IDLE_INTERVAL_COUNT} heartbeat intervals ({:?})",
                self.idle_timeout.get()
            ),
        };
        Logout::with_text(LogoutReason::IdleTimeout, text)
    }

    fn has_unread_message(&self) -> bool {
        let mut has_message = false;
        self.socket.read_with(|bytes| {
            has_message = matches!(ClientMessage::decode(bytes), Ok(Some(_)));
            0
        });
        has_message
    }

    /// Sends `logout`, and returns the reason with which the process exits and closes the socket.
    pub fn log_out(&self, Logout { reason, value, text }: Logout) -> ExitReason {
        self.socket.set_output_limit(usize::MAX);
        self.send(&ServerMessage::Logout { reason, value, text });
        ExitReason::Normal
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_protocol::Message;
    use lotus_runtime::testing::ManualClock;
    use lotus_runtime::{NetworkCommand, Runtime, SocketPort, Waker};

    const HEARTBEAT: ClientMessage = ClientMessage::Heartbeat { client_time: 0 };
    const IDLE_DEADLINE: Time = Time(3_000_000_000);

    /// Returns a connection with a heartbeat interval of 1 s, which has read a message at time 0.
    fn open_connection() -> (Runtime, SocketPort, Connection) {
        let runtime = Runtime::new(ManualClock::default(), Default::default());
        let network = runtime.get_system().get_network();
        let address = SocketAddr::from(([127, 0, 0, 1], 1));
        let listener = network.listen(address, Waker::noop());
        let Some(NetworkCommand::Listen(port)) = network.pop_command() else { unreachable!() };
        let port = port.deliver_connection(address);
        let connection =
            Connection::new(listener.accept().unwrap(), Time::ZERO, Duration::from_secs(1));
        port.deliver_input(&HEARTBEAT.encode_frame(), Time::ZERO);
        assert!(connection.read_messages(Time::ZERO, 1, |_, _| Ok(())).is_ok());
        (runtime, port, connection)
    }

    #[test]
    fn counts_an_incomplete_frame_as_silence() {
        let (_runtime, port, connection) = open_connection();

        port.deliver_input(&HEARTBEAT.encode_frame()[..11], Time::ZERO);

        assert_eq!(connection.check_idle(Time(1)).ok(), Some(IDLE_DEADLINE));
        assert!(connection.check_idle(IDLE_DEADLINE).is_err());
    }

    #[test]
    fn reads_the_input_of_a_pause_before_it_times_out() {
        let (runtime, port, connection) = open_connection();
        let network = runtime.get_system().get_network();
        let mut now = IDLE_DEADLINE + Duration::from_secs(60);
        let mut wait_for_timer = || now = connection.check_idle(now).ok().unwrap();

        network.set_poll_time(Time::ZERO);
        wait_for_timer();
        network.set_poll_time(Time::MAX);
        port.set_read_pending(true);
        wait_for_timer();
        port.set_read_pending(false);
        port.deliver_input(&HEARTBEAT.encode_frame(), Time::ZERO);
        wait_for_timer();

        assert!(connection.read_messages(now, 1, |_, _| Ok(())).is_ok());
        assert_eq!(connection.check_idle(now).ok(), Some(now + Duration::from_secs(3)));
    }

    #[test]
    fn times_out_input_that_never_yields_a_message() {
        let (_runtime, port, connection) = open_connection();
        port.set_read_pending(true);

        let times = std::iter::successors(Some(Time::ZERO), |&now| connection.check_idle(now).ok());

        assert!(times.take(10_000).last().unwrap() <= IDLE_DEADLINE + LOGIN_TIMEOUT);
    }

    /// Runs the timers of `connection`, and returns its logout with the time.
    fn wait_for_logout(connection: &Connection) -> (Time, LogoutReason, String) {
        let times = std::iter::successors(Some(Time::ZERO), |&now| connection.check_idle(now).ok());
        let now = times.last().unwrap();
        let Logout { reason, text, .. } = connection.check_idle(now).err().unwrap();
        (now, reason, text)
    }

    #[test]
    fn tells_a_login_timeout_from_missing_heartbeats() {
        let (_runtime, _port, connection) = open_connection();
        assert_eq!(
            wait_for_logout(&connection).2,
            "no complete message was received for 3 heartbeat intervals (3s)"
        );

        connection.restart_login(Time::ZERO);

        assert_eq!(wait_for_logout(&connection).2, "no login was received within 5s");
    }

    #[test]
    fn moves_a_client_whose_heartbeat_stays_unread() {
        let (_runtime, port, connection) = open_connection();

        port.deliver_input(&HEARTBEAT.encode_frame(), Time::ZERO);

        assert_eq!(wait_for_logout(&connection).1, LogoutReason::Move);
    }

    #[test]
    fn counts_heartbeat_intervals_from_the_acceptance_of_a_slow_login() {
        let (_runtime, _port, connection) = open_connection();

        connection.start_heartbeats(IDLE_DEADLINE, Duration::from_secs(10));

        assert!(wait_for_logout(&connection).0 >= IDLE_DEADLINE + Duration::from_secs(30));
    }

    #[test]
    fn sends_the_logout_of_a_slow_consumer() {
        let (_runtime, port, connection) = open_connection();
        connection.socket.write_with(|output| output.resize(MAX_OUTPUT_BYTES + 1, 0)).unwrap();

        connection.log_out(connection.check_limits().unwrap_err());

        assert!(port.get_output_length() > MAX_OUTPUT_BYTES + 1);
    }
}
