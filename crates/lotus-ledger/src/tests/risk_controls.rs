//! Risk groups and credit in one partition.

use super::venue::*;
use super::*;
use crate::{CreditCommand, CreditEntry, CreditUpdate};
use lotus_types::{
    CreditTransfers, LimitKind, Permissions, RiskGroupId, RiskScope, TOTAL_CREDIT_SHARE,
};

const FIRM: RiskScope = RiskScope { firm: FirmId(1), risk_group: RiskGroupId::NONE };
const GROUP: RiskGroupId = RiskGroupId(7);
const HALF: u128 = TOTAL_CREDIT_SHARE / 2;

/// The partition has half of each limit. Sessions 11 and 12 are in a group of firm 1.
fn create_market() -> Replay {
    let mut replay = create_venue(2);
    let permissions = Permissions { risk_group: GROUP, ..Permissions::default() };
    let commands = [
        create_attach(12, 1, 1),
        Command::SetRules(4),
        Command::Credit(CreditCommand::SetInitialShare(HALF as u64)),
        Command::SetPermissions([11, 12].map(|id| (SessionId(id), permissions)).into()),
    ];
    apply_commands(&mut replay, commands);
    replay
}

fn send_action(replay: &mut Replay, session: u32, action: Action) -> Option<ReportKind> {
    let output = apply_in_slices(replay, &[create_request(session, 0, action)]);
    output.reports.last().map(|report| report.kind)
}

/// `price` is in currency units.
fn create_order(order_id: u64, side: Side, price: u64, quantity: u64) -> Action {
    create_new(
        order_id,
        (side, price * Price::SCALE, quantity),
        TimeInForce::Day,
        OrderOptions::NONE,
    )
}

fn set_credit_limit(replay: &mut Replay, risk_group: RiskGroupId, value: u64) {
    let action =
        ProtectionAction::SetLimit { risk_group, kind: LimitKind::MaxTradedNotional, value };
    send_action(replay, 10, Action::Protection(action));
}

fn get_exposure(replay: &Replay, risk_group: RiskGroupId) -> [u64; 2] {
    let state = replay.ledger.get_risk_state(RiskScope { risk_group, ..FIRM });
    [state.traded_value, state.open_value].map(|value| value.get_units() as u64 / Price::SCALE)
}

fn create_merge(
    generation: u64,
    day_number: u32,
    given_share: u128,
    traded_value: u128,
) -> Command {
    let transfers = CreditTransfers { given_share, received_share: 0 };
    let entries = vec![CreditEntry { scope: FIRM, transfers, traded_value }];
    let update = CreditUpdate { sender: PartitionId(1), generation, day_number, entries };
    Command::Credit(CreditCommand::Merge(update.into()))
}

#[test]
fn counts_earlier_orders_and_values_a_sale_at_the_best_bid() {
    let mut replay = create_market();
    send_action(&mut replay, 11, create_order(1, Side::Buy, 1, 30));
    send_action(&mut replay, 20, create_order(1, Side::Buy, 10, 5));
    set_credit_limit(&mut replay, RiskGroupId::NONE, 200);

    assert_eq!(send_action(&mut replay, 10, create_order(1, Side::Sell, 2, 8)), None);
    send_action(&mut replay, 10, create_order(1, Side::Sell, 2, 7));

    assert_eq!([RiskGroupId::NONE, GROUP].map(|it| get_exposure(&replay, it)), [[50, 50], [0, 30]]);
    set_credit_limit(&mut replay, RiskGroupId::NONE, 1);
    let reduction =
        Action::create_replace(OrderId(1), Side::Sell, Price(2 * Price::SCALE), Quantity(6));
    assert!(matches!(send_action(&mut replay, 10, reduction), Some(ReportKind::Replaced { .. })));
    assert_eq!(get_exposure(&replay, RiskGroupId::NONE), [50, 40]);
}

