//! A member session that sends requests open loop and records everything.

use super::quoter::{QuoteRequest, Quoter};
use super::{ClientContext, Driver, Workload};
use crate::clock::WALL_TIME_ORIGIN;
use crate::fix::Garbler;
use crate::network::HostIndex;
use crate::random::{MILLISECOND, Random};
use lotus_check::{SentRequest, SessionEvent as Recorded};
use lotus_client::{GatewayDirectory, OrderSession, SessionAnomaly, SessionEvent};
use lotus_types::{
    Action, NodeId, PartitionId, QuoteEntry, Report, ReportKind, Request, RequestId, SessionId,
    Symbol, Timestamp,
};
use std::collections::BTreeMap;

/// The traffic of one member.
#[derive(Clone, Copy, Debug)]
pub(crate) struct MemberOptions {
    /// Mean time between bursts.
    pub burst_interval: u64,
    pub max_burst_size: u64,
    /// The share of bursts after which the member logs in again at once.
    pub reconnect_percent: u32,
}

pub(crate) struct Member {
    session: SessionId,
    driver: Driver<OrderSession>,
    options: MemberOptions,
    workload: Workload,
    random: Random,
    /// `None` while the member sends only what it is told to.
    next_burst_time: Option<u64>,
    /// The member does not run before this time.
    paused_until: u64,
    /// Whether the member continues as a new process once it has every outcome.
    is_restart_due: bool,
    restart_count: u32,
    /// The last accepted order of each partition.
    last_accepted: Vec<Option<RequestId>>,
    /// Every report, in order of arrival.
    pub reports: Vec<Report>,
    /// The last number of each range of reports that the venue has declared expired.
    pub expired_numbers: Vec<(PartitionId, u64)>,
    /// The requests without an outcome.
    send_times: BTreeMap<RequestId, u64>,
    /// The time that each journaled request waited for its outcome.
    pub latencies: Vec<u64>,
}

impl Member {
    pub fn new(
        host: HostIndex,
        session: SessionId,
        (mut state, garbler): (OrderSession, Option<Garbler>),
        options: MemberOptions,
        workload: Workload,
        random: Random,
    ) -> Self {
        state.connect(0);
        Self {
            session,
            driver: Driver { garbler, ..Driver::new(host, state) },
            options,
            workload,
            random,
            next_burst_time: None,
            paused_until: 0,
            is_restart_due: false,
            restart_count: 0,
            last_accepted: Vec::new(),
            reports: Vec::new(),
            expired_numbers: Vec::new(),
            send_times: BTreeMap::new(),
            latencies: Vec::new(),
        }
    }

    pub fn lose_connections(&mut self) {
        self.driver.lose_connections();
    }

    pub fn get_session(&self) -> SessionId {
        self.session
    }

    pub fn get_gateway(&self) -> std::net::SocketAddr {
        self.driver.machine.get_gateway()
    }

    #[cfg(test)]
    pub fn get_outstanding_count(&self) -> usize {
        self.driver.machine.get_outstanding_count()
    }

    /// Makes a native session use `directory`, or its own if that is `None`, which is then set.
    pub fn share_directory(&mut self, directory: &mut Option<GatewayDirectory>) {
        if let OrderSession::Native(state) = &mut self.driver.machine {
            state.set_directory(
                directory.get_or_insert_with(|| state.get_directory().clone()).clone(),
            );
        }
    }

    pub fn replace_session(&mut self, mut state: OrderSession, context: &mut ClientContext<'_>) {
        let mut directory = None;
        self.share_directory(&mut directory);
        self.disconnect(context);
        self.driver.flush(context.network, context.now);
        state.connect(context.now);
        self.driver.machine = state;
        self.share_directory(&mut directory);
    }

    /// Continues a native session from its position, so that it is issued new request ids.
    fn restart_process(&mut self, context: &mut ClientContext<'_>) {
        self.is_restart_due = false;
        let OrderSession::Native(state) = &self.driver.machine else { return };
        self.restart_count += 1;
        let (options, position) = (state.get_options().clone(), state.get_position().clone());
        let wall_time = Timestamp(WALL_TIME_ORIGIN + context.now);
        let state =
            lotus_client::SessionState::new(options, Some(position), context.now, wall_time);
        self.replace_session(OrderSession::Native(state), context);
    }

    /// Returns whether the member has every outcome and has completed every replay.
    pub fn is_idle(&self) -> bool {
        self.driver.machine.is_replay_complete() && self.driver.machine.get_outstanding_count() == 0
    }

