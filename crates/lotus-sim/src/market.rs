//! Trading rules, trading days of a second or less, and an operator who halts and closes.

use crate::clock::WALL_TIME_ORIGIN;
use crate::random::{MILLISECOND, Random};
use crate::simulation::Simulation;
use lotus_node::OperatorCommand;
use lotus_node::{MarketPass, Node};
use lotus_options::MarketOptions;
use lotus_partition::{Interruption, MarketRequest, MarketStatus};
use lotus_types::{
    Instrument, OperatorAction, PartitionId, SelfTradePrevention, Timestamp, TradingCalendar,
    TradingPhase, TradingRules, Transition,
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

/// A finite calendar, so that the feed of a simulation ends.
#[derive(Debug)]
struct ListedCalendar(Vec<(Timestamp, Transition)>);

impl TradingCalendar for ListedCalendar {
    fn find_next_transition(&self, after: Timestamp) -> Option<(Timestamp, Transition)> {
        self.0.iter().copied().find(|&(time, _)| time > after)
    }
}

/// Returns a calendar that is open at the start, with `transitions` at increasing simulation times.
pub(crate) fn create_calendar(
    transitions: impl IntoIterator<Item = (u64, Transition)>,
) -> Arc<dyn TradingCalendar> {
    let open = (0, Transition::EnterPhase(TradingPhase::Continuous));
    let convert = |(time, transition)| (Timestamp(WALL_TIME_ORIGIN + time), transition);
    Arc::new(ListedCalendar([open].into_iter().chain(transitions).map(convert).collect()))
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
    let (day_count, mut time) = (random.choose(&[0, 0, 1, 3]), 0);
    let transitions = OVERNIGHT.repeat(day_count).into_iter().map(|transition| {
        let max_interval = if transition == OVERNIGHT[0] { 900 } else { 120 } * MILLISECOND;
        time += random.draw_uniform(1..=max_interval);
        (time, transition)
    });
    let calendar = (day_count > 0).then(|| create_calendar(transitions));
    let imbalance_interval = Duration::from_millis(random.choose(&[10, 50, 1000]));
    MarketOptions { rules, imbalance_interval, calendar }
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
        1 | 2 => MarketRequest::Halt { symbol: random.choose(instruments).symbol },
        _ => MarketRequest::SetPhase {
            phase: random.choose(&[Closed, PreOpen, OpeningAuction, ClosingAuction]),
        },
    }
}

/// Returns the request with which trading continues after `request`.
pub(crate) fn get_reopening_request(request: MarketRequest) -> MarketRequest {
    match request.get_symbol() {
        Some(symbol) => MarketRequest::Resume { symbol, auction_ms: None },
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
        if self.plan.market.calendar.iter().any(|days| days.find_next_transition(time).is_some()) {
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
            if !requests.is_empty() || status.is_ending_day || status.pending_instrument_count > 0 {
                return Err(format!("the market has not settled: {status:?}"));
            }
        }
        Ok(())
    }
}
