//! Scenario traffic with the shape measured on real venues.
//!
//! Of all requests, about 44% add a resting order, 43% cancel one, 8% replace one and 5% take
//! liquidity. Each symbol has a target depth, and the choice between an add and a cancel leans
//! towards it, so depth is steady whatever the venue refuses or fills.

use super::{
    Operation, Step, TrafficShape, Workload,
    arrivals::{Arrivals, RatePlan},
    orders::{Order, OrderTable},
};
use lotus_types::{
    Action, OrderId, OrderOptions, Price, Quantity, Report, SessionId, Side, TimeInForce, prefetch,
};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_distr::{Distribution, weighted::WeightedAliasIndex};
use rand_pcg::Pcg64Mcg;
use serde::{Deserialize, Serialize};
use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
};

/// Share of all requests that cancel an order within 5 ms of its entry: 13% of the cancels.
const FAST_CANCEL_SHARE: f64 = 0.13 * 0.43;
const FAST_CANCEL_DELAY_NS: std::ops::Range<u64> = 20_000..5_000_000;
/// Shares of the arrivals. Fast cancels have their own schedule and are not arrivals.
const TAKER_SHARE: f64 = 0.05 / (1.0 - FAST_CANCEL_SHARE);
const REPLACE_SHARE: f64 = 0.08 / (1.0 - FAST_CANCEL_SHARE);
const SHORT_LIVED_SHARE: f64 = FAST_CANCEL_SHARE / (1.0 - FAST_CANCEL_SHARE);
const HOT_SYMBOL_SHARE: f64 = 1.0 / 3.0;
/// Resting orders have 5 lots on average.
const SWEEP_LOT_COUNT: u64 = 500;
const STUB_QUOTE_SHARE: f64 = 0.01;
pub(super) const ROUND_LOT: u64 = 100;
/// Distance of the middle of every book from zero, in ticks, plus the symbol's index.
pub(super) const MIDDLE_TICKS: u64 = 2_000;

/// Arrivals that are drawn ahead. Choosing an order misses the cache three times in a row, and each
/// third of this distance hides one of those misses.
const LOOK_AHEAD_COUNT: usize = 12;

/// The random choices of one arrival that determine which memory it needs.
#[derive(Clone, Copy)]
struct Draw {
    time_ns: u64,
    symbol_index: u32,
    /// Which of the symbol's idle orders it would cancel or replace, once that is chosen.
    idle_index: Option<u32>,
}

/// One symbol's part of a generator's traffic.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SymbolPlan {
    /// Relative request rate.
    pub weight: f64,
    /// Number of resting orders that this generator maintains.
    pub depth: u32,
    pub tick_size: Price,
    pub lot_size: Quantity,
}

/// One generator's part of a scenario.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SyntheticPlan {
    pub seed: u64,
    pub rates: RatePlan,
    /// The first symbols of the run, in the run's order.
    pub symbols: Vec<SymbolPlan>,
    /// Sessions that send 80% of the orders, or all if there is no other. Never empty.
    pub busy_sessions: Vec<SessionId>,
    pub other_sessions: Vec<SessionId>,
    /// Whether the books are filled to their depth before the load.
    pub is_preloaded: bool,
    /// Below 2^39. Differs between runs on one cluster, so that their order ids do.
    pub first_order_serial: u64,
    /// Until this time, orders that would take liquidity are day orders, which cross the book.
    pub auction_end_ns: u64,
    pub shape: TrafficShape,
}

pub(crate) struct SyntheticWorkload {
    plan: SyntheticPlan,
    random: Pcg64Mcg,
    symbol_distribution: WeightedAliasIndex<f64>,
    arrivals: Arrivals,
    /// The next arrivals.
    draws: VecDeque<Draw>,
    /// Time, order and symbol index of each scheduled fast cancel.
    fast_cancels: BinaryHeap<Reverse<(u64, OrderId, u32)>>,
    orders: OrderTable,
    /// Symbol indexes of the orders that the current preload pass has yet to send.
    preload_queue: Vec<u32>,
    in_flight_count: usize,
}

impl SyntheticWorkload {
    pub fn new(plan: SyntheticPlan) -> Self {
        let mut random = Pcg64Mcg::seed_from_u64(plan.seed);
        let arrivals = Arrivals::new(plan.rates.multiply(1.0 - FAST_CANCEL_SHARE), random.random());
        let weights = plan.symbols.iter().map(|symbol| symbol.weight).collect();
        let depths = plan.symbols.iter().map(|symbol| symbol.depth);
        let mut workload = Self {
            random,
            symbol_distribution: WeightedAliasIndex::new(weights).expect("weights are positive"),
            draws: VecDeque::with_capacity(LOOK_AHEAD_COUNT),
            arrivals,
            fast_cancels: BinaryHeap::with_capacity(1 << 12),
            orders: OrderTable::new(depths, plan.first_order_serial),
            preload_queue: Vec::new(),
            in_flight_count: 0,
            plan,
        };
        (0..LOOK_AHEAD_COUNT).for_each(|_| workload.draw_arrival());
        workload
    }

