//! The venue's side of one FIX connection.

mod application;
mod checkpoint;
mod copies;
mod daily_restart;
mod field_rules;
mod held_responses;
mod in_doubt;
mod legacy_checkpoint;
mod logon;
mod member_clock;
mod member_rejects;
mod outcomes;
mod quotes;
mod report_log;
mod request_bounds;
mod request_ids;
mod requests;
mod resend;
mod resent_requests;
mod responses;
mod restatements;
mod store;
mod summaries;
mod unlisted_names;
mod unsupported;

pub use checkpoint::StoredState;
pub use logon::{Logon, VENUE_COMP_ID};
pub use member_clock::MIN_ORDER_LIFETIME;
pub use request_ids::RequestIds;

use crate::{
    Disconnect, FieldError, Handler, Link, Message, Output, Received, SECOND, message_type, tag,
};
use application::Application;
use checkpoint::{Checkpoint, RESERVED_NUMBER_COUNT};
use in_doubt::InDoubt;
use lotus_types::{
    Action, Fork, GenerationList, OrderId, PartitionId, Request, RequestId, RequestLabel, Symbol,
};

use member_rejects::limit_numbers;
use std::collections::{BTreeMap, VecDeque};
use store::{MessageStore, StoredMessage};

/// A `TestRequest` with this id is answered once the member has every report from before its logon.
pub const REPLAY_COMPLETE_ID: &str = "ReplayComplete";
/// How long the reply to a `Logout` waits for outcomes and for the member to confirm them.
const LOGOUT_TIMEOUT: u64 = SECOND / 2;

/// What the acceptors of one gateway share. The caller empties it after each call to one of them.
#[derive(Default)]
pub struct AcceptorContext {
    /// The time, and the bytes for the connection.
    pub output: Output,
    /// Work for the venue, in order.
    pub effects: VecDeque<Effect>,
    /// Whether the caller's time slice has ended. [`Acceptor::poll`] then postpones resends.
    pub should_yield: bool,
    /// Each partition's generations. The caller updates them before it passes on their reports.
    pub generations: BTreeMap<PartitionId, GenerationList>,
    store: MessageStore,
    next_confirmation_time: u64,
}

/// A request that gets a report or a call of [`Acceptor::handle_refusal`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LabeledRequest {
    /// The instrument.
    pub symbol: Symbol,
    /// The operation.
    pub action: Action,
    /// To be returned with the outcome.
    pub label: RequestLabel,
    /// The request takes the first unused id from this one, which is not below its `SendingTime` in
    /// microseconds. Its report thus bounds that time for every later connection.
    pub min_request_id: RequestId,
    /// The time from which its deadline counts.
    pub arrival_time: u64,
    /// The latest time at which the member can have sent it, from which its lifetime counts.
    pub send_time: u64,
}

/// Work for the venue.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    /// Execute a request.
    Submit(LabeledRequest),
    /// Execute one partition's part of a mass quote.
    SubmitQuotes(LabeledRequest, Vec<lotus_types::QuoteEntry>),
    /// Record a request that the acceptor has refused, so that a cancel can follow a failed replace.
    /// The id is the [native one](OrderId::parse_native_id) that its `OrigClOrdID` may mean.
    RecordRefusal(Symbol, Action, Option<OrderId>),
    /// Record a request from before the `Logon`, whose id is its message number, for the same purpose.
    RecordResend(Request, Option<OrderId>),
    /// Record what the replay has shown about the original of such a request.
    ResolveResend {
        /// What was recorded.
        request: Request,
        /// Whether it is known to have succeeded.
        has_succeeded: bool,
        /// Whether the id that it creates then named an order which has since lost it, if known.
        is_duplicate: Option<bool>,
        /// How often an order may have got the id that it replaces, after it.
        recreation_count: u32,
    },
    /// Replay this partition at once, because a response depends on it.
    Attach(PartitionId),
    /// Deliver the reports after these numbers, which are indexed by partition, again.
    Rewind(Vec<u64>),
}

/// One connection of a session. It sends nothing until its first checkpoint is stored.
#[derive(Debug)]
pub struct Acceptor {
    link: Link,
    application: Application,
    is_logged_on: bool,
    is_storing: bool,
}

