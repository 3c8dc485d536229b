//! Keeps a stream open to each partition's leader, and passes what arrives to the sessions.
//!
//! A request in flight when a stream ends may be in the next leader's log, so it cannot be refused
//! truthfully. The router therefore fences first: once the fence is applied, nothing from earlier
//! streams can take effect, and the leader has sent every report before it. Only then do the
//! sessions treat their unanswered requests as void. Sessions that have none need not wait.

use super::Gateway;
use super::route::{Route, RouteState, Stream};
use super::undelivered::UndeliveredRuns;
use lotus_frames::{Downstream, PackedReport, StreamId, StreamPosition, Upstream, send_upstream};
use lotus_ledger::encoding::Item;
use lotus_ledger::{AttachReply, RegisterKind};
use lotus_runtime::{Context, Outcome, Process, Time};
use lotus_transport::GroupId;
use lotus_types::{NodeId, PartitionId, charge_reductions};
use std::cell::Cell;
use std::convert::Infallible;
use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// The backstop for a fence that is lost without a change of link or leader. It doubles each time.
const FENCE_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_FENCE_DOUBLINGS: u32 = 4;
/// An answer takes one round trip to the leader and one to its standby, and either may have doubled.
const BACKLOG_ROUND_TRIP_COUNT: u32 = 4;
/// How often a node that has been absent checks whether it has the current logins.
const SYNCHRONIZATION_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The process that keeps a stream to each leader and passes the leaders' items to the sessions.
pub struct Router {
    gateway: Rc<Gateway>,
    undelivered: UndeliveredRuns,
    /// The end of the last absence that no longer withholds reports.
    checked_absence_time: Cell<Time>,
}

impl Router {
    pub(super) fn new(gateway: Rc<Gateway>) -> Self {
        Self { gateway, undelivered: UndeliveredRuns::new(), checked_absence_time: Cell::default() }
    }

    /// Closes the streams to `node`, whose link went up or down.
    pub fn handle_link_change(&mut self, node: NodeId) {
        for cell in &self.gateway.routes {
            if cell.get().get_current_stream().is_some_and(|stream| stream.leader == node) {
                cell.update(|route| Route { state: RouteState::Closed, ..route });
            }
        }
        let _ = self.gateway.announcer.call(|announcer, _| announcer.handle_link_change());
        self.gateway.router.wake();
    }

    /// Handles the items that `leader` sent in one frame of the stream `id`.
    pub fn handle_frame(
        &mut self,
        leader: NodeId,
        id: StreamId,
        mut items: &[u8],
    ) -> postcard::Result<()> {
        if self.must_withhold_reports() {
            self.gateway.close_route(id.partition);
            return Ok(());
        }
        let (index, stream) = (usize::from(id.partition.0), Stream { leader, nonce: id.nonce });
        while !items.is_empty()
            && self.gateway.routes.get(index).and_then(|route| route.get().get_current_stream())
                == Some(stream)
        {
            if !self.copy_reports(id.partition, &mut items) {
                if let Some(session) = lotus_frames::peek_labeled_session(items) {
                    self.gateway.prefetch_fix_session(session, id.partition);
                }
                self.handle_item(id.partition, stream, Downstream::take_from(&mut items)?);
            }
        }
        Ok(())
    }

    /// Returns whether a connection's login may have been revoked while this node was paused. The
    /// leaders check every later login, and an isolated gateway has no connections.
    #[inline]
    fn must_withhold_reports(&self) -> bool {
        let Gateway { peers, reference, .. } = &*self.gateway;
        let end_time = peers.find_absence_end_time();
        if end_time.is_some_and(|time| time == self.checked_absence_time.get()) {
            return false;
        }
        let must_withhold = self.gateway.get_session_count() > 0
            && !peers.is_isolated()
            && reference.logins.poll_missed_records();
        if let Some(time) = end_time.filter(|_| !must_withhold) {
            self.checked_absence_time.set(time);
        }
        must_withhold
    }

    /// Copies the reports of one session at the start of `items` to its socket, as long as each is
    /// the next one of both the stream and the session. Returns whether there was one.
    #[inline(always)]
    fn copy_reports(&self, partition: PartitionId, items: &mut &[u8]) -> bool {
        let Some((mut report, mut rest)) = PackedReport::split_first(items) else { return false };
        let (route, session, length) =
            (&self.gateway.routes[usize::from(partition.0)], report.session, items.len());
        self.gateway.visit_member(session, |member| {
            while route.get().received == Some(report.stream_number.wrapping_sub(1))
                && member.try_copy_report(partition, report.frame)
            {
                route.update(|route| Route { received: Some(report.stream_number), ..route });
                *items = rest;
                match PackedReport::split_first(rest) {
                    Some(next) if next.0.session == session => (report, rest) = next,
                    _ => break,
                }
                charge_reductions(1);
            }
        });
        items.len() < length
    }

