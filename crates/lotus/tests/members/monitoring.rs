//! Metrics, probes and the event timeline.

use crate::venue::*;
use lotus_admin::{ClusterStatus, CrashTarget, NodeAdministration, NodeFault};
use lotus_client::Outcome;
use lotus_runtime::TimelineEvent;
use lotus_testing::{get_repository_path, run_tool};
use lotus_testing::{retry_until_ok, wait_until};
use lotus_transport::NodeState;
use lotus_types::Side;
use std::process::Command;

pub fn scrape_node(venue: &Venue, node: usize) -> String {
    let response = venue.send_http(node, "GET /metrics", &[&venue.format_admin_header()]);
    assert!(response.head.contains("application/openmetrics-text"), "{}", response.head);
    response.body
}

pub fn sum_series(venue: &Venue, nodes: &[usize], series: &str) -> u64 {
    let read_value = |&node: &usize| {
        let text = scrape_node(venue, node);
        let value = text.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' '));
        value.unwrap_or_else(|| panic!("{series} is missing in {text}")).parse::<u64>().unwrap()
    };
    nodes.iter().map(read_value).sum()
}

fn wait_for_leader(venue: &Venue) -> u16 {
    let partition = usize::from(SYMBOL.get_partition(PARTITION_COUNT).0);
    let get_leader = |status: &ClusterStatus| status.partitions[partition].leader;
    get_leader(&venue.wait_for_status(|status| get_leader(status).is_some())).unwrap()
}

fn wait_for_event(venue: &Venue, nodes: &[usize], kind: &str, cause: &str) -> TimelineEvent {
    let fetch_events = |&node: &usize| -> Vec<TimelineEvent> {
        venue.cluster.get_admin_client(node as u16).get_json("/events").unwrap()
    };
    retry_until_ok(|| {
        let mut events = nodes.iter().flat_map(fetch_events);
        let event = events.find(|event| event.kind == kind && event.cause.contains(cause));
        event.ok_or(format!("no {kind} event has the cause {cause:?}"))
    })
}

