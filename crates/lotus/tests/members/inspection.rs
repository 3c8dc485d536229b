//! `lotus journal trace`, `lotus journal book`, `lotus doctor` and `--json`.

use crate::common::{capture_output, create_command, run_lotus};
use crate::venue::*;
use serde_json::{Value, json};

/// Returns the lines of standard output, each of which must be JSON.
pub fn run_json(venue: &Venue, arguments: &str, expected_status: i32) -> Vec<Value> {
    let mut command = create_command(&format!("{arguments} --json --dir"));
    let [output, error] = capture_output(command.arg(venue.directory.path()), expected_status);
    assert!(!error.contains('\r'), "{arguments} drew progress on a pipe");
    output.lines().map(|line| line.parse().unwrap()).collect()
}

#[test]
fn traces_orders_and_rebuilds_the_books_that_members_saw() {
    let venue = Venue::start();
    let mut live_books = run_json(&venue, "book AAPL --timeout 60", 0);
    for (request, expected_status) in [
        ("new sell AAPL 100 101 --order-id 1 --display 50", 0),
        ("new buy AAPL 30 101 --order-id 1 --session 1", 0),
        ("new sell AAPL 5 103 --order-id 1", 3),
        ("replace sell AAPL 1 90 102 --new-order-id 2", 0),
        ("new sell AAPL 7 104 --order-id 1", 0),
        ("replace sell AAPL 2 80 102 --new-order-id 3", 0),
        ("cancel sell AAPL 3", 0),
    ] {
        venue.run_command(&format!("order {request}"), expected_status);
        live_books.extend(run_json(&venue, "book AAPL --timeout 60", 0));
    }
    venue.cluster.stop().unwrap();

    let summarize_traces = |arguments: &str| {
        let traces = run_json(&venue, &format!("journal trace AAPL {arguments}"), 0);
        Value::from_iter(traces.iter().map(|trace| {
            let types = trace["events"].as_array().unwrap().iter().map(|event| &event["type"]);
            json!([trace["session"], trace["state"], Vec::from_iter(types)])
        }))
    };
    let types = ["accepted", "executed", "rejected", "replaced", "replaced", "canceled"];
    let chain = json!([0, "canceled", types]);
    let reuse = json!([0, "open", ["accepted"]]);
    let taker = json!([1, "filled", ["accepted", "executed"]]);
    assert_eq!(summarize_traces("3"), json!([chain]));
    assert_eq!(summarize_traces("1"), json!([chain, taker, reuse]));
    assert_eq!(summarize_traces("1 --session 1"), json!([taker]));

    let rebuild_book = |sequence: &Value| {
        run_json(&venue, &format!("journal book AAPL --sequence {sequence}"), 0).remove(0)
    };
    for expected in live_books {
        assert_eq!(rebuild_book(&expected["sequence"]), expected);
    }
    // Sequence 2 is the taker's acceptance, and 3 is its trade, in the same log entry.
    assert_eq!(rebuild_book(&json!(2))["offers"][0]["quantity"], 50);
    assert_eq!(rebuild_book(&json!(3))["offers"][0]["quantity"], 20);
    for (arguments, expected) in [
        ("journal trace AAPL 9", "has no order"),
        ("journal book AAPL --sequence 99", "after AAPL's last event"),
        ("journal book MSFT", "not listed"),
    ] {
        let actual = run_lotus(arguments, venue.directory.path(), 1);
        assert!(actual.contains(expected), "{actual}");
    }
}

#[test]
fn prints_operator_results_as_json() {
    let venue = Venue::start();
    let doctor = "doctor --seconds 0.05 --connections 1 --set order_deadline=1h";
    for (arguments, pointer, expected) in [
        ("up --detach", "/nodes/2/id", json!(2)),
        (doctor, "/can_meet_deadline", json!(true)),
        (doctor, "/nodes/2/error", json!(null)),
        ("admin halt AAPL", "/0/interruptions/0/phase", json!("halted")),
        ("admin mass-cancel --all", "/canceled_count", json!(0)),
        ("admin add-firm 9 =Acme", "/unanswered_nodes", json!([])),
        ("admin firms", "/4/name", json!("=Acme")),
        ("admin instruments", "/0/tick_size", json!("0.01")),
        ("admin logins", "/1/state", json!("active")),
        ("admin end-day", "/0/day_number", json!(2)),
        ("admin undrain 1", "/state", json!("active")),
        ("down", "/stopped_count", json!(3)),
        ("journal verify", "/partitions/0/replica_count", json!(3)),
    ] {
        let actual = run_json(&venue, arguments, 0).remove(0);
        assert_eq!(actual.pointer(pointer), Some(&expected), "{arguments}: {actual}");
    }
    let report = run_json(&venue, "doctor --seconds 0.05 --set order_deadline=1us", 6).remove(0);
    assert_eq!(report["can_meet_deadline"], false);
    assert!(report["nodes"][0]["error"].is_string());
    let text = run_lotus("admin firms", venue.directory.path(), 1);
    assert!(text.contains("hint: `lotus status"), "{text}");
}

#[test]
fn lists_the_prices_of_stop_and_auction_orders_as_decimals_in_json() {
    let venue = Venue::start();
    venue.run_command("admin reference-price AAPL 100", 0);
    for order in ["new buy AAPL 1 100.5 --stop 101", "market buy AAPL 1 --tif close"] {
        venue.run_command(&format!("order {order} {RETRIES}"), 0);
    }

    let text = venue.run_command("admin orders --json", 0);

    let list: serde_json::Value = serde_json::from_str(&text).unwrap();
    let format_order = |it: &serde_json::Value| {
        format!("{} {} {}", it["time_in_force"], it["price"], it["stop_price"])
    };
    let mut actual = Vec::from_iter(list["orders"].as_array().unwrap().iter().map(format_order));
    actual.sort();
    assert_eq!(actual, [r#""close" null null"#, r#""day" "100.50" "101.00""#]);
}
