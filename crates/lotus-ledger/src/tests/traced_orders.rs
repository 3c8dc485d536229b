//! An operator's cancel of an order that its member keeps replacing.

use super::venue::*;
use super::*;

fn create_replace(order_id: u64, new_order_id: u64, price: u64) -> Action {
    let (order_id, new_order_id) = (OrderId(order_id), OrderId(new_order_id));
    let (side, price, quantity) = (Side::Buy, Price(price), Quantity(1));
    Action::Replace { order_id, new_order_id, side, price, quantity }
}

/// Returns the id of the canceled order, if there is one.
fn apply_action(replay: &mut Replay, action: OperatorAction) -> Option<u64> {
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
    let renames = Vec::from_iter((0..3000).map(|index| match index {
        0 => create_replace(1, 11, 6),
        _ => create_replace(10 + index, 11 + index, 6 + index % 2),
    }));
    let (symbol, session, order_id) = (get_symbol(0), SessionId(10), OrderId(1));
    // The tracker starts after event 3.
    for (actions, sequence, expected) in [
        (&[][..], 3, Some(1)),
        (&[], 2, None),
        (&[replace], 3, Some(1)),
        (&[cancel, take_id], 3, None),
        (&[rename, take_id], 3, Some(2)),
        (&[replace, rename, order, create_replace(2, 3, 8)], 3, Some(3)),
        (&[rename, order, cancel, create_replace(2, 1, 8)], 3, Some(1)),
        (&[replace, cancel, order], 3, None),
        (&[cancel, order, rename], 3, None),
        (&renames, 3, Some(3010)),
    ] {
        let mut replay = create_venue(1);
        apply_commands(&mut replay, [Command::SetRules(5)]);
        let orders = [9, 1, 8].map(|id| create_request(10, 0, create_quote(id, Side::Buy, 5)));
        apply_commands(&mut replay, orders);
        let reference = Sequence(1);
        let miss = OperatorAction::CancelListedOrder { symbol, session, order_id, reference };
        assert_eq!(apply_action(&mut replay, miss), None);

        apply_commands(&mut replay, actions.iter().map(|&action| create_request(10, 0, action)));

        let sequence = Sequence(sequence);
        let action = OperatorAction::CancelTracedOrder { symbol, session, order_id, sequence };
        assert_eq!(apply_action(&mut replay, action), expected, "{:?}", actions.get(..4));
    }
}
