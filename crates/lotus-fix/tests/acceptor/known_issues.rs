//! Expected failures of recovery. Each has a file of its name in `journal/bugs`.

use crate::fixture::*;
use crate::recovery::resend_order_of_faster_clock;
use lotus_types::*;

#[test]
#[should_panic(expected = "379=a|380=4")]
fn known_issue_fix_refusal_needs_close_clocks() {
    let mut gateway = resend_order_of_faster_clock(|gateway, _| {
        gateway.run(|acceptor, context| {
            acceptor.handle_expiry(context, PartitionId(0), 1);
            Ok(())
        });
    });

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
