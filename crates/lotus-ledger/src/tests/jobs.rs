//! What may happen between the steps of each kind of job. Every entry also runs from a snapshot.

use super::venue::*;
use super::*;
use TradingPhase::{Continuous, Halted, OpeningAuction, ReopeningAuction};

const LIMITS: WorkLimits =
    WorkLimits { max_fill_count: 100, max_atomic_cancel_count: 4, cancel_step_length: 4 };
const STEP: Command = Command::ContinueCancels(32);
const LAST: InstrumentIndex = 19;

/// Session 10 quotes 2 at 90 and at 110 in 20 instruments. Sessions 20 and 30 have no order.
fn create_market() -> Replay {
    let mut replay = create_venue(LAST + 1);
    let commands = [
        create_attach(30, 3, 1),
        Command::SetRules(5),
        Command::Credit(crate::CreditCommand::SetInitialShare(TOTAL_CREDIT_SHARE as u64)),
        Command::Market(MarketCommand::SetRules(TradingRules::default())),
        Command::Market(MarketCommand::SetWorkLimits(LIMITS)),
        create_mass_quote(10, 0..LAST + 1, [(90, 2), (110, 2)]),
    ];
    apply_commands(&mut replay, commands);
    replay
}

fn apply_command(replay: &mut Replay, command: Command) -> Vec<ReportKind> {
    apply_in_slices(replay, &[command]).reports.iter().map(|report| report.kind).collect()
}

fn is_declined(replay: &mut Replay, command: Command) -> bool {
    apply_in_slices(replay, &[command]).declined_count == 1
}

/// Returns the last report of the jobs.
fn complete_jobs(replay: &mut Replay) -> Option<ReportKind> {
    assert!(replay.ledger.has_cancel_jobs(), "the command is complete");
    let mut last_kind = None;
    while replay.ledger.has_cancel_jobs() {
        last_kind = apply_command(replay, STEP).pop().or(last_kind);
    }
    last_kind
}

fn create_purchase(instrument: InstrumentIndex, price: u64) -> Command {
    create_request(20, instrument, create_quote(price, Side::Buy, price))
}

fn get_phase(replay: &Replay, instrument: InstrumentIndex) -> TradingPhase {
    replay.books.get_book(instrument).get_phase()
}

#[test]
fn rejects_an_order_in_a_book_that_the_halt_of_the_venue_has_yet_to_reach() {
    let replay = &mut create_market();
    apply_command(replay, create_venue_change(RestrictionOperation::Engage));
    assert_eq!((get_phase(replay, LAST), replay.ledger.is_in_venue_pass()), (Continuous, true));

    let kinds = apply_command(replay, create_purchase(LAST, 110));

    assert!(matches!(
        kinds.last(),
        Some(ReportKind::Rejected { reason: RejectReason::Halted, .. })
    ));
    complete_jobs(replay);
    assert!(replay.books.iterate_books().all(|book| book.get_phase() == Halted));
    assert_eq!((replay.books.pool.get_order_count(), replay.ledger.is_in_venue_pass()), (0, false));
}

#[test]
fn halts_an_instrument_before_it_uncrosses_or_is_resumed() {
    let exemption = MarketCommand::ExemptFromHalt(LAST, 1);
    let resume = MarketCommand::Resume { instrument: LAST, auction_ms: None };
    let release = create_venue_change(RestrictionOperation::Release { auction_ms: None });
    for (commands, expected) in [
        (
            vec![
                create_phase_command(OpeningAuction),
                Command::Market(MarketCommand::Advance(LAST)),
            ],
            Halted,
        ),
        (vec![Command::Market(exemption), Command::Market(resume)], ReopeningAuction),
        (vec![release, Command::Market(MarketCommand::ResumeVenue(None))], ReopeningAuction),
    ] {
        let replay = &mut create_market();
        apply_command(replay, create_venue_change(RestrictionOperation::Engage));

        apply_in_slices(replay, &commands);

        complete_jobs(replay);
        assert_eq!((get_phase(replay, LAST), replay.books.pool.get_order_count()), (expected, 0));
    }
}

