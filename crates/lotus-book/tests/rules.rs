//! The worked examples of `docs/concepts/rule-book.md`, which do not depend on the reference book.

#[allow(dead_code, reason = "other tests use the rest")]
mod common;

use common::{INSTRUMENT, create_order, create_origin};
use lotus_book::{Book, Event};
use lotus_types::Side::{Buy, Sell};
use lotus_types::*;

/// The firm, side, price and quantity of a day order.
type Order = (u32, Side, u64, u64);

fn apply_control(book: &mut Book, control: BookControl) -> Vec<FeedEvent> {
    let mut events = Vec::new();
    book.apply_control(control, &mut events);
    events.iter().map(Event::get_feed_event).collect()
}

/// Enters `order`, changed by `adjust`, at `seconds`. Describes what follows its acknowledgement.
fn enter_order(
    book: &mut Book,
    seconds: u64,
    order: Order,
    adjust: fn(&mut Option<Price>, &mut OrderOptions),
) -> String {
    let (firm, side, price, quantity) = order;
    let mut action =
        create_order(book.get_last_sequence().0, side, price, quantity, TimeInForce::Day);
    let Action::New { price, options, .. } = &mut action else { unreachable!() };
    adjust(price, options);
    let (mut events, mut words) = (Vec::new(), Vec::new());
    if let Err(reason) =
        book.apply(create_origin(2 * firm, seconds * 1_000_000_000), &action, &mut events)
    {
        return format!("{reason:?}");
    }
    for event in &events[1..] {
        match event.get_feed_event() {
            FeedEvent::Executed { price, quantity, .. } => {
                words.push(format!("{quantity}@{price}"))
            }
            FeedEvent::Added { quantity, .. } => words.push(format!("+{quantity}")),
            FeedEvent::PhaseChanged { phase } => words.push(phase.to_string()),
            _ => event.for_each_report(RequestId(1), |_, report| {
                if let ReportKind::Canceled { side, canceled_quantity, reason, .. } = report {
                    words.push(format!("{reason:?}({side:?},{canceled_quantity})"));
                }
            }),
        }
    }
    words.join(" ")
}

fn create_book(rules: TradingRules, orders: &[Order]) -> Book {
    let mut book = Book::new(INSTRUMENT, 1);
    apply_control(&mut book, BookControl::SetRules(rules));
    orders.iter().for_each(|&order| _ = enter_order(&mut book, 0, order, |_, _| {}));
    book
}

#[test]
fn refreshes_an_iceberg_behind_the_other_orders_of_its_level() {
    let mut book = create_book(TradingRules::default(), &[]);
    enter_order(&mut book, 0, (0, Sell, 100, 25), |_, options| options.display_quantity = 10);
    enter_order(&mut book, 0, (1, Sell, 100, 7), |_, _| {});
    let actual = enter_order(&mut book, 0, (2, Buy, 100, 30), |_, _| {});
    assert_eq!(actual, "10@100 +10 7@100 10@100 +5 3@100");
}

#[test]
fn prevents_a_self_trade_in_each_mode() {
    for (self_trade_prevention, expected) in [
        (SelfTradePrevention::Off, "1@100 2@100 4@100 +3"),
        (SelfTradePrevention::CancelIncoming, "1@100 SelfTrade(Buy,9)"),
        (SelfTradePrevention::CancelResting, "1@100 SelfTrade(Sell,2) 4@100 +5"),
        (SelfTradePrevention::CancelBoth, "1@100 SelfTrade(Sell,2) SelfTrade(Buy,9)"),
    ] {
        let rules = TradingRules { self_trade_prevention, ..TradingRules::default() };
        let mut book =
            create_book(rules, &[(1, Sell, 100, 1), (0, Sell, 100, 2), (1, Sell, 100, 4)]);
        assert_eq!(enter_order(&mut book, 0, (0, Buy, 100, 10), |_, _| {}), expected);
    }
}

