//! Mass cancels that run in steps, and the limit of an order's fills.

use super::venue::*;
use super::*;

const LIMITS: WorkLimits =
    WorkLimits { max_fill_count: 100, max_atomic_cancel_count: 10, cancel_step_length: 8 };
const STEP: Command = Command::ContinueCancels(32);

/// Session 10 offers the orders 0 to 19 at 100 in each of the instruments 0 and 2. Session 20 offers
/// order 0 at 99 in instrument 0.
fn create_market() -> Replay {
    let mut replay = create_venue(3);
    let setup = [Command::SetRules(4), Command::Market(MarketCommand::SetWorkLimits(LIMITS))];
    let offers = (0..40)
        .map(|id| create_request(10, id % 2 * 2, create_quote(u64::from(id / 2), Side::Sell, 100)));
    let other = create_request(20, 0, create_quote(0, Side::Sell, 99));
    apply_commands(&mut replay, setup.into_iter().chain(offers).chain([other]));
    replay
}

fn start_job() -> Replay {
    let mut replay = create_market();
    let mass_cancel = create_mass_cancel(11, CancelScope::Firm, None, None);
    assert_eq!(apply_in_slices(&mut replay, &[mass_cancel]).reports, []);
    replay
}

fn create_purchase(quantity: u64, time_in_force: TimeInForce) -> Action {
    create_new(50, (Side::Buy, 100, quantity), time_in_force, OrderOptions::NONE)
}

fn list_counts(output: &Output) -> Vec<u64> {
    let get_count = |report: &Report| match report.kind {
        ReportKind::MassCanceled { canceled_count, .. }
        | ReportKind::KillSwitchState { canceled_count, .. } => Some(canceled_count),
        _ => None,
    };
    output.reports.iter().filter_map(get_count).collect()
}

/// Returns the counts in the outcomes of the jobs. Each step starts from a snapshot too.
fn complete_jobs(replay: &mut Replay) -> Vec<u64> {
    let mut counts = Vec::new();
    while replay.ledger.has_cancel_jobs() {
        let output = apply_in_slices(replay, &[STEP]);
        assert!(output.feed.len() <= 8, "a step has {} events", output.feed.len());
        counts.extend(list_counts(&output));
    }
    counts
}

#[test]
fn cancels_in_steps_what_one_command_would_and_in_the_same_order() {
    let (mut expected_replay, mut replay) = (create_market(), start_job());
    let commands = [
        Command::Market(MarketCommand::SetWorkLimits(WorkLimits::default())),
        create_mass_cancel(11, CancelScope::Firm, None, None),
    ];
    let expected = apply_commands(&mut expected_replay, commands);

    let actual = apply_in_slices(&mut replay, &[STEP; 6]);

    let list_kinds = |output: Output| {
        Vec::from_iter(output.reports.iter().map(|report| (report.symbol, report.kind)))
    };
    assert_eq!(list_counts(&actual), [40]);
    assert_eq!(list_kinds(actual), list_kinds(expected));
}

#[test]
fn cancels_a_small_book_or_few_orders_in_one_command() {
    let mut replay = create_market();
    let commands = [
        create_mass_cancel(10, CancelScope::Session, Some(1), None),
        create_mass_cancel(20, CancelScope::Firm, None, None),
    ];
    assert_eq!(list_counts(&apply_commands(&mut replay, commands)), [0, 1]);
}

#[test]
fn declines_only_the_requests_that_depend_on_a_selected_order() {
    let replace = |price| Action::Replace {
        order_id: OrderId(0),
        new_order_id: OrderId(0),
        side: Side::Sell,
        price: Price(price),
        quantity: Quantity(1),
    };
    let status = Action::Protection(ProtectionAction::OrderStatus { order_id: OrderId(0) });
    for (session, instrument, action, is_declined) in [
        (21, 0, create_purchase(2, TimeInForce::Day), true),
        (21, 2, create_purchase(1, TimeInForce::FillOrKill), true),
        (10, 0, replace(101), true),
        (11, 1, create_quote(1, Side::Buy, 1), true),
        (10, 0, status, true),
        (21, 0, create_quote(1, Side::Buy, 98), false),
        (21, 1, create_purchase(2, TimeInForce::Day), false),
        (30, 0, create_purchase(1, TimeInForce::Day), false),
        (20, 0, replace(101), false),
        (20, 0, status, false),
        (20, 0, Action::Cancel { order_id: OrderId(0), side: Side::Sell }, false),
    ] {
        let mut replay = create_market();
        let mass_cancel = create_mass_cancel(11, CancelScope::Firm, None, None);
        apply_commands(&mut replay, [create_attach(30, 3, 1), mass_cancel]);

        let output = apply_in_slices(&mut replay, &[create_request(session, instrument, action)]);

        let actual = (output.declined_count, output.reports.is_empty());
        assert_eq!(actual, (is_declined.into(), is_declined), "{session} {action:?}");
        assert_eq!(complete_jobs(&mut replay), [40]);
    }
}

#[test]
fn continues_after_the_owner_has_canceled_the_next_order() {
    let mut replay = start_job();
    let cancel = Action::Cancel { order_id: OrderId(8), side: Side::Sell };
    apply_in_slices(&mut replay, &[STEP, create_request(10, 0, cancel)]);

    assert_eq!(complete_jobs(&mut replay), [39]);
    assert_eq!(replay.books.pool.get_order_count(), 1);
}

