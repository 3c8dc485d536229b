//! Admits requests and gathers the commands of one scheduler turn into one log entry.
//!
//! Priority and expiry apply only before the log. So when too much is unapplied, the sequencer
//! closes the owners' order lanes, and orders wait where cancels overtake them and deadlines expire.
//! While nothing has to wait, a request goes straight into the batch (`journal/request-path.md`).

use super::admission::{CommitWindow, QueuedOrders, Submission, Target, find_named_target};
use super::barriers::Barriers;
use super::saturation::Saturation;
use crate::Partition;
use crate::allowances::Allowances;
use crate::instrument::InstrumentOwner;
use crate::state::create_decline;
use lotus_frames::DeclineReason;
use lotus_ledger::encoding::Item;
use lotus_ledger::packing::RequestRecord;
use lotus_ledger::{
    Command, EntryHeader, Ledger, PurchaseCheck, PurchaseGuard, QuoteCommand, RequestCommand,
};
use lotus_options::CANCEL_CAPACITY_FACTOR;
use lotus_runtime::{Address, Context, Histogram, Lane, Outcome, Process, Time};
use lotus_types::{
    Action, FirmId, GatewayId, OrderId, OrderingClass, ProtectionAction, RateClass, RefuseReason,
    StatedName, Symbol, charge_reductions,
};
use rustc_hash::FxHashSet;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

/// A batch of this size is proposed without waiting for the end of the turn.
const MAX_BATCH_BYTES: usize = 32 << 10;
/// A batch of this age takes no request that has arrived since.
const MAX_BATCH_AGE: Duration = Duration::from_millis(1);
/// Once a batch has this fraction of `mailbox_capacity`, the rest of the burst goes through the
/// mailboxes, where cancels come first and firms get equal shares.
const DIRECT_CAPACITY_DIVISOR: usize = 8;
/// Beyond the capacity for cancels there is a reserve of one `commit_window`, of which each firm
/// gets this fraction. So one firm's flood does not get another's cancels refused.
const RESERVE_SHARE_DIVISOR: u32 = 16;
/// Mass quotes may exceed `commit_window` by this fraction of it.
const QUOTE_RESERVE_DIVISOR: u32 = 4;

pub(crate) struct Sequencer {
    partition: Rc<Partition>,
    /// The term in which commands are proposed. While `None` they are dropped, which the next
    /// fence of each gateway resolves.
    term: Option<u64>,
    /// When `term` was last `None`. A request from before may follow a fence that was dropped, and
    /// would take effect in the epoch of the gateway's next fence.
    interruption_time: Time,
    /// Whether only cancels are admitted, which leaves the disks' reserve to them.
    is_low_on_space: bool,
    batch: Vec<u8>,
    batch_command_count: u32,
    batch_start_time: Time,
    window: CommitWindow,
    saturation: Saturation,
    /// Each firm's cancels, and its mass cancels, since the capacity for cancels became full.
    reserve_counts: BTreeMap<(FirmId, bool), u32>,
    /// The entries of the mass quotes that were sequenced since the window became full.
    reserved_entry_count: u32,
    queued: QueuedOrders,
    /// The requests in all of the partition's mailboxes.
    mailbox_request_count: usize,
    barriers: Barriers,
    /// The latest deadline of any order that was queued. Gateways choose it, by their own settings.
    latest_order_deadline: Time,
    /// The latest expiry of a barrier.
    barrier_end: Time,
    pub allowances: Allowances,
    pub(super) dominance: super::dominance::Dominance,
    /// Set until the ledger has rules version 5.
    pub(super) purchase_guard: Option<Box<PurchaseGuard>>,
    /// The owners whose order lane is closed, and their serial numbers.
    blocked_owners: Vec<Address<InstrumentOwner>>,
    blocked_serials: FxHashSet<u64>,
    /// From a request's arrival at the leader until it is in a batch.
    queue_latency: Histogram,
    /// From the proposal of an entry until the slice that finishes applying it.
    commit_latency: Histogram,
}

