//! The rules of the session layer within one connection.

use crate::fixture::*;
use lotus_fix::{Frame, StoredState, split_frame};

fn take_names(gateway: &mut Gateway) -> Vec<String> {
    gateway
        .take_requests()
        .iter()
        .map(|request| request.label.client_order_id.to_string())
        .collect()
}

#[test]
fn waits_for_the_rest_of_a_frame_and_refuses_a_long_one_without_a_number_in_its_header() {
    let frame = create_frame(&create_order(2, "a"));
    for length in 0..frame.len() {
        assert!(matches!(split_frame(&frame[..length]), Frame::Incomplete), "length {length}");
    }
    let prefix = b"8=FIX.4.4\x019=8193\x01";
    assert!(matches!(split_frame(prefix), Frame::Incomplete));
    assert!(matches!(split_frame(&[&prefix[..], &[b'a'; 512]].concat()), Frame::TooLong));
}

#[test]
fn ignores_garbled_messages_without_counting_them() {
    let mut gateway = Gateway::start();
    let text = String::from_utf8(create_frame(&create_order(2, "a"))).unwrap();
    let garbled = [text.replace("AAPL", "AAPM"), text.replace("AAPL", "A"), "noise".to_owned()];

    gateway
        .send_bytes(&[garbled.concat().as_bytes(), &create_frame(&create_order(2, "b"))].concat());

    assert_eq!(take_names(&mut gateway), ["b"]);
    gateway.expect_messages(&[]);
}

#[test]
fn rejects_an_invalid_message_and_continues() {
    let order = create_order(2, "a");
    for (fields, expected) in [
        (order.replace("|55=AAPL", ""), "371=55|373=1"),
        (format!("{order}|43=Y"), "371=122|373=1"),
        (format!("{order}|1="), "371=1|373=4"),
        (order.replace("54=1", "54=Z"), "371=54|373=5"),
        ("35=q|34=2|11=a|530=9".to_owned(), "371=530|373=5"),
        (create_order(2, &"a".repeat(8100)), "371=11|373=5"),
        (order.replace("100", "1e2"), "371=38|373=6"),
        ("35=ZZ|34=2".to_owned(), "372=ZZ|373=11"),
        (format!("{order}|38=5"), "371=38|373=13"),
        ("35=4|34=2|123=Y|36=2".to_owned(), "371=36|373=5"),
        ("35=2|34=2|7=3|16=2".to_owned(), "371=7|373=5"),
        ("35=4|34=2|123=X|36=9".to_owned(), "371=123|373=5"),
        (format!("{order}|354=4|355=café"), "372=D|371=354|373=6"),
        (format!("{order}|354=999|355=a"), "371=354|373=6"),
        (format!("{order}|354=x|355=a"), "371=354|373=6"),
        (format!("{order}|354=|355=a"), "371=354|373=6"),
        (format!("{order}|58=a|b"), "373=0"),
        (format!("{order}|x=1"), "373=0"),
        (format!("{order}|"), "373=0"),
        (order.replace("|34=", "|90=1|91=ab|34="), "371=90|373=6"),
        (order.replace("35=D", "35="), "371=35|373=4"),
        (order.replace("35=D", "35=é"), "371=35|373=6"),
        (order.replace("35=D|", ""), "371=35|373=1"),
        (format!("{order}|58={}", "a".repeat(9000)), "372=D|371=9|373=5"),
    ] {
        let mut gateway = Gateway::start();
        gateway.send(&fields);
        gateway.send(&create_order(3, "next"));

        gateway.expect_messages(&[&format!("35=3|45=2|{expected}")]);
        assert_eq!(take_names(&mut gateway), ["next"]);
    }
}

#[test]
fn accepts_a_data_field_with_a_delimiter_and_a_length_in_bytes() {
    let mut gateway = Gateway::start();
    gateway.send(&format!("{}|354=10|355=café|38=1", create_order(2, "a")));

    assert_eq!(take_names(&mut gateway), ["a"]);
}

#[test]
fn closes_a_gap_with_a_malformed_message_and_executes_the_cancel_after_it() {
    let mut gateway = Gateway::start();
    gateway.send("35=F|34=3|11=cancel|41=a|55=AAPL|54=1");
    gateway.resend(&format!("{}|354=4|355=café", create_order(2, "b")));

    gateway.expect_messages(&["35=2|7=2", "35=3|45=2|371=354"]);
    assert_eq!(take_names(&mut gateway), ["cancel"]);
}

