//! Copies of executed requests under new numbers.

use crate::fixture::*;
use lotus_types::{RejectReason, ReportKind};

const ORDER_TIME: &str = "20270115-08:00:01";
const LATER_TIME: &str = "20270115-08:00:03";

fn send_copy(gateway: &mut Gateway, number: u32, name: &str, original_time: &str) {
    let order = create_order(number, name);
    gateway.send(&format!("{order}|52=20270115-08:00:09|43=Y|122={original_time}"));
}

fn submit_order(
    gateway: &mut Gateway,
    number: u32,
    name: &str,
    time: &str,
) -> lotus_fix::LabeledRequest {
    gateway.send(&format!("{}|52={time}", create_order(number, name)));
    gateway.take_requests()[0]
}

#[test]
fn refuses_no_copy_of_a_request_that_its_connection_has_submitted() {
    for is_reset in [true, false] {
        let mut gateway = Gateway::start();
        if is_reset {
            gateway.log_on(&format!("34=1|141=Y|52={ORDER_TIME}"));
            gateway.complete_replay(0);
            gateway.take_messages();
        }
        submit_order(&mut gateway, 2, "a", ORDER_TIME);

        send_copy(&mut gateway, 3, "a", ORDER_TIME);
        send_copy(&mut gateway, 4, "lost", ORDER_TIME);
        submit_order(&mut gateway, 5, "b", "20270115-08:00:09");
        send_copy(&mut gateway, 6, "a", ORDER_TIME);

        gateway.expect_messages(&["379=a|380=0", "379=lost|380=4", "379=a|380=0"]);
    }
}

#[test]
fn submits_no_copy_of_a_submitted_order_that_fills_a_gap() {
    let mut gateway = Gateway::start();
    submit_order(&mut gateway, 2, "a", ORDER_TIME);
    gateway.send("35=0|34=5");

    send_copy(&mut gateway, 3, "a", ORDER_TIME);
    send_copy(&mut gateway, 4, "garbled", ORDER_TIME);

    gateway.expect_messages(&["35=2", "379=a|380=0"]);
    assert_eq!(gateway.take_requests().len(), 1);
}

#[test]
fn refuses_no_copy_of_the_last_of_many_requests_with_one_sending_time() {
    let mut gateway = Gateway::start();
    for number in 2..2000 {
        submit_order(&mut gateway, number, &format!("o{number}"), ORDER_TIME);
    }

    send_copy(&mut gateway, 2000, "o1999", ORDER_TIME);

    gateway.expect_messages(&["379=o1999|380=0"]);
}

#[test]
fn refuses_no_resent_copy_whose_original_has_a_replayed_report() {
    let mut gateway = Gateway::start();
    let request = submit_order(&mut gateway, 2, "a", ORDER_TIME);
    gateway.log_on("34=6|52=20270115-08:00:05");
    gateway.accept_order(&request, 1);
    gateway.complete_replay(1);
    gateway.take_messages();

    gateway.resend("35=4|34=1|123=Y|36=2");
    send_copy(&mut gateway, 2, "a", ORDER_TIME);
    send_copy(&mut gateway, 3, "a", ORDER_TIME);
    send_copy(&mut gateway, 4, "lost", ORDER_TIME);
    // An engine may give a copy the wrong time.
    send_copy(&mut gateway, 5, "a", LATER_TIME);

    gateway.expect_messages(&["45=3|380=0", "45=4|380=4", "45=5|380=0"]);
}

#[test]
fn refuses_no_resent_copy_whose_original_has_a_confirmed_report() {
    let mut gateway = Gateway::start();
    let request = submit_order(&mut gateway, 2, "a", ORDER_TIME);
    gateway.accept_order(&request, 1);
    gateway.advance_time(1000);
    send_copy(&mut gateway, 3, "a", ORDER_TIME);
    gateway.send(&format!("35=0|34=4|112=3|52={LATER_TIME}"));
    gateway.log_on("34=7|52=20270115-08:00:05");
    assert_eq!(gateway.get_report_number(), 1);
    gateway.complete_replay(1);
    gateway.take_messages();

    send_copy(&mut gateway, 3, "a", ORDER_TIME);
    gateway.resend("35=4|34=4|123=Y|36=5");
    // No earlier connection has received these.
    send_copy(&mut gateway, 5, "a", ORDER_TIME);
    send_copy(&mut gateway, 6, "lost", LATER_TIME);

    gateway.expect_messages(&["45=3|380=0", "45=5|380=0", "45=6|380=4"]);
}

/// Resends the first of `order_count` confirmed orders under a number that no connection has received.
fn resend_lost_copy(order_count: u32, confirmation_time: &str) {
    let mut gateway = Gateway::start();
    for index in 1..=order_count {
        let request = submit_order(&mut gateway, index + 1, &format!("o{index}"), ORDER_TIME);
        gateway.accept_order(&request, index.into());
    }
    gateway.advance_time(1000);
    let number = order_count + 2;
    gateway.send(&format!("35=0|34={number}|112={number}|52={confirmation_time}"));
    gateway.log_on(&format!("34={}|52=20270115-08:00:05", number + 3));
    assert_eq!(gateway.get_report_number(), u64::from(order_count));
    gateway.complete_replay(order_count.into());
    gateway.take_messages();

    gateway.resend(&format!("35=4|34={number}|123=Y|36={}", number + 1));
    send_copy(&mut gateway, number + 1, "o1", ORDER_TIME);
    send_copy(&mut gateway, number + 2, "lost", LATER_TIME);

    gateway.expect_messages(&[&format_dropped_copy(order_count.into(), ""), "379=lost|380=4"]);
}