impl Sequencer {
    pub fn new(partition: Rc<Partition>) -> Self {
        Self {
            term: None,
            interruption_time: Time::ZERO,
            is_low_on_space: false,
            batch: Vec::new(),
            batch_command_count: 0,
            batch_start_time: Time::ZERO,
            window: CommitWindow::default(),
            saturation: Saturation::default(),
            reserve_counts: BTreeMap::new(),
            reserved_entry_count: 0,
            queued: QueuedOrders::new(partition.hash_seed),
            mailbox_request_count: 0,
            barriers: Barriers::default(),
            latest_order_deadline: Time::ZERO,
            barrier_end: Time::ZERO,
            allowances: Allowances::default(),
            dominance: Default::default(),
            purchase_guard: None,
            blocked_owners: Vec::new(),
            blocked_serials: FxHashSet::default(),
            queue_latency: partition.system.get_metrics().register_stage("queue"),
            commit_latency: partition.system.get_metrics().register_stage("commit"),
            partition,
        }
    }

    pub fn get_term(&self) -> Option<u64> {
        self.term
    }

    pub fn set_term(&mut self, term: Option<u64>) {
        self.term = term;
        if term.is_none() {
            self.interruption_time = self.partition.system.get_time();
        }
        self.is_low_on_space = self.partition.group.is_low_on_space();
        self.batch.clear();
        self.batch_command_count = 0;
        (self.window, self.saturation) = Default::default();
        self.unblock_owners();
    }

    /// Entries leave the window only once they are applied, so that orders behind a long command
    /// expire in their mailboxes instead of being acknowledged late.
    pub fn handle_commit(&mut self, applied_index: u64, now: Time) {
        self.is_low_on_space = self.partition.group.is_low_on_space();
        let (deadline, previous_count) =
            (self.partition.options.order_deadline, self.window.get_command_count());
        self.window.handle_commit(applied_index, now, deadline / 4, &self.commit_latency);
        let applied_count = previous_count - self.window.get_command_count();
        let is_behind = applied_index < self.partition.group.get_commit_index();
        self.saturation.record_slice(applied_count, is_behind, now, deadline);
        if self.get_uncommitted_count() < self.get_cancel_capacity() {
            self.reserve_counts.clear();
        }
        if !self.is_window_full(now) {
            self.reserved_entry_count = 0;
            self.unblock_owners();
        }
    }

    /// Returns how many requests may enter the batch before the next has to wait in a mailbox.
    #[inline(always)]
    fn count_direct_slots(&self, now: Time) -> u32 {
        let options = &self.partition.options;
        if self.mailbox_request_count > 0 || self.is_window_full(now) {
            return 0;
        }
        let capacity = (options.mailbox_capacity / DIRECT_CAPACITY_DIVISOR) as u32;
        (capacity.saturating_sub(self.batch_command_count))
            .min(options.commit_window - self.get_uncommitted_count())
    }

    /// Returns how many more orders the thread can apply in time.
    #[inline(always)]
    fn count_timely_slots(&self) -> u32 {
        self.saturation.get_capacity().saturating_sub(self.get_uncommitted_count())
    }

    /// Returns how many orders, cancels and replaces [`admit_request`](Self::admit_request) would
    /// sequence at once, whatever their content, if their deadlines are after the estimated commit.
    #[inline(always)]
    pub fn count_free_slots(&self, now: Time) -> u32 {
        match self.has_restrictions(now) || now < self.barrier_end {
            true => 0,
            false => self.count_direct_slots(now).min(self.count_timely_slots()),
        }
    }

    #[inline(always)]
    pub fn estimate_commit_time(&self, now: Time) -> Time {
        now + self.window.get_typical_latency(now)
    }

    /// Must precede [`append_record`](Self::append_record). Returns false if `record` needs a
    /// [`PurchaseCheck`] instead.
    #[inline(always)]
    pub fn try_guard_record(
        &mut self,
        record: RequestRecord,
        instrument: u16,
        firm: FirmId,
    ) -> bool {
        #[inline(never)]
        fn guard_record(
            (guard, window): (&mut PurchaseGuard, &CommitWindow),
            record: RequestRecord,
            (instrument, firm): (u16, FirmId),
        ) -> bool {
            let action = record.decode_action();
            guard.record_request((instrument.into(), firm), &action, window.get_batch_numbers());
            !PurchaseGuard::needs_check(&action)
        }
        let guard = self.purchase_guard.as_mut();
        guard.is_none_or(|guard| guard_record((guard, &self.window), record, (instrument, firm)))
    }

    /// Returns the [`Submission::purchase_check`] of a request in `book`.
    pub fn create_purchase_check(
        &self,
        Submission { command, firm, .. }: &Submission,
        state: (&Ledger, lotus_book::BookRef),
    ) -> Option<Box<PurchaseCheck>> {
        let batches = self.window.get_batch_numbers();
        Some(Box::new(self.purchase_guard.as_ref()?.create_check((command, *firm), state, batches)))
    }

