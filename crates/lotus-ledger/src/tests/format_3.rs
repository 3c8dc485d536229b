//! Each rule that format 3 changes, with the outcome that logs of format 2 keep.

use super::venue::{create_new, create_request};
use super::*;
use SelfTradePrevention::{CancelIncoming, CancelResting};
use Side::{Buy, Sell};
use lotus_types::{DisconnectTimeouts, QuoteEntry};

/// Sessions 1 and 2, each of a firm of its own, and the instrument `S0`.
struct Venue {
    replay: Replay,
    request_count: u64,
    login_count: u64,
    output: RoutedOutput,
}

#[derive(Default)]
struct RoutedOutput {
    reports: Vec<RoutedReport>,
    feed: Vec<FeedMessage>,
}

impl OutputSink for RoutedOutput {
    fn handle_report(&mut self, routed: &RoutedReport) {
        self.reports.push(routed.clone());
    }

    fn handle_feed_message(&mut self, message: &FeedMessage) {
        self.feed.push(*message);
    }
}

/// Returns the results of `script` under the rules of format 2 and of format 3.
fn run_in_both_formats<T>(script: impl Fn(&mut Venue) -> T) -> [T; 2] {
    [None, Some(Command::StartFormat3)].map(|start| {
        let output = RoutedOutput::default();
        let mut venue = Venue { replay: Replay::new(1), request_count: 0, login_count: 0, output };
        let fence = Command::Fence { gateway: GatewayId(0), nonce: 1 };
        venue.apply_commands([
            Command::StartFormat2,
            create_rules(false),
            create_listing(0, 1),
            fence,
        ]);
        venue.apply_commands(start);
        (1..=2).for_each(|session| venue.log_in(session, DisconnectPolicy::KeepOrders));
        venue.replay = Replay::decode_snapshot(&venue.replay.encode_snapshot(), 2).unwrap();
        script(&mut venue)
    })
}

impl Venue {
    fn apply_commands(&mut self, commands: impl IntoIterator<Item = Command>) {
        let (index, data) = create_entry(&self.replay, commands);
        let Replay { ledger, books, .. } = &mut self.replay;
        ledger.apply_entry(index, &data, books, &mut self.output).unwrap();
    }

    fn log_in(&mut self, id: u32, policy: DisconnectPolicy) {
        self.login_count += 1;
        let (session, login) = (SessionId(id), Login { epoch: self.login_count, token: 1 });
        let attach = Attach { session, firm: FirmId(id), login, policy, last_report_number: 0 };
        self.apply_commands([Command::Attach(GatewayId(0), attach.into())]);
    }

    /// Returns the labels of the last report.
    fn send_request(
        &mut self,
        session: u32,
        action: Action,
        label: Option<RequestLabel>,
    ) -> ReportLabels {
        self.request_count += 1;
        let Command::Request(mut request) = create_request(session, 0, action) else {
            unreachable!()
        };
        (request.request_id, request.label) =
            (RequestId(self.request_count), label.map(|it| Box::new((&it).into())));
        self.apply_commands([Command::Request(request)]);
        self.output.reports.last().unwrap().decode_labels().unwrap_or_default()
    }

    fn enter_order(&mut self, session: u32, terms: (Side, u64, u64)) {
        self.send_request(session, create_day_order(self.request_count + 1, terms), None);
    }

    fn set_notional_limit(&mut self, max_order_notional: u64) {
        let limits = RiskLimits { max_order_notional, ..RiskLimits::default() };
        self.apply_commands([Command::Protection(ProtectionCommand::SetDefaultLimits(limits))]);
    }

    fn get_record(&self) -> SessionRecord {
        *self.replay.ledger.sessions.get(SESSION).unwrap()
    }

    fn get_last_price(&self) -> Option<u64> {
        self.replay.books.get_book(0).get_last_price().map(|price| price.0)
    }
}

