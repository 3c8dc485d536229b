//! Fetches from the other replicas the reports that the leader no longer retains
//! (`journal/bugs/replay_expires_at_leader_only.md`), or whose scan is overdue
//! (`journal/bugs/slow_leader_disk_blocks_session.md`).
//!
//! A replica answers from its committed log, so every replica of a generation has the same report
//! under a number. The leader repeats its query, and either side may therefore drop any message.

use super::{OpenQuery, QUERY_REDUCTIONS, ReplayQuery, Replays, get_query_keys};
use crate::Partition;
use crate::streams::Streams;
use lotus_frames::{Downstream, FrameHeader, PeerReplay, PeerReplayBody, send_frame};
use lotus_ledger::Ledger;
use lotus_ledger::encoding::Item;
use lotus_runtime::Time;
use lotus_types::{GatewayId, NodeId, charge_reductions};
use std::time::Duration;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The longest wait for a replica that is reachable, but rebuilds, backfills or scans.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a local scan may take before its queries are hedged: sent to the other replicas too.
const HEDGE_DELAY: Duration = Duration::from_secs(2);
const HEDGE_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The leader's search for the reports of one query.
#[derive(Default)]
pub(super) struct PeerSearch {
    /// The time of the query's entry in `hedge_timers`.
    hedge_time: Option<Time>,
    /// `None` until the reports are known to have expired at this replica.
    deadline: Option<Time>,
    next_retry_time: Time,
    /// The replicas that were asked since the last retry.
    asked_nodes: Vec<NodeId>,
    /// The replicas that lack the next report, each with the last number that it lacks.
    expiries: Vec<(NodeId, u64)>,
}

impl ReplayQuery {
    fn send_to_peer(
        &self,
        node: NodeId,
        body: PeerReplayBody,
        generation: u64,
        partition: &Partition,
    ) {
        let Self { session, after_number, .. } = *self;
        let message = PeerReplay { generation, session, after_number, body };
        let header = FrameHeader::PeerReplay(partition.id);
        send_frame(&partition.peers, node, header, |output| message.append_to(output));
    }

    pub(super) fn answer_leader(&self, answer: Downstream, ledger: &Ledger, partition: &Partition) {
        let body = match answer {
            Downstream::Replayed { reports, .. } => PeerReplayBody::Reports(reports),
            Downstream::ReportsExpired { last_report_number, .. } => {
                PeerReplayBody::Expired(last_report_number)
            }
            _ => PeerReplayBody::Expired(u64::MAX),
        };
        self.send_to_peer(
            self.gateway.get_node(),
            body,
            ledger.generations.get_current_number(),
            partition,
        );
    }
}

impl Replays {
    /// Starts the timer of a gateway's `query` that waits for a scan. `HEDGE_DELAY` counts from the
    /// start of the lane's step, so the later chunks of a replay do not wait for that step again.
    pub(super) fn schedule_hedge(
        &mut self,
        query: ReplayQuery,
        search: &mut PeerSearch,
        lane_index: usize,
        now: Time,
    ) {
        if query.nonce.is_some() && search.hedge_time.is_none() {
            let start_time = self.lanes[lane_index].scans.first_attempt_time.unwrap_or(now);
            let time = *search.hedge_time.insert(now.max(start_time + HEDGE_DELAY));
            self.hedge_timers.insert((time, (query.session, query.gateway)));
        }
    }

    /// Sends the queries whose timers are due to the other voters, and returns when to continue.
    pub(super) fn hedge_overdue_queries(
        &mut self,
        ledger: &Ledger,
        partition: &Partition,
        streams: &Streams,
        now: Time,
    ) -> Option<Time> {
        let Partition { group, peers, system, .. } = partition;
        while self.hedge_timers.first()?.0 <= now {
            let (time, key) = self.hedge_timers.pop_first()?;
            charge_reductions(QUERY_REDUCTIONS);
            if let Some(OpenQuery { query, search, .. }) = self.queries.get_mut(&key)
                && (search.hedge_time, search.deadline) == (Some(time), None)
                && query
                    .nonce
                    .and_then(|nonce| streams.get_gateway_epoch(query.gateway, nonce))
                    .is_some()
            {
                for node in group.get_voters() {
                    if node != peers.get_local_node() && !peers.is_suspected(node) {
                        let body = PeerReplayBody::Query { start_index: u64::MAX };
                        let generation = ledger.generations.get_current_number();
                        query.send_to_peer(node, body, generation, partition);
                    }
                }
                let time = *search.hedge_time.insert(now + HEDGE_RETRY_INTERVAL);
                self.hedge_timers.insert((time, key));
            }
            if system.should_yield() {
                break;
            }
        }
        self.hedge_timers.first().map(|&(time, _)| time)
    }

