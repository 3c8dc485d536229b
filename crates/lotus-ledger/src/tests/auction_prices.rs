//! The price of an uncross after a change of tick size, and at a close that takes over an auction.

use super::venue::*;
use super::*;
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
        [(4, 49_999, &[300, 300][..]), (5, 50_000, &[300, 300]), (5, 49_999, &[300, 200, 200])]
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

#[test]
#[should_panic(expected = "the indication counts an offer that the uncross cancels")]
fn known_issue_imbalance_counts_canceled_offer() {
    let mut replay = create_cheap_offer(crate::RULES_VERSION, create_own_limit(1000));

    let crosses = enter_phase(&mut replay, TradingPhase::Continuous);

    assert_eq!(
        crosses.first(),
        crosses.last(),
        "the indication counts an offer that the uncross cancels"
    );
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
