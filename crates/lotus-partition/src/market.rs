//! The leader's side of the trading day: it compares the applied state with the day's record and the
//! clocks, and proposes the commands that are due.
//!
//! It has one small batch in flight at a time, so member requests are sequenced between the
//! uncrosses of an open. It keeps nothing that a successor needs (`journal/trading-day.md`).

mod day_requests;
mod requests;

use super::Partition;
use super::state::PartitionState;
use crate::{Interruption, MarketStatus};
use lotus_book::BookRef;
use lotus_days::{DayCommand, DayStep, Stage, WaitCause};
use lotus_ledger::{
    Command, EXPIRIES_PER_COMMAND, InstrumentIndex, InstrumentStep, Ledger, MarketCommand,
    TradingDay,
};
use lotus_options::VenueRules;
use lotus_runtime::{ExitReason, Time};
use lotus_types::{Timestamp, TradingPhase, charge_reductions};
use std::iter::repeat_n;
use std::rc::Rc;
use std::time::Duration;

/// A batch is complete once it touches about this many orders, which takes about 100 µs to apply.
const BATCH_COST: usize = 128;
/// The cost of a command apart from its orders.
const COMMAND_COST: usize = 8;
const BATCH_INTERVAL: Duration = Duration::from_millis(1);
/// Each expired order is a report that a gateway must deliver.
const EXPIRY_INTERVAL: Duration = Duration::from_millis(5);
/// Timers are monotonic, so this bounds how late a step of the wall clock is noticed.
const MAX_TIMER: Duration = Duration::from_secs(1);

const DAY_NS: u64 = 86_400_000_000_000;

/// The cost of a pass over the array of the instruments' phases.
const INSTRUMENTS_PER_REDUCTION: usize = 10;

type OrderCounter = fn(BookRef) -> usize;

/// The members' requests that a leader may sequence.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum AcceptedRequests {
    /// The log lacks the settings or the reference data.
    #[default]
    None,
    /// The market is open, but its hours may be over.
    Cancels,
    /// The rules and the phase that the settings define are proposed.
    All,
}

#[derive(Default)]
pub(super) struct MarketController {
    term: u64,
    /// An upper bound on the log index of the last proposal for an operator.
    request_index: u64,
    /// [`TradingDay::revision`] at the last poll.
    revision: u64,
    /// [`TradingDay::command_count`] once everything proposed has been applied.
    expected_command_count: u64,
    next_poll_time: Time,
    next_batch_time: Time,
    next_imbalance_time: Time,
    /// The instrument at which the current round of imbalance messages continues.
    imbalance_cursor: Option<InstrumentIndex>,
    /// The instrument at which the search for changes of phase continues.
    step_cursor: InstrumentIndex,
    /// Whether a round has ended since the auctions began. Later ones omit the idle instruments.
    has_complete_round: bool,
    has_logged_range: bool,
    accepted_requests: AcceptedRequests,
    /// Whether the ledger had the node's reference data at the last poll.
    has_reference_data: bool,
    /// Why and since when the partition has not followed its day.
    wait: Option<(WaitCause, Time)>,
    /// The last day that an operator had ended at the first poll of the term.
    first_requested_day_number: Option<u32>,
    /// The logged settings at the last poll, and the rules that they define.
    rules: Option<(Box<str>, Rc<VenueRules>)>,
}

/// Log time never decreases, so the next entry has this timestamp or a later one.
fn get_log_time(ledger: &Ledger, partition: &Partition) -> Timestamp {
    partition.get_wall_time().max(ledger.get_log_time())
}

impl Partition {
    /// Returns the time that stamps entries.
    pub(super) fn get_wall_time(&self) -> Timestamp {
        Timestamp(self.peers.get_bounded_wall_time())
    }

    fn plan_day_step(&self, ledger: &Ledger, rules: &VenueRules) -> DayStep {
        let times = self.peers.find_majority_wall_times().map(|times| times.map(Timestamp));
        let has_schedule = rules.market.calendar.is_some();
        ledger.days.plan_step(ledger.trading_day.get_state(), has_schedule, times)
    }

    fn parse_rules(&self, ledger: &Ledger) -> Option<Rc<VenueRules>> {
        self.rules_parser.parse_rules(ledger.get_settings()?).ok()
    }

    /// Returns whether `ledger` has the trading rules of its settings and every due transition.
    pub fn has_applied_settings(&self, ledger: &Ledger) -> bool {
        self.parse_rules(ledger).is_none_or(|rules| {
            ledger.trading_day.rules == ledger.restrict_rules(rules.market.rules)
                && ledger.work_limits == rules.market.work_limits
                && !matches!(self.plan_day_step(ledger, &rules), DayStep::Propose(_))
        })
    }

