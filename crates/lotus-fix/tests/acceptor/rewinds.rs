//! Reports that are sent again, and the messages that must follow them.

use crate::fixture::*;
use lotus_fix::{Effect, LabeledRequest};
use lotus_types::*;

/// Delivers the status of the unfilled order 1 as the report `number`. `is_last` ends a list.
fn deliver_status(gateway: &mut Gateway, request: &LabeledRequest, number: u64, is_last: bool) {
    let kind = ReportKind::OrderStatus {
        request_id: if is_last { request.min_request_id } else { RequestId(0) },
        order_id: OrderId(1),
        side: Side::Buy,
        price: Price(1),
        open_quantity: Quantity(100),
        executed_quantity: Quantity(0),
        average_price: AveragePrice::default(),
        time_in_force: TimeInForce::Day,
        stop_price: Price(0),
        expire_date: Default::default(),
    };
    gateway.deliver_report((request.symbol, Some(request.label)), number, kind);
}

fn deliver_fill(gateway: &mut Gateway, order_id: u64, number: u64) {
    let kind = ReportKind::Executed {
        sequence: Sequence(number),
        order_id: OrderId(order_id),
        side: Side::Buy,
        price: Price(1),
        quantity: Quantity(100),
        open_quantity: Quantity(0),
        executed_quantity: Quantity(100),
        average_price: AveragePrice::default(),
        liquidity: Liquidity::Maker,
    };
    gateway.deliver_report(("AAPL".parse().unwrap(), None), number, kind);
}

fn submit_request(gateway: &mut Gateway, fields: &str) -> LabeledRequest {
    gateway.send(fields);
    gateway.take_requests()[0]
}

#[test]
fn repeats_confirmed_reports_on_the_next_connection_after_a_gap_fill_over_them() {
    for has_next_expected in [false, true] {
        let mut gateway = Gateway::start_with_confirmed_order();
        if has_next_expected {
            gateway.log_on("34=3|789=2");
        } else {
            gateway.log_on("34=3");
            gateway.send("35=2|34=4|7=2|16=0");
        }
        gateway.advance_time(1);
        gateway.expect_messages(&["35=A", "35=4|34=2"]);

        gateway.log_on("34=5");

        assert_eq!(gateway.get_report_number(), 0);
        gateway.expect_messages(&["35=A", "35=2|7=3"]);
    }
}

#[test]
fn sends_no_gap_fill_over_confirmed_reports_until_the_lower_position_is_stored() {
    let mut gateway = Gateway::start_with_confirmed_order();
    gateway.log_on("34=3");
    gateway.is_cut_off = true;

    gateway.send("35=2|34=4|7=2|16=0");
    gateway.advance_time(100);

    gateway.expect_messages(&["35=A"]);
}

#[test]
fn answers_replay_complete_once_and_only_after_the_rewound_reports_or_their_expiry() {
    for is_expired in [false, true] {
        let mut gateway = Gateway::start_with_confirmed_order();
        gateway.log_on("34=3");
        gateway.complete_replay(1);
        gateway.send("35=2|34=4|7=2|16=0");
        gateway.send("35=1|34=5|112=ReplayComplete");
        gateway.expect_messages(&["35=A", "35=4"]);

        if is_expired {
            gateway.run(|acceptor, context| {
                acceptor.handle_expiry(context, PartitionId(0), 1, None);
                Ok(())
            });
        } else {
            deliver_fill(&mut gateway, 1, 1);
        }
        gateway.advance_time(1);

        let first = if is_expired { "35=B" } else { "150=F|97=Y" };
        gateway.expect_messages(&[first, "35=0|112=ReplayComplete"]);
    }
}

