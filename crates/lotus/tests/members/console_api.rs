//! The searches and actions of `lotus console`, without a browser.

use crate::common::create_command;
use crate::venue::*;
use lotus_admin::{AdminClient, ClusterStatus, NodeFault};
use lotus_client::SessionEvent;
use lotus_testing::{Tool, retry_until_ok, wait_until};
use lotus_types::Side;
use serde_json::{Value, json};

pub struct Console {
    client: AdminClient,
    _process: Tool,
}

impl Console {
    pub fn start(venue: &Venue) -> Self {
        let mut process = Tool::start(create_command("console --dir").arg(venue.directory.path()));
        Self { client: create_client(&process.read_line()), _process: process }
    }

    pub fn call_api(&self, name: &str, body: Value) -> Result<Value, String> {
        let result = self.client.post_json(&format!("/console/api/{name}"), &body);
        result.map_err(|error| format!("{error:#}"))
    }

    fn run_search(&self, kind: &str, [firm, symbol, id]: [&str; 3]) -> Result<Value, String> {
        let form = json!({ "kind": kind, "firm": firm, "session": "", "symbol": symbol, "id": id });
        self.call_api("search", form)
    }

    #[track_caller]
    fn wait_for_trades(&self, expected_quantities: &[&str]) -> Vec<Value> {
        retry_until_ok(|| {
            let view = self.call_api("instrument", "AAPL".into())?;
            let trades = view["trades"].as_array().unwrap();
            let is_expected = trades.iter().map(|trade| &trade["quantity"]).eq(expected_quantities);
            if is_expected { Ok(trades.clone()) } else { Err(view.to_string()) }
        })
    }

    fn list_children(&self, path: &[u64], name: &str) -> Vec<u64> {
        let request = json!({ "node": 0, "query": { "path": path, "after_key": 0 } });
        let page = retry_until_ok(|| self.call_api("children", request.clone()));
        let children = page["children"].as_array().unwrap().iter();
        children
            .filter(|child| child["name"] == name)
            .map(|child| child["key"].as_u64().unwrap())
            .collect()
    }
}

fn create_client(line: &str) -> AdminClient {
    let link = line.trim().strip_prefix("Console: http://").unwrap();
    let (address, token) = link.split_once("/console/#token=").unwrap();
    AdminClient::new(address.parse().unwrap(), token.parse().unwrap(), Default::default())
        .with_timeout(TIMEOUT / 2)
}

#[test]
fn traces_only_the_orders_of_the_given_firm() {
    let venue = Venue::start();
    for session in [1, 3] {
        venue.run_command(
            &format!("order new buy AAPL 1 9 --order-id 1 --session {session} {RETRIES}"),
            0,
        );
    }
    let console = Console::start(&venue);

    let traces = retry_until_ok(|| console.run_search("traces", ["3", "", "1"]));

    assert_eq!((traces.as_array().unwrap().len(), &traces[0]["session"]), (1, &3.into()));
    assert!(
        console.run_search("traces", ["2", "", "1"]).unwrap_err().contains("Firm 2 has no order")
    );
}

#[test]
fn searches_open_orders_by_every_field_and_names_a_mistyped_one() {
    let venue = Venue::start();
    for order_id in [1, 2] {
        venue.run_command(&format!("order new buy AAPL 1 9 --order-id {order_id} {RETRIES}"), 0);
    }
    let console = Console::start(&venue);

    let list = console.run_search("orders", ["", "AAPL", "2"]).unwrap();

    assert_eq!((&list["total_count"], &list["orders"][0]["order_id"]), (&1.into(), &"2".into()));
    assert!(console.run_search("orders", ["", "APPL", ""]).unwrap_err().contains("is not listed"));
    for kind in ["orders", "connections"] {
        assert!(
            console.run_search(kind, ["99", "", ""]).unwrap_err().contains("99 does not exist")
        );
    }
}

#[test]
fn ends_a_search_of_a_partition_without_a_leader() {
    let venue = Venue::start();
    let console = Console::start(&venue);
    venue.cluster.kill_nodes(&[1, 2]).unwrap();

    let error = retry_until_ok(|| console.run_search("orders", [""; 3]).err().ok_or("it answered"));

    assert!(error.contains("has no replica that follows a leader"), "{error}");
}

