//! Order sessions whose requests and responses are all recorded for the history checker.

use super::{Environment, Output, SessionPlan, WorkerSummary, storage::Recorder};
use anyhow::{Result, bail};
use lotus_check::{SentRequest, SessionEvent as RecordedEvent};
use lotus_client::{
    FixSessionState, OrderSession, Poller, SessionEvent, SessionOptions, SessionPosition,
    SessionState,
};
use lotus_types::{Action, PartitionId, Request, RequestId, SessionId, Symbol, Timestamp};
use rustc_hash::FxHashMap;
use std::{collections::VecDeque, net::SocketAddr, sync::Arc, time::Duration};

/// Most unfinished logins before the load. More would overflow the gateways' listen queues.
const LOGIN_WINDOW: usize = 128;
const LOGIN_STALL_TIMEOUT: Duration = Duration::from_secs(60);

struct Session<Tag> {
    id: SessionId,
    /// Where it last logged in, or where it will first try to.
    gateway_index: u16,
    has_sent: bool,
    /// For each partition, the last report before a restart. A replay of it is not recorded again.
    recorded_numbers: Vec<u64>,
    /// Requests in id order. A resolved one stays, with no tag, until it reaches the front.
    requests: VecDeque<(RequestId, Option<Tag>)>,
}

impl<Tag: Copy> Session<Tag> {
    fn find_tag(&mut self, request_id: RequestId, is_outcome: bool) -> Option<Tag> {
        // Native ids are consecutive, and those of FIX have gaps.
        let distance = request_id.0.checked_sub(self.requests.front()?.0.0)? as usize;
        let index = match self.requests.get(distance) {
            Some(entry) if entry.0 == request_id => distance,
            _ => self.requests.binary_search_by_key(&request_id, |entry| entry.0).ok()?,
        };
        let tag = self.requests[index].1;
        if is_outcome {
            self.requests[index].1 = None;
            while self.requests.pop_front_if(|entry| entry.1.is_none()).is_some() {}
        }
        tag
    }
}

/// Maps session ids to indexes. A hash map would miss the cache twice for each request.
enum SessionIndexes {
    EvenlySpaced { first_id: u32, stride: u32 },
    Irregular(FxHashMap<SessionId, usize>),
}

impl SessionIndexes {
    fn new(plans: &[SessionPlan]) -> Self {
        let ids = Vec::from_iter(plans.iter().map(|plan| plan.session));
        let mut strides = ids.windows(2).map(|pair| pair[1].0.checked_sub(pair[0].0));
        match strides.next().flatten() {
            Some(stride @ 1..) if strides.all(|other| other == Some(stride)) => {
                Self::EvenlySpaced { first_id: ids[0].0, stride }
            }
            _ => Self::Irregular(ids.into_iter().zip(0..).collect()),
        }
    }
}

/// One event of one session.
pub(super) struct Observation<'a, Tag> {
    pub session: SessionId,
    pub time: u64,
    pub event: &'a SessionEvent,
    /// The tag of the request whose outcome or `Pending` the event is.
    pub tag: Option<Tag>,
}

/// Sessions by index. The caller tags each request and gets the tag back with its responses.
pub(super) struct Sessions<Tag> {
    poller: Poller<OrderSession>,
    is_fix: bool,
    gateways: Arc<[SocketAddr]>,
    sessions: Vec<Session<Tag>>,
    indexes: SessionIndexes,
    recorder: Recorder,
    partition_count: u16,
    summary: WorkerSummary,
    outstanding_count: usize,
    /// Counts since the start of the load.
    login_count: u64,
    disconnect_count: u64,
    /// Sessions to log in before the load, and how many have started, logged in and replayed.
    initial_indexes: Vec<usize>,
    progress: [usize; 3],
    progress_time: u64,
    last_disconnect: Option<SessionEvent>,
}