#[test]
fn logs_out_after_a_serious_error() {
    for (fields, expected) in [
        ("35=0|34=1", &["35=5"][..]),
        ("35=0", &["35=5"]),
        ("35=A|34=2", &["35=5"]),
        ("35=0|34=2|49=8", &["35=3|373=9", "35=5"]),
        ("35=0|34=2|52=20270115-08:02:01", &["35=3|373=10", "35=5"]),
        ("35=0|34=2|43=Y|122=20270115-08:00:01", &["35=3|373=10", "35=5"]),
    ] {
        let mut gateway = Gateway::start();
        gateway.send(fields);

        gateway.expect_messages(expected);
        assert!(gateway.acceptor.is_none());
    }
}

#[test]
fn follows_a_sequence_reset_only_forwards() {
    let mut gateway = Gateway::start();
    gateway.send("35=4|34=99|36=10");
    gateway.send("35=4|34=0|36=9");
    gateway.send(&create_order(10, "a"));

    gateway.expect_messages(&["35=3|373=5"]);
    assert_eq!(take_names(&mut gateway), ["a"]);
}

#[test]
fn sends_heartbeats_then_probes_and_then_logs_out_a_silent_member() {
    let mut gateway = Gateway::start();
    gateway.send("35=1|34=2|112=ping");
    gateway.expect_messages(&["35=0|112=ping"]);
    for (milliseconds, expected) in
        [(29_999, &[][..]), (1, &["35=0"]), (6000, &["35=1"]), (35_999, &["35=0"]), (1, &["35=5"])]
    {
        gateway.advance_time(milliseconds);
        gateway.expect_messages(expected);
    }
}

#[test]
fn closes_gaps_in_both_directions_at_once() {
    let mut gateway = Gateway::start();
    gateway.enter_order(2, "a", 1);
    gateway.send("35=1|34=3|112=ping");
    gateway.take_messages();

    gateway.send("35=2|34=5|7=1|16=0");
    gateway.send(&create_order(6, "c"));
    gateway.expect_messages(&[
        "35=4|34=1|43=Y|123=Y|36=2",
        "35=8|34=2|43=Y|122=20270115-08:00:00.000|11=a|17=0-1-7",
        "35=4|34=3|123=Y|36=4",
        "35=2|34=4|7=4|16=0",
    ]);
    assert_eq!(take_names(&mut gateway), [""; 0]);

    for fields in [&create_order(4, "b"), "35=4|34=5|123=Y|36=6", &create_order(6, "c")] {
        gateway.resend(fields);
    }
    gateway.send(&create_order(7, "d"));
    assert_eq!(take_names(&mut gateway), ["b", "c", "d"]);
    gateway.expect_messages(&[]);
}

#[test]
fn counts_the_deadline_of_a_resent_order_from_its_predecessor() {
    let mut gateway = Gateway::start();
    gateway.advance_time(1);
    gateway.send("35=0|34=2");
    gateway.advance_time(50);
    gateway.send(&create_order(4, "queued"));
    gateway.advance_time(50);
    gateway.resend(&create_order(3, "lost"));

    let times =
        gateway.take_requests().into_iter().map(|request| request.arrival_time / MILLISECOND);
    assert_eq!(Vec::from_iter(times), [2, 52]);
}

#[test]
fn answers_once_when_a_resend_overtakes_its_original() {
    let mut gateway = Gateway::start();
    gateway.advance_time(50);
    gateway.resend(&create_order(3, "a"));
    gateway.send(&create_order(3, "a"));
    gateway.resend("35=4|34=2|123=Y|36=3");
    gateway.resend(&create_order(3, "a"));

    gateway.expect_messages(&["35=2|7=2", "35=j|45=3|379=a|380=4"]);
    assert_eq!(take_names(&mut gateway), [""; 0]);
}

#[test]
fn refuses_a_queued_request_that_a_gap_fill_withdraws() {
    let mut gateway = Gateway::start();
    gateway.send(&create_order(3, "a"));
    gateway.send("35=F|34=4|11=b|41=a|55=AAPL|54=1");
    gateway.send("35=1|34=5|112=ping");
    gateway.resend("35=4|34=2|123=Y|36=9");

    gateway.expect_messages(&["35=2", "379=a|380=4", "379=b|380=4", "112=ping"]);
    assert_eq!(take_names(&mut gateway), [""; 0]);
}

