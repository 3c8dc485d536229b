//! Commands print, and exit with, only what the venue has told them.

use crate::common::{Workspace, capture_output, create_command};
use crate::venue::*;
use serde_json::Value;
use std::fs;

#[test]
fn prints_the_switches_that_remain_engaged_after_a_release() {
    let venue = Venue::start();
    let client = venue.add_client_login(8, "--risk-group 1");
    venue.run_command("order kill-switch engage", 0);

    let text = venue.run_command(&format!("order --json kill-switch release {client}"), 0);

    let state: Value = serde_json::from_str(&text).unwrap();
    let switches = ["firm", "operator", "group"].map(|it| &state[format!("is_engaged_by_{it}")]);
    assert_eq!(switches, [true, false, false]);
    venue.assert_output(&format!("order kill-switch release {client}"), 0, "firm is still engaged");
}

#[test]
fn exits_with_an_unknown_outcome_if_a_sent_limit_is_not_answered() {
    let venue = Venue::start_with(&[SYMBOL], |settings| settings.fault_injection = true);
    venue.assert_output("order set-limits --max-open-orders 9 --max-order-quantity 7", 0, "*2");
    // A login needs no disk, but its requests do.
    venue.run_operator_command("fault slow-disk=600000:all", 0);

    venue.run_operator_command("order set-limits --max-order-quantity 0 --timeout 3", 5);

    venue.cluster.kill_nodes(&[0, 1, 2]).unwrap();
}

#[test]
fn reads_no_instruments_file_to_send_an_order() {
    let venue = Venue::start();
    fs::write(&venue.cluster.get_config().instruments_file, "not a table").unwrap();

    venue.assert_output(&format!("order new buy AAPL 1 99 {RETRIES}"), 0, "accepted");
}

#[test]
fn exports_no_order_with_options_as_a_plain_one() {
    let venue = Venue::start();
    for options in ["--account 7", "--stop 11", "--post-only"] {
        venue.run_command(&format!("order new buy AAPL 10 10 {options} {RETRIES}"), 0);
    }
    venue.cluster.stop().unwrap();

    let text = venue.run_operator_command("journal export --kind commands", 0);

    let actions = Vec::from_iter(text.lines().skip(1).filter_map(|row| row.split(',').nth(3)));
    assert_eq!(actions, ["new", "new_stop", "new_with_options"]);
}

#[test]
fn suggests_an_order_at_the_reference_price() {
    let workspace = Workspace::new();
    let rows = "symbol,tick_size,lot_size,reference_price\nACME,0.01,1,20.00\n";
    fs::write(workspace.get_path("instruments.csv"), rows).unwrap();

    let text = workspace.run_command(
        "up --dir cluster --detach --partitions 1 --instruments instruments.csv --set order_deadline=5s",
    );

    let command = text.lines().find_map(|line| line.strip_prefix("  lotus order ")).unwrap();
    assert!(workspace.run_command(&format!("order {command} {RETRIES}")).contains("accepted"));
}

#[test]
fn describes_the_credit_limit_with_its_live_orders() {
    let [text, _] = capture_output(&mut create_command("admin set-limits --help"), 0);

    assert!(text.contains("today's trades plus the live orders"), "{text}");
}
