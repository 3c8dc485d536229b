use super::filter::INITIAL_CREDIT_COUNT;
use super::meter::Charge;
use super::*;
use crate::leader::admission::{self, find_live_id};
use crate::testing::{TestLog, create_iceberg, create_request};
use lotus_ledger::{OutputSink, RoutedReport};
use lotus_types::{
    Action, AppliedRequest, CancelScope, OrderId, ProtectionAction, RiskGroupId, Side,
};

const NOW: Time = Time(1 << 40);
const FIRM: FirmId = FirmId(1);
const LIVE_ORDER_ID: u64 = 1;
const MASS_CANCEL: Action =
    Action::Protection(ProtectionAction::MassCancel { scope: CancelScope::Firm, side: None });
const ENGAGE: Action = Action::Protection(ProtectionAction::KillSwitch { is_engaged: true });
const RELEASE: Action = Action::Protection(ProtectionAction::KillSwitch { is_engaged: false });

impl OutputSink for Meter {
    fn handle_overload(
        &mut self,
        _: lotus_types::GatewayId,
        command: &lotus_ledger::RequestCommand,
    ) {
        self.add_charge(command.session);
    }

    fn handle_request(&mut self, request: &AppliedRequest) {
        Meter::handle_request(self, request);
    }

    fn handle_report(&mut self, routed: &RoutedReport) {
        Meter::handle_report(self, routed.session, &routed.report.kind);
    }
}

fn create_cancel(order_id: u64) -> Action {
    Action::Cancel { order_id: OrderId(order_id), side: Side::Sell }
}

fn find_live_target(command: &RequestCommand) -> Option<Target> {
    admission::find_live_target(command, FIRM, &lotus_ledger::Replay::new(1).ledger, |order_id| {
        order_id.0 == LIVE_ORDER_ID || order_id == OrderId::OFFER_QUOTE
    })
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
    let mut allowances = Allowances::default();
    allowances.charge_firm(FIRM, 11_000, Duration::ZERO, NOW);
    assert_eq!(allowances.count_admitted(1, create_cancel(9)), INITIAL_CREDIT_COUNT);
    allowances
}

#[test]
fn charges_a_first_request_that_the_listing_of_its_symbol_has_overtaken() {
    let (mut log, mut meter) = (TestLog::new(), Meter::default());
    let request = create_request(2, create_iceberg(1));
    log.append_commands([lotus_ledger::Command::RejectUnlisted("A".parse().unwrap(), request)]);

    let ledger = log.apply_entries(&mut meter).ledger;

    assert!(ledger.sessions.get(SessionId(2)).is_none());
    assert_eq!(Vec::from_iter(meter.drain_charges(&ledger)), [(FirmId(2), 1)]);
}

#[test]
fn charges_the_repetitions_of_a_cancel_and_a_mass_cancel_as_no_ops() {
    let (mut log, mut meter) = (TestLog::new(), Meter::default());
    log.append_actions(1, (1..=101).map(create_iceberg));
    log.append_actions(1, [create_cancel(1), MASS_CANCEL, MASS_CANCEL, create_cancel(1), ENGAGE]);

    log.apply_entries(&mut meter);

    assert_eq!(meter.charges, [Charge { session: SessionId(1), count: 3 }]);
}

#[test]
fn creates_no_debt_when_a_standby_applies_a_backlog() {
    let mut allowances = Allowances::default();
    for seconds in (0..60).rev() {
        allowances.charge_firm(FIRM, 800, Duration::from_secs(seconds), NOW);
    }

    assert!(!allowances.has_restrictions(NOW));
}

#[test]
fn refuses_none_of_two_million_requests_per_second_whose_cancels_are_often_too_late() {
    let mut allowances = Allowances::default();
    for step in 0..600 {
        let now = NOW + Duration::from_micros(500) * step;
        for action in (2..502).map(create_iceberg).chain((2..502).map(create_cancel)) {
            assert!(allowances.admit_command(&create_request(1, action), FIRM, now));
        }
        allowances.charge_firm(FIRM, 50, Duration::ZERO, now);
    }

    assert!(allowances.has_restrictions(NOW + Duration::from_secs(1)));
}