fn create_day_order(order_id: u64, terms: (Side, u64, u64)) -> Action {
    create_new(order_id, terms, TimeInForce::Day, OrderOptions::NONE)
}

fn create_replace(order_id: u64, new_order_id: u64, quantity: u64) -> Action {
    let (order_id, new_order_id) = (OrderId(order_id), OrderId(new_order_id));
    Action::Replace {
        order_id,
        new_order_id,
        side: Buy,
        price: Price(5),
        quantity: Quantity(quantity),
    }
}

fn create_options(prevention: SelfTradePrevention) -> OrderOptions {
    OrderOptions { self_trade_prevention: Some(prevention), ..OrderOptions::NONE }
}

fn create_label(kind: RequestKind, name: &str, account: &str) -> Option<RequestLabel> {
    Some(RequestLabel {
        kind,
        message_number: 1,
        side: Some(Buy),
        client_order_id: name.parse().unwrap(),
        original_client_order_id: Default::default(),
        account: account.parse().unwrap(),
    })
}

/// Enters a bid of 10 with the `ClOrdID` 101.
fn enter_labeled_order(venue: &mut Venue, account: &str) -> ReportLabels {
    let label = create_label(RequestKind::New(Quantity(10)), "101", account);
    venue.send_request(1, create_day_order(101, (Buy, 5, 10)), label)
}

#[test]
fn keeps_the_label_of_an_order_through_a_native_replace() {
    let actual = run_in_both_formats(|venue| {
        let entered = enter_labeled_order(venue, "FIRST").order.unwrap();
        let labels = venue.send_request(1, create_replace(101, 102, 8), None);
        let expected = OrderLabel { client_order_id: "102".parse().unwrap(), ..entered };
        (labels.order, labels.replaced_name) == (Some(expected), Some(entered.client_order_id))
    });
    assert_eq!(actual, [false, true]);
}

#[test]
fn gives_the_rejection_of_a_duplicate_order_its_own_account() {
    let actual = run_in_both_formats(|venue| {
        enter_labeled_order(venue, "FIRST");
        enter_labeled_order(venue, "SECOND").get_names().account.to_string()
    });
    assert_eq!(actual, ["FIRST", "SECOND"]);
}

#[test]
fn finds_a_finished_order_by_the_name_of_the_request_that_ended_it() {
    for (kind, action) in [
        (RequestKind::Cancel, Action::Cancel { order_id: OrderId(101), side: Buy }),
        (RequestKind::Replace(RestatedTerms::default()), create_replace(101, 102, 5)),
    ] {
        let actual = run_in_both_formats(|venue| {
            enter_labeled_order(venue, "");
            venue.enter_order(2, (Sell, 5, 6));
            venue.send_request(1, action, create_label(kind, "102", ""));
            let status =
                Action::Protection(ProtectionAction::OrderStatus { order_id: OrderId(102) });
            match venue.send_request(1, status, create_label(RequestKind::Status, "102", "")).target
            {
                TargetState::Finished(order) => Some(order.executed_quantity.0),
                _ => None,
            }
        });
        assert_eq!(actual, [None, Some(6)], "{kind:?}");
    }
}

#[test]
fn closes_a_volatility_auction_within_the_collar_of_a_close() {
    let actual = run_in_both_formats(|venue| {
        let rules = TradingRules {
            auction_collar_bps: 1000,
            volatility_band_bps: 1000,
            ..TradingRules::default()
        };
        let price = ProtectionCommand::SetInitialPrice("S0".parse().unwrap(), Price(100));
        venue.apply_commands([
            Command::Market(MarketCommand::SetRules(rules)),
            Command::Protection(price),
        ]);
        venue.enter_order(1, (Sell, 115, 1));
        venue.enter_order(2, (Buy, 115, 1));
        assert_eq!(venue.replay.books.get_book(0).get_phase(), TradingPhase::VolatilityAuction);

        venue.apply_commands(create_phase_change(TradingPhase::Closed));

        venue.get_last_price()
    });
    assert_eq!(actual, [Some(115), None]);
}

