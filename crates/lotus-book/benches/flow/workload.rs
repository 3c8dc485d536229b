//! Generates cancel-heavy order flow together with the reference book's answers.
//!
//! Every trade empties its price level. nanobook 0.19.3 cancels by a queue position that it does
//! not update when earlier orders fill, so on other flow it cancels the wrong order and can hang.

use lotus_check::ReferenceBook;
use lotus_types::*;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;

pub const INSTRUMENT: Instrument =
    Instrument { symbol: Symbol(*b"BENCH\0\0\0"), tick_size: Price(100), lot_size: Quantity(1) };

/// Share of operations that take every order within one tick of the midpoint.
const SWEEP_PERCENT: u32 = 1;

#[derive(Clone, Copy)]
pub struct Shape {
    pub book_count: usize,
    /// Resting orders per book.
    pub depth: usize,
    /// Distances from the midpoint are log-uniform up to this many ticks.
    pub tick_range: f64,
}

pub struct Operation {
    pub book: u16,
    pub session: SessionId,
    /// Of a replace. nanobook takes this instead of the total quantity.
    pub open_quantity: u16,
    pub action: Action,
}

pub struct Workload {
    /// Fills the books to their depth.
    pub preload: Vec<Operation>,
    pub operations: Vec<Operation>,
    pub expected: Digest,
}

/// Order-sensitive hash of every trade and every canceled quantity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Digest(u64);

impl Digest {
    fn add_value(&mut self, value: u64) {
        self.0 = (self.0.rotate_left(5) ^ value).wrapping_mul(0x517c_c1b7_2722_0a95);
    }

    pub fn add_trade(&mut self, maker: u64, price: u64, quantity: u64) {
        [maker, price, quantity].into_iter().for_each(|value| self.add_value(value));
    }

    pub fn add_cancel(&mut self, quantity: u64) {
        self.add_value(quantity);
    }

    #[inline]
    pub fn add_report(&mut self, report: ReportKind) {
        match report {
            ReportKind::Executed {
                order_id, price, quantity, liquidity: Liquidity::Maker, ..
            } => {
                self.add_trade(order_id.0, price.0, quantity.0);
            }
            ReportKind::Canceled { request_id: Some(_), canceled_quantity, .. } => {
                self.add_cancel(canceled_quantity.0);
            }
            _ => {}
        }
    }
}

struct Market {
    book: ReferenceBook,
    /// Orders that were live when last seen.
    orders: Vec<(SessionId, OrderId)>,
    /// Counts like nanobook, which assigns the ids itself.
    last_order_id: u64,
    midpoint_ticks: u64,
}

struct Generator {
    shape: Shape,
    random: Pcg64Mcg,
    markets: Vec<Market>,
    digest: Digest,
}

pub fn create_origin(session: SessionId) -> Origin {
    Origin { session, firm: FirmId(session.0), timestamp: Timestamp(0) }
}

pub fn generate_workload(shape: Shape, operation_count: usize, seed: u64) -> Workload {
    let create_market = |_| Market {
        book: ReferenceBook::new(INSTRUMENT),
        orders: Vec::new(),
        last_order_id: 0,
        midpoint_ticks: 20_000,
    };
    let markets = (0..shape.book_count).map(create_market).collect();
    let random = Pcg64Mcg::seed_from_u64(seed);
    let mut generator = Generator { shape, random, markets, digest: Digest::default() };
    let preload = (0..shape.book_count * shape.depth)
        .map(|index| generator.generate_operation(index % shape.book_count, true))
        .collect();
    let operations = (0..operation_count)
        .map(|_| {
            // Log-uniform, which approximates Zipf's law.
            let rank = (shape.book_count as f64 + 1.0).powf(generator.random.random());
            generator.generate_operation(rank as usize - 1, false)
        })
        .collect();
    Workload { preload, operations, expected: generator.digest }
}

impl Generator {
    fn generate_operation(&mut self, book: usize, is_preload: bool) -> Operation {
        let (random, market) = (&mut self.random, &mut self.markets[book]);
        let midpoint_ticks = market.midpoint_ticks;
        let draw_price = |random: &mut Pcg64Mcg, side| {
            let (is_stub, exponent) = (random.random_ratio(1, 100), random.random());
            let distance = self.shape.tick_range.powf(exponent) as u64;
            Price(
                100 * match (side, is_stub) {
                    (Side::Buy, true) => random.random_range(1..100),
                    (Side::Sell, true) => random.random_range(10_000_000..20_000_000),
                    (Side::Buy, false) => midpoint_ticks - distance,
                    (Side::Sell, false) => midpoint_ticks + distance,
                },
            )
        };
        let new_percent = if market.orders.len() < self.shape.depth { 55 } else { 43 };
        let percentile = if is_preload { SWEEP_PERCENT } else { random.random_range(0..100) };
        let mut target = None;
        while percentile >= SWEEP_PERCENT + new_percent
            && target.is_none()
            && !market.orders.is_empty()
        {
            let count = market.orders.len();
            let first = if random.random_ratio(3, 10) { count.saturating_sub(8) } else { 0 };
            let (session, order_id) = market.orders.swap_remove(random.random_range(first..count));
            target = market.book.get_order(session, order_id);
        }
        let (next_id, open_quantity) =
            (OrderId(market.last_order_id + 1), random.random_range(1..=500));
        let quantity = Quantity(open_quantity.into());
        let (session, action) = match target {
            Some(order) if percentile < 91 => {
                (order.session, Action::Cancel { order_id: order.order_id, side: order.side })
            }
            // nanobook's modify always loses priority, so the price always changes.
            Some(order) => {
                let mut prices = std::iter::repeat_with(|| draw_price(random, order.side));
                let action = Action::Replace {
                    order_id: order.order_id,
                    new_order_id: next_id,
                    side: order.side,
                    price: prices.find(|&price| price != order.price).unwrap(),
                    quantity: Quantity(order.executed_quantity.0 + quantity.0),
                };
                (order.session, action)
            }
            None => {
                let (side, direction) =
                    if random.random() { (Side::Buy, 1) } else { (Side::Sell, -1) };
                let (price, quantity, time_in_force) = if percentile < SWEEP_PERCENT {
                    let limit_ticks = midpoint_ticks.strict_add_signed(direction);
                    if random.random_ratio(1, 10) {
                        market.midpoint_ticks = limit_ticks;
                    }
                    (
                        Price(100 * limit_ticks),
                        Quantity(Quantity::ITCH_MAX.0),
                        TimeInForce::ImmediateOrCancel,
                    )
                } else {
                    (draw_price(random, side), quantity, TimeInForce::Day)
                };
                let price = Some(price);
                let action = Action::New {
                    order_id: next_id,
                    side,
                    price,
                    quantity,
                    time_in_force,
                    options: OrderOptions::NONE,
                };
                (SessionId(random.random_range(0..1000)), action)
            }
        };
        let events = market
            .book
            .apply(create_origin(session), RequestId(1), &action)
            .expect("the action is valid");
        let reports = events.iter().flat_map(|event| event.iterate_reports());
        reports.for_each(|(_, report)| self.digest.add_report(report));
        market.last_order_id += u64::from(!action.is_cancel());
        if market.book.get_order(session, next_id).is_some() {
            market.orders.push((session, next_id));
        }
        Operation { book: book as u16, session, open_quantity, action }
    }
}