    /// Sequences a request into one of the [free slots](Self::count_free_slots).
    #[inline(always)]
    pub fn append_record(&mut self, record: RequestRecord, instrument: u16, gateway_epoch: u32) {
        self.queue_latency.record_interval(Time::ZERO, Time::ZERO);
        self.append_with(|batch| record.append_to(batch, instrument, gateway_epoch));
    }

    /// Sequences a request, puts it into its owner's mailbox, or refuses it.
    /// `find_live_target` returns what a request would cancel or stop in the applied state.
    #[inline(always)]
    pub fn admit_request(
        &mut self,
        mut submission: Submission,
        now: Time,
        find_live_target: impl Fn(&RequestCommand) -> Option<Target>,
    ) {
        let action = &submission.command.action;
        if !action.is_cancel() {
            if self.is_low_on_space {
                return self.refuse(&submission, RefuseReason::Unavailable);
            } else if self.count_timely_slots() == 0
                && self.saturation.should_refuse(submission.firm)
            {
                return self.refuse(&submission, RefuseReason::Overloaded);
            }
            // An order is sequenced only while the time left covers a typical commit.
            submission.deadline = submission.deadline - self.window.get_typical_latency(now);
        } else {
            submission.live_target = match self.has_restrictions(now) {
                true => find_live_target(&submission.command),
                false => find_named_target(&submission.command),
            };
        }
        if self.count_direct_slots(now) > 0 && !matches!(action, Action::Protection(_)) {
            return self.sequence_request(submission, now);
        }
        match action.get_created_order_id() {
            Some(order_id) => self.enqueue_order(submission, order_id, now),
            None => self.enqueue_cancel(submission, now),
        }
    }

    /// Sequences the rejection of a request in the unlisted `symbol`, or refuses the request. It has
    /// no mailbox to wait in, and must not pass the queued orders of a delisted instrument.
    #[cold]
    pub fn sequence_unlisted(
        &mut self,
        submission: Submission,
        (symbol, name): (Symbol, Option<StatedName>),
        now: Time,
    ) {
        let Submission { ref command, firm, deadline, .. } = submission;
        if self.is_low_on_space {
            self.refuse(&submission, RefuseReason::Unavailable);
        } else if now >= deadline {
            self.refuse(&submission, RefuseReason::DeadlineExpired);
        } else if self.count_direct_slots(now) == 0 {
            self.refuse(&submission, RefuseReason::Overloaded);
        } else if command.action.get_rate_class() == RateClass::NoOpAllowance
            && let Err(delay) = self.allowances.check_no_op(command.session, firm, now)
        {
            self.decline(&submission, DeclineReason::Throttled(delay));
        } else if submission.enqueue_time > self.interruption_time {
            let command =
                RequestCommand { previous_order_ids: Box::default(), ..submission.command };
            self.append_command(&match name {
                Some(name) => Command::RejectUnlistedName(Box::new((name, command))),
                None => Command::RejectUnlisted(symbol, command),
            });
        }
    }

    /// Sequences or refuses a mass quote. It spans instruments and a late one is useless, so it never
    /// waits. While orders fill the window, a reserve keeps them from starving quotes.
    pub fn sequence_mass_quote(
        &mut self,
        (command, unlisted_names): (Box<QuoteCommand>, Vec<StatedName>),
        (firm, origin): (FirmId, (GatewayId, u64)),
        deadline: Time,
        (ledger, now): (&Ledger, Time),
    ) {
        if now <= self.interruption_time {
            return;
        }
        let options = &self.partition.options;
        let is_window_full = self.is_window_full(now);
        let has_reserve = self.reserved_entry_count < options.commit_window / QUOTE_RESERVE_DIVISOR
            && self.window.get_oldest_age(now) < options.order_deadline;
        let reason = if self.is_low_on_space {
            RefuseReason::Unavailable
        } else if self.estimate_commit_time(now) >= deadline {
            RefuseReason::DeadlineExpired
        } else if is_window_full && !has_reserve {
            RefuseReason::Overloaded
        } else {
            if self.has_restrictions(now) {
                // This only records it.
                let _ = self.allowances.check_request(&command.request, firm, false, now, None);
            }
            let entry_count = command.entries.len() as u32;
            self.reserved_entry_count += if is_window_full { entry_count } else { 0 };
            if self.term.is_some() {
                self.batch_command_count += entry_count.saturating_sub(1);
            }
            if let Some(guard) = &mut self.purchase_guard {
                guard.record_quotes((&command, firm), ledger, self.window.get_batch_numbers());
            }
            return self.append_command(&match unlisted_names.is_empty() {
                true => Command::MassQuote(command),
                false => {
                    Command::MassQuoteWithUnlistedNames(Box::new((*command, unlisted_names.into())))
                }
            });
        };
        let declined = create_decline(&command.request, DeclineReason::Refused(reason));
        self.partition.send_unbuffered(origin, &declined);
    }