#[test]
fn ends_a_rewound_list_after_its_reports_and_confirms_nothing_before() {
    for is_ended_before_rewind in [true, false] {
        let mut gateway = Gateway::start_with(2);
        gateway.run(|acceptor, context| {
            acceptor.handle_replay_complete(context, PartitionId(1), 0);
            Ok(())
        });
        gateway.send("35=AF|34=2|584=list|585=7");
        let [first, second] = gateway.take_requests()[..] else { panic!("expected two parts") };
        let deliver_first_part = |gateway: &mut Gateway| {
            (1..=1100).for_each(|number| deliver_status(gateway, &first, number, number == 1100));
        };
        deliver_first_part(&mut gateway);
        if is_ended_before_rewind {
            deliver_status(&mut gateway, &second, 1, true);
        }
        gateway.take_messages();

        gateway.send("35=2|34=3|7=2|16=0");
        assert_eq!(gateway.context.effects, [Effect::Rewind(vec![0, 0])]);
        deliver_status(&mut gateway, &second, 1, true);
        gateway.advance_time(2000);
        gateway.expect_messages(&["35=4|34=2", "150=I|39=0"]);
        deliver_first_part(&mut gateway);

        let mut expected = vec!["150=I|39=0|97=Y"; 1100];
        expected.extend(["912=Y|584=list", "35=1"]);
        gateway.expect_messages(&expected);
    }
}

#[test]
fn confirms_no_position_inside_a_list() {
    let mut gateway = Gateway::start_with_confirmed_order();
    let request = submit_request(&mut gateway, "35=AF|34=4|584=list|585=1|55=AAPL");
    (2..=5000).for_each(|number| deliver_status(&mut gateway, &request, number, number == 5000));
    gateway.confirm_position(5);

    gateway.log_on("34=6");

    assert_eq!(gateway.get_report_number(), 1);
}

/// Delivers the rejection of a cancel or replace as the report `number`.
fn deliver_rejection(gateway: &mut Gateway, request: &LabeledRequest, number: u64) {
    let (request_id, order_id) = (request.min_request_id, request.action.get_order_id());
    let kind = ReportKind::Rejected { request_id, order_id, reason: RejectReason::UnknownOrder };
    gateway.deliver_report((request.symbol, Some(request.label)), number, kind);
}

#[test]
fn confirms_no_position_after_a_repeated_cancel_rejection_until_the_replay_ends() {
    let mut gateway = Gateway::start();
    let request = submit_request(&mut gateway, "35=F|34=2|11=c|41=1|55=AAPL|54=1");
    gateway.log_on("34=1|141=Y");
    deliver_rejection(&mut gateway, &request, 1);
    // A connection that starts after the rejection would not know that the member has applied it.
    gateway.confirm_position(2);
    gateway.log_on("34=2");
    assert_eq!(gateway.get_report_number(), 0);
    deliver_rejection(&mut gateway, &request, 1);
    gateway.take_messages();

    deliver_fill(&mut gateway, 1, 2);
    gateway.expect_messages(&["150=F|11=1", "150=I|11=1|39=2|14=100|151=0|97=Y"]);
    gateway.complete_replay(2);
    deliver_fill(&mut gateway, 1, 3);
    gateway.expect_messages(&["150=F"]);

    gateway.confirm_position(3);
    gateway.log_on("34=4");
    assert_eq!(gateway.get_report_number(), 3);
}

#[test]
fn restates_an_order_after_the_duplicate_of_its_cancel_rejection() {
    for (has_label, end_number) in [(false, 2), (false, 3), (true, 2), (true, 3)] {
        let mut gateway = Gateway::start();
        let request = submit_request(&mut gateway, "35=F|34=2|11=c|41=1|55=AAPL|54=1");
        gateway.order_label = has_label.then(|| create_label(1));
        deliver_rejection(&mut gateway, &request, 1);
        deliver_fill(&mut gateway, 1, 2);
        gateway.order_label = has_label.then(|| create_label(2));
        deliver_fill(&mut gateway, 2, 3);
        gateway.confirm_position(3);

        gateway.send(&format!("35=2|34=4|7=2|16={end_number}"));

        let mut expected = ["35=9|43=Y", "150=F|43=Y"][..end_number - 1].to_vec();
        expected.push("34=6|150=I|17=RS1800000000000000-6-7|39=2|14=100|151=0|97=Y");
        gateway.expect_messages(&expected);
        // The connection may have failed before the restatement.
        gateway.log_on("34=5");
        assert_eq!(gateway.get_report_number(), 0);
    }
}

