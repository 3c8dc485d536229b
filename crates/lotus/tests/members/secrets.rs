//! What each secret of the admin port opens, before and after its retirement.

use crate::common::create_command;
use crate::venue::*;
use lotus_admin::{AdminClient, load_cluster_config};
use lotus_testing::{Tool, get_repository_path, list_files};
use lotus_types::Secret;
use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::TcpStream;

/// Returns the path of every route in the source of the admin API, with 0 for each parameter.
fn list_admin_routes() -> BTreeSet<String> {
    let mut routes = BTreeSet::from(["/console/api/login".to_owned()]);
    for path in list_files(&get_repository_path("crates/lotus/src/commands/node/admin")) {
        for call in std::fs::read_to_string(path).unwrap().split(".route(").skip(1) {
            let segments = call.split('"').nth(1).unwrap().split('/');
            let segments = segments.map(|text| if text.starts_with('{') { "0" } else { text });
            routes.insert(Vec::from_iter(segments).join("/"));
        }
    }
    routes
}

fn format_header(secret: Secret) -> String {
    format!("Authorization: Bearer {}", secret.expose_hex())
}

/// Returns the routes that one of `methods` passes with `secret` at any node.
fn list_open_routes(venue: &Venue, secret: Secret, methods: &[&str]) -> Vec<String> {
    let is_open = |route: &String| {
        let mut requests = (0..3).flat_map(|node| methods.iter().map(move |method| (node, method)));
        requests.any(|(node, method)| {
            let request = format!("{method} {route}");
            let status = venue.send_http(node, &request, &[&format_header(secret)]).status;
            status != 401 && (status != 405 || !route.starts_with("/console"))
        })
    };
    list_admin_routes().into_iter().filter(is_open).collect()
}

/// Returns the admin secret, the metrics secret and the stream secret that the directory uses.
fn list_current_secrets(venue: &Venue) -> [Secret; 3] {
    let config = load_cluster_config(venue.directory.path()).unwrap();
    let [metrics, stream] = config.list_read_only_secrets();
    [config.admin_secret.current, metrics[0], stream[0]]
}

#[test]
fn opens_nothing_with_a_retired_secret_and_replaces_none_before_the_retirement() {
    const METHODS: &[&str] = &["GET", "POST"];
    let venue = Venue::start_with(&[SYMBOL], |settings| {
        settings.leader_return_delay = std::time::Duration::from_millis(100);
    });
    venue.wait_until_replicated();
    let old_secrets = list_current_secrets(&venue);
    venue.run_operator_command("admin rotate-secrets", 0);
    let mut console = Tool::start(create_command("console --dir").arg(venue.directory.path()));
    let link = console.read_line();
    let console_address = link.split('/').nth(2).unwrap().parse().unwrap();
    let route_count = list_admin_routes().len();
    assert!(route_count > 50, "{route_count}");
    assert_eq!(list_open_routes(&venue, old_secrets[0], &["GET"]).len(), route_count - 1);

    let repetition = venue.run_operator_command("admin rotate-secrets", 1);
    assert!(repetition.contains("no secret was replaced"), "{repetition}");
    assert!(venue.run_operator_command("status", 0).contains("--retire"));
    venue.run_operator_command("admin rotate-secrets --retire", 0);

    for secret in old_secrets {
        assert_eq!(list_open_routes(&venue, secret, METHODS), ["/health", "/ready"]);
    }
    let [admin, metrics, stream] = list_current_secrets(&venue);
    assert_eq!(list_open_routes(&venue, metrics, METHODS), ["/health", "/metrics", "/ready"]);
    let expected = ["/health", "/ready", "/stream", "/stream/0"];
    assert_eq!(list_open_routes(&venue, stream, METHODS), expected);
    let can_log_in = |secret| {
        let client = AdminClient::new(console_address, secret, Default::default());
        client.post_json::<String>("/console/api/login", &()).is_ok()
    };
    assert_eq!([old_secrets[0], admin].map(can_log_in), [false, true]);
}

/// A paused node finds all requests at once when it resumes.
#[test]
fn refuses_no_request_while_a_read_only_secret_uses_most_connections() {
    let venue = Venue::start();
    let [admin, metrics, stream] = list_current_secrets(&venue);
    let address = venue.cluster.get_config().nodes[0].admin_address;
    let body = r#"{"day_number":1,"firm":null,"after_index":0,"includes_orders":true}"#;
    let prepare_request = |(request, secret): (&str, Secret)| {
        let connection = TcpStream::connect(address).unwrap();
        connection.set_read_timeout(Some(TIMEOUT)).unwrap();
        let text = format!(
            "{request} HTTP/1.1\r\nHost: {address}\r\n{}\r\nContent-Type: application/json\r\n\
             Content-Length: {}\r\n\r\n{body}",
            format_header(secret),
            body.len()
        );
        (connection, text)
    };
    let pid = venue.cluster.find_pid(0).unwrap().unwrap();
    let pid = rustix::process::Pid::from_raw(pid.try_into().unwrap()).unwrap();

    for read_only_request in [("GET /metrics", metrics), ("POST /stream/0", stream)] {
        venue.wait_until_replicated();
        let requests = [read_only_request; 100].into_iter();
        let requests = requests.chain([("GET /health", admin), ("GET /status", admin)]);
        let mut connections = Vec::from_iter(requests.map(prepare_request));
        rustix::process::kill_process(pid, rustix::process::Signal::STOP).unwrap();
        for (connection, text) in &mut connections {
            connection.write_all(text.as_bytes()).unwrap();
        }
        rustix::process::kill_process(pid, rustix::process::Signal::CONT).unwrap();

        for (mut connection, text) in connections {
            let mut status_line = [0; 12];
            connection.read_exact(&mut status_line).unwrap();
            assert_eq!(status_line.escape_ascii().to_string(), "HTTP/1.1 200", "{}", &text[..14]);
        }
    }
}
