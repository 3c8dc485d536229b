//! An engine that restarts its numbers on a new date, with a `Logon` whose number is not too low.

use crate::fixture::*;

const TIME: &str = "52=20270116-08:00:00.000";

/// Returns a gateway on the date after a session that has used the numbers 1 and 2.
fn start_next_date() -> Gateway {
    let mut gateway = Gateway::start();
    gateway.send("35=5|34=2");
    gateway.context.output.wall_time.0 += 86_400_000 * MILLISECOND;
    gateway
}

fn resend_order(gateway: &mut Gateway, number: u32) {
    let order = create_order(number, &format!("o{number}"));
    gateway.send(&format!("{order}|{TIME}|43=Y|122=20270116-07:59:59.000"));
}

#[test]
fn answers_the_queued_orders_of_an_engine_that_requests_every_message() {
    for (logon_number, logon_fields) in [(3, ""), (3, "|789=1"), (5, "")] {
        let mut gateway = start_next_date();
        gateway.log_on(&format!("34={logon_number}|{TIME}{logon_fields}"));
        gateway.send(&format!("35=2|34={}|7=1|16=0|{TIME}", logon_number + 1));
        gateway.complete_replay(0);
        assert!(gateway.take_messages().iter().any(|text| text.contains("|7=1|")));

        (1..logon_number).for_each(|number| resend_order(&mut gateway, number));
        gateway.send(&format!("{}|{TIME}", create_order(logon_number + 2, "later")));

        let expected = Vec::from_iter((1..logon_number).map(|it| format!("35=j|379=o{it}")));
        gateway.expect_messages(&Vec::from_iter(expected.iter().map(String::as_str)));
        assert_eq!(gateway.take_requests().len(), 1);
    }
}

#[test]
fn processes_no_message_twice_when_it_requests_the_earlier_ones() {
    let mut gateway = start_next_date();
    gateway.log_on(&format!("34=3|{TIME}"));
    gateway.complete_replay(0);
    gateway.send(&format!("{}|{TIME}", create_order(4, "o4")));
    assert_eq!(gateway.take_requests().len(), 1);
    gateway.send(&format!("35=2|34=5|7=1|16=0|{TIME}"));
    gateway.take_messages();

    [4, 1, 2, 4].into_iter().for_each(|number| resend_order(&mut gateway, number));

    gateway.expect_messages(&["379=o1|380=0", "379=o2|380=0"]);
    assert_eq!(gateway.take_requests(), []);
}

#[test]
fn requests_the_queued_orders_again_after_a_failure() {
    let mut gateway = start_next_date();
    gateway.log_on(&format!("34=3|{TIME}"));
    gateway.send(&format!("35=2|34=4|7=1|16=0|{TIME}"));

    gateway.log_on("34=5|52=20270116-08:00:00.001");

    gateway.expect_messages(&["35=A", "35=2|7=1"]);
}

#[test]
fn requests_nothing_from_an_engine_that_continues_its_numbers() {
    let mut gateway = start_next_date();

    gateway.log_on(&format!("34=3|{TIME}"));

    gateway.expect_messages(&["35=A|34=3"]);
}

#[test]
fn records_no_alias_for_a_skipped_replace_which_may_have_succeeded() {
    for is_after_failure in [false, true] {
        let mut gateway = start_next_date();
        gateway.log_on(&format!("34=3|{TIME}"));
        gateway.send(&format!("35=2|34=4|7=1|16=0|{TIME}"));
        if is_after_failure {
            gateway.log_on("34=5|52=20270116-08:00:00.001");
        }
        gateway.complete_replay(0);

        resend_order(&mut gateway, 1);
        let replace = create_order(2, "o2").replace("35=D", "35=G|41=o1");
        gateway.send(&format!("{replace}|{TIME}|43=Y|122=20270116-07:59:59.000"));

        assert!(gateway.take_messages().iter().any(|text| text.contains("|379=o2|")));
        let effects = &gateway.context.effects;
        let is_recorded = |effect: &_| matches!(effect, lotus_fix::Effect::RecordResend(..));
        assert!(!effects.iter().any(is_recorded), "{effects:?}");
    }
}
