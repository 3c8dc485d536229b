//! The front end for FIX 4.4. It moves data between the socket, a [`lotus_fix::Acceptor`], which
//! holds the protocol, and the [`Member`].

mod logon;
mod pending_labels;

pub(super) use pending_labels::PendingLabels;

use super::Gateway;
use super::adapter::MemberEvent;
use super::member::Member;
use super::register::{Completion, Register};
use super::session::Session;
use logon::{PendingLogon, check_logon};
use lotus_access::{IdleTimer, Logout};
use lotus_fix::{
    Acceptor, AcceptorContext, Disconnect, Effect, Frame, Logon, MAX_BODY_LENGTH,
    MIN_ORDER_LIFETIME, Message, Output, StoredState, split_frame,
};
use lotus_frames::DeclineReason;
use lotus_protocol::{LogoutReason, PartitionPosition};
use lotus_runtime::{Context, ExitReason, Socket, Time};
use lotus_types::{PartitionId, RefuseReason, RequestLabel, SessionId, Timestamp, prefetch};
use std::time::Duration;

/// Messages read in one activation, which takes about as long as a native one.
const MESSAGES_PER_ACTIVATION: usize = 64;
/// An activation also ends after this much output, which a `ResendRequest` can cause.
const OUTPUT_BYTES_PER_ACTIVATION: usize = 32 << 10;

pub(super) enum FixState {
    AwaitingLogon,
    CheckingLogon(Box<PendingLogon>),
    ReadingCheckpoint(Box<(Register, Logon)>),
    Open(Box<(Register, Acceptor)>),
}

fn convert_disconnect(disconnect: Disconnect) -> Logout {
    match disconnect {
        Disconnect::Requested => LogoutReason::Requested.into(),
        Disconnect::Violation(text) => Logout::with_text(LogoutReason::ProtocolError, text),
        Disconnect::Timeout(text) => Logout::with_text(LogoutReason::IdleTimeout, text),
        Disconnect::TooFarBehind => LogoutReason::SlowConsumer.into(),
        Disconnect::NumbersExhausted => LogoutReason::Move.into(),
    }
}

impl FixState {
    pub fn is_logged_on(&self) -> bool {
        matches!(self, Self::Open(open) if open.1.is_logged_on())
    }

    fn can_read(&self) -> bool {
        match self {
            Self::AwaitingLogon => true,
            Self::CheckingLogon(_) | Self::ReadingCheckpoint(_) => false,
            Self::Open(open) => open.1.can_read(),
        }
    }

    fn has_ready_message(&self) -> bool {
        matches!(self, Self::Open(open) if open.1.has_ready_message())
    }

    /// Executes the acceptor's effects and passes it the member's events, until neither has any.
    fn exchange_events(
        &mut self,
        member: &mut Member,
        shared: &mut AcceptorContext,
    ) -> Result<(), Logout> {
        loop {
            self.execute_effects(member, shared);
            self.handle_events(member, shared)?;
            if shared.effects.is_empty() {
                return Ok(());
            }
        }
    }

    fn execute_effects(&mut self, member: &mut Member, shared: &mut AcceptorContext) {
        while let Some(effect) = shared.effects.pop_front() {
            match effect {
                Effect::Submit(request) => {
                    self.store_names(member, &request, [request.symbol]);
                    submit_request(member, request)
                }
                Effect::SubmitQuotes(mut request, entries) => {
                    let version = member.gateway.peers.get_cluster_version();
                    if version >= RequestLabel::PART_ACKNOWLEDGEMENT_VERSION {
                        request.label.enable_part_acknowledgements();
                    }
                    let partition =
                        request.symbol.get_partition(member.gateway.get_partition_count());
                    self.store_names(member, &request, entries.iter().map(|entry| entry.symbol));
                    member.store_entries(
                        partition,
                        member.get_unused_id(request.min_request_id),
                        entries,
                    );
                    submit_request(member, request)
                }
                Effect::RecordRefusal(symbol, action, native_id) => {
                    member.record_refusal(symbol, action, native_id)
                }
                Effect::RecordResend(request, native_id) => {
                    let aliases = member.get_aliases();
                    aliases.record_resend(&request);
                    aliases.set_native_id(&request, native_id);
                }
                Effect::ResolveResend {
                    request,
                    has_succeeded,
                    is_duplicate,
                    recreation_count,
                } => {
                    let aliases = member.get_aliases();
                    aliases.resolve_resend(&request, has_succeeded, is_duplicate);
                    aliases.record_recreations(&request, recreation_count);
                }
                Effect::Attach(partition) => member.require_attachment(partition),
                Effect::Rewind(report_numbers) => member.rewind_reports(&report_numbers),
            }
        }
    }

