//! The value of a market purchase, and whose orders it may cancel.

use super::venue::*;
use super::*;
use SelfTradePrevention::{CancelBoth, CancelResting};
use TimeInForce::{Day, FillOrKill, ImmediateOrCancel};

/// Sessions 11 and 12 of firm 1 are in the risk groups 1 and 2. The partition has half of each credit limit.
fn create_market(rules: TradingRules, limits: RiskLimits) -> Replay {
    create_market_of_version(crate::RULES_VERSION, rules, limits)
}

fn create_market_of_version(version: u16, rules: TradingRules, limits: RiskLimits) -> Replay {
    let mut replay = create_venue(1);
    let permissions = [(11, 1), (12, 2)].map(|(session, group)| {
        (SessionId(session), Permissions { risk_group: RiskGroupId(group), ..Default::default() })
    });
    let commands = [
        create_attach(12, 1, 1),
        Command::SetRules(version),
        Command::Market(MarketCommand::SetRules(rules)),
        Command::Credit(CreditCommand::SetInitialShare((TOTAL_CREDIT_SHARE / 2) as u64)),
        Command::SetPermissions(permissions.into()),
        Command::Protection(ProtectionCommand::SetDefaultLimits(limits)),
    ];
    apply_commands(&mut replay, commands);
    confirm_limits(&mut replay);
    replay
}

/// Also checks that a replica without caches gives the same reports.
fn send_action(replay: &mut Replay, session: u32, action: Action) -> Vec<ReportKind> {
    let output = apply_in_slices(replay, &[create_request(session, 0, action)]);
    output.reports.iter().map(|report| report.kind).collect()
}

/// `price` is in currency units.
fn create_offer(order_id: u64, price: u64, quantity: u64) -> Action {
    create_new(order_id, (Side::Sell, price * Price::SCALE, quantity), Day, OrderOptions::NONE)
}

fn create_purchase(
    quantity: u64,
    time_in_force: TimeInForce,
    prevention: SelfTradePrevention,
    self_trade_group: u32,
) -> Action {
    let terms = OrderTerms { self_trade_group, ..OrderTerms::NONE };
    let options =
        OrderOptions { self_trade_prevention: Some(prevention), terms, ..OrderOptions::NONE };
    let (order_id, side, quantity) = (OrderId(99), Side::Buy, Quantity(quantity));
    Action::New { order_id, side, price: None, quantity, time_in_force, options }
}

fn find_rejection(reports: &[ReportKind]) -> Option<RejectReason> {
    reports.iter().find_map(|kind| match *kind {
        ReportKind::Rejected { reason, .. } => Some(reason),
        _ => None,
    })
}

/// Firm 1 offers 100 at 100 and has a cached depth. Firm 2 offers 1 at 100 and 100 at 104.
fn create_cached_depth(version: u16, rules: TradingRules, max_traded_notional: u64) -> Replay {
    let limits =
        RiskLimits { max_order_notional: 10_000, max_traded_notional, ..Default::default() };
    let mut replay = create_market_of_version(version, rules, limits);
    send_action(&mut replay, 10, create_offer(1, 100, 100));
    send_action(&mut replay, 20, create_offer(1, 100, 1));
    for order_id in [2, 3] {
        send_action(&mut replay, 20, create_offer(order_id, 104, 50));
    }
    let options = OrderOptions { self_trade_prevention: Some(CancelResting), ..OrderOptions::NONE };
    let terms = (Side::Buy, 100 * Price::SCALE, 2);
    assert_eq!(send_action(&mut replay, 10, create_new(2, terms, FillOrKill, options)).len(), 2);
    replay
}

#[test]
fn rejects_a_purchase_beyond_the_credit_of_the_partition_with_and_without_a_cached_depth() {
    let mut replay = create_cached_depth(crate::RULES_VERSION, TradingRules::default(), 30_000);

    let purchase = create_purchase(100, ImmediateOrCancel, CancelResting, 0);
    let reports = send_action(&mut replay, 10, purchase);

    assert_eq!(find_rejection(&reports), Some(RejectReason::NotionalLimit));
}