#[test]
fn shows_what_has_changed_while_it_waited_for_a_silent_node() {
    let venue = Venue::start();
    let (config, console) = (venue.cluster.get_config(), Console::start(&venue));
    venue.cluster.kill_nodes(&[2]).unwrap();
    let silent_node = retry_until_ok(|| std::net::TcpListener::bind(config.nodes[2].admin_address));
    console.call_api("overview", json!({})).unwrap();
    silent_node.accept().unwrap();
    let (mut client, mut order_id) = (venue.connect_client(0, 0), 0);

    // An attempt also fails if the order takes longer than the console's status timeout.
    retry_until_ok(|| {
        let status_request = silent_node.accept().unwrap();
        std::thread::sleep(std::time::Duration::from_millis(200));
        order_id += 1;
        submit_action(&mut client, create_order(order_id, Side::Buy, 1, "9"));
        let status = ClusterStatus::fetch_nodes(config, TIMEOUT, |node| node != 2);
        drop(status_request);
        let _next_request = silent_node.accept().unwrap();
        let overview = console.call_api("overview", json!({}))?;

        let index = usize::from(SYMBOL.get_partition(config.partition_count).0);
        let expected = Some(status.partitions[index].commit_index);
        let actual = overview["partitions"][index]["commit_index"].as_u64();
        if actual >= expected { Ok(()) } else { Err(format!("{actual:?} is below {expected:?}")) }
    });
}

#[test]
fn says_that_an_unconfirmed_cancel_may_take_effect() {
    let venue = Venue::start_with(&[SYMBOL], |settings| settings.fault_injection = true);
    venue.run_command(&format!("order new buy AAPL 1 9 --order-id 1 {RETRIES}"), 0);
    for node in 0..3 {
        let fault = NodeFault::SetSyncDelay { delay_us: 30_000_000 };
        venue.cluster.get_admin_client(node).inject_fault(&fault).unwrap();
    }

    let (config, timeout) = (venue.cluster.get_config(), std::time::Duration::from_secs(1));
    let action = lotus_types::OperatorAction::CancelOrder {
        symbol: SYMBOL,
        session: lotus_types::SessionId(0),
        order_id: lotus_types::OrderId(1),
    };
    let error = lotus_admin::execute_operator_action(config, action, timeout).unwrap_err();

    assert!(error.to_string().contains("may still take effect"), "{error:#}");
}

#[test]
fn drops_broken_trades_from_the_list_also_within_an_uncross() {
    let venue = Venue::start();
    let [mut seller, mut buyer] = [0, 1].map(|session| venue.connect_client(session, 0));
    submit_action(&mut seller, create_order(1, Side::Sell, 100, "9"));
    submit_action(&mut buyer, create_order(1, Side::Buy, 3, "9"));
    venue.run_command("admin phase opening-auction", 0);
    for quantity in [4, 5] {
        submit_action(&mut buyer, create_order(quantity, Side::Buy, quantity, "9"));
    }
    venue.run_command("admin phase continuous", 0);
    let console = Console::start(&venue);
    let trades = console.wait_for_trades(&["5", "4", "3"]);

    for trade in &trades[1..] {
        venue.run_command(&format!("admin break-trade AAPL {}", trade["sequence"]), 0);
    }

    console.wait_for_trades(&["5"]);
    Console::start(&venue).wait_for_trades(&["5"]);
}

#[test]
fn drops_a_trade_whose_break_is_no_longer_in_a_nodes_memory() {
    let venue = Venue::start();
    let [mut seller, mut buyer] = [0, 1].map(|session| venue.connect_client(session, 0));
    submit_action(&mut seller, create_order(1, Side::Sell, 100, "9"));
    submit_action(&mut buyer, create_order(1, Side::Buy, 3, "9"));
    let console = Console::start(&venue);
    let trades = console.wait_for_trades(&["3"]);

    venue.run_command(&format!("admin break-trade AAPL {}", trades[0]["sequence"]), 0);
    // Each order adds a feed message, and a node keeps about 32,768.
    let (mut order_ids, mut accepted_count) = (2.., 0);
    while accepted_count < 50_000 {
        for order_id in order_ids.by_ref().take(500) {
            buyer.send(SYMBOL, create_order(order_id, Side::Buy, 1, "8")).unwrap();
        }
        while buyer.get_state().get_outstanding_count() > 0 {
            let event = buyer.receive(TIMEOUT).unwrap();
            accepted_count += u32::from(matches!(event, Some(SessionEvent::Report { .. })));
        }
    }

    console.wait_for_trades(&[]);
}

#[test]
fn crashes_the_selected_one_of_two_processes_with_the_same_name() {
    let venue = Venue::start_with(&[SYMBOL], |settings| {
        (settings.fault_injection, settings.threads) = (true, Some(4));
        settings.session_heartbeat_interval = std::time::Duration::from_secs(30);
    });
    let _clients = [0, 1].map(|session| venue.connect_client(session, 0));
    let console = Console::start(&venue);
    let shard = console.list_children(&[], "shard-3")[0];
    let gateway = console.list_children(&[shard], "gateway")[0];
    let sessions = console.list_children(&[shard, gateway], "sessions")[0];
    let keys = console.list_children(&[shard, gateway, sessions], "session");
    assert_eq!(keys.len(), 2);

    let action = json!({ "type": "crash_process", "node": 0, "path": [shard, gateway, sessions, keys[0]], "name": "session" });
    retry_until_ok(|| console.call_api("action", action.clone()));

    wait_until(|| console.list_children(&[shard, gateway, sessions], "session") == keys[1..]);
}