#[test]
fn gives_each_of_several_overlapping_jobs_one_outcome() {
    let mut replay = start_job();
    let kill_switch = Action::Protection(ProtectionAction::KillSwitch { is_engaged: true });
    let action =
        OperatorAction::MassCancel { firm: None, session: Some(SessionId(10)), symbol: None };
    let operator = Command::Protection(ProtectionCommand::OrderedAction {
        command_id: 7,
        action,
        observed_ids: Default::default(),
    });
    let order = create_request(10, 0, create_quote(90, Side::Sell, 100));
    let commands = [
        create_request(10, create_wildcard_index(PartitionId(0)), kill_switch),
        operator.clone(),
        operator,
        order,
    ];
    let output = apply_in_slices(&mut replay, &commands);
    assert!(matches!(
        output.reports[..],
        [Report { kind: ReportKind::Rejected { reason: RejectReason::KillSwitch, .. }, .. }]
    ));

    let counts = complete_jobs(&mut replay);

    let operator_count = replay.ledger.protection.find_operator_result(7).unwrap();
    assert_eq!((counts.len(), counts.iter().sum::<u64>() + operator_count), (2, 40));
}

#[test]
fn completes_a_job_before_an_uncross_and_before_its_request_could_count_as_void() {
    let create_login = |session| {
        let (session, firm, login) =
            (SessionId(session), FirmId(session / 10), Login { epoch: 2, token: 2 });
        let attach =
            Attach { session, firm, login, policy: Default::default(), last_report_number: 0 };
        Command::Attach(GatewayId(1), attach.into())
    };
    let end_of_day = MarketCommand::EndDay { day_number: 1, scheduled_time: None };
    for (command, completes_job) in [
        (Command::Fence { gateway: GatewayId(0), nonce: 2 }, true),
        (create_login(11), true),
        (Command::Market(MarketCommand::Advance(2)), true),
        (Command::Market(MarketCommand::Resume { instrument: 0, auction_ms: None }), true),
        (Command::Market(end_of_day), true),
        (Command::Fence { gateway: GatewayId(1), nonce: 2 }, false),
        (create_login(20), false),
    ] {
        let mut replay = start_job();
        let output = apply_in_slices(&mut replay, &[STEP, command.clone()]);
        let expected = Vec::from_iter(completes_job.then_some(40));
        assert_eq!(list_counts(&output), expected, "{command:?}");
    }
}

#[test]
fn leaves_good_till_cancel_orders_tradable_during_a_cancel_on_disconnect() {
    let mut replay = create_market();
    let offer =
        create_new(90, (Side::Sell, 99, 1), TimeInForce::GoodTillCancel, OrderOptions::NONE);
    let disconnect = ProtectionCommand::Disconnect([(SessionId(10), 1)].into());
    apply_commands(&mut replay, [create_request(10, 2, offer), Command::Protection(disconnect)]);
    let purchase = create_request(20, 2, create_purchase(1, TimeInForce::ImmediateOrCancel));

    let output = apply_in_slices(&mut replay, &[purchase.clone(), purchase]);

    assert_eq!((output.reports.len(), output.declined_count), (3, 1));
    complete_jobs(&mut replay);
    assert_eq!(replay.books.pool.get_order_count(), 1);
}

#[test]
fn ends_an_order_at_its_fill_limit_and_kills_a_fill_or_kill_order_first() {
    use TimeInForce::{Day, FillOrKill};
    for (quantity, time_in_force, expected) in [
        (100, Day, (100, None)),
        (101, Day, (100, Some(CancelReason::FillLimit))),
        (100, FillOrKill, (100, None)),
        (101, FillOrKill, (0, Some(CancelReason::FillLimit))),
        (201, FillOrKill, (0, Some(CancelReason::Unfilled))),
    ] {
        let mut replay = create_market();
        let options = OrderOptions { display_quantity: 1, ..OrderOptions::NONE };
        let create_iceberg =
            |id| create_request(10, 1, create_new(id, (Side::Sell, 100, 100), Day, options));
        apply_commands(&mut replay, [1, 2].map(create_iceberg));

        let purchase = create_request(20, 1, create_purchase(quantity, time_in_force));
        let output = apply_in_slices(&mut replay, &[purchase]);

        let reason = match output.reports.last().unwrap().kind {
            ReportKind::Canceled { reason, .. } => Some(reason),
            _ => None,
        };
        let trade_count = output.feed.iter().filter(|message| message.is_trade()).count();
        assert_eq!((trade_count, reason), expected, "{quantity} {time_in_force:?}");
    }
}

#[test]
fn declines_the_sweeps_that_are_logged_directly_behind_a_long_one() {
    let mut replay = create_market();
    let options = OrderOptions { display_quantity: 1, ..OrderOptions::NONE };
    let icebergs = (0..200).map(|id| {
        create_request(10, 1, create_new(id, (Side::Sell, 100, 100), TimeInForce::Day, options))
    });
    let limits = Command::Market(MarketCommand::SetWorkLimits(WorkLimits::STANDARD));
    apply_commands(&mut replay, icebergs.chain([limits]));
    let sweep = create_request(20, 1, create_purchase(10_000, TimeInForce::Day));

    let output = apply_in_slices(&mut replay, &vec![sweep; 10]);

    assert_eq!(output.feed.iter().filter(|message| message.is_trade()).count(), 2000);
}
