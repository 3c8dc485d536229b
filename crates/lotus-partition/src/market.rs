//! The leader's side of the trading day: it compares the applied state with the schedule and the
//! clock, and proposes the commands that are due.
//!
//! It has one small batch in flight at a time, so member requests are sequenced between the
//! uncrosses of an open. It keeps nothing that a successor needs (`journal/trading-day.md`).

mod requests;
mod schedule;

use super::Partition;
use super::state::PartitionState;
use crate::{Interruption, MarketStatus};
use lotus_book::BookRef;
use lotus_ledger::{
    Command, EXPIRIES_PER_COMMAND, InstrumentIndex, InstrumentStep, Ledger, MarketCommand,
    TradingDay,
};
use lotus_options::{MarketOptions, VenueRules};
use lotus_runtime::{ExitReason, Time};
use lotus_transport::{VenueDays, WallTimeRange};
use lotus_types::{Timestamp, TradingPhase, charge_reductions};
use requests::{RequestIndexes, iterate_unhalted_instruments};
use schedule::{SchedulePlanner, add_duration};
use std::rc::Rc;
use std::time::Duration;

/// A batch is complete once it touches about this many orders, which takes about 100 µs to apply.
const BATCH_COST: usize = 128;
/// The cost of a command apart from its orders.
const COMMAND_COST: usize = 8;
const BATCH_INTERVAL: Duration = Duration::from_millis(1);
/// Nothing waits for the expiry, and each expired order is a report that a gateway must deliver.
const EXPIRY_INTERVAL: Duration = Duration::from_millis(5);
/// Timers are monotonic, so this bounds how late a step of the wall clock is noticed.
const MAX_TIMER: Duration = Duration::from_secs(1);
/// After an outage, the nodes beyond the first majority get this long to connect.
const GOSSIP_DELAY: Duration = Duration::from_millis(500);
/// A transition that is overdue by this much shows such an outage.
const OUTAGE_LATENESS: Duration = Duration::from_secs(2);

/// Planning makes a few passes over the array of the instruments' phases.
const INSTRUMENTS_PER_REDUCTION: usize = 10;

type OrderCounter = fn(BookRef) -> usize;

#[derive(Default)]
pub(super) struct MarketController {
    term: u64,
    requests: RequestIndexes,
    /// [`TradingDay::revision`] at the last poll.
    revision: u64,
    /// [`TradingDay::command_count`] once everything proposed has been applied.
    expected_command_count: u64,
    next_poll_time: Time,
    next_batch_time: Time,
    /// The schedule has no unproposed transition before this time.
    next_transition_time: Timestamp,
    next_imbalance_time: Time,
    /// The instrument at which the current round of imbalance messages continues.
    imbalance_cursor: Option<InstrumentIndex>,
    has_logged_range: bool,
    /// When the term first had current reference data.
    start_time: Option<Time>,
    has_passed_gossip_delay: bool,
    has_proposed_phase: bool,
    /// Whether every transition that was due at the last poll is applied.
    is_schedule_current: bool,
    /// Whether the next transition was due at the last poll by only some of the clocks.
    is_disputed: bool,
    /// Whether the uncross of an ending day was overdue at the last plan by only some of the clocks.
    is_uncross_disputed: bool,
    /// The venue's `operator_ended_day_number` at the first plan of the term.
    first_ended_day_number: Option<u32>,
    /// The last `next_transition_time` from outside an end of day.
    schedule_expiry_time: Timestamp,
    /// The input of the last plan of the schedule.
    venue_days: VenueDays,
    /// The logged settings at the last poll, and the rules that they define.
    rules: Option<(Box<str>, Rc<VenueRules>)>,
}

/// Log time never decreases, so the next entry has this timestamp or a later one.
fn get_log_time(ledger: &Ledger, partition: &Partition) -> Timestamp {
    partition.get_wall_time().max(ledger.get_log_time())
}

impl Partition {
    /// Returns the time that stamps entries and drives the schedule. Neither can be taken back.
    pub(super) fn get_wall_time(&self) -> Timestamp {
        Timestamp(self.peers.get_bounded_wall_time())
    }

    /// Makes a leader plan again, after a change of the venue's days or an outage.
    pub fn request_market_poll(&self) {
        let _ = self.applier.call(|applier, _| applier.request_market_poll());
    }

    /// Returns `None` unless this replica serves.
    pub fn get_market_status(&self) -> Option<MarketStatus> {
        let request_index = self.applier.borrow_state()?.market.requests.request_index;
        self.read_serving_ledger(|ledger| create_status(ledger, self, request_index))
    }
}