#[test]
fn values_a_market_purchase_without_the_offers_that_it_cancels() {
    for (prevention, own_price, other_price, expected) in [
        (CancelResting, 10_000, 10_500, [Some(10_500), None]),
        (CancelResting, 10_500, 10_000, [Some(10_000); 2]),
        (SelfTradePrevention::Off, 10_000, 10_500, [Some(10_000); 2]),
    ] {
        let actual = run_in_both_formats(|venue| {
            venue.enter_order(1, (Sell, own_price, 100));
            venue.enter_order(2, (Sell, other_price, 100));
            venue.set_notional_limit(100);
            let purchase = Action::New {
                order_id: OrderId(9),
                side: Buy,
                price: None,
                quantity: Quantity(100),
                time_in_force: TimeInForce::ImmediateOrCancel,
                options: create_options(prevention),
            };
            venue.send_request(1, purchase, None);
            venue.get_last_price()
        });
        assert_eq!(actual, expected, "{prevention:?} with an own offer at {own_price}");
    }
}

#[test]
fn uncrosses_at_the_tick_that_is_nearest_to_the_reference_price() {
    for (reference_price, expected) in [(103, 105), (107, 105), (108, 110)] {
        let actual = run_in_both_formats(|venue| {
            venue.enter_order(1, (Buy, reference_price, 1));
            venue.enter_order(2, (Sell, reference_price, 1));
            let Command::List(mut listing) = create_listing(0, 1) else { unreachable!() };
            listing.instrument.tick_size = Price(5);
            venue.apply_commands([Command::List(listing)]);
            venue.apply_commands(create_phase_change(TradingPhase::OpeningAuction));
            venue.enter_order(1, (Buy, 115, 1));
            venue.enter_order(2, (Sell, 100, 1));
            venue.apply_commands(create_phase_change(TradingPhase::Continuous));
            venue.get_last_price().unwrap()
        });
        assert_eq!(actual, [reference_price, expected]);
    }
}

#[test]
fn values_each_offer_once_although_each_cancel_raises_the_auction_price() {
    const LIMIT: u64 = 200_000_000_000;
    const BASE_PRICE: u64 = 4_500_000;
    let [old, new] = run_in_both_formats(|venue| {
        venue.apply_commands(create_phase_change(TradingPhase::OpeningAuction));
        (0..4000).for_each(|_| venue.enter_order(1, (Sell, BASE_PRICE, 1)));
        for price in (1..=100).rev().map(|index| BASE_PRICE + 100 * index) {
            venue.enter_order(1, (Sell, BASE_PRICE, LIMIT / price + 1));
            venue.enter_order(2, (Buy, price, LIMIT / price));
        }
        venue.enter_order(2, (Buy, BASE_PRICE + 10_100, 4104));
        venue.set_notional_limit(LIMIT / Price::SCALE);
        let start = get_reduction_count();
        venue.apply_commands(create_phase_change(TradingPhase::Continuous));
        let is_cancel =
            |routed: &&RoutedReport| matches!(routed.report.kind, ReportKind::Canceled { .. });
        let cancel_count = venue.output.reports.iter().filter(is_cancel).count();
        ((cancel_count, venue.get_last_price()), get_reduction_count() - start)
    });
    assert_eq!([old.0, new.0], [(100, Some(BASE_PRICE + 10_100)); 2]);
    assert!(new.1 * 5 < old.1, "format 3 takes {} reductions, and format 2 {}", new.1, old.1);
}

