//! What a session keeps from one connection to the next.

use crate::fixture::*;
use lotus_fix::{Effect, LabeledRequest};
use lotus_types::*;

#[test]
fn answers_resent_orders_from_the_replay_and_never_executes_them() {
    let mut gateway = Gateway::start_with_confirmed_order();
    let journaled = gateway.enter_order(4, "journaled", 2);

    gateway.log_on("34=6");
    gateway.expect_messages(&["35=A|34=100004", "35=2|7=3|16=0"]);
    assert_eq!(gateway.get_report_number(), 1);
    gateway.send("35=2|34=7|7=4|16=0");
    gateway.expect_messages(&["35=4|34=4|36=100006"]);
    for fields in ["35=4|34=3|123=Y|36=4", &create_order(4, "journaled"), &create_order(5, "lost")]
    {
        gateway.resend_later_message(fields);
    }
    gateway.send("35=1|34=8|112=ReplayComplete");
    gateway.advance_time(2000);
    gateway.expect_messages(&[]);
    gateway.accept_order(&journaled, 2);
    gateway.complete_replay(2);

    gateway.expect_messages(&[
        "35=8|97=Y|11=journaled|17=0-2-7",
        "35=j|97=Y|45=5|379=lost|380=4",
        "35=0|112=ReplayComplete",
        "35=1",
    ]);
    assert_eq!(gateway.take_requests(), []);
}

#[test]
fn answers_many_resent_orders_in_batches_before_it_reads_again() {
    let mut gateway = Gateway::start_with_confirmed_order();
    gateway.log_on("34=304");
    gateway.resend("35=4|34=3|123=Y|36=4");
    (4..304).for_each(|number| gateway.resend(&create_order(number, &format!("o{number}"))));
    gateway.send("35=1|34=305|112=ReplayComplete");
    gateway.take_messages();

    gateway.complete_replay(1);
    let actual = [(); 3].map(|()| {
        let messages = gateway.take_messages();
        let count_messages = |field| messages.iter().filter(|text| text.contains(field)).count();
        let can_read = gateway.acceptor.as_ref().unwrap().can_read();
        gateway.advance_time(1);
        (count_messages("|35=j|"), count_messages("|112=ReplayComplete|"), can_read)
    });

    assert_eq!(actual, [(128, 0, false), (128, 0, false), (44, 1, true)]);
}

#[test]
fn confirms_the_replay_after_exactly_one_batch_of_resent_orders() {
    let mut gateway = Gateway::start_with_confirmed_order();
    gateway.log_on("34=132");
    gateway.resend("35=4|34=3|123=Y|36=4");
    (4..132).for_each(|number| gateway.resend(&create_order(number, &format!("o{number}"))));
    gateway.send("35=1|34=133|112=ReplayComplete");

    gateway.complete_replay(1);
    gateway.advance_time(1);

    assert!(gateway.take_messages().iter().any(|text| text.contains("|112=ReplayComplete|")));
}

#[test]
fn confirms_no_position_while_an_earlier_request_is_unanswered() {
    let mut gateway = Gateway::start();
    gateway.send(&create_order(2, "a"));
    gateway.advance_time(5000);
    gateway.expect_messages(&[]);

    let request = gateway.take_requests()[0];
    gateway.accept_order(&request, 1);
    gateway.expect_messages(&["35=8", "35=1"]);
}

#[test]
fn continues_without_a_gap_or_a_duplicate_after_a_logout() {
    let mut gateway = Gateway::start();
    gateway.enter_order(2, "a", 1);
    gateway.send("35=5|34=3");
    gateway.send("35=0|34=4|112=3");
    gateway.expect_messages(&["35=8", "35=1|112=3", "35=5|34=4"]);

    gateway.log_on("34=5");
    gateway.expect_messages(&["35=A|34=5"]);
    assert_eq!(gateway.get_report_number(), 1);
}

#[test]
fn repeats_the_reports_that_a_member_did_not_confirm_at_its_logout() {
    let mut gateway = Gateway::start();
    gateway.enter_order(2, "a", 1);
    gateway.send("35=5|34=3");
    gateway.advance_time(500);
    gateway.expect_messages(&["35=8", "35=1", "35=5"]);

    gateway.log_on("34=4");
    assert_eq!(gateway.get_report_number(), 0);
}

#[test]
fn keeps_the_unconfirmed_reports_across_a_reset() {
    let mut gateway = Gateway::start_with_confirmed_order();
    gateway.enter_order(4, "b", 2);

    gateway.log_on("34=1|141=Y");
    gateway.expect_messages(&["35=A|34=1|141=Y"]);
    assert_eq!(gateway.get_report_number(), 1);
}

