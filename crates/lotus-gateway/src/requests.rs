//! A connection's requests, from their arrival to their one outcome.

use super::member::Member;
use super::moves::MovePhase;
use super::request_queue::{
    ChainLimit, InFlight, REQUESTS_PER_REDUCTION, RequestQueue, find_exemption_index,
    must_precede_cancels, removes_orders,
};
use super::route::Stream;
use super::window::Permit;
use lotus_frames::{DeclineReason, RequestEnvelope, Upstream};
use lotus_ledger::packing::RecordFields;
use lotus_options::CANCEL_CAPACITY_FACTOR;
use lotus_protocol::{ServerMessage, is_next_request_id};
use lotus_runtime::Time;
use lotus_types::{
    Action, OrderingClass, PartitionId, ProtectionAction, RefuseReason, RejectReason, ReportKind,
    Request, RequestId, Side, Symbol, charge_reductions,
};
use std::collections::BTreeSet;
use std::time::Duration;

/// A request without an outcome for this long, on a stream that seems healthy, causes a fence.
const FENCE_AFTER: Duration = Duration::from_millis(500);
/// The same for a mass cancel or kill switch. A large one runs in steps, and a fence would make every
/// connection attach again.
const FENCE_MASS_CANCEL_AFTER: Duration = Duration::from_secs(5);
/// How long a member should wait for the partitions to move credit.
const CREDIT_TRANSFER_TIME: Duration = Duration::from_millis(20);
/// Timeouts are checked no more often than this, so that a stall cannot cause a storm of timers.
const MIN_CHECK_INTERVAL: Duration = Duration::from_micros(500);
/// Emptied request queues that a gateway keeps for reuse.
const MAX_SPARE_QUEUE_COUNT: usize = 1024;
/// A larger queue is freed. A flooding session would otherwise enlarge every spare one in turn.
const MAX_SPARE_QUEUE_CAPACITY: usize = 256;

pub(super) fn spans_instruments(symbol: Symbol, action: &Action) -> bool {
    symbol.get_wildcard_partition().is_some() || action.sets_kill_switch()
}

fn may_select_quotes(action: &Action) -> bool {
    !matches!(action, Action::Cancel { order_id, .. } if !order_id.is_quote())
}

/// Returns the indices of the sides that `action` may affect. Those of a cancel are not narrowed.
fn get_side_indices(action: &Action) -> std::ops::Range<usize> {
    match *action {
        Action::New { side, .. }
        | Action::Replace { side, .. }
        | Action::Protection(ProtectionAction::MassCancel { side: Some(side), .. }) => match side {
            Side::Buy => 0..1,
            Side::Sell => 1..2,
        },
        _ => 0..2,
    }
}

