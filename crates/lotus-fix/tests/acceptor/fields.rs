//! Fields that change the meaning of a request.

use crate::fixture::*;
use lotus_types::*;

const ORDER: &str = "35=D|34=2|11=a|55=AAPL|54=1|38=100|40=2|44=1.25";
const CANCEL: &str = "35=F|34=2|11=a|41=o|55=AAPL|54=1";
const REPLACE: &str = "35=G|34=2|11=a|41=o|55=AAPL|54=1|38=100|40=2|44=1.25";
const STATUS: &str = "35=H|34=2|11=a|55=AAPL";
const MASS_CANCEL: &str = "35=q|34=2|11=a|530=1|55=AAPL";
const MASS_STATUS: &str = "35=AF|34=2|584=a|585=1|55=AAPL";
/// The first field of each case is the unsupported one.
const OTHER_INSTRUMENTS: &str = "65=WI 167=OPT|201=1 167=FUT 201=0 202=150 200=202703 461=OCXXXX \
    460=2 231=100 48=MSFT|22=8 711=1|311=MSFT 100=XNAS";
const OTHER_TERMS: &str = "40=P 54=8 44=1.00001 44=-1 38=0.5 59=5 432=20270230 18=G 111=0 \
    99=1 152=500 625=4|386=1|336=1 336=PRE 1138=0 1138=5|111=10 1084=3 63=1 64=20270120 423=1 854=1 \
    236=4 114=Y 847=1 1100=1 2362=x 117=q 126=20270115-09:00:00";

/// Returns `request` with `changes` in place of its own fields of those tags.
fn change_fields(request: &str, changes: &str) -> String {
    let is_kept = |field: &&str| changes.split('|').all(|change| get_tag(change) != get_tag(field));
    Vec::from_iter(request.split('|').filter(is_kept).chain([changes])).join("|")
}

fn get_tag(field: &str) -> &str {
    field.split_once('=').unwrap().0
}

fn send_changed(request: &str, changes: &str) -> Gateway {
    let mut gateway = Gateway::start();
    gateway.send(&change_fields(request, changes));
    gateway
}

#[track_caller]
fn expect_rejection(request: &str, changes: &str, expected: &str) {
    let mut gateway = send_changed(request, changes);
    let text = String::from_utf8(gateway.context.output.bytes.clone()).unwrap();
    assert!(text.contains(&format!(": tag {} ", get_tag(changes))), "{changes}: {text}");
    gateway.expect_messages(&[expected]);
    assert_eq!(gateway.take_requests(), [], "{changes}");
}

#[test]
fn rejects_an_order_for_another_instrument_or_on_other_terms() {
    for changes in OTHER_INSTRUMENTS.split(' ').chain(OTHER_TERMS.split(' ')) {
        expect_rejection(ORDER, changes, "35=8|150=8|39=8|11=a|55=AAPL");
    }
    expect_rejection(ORDER, "54=8", "150=8|54=8|38=100|103=11");
    for changes in ["110=4294967296", "528=X", "2964=4", "99=0|40=4"] {
        expect_rejection(ORDER, changes, "35=8|150=8|39=8|11=a");
    }
    expect_rejection(ORDER, "44=1|40=1", "150=8");
    expect_rejection(&ORDER.replace("|38=100", ""), "152=500", "150=8");
    send_changed(&ORDER.replace("|44=1.25", ""), "40=2").expect_messages(&["150=8|11=a"]);
}

#[test]
fn rejects_a_quote_request_for_another_instrument_or_session() {
    let mass_quote = "35=i|34=2|117=q|296=1|302=s|311=AAPL|295=2|299=1|55=MSFT|48=MSFT|22=8|\
        132=1|134=1|299=2|55=AAPL|132=1|134=1";
    for request in [mass_quote, "35=Z|34=2|117=q|298=1|55=AAPL", "35=a|34=2|649=q|55=AAPL"] {
        for fields in ["65=WI", "167=OPT", "202=150", "48=IBM|22=8", "336=PRE", "64=20270120"] {
            let mut gateway = Gateway::start();
            gateway.send(&format!("{request}|{fields}"));
            gateway.expect_messages(&["35=3|45=2"]);
            assert_eq!(gateway.take_requests(), [], "{request}|{fields}");
        }
        let mut gateway = Gateway::start();
        gateway.send(&format!("{request}|48=AAPL|22=8|167=CS|336=1"));
        assert_eq!(gateway.take_requests().len(), 1, "{request}");
    }
}

