//! An operator's command follows an earlier one that is in the log but not yet committed.

use crate::common::{create_command, format_output};
use crate::venue::*;
use std::time::Duration;

#[test]
fn ends_the_day_that_an_uncommitted_request_opens() {
    let venue = Venue::start_with(&[SYMBOL], |settings| settings.fault_injection = true);
    let set_sync_delay = |delay_us| {
        for node in venue.cluster.get_node_ids() {
            let fault = lotus_admin::NodeFault::SetSyncDelay { delay_us };
            venue.cluster.get_admin_client(node).inject_fault(&fault).unwrap();
        }
    };
    venue.run_operator_command("admin end-day", 0);
    set_sync_delay(60_000_000);
    venue.run_operator_command("admin phase continuous --timeout 0.2", 1);

    let output = std::thread::scope(|scope| {
        let command = scope.spawn(|| {
            create_command("admin end-day --dir").arg(venue.directory.path()).output().unwrap()
        });
        std::thread::sleep(Duration::from_millis(300));
        set_sync_delay(0);
        command.join().unwrap()
    });

    // The command is superseded unless it started after the opening was applied.
    let mut text = format_output(&output);
    if !output.status.success() {
        assert!(text.contains("nothing was changed: another command"), "{text}");
        let market = venue.run_operator_command("admin market", 0);
        assert!(market.contains("continuous"), "{text}{market}");
        text = venue.run_operator_command("admin end-day", 0);
    }
    let market = venue.run_operator_command("admin market", 0);
    assert!(market.contains("closed") && !market.contains("continuous"), "{text}{market}");
}