    /// Keeps the unlisted names of `symbols` for `request`, which must be submitted next.
    #[inline]
    fn store_names(
        &self,
        member: &mut Member,
        request: &lotus_fix::LabeledRequest,
        symbols: impl IntoIterator<Item = lotus_types::Symbol>,
    ) {
        if let Self::Open(open) = self
            && let names = open.1.list_unlisted_names(request.label.message_number, symbols)
            && !names.is_empty()
        {
            let request_id = member.get_unused_id(request.min_request_id);
            member.adapter.get_or_insert_default().names.insert(request_id, names);
        }
    }

    fn handle_events(
        &mut self,
        member: &mut Member,
        shared: &mut AcceptorContext,
    ) -> Result<(), Logout> {
        while let Some(event) = member.take_event() {
            match (&mut *self, event) {
                (Self::Open(open), event) => {
                    handle_event(open, event, shared).map_err(convert_disconnect)?
                }
                (Self::ReadingCheckpoint(reading), MemberEvent::Checkpoint(partition, reply)) => {
                    if let Some(Completion::Read(data)) = reading.0.handle_reply(partition, reply) {
                        self.resume_session(member, &data, &shared.output)?;
                    }
                }
                _ => unreachable!("a member has no other events before it has started"),
            }
        }
        Ok(())
    }

    fn resume_session(
        &mut self,
        member: &mut Member,
        checkpoint: &[u8],
        output: &Output,
    ) -> Result<(), Logout> {
        let Self::ReadingCheckpoint(reading) = std::mem::replace(self, Self::AwaitingLogon) else {
            unreachable!("the caller has matched the state");
        };
        let (register, logon) = *reading;
        let stored = StoredState { checkpoint, login_epoch: register.get_writer_epoch() };
        let acceptor = Acceptor::new(logon, stored, member.gateway.get_partition_count(), output)
            .map_err(convert_disconnect)?;
        member.check_inherited_aliases(acceptor.get_report_numbers());
        *self = Self::Open(Box::new((register, acceptor)));
        Ok(())
    }

    /// Does what is due, and returns when to call it again.
    fn poll(&mut self, member: &mut Member, shared: &mut AcceptorContext) -> Result<Time, Logout> {
        self.exchange_events(member, shared)?;
        Ok(match self {
            Self::AwaitingLogon | Self::CheckingLogon(_) => Time::MAX,
            Self::ReadingCheckpoint(reading) => reading.0.poll(&member.gateway),
            Self::Open(open) => {
                let (register, acceptor) = &mut **open;
                start_member_if_due(acceptor, member)?;
                let result = acceptor.poll(shared, member.find_oldest_message_number());
                let deadline = member.extend_timeout(result)?;
                if let Some(checkpoint) = acceptor.take_checkpoint() {
                    register.start_write(checkpoint);
                }
                let deadline = deadline.min(register.poll(&member.gateway));
                // A `ResendRequest` that had to wait can rewind the reports.
                self.exchange_events(member, shared)?;
                deadline
            }
        })
    }
}

fn handle_event(
    (register, acceptor): &mut (Register, Acceptor),
    event: MemberEvent,
    shared: &mut AcceptorContext,
) -> Result<(), Disconnect> {
    match event {
        MemberEvent::Report(report) => acceptor.handle_report(shared, &report),
        MemberEvent::Declined { label, reason, retry_after_us } => {
            let reason = match reason {
                DeclineReason::Refused(RefuseReason::AmbiguousOrderId) => {
                    acceptor.reject_ambiguous_cancel(shared, &label);
                    return Ok(());
                }
                DeclineReason::Refused(reason) => reason,
                DeclineReason::Throttled(_) => RefuseReason::Throttled,
                // The gateway chose the id before it knew the partition's highest, or the leader
                // cannot journal a rejection yet. A retry gets a new id.
                DeclineReason::Invalid(_) => RefuseReason::Unavailable,
            };
            acceptor.handle_refusal(shared, &label, (reason, retry_after_us));
        }
        MemberEvent::ReplayComplete(partition, last_report_number) => {
            acceptor.handle_replay_complete(shared, partition, last_report_number);
        }
        MemberEvent::Forked(partition, fork) => acceptor.handle_fork(shared, partition, fork),
        MemberEvent::GenerationLost(partition, common_number) => {
            acceptor.handle_lost_generation(partition, common_number);
        }
        MemberEvent::ReportsExpired(partition, last_report_number, last_request) => {
            acceptor.handle_expiry(shared, partition, last_report_number, last_request);
        }
        MemberEvent::Checkpoint(partition, reply) => {
            if let Some(Completion::Write) = register.handle_reply(partition, reply) {
                acceptor.handle_checkpoint_stored(shared)?;
            }
        }
    }
    Ok(())
}

