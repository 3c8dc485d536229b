//! One session's open-loop requests, for either protocol.
//!
//! Prices stay within 2% of 100.00, so no price control applies, and post-only orders never cross.

use std::collections::VecDeque;

use foldhash::HashMap;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;

use crate::population::{KILL_SWITCH_SESSION, Population, is_fix_session};
use crate::record::{
    Action, MILLISECOND, NewOrder, Report, ReportBody, Request, SECOND, SelfTradePrevention, Side,
    Symbol, TimeInForce, compute_hash,
};

const MIDDLE_PRICE: i64 = 1_000_000;
pub const TICK_SIZE: i64 = 100;
/// That of every good-till-date order, in days since 1970 and as an export has it.
pub(crate) const EXPIRE_DATE: (u16, &[u8]) = (47_482, b"2100-01-01");
const KILL_SWITCH_REQUESTS_PER_SECOND: f64 = 10.0;

#[derive(Clone, Copy)]
struct LiveOrder {
    symbol: Symbol,
    side: Side,
    price: u64,
}

pub struct Workload {
    session: u32,
    pub random: Pcg64,
    rate: f64,
    /// The load time of the next request; see [`get_load_time`].
    next_arrival: Option<f64>,
    request_count: usize,
    outstanding: HashMap<u64, Request>,
    live_orders: HashMap<u64, LiveOrder>,
    /// Ids to cancel or replace. Those of finished orders are skipped when they are drawn.
    target_ids: Vec<u64>,
    /// Cancels that do not wait for their order's acknowledgement, with their due times.
    early_cancels: VecDeque<(u64, Request)>,
}

/// A refusal has no symbol, so each request id encodes its partition.
pub fn get_request_partition(request_id: u64, partition_count: usize) -> usize {
    request_id as usize % partition_count
}

/// Returns seconds on a clock that jumps by 1/60 s once a second, which makes a microburst.
fn get_load_time(elapsed: u64) -> f64 {
    (elapsed as f64 / SECOND as f64 * 59.0 + (elapsed / SECOND) as f64) / 60.0
}

/// A positive `distance_ticks` is on the passive side of the middle.
fn get_price(side: Side, distance_ticks: i64) -> u64 {
    let sign = if side == Side::Buy { -1 } else { 1 };
    (MIDDLE_PRICE + sign * distance_ticks * TICK_SIZE) as u64
}

impl Workload {
    pub fn new(session: u32, seed: u64, population: &Population) -> Self {
        Self {
            session,
            random: Pcg64::seed_from_u64(compute_hash((seed, session))),
            rate: population.get_session_rate(session),
            next_arrival: None,
            request_count: 0,
            outstanding: HashMap::default(),
            live_orders: HashMap::default(),
            target_ids: Vec::new(),
            early_cancels: VecDeque::new(),
        }
    }

    /// Discards the arrivals that fell due while the session had no connection.
    pub fn reset_schedule(&mut self) {
        self.next_arrival = None;
    }

    /// Returns the next request that is due `elapsed` nanoseconds into the run.
    pub fn poll_request(
        &mut self,
        elapsed: u64,
        population: &Population,
        partition_count: usize,
    ) -> Option<Request> {
        let load_time = get_load_time(elapsed);
        if self.next_arrival.is_none() {
            self.advance_schedule(load_time);
        }
        let mut request = match self.early_cancels.pop_front_if(|(due, _)| *due <= elapsed) {
            Some((_, cancel)) => cancel,
            None if self.next_arrival? <= load_time => {
                self.choose_request(population, partition_count)
            }
            None => return None,
        };
        self.advance_schedule(load_time);
        self.request_count += 1;
        request.id = (self.request_count * partition_count
            + request.symbol.get_partition(partition_count)) as u64;
        let can_rest = match request.action {
            Action::New(order) => order.can_rest() || order.is_waiting(),
            action => matches!(action, Action::Replace { .. }),
        };
        if can_rest && self.random.random_bool(0.11) {
            let due = elapsed + self.random.random_range(0..5) * MILLISECOND;
            let action = match request.action {
                Action::Replace { order_id, keeps_id: true, .. } => Action::Cancel { order_id },
                _ => Action::Cancel { order_id: request.id },
            };
            self.early_cancels.push_back((due, Request { action, ..request }));
        }
        self.outstanding.insert(request.id, request);
        Some(request)
    }