    fn enqueue_order(&mut self, submission: Submission, order_id: OrderId, now: Time) {
        let options = &self.partition.options;
        let owner = self.partition.get_owner(submission.command.instrument).clone();
        if !self.queued.has_share(submission.firm, options.mailbox_capacity)
            || owner.get_depth(Lane::Normal) >= options.mailbox_capacity
        {
            return self.refuse(&submission, RefuseReason::Overloaded);
        }
        let deadline = submission.deadline;
        self.latest_order_deadline = self.latest_order_deadline.max(deadline);
        self.mailbox_request_count += 1;
        self.queued.insert_order(&submission, order_id);
        if self.has_restrictions(now) {
            self.allowances.record_queued_order(submission.firm);
        }
        self.block_if_full(&owner, now);
        // This fails only if the owner is down, and then the sequencer restarts with it.
        let _ = owner.send_with_deadline(Lane::Normal, submission, deadline);
    }

    fn enqueue_cancel(&mut self, cancel: Submission, now: Time) {
        let options = &self.partition.options;
        if changes_limits(&cancel.command.action) && self.is_low_on_space {
            return self.refuse(&cancel, RefuseReason::Unavailable);
        } else if is_mass_cancel(&cancel.command.action) || changes_limits(&cancel.command.action) {
            // It may span instruments, so it passes through no owner's mailbox.
            return self.sequence_request(cancel, now);
        }
        if cancel.command.action.is_status_request() {
            let queued_count = self.mailbox_request_count + self.queued.get_waiting_cancel_count();
            if self.is_low_on_space {
                return self.refuse(&cancel, RefuseReason::Unavailable);
            } else if queued_count >= options.mailbox_capacity {
                return self.refuse(&cancel, RefuseReason::Overloaded);
            } else if let Action::Protection(ProtectionAction::MassStatus { .. }) =
                cancel.command.action
            {
                // It may span instruments, so it passes through no owner's mailbox.
                return self.sequence_list(cancel, now);
            } else if let Action::Protection(
                ProtectionAction::KillSwitchStatus | ProtectionAction::RiskStatus { .. },
            ) = cancel.command.action
            {
                return self.sequence_request(cancel, now);
            }
        }
        let target = self.queued.find_target(&cancel);
        if target.is_none() && self.mailbox_request_count == self.queued.get_order_count() {
            // Every urgent lane is empty, so its owner would take it next.
            return self.sequence_request(cancel, now);
        }
        self.queued.track_cancel(&cancel);
        let rejected = match target {
            None => {
                let owner = self.partition.get_owner(cancel.command.instrument);
                let result = owner.send(Lane::Urgent, cancel);
                self.mailbox_request_count += usize::from(result.is_ok());
                result.err().map(|error| error.into_message())
            }
            Some(target) => {
                let capacity = options.mailbox_capacity * CANCEL_CAPACITY_FACTOR as usize;
                if self.queued.get_waiting_cancel_count() < capacity
                    && self.queued.has_capacity_behind(target, &cancel)
                {
                    return self.queued.insert_cancel(cancel, target);
                }
                Some(cancel)
            }
        };
        if let Some(cancel) = rejected {
            self.refuse(&cancel, RefuseReason::Overloaded);
            let lists = self.queued.remove_cancel(&cancel);
            lists.into_iter().for_each(|list| self.sequence_list(list, now));
        }
    }

    /// Sequences a mass status request once no earlier cancel in its scope is queued.
    fn sequence_list(&mut self, list: Submission, now: Time) {
        charge_reductions(1);
        match self.queued.try_hold_list(list) {
            None => {}
            Some((list, true)) => self.refuse(&list, RefuseReason::Overloaded),
            Some((list, false)) => self.sequence_request(list, now),
        }
    }