#[test]
fn submits_a_resent_cancel_whose_first_transmission_is_of_unknown_age() {
    let mut gateway = Gateway::start();
    gateway.resend("35=F|34=2|11=b|41=a|55=AAPL|54=1");

    assert_eq!(take_names(&mut gateway), ["b"]);
}

#[test]
fn accepts_a_queued_gap_fill_that_another_gap_fill_overlaps() {
    for (queued_end, expected_number) in [(5, 9), (9, 9), (12, 12)] {
        let mut gateway = Gateway::start();
        gateway.resend(&format!("35=4|34=4|123=Y|36={queued_end}"));
        gateway.resend("35=4|34=2|123=Y|36=9");
        gateway.send(&create_order(expected_number, "a"));

        gateway.expect_messages(&["35=2|7=2"]);
        assert_eq!(take_names(&mut gateway), ["a"]);
    }
}

#[test]
fn asks_again_at_once_when_a_resend_has_a_gap() {
    let mut gateway = Gateway::start();
    gateway.send("35=0|34=6");
    for number in [2, 4, 5] {
        gateway.resend(&create_order(number, "a"));
    }
    gateway.expect_messages(&["35=2|7=2", "35=2|7=3"]);
}

#[test]
fn repeats_a_resend_request_and_then_logs_out() {
    let mut gateway = Gateway::start();
    gateway.send(&create_order(3, "a"));
    for _ in 0..10 {
        gateway.expect_messages(&["35=2|7=2|16=0"]);
        gateway.advance_time(1000);
    }
    gateway.expect_messages(&["35=5"]);
}

#[test]
fn executes_a_cancel_but_no_order_that_is_marked_as_a_possible_resend() {
    let mut gateway = Gateway::start();
    gateway.send(&format!("{}|97=Y", create_order(2, "a")));
    gateway.send("35=F|34=3|97=Y|11=b|41=a|55=AAPL|54=1");

    gateway.expect_messages(&["35=j|379=a|380=0"]);
    assert_eq!(take_names(&mut gateway), ["b"]);
}

#[test]
fn resends_a_reject_instead_of_filling_its_gap() {
    let mut gateway = Gateway::start();
    gateway.send(&create_order(2, "a").replace("1.25", "x"));
    gateway.send(&format!("{}|1=", create_order(3, "b")));
    gateway.take_messages();

    gateway.send("35=2|34=4|7=2|16=0");

    gateway.expect_messages(&["35=3|34=2|43=Y|45=2|371=44", "35=3|34=3|43=Y|45=3|371=1"]);
}

fn start_with_thousand_reports() -> Gateway {
    let mut gateway = Gateway::start();
    let request = gateway.enter_order(2, "a", 1);
    (2..=1000).for_each(|number| gateway.accept_order(&request, number));
    gateway.take_messages();
    gateway
}

#[test]
fn merges_redundant_resend_requests_and_keeps_trading() {
    let mut gateway = start_with_thousand_reports();

    (3..1000).for_each(|number| gateway.send(&format!("35=2|34={number}|7=2|16=0")));
    gateway.send(&create_order(1000, "b"));

    assert_eq!((gateway.take_messages().len(), take_names(&mut gateway).len()), (3000, 1));
    for expected_count in [1000, 0] {
        (0..100).for_each(|_| gateway.advance_time(1));
        assert_eq!(gateway.take_messages().len(), expected_count);
    }
}

#[test]
fn logs_out_when_too_many_different_resend_requests_wait() {
    let mut gateway = start_with_thousand_reports();

    (3..263).for_each(|number| gateway.send(&format!("35=2|34={number}|7={number}|16=0")));

    assert!(gateway.take_messages().last().unwrap().contains("256 ResendRequests are unanswered"));
}