#[test]
fn values_a_stop_limit_sale_at_its_stop_price() {
    let mut replay = create_market();
    set_credit_limit(&mut replay, RiskGroupId::NONE, 200);
    let mut stop = create_order(1, Side::Sell, 1, 10);
    if let Action::New { options, .. } = &mut stop {
        options.terms.stop_price = Price(9 * Price::SCALE);
    }

    send_action(&mut replay, 10, stop);

    assert_eq!(get_exposure(&replay, RiskGroupId::NONE), [0, 90]);
    let (risk_group, kind) = (RiskGroupId::NONE, LimitKind::MaxOrderNotional);
    send_action(
        &mut replay,
        10,
        Action::Protection(ProtectionAction::SetLimit { risk_group, kind, value: 89 }),
    );
    let outcome = send_action(&mut replay, 11, stop);
    assert!(
        matches!(
            outcome,
            Some(ReportKind::Rejected { reason: lotus_types::RejectReason::NotionalLimit, .. })
        ),
        "{outcome:?}"
    );
}

#[test]
fn rejects_only_an_order_that_no_transfer_can_cover() {
    let mut replay = create_market();
    set_credit_limit(&mut replay, RiskGroupId::NONE, 100);
    apply_commands(&mut replay, [create_merge(0, 1, 0, 30 * u128::from(Price::SCALE))]);

    let outcomes = [70, 71]
        .map(|quantity| send_action(&mut replay, 10, create_order(1, Side::Buy, 1, quantity)));

    assert!(matches!(
        outcomes,
        [None, Some(ReportKind::Rejected { reason: RejectReason::TradedNotionalLimit, .. })]
    ));
}

#[test]
fn marks_the_rejection_of_a_quote_that_a_transfer_can_cover_from_rules_version_5() {
    use RejectReason::{InsufficientCredit, TradedNotionalLimit};
    for (version, shortage_reason) in [(4, TradedNotionalLimit), (5, InsufficientCredit)] {
        let mut replay = create_market();
        set_credit_limit(&mut replay, RiskGroupId::NONE, 100);
        apply_commands(&mut replay, [Command::SetRules(version)]);

        let reasons = [50, 51, 100, 101].map(|quantity| {
            let quote = create_mass_quote(10, 0..1, [(Price::SCALE, quantity), (0, 0)]);
            match apply_commands(&mut replay, [quote]).reports[0].kind {
                ReportKind::QuoteRejected { reason, .. } => Some(reason),
                _ => None,
            }
        });

        assert_eq!(reasons[0], None);
        assert_eq!(reasons[1..], [shortage_reason, shortage_reason, TradedNotionalLimit].map(Some));
    }
}

#[test]
fn ignores_gifts_that_are_repeated_or_from_a_later_day_or_an_earlier_generation() {
    let mut replay = create_market();
    let merges = [(5, 1, 10), (5, 1, 10), (5, 1, 4), (5, 2, 20), (4, 1, 30)];

    apply_commands(
        &mut replay,
        merges.map(|(generation, day, share)| create_merge(generation, day, share, 0)),
    );

    assert_eq!(replay.ledger.get_credit().get_share(FIRM), HALF as i128 + 10);
}

#[test]
fn gives_only_the_share_that_is_unused_when_the_gift_is_applied() {
    let mut replay = create_market();
    set_credit_limit(&mut replay, RiskGroupId::NONE, 100);
    send_action(&mut replay, 10, create_order(1, Side::Buy, 1, 25));

    let gift = CreditCommand::Give { scope: FIRM, peer: PartitionId(1), max_given_share: HALF };
    apply_commands(&mut replay, [Command::Credit(gift)]);

    assert_eq!(replay.ledger.get_credit().get_share(FIRM), HALF as i128 / 2);
}

#[test]
fn answers_a_large_kill_switch_of_a_group_once_with_the_whole_count() {
    let mut replay = create_market();
    let limits =
        WorkLimits { max_fill_count: 100, max_atomic_cancel_count: 10, cancel_step_length: 8 };
    let orders = (0..36)
        .map(|id| create_request(10 + id % 3, id % 2, create_quote(id.into(), Side::Sell, 100)));
    apply_commands(
        &mut replay,
        orders.chain([Command::Market(MarketCommand::SetWorkLimits(limits))]),
    );
    let action = ProtectionAction::GroupKillSwitch { risk_group: GROUP, is_engaged: true };
    assert_eq!(send_action(&mut replay, 10, Action::Protection(action)), None);

    let output = apply_in_slices(&mut replay, &vec![Command::ContinueCancels(32); 8]);

    let outcomes = output.reports.iter().filter(|report| report.kind.get_request_id().is_some());
    let outcomes = Vec::from_iter(outcomes.map(|report| report.kind));
    assert!(
        matches!(
            outcomes[..],
            [ReportKind::KillSwitchState { canceled_count: 24, is_engaged_by_firm: true, .. }]
        ),
        "{outcomes:?}"
    );
    assert_eq!(replay.books.pool.get_order_count(), 12);
}