    fn sequence_queued_cancel(&mut self, cancel: Submission, now: Time) {
        let lists = self.queued.remove_cancel(&cancel);
        self.sequence_request(cancel, now);
        lists.into_iter().for_each(|list| self.sequence_list(list, now));
    }

    /// Sequences or refuses a request that `owner` has taken from its mailbox.
    #[inline]
    pub fn handle_dequeue(
        &mut self,
        submission: Submission,
        owner: &Address<InstrumentOwner>,
        now: Time,
    ) {
        let RequestCommand { login_token, gateway_epoch, action, .. } = submission.command;
        if action.is_cancel() {
            self.mailbox_request_count -= 1;
            self.sequence_queued_cancel(submission, now);
        } else if let Some((order, is_refused)) = self.queued.try_hold_order(submission) {
            self.sequence_queued_order(order, is_refused, now);
        }
        while let Some(order) = self.queued.take_held_order(login_token, gateway_epoch) {
            charge_reductions(1);
            self.sequence_queued_order(order, false, now);
        }
        if !action.is_cancel() {
            self.block_if_full(owner, now);
        }
    }

    /// Sequences or refuses a queued order, and then the cancels that wait behind it.
    #[inline]
    fn sequence_queued_order(&mut self, order: Submission, is_refused: bool, now: Time) {
        self.mailbox_request_count -= 1;
        let order_id = order.command.action.get_created_order_id().expect("it is an order");
        let cancels = self.queued.remove_order(&order, order_id);
        match is_refused {
            true => self.refuse(&order, RefuseReason::Overloaded),
            false => self.sequence_request(order, now),
        }
        for cancel in cancels {
            charge_reductions(1);
            self.sequence_queued_cancel(cancel, now);
        }
    }

    #[inline(always)]
    fn sequence_request(&mut self, submission: Submission, now: Time) {
        if submission.enqueue_time <= self.interruption_time {
            return;
        }
        if now >= submission.deadline {
            self.refuse(&submission, RefuseReason::DeadlineExpired);
        } else if self.barriers.is_overtaken(&submission.command, now) {
            self.refuse(&submission, RefuseReason::Overtaken);
        } else if !self.try_reserve_commit_slot(&submission) || self.may_diverge(&submission) {
            self.refuse(&submission, RefuseReason::Overloaded);
        } else if self.has_restrictions(now)
            && let Err(delay) = self.allowances.check_request(
                &submission.command,
                submission.firm,
                self.is_low_on_space,
                now,
                submission.live_target,
            )
        {
            self.decline(&submission, DeclineReason::Throttled(delay));
        } else {
            // No quote is ever queued.
            if is_mass_cancel(&submission.command.action)
                && !submission.command.action.is_quote_cancel()
            {
                let min_end = now + self.partition.options.order_deadline * 2;
                self.barrier_end = self.latest_order_deadline.max(min_end);
                self.barriers.insert(&submission.command, now, self.barrier_end);
            }
            self.queue_latency.record_interval(submission.enqueue_time, now);
            let Submission { command, firm, .. } = submission;
            if let Some(guard) = &mut self.purchase_guard {
                let batches = self.window.get_batch_numbers();
                guard.record_request((command.instrument, firm), &command.action, batches);
            }
            self.append_command(&Command::Request(command));
        }
    }

    /// Returns whether the outcome of a request can depend on a replica's cache.
    #[inline(always)]
    fn may_diverge(&self, Submission { command, firm, purchase_check, .. }: &Submission) -> bool {
        (self.purchase_guard.as_ref().zip(purchase_check.as_ref())).is_some_and(|(guard, check)| {
            !guard.is_deterministic(check, (command.instrument, *firm))
        })
    }

    #[inline(always)]
    fn has_restrictions(&self, now: Time) -> bool {
        self.is_low_on_space || self.allowances.has_restrictions(now)
    }

    fn refuse(&self, submission: &Submission, reason: RefuseReason) {
        self.decline(submission, DeclineReason::Refused(reason));
    }

    fn decline(&self, submission: &Submission, reason: DeclineReason) {
        let declined = create_decline(&submission.command, reason);
        self.partition.send_unbuffered(submission.origin, &declined);
    }

