//! Expected failures of recovery. Each has a file of its name in `journal/bugs`.

use crate::fixture::*;
use lotus_types::*;

#[test]
#[should_panic(expected = "379=a|380=4")]
fn known_issue_fix_refusal_needs_close_clocks() {
    let (mut gateway, offset) = (Gateway::start(), 600_000 * MILLISECOND);
    let time = "20270115-08:10:00.000";
    gateway.context.output.wall_time.0 += offset;
    gateway.send(&format!("{}|52={time}", create_order(2, "a")));
    let request = gateway.take_requests()[0];
    // The clocks of the next gateway and of its engine are 10 minutes behind.
    gateway.context.output.wall_time.0 -= offset;
    gateway.log_on("34=1|141=Y");
    gateway.accept_order(&request, 1);
    gateway.complete_replay(1);
    gateway.confirm_position(2);
    gateway.send("35=0|34=3");
    gateway.context.output.wall_time.0 += offset;

    gateway.send(&format!("{}|52={time}|43=Y|122={time}", create_order(4, "a")));

    gateway.expect_messages(&["379=a|380=0"]);
}

#[test]
#[should_panic(expected = "380=0|58=CopyDropped")]
fn known_issue_lost_fix_request_gets_no_refusal() {
    let mut gateway = Gateway::start();
    gateway.log_on("34=3|52=20270115-08:00:00.001");
    gateway.run(|acceptor, context| {
        acceptor.handle_expiry(context, PartitionId(0), 1);
        Ok(())
    });
    gateway.complete_replay(1);
    gateway.take_messages();

    gateway.resend("35=4|34=1|123=Y|36=2");
    gateway.resend_later_message(&create_order(2, "lost"));

    gateway.expect_messages(&["379=lost|380=4"]);
}

#[test]
#[should_panic(expected = "58=NotRepeated")]
fn known_issue_resend_omits_some_mass_summaries() {
    let mut gateway = Gateway::start();
    gateway.send("35=q|34=2|11=m|530=7");
    let request = gateway.take_requests()[0];
    let kind = ReportKind::MassCanceled { request_id: request.min_request_id, canceled_count: 3 };
    gateway.deliver_report((request.symbol, Some(request.label)), 1, kind);
    gateway.advance_time(2000);
    gateway.send("35=0|34=3|112=3");
    gateway.send("35=0|34=4");
    gateway.run(|acceptor, context| {
        acceptor.handle_expiry(context, PartitionId(0), 1);
        Ok(())
    });
    gateway.confirm_position(5);
    gateway.log_on("34=6");
    gateway.send("35=2|34=7|7=2|16=0");
    gateway.take_messages();

    gateway.deliver_report((request.symbol, Some(request.label)), 1, kind);

    gateway.expect_messages(&["35=r|11=m|533=3"]);
}

#[test]
#[should_panic(expected = "the session continues too early")]
fn known_issue_fix_repeats_reports_after_three_recoveries() {
    let (mut gateway, partition) = (Gateway::start(), PartitionId(0));
    gateway.run(|acceptor, context| {
        for index in 1..=3 {
            let (generation, generation_id) = (1000 * index, GenerationId(index));
            let fork = Fork { last_number: generation - 990, generation, generation_id };
            acceptor.handle_fork(context, partition, fork);
        }
        Ok(())
    });
    // Only the first of those generations survives, and another follows it.
    let generations = GenerationList(vec![(1000, GenerationId(1)), (4000, GenerationId(4))]);

    let actual = generations.find_common_number(&gateway.acceptor.unwrap().get_forks()[&partition]);

    assert_eq!(actual, Some(1010), "the session continues too early");
}
