//! At-the-open, at-the-close and good-till-date orders.

use super::venue::*;
use super::*;
use lotus_days::{
    DayCommand, DayPlan, DayRecord, DayRegister, DayStep, RegisterVersion, Stage, TradingHours,
};

const DAY_NS: u64 = 86_400_000_000_000;

fn create_market() -> Replay {
    let mut replay = create_venue(1);
    let rules = Command::Market(MarketCommand::SetRules(TradingRules::default()));
    let share = Command::Credit(crate::CreditCommand::SetInitialShare(TOTAL_CREDIT_SHARE as u64));
    apply_commands(&mut replay, [Command::SetRules(4), rules, share]);
    replay
}

/// Moves the log time to the start of a date, in days since 1970.
fn set_date(replay: &mut Replay, date: u64) {
    let (index, data) =
        (replay.ledger.applied_index + 1, encode_entry(Timestamp(date * DAY_NS), []));
    replay.ledger.apply_entry(index, &data, &mut replay.books, &mut Output::default()).unwrap();
}

fn create_day_command(replay: &Replay, command: DayCommand) -> Command {
    Command::Market(MarketCommand::Day(replay.ledger.trading_day.get_day_number(), command))
}

fn set_phase(replay: &mut Replay, phase: TradingPhase) -> Output {
    let command = create_day_command(replay, DayCommand::SetPhase { phase, ignores_clocks: false });
    apply_in_slices(replay, &[command, Command::Market(MarketCommand::Advance(0))])
}

fn end_day(replay: &mut Replay) -> Output {
    let mut commands = vec![create_day_command(replay, DayCommand::EndOnRequest)];
    commands.extend(vec![Command::Market(MarketCommand::Advance(0)); 20]);
    let output = apply_in_slices(replay, &commands);
    apply_commands(replay, [Command::Market(MarketCommand::FinishDay)]);
    output
}

fn count_cancels(output: &Output, expected: CancelReason) -> usize {
    let kinds = output.reports.iter().map(|report| report.kind);
    kinds
        .filter(|kind| matches!(kind, ReportKind::Canceled { reason, .. } if *reason == expected))
        .count()
}

fn create_dated_bid(order_id: u64, date: u16) -> Command {
    let terms = OrderTerms { expire_date: BusinessDate(date), ..OrderTerms::NONE };
    let options = OrderOptions { terms, ..OrderOptions::NONE };
    create_request(
        10,
        0,
        create_new(order_id, (Side::Buy, 100, 1), TimeInForce::GoodTillDate, options),
    )
}

/// Returns an at-the-close order, which for the `price` 0 is a market order.
fn create_closing_order(order_id: u64, terms: (Side, u64, u64)) -> Action {
    let mut action = create_new(order_id, terms, TimeInForce::AtTheClose, OrderOptions::NONE);
    if let Action::New { price, .. } = &mut action {
        price.take_if(|price| price.0 == 0);
    }
    action
}

/// Trades one share of firm 2 at `price`.
fn set_last_price(replay: &mut Replay, price: u64) {
    let orders = [Side::Buy, Side::Sell].map(|side| create_quote(1 + side as u64, side, price));
    apply_commands(replay, orders.map(|order| create_request(21, 0, order)));
}

#[test]
fn expires_an_order_at_the_end_of_its_date_or_before_a_later_date_opens() {
    let mut replay = create_market();
    set_date(&mut replay, 100);
    let orders = (0..900).map(|id| create_dated_bid(id, [100, 102, 103][id as usize % 3]));
    apply_commands(&mut replay, orders);
    let outcome = apply_commands(&mut replay, [create_dated_bid(900, 99)]).reports[0].kind;
    assert!(matches!(
        outcome,
        ReportKind::Rejected { reason: RejectReason::InvalidExpireDate, .. }
    ));
    // The next day has yet to trade this date.
    set_date(&mut replay, 102);
    assert_eq!(count_cancels(&end_day(&mut replay), CancelReason::Expired), 300);
    set_date(&mut replay, 103);

    let output = set_phase(&mut replay, TradingPhase::PreOpen);

    assert_eq!(count_cancels(&output, CancelReason::Expired), 300);
    assert!(matches!(output.feed.last().unwrap().event, FeedEvent::PhaseChanged { .. }));
    assert_eq!(count_cancels(&end_day(&mut replay), CancelReason::Expired), 300);
}

#[test]
fn takes_the_ending_date_from_the_schedule_even_after_its_removal() {
    [false, true].into_iter().for_each(end_scheduled_day);
}

