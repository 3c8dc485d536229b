//! Creates the steps of one seed. Each seed enables a random subset of the features, so that those
//! that block trading do not hide the combinations of the others.

mod requests;
mod venue;

use crate::runner::{Runner, Step};
use lotus_ledger::*;
use lotus_types::*;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use std::collections::VecDeque;

pub const START_TIME: Timestamp = Timestamp(1_800_000_000_000_000_000);
/// Sessions whose ids differ by a multiple of this share a bit of the ledger's session filters.
const SESSION_FILTER_LENGTH: u32 = 1 << 16;
const NANOSECONDS_PER_MILLISECOND: u64 = 1_000_000;

#[derive(Clone, Copy)]
enum Feature {
    Stops,
    AuctionOrders,
    DatedOrders,
    Icebergs,
    FillOrKill,
    MarketOrders,
    SelfTrade,
    RiskGroups,
    Quotes,
    Labels,
    Chains,
    Limits,
    Credit,
    KillSwitches,
    MassCancels,
    Sessions,
    Listings,
    Halts,
    Phases,
    Days,
    Breaks,
    Generations,
    Rules,
    WorkLimits,
    Upgrade,
    /// This one and the later ones are enabled in a quarter of the seeds, the others in half.
    ExtremeValues,
    ExtendedRange,
    Bursts,
    /// Exceeds the 64 sessions, groups or instruments that one step visits.
    LargeTables,
}

/// The current connection of a session.
#[derive(Clone, Copy)]
struct Connection {
    session: SessionId,
    gateway: GatewayId,
    token: u64,
    is_fix: bool,
}