#[test]
fn metrics_count_each_request_once_and_satisfy_promtool_and_the_alerts() {
    // A request that is repeated after a change of leader rightly passes a stage twice.
    let (venue, _client) = retry_until_ok(|| {
        let venue = Venue::start();
        let fetch_term = || {
            venue.wait_until_replicated().partitions
                [usize::from(SYMBOL.get_partition(PARTITION_COUNT).0)]
            .term
        };
        let (initial_term, mut client) = (fetch_term(), venue.connect_client(0, 0));
        for (order_id, price) in [(1, "10.00"), (2, "10.01"), (3, "10.005")] {
            submit_action(&mut client, create_order(order_id, Side::Buy, 5, price));
        }
        (fetch_term() == initial_term).then_some((venue, client)).ok_or("the leader has changed")
    });

    for (series, expected) in [
        (r#"lotus_requests_total{lane="order"}"#, 3),
        (r#"lotus_responses_total{outcome="accepted"}"#, 2),
        (r#"lotus_responses_total{outcome="rejected"}"#, 1),
        (r#"lotus_stage_duration_seconds_count{stage="response"}"#, 3),
        (r#"lotus_stage_duration_seconds_count{stage="queue"}"#, 3),
        ("lotus_sessions", 1),
    ] {
        assert_eq!(sum_series(&venue, &[0, 1, 2], series), expected, "{series}");
    }
    for stage in ["commit", "journal_append", "journal_write", "iteration", "admin_request"] {
        let series = format!(r#"lotus_stage_duration_seconds_count{{stage="{stage}"}}"#);
        assert!(sum_series(&venue, &[0, 1, 2], &series) >= 3, "{series}");
    }
    let (text, path) = (scrape_node(&venue, 0), venue.directory.path().join("metrics.txt"));
    std::fs::write(&path, &text).unwrap();
    // `promtool check metrics` reads only the older format; the importer parses OpenMetrics.
    let script = r#"sed '/^#/!s/$/ 1/' "$0" >"$0.timed" &&
        "$1" tsdb create-blocks-from openmetrics "$0.timed" "$0.blocks""#;
    run_tool(
        Command::new("sh")
            .args(["-c", script])
            .arg(path)
            .arg(get_repository_path("target/tools/promtool")),
    );
    let alerts = std::fs::read_to_string(get_repository_path("examples/prometheus/alerts.yml"));
    for word in alerts.unwrap().split(|letter: char| !letter.is_alphabetic() && letter != '_') {
        assert!(!word.starts_with("lotus_") || text.contains(word), "{word} is not exported");
    }
    assert_eq!(venue.send_http(0, "GET /metrics", &[]).status, 401);
}

#[test]
fn metrics_secret_reads_the_metrics_and_nothing_else() {
    let venue = Venue::start();
    let path = venue.directory.path().join("metrics.secret");
    let mut command = Command::new(env!("CARGO_BIN_EXE_lotus"));
    command.args(["admin", "metrics-secret"]).arg(&path).arg("--dir").arg(venue.directory.path());
    run_tool(&mut command);
    let secret = lotus_config::read_secret(&path).unwrap();
    let header = format!("Authorization: Bearer {}", secret.expose_hex());

    assert!(venue.send_http(1, "GET /metrics", &[&header]).body.contains("lotus_sessions"));
    for request in ["GET /status", "GET /cluster-files", "GET /events", "POST /market"] {
        assert_eq!(venue.send_http(1, request, &[&header]).status, 401, "{request}");
    }
}

#[test]
fn timeline_explains_a_restart_a_handover_and_a_failover() {
    let venue = Venue::start_with(&[SYMBOL], |settings| {
        settings.fault_injection = true;
        settings.leader_return_delay = TIMEOUT;
    });
    let (leader, all_nodes) = (wait_for_leader(&venue), [0, 1, 2]);

    let crash = NodeFault::CrashProcess { target: CrashTarget::Instrument("AAPL".into()) };
    venue.cluster.get_admin_client(leader).inject_fault(&crash).unwrap();
    let restart = wait_for_event(&venue, &all_nodes, "restart", "fault injection");
    assert_eq!(restart.summary, "Process instrument-AAPL restarted");
    assert_eq!(sum_series(&venue, &all_nodes, r#"lotus_process_restarts_total{cause="panic"}"#), 1);

    let leader = wait_for_leader(&venue);
    venue.cluster.stop_nodes(&[leader]).unwrap();
    venue.cluster.start_node(leader).unwrap();
    venue.cluster.wait_until_trading(TIMEOUT, || Ok(())).unwrap();
    wait_until(|| venue.send_http(leader.into(), "GET /ready", &[]).status == 200);
    wait_for_event(&venue, &all_nodes, "handover", "handed over");

    let leader = wait_for_leader(&venue);
    venue.cluster.kill_nodes(&[leader]).unwrap();
    let survivors: Vec<_> = (0..3).filter(|&node| node != usize::from(leader)).collect();
    wait_for_event(&venue, &survivors, "failover", &format!("lost node {leader}: "));
    assert!(sum_series(&venue, &survivors, r#"lotus_elections_total{kind="failover"}"#) >= 1);
}

#[test]
fn draining_or_isolated_node_is_healthy_but_not_ready() {
    let venue = Venue::start();
    let wait_for_readiness =
        |status| wait_until(|| venue.send_http(0, "GET /ready", &[]).status == status);
    wait_for_readiness(200);
    let mut administration = NodeAdministration::new(venue.cluster.get_config().clone());
    for (state, status) in [(NodeState::Draining, 503), (NodeState::Active, 200)] {
        administration.set_node_state(0, state).unwrap();
        wait_for_readiness(status);
    }

    venue.cluster.kill_nodes(&[1, 2]).unwrap();

    wait_for_readiness(503);
    assert_eq!(venue.send_http(0, "GET /health", &[]).status, 200);
}

#[test]
fn metrics_count_refusals_by_reason() {
    let venue = Venue::start_with(&[SYMBOL], |settings| settings.session_rate = 1);
    let mut client = venue.connect_client(0, 0);

    let is_refused = |order_id| {
        let order = create_order(order_id, Side::Buy, 5, "10.00");
        matches!(client.submit(SYMBOL, order, TIMEOUT).unwrap(), Outcome::Refused { .. })
    };
    assert!((1..100).any(is_refused));

    assert_eq!(sum_series(&venue, &[0], r#"lotus_refusals_total{reason="throttled"}"#), 1);
    assert_eq!(sum_series(&venue, &[0], r#"lotus_refusals_total{reason="overloaded"}"#), 0);
}
