//! Mass quotes, and the answers that name a quote or an unlisted instrument.

use crate::fixture::*;
use lotus_fix::{Effect, LabeledRequest};
use lotus_types::*;

fn format_mass_quote(number: u32, entries: &[impl AsRef<str>]) -> String {
    let fields = String::from_iter(entries.iter().map(|it| format!("|299=e|{}", it.as_ref())));
    format!("35=i|34={number}|117=q|293=10|294=10|296=1|302=s|295={}{fields}", entries.len())
}

fn take_entries(gateway: &mut Gateway) -> Vec<QuoteEntry> {
    let get_entries = |effect| match effect {
        Effect::SubmitQuotes(_, entries) => entries,
        _ => Vec::new(),
    };
    gateway.context.effects.drain(..).flat_map(get_entries).collect()
}

fn deliver_outcome(gateway: &mut Gateway, request: &LabeledRequest, number: u64) {
    let kind = ReportKind::MassQuoteApplied {
        request_id: request.min_request_id,
        entry_count: 1,
        rejected_count: 0,
        first_feed_number: 1,
        feed_message_count: 1,
    };
    gateway.deliver_report((request.symbol, Some(request.label)), number, kind);
}

#[test]
fn submits_a_side_with_an_invalid_price_so_that_only_this_side_is_rejected() {
    for fields in ["132=4.14999|133=4.2", "132=4.1|133=4.20001", "132=-1|133=4.2|135=10"] {
        let mut gateway = Gateway::start();

        gateway.send(&format_mass_quote(2, &[format!("55=AAPL|{fields}")]));

        let [entry] = take_entries(&mut gateway)[..] else { panic!("{fields} has no entry") };
        let prices = [entry.bid_price, entry.offer_price];
        assert_eq!([entry.bid_quantity, entry.offer_quantity], [Quantity(10); 2], "{fields}");
        assert_eq!(prices.iter().filter(|it| (Price(1)..=Price::MAX).contains(it)).count(), 1);
        assert!(!entry.rejects_both_sides(5), "{fields}");
    }
}

#[test]
fn rejects_only_the_entry_whose_symbol_no_instrument_can_have() {
    let mut gateway = Gateway::start();
    let fields = format_mass_quote(2, &["55=AAPL|132=1", "55=.AAPL|132=1"]);
    let rejections = ["35=b|117=q|297=5|55=.AAPL|134=0|368=1", "35=b|55=.AAPL|135=0|368=1"];

    gateway.send(&fields);

    gateway.expect_messages(&rejections);
    assert_eq!(take_entries(&mut gateway).len(), 1);
    gateway.log_on("34=3");
    gateway.take_messages();
    gateway.resend("35=4|34=1|123=Y|36=2");
    gateway.resend(&fields);
    gateway.expect_messages(&rejections);
}

#[test]
fn answers_a_quote_request_without_any_valid_symbol_like_one_for_an_unlisted_symbol() {
    let mut gateway = Gateway::start();

    gateway.send(&format_mass_quote(2, &["55=.A|132=1"]));
    gateway.send("35=Z|34=3|117=z|298=1|55=.A");
    gateway.send("35=a|34=4|649=a|55=.A");

    gateway.expect_messages(&[
        "35=b|131=R1800000000000000-2-7-0|297=5|134=0",
        "35=b|131=R1800000000000000-2-7-1|297=5|135=0",
        "35=b|131=R1800000000000000-2-7|117=q|297=0",
        "35=j|379=z|380=2",
        "35=j|379=a|380=2",
    ]);
    assert_eq!(gateway.take_requests(), []);
}