#[test]
fn accepts_number_1_without_the_reset_flag_only_on_a_new_day() {
    let mut gateway = Gateway::start_with_confirmed_order();
    gateway.log_on("34=1");
    assert!(gateway.take_messages()[0].contains("MsgSeqNum too low, expecting 3 but received 1"));

    gateway.context.output.wall_time.0 += 86_400_000 * MILLISECOND;
    gateway.log_on("34=1|52=20270116-08:00:00");
    gateway.expect_messages(&["35=A|34=1"]);
}

#[test]
fn fills_the_gap_that_the_logon_announces() {
    let mut gateway = Gateway::start_with_confirmed_order();
    gateway.log_on("34=4|789=4");

    gateway.expect_messages(&["35=A|34=100004|789=3", "35=4|34=4|36=100005", "35=2|7=3"]);
}

#[test]
fn rewinds_to_the_start_for_a_member_that_lost_confirmed_messages() {
    let mut gateway = Gateway::start_with_confirmed_order();
    gateway.log_on("34=3");
    gateway.send("35=2|34=4|7=3|16=0");
    assert_eq!(gateway.context.effects, []);

    gateway.send("35=2|34=5|7=2|16=2");
    gateway.send("35=2|34=6|7=1|16=0");
    assert_eq!(gateway.context.effects, [Effect::Rewind(vec![0])]);
}

#[test]
fn rewinds_to_the_confirmed_position_when_too_many_reports_are_missing() {
    let mut gateway = Gateway::start_with_confirmed_order();
    let request = gateway.enter_order(4, "b", 2);
    (3..20_000).for_each(|number| gateway.accept_order(&request, number));
    gateway.take_messages();

    gateway.send("35=2|34=5|7=10|16=0");
    assert_eq!(gateway.context.effects, [Effect::Rewind(vec![1])]);
    gateway.accept_order(&request, 2);
    gateway.expect_messages(&["35=4|34=10|36=20003", "35=1", "35=8|34=20004|97=Y|17=0-2-7"]);
}

#[test]
fn rewinds_only_to_each_gap_and_still_serves_an_earlier_one() {
    let mut gateway = Gateway::start_with_confirmed_order();
    let request = gateway.enter_order(4, "b", 2);
    gateway.send(&create_order(5, "c").replace("1.25", "x"));
    let mut rewind = |first_report_number, fields| {
        (first_report_number..2000).for_each(|number| gateway.accept_order(&request, number));
        gateway.take_messages();
        gateway.context.output.now += 100 * MILLISECOND;
        gateway.send(fields);
        let has_reject = gateway.take_messages().iter().any(|text| text.contains("|35=3|"));
        (gateway.context.effects.pop_back().unwrap(), has_reject)
    };

    assert_eq!(rewind(3, "35=2|34=6|7=104|16=0"), (Effect::Rewind(vec![100]), false));
    assert_eq!(rewind(101, "35=2|34=7|7=2103|16=0"), (Effect::Rewind(vec![200]), false));
    assert_eq!(rewind(2000, "35=2|34=8|7=5|16=0"), (Effect::Rewind(vec![2]), true));
}

#[test]
fn covers_every_sent_message_with_one_gap_fill_when_it_rewinds() {
    for end_number in [0, 4] {
        let mut gateway = Gateway::start_with_confirmed_order();
        let request = gateway.enter_order(4, "b", 2);
        gateway.run(|acceptor, context| {
            let refusal = (RefuseReason::Overloaded, 0);
            acceptor.handle_refusal(context, &request.label, refusal);
            Ok(())
        });
        (3..2000).for_each(|number| gateway.accept_order(&request, number));
        gateway.take_messages();

        gateway.send(&format!("35=2|34=5|7=4|16={end_number}"));
        gateway.expect_messages(&["35=4|34=4|36=2003", "35=j|34=2003|97=Y|379=b|380=4"]);
        gateway.send("35=2|34=6|7=4|16=4");
        gateway.expect_messages(&["35=4|34=4|36=2003"]);
        gateway.send("35=2|34=7|7=4|16=0");
        gateway.expect_messages(&["35=4|34=4|36=2003", "35=j|34=2003|43=Y|97=Y|379=b"]);
        assert_eq!(gateway.context.effects, [Effect::Rewind(vec![1])]);
    }
}

