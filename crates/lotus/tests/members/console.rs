//! The web console. `lotus-console/browser-tests` has the scripts that drive Chromium.

use crate::common::LOTUS;
use crate::venue::*;
use lotus_admin::{CrashTarget, NodeFault};
use lotus_testing::{get_repository_path, run_tool};
use lotus_types::{Action, Side, Symbol, TimeInForce};
use std::process::Command;
use std::time::Instant;

pub fn create_browser_command(script: &str) -> Command {
    let mut command = Command::new("node");
    command.arg(get_repository_path("crates/lotus-console/browser-tests").join(script));
    command
}

/// Returns the token of a new session on node 0.
fn log_in(venue: &Venue) -> String {
    let response = venue.send_http(0, "POST /console/api/login", &[&venue.format_admin_header()]);
    serde_json::from_str(&response.body).unwrap()
}

#[test]
fn browser_trades_and_fails_every_node_of_the_demo() {
    run_tool(create_browser_command("demo.js").env("LOTUS_EXECUTABLE", LOTUS));
}

#[test]
fn browser_logs_in_to_a_node_and_operates_the_cluster() {
    let symbols = (0..298).map(|index| format!("A/{index}").parse().unwrap());
    let names = ["_0", "OPTN  270115C00150000", "OPTN  270115P00150000"];
    let symbols: Vec<Symbol> =
        symbols.chain([SYMBOL]).chain(names.map(|name| name.parse().unwrap())).collect();
    let venue = Venue::start_with(&symbols, |settings| {
        (settings.force_tls, settings.fault_injection, settings.threads) = (true, true, Some(2));
        // The clients send no heartbeat while the browser runs.
        settings.cancel_on_disconnect = false;
    });
    let mut clients = [0, 1].map(|session| venue.connect_client(session, 0));
    submit_action(&mut clients[0], create_order(1, Side::Sell, 1500, "187.50"));
    submit_action(&mut clients[1], create_order(1, Side::Buy, 40, "187.50"));
    submit_action(&mut clients[1], create_order(2, Side::Buy, 7, "187.25"));
    let crash = NodeFault::CrashProcess { target: CrashTarget::Name("disk-monitor".into()) };
    venue.cluster.get_admin_client(0).inject_fault(&crash).unwrap();
    let config = venue.cluster.get_config();
    let secret = config.admin_secret.current.expose_hex();

    let mut command = create_browser_command("operator.js");
    command.arg(format!("https://{}", config.nodes[1].admin_address));
    run_tool(command.env("LOTUS_ADMIN_SECRET", &secret));

    let log = std::fs::read_to_string(venue.cluster.get_log_file(1)).unwrap();
    assert!(log.contains("an operator used the console") && !log.contains(&secret), "{log}");
}

#[test]
fn browser_shows_trades_after_a_restart_and_cancels_a_refilled_iceberg() {
    let venue = Venue::start();
    let mut order = create_order(9, Side::Sell, 50, "10");
    if let Action::New { options, time_in_force, .. } = &mut order {
        (options.display_quantity, *time_in_force) = (10, TimeInForce::GoodTillCancel);
    }
    submit_action(&mut venue.connect_client(1, 0), order);
    venue.run_command(&format!("order new buy AAPL 13 10 {RETRIES}"), 0);
    // The restart then reads the refilled order from a snapshot.
    venue.run_operator_command("admin cut-journal", 0);
    venue.cluster.stop().unwrap();
    venue.cluster.start().unwrap();
    venue.cluster.wait_until_trading(TIMEOUT, || Ok(())).unwrap();
    let config = venue.cluster.get_config();

    let mut command = create_browser_command("orders.js");
    command.arg(format!("http://{}", config.nodes[1].admin_address)).arg(venue.directory.path());
    command.env("LOTUS_ADMIN_SECRET", config.admin_secret.current.expose_hex());
    run_tool(command.env("LOTUS_EXECUTABLE", LOTUS));
}

#[test]
fn console_command_prints_a_link_that_outlives_a_node() {
    let venue = Venue::start();
    let console = crate::console_api::Console::start(&venue);

    venue.cluster.kill_nodes(&[0]).unwrap();

    let overview = console.call_api("overview", ().into()).unwrap();
    assert!(overview["nodes"][0]["error"].as_str().unwrap().contains("refused"), "{overview}");
}

#[test]
fn console_accepts_only_its_own_sessions_and_origin() {
    let venue = Venue::start();
    let header = &format!("Authorization: Bearer {}", log_in(&venue));
    let get_status = |request: &str, headers: &[&str]| venue.send_http(0, request, headers).status;
    let overview = "POST /console/api/overview";

    assert_eq!(get_status(overview, &[header]), 200);
    for name in
        ["overview", "symbols", "instrument", "children", "search", "action", "login", "logout"]
    {
        assert_eq!(get_status(&format!("POST /console/api/{name}"), &[]), 401, "{name}");
    }
    assert_eq!(get_status("GET /status", &[header]), 401);
    assert_eq!(get_status("POST /console/api/login", &[header]), 401);
    assert_eq!(get_status(overview, &[header, "Sec-Fetch-Site: cross-site"]), 403);
    assert_eq!(get_status(overview, &[header, "Host: rebound.example"]), 403);
    assert!(venue.send_http(0, "GET /console/", &[]).head.contains("default-src 'none'"));
    assert_eq!(get_status("POST /console/api/logout", &[header]), 200);
    assert_eq!(get_status(overview, &[header]), 401);
}

#[test]
fn work_of_the_scheduler_depends_on_time_and_not_on_the_number_of_browser_requests() {
    let venue = Venue::start();
    let header = format!("Authorization: Bearer {}", log_in(&venue));
    let series = r#"lotus_stage_duration_seconds_count{stage="admin_request"}"#;
    let (start, initial_count) =
        (Instant::now(), crate::monitoring::sum_series(&venue, &[0], series));

    for _ in 0..500 {
        assert_eq!(venue.send_http(0, "POST /console/api/overview", &[&header]).status, 200);
    }

    let count = crate::monitoring::sum_series(&venue, &[0], series) - initial_count;
    // An overview takes up to 9 requests, and is cached for 800 ms.
    let fetch_count = start.elapsed().as_millis() as u64 / 800 + 1;
    assert!(count <= 9 * fetch_count + 3, "{count} in {:?}", start.elapsed());
}
