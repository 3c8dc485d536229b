//! The leader's side of the trading day: it compares the applied state with the schedule and the
//! clock, and proposes the commands that are due.
//!
//! It has one small batch in flight at a time, so member requests are sequenced between the
//! uncrosses of an open. It keeps nothing that a successor needs (`journal/trading-day.md`).

use super::Partition;
use super::state::PartitionState;
use crate::{Interruption, MarketError, MarketRequest, MarketStatus};
use lotus_book::BookRef;
use lotus_ledger::{
    Command, EXPIRIES_PER_COMMAND, InstrumentIndex, InstrumentStep, Ledger, MarketCommand,
    TradingDay,
};
use lotus_options::VenueRules;
use lotus_runtime::{ExitReason, Time};
use lotus_types::{Timestamp, TradingCalendar, TradingPhase, Transition, charge_reductions};
use std::rc::Rc;
use std::time::Duration;

/// A batch is complete once it touches about this many orders, which takes about 100 µs to apply.
const BATCH_COST: usize = 128;
/// The cost of a command apart from its orders.
const COMMAND_COST: usize = 8;
const BATCH_INTERVAL: Duration = Duration::from_millis(1);
/// One repetition of a request for all instruments covers this many.
const MAX_INSTRUMENTS_PER_REQUEST: usize = 2048;
/// Nothing waits for the expiry, and each expired order is a report that a gateway must deliver.
const EXPIRY_INTERVAL: Duration = Duration::from_millis(5);
/// Timers are monotonic, so this bounds how late a step of the wall clock is noticed.
const MAX_TIMER: Duration = Duration::from_secs(1);
/// Transitions that are older than this are not looked for.
const SCHEDULE_LOOKBACK: Duration = Duration::from_hours(31 * 24);
/// The longest local day, including a change of the clocks.
const MAX_DAY_LENGTH: Duration = Duration::from_hours(26);

/// Planning makes a few passes over the array of the instruments' phases.
const INSTRUMENTS_PER_REDUCTION: usize = 10;

type OrderCounter = fn(BookRef) -> usize;

/// The default is the state at the start of a term.
#[derive(Default)]
pub(super) struct MarketController {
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

    /// Returns `None` unless this replica serves.
    pub fn get_market_status(&self) -> Option<MarketStatus> {
        self.read_serving_ledger(|ledger| create_status(ledger, self))
    }

    /// Does nothing unless this replica serves.
    pub fn submit_market_request(&self, request: MarketRequest) -> Result<(), MarketError> {
        let mut result = Ok(());
        self.propose_commands(|_, ledger| {
            let commands = convert_request(request, ledger).map_err(|error| result = Err(error));
            let commands = commands.unwrap_or_default();
            charge_reductions(commands.len() / 2);
            commands.into_iter().map(Command::Market)
        });
        result
    }
}

fn convert_request(
    request: MarketRequest,
    ledger: &Ledger,
) -> Result<Vec<MarketCommand>, MarketError> {
    let find = |symbol| {
        let index = ledger.find_instrument(symbol).filter(|&index| !ledger.is_delisted(index));
        index.ok_or(MarketError::UnknownSymbol(symbol))
    };
    let command = match request {
        MarketRequest::SetPhase { phase } if !phase.is_market_phase() => {
            return Err(MarketError::InvalidPhase(phase));
        }
        MarketRequest::SetPhase { phase } => {
            MarketCommand::SetPhase { phase, scheduled_time: None }
        }
        MarketRequest::EndDay { day_number }
            if day_number != ledger.trading_day.get_day_number() =>
        {
            return Ok(Vec::new());
        }
        MarketRequest::EndDay { day_number } => {
            MarketCommand::EndDay { day_number, scheduled_time: None }
        }
        MarketRequest::Halt { symbol } => MarketCommand::Halt(find(symbol)?),
        MarketRequest::Resume { symbol, auction_ms } => {
            MarketCommand::Resume { instrument: find(symbol)?, auction_ms }
        }
        MarketRequest::HaltAll => {
            let indexes = iterate_unhalted_instruments(ledger).take(MAX_INSTRUMENTS_PER_REQUEST);
            return Ok(indexes.map(MarketCommand::HaltWithAll).collect());
        }
        MarketRequest::ResumeAll { auction_ms } => {
            let halted = (0..)
                .zip(&ledger.trading_day.instruments)
                .filter(|(_, state)| state.is_halted_with_all);
            let commands = halted
                .map(|(instrument, _)| MarketCommand::ResumeWithAll { instrument, auction_ms });
            return Ok(commands.take(MAX_INSTRUMENTS_PER_REQUEST).collect());
        }
        MarketRequest::CutJournal { cut_count } => {
            MarketCommand::CutJournal(cut_count.min(ledger.trading_day.journal_cuts.len() as u32))
        }
    };
    Ok(vec![command])
}

/// Omits the probes, which measure availability also during a halt.
fn iterate_unhalted_instruments(ledger: &Ledger) -> impl Iterator<Item = InstrumentIndex> {
    let instruments =
        (0..).zip(ledger.get_instruments().iter().zip(&ledger.trading_day.instruments));
    instruments.filter_map(|(index, (instrument, state))| {
        (state.phase != TradingPhase::Halted && !instrument.symbol.is_reserved()).then_some(index)
    })
}

