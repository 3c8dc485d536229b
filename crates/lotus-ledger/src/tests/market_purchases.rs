//! The value of a market purchase, and whose orders it may cancel.

use super::venue::*;
use super::*;
use crate::{BatchNumbers, PurchaseCheck, PurchaseGuard};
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

/// A leader before rules version 5, whose entries have one command each.
struct GuardedLog {
    replay: Replay,
    guard: PurchaseGuard,
    applied_count: u64,
    pending_commands: std::collections::VecDeque<Command>,
}

impl GuardedLog {
    fn new(replay: Replay) -> Self {
        let (guard, pending_commands) = Default::default();
        Self { replay, guard, applied_count: 0, pending_commands }
    }

    fn get_batch_numbers(&self) -> BatchNumbers {
        let current = self.applied_count + self.pending_commands.len() as u64 + 1;
        BatchNumbers { applied: self.applied_count, current }
    }

    fn append_command(&mut self, command: Command) {
        let (batches, ledger) = (self.get_batch_numbers(), &self.replay.ledger);
        let get_firm = |request: &RequestCommand| ledger.sessions.get_firm(request.session);
        match &command {
            Command::Request(it) => {
                self.guard.record_request((0, get_firm(it)), &it.action, batches)
            }
            Command::MassQuote(it) => {
                self.guard.record_quotes((it, get_firm(&it.request)), ledger, batches)
            }
            _ => self.guard.record_command(&command, batches),
        }
        self.pending_commands.push_back(command);
    }

    /// Returns a purchase of firm 1, and its check.
    fn create_purchase(&self, quantity: u64) -> (Command, PurchaseCheck) {
        let action = create_purchase(quantity, ImmediateOrCancel, CancelResting, 0);
        let Command::Request(request) = create_request(10, 0, action) else { unreachable!() };
        let state = (&self.replay.ledger, self.replay.books.get_book(0));
        let check = self.guard.create_check((&request, FirmId(1)), state, self.get_batch_numbers());
        (Command::Request(request), check)
    }

    fn admits_purchase(&self, check: &PurchaseCheck) -> bool {
        self.guard.is_deterministic(check, (0, FirmId(1)))
    }

    /// Panics if a replica without caches has another output.
    fn apply_next_command(&mut self) {
        if let Some(command) = self.pending_commands.pop_front() {
            apply_in_slices(&mut self.replay, &[command]);
            self.applied_count += 1;
        }
    }
}

#[test]
fn admits_a_purchase_before_rules_version_5_unless_every_condition_of_a_divergence_holds() {
    let cancel = Action::Cancel { order_id: OrderId(1), side: Side::Sell };
    for (credit_limit, quantity, has_own_offer, expected) in [
        (30_000, 100, true, false),
        (0, 100, true, true),
        (30_000, 96, true, true),
        (30_000, 100, false, true),
    ] {
        let mut log =
            GuardedLog::new(create_cached_depth(4, TradingRules::default(), credit_limit));
        if !has_own_offer {
            send_action(&mut log.replay, 10, cancel);
        }
        log.append_command(create_request(20, 0, create_offer(9, 104, 1)));

        let actual = log.admits_purchase(&log.create_purchase(quantity).1);

        assert_eq!(actual, expected, "{:?}", (credit_limit, quantity, has_own_offer));
    }
}