    fn get_next_arrival_ns(&self) -> Option<u64> {
        self.draws.front().map(|draw| draw.time_ns)
    }

    fn draw_arrival(&mut self) {
        if let Some(time_ns) = self.arrivals.next() {
            let symbol_index = self.choose_symbol(time_ns);
            self.orders.prefetch_list(symbol_index);
            prefetch(&self.plan.symbols[symbol_index as usize]);
            self.draws.push_back(Draw { time_ns, symbol_index, idle_index: None });
        }
    }

    /// Removes the next arrival, and advances the prefetching for the later ones.
    fn take_draw(&mut self) -> Draw {
        let draw = self.draws.pop_front().expect("an arrival is due");
        self.draw_arrival();
        if let Some(later) = self.draws.get_mut(LOOK_AHEAD_COUNT * 2 / 3) {
            let idle_count = self.orders.count_idle(later.symbol_index) as u64;
            let idle_index = (u64::from(self.random.random::<u32>()) * idle_count) >> 32;
            later.idle_index = Some(idle_index as u32);
            self.orders.prefetch_idle_slot(later.symbol_index, idle_index as usize);
        }
        if let Some(&Draw { symbol_index, idle_index: Some(index), .. }) =
            self.draws.get(LOOK_AHEAD_COUNT / 3)
        {
            self.orders.prefetch_idle_order(symbol_index, index as usize);
        }
        draw
    }

    fn choose_session(&mut self) -> SessionId {
        let is_busy = self.plan.other_sessions.is_empty()
            || self.random.random_bool(self.plan.shape.busy_share);
        let sessions = if is_busy { &self.plan.busy_sessions } else { &self.plan.other_sessions };
        *sessions.choose(&mut self.random).expect("busy_sessions is not empty")
    }

    /// Returns the price `distance` ticks from the middle on the passive side of `side`.
    fn compute_price(&self, symbol_index: u32, side: Side, distance: i64) -> Price {
        let middle = (MIDDLE_TICKS + u64::from(symbol_index)) as i64;
        let ticks = if side == Side::Buy { middle - distance } else { middle + distance };
        Price(ticks.max(1) as u64 * self.plan.symbols[symbol_index as usize].tick_size.0)
    }

    /// Half of the prices are within 4 ticks of the middle and a tenth beyond 36 (a Pareto tail).
    fn choose_passive_price(&mut self, symbol_index: u32, side: Side) -> Price {
        let quantile: f64 = self.random.random();
        let distance = if quantile < STUB_QUOTE_SHARE { 1e7 } else { 4.0 / quantile - 3.0 };
        self.compute_price(symbol_index, side, distance as i64)
    }

    fn create_order(&mut self, symbol_index: u32, is_taker: bool) -> (Order, Action) {
        let side = if self.random.random() { Side::Buy } else { Side::Sell };
        let (price, lot_count) = if is_taker {
            let is_sweep = self.random.random_bool(self.plan.shape.sweep_share);
            (
                self.compute_price(symbol_index, side, -50),
                if is_sweep { SWEEP_LOT_COUNT } else { 1 },
            )
        } else {
            (self.choose_passive_price(symbol_index, side), self.random.random_range(1..=9))
        };
        let lot_size = self.plan.symbols[symbol_index as usize].lot_size;
        let quantity = Quantity(lot_count * ROUND_LOT.next_multiple_of(lot_size.0));
        let is_auction =
            self.get_next_arrival_ns().is_some_and(|time| time < self.plan.auction_end_ns);
        let (limit, time_in_force) = match is_taker.then(|| self.random.random_range(0..10)) {
            None => (Some(price), TimeInForce::Day),
            Some(_) if is_auction => (Some(price), TimeInForce::Day),
            Some(0) => (None, TimeInForce::ImmediateOrCancel),
            Some(1) => (Some(price), TimeInForce::FillOrKill),
            Some(_) => (Some(price), TimeInForce::ImmediateOrCancel),
        };
        let (order_id, session) = (self.orders.create_order_id(), self.choose_session());
        let order = Order { order_id, session, symbol_index, side, price, quantity };
        self.orders.insert(order);
        (
            order,
            Action::New {
                order_id,
                side,
                price: limit,
                quantity,
                time_in_force,
                options: OrderOptions::NONE,
            },
        )
    }

    /// Cancels or replaces a random resting order. Adds one if the symbol has none.
    fn change_order(&mut self, draw: Draw, is_replace: bool) -> (Order, Action) {
        let Draw { symbol_index, idle_index, .. } = draw;
        let idle_count = self.orders.count_idle(symbol_index);
        if idle_count == 0 {
            return self.create_order(symbol_index, false);
        }
        let idle_index =
            (idle_index.map(|index| index as usize).filter(|&index| index < idle_count))
                .unwrap_or_else(|| self.random.random_range(0..idle_count));
        let order = self.orders.claim_idle(symbol_index, idle_index);
        let Order { order_id, side, quantity, .. } = order;
        if !is_replace {
            return (order, Action::Cancel { order_id, side });
        }
        // A replace at the same price keeps its priority.
        let price = match self.random.random_bool(0.25) {
            true => order.price,
            false => self.choose_passive_price(symbol_index, side),
        };
        let new_order_id = match self.plan.shape.change_order_ids {
            true => self.orders.create_replacement_id(order_id),
            false => order_id,
        };
        (order, Action::Replace { order_id, new_order_id, side, price, quantity })
    }

