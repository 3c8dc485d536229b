//! Memory follows the resting orders.

mod common;

use allocation_counter::measure;
use common::{INSTRUMENT, create_cancel, create_order, create_origin};
use lotus_book::{Book, BookHead, OrderPool};
use lotus_types::{Action, BookControl, Side, TimeInForce, TradingRules};
use std::ops::DerefMut;

const BOOK_COUNT: u64 = 300;
const DEEP_ORDER_COUNT: u64 = 37_000;

fn create_offer(order_id: u64, price: u64) -> Action {
    create_order(order_id, Side::Sell, price, 1, TimeInForce::Day)
}

/// Returns the change in allocated bytes, and the number of allocations.
fn apply_actions(
    book: &mut Book<impl DerefMut<Target = BookHead>, impl DerefMut<Target = OrderPool>>,
    actions: impl Iterator<Item = Action>,
) -> (i64, u64) {
    let mut events = Vec::with_capacity(1);
    let usage = measure(|| {
        for action in actions {
            events.clear();
            book.apply(create_origin(0, 0), &action, &mut events).unwrap();
        }
    });
    (usage.bytes_current, usage.count_total)
}

#[test]
fn takes_under_300_bytes_per_order_with_one_level_and_one_branch_each() {
    // One bit per hexadecimal digit makes every branch binary, as far as 12 digits allow.
    let spread_bits = |id: u64| (0..12).map(|bit| (id >> bit & 1) << (4 * bit)).sum::<u64>();
    let get_price = |id: u64| ((id >> 12) + 1) << 46 | spread_bits(id);
    let mut book = Book::new(INSTRUMENT, 1);
    let rules = TradingRules { has_extended_range: true, ..TradingRules::default() };
    book.apply_control(BookControl::SetRules(rules), &mut Vec::new());
    let mut total_bytes = 0;
    for id in 0..DEEP_ORDER_COUNT {
        total_bytes += apply_actions(&mut book, [create_offer(id, get_price(id))].into_iter()).0;
        // The constant covers the unused part of the latest chunks.
        let limit = 300 * (id as i64 + 1) + (256 << 10);
        assert!(total_bytes < limit, "{total_bytes} bytes for {} orders", id + 1);
    }
    assert!(total_bytes < 300 * DEEP_ORDER_COUNT as i64, "{total_bytes} bytes for all orders");
}

#[test]
fn takes_under_256_bytes_per_order_in_small_books() {
    for order_count in [20, 100, 300, 500, 1000] {
        let (mut pool, mut bytes) = (OrderPool::new(1), 0);
        for _ in 0..BOOK_COUNT {
            let offers = (0..order_count).map(|id| create_offer(id, 2_000_000 + 100 * (id / 2)));
            let mut head = BookHead::new(INSTRUMENT, &mut pool);
            bytes += apply_actions(&mut Book::open(&mut head, &mut pool), offers).0 as u64;
        }
        let bytes = bytes / BOOK_COUNT + size_of::<BookHead>() as u64;
        assert!(bytes < 256 * order_count, "{bytes} bytes for {order_count} orders");
    }
}

#[test]
#[should_panic(expected = "bytes for one order")]
fn known_issue_order_pool_keeps_peak_memory() {
    let mut book = Book::new(INSTRUMENT, 1);
    let offers = (0..DEEP_ORDER_COUNT).map(|id| create_offer(id, id + 1));

    let (bytes, _) =
        apply_actions(&mut book, offers.chain((1..DEEP_ORDER_COUNT).map(create_cancel)));

    assert!(bytes < 32 << 10, "{bytes} bytes for one order");
}

#[test]
fn reuses_the_memory_of_a_drained_book_for_another() {
    let mut pool = OrderPool::new(1);

    let [first_bytes, second_bytes] = [(); 2].map(|()| {
        let offers = (0..DEEP_ORDER_COUNT).map(|id| create_offer(id, id + 1));
        let actions = offers.chain((0..DEEP_ORDER_COUNT).map(create_cancel));
        let mut head = BookHead::new(INSTRUMENT, &mut pool);
        apply_actions(&mut Book::open(&mut head, &mut pool), actions).0
    });

    assert!(first_bytes > 1 << 20 && second_bytes <= 64 << 10, "{first_bytes}, {second_bytes}");
}

#[test]
fn stops_allocating_at_a_steady_depth() {
    let mut book = Book::new(INSTRUMENT, 1);
    let get_price = |id: u64| 1 + id * 7919 % 3000;
    let replace_oldest = |id| [create_cancel(id - 1000), create_offer(id, get_price(id))];
    apply_actions(&mut book, (0..1000).map(|id| create_offer(id, get_price(id))));
    apply_actions(&mut book, (1000..200_000).flat_map(replace_oldest));

    let usage = apply_actions(&mut book, (200_000..400_000).flat_map(replace_oldest));

    assert_eq!(usage, (0, 0));
}
