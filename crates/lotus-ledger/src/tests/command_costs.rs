//! A survey of the operator's commands and the costly requests on a large partition. Another firm's
//! cancel waits for one entry, so no entry's work or output may grow with the partition.
//!
//! The partition and its work limits are scaled down together. Each case starts from a snapshot, so no
//! index is prepared.

use super::venue::*;
use super::*;
use CancelScope::{Firm, Quotes, Session};
use ProtectionCommand as Venue;
use TradingPhase::{Closed, Continuous, OpeningAuction};
use std::sync::LazyLock;

const LIMITS: WorkLimits =
    WorkLimits { max_fill_count: 100, max_atomic_cancel_count: 256, cancel_step_length: 128 };
/// The number of instruments, and of the orders in each large set.
const COUNT: u32 = 12_000;
/// Less than one reduction or message for each of those.
const MAX_ENTRY_COST: u64 = 8000;
/// The books in which session 21 has almost `max_atomic_cancel_count` orders.
const MEDIUM_BOOKS: std::ops::Range<InstrumentIndex> = 100..150;

/// Session 10 quotes both sides of each instrument, and session 11 its offer. Session 20 has a lasting
/// bid in each, many offers in book 0 and many stops in book 1. Session 30 has no order.
fn create_snapshot(rules_version: u16) -> Vec<u8> {
    let mut replay = create_venue(COUNT);
    let setup = [
        create_attach(30, 3, 1),
        Command::SetRules(rules_version),
        Command::Market(MarketCommand::SetRules(TradingRules::default())),
        Command::Market(MarketCommand::SetWorkLimits(LIMITS)),
    ];
    let quotes = (0..COUNT).step_by(250).flat_map(|start| {
        [(10, 1), (11, 0)].map(|(session, bid_quantity)| {
            create_mass_quote(session, start..start + 250, [(90, bid_quantity), (110, 1)])
        })
    });
    let orders = (0..COUNT).flat_map(|index| {
        let id = u64::from(index);
        let bid =
            create_new(0, (Side::Buy, 80, 1), TimeInForce::GoodTillCancel, OrderOptions::NONE);
        [
            create_request(20, index, bid),
            create_request(20, 0, create_quote(1 + id, Side::Sell, 120)),
            create_request(20, 1, create_stop(1 + id, Side::Sell, 10)),
        ]
    });
    let medium_orders = MEDIUM_BOOKS.flat_map(|index| {
        (0..250).map(move |id| create_request(21, index, create_quote(id, Side::Buy, 70)))
    });
    apply_commands(&mut replay, setup.into_iter().chain(quotes).chain(orders).chain(medium_orders));
    assert_eq!(replay.books.pool.get_order_count(), 6 * COUNT as usize + 250 * MEDIUM_BOOKS.len());
    replay.encode_snapshot()
}

/// Returns the entries that a leader logs next without a request.
fn plan_entries(Replay { ledger, books }: &mut Replay) -> Vec<Vec<Command>> {
    if ledger.has_cancel_jobs() {
        return vec![Vec::from_iter(ledger.prepare_cancel_step(&mut books.pool, || false))];
    }
    let day = &ledger.trading_day;
    let is_due = |&index: &InstrumentIndex| {
        matches!(day.find_step(index, ledger.get_log_time()), Some(InstrumentStep::EnterPhase(_)))
    };
    let mut indexes = Vec::from_iter((0..COUNT).filter(is_due));
    if indexes.is_empty() {
        indexes.extend(day.get_expiring_instruments());
    }
    let advance = |&index| Command::Market(MarketCommand::Advance(index));
    indexes.chunks(16).map(|indexes| indexes.iter().map(advance).collect()).collect()
}

/// Applies `entries` and all that they cause. Returns the highest cost of an entry, and the output's length.
fn measure_entries(replay: &mut Replay, mut entries: Vec<Vec<Command>>) -> (u64, usize) {
    let (mut max_cost, mut total_count) = (0, 0);
    while !entries.is_empty() {
        for commands in entries {
            let initial_count = get_reduction_count();
            let output = apply_commands(replay, commands);
            let message_count = output.reports.len() + output.feed.len();
            max_cost =
                max_cost.max(get_reduction_count() - initial_count).max(message_count as u64);
            total_count += message_count;
        }
        entries = plan_entries(replay);
    }
    (max_cost, total_count)
}

/// The entries of `setup` are not measured.
struct Case {
    name: &'static str,
    setup: Vec<Command>,
    entries: Vec<Vec<Command>>,
    /// The fewest reports and feed messages that show that the commands have had their effect.
    min_message_count: u32,
}

fn create_case(
    name: &'static str,
    min_message_count: u32,
    commands: impl IntoIterator<Item = Command>,
) -> Case {
    let entries = commands.into_iter().map(|command| vec![command]).collect();
    Case { name, setup: Vec::new(), entries, min_message_count }
}