fn create_stop(side: Side, stop_price: u64, quantity: u64) -> Action {
    let mut stop = create_order(1, side, 0, quantity);
    if let Action::New { price, options, .. } = &mut stop {
        (*price, options.terms.stop_price) = (None, Price(stop_price * Price::SCALE));
    }
    stop
}

fn count_uncovered_orders(output: &Output) -> usize {
    let is_uncovered = |kind| {
        matches!(kind, ReportKind::Canceled { reason: lotus_types::CancelReason::CreditLimit, .. })
    };
    output.reports.iter().filter(|report| is_uncovered(report.kind)).count()
}

#[test]
fn cancels_a_triggered_stop_sale_only_if_the_credit_does_not_cover_the_best_bid() {
    for (bid, expected) in [(10, ([100, 0], 0)), (11, ([0, 0], 1))] {
        let mut replay = create_market();
        set_credit_limit(&mut replay, RiskGroupId::NONE, 200);
        send_action(&mut replay, 10, create_stop(Side::Sell, 5, 10));
        send_action(&mut replay, 20, create_order(1, Side::Sell, 5, 1));

        let order = create_request(21, 0, create_order(1, Side::Buy, bid, 11));
        let output = apply_in_slices(&mut replay, &[order]);

        let exposure = get_exposure(&replay, RiskGroupId::NONE);
        assert_eq!((exposure, count_uncovered_orders(&output)), expected);
    }
}

#[test]
fn cancels_a_triggered_stop_buy_whose_protection_has_widened_beyond_the_credit() {
    for (market_protection_bps, expected) in [(1000, [44, 0]), (2000, [0, 0]), (0, [0, 0])] {
        let mut replay = create_market();
        let set_protection = |replay: &mut Replay, market_protection_bps| {
            let rules = lotus_types::TradingRules { market_protection_bps, ..Default::default() };
            apply_commands(replay, [Command::Market(MarketCommand::SetRules(rules))]);
        };
        set_protection(&mut replay, 1000);
        set_credit_limit(&mut replay, GROUP, 200);
        send_action(&mut replay, 11, create_stop(Side::Buy, 10, 9));
        set_protection(&mut replay, market_protection_bps);
        for (order_id, price, quantity) in [(1, 10, 1), (2, 11, 4), (3, 12, 9)] {
            send_action(&mut replay, 20, create_order(order_id, Side::Sell, price, quantity));
        }

        send_action(&mut replay, 21, create_order(1, Side::Buy, 10, 1));

        assert_eq!(get_exposure(&replay, GROUP), expected);
    }
}

/// Opens with 300 offers of firm 1 that each count 1, and with `bids` of price and quantity.
fn open_market(limit: u64, bids: impl Iterator<Item = (u64, u64)>) -> (Replay, Output) {
    let mut replay = create_market();
    set_credit_limit(&mut replay, RiskGroupId::NONE, 2 * limit);
    let rules = Command::Market(MarketCommand::SetRules(Default::default()));
    let offers = (0..300).map(|id| create_request(10, 0, create_order(id, Side::Sell, 1, 1)));
    let bids = (0..).zip(bids).map(|(id, (price, quantity))| {
        let terms = (Side::Buy, price, quantity);
        create_request(20, 0, create_new(id, terms, TimeInForce::Day, OrderOptions::NONE))
    });
    let phase_change = create_phase_change(TradingPhase::OpeningAuction);
    apply_commands(&mut replay, [rules].into_iter().chain(phase_change).chain(offers).chain(bids));
    let output = apply_in_slices(&mut replay, &create_phase_change(TradingPhase::Continuous));
    (replay, output)
}

