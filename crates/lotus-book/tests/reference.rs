//! The book gives the same rejections, reports, feed and orders as the naive reference book.

mod common;

use common::{INSTRUMENT, create_cancel, create_order, create_origin};
use lotus_book::{Book, Event, ExpiryCursor, RestingOrder};
use lotus_check::{ReferenceBook, ReferenceEvent, ReferenceOrder};
use lotus_types::*;
use proptest::prelude::*;
use proptest::sample::select;
use rand::{Rng, SeedableRng, seq::SliceRandom};

const REQUEST_ID: RequestId = RequestId(9);
const SIDES: [Side; 2] = [Side::Buy, Side::Sell];
const TIMES_IN_FORCE: [TimeInForce; 9] = {
    use TimeInForce::*;
    [
        Day,
        Day,
        Day,
        GoodTillCancel,
        ImmediateOrCancel,
        FillOrKill,
        GoodTillDate,
        AtTheOpen,
        AtTheClose,
    ]
};

#[derive(Clone, Copy, Debug)]
enum Step {
    Apply(SessionId, Action),
    SetInstrument(Price, Quantity),
    Control(BookControl),
    /// Expires the day orders, this many at a time.
    Expire(usize),
    /// Continues with a decoded copy that has this hash seed.
    Restore(u64),
}

struct BookPair {
    book: Book,
    reference: ReferenceBook,
    timestamp: u64,
}

impl BookPair {
    fn new() -> Self {
        let (book, reference) = (Book::new(INSTRUMENT, 1), ReferenceBook::new(INSTRUMENT));
        let mut pair = Self { book, reference, timestamp: 0 };
        pair.book.set_rules_version(u16::MAX);
        pair.reference.rules_version = u16::MAX;
        let rules = TradingRules { has_extended_range: true, ..TradingRules::default() };
        pair.run_step(Step::Control(BookControl::SetRules(rules)));
        pair
    }

    fn run_step(&mut self, step: Step) {
        let mut events = Vec::new();
        self.timestamp += 1_000_000;
        match step {
            Step::Apply(session, action) => {
                let origin = create_origin(session.0, self.timestamp);
                let actual = self.book.apply(origin, &action, &mut events);
                let expected = self.reference.apply(origin, REQUEST_ID, &action);
                assert_eq!(actual, expected.map(drop), "{step:?}");
                assert_same_events(&events, expected.unwrap_or_default());
            }
            Step::SetInstrument(tick_size, lot_size) => {
                self.book.set_instrument(Instrument { tick_size, lot_size, ..INSTRUMENT });
                self.reference.set_instrument(self.book.get_instrument());
            }
            Step::Control(control) => {
                if let BookControl::SetPhase(phase) = control {
                    self.assert_same_collar(phase);
                }
                self.book.apply_control(control, &mut events);
                assert_same_events(&events, self.reference.apply_control(control));
            }
            Step::Expire(limit) => self.expire_orders(limit),
            Step::Restore(hash_seed) => {
                let (mut bytes, mut restored_bytes) = (Vec::new(), Vec::new());
                self.book.encode(&mut bytes);
                self.book = Book::decode(&bytes, lotus_book::SNAPSHOT_VERSION, hash_seed).unwrap();
                self.book.set_rules_version(u16::MAX);
                self.book.encode(&mut restored_bytes);
                assert_eq!(restored_bytes, bytes);
            }
        }
    }

    fn assert_same_collar(&mut self, phase: TradingPhase) {
        let price = self.book.start_phase_change(phase).get_uncross().map(|(_, price)| price);
        assert_eq!(price, self.reference.find_uncross_price(phase));
        let Some(price) = price else { return };
        let is_closing = phase == TradingPhase::Closed;
        for extension_count in [0, 1, 4, 5, u8::MAX] {
            let expected =
                self.reference.is_outside_collar(price, extension_count.into(), is_closing);
            assert_eq!(self.book.is_outside_collar(price, extension_count, is_closing), expected);
        }
    }

    /// Between steps, cancels up to three of the next day orders, which can remove the order, the
    /// level and the branch that the cursor names.
    fn expire_orders(&mut self, limit: usize) {
        let mut orders: Vec<_> = self.reference.iterate_live_orders().copied().collect();
        orders.retain(|order| order.time_in_force.is_auction_only());
        orders.sort_by_key(|order| (order.time_in_force as u8, order.reference));
        orders.extend(
            self.reference.iterate_orders().filter(|it| it.time_in_force == TimeInForce::Day),
        );
        let (mut orders, mut next_cursor) = (orders.into_iter(), Some(ExpiryCursor::default()));
        while let Some(cursor) = next_cursor {
            let mut events = Vec::new();
            next_cursor = self.book.expire_orders(cursor, limit, &mut events);
            let expected = orders.by_ref().take(events.len().min(limit)).filter_map(|order| {
                self.reference.cancel_order(order.session, order.order_id, CancelReason::Expired)
            });
            assert_same_events(&events, &expected.collect::<Vec<_>>());
            let cancel_count = orders.len() % 4;
            for order in orders.by_ref().take(cancel_count) {
                self.run_step(Step::Apply(order.session, create_cancel(order.order_id.0)));
            }
        }
        assert_eq!(orders.next(), None, "a day order has not expired");
    }

