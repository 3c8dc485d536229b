//! Blocking wrappers for one session or one subscriber.
//!
//! They have no thread: heartbeats and failover run only inside their methods. One that is not
//! called for three heartbeat intervals is disconnected, and reconnects when it is called again.

use crate::{
    DisconnectReason, Poller, SendError, SentRequest, SessionEvent, SessionOptions,
    SessionPosition, SessionState, Snapshot, Start, StateMachine, SubscribeError, SubscriberEvent,
    SubscriberOptions, SubscriberState, Subscription, TlsOptions, machine::convert_to_ns,
};
use lotus_types::{
    Action, PartitionId, ProtectionAction, RefuseReason, RejectReason, Report, ReportKind,
    RequestId, Symbol, Timestamp,
};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::{io, net::SocketAddr, time::Duration};

const RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// Failure of a [`Client`] or [`Subscriber`] call.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The event loop failed or the CA file is invalid. Socket errors cause a failover instead.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The venue ended the login for good.
    #[error("the venue ended the session: {0}")]
    Stopped(DisconnectReason),
    /// No request was sent.
    #[error("no {awaited} within {timeout:?}{}", format_failure(.last_failure))]
    Timeout {
        /// What the call waited for.
        awaited: &'static str,
        /// The call's timeout.
        timeout: Duration,
        /// The node and cause of the latest connection failure.
        last_failure: Option<(SocketAddr, String)>,
    },
    /// The request was sent and may have taken effect. Its outcome is a later event, or is replayed
    /// to the session's next client.
    #[error("request {request_id} was sent, but its outcome is unknown")]
    InDoubt {
        /// The request.
        request_id: RequestId,
        /// Why the wait ended, if not by its timeout.
        #[source]
        cause: Option<Box<ClientError>>,
    },
    /// A request to every partition has taken effect in only some. Sending it again is safe.
    #[error(
        "partitions {partitions:?} have not confirmed; the rest canceled {canceled_count} orders"
    )]
    Incomplete {
        /// The partitions in which it may not have taken effect.
        partitions: BTreeSet<u16>,
        /// The orders that the other partitions canceled.
        canceled_count: u64,
        /// Why the wait ended, if not by its timeout.
        #[source]
        cause: Option<DisconnectReason>,
    },
    /// The request was not sent.
    #[error(transparent)]
    Send(#[from] SendError),
    /// The subscription was not started.
    #[error(transparent)]
    Subscribe(#[from] SubscribeError),
}

fn format_failure(failure: &Option<(SocketAddr, String)>) -> String {
    let format = |(address, cause): &_| format!("; last failure at {address}: {cause}");
    failure.as_ref().map(format).unwrap_or_default()
}

/// The one outcome of a request. Only a report means that the request was journaled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// `Accepted`, `Replaced`, `Canceled` or `Rejected`.
    Report(Report),
    /// See [`SessionEvent::Invalid`].
    Invalid(RejectReason),
    /// See [`SessionEvent::Refused`].
    Refused {
        /// Why it was not sequenced.
        reason: RefuseReason,
        /// Suggested delay before a retry.
        retry_after: Duration,
    },
    /// See [`SessionEvent::Voided`].
    Voided,
}

/// An event that may report the end of a connection.
trait Event {
    /// Returns the node, or `None` for a permanent stop, and the reason.
    fn get_failure(&self) -> Option<(Option<SocketAddr>, &DisconnectReason)>;
}

impl Event for SessionEvent {
    fn get_failure(&self) -> Option<(Option<SocketAddr>, &DisconnectReason)> {
        match self {
            Self::Disconnected { gateway, reason } => Some((Some(*gateway), reason)),
            Self::Stopped(reason) => Some((None, reason)),
            _ => None,
        }
    }
}

impl Event for SubscriberEvent {
    fn get_failure(&self) -> Option<(Option<SocketAddr>, &DisconnectReason)> {
        match self {
            Self::Disconnected { address, reason } => Some((Some(*address), reason)),
            Self::Stopped(reason) => Some((None, reason)),
            _ => None,
        }
    }
}