    #[inline(never)]
    fn handle_item(&mut self, partition: PartitionId, stream: Stream, item: Downstream) {
        let cell = &self.gateway.routes[usize::from(partition.0)];
        let route = cell.get();
        match item {
            Downstream::Report { stream_number, session, report } => {
                if route.received != Some(stream_number.wrapping_sub(1)) {
                    return self.gateway.close_route(partition);
                }
                cell.set(Route { received: Some(stream_number), ..route });
                if self.gateway.find_session(session).is_some() {
                    self.gateway.call_member(session, |member| {
                        member.handle_reports(partition, [report], false)
                    });
                } else {
                    charge_reductions(1);
                    if self.undelivered.record_report(session, partition, report.report.number) {
                        let item = Upstream::Undelivered(session, Box::new(report));
                        self.gateway.send_upstream(partition, stream, &item);
                    }
                }
            }
            Downstream::Replayed { session, reports } => {
                self.gateway
                    .call_member(session, |member| member.handle_reports(partition, reports, true));
            }
            Downstream::Names(names) => {
                charge_reductions(names.len());
                names.iter().for_each(|(symbol, name)| _ = symbol.record_name(name));
            }
            Downstream::ReportsExpired { session, last_report_number } => {
                self.gateway.call_member(session, |member| {
                    member.handle_expiry(partition, last_report_number, None)
                });
            }
            Downstream::BoundedReportsExpired { session, last_report_number, last_request } => {
                self.gateway.call_member(session, |member| {
                    member.handle_expiry(partition, last_report_number, Some(last_request))
                });
            }
            Downstream::Forked { session, fork } => {
                self.gateway.call_member(session, |member| member.handle_fork(partition, fork));
            }
            Downstream::Declined { session, login_token, request_id, reason } => {
                self.gateway.visit_member(session, |member| {
                    member.handle_decline(partition, login_token, request_id, reason)
                });
            }
            Downstream::Attached(reply) => self.handle_attach_reply(partition, &reply),
            Downstream::AttachRefused { session, token, error } => {
                self.gateway.call_member(session, |member| {
                    member.handle_attach(partition, token, Err(error))
                });
            }
            Downstream::ClaimChecked(claim, result) => {
                self.gateway.handle_claim_result(partition, claim, result)
            }
            Downstream::Superseded { session, winner } => {
                self.gateway.call_member(session, |member| member.check_superseded(winner));
            }
            Downstream::Opened { position, is_complete, generations } => {
                self.gateway
                    .fix_context
                    .borrow_mut()
                    .generations
                    .insert(partition, generations.clone());
                self.gateway.generations[usize::from(partition.0)].replace(generations);
                self.gateway.fence_positions[usize::from(partition.0)].set(position);
                cell.set(Route {
                    state: RouteState::Open(stream),
                    received: Some(position.stream_number),
                    generation: route.generation + u32::from(!is_complete),
                    timeout_count: 0,
                    ..route
                });
                self.handle_open(partition, is_complete);
            }
            Downstream::Checkpoint(reply) if reply.kind == RegisterKind::FixPreview => {
                self.gateway.handle_checkpoint_preview(partition, reply);
            }
            Downstream::Checkpoint(reply) => self.gateway.handle_checkpoint(partition, reply),
            Downstream::Pong { send_time, dominant_firm } => {
                let credits = &self.gateway.credits[usize::from(partition.0)];
                credits.handle_pong(Time(send_time), dominant_firm, self.gateway.system.get_time());
            }
            Downstream::FailedReplacesRecorded { session, login_epoch } => {
                self.gateway.remove_failed_replaces(partition, (login_epoch, session))
            }
            Downstream::Closed => self.gateway.close_route(partition),
        }
    }

    fn handle_attach_reply(&self, partition: PartitionId, reply: &AttachReply) {
        let connections = (self.gateway.attacher)
            .call(|attacher, context| attacher.handle_reply(partition, reply, context));
        for (session, token) in connections.unwrap_or_default() {
            let outcome = reply.get_outcome(token);
            self.gateway.call_member(session, |member| {
                member.leave_lost_generation(partition);
                member.handle_attach(partition, token, outcome)
            });
        }
    }

