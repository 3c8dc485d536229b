//! The blocking order session.

use super::pause::{FAILOVER_TIMEOUT, compute_reconnect_timeout};
use super::{ClientError, driver::Driver};
use crate::machine::convert_to_ns;
use crate::session::RETRY_INTERVAL;
use crate::{SentRequest, SessionEvent, SessionOptions, SessionPosition, SessionState};
use lotus_types::{
    Action, PartitionId, ProtectionAction, QuoteEntry, RefuseReason, RejectReason, Report,
    ReportKind, RequestId, Symbol, Timestamp,
};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A partition that has not started after the time of a failover is unavailable.
const START_TIMEOUT: Duration = Duration::from_secs(1);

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

/// A blocking order session. Events stay queued until [`receive`](Self::receive) takes them.
pub struct Client {
    driver: Driver<SessionState>,
    /// When [`receive`](Self::receive) last returned.
    last_receive_time: u64,
    /// The requests whose outcome an error has declared unknown.
    in_doubt_ids: BTreeSet<RequestId>,
}

impl Client {
    /// Logs in, trying the gateways until `timeout`. See [`SessionState::new`] for `position`.
    /// After a slow login it also waits until [the link is measured](SessionState::is_link_measured),
    /// and with `skips_replay` [for the start](Self::wait_for_start) of every partition.
    pub fn connect(
        options: SessionOptions,
        position: Option<SessionPosition>,
        timeout: Duration,
    ) -> Result<Self, ClientError> {
        let mut client = Self::log_in(options, position, timeout)?;
        let elapsed_time = client.driver.get_elapsed_time(client.last_receive_time);
        client.wait_for_start(None, timeout.saturating_sub(elapsed_time))?;
        Ok(client)
    }

    /// Like [`connect`](Self::connect), without waiting for any partition's start.
    pub fn log_in(
        options: SessionOptions,
        position: Option<SessionPosition>,
        timeout: Duration,
    ) -> Result<Self, ClientError> {
        let mut driver = Driver::new(options.tls.clone(), |now| {
            SessionState::new(options, position, now, Timestamp(now))
        })?;
        driver.update(SessionState::connect);
        let mut client = Self {
            last_receive_time: driver.poller.get_time(),
            driver,
            in_doubt_ids: BTreeSet::new(),
        };
        client.wait_for_login(timeout)?;
        // A session that stays unmeasured is safe to use, and a later call reports any stop.
        let elapsed_ns = client.driver.poller.get_time() - client.last_receive_time;
        let timeout = timeout.saturating_sub(Duration::from_nanos(elapsed_ns));
        let _ =
            client.driver.wait_until(timeout, |state, _| state.is_link_measured().then_some(()));
        Ok(client)
    }

    /// With [`skips_replay`](SessionOptions::skips_replay), waits for the first `ReplayComplete` of the
    /// partition of `symbol`, or of all. It leaves out a partition that one connection has not reached
    /// within a second plus the order deadline. It fails if `timeout` ends without a login.
    pub fn wait_for_start(
        &mut self,
        symbol: Option<Symbol>,
        timeout: Duration,
    ) -> Result<(), ClientError> {
        let start_time = self.driver.poller.get_time();
        let partition = symbol.map(|symbol| symbol.get_partition(self.get_partition_count()));
        let has_started = |state: &SessionState| {
            let unstarted = &state.get_position().unstarted_partitions;
            partition.map_or(unstarted.is_empty(), |partition| !unstarted.contains(&partition))
        };
        let get_remaining_time =
            |client: &Self| timeout.saturating_sub(client.driver.get_elapsed_time(start_time));
        while !has_started(self.get_state()) {
            self.wait_for_login(get_remaining_time(self))?;
            let start_timeout = START_TIMEOUT + self.get_state().get_order_deadline();
            let result = self
                .driver
                .wait_until(start_timeout.min(get_remaining_time(self)), |state, _| {
                    (has_started(state) || !state.is_logged_in()).then_some(())
                })?;
            if result.is_none() {
                break;
            }
        }
        Ok(())
    }

    /// Sends a request, and waits only if the session is changing gateways. Its outcome is a later
    /// event.
    pub fn send(&mut self, symbol: Symbol, action: Action) -> Result<SentRequest, ClientError> {
        let sent = self.driver.update(|session, now| session.send(now, symbol, action))?;
        self.finish_send(sent)
    }

