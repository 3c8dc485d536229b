//! Trading rules, trading days of a second or less, and an operator who halts and closes.

use crate::clock::WALL_TIME_ORIGIN;
use crate::random::{MILLISECOND, Random};
use crate::simulation::Simulation;
use lotus_days::{Date, Stage, TradingCalendar, TradingHours, WaitCause};
use lotus_node::OperatorCommand;
use lotus_node::{MarketPass, Node};
use lotus_options::MarketOptions;
use lotus_partition::{Interruption, MarketRequest, MarketStatus};
use lotus_types::{
    Instrument, OperatorAction, PartitionId, SelfTradePrevention, Timestamp, TradingPhase,
    TradingRules, Transition,
};
use std::sync::Arc;
use std::time::Duration;

/// The transitions from one day's continuous trading to the next.
pub(crate) const OVERNIGHT: [Transition; 6] = [
    Transition::EnterPhase(TradingPhase::ClosingAuction),
    Transition::EnterPhase(TradingPhase::Closed),
    Transition::EndDay,
    Transition::EnterPhase(TradingPhase::PreOpen),
    Transition::EnterPhase(TradingPhase::OpeningAuction),
    Transition::EnterPhase(TradingPhase::Continuous),
];

/// A finite calendar, so that the feed of a simulation ends. Each date lasts until the end of its day.
#[derive(Clone, Debug)]
pub(crate) struct ListedCalendar {
    pub days: Vec<(Date, TradingHours)>,
    pub holidays: Vec<Date>,
}

impl TradingCalendar for ListedCalendar {
    fn get_date(&self, time: Timestamp) -> Date {
        let is_current = |day: &&(Date, TradingHours)| day.1.end_time.is_none_or(|end| time < end);
        self.days.iter().find(is_current).map_or(create_date(self.days.len()), |day| day.0)
    }

    fn find_day(&self, first_date: Date) -> Option<(Date, TradingHours)> {
        self.days.iter().find(|day| day.0 >= first_date && !self.holidays.contains(&day.0)).cloned()
    }
}

/// Returns the date of the day at `index` in a [`ListedCalendar`].
pub(crate) fn create_date(index: usize) -> Date {
    Date::constant(2027, 3, index as i8 + 1)
}

impl ListedCalendar {
    /// The calendar is open at the start, and has `transitions` at increasing simulation times.
    pub fn new(transitions: impl IntoIterator<Item = (u64, Transition)>) -> Self {
        use Stage::*;
        let open = (0, Transition::EnterPhase(TradingPhase::Continuous));
        let transitions = Vec::from_iter([open].into_iter().chain(transitions));
        let create_hours = |transitions: &[(u64, Transition)]| {
            let mut hours = TradingHours { segments: vec![Vec::new()], end_time: None };
            for &(time, transition) in transitions {
                let time = Timestamp(WALL_TIME_ORIGIN + time);
                let mut stages =
                    [PreOpen, OpeningAuction, Continuous, ClosingAuction, AfterClose].into_iter();
                match stages.find(|stage| transition == Transition::EnterPhase(stage.get_phase())) {
                    Some(stage) => hours.segments[0].push((time, stage)),
                    None => hours.end_time = Some(time),
                }
            }
            hours
        };
        let days = transitions.split_inclusive(|&(_, transition)| transition == Transition::EndDay);
        Self {
            days: (0..).map(create_date).zip(days.map(create_hours)).collect(),
            holidays: Vec::new(),
        }
    }
}

pub(crate) fn create_calendar(
    transitions: impl IntoIterator<Item = (u64, Transition)>,
) -> Arc<dyn TradingCalendar> {
    Arc::new(ListedCalendar::new(transitions))
}

/// Lists the days of a finite `calendar`.
pub(crate) fn list_days(calendar: &dyn TradingCalendar) -> Vec<(Date, TradingHours)> {
    let find_next = |day: &(Date, _)| calendar.find_day(day.0.tomorrow().ok()?);
    std::iter::successors(calendar.find_day(create_date(0)), find_next).collect()
}