fn create_burst(
    name: &'static str,
    min_message_count: u32,
    commands: impl Iterator<Item = Command>,
) -> Case {
    Case { name, setup: Vec::new(), entries: vec![commands.collect()], min_message_count }
}

fn create_operator_cancel(firm: Option<u32>, instrument: Option<InstrumentIndex>) -> Command {
    let (firm, symbol) = (firm.map(FirmId), instrument.map(get_symbol));
    create_operator_command(OperatorAction::MassCancel { firm, session: None, symbol })
}

fn create_purchase(instrument: InstrumentIndex, quantity: u32) -> Command {
    let terms = (Side::Buy, 120, quantity.into());
    create_request(30, instrument, create_new(1, terms, TimeInForce::Day, OrderOptions::NONE))
}

const END_DAY: Command =
    Command::Market(MarketCommand::Day(1, lotus_days::DayCommand::EndOnRequest));

fn list_bounded_cases() -> Vec<Case> {
    let (protect, market) = (Command::Protection, Command::Market);
    let halt = || create_venue_change(RestrictionOperation::Engage);
    let release = create_venue_change(RestrictionOperation::Release { auction_ms: None });
    let credit_limits = RiskLimits { max_traded_notional: 1_000_000, ..RiskLimits::default() };
    let (risk_group, kind) = (RiskGroupId::NONE, LimitKind::MaxTradedNotional);
    let quote_limits = QuoteLimits { window_ms: 100, max_fill_count: 1, ..QuoteLimits::default() };
    let kill_switch = OperatorAction::KillSwitch { firm: FirmId(2), is_engaged: true };
    let rules = TradingRules { price_band_bps: 100, ..TradingRules::default() };
    let instrument =
        Instrument { symbol: get_symbol(COUNT), tick_size: Price(1), lot_size: Quantity(1) };
    let listing = Listing { instrument, partition_count: 1 };
    let with_setup = |setup, case| Case { setup, ..case };
    let during_job = |name, command| {
        create_case(name, COUNT, [create_mass_cancel(20, Firm, None, None), command])
    };
    vec![
        create_case("rules", 0, [market(MarketCommand::SetRules(rules))]),
        create_case("work limits", 0, [market(MarketCommand::SetWorkLimits(LIMITS))]),
        create_case("listing", 0, [protect(Venue::UpdateListing(listing))]),
        create_case("delisting", COUNT, [protect(Venue::Delist(get_symbol(1)))]),
        create_case("halt", 1, [market(MarketCommand::Halt(0))]),
        create_case("halt of the venue", COUNT, [halt()]),
        with_setup(
            vec![halt()],
            create_case(
                "resumption of the venue",
                COUNT,
                [release, market(MarketCommand::ResumeVenue(None))],
            ),
        ),
        create_case("close", COUNT, [create_phase_command(Closed)]),
        with_setup(
            vec![create_phase_command(OpeningAuction)],
            create_case("open", COUNT, [create_phase_command(Continuous)]),
        ),
        create_case("expiries", COUNT, [END_DAY]),
        create_case("default credit limit", 0, [protect(Venue::SetDefaultLimits(credit_limits))]),
        create_case(
            "member's credit limit",
            1,
            [create_protection(21, ProtectionAction::SetLimit { risk_group, kind, value: 1 })],
        ),
        create_case(
            "first risk status",
            1,
            [create_protection(21, ProtectionAction::RiskStatus { risk_group })],
        ),
        create_case("operator's cancel of all", COUNT, [create_operator_cancel(None, None)]),
        with_setup(
            vec![
                create_mass_cancel(10, Firm, None, None),
                create_mass_cancel(20, Firm, None, None),
            ],
            create_case(
                "operator's cancel of empty books",
                0,
                [create_operator_cancel(None, None)],
            ),
        ),
        create_case("operator's cancel of a book", COUNT, [create_operator_cancel(None, Some(0))]),
        create_case("operator's cancel of stops", COUNT, [create_operator_cancel(None, Some(1))]),
        create_case("operator's cancel of a firm", COUNT, [create_operator_cancel(Some(2), None)]),
        create_case("operator's kill switch", COUNT, [create_operator_command(kill_switch)]),
        create_case(
            "member's kill switch",
            COUNT,
            [create_protection(10, ProtectionAction::KillSwitch { is_engaged: true })],
        ),
        create_case("revocation", COUNT, [protect(Venue::RevokeFirm(FirmId(2), 0..2))]),
        create_case("disconnect", COUNT, [protect(Venue::Disconnect([(SessionId(20), 1)].into()))]),
        create_case("mass cancel", COUNT, [create_mass_cancel(20, Session, None, None)]),
        create_case(
            "mass cancel in a small book",
            2,
            [create_mass_cancel(20, Session, Some(2), None)],
        ),
        create_burst(
            "mass cancels in many books",
            COUNT,
            MEDIUM_BOOKS.map(|index| create_mass_cancel(21, Session, Some(index), None)),
        ),
        create_case("quote cancel", COUNT, [create_mass_cancel(10, Quotes, None, None)]),
        create_burst(
            "quote cancels",
            COUNT,
            (0..50).map(|_| create_mass_cancel(10, Quotes, None, None)),
        ),
        create_burst(
            "one-sided quote cancels",
            250,
            (0..250).map(|_| create_mass_cancel(11, Quotes, None, Some(Side::Buy))),
        ),
        create_case(
            "quote protection",
            COUNT,
            [
                create_protection(10, ProtectionAction::SetQuoteLimits(quote_limits)),
                create_purchase(2, 1),
            ],
        ),
        create_case("sweep", 100, [create_purchase(0, COUNT)]),
        during_job("login during a mass cancel", create_login(20)),
        during_job(
            "fence during a mass cancel",
            Command::Fence { gateway: GatewayId(0), nonce: 2 },
        ),
        during_job("listing during a mass cancel", protect(Venue::UpdateListing(listing))),
        during_job("halt during a mass cancel", halt()),
        during_job("close during a mass cancel", create_phase_command(Closed)),
        during_job("advance during a mass cancel", market(MarketCommand::Advance(5))),
        create_case(
            "login after a disconnect",
            COUNT,
            [protect(Venue::Disconnect([(SessionId(20), 1)].into())), create_login(20)],
        ),
    ]
}