#[test]
fn logs_out_instead_of_skipping_a_refusal_that_it_no_longer_has() {
    let mut gateway = Gateway::start();
    let request = gateway.enter_order(2, "a", 1);
    gateway.run(|acceptor, context| {
        let refusal = (RefuseReason::Overloaded, 0);
        for _ in 0..2000 {
            acceptor.handle_refusal(context, &request.label, refusal);
        }
        Ok(())
    });
    gateway.take_messages();

    gateway.send("35=2|34=3|7=3|16=0");
    gateway.expect_messages(&["35=5|58=TooFarBehind"]);
}

#[test]
fn never_uses_a_number_that_it_could_not_reserve() {
    let mut gateway = Gateway::start();
    gateway.is_cut_off = true;
    let (request, mut report_numbers) = (gateway.enter_order(2, "a", 1), 2..200_000);
    while gateway.acceptor.is_some() {
        gateway.accept_order(&request, report_numbers.next().unwrap());
    }
    assert!(gateway.take_messages().last().unwrap().contains("|34=100000|"));

    gateway.is_cut_off = false;
    gateway.log_on("34=3");
    gateway.expect_messages(&["35=A|34=100001", "35=2|7=1"]);
}

#[test]
fn refuses_an_interrupted_mass_cancel_only_if_it_canceled_nothing() {
    for (canceled_count, expected) in [(0, "35=j|379=m|380=4"), (3, "35=r|11=m|531=0|533=3")] {
        let (mut gateway, mass_cancel) = (Gateway::start_with(2), "35=q|34=2|11=m|530=7");
        gateway.send(mass_cancel);
        let LabeledRequest { symbol, label, min_request_id, .. } = gateway.take_requests()[0];
        let kind = ReportKind::MassCanceled { request_id: min_request_id, canceled_count };
        let report = LabeledReport {
            report: Report { number: 1, timestamp: Timestamp(0), symbol, kind },
            labels: Some(Box::new(ReportLabels { request: Some(label), ..Default::default() })),
        };

        gateway.log_on("34=3");
        gateway.resend("35=4|34=1|123=Y|36=2");
        gateway.resend(mass_cancel);
        gateway.take_messages();
        gateway.run(|acceptor, context| {
            acceptor.handle_report(context, &report);
            acceptor.handle_replay_complete(context, PartitionId(1), 0);
            Ok(())
        });
        gateway.complete_replay(1);

        gateway.expect_messages(&[expected]);
    }
}

#[test]
fn answers_a_resent_mass_quote_by_the_parts_that_were_journaled() {
    let symbols = ["S0", "S1", "S2", "S3"].map(|name| name.parse::<lotus_types::Symbol>().unwrap());
    let entries = [0, 1].map(|partition| {
        let symbol = symbols.iter().find(|symbol| symbol.get_partition(2).0 == partition).unwrap();
        format!("299=e|55={symbol}|132=1|134=1")
    });
    let mass_quote = format!("35=i|34=2|117=q|296=1|302=s|295=2|{}", entries.join("|"));
    for (part_count, expected) in
        [(0, "35=j|379=q|380=4"), (1, "35=b|117=q|297=5"), (2, "35=b|117=q|297=0")]
    {
        let mut gateway = Gateway::start_with(2);
        gateway.send(&mass_quote);
        let requests = gateway.take_requests();
        assert_eq!(requests.len(), 2);

        gateway.log_on("34=3");
        gateway.resend("35=4|34=1|123=Y|36=2");
        gateway.resend(&mass_quote);
        gateway.take_messages();
        for request in &requests[..part_count] {
            let kind = ReportKind::MassQuoteApplied {
                request_id: request.min_request_id,
                entry_count: 1,
                rejected_count: 0,
                first_feed_number: 1,
                feed_message_count: 1,
            };
            gateway.deliver_report((request.symbol, Some(request.label)), 1, kind);
        }
        gateway.run(|acceptor, context| {
            acceptor.handle_replay_complete(context, PartitionId(1), (part_count > 1).into());
            Ok(())
        });
        gateway.complete_replay((part_count > 0).into());

        gateway.expect_messages(&[vec!["35=b|117=q|297=10"; part_count], vec![expected]].concat());
        assert_eq!(gateway.take_requests(), []);
    }
}

#[test]
fn accepts_a_checked_logon_although_the_previous_connection_has_advanced() {
    let mut gateway = Gateway::start_with_confirmed_order();
    gateway.previewed_checkpoint = Some(Vec::new());

    gateway.log_on("34=2");

    gateway.expect_messages(&["35=A|34=100004"]);
}

