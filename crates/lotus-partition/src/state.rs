//! A replica's live state, and the step that applies committed entries to it.

use super::Partition;
use super::allowances::Meter;
use super::instrument::OwnedBooks;
use super::leader::streams::Streams;
use super::publication::Publisher;
use super::snapshots::Snapshotter;
use crate::applier::digests::DigestCheck;
use crate::history::{DaySummary, History, LogView, Rebuilt, Ring};
use crate::recording::{OutputBatch, Recording};
use lotus_book::OrderPool;
use lotus_frames::{DeclineReason, Downstream};
use lotus_ledger::{
    ApplyError, AttachError, AttachReply, CheckpointReply, GatewayState, Ledger, Login, OutputSink,
    ReportClaim, RequestCommand, RoutedReport, SliceEnd,
};
use lotus_types::{
    AppliedRequest, CreditEvent, FeedMessage, GatewayId, ProtectionEvent, SessionId,
    charge_reductions,
};
use std::rc::Rc;
use std::time::Duration;

pub(super) struct PartitionState {
    pub ledger: Ledger,
    /// The orders of the owners' books.
    pub pool: OrderPool,
    pub reports: Ring<RoutedReport>,
    pub publisher: Publisher,
    pub snapshotter: Snapshotter,
    /// `None` if nothing is recorded.
    pub recording: Option<Recording>,
    pub digests: DigestCheck,
    meter: Meter,
}

/// How far a slice got.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Progress {
    CaughtUp,
    Behind,
    /// A long command is unfinished.
    InsideCommand,
    /// The next entry is no longer in memory.
    Trimmed,
}

impl PartitionState {
    /// The owners must already have the books of `rebuilt`.
    pub fn new(rebuilt: Rebuilt, partition: &Partition) -> Self {
        let Rebuilt { replay, reports, feed, schedule, recording, .. } = rebuilt;
        let snapshotter = Snapshotter::new(schedule);
        Self {
            recording: Recording::new(recording, &replay.ledger, partition),
            ledger: replay.ledger,
            pool: replay.books.pool,
            reports,
            snapshotter,
            digests: DigestCheck::default(),
            meter: Meter::default(),
            publisher: Publisher::new(feed),
        }
    }

    /// Returns `None` while the archive lags too far.
    pub fn capture_history(&self, partition: &Partition) -> Option<History> {
        let mut history = self.capture_log(partition, self.ledger.applied_index)?;
        history.days.is_generation_due = partition.is_generation_due(&self.ledger);
        if let Some(recording) = &self.recording {
            recording.share_chunks(&mut history, &self.ledger, partition);
        }
        Some(history)
    }

    /// Like [`capture_history`](Self::capture_history), up to `last_index` and without the chunks.
    pub fn capture_log(&self, partition: &Partition, last_index: u64) -> Option<History> {
        Some(History {
            days: DaySummary::new(&self.ledger),
            chunks: Default::default(),
            itch_cursors: Default::default(),
            permissions: self.ledger.get_permission_table().clone(),
            retention_boundary: self.ledger.retention_boundary,
            log: LogView::try_capture(&partition.group, last_index)?,
            amendments: self.ledger.get_amendments(),
            hash_seed: partition.hash_seed,
            archive_directory: partition.archive_directory.clone(),
        })
    }

    /// Moves the meter's charges to the firms' accounts, and its shortages to the credit allocator.
    fn charge_firms(&mut self, partition: &Partition) {
        while let Some((scope, exposure)) = self.meter.credit_shortages.pop() {
            let _ = partition
                .credit_allocator
                .call(|it, context| it.record_shortage(scope, exposure, context));
        }
        if std::mem::take(&mut self.meter.has_limit_change) {
            partition.credit_allocator.wake();
        }
        let age_ns = partition.get_wall_time().0.saturating_sub(self.ledger.get_log_time().0);
        let (age, now) = (Duration::from_nanos(age_ns), partition.system.get_time());
        charge_reductions(self.meter.charges.len() / 4);
        let charges = self.meter.drain_charges(&self.ledger);
        let _ = partition.sequencer.call(|sequencer, _| {
            for (firm, count) in charges {
                sequencer.allowances.charge_firm(firm, count, age, now);
            }
        });
    }