const CONTROLS: TradingRules = TradingRules {
    self_trade_prevention: SelfTradePrevention::Off,
    price_band_bps: 2000,
    market_protection_bps: 500,
    volatility_band_bps: 1000,
    volatility_window_ms: 300_000,
    reopening_auction_ms: 0,
    has_extended_range: false,
    auction_collar_bps: 1000,
    auction_extension_ms: 0,
    is_format_1: false,
};
const TRADE_AT_100: [Order; 2] = [(0, Buy, 100, 1), (1, Sell, 100, 1)];

#[test]
fn bands_only_aggressive_prices_and_follows_a_market_that_moves_without_trading() {
    let mut book = create_book(CONTROLS, &TRADE_AT_100);
    for (side, price, expected) in [
        (Buy, 121, "PriceOutOfBand"),
        (Sell, 79, "PriceOutOfBand"),
        (Buy, 1, ""),
        (Sell, 9999, ""),
        (Buy, 120, ""),
        (Buy, 145, "PriceOutOfBand"),
        (Buy, 144, ""),
    ] {
        assert_eq!(enter_order(&mut book, 0, (0, side, price, 1), |_, _| {}), expected, "{price}");
    }
}

#[test]
fn stops_a_market_order_at_its_protection_price_and_before_a_stub_quote() {
    let orders = [
        &TRADE_AT_100[..],
        &[(0, Sell, 100, 1), (0, Sell, 105, 1), (0, Sell, 106, 1), (0, Buy, 1, 9)],
    ];
    let mut book = create_book(CONTROLS, &orders.concat());
    let mut enter_market_order =
        |side| enter_order(&mut book, 0, (1, side, 0, 5), |price, _| *price = None);
    assert_eq!(enter_market_order(Buy), "1@100 1@105 PriceProtection(Buy,3)");
    assert_eq!(enter_market_order(Sell), "PriceProtection(Sell,5)");
}

#[test]
fn halts_on_a_move_within_the_window_but_not_on_a_slower_one() {
    for (seconds, expected) in [(299, "volatility-auction +1"), (300, "1@111")] {
        let orders = [&TRADE_AT_100[..], &[(0, Sell, 110, 1), (1, Buy, 110, 1), (0, Sell, 111, 1)]];
        let mut book = create_book(CONTROLS, &orders.concat());
        assert_eq!(enter_order(&mut book, seconds, (1, Buy, 111, 1), |_, _| {}), expected);
    }
}

#[test]
fn sets_the_auction_price_by_volume_imbalance_pressure_and_last_price() {
    type Levels = &'static [(u64, u64)];
    let cases: [(Levels, Levels, _, _); 7] = [
        (&[(103, 10), (101, 20)], &[(101, 25), (103, 20)], None, (101, 25)),
        (&[(103, 10), (101, 5)], &[(101, 10), (103, 2)], None, (103, 10)),
        (&[(104, 30)], &[(101, 10)], None, (104, 10)),
        (&[(104, 10)], &[(101, 30)], None, (101, 10)),
        (&[(104, 10)], &[(101, 10)], Some(103), (103, 10)),
        (&[(104, 10)], &[(101, 10)], Some(90), (101, 10)),
        (&[(104, 10)], &[(101, 10)], None, (102, 10)),
    ];
    for (bids, offers, last_price, (price, quantity)) in cases {
        let trade = last_price.map(|price| [(0, Buy, price, 1), (1, Sell, price, 1)]);
        let mut book = create_book(CONTROLS, trade.as_slice().as_flattened());
        apply_control(&mut book, BookControl::SetPhase(TradingPhase::OpeningAuction));
        for (side, levels) in [(Buy, bids), (Sell, offers)] {
            for &(price, quantity) in levels {
                assert_eq!(enter_order(&mut book, 0, (0, side, price, quantity), |_, _| {}), "");
            }
        }
        let indicative = apply_control(&mut book, BookControl::PublishImbalance)[0];
        let events = apply_control(&mut book, BookControl::SetPhase(TradingPhase::Continuous));

        let (price, quantity) = (Price(price), Quantity(quantity));
        let expected = FeedEvent::Uncrossed { auction: Auction::Opening, price, quantity };
        assert_eq!(events[events.len() - 2], expected, "{bids:?} {offers:?}");
        let FeedEvent::Imbalance { price: indicative_price, paired_quantity, .. } = indicative
        else {
            panic!("{indicative:?}")
        };
        assert_eq!((indicative_price, paired_quantity), (price, quantity));
    }
}

