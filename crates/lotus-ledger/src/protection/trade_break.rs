//! Breaks a trade. The ledger keeps no trades, so the command carries what a replay has found.
//!
//! If the instrument has had events since that replay, the ledger starts to record what a break
//! depends on. The next attempt's replay ends within that recording, which completes it. A recording
//! can hold an [`OrderTracker`] instead, so that ordinary orders pay for only one check.

use super::{OrderTracker, ProtectionCommand};
use crate::versioned::AddedIn;
use crate::{ApplyError, Books, InstrumentIndex, Ledger, OutputSink, RoutedReport, Step};
use lotus_types::{
    BookControl, BreakAttempt, BreakCommand, BrokenSide, FeedEvent, OrderChange, ProtectionEvent,
    ReportKind, ReportLabels, RequestId, Sequence, SessionId, Symbol, TargetState, Timestamp,
};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

// These limits decide outcomes, so they are part of the journal format.
const MAX_RECORDING_COUNT: usize = 4;
const MAX_CHANGE_COUNT: usize = 1024;
const RECORDING_DURATION_MS: u32 = 10_000;
/// A search for the listed order must end within this time.
const TRACKER_DURATION_MS: u32 = 120_000;

/// Bounded state for the breaks that are in progress.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct BreakState {
    /// Counts the changes of reference prices, which have no events.
    pub price_change_count: u64,
    /// Oldest first.
    pub recordings: Vec<Recording>,
    /// While renumbered entries are applied, each instrument's last sequence number before them.
    /// A break among those entries names that number.
    original_sequences: Vec<Sequence>,
}

impl BreakState {
    fn start_recording(
        &mut self,
        (symbol, trade_sequence): (Symbol, Sequence),
        sessions: Vec<SessionId>,
        start_sequence: Sequence,
        now: Timestamp,
        tracker: Option<OrderTracker>,
    ) {
        let duration_ms =
            if tracker.is_some() { TRACKER_DURATION_MS } else { RECORDING_DURATION_MS };
        self.recordings.drain(..self.recordings.len().saturating_sub(MAX_RECORDING_COUNT - 1));
        self.recordings.push(Recording {
            symbol,
            trade_sequence,
            start_sequence,
            end_time: crate::market::add_milliseconds(now, duration_ms),
            last_trade_sequence: Sequence(0),
            sessions,
            changes: VecDeque::new(),
            tracker,
        });
    }
}

/// The effects of one instrument's events after `start_sequence` on the break of one trade.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Recording {
    symbol: Symbol,
    /// 0 if it has a `tracker`.
    trade_sequence: Sequence,
    start_sequence: Sequence,
    end_time: Timestamp,
    last_trade_sequence: Sequence,
    /// The parties whose orders were open.
    sessions: Vec<SessionId>,
    /// Of all orders of `sessions`, because a replace may have renamed one before the start.
    changes: VecDeque<(Sequence, OrderChange)>,
    /// It gets the reports of `sessions` in place of `changes`.
    #[serde(deserialize_with = "AddedIn::<5>::deserialize")]
    #[serde(skip_serializing_if = "AddedIn::<5>::is_absent")]
    tracker: Option<OrderTracker>,
}

impl Recording {
    fn find_tracker(&self, (symbol, session): (Symbol, SessionId)) -> Option<&OrderTracker> {
        self.tracker.as_ref().filter(|_| self.symbol == symbol && self.sessions == [session])
    }

    fn add_report(&mut self, routed: &RoutedReport, rules_version: u16) {
        if let Some(tracker) = &mut self.tracker {
            if self.sessions.contains(&routed.session) {
                tracker.add_report(&routed.report.kind);
            }
            return;
        }
        let (ReportKind::Replaced { sequence, .. }
        | ReportKind::Executed { sequence, .. }
        | ReportKind::Canceled { sequence, .. }) = routed.report.kind
        else {
            return;
        };
        if matches!(routed.report.kind, ReportKind::Executed { .. }) {
            self.last_trade_sequence = sequence;
        }
        if self.sessions.contains(&routed.session) {
            if self.changes.len() == MAX_CHANGE_COUNT
                && let Some((oldest_sequence, _)) = self.changes.pop_front()
            {
                self.start_sequence = oldest_sequence;
            }
            self.changes
                .extend(routed.to_order_change(rules_version).map(|change| (sequence, change)));
        }
    }
}

/// Adds the reports of book events to the recordings of their instrument.
struct RecordingSink<'a, S> {
    recordings: &'a mut [Recording],
    rules_version: u16,
    sink: &'a mut S,
}

impl<S: OutputSink> OutputSink for RecordingSink<'_, S> {
    fn handle_report(&mut self, routed: &RoutedReport) {
        (self.recordings.iter_mut().filter(|recording| recording.symbol == routed.report.symbol))
            .for_each(|recording| recording.add_report(routed, self.rules_version));
        self.sink.handle_report(routed);
    }

    fn handle_feed_message(&mut self, message: &lotus_types::FeedMessage) {
        self.sink.handle_feed_message(message);
    }
}