pub struct Generator {
    random: Pcg64Mcg,
    feature_bits: u64,
    /// These features, if they are enabled, are drawn three times as often.
    frequent_feature_bits: u64,
    /// Whether it has two firms, one instrument, tight limits and many market purchases.
    is_focused: bool,
    restart_percent: u32,
    /// The share of the commands that are not requests.
    venue_percent: u32,
    template_percent: u32,
    /// The current tick and lot size of the request's instrument.
    sizes: (u64, u64),
    /// The usual quantities, at which the notional limits also bind.
    quantities: Vec<u64>,
    remaining_step_count: u32,
    time: Timestamp,
    /// The source of all tokens, epochs and ids.
    counter: u64,
    connections: Vec<Connection>,
    symbols: Vec<Symbol>,
    /// Prices are at most `tick_count` ticks from `center_price`.
    center_price: u64,
    tick_size: u64,
    tick_count: u64,
    max_quantity: u64,
    /// The trades that an operator can still break.
    trades: Vec<venue::Trade>,
    /// The day number and the generation of `trades`.
    trade_period: (u32, u64),
    /// The last entry whose output is in `trades`.
    recorded_index: u64,
    /// The last trigger of any firm's quote protection.
    trigger_id: u64,
    queued_commands: VecDeque<Command>,
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        let common_mask = (1 << Feature::ExtremeValues as u32) - 1;
        let [first, second, third] = random.random::<[u64; 3]>();
        let extra_bits = if random.random() { third & common_mask } else { 0 };
        let mut feature_bits = first & (second | common_mask) | extra_bits;
        let mut frequent_feature_bits = second.rotate_left(32) & third.rotate_left(32);
        let is_focused = seed % 2 == 1;
        if is_focused || random.random_ratio(1, 3) {
            // The checks that read caches need all of these at once.
            let features =
                [Feature::MarketOrders, Feature::SelfTrade, Feature::Limits, Feature::Rules];
            let mut bits = features.into_iter().fold(0, |bits, feature| bits | 1 << feature as u32);
            if is_focused {
                let features =
                    [Feature::FillOrKill, Feature::Credit, Feature::AuctionOrders, Feature::Phases];
                bits |= features.into_iter().fold(0, |bits, feature| bits | 1 << feature as u32);
                feature_bits &= second.rotate_left(16) & third.rotate_left(16);
            }
            (feature_bits, frequent_feature_bits) =
                (feature_bits | bits, frequent_feature_bits | bits);
        }
        let mut generator = Self {
            random,
            feature_bits,
            frequent_feature_bits,
            is_focused,
            restart_percent: 0,
            venue_percent: 0,
            template_percent: 0,
            sizes: (1, 1),
            quantities: Vec::new(),
            remaining_step_count: 0,
            time: START_TIME,
            counter: 0,
            connections: Vec::new(),
            symbols: Vec::new(),
            center_price: 0,
            tick_size: 0,
            tick_count: 0,
            max_quantity: 0,
            trades: Vec::new(),
            trade_period: (1, 0),
            recorded_index: 0,
            trigger_id: 0,
            queued_commands: VecDeque::new(),
        };
        generator.select_parameters();
        generator
    }

    fn select_parameters(&mut self) {
        let max_price =
            if self.has_feature(Feature::ExtendedRange) { Price::MAX } else { Price::ITCH_MAX };
        self.tick_size = self.select_value(&[1, 100, 10_000, 10_000]);
        self.tick_count = self.select_value(&[1, 2, 4, 10, 60]);
        self.center_price =
            self.tick_size * self.select_value(&[2, 20, 100, 100]).max(self.tick_count + 1);
        self.template_percent =
            if self.is_focused { 30 } else { self.select_value(&[30, 90, 100]) };
        self.venue_percent = self.select_value(&[3, 10, 22]);
        if self.has_feature(Feature::ExtremeValues) && self.draw_percent(40) {
            self.center_price = max_price.0 - self.tick_count * self.tick_size;
        }
        self.max_quantity = self.select_value(&[2, 6, 12, 200]);
        self.quantities = (0..self.select_value(&[1, 1, 3]))
            .map(|_| 1 + self.draw_below(2 * self.max_quantity))
            .collect();
        self.restart_percent = self.select_value(&[3, 10, 30]);
        self.remaining_step_count = self.select_value(&[60, 60, 100, 150, 400]);
        let names = ["A", "OPT 270115C100", "OPT 270115P100", "B"];
        let symbol_count = if self.is_focused { 1 } else { self.select_value(&[1, 1, 2, 4]) };
        self.symbols = names[..symbol_count].iter().map(|name| name.parse().unwrap()).collect();
        if self.draw_feature(Feature::LargeTables, 10) {
            self.symbols
                .extend((0..70).map(|index| format!("S{index}").parse::<Symbol>().unwrap()));
        }
        self.queue_setup();
    }

    fn has_feature(&self, feature: Feature) -> bool {
        self.feature_bits >> feature as u32 & 1 == 1
    }

    fn draw_percent(&mut self, percent: u32) -> bool {
        self.random.random_ratio(percent, 100)
    }

    fn draw_feature(&mut self, feature: Feature, percent: u32) -> bool {
        let factor = 1 + 2 * (self.frequent_feature_bits >> feature as u32 & 1) as u32;
        self.has_feature(feature) && self.draw_percent((factor * percent).min(80))
    }

    fn draw_below(&mut self, end: u64) -> u64 {
        self.random.random_range(0..end)
    }

    fn select_value<T: Copy>(&mut self, values: &[T]) -> T {
        values[self.draw_below(values.len() as u64) as usize]
    }

    fn take_number(&mut self) -> u64 {
        self.counter += 1;
        self.counter
    }

    fn select_symbol(&mut self) -> Symbol {
        self.select_value(&self.symbols.clone())
    }

    fn select_connection(&mut self) -> Connection {
        self.select_value(&self.connections.clone())
    }

    fn draw_extreme_value(&mut self) -> u64 {
        let bound = self.select_value(&[
            1,
            Price::ITCH_MAX.0,
            u32::MAX.into(),
            Price::MAX.0,
            1 << 63,
            u64::MAX,
        ]);
        bound.wrapping_add(self.select_value(&[
            0,
            0,
            0,
            1,
            u64::MAX,
            self.tick_size.wrapping_neg(),
        ]))
    }

    fn draw_price(&mut self) -> Price {
        if self.draw_feature(Feature::ExtremeValues, 4) {
            return Price(self.draw_extreme_value());
        }
        let highest = self.center_price + self.tick_count * self.tick_size;
        let price = highest - self.draw_below(2 * self.tick_count + 1) * self.tick_size;
        Price(price / self.sizes.0 * self.sizes.0)
    }

    fn draw_quantity(&mut self) -> Quantity {
        if self.draw_feature(Feature::ExtremeValues, 4) {
            return Quantity(self.draw_extreme_value());
        }
        let quantity = match self.draw_percent(self.template_percent.min(70)) {
            true => self.select_value(&self.quantities.clone()),
            false => {
                (1 + self.draw_below(self.max_quantity))
                    * self.select_value(&[1, 1, 1, 1, 1, 2, 2, 12])
            }
        };
        Quantity(quantity.next_multiple_of(self.sizes.1))
    }

    /// Returns the next step, or `None` after the last.
    pub fn create_step(&mut self, runner: &Runner) -> Option<Step> {
        self.remaining_step_count = self.remaining_step_count.checked_sub(1)?;
        let applied_index = runner.primary.ledger.applied_index;
        let is_set_up = applied_index > 0;
        match self.draw_below(100) as u32 {
            _ if self.remaining_step_count == 0 => return Some(Step::Restart),
            percent if is_set_up && percent < self.restart_percent => return Some(Step::Restart),
            _ if self.remaining_step_count == 1 => return Some(Step::EndDay(self.time)),
            80..95 if is_set_up => return Some(Step::FillCaches),
            95..98 if is_set_up => return Some(Step::Capture),
            98.. if is_set_up => return Some(Step::PrepareCancels),
            _ => {}
        }
        if std::mem::replace(&mut self.recorded_index, applied_index) != applied_index {
            self.record_trades(runner);
            self.queue_remedy(runner);
        }
        let interval_ms = match self.draw_feature(Feature::DatedOrders, 1) {
            true => 86_400_000,
            false => self.select_value(&[0, 0, 0, 1, 1, 5, 50, 1000]),
        };
        self.time.0 += interval_ms * NANOSECONDS_PER_MILLISECOND;
        let command_count = match self.draw_feature(Feature::Bursts, 1) {
            true => self.select_value(&[40, 150, 150, 300, 1200]),
            false => self.select_value(&[1, 1, 2, 4]),
        };
        let is_burst = command_count > 4;
        let is_passive = is_burst && self.draw_percent(70);
        for _ in (0..command_count).filter(|_| is_set_up) {
            match self.draw_percent(if is_burst { 0 } else { self.venue_percent }) {
                true => self.queue_venue_commands(&runner.primary),
                false => self.queue_request(&runner.primary, is_passive),
            }
        }
        let slice_length = self.select_value(&[1, 3, 1000]);
        Some(Step::Entry {
            timestamp: self.time,
            commands: self.queued_commands.drain(..).collect(),
            slice_length,
        })
    }
}

/// Session FG belongs to group G, if the seed has risk groups.
fn get_risk_group(session: SessionId) -> RiskGroupId {
    RiskGroupId(session.0 % SESSION_FILTER_LENGTH % 10)
}

/// Session FG belongs to firm F.
fn get_firm(session: SessionId) -> FirmId {
    FirmId(session.0 % SESSION_FILTER_LENGTH / 10)
}