impl<Tag: Copy> Sessions<Tag> {
    /// Creates stopped sessions. `choose_gateway` maps an index to the first gateway to try.
    /// They use FIX if there are `fix_addresses`.
    pub fn new(
        environment: &Environment,
        fix_addresses: Option<&[SocketAddr]>,
        plans: &[SessionPlan],
        recorder: Recorder,
        choose_gateway: impl Fn(usize) -> usize,
    ) -> Result<Self> {
        let mut poller = Poller::with_tls(&environment.tls)?;
        let now = poller.get_time();
        let gateways: Arc<[SocketAddr]> =
            fix_addresses.unwrap_or(&environment.order_addresses).into();
        let mut sessions = Vec::new();
        for (index, plan) in plans.iter().enumerate() {
            let options = create_options(&gateways, plan, choose_gateway(index));
            let gateway_index = (options.first_gateway_index % gateways.len()) as u16;
            poller.add(match fix_addresses {
                None => OrderSession::Native(SessionState::new(options, None, now, Timestamp(now))),
                Some(_) => {
                    let state = FixSessionState::new(
                        options,
                        environment.partition_count,
                        now,
                        Timestamp(now),
                    );
                    OrderSession::Fix(Box::new(state))
                }
            });
            sessions.push(Session {
                id: plan.session,
                gateway_index,
                has_sent: false,
                recorded_numbers: Vec::new(),
                requests: VecDeque::with_capacity(4),
            });
        }
        Ok(Self {
            poller,
            is_fix: fix_addresses.is_some(),
            gateways,
            sessions,
            indexes: SessionIndexes::new(plans),
            recorder,
            partition_count: environment.partition_count,
            summary: WorkerSummary::default(),
            outstanding_count: 0,
            login_count: 0,
            disconnect_count: 0,
            initial_indexes: (0..plans.len()).filter(|&i| plans[i].is_connected_at_start).collect(),
            progress: [0; 3],
            progress_time: now,
            last_disconnect: None,
        })
    }

    pub fn get_time(&self) -> u64 {
        self.poller.get_time()
    }

    pub fn is_logged_in(&self, index: usize) -> bool {
        self.poller.get(index).is_logged_in()
    }

    pub fn get_count(&self) -> usize {
        self.sessions.len()
    }

    pub fn get_state(&self, index: usize) -> &OrderSession {
        self.poller.get(index)
    }

    /// Returns the index of the session `id`, and starts loading that session into the CPU's cache.
    #[inline]
    pub fn prefetch_session(&self, id: SessionId) -> usize {
        let index = match self.indexes {
            SessionIndexes::EvenlySpaced { first_id, stride } => {
                ((id.0 - first_id) / stride) as usize
            }
            SessionIndexes::Irregular(ref indexes) => indexes[&id],
        };
        self.poller.prefetch_machine(index);
        lotus_types::prefetch(&self.sessions[index]);
        index
    }

    pub fn get_gateway_index(&self, index: usize) -> u16 {
        self.sessions[index].gateway_index
    }

    pub fn get_outstanding_count(&self) -> usize {
        self.outstanding_count
    }

    /// Iterates over the tags of the requests without an outcome.
    pub fn iterate_open_tags(&self) -> impl Iterator<Item = Tag> {
        self.sessions.iter().flat_map(|session| &session.requests).filter_map(|entry| entry.1)
    }

    pub fn connect(&mut self, index: usize) {
        let now = self.get_time();
        self.poller.get_mut(index).connect(now);
    }

    pub fn disconnect(&mut self, index: usize) {
        self.poller.get_mut(index).disconnect();
    }