impl Acceptor {
    /// Resumes from the session's latest `stored` state.
    /// `logon` must have passed [`Logon::check`].
    pub fn new(
        logon: Logon,
        stored: StoredState,
        partition_count: u16,
        output: &Output,
    ) -> Result<Self, Disconnect> {
        let mut checkpoint = Checkpoint::decode(stored, &logon, partition_count)?;
        // The previous connection can store a checkpoint between the check and its displacement.
        let inbound_number = &mut checkpoint.confirmed.inbound_number;
        *inbound_number = logon.number.min(*inbound_number);
        checkpoint.next_outbound = checkpoint.next_outbound.max(logon.next_expected.unwrap_or(1));
        let mut link = Link::new(
            logon::get_comp_ids(logon.comp_id),
            checkpoint.confirmed.inbound_number,
            checkpoint.next_outbound,
            logon.heartbeat_seconds,
            output.now,
        );
        link.set_outbound_limit(0);
        link.enable_incremental_drain();
        let application = Application::new(logon, checkpoint, output);
        Ok(Self { link, application, is_logged_on: false, is_storing: false })
    }

    /// Returns the number of the last report that the member has, indexed by partition.
    pub fn get_report_numbers(&self) -> &[u64] {
        &self.application.report_numbers
    }

    /// Starts loading the allocations that a report of `partition` changes.
    #[inline]
    pub fn prefetch_partition(&self, partition: PartitionId) {
        let Application { report_numbers, partitions, report_log, .. } = &self.application;
        report_numbers.get(usize::from(partition.0)).map(lotus_types::prefetch);
        partitions.get(usize::from(partition.0)).map(lotus_types::prefetch);
        report_log.prefetch_end();
    }

    /// Returns the forks that the session has passed, for each partition that has any.
    pub fn get_forks(&self) -> &BTreeMap<PartitionId, Vec<Fork>> {
        &self.application.checkpoint.forks
    }

    /// Returns whether the `Logon` has been answered.
    pub fn is_logged_on(&self) -> bool {
        self.is_logged_on
    }

    /// Returns the epoch with which to attach, once the connection may.
    ///
    /// If a login with a faster clock has held the session, it exceeds that of the `Logon`. The member
    /// must first answer on this connection, because a delayed `Logon` must displace nobody.
    pub fn get_login_epoch(&self) -> Option<u64> {
        let is_ready = self.is_logged_on && !self.application.awaits_reply;
        is_ready.then_some(self.application.checkpoint.highest_login_epoch)
    }

    /// Records that a login with `epoch` has ended this connection, for the last checkpoint.
    pub fn record_successor(&mut self, epoch: u64) {
        let highest_login = &mut self.application.checkpoint.highest_login_epoch;
        *highest_login = epoch.max(*highest_login);
    }

    /// Returns whether a message that waited for a gap is next. It must be passed on with
    /// [`handle_ready_message`](Self::handle_ready_message) before any other is read.
    pub fn has_ready_message(&self) -> bool {
        self.link.has_ready_message()
    }

    /// Returns whether another message may be handled.
    pub fn can_read(&self) -> bool {
        let in_doubt = &self.application.in_doubt;
        self.is_logged_on
            && in_doubt.get_overflow_time().is_none()
            && in_doubt.resume_time.is_none()
    }

    /// Returns a checkpoint to store, if one is due and the previous one is stored.
    pub fn take_checkpoint(&mut self) -> Option<Vec<u8>> {
        let Application { checkpoint, has_new_position, .. } = &mut self.application;
        let limit = self.link.get_next_outbound().saturating_add(RESERVED_NUMBER_COUNT);
        let needs_numbers = limit - checkpoint.next_outbound >= RESERVED_NUMBER_COUNT / 2;
        if self.is_storing || !(needs_numbers || *has_new_position) {
            return None;
        }
        (self.is_storing, *has_new_position, checkpoint.next_outbound) = (true, false, limit);
        // A replace can follow at any time, and only the last checkpoint rules that out.
        let has_replaces = std::mem::replace(&mut checkpoint.has_replaces, true);
        let bytes = checkpoint.encode();
        checkpoint.has_replaces = has_replaces;
        bytes
    }