#[test]
fn attaches_no_delayed_logon_of_the_same_whole_second() {
    let log_on = |gateway: &mut Gateway, fields: &str| {
        gateway.context.output.wall_time.0 += 100 * MILLISECOND;
        gateway.log_on(&format!("{fields}|52=20270115-08:00:01"));
    };
    let is_attached =
        |gateway: &Gateway| gateway.acceptor.as_ref().unwrap().get_login_epoch().is_some();
    let mut gateway = Gateway::start();
    gateway.context.output.wall_time.0 += 1000 * MILLISECOND;
    log_on(&mut gateway, "34=4");
    assert!(is_attached(&gateway));

    log_on(&mut gateway, "34=2");
    gateway.expect_messages(&["35=5|34=1"]);

    // Only an engine that still answers may trade.
    log_on(&mut gateway, "34=5");
    gateway.expect_messages(&["35=A", "35=1|112=Logon", "35=2"]);
    assert!(!is_attached(&gateway));
    gateway.resend("35=4|34=1|123=Y|36=6");
    gateway.send("35=0|34=6|112=Logon");
    assert!(is_attached(&gateway));
}

#[test]
fn attaches_no_delayed_logon_from_a_faster_clock() {
    let is_attached =
        |gateway: &Gateway| gateway.acceptor.as_ref().unwrap().get_login_epoch().is_some();
    let mut gateway = Gateway::start();
    gateway.log_on("34=6|52=20270115-08:00:01.000");
    assert!(is_attached(&gateway));

    // The standby has resent messages 3 and 5, which follow these two attempts of the primary.
    for fields in ["34=2|52=20270115-08:00:01.100", "34=4|52=20270115-08:00:01.200"] {
        gateway.log_on(fields);
        assert!(!is_attached(&gateway), "{fields}");
    }
}

#[test]
fn refuses_a_logon_of_the_same_whole_second_that_its_number_does_not_order() {
    let (reset, time) = ("34=1|141=Y", "52=20270115-08:00:01");
    for (live, delayed) in [(reset, reset), ("34=4", reset), (reset, "34=4"), ("34=4", "34=4")] {
        let mut gateway = Gateway::start();
        gateway.context.output.wall_time.0 += 1200 * MILLISECOND;
        gateway.log_on(&format!("{live}|{time}"));
        gateway.context.output.wall_time.0 += 200 * MILLISECOND;
        let checkpoint = gateway.checkpoint.clone();

        gateway.log_on(&format!("{delayed}|{time}"));

        gateway.expect_messages(&["35=5|34=1"]);
        assert_eq!(gateway.checkpoint, checkpoint, "{live}, {delayed}");
        gateway.log_on(&format!("{delayed}|52=20270115-08:00:02"));
        assert!(gateway.take_messages()[0].contains("|35=A|"), "{live}, {delayed}");
    }
}

#[test]
fn orders_logons_of_the_same_whole_second_by_number_whatever_the_clock_offset() {
    for wall_time_ms in [1000, 3500, 6000] {
        let mut gateway = Gateway::start();
        gateway.context.output.wall_time.0 += wall_time_ms * MILLISECOND;
        for number in [2, 4, 6] {
            let fields = format!("34={number}|52=20270115-08:00:03");
            let (mut logon, login_epoch) = (gateway.decode_logon(&fields), gateway.login_epoch);

            logon.check(StoredState { checkpoint: &gateway.checkpoint, login_epoch }).unwrap();

            assert!(logon.epoch > login_epoch, "Logon {number} at {wall_time_ms} ms");
            assert_eq!(logon.epoch / 1_000_000, 1_800_000_003);
            gateway.log_on(&fields);
        }
    }
}

#[test]
fn repeats_the_logon_probe_until_a_reply_arrives() {
    let mut gateway = Gateway::start();
    gateway.log_on("34=9|52=20270115-08:00:01.000");
    gateway.log_on("34=2|52=20270115-08:00:01.100");
    gateway.expect_messages(&["35=A", "35=1|112=Logon", "35=2"]);
    // The gap fill replaces the reply, which was message 3.
    gateway.resend("35=4|34=1|123=Y|36=4");

    for probe_time in [1001 * MILLISECOND, 2001 * MILLISECOND] {
        let acceptor = gateway.acceptor.as_mut().unwrap();
        assert_eq!(acceptor.poll(&mut gateway.context, None), Ok(probe_time));
        assert_eq!(acceptor.get_login_epoch(), None);
        gateway.advance_time(1000);
        gateway.expect_messages(&[&format!("35=1|112=Clock-{probe_time}")]);
    }
    gateway.send("35=0|34=4|112=Clock-2001000000");
    gateway.advance_time(1000);

    gateway.expect_messages(&[]);
    assert!(gateway.acceptor.unwrap().get_login_epoch().is_some());
}