#[test]
fn names_the_session_in_each_exec_id_except_one_from_before_the_upgrade() {
    let mut gateway = Gateway::start();
    gateway.is_format_1 = true;
    gateway.enter_order(2, "a", 1);
    gateway.is_format_1 = false;
    let request = gateway.enter_order(3, "b", u64::MAX);
    let (request_id, order_id) = (RequestId(3), request.action.get_order_id());
    let kind = ReportKind::Rejected { request_id, order_id, reason: RejectReason::UnknownSymbol };
    gateway.deliver_report((request.symbol, Some(request.label)), u64::MAX - 1, kind);

    gateway.expect_messages(&[
        "17=0-1",
        "17=0-18446744073709551615-7",
        "17=0-18446744073709551614-7",
    ]);
}

#[test]
fn neither_executes_nor_refuses_a_copy_that_was_first_sent_before_a_reset() {
    for has_gap in [false, true] {
        let mut gateway = Gateway::start();
        gateway.log_on("34=1|141=Y|52=20270115-08:00:00.001");
        gateway.complete_replay(0);
        if has_gap {
            gateway.send("35=0|34=3");
        }
        gateway.take_messages();

        gateway.resend(&create_order(2, "a"));

        gateway.expect_messages(&["35=j|379=a|380=0"]);
        assert_eq!(gateway.take_requests(), []);
    }
}

#[test]
fn restarts_at_a_low_number_only_for_the_first_logon_of_a_day() {
    let mut gateway = Gateway::start();
    gateway.send("35=4|34=2|36=50");
    gateway.send("35=5|34=50");
    // The member's clock is past midnight, and the gateway's is not.
    gateway.context.output.wall_time.0 += (16 * 3600 - 30) * 1000 * MILLISECOND;

    gateway.log_on("34=2|52=20270116-00:00:00.001");
    gateway.expect_messages(&["35=A|34=1", "35=2|7=1"]);
    gateway.complete_replay(0);
    let header = "52=20270116-00:00:00.001|43=Y|122=20270115-23:59:00";
    gateway.send(&format!("{}|{header}", create_order(1, "a")));
    gateway.expect_messages(&["379=a|380=0"]);

    // The restart may have been a stale standby's, and the primary's orders were executed.
    gateway.log_on("34=51|52=20270116-00:00:00.001");
    gateway.complete_replay(0);
    gateway.take_messages();
    gateway.send(&format!("35=4|34=1|123=Y|36=50|{header}"));
    gateway.send(&format!("{}|{header}", create_order(50, "b")));
    gateway.expect_messages(&["379=b|380=0"]);
    gateway.advance_time(2000);
    gateway.expect_messages(&["35=1|112=100004"]);
    gateway.send("35=0|34=52|112=100004|52=20270116-00:00:00.001");

    gateway.log_on("34=2|52=20270116-00:00:00.002");
    assert!(gateway.take_messages()[0].contains("MsgSeqNum too low, expecting 52"));
}

#[test]
fn refuses_no_order_whose_report_a_standby_has_confirmed() {
    // The standby has the numbers from before the order, or restarts them by a slower clock.
    for (standby_fields, standby_number) in [("34=3", 4), ("34=1|141=Y", 2)] {
        let (mut gateway, time) = (Gateway::start(), "20270115-08:00:05.000");
        gateway.send("35=5|34=2");
        gateway.log_on("34=3");
        gateway.complete_replay(0);
        gateway.send("35=4|34=4|36=10");
        gateway.send(&format!("{}|52={time}", create_order(10, "a")));
        let request = gateway.take_requests()[0];
        gateway.accept_order(&request, 1);
        gateway.log_on(standby_fields);
        gateway.accept_order(&request, 1);
        gateway.complete_replay(1);
        gateway.confirm_position(standby_number);

        gateway.log_on(&format!("34=12|52={time}"));
        gateway.complete_replay(1);
        gateway.take_messages();
        gateway.resend(&format!("35=4|34={standby_number}|123=Y|36=10"));
        for (number, name, time) in [(10, "a", time), (11, "b", "20270115-08:00:05.001")] {
            gateway.send(&format!("{}|52={time}|43=Y|122={time}", create_order(number, name)));
        }

        gateway.expect_messages(&["379=a|380=0", "379=b|380=4"]);
    }
}