#[test]
fn cancels_the_offers_that_the_credit_does_not_cover_at_the_auction_price() {
    for (limit, expected) in [(600, ([600, 0], 0)), (500, ([500, 0], 50))] {
        let (replay, output) = open_market(limit, [(2 * Price::SCALE, 1000)].into_iter());

        let exposure = get_exposure(&replay, RiskGroupId::NONE);
        assert_eq!((exposure, count_uncovered_orders(&output)), expected);
    }
}

#[test]
fn stays_within_the_credit_if_each_cancel_raises_the_auction_price() {
    for limit in [400, 550, 590] {
        let bids = (0..400).map(|index| (Price::SCALE + 100 * index, 1));

        let (replay, output) = open_market(limit, bids);

        assert!(get_exposure(&replay, RiskGroupId::NONE).iter().sum::<u64>() <= limit);
        assert!(count_uncovered_orders(&output) > 0);
        assert_eq!(replay.books.get_book(0).get_phase(), TradingPhase::Continuous);
    }
}

#[test]
fn bounds_the_groups_with_limits_and_the_stopped_groups_separately_from_rules_version_5() {
    let engage =
        |id| ProtectionAction::GroupKillSwitch { risk_group: RiskGroupId(id), is_engaged: true };
    let set_limit = |id| {
        let (risk_group, kind) = (RiskGroupId(id), LimitKind::MaxOpenOrders);
        ProtectionAction::SetLimit { risk_group, kind, value: 9 }
    };
    for (rules_version, expected) in [(4, [4096, 0, 0]), (5, [4097, 4096, 1])] {
        let mut replay = create_market();
        apply_commands(&mut replay, [Command::SetRules(rules_version)]);
        send_action(&mut replay, 11, create_order(1, Side::Buy, 1, 1));
        let limits = Vec::from_iter([0].into_iter().chain(10..5000).map(set_limit));

        let counts =
            [limits, (5000..9100).map(engage).collect(), vec![engage(GROUP.0)]].map(|actions| {
                let outcomes =
                    actions.iter().map(|&it| send_action(&mut replay, 10, Action::Protection(it)));
                outcomes.filter(|kind| !matches!(kind, Some(ReportKind::Rejected { .. }))).count()
            });

        assert_eq!(counts, expected, "rules version {rules_version}");
    }
}

fn set_default_limit(replay: &mut Replay, max_traded_notional: u64) {
    let limits = RiskLimits { max_traded_notional, ..RiskLimits::default() };
    apply_commands(replay, [Command::Protection(ProtectionCommand::SetDefaultLimits(limits))]);
}

fn get_grant(replay: &Replay, firm: u32) -> u64 {
    replay.ledger.get_risk_state(RiskScope::from_firm(FirmId(firm))).granted_value.get_units()
        as u64
        / Price::SCALE
}

#[test]
fn restricts_a_lower_default_limit_until_the_peers_keep_it_for_that_firm() {
    let replay = &mut create_market();
    apply_commands(replay, [Command::SetRules(5)]);
    set_default_limit(replay, 1000);
    assert_eq!(get_grant(replay, 1), 0);
    confirm_limits(replay);
    set_default_limit(replay, 600);
    let check = replay.ledger.iterate_limit_checks().next().unwrap();
    let confirm = |replay: &mut Replay, check| {
        let command = CreditCommand::ConfirmLimit((check, vec![FIRM]).into());
        apply_commands(replay, [Command::Credit(command)]);
        [1, 2].map(|firm| get_grant(replay, firm))
    };

    // The peer may use the higher limit after its answer.
    [900, 600].into_iter().for_each(|limit| set_default_limit(replay, limit));
    assert_eq!(confirm(replay, check), [100, 100]);

    let check = replay.ledger.iterate_limit_checks().next().unwrap();
    assert_eq!(confirm(replay, check), [100, 300]);
    confirm_limits(replay);
    assert_eq!(get_grant(replay, 1), 300);
}

