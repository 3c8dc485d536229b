//! The event loop behind a blocking wrapper.

use super::{ClientError, compute_reconnect_timeout};
use crate::{
    DisconnectReason, NameLookup, Poller, SessionEvent, StateMachine, SubscriberEvent, TlsOptions,
    machine::convert_to_ns,
};
use lotus_types::Symbol;
use std::collections::{BTreeSet, VecDeque};
use std::{io, net::SocketAddr, time::Duration};

/// The names that one round trip asks for.
const NAME_BATCH_LENGTH: usize = 1024;
pub(super) const NAME_RETRY_INTERVAL: Duration = Duration::from_millis(200);
const NAME_ATTEMPT_COUNT: usize = 10;

/// An event that may report the end of a connection.
pub(super) trait Event {
    /// Returns the node, or `None` for a permanent stop, and the reason.
    fn get_failure(&self) -> Option<(Option<SocketAddr>, &DisconnectReason)>;

    /// Iterates over the instruments that the event names.
    fn iterate_symbols(&self) -> impl Iterator<Item = Symbol>;
}

/// A machine behind a blocking wrapper.
pub(super) trait Machine: StateMachine<Event: Event> + NameLookup {
    /// Tells the machine that `event` is queued for the application.
    fn acknowledge_event(&mut self, _event: &Self::Event) {}
}

impl Machine for crate::SubscriberState {}

impl Machine for crate::SessionState {
    /// The client returns an unknown outcome as an error, which no application can miss.
    fn acknowledge_event(&mut self, event: &SessionEvent) {
        if let Some(request_id) = event.get_unknown_request_id() {
            self.acknowledge_unknown_outcome(request_id);
        }
    }
}

impl Event for SessionEvent {
    fn iterate_symbols(&self) -> impl Iterator<Item = Symbol> {
        match self {
            Self::Report { report, .. } => Some(report.symbol),
            _ => None,
        }
        .into_iter()
    }

    fn get_failure(&self) -> Option<(Option<SocketAddr>, &DisconnectReason)> {
        match self {
            Self::Disconnected { gateway, reason } => Some((Some(*gateway), reason)),
            Self::Stopped(reason) => Some((None, reason)),
            _ => None,
        }
    }
}

impl Event for SubscriberEvent {
    fn iterate_symbols(&self) -> impl Iterator<Item = Symbol> {
        let (symbol, books) = match self {
            Self::Message { message, .. } => (Some(message.symbol), &[][..]),
            Self::DropCopy { copy, .. } => (Some(copy.report.symbol), &[][..]),
            Self::Snapshot(snapshot) => (None, &snapshot.instruments[..]),
            _ => (None, &[][..]),
        };
        let trades = if let Self::Trades(page) = self { &page.trades[..] } else { &[] };
        (symbol.into_iter().chain(books.iter().map(|book| book.instrument.symbol)))
            .chain(trades.iter().map(|trade| trade.report.symbol))
    }

    fn get_failure(&self) -> Option<(Option<SocketAddr>, &DisconnectReason)> {
        match self {
            Self::Disconnected { address, reason } => Some((Some(*address), reason)),
            Self::Stopped(reason) => Some((None, reason)),
            _ => None,
        }
    }
}

/// A poller with one machine, and the events that the application has not taken.
pub(super) struct Driver<M: StateMachine> {
    pub poller: Poller<M>,
    pub events: VecDeque<M::Event>,
    last_failure: Option<(SocketAddr, DisconnectReason)>,
    pub stop_reason: Option<DisconnectReason>,
}

impl<M: Machine> Driver<M> {
    pub fn new(tls: TlsOptions, create_machine: impl FnOnce(u64) -> M) -> io::Result<Self> {
        let mut poller = Poller::with_tls(&tls)?;
        poller.add(create_machine(poller.get_time()));
        Ok(Self { poller, events: VecDeque::new(), last_failure: None, stop_reason: None })
    }

    /// Calls the machine with the current time and executes its commands.
    pub fn update<T>(&mut self, call: impl FnOnce(&mut M, u64) -> T) -> T {
        let now = self.poller.get_time();
        let result = call(self.poller.get_mut(0), now);
        self.poller.flush();
        result
    }

