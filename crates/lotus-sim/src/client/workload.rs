//! Generates one session's requests.
//!
//! The generator ignores outcomes, so it cancels and replaces orders that were filled, refused or
//! are still in flight. Prices lie within a few ticks, so orders cross and queue priority matters.

use super::quoter::Quoter;
use crate::market::draw_prevention;
use crate::plan::Plan;
use crate::protection::{generate_mass_action, generate_risk_action};
use crate::random::Random;
use lotus_types::{
    Action, BusinessDate, Capacity, Instrument, OrderId, OrderOptions, OrderTerms, Price,
    ProtectionAction, Quantity, ShortSale, Side, Symbol, TimeInForce,
};

const MAX_TARGET_COUNT: usize = 30;

#[derive(Clone, Copy)]
struct Target {
    instrument: Instrument,
    order_id: OrderId,
    side: Side,
    price: Price,
}

pub(crate) struct Workload {
    pub quoter: Option<Quoter>,
    random: Random,
    instruments: Vec<Instrument>,
    /// Orders that may be live, the newest last.
    targets: Vec<Target>,
    last_order_id: u64,
    cancel_percent: u32,
    replace_percent: u32,
    /// One in this many native replaces keeps its order's id.
    kept_id_interval: u64,
    protection_percent: u32,
    partition_count: u16,
    has_order_options: bool,
    has_risk_groups: bool,
    terms_percent: u32,
    lifetime_percent: u32,
    /// The latest ids of orders and replaces, newest last. `None` unless they are reused.
    recent_ids: Option<Vec<(Symbol, OrderId)>>,
}

impl Workload {
    pub fn new(plan: &Plan, mut random: Random) -> Self {
        let Plan { protection_percent, partition_count, .. } = *plan;
        let instruments = plan.instruments.clone();
        let (cancel_percent, replace_percent, kept_id_interval) =
            random.choose(&[(43, 14, 1), (10, 10, 2), (20, 70, 3), (30, 40, 5)]);
        let targets = Vec::new();
        Self {
            quoter: Quoter::new(plan, &random),
            random,
            instruments,
            targets,
            last_order_id: 0,
            cancel_percent,
            replace_percent,
            kept_id_interval,
            protection_percent,
            partition_count,
            has_order_options: plan.has_market_features,
            terms_percent: plan.terms_percent,
            lifetime_percent: plan.lifetime_percent,
            has_risk_groups: !plan.permissions.is_empty(),
            recent_ids: plan.reuses_order_ids.then(Vec::new),
        }
    }

    /// `is_fix` makes every replace change its order's id.
    pub fn generate_request(&mut self, is_fix: bool) -> (Symbol, Action) {
        if self.targets.is_empty() {
            return self.generate_order();
        }
        let is_newest = self.random.draw_chance(50);
        let length = self.targets.len();
        let index = if is_newest { length - 1 } else { self.random.draw_index(length) };
        let Target { instrument, order_id, side, price } = self.targets[index];
        if self.protection_percent > 0 && self.random.draw_chance(self.protection_percent) {
            self.generate_protection_request(instrument.symbol, order_id)
        } else if self.random.draw_chance(self.cancel_percent) {
            if self.random.draw_chance(90) {
                self.targets.remove(index);
            }
            (instrument.symbol, Action::Cancel { order_id, side })
        } else if self.random.draw_chance(self.replace_percent) {
            let keeps_price = self.random.draw_chance(40);
            let price = if keeps_price { price } else { self.draw_price(instrument, side) };
            let (new_order_id, quantity) =
                (self.generate_order_id(instrument.symbol), self.draw_quantity(instrument));
            let keeps_id = !is_fix && self.last_order_id.is_multiple_of(self.kept_id_interval);
            let new_order_id = if keeps_id { order_id } else { new_order_id };
            let is_invalid = self.recent_ids.is_some() && self.random.draw_chance(30);
            let quantity = if is_invalid { Quantity(0) } else { quantity };
            self.targets[index] = Target { instrument, order_id: new_order_id, side, price };
            (instrument.symbol, Action::Replace { order_id, new_order_id, side, price, quantity })
        } else {
            self.generate_order()
        }
    }

    fn generate_protection_request(
        &mut self,
        symbol: Symbol,
        order_id: OrderId,
    ) -> (Symbol, Action) {
        if self.random.draw_chance(40) {
            return (symbol, Action::Protection(ProtectionAction::OrderStatus { order_id }));
        }
        let wildcard = Symbol::create_wildcard(symbol.get_partition(self.partition_count));
        let action =
            Action::Protection(match self.has_risk_groups && self.random.draw_chance(50) {
                true => generate_risk_action(&mut self.random),
                false => generate_mass_action(&mut self.random),
            });
        (self.random.choose(&[symbol, wildcard]), action)
    }

