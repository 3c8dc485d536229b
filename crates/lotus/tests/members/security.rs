//! TLS, connection limits, the isolation of firms, and secrets.

use crate::common::{LOTUS, create_command};
use crate::venue::*;
use lotus_client::*;
use lotus_config::ClusterConfig;
use lotus_testing::list_files;
use lotus_tls::{TlsClient, TlsStream};
use lotus_types::*;
use memchr::memmem;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::Duration;

fn start_tls_venue() -> Venue {
    Venue::start_with(&[SYMBOL], |settings| settings.force_tls = true)
}

/// Restarts the nodes from a shell that has run `setup`.
fn restart_with_shell_setup(mut venue: Venue, setup: &str) -> Venue {
    let script_file = venue.directory.path().join("start-node");
    let script = format!("#!/bin/sh\n{setup}\nexec '{LOTUS}' \"$@\"\n");
    // A child writes it, because a descriptor that another test's fork inherits makes `exec` fail.
    let mut shell = Command::new("sh");
    shell.args(["-c", r#"printf %s "$0" >"$1" && chmod +x "$1""#, &script]).arg(&script_file);
    assert!(shell.status().unwrap().success());
    venue.cluster.stop().unwrap();
    venue.cluster = venue.cluster.with_executable(script_file);
    venue.cluster.start().unwrap();
    venue.cluster.wait_until_trading(TIMEOUT, || Ok(())).unwrap();
    venue
}

/// Returns the TCP listeners of node 0.
fn list_listeners(config: &ClusterConfig) -> Vec<(&'static str, SocketAddr)> {
    config.nodes[0].list_addresses()
}

/// Sends `request`, and returns all that arrives until the connection ends in any way.
fn exchange_bytes(tls: &TlsOptions, address: SocketAddr, request: &[u8]) -> Vec<u8> {
    let mut stream = TlsStream::connect(&TlsClient::load(tls).unwrap(), address, TIMEOUT).unwrap();
    stream.write_all(request).unwrap();
    let mut response = Vec::new();
    let result = stream.read_to_end(&mut response);
    assert!(!result.is_err_and(|error| error.kind() == ErrorKind::WouldBlock), "{address} is open");
    response
}

#[test]
fn every_listener_requires_tls_and_clients_verify_its_certificate() {
    const TLS_ALERT: u8 = 21;
    let venue = start_tls_venue();
    let config = venue.cluster.get_config();
    let client = TlsClient::load(&config.get_tls_options()).unwrap();
    for (name, address) in list_listeners(config) {
        let response = exchange_bytes(&TlsOptions::default(), address, b"GET / HTTP/1.1\r\n\r\n");
        assert_eq!(response.first(), Some(&TLS_ALERT), "{name}");
        TlsStream::connect(&client, address, TIMEOUT).unwrap().write_all(b"0").unwrap();
    }
    assert!(venue.run_command("order new sell AAPL 100 101.25", 0).contains("accepted"));
    assert!(venue.run_command("feed AAPL --from 1 --count 1", 0).contains("101.25"));
    for start in ["--from 1", "--snapshot"] {
        let text = venue.run_command(&format!("feed AAPL --itch {start} --count 6"), 0);
        assert!(text.contains("price=1012500"), "{text}");
    }

    let other_authority = lotus_tls::Authority::generate("other").unwrap();
    fs::write(config.get_ca_file(), other_authority.certificate).unwrap();

    let result = Client::connect(venue.create_session_options(0, 0), None, Duration::from_secs(3));
    assert!(result.err().unwrap().to_string().contains("UnknownIssuer"));
    let result = venue.cluster.get_admin_client(0).get_json::<serde_json::Value>("/status");
    assert!(format!("{:#}", result.unwrap_err()).contains("UnknownIssuer"));
}

fn assert_idle_connections_lock_nobody_out(venue: Venue) {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let venue = restart_with_shell_setup(venue, "ulimit -n 512");
    let mut maker = venue.connect_client(0, 0);
    let mut idle_streams = Vec::new();
    for (order_id, (_, address)) in (1..).zip(list_listeners(venue.cluster.get_config())) {
        idle_streams.extend((0..550).map(|_| TcpStream::connect(address).unwrap()));

        submit_action(&mut maker, create_order(order_id, Side::Sell, 1, "10.00"));
        submit_action(&mut venue.connect_client(1, 0), create_order(1, Side::Buy, 1, "10.00"));
        assert!(matches!(receive_report(&mut maker).kind, ReportKind::Executed { .. }));
        let config = venue.cluster.get_config();
        let options =
            SubscriberOptions::new([config.nodes[0].feed_address], venue.get_credentials(2));
        Subscriber::connect(
            SubscriberOptions { tls: config.get_tls_options(), ..options },
            TIMEOUT,
        )
        .unwrap();
        venue.cluster.get_admin_client(0).get_json::<serde_json::Value>("/status").unwrap();
        let pid = venue.cluster.find_pid(0).unwrap().unwrap();
        let descriptor_count = fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count();
        assert!(descriptor_count < 490, "{descriptor_count} descriptors leave none for files");
    }
    // Clients retry, so only the log shows that none had to wait for the idle ones to time out.
    let log = fs::read_to_string(venue.cluster.get_log_file(0)).unwrap();
    assert!(!log.contains("cannot accept"), "{log}");

    // No listener keeps a connection that stays silent, or that never completes its first message.
    let connect = |(name, address)| (name, [(); 2].map(|()| TcpStream::connect(address).unwrap()));
    let listeners = list_listeners(venue.cluster.get_config());
    let mut streams: Vec<_> = listeners.into_iter().map(connect).collect();
    streams.iter_mut().for_each(|(_, [stream, _])| stream.write_all(&[22]).unwrap());
    for (name, pair) in streams {
        for mut stream in pair {
            stream.set_read_timeout(Some(TIMEOUT)).unwrap();
            let result = stream.read_to_end(&mut Vec::new());
            assert!(!result.is_err_and(|error| error.kind() == ErrorKind::WouldBlock), "{name}");
        }
    }
}

#[test]
fn idle_connections_beyond_the_descriptor_limit_lock_nobody_out() {
    assert_idle_connections_lock_nobody_out(Venue::start());
}

#[test]
fn idle_connections_beyond_the_descriptor_limit_lock_nobody_out_with_tls() {
    assert_idle_connections_lock_nobody_out(start_tls_venue());
}

#[test]
fn firm_can_neither_see_nor_change_the_order_of_another() {
    let venue = Venue::start();
    let (mut owner, mut other) = (venue.connect_client(0, 0), venue.connect_client(1, 0));
    let (order_id, side) = (OrderId(1), Side::Sell);
    submit_action(&mut owner, create_order(order_id.0, side, 100, "10.00"));
    let (new_order_id, price, quantity) = (OrderId(2), Price(90_000), Quantity(1));
    let get_status = Action::Protection(ProtectionAction::OrderStatus { order_id });

    let mut expected_replay = Vec::new();
    for action in [
        Action::Cancel { order_id, side },
        Action::Replace { order_id, new_order_id, side, price, quantity },
        get_status,
        Action::Protection(ProtectionAction::MassCancel { scope: CancelScope::Firm, side: None }),
        Action::Protection(ProtectionAction::KillSwitch { is_engaged: true }),
    ] {
        let report = submit_action(&mut other, action);
        assert!(
            matches!(
                report.kind,
                ReportKind::Rejected { reason: RejectReason::UnknownOrder, .. }
                    | ReportKind::MassCanceled { canceled_count: 0, .. }
                    | ReportKind::KillSwitchState { canceled_count: 0, .. }
            ),
            "{action:?} got {report:?}"
        );
        expected_replay.push(report);
    }

    let status = submit_action(&mut owner, get_status).kind;
    assert!(matches!(status, ReportKind::OrderStatus { open_quantity: Quantity(100), .. }));
    let next_order = submit_action(&mut owner, create_order(3, side, 1, "10.00"));
    assert!(matches!(next_order.kind, ReportKind::Accepted { .. }));
    let (mut other, mut actual_replay, mut completed_count) =
        (venue.connect_client(1, 1), Vec::new(), 0);
    while completed_count < PARTITION_COUNT {
        match other.receive(TIMEOUT).unwrap().unwrap() {
            SessionEvent::Report { report, .. } => actual_replay.push(report),
            SessionEvent::ReplayComplete(_) => completed_count += 1,
            event => assert!(!matches!(event, SessionEvent::Anomaly(_)), "{event:?}"),
        }
    }
    assert_eq!(actual_replay, expected_replay);
    let mut options = venue.create_session_options(0, 0);
    options.credentials.secret = venue.get_credentials(1).secret;
    assert!(matches!(Client::connect(options, None, TIMEOUT), Err(ClientError::Stopped(_))));
    // The failed login has not displaced the session's connection.
    submit_action(&mut owner, get_status);
}

/// Returns the start of `secret` in each form in which code could print or store it.
fn list_encodings(secret: Secret) -> [Vec<u8>; 4] {
    let (prefix, digits) = (&secret.0[..10], &secret.expose_hex()[..20]);
    let debug_text = format!("{prefix:?}").replace(['[', ']'], "");
    [prefix.into(), digits.into(), digits.to_uppercase().into(), debug_text.into()]
}

#[test]
fn secrets_appear_only_in_their_own_private_files() {
    let venue = restart_with_shell_setup(start_tls_venue(), "export LOTUS_LOG_LEVEL=trace");
    let (config, directory) = (venue.cluster.get_config(), venue.directory.path());
    let secrets =
        [config.peer_secret.current, config.admin_secret.current, venue.get_credentials(0).secret];
    submit_action(&mut venue.connect_client(0, 0), create_order(1, Side::Sell, 1, "10.00"));
    venue.connect_subscriber();
    // A misconfigured client sends a secret to the wrong port, and an operator types it as a path.
    let digits = secrets[2].expose_hex();
    let request = format!("GET /{digits} HTTP/1.0\r\nAuthorization: Bearer {digits}\r\n\r\n");
    let send_request = |(name, address): (&str, _)| {
        (name.to_owned(), exchange_bytes(&config.get_tls_options(), address, request.as_bytes()))
    };
    let mut outputs: Vec<_> = list_listeners(config).into_iter().map(send_request).collect();
    let run_command = |arguments: &str| {
        let output = create_command(arguments).current_dir(directory).output().unwrap();
        (arguments.to_owned(), [output.stdout, output.stderr].concat())
    };
    outputs.push(run_command(&format!("book AAPL --dir . --session 0 --secret-file {digits}")));
    outputs.extend(["status --dir . --json", "check --config cluster.toml"].map(run_command));
    let pid = venue.cluster.find_pid(0).unwrap().unwrap();
    for path in ["cmdline", "environ"].map(|name| format!("/proc/{pid}/{name}")) {
        outputs.push((path.clone(), fs::read(path).unwrap()));
    }
    venue.cluster.stop().unwrap();
    outputs.push(run_command("journal export --dir . --kind commands"));
    assert!(String::from_utf8_lossy(&outputs.last().unwrap().1).contains(",AAPL,"));

    let mut encodings: Vec<_> = secrets.into_iter().flat_map(list_encodings).collect();
    for path in list_files(directory) {
        let contents = fs::read(&path).unwrap();
        if path.extension() == Some("key".as_ref()) {
            encodings.push(contents.split(|&byte| byte == b'\n').nth(2).unwrap().to_vec());
        }
        outputs.push((path.strip_prefix(directory).unwrap().display().to_string(), contents));
    }
    let has_secret =
        |bytes: &[u8]| encodings.iter().any(|part| memmem::find(bytes, part).is_some());
    outputs.retain(|(_, bytes)| has_secret(bytes));
    let mut names: Vec<_> = outputs.into_iter().map(|(name, _)| name).collect();
    names.sort();

    let keys = ["tls/ca.key", "tls/node-0.key", "tls/node-1.key", "tls/node-2.key"];
    assert_eq!(names, [&["admin.secret", "logins.csv", "peer.secret"][..], &keys].concat());
    for name in names.iter().map(String::as_str).chain(["node-0/data"]) {
        let mode = fs::metadata(directory.join(name)).unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "{name} has mode {mode:o}");
    }
}