#[test]
fn takes_no_live_order_behind_a_duplicated_id_for_the_target_of_a_cancel() {
    use lotus_ledger::renames::{ChainState, NewIdState};
    let order_id = OrderId(LIVE_ORDER_ID);

    let targets = [NewIdState::Unused, NewIdState::Ended].map(|state| {
        let state = ChainState { report_number: 0, links: vec![(1, state)], is_incomplete: false };
        let mut cancel = create_request(1, create_cancel(9));
        (cancel.previous_order_ids, cancel.chain_state) = ([order_id].into(), Some(state.into()));
        find_live_target(&cancel)
    });

    assert_eq!(targets, [Some(Target::Order(order_id)), None]);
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

#[test]
fn finds_the_native_order_with_a_high_id_that_a_fix_cancel_names() {
    use lotus_types::{ClientOrderId, RequestKind, RequestLabel};
    let native_id = OrderId(1 << 63);
    let hashed_id = native_id.hash_decimal_name().unwrap();
    let mut cancel = create_request(1, create_cancel(hashed_id.0));
    cancel.label = Some(Box::new(lotus_types::EncodedRequestLabel::from(&RequestLabel {
        kind: RequestKind::Cancel,
        message_number: 1,
        side: None,
        client_order_id: Default::default(),
        original_client_order_id: ClientOrderId::from(&native_id.0.to_string()).unwrap(),
        account: Default::default(),
    })));

    let actual =
        [native_id, hashed_id, OrderId(1)].map(|live_id| find_live_id(&cancel, |id| id == live_id));

    assert_eq!(actual, [Some(native_id), Some(hashed_id), None]);
}

fn create_group_switch(risk_group: u32, is_engaged: bool) -> Action {
    let risk_group = RiskGroupId(risk_group);
    Action::Protection(ProtectionAction::GroupKillSwitch { risk_group, is_engaged })
}

#[test]
fn admits_one_cancel_of_live_quotes_in_each_instrument_and_scope() {
    let mut allowances = create_filtered_allowances();
    let wildcard = lotus_ledger::create_wildcard_index(lotus_types::PartitionId(0));

    let counts = [0, 1, wildcard].map(|instrument| {
        [Some(Side::Buy), Some(Side::Sell), None].map(|side| {
            let action = ProtectionAction::MassCancel { scope: CancelScope::Quotes, side };
            let command =
                RequestCommand { instrument, ..create_request(1, Action::Protection(action)) };
            (0..10).filter(|_| allowances.admit_command(&command, FIRM, NOW)).count()
        })
    });

    assert_eq!(counts, [[0, 1, 1], [0, 1, 1], [1, 1, 1]]);
}

#[test]
fn admits_one_permitted_engagement_of_each_risk_group_until_its_release() {
    let mut allowances = create_filtered_allowances();

    let counts = [0, 1, 2, 1].map(|id| allowances.count_admitted(1, create_group_switch(id, true)));

    assert_eq!(counts, [0, 1, 1, 0]);
    for is_engaged in [false, true] {
        let command = create_request(1, create_group_switch(1, is_engaged));
        assert!(allowances.admit_command(&command, FIRM, NOW));
    }
}

#[test]
fn charges_and_limits_every_unthrottled_request_in_an_unlisted_symbol() {
    let (mut allowances, mut meter) = (create_filtered_allowances(), Meter::default());
    let actions = [create_cancel(1), Action::QUOTE_CANCEL, ENGAGE, create_group_switch(1, true)];
    for action in actions {
        let (request_id, symbol) = (Default::default(), "A".parse().unwrap());
        meter.handle_request(&AppliedRequest {
            timestamp: Default::default(),
            session: SessionId(2),
            firm: FIRM,
            request: lotus_types::Request { request_id, symbol, action },
            restated_terms: None,
            outcome: Err(lotus_types::RejectReason::UnknownSymbol),
        });
    }

    let results = (0..1000).map(|_| allowances.check_no_op(SessionId(2), FIRM, NOW));

    assert_eq!(results.flatten().count() as u32, INITIAL_CREDIT_COUNT);
    assert_eq!(meter.charges, [Charge { session: SessionId(2), count: 4 }]);
}