impl Member {
    /// `expiry` is the member's own deadline for an order.
    #[inline(never)]
    pub fn handle_request(&mut self, request: &Request, arrival_time: Time, expiry: Time) {
        let partition = request.symbol.get_partition(self.gateway.get_partition_count());
        self.prefetch_partition(partition);
        let request_id = request.request_id;
        charge_reductions(2);
        self.gateway.metrics.count_request(request.action.is_cancel());
        // The gateway itself assigns the ids of a FIX connection.
        if !is_next_request_id(self.last_request_id, request_id) && self.adapter.is_none() {
            return self.send(&ServerMessage::Invalid {
                request_id,
                reason: RejectReason::DuplicateRequestId,
            });
        }
        self.last_request_id = request_id;
        if request.action.changes_order_id() {
            self.get_aliases().record_replace(request);
        }
        let (options, now) = (&self.gateway.options, self.get_time());
        let order_deadline = arrival_time + options.order_deadline;
        let pending_time = order_deadline + options.order_deadline;
        let deadline = match request.action.is_cancel() {
            // `arrival_time` is only a lower bound, and nothing but a release is harmful if late.
            true if must_precede_cancels(&request.action) => arrival_time + options.cancel_deadline,
            true => now + options.cancel_deadline,
            false => order_deadline.min(expiry),
        };
        if now >= deadline {
            if now >= order_deadline {
                self.windows.record_expiry(partition, arrival_time, now);
            }
            return self.decline(request, DeclineReason::Refused(RefuseReason::DeadlineExpired));
        }
        if self.move_phase == MovePhase::Closing && !request.action.is_cancel() {
            return self.refuse(request, RefuseReason::Unavailable, Duration::ZERO);
        }
        if let Some(throttle) = &self.throttle
            && let Err(delay) = throttle.admit(request, now)
        {
            return self.refuse(request, RefuseReason::Throttled, delay);
        }
        let RequestQueue { in_flight, answered_count, .. } =
            &self.attachments[usize::from(partition.0)].queue;
        // The windows do not count requests whose reports wait for the client to read.
        let capacity = options.firm_window * (2 + CANCEL_CAPACITY_FACTOR);
        let permit = (in_flight.len() - usize::from(*answered_count) < capacity as usize)
            .then(|| self.windows.try_acquire(partition, &request.action, now));
        let Some(permit) = permit.flatten().or_else(|| self.try_exempt(partition, request)) else {
            return self.decline(request, DeclineReason::Refused(RefuseReason::Overloaded));
        };
        let chain_limit = (self.may_have_alias(request.action.get_order_id()))
            .then(|| self.charge_cancel(partition, request, now))
            .flatten();
        let route = self.get_route(partition);
        let attachment = &mut self.attachments[usize::from(partition.0)];
        if attachment.queue.in_flight.capacity() == 0
            && let Some(queue) = self.gateway.spare_queues.borrow_mut().pop()
        {
            // The old queue owns nothing.
            std::mem::forget(std::mem::replace(&mut attachment.queue.in_flight, queue));
        }
        let stream = route.get_request_stream().filter(|&stream| attachment.is_ready(stream));
        let sent = stream.map(|stream| (stream.nonce, now));
        attachment.queue.in_flight.push_back(InFlight {
            request: *request,
            arrival_time,
            deadline,
            sent,
            is_pending_sent: false,
            is_overtaken: false,
            is_journaled: false,
            chain_limit,
            permit: Some(permit),
        });
        if let Some(stream) = stream {
            self.forward_request(partition, stream, request, deadline);
            // A stream that has yet to open takes nothing but requests.
            if route.get_stream().is_some()
                && self.gateway.credits[usize::from(partition.0)].start_ping(now)
            {
                self.send_upstream(partition, stream, &Upstream::Ping(now.0));
            }
            self.mark_active(partition);
            self.request_timer(pending_time);
        } else {
            (attachment.queue.settled_nonce, attachment.has_requests) = (None, true);
            attachment.queue.has_held_cancel |= removes_orders(&request.action);
            self.advance(partition);
            let is_held = self.get_attachment(partition).queue.settled_nonce.is_none();
            self.request_timer(if is_held { pending_time.min(deadline) } else { pending_time });
        }
    }

    /// Charges for the earlier ids of an admitted cancel, and returns what may cut its chain. It is
    /// sent all the same, because only the ledger knows whether it needs the other ids.
    #[inline(never)]
    fn charge_cancel(
        &mut self,
        partition: PartitionId,
        request: &Request,
        now: Time,
    ) -> Option<ChainLimit> {
        let (Action::Cancel { .. }, Some(aliases)) = (request.action, &mut self.aliases) else {
            return None;
        };
        if let Some(throttle) = &self.throttle {
            let (id_count, is_cut) =
                aliases.charge_cancel(request, throttle.count_affordable_ids(now));
            if throttle.charge_ids(id_count, now).is_err() || is_cut {
                return Some(ChainLimit::Rate);
            }
        }
        let cursor = &self.attachments[usize::from(partition.0)].cursor;
        (aliases.has_unresolved_resends() || cursor.has_outdated_aliases())
            .then_some(ChainLimit::Replay)
    }

    /// Admits one mass cancel and one kill switch engagement at a time beyond a full window.
    #[cold]
    fn try_exempt(&mut self, partition: PartitionId, request: &Request) -> Option<Permit> {
        let key = (partition, find_exemption_index(&request.action)?);
        let in_flight = &self.attachments[usize::from(partition.0)].queue.in_flight;
        let previous_id = self.exempt_ids.entry(key).or_default();
        let previous =
            in_flight.binary_search_by_key(previous_id, |entry| entry.request.request_id);
        if previous.is_ok_and(|index| in_flight[index].permit.is_some()) {
            return None;
        }
        *previous_id = request.request_id;
        Some(Permit::default())
    }

