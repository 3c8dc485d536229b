//! Mass cancels, limits, cancel on disconnect and drop copies.

use crate::history::*;
use lotus_types::*;
use std::time::Duration;

fn add_event(history: &mut History, event: ProtectionEvent) {
    history.journal.push(JournalRecord::Protection(LOG_TIME, event));
}

/// `MAKER` has the live orders 1 and 2, and `TAKER`, of another firm, has the live order 1.
fn create_history(policy: DisconnectPolicy) -> History {
    let mut history = History::new();
    for (session, order_id) in [(MAKER, 1), (MAKER, 2), (TAKER, 1)] {
        let firm = FirmId(session.0);
        add_event(
            &mut history,
            ProtectionEvent::Attached { session, firm, policy, node: lotus_types::NodeId(0) },
        );
        history.submit_request(session, create_order(order_id, Side::Buy, 10_000, 10));
    }
    history
}

#[test]
fn detects_a_mass_cancel_that_misses_an_order_or_takes_another_firms() {
    let cancel_orders = |orders: &[(SessionId, u64)]| {
        let mut history = create_history(DisconnectPolicy::KeepOrders);
        let action = ProtectionAction::MassCancel { scope: CancelScope::Firm, side: None };
        let request = history.send_request(MAKER, Action::Protection(action));
        history.add_output(MAKER, request, Ok(Sequence(0)), &[]);
        for &(session, order_id) in orders {
            history.remove_order(session, order_id, CancelReason::MassCancel);
        }
        let (request_id, canceled_count) = (request.request_id, orders.len() as u64);
        history.add_report(MAKER, ReportKind::MassCanceled { request_id, canceled_count });
        history
    };
    cancel_orders(&[(MAKER, 1), (MAKER, 2)]).assert_correct();
    cancel_orders(&[(MAKER, 1)]).assert_violation("journal report");
    cancel_orders(&[(MAKER, 1), (MAKER, 2), (TAKER, 1)]).assert_violation("journal report");
}

#[test]
fn detects_an_order_that_passes_a_limit() {
    let none = RiskLimits::default();
    for (limits, expected) in [
        (
            RiskLimits {
                max_order_quantity: 20,
                max_order_notional: 20,
                max_open_orders: 3,
                ..none
            },
            None,
        ),
        (RiskLimits { max_order_quantity: 19, ..none }, Some("QuantityLimit")),
        (RiskLimits { max_order_notional: 19, ..none }, Some("NotionalLimit")),
        (RiskLimits { max_open_orders: 2, ..none }, Some("OpenOrderLimit")),
    ] {
        let mut history = create_history(DisconnectPolicy::KeepOrders);
        add_event(&mut history, ProtectionEvent::FirmLimits(FirmId(MAKER.0), Some(limits)));
        // The sale is valued at the best bid of 1.00.
        history.submit_request(MAKER, create_order(3, Side::Sell, 5, 20));
        expected.map_or_else(|| history.assert_correct(), |text| history.assert_violation(text));
    }
}

#[test]
fn detects_an_order_that_passes_a_kill_switch() {
    let mut history = History::new();
    let action = OperatorAction::KillSwitch { firm: FirmId(MAKER.0), is_engaged: true };
    add_event(&mut history, ProtectionEvent::Operator(action));
    history.submit_request(TAKER, create_order(1, Side::Buy, 100, 10));
    history.assert_correct();
    history.submit_request(MAKER, create_order(1, Side::Buy, 100, 10));
    history.assert_violation("KillSwitch");
}

fn create_policy(grace_seconds: u64) -> DisconnectPolicy {
    let grace_period = Duration::from_secs(grace_seconds);
    DisconnectPolicy::CancelOrders(DisconnectTimeouts::new(grace_period, Duration::ZERO))
}

/// Adds a cancel on disconnect of `TAKER` that removes `order_ids`.
fn end_session(mut history: History, order_ids: &[u64]) -> History {
    let event = ProtectionEvent::SessionEnded { session: TAKER, is_revoked: false, is_last: true };
    add_event(&mut history, event);
    for &order_id in order_ids {
        history.remove_order(TAKER, order_id, CancelReason::Disconnected);
    }
    history
}

#[test]
fn detects_a_cancel_on_disconnect_that_is_early_or_unrequested() {
    end_session(create_history(create_policy(0)), &[1]).assert_correct();
    for policy in [DisconnectPolicy::KeepOrders, DisconnectPolicy::Auxiliary, create_policy(1)] {
        end_session(create_history(policy), &[1]).assert_violation("canceled on disconnect");
    }
}

#[test]
fn counts_a_grace_period_from_the_close_only_for_an_attach_that_is_logged_while_offline() {
    let mut history = create_history(create_policy(1));
    let convert_time = |ms: u64| Timestamp(LOG_TIME.0 + ms * 1_000_000);
    let (session, firm, policy) = (SessionId(9), FirmId(9), create_policy(1));
    history.journal.extend(
        [
            (
                2000,
                ProtectionEvent::Attached { session, firm, policy, node: lotus_types::NodeId(0) },
            ),
            (2050, ProtectionEvent::SessionEnded { session, is_revoked: false, is_last: true }),
        ]
        .map(|(ms, event)| JournalRecord::Protection(convert_time(ms), event)),
    );
    for (node, close_ms, reconnect_ms, expected_count) in
        [(0, 1000, 3000, 0), (1, 1000, 3000, 1), (0, 1500, 3000, 1), (0, 500, 1900, 1)]
    {
        let mut recording = lotus_check::Recording::new(1);
        recording.record_offline_interval(
            session,
            lotus_types::NodeId(node),
            convert_time(close_ms)..convert_time(reconnect_ms),
        );
        let options = lotus_check::CheckOptions { has_unrecorded_history: true, ..history.options };
        let partition = PartitionId(0);
        let mut checker = lotus_check::PartitionChecker::new(
            partition,
            recording.get_partition(partition),
            options,
        );

        history.journal.iter().for_each(|record| checker.check_record(record));

        let violations = checker.finish().violations;
        assert_eq!(violations.len(), expected_count, "close at {close_ms} ms: {violations:?}");
    }
}

#[test]
fn detects_a_cancel_on_disconnect_that_an_auxiliary_login_has_changed() {
    let cancel_orders = |order_ids: &[u64]| {
        let mut history = create_history(create_policy(0));
        let (firm, policy) = (FirmId(TAKER.0), DisconnectPolicy::Auxiliary);
        add_event(
            &mut history,
            ProtectionEvent::Attached {
                session: TAKER,
                firm,
                policy,
                node: lotus_types::NodeId(0),
            },
        );
        history.submit_request(TAKER, create_order(2, Side::Buy, 10_000, 10));
        end_session(history, order_ids)
    };
    cancel_orders(&[1]).assert_correct();
    cancel_orders(&[2]).assert_violation("journal report");
    cancel_orders(&[1, 2]).assert_violation("journal report");
}

#[test]
fn detects_a_drop_copy_that_is_misnumbered_or_reaches_another_firm() {
    let receive_copy = |firm, number| {
        let mut history = create_history(DisconnectPolicy::KeepOrders);
        let JournalRecord::Report(session, report) = history.journal[3] else { unreachable!() };
        history.drop_copies.push((FirmId(firm), DropCopy { number, session, report, names: None }));
        history
    };
    receive_copy(MAKER.0, 1).assert_correct();
    receive_copy(MAKER.0, 2).assert_violation("but the journal has");
    receive_copy(MAKER.0, 3).assert_violation("not in the journal");
    receive_copy(TAKER.0, 1).assert_violation("but the journal has");
}