    /// Makes a leader plan again, after an outage.
    pub fn request_market_poll(&self) {
        let _ = self.applier.call(|applier, _| applier.request_market_poll());
    }

    pub(super) fn get_wait_cause(&self) -> Option<WaitCause> {
        self.applier.borrow_state()?.leader.as_ref()?.market.wait.map(|(cause, _)| cause)
    }

    /// Returns `None` unless this replica serves.
    pub fn get_market_status(&self) -> Option<MarketStatus> {
        let applier = self.applier.borrow_state()?;
        Some(create_status(applier.get_ledger()?, self, &applier.leader.as_ref()?.market))
    }
}

impl MarketController {
    /// The entries up to `last_index` can have requests from before an interruption of `term`.
    pub fn new(term: u64, last_index: u64) -> Self {
        Self { term, request_index: last_index, ..Self::default() }
    }

    pub fn request_poll(&mut self) {
        self.next_poll_time = Time::ZERO;
    }

    #[inline]
    pub fn get_accepted_requests(&self) -> AcceptedRequests {
        self.accepted_requests
    }

    fn follow_settings(
        &mut self,
        ledger: &Ledger,
        partition: &Partition,
    ) -> Option<Rc<VenueRules>> {
        let settings = ledger.get_settings()?;
        if self.rules.as_ref().is_none_or(|(previous, _)| **previous != *settings) {
            let stop_node = |cause| partition.system.stop_node(ExitReason::Error(cause));
            let rules = partition.rules_parser.parse_rules(settings).map_err(stop_node).ok()?;
            let latest_time = partition.system.get_time() + rules.market.imbalance_interval;
            self.next_imbalance_time = self.next_imbalance_time.min(latest_time);
            self.rules = Some((settings.into(), rules));
        }
        self.rules.as_ref().map(|(_, rules)| rules.clone())
    }

    /// Proposes what is due. Returns when to call it again, unless an entry is applied earlier.
    #[inline]
    pub fn poll(
        &mut self,
        state: &PartitionState,
        partition: &Partition,
        now: Time,
    ) -> Option<Time> {
        let ledger = &state.ledger;
        if ledger.trading_day.revision != self.revision || now >= self.next_poll_time {
            self.revision = ledger.trading_day.revision;
            self.next_poll_time = self.propose_due_commands(state, partition, now);
        }
        (self.next_poll_time != Time::MAX).then_some(self.next_poll_time)
    }

