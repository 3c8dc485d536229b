//! The preparations of one order alternate, so none may undo another.

use super::venue::{create_new, create_request, create_venue};
use super::*;
use SelfTradePrevention::{CancelIncoming, CancelResting, Off};
use TimeInForce::{AtTheClose, Day, FillOrKill, GoodTillCancel, ImmediateOrCancel};

const MAX_STEP_COUNT: usize = 1000;

/// Firm 1 has 200 orders on `side`, and firm 2 has `own_count` with `time_in_force`.
fn create_snapshot(
    rules_version: u16,
    side: Side,
    (own_count, time_in_force): (u64, TimeInForce),
) -> Vec<u8> {
    let mut replay = create_venue(1);
    let limits = RiskLimits { max_order_notional: 150, ..RiskLimits::default() };
    let set_limits = Command::Protection(ProtectionCommand::SetDefaultLimits(limits));
    let orders = [(10, 200, Day), (20, own_count, time_in_force)];
    let orders = orders.into_iter().flat_map(|(session, count, time_in_force)| {
        (1..=count).map(move |id| {
            let terms = (side, 10_000 + id % 5, 1);
            create_request(session, 0, create_new(id, terms, time_in_force, OrderOptions::NONE))
        })
    });
    let reports = apply_commands(&mut replay, orders).reports;
    assert_eq!(replay.books.get_book(0).get_order_count(), reports.len());
    apply_commands(&mut replay, [Command::SetRules(rules_version), set_limits]);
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
    for (version, side) in [4, 5].into_iter().flat_map(|it| [(it, Side::Buy), (it, Side::Sell)]) {
        for own_orders in [(0, Day), (1, Day), (1, GoodTillCancel), (300, Day), (1, AtTheClose)] {
            let snapshot = create_snapshot(version, side.get_opposite(), own_orders);
            for time_in_force in [ImmediateOrCancel, FillOrKill] {
                for prevention in [Off, CancelIncoming, CancelResting] {
                    let self_trade_prevention = Some(prevention);
                    let options = OrderOptions { self_trade_prevention, ..OrderOptions::NONE };
                    for price in [None, Some(Price(10_002))] {
                        let (order_id, quantity) = (OrderId(1), Quantity(150));
                        let action =
                            Action::New { order_id, side, price, quantity, time_in_force, options };
                        let is_applied = is_applied_within_step_limit(&snapshot, action);
                        assert!(is_applied, "{action:?} does not end; the firm has {own_orders:?}");
                    }
                }
            }
        }
    }
}

#[test]
fn visits_the_waiting_orders_of_a_firm_for_only_one_of_its_fill_or_kill_orders() {
    let snapshot = create_snapshot(crate::RULES_VERSION, Side::Sell, (5000, AtTheClose));
    let mut replay = Replay::decode_snapshot(&snapshot, 2).unwrap();
    let options = OrderOptions { self_trade_prevention: Some(CancelResting), ..OrderOptions::NONE };
    let purchase = create_new(1, (Side::Buy, 10_004, 20), FillOrKill, options);
    let cancel = Action::Cancel { order_id: OrderId(9000), side: Side::Sell };
    let offer = create_new(9000, (Side::Sell, 10_009, 1), Day, OrderOptions::NONE);
    apply_commands(&mut replay, [create_request(21, 0, purchase)]);
    let start = get_reduction_count();

    let actions = [purchase, offer, cancel, purchase];
    let output = apply_commands(&mut replay, actions.map(|action| create_request(21, 0, action)));

    let reduction_count = get_reduction_count() - start;
    assert_eq!(output.feed.iter().filter(|message| message.is_trade()).count(), 40);
    assert!(reduction_count < 2000, "reduction_count is {reduction_count}");
}