#[test]
fn refuses_no_lost_copy_of_a_confirmed_order_whatever_the_time_of_its_confirmation() {
    for confirmation_time in [LATER_TIME, ORDER_TIME, "20270115-08:00:00"] {
        for order_count in [1, 16, 17, 2000] {
            resend_lost_copy(order_count, confirmation_time);
        }
    }
}

#[test]
fn cites_no_last_report_while_the_original_of_a_copy_is_in_flight() {
    for flags in [format!("43=Y|122={ORDER_TIME}"), "97=Y".to_owned()] {
        let mut gateway = Gateway::start();
        gateway.send(&format!("{}|52={ORDER_TIME}", create_order(2, "a")));

        gateway.send(&format!("{}|52={LATER_TIME}|{flags}", create_order(3, "a")));
        gateway.expect_messages(&[]);
        let request = gateway.take_requests()[0];
        gateway.accept_order(&request, 1);

        gateway.expect_messages(&["150=0|11=a", &format_dropped_copy(1, "")]);
    }
}

#[test]
fn refuses_no_copy_of_an_order_from_a_faster_clock_than_that_of_the_logon() {
    let mut gateway = Gateway::start();
    let request = submit_order(&mut gateway, 2, "a", LATER_TIME);
    gateway.log_on(&format!("34=1|141=Y|52={ORDER_TIME}"));
    gateway.take_messages();

    send_copy(&mut gateway, 2, "a", LATER_TIME);
    gateway.accept_order(&request, 1);
    gateway.complete_replay(1);

    gateway.expect_messages(&["150=0|11=a", &format_dropped_copy(1, "")]);
}

#[test]
fn refuses_no_lost_cancel_that_is_marked_as_a_possible_resend() {
    let mut gateway = Gateway::start();
    gateway.log_on("34=2");
    gateway.complete_replay(0);
    gateway.take_messages();

    gateway.resend("35=F|34=1|97=Y|11=b|41=a|55=AAPL|54=1");

    gateway.expect_messages(&[&format_dropped_copy(0, "")]);
}

#[test]
fn refuses_a_lost_status_request_that_repeats_a_replayed_one() {
    for fields in ["35=H|11=a|55=AAPL", "35=AF|584=a|585=1|55=AAPL"] {
        let (message_type, body) = fields.split_once('|').unwrap();
        let mut gateway = Gateway::start();
        gateway.send(&format!("{message_type}|34=2|{body}|52={ORDER_TIME}"));
        let request = gateway.take_requests()[0];
        gateway.log_on("34=4|52=20270115-08:00:05");
        let (request_id, order_id) = (request.min_request_id, request.action.get_order_id());
        let kind =
            ReportKind::Rejected { request_id, order_id, reason: RejectReason::UnknownSymbol };
        gateway.deliver_report((request.symbol, Some(request.label)), 1, kind);
        gateway.complete_replay(1);
        gateway.take_messages();

        gateway.resend("35=4|34=1|123=Y|36=3");
        gateway.send(&format!("{message_type}|34=3|{body}|52={LATER_TIME}|43=Y|122={ORDER_TIME}"));

        gateway.expect_messages(&["45=3|380=4"]);
    }
}

#[test]
fn cites_the_last_report_for_a_lost_order_from_the_whole_second_of_a_reset() {
    let (mut gateway, time) = (Gateway::start(), "20270115-08:00:01");
    gateway.send(&format!("{}|52={time}", create_order(2, "a")));
    let request = gateway.take_requests()[0];
    gateway.accept_order(&request, 1);
    gateway.confirm_position(3);
    gateway.log_on(&format!("34=1|141=Y|52={time}"));
    gateway.complete_replay(1);
    gateway.send(&format!("35=0|34=3|52={time}"));
    gateway.take_messages();

    gateway.send(&format!("{}|52={time}|43=Y|122={time}", create_order(2, "b")));

    gateway.expect_messages(&[&format_dropped_copy(1, "")]);
}

/// The `Logon` has an earlier `SendingTime` than the original, as after a clock step or from a second engine.
#[test]
fn submits_no_renumbered_copy_from_an_earlier_connection_with_a_faster_clock() {
    for (is_confirmed, is_replayed) in [(true, true), (false, true), (false, false)] {
        let mut gateway = Gateway::start();
        let request = submit_order(&mut gateway, 2, "a", LATER_TIME);
        gateway.accept_order(&request, 1);
        if is_confirmed {
            gateway.confirm_position(3);
        }
        gateway.log_on(&format!("34=1|141=Y|52={ORDER_TIME}"));
        let replay_reports = |gateway: &mut Gateway| {
            if !is_confirmed {
                gateway.accept_order(&request, 1);
            }
            gateway.complete_replay(1);
        };
        if is_replayed {
            replay_reports(&mut gateway);
        }

        gateway.send(&format!("35=0|34=3|52={LATER_TIME}"));
        send_copy(&mut gateway, 2, "a", LATER_TIME);

        assert_eq!(gateway.take_requests(), [], "{is_confirmed} {is_replayed}");
        if !is_replayed {
            replay_reports(&mut gateway);
        }
        let answer = gateway.take_messages().pop().unwrap();
        assert!(answer.contains("|380=0|") && answer.contains("last_report=1"), "{answer}");
    }
}
