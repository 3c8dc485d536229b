//! The price of an uncross after a change of tick size, and at a close that takes over an auction.

use super::venue::*;
use super::*;
use crate::CreditCommand;
use TimeInForce::{AtTheClose, Day};

fn create_market() -> Replay {
    create_market_of_version(crate::RULES_VERSION)
}

fn create_market_of_version(rules_version: u16) -> Replay {
    let mut replay = create_venue(1);
    let rules = MarketCommand::SetRules(TradingRules::default());
    apply_commands(&mut replay, [Command::SetRules(rules_version), Command::Market(rules)]);
    replay
}

/// The price 0 stands for a market order.
fn enter_orders(replay: &mut Replay, orders: &[(Side, u64, u64, TimeInForce)]) {
    for &(side, limit, quantity, time_in_force) in orders {
        let order_id = OrderId(replay.ledger.applied_index);
        let (price, quantity) = ((limit > 0).then_some(Price(limit)), Quantity(quantity));
        let options = OrderOptions::NONE;
        let action = Action::New { order_id, side, price, quantity, time_in_force, options };
        apply_commands(replay, [create_request(10 + 10 * side as u32, 0, action)]);
    }
}

fn set_tick_size(replay: &mut Replay, tick_size: u64) {
    let instrument = Instrument { tick_size: Price(tick_size), ..replay.ledger.instruments[0] };
    apply_commands(replay, [Command::List(Listing { instrument, partition_count: 1 })]);
}

/// Returns the indicative price and quantity, and those of the uncross, if there is one.
fn enter_phase(replay: &mut Replay, phase: TradingPhase) -> Vec<(u64, u64)> {
    let command =
        MarketCommand::Day(1, lotus_days::DayCommand::SetPhase { phase, ignores_clocks: true });
    let commands = [MarketCommand::PublishImbalance(0), command, MarketCommand::Advance(0)];
    let feed = apply_in_slices(replay, &commands.map(Command::Market)).feed;
    Vec::from_iter(feed.iter().filter_map(|message| match message.event {
        FeedEvent::Imbalance { price, paired_quantity: quantity, .. }
        | FeedEvent::Uncrossed { price, quantity, .. } => Some((price.0, quantity.0)),
        _ => None,
    }))
}

#[test]
fn rounds_a_first_price_down_to_the_new_tick_size() {
    let mut replay = create_market();
    enter_phase(&mut replay, TradingPhase::OpeningAuction);
    enter_orders(&mut replay, &[(Side::Sell, 1001, 1, Day), (Side::Buy, 1021, 1, Day)]);
    set_tick_size(&mut replay, 5);

    assert_eq!(enter_phase(&mut replay, TradingPhase::Continuous), [(1010, 1); 2]);
}

#[test]
fn trades_market_orders_at_one_tick_if_the_reference_price_rounds_to_zero() {
    let mut replay = create_market();
    enter_orders(&mut replay, &[(Side::Sell, 50, 1, Day), (Side::Buy, 50, 1, Day)]);
    set_tick_size(&mut replay, 100);
    enter_phase(&mut replay, TradingPhase::ClosingAuction);
    enter_orders(&mut replay, &[(Side::Sell, 0, 1, AtTheClose), (Side::Buy, 0, 1, AtTheClose)]);

    assert_eq!(enter_phase(&mut replay, TradingPhase::Closed), [(100, 1); 2]);
}

#[test]
fn trades_at_the_indicative_price_when_the_close_takes_over_a_reopening() {
    let mut replay = create_market();
    let resume = MarketCommand::Resume { instrument: 0, auction_ms: Some(1000) };
    apply_commands(&mut replay, [MarketCommand::Halt(0), resume].map(Command::Market));
    let bids = [(Side::Buy, 100, 10, Day), (Side::Buy, 92, 500, Day)];
    enter_orders(&mut replay, &bids);
    enter_orders(&mut replay, &[(Side::Sell, 100, 10, Day), (Side::Sell, 90, 500, AtTheClose)]);

    assert_eq!(enter_phase(&mut replay, TradingPhase::Closed), [(100, 10); 2]);
}

#[test]
fn fills_an_order_with_each_trade_once_an_uncross_has_reached_the_fill_limit() {
    let mut replay = create_market();
    enter_phase(&mut replay, TradingPhase::OpeningAuction);
    let limits = WorkLimits { max_fill_count: 30, ..WorkLimits::STANDARD };
    let options = OrderOptions { display_quantity: 1, ..OrderOptions::NONE };
    let icebergs = (1..=20).map(|id| {
        let side = if id % 2 == 0 { Side::Buy } else { Side::Sell };
        create_request(10, 0, create_new(id, (side, 50, 100), Day, options))
    });
    apply_commands(
        &mut replay,
        icebergs.chain([Command::Market(MarketCommand::SetWorkLimits(limits))]),
    );
    let start_count = replay.ledger.sessions.get_report_count();

    assert_eq!(enter_phase(&mut replay, TradingPhase::Continuous), [(50, 1000); 2]);

    let trade_count = (replay.ledger.sessions.get_report_count() - start_count) / 2;
    assert_eq!(trade_count, 40);
}