    /// Damages the next FIX message that contains each `tag=value` of `fields`.
    #[cfg(test)]
    pub fn garble_messages(&mut self, fields: &[&'static str]) {
        self.driver.garbler.as_mut().expect("the member uses FIX").scripted_fields.extend(fields);
    }

    /// Returns the FIX messages of both directions since the last call.
    #[cfg(test)]
    pub fn take_transcript(&mut self) -> String {
        let garbler = self.driver.garbler.as_mut().expect("the member uses FIX");
        garbler.transcript.replace(String::new()).unwrap_or_default()
    }

    /// Continues the native session in a new process that knows only the gateway at `address`.
    #[cfg(test)]
    pub fn restart_at_gateway(
        &mut self,
        address: std::net::SocketAddr,
        context: &mut ClientContext<'_>,
    ) {
        let credentials =
            lotus_client::Credentials { session: self.session, secret: crate::plan::SECRET };
        let options = lotus_client::SessionOptions::new([address], credentials);
        let position = self.driver.machine.get_position().cloned();
        let wall_time = Timestamp(WALL_TIME_ORIGIN + context.now);
        let state = lotus_client::SessionState::new(options, position, context.now, wall_time);
        self.replace_session(OrderSession::Native(state), context);
    }

    pub fn get_last_request_id(&self) -> RequestId {
        self.driver.machine.get_position().expect("the member is native").last_request_id
    }

    #[cfg(test)]
    pub fn is_logged_in(&self) -> bool {
        self.driver.machine.is_logged_in()
    }

    pub fn get_last_accepted(&self, partition: PartitionId) -> Option<RequestId> {
        self.last_accepted.get(usize::from(partition.0)).copied().flatten()
    }

    pub fn set_trading(&mut self, is_trading: bool, context: &mut ClientContext<'_>) {
        self.next_burst_time = is_trading.then_some(context.now);
        context.network.wake_host(self.driver.host, context.now);
    }

    pub fn pause_until(&mut self, time: u64, context: &mut ClientContext<'_>) {
        self.paused_until = time;
        context.network.wake_host(self.driver.host, time);
    }

    /// Drops the connection, or logs out if `is_graceful`, and logs in again.
    pub fn reconnect(&mut self, is_graceful: bool, context: &mut ClientContext<'_>) {
        if is_graceful {
            self.driver.machine.log_out(context.now);
        } else {
            self.driver.machine.disconnect();
        }
        self.driver.machine.connect(context.now);
        context.network.wake_host(self.driver.host, context.now);
    }

    /// Drops the connection until the next [`reconnect`](Self::reconnect).
    pub fn disconnect(&mut self, context: &mut ClientContext<'_>) {
        self.driver.machine.disconnect();
        context.network.wake_host(self.driver.host, context.now);
    }

    pub fn send_burst(&mut self, request_count: u64, context: &mut ClientContext<'_>) {
        for _ in 0..request_count {
            let is_fix = matches!(self.driver.machine, OrderSession::Fix(_));
            let quoter = self.workload.quoter.as_mut().filter(|_| !is_fix);
            match quoter.and_then(Quoter::generate_request) {
                Some(QuoteRequest::Entries(entries)) => self.send_quotes(&entries, context),
                Some(QuoteRequest::Other(symbol, action)) => {
                    self.send_request(symbol, action, context)
                }
                None => {
                    let (symbol, action) = self.workload.generate_request(is_fix);
                    self.send_request(symbol, action, context);
                }
            }
        }
    }

    /// Sends mass quotes unless the member is disconnected or uses FIX.
    pub fn send_quotes(&mut self, entries: &[QuoteEntry], context: &mut ClientContext<'_>) {
        let OrderSession::Native(state) = &self.driver.machine else { return };
        for part in state.split_quotes(entries).unwrap_or_default() {
            let action = Action::create_mass_quote(&part);
            if let Ok(sent) = self.driver.machine.send_quotes(context.now, part) {
                self.record_request(sent, Symbol::create_wildcard(sent.partition), action, context);
            }
        }
    }

    /// Sends a request unless the member is disconnected.
    pub fn send_request(
        &mut self,
        symbol: Symbol,
        action: Action,
        context: &mut ClientContext<'_>,
    ) {
        if let Ok(sent) = self.driver.machine.send(context.now, symbol, action) {
            self.record_request(sent, symbol, action, context);
        }
    }

    fn record_request(
        &mut self,
        sent: lotus_client::SentRequest,
        symbol: Symbol,
        action: Action,
        context: &mut ClientContext<'_>,
    ) {
        self.send_times.insert(sent.request_id, context.now);
        let convert_time = |time| Timestamp(WALL_TIME_ORIGIN + time);
        let event = Recorded::Sent(SentRequest {
            request: Request { request_id: sent.request_id, symbol, action },
            connection: sent.connection ^ self.restart_count.reverse_bits(),
            sent_at: convert_time(context.now),
            expiry: sent.latest_expiry.map(convert_time),
        });
        self.record_event(sent.partition, event, context);
        context.network.wake_host(self.driver.host, context.now);
    }

    pub fn run(&mut self, context: &mut ClientContext<'_>) {
        let (host, now) = (self.driver.host, context.now);
        if now < self.paused_until {
            return context.network.wake_host(host, self.paused_until);
        }
        for event in self.driver.poll_events(context.network, now) {
            self.handle_event(event, context);
        }
        if self.is_restart_due && self.next_burst_time.is_some() && self.is_idle() {
            self.restart_process(context);
        }
        if self.next_burst_time.is_some_and(|time| time <= now) {
            let request_count = self.random.draw_logarithmic(1..=self.options.max_burst_size);
            self.send_burst(request_count, context);
            let percent = self.options.reconnect_percent;
            if percent > 0 && self.driver.machine.is_logged_in() && self.random.draw_chance(percent)
            {
                let is_graceful = self.random.draw_chance(50);
                self.reconnect(is_graceful, context);
                self.is_restart_due = is_graceful;
            }
            // A short gap sends the next burst while this one is in flight.
            let max_gap = match self.random.draw_chance(30) {
                true => MILLISECOND,
                false => 3 * self.options.burst_interval,
            };
            self.next_burst_time = Some(now + self.random.draw_uniform(1..=max_gap));
        }
        context.network.wake_host(host, self.next_burst_time.unwrap_or(u64::MAX));
        if let Some(garbler) = &mut self.driver.garbler {
            garbler.is_enabled = self.driver.machine.is_logged_in();
        }
        self.record_offline_intervals(context);
        self.driver.flush(context.network, now);
        self.record_offline_intervals(context);
    }

    fn record_offline_intervals(&mut self, context: &mut ClientContext<'_>) {
        let is_logged_in = self.driver.machine.is_logged_in();
        for (host, interval) in self.driver.take_offline_intervals(is_logged_in, context.now) {
            let [start, end] =
                [interval.start, interval.end].map(|time| Timestamp(WALL_TIME_ORIGIN + time));
            context.recording.record_offline_interval(
                self.session,
                NodeId(host as u16),
                start..end,
            );
        }
    }

    fn handle_event(&mut self, event: SessionEvent, context: &mut ClientContext<'_>) {
        let send_time = event.get_resolved_request_id().and_then(|id| self.send_times.remove(&id));
        let is_journaled = matches!(event, SessionEvent::Report { .. });
        self.latencies.extend(send_time.filter(|_| is_journaled).map(|time| context.now - time));
        let (partition, recorded) = match event {
            SessionEvent::Report { partition, report, .. } => {
                if let ReportKind::Accepted { request_id, .. } = report.kind {
                    self.last_accepted[usize::from(partition.0)] = Some(request_id);
                }
                self.workload.quoter.iter_mut().for_each(|quoter| quoter.handle_report(&report));
                self.reports.push(report);
                match self.driver.machine {
                    OrderSession::Native(_) => (partition, Recorded::Report(report)),
                    OrderSession::Fix(_) => (partition, Recorded::FixReport(report)),
                }
            }
            SessionEvent::Invalid { partition, request_id, .. } => {
                (partition, Recorded::Invalid(request_id))
            }
            SessionEvent::Refused { partition, request_id, reason, .. } => {
                tracing::debug!(%partition, %request_id, ?reason, "refused");
                (partition, Recorded::Refused(request_id))
            }
            SessionEvent::Voided { partition, request_id } => {
                (partition, Recorded::Voided(request_id))
            }
            SessionEvent::Pending { partition, request_id } => {
                (partition, Recorded::Pending(request_id))
            }
            SessionEvent::Anomaly(SessionAnomaly::UnknownOutcome { partition, request_id }) => {
                self.driver.machine.acknowledge_unknown_outcome(request_id);
                self.send_times.remove(&request_id);
                (partition, Recorded::UnknownOutcome(request_id))
            }
            SessionEvent::ReportsExpired { partition, last_report_number } => {
                self.expired_numbers.push((partition, last_report_number));
                (partition, Recorded::ReportsExpired(last_report_number))
            }
            _ => return self.handle_connection_event(event, context),
        };
        self.record_event(partition, recorded, context);
    }

    fn handle_connection_event(&mut self, event: SessionEvent, context: &mut ClientContext<'_>) {
        tracing::debug!(session = %self.session, ?event);
        let is_violation = match &event {
            SessionEvent::LoggedIn { partition_count, .. } => {
                self.last_accepted.resize(usize::from(*partition_count), None);
                self.driver.offline_times.handle_login();
                false
            }
            SessionEvent::Disconnected { gateway, reason, .. } => {
                let has_logout = matches!(reason, lotus_client::DisconnectReason::Logout { .. });
                self.driver.offline_times.handle_disconnect(super::get_host(*gateway), has_logout);
                super::is_protocol_violation(reason)
            }
            SessionEvent::Stopped(reason) => {
                self.driver.machine.connect(context.now);
                super::is_protocol_violation(reason)
            }
            SessionEvent::Anomaly(_) => true,
            _ => false,
        };
        if is_violation {
            context.violations.push(format!("session {}: {event:?}", self.session));
        }
    }

    fn record_event(
        &self,
        partition: PartitionId,
        event: Recorded,
        context: &mut ClientContext<'_>,
    ) {
        tracing::debug!(session = %self.session, %partition, ?event);
        context.recording.get_partition_mut(partition).record_session_event(self.session, event);
    }
}
