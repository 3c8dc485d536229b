//! What an operator sees and does while the market trades.

use crate::common::{Workspace, capture_output};
use crate::fix::RawSession;
use crate::inspection::run_json;
use crate::monitoring::{scrape_node, sum_series};
use crate::venue::*;
use lotus_testing::wait_until;
use lotus_types::Side;
use serde_json::json;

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
fn halts_an_instrument_that_is_listed_during_a_halt_of_all() {
    let (venue, order) = (Venue::start(), format!("order new buy NEW 1 10 {RETRIES}"));
    venue.run_command("admin halt --all", 0);

    venue.run_command("admin list-instrument NEW --tick-size 0.01 --lot-size 1", 0);

    venue.assert_output(&order, 3, "halted");
    venue.run_command("admin resume --all", 0);
    venue.assert_output(&order, 0, "accepted");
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

#[test]
fn lists_traces_and_cancels_a_fix_order_by_its_names() {
    let venue = Venue::start();
    let mut member = RawSession::log_on(&venue, 1, [2, 2], 1);
    member.send("D", "11=first|1==fund|55=AAPL|54=1|38=9|40=2|44=100|59=1");
    member.send("G", "11=second|41=first|55=AAPL|54=1|38=8|40=2|44=101");
    member.expect_messages(&["35=A", "150=0|37=AAPL-1", "150=5"]);
    venue.run_command("order new sell AAPL 3 101 --session 1", 0);
    venue.run_command("order new sell AAPL 5 200 --session 1 --order-id 7 --time-in-force gtc", 0);
    member.expect_messages(&["150=F"]);
    let query = |arguments: &str| run_json(&venue, &format!("admin {arguments}"), 0).remove(0);

    let connections = query("connections --firm 2")["connections"].take();
    assert_eq!(connections.as_array().unwrap().len(), 1);
    assert_eq!(json!([connections[0]["node"], connections[0]["protocol"]]), json!([1, "fix"]));
    let expected = json!([{
    "symbol": "AAPL", "firm": 2, "session": 2, "side": "buy", "price": "101.00",
    "order_id": lotus_types::OrderId::from_client_order_id("second").to_string(),
    "client_order_id": "second", "venue_order_id": "AAPL-1", "account": "=fund",
    "open_quantity": "5", "executed_quantity": "3", "reference": 2,
    "stop_price": null, "time_in_force": "gtc",
    }]);
    let mut orders = query("orders --firm 2")["orders"].take();
    let log_index = orders[0].as_object_mut().unwrap().remove("log_index");
    assert!(log_index.is_some_and(|index| index.as_u64() > Some(0)));
    assert_eq!(orders, expected);
    assert_eq!(query("orders --session 1 --symbol AAPL")["orders"][0]["order_id"], "7");
    assert!(venue.run_operator_command("admin orders --limit 1", 0).contains("1 of 2 open orders"));
    assert!(venue.run_operator_command("admin orders --symbol APPL", 1).contains("not listed"));

    venue.run_operator_command("admin cancel-order AAPL second --session 1", 1);
    venue.run_operator_command("admin cancel-order AAPL second --session 2", 0);

    member.expect_messages(&["150=4|11=second|58=Operator"]);
    assert_eq!(query("orders")["total_count"], 1);
    let text = venue.run_operator_command("admin trace first", 0);
    for expected in [
        "canceled, OrderID AAPL-1",
        "order first is now second",
        "order second, 3 at 101.00",
        "Account \"=fund\"",
    ] {
        assert!(text.contains(expected), "{text}");
    }
    for id in ["second", "AAPL-1"] {
        assert_eq!(venue.run_operator_command(&format!("admin trace {id}"), 0), text);
    }
    let copy = run_json(&venue, "drop-copy --session 2 --today --count 3", 0).remove(2);
    assert_eq!(
        json!([copy["type"], copy["client_order_id"], copy["account"]]),
        json!(["executed", "second", "=fund"])
    );
    let path = venue.directory.path().join("trades.csv");
    venue.run_operator_command(&format!("admin trade-file {}", path.display()), 0);
    assert!(std::fs::read_to_string(path).unwrap().contains(",#second,#=fund"));

    venue.run_operator_command("admin end-day", 0);
    venue.wait_for_replicas(|replica| replica["retention"]["finished_day_count"] == 1);
    assert_eq!(query("trace first")["events"].as_array().unwrap().len(), 4);
    assert!(venue.run_operator_command("admin trace first --from-day 2", 1).contains("no order"));
    let carried = query("trace 7 --from-day 2");
    assert_eq!(json!([carried["state"], carried["is_carried"]]), json!(["open", true]));
}

#[test]
fn cancels_a_fix_order_by_a_decimal_client_order_id_above_63_bits() {
    let venue = Venue::start();
    let mut member = RawSession::log_on(&venue, 1, [2, 2], 1);
    member.send("D", "11=12345678901234567890|55=AAPL|54=1|38=9|40=2|44=100|59=1");
    member.expect_messages(&["35=A", "150=0"]);

    venue.run_operator_command("admin cancel-order AAPL 12345678901234567890 --session 2", 0);

    member.expect_messages(&["150=4|58=Operator"]);
}

#[test]
fn cancels_a_replaced_fix_order_by_the_venues_order_id() {
    let venue = Venue::start();
    let mut member = RawSession::log_on(&venue, 1, [2, 2], 1);
    member.send("D", "11=first|55=AAPL|54=1|38=9|40=2|44=100|59=1");
    member.send("G", "11=second|41=first|55=AAPL|54=1|38=8|40=2|44=101");
    member.expect_messages(&["35=A", "150=0|37=AAPL-1", "150=5"]);

    venue.run_operator_command("admin cancel-order AAPL AAPL-2 --session 2", 1);
    venue.run_operator_command("admin cancel-order AAPL AAPL-1 --session 2", 0);

    member.expect_messages(&["150=4|11=second|58=Operator"]);
}

#[test]
fn lists_only_the_members_own_orders_also_after_earlier_listings() {
    let symbols = ["AAPL", "MSFT", "NVDA"].map(|text| text.parse().unwrap());
    let venue = Venue::start_with(&symbols, |_| {});
    venue.run_command("order new buy MSFT 1 10 --session 0", 0);
    venue.run_command("order new buy AAPL 1 10 --session 1", 0);
    let mut client = venue.connect_client(0, 0);
    for order_id in 1..5000 {
        client.send(SYMBOL, create_order(order_id, Side::Buy, 1, "10")).unwrap();
        if order_id % 1000 == 0 {
            submit_action(&mut client, create_order(order_id, Side::Buy, 1, "10"));
        }
    }
    submit_action(&mut client, create_order(5000, Side::Buy, 1, "10"));

    for _ in 0..2 {
        let reports = client.list_open_orders(SYMBOL, TIMEOUT).unwrap().unwrap();
        let order_ids = reports.iter().map(|report| match report.kind {
            lotus_types::ReportKind::OrderStatus { order_id, .. } => order_id.0,
            kind => panic!("{kind:?}"),
        });
        assert!(order_ids.eq(1..=5000));
    }
    assert_eq!(client.list_open_orders(symbols[2], TIMEOUT).unwrap(), Ok(Vec::new()));
    assert_eq!(run_json(&venue, "order list --session 0", 0).len(), 5001);
    venue.run_command("order list NOPE", 3);
}

#[test]
fn centers_the_price_band_on_the_price_of_a_new_listing_only_if_it_gives_one() {
    let venue = Venue::start();
    venue.run_command("admin set price_band=20%", 0);
    let assert_order =
        |order: &str, status| venue.run_command(&format!("order new {order} {RETRIES}"), status);
    let list_again = |option: &str| {
        venue.run_command("admin delist-instrument AAPL", 0);
        venue.run_command(
            &format!("admin list-instrument AAPL --tick-size 0.01 --lot-size 1{option}"),
            0,
        );
        venue.run_command("admin resume AAPL --auction 0", 0);
    };
    for _ in 0..2 {
        venue.run_command("admin reference-price AAPL 100", 0);
        assert_order("buy AAPL 1 100 --session 1", 0);
        assert_order("sell AAPL 1 100 --session 2", 0);

        list_again("");
        assert_order("buy AAPL 1 100", 0);
        list_again(" --reference-price 10");

        assert_order("buy AAPL 1 100", 3);
        assert_order("sell AAPL 1 10", 0);
    }
}