    /// Returns the time of the next poll.
    #[inline(never)]
    fn propose_due_commands(
        &mut self,
        PartitionState { ledger, pool, .. }: &PartitionState,
        partition: &Partition,
        now: Time,
    ) -> Time {
        let day = &ledger.trading_day;
        if day.command_count < self.expected_command_count {
            return Time::MAX;
        } else if now < self.next_batch_time {
            return self.next_batch_time;
        }
        let Some(venue_rules) = self.follow_settings(ledger, partition) else { return Time::MAX };
        let options = &venue_rules.market;
        partition.peers.record_log_time(ledger.get_log_time().0);
        let log_time = get_log_time(ledger, partition);
        let rules = ledger.restrict_rules(options.rules);
        if rules != options.rules && !std::mem::replace(&mut self.has_logged_range, true) {
            let partition = partition.id;
            tracing::error!(%partition, "ignoring extended_range, which is fixed at creation");
        }
        let mut batch =
            Vec::from_iter((day.rules != rules).then_some(MarketCommand::SetRules(rules)));
        if ledger.work_limits != options.work_limits {
            batch.push(MarketCommand::SetWorkLimits(options.work_limits));
        }
        self.has_reference_data = (partition.is_reference_current)(partition.id, self.term, ledger)
            && ledger.follows_issued_days();
        if !self.has_reference_data {
            self.accepted_requests = AcceptedRequests::None;
            return now + EXPIRY_INTERVAL;
        }
        let step = partition.plan_day_step(ledger, &venue_rules);
        let must_not_trade = self.update_wait(step, ledger, partition, now);
        let count_orders =
            |index, count: OrderCounter| partition.owners.read_book(pool, index, count);
        if must_not_trade && day.get_market_phase() != TradingPhase::Closed {
            self.accepted_requests = AcceptedRequests::Cancels;
            return now + EXPIRY_INTERVAL;
        } else if let DayStep::Propose(command) = step {
            // A newer register may be in the log already, and can cancel or forbid the transition.
            if (partition.has_newer_days)(ledger) {
                return now + EXPIRY_INTERVAL;
            } else if command == DayCommand::EnterStage(Stage::AfterClose)
                && let steps = self.plan_missed_auction(ledger, count_orders, log_time)
                && !steps.is_empty()
            {
                self.accepted_requests = AcceptedRequests::Cancels;
                self.propose_commands(&steps, day, partition);
                return Time::MAX;
            }
            batch.push(MarketCommand::Day(day.get_day_number(), command));
        }
        if batch.is_empty() && !must_not_trade {
            batch.extend(ledger.find_pending_resumption());
        }
        // No order is accepted while the day ends, so only cancels wait behind a larger batch.
        let window = if day.is_ending() { partition.options.commit_window as usize } else { 0 };
        let max_cost = BATCH_COST.max(2 * window);
        if batch.is_empty() && ledger.is_in_venue_pass() {
            // Each of its steps changes `revision`, and would cause a search of all instruments.
            self.accepted_requests = AcceptedRequests::All;
            return now + EXPIRY_INTERVAL;
        }
        if batch.is_empty() && day.is_ending() && ledger.upgrade_day.needs_opening_date {
            self.accepted_requests = AcceptedRequests::All;
            return now + EXPIRY_INTERVAL;
        }
        if batch.is_empty() && !(must_not_trade && has_auction(day)) && !awaits_credit(ledger) {
            batch = self.plan_steps(day, count_orders, log_time, max_cost);
        }
        if batch.is_empty() && !must_not_trade {
            let indexes = ledger.iterate_overdue_instruments(pool, log_time);
            batch = fill_batch(indexes, max_cost, MarketCommand::ExpireOverdue, |index| {
                count_orders(index, |book| book.get_order_count())
            });
        }
        self.accepted_requests = AcceptedRequests::All;
        if batch.is_empty() {
            batch = self.plan_imbalances(
                (day, partition),
                count_orders,
                now,
                options.imbalance_interval,
            );
        }
        if !batch.is_empty() {
            self.propose_commands(&batch, day, partition);
            let is_expiring = day.is_ending() && batch.len() < max_cost / COMMAND_COST;
            self.next_batch_time = now + if is_expiring { EXPIRY_INTERVAL } else { BATCH_INTERVAL };
            return Time::MAX;
        }
        let wall_time = partition.get_wall_time();
        let transition_delay_ns = match step {
            DayStep::Idle(time) if self.wait.is_none() => time
                .zip(partition.peers.find_majority_wall_times())
                .map(|(time, [_, latest_time])| time.0.saturating_sub(latest_time)),
            _ => Some(EXPIRY_INTERVAL.as_nanos() as u64),
        };
        let timed_instruments =
            if day.phase_counts.has_timers() { &day.instruments[..] } else { &[] };
        charge_reductions(timed_instruments.len() / INSTRUMENTS_PER_REDUCTION);
        (timed_instruments.iter().filter_map(|state| state.auction_end))
            .map(|end_time| end_time.0.saturating_sub(wall_time.0))
            .chain(transition_delay_ns)
            .chain(pool.iterate_expire_dates().next().map(|_| DAY_NS - wall_time.0 % DAY_NS))
            .map(|delay_ns| now + Duration::from_nanos(delay_ns).clamp(BATCH_INTERVAL, MAX_TIMER))
            .chain(has_auction(day).then_some(self.next_imbalance_time))
            .min()
            .unwrap_or(Time::MAX)
    }

    /// Records whether the partition waits, and returns whether it must not trade meanwhile, because
    /// a trade after its time cannot be taken back.
    fn update_wait(
        &mut self,
        step: DayStep,
        ledger: &Ledger,
        partition: &Partition,
        now: Time,
    ) -> bool {
        let (day, days) = (&ledger.trading_day, &ledger.days);
        let requested_number = days.get_last_requested_end().day_number;
        let first_number = *self.first_requested_day_number.get_or_insert(requested_number);
        let is_new_request =
            first_number < requested_number && requested_number == day.get_day_number();
        let deadline = days.get_last_end().uncross_deadline;
        let may_uncross_late = day.is_ending()
            && !is_new_request
            && get_log_time(ledger, partition) <= deadline
            && partition.peers.find_majority_wall_times().is_none_or(|times| times[1] > deadline.0)
            && has_auction(day);
        let cause = match step {
            DayStep::Wait(cause) => cause,
            DayStep::Postpone => WaitCause::Recalled,
            _ if may_uncross_late => WaitCause::ClocksDisagree,
            _ if awaits_credit(ledger) => WaitCause::CreditUnknown,
            _ => {
                self.wait = None;
                return false;
            }
        };
        if self.wait.is_none_or(|(previous_cause, _)| previous_cause != cause) {
            self.wait = Some((cause, now));
            tracing::warn!(partition = %partition.id, "the schedule waits, because {cause}");
        }
        step == DayStep::Wait(WaitCause::Recalled)
            || step != DayStep::Postpone
                && cause != WaitCause::CreditUnknown
                && !days.ignores_clocks()
    }