#[test]
fn keeps_the_quotes_of_an_unfinished_cancel_from_trading_or_changing() {
    let replay = &mut create_market();
    apply_command(replay, create_mass_cancel(10, CancelScope::Quotes, None, Some(Side::Sell)));

    assert!(is_declined(replay, create_purchase(LAST, 110)));
    assert!(is_declined(replay, create_mass_quote(10, 0..1, [(90, 1), (110, 1)])));
    assert!(!is_declined(replay, create_request(20, LAST, create_quote(1, Side::Sell, 90))));
    assert!(!is_declined(replay, create_request(10, LAST, create_quote(1, Side::Sell, 120))));
    assert!(matches!(
        complete_jobs(replay),
        Some(ReportKind::MassCanceled { canceled_count: 20, .. })
    ));
    assert_eq!(replay.books.pool.get_order_count(), 21);
}

#[test]
fn withdraws_the_traded_quote_of_a_long_trigger_before_any_stop_is_activated() {
    let replay = &mut create_market();
    let limits = QuoteLimits { window_ms: 100, max_fill_count: 1, ..QuoteLimits::default() };
    apply_command(replay, create_protection(10, ProtectionAction::SetQuoteLimits(limits)));
    apply_command(replay, create_request(30, LAST, create_stop(1, Side::Buy, 110)));

    let output = apply_in_slices(replay, &[create_purchase(LAST, 110)]);

    assert_eq!(output.feed.iter().filter(|message| message.is_trade()).count(), 1);
    assert!(is_declined(replay, create_purchase(LAST - 1, 110)));
    let reset = ProtectionAction::ResetQuoteProtection { trigger_id: 0 };
    assert!(is_declined(replay, create_protection(10, reset)));
    assert!(matches!(
        complete_jobs(replay),
        Some(ReportKind::QuoteProtectionState { trigger_id: 1.., .. })
    ));
    assert_eq!(replay.books.pool.get_order_count(), 1);
}

#[test]
fn accepts_orders_only_in_the_books_that_an_operators_mass_cancel_has_passed() {
    let replay = &mut create_market();
    let action = OperatorAction::MassCancel { firm: None, session: None, symbol: None };
    apply_in_slices(replay, &[create_operator_command(action), STEP]);

    assert!(!is_declined(replay, create_purchase(0, 100)));
    assert!(is_declined(replay, create_purchase(LAST, 100)));
    assert!(is_declined(replay, create_mass_quote(20, LAST..LAST + 1, [(95, 1), (0, 0)])));
    complete_jobs(replay);
    assert_eq!(replay.ledger.protection.find_operator_result(7), Some(40));
    assert_eq!(replay.books.pool.get_order_count(), 1);
}

#[test]
fn answers_a_first_credit_limit_with_the_exposure_of_all_live_orders() {
    let replay = &mut create_market();
    apply_commands(
        replay,
        (0..40).map(|id| create_request(10, 0, create_quote(id, Side::Buy, 10))),
    );
    let (risk_group, kind) = (RiskGroupId::NONE, LimitKind::MaxTradedNotional);
    let limit = create_protection(11, ProtectionAction::SetLimit { risk_group, kind, value: 1 });
    assert_eq!(apply_in_slices(replay, &[limit, STEP]).reports, []);

    assert!(is_declined(replay, create_request(11, 0, create_quote(1, Side::Buy, 10))));
    assert!(is_declined(replay, create_purchase(LAST, 110)));
    assert!(!is_declined(replay, create_purchase(LAST, 100)));
    // The first has been found, and the second is at the cursor.
    for order_id in [0, 15, 30].map(OrderId) {
        apply_command(replay, create_request(10, 0, Action::Cancel { order_id, side: Side::Buy }));
    }

    let Some(ReportKind::RiskState { state, .. }) = complete_jobs(replay) else {
        panic!("no outcome")
    };
    assert_eq!(state.open_value.get_units(), 20 * 2 * (90 + 110) + 37 * 10);
}