/// Returns whether the indicative price and quantity of the book for `seed` are those of its uncross.
fn matches_indication(venue: &mut Venue, mut seed: u64) -> bool {
    let mut generate_number = |max: u64| {
        seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        1 + (seed >> 33) % max
    };
    venue.apply_commands(create_phase_change(TradingPhase::OpeningAuction));
    for _ in 0..generate_number(8) {
        for (session, side) in [(1, Sell), (2, Buy)] {
            let price = generate_number(9) * Price::SCALE;
            venue.enter_order(session, (side, price, generate_number(5)));
        }
    }
    venue.set_notional_limit(generate_number(20));
    venue.apply_commands([Command::Market(MarketCommand::PublishImbalance(0))]);
    let event = venue.output.feed.last().unwrap().event;
    let FeedEvent::Imbalance { price, paired_quantity, .. } = event else { panic!("{event:?}") };
    venue.apply_commands(create_phase_change(TradingPhase::Continuous));
    let uncross = venue.output.feed.iter().find_map(|message| match message.event {
        FeedEvent::Uncrossed { price, quantity, .. } => Some((price, quantity)),
        _ => None,
    });
    uncross.unwrap_or_default() == (price, paired_quantity)
}

#[test]
fn uncrosses_at_the_indicated_price_and_quantity_from_rules_version_4() {
    for seed in 0..2000 {
        let [_, is_equal] = run_in_both_formats(|venue| {
            venue.apply_commands([Command::SetRules(4)]);
            matches_indication(venue, seed)
        });

        assert!(is_equal, "the uncross differs from the indication for seed {seed}");
    }
}

#[test]
fn protects_an_order_that_survived_a_disconnect_after_the_next_ordinary_login() {
    let actual = run_in_both_formats(|venue| {
        let policy = DisconnectPolicy::CancelOrders(Default::default());
        for policy in [policy, DisconnectPolicy::Auxiliary] {
            venue.log_in(1, policy);
            venue.enter_order(1, (Buy, 5, 1));
        }
        let connections = Box::new([(SESSION, venue.get_record().epoch)]);
        venue.apply_commands([Command::Protection(ProtectionCommand::Disconnect(connections))]);
        venue.log_in(1, policy);
        (venue.get_record().open_order_count, venue.get_record().is_protected())
    });
    assert_eq!(actual, [(1, false), (1, true)]);
}

#[test]
fn ignores_a_resent_order_after_a_cancel_with_the_highest_request_id() {
    let actual = run_in_both_formats(|venue| {
        venue.enter_order(1, (Buy, 5, 1));
        venue.request_count = u64::MAX - 1;
        venue.send_request(1, Action::Cancel { order_id: OrderId(1), side: Buy }, None);
        venue.log_in(1, DisconnectPolicy::KeepOrders);
        venue.request_count = 0;
        [(); 2].map(|()| {
            venue.enter_order(1, (Buy, 5, 1));
            venue.get_record().open_order_count
        })
    });
    assert_eq!(actual, [[1, 2], [0, 1]]);
}

/// Returns the first sequence of an instrument that is listed in generation 5000.
fn list_after_restore(venue: &mut Venue) -> u64 {
    let start = GenerationStart {
        fork_count: 1,
        wall_time_us: 5000,
        first_index: None,
        id: Default::default(),
    };
    let halt = Command::Market(MarketCommand::Halt(1));
    venue.apply_commands([Command::StartGeneration(start), create_listing(1, 1), halt]);
    let symbol = "S1".parse().unwrap();
    venue.output.feed.iter().find(|message| message.symbol == symbol).unwrap().sequence.0
}

#[test]
fn numbers_a_new_listing_from_the_current_generation() {
    let actual = run_in_both_formats(list_after_restore);
    assert_eq!(actual, [1, 5001]);
}

fn end_day(venue: &mut Venue, day_number: u32) {
    let end_day = MarketCommand::EndDay { day_number, scheduled_time: None };
    venue.apply_commands([Command::Market(end_day)]);
    while !venue.replay.ledger.trading_day.can_finish_day() {
        venue.apply_commands([Command::Market(MarketCommand::Advance(0))]);
    }
    venue.apply_commands([Command::Market(MarketCommand::FinishDay)]);
}