    pub fn poll(&mut self, timeout: Duration) -> io::Result<()> {
        let previous_count = self.events.len();
        let result = self.poller.poll(timeout, |_, _, event| {
            match event.get_failure() {
                Some((None, reason)) => return self.stop_reason = Some(reason.clone()),
                Some((Some(address), reason)) => {
                    self.last_failure = Some((address, reason.clone()));
                }
                None => {}
            }
            self.events.push_back(event);
        });
        let machine = self.poller.get_mut(0);
        self.events.range(previous_count..).for_each(|event| machine.acknowledge_event(event));
        self.poller.flush();
        result
    }

    /// Polls without waiting if a timer is due. A call that finds its result queued needs this.
    pub fn run_due_timers(&mut self) -> io::Result<()> {
        match self.poller.get(0).get_next_deadline() {
            Some(deadline) if deadline <= self.poller.get_time() => self.poll(Duration::ZERO),
            _ => Ok(()),
        }
    }

    /// Polls until `check` returns a value, or returns `None` after `timeout` and at least one poll.
    pub fn wait_until<T>(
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

    /// Polls while `is_waiting`, for at most `timeout`. A stop is left for after the queued events.
    pub fn poll_while(
        &mut self,
        timeout: Duration,
        is_waiting: impl Fn(&M, &VecDeque<M::Event>) -> bool,
    ) -> Result<(), ClientError> {
        match self
            .wait_until(timeout, |machine, events| (!is_waiting(machine, events)).then_some(()))
        {
            Ok(_) | Err(ClientError::Stopped(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Returns the next queued event without reading the clock, which would cost more than the
    /// event. Returns `None` if a timer is due at `now`, if the application has paused since
    /// `last_receive_time`, or if the event lacks a name. Otherwise it updates that time.
    #[inline]
    pub fn take_ready_event(&mut self, now: u64, last_receive_time: &mut u64) -> Option<M::Event> {
        let machine = self.poller.get(0);
        let is_ready = compute_reconnect_timeout(now - *last_receive_time).is_none()
            && machine.get_next_deadline().is_none_or(|deadline| deadline > now)
            && !self.events.front()?.iterate_symbols().any(|symbol| machine.needs_name(symbol));
        is_ready.then(|| {
            *last_receive_time = now;
            self.events.pop_front()
        })?
    }

    /// Like [`wait_until`](Self::wait_until) for the next event, whose names it also fetches.
    pub fn receive_event(&mut self, timeout: Duration) -> Result<Option<M::Event>, ClientError> {
        let event = self.wait_until(timeout, |_, events| events.pop_front())?;
        if let Some(event) = &event
            && event.iterate_symbols().any(|symbol| self.poller.get(0).needs_name(symbol))
        {
            let queued = self.events.iter().take(NAME_BATCH_LENGTH);
            let symbols = [event].into_iter().chain(queued).flat_map(Event::iterate_symbols);
            self.fetch_names(symbols.collect());
        }
        Ok(event)
    }

    /// Gives up if no node answers for 2 s. The remaining `symbols` then display as keys.
    pub fn fetch_names(&mut self, symbols: BTreeSet<Symbol>) {
        for batch in Vec::from_iter(symbols).chunks(NAME_BATCH_LENGTH) {
            let find_missing = |machine: &M| {
                Vec::from_iter(batch.iter().copied().filter(|&symbol| machine.needs_name(symbol)))
            };
            for attempt in 0..=NAME_ATTEMPT_COUNT {
                let missing = find_missing(self.poller.get(0));
                let Some(&last) = missing.last() else { break };
                self.update(|machine, now| {
                    missing.iter().for_each(|&it| machine.request_name(now, it))
                });
                let is_waiting = |machine: &M, _: &_| machine.needs_name(last);
                // The next call of the application reports an error again.
                if attempt == NAME_ATTEMPT_COUNT
                    || self.poll_while(NAME_RETRY_INTERVAL, is_waiting).is_err()
                {
                    return;
                }
            }
        }
    }

    pub fn get_elapsed_time(&self, start_time: u64) -> Duration {
        Duration::from_nanos(self.poller.get_time() - start_time)
    }

    /// Removes the first event from now on that satisfies `is_match`, leaving the others queued.
    pub fn wait_for_event(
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

    pub fn create_timeout_error(&self, awaited: &'static str, timeout: Duration) -> ClientError {
        let last_failure = self.last_failure.as_ref().map(|(address, reason)| {
            match (reason, self.poller.get_last_error()) {
                (DisconnectReason::Closed, Some((address, error))) => (*address, error.to_string()),
                _ => (*address, reason.to_string()),
            }
        });
        ClientError::Timeout { awaited, timeout, last_failure }
    }
}