    fn add_or_cancel_order(&mut self, draw: Draw) -> (Order, Action) {
        let symbol_index = draw.symbol_index;
        let depth = self.plan.symbols[symbol_index as usize].depth as usize;
        let is_shallow = self.orders.count_idle(symbol_index) < depth;
        if self.random.random_bool(if is_shallow { 0.6 } else { 0.25 }) {
            self.create_order(symbol_index, false)
        } else {
            self.change_order(draw, false)
        }
    }

    fn choose_symbol(&mut self, time_ns: u64) -> u32 {
        match self.plan.shape.hot_interval {
            Some(interval) if self.random.random_bool(HOT_SYMBOL_SHARE) => {
                let period = time_ns / (interval.as_nanos() as u64).max(1);
                let shared_seed = self.plan.rates.burst_seed.rotate_left(32) ^ period;
                Pcg64Mcg::seed_from_u64(shared_seed).random_range(0..self.plan.symbols.len() as u32)
            }
            _ => self.symbol_distribution.sample(&mut self.random) as u32,
        }
    }

    fn choose_request(&mut self, draw: Draw) -> (Order, Action) {
        let Draw { time_ns, symbol_index, .. } = draw;
        let quantile: f64 = self.random.random();
        if quantile < TAKER_SHARE {
            self.create_order(symbol_index, true)
        } else if quantile < TAKER_SHARE + REPLACE_SHARE {
            self.change_order(draw, true)
        } else if quantile < TAKER_SHARE + REPLACE_SHARE + SHORT_LIVED_SHARE {
            let (order, action) = self.create_order(symbol_index, false);
            let cancel_ns = time_ns + self.random.random_range(FAST_CANCEL_DELAY_NS);
            if cancel_ns < self.plan.rates.duration_ns {
                self.fast_cancels.push(Reverse((cancel_ns, order.order_id, symbol_index)));
            }
            (order, action)
        } else {
            self.add_or_cancel_order(draw)
        }
    }

    fn create_step(&mut self, time_ns: u64, (order, action): (Order, Action)) -> Step {
        self.in_flight_count += 1;
        let operation = Operation::Send { symbol_index: order.symbol_index, action };
        Step { time_ns, session: order.session, operation }
    }
}

impl Workload for SyntheticWorkload {
    fn get_next_time(&self) -> Option<u64> {
        let cancel_ns = self.fast_cancels.peek().map(|Reverse(cancel)| cancel.0);
        cancel_ns.into_iter().chain(self.get_next_arrival_ns()).min()
    }

    fn take_step(&mut self) -> Step {
        self.orders.apply_changes();
        let time_ns = self.get_next_time().expect("get_next_time announced a step");
        let request = if self.get_next_arrival_ns() == Some(time_ns) {
            let draw = self.take_draw();
            self.choose_request(draw)
        } else {
            let Reverse((_, order_id, symbol_index)) = self.fast_cancels.pop().expect("it is due");
            match self.orders.claim(order_id) {
                Some(order) => (order, Action::Cancel { order_id, side: order.side }),
                None => self.add_or_cancel_order(Draw { time_ns, symbol_index, idle_index: None }),
            }
        };
        self.create_step(time_ns, request)
    }

    /// Sends the missing orders in passes. A pass starts when the previous one is fully answered.
    fn take_preload_step(&mut self) -> Option<Step> {
        self.orders.apply_changes();
        if self.plan.is_preloaded && self.preload_queue.is_empty() && self.in_flight_count == 0 {
            for (symbol, symbol_index) in self.plan.symbols.iter().zip(0..) {
                let idle_count = self.orders.count_idle(symbol_index);
                let missing_count = (symbol.depth as usize).saturating_sub(idle_count);
                self.preload_queue.extend(std::iter::repeat_n(symbol_index, missing_count));
            }
        }
        let queue_length = Some(self.preload_queue.len()).filter(|&length| length > 0)?;
        let symbol_index =
            self.preload_queue.swap_remove(self.random.random_range(0..queue_length));
        let request = self.create_order(symbol_index, false);
        Some(self.create_step(0, request))
    }

    fn handle_report(&mut self, session: SessionId, report: &Report) {
        self.orders.handle_report(session, report);
    }

    fn handle_completion(&mut self, order_id: OrderId) {
        self.in_flight_count -= 1;
        self.orders.handle_completion(order_id);
    }
}

#[cfg(test)]
mod tests;