#[test]
fn acknowledges_each_part_of_a_mass_quote_at_the_position_of_its_report() {
    let mut gateway = Gateway::start_with(2);
    let symbols = Symbol::list_probes(2);
    gateway.send(&format_mass_quote(2, &[0, 1].map(|it| format!("55={}|132=1", symbols[it]))));
    let requests = gateway.take_requests();
    let fill = ReportKind::Executed {
        sequence: Sequence(2),
        order_id: OrderId::BID_QUOTE,
        side: Side::Buy,
        price: Price(Price::SCALE),
        quantity: Quantity(10),
        open_quantity: Quantity(0),
        executed_quantity: Quantity(10),
        average_price: AveragePrice::default(),
        liquidity: Liquidity::Maker,
    };

    deliver_outcome(&mut gateway, &requests[0], 1);
    gateway.deliver_report((symbols[0], None), 2, fill);

    // Neither message waits for the other partition.
    gateway.expect_messages(&["35=b|131=0-1-7|117=q|297=10", "35=8|150=F|32=10"]);
}

#[test]
fn repeats_no_part_of_a_mass_quote_that_an_earlier_release_may_have_delivered_silently() {
    let (mut gateway, symbols) = (Gateway::start_with(2), Symbol::list_probes(2));
    gateway.send(&format_mass_quote(2, &[0, 1].map(|it| format!("55={}|132=1", symbols[it]))));
    let Some(Effect::SubmitQuotes(request, _)) = gateway.context.effects.pop_front() else {
        panic!("the mass quote was not submitted");
    };
    gateway.take_requests();
    gateway.log_on("34=3");
    gateway.take_messages();

    deliver_outcome(&mut gateway, &request, 1);

    gateway.expect_messages(&[]);
}

#[test]
fn never_says_that_a_quote_has_not_existed() {
    let (mut gateway, order_id) = (Gateway::start(), OrderId::BID_QUOTE);
    for (number, fields) in (2..).zip([
        format!("35=H|11={order_id}"),
        format!("35=F|11=c|41={order_id}"),
        format!("35=G|11=r|41={order_id}|38=1|40=2|44=1"),
    ]) {
        gateway.send(&format!("{fields}|34={number}|55=AAPL|54=1"));
        let request = gateway.take_requests()[0];
        let (request_id, reason) = (request.min_request_id, RejectReason::UnknownOrder);

        let kind = ReportKind::Rejected { request_id, order_id, reason };
        gateway.deliver_report((request.symbol, Some(request.label)), number - 1, kind);

        gateway.expect_messages(&["35=j|380=1"]);
    }
}

fn reject_symbol(gateway: &mut Gateway, request: &LabeledRequest, number: u64) {
    let (request_id, order_id) = (request.min_request_id, request.action.get_order_id());
    let kind = ReportKind::Rejected { request_id, order_id, reason: RejectReason::UnknownSymbol };
    gateway.deliver_report((request.symbol, Some(request.label)), number, kind);
}

/// The process remembers only one of two such names, which differ in their last character.
#[test]
fn names_each_unlisted_series_in_its_rejection() {
    let (mut gateway, names) = (Gateway::start(), ["XA 270115C160", "XA 270115C165"]);
    gateway.send(&format_mass_quote(2, &names.map(|name| format!("55={name}|132=1"))));
    let Some(Effect::SubmitQuotes(quote, entries)) = gateway.context.effects.pop_front() else {
        panic!("the mass quote was not submitted");
    };
    gateway.send(&create_order(3, "a").replace("AAPL", "XB 270115C160"));
    gateway.send(&create_order(4, "b").replace("AAPL", "XB 270115C165"));
    let order = gateway.take_requests()[0];

    let (request_id, reason) = (quote.min_request_id, RejectReason::UnknownSymbol);
    let kind = ReportKind::QuoteRejected { request_id, entry_index: 0, side: Side::Buy, reason };
    gateway.deliver_report((entries[0].symbol, Some(quote.label)), 1, kind);
    reject_symbol(&mut gateway, &order, 2);

    gateway.expect_messages(&["299=XA 270115C160|55=XA 270115C160", "11=a|55=XB 270115C160"]);
}
