//! The book gives the same rejections, reports, feed and orders as the naive reference book.

mod common;

use common::{INSTRUMENT, create_cancel, create_order};
use lotus_book::{Book, Event, RestingOrder};
use lotus_check::{ReferenceBook, ReferenceEvent, ReferenceOrder};
use lotus_types::*;
use proptest::prelude::*;
use proptest::sample::select;
use rand::{Rng, SeedableRng, seq::SliceRandom};

const REQUEST_ID: RequestId = RequestId(9);
const SIDES: [Side; 2] = [Side::Buy, Side::Sell];
const TIMES_IN_FORCE: [TimeInForce; 5] = {
    use TimeInForce::*;
    [Day, Day, Day, ImmediateOrCancel, FillOrKill]
};

#[derive(Clone, Copy, Debug)]
enum Step {
    Apply(SessionId, Action),
    SetInstrument(Price, Quantity),
    Halt,
    /// Continues with a decoded copy that has this hash seed.
    Restore(u64),
}

struct BookPair {
    book: Book,
    reference: ReferenceBook,
}

impl BookPair {
    fn new() -> Self {
        Self { book: Book::new(INSTRUMENT, 1), reference: ReferenceBook::new(INSTRUMENT) }
    }

    fn run_step(&mut self, step: Step) {
        match step {
            Step::Apply(session, action) => {
                let mut events = Vec::new();
                let actual = self.book.apply(session, &action, &mut events);
                let expected = self.reference.apply(session, REQUEST_ID, &action);
                assert_eq!(actual, expected.map(drop), "{step:?}");
                assert_same_events(&events, expected.unwrap_or_default());
            }
            Step::SetInstrument(tick_size, lot_size) => {
                self.book.set_instrument(Instrument { tick_size, lot_size, ..INSTRUMENT });
                self.reference.set_instrument(self.book.get_instrument());
            }
            Step::Halt => assert_same_events(&[self.book.halt()], &[self.reference.halt()]),
            Step::Restore(hash_seed) => {
                let (mut bytes, mut restored_bytes) = (Vec::new(), Vec::new());
                self.book.encode(&mut bytes);
                self.book = Book::decode(&bytes, hash_seed).unwrap();
                self.book.encode(&mut restored_bytes);
                assert_eq!(restored_bytes, bytes);
            }
        }
    }

    fn assert_same_state(&self) {
        let convert_order = |order: &ReferenceOrder| RestingOrder {
            reference: order.reference,
            session: order.session,
            order_id: order.order_id,
            side: order.side,
            price: order.price,
            open_quantity: order.open_quantity,
            executed_quantity: order.executed_quantity,
        };
        let expected: Vec<_> = self.reference.iterate_orders().map(convert_order).collect();
        assert_eq!(self.book.iterate_orders().collect::<Vec<_>>(), expected);
        assert_eq!(self.book.get_order_count(), expected.len());
        assert_eq!(self.book.get_last_sequence(), self.reference.get_last_sequence());
        assert_eq!(self.book.is_halted(), self.reference.is_halted());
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
    let ids = (0..2_u32, 0..10_u64, 0..20_u64);
    let order = (select(&SIDES), price, quantity, select(&TIMES_IN_FORCE));
    let apply = (0..20, ids, order).prop_map(|(kind, ids, order)| {
        let ((session, id, new_id), (side, price, quantity, time_in_force)) = (ids, order);
        let (order_id, new_order_id) = (OrderId(id), OrderId(new_id));
        let (price, quantity) = (Price(price), Quantity(quantity));
        let action = match kind {
            0 => Action::New { order_id, side, price: None, quantity, time_in_force },
            1..10 => Action::New { order_id, side, price: Some(price), quantity, time_in_force },
            10..13 => Action::Cancel { order_id: new_order_id, side },
            _ => Action::Replace { order_id, new_order_id, side, price, quantity },
        };
        Step::Apply(SessionId(session), action)
    });
    let sizes = (select(&[1, 1, 2]), select(&[1, 1, 2]));
    prop_oneof![
        1000 => apply,
        10 => sizes.prop_map(|(tick, lot)| Step::SetInstrument(Price(tick), Quantity(lot))),
        10 => any::<u64>().prop_map(Step::Restore),
        1 => Just(Step::Halt),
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
/// trie, and the rebuild of a drained book.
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