    /// Returns the next commands that bring the instruments into a closing auction whose time is over.
    /// The close uncrosses only those that have entered it.
    fn plan_missed_auction(
        &mut self,
        ledger: &Ledger,
        count_orders: impl Fn(InstrumentIndex, OrderCounter) -> Option<usize>,
        now: Timestamp,
    ) -> Vec<MarketCommand> {
        let day = &ledger.trading_day;
        if ledger.days.precedes_closing_auction(day.get_state()) {
            let command = DayCommand::EnterStage(Stage::ClosingAuction);
            vec![MarketCommand::Day(day.get_day_number(), command)]
        } else if day.get_market_phase() == TradingPhase::ClosingAuction {
            self.plan_steps(day, count_orders, now, BATCH_COST)
        } else {
            Vec::new()
        }
    }

    /// Returns the next batch of instrument steps. Every instrument closes before any order expires.
    fn plan_steps(
        &mut self,
        day: &TradingDay,
        count_orders: impl Fn(InstrumentIndex, OrderCounter) -> Option<usize>,
        now: Timestamp,
        max_cost: usize,
    ) -> Vec<MarketCommand> {
        let start = std::mem::take(&mut self.step_cursor);
        if !day.phase_counts.is_settled(day.get_market_phase()) {
            let mut indexes = (start..day.instruments.len() as InstrumentIndex).chain(0..start);
            let mut visited_count = 0;
            let due_indexes = indexes.by_ref().inspect(|_| visited_count += 1).filter(|&index| {
                matches!(day.find_step(index, now), Some(InstrumentStep::EnterPhase(_)))
            });
            let batch = fill_batch(due_indexes, max_cost, MarketCommand::Advance, |index| {
                count_orders(index, |book| book.count_crossing_orders(BATCH_COST))
            });
            charge_reductions(visited_count / INSTRUMENTS_PER_REDUCTION);
            self.step_cursor = indexes.next().unwrap_or(0);
            if !batch.is_empty() {
                return batch;
            }
        }
        if day.can_finish_day() {
            return vec![MarketCommand::FinishDay];
        }
        // A command too many has no effect.
        let count_expiries =
            |index| count_orders(index, |book| book.get_order_count()).unwrap_or(0);
        let indexes = (day.get_expiring_instruments())
            .flat_map(|index| repeat_n(index, 1 + count_expiries(index) / EXPIRIES_PER_COMMAND));
        fill_batch(indexes, max_cost, MarketCommand::Advance, |index| {
            Some(count_expiries(index).min(EXPIRIES_PER_COMMAND))
        })
    }

    fn plan_imbalances(
        &mut self,
        (day, partition): (&TradingDay, &Partition),
        count_orders: impl Fn(InstrumentIndex, OrderCounter) -> Option<usize>,
        now: Time,
        interval: Duration,
    ) -> Vec<MarketCommand> {
        if self.imbalance_cursor.is_none() && now >= self.next_imbalance_time {
            (self.imbalance_cursor, self.next_imbalance_time) = (Some(0), now + interval);
        }
        if !has_auction(day) {
            (self.imbalance_cursor, self.has_complete_round) = (None, false);
        }
        let Some(cursor) = self.imbalance_cursor else { return Vec::new() };
        let mut indexes = (cursor..day.instruments.len() as InstrumentIndex)
            .filter(|&index| !self.has_complete_round || partition.owners.is_in_use(index))
            .filter(|&index| day.instruments[index as usize].phase.get_auction().is_some());
        let batch =
            fill_batch(indexes.by_ref(), BATCH_COST, MarketCommand::PublishImbalance, |index| {
                count_orders(index, |book| book.count_crossing_orders(BATCH_COST))
            });
        self.imbalance_cursor = indexes.next();
        self.has_complete_round |= self.imbalance_cursor.is_none();
        batch
    }

