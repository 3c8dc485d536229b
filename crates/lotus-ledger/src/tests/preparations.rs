//! The preparations of one order alternate, so none may undo another.

use super::venue::{create_new, create_request, create_venue};
use super::*;
use SelfTradePrevention::{CancelIncoming, CancelResting, Off};
use TimeInForce::{Day, FillOrKill, GoodTillCancel, ImmediateOrCancel};

const MAX_STEP_COUNT: usize = 1000;

/// Firm 1 has 200 orders on `side`, and firm 2 has `own_count` with `time_in_force` among them.
fn create_snapshot(side: Side, own_count: u64, time_in_force: TimeInForce) -> Vec<u8> {
    let mut replay = create_venue(1);
    let limits = RiskLimits { max_order_notional: 150, ..RiskLimits::default() };
    let set_limits = Command::Protection(ProtectionCommand::SetDefaultLimits(limits));
    let orders = [(10, 200), (20, own_count)].into_iter().flat_map(|(session, count)| {
        (1..=count).map(move |id| {
            let terms = (side, 10_000 + id % 5, 1);
            create_request(session, 0, create_new(id, terms, time_in_force, OrderOptions::NONE))
        })
    });
    let reports = apply_commands(&mut replay, orders).reports;
    assert_eq!(replay.books.get_book(0).get_order_count(), reports.len());
    apply_commands(&mut replay, [Command::SetRules(crate::RULES_VERSION), set_limits]);
    let (session, login) = (SessionId(22), Login { epoch: 1, token: 1 });
    let attach = Attach {
        session,
        firm: FirmId(2),
        login,
        policy: Default::default(),
        last_report_number: 0,
    };
    apply_commands(&mut replay, [Command::Attach(GatewayId(0), attach.into())]);
    replay.encode_snapshot()
}

fn is_applied_within_step_limit(snapshot: &[u8], action: Action) -> bool {
    let (mut replay, mut output) =
        (Replay::decode_snapshot(snapshot, 2).unwrap(), Output::default());
    let (index, data) = create_entry(&replay, [create_request(22, 0, action)]);
    let Replay { ledger, books, .. } = &mut replay;
    let is_applied = (0..MAX_STEP_COUNT).any(|_| {
        ledger.apply_entry_slice(index, &data, books, &mut output, || true).unwrap();
        ledger.applied_index == index
    });
    assert_eq!(output.reports.is_empty(), !is_applied, "{action:?} was dropped");
    is_applied
}

#[test]
fn completes_every_kind_of_order_with_and_without_resting_orders_of_its_firm() {
    for side in [Side::Buy, Side::Sell] {
        for (own_count, own_kind) in [(0, Day), (1, Day), (1, GoodTillCancel), (300, Day)] {
            let snapshot = create_snapshot(side.get_opposite(), own_count, own_kind);
            for time_in_force in [ImmediateOrCancel, FillOrKill] {
                for prevention in [Off, CancelIncoming, CancelResting] {
                    let self_trade_prevention = Some(prevention);
                    let options = OrderOptions { self_trade_prevention, ..OrderOptions::NONE };
                    for price in [None, Some(Price(10_002))] {
                        let (order_id, quantity) = (OrderId(1), Quantity(150));
                        let action =
                            Action::New { order_id, side, price, quantity, time_in_force, options };
                        let is_applied = is_applied_within_step_limit(&snapshot, action);
                        assert!(is_applied, "{action:?} does not end; own_count is {own_count}");
                    }
                }
            }
        }
    }
}