    fn generate_order(&mut self) -> (Symbol, Action) {
        let is_hot = self.random.draw_chance(40);
        let mut instrument =
            if is_hot { self.instruments[0] } else { self.random.choose(&self.instruments) };
        if self.random.draw_chance(1) {
            instrument.symbol = Symbol(*b"UNLISTED");
        }
        let side = self.random.choose(&[Side::Buy, Side::Sell]);
        let (order_id, price) =
            (self.generate_order_id(instrument.symbol), self.draw_price(instrument, side));
        let mut time_in_force = if self.random.draw_chance(85) {
            if self.targets.len() == MAX_TARGET_COUNT {
                self.targets.remove(0);
            }
            self.targets.push(Target { instrument, order_id, side, price });
            let is_good_till_cancel = self.has_order_options && self.random.draw_chance(25);
            if is_good_till_cancel { TimeInForce::GoodTillCancel } else { TimeInForce::Day }
        } else {
            self.random.choose(&[TimeInForce::ImmediateOrCancel, TimeInForce::FillOrKill])
        };
        let mut price = self.random.draw_chance(97).then_some(price);
        let (quantity, mut options) =
            (self.draw_quantity(instrument), self.draw_options(instrument));
        if self.terms_percent > 0 && self.random.draw_chance(self.terms_percent) {
            options.terms = self.draw_terms(instrument, side, time_in_force);
            price.take_if(|_| options.terms.is_stop() && self.random.draw_chance(40));
        }
        if self.lifetime_percent > 0 && self.random.draw_chance(self.lifetime_percent) {
            use TimeInForce::{AtTheClose, AtTheOpen, GoodTillDate};
            time_in_force = self.random.choose(&[AtTheOpen, AtTheClose, GoodTillDate]);
            if time_in_force == GoodTillDate {
                options.terms.expire_date = self.draw_expire_date();
            } else if self.random.draw_chance(90) {
                options = OrderOptions::NONE;
                price.take_if(|_| self.random.draw_chance(30));
            }
        }
        (instrument.symbol, Action::New { order_id, side, price, quantity, time_in_force, options })
    }

    /// Returns a date near that of the wall clock, or among the first ones of a calendar.
    fn draw_expire_date(&mut self) -> BusinessDate {
        let today =
            BusinessDate::from_timestamp(lotus_types::Timestamp(crate::clock::WALL_TIME_ORIGIN));
        let date = crate::market::create_date(self.random.draw_index(4));
        let listed =
            BusinessDate::from_parts(date.year().into(), date.month() as u32, date.day() as u32);
        match self.random.draw_chance(30) {
            true => BusinessDate(today.0 - 1 + self.random.draw_index(3) as u16),
            false => listed.expect("the calendar is in 2027"),
        }
    }

    /// Returns terms that occasionally do not fit the order.
    fn draw_terms(
        &mut self,
        instrument: Instrument,
        side: Side,
        time_in_force: TimeInForce,
    ) -> OrderTerms {
        let (stop_price, random) =
            (self.draw_price(instrument, side.get_opposite()), &mut self.random);
        let (stop_percent, minimum_percent) =
            if time_in_force.can_rest() { (50, 3) } else { (3, 50) };
        OrderTerms {
            stop_price: if random.draw_chance(stop_percent) { stop_price } else { Price(0) },
            min_quantity: u32::from(random.draw_chance(minimum_percent))
                * random.choose(&[2, 4])
                * instrument.lot_size.0 as u32,
            self_trade_group: random.choose(&[0, 0, 1, 2]),
            account_number: random.choose(&[0, 0, 0, 7]),
            short_sale: random
                .draw_chance(if side == Side::Sell { 30 } else { 2 })
                .then_some(ShortSale::Short),
            capacity: random.draw_chance(20).then_some(Capacity::Agency),
            expire_date: BusinessDate::NONE,
        }
    }

    fn draw_options(&mut self, instrument: Instrument) -> OrderOptions {
        let random = &mut self.random;
        if !self.has_order_options || random.draw_chance(60) {
            return OrderOptions::NONE;
        }
        OrderOptions {
            display_quantity: random.choose(&[0, 0, 1, 2]) * instrument.lot_size.0 as u32,
            is_post_only: random.draw_chance(20),
            self_trade_prevention: random.draw_chance(50).then(|| draw_prevention(random)),
            terms: OrderTerms::NONE,
        }
    }

    fn generate_order_id(&mut self, symbol: Symbol) -> OrderId {
        self.last_order_id += 1;
        if let Some(recent_ids) = &mut self.recent_ids {
            let same_symbol = recent_ids.iter().rev().filter(|(other, _)| *other == symbol);
            let candidates = Vec::from_iter(same_symbol.take(3).map(|&(_, order_id)| order_id));
            if !candidates.is_empty() && self.random.draw_chance(30) {
                return self.random.choose(&candidates);
            }
            recent_ids.drain(..recent_ids.len().saturating_sub(MAX_TARGET_COUNT));
            recent_ids.push((symbol, OrderId(self.last_order_id)));
        }
        OrderId(self.last_order_id)
    }

    /// Returns a price that is occasionally off the tick.
    fn draw_price(&mut self, instrument: Instrument, side: Side) -> Price {
        let tick_count =
            self.random.draw_uniform(if side == Side::Buy { 95..=101 } else { 99..=105 });
        Price(tick_count * instrument.tick_size.0 + u64::from(self.random.draw_chance(2)))
    }

    /// Returns a quantity that is occasionally zero.
    fn draw_quantity(&mut self, instrument: Instrument) -> Quantity {
        let lot_count =
            if self.random.draw_chance(2) { 0 } else { self.random.draw_uniform(1..=9) };
        Quantity(lot_count * instrument.lot_size.0)
    }
}
