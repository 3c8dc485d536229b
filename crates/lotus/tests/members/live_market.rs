//! What an operator sees and does while the market trades.

use crate::common::{Workspace, capture_output};
use crate::monitoring::{scrape_node, sum_series};
use crate::venue::*;
use lotus_testing::wait_until;
use lotus_types::Side;

#[test]
fn halts_every_instrument_and_resumes_only_those_that_were_not_halted_singly() {
    let symbols = ["AAPL", "EARLIER", "LATER"].map(|text| text.parse().unwrap());
    let venue = Venue::start_with(&symbols, |_| {});
    venue.run_operator_command("admin halt EARLIER", 0);

    let text = venue.run_operator_command("admin halt --all", 0);

    assert!(text.contains("2 instruments: halted"), "{text}");
    assert!(venue.run_command("order new buy AAPL 1 10", 3).contains("halted"));
    venue.run_operator_command("admin halt LATER", 0);
    let text = venue.run_operator_command("admin resume --all --auction 600", 0);
    for expected in ["AAPL: reopening", "EARLIER: halted", "LATER: halted"] {
        assert!(text.contains(expected), "{text}");
    }
    venue.run_command("order new buy AAPL 1 10", 0);
}

#[test]
fn metrics_show_trades_the_market_phase_and_a_failing_archive() {
    // No directory can be created below a file.
    let venue = Venue::start_with(&[SYMBOL], |settings| {
        settings.archive_directory = Some("archive".into())
    });
    let cluster_id = lotus_journal::ClusterId(venue.cluster.get_config().cluster_id);
    let archive = venue.directory.path().join(format!("archive/{cluster_id}"));
    std::fs::create_dir_all(&archive).unwrap();
    std::fs::write(archive.join("day-000001"), "").unwrap();
    for (session, side) in [Side::Buy, Side::Sell].into_iter().enumerate() {
        submit_action(&mut venue.connect_client(session, 0), create_order(1, side, 5, "10"));
    }

    venue.run_operator_command("admin end-day", 0);

    assert_eq!(sum_series(&venue, &[0, 1, 2], r#"lotus_trades_total{role="leader"}"#), 1);
    let text = [0, 1, 2].map(|node| scrape_node(&venue, node)).concat();
    assert!(text.contains(r#"lotus_market_phase{partition="0",phase="closed"} 1"#), "{text}");
    let series = r#"lotus_partition_archive_failing{partition="0"}"#;
    wait_until(|| sum_series(&venue, &[0, 1, 2], series) == 3);
}

#[test]
fn up_and_order_name_a_deadline_that_the_machine_cannot_meet() {
    let workspace = Workspace::new();
    let mut command =
        workspace.create_command("up --dir cluster --detach --set order_deadline=1us");

    let [_, warning] = capture_output(&mut command, 0);

    assert!(warning.contains("or set order_deadline="), "{warning}");
    workspace.assert_failure(
        "order --dir cluster new buy AAPL 1 10 --retries 0",
        4,
        "order_deadline is 1",
    );
}