/// Returns an opening auction in which firm 2 offers 100 at 1, and firm 1 crosses 200 at 500. All prices
/// are in currency units, and `limit` applies to firm 2.
fn create_cheap_offer(rules_version: u16, limit: Command) -> Replay {
    let mut replay = create_market_of_version(rules_version);
    apply_commands(&mut replay, [limit]);
    enter_phase(&mut replay, TradingPhase::OpeningAuction);
    let price = 500 * Price::SCALE;
    enter_orders(
        &mut replay,
        &[(Side::Sell, Price::SCALE, 100, Day), (Side::Buy, price, 300, Day)],
    );
    let offer = create_new(1, (Side::Sell, price, 200), Day, OrderOptions::NONE);
    apply_commands(&mut replay, [create_request(11, 0, offer)]);
    replay
}

fn create_own_limit(value: u64) -> Command {
    let (risk_group, kind) = (RiskGroupId::NONE, LimitKind::MaxOrderNotional);
    create_request(
        21,
        0,
        Action::Protection(ProtectionAction::SetLimit { risk_group, kind, value }),
    )
}

#[test]
fn cancels_a_sale_above_max_order_notional_and_indicates_the_rest_from_rules_version_5() {
    let create_operator_limit = |max_order_notional| {
        let limits = RiskLimits { max_order_notional, ..RiskLimits::default() };
        Command::Protection(ProtectionCommand::SetFirmLimits(FirmId(2), Some(limits)))
    };
    for (rules_version, limit, expected) in
        [(4, 49_999, &[300, 300][..]), (5, 50_000, &[300, 300]), (5, 49_999, &[200, 200, 200])]
    {
        for limit in [create_operator_limit(limit), create_own_limit(limit)] {
            let mut replay = create_cheap_offer(rules_version, limit);

            let crosses = enter_phase(&mut replay, TradingPhase::Continuous);

            assert_eq!(Vec::from_iter(crosses.iter().map(|cross| cross.1)), expected);
        }
    }
}

#[test]
fn cancels_offers_that_exceed_max_order_notional_one_tick_apart_in_a_bounded_number_of_passes() {
    const OFFER_COUNT: u64 = 2000;
    let mut replay = create_market();
    enter_phase(&mut replay, TradingPhase::OpeningAuction);
    // The last offer exceeds the limit at the price 10,001, and each cancel raises that for the one before.
    for index in (0..OFFER_COUNT).rev() {
        let quantity = 10_000_000_000 / (10_000 + index);
        let orders = [(Side::Sell, 1, quantity, Day), (Side::Buy, 10_001 + index, quantity, Day)];
        enter_orders(&mut replay, &orders);
    }
    apply_commands(&mut replay, [create_own_limit(10_000_000_000 / Price::SCALE)]);
    enter_orders(&mut replay, &[(Side::Buy, 10_001, 1, Day)]);
    let small_offers = (0..10).map(|index| create_quote(1_000_000 + index, Side::Sell, 1));
    apply_commands(&mut replay, small_offers.map(|offer| create_request(21, 0, offer)));
    enter_orders(&mut replay, &[(Side::Buy, 12_001, 10, Day)]);
    let start = get_reduction_count();

    let crosses = enter_phase(&mut replay, TradingPhase::Continuous);

    assert_eq!(crosses.last().map(|cross| cross.1), Some(10), "only the small offers remain");
    let reduction_count = get_reduction_count() - start;
    assert!(reduction_count < 1000 * OFFER_COUNT, "{reduction_count} reductions");
}