#[test]
fn starts_a_resend_with_many_outdated_cancel_rejections_in_bounded_time() {
    for (order_count, expected_effects) in [(128, vec![]), (500, vec![Effect::Rewind(vec![0])])] {
        let mut gateway = Gateway::start();
        let request = submit_request(&mut gateway, "35=F|34=2|11=c|41=1|55=AAPL|54=1");
        for index in 1..=500 {
            gateway.order_label = Some(create_label(index % order_count));
            deliver_rejection(&mut gateway, &request, 2 * index - 1);
            deliver_fill(&mut gateway, 1, 2 * index);
        }

        gateway.send("35=2|34=3|7=2|16=0");

        assert_eq!(gateway.context.effects, expected_effects);
        assert!(gateway.max_reduction_count < 7000, "{}", gateway.max_reduction_count);
    }
}

fn create_label(sequence: u64) -> OrderLabel {
    OrderLabel {
        client_order_id: ClientOrderId::from("a").unwrap(),
        entry_sequence: Sequence(sequence),
        price: None,
        has_executed: false,
        account: Account::default(),
        terms: None,
    }
}

#[test]
fn restates_an_order_that_has_changed_since_its_repeated_cancel_rejection() {
    // The order is live under the named id or another one, or is entered only later.
    for (fields, is_live) in [
        ("35=G|34=2|41=1|38=1|40=2|44=1", true),
        ("35=F|34=2|41=9", true),
        ("35=F|34=2|41=1", false),
    ] {
        let mut gateway = Gateway::start();
        let request = submit_request(&mut gateway, &format!("{fields}|11=c|55=AAPL|54=1"));
        gateway.log_on("34=1|141=Y");
        gateway.order_label = is_live.then(|| create_label(1));
        deliver_rejection(&mut gateway, &request, 1);
        gateway.take_messages();

        for order_id in [1, 2] {
            gateway.order_label = Some(create_label(order_id));
            deliver_fill(&mut gateway, order_id, order_id + 1);
        }

        gateway.expect_messages(&["150=F", "150=I|39=2|14=100|151=0|97=Y", "150=F"]);
    }
}

#[test]
fn repeats_the_summary_of_a_mass_cancel_with_its_id_and_time() {
    let mut gateway = Gateway::start();
    let request = submit_request(&mut gateway, "35=q|34=2|11=m|530=7");
    let kind = ReportKind::MassCanceled { request_id: request.min_request_id, canceled_count: 1 };
    let read_summary = |gateway: &mut Gateway| {
        gateway.deliver_report((request.symbol, Some(request.label)), 1, kind);
        let text = gateway.take_messages().pop().unwrap();
        text[text.find("|37=").unwrap()..text.find("|10=").unwrap()].to_owned()
    };
    let original = read_summary(&mut gateway);

    gateway.context.output.wall_time.0 += 1000 * MILLISECOND;
    gateway.log_on("34=3|52=20270115-08:00:01.000");

    assert_eq!(read_summary(&mut gateway), original);
}

#[test]
fn replaces_the_summary_of_an_earlier_connection_once_in_each_rewind() {
    for (fields, expected) in [
        ("35=q|34=2|11=m|530=7", &["35=j|379=m|380=0|97=Y"][..]),
        ("35=AF|34=2|584=l|585=7", &["584=l|11=1", "35=j|379=l|380=0|97=Y"]),
    ] {
        let mut gateway = Gateway::start();
        let request = submit_request(&mut gateway, fields);
        let kind =
            ReportKind::MassCanceled { request_id: request.min_request_id, canceled_count: 3 };
        let deliver_outcome = |gateway: &mut Gateway| match request.label.kind.is_mass_status() {
            true => deliver_status(gateway, &request, 1, true),
            false => gateway.deliver_report((request.symbol, Some(request.label)), 1, kind),
        };
        deliver_outcome(&mut gateway);
        gateway.confirm_position(3);
        gateway.log_on("34=4");
        gateway.complete_replay(1);

        gateway.send("35=2|34=5|7=2|16=0");
        gateway.take_messages();
        deliver_outcome(&mut gateway);
        gateway.expect_messages(expected);

        exceed_stored_reports(&mut gateway);
        gateway.send("35=2|34=6|7=2|16=0");
        gateway.take_messages();
        deliver_outcome(&mut gateway);
        exceed_stored_reports(&mut gateway);
        let mut messages = gateway.take_messages();
        messages.retain(|text| {
            ["|35=j|", "|35=r|", "|912=Y|"].iter().any(|field| text.contains(field))
        });
        assert_eq!(messages.len(), 1, "{messages:?}");
    }
}