#[test]
fn cites_the_last_report_for_a_lost_order_after_the_members_clock_has_stepped_back() {
    let mut gateway = Gateway::start();
    gateway.send(&format!("{}|52=20270115-08:00:30.000", create_order(2, "a")));
    let request = gateway.take_requests()[0];
    gateway.accept_order(&request, 1);
    gateway.confirm_position(3);

    gateway.log_on("34=5");
    gateway.complete_replay(1);
    gateway.take_messages();
    gateway.resend("35=4|34=3|123=Y|36=4");
    gateway.resend(&create_order(4, "b"));

    gateway.expect_messages(&[&format_dropped_copy(1, "")]);
}

#[test]
fn continues_at_the_number_that_a_members_logout_expects() {
    let mut gateway = Gateway::start();
    gateway.send("35=5|34=2|58=MsgSeqNum too low, expecting 41 but received 1");

    gateway.log_on("34=3");

    gateway.expect_messages(&["35=A|34=41"]);
}

#[test]
fn requests_a_long_resend_in_bounded_ranges() {
    let mut gateway = Gateway::start();
    gateway.log_on("34=10000");
    gateway.expect_messages(&["35=A", "35=2|7=1|16=4096"]);
    for (fields, expected) in [
        ("34=1|36=4096", &[][..]),
        ("34=4096|36=4097", &["35=2|7=4097|16=8192"]),
        ("34=4097|36=8193", &["35=2|7=8193|16=0"]),
    ] {
        gateway.resend(&format!("35=4|123=Y|{fields}"));
        gateway.expect_messages(expected);
    }
}

#[test]
fn reads_again_when_too_many_resent_requests_wait_for_a_stopped_partition() {
    let mut gateway = Gateway::start();
    gateway.log_on("34=8194");
    (1..=8192).for_each(|number| gateway.resend(&create_order(number, "a")));
    assert!(!gateway.acceptor.as_ref().unwrap().can_read());

    gateway.advance_time(1000);

    assert!(gateway.acceptor.as_ref().unwrap().can_read());
    gateway.take_messages();
    gateway.resend(&create_order(8193, "b"));
    gateway.expect_messages(&["379=b|380=0"]);
}

#[test]
fn asks_again_for_a_request_whose_header_reject_is_unconfirmed() {
    let mut gateway = Gateway::start();
    gateway.send(&format!("{}|1=", create_order(2, "a")));
    gateway.send("35=0|34=1");

    gateway.log_on("34=3");

    gateway.expect_messages(&["35=A", "35=2|7=1"]);
}

#[test]
fn doubts_only_the_requests_without_a_report_in_a_partition_whose_reports_have_expired() {
    let mut gateway = Gateway::start_with(2);
    let journaled = gateway.enter_order(2, "a", 1);
    let partition = journaled.symbol.get_partition(2);
    let other_symbol = Symbol::list_probes(2)[1 - usize::from(partition.0)].to_string();
    gateway.log_on("34=5");
    gateway.run(|acceptor, context| {
        acceptor.handle_expiry(context, partition, 1, None);
        Ok(())
    });
    gateway.accept_order(&journaled, 2);
    gateway.run(|acceptor, context| {
        (0..2).for_each(|id| acceptor.handle_replay_complete(context, PartitionId(id), 2));
        Ok(())
    });
    gateway.take_messages();

    gateway.resend("35=4|34=1|123=Y|36=2");
    gateway.resend(&create_order(2, "a"));
    gateway.resend(&create_order(3, "b"));
    gateway.resend(&create_order(4, "c").replace("AAPL", &other_symbol));

    gateway.expect_messages(&["379=b|380=0", "379=c|380=4"]);
}

/// Resends an order that was lost after the member had confirmed its position.
fn resend_lost_order(has_expiry: bool, expected: &str) {
    let mut gateway = Gateway::start();
    gateway.log_on("34=2");
    if has_expiry {
        gateway.run(|acceptor, context| {
            acceptor.handle_expiry(context, PartitionId(0), 1, None);
            Ok(())
        });
    }
    gateway.complete_replay(has_expiry.into());
    gateway.resend("35=4|34=1|123=Y|36=2");
    gateway.enter_order(3, "a", 1 + u64::from(has_expiry));
    gateway.confirm_position(4);
    gateway.log_on("34=6");
    gateway.complete_replay(1 + u64::from(has_expiry));
    gateway.take_messages();

    gateway.resend("35=4|34=4|123=Y|36=5");
    gateway.resend_later_message(&create_order(5, "lost"));

    gateway.expect_messages(&[expected]);
}