    /// Overlaps the cache misses on the state that a request and its report need.
    #[inline(always)]
    pub fn prefetch_partition(&self, partition: PartitionId) {
        lotus_types::prefetch(&self.attachments[usize::from(partition.0)]);
        self.windows.prefetch_window(partition);
    }

    #[inline]
    fn forward_request(
        &self,
        partition: PartitionId,
        stream: Stream,
        request: &Request,
        deadline: Time,
    ) {
        self.gateway.send_item(partition, stream, |output| match self.has_stated_names() {
            false => self.append_request(partition, request, deadline, output),
            true => self.append_named_request(partition, request, deadline, output),
        });
    }

    #[inline(never)]
    pub fn append_request(
        &self,
        partition: PartitionId,
        request: &Request,
        deadline: Time,
        output: &mut Vec<u8>,
    ) {
        let Request { request_id, symbol, ref action } = *request;
        if let Action::MassQuote { .. } = action {
            return self.append_mass_quote(partition, request, deadline, output);
        }
        let label = self.adapter.as_ref().and_then(|adapter| adapter.get_label(request_id));
        let cursor = &self.attachments[usize::from(partition.0)].cursor;
        let report_number = cursor.observed_number;
        let (previous_order_ids, chain_state) = match &self.aliases {
            Some(aliases) if cursor.has_outdated_aliases() => {
                aliases.withhold_chain(request, report_number)
            }
            Some(aliases) => aliases.find_chain(request, label.is_some(), report_number),
            None => (Vec::new(), None),
        };
        let fields = RecordFields {
            session: self.session,
            login_token: self.login.token,
            request_id,
            action,
            previous_order_ids: &previous_order_ids,
            chain_state: chain_state.as_ref(),
            label,
        };
        RequestEnvelope { firm: self.firm, symbol, deadline: deadline.0 }
            .append_request(fields, output);
    }

    /// Sends the requests that are held, or that an earlier stream carried without effect, and
    /// refuses those that cannot go any more. Every report before the stream's fence is delivered.
    pub fn settle_requests(&mut self, partition: PartitionId, stream: Stream) {
        let attachment = self.get_attachment(partition);
        if attachment.queue.settled_nonce == Some(stream.nonce)
            || attachment.queue.in_flight.is_empty()
        {
            return;
        }
        let RequestQueue { highest_request_id, highest_cancel_id, .. } = attachment.queue;
        let is_complete = self.retain_requests(partition, 0, |member, entry| {
            if entry.sent.is_some_and(|(nonce, _)| nonce == stream.nonce) {
                return None;
            }
            let Request { request_id, action, .. } = entry.request;
            entry.is_overtaken |= (request_id < highest_request_id
                && member.has_later_order(&entry.request))
                || (entry.sent.is_some()
                    && must_precede_cancels(&action)
                    && request_id < highest_cancel_id);
            member.forward_entry(partition, stream, entry)
        });
        if is_complete {
            let attachment = self.get_attachment(partition);
            (attachment.queue.settled_nonce, attachment.queue.has_held_cancel) =
                (Some(stream.nonce), false);
        }
    }

    /// Returns whether the journaled order that has overtaken `request` may be in its scope.
    fn has_later_order(&self, &Request { request_id, symbol, action }: &Request) -> bool {
        // That of a mass quote is the wildcard.
        let wildcard =
            Symbol::create_wildcard(symbol.get_partition(self.gateway.get_partition_count()));
        let is_later = |symbol| self.overtaking_ids.get(symbol).is_some_and(|&id| id > request_id);
        !action.is_cancel()
            || spans_instruments(symbol, &action)
            || is_later(&symbol)
            || (may_select_quotes(&action) && is_later(&wildcard))
    }