#[test]
fn gives_a_skipped_day_an_itch_session_of_its_own() {
    let [_, actual] = run_in_both_formats(|venue| {
        let order = create_new(1, (Buy, 5, 1), TimeInForce::GoodTillCancel, OrderOptions::NONE);
        venue.send_request(1, order, None);
        end_day(venue, 1);
        let itch = &mut venue.replay.ledger.itch;
        itch.start_recording(CHANNEL, itch.get_next_position()..u64::MAX);
        let skip_day = Command::Market(MarketCommand::SkipDay(Timestamp(1)));

        apply_in_slices(&mut venue.replay, &[skip_day.clone(), skip_day]);

        let Ledger { itch, trading_day, .. } = &venue.replay.ledger;
        let codes = itch.get_messages().iter().map(|message| match message.body {
            Body::SystemEvent { code } => code,
            Body::TradingAction { .. } => 'H',
            Body::Added { .. } => 'A',
            _ => 'R',
        });
        (trading_day.get_day_number(), itch.sessions.get_day(), String::from_iter(codes))
    });
    assert_eq!(actual, (3, 3, "CORHA".to_owned()));
}

#[test]
fn catches_up_with_the_days_for_which_an_earlier_release_had_no_itch_session() {
    let actual = run_in_both_formats(|venue| {
        end_day(venue, 3);
        let day_before_upgrade = venue.replay.ledger.itch.sessions.get_day();
        venue.apply_commands([Command::StartFormat3]);
        end_day(venue, 4);
        (day_before_upgrade, venue.replay.ledger.itch.sessions.get_day())
    });
    assert_eq!(actual, [(2, 5), (4, 5)]);
}

#[test]
fn announces_a_listing_in_a_closed_market_only_as_halted() {
    let actual = run_in_both_formats(|venue| {
        venue.apply_commands(create_phase_change(TradingPhase::Closed));
        let itch = &mut venue.replay.ledger.itch;
        itch.start_recording(CHANNEL, itch.get_next_position()..u64::MAX);
        let [open, _] = create_phase_change(TradingPhase::Continuous);
        let advance = Command::Market(MarketCommand::Advance(1));
        venue.apply_commands([create_listing(1, 1), advance.clone(), open, advance]);
        let messages = venue.replay.ledger.itch.get_messages().iter();
        String::from_iter(messages.filter_map(|message| match message.body {
            Body::TradingAction { state, .. } => Some(state),
            _ => None,
        }))
    });
    assert_eq!(actual, ["THT", "HHT"]);
}

#[test]
fn charges_a_fill_or_kill_order_for_the_queue_that_it_may_scan_whatever_is_cached() {
    let actual = run_in_both_formats(|venue| {
        (0..7999).for_each(|_| venue.enter_order(2, (Sell, 5, 1)));
        venue.enter_order(1, (Sell, 5, 2));
        // The second order finds the result of the first scan, and the third is rejected.
        [9000, 9000, 8000].map(|order_id| {
            let options = create_options(CancelIncoming);
            let order = create_new(order_id, (Buy, 5, 8000), TimeInForce::FillOrKill, options);
            venue.send_request(1, order, None);
            venue.replay.ledger.count_charged_events(FirmId(1))
        })
    });
    assert_eq!(actual, [[0; 3], [968, 2 * 968, 3 * 968]]);
}

fn request_status(venue: &mut Venue, name: &str) -> ReportLabels {
    let order_id = OrderId::from_client_order_id(name);
    let status = Action::Protection(ProtectionAction::OrderStatus { order_id });
    venue.send_request(1, status, create_label(RequestKind::Status, name, ""))
}

#[test]
fn knows_that_a_session_without_reports_in_any_generation_has_had_no_order() {
    let actual = run_in_both_formats(|venue| {
        let start = GenerationStart {
            fork_count: 1,
            wall_time_us: 5000,
            first_index: None,
            id: Default::default(),
        };
        venue.apply_commands([Command::StartGeneration(start)]);
        request_status(venue, "A").target
    });
    assert_eq!(actual, [TargetState::Unknown, TargetState::NeverEntered]);
}