#[test]
fn refuses_an_order_that_was_lost_after_a_confirmation() {
    resend_lost_order(false, "379=lost|380=4");
}

#[test]
fn names_the_skipped_reports_to_a_later_connection() {
    resend_lost_order(true, &format_dropped_copy(2, "; skipped=1-1"));
}

#[test]
fn refuses_a_lost_order_although_a_report_from_before_a_reset_has_a_higher_number() {
    let (mut gateway, time) = (Gateway::start(), "20270115-08:00:02.000");
    gateway.send("35=4|34=2|36=500");
    let request = gateway.enter_order(500, "a", 1);
    gateway.log_on("34=1|141=Y|52=20270115-08:00:01.000");
    gateway.accept_order(&request, 1);
    gateway.complete_replay(1);
    gateway.confirm_position(2);
    gateway.log_on(&format!("34=4|52={time}"));
    gateway.complete_replay(1);
    gateway.take_messages();

    gateway.resend("35=4|34=2|123=Y|36=3");
    gateway.send(&format!("{}|52={time}|43=Y|122={time}", create_order(3, "b")));

    gateway.expect_messages(&["379=b|380=4"]);
}

#[test]
fn distinguishes_a_resent_status_request_from_its_order_with_the_same_number() {
    let mut gateway = Gateway::start();
    let order = gateway.enter_order(2, "a", 1);
    gateway.log_on("34=1|141=Y");
    gateway.log_on("34=3");
    gateway.accept_order(&order, 1);
    gateway.complete_replay(1);
    gateway.take_messages();

    gateway.resend("35=4|34=1|123=Y|36=2");
    gateway.resend("35=H|34=2|11=a|55=AAPL");

    gateway.expect_messages(&["372=H|380=4"]);
}

#[test]
fn names_a_broken_trade_by_the_exec_id_of_its_own_format() {
    let mut gateway = Gateway::start();
    let symbol = gateway.enter_order(2, "a", 1).symbol;
    let kind = ReportKind::TradeBroken(BrokenExecution {
        trade_sequence: Sequence(3),
        execution_number: 1,
        order_id: OrderId(1),
        side: Side::Buy,
        price: Price(1),
        quantity: Quantity(1),
        remaining_quantity: Quantity(0),
        is_canceled: false,
        executed_quantity: Quantity(1),
        average_price: Default::default(),
    });
    for (number, is_format_1_trade) in [(2, true), (3, false)] {
        let labels = Some(Box::new(ReportLabels { is_format_1_trade, ..Default::default() }));
        let report = Report { number, timestamp: Timestamp(0), symbol, kind };
        gateway.run(|acceptor, context| {
            acceptor.handle_report(context, &LabeledReport { report, labels });
            Ok(())
        });
    }

    gateway.expect_messages(&["150=0", "150=H|19=0-1", "150=H|19=0-1-7"]);
}

#[test]
fn repeats_the_refusal_of_a_late_order_after_a_failover() {
    let (mut gateway, order, expected) = (Gateway::start(), create_order(2, "a"), "379=a|380=4");
    gateway.resend(&order);
    gateway.expect_messages(&[expected]);
    gateway.log_on("34=3");
    gateway.complete_replay(0);
    gateway.take_messages();

    gateway.resend("35=4|34=1|123=Y|36=2");
    gateway.resend(&order);

    gateway.expect_messages(&[expected]);
}

#[test]
fn refuses_no_confirmed_order_after_restarts_by_a_slower_clock() {
    for restart_count in [1, 2] {
        let (mut gateway, time) = (Gateway::start(), "20270115-08:00:05.000");
        gateway.send(&format!("{}|52={time}", create_order(2, "a")));
        let request = gateway.take_requests()[0];
        gateway.accept_order(&request, 1);
        gateway.confirm_position(3);
        (0..restart_count).for_each(|_| gateway.log_on("34=1|141=Y"));

        let later_time = "20270115-08:00:05.001";
        gateway.log_on(&format!("34=4|52={later_time}"));
        gateway.complete_replay(1);
        gateway.take_messages();
        gateway.resend("35=4|34=1|123=Y|36=2");
        gateway.send(&format!("{}|52={later_time}|43=Y|122={time}", create_order(2, "a")));
        gateway.send(&format!("{}|52={later_time}|43=Y|122={later_time}", create_order(3, "b")));

        gateway.expect_messages(&["379=a|380=0", "379=b|380=4"]);
    }
}

