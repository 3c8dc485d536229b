//! Answers about orders that are not live under the id in the request.

use super::QuickFix;
use crate::fix::RawSession;
use crate::venue::*;
use lotus_types::Side;

const BUY: &str = "55=AAPL|54=1|38=9|40=2|44=100";

fn create_cancel(name: &str) -> String {
    format!("35=F|41={name}|11=cancel|55=AAPL|54=1")
}

fn create_status_request(name: &str) -> String {
    format!("35=H|11={name}|55=AAPL|54=1")
}

#[test]
fn reports_the_final_state_of_recent_orders_and_no_state_of_older_ones() {
    let venue = Venue::start();
    let mut fix = QuickFix::log_on(&venue);
    fix.exchange_messages(&format!("35=D|11=a|{BUY}"), "150=0|17=0-1-0");
    fix.exchange_messages(&create_cancel("never"), "35=9|39=8|102=1|37=NONE");
    fix.exchange_messages(&format!("35=G|41=a|11=b|{BUY}"), "150=5");
    fix.exchange_messages(&create_cancel("a"), "35=9|39=0|102=1|37=AAPL-1");
    fix.exchange_messages(&create_status_request("a"), "35=j|379=a|380=1");
    let mut seller = RawSession::log_on(&venue, 1, [1, 1], 1);
    seller.send("D", "11=a|55=AAPL|54=2|38=9|40=2|44=100");
    seller.expect_messages(&["35=A", "150=0|17=0-1-1"]);
    fix.expect_message("150=F|39=2");

    fix.exchange_messages(&format!("35=G|41=b|11=c|{BUY}"), "35=9|39=2|102=0|434=2");
    for name in ["a", "b", "c"] {
        fix.exchange_messages(&create_cancel(name), "35=9|39=2|102=0|37=AAPL-1");
    }
    for index in 0..256 {
        let expected = "150=I|39=2|37=AAPL-1|38=9|14=9|151=0|6=100";
        fix.exchange_messages(&create_status_request("b"), expected);
        fix.exchange_messages(&format!("35=D|11={index}|{BUY}|59=3"), "150=0");
        fix.expect_message("150=4");
    }

    for request in [create_cancel("b"), create_status_request("b")] {
        assert!(!fix.exchange_messages(&request, "35=j|380=1").contains_key(&39));
    }
    fix.exchange_messages(&create_cancel("0"), "35=9|39=4|102=0");
    fix.exchange_messages(&format!("35=D|11=9|{BUY}"), "150=0");
    venue.run_command("admin phase closed", 0);
    venue.run_command("admin end-day", 0);
    fix.expect_message("150=C");
    fix.exchange_messages(&create_status_request("9"), "150=I|39=C");
}

#[test]
fn reports_no_state_of_an_order_from_the_native_protocol() {
    let venue = Venue::start();
    submit_action(&mut venue.connect_client(0, 1), create_order(7, Side::Buy, 9, "100"));
    let mut fix = QuickFix::log_on(&venue);
    fix.expect_message("150=0|11=7");

    let replace = "35=G|41=7|11=b|55=AAPL|54=1|38=9|40=2|44=100.001";
    assert!(fix.exchange_messages(replace, "35=j|380=1")[&58].starts_with("InvalidPrice"));
}

#[test]
fn lists_the_sessions_orders_in_a_mass_status() {
    let venue = Venue::start();
    submit_action(&mut venue.connect_client(1, 1), create_order(7, Side::Buy, 9, "100"));
    let mut fix = QuickFix::log_on(&venue);
    fix.exchange_messages("35=AF|584=none|585=7", "150=I|584=none|912=Y|37=NONE");
    fix.exchange_messages(&format!("35=D|11=a|1=fund|{BUY}"), "150=0");
    fix.exchange_messages("35=D|11=b|55=AAPL|54=2|38=4|40=2|44=101", "150=0");

    for scope in ["585=7", "585=1|55=AAPL"] {
        fix.exchange_messages(
            &format!("35=AF|584=x|{scope}"),
            "150=I|584=x|11=a|1=fund|39=0|151=9",
        );
        fix.expect_message("150=I|584=x|11=b|151=4");
        fix.expect_message("584=x|912=Y");
    }
    fix.exchange_messages("35=AF|584=y|585=7|54=2", "150=I|584=y|11=b");
    fix.expect_message("584=y|912=Y");
    fix.exchange_messages("35=AF|584=z|585=1|55=NOPE", "35=j|372=AF|379=z|380=2");
}

#[test]
fn rejects_unsupported_fields_with_messages_of_the_dictionary_and_the_true_order_status() {
    let venue = Venue::start();
    let mut fix = QuickFix::log_on(&venue);
    fix.exchange_messages(&format!("35=D|11=a|{BUY}|110=0|1138=3|167=CS"), "150=0|111=3");
    for (request, expected) in [
        (&*format!("35=D|11=b|{BUY}|167=OPT|201=1"), "150=8|11=b|103=11"),
        (&format!("35=D|11=b|{BUY}|386=1|336=1|625=4"), "150=8|11=b|103=11"),
        ("35=D|11=b|55=AAPL|54=8|38=9|40=1", "150=8|11=b|54=8"),
        ("35=D|11=b|55=AAPL|54=1|38=9|40=P", "150=8|11=b"),
        ("35=D|11=b|55=RELIANCE.NS|54=1|38=9|40=1", "150=8|11=b|55=RELIANCE.NS|103=1"),
        ("35=F|11=b|41=x|55=RELIANCE.NS|54=1", "35=9|11=b|39=8|102=1"),
        ("35=H|11=x|55=RELIANCE.NS|54=1", "150=I|11=x|39=8"),
        ("35=F|11=b|41=a|55=AAPL|54=1|65=WI", "35=9|11=b|37=AAPL-1|39=0|102=99|434=1"),
        ("35=q|11=b|530=7|1=NOSUCH", "35=r|11=b|531=0"),
        ("35=q|11=b|530=1|55=AAPL|65=WI", "35=r|11=b|531=0"),
        ("35=AF|584=b|585=7|1=NOSUCH", "35=j|379=b|380=0"),
        ("35=G|11=c|41=a|55=AAPL|54=1|38=9|40=P", "35=9|11=c|41=a|39=0|102=99|434=2"),
        // The failed replace's id still names the order.
        ("35=F|11=d|41=c|55=AAPL|54=1", "150=4|11=d|41=a|38=9"),
        ("35=G|11=e|41=a|55=AAPL|54=1|38=9|40=P", "35=9|11=e|39=4|102=0"),
    ] {
        fix.exchange_messages(request, expected);
    }
}