    /// Like [`send`](Self::send), for any number of quote `entries`. Returns one request for each
    /// partition and 256 entries, with those entries. After an error, some may have been sent.
    ///
    /// To cancel all quotes, pass a mass cancel with [`CancelScope::Quotes`](lotus_types::CancelScope::Quotes)
    /// to [`submit_everywhere`](Self::submit_everywhere).
    pub fn send_quotes(
        &mut self,
        entries: &[QuoteEntry],
    ) -> Result<Vec<(SentRequest, Vec<QuoteEntry>)>, ClientError> {
        let sent = self.driver.update(|session, now| {
            let parts = session.split_quotes(entries)?.into_iter();
            let sent = parts.map(|part| Ok((session.send_quotes(now, part.clone())?, part)));
            sent.collect::<Result<_, crate::SendError>>()
        })?;
        self.finish_send(sent)
    }

    fn finish_send<T>(&mut self, sent: T) -> Result<T, ClientError> {
        // The request has been sent, so an error must not say otherwise. The next poll repeats it.
        let _ = self.driver.run_due_timers();
        while self.get_state().has_held_requests() {
            self.driver.poll(RETRY_INTERVAL)?;
        }
        Ok(sent)
    }

    /// Sends a request and returns its outcome, which is then not queued as an event. `timeout`
    /// applies separately to the wait for a login and the wait for the outcome.
    ///
    /// The [lifetime](SessionOptions::order_lifetime) of a new order or replace starts with this
    /// call. If it ends before a login, the request is not sent and the outcome is `Refused`.
    pub fn submit(
        &mut self,
        symbol: Symbol,
        action: Action,
        timeout: Duration,
    ) -> Result<Outcome, ClientError> {
        self.submit_with(action, timeout, |session, now, start_time| {
            session.send_with_start_time(now, symbol, action, start_time)
        })
    }

    /// Like [`submit`](Self::submit), for a mass quote with up to 256 `entries` of one partition, such
    /// as those of a product. Its `QuoteRejected` reports stay queued as events.
    pub fn submit_quotes(
        &mut self,
        entries: &[QuoteEntry],
        timeout: Duration,
    ) -> Result<Outcome, ClientError> {
        self.submit_with(Action::create_mass_quote(entries), timeout, |session, now, start_time| {
            session.send_quotes_with_start_time(now, entries.to_vec(), start_time)
        })
    }

    /// `send` gets the present time and that of this call.
    fn submit_with(
        &mut self,
        action: Action,
        timeout: Duration,
        send: impl FnOnce(&mut SessionState, u64, u64) -> Result<SentRequest, crate::SendError>,
    ) -> Result<Outcome, ClientError> {
        let start_time = self.driver.poller.get_time();
        // The connection may have ended since the last call.
        self.driver.poll(Duration::ZERO)?;
        let expiry = self.get_state().compute_expiry(start_time, &action);
        let get_remaining_lifetime = |client: &Self| {
            let now = client.driver.poller.get_time();
            expiry.map_or(Duration::MAX, |time| Duration::from_nanos(time.saturating_sub(now)))
        };
        match self.wait_for_login(timeout.min(get_remaining_lifetime(self))) {
            Err(ClientError::Timeout { .. }) if get_remaining_lifetime(self).is_zero() => {
                let reason = RefuseReason::Unavailable;
                return Ok(Outcome::Refused { reason, retry_after: RETRY_INTERVAL });
            }
            result => result?,
        }
        let SentRequest { request_id, .. } =
            self.driver.update(|session, now| send(session, now, start_time))?;
        let is_outcome = |event: &SessionEvent| get_finished_request_id(event) == Some(request_id);
        match self.driver.wait_for_event(timeout, is_outcome) {
            Ok(Some(SessionEvent::Report { report, .. })) => Ok(Outcome::Report(report)),
            Ok(Some(SessionEvent::Invalid { reason, .. })) => Ok(Outcome::Invalid(reason)),
            Ok(Some(SessionEvent::Refused { reason, retry_after, .. })) => {
                Ok(Outcome::Refused { reason, retry_after })
            }
            Ok(Some(SessionEvent::Voided { .. })) => Ok(Outcome::Voided),
            result => {
                self.in_doubt_ids.insert(request_id);
                // An application that waits for the late outcome learns that it has expired.
                let cause = result.map(|event| self.driver.events.extend(event)).err();
                Err(ClientError::InDoubt { request_id, cause: cause.map(Box::new) })
            }
        }
    }