#[test]
fn confirms_no_first_limit_at_any_pause_of_its_scan() {
    let limits = RiskLimits { max_traded_notional: 1_000_000, ..RiskLimits::default() };
    let (risk_group, kind) = (RiskGroupId::NONE, LimitKind::MaxTradedNotional);
    for mut command in [
        Command::Protection(ProtectionCommand::SetDefaultLimits(limits)),
        create_protection(11, ProtectionAction::SetLimit { risk_group, kind, value: 1_000_000 }),
    ] {
        let mut replay = create_venue(LAST + 1);
        let setup = [
            Command::SetRules(5),
            Command::Credit(crate::CreditCommand::SetInitialShare(TOTAL_CREDIT_SHARE as u64 / 2)),
            Command::Market(MarketCommand::SetWorkLimits(LIMITS)),
            create_mass_quote(10, 0..LAST + 1, [(90, 2), (110, 2)]),
        ];
        apply_commands(&mut replay, setup);
        let (scope, mut pause_count) = (RiskScope::from_firm(FirmId(1)), 0);
        while pause_count == 0 || replay.ledger.has_cancel_jobs() {
            let (index, data) = create_entry(&replay, [std::mem::replace(&mut command, STEP)]);
            let Replay { ledger, books } = &mut replay;
            while ledger.applied_index < index {
                ledger.apply_entry_slice(index, &data, books, &mut (), || true).unwrap();
                let check = ledger.iterate_limit_checks().next().unwrap();
                let is_confirmed =
                    ledger.list_deficits(check).is_some_and(|it| !it.contains(&scope));
                let open_value = ledger.get_risk_state(scope).open_value.get_units();
                assert!(!is_confirmed || open_value == 20 * 2 * (90 + 110), "{open_value}");
                pause_count += 1;
            }
        }
        let check = replay.ledger.iterate_limit_checks().next().unwrap();
        assert_eq!(replay.ledger.list_deficits(check), Some(Vec::new()));
    }
}

#[test]
fn declines_an_order_near_a_stop_only_if_its_cascade_could_reach_a_selected_order() {
    // More orders than a search of the book visits.
    for other_count in [0, 300] {
        for (stop_price, has_selected_order, expected) in
            [(100, true, true), (101, true, false), (100, false, false)]
        {
            let replay = &mut create_market();
            let others = (0..other_count)
                .map(|id| create_request(30, LAST, create_quote(2 + id, Side::Buy, 1)));
            let orders = [create_quote(0, Side::Sell, 100), create_stop(1, Side::Buy, stop_price)];
            apply_commands(
                replay,
                others.chain(orders.map(|order| create_request(30, LAST, order))),
            );
            if !has_selected_order {
                apply_command(
                    replay,
                    create_mass_cancel(10, CancelScope::Quotes, Some(LAST), None),
                );
            }
            apply_in_slices(replay, &[create_mass_cancel(10, CancelScope::Firm, None, None), STEP]);

            let actual = is_declined(replay, create_purchase(LAST, 100));

            assert_eq!(actual, expected, "{other_count} {stop_price} {has_selected_order}");
        }
    }
}

#[test]
fn postpones_only_the_uncross_of_a_book_with_a_selected_order() {
    let replay = &mut create_market();
    let advance_all =
        || Vec::from_iter((0..=LAST).map(|it| Command::Market(MarketCommand::Advance(it))));
    apply_commands(replay, [create_phase_command(OpeningAuction)].into_iter().chain(advance_all()));
    let mass_cancel = create_mass_cancel(10, CancelScope::Firm, None, None);
    apply_commands(
        replay,
        [create_purchase(LAST, 110), mass_cancel, STEP, create_phase_command(Continuous)],
    );

    let output = apply_in_slices(replay, &advance_all());

    assert_eq!([0, LAST].map(|it| get_phase(replay, it)), [Continuous, OpeningAuction]);
    assert_eq!(output.reports, []);
    assert!(matches!(
        complete_jobs(replay),
        Some(ReportKind::MassCanceled { canceled_count: 40, .. })
    ));
    apply_in_slices(replay, &advance_all());
    assert_eq!(get_phase(replay, LAST), Continuous);
}

#[derive(Default)]
struct Replies {
    outcomes: Vec<Result<Attached, AttachError>>,
    has_pending_outcome: bool,
}

impl OutputSink for Replies {
    fn handle_attach(&mut self, _: GatewayId, reply: AttachReply) {
        self.outcomes.push(reply.get_outcome(2));
    }

    fn handle_fence(&mut self, _: GatewayId, _: u64, _: GatewayState, has_pending_outcome: bool) {
        self.has_pending_outcome = has_pending_outcome;
    }
}

fn collect_replies(replay: &mut Replay, commands: Vec<Command>) -> Replies {
    let ((index, data), mut replies) = (create_entry(replay, commands), Replies::default());
    replay.ledger.apply_entry(index, &data, &mut replay.books, &mut replies).unwrap();
    replies
}

