//! Expected failures of recovery. Each has a file of its name in `journal/bugs`.

use crate::fixture::*;
use crate::recovery::resend_after_expiry;
use lotus_types::*;

/// The order is lost, but a later one has been executed and its report has expired.
#[test]
#[should_panic(expected = "380=0|58=CopyDropped")]
fn known_issue_lost_fix_request_gets_no_refusal() {
    let mut gateway = resend_after_expiry(3);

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
        acceptor.handle_expiry(context, PartitionId(0), 1, None);
        Ok(())
    });
    gateway.confirm_position(5);
    gateway.log_on("34=6");
    gateway.send("35=2|34=7|7=2|16=0");
    gateway.take_messages();

    gateway.deliver_report((request.symbol, Some(request.label)), 1, kind);

    gateway.expect_messages(&["35=r|11=m|533=3"]);
}