#[test]
fn attaches_at_a_reply_that_arrives_beyond_a_gap() {
    let mut gateway = Gateway::start();
    gateway.log_on("34=9|52=20270115-08:00:01.000");
    gateway.log_on("34=5|52=20270115-08:00:01.100");
    gateway.send("35=0|34=6");
    gateway.resend("35=0|34=7|112=Logon");
    assert_eq!(gateway.acceptor.as_ref().unwrap().get_login_epoch(), None);

    gateway.send("35=0|34=8|112=Logon");

    assert!(gateway.acceptor.unwrap().get_login_epoch().is_some());
}

#[test]
fn attaches_no_delayed_logon_that_a_resend_request_follows() {
    let mut gateway = Gateway::start();
    gateway.log_on("34=6|52=20270115-08:00:01.000");
    gateway.log_on("34=2|52=20270115-08:00:01.100");

    gateway.send("35=2|34=3|7=2|16=0");

    assert_eq!(gateway.acceptor.as_ref().unwrap().get_login_epoch(), None);
    assert!(gateway.take_messages().last().unwrap().contains("|112=Clock-"));
}

#[test]
fn attaches_no_delayed_reset_from_a_faster_clock() {
    let mut gateway = Gateway::start();
    gateway.log_on("34=6|52=20270115-08:00:01.000");
    gateway.context.output.wall_time.0 += 120_000 * MILLISECOND;
    for (index, fields) in ["34=1|141=Y", "34=1|141=Y", "34=3"].into_iter().enumerate() {
        gateway.log_on(&format!("{fields}|52=20270115-08:03:59.00{index}"));
        assert_eq!(gateway.acceptor.as_ref().unwrap().get_login_epoch(), None, "Logon {index}");
    }

    // No clock is fast enough for this one to have been sent before the others.
    gateway.context.output.wall_time.0 += 360_000 * MILLISECOND;
    gateway.log_on("34=1|141=Y|52=20270115-08:08:01.000");
    assert!(gateway.acceptor.unwrap().get_login_epoch().is_some());
}

#[test]
fn compares_a_logon_of_the_same_whole_second_only_with_the_previous_number() {
    let mut gateway = Gateway::start();
    gateway.log_on("34=100|52=20270115-08:00:01");

    for (number, expected) in [(2, "|35=A|"), (4, "|35=A|"), (3, "|35=5|")] {
        gateway.log_on(&format!("34={number}|52=20270115-08:00:02"));
        assert!(gateway.take_messages()[0].contains(expected), "Logon {number}");
    }
}

#[test]
fn names_no_valid_tag_in_the_reject_of_an_invalid_one() {
    let mut gateway = Gateway::start();

    gateway.send("35=0|34=2|-1=x");

    let message = &gateway.take_messages()[0];
    assert!(message.contains("|373=0|") && !message.contains("|371="), "{message}");
    assert!(message.contains("|58=tag 34 is followed by a field without a valid tag|"));
}

#[test]
fn ignores_a_message_whose_third_field_is_not_its_type_and_rejects_its_resend() {
    let mut gateway = Gateway::start();
    let misplaced = create_order(2, "a").replace("35=D|34=2", "34=2|35=D");

    gateway.send(&misplaced);
    gateway.expect_messages(&[]);
    gateway.send(&create_order(3, "b"));
    gateway.resend(&misplaced);

    gateway.expect_messages(&["35=2|7=2", "35=3|45=2|371=35|373=14"]);
    assert_eq!(take_names(&mut gateway), ["b"]);
}

#[test]
fn closes_a_gap_with_the_resend_of_a_message_whose_comp_id_was_wrong() {
    let mut gateway = Gateway::start();
    let order = format!("{}|56=OTHER", create_order(2, "a"));
    gateway.send(&order);
    gateway.log_on("34=3");
    gateway.take_messages();

    gateway.resend("35=4|34=1|123=Y|36=2");
    gateway.resend(&order);
    gateway.send(&create_order(4, "b"));

    gateway.expect_messages(&["35=3|45=2|373=9"]);
    assert_eq!(take_names(&mut gateway), ["b"]);
}