impl MarketController {
    /// The entries up to `last_index` can have requests from before an interruption of `term`.
    pub fn new(term: u64, last_index: u64) -> Self {
        let requests = RequestIndexes { request_index: last_index, resume_index: last_index };
        Self { term, requests, ..Self::default() }
    }

    pub fn request_poll(&mut self) {
        self.next_poll_time = Time::ZERO;
    }

    /// Returns whether every transition that is due now is applied. The last poll can be old,
    /// because none plans while a command is in flight.
    fn is_schedule_current(&self, partition: &Partition) -> bool {
        self.is_schedule_current
            && partition.peers.get_wall_time_range().median_time < self.schedule_expiry_time.0
            && self.venue_days.operator_ended_day_number
                == partition.peers.get_days().operator_ended_day_number
    }

    /// Returns whether the log has settings, and the rules and phase that they define are proposed.
    #[inline]
    pub fn has_rules(&self) -> bool {
        self.has_proposed_phase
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
            (self.rules, self.next_transition_time) =
                (Some((settings.into(), rules)), Timestamp(0));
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
        partition.peers.record_days(summarize_days(ledger, partition.get_wall_time()));
        if day.command_count < self.expected_command_count {
            return Time::MAX;
        } else if now < self.next_batch_time {
            return self.next_batch_time;
        }
        let Some(venue_rules) = self.follow_settings(ledger, partition) else { return Time::MAX };
        let options = &venue_rules.market;
        partition.peers.record_log_time(ledger.get_log_time().0);
        let WallTimeRange { earliest_time: wall_time, median_time } =
            partition.peers.get_wall_time_range();
        let (log_time, clock_spread) = (get_log_time(ledger, partition), median_time - wall_time);
        let rules = ledger.restrict_rules(options.rules);
        if rules != options.rules && !std::mem::replace(&mut self.has_logged_range, true) {
            let partition = partition.id;
            tracing::error!(%partition, "ignoring extended_range, which is fixed at creation");
        }
        let mut batch =
            Vec::from_iter((day.rules != rules).then_some(MarketCommand::SetRules(rules)));
        if !(partition.is_reference_current)(partition.id, self.term, ledger) {
            (self.has_proposed_phase, self.is_schedule_current) = (false, false);
            return now + EXPIRY_INTERVAL;
        }
        let transitions = self.plan_schedule(day, options, partition, clock_spread);
        // The change may be in the log already, and a transition behind it could not be taken back.
        if !transitions.is_empty() && (partition.has_newer_schedule)(ledger) {
            self.is_schedule_current = false;
            return now + EXPIRY_INTERVAL;
        }
        // Neither a transition nor a trade after its time can be taken back, so the partition
        // makes neither while the clocks disagree on whether it is due.
        let is_disputed = self.is_uncross_disputed
            || clock_spread > 0
                && options.calendar.is_some()
                && (1..=median_time).contains(&self.next_transition_time.0);
        if std::mem::replace(&mut self.is_disputed, is_disputed) != is_disputed && is_disputed {
            let (partition, clock_spread) = (partition.id, Duration::from_nanos(clock_spread));
            tracing::error!(%partition, ?clock_spread, "not trading: clocks disagree on the phase");
        }
        if is_disputed {
            (self.has_proposed_phase, self.is_schedule_current) = (false, false);
            return now + EXPIRY_INTERVAL;
        }
        batch.extend(&transitions);
        charge_reductions(day.instruments.len() / INSTRUMENTS_PER_REDUCTION);
        let count_orders =
            |index, count: OrderCounter| partition.owners.read_book(pool, index, count);
        if batch.is_empty() {
            batch = plan_steps(day, count_orders, log_time);
        }
        if !self.check_gossip_delay(&batch, partition, now) {
            return now + EXPIRY_INTERVAL;
        }
        // While a day is ending, later transitions are not planned.
        self.is_schedule_current =
            transitions.is_empty() && (self.is_schedule_current || !day.is_ending());
        if !day.is_ending() {
            self.schedule_expiry_time = self.next_transition_time;
        }
        // Only a poll without transitions shows whether the next one is disputed.
        self.has_proposed_phase |= (day.schedule.changes.is_empty() || day.is_ending())
            && (clock_spread == 0 || self.next_transition_time.0 > 0);
        if batch.is_empty() {
            batch = self.plan_imbalances(day, count_orders, now, options.imbalance_interval);
        }
        if !batch.is_empty() {
            self.propose_commands(&batch, day, partition);
            self.next_batch_time =
                now + if day.is_ending() { EXPIRY_INTERVAL } else { BATCH_INTERVAL };
            return Time::MAX;
        }
        let transition_time = Timestamp(self.next_transition_time.0.saturating_sub(clock_spread));
        (day.instruments.iter().filter_map(|state| state.auction_end))
            .chain(options.calendar.is_some().then_some(transition_time))
            .map(|due| {
                now + Duration::from_nanos(due.0.saturating_sub(wall_time))
                    .clamp(BATCH_INTERVAL, MAX_TIMER)
            })
            .chain(has_auction(day).then_some(self.next_imbalance_time))
            .min()
            .unwrap_or(Time::MAX)
    }