impl MarketController {
    /// Returns whether the log has settings, and the rules and phase that they define are proposed.
    #[inline]
    pub fn has_rules(&self) -> bool {
        self.rules.is_some()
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
        if day.command_count < self.expected_command_count {
            return Time::MAX;
        } else if now < self.next_batch_time {
            return self.next_batch_time;
        }
        let Some(venue_rules) = self.follow_settings(ledger, partition) else { return Time::MAX };
        let options = &venue_rules.market;
        let (wall_time, log_time) = (partition.get_wall_time().0, get_log_time(ledger, partition));
        let rules = ledger.restrict_rules(options.rules);
        if rules != options.rules && !std::mem::replace(&mut self.has_logged_range, true) {
            let partition = partition.id;
            tracing::error!(%partition, "ignoring extended_range, which is fixed at creation");
        }
        let mut batch =
            Vec::from_iter((day.rules != rules).then_some(MarketCommand::SetRules(rules)));
        if let Some(calendar) = &options.calendar
            && wall_time >= self.next_transition_time.0
        {
            self.next_transition_time =
                plan_transitions(&**calendar, day, Timestamp(wall_time), &mut batch);
        }
        charge_reductions(day.instruments.len() / INSTRUMENTS_PER_REDUCTION);
        let count_orders =
            |index, count: OrderCounter| partition.owners.read_book(pool, index, count);
        if batch.is_empty() {
            batch = plan_steps(day, count_orders, log_time);
        }
        if batch.is_empty() {
            batch = self.plan_imbalances(day, count_orders, now, options.imbalance_interval);
        }
        if !batch.is_empty() {
            self.propose_commands(&batch, day, partition);
            self.next_batch_time =
                now + if day.is_ending() { EXPIRY_INTERVAL } else { BATCH_INTERVAL };
            return Time::MAX;
        }
        let has_auction = day.instruments.iter().any(|state| state.phase.get_auction().is_some());
        (day.instruments.iter().filter_map(|state| state.auction_end))
            .chain(options.calendar.is_some().then_some(self.next_transition_time))
            .map(|due| {
                now + Duration::from_nanos(due.0.saturating_sub(wall_time))
                    .clamp(BATCH_INTERVAL, MAX_TIMER)
            })
            .chain(has_auction.then_some(self.next_imbalance_time))
            .min()
            .unwrap_or(Time::MAX)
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

/// Adds the net effect of the transitions that are due at `now`, and returns the time of the next.
/// After an outage that is one end of day, numbered as if none had been missed, and the last phase.
fn plan_transitions(
    calendar: &dyn TradingCalendar,
    day: &TradingDay,
    now: Timestamp,
    batch: &mut Vec<MarketCommand>,
) -> Timestamp {
    let earliest_time = Timestamp(now.0.saturating_sub(SCHEDULE_LOOKBACK.as_nanos() as u64));
    let start = day.last_scheduled_time.unwrap_or_default().max(earliest_time);
    let (mut end_day, mut set_phase, mut day_number) = (None, None, day.get_day_number());
    let mut next = calendar.find_next_transition(start);
    let mut is_same_day = day.last_scheduled_time == Some(start) && is_within_day(calendar, start);
    let mut has_opened = !day.is_awaiting_open;
    if day.last_scheduled_time.is_none() {
        let phase = TradingPhase::Closed;
        set_phase = Some(MarketCommand::SetPhase { phase, scheduled_time: Some(start) });
    }
    while let Some((time, transition)) = next.filter(|(time, _)| *time <= now) {
        let scheduled_time = Some(time);
        set_phase = match transition {
            Transition::EnterPhase(phase) if is_same_day => {
                Some(MarketCommand::ContinueDay { phase, scheduled_time: time })
            }
            Transition::EnterPhase(phase) => {
                has_opened |= phase != TradingPhase::Closed;
                Some(MarketCommand::SetPhase { phase, scheduled_time })
            }
            // Days that ended before the partition had a schedule were not its days.
            Transition::EndDay if day.last_scheduled_time.is_none() => {
                Some(MarketCommand::SetPhase { phase: TradingPhase::Closed, scheduled_time })
            }
            Transition::EndDay => {
                // After an operator's end of day this names that day again, which has no effect.
                day_number += u32::from(has_opened);
                end_day =
                    Some(MarketCommand::EndDay { day_number: day_number - 1, scheduled_time });
                (is_same_day, has_opened) = (false, false);
                None
            }
        };
        next = calendar.find_next_transition(time);
    }
    batch.extend(end_day.into_iter().chain(set_phase));
    next.map_or(Timestamp(u64::MAX), |(time, _)| time)
}

/// Returns whether `calendar` has started a day, and not ended it, at `time`.
fn is_within_day(calendar: &dyn TradingCalendar, time: Timestamp) -> bool {
    let start = Timestamp(time.0.saturating_sub(MAX_DAY_LENGTH.as_nanos() as u64));
    let transitions = std::iter::successors(calendar.find_next_transition(start), |&(after, _)| {
        calendar.find_next_transition(after)
    });
    let latest = transitions.take_while(|&(transition_time, _)| transition_time <= time).last();
    matches!(latest, Some((_, Transition::EnterPhase(_))))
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

fn create_status(ledger: &Ledger, partition: &Partition) -> MarketStatus {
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
        is_ending_day: day.is_ending(),
        has_day_opened: day.is_ending() || !day.is_awaiting_open,
        listed_instrument_count: tradable.count(),
        pending_instrument_count: indexes.filter_map(|index| day.find_step(index, now)).count(),
        unhalted_instrument_count: iterate_unhalted_instruments(ledger).count(),
        cut_count: day.journal_cuts.len() as u32,
        interruptions: interruptions.collect(),
    }
}