    /// Overlaps the cache misses that the first request of a slice would take one after another.
    #[inline]
    fn prefetch_tables(&self, partition: &Partition) {
        self.pool.prefetch_tables();
        self.ledger.prefetch_tables();
        self.reports.prefetch_next_slots();
        partition.feed_queue.prefetch_slot();
    }

    /// Applies the next committed entries, up to `max_index`, and releases their output.
    pub fn apply_slice(
        &mut self,
        partition: &Rc<Partition>,
        max_index: u64,
        streams: Option<&mut Streams>,
    ) -> Result<Progress, ApplyError> {
        lotus_types::prefetch(self);
        let Partition { group, system, .. } = &**partition;
        let commit_index = group.get_commit_index().min(max_index);
        if commit_index > self.ledger.applied_index {
            self.prefetch_tables(partition);
        }
        let Self { ledger, pool, reports, meter, snapshotter, recording, digests, .. } = self;
        let batch = recording.as_mut().map(|it| OutputBatch::new(&mut it.recorder, reports));
        let mut messages = partition.feed_queue.message_buffer.take();
        let mut books = OwnedBooks { partition, pool };
        let mut sink = LiveSink {
            streams,
            reports,
            feed_messages: &mut messages,
            batch,
            meter,
            snapshotter,
            digests,
            trade_count: 0,
        };
        let entries = group.borrow_entries();
        let (get_entry, should_yield) = (
            |index| entries.get_data(index).filter(|_| index <= commit_index),
            || system.should_yield(),
        );
        let slice_end = ledger.apply_entries(get_entry, &mut books, &mut sink, should_yield)?;
        drop(entries);
        let progress = match slice_end {
            SliceEnd::EndOfInput if ledger.applied_index >= commit_index => Progress::CaughtUp,
            SliceEnd::EndOfInput => Progress::Trimmed,
            SliceEnd::BetweenCommands => Progress::Behind,
            SliceEnd::InsideCommand => Progress::InsideCommand,
        };
        let LiveSink { trade_count, streams, batch, reports, feed_messages, .. } = sink;
        if let Some(streams) = streams {
            streams.flush();
        }
        if let Some(mut batch) = batch {
            batch.flush(reports, feed_messages);
        }
        if let Some(recording) = recording {
            recording.finish_slice(ledger, snapshotter.get_last_due_index());
        }
        self.publisher.publish(partition, ledger, &self.reports, &messages);
        if trade_count > 0 && group.get_serving_term().is_some() {
            (0..trade_count).for_each(|_| partition.trade_count.increment());
        }
        messages.clear();
        partition.feed_queue.message_buffer.set(messages);
        partition.group.set_applied_index(ledger.applied_index);
        if !self.meter.charges.is_empty()
            || !self.meter.credit_shortages.is_empty()
            || self.meter.has_limit_change
        {
            self.charge_firms(partition);
        }
        Ok(progress)
    }
}

struct LiveSink<'a> {
    /// `None` on a standby.
    streams: Option<&'a mut Streams>,
    reports: &'a mut Ring<RoutedReport>,
    feed_messages: &'a mut Vec<FeedMessage>,
    batch: Option<OutputBatch<'a>>,
    meter: &'a mut Meter,
    snapshotter: &'a mut Snapshotter,
    digests: &'a mut DigestCheck,
    trade_count: usize,
}

impl LiveSink<'_> {
    fn send_item(&mut self, gateway: GatewayId, item: &Downstream) {
        if let Some(streams) = &mut self.streams {
            streams.send(gateway, item);
        }
    }
}

