//! Snapshots of a state that changes while it is copied.

use super::*;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;

const BOOK_COUNT: u32 = 5;

/// Returns an order, iceberg, stop, cancel or replace, which sometimes trades.
fn draw_request(random: &mut Pcg64Mcg) -> Command {
    let id = random.random_range(0..4000);
    let side = if id % 2 == 0 { Side::Buy } else { Side::Sell };
    let price = random.random_range(1..12) + if side == Side::Buy { 0 } else { 9 };
    let mut command = create_order(id, side, price, random.random_range(1..9));
    let Command::Request(RequestCommand { instrument, action, .. }) = &mut command else {
        unreachable!()
    };
    let Action::New { order_id, quantity, ref mut options, .. } = *action else { unreachable!() };
    *instrument = id as u32 % BOOK_COUNT;
    match random.random_range(0..6) {
        0 => *action = Action::Cancel { order_id, side },
        1 | 2 => {
            let new_order_id = OrderId(id + 10 * random.random_range(0..2));
            *action =
                Action::Replace { order_id, new_order_id, side, price: Price(price), quantity };
        }
        3 => options.display_quantity = 2,
        4 if id % 3 == 0 => options.terms.stop_price = Price(random.random_range(8..14)),
        _ => {}
    }
    command
}

#[test]
fn encodes_the_state_at_the_start_of_a_capture_whatever_changes_during_the_scan() {
    let (mut replay, random) = (create_empty_book(), &mut Pcg64Mcg::seed_from_u64(1));
    let listings = (1..BOOK_COUNT).map(|index| create_listing(index as usize, 1));
    apply_commands(&mut replay, listings.chain([Command::SetRules(4)]));
    apply_commands(&mut replay, (0..20_000).map(|_| draw_request(random)));
    assert!(replay.books.pool.get_order_count() > 1000);

    for round in 0..40 {
        let (expected, book_count) = (replay.encode_snapshot(), replay.books.heads.len() as u32);
        let ledger = replay.ledger.capture_state();
        replay.books.pool.start_capture();
        apply_commands(&mut replay, [create_listing(book_count as usize, 1), create_listing(0, 1)]);
        let mut indexes = 0..book_count;
        let books = loop {
            apply_commands(&mut replay, (0..round * 10).map(|_| draw_request(random)));
            if let Some(index) = indexes.next() {
                let book = replay.books.get_book(index).copy_head();
                replay.books.pool.save_book(book);
            } else if let Some(books) = replay.books.pool.continue_capture() {
                break books;
            }
        };

        assert!(ledger.encode_capture(*books) == expected, "round {round} has other bytes");
    }
}
