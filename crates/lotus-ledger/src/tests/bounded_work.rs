//! Every command can pause, and its cost follows its own effect.

use super::venue::*;
use super::*;
use SelfTradePrevention::{CancelBoth, CancelIncoming, CancelResting};

/// A few steps more than a slice.
const MAX_SLICE_REDUCTIONS: u64 = 3000;
const LARGE_COUNT: u64 = 200_000;

/// Applies `commands` in slices, and returns their output and their reductions.
fn measure_commands(
    replay: &mut Replay,
    commands: impl IntoIterator<Item = Command>,
) -> (Output, u64) {
    let ((index, data), mut output) = (create_entry(replay, commands), Output::default());
    let (Replay { ledger, books, .. }, initial_count) = (replay, get_reduction_count());
    while ledger.applied_index < index {
        let start = get_reduction_count();
        let should_yield = || get_reduction_count() >= start + SLICE_REDUCTIONS;
        ledger.apply_entry_slice(index, &data, books, &mut output, should_yield).unwrap();
        let reduction_count = get_reduction_count() - start;
        assert!(
            reduction_count <= MAX_SLICE_REDUCTIONS,
            "a slice has {reduction_count} reductions"
        );
    }
    (output, get_reduction_count() - initial_count)
}

fn count_trades(output: &Output) -> usize {
    output.feed.iter().filter(|message| matches!(message.event, FeedEvent::Executed { .. })).count()
}

fn create_offers(
    session: u32,
    order_ids: std::ops::Range<u64>,
    get_price: fn(u64) -> u64,
) -> impl Iterator<Item = Command> {
    order_ids.map(move |id| create_request(session, 0, create_quote(id, Side::Sell, get_price(id))))
}

fn create_purchase(quantity: u64, prevention: SelfTradePrevention) -> Command {
    let options = OrderOptions { self_trade_prevention: Some(prevention), ..OrderOptions::NONE };
    let terms = (Side::Buy, 1_000_000, quantity);
    create_request(10, 0, create_new(u64::MAX, terms, TimeInForce::FillOrKill, options))
}

fn create_iceberg(order_id: u64, display_quantity: u32) -> Command {
    let options = OrderOptions { display_quantity, ..OrderOptions::NONE };
    create_request(20, 0, create_new(order_id, (Side::Sell, 100, 100), TimeInForce::Day, options))
}

#[test]
fn kills_repeated_orders_without_visiting_the_book_again() {
    let shuffle: fn(u64) -> u64 =
        |id| if id < ORDER_COUNT { 100 + id * 7919 % ORDER_COUNT } else { 900_000 };
    let cases = [
        (CancelIncoming, shuffle, 1, 0),
        (CancelBoth, |_| 100, 1, 0),
        (CancelIncoming, |_| 100, 1, ORDER_COUNT),
        (CancelResting, |id| 100 + id % ORDER_COUNT, ORDER_COUNT, 0),
    ];
    for (prevention, get_price, own_count, later_count) in cases {
        let mut replay = create_venue(1);
        let offers = (create_offers(20, 0..ORDER_COUNT, get_price))
            .chain(create_offers(11, ORDER_COUNT..ORDER_COUNT + own_count, get_price))
            .chain(create_offers(21, 0..later_count, get_price));
        apply_commands(&mut replay, offers);
        let purchase = create_purchase(ORDER_COUNT + 1, prevention);
        measure_commands(&mut replay, [purchase.clone()]);

        let (output, reduction_count) = measure_commands(&mut replay, vec![purchase; 200]);

        assert_eq!((output.feed.len(), count_trades(&output)), (400, 0));
        assert!(reduction_count < 200 * 64, "{prevention}: {reduction_count} reductions");
        let (output, _) = measure_commands(&mut replay, [create_purchase(ORDER_COUNT, prevention)]);
        assert_eq!(count_trades(&output), ORDER_COUNT as usize);
    }
}

#[test]
fn counts_only_the_displayed_quantity_ahead_of_an_own_order() {
    for (prevention, quantity, expected_count) in
        [(CancelIncoming, 50, 0), (CancelBoth, 11, 0), (CancelBoth, 10, 1), (CancelResting, 50, 5)]
    {
        let mut replay = create_venue(1);
        let own_offer = create_new(1, (Side::Sell, 100, 5), TimeInForce::Day, OrderOptions::NONE);
        apply_commands(&mut replay, [create_iceberg(1, 10), create_request(11, 0, own_offer)]);
        let output = apply_in_slices(&mut replay, &[create_purchase(quantity, prevention)]);
        assert_eq!(count_trades(&output), expected_count, "{prevention} {quantity}");
    }
}