    fn plan_schedule(
        &mut self,
        day: &TradingDay,
        options: &MarketOptions,
        partition: &Partition,
        clock_spread: u64,
    ) -> Vec<MarketCommand> {
        let (now, venue_days) = (partition.get_wall_time(), partition.peers.get_days());
        (self.venue_days, self.is_uncross_disputed) = (venue_days, false);
        let first_ended_day_number =
            *self.first_ended_day_number.get_or_insert(venue_days.operator_ended_day_number);
        let changes = &day.schedule.changes;
        if now < self.next_transition_time
            && changes.is_empty()
            && !(day.is_awaiting_open && venue_days.opened_day_number >= day.get_day_number())
            && venue_days.ended_day_number.max(venue_days.operator_ended_day_number)
                < day.get_day_number()
        {
            return Vec::new();
        }
        let [previous_rules, next_rules] = [0, 1].map(|index| {
            partition.rules_parser.parse_rules(changes.get(index)?.previous_settings.as_ref()?).ok()
        });
        let calendar =
            next_rules.as_ref().map_or(options, |rules| &rules.market).calendar.as_deref();
        let previous_calendar = match &previous_rules {
            Some(rules) => rules.market.calendar.as_deref(),
            // A log of format 1 has transitions, but not the settings behind them.
            None => calendar.filter(|_| day.last_scheduled_time.is_some()),
        };
        let planner = SchedulePlanner { day, calendar, previous_calendar, venue_days, now };
        let commands;
        (commands, self.next_transition_time) = planner.plan_commands();
        // The earliest clock has also dated an operator's request from this term.
        let is_new_request =
            day.allows_late_uncross() && first_ended_day_number < day.get_day_number();
        let median_time = Timestamp(now.0.saturating_add(clock_spread));
        self.is_uncross_disputed = clock_spread > 0
            && !is_new_request
            && !planner.is_uncross_overdue()
            && SchedulePlanner { now: median_time, ..planner }.is_uncross_overdue()
            && has_auction(day);
        commands
    }

    /// Returns whether `batch` may be proposed, and orders accepted.
    fn check_gossip_delay(
        &mut self,
        batch: &[MarketCommand],
        partition: &Partition,
        now: Time,
    ) -> bool {
        let (start_time, wall_time) =
            (*self.start_time.get_or_insert(now), partition.get_wall_time());
        let follows_outage = (batch.iter().filter_map(MarketCommand::get_scheduled_time))
            .any(|time| add_duration(time, OUTAGE_LATENESS) < wall_time);
        self.has_passed_gossip_delay |= !follows_outage || now >= start_time + GOSSIP_DELAY;
        self.has_passed_gossip_delay
    }