    /// Logs a native session in again, as a new client at `position`. The session must have every
    /// outcome and must have completed its replay.
    pub fn restart(&mut self, index: usize, plan: &SessionPlan, position: SessionPosition) {
        let numbers = &self
            .poller
            .get(index)
            .get_position()
            .expect("the session is native")
            .last_report_numbers;
        self.sessions[index].recorded_numbers.clone_from(numbers);
        self.disconnect(index);
        self.poller.flush();
        let options = create_options(&self.gateways, plan, self.get_gateway_index(index).into());
        let now = self.get_time();
        let state = SessionState::new(options, Some(position), now, Timestamp(now));
        *self.poller.get_mut(index) = OrderSession::Native(state);
        self.connect(index);
    }

    /// Starts more of the initial logins, and returns whether all have every `ReplayComplete`.
    pub fn advance_logins(&mut self) -> Result<bool> {
        let [started, logged_in, replayed] = self.progress;
        let count_ready = |from: usize, is_ready: fn(&OrderSession) -> bool| {
            let indexes = self.initial_indexes[from..].iter();
            from + indexes.take_while(|&&index| is_ready(self.poller.get(index))).count()
        };
        let logged_in = count_ready(logged_in, OrderSession::is_logged_in);
        let replayed = count_ready(replayed, OrderSession::is_replay_complete);
        let total = self.initial_indexes.len();
        let progress = [total.min(logged_in + LOGIN_WINDOW), logged_in, replayed];
        for position in started..progress[0] {
            self.connect(self.initial_indexes[position]);
        }
        let now = self.get_time();
        if std::mem::replace(&mut self.progress, progress) != progress || replayed == total {
            self.progress_time = now;
        }
        if Duration::from_nanos(now - self.progress_time) > LOGIN_STALL_TIMEOUT {
            bail!(
                "of {total} sessions, {logged_in} logged in and {replayed} completed their replay, \
                 with no progress for {LOGIN_STALL_TIMEOUT:?}; last disconnect: {:?}; last socket \
                 error: {:?}",
                self.last_disconnect,
                self.poller.get_last_error()
            );
        }
        if let Some(violation) = self.summary.violations.first() {
            bail!("before the load, {violation}");
        }
        Ok(replayed == total)
    }

    pub fn reset_counters(&mut self) {
        (self.login_count, self.disconnect_count) = (0, 0);
    }

    /// Queues a request for the next flush or poll. Returns `false` if the session cannot take it.
    pub fn send(
        &mut self,
        index: usize,
        now: u64,
        symbol: Symbol,
        action: Action,
        tag: Tag,
    ) -> bool {
        let sent = self.poller.get_mut(index).send(now, symbol, action);
        sent.map(|sent| self.record_request(index, now, (sent, symbol, action), tag)).is_ok()
    }

    /// Like [`send`](Self::send), for the mass quote `action` and its entries.
    pub fn send_quotes(
        &mut self,
        index: usize,
        now: u64,
        (action, entries): (Action, Vec<lotus_types::QuoteEntry>),
        tag: Tag,
    ) -> bool {
        let Ok(sent) = self.poller.get_mut(index).send_quotes(now, entries) else { return false };
        self.record_request(
            index,
            now,
            (sent, Symbol::create_wildcard(sent.partition), action),
            tag,
        );
        true
    }

    #[inline(always)]
    fn record_request(
        &mut self,
        index: usize,
        now: u64,
        (sent, symbol, action): (lotus_client::SentRequest, Symbol, Action),
        tag: Tag,
    ) {
        let session = &mut self.sessions[index];
        session.has_sent = true;
        session.requests.push_back((sent.request_id, Some(tag)));
        self.outstanding_count += 1;
        let recorded = SentRequest {
            request: Request { request_id: sent.request_id, symbol, action },
            connection: sent.connection,
            sent_at: Timestamp(now),
            expiry: sent.latest_expiry.map(Timestamp),
        };
        self.recorder.get_partition(sent.partition).record_request(session.id, &recorded);
    }