#[test]
fn charges_a_mass_cancel_for_its_own_orders_only() {
    let mut replay = create_venue(1000);
    apply_commands(&mut replay, create_offers(20, 0..LARGE_COUNT, |id| 100 + id % 5000));
    for scope in [CancelScope::Session, CancelScope::Firm] {
        let own_orders = [(1, Side::Buy, 1), (2, Side::Sell, 2000)]
            .map(|(id, side, price)| create_request(10, 0, create_quote(id, side, price)));
        apply_commands(&mut replay, own_orders);
        for (side, expected_count) in [(Some(Side::Sell), 1), (Some(Side::Sell), 0), (None, 1)] {
            let mass_cancel = create_mass_cancel(10, scope, None, side);
            let (output, reduction_count) = measure_commands(&mut replay, [mass_cancel]);
            assert_eq!(output.feed.len(), expected_count);
            assert!(reduction_count < 40, "{scope:?} {side:?}: {reduction_count} reductions");
        }
    }

    let create_command = |side| create_mass_cancel(21, CancelScope::Firm, None, Some(side));
    measure_commands(&mut replay, [create_command(Side::Buy)]);
    assert!(measure_commands(&mut replay, [create_command(Side::Buy)]).1 < 40);
    let (output, reduction_count) = measure_commands(&mut replay, [create_command(Side::Sell)]);
    let expected =
        (1..=LARGE_COUNT).map(|number| FeedEvent::Deleted { reference: Sequence(number) });
    assert!(output.feed.iter().map(|message| message.event).eq(expected));
    assert!(reduction_count < 4 * LARGE_COUNT, "{reduction_count} reductions");
}

#[test]
fn pauses_a_sweep_of_icebergs() {
    let mut replay = create_venue(1);
    measure_commands(&mut replay, (0..1000).map(|id| create_iceberg(id, 1)));
    let (output, _) = measure_commands(&mut replay, [create_purchase(100_000, CancelIncoming)]);
    assert_eq!(count_trades(&output), 100_000);
}

#[test]
fn pauses_the_first_auction_price_of_a_deep_book() {
    let imbalance = [Command::Market(MarketCommand::PublishImbalance(0))];
    for commands in [&imbalance[..], &create_phase_change(TradingPhase::Continuous)] {
        let (output, reduction_count) =
            measure_commands(&mut create_deep_book(true), commands.to_vec());
        assert!(!output.feed.is_empty() && reduction_count > ORDER_COUNT);
    }
}

#[test]
fn pauses_the_check_of_the_offers_below_an_auction_price() {
    let mut replay = create_venue(1);
    let bid =
        create_new(1, (Side::Buy, 101, ORDER_COUNT + 1), TimeInForce::Day, OrderOptions::NONE);
    let setup = [Command::Market(MarketCommand::SetRules(TradingRules::default()))]
        .into_iter()
        .chain(create_phase_change(TradingPhase::OpeningAuction))
        .chain(create_offers(20, 0..ORDER_COUNT + 1, |id| 100 + id / ORDER_COUNT))
        .chain([create_request(10, 0, bid)]);
    apply_commands(&mut replay, setup);
    let (index, data) = create_entry(&replay, create_phase_change(TradingPhase::Continuous));
    let (Replay { ledger, books, .. }, mut output) = (&mut replay, Output::default());

    let mut slice_count = 0;
    while output.reports.is_empty() {
        let end = get_reduction_count() + SLICE_REDUCTIONS;
        ledger
            .apply_entry_slice(index, &data, books, &mut output, || get_reduction_count() >= end)
            .unwrap();
        slice_count += 1;
    }

    assert!(slice_count >= ORDER_COUNT / (2 * SLICE_REDUCTIONS), "{slice_count} slices");
}

#[test]
fn sets_the_rules_of_many_instruments_without_visiting_them() {
    let (mut replay, rules) = (create_venue(10_000), TradingRules::default());
    let command = Command::Market(MarketCommand::SetRules(rules));
    let (_, reduction_count) = measure_commands(&mut replay, [command]);
    assert!(reduction_count < 10, "{reduction_count} reductions");
    assert!(replay.books.iterate_books().all(|book| *book.get_rules() == rules));
}

#[test]
fn pauses_an_expiry_whose_cursor_was_canceled_and_the_end_of_the_day() {
    let mut replay = create_venue(1);
    let offers = (0..ORDER_COUNT).map(|id| {
        let terms = (Side::Sell, 100, 1);
        create_request(
            20,
            0,
            create_new(id, terms, TimeInForce::GoodTillCancel, OrderOptions::NONE),
        )
    });
    let attaches = (100..10_000).map(|session| create_attach(session, 2, 1));
    apply_commands(&mut replay, offers.chain(create_offers(21, 0..1, |_| 100)).chain(attaches));
    let [end_day, advance, finish_day] = [
        MarketCommand::EndDay { day_number: 1, scheduled_time: None },
        MarketCommand::Advance(0),
        MarketCommand::FinishDay,
    ]
    .map(Command::Market);
    // The first step closes the instrument, and each other passes 2,048 orders.
    measure_commands(&mut replay, [end_day].into_iter().chain(vec![advance.clone(); 17]));
    let cancel = Action::Cancel { order_id: OrderId(16 * 2048), side: Side::Sell };
    apply_commands(&mut replay, [create_request(20, 0, cancel)]);

    let (output, reduction_count) = measure_commands(&mut replay, vec![advance; 3]);
    measure_commands(&mut replay, [finish_day]);

    assert!(reduction_count > ORDER_COUNT, "the cursor's order was not canceled");
    assert_eq!(output.reports.len(), 1);
    assert_eq!(replay.ledger.sessions.count_earlier_firm_reports(FirmId(2)), ORDER_COUNT + 3);
}