    /// Asks the other replicas for the reports of `query`. Once none remains to wait for, returns the
    /// last report number that all of them lack.
    pub(super) fn poll_peers(
        &mut self,
        query: ReplayQuery,
        search: &mut PeerSearch,
        ledger: &Ledger,
        partition: &Partition,
    ) -> Option<u64> {
        let (Partition { group, peers, .. }, now) = (partition, partition.system.get_time());
        let start_index = group.get_archive().find_replayable_start();
        let mut nodes = group.get_voters();
        nodes.retain(|&node| {
            node != peers.get_local_node()
                && search.expiries.iter().all(|&(other, _)| other != node)
                && (!peers.is_suspected(node)
                    || self.sources.may_peer_replay_before(node, start_index, partition))
        });
        let deadline = *search.deadline.get_or_insert(now + ANSWER_TIMEOUT);
        if query.nonce.is_none() || nodes.is_empty() || now >= deadline {
            return Some(
                search.expiries.iter().map(|&(_, number)| number).min().unwrap_or(u64::MAX),
            );
        }
        // Until the first retry, only one replica scans its log.
        if now + ANSWER_TIMEOUT < deadline + RETRY_INTERVAL {
            nodes.sort_by_key(|&node| peers.is_suspected(node));
            nodes.truncate(1);
        }
        if now >= search.next_retry_time {
            search.next_retry_time = now + RETRY_INTERVAL;
            search.asked_nodes.clear();
            self.peer_retries.push_back((search.next_retry_time, query.session));
        }
        nodes.retain(|node| !search.asked_nodes.contains(node));
        for node in nodes {
            query.send_to_peer(
                node,
                PeerReplayBody::Query { start_index },
                ledger.generations.get_current_number(),
                partition,
            );
            search.asked_nodes.push(node);
        }
        None
    }

    /// `ledger` is `None` while this replica rebuilds.
    pub fn handle_peer_message(
        &mut self,
        node: NodeId,
        PeerReplay { generation, session, after_number, body }: PeerReplay,
        ledger: Option<&Ledger>,
        partition: &Partition,
    ) {
        charge_reductions(QUERY_REDUCTIONS);
        let (query, group) = (
            ReplayQuery { gateway: GatewayId::new(node, 0), nonce: None, session, after_number },
            &partition.group,
        );
        if let PeerReplayBody::Query { start_index } = body
            && !self.sources.may_replay_before(start_index, partition)
        {
            return query.send_to_peer(
                node,
                PeerReplayBody::Expired(u64::MAX),
                generation,
                partition,
            );
        }
        let Some(ledger) =
            ledger.filter(|ledger| ledger.generations.get_current_number() == generation)
        else {
            return;
        };
        match body {
            PeerReplayBody::Query { .. } => {
                let is_open = self
                    .queries
                    .get(&(session, query.gateway))
                    .is_some_and(|open| open.query == query);
                if !is_open && group.get_leader() == Some(node) {
                    self.insert_query(query, ledger);
                }
            }
            answer => {
                let queries = self.queries.range_mut(get_query_keys(session)).map(|(_, open)| open);
                let mut queries = queries.filter(|open| open.query.after_number == after_number);
                match answer {
                    PeerReplayBody::Expired(number) => {
                        // A hedged query still waits for the local scan, which decides about expiry.
                        let mut queries =
                            queries.filter(|open| open.search.deadline.is_some()).peekable();
                        if queries.peek().is_none() {
                            return;
                        }
                        queries.for_each(|open| open.search.expiries.push((node, number)))
                    }
                    // A replica that lags has no reports yet, and is asked again.
                    PeerReplayBody::Reports(mut reports)
                        if !reports.is_empty() && queries.next().is_some() =>
                    {
                        charge_reductions(reports.len());
                        // The sender may have applied more entries, and a gateway's position beyond
                        // `ledger` would count as proof of a loss.
                        let Some(request) = query.create_request(ledger) else { return };
                        reports.truncate(request.count_reports() as usize);
                        self.buffers.replace_reports(session, [reports].into());
                    }
                    _ => return,
                }
                self.queue_queries(session, ledger);
            }
        }
    }
}