    /// Reports that every later connection will find the last checkpoint, or a newer one. The first
    /// call answers the `Logon`.
    pub fn handle_checkpoint_stored(
        &mut self,
        context: &mut AcceptorContext,
    ) -> Result<(), Disconnect> {
        self.is_storing = false;
        // A position that was lowered after this checkpoint was taken needs the next one.
        self.application.resend_queue.awaits_checkpoint &= self.application.has_new_position;
        self.link.set_outbound_limit(self.application.checkpoint.next_outbound);
        if std::mem::replace(&mut self.is_logged_on, true) {
            return Ok(());
        }
        self.application.logon_reply_time = context.output.now;
        let (logon, number) = (self.application.logon, self.link.get_next_outbound());
        self.link.handle_logon(logon.number, logon.arrival_time)?;
        let next_inbound = logon.next_expected.map(|_| self.link.get_next_inbound());
        self.link.send_message(&mut context.output, message_type::LOGON, |writer| {
            writer
                .put_value(tag::ENCRYPT_METHOD, 0_u32)
                .put_value(tag::HEART_BT_INT, logon.heartbeat_seconds);
            writer.put_optional(tag::RESET_SEQ_NUM_FLAG, logon.is_reset.then_some(true));
            writer.put_optional(tag::NEXT_EXPECTED_MSG_SEQ_NUM, next_inbound);
        });
        self.application.send_logon_probe(&mut context.create_sender(&mut self.link));
        if let Some(expected) = logon.next_expected.filter(|first| (1..number).contains(first)) {
            self.application
                .queue_resend(&mut context.create_sender(&mut self.link), expected..number + 1);
        }
        Ok(())
    }

    /// Handles a message after the `Logon`.
    pub fn handle_message(
        &mut self,
        context: &mut AcceptorContext,
        message: &Message,
        arrival_time: u64,
    ) -> Result<(), Disconnect> {
        let AcceptorContext { output, effects, store, .. } = context;
        let handler = Receiver { application: &mut self.application, effects, store };
        self.link.handle_message(output, (message, arrival_time), handler)?;
        // A reply counts beyond a gap too, because the resends that fill it wait for the attach.
        if self.application.awaits_reply
            && message.get_type() == message_type::HEARTBEAT
            && message.get_field::<&str>(tag::TEST_REQ_ID).is_ok()
            && self.link.check_header(message, output.wall_time) == Ok(false)
        {
            self.application.awaits_reply = false;
        }
        self.application.failure.clone().map_or(Ok(()), Err)
    }

    /// Handles the next message that waited for a gap.
    pub fn handle_ready_message(
        &mut self,
        context: &mut AcceptorContext,
    ) -> Result<(), Disconnect> {
        let AcceptorContext { output, effects, store, .. } = context;
        let handler = &mut Receiver { application: &mut self.application, effects, store };
        self.link.drain_queue(output, handler);
        self.application.failure.clone().map_or(Ok(()), Err)
    }

    /// Does what is due, and returns when to call it again. Call it also after any other input, once
    /// the effects are executed. `oldest_number` is the lowest `message_number` without an outcome.
    pub fn poll(
        &mut self,
        context: &mut AcceptorContext,
        oldest_number: Option<u32>,
    ) -> Result<u64, Disconnect> {
        if !self.is_logged_on {
            return Ok(u64::MAX);
        }
        self.application.poll_daily_restart(&mut self.link);
        self.application.in_doubt.release_copies(oldest_number, context.output.now);
        if self.application.in_doubt.resume_time.is_some_and(|time| time <= context.output.now) {
            self.application.resolve_waiting_requests(&mut context.create_sender(&mut self.link));
        }
        self.application.in_doubt.check_overflow(context.output.now);
        let mut resend_time = if self.application.resend_queue.is_empty() {
            u64::MAX
        } else if context.should_yield {
            context.output.now + 1
        } else {
            self.application.poll_resends(&mut context.create_sender(&mut self.link))
        };
        self.application.failure.clone().map_or(Ok(()), Err)?;
        let sender = &mut context.create_sender(&mut self.link);
        if self.application.release_held_responses(sender)
            || self.application.end_abandoned_request(sender)
        {
            resend_time = sender.output.now + 1;
        }
        if self.application.is_replay_awaited && self.application.is_caught_up() {
            self.application.is_replay_awaited = false;
            sender.send_heartbeat(REPLAY_COMPLETE_ID);
        }
        let probe_time = self.application.poll_logon_probe(sender).unwrap_or(u64::MAX);
        let deadline = self.advance_confirmation(context, oldest_number).unwrap_or(u64::MAX);
        let Application { logout_deadline, confirmation, in_doubt, .. } = &self.application;
        let now = context.output.now;
        let is_idle = || {
            confirmation.is_complete()
                && !self.application.resend_queue.is_answering()
                && !self.link.has_ready_message()
        };
        if logout_deadline.is_some_and(|time| now >= time || is_idle()) {
            return Err(Disconnect::Requested);
        }
        let deadline = logout_deadline
            .iter()
            .chain(&in_doubt.resume_time)
            .chain(&in_doubt.get_overflow_time())
            .copied()
            .fold(deadline.min(resend_time).min(probe_time), u64::min);
        Ok(deadline.min(self.link.check_timers(&mut context.output)?))
    }

