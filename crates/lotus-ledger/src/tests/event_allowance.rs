//! Who pays for events, and what a debt does to requests that are already in the log.

use super::venue::*;
use super::*;
use std::time::Duration;

const START_TIME: Duration = Duration::from_secs(1000);
const MASS_STATUS: Action = Action::Protection(ProtectionAction::MassStatus { side: None });

/// The sessions of the applied requests, and those of the declined ones with their debts.
#[derive(Debug, Default, PartialEq)]
struct Outcomes {
    applied: Vec<u32>,
    declined: Vec<(u32, Duration)>,
}

impl OutputSink for Outcomes {
    fn handle_request(&mut self, request: &AppliedRequest) {
        self.applied.push(request.session.0);
    }

    fn handle_throttle(&mut self, _: GatewayId, command: &RequestCommand, debt: Duration) {
        self.declined.push((command.session.0, debt));
    }
}

fn apply_at_time(
    replay: &mut Replay,
    time: Duration,
    commands: impl IntoIterator<Item = Command>,
) -> Outcomes {
    let (index, mut outcomes) = (replay.ledger.applied_index + 1, Outcomes::default());
    let data = encode_entry(Timestamp(time.as_nanos() as u64), commands);
    replay.ledger.apply_entry(index, &data, &mut replay.books, &mut outcomes).unwrap();
    outcomes
}

/// Session 20 offers `count` icebergs of 100 that show 1.
fn create_iceberg_book(count: u64, has_format_2_rules: bool) -> Replay {
    let mut replay = create_venue(1);
    apply_commands(&mut replay, has_format_2_rules.then_some(Command::StartFormat2));
    let options = OrderOptions { display_quantity: 1, ..OrderOptions::NONE };
    let create_iceberg = |id| create_new(id, (Side::Sell, 100, 100), TimeInForce::Day, options);
    let icebergs = (0..count).map(|id| create_request(20, 0, create_iceberg(id)));
    apply_at_time(&mut replay, START_TIME, icebergs);
    replay
}

fn create_sweep(session: u32, quantity: u64) -> Command {
    let (terms, time_in_force) = ((Side::Buy, 100, quantity), TimeInForce::ImmediateOrCancel);
    create_request(session, 0, create_new(1, terms, time_in_force, OrderOptions::NONE))
}

fn count_charges(replay: &Replay) -> [u64; 2] {
    [1, 2].map(|firm| replay.ledger.count_charged_events(FirmId(firm)))
}

/// Returns a state in which firm 1 has a debt of one second.
fn create_debt() -> Replay {
    let mut replay = create_iceberg_book(2000, true);
    apply_at_time(&mut replay, START_TIME, [create_sweep(10, 150_032)]);
    replay
}

#[test]
fn charges_trades_to_the_taker_and_refreshes_to_the_owner() {
    let mut replay = create_iceberg_book(10, true);
    apply_at_time(&mut replay, START_TIME, [create_sweep(10, 1000)]);

    assert_eq!(count_charges(&replay), [1000 - 32, 990]);
}

#[test]
fn charges_a_mass_cancel_and_a_mass_status_for_their_orders() {
    let mass_cancel = create_mass_cancel(21, CancelScope::Firm, None, None);
    for command in [mass_cancel, create_request(20, 0, MASS_STATUS)] {
        let mut replay = create_iceberg_book(100, true);
        apply_at_time(&mut replay, START_TIME, [command]);

        assert_eq!(count_charges(&replay), [0, 100 - 32]);
    }
}

#[test]
fn charges_nobody_for_small_trades_an_uncross_or_an_operators_mass_cancel() {
    let mut replay = create_iceberg_book(100, true);
    let action = OperatorAction::MassCancel { firm: None, session: None, symbol: None };
    let mass_cancel = Command::Protection(ProtectionCommand::Operator { command_id: 1, action });
    apply_at_time(&mut replay, START_TIME, [mass_cancel]);
    for phase in [TradingPhase::OpeningAuction, TradingPhase::Continuous] {
        let create_bid =
            |id| create_new(id, (Side::Buy, 9, 20), TimeInForce::Day, OrderOptions::NONE);
        let commands = (0..1000)
            .map(|id| create_request(20, 0, create_quote(id, Side::Sell, 9)))
            .chain((0..50).map(|id| create_request(10, 0, create_bid(id))))
            .chain(create_phase_change(phase));
        apply_at_time(&mut replay, START_TIME, commands);
    }

    assert_eq!(replay.ledger.sessions.get_last_report_number(SessionId(20)), 4200);
    assert_eq!(count_charges(&replay), [0, 0]);
}

#[test]
fn declines_the_sweeps_behind_the_one_that_overdraws_the_allowance() {
    let mut replay = create_iceberg_book(3000, true);

    let actual = apply_at_time(&mut replay, START_TIME, vec![create_sweep(10, 60_032); 4]);

    let declined = vec![(10, Duration::from_millis(400)); 2];
    assert_eq!(actual, Outcomes { applied: vec![10; 2], declined });
}

#[test]
fn applies_every_sweep_of_a_format_1_log() {
    let mut replay = create_iceberg_book(3000, false);

    let actual = apply_at_time(&mut replay, START_TIME, vec![create_sweep(10, 60_032); 4]);

    assert_eq!(actual, Outcomes { applied: vec![10; 4], declined: Vec::new() });
}

#[test]
fn declines_only_the_orders_and_status_requests_of_the_firm_in_debt_also_after_a_snapshot() {
    let mut replay = Replay::decode_snapshot(&create_debt().encode_snapshot(), 2).unwrap();
    let kill_switch = Action::Protection(ProtectionAction::KillSwitch { is_engaged: true });
    let commands = [
        create_sweep(10, 1),
        create_request(11, 0, MASS_STATUS),
        create_attach(30, 3, 1),
        create_sweep(30, 1),
        create_request(10, 0, Action::Cancel { order_id: OrderId(1), side: Side::Buy }),
        create_mass_cancel(10, CancelScope::Firm, None, None),
        create_request(10, 0, kill_switch),
    ];

    let actual = apply_at_time(&mut replay, START_TIME, commands);

    let declined = [10, 11].map(|session| (session, Duration::from_secs(1))).into();
    assert_eq!(actual, Outcomes { applied: vec![30, 10, 10, 10], declined });
    let record = replay.ledger.sessions.get(SessionId(11)).unwrap();
    assert_eq!((record.last_report_number, record.highest_request_id), (0, RequestId(0)));
}

/// The gateway may have sent the request again, and would take the notice for that copy's outcome.
#[test]
fn sends_no_notice_for_a_request_that_a_fence_has_voided() {
    let commands = [Command::Fence { gateway: GatewayId(0), nonce: 2 }, create_sweep(10, 1)];

    assert_eq!(apply_at_time(&mut create_debt(), START_TIME, commands), Outcomes::default());
}

#[test]
fn repays_a_debt_on_time_after_the_wall_clock_has_stepped_back() {
    let mut replay = create_debt();

    let counts = [5000, 5999, 6000].map(|time_ms| {
        let time = Duration::from_millis(time_ms);
        apply_at_time(&mut replay, time, [create_sweep(10, 1)]).applied.len()
    });

    assert_eq!(counts, [0, 0, 1]);
}