/// A poller with one machine, and the events that the application has not taken.
struct Driver<M: StateMachine> {
    poller: Poller<M>,
    events: VecDeque<M::Event>,
    last_failure: Option<(SocketAddr, DisconnectReason)>,
    stop_reason: Option<DisconnectReason>,
}

impl<M: StateMachine<Event: Event>> Driver<M> {
    fn new(tls: TlsOptions, create_machine: impl FnOnce(u64) -> M) -> io::Result<Self> {
        let mut poller = Poller::with_tls(&tls)?;
        poller.add(create_machine(poller.get_time()));
        Ok(Self { poller, events: VecDeque::new(), last_failure: None, stop_reason: None })
    }

    /// Calls the machine with the current time and executes its commands.
    fn update<T>(&mut self, call: impl FnOnce(&mut M, u64) -> T) -> T {
        let now = self.poller.get_time();
        let result = call(self.poller.get_mut(0), now);
        self.poller.flush();
        result
    }

    fn poll(&mut self, timeout: Duration) -> io::Result<()> {
        self.poller.poll(timeout, |_, _, event| {
            match event.get_failure() {
                Some((None, reason)) => return self.stop_reason = Some(reason.clone()),
                Some((Some(address), reason)) => {
                    self.last_failure = Some((address, reason.clone()));
                }
                None => {}
            }
            self.events.push_back(event);
        })?;
        self.poller.flush();
        Ok(())
    }

    /// Polls until `check` returns a value, or returns `None` after `timeout` and at least one poll.
    fn wait_until<T>(
        &mut self,
        timeout: Duration,
        mut check: impl FnMut(&M, &mut VecDeque<M::Event>) -> Option<T>,
    ) -> Result<Option<T>, ClientError> {
        let deadline = self.poller.get_time() + convert_to_ns(timeout);
        let mut is_expired = false;
        loop {
            if let Some(value) = check(self.poller.get(0), &mut self.events) {
                return Ok(Some(value));
            }
            if let Some(reason) = &self.stop_reason {
                return Err(ClientError::Stopped(reason.clone()));
            }
            if is_expired {
                return Ok(None);
            }
            let remaining_ns = deadline.saturating_sub(self.poller.get_time());
            is_expired = remaining_ns == 0;
            self.poll(Duration::from_nanos(remaining_ns))?;
        }
    }

    /// Removes the first event from now on that satisfies `is_match`, leaving the others queued.
    fn wait_for_event(
        &mut self,
        timeout: Duration,
        is_match: impl Fn(&M::Event) -> bool,
    ) -> Result<Option<M::Event>, ClientError> {
        let mut checked_count = self.events.len();
        self.wait_until(timeout, |_, events| {
            let start = std::mem::replace(&mut checked_count, events.len());
            events.remove(start + events.range(start..).position(&is_match)?)
        })
    }

    fn create_timeout_error(&self, awaited: &'static str, timeout: Duration) -> ClientError {
        let last_failure = self.last_failure.as_ref().map(|(address, reason)| {
            match (reason, self.poller.get_last_error()) {
                (DisconnectReason::Closed, Some((address, error))) => (*address, error.to_string()),
                _ => (*address, reason.to_string()),
            }
        });
        ClientError::Timeout { awaited, timeout, last_failure }
    }
}

/// A blocking order session. Events stay queued until [`receive`](Self::receive) takes them.
pub struct Client {
    driver: Driver<SessionState>,
}

impl Client {
    /// Logs in, trying the gateways until `timeout`. See [`SessionState::new`] for `position`.
    pub fn connect(
        options: SessionOptions,
        position: Option<SessionPosition>,
        timeout: Duration,
    ) -> Result<Self, ClientError> {
        let mut driver = Driver::new(options.tls.clone(), |now| {
            SessionState::new(options, position, now, Timestamp(now))
        })?;
        driver.update(SessionState::connect);
        let mut client = Self { driver };
        client.wait_for_login(timeout)?;
        Ok(client)
    }