#[test]
fn refuses_a_lost_replace_onto_an_earlier_id_but_no_copy_of_an_executed_replace() {
    let mut gateway = Gateway::start();
    let order = gateway.enter_order(2, "a", 1);
    let terms = "35=G|55=AAPL|54=1|38=5|40=2|44=1";
    gateway.send(&format!("{terms}|34=3|11=b|41=a"));
    let replace = gateway.take_requests()[0];
    gateway.accept_order(&lotus_fix::LabeledRequest { action: order.action, ..replace }, 2);
    gateway.confirm_position(4);
    gateway.log_on("34=8|52=20270115-08:00:05");
    assert_eq!(gateway.get_report_number(), 2);
    gateway.complete_replay(2);
    gateway.take_messages();

    gateway.resend("35=4|34=4|123=Y|36=6");
    gateway.resend(&format!("{terms}|34=6|11=b|41=a"));
    gateway.resend_later_message(&format!("{terms}|34=7|11=a|41=b"));

    gateway.expect_messages(&["379=b|380=0", "379=a|380=4"]);
}

#[test]
fn continues_in_a_generation_whose_numbers_are_below_those_of_the_lost_one() {
    use lotus_types::{Fork, GenerationId, GenerationList};
    let (mut gateway, partition) = (Gateway::start(), PartitionId(0));
    gateway.send("35=0|34=2");
    for (number, generation, generation_id) in
        [(3, 2000, GenerationId(10)), (6, 1000, GenerationId(11))]
    {
        gateway.log_on(&format!("34={number}"));
        gateway.resend(&format!("35=4|34={}|123=Y|36={number}", if number == 3 { 1 } else { 5 }));
        gateway.take_messages();
        gateway.run(|acceptor, context| {
            let generations = GenerationList(vec![(generation, generation_id)]);
            let forks = acceptor.get_forks().get(&partition).cloned().unwrap_or_default();
            if let Some(common_number) = generations.find_common_number(&forks) {
                acceptor.handle_lost_generation(partition, common_number);
            }
            context.generations.insert(partition, generations);
            acceptor.handle_fork(
                context,
                partition,
                Fork { last_number: 0, generation, generation_id },
            );
            Ok(())
        });
        gateway.expect_messages(&[&format!("35=B|96={generation_id}")]);
        gateway.complete_replay(generation);
        gateway.enter_order(number + 1, "a", generation + 1);
        gateway.confirm_position(number + 2);
    }

    gateway.log_on("34=9");

    assert_eq!(gateway.get_report_number(), 1001);
    let expected = Fork { last_number: 0, generation: 1000, generation_id: GenerationId(11) };
    assert_eq!(gateway.acceptor.unwrap().get_forks()[&partition], [expected]);
}

#[test]
fn confirms_no_report_that_the_member_has_rejected_as_too_old() {
    let mut gateway = Gateway::start();
    gateway.enter_order(2, "a", 1);
    gateway.advance_time(1000);
    gateway.expect_messages(&["35=8|34=2", "35=1|34=3|112=3"]);

    gateway.send("35=0|34=4|112=3");
    gateway.send("35=3|34=3|45=2|372=8|373=10");

    assert!(gateway.acceptor.is_none());
    gateway.log_on("34=5");
    assert_eq!(gateway.get_report_number(), 0);
    gateway.resend("35=4|34=1|123=Y|36=3");
    gateway.resend("35=3|34=3|45=2|372=8|373=10");
    assert!(gateway.acceptor.is_some(), "the resent Reject has ended the next connection");
}

#[test]
fn continues_after_the_resend_of_an_order_whose_original_time_was_wrong() {
    let mut gateway = Gateway::start_with_confirmed_order();
    gateway.send(&format!("{}|52=20270115-09:00:00", create_order(4, "early")));
    gateway.expect_messages(&["35=3|45=4|373=10", "35=5"]);
    gateway.log_on("34=5");
    gateway.complete_replay(1);
    gateway.resend("35=4|34=3|123=Y|36=4");
    gateway.take_messages();

    gateway.send(&format!("{}|43=Y|122=20270115-09:00:00", create_order(4, "early")));

    gateway.expect_messages(&["35=3|45=4|373=10"]);
    gateway.enter_order(6, "later", 2);
}

