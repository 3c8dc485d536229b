//! Orders that got the id of a quote before rules version 4 reserved it.

use super::venue::{create_mass_cancel, create_new, create_quote, create_request, create_venue};
use super::*;

/// Session 10 has a sell order at 110 with the id of a bid quote, and session 20 one at 120.
fn create_upgraded_venue(is_restarted: bool) -> Replay {
    let mut replay = create_venue(2);
    let terms = (Side::Sell, 110, 5);
    let old_order =
        create_new(OrderId::BID_QUOTE.0, terms, TimeInForce::GoodTillCancel, OrderOptions::NONE);
    let other_order = create_quote(1, Side::Sell, 120);
    let orders = [create_request(10, 1, old_order), create_request(20, 1, other_order)];
    apply_commands(&mut replay, [Command::StartFormat3].into_iter().chain(orders));
    if is_restarted {
        replay = Replay::decode_snapshot(&replay.encode_snapshot(), 1).unwrap();
    }
    apply_commands(&mut replay, [Command::SetRules(4)]);
    replay
}

fn set_request_id(command: Command) -> RequestCommand {
    let Command::Request(request) = command else { unreachable!() };
    RequestCommand { request_id: RequestId(2), ..request }
}

fn is_cancel_of_old_order(report: &Report) -> bool {
    matches!(
        report.kind,
        ReportKind::Canceled { order_id: OrderId::BID_QUOTE, canceled_quantity: Quantity(5), .. }
    )
}

#[test]
fn cancels_an_older_order_with_a_reserved_id_as_a_quote() {
    for is_restarted in [false, true] {
        let mut replay = create_upgraded_venue(is_restarted);
        let cancel = set_request_id(create_mass_cancel(10, CancelScope::Quotes, None, None));

        let reports = apply_commands(&mut replay, [Command::Request(cancel)]).reports;

        assert!(is_cancel_of_old_order(&reports[0]), "{reports:?}");
        assert!(matches!(reports[1].kind, ReportKind::MassCanceled { canceled_count: 1, .. }));
    }
}

#[test]
fn replaces_an_older_order_with_a_reserved_id_by_a_post_only_quote() {
    for (bid_price, expected_rejected_count) in [(115, 0), (120, 1)] {
        let mut replay = create_upgraded_venue(false);
        let entries = Box::new([QuoteEntry {
            symbol: "S1".parse().unwrap(),
            bid_price: Price(bid_price),
            bid_quantity: Quantity(1),
            offer_price: Price(0),
            offer_quantity: Quantity(0),
        }]);
        let (wildcard, action) =
            (create_wildcard_index(PartitionId(0)), Action::create_mass_quote(&*entries));
        let request = set_request_id(create_request(10, wildcard, action));
        let command = Command::MassQuote(Box::new(QuoteCommand { request, entries }));

        let reports = apply_commands(&mut replay, [command]).reports;

        assert!(is_cancel_of_old_order(&reports[0]), "{reports:?}");
        assert!(
            matches!(reports.last().unwrap().kind, ReportKind::MassQuoteApplied { rejected_count, .. }
                if rejected_count == expected_rejected_count),
            "{reports:?}"
        );
        let order_count = replay.ledger.sessions.get(SessionId(10)).unwrap().open_order_count;
        assert_eq!(order_count, u32::from(1 - expected_rejected_count));
    }
}