#[test]
fn starts_the_next_connection_of_a_requester_after_the_outcome() {
    let replay = &mut create_market();
    apply_command(replay, create_mass_cancel(10, CancelScope::Firm, None, None));

    let outcomes = collect_replies(replay, vec![create_login(10), create_login(20)]).outcomes;

    assert!(matches!(outcomes[..], [Err(AttachError::PendingOutcome), Ok(_)]), "{outcomes:?}");
    let cancel = Action::Cancel { order_id: OrderId::BID_QUOTE, side: Side::Buy };
    let Command::Request(request) = create_request(10, LAST, cancel) else { unreachable!() };
    let cancel =
        Command::Request(RequestCommand { login_token: 2, request_id: RequestId(2), ..request });
    assert!(is_declined(replay, cancel.clone()));
    complete_jobs(replay);
    let number = replay.ledger.sessions.get_last_report_number(SessionId(10));
    assert_eq!(apply_command(replay, cancel).len(), 1);
    let expected = Attached { initial_report_number: number, last_report_number: number + 1 };
    assert_eq!(collect_replies(replay, vec![create_login(10)]).outcomes, [Ok(expected)]);
}

#[test]
fn confirms_a_requesters_connection_after_a_fence_only_with_the_outcome() {
    let replay = &mut create_market();
    let Command::Request(request) = create_mass_cancel(11, CancelScope::Firm, None, None) else {
        unreachable!()
    };
    let mass_cancel = Command::Request(RequestCommand { login_token: 2, ..request });
    let replies = collect_replies(replay, vec![create_login(11), mass_cancel, create_login(11)]);
    assert!(replies.outcomes.iter().all(Result::is_ok));
    let commands = vec![Command::Fence { gateway: GatewayId(0), nonce: 2 }, create_login(11)];

    let replies = collect_replies(replay, commands.clone());

    assert_eq!(
        (replies.has_pending_outcome, replies.outcomes),
        (true, vec![Err(AttachError::PendingOutcome)])
    );
    complete_jobs(replay);
    let replies = collect_replies(replay, commands);
    let expected = Attached { initial_report_number: 0, last_report_number: 1 };
    assert_eq!((replies.has_pending_outcome, replies.outcomes), (false, vec![Ok(expected)]));
}

const RESTORE: Command = Command::StartGeneration(GenerationStart {
    fork_count: 1,
    wall_time_us: 5000,
    first_index: None,
    id: GenerationId::NONE,
});

fn create_first_limit() -> Command {
    let (risk_group, kind) = (RiskGroupId::NONE, LimitKind::MaxTradedNotional);
    create_protection(10, ProtectionAction::SetLimit { risk_group, kind, value: 1 })
}

#[test]
fn completes_and_answers_each_kind_of_job_after_a_restore() {
    let cancel_all = OperatorAction::MassCancel { firm: None, session: None, symbol: None };
    // The remaining orders, and the members' outcomes.
    for (command, expected) in [
        (create_mass_cancel(10, CancelScope::Session, None, None), (0, 1)),
        (create_mass_cancel(10, CancelScope::Quotes, None, None), (0, 1)),
        (create_operator_command(cancel_all), (0, 0)),
        (create_venue_change(RestrictionOperation::Engage), (0, 0)),
        (create_first_limit(), (40, 1)),
    ] {
        let replay = &mut create_market();
        apply_commands(replay, [command.clone(), STEP]);
        apply_commands(replay, [RESTORE]);
        assert!(replay.ledger.has_cancel_jobs(), "{command:?}");

        let reports = apply_in_slices(replay, &vec![STEP; 100]).reports;

        assert!(!replay.ledger.has_cancel_jobs() && reports.iter().all(|it| it.number > 5000));
        let outcome_count = reports.iter().filter_map(|it| it.kind.get_request_id()).count();
        assert_eq!((replay.books.pool.get_order_count(), outcome_count), expected, "{command:?}");
    }
}

#[test]
fn opens_no_instrument_after_a_restore_while_an_exposure_is_incomplete() {
    let replay = &mut create_market();

    apply_commands(replay, [create_first_limit()]);
    apply_commands(replay, [RESTORE]);

    assert!(replay.ledger.has_unverified_orders());
}

#[test]
fn accepts_a_waiting_order_whose_price_reaches_a_selected_order() {
    let replay = &mut create_market();
    apply_command(replay, create_mass_cancel(10, CancelScope::Session, None, None));
    let closing_order =
        create_new(2, (Side::Buy, 110, 1), TimeInForce::AtTheClose, OrderOptions::NONE);

    for order in [create_stop(1, Side::Buy, 110), closing_order] {
        assert!(!is_declined(replay, create_request(20, LAST, order)), "{order:?}");
    }
}
