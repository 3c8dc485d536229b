//! Fetches from the other replicas the reports whose scan is overdue, because of a gap or a slow disk
//! (`journal/bugs/slow_leader_disk_blocks_session.md`).
//!
//! A replica answers from its committed log, so every replica of a generation has the same report
//! under a number. The leader repeats its query, and either side may therefore drop any message.

use super::{OpenQuery, QUERY_REDUCTIONS, ReplayQuery, Replays, get_query_keys};
use crate::Partition;
use crate::leader::streams::Streams;
use lotus_frames::{Downstream, FrameHeader, PeerReplay, PeerReplayBody, send_frame};
use lotus_ledger::Ledger;
use lotus_ledger::encoding::Item;
use lotus_runtime::Time;
use lotus_types::{GatewayId, NodeId, charge_reductions};
use std::time::Duration;

/// How long a local scan may take before its queries are hedged: sent to the other replicas too.
pub(super) const HEDGE_DELAY: Duration = Duration::from_millis(250);
const HEDGE_RETRY_INTERVAL: Duration = Duration::from_secs(1);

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
        if let Downstream::Replayed { reports, .. } = answer {
            let generation = ledger.generations.get_current_number();
            self.send_to_peer(
                self.gateway.get_node(),
                PeerReplayBody::Reports(reports),
                generation,
                partition,
            );
        }
    }
}

impl Replays {
    /// Starts the timer of a gateway's `query` that waits for a scan. `HEDGE_DELAY` counts from the
    /// start of the lane's step, so the later chunks of a replay do not wait for that step again.
    /// After an overdue step there is no delay, so a slow disk costs a replay only one.
    pub(super) fn schedule_hedge(
        &mut self,
        query: ReplayQuery,
        hedge_time: &mut Option<Time>,
        lane_index: usize,
        now: Time,
    ) {
        if query.nonce.is_some() && hedge_time.is_none() {
            let scans = &self.lanes[lane_index].scans;
            let delay = if scans.was_overdue { Duration::ZERO } else { HEDGE_DELAY };
            let time = *hedge_time.insert(now.max(scans.first_attempt_time.unwrap_or(now) + delay));
            self.hedge_timers.insert((time, (query.session, query.gateway)));
        }
    }

    /// Sends the queries whose timers are due to the other voters, and returns when to continue.
    pub(super) fn hedge_overdue_queries(
        &mut self,
        ledger: &Ledger,
        partition: &Partition,
        streams: Option<&Streams>,
        now: Time,
    ) -> Option<Time> {
        let Partition { group, peers, system, .. } = partition;
        while self.hedge_timers.first()?.0 <= now {
            let (time, key) = self.hedge_timers.pop_first()?;
            charge_reductions(QUERY_REDUCTIONS);
            if let Some(OpenQuery { query, hedge_time, .. }) = self.queries.get_mut(&key)
                && *hedge_time == Some(time)
                && query.has_open_stream(streams)
            {
                for node in group.get_voters() {
                    if node != peers.get_local_node() && !peers.is_suspected(node) {
                        let body = PeerReplayBody::Query;
                        let generation = ledger.generations.get_current_number();
                        query.send_to_peer(node, body, generation, partition);
                    }
                }
                let time = *hedge_time.insert(now + HEDGE_RETRY_INTERVAL);
                self.hedge_timers.insert((time, key));
            }
            if system.should_yield() {
                break;
            }
        }
        self.hedge_timers.first().map(|&(time, _)| time)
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
        let Some(ledger) =
            ledger.filter(|ledger| ledger.generations.get_current_number() == generation)
        else {
            return;
        };
        match body {
            PeerReplayBody::Query => {
                let is_open = self
                    .queries
                    .get(&(session, query.gateway))
                    .is_some_and(|open| open.query == query);
                if !is_open && group.get_leader() == Some(node) {
                    self.insert_query(query, ledger);
                }
            }
            PeerReplayBody::Reports(mut reports) => {
                let mut queries = self.queries.range(get_query_keys(session));
                // A replica that lags has no reports yet, and is asked again.
                if reports.is_empty()
                    || !queries.any(|(_, open)| open.query.after_number == after_number)
                {
                    return;
                }
                charge_reductions(reports.len());
                // The sender may have applied more entries, and a gateway's position beyond
                // `ledger` would count as proof of a loss.
                let Some(request) = query.create_request(ledger) else { return };
                reports.truncate(request.count_reports() as usize);
                self.buffers.replace_reports(session, [reports].into());
                self.queue_queries(session, ledger);
            }
        }
    }
}