    /// Sends the cancels that were never sent, while the other requests wait for missing reports.
    /// Earlier held orders in a cancel's instruments and sides are refused first, or it would miss them.
    pub fn forward_held_cancels(&mut self, partition: PartitionId, stream: Stream) {
        if !self.get_attachment(partition).queue.has_held_cancel {
            return;
        } else if self.gateway.system.should_yield() {
            return self.request_timer(self.get_time());
        }
        self.get_attachment(partition).queue.remove_answered_requests();
        let RequestQueue { in_flight, first_held_id, .. } =
            &mut self.get_attachment(partition).queue;
        let start = in_flight.partition_point(|entry| entry.request.request_id < *first_held_id);
        let mut selections = [(BTreeSet::new(), false), (BTreeSet::new(), false)];
        for entry in in_flight.range_mut(start..).rev().filter(|entry| entry.sent.is_none()) {
            let Request { request_id, symbol, action } = entry.request;
            *first_held_id = request_id;
            let selections = &mut selections[get_side_indices(&action)];
            if removes_orders(&action) {
                for (symbols, selects_all) in selections {
                    symbols.insert(symbol);
                    *selects_all |= spans_instruments(symbol, &action);
                }
            } else if !action.is_status_request() {
                for &(ref symbols, selects_all) in &*selections {
                    let is_mass_quote = matches!(action, Action::MassQuote { .. });
                    entry.is_overtaken |= selects_all
                        || symbols.contains(&symbol)
                        || (is_mass_quote && !symbols.is_empty());
                }
            }
        }
        let is_complete = self.retain_requests(partition, start, |member, entry| {
            let Request { request_id, action, .. } = entry.request;
            if entry.sent.is_some() || !(entry.is_overtaken || removes_orders(&action)) {
                return None;
            }
            let highest_cancel_id = &mut member.get_attachment(partition).queue.highest_cancel_id;
            *highest_cancel_id = request_id.max(*highest_cancel_id);
            member.forward_entry(partition, stream, entry)
        });
        self.get_attachment(partition).queue.has_held_cancel = !is_complete;
    }

    /// Sends a request that has had no effect, or returns why it cannot go any more.
    fn forward_entry(
        &self,
        partition: PartitionId,
        stream: Stream,
        entry: &mut InFlight,
    ) -> Option<DeclineReason> {
        let now = self.get_time();
        entry.is_overtaken |= entry.request.action.sets_kill_switch()
            && entry.request.request_id
                < self.attachments[usize::from(partition.0)].queue.highest_release_id;
        if now >= entry.deadline && entry.sent.is_none() {
            return Some(DeclineReason::Refused(RefuseReason::DeadlineExpired));
        } else if now >= entry.deadline || entry.is_overtaken {
            return Some(DeclineReason::Refused(RefuseReason::Unavailable));
        }
        charge_reductions(1);
        entry.sent = Some((stream.nonce, now));
        self.forward_request(partition, stream, &entry.request, entry.deadline);
        None
    }

    /// Refuses expired held requests, sends `Pending`, and fences if a request seems lost.
    pub fn check_request_timeouts(&mut self, partition: PartitionId) {
        let (now, options) = (self.get_time(), self.gateway.options);
        let open_nonce = self.get_route(partition).get_stream().map(|stream| stream.nonce);
        let attachment = self.get_attachment(partition);
        // If every request is on the open stream, the oldest has the first timeout.
        if let Some(oldest) = attachment.queue.in_flight.front()
            && open_nonce.is_some()
            && attachment.queue.settled_nonce == open_nonce
            && let pending_time = oldest.arrival_time + options.order_deadline * 2
            && now < pending_time
        {
            return self.request_timer(pending_time.max(now + MIN_CHECK_INTERVAL));
        }
        let mut next_check_time = Time::MAX;
        let has_gap = self.get_attachment(partition).cursor.has_gap();
        let backlog_delay = (self.get_route(partition).get_stream())
            .map_or(Duration::ZERO, |stream| self.gateway.estimate_backlog_delay(stream.leader));
        self.retain_requests(partition, 0, |member, entry| {
            let is_in_doubt = entry.sent.is_some_and(|(nonce, _)| Some(nonce) != open_nonce);
            let timeout = match entry.sent {
                None => entry.deadline,
                Some(_) if is_in_doubt || has_gap => now + FENCE_AFTER,
                Some((_, send_time)) => {
                    let fence_after = match find_exemption_index(&entry.request.action) {
                        Some(_) => FENCE_MASS_CANCEL_AFTER,
                        None => FENCE_AFTER,
                    };
                    let fence_time =
                        send_time + fence_after.max(options.order_deadline * 4) + backlog_delay;
                    if now >= fence_time {
                        member.gateway.close_route(partition);
                        // The ledger also drops the requests of a superseded connection, whose
                        // notice may have been lost with a stream. An attach repeats the notice.
                        member.get_attachment(partition).require_again();
                    }
                    fence_time.max(now + MIN_CHECK_INTERVAL)
                }
            };
            if now >= timeout {
                // With an open stream, the request has only waited for its attach to commit.
                return Some(DeclineReason::Refused(match open_nonce {
                    Some(_) => RefuseReason::DeadlineExpired,
                    None => RefuseReason::Unavailable,
                }));
            }
            next_check_time = next_check_time.min(timeout);
            let pending_time = entry.arrival_time + options.order_deadline * 2;
            if now < pending_time {
                next_check_time = next_check_time.min(pending_time);
            } else if !std::mem::replace(&mut entry.is_pending_sent, true) {
                charge_reductions(1);
                member.send(&ServerMessage::Pending { request_id: entry.request.request_id });
            }
            None
        });
        self.request_timer(next_check_time.max(now + MIN_CHECK_INTERVAL));
    }