/// Gives a report the labels of an order that may have left the ledger.
struct LabelingSink<'a, S> {
    labels: ReportLabels,
    sink: &'a mut S,
}

impl<S: OutputSink> OutputSink for LabelingSink<'_, S> {
    fn handle_report(&mut self, routed: &RoutedReport) {
        let labels =
            (self.labels != ReportLabels::default()).then(|| Box::new((&self.labels).into()));
        self.sink.handle_report(&RoutedReport { labels, ..*routed });
    }
}

impl From<Box<BreakAttempt>> for ProtectionCommand {
    fn from(attempt: Box<BreakAttempt>) -> Self {
        match attempt.cross {
            Some(cross) => Self::AttemptAuctionBreak(Box::new((*attempt, cross))),
            None => Self::AttemptBreak(attempt),
        }
    }
}

impl Ledger {
    /// Publishes `events` while there are recordings.
    #[cold]
    pub(crate) fn publish_recorded_events(
        &mut self,
        symbol: Symbol,
        request_id: RequestId,
        timestamp: Timestamp,
        sink: &mut impl OutputSink,
    ) {
        let mut recordings = std::mem::take(&mut self.breaks.recordings);
        // Only a later replay knows the prices after another break, or that the day has ended.
        let voids_replays = self.events.iter().any(|event| {
            matches!(
                event.get_feed_event(),
                FeedEvent::TradeBroken { .. } | FeedEvent::DayEnded { .. }
            )
        });
        recordings.retain(|recording| {
            timestamp < recording.end_time && !(voids_replays && recording.symbol == symbol)
        });
        let mut sink =
            RecordingSink { recordings: &mut recordings, rules_version: self.rules_version, sink };
        self.send_events(symbol, request_id, timestamp, &mut sink);
        self.breaks.recordings = recordings;
    }

    /// Applies the command of format 2.
    pub(super) fn break_trade(
        &mut self,
        command: BreakCommand,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        let Some(instrument) = self.find_instrument(command.symbol) else { return Ok(()) };
        if self.skip_if_declared(instrument, step)?
            || step.read_book(instrument, |book| book.get_last_sequence())? != command.last_sequence
        {
            return Ok(());
        }
        let control = BookControl::BreakTrade { change: command.change, keeps_anchor: false };
        self.apply_control(instrument, control, step)?;
        self.report_break(command, false, step);
        Ok(())
    }

    pub(super) fn attempt_break(
        &mut self,
        attempt: BreakAttempt,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        let BreakAttempt {
            mut command,
            price_change_count,
            anchor_times,
            is_format_1_trade,
            cross,
        } = attempt;
        let Some(instrument) = self.find_instrument(command.symbol) else { return Ok(()) };
        if self.skip_if_declared(instrument, step)?
            || price_change_count != self.breaks.price_change_count
            || !self.update_break(instrument, &mut command, step)?
        {
            return Ok(());
        }
        let anchor = step.read_book(instrument, |book| book.get_anchor())?;
        let is_broken_anchor = anchor.zip(anchor_times).is_some_and(|((price, since), times)| {
            times.contains(&since) && command.sides.iter().all(|side| side.execution.price == price)
        });
        let (change, keeps_anchor) = (command.change, !is_broken_anchor);
        // The generation's ITCH session has no match number for a trade that precedes it.
        let precedes_generation = !self.breaks.original_sequences.is_empty()
            || self.rules_version >= 5
                && change.trade_sequence.0 <= self.generations.get_current_number();
        let itch_state =
            precedes_generation.then(|| (self.itch.message_count, self.itch.recorder.take()));
        self.apply_control(instrument, BookControl::BreakTrade { change, keeps_anchor }, step)?;
        if let Some(cross) = cross {
            let quantity = command.sides[0].execution.quantity;
            let timestamp = step.timestamp;
            step.read_book(instrument, |book| {
                self.itch.correct_cross(instrument as usize, book, cross, quantity, timestamp)
            })?;
        }
        if let Some(state) = itch_state {
            (self.itch.message_count, *self.itch.recorder) = state;
            // An `ItchFollower` would translate the feed message of the omitted break.
            self.itch.revision += 1;
        }
        if let Some(BrokenSide { execution, .. }) = command.sides.first() {
            self.remove_triggering_trade(instrument, (change.trade_sequence, execution.price));
        }
        self.report_break(command, is_format_1_trade, step);
        Ok(())
    }

