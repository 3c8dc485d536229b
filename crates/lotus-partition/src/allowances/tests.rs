use super::filter::INITIAL_CREDIT_COUNT;
use super::*;
use crate::admission::iterate_order_ids;
use crate::testing::{TestLog, create_iceberg, create_order, create_request};
use lotus_ledger::{Command, MarketCommand, OutputSink, RoutedReport};
use lotus_types::{
    Action, AppliedRequest, CancelScope, ProtectionAction, SessionId, Side, TradingPhase,
};

const NOW: Time = Time(1 << 40);
const FIRM: FirmId = FirmId(1);
const LIVE_ORDER_ID: u64 = 1;
const MASS_CANCEL: Action =
    Action::Protection(ProtectionAction::MassCancel { scope: CancelScope::Firm, side: None });
const ENGAGE: Action = Action::Protection(ProtectionAction::KillSwitch { is_engaged: true });
const RELEASE: Action = Action::Protection(ProtectionAction::KillSwitch { is_engaged: false });
const STATUS: Action = Action::Protection(ProtectionAction::OrderStatus { order_id: OrderId(1) });

impl OutputSink for Meter {
    fn handle_request(&mut self, request: &AppliedRequest) {
        Meter::handle_request(self, request);
    }

    fn handle_report(&mut self, routed: &RoutedReport) {
        Meter::handle_report(self, routed.session, &routed.report.kind);
    }
}

/// Returns the charges of sessions 1 and 2.
fn sum_charges(log: &TestLog, kind: ChargeKind) -> [u32; 2] {
    let mut meter = Meter::default();
    log.apply_entries(&mut meter);
    [1, 2].map(|session| {
        let is_selected = |charge: &&Charge| (charge.session.0, charge.kind) == (session, kind);
        meter.charges.iter().filter(is_selected).map(|charge| charge.count).sum()
    })
}

fn create_cancel(order_id: u64) -> Action {
    Action::Cancel { order_id: OrderId(order_id), side: Side::Sell }
}

fn find_live_target(command: &RequestCommand) -> Option<OrderId> {
    iterate_order_ids(command).find(|order_id| order_id.0 == LIVE_ORDER_ID)
}

fn create_allowances(kind: ChargeKind, count: u32) -> Allowances {
    let mut allowances = Allowances::default();
    allowances.charge_firm(
        FIRM,
        Charge { session: SessionId(1), kind, count },
        Duration::ZERO,
        NOW,
    );
    allowances
}

impl Allowances {
    /// Decides as the sequencer does.
    fn admit_command(&mut self, command: &RequestCommand, firm: FirmId, now: Time) -> bool {
        !self.has_restrictions(now)
            || self.check_request(command, firm, false, now, find_live_target(command)).is_ok()
    }

    fn count_admitted(&mut self, session: u32, action: Action) -> u32 {
        let command = create_request(session, action);
        (0..1000).filter(|_| self.admit_command(&command, FIRM, NOW)).count() as u32
    }
}

/// Returns allowances in which `FIRM` is filtered and session 1 has no credit.
fn create_filtered_allowances() -> Allowances {
    let mut allowances = create_allowances(ChargeKind::NoOp, 11_000);
    assert_eq!(allowances.count_admitted(1, create_cancel(9)), INITIAL_CREDIT_COUNT);
    allowances
}

#[test]
fn charges_trades_to_the_taker_and_refreshes_to_the_owner() {
    let mut log = TestLog::new();
    log.append_actions(1, (1..=10).map(create_iceberg));
    log.append_actions(2, [create_order(1, Side::Buy, 1000)]);

    assert_eq!(sum_charges(&log, ChargeKind::Event), [990, 1000 - 32]);
}

#[test]
fn charges_a_mass_cancel_for_its_orders_and_its_repetitions_as_no_ops() {
    let mut log = TestLog::new();
    log.append_actions(1, (1..=101).map(create_iceberg));
    log.append_actions(1, [create_cancel(1), MASS_CANCEL, MASS_CANCEL, create_cancel(1), ENGAGE]);

    assert_eq!(sum_charges(&log, ChargeKind::Event), [100 - 32, 0]);
    assert_eq!(sum_charges(&log, ChargeKind::NoOp), [3, 0]);
}

#[test]
fn charges_nobody_for_small_trades_or_an_uncross() {
    let mut log = TestLog::new();
    for phase in [TradingPhase::OpeningAuction, TradingPhase::Continuous] {
        log.append_actions(1, (1..=1000).map(|id| create_order(id, Side::Sell, 1)));
        log.append_actions(2, (1..=50).map(|id| create_order(id, Side::Buy, 20)));
        let set_phase = MarketCommand::SetPhase { phase, scheduled_time: None };
        log.append_commands([set_phase, MarketCommand::Advance(0)].map(Command::Market));
    }

    let ledger = log.apply_entries(&mut ()).ledger;
    assert_eq!(ledger.sessions.get_last_report_number(SessionId(1)), 4000);
    assert_eq!(sum_charges(&log, ChargeKind::Event), [0, 0]);
}