#[test]
fn repeats_the_outcome_of_a_mass_quote_before_the_fills_of_its_quotes() {
    let mut gateway = Gateway::start();
    let fields = "35=i|34=2|117=q|296=1|302=s|295=1|299=e|55=AAPL|132=1|134=100";
    let request = submit_request(&mut gateway, fields);
    let deliver_reports = |gateway: &mut Gateway| {
        let kind = ReportKind::MassQuoteApplied {
            request_id: request.min_request_id,
            entry_count: 1,
            rejected_count: 0,
            first_feed_number: 1,
            feed_message_count: 1,
        };
        gateway.deliver_report((request.symbol, Some(request.label)), 1, kind);
        exceed_stored_reports(gateway);
    };
    deliver_reports(&mut gateway);
    gateway.send("35=2|34=3|7=2|16=0");
    gateway.take_messages();

    deliver_reports(&mut gateway);

    let messages = gateway.take_messages();
    let outcomes = messages.iter().enumerate().filter(|(_, text)| text.contains("|117=q|297=0|"));
    assert_eq!(Vec::from_iter(outcomes.map(|(index, _)| index)), [0]);
}

/// Delivers so many reports after number 1 that a `ResendRequest` for it needs a rewind.
fn exceed_stored_reports(gateway: &mut Gateway) {
    (2..1100).for_each(|number| deliver_fill(gateway, number, number));
}

fn complete_replays(gateway: &mut Gateway, number: u64) {
    gateway.run(|acceptor, context| {
        (0..2)
            .for_each(|index| acceptor.handle_replay_complete(context, PartitionId(index), number));
        Ok(())
    });
}

/// Delivers the outcome of a mass cancel in the partition `index` as its report `number`.
fn deliver_canceled_count(
    gateway: &mut Gateway,
    request: &LabeledRequest,
    (index, number): (u16, u64),
    canceled_count: u64,
) {
    let request_id = RequestId(request.min_request_id.0 + u64::from(index));
    let symbol = Symbol::create_wildcard(PartitionId(index));
    let kind = ReportKind::MassCanceled { request_id, canceled_count };
    gateway.deliver_report((symbol, Some(request.label)), number, kind);
}

#[test]
fn ends_a_rewound_request_only_after_every_part_although_the_rewind_restarts() {
    let mut gateway = Gateway::start_with(2);
    complete_replays(&mut gateway, 0);
    let request = submit_request(&mut gateway, "35=q|34=2|11=m|530=7");
    let deliver_part =
        |gateway: &mut Gateway, index| deliver_canceled_count(gateway, &request, (index, 1), 3);
    (0..2).for_each(|index| deliver_part(&mut gateway, index));
    gateway.confirm_position(3);
    gateway.log_on("34=4");
    complete_replays(&mut gateway, 1);

    let first_index = "AAPL".parse::<Symbol>().unwrap().get_partition(2).0;
    for number in [5, 6] {
        gateway.send(&format!("35=2|34={number}|7=2|16=0"));
        deliver_part(&mut gateway, first_index);
        exceed_stored_reports(&mut gateway);
    }
    assert!(!gateway.take_messages().concat().contains("|379=m|"));

    deliver_part(&mut gateway, 1 - first_index);
    gateway.expect_messages(&["35=j|379=m|380=0"]);
}

#[test]
fn repeats_a_status_report_with_its_exec_id() {
    let mut gateway = Gateway::start();
    let request = submit_request(&mut gateway, "35=H|34=2|11=1|55=AAPL");
    let expected = ["150=I|39=0|17=0-1-7|198=0-1-7", "150=F|17=0-2-7"];
    let deliver_reports = |gateway: &mut Gateway| {
        gateway.take_messages();
        deliver_status(gateway, &request, 1, true);
        deliver_fill(gateway, 1, 2);
        gateway.expect_messages(&expected);
    };
    deliver_reports(&mut gateway);

    gateway.send("35=2|34=3|7=2|16=0");
    gateway.expect_messages(&expected);

    gateway.log_on("34=4");
    deliver_reports(&mut gateway);
}

