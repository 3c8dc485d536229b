//! An operator's cancel of an order that its member keeps replacing.

use super::venue::*;
use super::*;

fn create_replace(order_id: u64, new_order_id: u64, price: u64) -> Action {
    let (order_id, new_order_id) = (OrderId(order_id), OrderId(new_order_id));
    let (side, price, quantity) = (Side::Buy, Price(price), Quantity(1));
    Action::Replace { order_id, new_order_id, side, price, quantity }
}

/// Returns the id of the canceled order, if there is one.
fn cancel_order(replay: &mut Replay, order_id: u64, sequence: u64) -> Option<u64> {
    let action = OperatorAction::CancelTracedOrder {
        symbol: get_symbol(0),
        session: SessionId(10),
        order_id: OrderId(order_id),
        sequence: Sequence(sequence),
    };
    let (command_id, observed_ids) = (replay.ledger.applied_index, Default::default());
    let command = ProtectionCommand::OrderedAction { command_id, action, observed_ids };
    match apply_in_slices(replay, &[Command::Protection(command)]).reports[..] {
        [Report { kind: ReportKind::Canceled { order_id, .. }, .. }] => Some(order_id.0),
        _ => None,
    }
}

#[test]
fn cancels_the_traced_order_under_its_latest_id_and_never_another() {
    let (cancel, order) =
        (Action::Cancel { order_id: OrderId(1), side: Side::Buy }, create_quote(1, Side::Buy, 5));
    let (replace, rename) = (create_replace(1, 1, 6), create_replace(1, 2, 7));
    let take_id = create_replace(9, 1, 5);
    // The recording starts after event 3. Order 1 enters with event 2, and order 9 before it.
    for (actions, traced_sequence, expected) in [
        (&[][..], 2, Some(1)),
        (&[replace], 2, None),
        (&[cancel, take_id], 2, None),
        (&[replace, rename, order, create_replace(2, 3, 8)], 4, Some(3)),
        (&[replace, cancel, order], 4, None),
    ] {
        let mut replay = create_venue(1);
        apply_commands(&mut replay, [Command::SetRules(5)]);
        let orders = [9, 1, 8].map(|id| create_request(10, 0, create_quote(id, Side::Buy, 5)));
        apply_commands(&mut replay, orders);
        assert_eq!(cancel_order(&mut replay, 1, 2), None);

        apply_commands(&mut replay, actions.iter().map(|&action| create_request(10, 0, action)));

        assert_eq!(cancel_order(&mut replay, 1, traced_sequence), expected, "{actions:?}");
    }
}

#[test]
#[should_panic(expected = "the replaces have left the recording")]
fn known_issue_console_misses_order_of_active_maker() {
    let mut replay = create_venue(1);
    apply_commands(
        &mut replay,
        [Command::SetRules(5), create_request(10, 0, create_quote(1, Side::Buy, 5))],
    );
    cancel_order(&mut replay, 1, 1);

    let replaces =
        (0..2000).map(|index| create_request(10, 0, create_replace(1, 1, 6 + index % 2)));
    apply_commands(&mut replay, replaces);

    assert_eq!(cancel_order(&mut replay, 1, 1), Some(1), "the replaces have left the recording");
}