#[test]
fn finds_a_native_order_by_a_high_decimal_id_unless_a_fix_order_has_that_name() {
    let name = u64::MAX.to_string();
    let hashed_id = OrderId::from_client_order_id(&name);
    for (has_fix_order, expected) in [(false, [(false, 1), (true, 0)]), (true, [(true, 1); 2])] {
        let actual = run_in_both_formats(|venue| {
            venue.send_request(1, create_day_order(u64::MAX, (Buy, 5, 1)), None);
            if has_fix_order {
                let label = create_label(RequestKind::New(Quantity(2)), &name, "");
                venue.send_request(1, create_day_order(hashed_id.0, (Buy, 5, 2)), label);
            }
            request_status(venue, &name);
            let status = venue.output.reports.last().unwrap().report.kind;
            let mut label = create_label(RequestKind::Cancel, "C", "").unwrap();
            label.original_client_order_id = name.parse().unwrap();
            venue.send_request(1, Action::Cancel { order_id: hashed_id, side: Buy }, Some(label));
            let book = venue.replay.books.get_book(0);
            let open_quantity: u64 = book.iterate_orders().map(|order| order.open_quantity.0).sum();
            (matches!(status, ReportKind::OrderStatus { .. }), open_quantity)
        });
        assert_eq!(actual, expected);
    }
}

const CANCEL_ORDERS: DisconnectPolicy = DisconnectPolicy::CancelOrders(DisconnectTimeouts {
    grace_period_ms: 1000,
    failover_timeout_ms: 2000,
});

/// Returns the results of `script` under rules versions 4 and 5.
fn run_in_versions_4_and_5<T>(script: impl Fn(&mut Venue) -> T) -> [T; 2] {
    [4, 5].map(|version| {
        let [_, result] = run_in_both_formats(|venue| {
            venue.apply_commands([Command::SetRules(version)]);
            script(venue)
        });
        result
    })
}

impl Venue {
    /// Returns the session's live orders after a cancel on disconnect that names `epoch`.
    fn disconnect_session(&mut self, epoch: u32) -> u32 {
        self.replay = Replay::decode_snapshot(&self.replay.encode_snapshot(), 2).unwrap();
        let connections = Box::new([(SESSION, epoch)]);
        self.apply_commands([Command::Protection(ProtectionCommand::Disconnect(connections))]);
        self.get_record().open_order_count
    }
}

#[test]
fn lets_only_an_ordinary_login_void_a_disconnect_from_rules_version_5() {
    let auxiliary = DisconnectPolicy::Auxiliary;
    for (policy, expected) in [(auxiliary, [1, 0]), (CANCEL_ORDERS, [1, 1])] {
        let actual = run_in_versions_4_and_5(|venue| {
            venue.log_in(1, CANCEL_ORDERS);
            venue.enter_order(1, (Buy, 5, 1));
            let epoch = venue.get_record().epoch;
            [auxiliary, policy, auxiliary].into_iter().for_each(|it| venue.log_in(1, it));
            venue.disconnect_session(epoch)
        });
        assert_eq!(actual, expected, "{policy:?}");
    }
}

#[test]
fn keeps_an_auxiliary_order_through_a_repeated_disconnect_from_rules_version_5() {
    let actual = run_in_versions_4_and_5(|venue| {
        venue.log_in(1, CANCEL_ORDERS);
        venue.enter_order(1, (Buy, 5, 1));
        venue.log_in(1, DisconnectPolicy::Auxiliary);
        let epoch = venue.get_record().epoch;
        venue.disconnect_session(epoch);
        venue.enter_order(1, (Buy, 5, 1));
        venue.disconnect_session(epoch)
    });
    assert_eq!(actual, [0, 1]);
}