/// Returns whether the uncross has canceled an order, after it has compared it with the indication.
fn check_random_auction(seed: u64) -> bool {
    use rand::{Rng, SeedableRng};
    let (random, mut replay) = (&mut rand_pcg::Pcg64::seed_from_u64(seed), create_venue(1));
    let auction_collar_bps = [0, 3000][random.random_range(0..2)];
    let rules = TradingRules { auction_collar_bps, ..TradingRules::default() };
    let share = CreditCommand::SetInitialShare(TOTAL_CREDIT_SHARE as u64);
    apply_commands(&mut replay, [Command::SetRules(crate::RULES_VERSION), Command::Credit(share)]);
    apply_commands(&mut replay, [Command::Market(MarketCommand::SetRules(rules))]);
    if random.random_bool(0.7) {
        let price = 6 * Price::SCALE;
        enter_orders(&mut replay, &[(Side::Buy, price, 1, Day), (Side::Sell, price, 1, Day)]);
    }
    let (auction, waiting, end) = match random.random_bool(0.5) {
        true => (TradingPhase::OpeningAuction, TimeInForce::AtTheOpen, TradingPhase::Continuous),
        false => (TradingPhase::ClosingAuction, AtTheClose, TradingPhase::Closed),
    };
    enter_phase(&mut replay, auction);
    for order_id in 100..random.random_range(102..124) {
        let side = [Side::Buy, Side::Sell][random.random_range(0..2)];
        let time_in_force = if random.random_bool(0.3) { waiting } else { Day };
        let terms = (side, random.random_range(1..12) * Price::SCALE, random.random_range(1..10));
        let mut order = create_new(order_id, terms, time_in_force, OrderOptions::NONE);
        if let Action::New { price, .. } = &mut order {
            price.take_if(|_| time_in_force == waiting && random.random_bool(0.5));
        }
        apply_commands(
            &mut replay,
            [create_request([10, 20][random.random_range(0..2)], 0, order)],
        );
    }
    let limits = RiskLimits {
        max_order_notional: [0, 30, 50][random.random_range(0..3)],
        max_traded_notional: [0, random.random_range(50..400)][random.random_range(0..2)],
        ..RiskLimits::default()
    };
    apply_commands(&mut replay, [Command::Protection(ProtectionCommand::SetDefaultLimits(limits))]);

    let crosses = enter_phase(&mut replay, end);

    if let Some(indication) = replay.books.get_book(0).create_indication() {
        let expected = Some(Price(crosses[0].0));
        assert_eq!(indication.get_price(), expected, "seed {seed}: the collar has extended it");
        return false;
    }
    assert!(crosses.iter().all(|&cross| cross == crosses[0]), "seed {seed}: {crosses:?}");
    assert!(crosses.len() > 1 || crosses[0] == (0, 0), "seed {seed}: {crosses:?}");
    crosses.len() == 3
}

#[test]
fn indicates_the_price_and_quantity_that_remain_after_the_cancels_of_the_uncross() {
    let count = (0..3000).filter(|&seed| check_random_auction(seed)).count();

    assert!(count > 300, "only {count} uncrosses have canceled an order");
}

/// Returns the indicated and the traded quantity if `offer_count` offers exceed their limit, behind
/// `valid_count` that do not.
fn indicate_exceeding_offers(valid_count: usize, offer_count: usize) -> [u64; 2] {
    let (mut replay, price) = (create_market(), Price::SCALE);
    apply_commands(&mut replay, [create_own_limit(50_000)]);
    enter_phase(&mut replay, TradingPhase::OpeningAuction);
    enter_orders(&mut replay, &vec![(Side::Sell, price, 1, Day); valid_count]);
    enter_orders(&mut replay, &vec![(Side::Sell, price, 101, Day); offer_count]);
    enter_orders(&mut replay, &[(Side::Buy, 500 * price, 10_000, Day)]);

    let crosses = enter_phase(&mut replay, TradingPhase::Continuous);

    [crosses[0].1, crosses[crosses.len() - 1].1]
}

#[test]
fn omits_32_offers_from_an_indication_among_the_first_256() {
    assert_eq!(indicate_exceeding_offers(255, 32), [255; 2]);
}

#[test]
#[should_panic(expected = "the indication counts an offer that the uncross cancels")]
fn known_issue_imbalance_counts_canceled_offer() {
    let actual = [indicate_exceeding_offers(1, 33), indicate_exceeding_offers(256, 1)];

    let is_exact = actual.iter().all(|[indicated, traded]| indicated == traded);
    assert!(is_exact, "the indication counts an offer that the uncross cancels: {actual:?}");
}

#[test]
#[should_panic(expected = "the feed caps an auction's quantity")]
fn known_issue_feed_caps_auction_quantities() {
    let mut replay = create_venue(1);
    let rules = TradingRules { has_extended_range: true, ..TradingRules::default() };
    let rules = Command::Market(MarketCommand::SetRules(rules));
    apply_commands(&mut replay, [Command::SetRules(crate::RULES_VERSION), rules]);
    enter_phase(&mut replay, TradingPhase::OpeningAuction);
    let order_count = u64::MAX / Quantity::MAX.0 + 1;
    for side in [Side::Buy, Side::Sell] {
        enter_orders(&mut replay, &vec![(side, 1, Quantity::MAX.0, Day); order_count as usize]);
    }
    assert_eq!(replay.books.pool.get_order_count() as u64, 2 * order_count);

    let crosses = enter_phase(&mut replay, TradingPhase::Continuous);

    let expected = u128::from(order_count) * u128::from(Quantity::MAX.0);
    assert_eq!(u128::from(crosses[1].1), expected, "the feed caps an auction's quantity");
}