    /// Returns the time of the next step, unless that waits for input.
    fn advance_confirmation(
        &mut self,
        context: &mut AcceptorContext,
        oldest_number: Option<u32>,
    ) -> Option<u64> {
        let Self { link, application, .. } = self;
        let Application { confirmation, in_doubt, report_numbers, summaries, restatements, .. } =
            application;
        let (now, next_inbound) = (context.output.now, link.get_next_inbound());
        // A request that has not been resent yet may have a report within `report_numbers`.
        if next_inbound <= in_doubt.numbers.end {
            return None;
        }
        // A gap fill can advance `next_inbound` past a queued request that has no response yet.
        if link.has_ready_message() || !application.held_responses.is_empty() {
            return None;
        }
        if !in_doubt.numbers.is_empty()
            && in_doubt.get_oldest_number().is_none()
            && in_doubt.resume_time.is_none()
        {
            *in_doubt = InDoubt::default();
        }
        match confirmation.get_start_time(now, &mut context.next_confirmation_time) {
            Some(time) if now < time && application.logout_deadline.is_none() => return Some(time),
            Some(_) => {
                let mut report_numbers = report_numbers.clone();
                summaries.limit_position(&mut report_numbers);
                restatements.limit_position(&mut report_numbers);
                limit_numbers(&mut report_numbers, &application.max_confirmed_numbers);
                confirmation.start(now, next_inbound, report_numbers)
            }
            None => {}
        }
        let inbound_number = confirmation.candidate.as_ref()?.inbound_number;
        let mut unanswered = oldest_number.into_iter().chain(in_doubt.get_oldest_number());
        unanswered.all(|number| number >= inbound_number).then(|| {
            confirmation.poll_test_request(now, link.get_next_outbound(), |id| {
                link.send_message(&mut context.output, message_type::TEST_REQUEST, |writer| {
                    writer.put_value(tag::TEST_REQ_ID, id);
                });
            })
        })
    }

    /// Ends the connection, with a `Logout` if there is an `explanation`. Returns a last checkpoint,
    /// which spares the next connection a jump in the numbers and need not be stored.
    pub fn close(mut self, output: &mut Output, explanation: Option<&str>) -> Option<Vec<u8>> {
        if !self.is_logged_on {
            return None;
        }
        // The member recovers the rest of an unfinished resend as it does any lost message.
        self.link.release_new_messages(output);
        if let Some(explanation) = explanation {
            self.link.send_logout(output, explanation);
        }
        let Application { mut checkpoint, confirmation, expected_outbound, .. } = self.application;
        checkpoint.next_outbound =
            self.link.get_next_outbound().max(expected_outbound.min(checkpoint.next_outbound));
        if confirmation.is_complete() && !self.link.has_ready_message() {
            checkpoint.confirmed.inbound_number = self.link.get_next_inbound();
        }
        checkpoint.encode()
    }
}

/// Everything through which the application layer of one connection acts.
struct Sender<'a> {
    link: &'a mut Link,
    output: &'a mut Output,
    effects: &'a mut VecDeque<Effect>,
    store: &'a mut MessageStore,
}

/// Connects the application layer to its link.
struct Receiver<'a> {
    application: &'a mut Application,
    effects: &'a mut VecDeque<Effect>,
    store: &'a mut MessageStore,
}

impl Handler for Receiver<'_> {
    fn handle_message(
        &mut self,
        link: &mut Link,
        output: &mut Output,
        received: Received,
    ) -> Result<(), FieldError> {
        let Self { application, effects, store } = self;
        application.handle_message(&mut Sender { link, output, effects, store }, received)
    }

    fn store_reject(&mut self, number: u32, frame: &[u8]) {
        self.application.confirmation.count_message();
        self.store.insert(&mut self.application.stored_responses, StoredMessage { number, frame });
    }
}

impl AcceptorContext {
    fn create_sender<'a>(&'a mut self, link: &'a mut Link) -> Sender<'a> {
        let Self { output, effects, store, .. } = self;
        Sender { link, output, effects, store }
    }
}