fn end_scheduled_day(is_schedule_removed: bool) {
    let mut replay = create_market();
    let (date, hours) = (Some(lotus_days::Date::constant(1970, 1, 11)), Default::default());
    let days = vec![DayRecord { number: 1, date, hours, is_extra: false }];
    let register =
        DayRegister { plan: Some(DayPlan { days, ..DayPlan::default() }), ..Default::default() };
    replay.ledger.set_days((RegisterVersion { cluster_id: [1; 16], version: 1 }, register));
    set_date(&mut replay, 11);
    apply_commands(&mut replay, [9, 10, 11].map(|date| create_dated_bid(date.into(), date)));
    if is_schedule_removed {
        let register = DayRegister { plan: Some(DayPlan::default()), ..Default::default() };
        replay.ledger.set_days((RegisterVersion { cluster_id: [1; 16], version: 2 }, register));
    }

    assert_eq!(count_cancels(&end_day(&mut replay), CancelReason::Expired), 1);

    let ids = Vec::from_iter(replay.books.get_book(0).iterate_orders().map(|it| it.order_id.0));
    assert_eq!(ids, [11]);
}

#[test]
fn uncrosses_and_expires_many_hidden_orders_in_slices() {
    let mut replay = create_market();
    set_last_price(&mut replay, 1000);
    let bids =
        (0..1000).map(|id| create_request(10, 0, create_closing_order(id, (Side::Buy, 0, 1))));
    let offers = (0..3000).map(|id| create_closing_order(id, (Side::Sell, 1000 + id, 1)));
    let output =
        apply_commands(&mut replay, bids.chain(offers.map(|it| create_request(20, 0, it))));
    assert!(output.feed.iter().all(|message| message.event == FeedEvent::Unchanged));
    set_phase(&mut replay, TradingPhase::ClosingAuction);

    let output = set_phase(&mut replay, TradingPhase::Closed);

    let (auction, price, quantity) = (Auction::Closing, Price(1999), Quantity(1000));
    assert!(
        output.feed.iter().any(|it| it.event == FeedEvent::Uncrossed { auction, price, quantity })
    );
    assert_eq!(count_cancels(&output, CancelReason::Expired), 2000);
    assert_eq!(replay.books.pool.get_order_count(), 0);
}

#[test]
fn expires_an_at_the_close_order_with_a_day_that_has_no_closing_auction() {
    let mut replay = create_market();
    let orders =
        [Side::Buy, Side::Sell].map(|side| create_closing_order(side as u64, (side, 100, 1)));
    apply_commands(&mut replay, orders.map(|order| create_request(10, 0, order)));

    assert_eq!(count_cancels(&end_day(&mut replay), CancelReason::Expired), 2);
}

#[test]
fn cancels_a_market_purchase_whose_credit_does_not_cover_the_closing_price() {
    for (value, expected) in [(110, 0), (109, 1)] {
        let mut replay = create_market();
        set_last_price(&mut replay, 10 * Price::SCALE);
        let (risk_group, kind) = (RiskGroupId::NONE, LimitKind::MaxTradedNotional);
        let actions = [
            (10, Action::Protection(ProtectionAction::SetLimit { risk_group, kind, value })),
            (10, create_closing_order(1, (Side::Buy, 0, 10))),
            (20, create_closing_order(1, (Side::Sell, 11 * Price::SCALE, 10))),
        ];
        apply_commands(&mut replay, actions.map(|(session, it)| create_request(session, 0, it)));
        set_phase(&mut replay, TradingPhase::ClosingAuction);

        let output = set_phase(&mut replay, TradingPhase::Closed);

        assert_eq!(count_cancels(&output, CancelReason::CreditLimit), expected);
    }
}

#[test]
fn expires_no_order_of_a_later_date_than_that_on_which_the_first_day_opened() {
    let mut replay = create_market();
    set_date(&mut replay, 100);
    apply_commands(&mut replay, [Command::SetRules(5)]);
    set_date(&mut replay, 101);
    apply_commands(&mut replay, [create_dated_bid(1, 101)]);

    assert_eq!(count_cancels(&end_day(&mut replay), CancelReason::Expired), 0);
}