    /// Removes and declines each request in flight, from the index `start` on, for which `decide`
    /// returns a reason.
    /// Returns false, and requests a timer, if it had to yield before the last.
    fn retain_requests(
        &mut self,
        partition: PartitionId,
        start: usize,
        mut decide: impl FnMut(&mut Self, &mut InFlight) -> Option<DeclineReason>,
    ) -> bool {
        self.get_attachment(partition).queue.remove_answered_requests();
        let mut in_flight = std::mem::take(&mut self.get_attachment(partition).queue.in_flight);
        let (mut index, mut retained_count) = (start, start);
        while index < in_flight.len() && !self.gateway.system.should_yield() {
            let entry = &mut in_flight[index];
            if let Some(reason) = decide(self, entry) {
                self.decline(&entry.request, reason);
            } else {
                in_flight.swap(retained_count, index);
                retained_count += 1;
            }
            index += 1;
        }
        // Charged last, so that a pass gets beyond the requests that the previous one has handled.
        charge_reductions((index - start) / REQUESTS_PER_REDUCTION);
        let is_complete = index == in_flight.len();
        in_flight.drain(retained_count..index);
        self.get_attachment(partition).queue.in_flight = in_flight;
        self.recycle_queue(partition);
        if !is_complete {
            self.request_timer(self.get_time());
        }
        is_complete
    }

    /// Ends the request, if any, whose outcome is the report that was just delivered. `outcome` may
    /// be `None` for a native connection, if it concerns no alias.
    #[inline]
    pub fn complete_request(
        &mut self,
        partition: PartitionId,
        request_id: Option<RequestId>,
        is_rejection: bool,
        outcome: Option<&ReportKind>,
    ) {
        let Some(index) = request_id.and_then(|id| self.find_sent_request(partition, id)) else {
            return;
        };
        let (now, attachment) = (self.get_time(), &mut self.attachments[usize::from(partition.0)]);
        let InFlight { request, arrival_time, .. } = attachment.queue.in_flight[index];
        self.gateway.metrics.count_report(is_rejection);
        self.gateway.metrics.response_latency.record_interval(arrival_time, now);
        let highest_id = match request.action.is_cancel() {
            true => &mut attachment.queue.highest_cancel_id,
            false => &mut attachment.queue.highest_request_id,
        };
        *highest_id = request.request_id.max(*highest_id);
        if request.action.get_ordering_class() == OrderingClass::Release {
            attachment.queue.highest_release_id = request.request_id;
        }
        // Unlisted symbols would let `overtaking_ids` grow without a limit.
        let is_unlisted = matches!(
            outcome,
            Some(ReportKind::Rejected { reason: RejectReason::UnknownSymbol, .. })
        );
        if index > 0 && !request.action.is_cancel() && !is_unlisted {
            self.overtaking_ids.insert(request.symbol, request.request_id);
        }
        if let Some(adapter) = &mut self.adapter {
            adapter.remove_label(request.request_id);
        }
        if let Some(aliases) = &mut self.aliases {
            outcome.inspect(|outcome| aliases.record_absent_ids(&request, outcome));
            aliases.handle_outcome(&request);
        }
        self.remove_request(partition, index, true);
    }

    /// Frees the firm's window of the request, if any, whose report cannot be delivered yet.
    pub fn release_permit(&mut self, partition: PartitionId, request_id: Option<RequestId>) {
        if let Some(index) = request_id.and_then(|id| self.find_sent_request(partition, id)) {
            let entry = &mut self.get_attachment(partition).queue.in_flight[index];
            (entry.permit, entry.is_journaled) = (Some(Permit::default()), true);
        }
    }