    /// If the sequencer drops the commands, the term ends for this replica and `self` is reset.
    fn propose_commands(
        &mut self,
        commands: &[MarketCommand],
        day: &TradingDay,
        partition: &Partition,
    ) {
        self.expected_command_count =
            self.expected_command_count.max(day.command_count) + commands.len() as u64;
        let _ = partition.sequencer.call(|sequencer, _| {
            commands
                .iter()
                .for_each(|&command| sequencer.append_command(&Command::Market(command)));
        });
    }
}

/// Returns whether the next step of an instrument could trade an order that lacks credit.
fn awaits_credit(ledger: &Ledger) -> bool {
    let day = &ledger.trading_day;
    (day.get_market_phase() != TradingPhase::Closed || has_auction(day))
        && ledger.has_unverified_orders()
}

fn has_auction(day: &TradingDay) -> bool {
    day.phase_counts.has_auction()
}

fn fill_batch(
    indexes: impl Iterator<Item = InstrumentIndex>,
    max_cost: usize,
    create_command: fn(InstrumentIndex) -> MarketCommand,
    mut count_orders: impl FnMut(InstrumentIndex) -> Option<usize>,
) -> Vec<MarketCommand> {
    let (mut batch, mut cost) = (Vec::new(), 0);
    for index in indexes {
        batch.push(create_command(index));
        cost += COMMAND_COST + count_orders(index).unwrap_or(0);
        if cost >= max_cost {
            break;
        }
    }
    batch
}

fn create_status(
    ledger: &Ledger,
    partition: &Partition,
    market: &MarketController,
) -> MarketStatus {
    let (day, now) = (&ledger.trading_day, get_log_time(ledger, partition));
    let (counts, delisted_count) = (&day.phase_counts, ledger.count_delisted());
    let (tradable_count, halted_count) = (
        day.instruments.len() - counts.get_probe_count(),
        counts.count_phase(TradingPhase::Halted),
    );
    // The instruments are visited only if one has a step ahead or an interruption.
    let is_idle = counts.is_settled(day.get_market_phase())
        && !day.is_ending()
        && halted_count == delisted_count
        && !counts.has_halted_probes();
    let indexes = 0..if is_idle { 0 } else { day.instruments.len() as InstrumentIndex };
    charge_reductions(indexes.len() / INSTRUMENTS_PER_REDUCTION);
    let mut delisted = ledger.iterate_delisted().peekable();
    let interruptions = (indexes.clone().filter(|index| delisted.next_if_eq(index).is_none()))
        .map(|index| (&day.instruments[index as usize], &ledger.get_instruments()[index as usize]))
        .filter(|(state, _)| state.phase == TradingPhase::Halted || state.auction_end.is_some())
        .map(|(state, instrument)| Interruption {
            symbol: instrument.symbol,
            phase: state.phase,
            is_halted_with_all: state.is_halted_with_all,
            remaining_ms: state.auction_end.map(|end| end.0.saturating_sub(now.0) / 1_000_000),
            price_outside_collar: state.extension.map(|extension| extension.price),
        });
    let is_stopped = market.accepted_requests != AcceptedRequests::All
        && day.get_market_phase() != TradingPhase::Closed;
    let wait_cause = match is_stopped && !market.has_reference_data {
        true => Some(WaitCause::ReferenceOutdated),
        false => market.wait.map(|(cause, _)| cause),
    };
    MarketStatus {
        partition: partition.id,
        applied_index: ledger.applied_index,
        phase: if is_stopped { TradingPhase::Halted } else { day.get_market_phase() },
        day_number: day.get_day_number(),
        business_date: ledger.days.find_day(day.get_day_number()).and_then(|record| record.date),
        next_transition: ledger.days.find_next_transition(day.get_state()),
        wait_cause: wait_cause.or(ledger.days.check_opening(day.get_state()).err()),
        ended_day_number: day.get_ended_day_number(),
        is_end_scheduled: ledger.days.is_end_scheduled(),
        has_applied_request: false,
        has_pending_request: ledger.applied_index < market.request_index,
        is_ending_day: day.is_ending(),
        has_day_opened: day.is_ending() || !day.is_awaiting_open,
        listed_instrument_count: tradable_count - delisted_count,
        pending_instrument_count: indexes.filter_map(|index| day.find_step(index, now)).count(),
        unhalted_instrument_count: tradable_count - halted_count,
        is_venue_halted: ledger
            .get_restrictions()
            .is_restricted(lotus_types::RestrictionScope::Venue),
        is_resuming_venue: ledger.find_pending_resumption().is_some() || ledger.is_in_venue_pass(),
        cut_count: day.journal_cuts.len() as u32,
        interruptions: interruptions.collect(),
    }
}