fn start_member_if_due(acceptor: &Acceptor, member: &mut Member) -> Result<(), Logout> {
    let Some(epoch) = acceptor.get_login_epoch().filter(|_| member.serial.is_none()) else {
        return Ok(());
    };
    let create_position = |(partition, &last_report_number)| PartitionPosition {
        partition,
        last_report_number,
        is_urgent: false,
        generation_id: lotus_types::GenerationId::NONE,
    };
    let numbers = (0..).map(PartitionId).zip(acceptor.get_report_numbers());
    member.login.epoch = epoch;
    member.adapter.get_or_insert_default().forks = acceptor.get_forks().clone();
    member.register_connection()?;
    member.start(&Vec::from_iter(numbers.map(create_position)));
    Ok(())
}

impl Member {
    /// Returns the deadline in `result`. A timeout waits while the member's reply may be unread.
    fn extend_timeout(&mut self, result: Result<u64, Disconnect>) -> Result<Time, Logout> {
        let (now, socket) = (self.get_time(), &self.connection.socket);
        let timer = &mut self.adapter.get_or_insert_default().idle_timer;
        let has_unread_message = || {
            let mut has_message = false;
            socket.read_with(|bytes| {
                has_message = matches!(split_frame(bytes), Frame::Message(_));
                0
            });
            has_message
        };
        match result {
            Ok(deadline) => {
                *timer = Some(IdleTimer::new(Time(deadline)));
                Ok(Time(deadline))
            }
            Err(timeout @ Disconnect::Timeout(_)) => (timer.as_ref())
                .and_then(|timer| timer.poll_deadline(now, socket, has_unread_message))
                .ok_or_else(|| convert_disconnect(timeout)),
            Err(disconnect) => Err(convert_disconnect(disconnect)),
        }
    }
}

fn submit_request(member: &mut Member, request: lotus_fix::LabeledRequest) {
    member.handle_labeled_request(
        (request.symbol, request.action, request.label),
        request.min_request_id,
        Time(request.arrival_time),
        Time(request.send_time) + get_order_lifetime(member),
    )
}

fn get_order_lifetime(member: &Member) -> Duration {
    (member.gateway.options.order_deadline * 2).max(Duration::from_nanos(MIN_ORDER_LIFETIME))
}

fn explain_logout(logout: &Logout) -> String {
    format!("{:?}: {}", logout.reason, logout.text)
}

/// A message that does not fit is lost, and the connection then ends as a slow consumer.
fn flush_output(output: &mut Output, socket: &Socket) {
    if !output.bytes.is_empty() {
        let _ = socket.write_with(|bytes| bytes.append(&mut output.bytes));
    }
}

impl Gateway {
    /// Starts loading what a report of `partition` needs, so that decoding it hides the cache misses.
    #[inline(never)]
    pub(super) fn prefetch_fix_session(&self, session: SessionId, partition: PartitionId) {
        let Some(address) = self.find_session(session) else { return };
        address.prefetch_state();
        let Some(session) = address.borrow_state() else { return };
        session.prefetch_fix_state();
        if let (Some(FixState::Open(open)), Some(member)) = (&session.fix, &session.member) {
            member.prefetch_partition(partition);
            prefetch(&*session.connection);
            open.1.prefetch_partition(partition);
            member.attachments[usize::from(partition.0)].queue.in_flight.front().map(prefetch);
        }
    }
}

impl Session {
    /// Overlaps the cache misses of a quiet session.
    #[inline]
    fn prefetch_fix_state(&self) {
        if let (Some(FixState::Open(open)), Some(member)) = (&self.fix, &self.member) {
            prefetch(&**open);
            member.adapter.as_deref().map(prefetch);
        }
    }

    /// Runs `function` with the gateway's shared state, and then sends its output.
    fn run_fix<R>(
        &mut self,
        function: impl FnOnce(&mut FixState, &mut Member, &mut AcceptorContext) -> R,
    ) -> Option<R> {
        let (state, member) = (self.fix.as_mut()?, self.member.as_mut()?);
        let shared = &mut *self.gateway.fix_context.borrow_mut();
        // A session that panicked, or whose socket was closed, has left its own behind.
        shared.effects.clear();
        shared.output.bytes.clear();
        shared.output.now = self.gateway.system.get_time().0;
        shared.output.wall_time = Timestamp(self.gateway.system.get_wall_time());
        let result = function(state, member, shared);
        flush_output(&mut shared.output, &self.connection.socket);
        Some(result)
    }