    /// Sends a mass cancel, kill switch or limit request to every partition, repeats those that may
    /// have had no effect, and returns the number of canceled orders. Their reports stay queued as events.
    pub fn submit_everywhere(
        &mut self,
        action: ProtectionAction,
        timeout: Duration,
    ) -> Result<u64, ClientError> {
        Ok(self.fetch_reports_everywhere(action, timeout)?.0)
    }

    /// Like [`submit_everywhere`](Self::submit_everywhere), and also returns the report with which
    /// each partition has answered, in order of partition.
    pub fn fetch_reports_everywhere(
        &mut self,
        action: ProtectionAction,
        timeout: Duration,
    ) -> Result<(u64, Vec<Report>), ClientError> {
        let deadline = self.driver.poller.get_time() + convert_to_ns(timeout);
        let mut reports = BTreeMap::new();
        let partition_count = self.get_partition_count();
        let mut unsent = Vec::from_iter((0..partition_count).rev().map(PartitionId));
        let (mut sent, mut canceled_count) = (BTreeMap::new(), 0);
        let (mut retry_time, mut checked_count) = (0, self.driver.events.len());
        while !unsent.is_empty() || !sent.is_empty() {
            let now = self.driver.poller.get_time();
            if now >= deadline || self.driver.stop_reason.is_some() {
                self.in_doubt_ids.extend(sent.keys());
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
                match (get_finished_request_id(&event).and_then(|id| sent.remove(&id)), event) {
                    (None, event) => self.driver.events.push_back(event),
                    (Some(partition), SessionEvent::Report { report, .. }) => {
                        reports.insert(partition, report);
                        if let ReportKind::MassCanceled { canceled_count: count, .. }
                        | ReportKind::KillSwitchState { canceled_count: count, .. } = report.kind
                        {
                            canceled_count += count;
                        } else if let ReportKind::Rejected { reason, .. } = report.kind {
                            self.in_doubt_ids.extend(sent.keys());
                            return Err(ClientError::Rejected(reason));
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
        Ok((canceled_count, reports.into_values().collect()))
    }

    /// Returns an `OrderStatus` for each live order of the session in `symbol`, which may be a
    /// [wildcard](Symbol::create_wildcard), or else the outcome that kept the venue from listing them.
    pub fn list_open_orders(
        &mut self,
        symbol: Symbol,
        timeout: Duration,
    ) -> Result<Result<Vec<Report>, Outcome>, ClientError> {
        let action = Action::Protection(ProtectionAction::MassStatus { side: None });
        let outcome = self.submit(symbol, action, timeout)?;
        Ok(self.take_listed_orders(outcome))
    }

    /// Like [`list_open_orders`](Self::list_open_orders), from the `outcome` that
    /// [`submit`](Self::submit) has just returned for a mass status request.
    pub fn take_listed_orders(&mut self, outcome: Outcome) -> Result<Vec<Report>, Outcome> {
        let Outcome::Report(last) = outcome else { return Err(outcome) };
        let mut reports = match last.kind {
            ReportKind::OrderStatus { .. } => vec![last],
            ReportKind::Rejected { reason: RejectReason::UnknownOrder, .. } => {
                return Ok(Vec::new());
            }
            _ => return Err(outcome),
        };
        let partition_count = self.get_partition_count();
        for event in std::mem::take(&mut self.driver.events).into_iter().rev() {
            match event {
                SessionEvent::Report { partition, report, .. }
                    if partition == last.symbol.get_partition(partition_count)
                        && report.number + reports.len() as u64 == last.number
                        && matches!(
                            report.kind,
                            ReportKind::OrderStatus { request_id: RequestId(0), .. }
                        ) =>
                {
                    reports.push(report)
                }
                event => self.driver.events.push_front(event),
            }
        }
        reports.reverse();
        self.driver.fetch_names(reports.iter().map(|report| report.symbol).collect());
        Ok(reports)
    }

    /// Returns the next event, or `None` after `timeout`. A stop is an error, after all events.
    /// So is an expired outcome, [`InDoubt`](ClientError::InDoubt), after which the session continues.
    ///
    /// A call that comes over 50 ms after the previous one also awaits the reply to a heartbeat that
    /// is due, and any failover. It can then exceed `timeout`: normally by a round trip once in each
    /// heartbeat interval, and by at most 2 s.
    pub fn receive(&mut self, timeout: Duration) -> Result<Option<SessionEvent>, ClientError> {
        let start_time = self.driver.poller.get_time();
        if let Some(event) = self.driver.take_ready_event(start_time, &mut self.last_receive_time) {
            return check_outcome(event).map(Some);
        }
        self.maintain_connection(start_time - self.last_receive_time)?;
        let timeout = timeout.saturating_sub(self.driver.get_elapsed_time(start_time));
        let result = self.driver.receive_event(timeout);
        self.last_receive_time = self.driver.poller.get_time();
        result?.map(check_outcome).transpose()
    }

    /// Returns the venue's number of partitions, the argument of [`Symbol::get_partition`].
    pub fn get_partition_count(&self) -> u16 {
        self.get_state().get_position().last_report_numbers.len() as u16
    }

    /// Returns the session. Its position includes the events that are still queued.
    pub fn get_state(&self) -> &SessionState {
        self.driver.poller.get(0)
    }

    /// Logs out, and returns the events that were not taken and the position after them.
    ///
    /// It first waits for the outcomes of [`send`](Self::send), for up to 2 s plus the
    /// [login timeout](SessionOptions::login_timeout). If any is missing, the error is
    /// [`InDoubtAtLogout`](ClientError::InDoubtAtLogout), which has the events and the position.
    pub fn log_out(mut self) -> Result<(Vec<SessionEvent>, SessionPosition), ClientError> {
        let is_awaited = |id: &RequestId| !self.in_doubt_ids.contains(id);
        // A gateway answers a logout at once, and drops the outcomes that it still awaits.
        let timeout = self.get_state().get_login_timeout().saturating_add(FAILOVER_TIMEOUT);
        let result = self.driver.wait_until(timeout, |session, _| {
            session.iterate_outstanding_ids().find(is_awaited).is_none().then_some(())
        });
        self.driver.update(SessionState::log_out);
        self.driver.wait_until(Duration::MAX, |session, _| session.is_stopped().then_some(()))?;
        let unknown_ids =
            self.driver.events.iter().filter_map(SessionEvent::get_unknown_request_id);
        let mut request_ids = Vec::from_iter(
            self.get_state().iterate_outstanding_ids().chain(unknown_ids).filter(is_awaited),
        );
        request_ids.sort_unstable();
        let position = self.get_state().get_position().clone();
        let (events, cause) = (self.driver.events.into(), result.err().map(Box::new));
        match request_ids.is_empty() {
            true => Ok((events, position)),
            false => Err(ClientError::InDoubtAtLogout { request_ids, events, position, cause }),
        }
    }

    /// Runs the timers that are due, or would be during another pause of `pause_ns`.
    fn maintain_connection(&mut self, pause_ns: u64) -> Result<(), ClientError> {
        let Some(reconnect_timeout) = compute_reconnect_timeout(pause_ns) else {
            return Ok(self.driver.run_due_timers()?);
        };
        self.driver.update(|session, now| session.advance_heartbeat(now, now + pause_ns));
        self.driver.poll(Duration::ZERO)?;
        let start_time = self.driver.poller.get_time();
        self.driver.poll_while(FAILOVER_TIMEOUT, |session, _| session.is_awaiting_gateway())?;
        let timeout = reconnect_timeout.saturating_sub(self.driver.get_elapsed_time(start_time));
        self.driver.poll_while(timeout, |session, _| !session.is_logged_in())
    }

    fn wait_for_login(&mut self, timeout: Duration) -> Result<(), ClientError> {
        let result =
            self.driver.wait_until(timeout, |state, _| state.is_logged_in().then_some(()))?;
        result.ok_or_else(|| self.driver.create_timeout_error("login", timeout))
    }
}

/// Returns the request that gets no further event after `event`.
fn get_finished_request_id(event: &SessionEvent) -> Option<RequestId> {
    event.get_resolved_request_id().or(event.get_unknown_request_id())
}

#[inline]
fn check_outcome(event: SessionEvent) -> Result<SessionEvent, ClientError> {
    match event.get_unknown_request_id() {
        Some(request_id) => Err(ClientError::InDoubt { request_id, cause: None }),
        None => Ok(event),
    }
}