#[test]
fn logs_each_action() {
    use std::io::BufRead;
    use std::process::Stdio;
    let venue = Venue::start();
    let mut command = create_command("console --dir");
    command.arg(venue.directory.path()).stdout(Stdio::piped());
    let log_file = venue.directory.path().join("console.log");
    command.stderr(std::fs::File::create(&log_file).unwrap());
    let mut child = crate::common::ChildGuard(command.spawn().unwrap());
    let line = std::io::BufReader::new(child.0.stdout.as_mut().unwrap()).lines().next();

    let action = json!({ "type": "halt", "symbol": "AAPL" });
    create_client(&line.unwrap().unwrap())
        .post_json::<String>("/console/api/action", &action)
        .unwrap();

    wait_until(|| std::fs::read_to_string(&log_file).unwrap().contains("action=Halt"));
}

#[test]
fn cancels_a_listed_order_but_not_a_later_one_with_its_id() {
    let venue = Venue::start();
    let console = Console::start(&venue);
    let enter_order = |order: &str| {
        venue.run_command(&format!("order new {order} --order-id 1 {RETRIES}"), 0);
        let list = retry_until_ok(|| console.run_search("orders", [""; 3]));
        let [reference, log_index] = ["reference", "log_index"].map(|key| &list["orders"][0][key]);
        json!({ "type": "cancel_order", "symbol": "AAPL", "session": 0, "order_id": "1", "reference": reference, "log_index": log_index })
    };
    let stale_cancel = enter_order("buy AAPL 10 9");
    venue.run_command("admin mass-cancel --all", 0);
    let current_cancel = enter_order("sell AAPL 900 9");

    assert!(console.call_api("action", stale_cancel).unwrap_err().contains("Nothing was canceled"));

    assert_eq!(console.call_api("action", current_cancel).unwrap(), "The order is canceled.");
    let replaced_cancel = enter_order("buy AAPL 10 9");
    venue.run_command(&format!("order replace buy AAPL 1 10 9.01 --new-order-id 2 {RETRIES}"), 0);
    venue.run_command(&format!("order new buy AAPL 7 9 --order-id 1 {RETRIES}"), 0);

    assert_eq!(console.call_api("action", replaced_cancel).unwrap(), "The order is canceled.");

    venue.run_command(&format!("order cancel buy AAPL 2 {RETRIES}"), 3);
    venue.run_command(&format!("order cancel buy AAPL 1 {RETRIES}"), 0);
}

#[test]
fn shows_the_recent_trades_after_every_replica_has_restarted() {
    let venue = Venue::start();
    for order in ["sell AAPL 12 9 --session 1", "buy AAPL 5 9", "buy AAPL 7 9"] {
        venue.run_command(&format!("order new {order} {RETRIES}"), 0);
    }
    venue.run_operator_command("admin break-trade AAPL 3", 0);
    let console = Console::start(&venue);
    console.wait_for_trades(&["7"]);

    for node in 0..3 {
        venue.wait_until_replicated();
        // Without a later snapshot, the restart would replay the trades into memory.
        venue.run_operator_command("admin cut-journal", 0);
        venue.run_command(&format!("order new buy AAPL 1 1 {RETRIES}"), 0);
        venue.cluster.stop_nodes(&[node]).unwrap();
        venue.cluster.start_node(node).unwrap();
    }

    venue.wait_until_replicated();
    console.wait_for_trades(&["7"]);
    Console::start(&venue).wait_for_trades(&["7"]);
}

#[test]
fn finds_an_order_by_a_symbol_in_another_letter_case_or_a_number_sign() {
    let venue = Venue::start();
    venue.run_command(&format!("order new buy AAPL 5 9 --order-id 9 {RETRIES}"), 0);
    let console = Console::start(&venue);

    for fields in [["", "aapl", "9"], ["", "", "#9"], ["", "aapl", "#9"], ["", "", "aapl-1"]] {
        let traces = retry_until_ok(|| console.run_search("traces", fields));
        assert_eq!(traces[0]["venue_order_id"], "AAPL-1", "{fields:?}");
    }
    assert_eq!(retry_until_ok(|| console.run_search("orders", ["", "aapl", ""]))["total_count"], 1);
    let error = console.run_search("traces", ["", "MISSING", "9"]).unwrap_err();
    assert!(error.contains("MISSING is not listed"), "{error}");
}
