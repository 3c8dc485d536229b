//! Resends and filled gaps take several steps, which the member cannot observe.

use crate::fixture::*;
use lotus_types::RefuseReason;

/// Returns a gateway that has sent report 1, 1,000 refusals as the messages 3 to 1,002, and the
/// reports up to `report_count`.
fn start_with_history(report_count: u64) -> Gateway {
    let mut gateway = Gateway::start();
    let request = gateway.enter_order(2, "a", 1);
    let refusal = (RefuseReason::Overloaded, 0);
    for _ in 0..1000 {
        gateway.run(|acceptor, context| {
            acceptor.handle_refusal(context, &request.label, refusal);
            Ok(())
        });
    }
    (2..=report_count).for_each(|number| gateway.accept_order(&request, number));
    gateway.take_messages();
    gateway
}

#[track_caller]
fn expect_answer(gateway: &mut Gateway, expected: impl Iterator<Item = String>) {
    for _ in 0..100 {
        if gateway.acceptor.is_some() {
            gateway.advance_time(1);
        }
    }
    let expected = Vec::from_iter(expected);
    gateway.expect_messages(&Vec::from_iter(expected.iter().map(String::as_str)));
    let reduction_count = gateway.max_reduction_count;
    assert!(reduction_count < 5000, "one step took {reduction_count} reductions");
}

#[test]
fn resends_in_steps_and_ahead_of_new_messages() {
    let mut gateway = start_with_history(1000);

    gateway.send("35=2|34=3|7=2|16=0");
    gateway.send("35=1|34=4|112=new");

    let duplicates = (2..2002).map(|number| format!("34={number}|43=Y"));
    expect_answer(&mut gateway, duplicates.chain(["35=0|34=2002|112=new".to_owned()]));
}

#[test]
fn postpones_a_resend_while_the_caller_should_yield() {
    let mut gateway = start_with_history(1);
    gateway.send("35=2|34=3|7=2|16=0");

    (gateway.context.should_yield, gateway.max_reduction_count) = (true, 0);
    gateway.advance_time(1);
    assert_eq!(gateway.max_reduction_count, 0);

    gateway.context.should_yield = false;
    expect_answer(&mut gateway, (2..1003).map(|number| format!("34={number}|43=Y")));
}

#[test]
fn repeats_responses_in_steps_after_a_rewind_and_can_resend_the_copies() {
    let mut gateway = start_with_history(2000);
    let list_copies = |flags| (3002..4002).map(move |number| format!("35=j|34={number}|{flags}"));

    gateway.send("35=2|34=3|7=2|16=0");
    gateway.send(&create_order(4, "b").replace("1.25", "x"));
    let expected = ["35=4|34=2|36=3002".to_owned()].into_iter().chain(list_copies("97=Y"));
    expect_answer(&mut gateway, expected.chain(["35=3|34=4002".to_owned()]));

    gateway.send("35=2|34=5|7=3002|16=0");
    expect_answer(&mut gateway, list_copies("43=Y|97=Y").chain(["35=3|34=4002|43=Y".to_owned()]));
}

#[test]
fn finishes_a_resend_before_it_answers_a_logout() {
    let mut gateway = start_with_history(1);
    gateway.advance_time(1000);
    gateway.expect_messages(&["35=1|112=1003"]);
    gateway.send("35=0|34=3|112=1003");

    gateway.send("35=2|34=4|7=2|16=1002");
    gateway.send("35=5|34=5");

    let duplicates = (2..1003).map(|number| format!("34={number}|43=Y"));
    expect_answer(&mut gateway, duplicates.chain(["35=5|34=1004".to_owned()]));
}

#[test]
fn sends_the_logout_for_a_violation_during_a_resend() {
    let mut gateway = start_with_history(1);

    gateway.send("35=2|34=3|7=2|16=0");
    gateway.send("35=0|34=1");

    assert!(gateway.take_messages().last().unwrap().contains("MsgSeqNum too low"));
}

#[test]
fn handles_the_messages_after_a_filled_gap_in_steps() {
    let mut gateway = Gateway::start();
    (3..400).for_each(|number| gateway.send(&create_order(number, "a")));
    gateway.expect_messages(&["35=2|7=2"]);

    gateway.resend("35=4|34=2|123=Y|36=3");

    let requests = gateway.take_requests();
    assert!(requests.iter().map(|request| request.label.message_number).eq(3..400));
    gateway.expect_messages(&[]);
    let reduction_count = gateway.max_reduction_count;
    assert!((1..100).contains(&reduction_count), "one step took {reduction_count} reductions");
}