#[test]
fn repeats_the_answer_to_a_dropped_copy_only_after_the_reports_that_it_cites() {
    let mut gateway = Gateway::start();
    let request = gateway.enter_order(2, "a", 1);
    gateway.send(&format!("{}|97=Y", create_order(3, "a")));
    exceed_stored_reports(&mut gateway);
    gateway.take_messages();

    gateway.send("35=2|34=4|7=2|16=0");
    gateway.expect_messages(&["35=4"]);
    gateway.accept_order(&request, 1);
    exceed_stored_reports(&mut gateway);

    assert!(gateway.take_messages().last().unwrap().contains(&format_dropped_copy(1, "")));
}

#[test]
fn ends_a_replayed_request_that_lacks_a_part_and_is_not_resent() {
    let mut gateway = Gateway::start_with(2);
    let request = submit_request(&mut gateway, "35=q|34=2|11=m|530=7");
    gateway.log_on("34=1|141=Y");
    deliver_canceled_count(&mut gateway, &request, (0, 1), 3);
    gateway.expect_messages(&["35=A"]);

    complete_replays(&mut gateway, 1);

    gateway.expect_messages(&["35=j|379=m|380=0"]);
}

#[test]
fn ends_every_one_of_many_rewound_requests() {
    let mut gateway = Gateway::start();
    let mut request = submit_request(&mut gateway, "35=q|34=2|11=m|530=7");
    gateway.complete_replay(5000);
    gateway.confirm_position(3);
    gateway.log_on("34=4");
    gateway.send("35=2|34=5|7=1|16=0");

    for number in 1..=5000 {
        request.label.message_number = number;
        deliver_canceled_count(&mut gateway, &request, (0, number.into()), 1);
    }
    (0..200).for_each(|_| gateway.advance_time(1));

    assert_eq!(gateway.take_messages().concat().matches("|58=NotRepeated:").count(), 5000);
}

#[test]
fn ends_a_rewound_mass_cancel_that_a_partition_never_executed() {
    let mut gateway = Gateway::start_with(2);
    complete_replays(&mut gateway, 0);
    let request = submit_request(&mut gateway, "35=q|34=2|11=m|530=7");
    gateway.log_on("34=3");
    deliver_canceled_count(&mut gateway, &request, (0, 1), 3);
    gateway.run(|acceptor, context| {
        acceptor.handle_replay_complete(context, PartitionId(0), 1);
        acceptor.handle_replay_complete(context, PartitionId(1), 0);
        Ok(())
    });
    gateway.take_messages();
    gateway.resend("35=4|34=1|123=Y|36=2");
    gateway.resend("35=q|34=2|11=m|530=7");
    gateway.expect_messages(&["35=r|531=0|533=3"]);
    gateway.confirm_position(4);
    gateway.log_on("34=5");
    assert_eq!(gateway.get_report_number(), 1);
    gateway.send("35=2|34=6|7=2|16=0");

    deliver_canceled_count(&mut gateway, &request, (0, 1), 3);
    gateway.run(|acceptor, context| {
        acceptor.handle_replay_complete(context, PartitionId(0), 1);
        acceptor.handle_replay_complete(context, PartitionId(1), 0);
        Ok(())
    });
    gateway.advance_time(1);

    gateway.expect_messages(&["35=A", "35=2", "35=4", "35=j|372=q|379=m|380=0"]);
}

#[test]
fn repeats_the_end_of_a_list_with_its_exec_id_and_its_whole_count() {
    let mut gateway = Gateway::start();
    let request = submit_request(&mut gateway, "35=AF|34=2|584=list|585=7");
    let deliver_list = |gateway: &mut Gateway, last_number: u64| {
        (last_number + 1..1100).for_each(|number| deliver_status(gateway, &request, number, false));
        gateway.take_messages();
        deliver_status(gateway, &request, 1100, true);
        gateway.expect_messages(&["17=0-1100-7", "912=Y|911=1100|17=R0-2-7|198=R0-2-7"]);
    };
    deliver_list(&mut gateway, 0);

    gateway.send("35=2|34=3|7=10|16=0");
    assert_eq!(gateway.context.effects, [Effect::Rewind(vec![8])]);
    deliver_list(&mut gateway, 8);

    gateway.log_on("34=4");
    deliver_list(&mut gateway, 0);
}
