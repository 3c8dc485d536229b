//! Mass quotes and their protection, natively and over FIX.

use crate::common::run_lotus;
use crate::fix::RawSession;
use crate::venue::*;
use lotus_client::{Client, Outcome, SessionEvent};
use lotus_testing::{TIMEOUT, retry_until_ok};
use lotus_types::*;

/// The first two are one product, and the third is in another partition.
const NAMES: [&str; 3] = ["AAPL 270115C150", "AAPL 270115P150", "S2"];

fn start_venue() -> (Venue, [Symbol; 3]) {
    let symbols = NAMES.map(|name| name.parse::<Symbol>().unwrap());
    let partitions = symbols.map(|symbol| symbol.get_partition(PARTITION_COUNT));
    assert!(partitions[0] == partitions[1] && partitions[0] != partitions[2], "{partitions:?}");
    (Venue::start_with(&symbols, |_| {}), symbols)
}

fn create_entry(symbol: Symbol, [bid, offer]: [&str; 2], quantity: u64) -> QuoteEntry {
    let [bid_price, offer_price] = [bid, offer].map(|text| Price::parse_decimal(text).unwrap());
    let (bid_quantity, offer_quantity) = (Quantity(quantity), Quantity(quantity));
    QuoteEntry { symbol, bid_price, bid_quantity, offer_price, offer_quantity }
}

/// Sends the `entries` of one partition until they are applied, and returns the reports before the outcome.
fn submit_quotes(client: &mut Client, entries: &[QuoteEntry]) -> Vec<ReportKind> {
    let mut reports = Vec::new();
    retry_until_ok(|| {
        let request_id = client.send_quotes(entries).map_err(|it| it.to_string())?[0].0.request_id;
        loop {
            let event = client.receive(TIMEOUT).unwrap().expect("no outcome arrived");
            match (event.get_resolved_request_id() == Some(request_id), event) {
                (true, SessionEvent::Report { .. }) => return Ok(()),
                (true, event) => return Err(format!("{event:?}")),
                (_, SessionEvent::Report { report, .. }) => reports.push(report.kind),
                _ => {}
            }
        }
    });
    reports
}

fn submit_request(client: &mut Client, symbol: Symbol, action: Action) -> ReportKind {
    retry_until_ok(|| match client.submit(symbol, action, TIMEOUT).unwrap() {
        Outcome::Report(report) => Ok(report.kind),
        outcome => Err(format!("{action:?} got {outcome:?}")),
    })
}

#[test]
fn breaks_the_trade_of_a_replaced_quote_and_exports_what_the_quotes_did() {
    let (venue, [symbol, ..]) = start_venue();
    let [mut maker, mut taker] = [0, 1].map(|session| venue.connect_client(session, 0));
    submit_quotes(&mut maker, &[create_entry(symbol, ["99", "101"], 10)]);
    submit_request(&mut taker, symbol, create_order(1, Side::Buy, 4, "101"));

    let reports = submit_quotes(&mut maker, &[create_entry(symbol, ["102", "103"], 10)]);
    venue.run_operator_command(&format!("admin break-trade {} 4", symbol.format_key()), 0);

    let (reason, canceled_quantity) = (CancelReason::QuoteUpdate, Quantity(6));
    assert!(
        matches!(reports[..], [
            ReportKind::Executed { order_id: OrderId::OFFER_QUOTE, .. },
            ReportKind::Canceled { reason: actual, canceled_quantity: quantity, .. },
        ] if (actual, quantity) == (reason, canceled_quantity)),
        "{reports:?}"
    );
    let ReportKind::TradeBroken(broken) = receive_report(&mut maker).kind else { panic!() };
    assert_eq!((broken.is_canceled, broken.remaining_quantity), (true, canceled_quantity));
    venue.cluster.stop().unwrap();
    let export = run_lotus("journal export --kind commands", venue.directory.path(), 0);
    let actions = Vec::from_iter(export.lines().skip(1).filter_map(|row| row.split(',').nth(3)));
    assert_eq!(
        actions,
        ["mass_quote", "new", "new", "new", "mass_quote", "cancel", "new", "replace"]
    );
}

#[test]
fn quotes_protects_and_cancels_over_fix() {
    let (venue, symbols) = start_venue();
    let (mut maker, mut taker) =
        (RawSession::log_on(&venue, 0, [0, 0], 1), venue.connect_client(1, 0));
    let [call, put, other] = NAMES;
    let format_entry = |name, bid| format!("299=e|55={name}|132={bid}|133=101|134=10|135=10");
    let entries = [(call, "99"), (put, "99.00001"), (other, "99"), ("UNLISTED", "0")]
        .map(|(name, bid)| format_entry(name, bid));

    maker.send("a", &format!("649=limits|55={call}|20001=60000|20002=1"));
    maker.expect_messages(&["35=A", "35=AI|649=limits|117=0|297=0"]);
    maker.send("i", &format!("117=q1|296=1|302=s|295=4|{}", entries.join("|")));
    maker.expect_messages(&[
        &format!("35=b|117=q1|297=5|55={put}|134=0|368=8"),
        "35=b|117=q1|297=5|55=UNLISTED|134=0|368=1",
        "35=b|117=q1|297=5|55=UNLISTED|135=0|368=1",
    ]);
    maker.expect_messages(&["35=b|117=q1|297=0"]);

    submit_request(&mut taker, symbols[0], create_order(1, Side::Buy, 4, "101"));
    maker.expect_messages(&[
        &format!("150=F|55={call}|54=2|32=4|151=6"),
        &format!("150=4|55={call}|54=1|58=QuoteProtection"),
        &format!("150=4|55={call}|54=2|58=QuoteProtection"),
        &format!("150=4|55={put}|54=2|58=QuoteProtection"),
    ]);
    let trigger = maker.receive_message().unwrap();
    assert!(trigger.contains("|35=AI|") && trigger.contains("|297=6|"), "{trigger}");
    let trigger_id = trigger.split('|').find(|field| field.starts_with("117=")).unwrap();
    maker.send("a", &format!("649=reset|55={put}|{trigger_id}"));
    maker.expect_messages(&["35=AI|649=reset|117=0|297=0"]);

    maker.send("i", &format!("117=q2|296=1|302=s|295=2|{}", entries[0]));
    maker.expect_messages(&["35=3|371=295"]);
    maker.send("Z", "117=z|298=4");
    maker.expect_messages(&[&format!("150=4|55={other}|54=1"), &format!("150=4|55={other}|54=2")]);
    maker.expect_messages(&["35=b|117=z|297=4"]);
}