    /// Adds a command to the batch, whatever the state of the window.
    pub fn append_command(&mut self, command: &Command) {
        if let Some(guard) = &mut self.purchase_guard {
            guard.record_command(command, self.window.get_batch_numbers());
        }
        self.append_with(|batch| command.append_to(batch));
        // Retention removes a day's last entry, which must have no output of the next day.
        if matches!(command, Command::Market(lotus_ledger::MarketCommand::FinishDay)) {
            self.flush_batch();
        }
    }

    /// Proposes the appended commands without waiting for the end of the turn.
    pub fn flush_batch(&mut self) {
        if !self.batch.is_empty() {
            self.propose_batch();
        }
    }

    /// Proposes a batch that a stall has left open, whose timestamp would backdate further requests.
    #[inline]
    pub fn flush_old_batch(&mut self, now: Time) {
        if now > self.batch_start_time + MAX_BATCH_AGE {
            self.flush_batch();
        }
    }

    #[inline(always)]
    fn append_with(&mut self, append_command: impl FnOnce(&mut Vec<u8>)) {
        if self.term.is_none() {
            return;
        }
        if self.batch.is_empty() {
            // Taken at the first command, so it precedes the deadline of every command.
            let timestamp = self.partition.get_wall_time();
            EntryHeader::Commands { timestamp }.append_to(&mut self.batch);
            self.batch_start_time = self.partition.system.get_time();
            self.partition.sequencer.wake();
        }
        append_command(&mut self.batch);
        self.batch_command_count += 1;
        if self.batch.len() >= MAX_BATCH_BYTES {
            self.propose_batch();
        }
    }

    fn propose_batch(&mut self) {
        let Partition { group, system, applier, .. } = &*self.partition;
        let proposed =
            (group.get_serving_term() == self.term).then(|| group.propose(&self.batch).ok());
        let Some(Some(index)) = proposed else {
            // The applier closes the streams, so that the gateways fence the dropped commands.
            applier.wake();
            return self.set_term(None);
        };
        self.window.handle_proposal(index, system.get_time(), self.batch_command_count);
        self.batch.clear();
        self.batch_command_count = 0;
    }

    fn get_uncommitted_count(&self) -> u32 {
        self.window.get_command_count() + self.batch_command_count
    }

    #[inline(always)]
    fn get_cancel_capacity(&self) -> u32 {
        self.partition.options.commit_window * (1 + CANCEL_CAPACITY_FACTOR)
    }

    #[inline(always)]
    fn try_reserve_commit_slot(&mut self, Submission { command, firm, .. }: &Submission) -> bool {
        let (count, window) = (self.get_uncommitted_count(), self.partition.options.commit_window);
        if count < window || command.action.is_status_request() {
            return count < window;
        }
        let Some(excess_count) = count.checked_sub(self.get_cancel_capacity()) else { return true };
        let used_count =
            self.reserve_counts.entry((*firm, is_mass_cancel(&command.action))).or_default();
        *used_count = used_count.saturating_add(1);
        command.action.is_cancel()
            && excess_count < window
            && *used_count <= window.div_ceil(RESERVE_SHARE_DIVISOR)
    }

    #[inline(always)]
    fn is_window_full(&self, now: Time) -> bool {
        let options = &self.partition.options;
        self.get_uncommitted_count() >= options.commit_window
            || self.window.get_oldest_age(now) >= options.order_deadline
    }

    #[inline]
    fn block_if_full(&mut self, owner: &Address<InstrumentOwner>, now: Time) {
        if self.is_window_full(now) && self.blocked_serials.insert(owner.get_id().serial) {
            owner.set_lane_open(Lane::Normal, false);
            self.blocked_owners.push(owner.clone());
        }
    }

    fn unblock_owners(&mut self) {
        self.blocked_serials.clear();
        charge_reductions(self.blocked_owners.len() / 4);
        for owner in self.blocked_owners.drain(..) {
            owner.set_lane_open(Lane::Normal, true);
        }
    }
}

fn changes_limits(action: &Action) -> bool {
    action.get_ordering_class() == OrderingClass::LimitChange
}

fn is_mass_cancel(action: &Action) -> bool {
    action.get_ordering_class() == OrderingClass::MassCancel || action.sets_kill_switch()
}

impl Process for Sequencer {
    type Message = Infallible;

    fn handle_wakeup(&mut self, _: &mut Context<Self>) -> Outcome {
        self.flush_batch();
        Ok(())
    }
}