    /// Continues with the ids directly above `first_request_id`.
    pub fn restart_request_ids(&mut self, first_request_id: u64, partition_count: usize) {
        self.request_count = first_request_id as usize / partition_count;
    }

    fn advance_schedule(&mut self, load_time: f64) {
        let interval = -(1.0 - self.random.random::<f64>()).ln() / self.rate;
        *self.next_arrival.get_or_insert(load_time) += interval;
    }

    fn choose_request(&mut self, population: &Population, partition_count: usize) -> Request {
        if self.session == KILL_SWITCH_SESSION
            && self.random.random_bool((KILL_SWITCH_REQUESTS_PER_SECOND / self.rate).min(0.1))
        {
            let symbol = Symbol::create_wildcard(self.random.random_range(0..partition_count));
            let action = Action::KillSwitch { is_engaged: self.random.random_bool(0.2) };
            return Request { id: 0, symbol, side: Side::Buy, action };
        }
        // Each session holds about half a second of its traffic in resting orders.
        let is_full = self.live_orders.len() as f64 > (self.rate / 2.0).max(20.0);
        if self.random.random_bool(if is_full { 0.55 } else { 0.35 })
            && let Some((order_id, LiveOrder { symbol, side, price })) = self.take_target()
        {
            let quantity = self.choose_quantity();
            let keeps_id = !is_fix_session(self.session) && !self.request_count.is_multiple_of(3);
            let action = match self.random.random_range(0..100) {
                0..6 => Action::Replace { order_id, price, quantity, keeps_id },
                6..18 => Action::Replace {
                    order_id,
                    price: self.move_price(side, price),
                    quantity,
                    keeps_id,
                },
                _ => Action::Cancel { order_id },
            };
            return Request { id: 0, symbol, side, action };
        }
        let symbol = population.choose_symbol(&mut self.random);
        if !is_fix_session(self.session) && self.random.random_bool((0.2 / self.rate).min(0.01)) {
            return Request { id: 0, symbol, side: Side::Buy, action: Action::MassCancel };
        }
        let side = if self.random.random() { Side::Buy } else { Side::Sell };
        let has_auctions = population.get_auction_symbols().contains(&symbol);
        Request { id: 0, symbol, side, action: Action::New(self.choose_order(side, has_auctions)) }
    }