    /// Sends a request without waiting. Its outcome is a later event.
    pub fn send(&mut self, symbol: Symbol, action: Action) -> Result<SentRequest, ClientError> {
        Ok(self.driver.update(|session, now| session.send(now, symbol, action))?)
    }

    /// Sends a request and returns its outcome, which is then not queued as an event. `timeout`
    /// applies separately to the wait for a login and the wait for the outcome.
    pub fn submit(
        &mut self,
        symbol: Symbol,
        action: Action,
        timeout: Duration,
    ) -> Result<Outcome, ClientError> {
        match self.submit_once(symbol, action, timeout)? {
            // An earlier client used higher ids, which the attachment has revealed by now.
            Outcome::Invalid(RejectReason::DuplicateRequestId) => {
                self.submit_once(symbol, action, timeout)
            }
            outcome => Ok(outcome),
        }
    }

    /// Sends a mass cancel or kill switch request to every partition, repeats those that had no
    /// effect, and returns the number of canceled orders. Their reports stay queued as events.
    pub fn submit_everywhere(
        &mut self,
        action: ProtectionAction,
        timeout: Duration,
    ) -> Result<u64, ClientError> {
        let deadline = self.driver.poller.get_time() + convert_to_ns(timeout);
        let partition_count = self.get_state().get_position().last_report_numbers.len() as u16;
        let mut unsent = Vec::from_iter((0..partition_count).rev().map(PartitionId));
        let (mut sent, mut canceled_count) = (BTreeMap::new(), 0);
        let (mut retry_time, mut checked_count) = (0, self.driver.events.len());
        while !unsent.is_empty() || !sent.is_empty() {
            let now = self.driver.poller.get_time();
            if now >= deadline || self.driver.stop_reason.is_some() {
                let partitions =
                    unsent.into_iter().chain(sent.into_values()).map(|id| id.0).collect();
                let cause = self.driver.stop_reason.clone();
                return Err(ClientError::Incomplete { partitions, canceled_count, cause });
            }
            while now >= retry_time
                && self.get_state().is_logged_in()
                && let Some(partition) = unsent.pop()
            {
                let symbol = Symbol::create_wildcard(partition);
                sent.insert(self.send(symbol, Action::Protection(action))?.request_id, partition);
            }
            self.driver.poll(RETRY_INTERVAL)?;
            for event in self.driver.events.split_off(checked_count) {
                match (event.get_resolved_request_id().and_then(|id| sent.remove(&id)), event) {
                    (None, event) => self.driver.events.push_back(event),
                    (_, SessionEvent::Report { report, .. }) => {
                        if let ReportKind::MassCanceled { canceled_count: count, .. } = report.kind
                        {
                            canceled_count += count;
                        }
                    }
                    (Some(partition), _) => {
                        unsent.push(partition);
                        retry_time = now + convert_to_ns(RETRY_INTERVAL);
                    }
                }
            }
            checked_count = self.driver.events.len();
        }
        Ok(canceled_count)
    }

    /// Returns the next event, or `None` after `timeout`. A stop is an error, after all events.
    pub fn receive(&mut self, timeout: Duration) -> Result<Option<SessionEvent>, ClientError> {
        self.driver.wait_until(timeout, |_, events| events.pop_front())
    }

    /// Returns the session. Its position includes the events that are still queued.
    pub fn get_state(&self) -> &SessionState {
        self.driver.poller.get(0)
    }

    /// Logs out, and returns the events that were not taken and the position after them.
    pub fn log_out(mut self) -> Result<(Vec<SessionEvent>, SessionPosition), ClientError> {
        self.driver.update(SessionState::log_out);
        self.driver.wait_until(Duration::MAX, |session, _| session.is_stopped().then_some(()))?;
        let position = self.get_state().get_position().clone();
        Ok((self.driver.events.into(), position))
    }