#[test]
fn counts_the_trades_before_a_first_limit_for_the_group_and_its_firm_from_rules_version_5() {
    for (version, expected) in [(4, [0, 0]), (5, [50, 30])] {
        let replay = &mut create_market();
        apply_commands(replay, [Command::SetRules(version)]);
        send_action(replay, 20, create_order(1, Side::Sell, 10, 5));
        send_action(replay, 11, create_order(1, Side::Buy, 10, 3));
        send_action(replay, 10, create_order(1, Side::Buy, 10, 2));

        set_credit_limit(replay, GROUP, 200);

        assert_eq!([RiskGroupId::NONE, GROUP].map(|it| get_exposure(replay, it)[0]), expected);
    }
}

#[test]
fn confirms_no_first_limit_before_the_trades_that_precede_an_upgrade_are_counted() {
    for share in [HALF, TOTAL_CREDIT_SHARE] {
        let mut replay = create_venue(1);
        let share_command = Command::Credit(CreditCommand::SetInitialShare(share as u64));
        apply_commands(&mut replay, [Command::SetRules(4), share_command]);
        send_action(&mut replay, 10, create_order(1, Side::Buy, 1, 30));
        send_action(&mut replay, 20, create_order(1, Side::Sell, 1, 30));
        apply_commands(&mut replay, [Command::SetRules(5)]);
        set_credit_limit(&mut replay, RiskGroupId::NONE, 100);
        let check = replay.ledger.iterate_limit_checks().next().unwrap();
        confirm_limits(&mut replay);
        assert_eq!((get_grant(&replay, 1), replay.ledger.list_deficits(check)), (0, None));

        let values = vec![(FIRM, 30 * u128::from(Price::SCALE))];
        let command = UpgradeCommand::AddTrades { start_index: 0, values, is_last: true };
        apply_in_slices(&mut replay, &vec![Command::CompleteUpgrade(command.into()); 2]);
        confirm_limits(&mut replay);

        assert_eq!(replay.ledger.get_risk_state(FIRM).traded_value.format_decimal(), "30.00");
        assert_eq!(u128::from(get_grant(&replay, 1)), 100 * share / TOTAL_CREDIT_SHARE);
    }
}

#[test]
fn reports_the_exposure_of_a_firm_without_a_credit_limit_from_rules_version_5() {
    let (risk_group, kind) = (RiskGroupId::NONE, LimitKind::MaxOpenOrders);
    let requests = [
        ProtectionAction::RiskStatus { risk_group },
        ProtectionAction::SetLimit { risk_group, kind, value: 9 },
    ];
    for (version, expected) in [(4, [[0, 0]; 2]), (5, [[10, 20], [15, 15]])] {
        for request in requests {
            let mut replay = create_market();
            apply_commands(&mut replay, [Command::SetRules(version)]);
            send_action(&mut replay, 11, create_order(1, Side::Buy, 1, 30));

            let actual = [10, 5].map(|quantity| {
                send_action(&mut replay, 20, create_order(quantity, Side::Sell, 1, quantity));
                let outcome = send_action(&mut replay, 10, Action::Protection(request));
                let Some(ReportKind::RiskState { state, .. }) = outcome else {
                    panic!("{outcome:?}")
                };
                [state.traded_value, state.open_value]
                    .map(|it| it.get_units() as u64 / Price::SCALE)
            });

            assert_eq!(actual, expected, "{request:?} under rules version {version}");
        }
    }
}

#[test]
#[should_panic(expected = "a stop worth 110 is canceled under an unused limit of 200")]
fn known_issue_credit_cancels_covered_stop() {
    let mut replay = create_market();
    set_credit_limit(&mut replay, RiskGroupId::NONE, 200);
    apply_commands(&mut replay, [Command::SetRules(RULES_VERSION)]);
    send_action(&mut replay, 10, create_stop(Side::Sell, 5, 10));
    send_action(&mut replay, 20, create_order(1, Side::Sell, 5, 1));

    let order = create_request(21, 0, create_order(1, Side::Buy, 11, 11));
    let actual = count_uncovered_orders(&apply_in_slices(&mut replay, &[order]));

    assert_eq!(actual, 0, "a stop worth 110 is canceled under an unused limit of 200");
}