#[test]
fn repeats_no_stage_that_an_operators_phase_has_followed_at_a_late_change_of_hours() {
    let mut replay = create_market();
    apply_commands(&mut replay, [Command::SetRules(5)]);
    let create_time = |date| Timestamp(date * DAY_NS);
    let set_hours = |replay: &mut Replay, version, end_date| {
        let stages = vec![(create_time(2), Stage::PreOpen), (create_time(4), Stage::Continuous)];
        let hours = TradingHours { segments: vec![stages], end_time: Some(create_time(end_date)) };
        let days = vec![DayRecord { number: 1, date: None, hours, is_extra: false }];
        let plan = Some(DayPlan { days, change_time: create_time(3), ..DayPlan::default() });
        let register = DayRegister { plan, ..Default::default() };
        replay.ledger.set_days((RegisterVersion { cluster_id: [1; 16], version }, register));
    };
    set_hours(&mut replay, 1, 10);
    set_date(&mut replay, 5);
    let opening = create_day_command(&replay, DayCommand::EnterStage(Stage::Continuous));
    apply_commands(&mut replay, [opening]);
    set_phase(&mut replay, TradingPhase::ClosingAuction);

    set_hours(&mut replay, 2, 11);

    let state = replay.ledger.trading_day.get_state();
    let actual = replay.ledger.days.plan_step(state, true, Some([create_time(6); 2]));
    assert_eq!(actual, DayStep::Idle(Some(create_time(11))));
}

/// Returns a market with `order_count` bids of the date 100, just after that date.
fn create_overdue_market(rules_version: u16, order_count: u64) -> Replay {
    let mut replay = create_market();
    set_date(&mut replay, 100);
    apply_commands(&mut replay, [Command::SetRules(rules_version)]);
    apply_commands(&mut replay, (0..order_count).map(|id| create_dated_bid(id, 100)));
    set_date(&mut replay, 101);
    replay
}

fn count_fills(output: &Output) -> usize {
    output.reports.iter().filter(|it| matches!(it.kind, ReportKind::Executed { .. })).count()
}

#[test]
fn trades_no_overdue_order_from_rules_version_5() {
    // The fills, the expiries and the refusals.
    for (rules_version, order_count, expected) in
        [(4, 1, (2, 0, 0)), (5, 1, (0, 1, 0)), (5, 128, (0, 128, 0)), (5, 129, (0, 128, 1))]
    {
        let mut replay = create_overdue_market(rules_version, order_count);
        let sale = create_request(20, 0, create_quote(1, Side::Sell, 100));

        let output = apply_in_slices(&mut replay, &[sale]);

        let expired_count = count_cancels(&output, CancelReason::Expired);
        assert_eq!((count_fills(&output), expired_count, output.declined_count), expected);
    }
}

#[test]
fn cancels_an_order_while_overdue_orders_remain() {
    let mut replay = create_overdue_market(5, 300);
    let cancel = Action::Cancel { order_id: OrderId(299), side: Side::Buy };

    let output = apply_commands(&mut replay, [create_request(10, 0, cancel)]);

    assert_eq!(count_cancels(&output, CancelReason::Requested), 1);
}

#[test]
fn ends_an_upgraded_first_day_with_the_date_that_its_leader_logs() {
    for (first_date, expected_count) in [(Some(100), 1), (Some(99), 0), (None, 0)] {
        let mut replay = create_market();
        set_date(&mut replay, 100);
        apply_commands(&mut replay, [Command::SetRules(5), create_dated_bid(1, 100)]);
        let command = UpgradeCommand::SetOpeningDate(first_date.map(BusinessDate));
        apply_in_slices(&mut replay, &[Command::CompleteUpgrade(command.into())]);

        let expired_count = count_cancels(&end_day(&mut replay), CancelReason::Expired);

        assert_eq!(expired_count, expected_count, "{first_date:?}");
    }
}

#[test]
fn returns_the_log_time_to_corrected_clocks_only_between_days_from_rules_version_5() {
    for (rules_version, expected_date) in [(4, 101), (5, 100)] {
        let mut replay = create_market();
        apply_commands(&mut replay, [Command::SetRules(rules_version)]);
        set_date(&mut replay, 101);
        set_date(&mut replay, 100);
        assert_eq!(replay.ledger.get_log_time(), Timestamp(101 * DAY_NS));
        end_day(&mut replay);

        set_date(&mut replay, 100);

        assert_eq!(replay.ledger.get_log_time(), Timestamp(expected_date * DAY_NS));
        let restored = Replay::decode_snapshot(&replay.encode_snapshot(), 1).unwrap();
        let generation_time = restored.ledger.select_generation_time(100 * DAY_NS / 1000 + 1, 0);
        assert!(generation_time > 101 * DAY_NS / 1000, "{generation_time}");
    }
}
