//! Sends the reports that a session has missed: from memory, a background scan or another replica.
//!
//! Short gaps and long replays have separate lanes, each with its own rate and job queue, so that a
//! missed fill never waits behind a day's history. Within a lane the firms take turns.

mod buffers;
mod fair_queue;
mod hedging;
mod ring_search;
mod scan_jobs;

use super::Partition;
use super::leader::streams::Streams;
use super::state::PartitionState;
use crate::history::{FoundReports, ReplayRequest};
use buffers::Buffers;
use fair_queue::FairQueue;
use lotus_frames::{Downstream, REPLAY_CHUNK_LENGTH, REPLAY_TIME_PER_REPORT};
use lotus_ledger::{Ledger, NumberedStream};
use lotus_runtime::{ExitReason, JobQueue, Time, Waker};
use lotus_types::{FirmId, Fork, GatewayId, LabeledReport, SessionId, charge_reductions};
use ring_search::{RingResult, RingSearch};
use scan_jobs::ScanJobs;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A gap of more reports than this is a long replay.
const MAX_SHORT_GAP: u64 = 4096;
/// How far a lane may run ahead of its rate.
const SEND_BURST: Duration = Duration::from_micros(500);
/// The cost of queuing or answering a query, without its reports.
const QUERY_REDUCTIONS: usize = 4;
/// The job queues of the short lane and the long lane.
const JOB_QUEUES: [JobQueue; 2] = [JobQueue::Query, JobQueue::Scan];

/// A gateway's request for the next reports of a session.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ReplayQuery {
    pub gateway: GatewayId,
    /// `None` if `gateway` only names the node of the leader, which asks on behalf of a gateway.
    pub nonce: Option<u64>,
    pub session: SessionId,
    pub(crate) after_number: u64,
}

impl ReplayQuery {
    fn has_open_stream(&self, streams: Option<&Streams>) -> bool {
        (self.nonce.zip(streams)).is_some_and(|(nonce, streams)| {
            streams.get_gateway_epoch(self.gateway, nonce).is_some()
        })
    }

    /// Describes the loss that this query proves by starting beyond the log. A gateway asks only
    /// from positions that the venue has produced, never from a member's unchecked claim.
    pub(crate) fn find_loss(&self, ledger: &Ledger) -> Option<String> {
        let Self { session, after_number, .. } = *self;
        let last_number = ledger
            .sessions
            .get_last_report_number(session)
            .max(ledger.generations.get_current_number());
        (after_number > last_number).then(|| format!("session {session} has received report {after_number}, but its last in the log is {last_number}"))
    }

    fn find_fork(&self, ledger: &Ledger) -> Option<Fork> {
        ledger.generations.find_fork(NumberedStream::Reports(self.session), self.after_number)
    }

    /// Returns `None` if the session has no later report before the next fork.
    fn create_request(&self, ledger: &Ledger) -> Option<ReplayRequest> {
        let Self { session, after_number, .. } = *self;
        let last_number = match self.find_fork(ledger) {
            Some(fork) => fork.last_number,
            None => ledger.sessions.get_last_report_number(session),
        };
        (last_number > after_number).then(|| {
            let firm = ledger.sessions.get_firm(session);
            ReplayRequest { session, firm, after_number, last_number }
        })
    }
}

type QueryKey = (SessionId, GatewayId);

struct OpenQuery {
    query: ReplayQuery,
    /// Whether it is in a lane's queue. Otherwise it waits for a scan or another replica.
    is_queued: bool,
    /// The time of the query's entry in `hedge_timers`.
    hedge_time: Option<Time>,
}

#[derive(Default)]
struct ReplayLane {
    queue: FairQueue<QueryKey>,
    next_send_time: Time,
    scans: ScanJobs,
}

enum Answer {
    Ready(Downstream),
    Searching,
    /// A scan is running, here or at another replica.
    Scanning,
}

#[derive(Default)]
pub(super) struct Replays {
    /// A later query replaces an earlier one, whose connection has ended.
    queries: BTreeMap<QueryKey, OpenQuery>,
    /// The short lane and the long lane.
    lanes: [ReplayLane; 2],
    buffers: Buffers,
    ring_search: RingSearch,
    /// The last report number that is no longer retained, of the sessions that have asked for one.
    expired_numbers: BTreeMap<SessionId, u64>,
    /// The report number up to which each session's replay stays in the long lane.
    long_replay_ends: BTreeMap<SessionId, u64>,
    /// When the queries that wait for a local scan are sent to the other replicas.
    hedge_timers: BTreeSet<(Time, QueryKey)>,
    is_active: bool,
}