    fn choose_order(&mut self, side: Side, has_auctions: bool) -> NewOrder {
        use SelfTradePrevention::{CancelBoth, CancelIncoming, CancelResting, Off};
        let mut order = NewOrder {
            price: Some(self.choose_price(side)),
            quantity: self.choose_quantity(),
            time_in_force: TimeInForce::Day,
            display_quantity: 0,
            is_post_only: false,
            self_trade_prevention: SelfTradePrevention::Default,
            conditions: Default::default(),
        };
        let is_native = !is_fix_session(self.session);
        let crossing_price = Some(get_price(side, -8));
        match self.random.random_range(0..100) {
            0..6 => {
                (order.price, order.time_in_force) =
                    (crossing_price, TimeInForce::ImmediateOrCancel)
            }
            6 => (order.price, order.time_in_force) = (crossing_price, TimeInForce::FillOrKill),
            7 => (order.price, order.quantity) = (None, order.quantity * 4),
            8..10 => (order.price, order.is_post_only) = (Some(self.choose_stub_price(side)), true),
            10..13 => (order.display_quantity, order.quantity) = (100, order.quantity + 200),
            17 if is_native => {
                (order.time_in_force, order.conditions.expire_date) =
                    (TimeInForce::GoodTillDate, EXPIRE_DATE.0)
            }
            // The market never closes, so it must not trade, not even in a reopening auction.
            43 if is_native => {
                (order.price, order.time_in_force) = (crossing_price, TimeInForce::AtTheClose)
            }
            13..18 => order.time_in_force = TimeInForce::GoodTillCancel,
            18..43 if has_auctions => {
                order.price = Some(get_price(side, self.random.random_range(-12..0)))
            }
            // The naive book does not activate stops after an uncross.
            18..20 if is_native => {
                order.price = crossing_price.filter(|_| self.random.random());
                order.conditions.stop_price = get_price(side, self.random.random_range(-2..2));
            }
            20 if is_native => {
                (order.price, order.time_in_force) =
                    (Some(get_price(side, -1)), TimeInForce::ImmediateOrCancel);
                order.conditions.min_quantity = self.random.random_range(1..=order.quantity as u32);
            }
            _ => {}
        }
        if is_native && self.random.random_bool(0.3) {
            order.conditions.self_trade_group = self.random.random_range(0..3);
            let modes = [Off, CancelIncoming, CancelResting, CancelBoth];
            order.self_trade_prevention = *modes.choose(&mut self.random).expect("not empty");
        }
        order
    }

    fn choose_price(&mut self, side: Side) -> u64 {
        let distances = if self.random.random_bool(0.02) { -4..1 } else { 1..16 };
        get_price(side, self.random.random_range(distances))
    }

    fn choose_stub_price(&mut self, side: Side) -> u64 {
        get_price(side, self.random.random_range(100..200))
    }

    fn move_price(&mut self, side: Side, price: u64) -> u64 {
        let is_stub = (price as i64 - MIDDLE_PRICE).abs() >= 100 * TICK_SIZE;
        if is_stub { self.choose_stub_price(side) } else { self.choose_price(side) }
    }

    fn choose_quantity(&mut self) -> u64 {
        match self.random.random_range(0..10) {
            0..2 => self.random.random_range(1..100),
            2..7 => 100,
            _ => 100 * self.random.random_range(2..8),
        }
    }

    fn take_target(&mut self) -> Option<(u64, LiveOrder)> {
        while !self.target_ids.is_empty() {
            let index = self.random.random_range(0..self.target_ids.len());
            let order_id = self.target_ids.swap_remove(index);
            if let Some(&order) = self.live_orders.get(&order_id) {
                return Some((order_id, order));
            }
        }
        None
    }

    pub fn handle_report(&mut self, report: &Report) {
        // FIX can repeat a report, which must not revive its order.
        let is_first_outcome = self.outstanding.remove(&report.request_id).is_some();
        if let Some(order_id) = report.get_removed_order_id() {
            self.live_orders.remove(&order_id);
        }
        let (order_id, side, price) = match report.body {
            // A stop is no target, because it cannot be replaced while it waits.
            ReportBody::Accepted { side, order }
                if order.can_rest() && order.conditions.stop_price == 0 =>
            {
                (report.request_id, side, order.price)
            }
            ReportBody::Replaced { side, new_order_id, price, .. } => {
                (new_order_id, side, Some(price))
            }
            _ => return,
        };
        if is_first_outcome && let Some(price) = price {
            self.live_orders.insert(order_id, LiveOrder { symbol: report.symbol, side, price });
            self.target_ids.push(order_id);
        }
    }

    /// Handles a request that had no effect, whose order is therefore a target again.
    pub fn handle_refusal(&mut self, request_id: u64) {
        if let Some(Action::Cancel { order_id } | Action::Replace { order_id, .. }) =
            self.outstanding.remove(&request_id).map(|request| request.action)
        {
            self.target_ids.push(order_id);
        }
    }

    pub fn list_outstanding(&self) -> Vec<Request> {
        self.outstanding.values().copied().collect()
    }
}