    pub fn handle_decline(
        &mut self,
        partition: PartitionId,
        login_token: u64,
        request_id: RequestId,
        reason: DeclineReason,
    ) {
        if login_token == self.login.token
            && let Some(index) = self.find_sent_request(partition, request_id)
        {
            let InFlight { request, chain_limit, .. } =
                self.get_attachment(partition).queue.in_flight[index];
            self.remove_request(partition, index, false);
            use RefuseReason::{AmbiguousOrderId, Overloaded};
            let reason = match (reason, chain_limit, &self.throttle) {
                (
                    DeclineReason::Refused(Overloaded | AmbiguousOrderId),
                    Some(ChainLimit::Rate),
                    Some(throttle),
                ) => DeclineReason::Throttled(throttle.get_credit_delay(self.get_time())),
                (DeclineReason::Refused(AmbiguousOrderId), Some(_), _) => {
                    DeclineReason::Refused(Overloaded)
                }
                _ => reason,
            };
            self.decline(&request, reason);
        }
    }

    #[inline(always)]
    fn find_sent_request(&self, partition: PartitionId, request_id: RequestId) -> Option<usize> {
        self.attachments[usize::from(partition.0)].queue.find_sent_request(request_id)
    }

    #[inline(always)]
    fn remove_request(&mut self, partition: PartitionId, index: usize, has_report: bool) {
        let queue = &mut self.get_attachment(partition).queue;
        let (arrival_time, removed) =
            (queue.in_flight[index].arrival_time, queue.remove_request(index));
        if let Some((permit, (_, send_time))) = removed {
            permit.record_response(has_report, [arrival_time, send_time, self.get_time()]);
        }
        self.recycle_queue(partition);
    }

    #[inline]
    fn recycle_queue(&mut self, partition: PartitionId) {
        let in_flight = &mut self.attachments[usize::from(partition.0)].queue.in_flight;
        if in_flight.is_empty() && in_flight.capacity() > 0 {
            // This rewinds it to its first slot, which is the one in the cache.
            in_flight.clear();
            let (queue, mut spare_queues) =
                (std::mem::take(in_flight), self.gateway.spare_queues.borrow_mut());
            if spare_queues.len() < MAX_SPARE_QUEUE_COUNT
                && queue.capacity() <= MAX_SPARE_QUEUE_CAPACITY
            {
                spare_queues.push(queue);
            }
        }
    }

    pub fn decline(&mut self, request: &Request, reason: DeclineReason) {
        charge_reductions(1);
        match reason {
            DeclineReason::Invalid(reason) => {
                self.gateway.metrics.invalid_count.increment();
                if let Some(aliases) = &mut self.aliases {
                    aliases.handle_outcome(request);
                }
                self.send(&ServerMessage::Invalid { request_id: request.request_id, reason });
            }
            DeclineReason::Throttled(delay) => self.refuse(request, RefuseReason::Throttled, delay),
            DeclineReason::Refused(reason @ RefuseReason::InsufficientCredit) => {
                self.refuse(request, reason, CREDIT_TRANSFER_TIME)
            }
            DeclineReason::Refused(reason) => {
                let deadline = self.gateway.options.order_deadline;
                let delay = match reason {
                    RefuseReason::Unavailable => deadline * 4,
                    // From one to two deadlines, so that the retries of a refused batch do not collide again.
                    _ => {
                        let step_count = 64 + request.request_id.0.wrapping_mul(41) % 64;
                        Duration::from_nanos(deadline.as_nanos() as u64 / 64 * step_count)
                    }
                };
                self.refuse(request, reason, delay);
            }
        }
    }

    fn refuse(&mut self, request: &Request, reason: RefuseReason, retry_after: Duration) {
        self.gateway.metrics.count_refusal(reason);
        if let Some(aliases) = &mut self.aliases {
            if matches!(reason, RefuseReason::Unavailable | RefuseReason::DeadlineExpired) {
                aliases.refund_cancel(request);
            }
            aliases.record_refusal(request);
            aliases.handle_outcome(request);
        }
        let retry_after_us = retry_after.as_nanos().div_ceil(1000).try_into().unwrap_or(u32::MAX);
        self.send(&ServerMessage::Refused {
            request_id: request.request_id,
            reason,
            retry_after_us,
        });
    }
}