    fn handle_open(&self, partition: PartitionId, is_complete: bool) {
        self.gateway.resend_failed_replaces(partition);
        let _ = (self.gateway.attacher)
            .call(|attacher, context| attacher.handle_open(partition, is_complete, context));
        self.publish_route_count();
        self.gateway.credits[usize::from(partition.0)].handle_open();
        self.gateway.announce_open_route(partition);
    }

    fn publish_route_count(&self) {
        let count = self.gateway.get_open_route_count() as u16;
        self.gateway.open_route_count.store(count, Relaxed);
    }

    /// Fences every partition whose stream is closed, timed out or leads to a former leader.
    fn update_routes(&self, context: &mut Context<Self>) {
        let Gateway { peers, routes, system, .. } = &*self.gateway;
        let now = context.get_time();
        if self.must_withhold_reports() {
            return context.set_timer(now + SYNCHRONIZATION_POLL_INTERVAL);
        }
        for (partition, cell) in (0..).map(PartitionId).zip(routes) {
            let mut route = cell.get();
            let claim = peers.get_leader(GroupId(partition.0));
            let Some((leader, term)) =
                claim.filter(|&(leader, _)| peers.get_link(leader).is_some())
            else {
                cell.set(Route { state: RouteState::Closed, ..route });
                continue;
            };
            let is_current = route.term == term
                && route.get_current_stream().is_some_and(|stream| stream.leader == leader);
            let backlog_delay = self.gateway.estimate_backlog_delay(leader);
            route.timeout_count = match route.state {
                RouteState::Open(_) if is_current => continue,
                RouteState::Fencing { retry_time, .. }
                    if is_current && now < retry_time + backlog_delay =>
                {
                    context.set_timer(retry_time.max(now + backlog_delay.min(FENCE_TIMEOUT / 8)));
                    continue;
                }
                RouteState::Fencing { .. } if is_current => route.timeout_count + 1,
                _ => 0,
            };
            let nonce = system.generate_random();
            let retry_time =
                now + FENCE_TIMEOUT * (1 << route.timeout_count.min(MAX_FENCE_DOUBLINGS));
            let accepts_requests = route.received.is_some() && term > route.term;
            let state = RouteState::Fencing {
                stream: Stream { leader, nonce },
                retry_time,
                accepts_requests,
            };
            cell.set(Route { state, term, ..route });
            let position = self.gateway.get_fence_position(partition);
            let received =
                route.received.map(|stream_number| StreamPosition { stream_number, ..position });
            let fence = Upstream::Fence { received };
            send_upstream(
                peers,
                leader,
                StreamId { partition, shard: self.gateway.shard, nonce },
                &fence,
            );
            if accepts_requests {
                self.gateway.announce_open_route(partition);
            }
            context.set_timer(retry_time);
        }
    }
}

impl Gateway {
    /// Returns how long the queues of the link to `leader` may delay an answer. A fence would wait in
    /// them too, and so would its repetition, which voids the answer to the first.
    pub(super) fn estimate_backlog_delay(&self, leader: NodeId) -> Duration {
        let delay = self.peers.get_round_trip(leader).max(self.peers.get_input_delay(leader));
        delay.unwrap_or_default() * BACKLOG_ROUND_TRIP_COUNT
    }

    pub(crate) fn get_fence_position(&self, partition: PartitionId) -> StreamPosition {
        self.fence_positions[usize::from(partition.0)].get()
    }

    /// Ends the partition's stream, so that the router fences it again.
    pub(super) fn close_route(&self, partition: PartitionId) {
        self.routes[usize::from(partition.0)]
            .update(|route| Route { state: RouteState::Closed, ..route });
        self.router.wake();
    }
}

impl Process for Router {
    type Message = Infallible;

    fn handle_start(&mut self, context: &mut Context<Self>) -> Outcome {
        // The sessions have exited with the previous router.
        self.gateway.routes.iter().for_each(|route| route.set(Route::default()));
        context.wake();
        Ok(())
    }

    fn handle_wakeup(&mut self, context: &mut Context<Self>) -> Outcome {
        self.update_routes(context);
        self.publish_route_count();
        Ok(())
    }

    fn handle_timer(&mut self, context: &mut Context<Self>) -> Outcome {
        self.handle_wakeup(context)
    }
}