    /// Writes the queued requests, then waits up to `timeout` and passes on what arrived.
    pub fn poll(
        &mut self,
        timeout: Duration,
        mut observe: impl FnMut(Observation<Tag>),
    ) -> Result<()> {
        self.poller.poll(timeout, |index, time, event| {
            let session = &mut self.sessions[index];
            let id = session.id;
            match event {
                SessionEvent::Report { partition, ref report, .. }
                    if session.recorded_numbers.get(usize::from(partition.0))
                        >= Some(&report.number) => {}
                SessionEvent::Report { partition, ref report, .. } if !self.is_fix => {
                    self.recorder.get_partition(partition).record_report(id, report)
                }
                _ => {
                    if let Some((partition, recorded)) = convert_event(&event) {
                        let recording = &mut self.recorder.get_partition(partition).recording;
                        recording.record_session_event(id, recorded);
                    }
                }
            }
            let mut tag = None;
            match &event {
                SessionEvent::LoggedIn { gateway, .. } => {
                    // Gateways that joined during the run share the index after the known ones.
                    let position = self.gateways.iter().position(|known| known == gateway);
                    session.gateway_index = position.unwrap_or(self.gateways.len()) as u16;
                    self.login_count += 1;
                }
                SessionEvent::Disconnected { .. } => {
                    self.disconnect_count += 1;
                    self.last_disconnect = Some(event.clone());
                }
                SessionEvent::Stopped(reason) => {
                    self.summary.add_violation(format!("session {id} was logged out: {reason}"));
                }
                SessionEvent::Anomaly(anomaly) => {
                    self.summary.add_violation(format!("session {id}: {anomaly}"));
                }
                SessionEvent::Pending { request_id, .. } => {
                    tag = session.find_tag(*request_id, false)
                }
                _ => {
                    tag = event.get_resolved_request_id().and_then(|id| session.find_tag(id, true));
                    self.outstanding_count -= usize::from(tag.is_some());
                }
            }
            observe(Observation { session: id, time, event: &event, tag });
        })?;
        Ok(())
    }

    /// Sends the recording. If `is_settled`, each session that is connected and has every outcome
    /// claims to have every report, which the checker then verifies.
    pub fn send_results(mut self, is_settled: bool, output: &mut Output) -> Result<WorkerSummary> {
        for (index, session) in self.sessions.iter().enumerate() {
            let is_complete =
                self.poller.get(index).is_replay_complete() && session.requests.is_empty();
            if is_settled && session.has_sent && is_complete {
                for partition in (0..self.partition_count).map(PartitionId) {
                    let recording = &mut self.recorder.get_partition(partition).recording;
                    recording.record_session_event(session.id, RecordedEvent::CaughtUp);
                }
            }
        }
        drop(self.poller);
        self.recorder.send(output)?;
        self.summary.add_count("session_logins", self.login_count);
        self.summary.add_count("session_disconnects", self.disconnect_count);
        Ok(self.summary)
    }
}

fn create_options(
    gateways: &Arc<[SocketAddr]>,
    plan: &SessionPlan,
    first_gateway_index: usize,
) -> SessionOptions {
    SessionOptions {
        first_gateway_index,
        // An open loop sends whatever is outstanding.
        max_outstanding_count: usize::MAX,
        ..SessionOptions::new(gateways.clone(), plan.get_credentials())
    }
}

/// Converts anything but a native report.
fn convert_event(event: &SessionEvent) -> Option<(PartitionId, RecordedEvent)> {
    Some(match *event {
        SessionEvent::Report { partition, report, .. } => {
            (partition, RecordedEvent::FixReport(report))
        }
        SessionEvent::Invalid { partition, request_id, .. } => {
            (partition, RecordedEvent::Invalid(request_id))
        }
        SessionEvent::Refused { partition, request_id, .. } => {
            (partition, RecordedEvent::Refused(request_id))
        }
        SessionEvent::Voided { partition, request_id } => {
            (partition, RecordedEvent::Voided(request_id))
        }
        SessionEvent::Pending { partition, request_id } => {
            (partition, RecordedEvent::Pending(request_id))
        }
        _ => return None,
    })
}