/// Executes an order by a clock that is 10 minutes ahead, and resends it under a higher number after a
/// reset. `replay` gives the next connection the report of that order.
fn resend_order_of_faster_clock(replay: fn(&mut Gateway, &lotus_fix::LabeledRequest)) -> Gateway {
    let (mut gateway, offset) = (Gateway::start(), 600_000 * MILLISECOND);
    let time = "20270115-08:10:00.000";
    gateway.context.output.wall_time.0 += offset;
    gateway.send(&format!("{}|52={time}", create_order(2, "a")));
    let request = gateway.take_requests()[0];
    // The clocks of the next gateway and of its engine are 10 minutes behind.
    gateway.context.output.wall_time.0 -= offset;
    gateway.log_on("34=1|141=Y");
    replay(&mut gateway, &request);
    gateway.complete_replay(1);
    gateway.confirm_position(2);
    gateway.send("35=0|34=3");
    gateway.context.output.wall_time.0 += offset;

    gateway.send(&format!("{}|52={time}|43=Y|122={time}", create_order(4, "a")));
    gateway
}

#[test]
fn refuses_no_copy_of_an_order_that_a_gateway_with_a_faster_clock_has_executed() {
    let mut gateway = resend_order_of_faster_clock(|gateway, order| gateway.accept_order(order, 1));

    gateway.expect_messages(&["379=a|380=0"]);
}

#[test]
fn refuses_no_copy_of_an_order_from_a_faster_clock_whose_report_has_expired() {
    let mut gateway = resend_order_of_faster_clock(|gateway, order| {
        gateway.run(|acceptor, context| {
            acceptor.handle_expiry(context, PartitionId(0), 1, Some(describe_last_request(order)));
            Ok(())
        });
    });

    gateway.expect_messages(&["379=a|380=0"]);
}

/// Resends the order 2 after the expiry of a report whose request had `message_number`, and an
/// earlier `SendingTime`.
pub fn resend_after_expiry(message_number: u32) -> Gateway {
    let mut gateway = Gateway::start();
    let request_id = lotus_types::RequestId(gateway.context.output.wall_time.0 / 1000 - 1);
    gateway.log_on("34=4|52=20270115-08:00:00.001");
    gateway.run(|acceptor, context| {
        let last_request = lotus_types::LastLabeledRequest { request_id, message_number };
        acceptor.handle_expiry(context, PartitionId(0), 1, Some(last_request));
        Ok(())
    });
    gateway.complete_replay(1);
    gateway.take_messages();
    gateway.resend("35=4|34=1|123=Y|36=2");
    gateway.resend_later_message(&create_order(2, "lost"));
    gateway
}

#[test]
fn refuses_a_lost_order_only_if_it_follows_the_last_request_whose_report_may_have_expired() {
    resend_after_expiry(1).expect_messages(&["379=lost|380=4"]);
    resend_after_expiry(2).expect_messages(&["379=lost|380=0"]);
}

#[test]
fn continues_in_the_last_surviving_generation_however_many_are_lost() {
    use lotus_types::{Fork, GenerationId, GenerationList};
    let (mut gateway, partition) = (Gateway::start(), PartitionId(0));
    gateway.run(|acceptor, context| {
        for index in 1..=100 {
            let (generation, generation_id) = (1000 * index, GenerationId(index));
            let fork = Fork { last_number: generation - 990, generation, generation_id };
            acceptor.handle_fork(context, partition, fork);
        }
        Ok(())
    });
    gateway.send("35=0|34=2");
    gateway.confirm_position(3);
    gateway.log_on("34=4");
    // Only the first of those generations survives, and another follows it.
    let generations = GenerationList(vec![(1000, GenerationId(1)), (200_000, GenerationId(200))]);

    let actual = generations.find_common_number(&gateway.acceptor.unwrap().get_forks()[&partition]);

    assert_eq!(actual, Some(1010), "the session continues too early");
}

#[test]
fn names_no_order_in_the_refusal_of_a_status_request() {
    for (own_id, expected) in [("|790=s", "s"), ("|790=a", "[N/A]"), ("", "[N/A]")] {
        let mut gateway = Gateway::start_with_confirmed_order();
        gateway.log_on("34=6|52=20270115-08:00:00.002");
        gateway.complete_replay(1);
        gateway.resend("35=4|34=3|123=Y|36=4");
        gateway.take_messages();

        gateway.resend(&format!("35=H|34=4|11=a|55=AAPL|54=1{own_id}"));
        gateway.resend_later_message(&format!("35=H|34=5|11=a|55=AAPL|54=1{own_id}"));

        let fields = format!("35=j|372=H|379={expected}");
        gateway
            .expect_messages(&[&format!("{fields}|45=4|380=0"), &format!("{fields}|45=5|380=4")]);
    }
}
