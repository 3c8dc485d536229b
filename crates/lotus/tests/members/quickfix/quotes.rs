//! Every message about quotes, validated by the stock dictionary.

use super::QuickFix;
use crate::venue::*;
use lotus_types::{Side, Symbol};

#[test]
fn quotes_through_a_trigger_of_the_protection_and_a_failover() {
    let venue = Venue::start();
    let (mut fix, mut taker) = (QuickFix::log_on(&venue), venue.connect_client(1, 1));
    let format_quote = |id: &str, bid: &str| {
        format!("35=i|117={id}|296=1|302=s|304=1|295=1|299=e|55=AAPL|132={bid}|133=101|134=9|135=9")
    };
    fix.exchange_messages("35=a|649=a|55=AAPL|20001=60000|20002=1", "35=AI|649=a|297=0");

    fix.exchange_messages(&format_quote("b", "99.001"), "35=b|117=b|297=5|55=AAPL|134=0|368=8");
    fix.expect_message("35=b|117=b|297=0");
    submit_action(&mut taker, create_order(1, Side::Buy, 4, "101"));
    fix.expect_message("150=F|11=9000000000000000002|37=NONE|54=2|32=4|151=5");
    fix.expect_message("150=4|54=2|151=0");
    let trigger = fix.expect_message("35=AI|297=6");
    let reset = format!("35=a|649=c|55=AAPL|117={}", trigger[&117]);
    fix.exchange_messages(&reset, "35=AI|649=c|297=0");
    fix.exchange_messages(&format_quote("d", "99"), "35=b|117=d|297=0");

    venue.cluster.kill_nodes(&[0]).unwrap();
    while fix.0.read_line() != "logon" {}

    // Unconfirmed reports are repeated, and the cancel is refused until every partition has a leader.
    let mut canceled_sides = Vec::new();
    for attempt in 0.. {
        let id = format!("e{attempt}");
        fix.0.write_line(&format!("35=Z|117={id}|298=4"));
        let outcome = loop {
            let message = fix.receive_message();
            if [117, 379].iter().any(|tag| message.get(tag) == Some(&id)) {
                break message;
            } else if message.get(&58).is_some_and(|text| text.starts_with("MassCancel")) {
                canceled_sides.push(format!("54={}|38={}", message[&54], message[&38]));
            }
        };
        if outcome.get(&297).is_some_and(|status| status == "4") {
            break;
        }
        assert!(attempt < 1000, "{outcome:?}");
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    assert_eq!(canceled_sides, ["54=1|38=9", "54=2|38=9"]);
}

#[test]
fn retains_a_finished_order_through_many_reductions_of_a_traded_quote() {
    let venue = Venue::start();
    let (mut fix, mut taker) = (QuickFix::log_on(&venue), venue.connect_client(1, 1));
    let format_bid = |size| format!("35=i|117=q|296=1|302=s|295=1|299=e|55=AAPL|132=99|134={size}");
    fix.exchange_messages("35=D|11=a|55=AAPL|54=1|38=1|40=2|44=100", "150=0");
    fix.exchange_messages(&format_bid(1000), "297=0");
    submit_action(&mut taker, create_order(1, Side::Sell, 2, "99"));
    fix.expect_message("150=F|11=a|39=2");
    fix.expect_message("150=F|151=999");

    for size in (700..828).rev() {
        fix.exchange_messages(&format_bid(size), "150=5");
        fix.expect_message("297=0");
    }

    fix.exchange_messages("35=H|11=a|55=AAPL|54=1", "150=I|39=2");
}

#[test]
fn follows_a_quote_across_partitions_with_an_invalid_symbol_and_an_invalid_offer() {
    let mut symbols = ["AAPL", "MSFT", "IBM", "F", "T"].map(|it| it.parse::<Symbol>().unwrap());
    symbols.sort_by_key(|symbol| symbol.get_partition(PARTITION_COUNT));
    let venue = Venue::start_with(&symbols, |_| {});
    let (mut fix, [first, .., last]) = (QuickFix::log_on(&venue), symbols);

    fix.0.write_line(&format!(
        "35=i|117=q|293=9|294=9|296=1|302=s|295=3|299=a|55={first}|132=99|133=100.00001|\
         299=b|55=.X|132=1|299=c|55={last}|132=99"
    ));

    fix.expect_message("297=5|55=.X|134=0|368=1");
    fix.expect_message("297=5|55=.X|135=0|368=1");
    let messages = [(); 3].map(|()| fix.expect_message("35=b|117=q"));
    let rejection = messages.iter().find(|message| message[&297] == "5").unwrap();
    assert_eq!(
        [&rejection[&55], &rejection[&135], &rejection[&368]],
        [&first.to_string(), "0", "8"]
    );
    assert_eq!(messages.iter().filter(|message| message[&297] == "10").count(), 2);
    fix.expect_message("35=b|117=q|297=0");
}