impl Replays {
    /// Returns whether [`poll`](Self::poll) may have work.
    #[inline]
    pub fn is_active(&self) -> bool {
        self.is_active
    }

    pub fn insert_query(&mut self, query: ReplayQuery, ledger: &Ledger) {
        charge_reductions(QUERY_REDUCTIONS);
        self.is_active = true;
        let key = (query.session, query.gateway);
        let previous = self.queries.remove(&key);
        let was_queued = previous.as_ref().is_some_and(|open| open.is_queued);
        let previous = previous.filter(|open| open.query == query);
        let hedge_time = previous.and_then(|open| open.hedge_time);
        self.queries.insert(key, OpenQuery { query, is_queued: true, hedge_time });
        if !was_queued {
            let (lane_index, firm) = match query.create_request(ledger) {
                Some(request) => (self.select_lane(request), request.firm),
                None => (0, FirmId(0)),
            };
            self.lanes[lane_index].queue.push(firm, key);
        }
    }

    /// Keeps a report that its gateway could not deliver.
    #[inline(never)]
    pub fn keep_report(
        &mut self,
        session: SessionId,
        report: LabeledReport,
        partition: &Partition,
    ) {
        self.buffers.append_report(session, report);
        self.is_active = true;
        partition.applier.wake();
    }

    /// Forgets everything, because the partition's state is rebuilt.
    pub fn reset(&mut self, partition: &Partition) {
        let Self { queries, lanes, buffers, ring_search, .. } = std::mem::take(self);
        let scanners = lanes.map(|lane| lane.scans.scanner);
        drop_in_background(partition, (queries, scanners, buffers, ring_search));
    }

    /// Does a slice of the work that is due, and returns when to continue. Each lane takes one step
    /// even if applying has used up the activation's slice.
    #[inline(never)]
    pub fn poll(
        &mut self,
        state: &PartitionState,
        partition: &Partition,
        mut streams: Option<&mut Streams>,
    ) -> Result<Option<Time>, ExitReason> {
        let (system, mut deadlines) = (&partition.system, [None; 4]);
        let now = system.get_time();
        for lane_index in 0..self.lanes.len() {
            while self.take_result(lane_index, &state.ledger, partition, now)?
                && !system.should_yield()
            {}
            while self.answer_query(lane_index, state, partition, streams.as_deref_mut(), now)
                && !system.should_yield()
            {}
        }
        if let Some(streams) = &mut streams {
            streams.flush();
        }
        let hedge_time =
            self.hedge_overdue_queries(&state.ledger, partition, streams.as_deref(), now);
        if !self.buffers.discarded.is_empty() {
            drop_in_background(partition, std::mem::take(&mut self.buffers.discarded));
        }
        for (index, lane) in self.lanes.iter_mut().enumerate() {
            deadlines[index] = lane.scans.start_due_step(JOB_QUEUES[index], state, partition, now);
            deadlines[index + 2] =
                (!lane.queue.is_empty()).then(|| now.max(lane.next_send_time - SEND_BURST));
        }
        let deadline = deadlines.into_iter().flatten().chain(hedge_time).min();
        self.is_active = deadline.is_some();
        Ok(deadline)
    }

    fn select_lane(&mut self, request: ReplayRequest) -> usize {
        if request.count_reports() > MAX_SHORT_GAP {
            self.long_replay_ends.insert(request.session, request.last_number);
        }
        let end_number = self.long_replay_ends.get(&request.session);
        usize::from(end_number.is_some_and(|&number| request.after_number < number))
    }

    /// Makes room for a scan's result, or stores one and queues its queries. Returns false if idle.
    fn take_result(
        &mut self,
        lane_index: usize,
        ledger: &Ledger,
        partition: &Partition,
        now: Time,
    ) -> Result<bool, ExitReason> {
        if self.buffers.evict_buffer() {
            return Ok(true);
        }
        let Some((ReplayRequest { session, last_number, .. }, found)) =
            self.lanes[lane_index].scans.pop_result(partition, now)?
        else {
            return Ok(false);
        };
        match found {
            FoundReports::Expired(number) => _ = self.expired_numbers.insert(session, number),
            FoundReports::Reports { chunks, is_long } => {
                self.buffers.replace_reports(session, chunks);
                self.long_replay_ends.extend(is_long.then_some((session, last_number)));
            }
        }
        self.queue_queries(session, ledger);
        Ok(true)
    }

    fn queue_queries(&mut self, session: SessionId, ledger: &Ledger) {
        charge_reductions(QUERY_REDUCTIONS);
        let queries = self.queries.range(get_query_keys(session));
        for query in queries.map(|(_, open)| open.query).collect::<Vec<_>>() {
            self.insert_query(query, ledger);
        }
    }