/// The workload's prices are within 5% of each other, and one tick is about 1%.
pub(crate) fn generate_market_options(random: &mut Random) -> MarketOptions {
    // A copy, so that every seed keeps its other draws.
    let mut collar_random = Random::new(random.clone().generate_seed());
    let auction_collar_bps = collar_random.choose(&[0, 10, 10, 150]);
    let rules = TradingRules {
        self_trade_prevention: draw_prevention(random),
        price_band_bps: random.choose(&[0, 0, 100, 2000]),
        market_protection_bps: random.choose(&[0, 100, 500]),
        volatility_band_bps: random.choose(&[0, 0, 150, 300]),
        volatility_window_ms: random.choose(&[20, 300_000]),
        reopening_auction_ms: random.choose(&[0, 20, 150]),
        has_extended_range: false,
        auction_collar_bps,
        auction_extension_ms: collar_random.choose(&[5, 40, 150]),
        is_format_1: auction_collar_bps == 0 && collar_random.draw_chance(30),
    };
    let calendar = generate_calendar(random);
    let imbalance_interval = Duration::from_millis(random.choose(&[10, 50, 1000]));
    let work_limits = lotus_types::WorkLimits {
        max_fill_count: collar_random.choose(&[2, 5, 2000]),
        max_atomic_cancel_count: collar_random.choose(&[1, 4, 8192]),
        cancel_step_length: collar_random.choose(&[1, 3, 1024]),
    };
    MarketOptions { rules, work_limits, imbalance_interval, calendar }
}

pub(crate) fn generate_calendar(random: &mut Random) -> Option<Arc<dyn TradingCalendar>> {
    let (day_count, mut time) = (random.choose(&[0, 0, 1, 3]), 0);
    let transitions = OVERNIGHT.repeat(day_count).into_iter().map(|transition| {
        let max_interval = if transition == OVERNIGHT[0] { 900 } else { 120 } * MILLISECOND;
        time += random.draw_uniform(1..=max_interval);
        (time, transition)
    });
    (day_count > 0).then(|| create_calendar(transitions))
}

pub(crate) fn draw_prevention(random: &mut Random) -> SelfTradePrevention {
    use SelfTradePrevention::*;
    random.choose(&[Off, Off, Off, CancelIncoming, CancelResting, CancelBoth])
}

pub(crate) fn draw_market_request(
    instruments: &[Instrument],
    random: &mut Random,
) -> MarketRequest {
    use TradingPhase::*;
    match random.draw_uniform(0..=4) {
        0 => MarketRequest::EndDay { day_number: random.choose(&[1, 1, 2]) },
        kind @ (1 | 2) => match random.choose(instruments).symbol {
            symbol if kind == 2 && symbol == instruments[0].symbol => MarketRequest::HaltAll,
            symbol => MarketRequest::Halt { symbol },
        },
        _ => MarketRequest::SetPhase {
            phase: random.choose(&[Closed, PreOpen, OpeningAuction, ClosingAuction]),
        },
    }
}

/// Returns the request with which trading continues after `request`.
pub(crate) fn get_reopening_request(request: MarketRequest) -> MarketRequest {
    match request.get_symbol() {
        Some(symbol) => MarketRequest::Resume { symbol, auction_ms: None },
        None if request == MarketRequest::HaltAll => MarketRequest::ResumeAll { auction_ms: None },
        None => MarketRequest::SetPhase { phase: TradingPhase::Continuous },
    }
}

/// Runs [`Node::continue_market_pass`] to its end.
pub(crate) fn run_market_pass(node: &Node, request: Option<MarketRequest>) -> Vec<MarketStatus> {
    let mut pass = MarketPass::default();
    while !node.continue_market_pass(&mut pass, request) {}
    pass.statuses
}