    fn wait_for_login(&mut self, timeout: Duration) -> Result<(), ClientError> {
        (self.driver.wait_until(timeout, |session, _| session.is_logged_in().then_some(()))?)
            .ok_or_else(|| self.driver.create_timeout_error("login", timeout))
    }

    fn submit_once(
        &mut self,
        symbol: Symbol,
        action: Action,
        timeout: Duration,
    ) -> Result<Outcome, ClientError> {
        // The connection may have ended since the last call.
        self.driver.poll(Duration::ZERO)?;
        self.wait_for_login(timeout)?;
        let request_id = self.send(symbol, action)?.request_id;
        let is_outcome = |event: &SessionEvent| event.get_resolved_request_id() == Some(request_id);
        match self.driver.wait_for_event(timeout, is_outcome) {
            Ok(Some(SessionEvent::Report { report, .. })) => Ok(Outcome::Report(report)),
            Ok(Some(SessionEvent::Invalid { reason, .. })) => Ok(Outcome::Invalid(reason)),
            Ok(Some(SessionEvent::Refused { reason, retry_after, .. })) => {
                Ok(Outcome::Refused { reason, retry_after })
            }
            Ok(Some(SessionEvent::Voided { .. })) => Ok(Outcome::Voided),
            Ok(Some(event)) => unreachable!("{event:?} resolves request {request_id}"),
            Ok(None) => Err(ClientError::InDoubt { request_id, cause: None }),
            Err(error) => Err(ClientError::InDoubt { request_id, cause: Some(error.into()) }),
        }
    }
}

/// A blocking market-data subscriber.
pub struct Subscriber {
    driver: Driver<SubscriberState>,
    partition_count: u16,
}

impl Subscriber {
    /// Logs in and learns the channels, trying the addresses until `timeout`.
    pub fn connect(options: SubscriberOptions, timeout: Duration) -> Result<Self, ClientError> {
        let mut driver =
            Driver::new(options.tls.clone(), |now| SubscriberState::new(options, now))?;
        let partition_count = (driver
            .wait_until(timeout, |state, _| state.get_partition_count())?)
        .ok_or_else(|| driver.create_timeout_error("feed login", timeout))?;
        Ok(Self { driver, partition_count })
    }

    /// Returns the number of channels, the argument of [`Symbol::get_partition`].
    pub fn get_partition_count(&self) -> u16 {
        self.partition_count
    }

    /// Starts a channel's stream, replacing its earlier subscription.
    pub fn subscribe(
        &mut self,
        partition: PartitionId,
        subscription: impl Into<Subscription>,
    ) -> Result<(), ClientError> {
        Ok(self.driver.update(|state, now| state.subscribe(now, partition, subscription))?)
    }

    /// Returns a snapshot of `symbol`, with no instrument if it is not listed. This ends any
    /// subscription to its channel; to follow the book, subscribe from the snapshot's `next_number`.
    pub fn fetch_snapshot(
        &mut self,
        symbol: Symbol,
        timeout: Duration,
    ) -> Result<Snapshot, ClientError> {
        let partition = symbol.get_partition(self.partition_count);
        let start = Start::Snapshot(Some(symbol));
        self.subscribe(partition, Subscription { start, count: Some(0) })?;
        let is_snapshot = |event: &SubscriberEvent| match event {
            SubscriberEvent::Snapshot(snapshot) => snapshot.partition == partition,
            _ => false,
        };
        match self.driver.wait_for_event(timeout, is_snapshot)? {
            Some(SubscriberEvent::Snapshot(snapshot)) => Ok(snapshot),
            _ => Err(self.driver.create_timeout_error("snapshot", timeout)),
        }
    }

    /// Returns the next event, or `None` after `timeout`. A stop is an error, after all events.
    pub fn receive(&mut self, timeout: Duration) -> Result<Option<SubscriberEvent>, ClientError> {
        self.driver.wait_until(timeout, |_, events| events.pop_front())
    }
}