    /// Handles the lane's next query. Returns false if there is none, or the rate allows none.
    fn answer_query(
        &mut self,
        lane_index: usize,
        state: &PartitionState,
        partition: &Partition,
        mut streams: Option<&mut Streams>,
        now: Time,
    ) -> bool {
        let lane = &mut self.lanes[lane_index];
        let key = (lane.next_send_time <= now + SEND_BURST).then(|| lane.queue.pop());
        let Some(Some(key)) = key else { return false };
        charge_reductions(QUERY_REDUCTIONS);
        let OpenQuery { query, mut hedge_time, .. } =
            self.queries.remove(&key).expect("a queued query is open");
        if query.nonce.is_some() && !query.has_open_stream(streams.as_deref()) {
            return true;
        }
        let mut report_count = 0;
        match self.find_answer(query, &mut hedge_time, state, partition) {
            Answer::Ready(answer) => {
                if let Downstream::Replayed { reports, .. } = &answer {
                    report_count = reports.len();
                    charge_reductions(report_count);
                    if let Some(streams) = query.nonce.and(streams.as_deref_mut())
                        && let Some(names) = Downstream::create_names(reports)
                    {
                        streams.send(query.gateway, &names);
                    }
                }
                match query.nonce.and(streams) {
                    Some(streams) => streams.send(query.gateway, &answer),
                    None => query.answer_leader(answer, &state.ledger, partition),
                }
            }
            Answer::Searching => {
                report_count = REPLAY_CHUNK_LENGTH / 2;
                self.insert_query(query, &state.ledger);
            }
            Answer::Scanning => {
                _ = self.queries.insert(key, OpenQuery { query, is_queued: false, hedge_time })
            }
        }
        let send_time = &mut self.lanes[lane_index].next_send_time;
        *send_time = now.max(*send_time) + REPLAY_TIME_PER_REPORT * report_count as u32;
        true
    }

    fn find_answer(
        &mut self,
        query: ReplayQuery,
        hedge_time: &mut Option<Time>,
        PartitionState { ledger, reports: ring, .. }: &PartitionState,
        partition: &Partition,
    ) -> Answer {
        let ReplayQuery { session, after_number, .. } = query;
        let fork = query.find_fork(ledger);
        if let Some(fork) = fork.filter(|fork| after_number >= fork.last_number) {
            return Answer::Ready(Downstream::Forked { session, fork });
        }
        let create_answer = |reports| Answer::Ready(Downstream::Replayed { session, reports });
        let Some(request) = query.create_request(ledger) else { return create_answer(Vec::new()) };
        if let Some(chunk) = self.buffers.take_chunk(session, after_number) {
            return create_answer(chunk);
        }
        if let Some(&expired_number) = self.expired_numbers.get(&session)
            && after_number < expired_number
        {
            if partition.group.get_archive().get_coverage().first_index
                > ledger.retention_boundary.max(1)
            {
                // An excused replica may return with these reports.
                self.expired_numbers.remove(&session);
            }
            // The session must reach the fork, which voids reports that it may have.
            let last_report_number =
                fork.map_or(expired_number, |fork| fork.last_number.min(expired_number));
            return Answer::Ready(match ledger.find_last_labeled_request(session) {
                Some(last_request) => {
                    Downstream::BoundedReportsExpired { session, last_report_number, last_request }
                }
                None => Downstream::ReportsExpired { session, last_report_number },
            });
        }
        if request.count_reports() <= partition.options.ring_capacity.next_power_of_two() as u64
            && let Some(record) = ledger.sessions.get(session)
        {
            let position = record.last_report_position;
            match self.ring_search.find_chunk(ring, session, position, after_number) {
                RingResult::Found(chunk) => return create_answer(chunk),
                RingResult::Unfinished => return Answer::Searching,
                RingResult::Missing => {}
            }
        }
        let lane_index = self.select_lane(request);
        self.lanes[lane_index].scans.requests.insert(session, request);
        self.schedule_hedge(query, hedge_time, lane_index, partition.system.get_time());
        Answer::Scanning
    }
}

fn get_query_keys(session: SessionId) -> std::ops::RangeInclusive<QueryKey> {
    (session, GatewayId(0))..=(session, GatewayId(u16::MAX))
}

fn drop_in_background(partition: &Partition, value: impl Send + 'static) {
    drop(partition.system.spawn_job(JobQueue::Bulk, Waker::noop(), || drop(value)));
}