impl Simulation {
    /// Sends `request` once to every node, so it is lost wherever a partition has no leader.
    pub fn submit_market_request(&mut self, request: MarketRequest) {
        for (host, node) in self.nodes.iter_mut().enumerate() {
            node.submit_market_request(request, self.now);
            self.network.wake_host(host, self.now);
        }
    }

    pub fn get_market_status(&self, partition: PartitionId) -> Option<MarketStatus> {
        let statuses = self.nodes[self.find_leader(partition)?].get_market_status();
        statuses.into_iter().find(|status| status.partition == partition)
    }

    /// Fails while the trading day can still produce output. Once the calendar has ended, it ends
    /// the auctions that an operator, a clock step or a collar has left open.
    pub fn settle_market(&mut self) -> Result<(), String> {
        // A leader notices the end of a backward clock step within a second.
        let has_stepped = self.applied_faults.contains("StepClock backward");
        let margin = if has_stepped { 1100 } else { 100 } * MILLISECOND;
        let time = Timestamp(WALL_TIME_ORIGIN + self.now - margin);
        let calendars = self.plan.market.calendar.iter().chain(&self.plan.other_calendar);
        let has_later_time = |(_, hours): (Date, TradingHours)| {
            hours.end_time > Some(time)
                || hours.segments.concat().iter().any(|stage| stage.0 > time)
        };
        if calendars.flat_map(|calendar| list_days(&**calendar)).any(has_later_time) {
            return Err("the calendar has not ended".to_owned());
        }
        for partition in self.plan.iterate_partitions() {
            let status = self.get_market_status(partition);
            let status = status.ok_or(format!("partition {partition} has no leader"))?;
            for &Interruption { symbol, price_outside_collar, .. } in &status.interruptions {
                if let Some(price) = price_outside_collar {
                    let action = OperatorAction::SetReferencePrice { symbol, price };
                    let command_id = self.now ^ u64::from_be_bytes(symbol.0);
                    self.poll_operator_command(OperatorCommand { command_id, action });
                }
            }
            // A finite calendar has no day after its last.
            let is_waiting = (status.wait_cause)
                .is_some_and(|cause| cause != WaitCause::NotIssued || status.has_day_opened);
            let auctions = status.interruptions.iter().filter(|found| found.remaining_ms.is_some());
            let mut requests: Vec<_> = auctions
                .map(|auction| MarketRequest::Resume {
                    symbol: auction.symbol,
                    auction_ms: Some(0),
                })
                .collect();
            if status.phase.get_auction().is_some() {
                requests.push(MarketRequest::SetPhase { phase: TradingPhase::Continuous });
            }
            requests.iter().for_each(|&request| self.submit_market_request(request));
            if !requests.is_empty()
                || is_waiting
                || status.is_ending_day
                || status.pending_instrument_count > 0
            {
                return Err(format!("the market has not settled: {status:?}"));
            }
        }
        let partitions = self.plan.iterate_partitions();
        let statuses = Vec::from_iter(partitions.filter_map(|id| self.get_market_status(id)));
        self.end_day_of_removed_schedule(&statuses);
        self.check_days().map_err(|cause| format!("{cause}; {statuses:?}"))
    }

    /// Only an operator ends a day that the schedule has ended in some partitions before its removal.
    fn end_day_of_removed_schedule(&mut self, statuses: &[MarketStatus]) {
        let has_schedule =
            |it: &MarketStatus| it.business_date.is_some() || it.next_transition.is_some();
        if self.applied_faults.contains("ChangeSchedule")
            && !statuses.iter().any(has_schedule)
            && let Some(day_number) = statuses.iter().map(|it| it.day_number).min()
            && statuses.iter().any(|it| it.day_number > day_number && it.is_end_scheduled)
        {
            self.submit_market_request(MarketRequest::EndDay { day_number });
        }
    }
}