#[test]
fn finds_the_own_and_the_high_offers_of_a_large_book_or_a_large_firm() {
    let create_stop_sale = |order_id, price: u64| {
        let terms = OrderTerms { stop_price: Price(Price::SCALE), ..OrderTerms::NONE };
        let options = OrderOptions { terms, ..OrderOptions::NONE };
        create_new(order_id, (Side::Sell, price * Price::SCALE, 1), Day, options)
    };
    let stops = Vec::from_iter((10..1100).map(|id| (20, create_stop_sale(id, 90))));
    let offers = Vec::from_iter((10..1100).map(|id| (20, create_offer(id, 90, 1))));
    let own_bids = Vec::from_iter((10..1100).map(|id| (10, create_quote(id, Side::Buy, 1))));
    let (own_offer, high_offer) = ((10, create_offer(1, 90, 1)), (20, create_offer(1, 101, 1)));
    let (own_stop, high_stop) = ((10, create_stop_sale(1, 90)), (20, create_stop_sale(1, 101)));
    for (name, orders) in [("stops", stops), ("offers", offers), ("own bids", own_bids)] {
        for (last_orders, expected) in [
            (&[own_offer][..], true),
            (&[high_offer], true),
            (&[own_offer, high_stop], false),
            (&[own_stop, high_offer], false),
        ] {
            let limits = RiskLimits {
                max_order_notional: 10_000,
                max_traded_notional: 1_000_000,
                ..Default::default()
            };
            let mut replay = create_market_of_version(4, TradingRules::default(), limits);
            let requests = orders.iter().chain(last_orders);
            apply_commands(&mut replay, requests.map(|it| create_request(it.0, 0, it.1)));
            assert_eq!(replay.books.pool.get_order_count(), orders.len() + last_orders.len());
            let log = &mut GuardedLog::new(replay);

            let actual = [false, true].map(|is_grouped| {
                let owner = lotus_book::Owner::Firm(FirmId(1));
                while is_grouped && !log.replay.books.pool.group_orders(owner) {}
                log.admits_purchase(&log.create_purchase(100).1)
            });

            assert_eq!(actual, [expected; 2], "{last_orders:?} after the {name}");
        }
    }
}

#[test]
fn admits_no_purchase_that_depends_on_a_cache_behind_random_pending_commands() {
    use rand::{Rng, SeedableRng};
    let mut purchase_counts = [0; 2];
    for seed in 0..1500 {
        let random = &mut rand_pcg::Pcg64::seed_from_u64(seed);
        let rules = TradingRules { price_band_bps: 300, ..TradingRules::default() };
        let max_traded_notional = [0, 30_000][random.random_range(0..2)];
        let mut log = GuardedLog::new(create_cached_depth(4, rules, max_traded_notional));
        let mut queued_purchase = None;
        for order_id in 10..50 {
            let session = [10, 20][random.random_range(0..2)];
            let (price, quantity) = (random.random_range(99..105), random.random_range(1..100));
            let buy = |time_in_force, options| {
                let terms = (Side::Buy, price * Price::SCALE, quantity);
                create_request(session, 0, create_new(order_id, terms, time_in_force, options))
            };
            let (risk_group, kind) = (RiskGroupId::NONE, LimitKind::MaxTradedNotional);
            let command = match random.random_range(0..64) {
                0..8 => create_request(session, 0, create_offer(order_id, price, quantity)),
                8..12 => {
                    create_mass_quote(session, 0..1, [(0, 0), (price * Price::SCALE, quantity)])
                }
                12..15 => create_mass_cancel(session, CancelScope::Session, None, None),
                15 => buy(ImmediateOrCancel, OrderOptions::NONE),
                16..22 => {
                    let self_trade_prevention = Some(CancelResting);
                    buy(FillOrKill, OrderOptions { self_trade_prevention, ..OrderOptions::NONE })
                }
                22 => create_phase_command(TradingPhase::ClosingAuction),
                23 => {
                    let value = 300 * quantity;
                    create_protection(10, ProtectionAction::SetLimit { risk_group, kind, value })
                }
                24..44 => {
                    let next_purchase = log.create_purchase(random.random_range(90..105));
                    let Some((command, check)) = queued_purchase.replace(next_purchase) else {
                        continue;
                    };
                    let is_admitted = log.admits_purchase(&check);
                    purchase_counts[usize::from(is_admitted)] += 1;
                    if !is_admitted {
                        continue;
                    }
                    command
                }
                _ => {
                    (0..random.random_range(1..6)).for_each(|_| log.apply_next_command());
                    continue;
                }
            };
            log.append_command(command);
        }
        (0..log.pending_commands.len()).for_each(|_| log.apply_next_command());
    }
    assert!(purchase_counts.iter().all(|&count| count > 1000), "{purchase_counts:?}");
}

#[test]
fn admits_no_purchase_before_rules_version_5_while_its_book_has_yet_to_follow_the_close() {
    let mut log = GuardedLog::new(create_cached_depth(4, TradingRules::default(), 0));
    let is_admitted = |log: &GuardedLog| log.admits_purchase(&log.create_purchase(100).1);

    let actual = create_phase_change(TradingPhase::ClosingAuction).map(|command| {
        log.append_command(command);
        let is_admitted_earlier = is_admitted(&log);
        log.apply_next_command();
        [is_admitted_earlier, is_admitted(&log)]
    });

    assert_eq!(actual, [[false, false], [false, true]]);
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