#[test]
fn refuses_only_the_orders_and_status_requests_of_the_firm_in_debt() {
    let mut allowances = create_allowances(ChargeKind::Event, 1_000_000);
    let (order, debt) = (create_request(1, create_iceberg(2)), Duration::from_secs(18));

    let counts = [order.action, STATUS, create_cancel(9), MASS_CANCEL, ENGAGE]
        .map(|action| allowances.count_admitted(1, action));

    assert_eq!(counts, [0, 0, 1000, 1000, 1000]);
    assert_eq!(allowances.check_request(&order, FIRM, false, NOW, None), Err(debt));
    assert!(allowances.admit_command(&order, FirmId(2), NOW));
    assert!(!allowances.has_restrictions(NOW + debt));
}

#[test]
fn creates_no_debt_when_a_standby_applies_a_backlog() {
    let mut allowances = Allowances::default();
    let charge = Charge { session: SessionId(1), kind: ChargeKind::Event, count: 40_000 };
    for seconds in (0..60).rev() {
        allowances.charge_firm(FIRM, charge, Duration::from_secs(seconds), NOW);
    }

    assert!(!allowances.has_restrictions(NOW));
}

#[test]
fn refuses_none_of_two_million_requests_per_second_whose_cancels_are_often_too_late() {
    let mut allowances = Allowances::default();
    let charge = Charge { session: SessionId(1), kind: ChargeKind::NoOp, count: 50 };
    for step in 0..600 {
        let now = NOW + Duration::from_micros(500) * step;
        for action in (2..502).map(create_iceberg).chain((2..502).map(create_cancel)) {
            assert!(allowances.admit_command(&create_request(1, action), FIRM, now));
        }
        allowances.charge_firm(FIRM, charge, Duration::ZERO, now);
    }

    assert!(allowances.has_restrictions(NOW + Duration::from_secs(1)));
}

#[test]
fn admits_one_cancel_of_a_live_order_for_each_connection() {
    let mut allowances = create_filtered_allowances();
    let mut cancel = create_request(1, create_cancel(9));
    cancel.previous_order_ids = [OrderId(LIVE_ORDER_ID)].into();

    assert_eq!(allowances.count_admitted(1, create_cancel(LIVE_ORDER_ID)), 1);
    assert!(!allowances.admit_command(&cancel, FIRM, NOW));
    cancel.gateway_epoch += 1;
    assert!(allowances.admit_command(&cancel, FIRM, NOW));
}

#[test]
fn admits_the_cancels_of_orders_that_are_not_yet_applied() {
    let mut allowances = create_filtered_allowances();

    assert_eq!(allowances.count_admitted(1, create_iceberg(9)), 1000);
    assert_eq!(allowances.count_admitted(2, create_cancel(9)), INITIAL_CREDIT_COUNT);
    assert_eq!(allowances.count_admitted(1, create_cancel(9)), 1000);
    assert_eq!(allowances.count_admitted(1, create_cancel(9)), 0);
}

#[test]
fn admits_a_mass_cancel_or_kill_switch_again_once_it_can_have_an_effect() {
    for (action, cause) in [(MASS_CANCEL, create_iceberg(9)), (ENGAGE, RELEASE)] {
        let mut allowances = create_filtered_allowances();

        assert_eq!(allowances.count_admitted(1, action), 1);
        assert_eq!(allowances.count_admitted(1, RELEASE), 0);
        assert_eq!(allowances.count_admitted(1, action), 0);
        assert!(allowances.admit_command(&create_request(2, cause), FIRM, NOW));
        assert_eq!(allowances.count_admitted(1, action), 1);
    }
}

#[test]
fn admits_no_ops_again_once_the_allowance_has_refilled() {
    let (mut allowances, cancel) =
        (create_filtered_allowances(), create_request(1, create_cancel(9)));

    assert!(!allowances.admit_command(&cancel, FIRM, NOW + Duration::from_millis(999)));
    assert!(allowances.admit_command(&cancel, FIRM, NOW + Duration::from_secs(1)));
    assert!(!allowances.has_restrictions(NOW + Duration::from_secs(11)));
}

#[test]
fn grants_no_allowance_while_the_disks_are_low_on_space() {
    let mut allowances = Allowances::default();

    let counts = [create_cancel(9), create_cancel(LIVE_ORDER_ID), ENGAGE].map(|action| {
        let command = create_request(1, action);
        let results = (0..1000).map(|_| {
            allowances.check_request(&command, FIRM, true, NOW, find_live_target(&command))
        });
        results.flatten().count() as u32
    });

    assert_eq!(counts, [INITIAL_CREDIT_COUNT, 1, 1]);
}