    /// Returns the sequence number of the instrument's last event, which a renumbering hides.
    fn get_original_sequence(
        &self,
        instrument: InstrumentIndex,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<Sequence, ApplyError> {
        let sequence = step.read_book(instrument, |book| book.get_last_sequence())?;
        let original = self.breaks.original_sequences.get(instrument as usize).copied();
        Ok(original
            .filter(|_| sequence.0 == self.generations.get_current_number())
            .unwrap_or(sequence))
    }

    /// Lets the breaks in the entries that are about to be renumbered keep their outcomes.
    pub(crate) fn preserve_breaks(
        &mut self,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        if self.rules_version >= 3 {
            self.breaks.original_sequences = (0..self.instruments.len() as InstrumentIndex)
                .map(|instrument| self.get_original_sequence(instrument, step))
                .collect::<Result<_, _>>()?;
        }
        Ok(())
    }

    /// Makes every attempt from before the generation fail.
    pub(crate) fn abandon_breaks(&mut self) {
        (self.breaks.recordings, self.breaks.original_sequences) = Default::default();
    }

    /// Returns the count that a [`BreakAttempt`] from this state must carry.
    pub fn get_price_change_count(&self) -> u64 {
        self.breaks.price_change_count
    }

    /// Applies the events after its replay to `command`. If they are not all recorded, it returns
    /// false and makes sure that the later ones are.
    fn update_break(
        &mut self,
        instrument: InstrumentIndex,
        BreakCommand { symbol, last_sequence, change, sides }: &mut BreakCommand,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<bool, ApplyError> {
        let start_sequence = self.get_original_sequence(instrument, step)?;
        if start_sequence == *last_sequence {
            return Ok(true);
        }
        let (recordings, key) = (&self.breaks.recordings, (*symbol, change.trade_sequence));
        let recording = recordings.iter().find(|found| (found.symbol, found.trade_sequence) == key);
        let Some(recording) = recording else {
            let sessions = sides.iter().filter(|side| side.is_open()).map(|side| side.session);
            let sessions = sessions.collect();
            self.breaks.start_recording(key, sessions, start_sequence, step.timestamp, None);
            return Ok(false);
        };
        lotus_types::charge_reductions(recording.changes.len() / 8);
        for (_, order) in recording.changes.iter().filter(|entry| entry.0 > *last_sequence) {
            sides.iter_mut().for_each(|side| side.apply_change(order));
        }
        if recording.last_trade_sequence > *last_sequence {
            (change.last_price, change.reference_price) = step.read_book(instrument, |book| {
                (book.get_last_price(), book.get_reference_price())
            })?;
        }
        Ok(recording.start_sequence <= *last_sequence)
    }

    /// Starts to follow the ids of the session's orders in the instrument.
    pub(super) fn start_order_tracker(
        &mut self,
        (symbol, session): (Symbol, SessionId),
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) -> Result<(), ApplyError> {
        if let Some(instrument) = self.find_instrument(symbol) {
            let sequence = step.read_book(instrument, |book| book.get_last_sequence())?;
            let (key, tracker) = ((symbol, Sequence(0)), Some(OrderTracker::default()));
            self.breaks.start_recording(key, vec![session], sequence, step.timestamp, tracker);
        }
        Ok(())
    }

    /// Returns the newest tracker of `owner`, and the instrument's last sequence number at its start.
    pub fn find_order_tracker(
        &self,
        owner: (Symbol, SessionId),
    ) -> Option<(&OrderTracker, Sequence)> {
        let mut recordings = self.breaks.recordings.iter().rev();
        recordings.find_map(|it| Some((it.find_tracker(owner)?, it.start_sequence)))
    }

    /// Ends the tracker of `owner` that started at `start_sequence`.
    pub(super) fn take_order_tracker(
        &mut self,
        owner: (Symbol, SessionId),
        start_sequence: Sequence,
    ) -> Option<OrderTracker> {
        let is_match = |it: &Recording| {
            it.find_tracker(owner).is_some() && it.start_sequence == start_sequence
        };
        let index = self.breaks.recordings.iter().position(is_match)?;
        self.breaks.recordings.remove(index).tracker
    }

    fn report_break(
        &mut self,
        BreakCommand { symbol, sides, .. }: BreakCommand,
        is_format_1_trade: bool,
        step: &mut Step<'_, impl Books, impl OutputSink>,
    ) {
        for BrokenSide { session, execution, details } in sides {
            step.sink.handle_protection(
                step.timestamp,
                ProtectionEvent::BrokenSide(symbol, session, execution),
            );
            let kind = ReportKind::TradeBroken(execution);
            let target = if details.is_expired { TargetState::Expired } else { Default::default() };
            let labels = ReportLabels {
                order: details.label,
                target,
                is_format_1_trade,
                ..Default::default()
            };
            let mut sink = LabelingSink { labels, sink: step.sink };
            self.sessions.send_report(session, step.timestamp, symbol, kind, &mut sink);
        }
    }
}