#[test]
fn rejects_a_mass_request_with_a_filter() {
    for changes in OTHER_INSTRUMENTS.split(' ').chain(["1=NOSUCH", "625=4", "59=1", "1462=T"]) {
        expect_rejection(MASS_CANCEL, changes, "35=r|11=a|530=1|531=0|532=0|533=0");
        expect_rejection(MASS_STATUS, changes, "35=j|372=AF|379=a|380=0");
    }
    expect_rejection(MASS_CANCEL, "55=AAPL|530=7", "35=r|530=7|531=0|532=0");
    expect_rejection(MASS_CANCEL, "530=6", "35=r|530=6|531=0|532=0");
    expect_rejection(MASS_STATUS, "585=8", "35=j|379=a|380=0");
    expect_rejection(STATUS, "65=WI", "35=j|372=H|379=a|380=0");
}

#[test]
fn rejects_a_symbol_or_an_id_that_no_order_can_have() {
    for (request, expected) in [
        (ORDER, "150=8|11=a|55=RELIANCE,NS|103=1"),
        (CANCEL, "35=9|11=a|41=o|39=8|102=1|434=1"),
        (REPLACE, "35=9|11=a|41=o|39=8|102=1|434=2"),
        (STATUS, "150=I|11=a|39=8|103=1"),
        (MASS_CANCEL, "35=r|11=a|531=0|532=1"),
        (MASS_STATUS, "35=j|379=a|380=2"),
    ] {
        expect_rejection(request, "55=RELIANCE,NS", expected);
    }
    let name = "a".repeat(41);
    expect_rejection(ORDER, &format!("11={name}"), &format!("150=8|11={name}"));
    expect_rejection(CANCEL, &format!("11={name}"), &format!("35=j|379={name}|380=0"));
    expect_rejection(CANCEL, &format!("41={name}"), &format!("35=9|41={name}|39=8"));
}

#[test]
fn submits_only_a_status_request_for_an_unsupported_cancel_or_replace() {
    let cancels = OTHER_INSTRUMENTS.split(' ').map(|changes| (CANCEL, changes));
    let replaces = OTHER_INSTRUMENTS.split(' ').chain(OTHER_TERMS.split(' ')).chain([
        "40=1|44=0",
        "40=4",
        "110=5",
    ]);
    for (request, changes) in cancels.chain(replaces.map(|changes| (REPLACE, changes))) {
        let [actual] = send_changed(request, changes).take_requests()[..] else {
            panic!("expected one request for {changes}")
        };

        let order_id = OrderId::from_client_order_id("o");
        assert_eq!(actual.action, Action::Protection(ProtectionAction::OrderStatus { order_id }));
        let (is_replace, tag) = (request == REPLACE, get_tag(changes).parse().unwrap());
        assert_eq!(actual.label.kind, RequestKind::Unsupported { is_replace, tag });
    }
}

#[test]
fn accepts_values_that_change_nothing() {
    let get_action = |request, changes| send_changed(request, changes).take_requests()[0].action;
    let description = "167=CS|461=ESXXXX|48=US0378331005|22=4|207=XNAS|453=1|448=T|447=D|452=11";
    for request in [ORDER, CANCEL, REPLACE, STATUS, MASS_CANCEL, MASS_STATUS] {
        assert_eq!(get_action(request, description), get_action(request, "58=x"));
    }
    let defaults = "110=0|99=0.00|211=0|63=0|423=2|854=0|114=N|386=1|336=1|21=1|15=USD|18=1 E";
    for request in [ORDER, REPLACE] {
        assert_eq!(get_action(request, defaults), get_action(request, "58=x"));
    }
    let iceberg = get_action(ORDER, "111=10|18=6");
    assert_ne!(iceberg, get_action(ORDER, "18=6"));
    assert_eq!(get_action(ORDER, "1138=10|18=1 6"), iceberg);
}

#[test]
fn repeats_a_rejection_for_a_resend_unless_an_earlier_release_executed_the_original() {
    for is_executed in [false, true] {
        let original = send_changed(ORDER, "58=x").take_requests()[0];
        let (mut gateway, rejection) =
            (send_changed(ORDER, "201=1"), "150=8|17=R1800000000000000-2-7");
        gateway.expect_messages(&[rejection]);
        gateway.log_on("34=3");
        gateway.resend("35=4|34=1|123=Y|36=2");
        gateway.take_messages();

        gateway.resend(&change_fields(ORDER, "201=1"));
        if is_executed {
            gateway.accept_order(&original, 1);
        }
        gateway.complete_replay(is_executed.into());

        gateway.expect_messages(&[if is_executed { "150=0" } else { rejection }]);
    }
}
