//! The reduction of a quote that has traded.

use super::venue::{create_new, create_request, create_venue};
use super::*;

fn create_offer_quote(request_id: u64, quantity: u64) -> Command {
    let entries = Box::new([QuoteEntry {
        symbol: "S0".parse().unwrap(),
        bid_price: Price(0),
        bid_quantity: Quantity(0),
        offer_price: Price(101),
        offer_quantity: Quantity(quantity),
    }]);
    let (wildcard, action) =
        (create_wildcard_index(PartitionId(0)), Action::create_mass_quote(&*entries));
    let Command::Request(request) = create_request(10, wildcard, action) else { unreachable!() };
    let request = RequestCommand { request_id: RequestId(request_id), ..request };
    Command::MassQuote(Box::new(QuoteCommand { request, entries }))
}

/// Returns the open quantity of a quote that has traded 3 and is then set to `quantity`, under a
/// new lot size of 10.
fn reduce_quote(rules_version: u16, quantity: u64) -> Option<u64> {
    let mut replay = create_venue(1);
    let purchase = create_new(1, (Side::Buy, 101, 3), TimeInForce::Day, OrderOptions::NONE);
    let commands = [
        Command::SetRules(rules_version),
        Command::Market(MarketCommand::SetRules(TradingRules::default())),
        create_offer_quote(1, 50),
        create_request(20, 0, purchase),
        create_listing(0, 10),
        create_offer_quote(2, quantity),
    ];

    apply_commands(&mut replay, commands);

    let quote = replay.books.get_book(0).get_order(SessionId(10), OrderId::OFFER_QUOTE);
    quote.map(|quote| quote.open_quantity.0)
}

#[test]
fn checks_the_open_quantity_against_a_new_lot_size_from_rules_version_5() {
    for (rules_version, quantity, expected) in
        [(4, 20, None), (4, 17, Some(17)), (5, 20, Some(20)), (5, 17, None)]
    {
        let actual = reduce_quote(rules_version, quantity);
        assert_eq!(actual, expected, "quantity {quantity} under rules version {rules_version}");
    }
}

#[test]
#[should_panic(expected = "a quote of whole lots is rejected")]
fn known_issue_unfinalized_upgrade_keeps_old_rules() {
    assert_eq!(reduce_quote(4, 20), Some(20), "a quote of whole lots is rejected");
}