/// Returns the cases that exceed [`MAX_ENTRY_COST`], with their costs.
fn list_excesses(snapshot: &[u8], cases: Vec<Case>) -> Vec<(&'static str, u64)> {
    let measure_case = |Case { name, setup, entries, min_message_count }| {
        let replay = &mut Replay::decode_snapshot(snapshot, 1).unwrap();
        measure_entries(replay, vec![setup]);
        let (cost, message_count) = measure_entries(replay, entries);
        assert!(message_count >= min_message_count as usize, "{name}: {message_count} messages");
        (cost > MAX_ENTRY_COST).then_some((name, cost))
    };
    cases.into_iter().filter_map(measure_case).collect()
}

static SNAPSHOT: LazyLock<Vec<u8>> = LazyLock::new(|| create_snapshot(crate::RULES_VERSION));

fn check_cases(cases: Vec<Case>) {
    assert_eq!(list_excesses(&SNAPSHOT, cases), [], "an entry's cost grows with the partition");
}

#[test]
fn bounds_the_cost_of_each_entry() {
    check_cases(list_bounded_cases());
}

#[test]
fn finds_the_long_commands_of_rules_version_4() {
    let names = ["halt of the venue", "default credit limit", "one-sided quote cancels"];
    let mut cases = list_bounded_cases();
    cases.retain(|case| names.contains(&case.name));
    assert_eq!(
        Vec::from_iter(list_excesses(&create_snapshot(4), cases).iter().map(|it| it.0)),
        names
    );
}

#[test]
fn gives_no_step_to_a_job_that_has_started_since_the_leader_proposed_it() {
    let replay = &mut Replay::decode_snapshot(&SNAPSHOT, 1).unwrap();
    apply_commands(replay, [create_mass_cancel(10, Firm, None, None)]);
    let step = plan_entries(replay).remove(0);

    let entries = vec![step.clone(), vec![create_mass_cancel(20, Firm, None, None)], step];
    let (cost, _) = measure_entries(replay, entries);

    assert!(cost <= MAX_ENTRY_COST, "an entry costs {cost}");
}

#[test]
fn captures_the_state_without_copying_each_instrument() {
    let Replay { ledger, books } = &mut Replay::decode_snapshot(&SNAPSHOT, 1).unwrap();
    let initial_count = get_reduction_count();

    let _capture = ledger.capture_state();
    books.pool.start_capture();

    let count = get_reduction_count() - initial_count;
    assert!(count < 200, "{count} reductions");
}

#[test]
#[should_panic(expected = "an entry's cost grows")]
fn known_issue_mass_status_delays_cancels() {
    let request = create_protection(20, ProtectionAction::MassStatus { side: None });
    check_cases(vec![create_case("mass status", COUNT, [request])]);
}

#[test]
#[should_panic(expected = "an entry's cost grows")]
fn known_issue_deep_uncross_delays_cancels() {
    let setup = vec![create_phase_command(OpeningAuction), create_purchase(0, COUNT)];
    check_cases(vec![Case {
        setup,
        ..create_case("uncross", COUNT, [create_phase_command(Continuous)])
    }]);
}

#[test]
#[should_panic(expected = "an entry's cost grows")]
fn known_issue_day_boundary_delays_cancels() {
    let command = Command::Market(MarketCommand::FinishDay);
    check_cases(vec![Case { setup: vec![END_DAY], ..create_case("day boundary", 0, [command]) }]);
}