#[test]
fn covers_an_auxiliary_quote_without_an_earlier_order_from_rules_version_5() {
    for has_record in [false, true] {
        let actual = run_in_versions_4_and_5(|venue| {
            venue.log_in(1, CANCEL_ORDERS);
            if has_record {
                venue.send_request(1, Action::Cancel { order_id: OrderId(9), side: Buy }, None);
            }
            venue.log_in(1, DisconnectPolicy::Auxiliary);
            let entries = [QuoteEntry {
                symbol: "S0".parse().unwrap(),
                bid_price: Price(4),
                bid_quantity: Quantity(1),
                offer_price: Price(6),
                offer_quantity: Quantity(1),
            }];
            let (wildcard, action) =
                (create_wildcard_index(PartitionId(0)), Action::create_mass_quote(&entries));
            let Command::Request(mut request) = create_request(1, wildcard, action) else {
                unreachable!()
            };
            request.request_id = RequestId(1000);
            let command = crate::QuoteCommand { request, entries: entries.into() };
            venue.apply_commands([Command::MassQuote(command.into())]);
            (venue.get_record().open_order_count, venue.get_record().is_protected())
        });
        assert_eq!(actual, [(2, false), (2, true)], "has_record {has_record}");
    }
}

#[test]
fn refuses_the_cancel_of_an_earlier_connections_failed_replace_while_its_order_lives() {
    let create_replace = |(order_id, new_order_id): (u64, u64), quantity| Action::Replace {
        order_id: OrderId(order_id),
        new_order_id: OrderId(new_order_id),
        side: Buy,
        price: Price(5),
        quantity: Quantity(quantity),
    };
    let create_cancel = |id| Action::Cancel { order_id: OrderId(id), side: Buy };
    let (failure, order) = (|ids| create_replace(ids, 0), |id| create_day_order(id, (Buy, 5, 1)));
    for (actions, is_refused) in [
        (vec![failure((1, 3))], true),
        (vec![failure((1, 2)), failure((2, 3))], true),
        (vec![failure((1, 2)), failure((2, 3)), create_replace((1, 2), 9)], true),
        (vec![failure((1, 3)), create_replace((1, 2), 9)], false),
        (vec![failure((1, 3)), create_cancel(1), order(1)], false),
        (vec![failure((1, 3)), order(3), create_cancel(3)], false),
        (vec![order(3), failure((1, 3)), create_cancel(3)], false),
        (vec![failure((2, 3))], false),
    ] {
        let actual = run_in_versions_4_and_5(|venue| {
            venue.enter_order(1, (Buy, 5, 1));
            actions.iter().for_each(|&action| _ = venue.send_request(1, action, None));
            venue.replay = Replay::decode_snapshot(&venue.replay.encode_snapshot(), 2).unwrap();
            venue.log_in(1, DisconnectPolicy::KeepOrders);
            let report_count = venue.output.reports.len();
            venue.send_request(1, create_cancel(3), None);
            venue.output.reports.len() == report_count
        });
        assert_eq!(actual, [false, is_refused], "{actions:?}");
    }
}

#[test]
fn keeps_no_alias_of_a_replace_that_names_the_id_of_a_quote() {
    let (order_id, new_order_id) = (OrderId(1), OrderId::BID_QUOTE);
    let (side, price, quantity) = (Buy, Price(5), Quantity(1));
    let is_refused = run_in_versions_4_and_5(|venue| {
        venue.enter_order(1, (Buy, 5, 1));
        let replace = Action::Replace { order_id, new_order_id, side, price, quantity };
        venue.send_request(1, replace, None);
        venue.log_in(1, DisconnectPolicy::KeepOrders);
        let report_count = venue.output.reports.len();
        venue.send_request(1, Action::Cancel { order_id: new_order_id, side }, None);
        venue.output.reports.len() == report_count
    });
    assert_eq!(is_refused, [false, false]);
}