impl OutputSink for LiveSink<'_> {
    fn may_block(&self) -> bool {
        false
    }

    #[inline]
    fn handle_entry_end(&mut self, ledger: &mut Ledger, pool: &mut OrderPool) {
        self.digests.handle_entry_end(ledger);
        self.snapshotter.handle_entry_end(ledger, pool);
    }

    #[inline(always)]
    fn handle_request(&mut self, request: &AppliedRequest) {
        self.meter.handle_request(request);
    }

    fn handle_report(&mut self, routed: &RoutedReport) {
        self.store_report(routed.clone(), |_, _| {});
    }

    #[inline(always)]
    fn store_report(
        &mut self,
        routed: RoutedReport,
        complete: impl FnOnce(&mut RoutedReport, lotus_ledger::SpareLabels),
    ) {
        self.meter.handle_report(routed.session, &routed.report.kind);
        let spare_labels = self.reports.take_oldest_labels();
        let routed = self.reports.push(routed.position, routed);
        complete(routed, spare_labels);
        if let Some(streams) = &mut self.streams {
            streams.send_report(routed);
        }
        if let Some(batch) = &mut self.batch {
            batch.add_report(self.reports, self.feed_messages);
        }
    }

    #[inline(always)]
    fn handle_feed_message(&mut self, message: &FeedMessage) {
        self.trade_count += usize::from(message.is_trade());
        self.feed_messages.push(*message);
        if let Some(batch) = &mut self.batch {
            batch.add_message(self.reports, self.feed_messages);
        }
    }

    fn handle_throttle(&mut self, gateway: GatewayId, command: &RequestCommand, debt: Duration) {
        self.send_item(gateway, &create_decline(command, DeclineReason::Throttled(debt)));
    }

    fn handle_overload(&mut self, gateway: GatewayId, command: &RequestCommand) {
        self.meter.add_charge(command.session);
        let reason = DeclineReason::Refused(lotus_types::RefuseReason::Overloaded);
        self.send_item(gateway, &create_decline(command, reason));
    }

    fn handle_ambiguity(&mut self, gateway: GatewayId, command: &RequestCommand) {
        self.meter.add_charge(command.session);
        let reason = DeclineReason::Refused(lotus_types::RefuseReason::AmbiguousOrderId);
        self.send_item(gateway, &create_decline(command, reason));
    }

    fn handle_failed_replaces(
        &mut self,
        gateway: GatewayId,
        replaces: &lotus_ledger::FailedReplaces,
    ) {
        let (session, login_epoch) = (replaces.session, replaces.login_epoch);
        self.send_item(gateway, &Downstream::FailedReplacesRecorded { session, login_epoch });
    }

    fn handle_used_request_id(&mut self, gateway: GatewayId, command: &RequestCommand) {
        self.meter.add_charge(command.session);
        let reason = DeclineReason::Invalid(lotus_types::RejectReason::DuplicateRequestId);
        self.send_item(gateway, &create_decline(command, reason));
    }

    fn handle_conflict(&mut self, gateway: GatewayId, command: &RequestCommand) {
        let reason = DeclineReason::Refused(lotus_types::RefuseReason::Overloaded);
        self.send_item(gateway, &create_decline(command, reason));
    }

    fn handle_credit_shortage(&mut self, scope: lotus_types::RiskScope, exposure: u128) {
        self.meter.credit_shortages.extend(self.streams.is_some().then_some((scope, exposure)));
    }

    fn handle_protection(&mut self, _: lotus_types::Timestamp, event: ProtectionEvent) {
        self.meter.has_limit_change |=
            matches!(event, ProtectionEvent::Credit(CreditEvent::PreviousLimit(..)));
    }

    fn handle_credit_refusal(&mut self, gateway: GatewayId, command: &RequestCommand) {
        let reason = DeclineReason::Refused(lotus_types::RefuseReason::InsufficientCredit);
        self.send_item(gateway, &create_decline(command, reason));
    }

    fn handle_attach(&mut self, gateway: GatewayId, reply: AttachReply) {
        self.send_item(gateway, &Downstream::Attached(reply));
    }

    fn handle_claim(
        &mut self,
        gateway: GatewayId,
        claim: ReportClaim,
        result: Result<(), AttachError>,
    ) {
        self.send_item(gateway, &Downstream::ClaimChecked(claim, Some(result)));
    }

    fn handle_supersede(&mut self, gateway: GatewayId, session: SessionId, winner: Login) {
        self.send_item(gateway, &Downstream::Superseded { session, winner });
    }

    fn handle_checkpoint(&mut self, gateway: GatewayId, reply: CheckpointReply) {
        self.send_item(gateway, &Downstream::Checkpoint(reply));
    }

    fn handle_fence(
        &mut self,
        gateway: GatewayId,
        nonce: u64,
        state: GatewayState,
        has_pending_outcome: bool,
    ) {
        if let Some(streams) = &mut self.streams {
            streams.handle_fence(gateway, nonce, (state, has_pending_outcome), self.reports);
        }
    }
}

pub(crate) fn create_decline(command: &RequestCommand, reason: DeclineReason) -> Downstream {
    let RequestCommand { session, login_token, request_id, .. } = *command;
    Downstream::Declined { session, login_token, request_id, reason }
}