#[test]
fn anchors_the_first_trade_at_its_own_price_after_a_prevented_self_trade() {
    let rules = TradingRules {
        self_trade_prevention: SelfTradePrevention::CancelResting,
        volatility_band_bps: 1000,
        volatility_window_ms: 1000,
        ..TradingRules::default()
    };
    let mut book = create_book(rules, &[(0, Sell, 80, 1), (1, Sell, 100, 1), (1, Sell, 110, 1)]);
    let actual = enter_order(&mut book, 0, (0, Buy, 110, 2), |_, _| {});
    assert_eq!(actual, "SelfTrade(Sell,1) 1@100 1@110");
}

#[test]
fn allows_a_move_of_one_tick_at_a_low_price_except_under_the_rules_of_format_1() {
    let orders = [(0, Buy, 4, 1), (1, Sell, 4, 1), (0, Sell, 5, 1), (0, Buy, 3, 1)];
    for (is_format_1, side, price, expected) in [
        (false, Buy, 5, "1@5"),
        (false, Sell, 3, "1@3"),
        (false, Buy, 6, "PriceOutOfBand"),
        (false, Sell, 2, "PriceOutOfBand"),
        (true, Buy, 5, "PriceOutOfBand"),
    ] {
        let mut book = create_book(TradingRules { is_format_1, ..CONTROLS }, &orders);
        assert_eq!(enter_order(&mut book, 0, (1, side, price, 1), |_, _| {}), expected);
    }
    let mut book = create_book(CONTROLS, &[&orders[..], &[(0, Sell, 4, 1)]].concat());
    assert_eq!(enter_order(&mut book, 0, (1, Buy, 0, 2), |price, _| *price = None), "1@4 1@5");
}

#[test]
fn centers_the_controls_on_an_operators_price_without_changing_the_last_price() {
    let mut book = create_book(CONTROLS, &TRADE_AT_100);
    apply_control(&mut book, BookControl::SetReferencePrice(Price(50)));
    assert_eq!(book.get_last_price(), Some(Price(100)));
    for (order, expected) in
        [((0, Buy, 61, 1), "PriceOutOfBand"), ((0, Sell, 52, 1), ""), ((1, Buy, 60, 1), "1@52")]
    {
        assert_eq!(enter_order(&mut book, 0, order, |_, _| {}), expected);
    }
    assert_eq!(book.get_reference_price(), Some(Price(52)));
}

#[test]
fn widens_the_collar_four_times_and_by_the_volatility_band() {
    use TradingPhase::{OpeningAuction, VolatilityAuction};
    for (phase, extension_count, width) in [
        (OpeningAuction, 0, 10),
        (OpeningAuction, 1, 20),
        (OpeningAuction, 4, 50),
        (OpeningAuction, 200, 50),
        (VolatilityAuction, 0, 20),
    ] {
        let mut book = create_book(CONTROLS, &TRADE_AT_100);
        apply_control(&mut book, BookControl::SetPhase(phase));
        let actual = [99 - width, 100 - width, 100 + width, 101 + width]
            .map(|price| book.is_outside_collar(Price(price), extension_count, false));
        assert_eq!(actual, [true, false, false, true], "{phase} {extension_count}");
    }
}

#[test]
fn requires_half_of_each_side_to_confirm_a_first_price() {
    for (distant_quantity, expected) in [(5, false), (6, true)] {
        for (side, distant_price) in [(Buy, 111), (Sell, 89)] {
            let mut book = create_book(CONTROLS, &[]);
            apply_control(&mut book, BookControl::SetPhase(TradingPhase::PreOpen));
            for order in [
                (0, side.get_opposite(), 100, 10),
                (1, side, 100, 10),
                (1, side, distant_price, distant_quantity),
            ] {
                enter_order(&mut book, 0, order, |_, _| {});
            }
            assert_eq!(book.is_outside_collar(Price(100), 0, false), expected);
        }
    }
}