    fn assert_same_state(&self) {
        let convert_order = |order: &ReferenceOrder| RestingOrder {
            reference: order.reference,
            session: order.session,
            firm: order.firm,
            order_id: order.order_id,
            side: order.side,
            price: order.price,
            open_quantity: order.open_quantity,
            hidden_quantity: Quantity(order.open_quantity.0 - order.displayed_quantity.0),
            executed_quantity: order.executed_quantity,
            traded_value: order.traded_value,
            time_in_force: order.time_in_force,
            options: order.options,
            first_reference: order.first_reference,
        };
        let expected: Vec<_> = self.reference.iterate_orders().map(convert_order).collect();
        assert_eq!(self.book.iterate_orders().collect::<Vec<_>>(), expected);
        let live_orders = Vec::from_iter(self.reference.iterate_live_orders());
        assert_eq!(self.book.get_order_count(), live_orders.len());
        let dates = live_orders.iter().filter_map(|it| it.options.terms.expire_date.to_option());
        assert_eq!(self.book.find_first_expire_date(), dates.min());
        if self.book.get_phase() == TradingPhase::Continuous {
            assert_eq!(
                self.book.count_crossing_orders(usize::MAX),
                live_orders.len() - expected.len()
            );
        }
        assert_eq!(self.book.get_last_sequence(), self.reference.get_last_sequence());
        assert_eq!(self.book.get_phase(), self.reference.get_phase());
        assert!(
            expected.iter().all(|order| self.book.contains_order(order.session, order.order_id))
        );
    }
}

fn assert_same_events(actual: &[Event], expected: &[ReferenceEvent]) {
    assert_eq!(actual.len(), expected.len(), "{actual:?} differs from {expected:?}");
    for (actual, expected) in actual.iter().zip(expected) {
        let mut reports = Vec::new();
        actual.for_each_report(REQUEST_ID, |session, report| reports.push((session, report)));
        assert_eq!(
            (actual.sequence, actual.get_feed_event(), reports),
            (expected.sequence, expected.feed_event, expected.iterate_reports().collect())
        );
    }
}

/// Few ids, prices and quantities, so that they collide, and values at every magnitude and limit.
fn generate_step() -> impl Strategy<Value = Step> {
    let limits = || select(vec![0, Price::MAX.0 - 1, Price::MAX.0, Price::MAX.0 + 1, u64::MAX]);
    let magnitudes = || (1..4_u64, 0..49).prop_map(|(digit, shift)| digit << shift);
    let price = prop_oneof![12 => 252..260_u64, 4 => magnitudes(), 1 => limits()];
    let quantity = prop_oneof![30 => 1..8_u64, 1 => magnitudes(), 1 => limits()];
    let ids = (0..4_u32, 0..10_u64, 0..20_u64);
    let order = (select(&SIDES), price, quantity, select(&TIMES_IN_FORCE));
    let apply = (0..20, ids, order, generate_options()).prop_map(|(kind, ids, order, options)| {
        let ((session, id, new_id), (side, price, quantity, time_in_force)) = (ids, order);
        let (order_id, new_order_id) = (OrderId(id), OrderId(new_id));
        let (price, quantity) = (Price(price), Quantity(quantity));
        let mut options = options;
        if time_in_force == TimeInForce::GoodTillDate || new_id == 0 {
            options.terms.expire_date = BusinessDate(new_id as u16 ^ 1);
        }
        let is_market = kind == 0 || kind < 4 && time_in_force.is_auction_only();
        let action = match kind {
            _ if is_market => {
                Action::New { order_id, side, price: None, quantity, time_in_force, options }
            }
            1..10 => {
                Action::New { order_id, side, price: Some(price), quantity, time_in_force, options }
            }
            10..13 => Action::Cancel { order_id: new_order_id, side },
            13..16 => Action::create_replace(order_id, side, price, quantity),
            _ => Action::Replace { order_id, new_order_id, side, price, quantity },
        };
        Step::Apply(SessionId(session), action)
    });
    let sizes = (select(&[1, 1, 2]), select(&[1, 1, 2]));
    prop_oneof![
        1000 => apply,
        10 => sizes.prop_map(|(tick, lot)| Step::SetInstrument(Price(tick), Quantity(lot))),
        10 => any::<u64>().prop_map(Step::Restore),
        60 => generate_control().prop_map(Step::Control),
        2 => (1..4_usize).prop_map(Step::Expire),
    ]
}

fn generate_prevention() -> impl Strategy<Value = SelfTradePrevention> {
    use SelfTradePrevention::*;
    select(&[Off, Off, CancelIncoming, CancelResting, CancelBoth])
}