    fn plan_imbalances(
        &mut self,
        day: &TradingDay,
        count_orders: impl Fn(InstrumentIndex, OrderCounter) -> Option<usize>,
        now: Time,
        interval: Duration,
    ) -> Vec<MarketCommand> {
        if self.imbalance_cursor.is_none() && now >= self.next_imbalance_time {
            (self.imbalance_cursor, self.next_imbalance_time) = (Some(0), now + interval);
        }
        let Some(cursor) = self.imbalance_cursor else { return Vec::new() };
        let mut indexes = (cursor..day.instruments.len() as InstrumentIndex)
            .filter(|&index| day.instruments[index as usize].phase.get_auction().is_some());
        let batch = fill_batch(indexes.by_ref(), MarketCommand::PublishImbalance, |index| {
            count_orders(index, |book| book.count_crossing_orders(BATCH_COST))
        });
        self.imbalance_cursor = indexes.next();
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

fn has_auction(day: &TradingDay) -> bool {
    day.instruments.iter().any(|state| state.phase.get_auction().is_some())
}

/// Returns one partition's contribution to the venue's days.
fn summarize_days(ledger: &Ledger, wall_time: Timestamp) -> VenueDays {
    // The earliest time prevails in the venue, so a slow clock must not supply it.
    let (day, now) = (&ledger.trading_day, wall_time.max(ledger.get_log_time()));
    let open_day_number = (!day.is_awaiting_open || day.is_ending()).then(|| day.get_day_number());
    let boundaries = day.boundaries.iter().rev().take(u32::BITS as usize);
    let ended = VenueDays {
        ended_day_number: day.get_ended_day_number(),
        operator_ended_day_number: day.schedule.operator_ended_day_number,
        operator_end_time: day.schedule.operator_end_time.0,
        ..VenueDays::default()
    };
    (boundaries.map(|boundary| boundary.day_number).chain(open_day_number))
        .map(|number| VenueDays { opened_time: now.0, ..VenueDays::from_opened_day(number) })
        .fold(ended, VenueDays::merge_days)
}

/// Returns the next batch of instrument steps. Every instrument closes before any order expires.
fn plan_steps(
    day: &TradingDay,
    count_orders: impl Fn(InstrumentIndex, OrderCounter) -> Option<usize>,
    now: Timestamp,
) -> Vec<MarketCommand> {
    let indexes = 0..day.instruments.len() as InstrumentIndex;
    let changes_phase = |&index: &InstrumentIndex| {
        matches!(day.find_step(index, now), Some(InstrumentStep::EnterPhase(_)))
    };
    let batch =
        fill_batch(indexes.clone().filter(changes_phase), MarketCommand::Advance, |index| {
            count_orders(index, |book| book.count_crossing_orders(BATCH_COST))
        });
    if !batch.is_empty() {
        return batch;
    } else if day.can_finish_day() {
        return vec![MarketCommand::FinishDay];
    }
    // A book that one command cannot finish fills the batch, so the next one is never early.
    const _: () = assert!(EXPIRIES_PER_COMMAND >= BATCH_COST);
    let expiring = indexes.skip_while(|&index| day.find_step(index, now).is_none());
    fill_batch(expiring, MarketCommand::Advance, |index| {
        count_orders(index, |book| book.get_order_count())
    })
}

fn fill_batch(
    indexes: impl Iterator<Item = InstrumentIndex>,
    create_command: fn(InstrumentIndex) -> MarketCommand,
    mut count_orders: impl FnMut(InstrumentIndex) -> Option<usize>,
) -> Vec<MarketCommand> {
    let (mut batch, mut cost) = (Vec::new(), 0);
    for index in indexes {
        batch.push(create_command(index));
        cost += COMMAND_COST + count_orders(index).unwrap_or(0);
        if cost >= BATCH_COST {
            break;
        }
    }
    batch
}

fn create_status(ledger: &Ledger, partition: &Partition, request_index: u64) -> MarketStatus {
    let (day, now) = (&ledger.trading_day, get_log_time(ledger, partition));
    let indexes = 0..day.instruments.len() as InstrumentIndex;
    charge_reductions(day.instruments.len() / INSTRUMENTS_PER_REDUCTION);
    let listed = (indexes.clone().filter(|&index| !ledger.is_delisted(index)))
        .map(|index| (&day.instruments[index as usize], &ledger.get_instruments()[index as usize]));
    let tradable = listed.clone().filter(|(_, instrument)| !instrument.symbol.is_reserved());
    let interruptions = listed
        .filter(|(state, _)| state.phase == TradingPhase::Halted || state.auction_end.is_some())
        .map(|(state, instrument)| Interruption {
            symbol: instrument.symbol,
            phase: state.phase,
            is_halted_with_all: state.is_halted_with_all,
            remaining_ms: state.auction_end.map(|end| end.0.saturating_sub(now.0) / 1_000_000),
            price_outside_collar: state.extension.map(|extension| extension.price),
        });
    MarketStatus {
        partition: partition.id,
        applied_index: ledger.applied_index,
        phase: day.get_market_phase(),
        day_number: day.get_day_number(),
        ended_day_number: day.get_ended_day_number(),
        has_applied_request: false,
        has_pending_request: ledger.applied_index < request_index,
        is_ending_day: day.is_ending(),
        has_day_opened: day.is_ending() || !day.is_awaiting_open,
        listed_instrument_count: tradable.count(),
        pending_instrument_count: indexes.filter_map(|index| day.find_step(index, now)).count(),
        unhalted_instrument_count: iterate_unhalted_instruments(ledger).count(),
        cut_count: day.journal_cuts.len() as u32,
        interruptions: interruptions.collect(),
    }
}