#[test]
#[should_panic(expected = "the output depends on the slices")]
fn known_issue_market_purchase_diverges_before_finalization() {
    let mut replay = create_cached_depth(4, TradingRules::default(), 30_000);

    send_action(&mut replay, 10, create_purchase(100, ImmediateOrCancel, CancelResting, 0));
}

#[test]
fn rejects_a_purchase_at_the_close_with_and_without_a_cached_depth() {
    let rules = TradingRules { price_band_bps: 100, ..TradingRules::default() };
    let mut replay = create_cached_depth(crate::RULES_VERSION, rules, 0);
    // This trade sets the reference price, so that the band excludes the offers at 104.
    let bid = create_new(4, (Side::Buy, 99 * Price::SCALE, 1), Day, OrderOptions::NONE);
    send_action(&mut replay, 20, bid);
    send_action(&mut replay, 12, create_offer(1, 99, 1));
    let phase = TradingPhase::ClosingAuction;
    apply_commands(&mut replay, create_phase_change(phase).into_iter().take(1));

    let purchase = create_purchase(100, ImmediateOrCancel, CancelResting, 0);
    let reports = send_action(&mut replay, 10, purchase);

    assert_eq!(find_rejection(&reports), Some(RejectReason::AuctionInProgress));
}

#[test]
fn values_a_purchase_with_the_offers_of_another_risk_group() {
    let limits = RiskLimits { max_order_notional: 10_000, ..RiskLimits::default() };
    let mut replay = create_market(TradingRules::default(), limits);
    send_action(&mut replay, 20, create_offer(1, 100, 1));
    send_action(&mut replay, 12, create_offer(1, 104, 90));

    let purchase = create_purchase(100, ImmediateOrCancel, CancelResting, 0);
    let reports = send_action(&mut replay, 11, purchase);

    assert_eq!(find_rejection(&reports), Some(RejectReason::NotionalLimit));
}

#[test]
fn values_a_purchase_for_own_limits_and_credit_only_at_prices_that_it_reaches() {
    for kind in [LimitKind::MaxOrderNotional, LimitKind::MaxTradedNotional] {
        for (market_protection_bps, quantity, display_quantity) in [(500, 10, 0), (0, 1000, 10)] {
            let rules = TradingRules { market_protection_bps, ..TradingRules::default() };
            let mut replay = create_market(rules, RiskLimits::default());
            let options = OrderOptions { display_quantity, ..OrderOptions::NONE };
            let terms = (Side::Sell, 100 * Price::SCALE, quantity);
            send_action(&mut replay, 20, create_new(1, terms, Day, options));
            send_action(&mut replay, 20, create_offer(2, 5000, 100));
            let limit =
                ProtectionAction::SetLimit { risk_group: RiskGroupId::NONE, kind, value: 6000 };
            send_action(&mut replay, 10, Action::Protection(limit));
            confirm_limits(&mut replay);

            let purchase = create_purchase(20, ImmediateOrCancel, CancelResting, 0);
            let reports = send_action(&mut replay, 10, purchase);

            assert!(matches!(reports[..], [ReportKind::Accepted { .. }, ..]), "{reports:?}");
        }
    }
}

#[test]
fn cancels_a_resting_order_only_within_the_scope_of_the_login() {
    // The seller, the buyer, the buyer's self-trade group, and whether the offer stays.
    let cases = [(12, 11, 2, true), (10, 11, 0, true), (11, 11, 0, false), (12, 10, 0, false)];
    for (seller, buyer, group, is_kept) in cases {
        for time_in_force in [ImmediateOrCancel, FillOrKill] {
            for prevention in [CancelResting, CancelBoth] {
                let mut replay = create_market(TradingRules::default(), RiskLimits::default());
                send_action(&mut replay, seller, create_offer(1, 100, 1));
                send_action(&mut replay, 20, create_offer(1, 101, 1));

                let purchase = create_purchase(1, time_in_force, prevention, group);
                send_action(&mut replay, buyer, purchase);

                let book = replay.books.get_book(0);
                let actual = [seller, 20].map(|id| book.contains_order(SessionId(id), OrderId(1)));
                let is_killed = (time_in_force, prevention) == (FillOrKill, CancelBoth);
                let expected = [is_kept || is_killed, is_kept || prevention == CancelBoth];
                assert_eq!(actual, expected, "session {buyer} after {seller}: {purchase:?}");
            }
        }
    }
}