fn generate_options() -> impl Strategy<Value = OrderOptions> {
    let terms = (select(&[0, 0, 0, 0, 0, 0, 0, 0, 2, 5]), select(&[0, 0, 0, 1, 2])).prop_map(
        |(min_quantity, self_trade_group)| lotus_types::OrderTerms {
            min_quantity,
            self_trade_group,
            ..Default::default()
        },
    );
    let prevention = proptest::option::weighted(0.3, generate_prevention());
    (select(&[0, 0, 0, 0, 0, 1, 2, 3]), proptest::bool::weighted(0.1), prevention, terms).prop_map(
        |(display_quantity, is_post_only, self_trade_prevention, terms)| OrderOptions {
            display_quantity,
            is_post_only,
            self_trade_prevention,
            terms,
        },
    )
}

/// One tick is about 40 basis points of the usual prices, and each step takes one millisecond.
fn generate_control() -> impl Strategy<Value = BookControl> {
    use TradingPhase::*;
    let widths = prop::array::uniform4(select(&[0, 0, 10, 40, 80, 160, 10_000, u16::MAX]));
    let rules = (generate_prevention(), widths, 0..40_u32).prop_map(|(mode, widths, window)| {
        BookControl::SetRules(TradingRules {
            self_trade_prevention: mode,
            price_band_bps: widths[0],
            market_protection_bps: widths[1],
            volatility_band_bps: widths[2],
            volatility_window_ms: window,
            reopening_auction_ms: 0,
            has_extended_range: window % 4 != 0,
            auction_collar_bps: widths[3],
            auction_extension_ms: 0,
            is_format_1: window % 5 == 0,
        })
    });
    let phases =
        select(&[Closed, PreOpen, OpeningAuction, ClosingAuction, Halted, ReopeningAuction]);
    prop_oneof![
        3 => rules,
        3 => phases.prop_map(BookControl::SetPhase),
        6 => Just(BookControl::SetPhase(Continuous)),
        6 => Just(BookControl::PublishImbalance),
        1 => (245..267_u64).prop_map(|price| BookControl::SetReferencePrice(Price(price))),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn matches_the_reference_book_after_every_step(
        steps in proptest::collection::vec(generate_step(), 0..400),
    ) {
        let mut pair = BookPair::new();
        for step in steps {
            pair.run_step(step);
            pair.assert_same_state();
        }
    }
}

/// Covers what short sequences cannot: index splits, several arena chunks, cached sums in a deep
/// trie, and the reuse of vacated slots.
#[test]
fn matches_the_reference_book_while_a_deep_book_fills_and_drains() {
    let mut random = rand_pcg::Pcg64Mcg::seed_from_u64(1);
    let mut pair = BookPair::new();
    let apply = |pair: &mut BookPair, action| pair.run_step(Step::Apply(SessionId(0), action));
    for round in 0..3 {
        let mut order_ids: Vec<u64> = (1..=8000).collect();
        let actions: Vec<_> = (order_ids.iter().map(|&order_id| {
            let distance = random.random_range(1..1 << 39) >> random.random_range(0..39);
            let (side, price) = match random.random() {
                true => (Side::Buy, (1 << 39) - distance),
                false => (Side::Sell, (1 << 39) + distance + 1),
            };
            create_order(order_id, side, price, random.random_range(1..100), TimeInForce::Day)
        }))
        .collect();
        order_ids.shuffle(&mut random);
        let cancels = order_ids.into_iter().map(create_cancel);
        for (index, action) in actions.into_iter().chain(cancels).enumerate() {
            apply(&mut pair, action);
            if index % 40 != 0 {
                continue;
            }
            // One unit more than is available must fail. Exactly as much must fill.
            let orders: Vec<_> = pair.reference.iterate_orders().copied().collect();
            let Some(limit) = orders.get(random.random_range(0..=orders.len())) else { continue };
            let is_crossing = |order: &&ReferenceOrder| match (order.side, limit.side) {
                (Side::Buy, Side::Buy) => order.price >= limit.price,
                (Side::Sell, Side::Sell) => order.price <= limit.price,
                _ => false,
            };
            let available: u64 =
                orders.iter().filter(is_crossing).map(|order| order.open_quantity.0).sum();
            let quantity = available + u64::from(!random.random_ratio(round, 20));
            let side = SIDES[limit.side as usize ^ 1];
            apply(
                &mut pair,
                create_order(0, side, limit.price.0, quantity, TimeInForce::FillOrKill),
            );
            pair.assert_same_state();
        }
        assert_eq!(pair.book.get_order_count(), 0);
    }
}

#[test]
fn fills_an_order_against_a_level_whose_total_exceeds_64_bits() {
    let mut pair = BookPair::new();
    // The total of 18,447 orders is less than one order above 2^64.
    let actions = (1..=18_447).map(|id| (id, Side::Sell, TimeInForce::Day));
    for (order_id, side, time_in_force) in actions.chain([(0, Side::Buy, TimeInForce::FillOrKill)])
    {
        let action = create_order(order_id, side, Price::MAX.0, Quantity::MAX.0, time_in_force);
        pair.run_step(Step::Apply(SessionId(0), action));
    }
    assert_eq!(pair.book.get_order_count(), 18_446);
}