    /// Handles the next complete messages. Returns whether more may be waiting.
    pub fn read_fix_messages(&mut self, context: &Context<Self>) -> Result<bool, Logout> {
        self.prefetch_fix_state();
        let socket = &self.connection.clone().socket;
        let output_limit = socket.get_output_length() + OUTPUT_BYTES_PER_ACTIVATION;
        let mut result = Ok(true);
        socket.read_with(|bytes| {
            let mut offset = 0;
            for _ in 0..MESSAGES_PER_ACTIVATION {
                result = match split_frame(&bytes[offset..]) {
                    _ if !self.fix.as_ref().is_some_and(FixState::can_read) => Ok(false),
                    _ if self.fix.as_ref().is_some_and(FixState::has_ready_message) => {
                        self.handle_ready_message().map(|()| true)
                    }
                    Frame::Incomplete => Ok(false),
                    Frame::Garbled(_) if self.member.is_none() => {
                        Err(Logout::for_unexpected_message("Logon"))
                    }
                    Frame::Garbled(length) => {
                        offset += length;
                        Ok(true)
                    }
                    Frame::TooLong => Err(convert_disconnect(Disconnect::Violation(format!(
                        "BodyLength is above {MAX_BODY_LENGTH}"
                    )))),
                    Frame::Message(message) => {
                        offset += message.get_bytes().len();
                        let arrival_time = socket.get_arrival_time_at(offset - 1).0;
                        self.handle_fix_message(&message, arrival_time, context).map(|()| true)
                    }
                };
                if !matches!(result, Ok(true))
                    || socket.get_output_length() > output_limit
                    || context.get_system().should_yield()
                {
                    break;
                }
            }
            offset
        });
        result
    }

    #[cold]
    fn handle_ready_message(&mut self) -> Result<(), Logout> {
        let result = self.run_fix(|state, member, shared| {
            if let FixState::Open(open) = state {
                open.1.handle_ready_message(shared).map_err(convert_disconnect)?;
            }
            state.exchange_events(member, shared)
        });
        result.unwrap_or(Ok(()))
    }

    fn handle_fix_message(
        &mut self,
        message: &Message,
        arrival_time: u64,
        context: &Context<Self>,
    ) -> Result<(), Logout> {
        if let Some(member) = self.member.as_ref().filter(|_| Logon::is_reset_request(message))
            && let Some(FixState::Open(open)) = &self.fix
        {
            let wall_time = Timestamp(self.gateway.system.get_wall_time());
            let mut logon =
                Logon::decode(message, arrival_time, wall_time).map_err(convert_disconnect)?;
            if logon.session != member.session || member.find_oldest_message_number().is_some() {
                let text = "a reset needs the same SenderCompID and no unanswered request";
                return Err(convert_disconnect(Disconnect::Violation(text.to_owned())));
            }
            let login_epoch = open.0.get_login_epoch();
            check_logon(&mut logon, StoredState { checkpoint: &[], login_epoch })?;
            // The session starts over as it would on a new connection, but keeps its aliases.
            self.connection.restart_login(context.get_time());
            return self.log_on(logon, context);
        }
        let result = self.run_fix(|state, member, shared| {
            if let FixState::Open(open) = state {
                open.1.handle_message(shared, message, arrival_time).map_err(convert_disconnect)?;
            }
            state.exchange_events(member, shared)
        });
        result.unwrap_or_else(|| self.handle_first_message(message, arrival_time, context))
    }

    /// Sends what the member has produced and what is due, and sets the timer.
    #[inline(never)]
    pub fn poll_fix(&mut self, context: &mut Context<Self>) -> Result<(), Logout> {
        if let Some(FixState::CheckingLogon(pending)) = &mut self.fix {
            context.set_timer(pending.poll(context.get_time())?);
        }
        let result = self.run_fix(|state, member, shared| {
            shared.should_yield = member.gateway.system.should_yield();
            let could_read = state.can_read();
            context.set_timer(state.poll(member, shared)?);
            member.hub_entry.iter().for_each(|entry| entry.set_logged_on(state.is_logged_on()));
            if !could_read && state.can_read() {
                context.wake();
            }
            Ok(())
        });
        result.unwrap_or(Ok(()))
    }

    /// Sends `logout`, if there is one, and returns the unused sequence numbers.
    pub fn close_fix(&mut self, logout: Option<Logout>) -> ExitReason {
        self.run_fix(|state, member, shared| {
            let FixState::Open(open) = std::mem::replace(state, FixState::AwaitingLogon) else {
                return;
            };
            let (mut register, mut acceptor) = *open;
            acceptor.record_successor(member.successor_epoch);
            let explanation = logout.as_ref().map(explain_logout);
            if let Some(checkpoint) = acceptor.close(&mut shared.output, explanation.as_deref()) {
                register.start_write(checkpoint);
                register.poll(&member.gateway);
            }
        });
        ExitReason::Normal
    }
}