#[test]
fn trades_with_another_risk_groups_order_that_names_its_default_self_trade_group() {
    for time_in_force in [ImmediateOrCancel, FillOrKill] {
        let mut replay = create_market(TradingRules::default(), RiskLimits::default());
        let terms = OrderTerms { self_trade_group: 2, ..OrderTerms::NONE };
        let options = OrderOptions { terms, ..OrderOptions::NONE };
        send_action(&mut replay, 11, create_new(1, (Side::Sell, Price::SCALE, 1), Day, options));

        let reports =
            send_action(&mut replay, 12, create_purchase(1, time_in_force, CancelBoth, 0));

        let fills = reports.iter().filter(|kind| matches!(kind, ReportKind::Executed { .. }));
        assert_eq!(fills.count(), 2, "{reports:?}");
    }
}

#[test]
fn prevents_a_trade_between_risk_groups_that_name_one_self_trade_group() {
    let mut replay = create_market(TradingRules::default(), RiskLimits::default());
    let terms = OrderTerms { self_trade_group: 7, ..OrderTerms::NONE };
    let options = OrderOptions { terms, ..OrderOptions::NONE };
    send_action(&mut replay, 11, create_new(1, (Side::Sell, Price::SCALE, 1), Day, options));

    let reports =
        send_action(&mut replay, 12, create_purchase(1, ImmediateOrCancel, CancelBoth, 7));

    let [ReportKind::Accepted { .. }, ReportKind::Canceled { reason, .. }] = reports[..] else {
        panic!("{reports:?}");
    };
    assert_eq!(reason, CancelReason::SelfTrade);
    assert!(replay.books.get_book(0).contains_order(SessionId(11), OrderId(1)));
}

#[test]
fn rejects_a_credit_limit_that_no_report_can_state_from_rules_version_5() {
    let maximum = CreditLimit::MAX_NEW_NOTIONAL;
    for (version, value, expected) in [
        (4, maximum + 1, None),
        (5, maximum, None),
        (5, maximum + 1, Some(RejectReason::NotPermitted)),
    ] {
        let mut replay = create_market_of_version(version, Default::default(), Default::default());
        let (risk_group, kind) = (RiskGroupId::NONE, LimitKind::MaxTradedNotional);
        let action = Action::Protection(ProtectionAction::SetLimit { risk_group, kind, value });

        assert_eq!(find_rejection(&send_action(&mut replay, 10, action)), expected);
    }
}

#[test]
fn reports_an_open_value_of_more_than_64_bits() {
    let rules = TradingRules { has_extended_range: true, ..TradingRules::default() };
    let mut replay = create_market(rules, RiskLimits::default());
    let (risk_group, kind) = (RiskGroupId::NONE, LimitKind::MaxTradedNotional);
    for value in [1, 0] {
        let action = ProtectionAction::SetLimit { risk_group, kind, value };
        send_action(&mut replay, 10, Action::Protection(action));
    }
    confirm_limits(&mut replay);
    let (price, quantity) = (200_000, 4_000_000_000);

    for order_id in 1..=3 {
        let reports = send_action(&mut replay, 10, create_offer(order_id, price, quantity));
        assert_eq!(find_rejection(&reports), None);
    }

    let state = replay.ledger.get_risk_state(RiskScope::from_firm(FirmId(1)));
    let expected = 3 * u128::from(price * Price::SCALE) * u128::from(quantity);
    assert_eq!(state.open_value.get_units(), expected);
}
