//! An operator's command that waits while a later one completes.

use crate::common::{LOTUS, capture_output, create_command, format_output, run_lotus};
use crate::node_commands::{AddedNodes, intercept_commands, start_proxy};
use crate::venue::*;
use lotus_admin::{ReferenceFiles, execute_market_request, execute_operator_action};
use lotus_config::ClusterConfig;
use lotus_partition::MarketRequest;
use lotus_testing::wait_until;
use lotus_types::{FirmId, OperatorAction};
use std::fs;
use std::process::{Child, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

/// Withholds the requests of `execute` to `path` until `later_command` has exited.
fn execute_around_command(
    venue: &Venue,
    (path, empty_response): (&'static str, &'static str),
    execute: impl FnOnce(&ClusterConfig) -> anyhow::Result<()> + Send,
    (later_command, expected_status): (&str, i32),
) -> anyhow::Result<()> {
    let [has_started, is_forwarding] = [(); 2].map(|()| Arc::new(AtomicBool::new(false)));
    let mut config = venue.cluster.get_config().clone();
    for node in &mut config.nodes {
        let (has_started, is_forwarding) = (has_started.clone(), is_forwarding.clone());
        node.admin_address = start_proxy(node.admin_address, move |line| {
            has_started.fetch_or(line.contains(path), SeqCst);
            (line.contains(path) && !is_forwarding.load(SeqCst)).then(|| empty_response.to_owned())
        });
    }
    std::thread::scope(|scope| {
        let earlier_command = scope.spawn(|| execute(&config));
        wait_until(|| has_started.load(SeqCst));
        venue.run_command(later_command, expected_status);
        is_forwarding.store(true, SeqCst);
        earlier_command.join().unwrap()
    })
}

fn assert_superseded(
    venue: &Venue,
    route: (&'static str, &'static str),
    execute: impl FnOnce(&ClusterConfig) -> anyhow::Result<()> + Send,
    later_command: &str,
) {
    let result = execute_around_command(venue, route, execute, (later_command, 0));
    let error = format!("{:#}", result.unwrap_err());
    assert!(error.contains("did not see at its start"), "{error}");
}

#[test]
fn keeps_a_kill_switch_that_is_engaged_while_a_release_waits() {
    let venue = Venue::start();
    let release = OperatorAction::KillSwitch { firm: FirmId(1), is_engaged: false };

    assert_superseded(
        &venue,
        ("/operator-commands", "{}"),
        |config| execute_operator_action(config, release, TIMEOUT).map(drop),
        "admin kill-switch engage 1",
    );

    venue.assert_output("order new buy AAPL 1 99 --session 1", 3, "kill switch");
}

#[test]
fn keeps_a_halt_that_is_made_while_a_resume_waits() {
    let venue = Venue::start();
    let resume = MarketRequest::Resume { symbol: SYMBOL, auction_ms: Some(0) };

    assert_superseded(
        &venue,
        ("/market-commands", r#"{"partitions": []}"#),
        |config| execute_market_request(config, resume, TIMEOUT).map(drop),
        "admin halt AAPL",
    );

    venue.assert_output("order new buy AAPL 1 99", 3, "halt");
}

#[test]
fn keeps_a_halt_of_all_or_a_close_that_is_made_while_its_opposite_waits() {
    let (auction_ms, phase) = (Some(0), lotus_types::TradingPhase::Continuous);
    for (request, later_command, expected) in [
        (MarketRequest::ResumeAll { auction_ms }, "admin halt --all", "halt"),
        (MarketRequest::Resume { symbol: SYMBOL, auction_ms }, "admin halt --all", "halt"),
        (MarketRequest::SetPhase { phase }, "admin phase closed", "closed"),
    ] {
        let venue = Venue::start();
        venue.run_command(later_command, 0);

        assert_superseded(
            &venue,
            ("/market-commands", r#"{"partitions": []}"#),
            |config| execute_market_request(config, request, TIMEOUT).map(drop),
            later_command,
        );

        venue.assert_output(&format!("order new buy AAPL 1 99 {RETRIES}"), 3, expected);
    }
}

#[test]
fn keeps_a_restriction_that_is_made_while_the_first_read_of_a_release_is_delayed() {
    let venue = Venue::start();
    let release = OperatorAction::KillSwitch { firm: FirmId(0), is_engaged: false };
    let resume = MarketRequest::ResumeAll { auction_ms: Some(0) };
    for (command, expected) in [("kill-switch engage 0", "kill switch"), ("halt --all", "halted")] {
        let (mut config, gate) = (venue.cluster.get_config().clone(), Arc::new(Mutex::new(())));
        let (has_started, gate_guard) = (Arc::new(AtomicBool::new(false)), gate.lock().unwrap());
        for node in &mut config.nodes {
            let (has_started, gate) = (has_started.clone(), gate.clone());
            node.admin_address = start_proxy(node.admin_address, move |line| {
                if line.contains("/command-ids") {
                    has_started.store(true, SeqCst);
                    drop(gate.lock());
                }
                None
            });
        }

        let result = std::thread::scope(|scope| {
            let earlier_command = scope.spawn(|| match expected {
                "halted" => execute_market_request(&config, resume, TIMEOUT).map(drop),
                _ => execute_operator_action(&config, release, TIMEOUT).map(drop),
            });
            wait_until(|| has_started.load(SeqCst));
            venue.run_command(&format!("admin {command}"), 0);
            drop(gate_guard);
            earlier_command.join().unwrap()
        });

        assert!(result.is_err(), "the release has undone `{command}`");
        let session = usize::from(expected == "halted");
        let order = format!("order new buy AAPL 1 100 --session {session} {RETRIES}");
        venue.assert_output(&order, 3, expected);
    }
}

#[test]
fn logs_no_change_of_the_phase_for_an_end_of_day() {
    let venue = Venue::start();
    let read_log = |node| fs::read_to_string(venue.cluster.get_log_file(node)).unwrap();
    let read_logs = || String::from_iter((0..3).map(read_log));

    venue.run_command("admin end-day", 0);

    wait_until(|| read_logs().contains("EndDay"));
    assert!(!read_logs().contains("SetPhase"), "{}", read_logs());
}

#[test]
fn keeps_a_day_that_is_opened_while_an_end_of_day_waits() {
    let venue = Venue::start();
    venue.run_command("admin end-day", 0);

    assert_superseded(
        &venue,
        ("GET /market", r#"{"partitions": []}"#),
        |config| lotus_admin::select_day_to_end(config, TIMEOUT).map(drop),
        "admin phase continuous",
    );
}

#[test]
fn sets_a_waiting_reference_price_although_an_invalid_one_follows() {
    let action =
        OperatorAction::SetReferencePrice { symbol: SYMBOL, price: lotus_types::Price(100) };

    let result = execute_around_command(
        &Venue::start(),
        ("/operator-commands", "{}"),
        |config| execute_operator_action(config, action, TIMEOUT).map(|count| assert_eq!(count, 1)),
        ("admin reference-price AAPL 10.005", 1),
    );

    result.unwrap();
}

#[test]
fn reverses_no_command_that_completes_during_its_first_read() {
    for (earlier_command, later_command, expected_error) in [
        ("reference-price AAPL 100", "reference-price AAPL 10", "did not see at its start"),
        ("set max_open_orders=7", "set max_open_orders=8", "another command has changed"),
    ] {
        let (venue, has_read) = (Venue::start(), Arc::new(AtomicBool::new(false)));
        let other_directory = tempfile::tempdir().unwrap();
        let files = venue.cluster.get_config().collect_files().unwrap();
        lotus_config::write_cluster_files(other_directory.path(), &files).unwrap();
        let stall = Arc::new(Mutex::new(()));
        let stall_guard = stall.lock().unwrap();
        for node in 0..3 {
            let (has_read, stall) = (has_read.clone(), stall.clone());
            intercept_commands(&venue, node, move |line| {
                if line.contains("/reference/summary") {
                    // Only a read that takes this long counts as stalled.
                    if !has_read.swap(true, SeqCst) {
                        std::thread::sleep(std::time::Duration::from_secs(1));
                    }
                    drop(stall.lock());
                }
                None
            });
        }

        let output = std::thread::scope(|scope| {
            let command = scope.spawn(|| venue.run_command(&format!("admin {earlier_command}"), 1));
            wait_until(|| has_read.load(SeqCst));
            run_lotus(&format!("admin {later_command}"), other_directory.path(), 0);
            drop(stall_guard);
            command.join().unwrap()
        });

        // On a busy machine, the stall can outlast the timeout of the read at every node.
        assert!(
            output.contains(expected_error) || output.contains("/reference/summary"),
            "{output}"
        );
    }
}

/// Starts a command, and waits until it has opened the directory to lock it, or has exited.
fn start_queued_command(venue: &Venue, arguments: &str) -> Child {
    let directory = venue.directory.path().canonicalize().unwrap();
    let mut command = create_command(arguments);
    command.current_dir(&directory).args(["--dir", "."]);
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    wait_until(|| {
        let files = fs::read_dir(format!("/proc/{}/fd", child.id())).into_iter().flatten();
        let mut paths = files.flatten().flat_map(|file| file.path().read_link());
        paths.any(|path| path == directory) || child.try_wait().unwrap().is_some()
    });
    child
}

#[test]
fn keeps_a_revocation_that_is_made_while_a_command_waits_for_the_directory() {
    let venue = Venue::start();
    let lock = ReferenceFiles::lock_directory(venue.cluster.get_config(), TIMEOUT).unwrap();
    let children = ["admin replace-secret 1 --secret-file new-secret", "admin restore-firm 2"]
        .map(|arguments| start_queued_command(&venue, arguments));

    let revocations = ["admin revoke-login 1", "admin revoke-firm 2"]
        .map(|arguments| start_queued_command(&venue, arguments));
    wait_until(|| venue.run_command("admin logins", 0).contains("\n1,1,revoked\n2,2,revoked\n"));
    drop(lock);

    for output in children.map(|child| child.wait_with_output().unwrap()) {
        let text = format_output(&output);
        assert!(!output.status.success() && text.contains("another command"), "{text}");
    }
    assert!(
        revocations.into_iter().all(|child| child.wait_with_output().unwrap().status.success())
    );
    venue.assert_output("admin apply-files", 0, "The files agree");
}

#[test]
fn confirms_only_one_of_two_queued_values_of_a_setting() {
    let venue = Venue::start();
    let lock = ReferenceFiles::lock_directory(venue.cluster.get_config(), TIMEOUT).unwrap();
    let settings = ["max_open_orders=7001", "max_open_orders=8001", "max_order_quantity=9001"];
    let children =
        settings.map(|setting| start_queued_command(&venue, &format!("admin set {setting}")));

    drop(lock);

    let results = children.map(|child| child.wait_with_output().unwrap().status.success());
    let output = venue.run_command("admin settings", 0).replace(' ', "");
    assert_eq!(results, settings.map(|setting| output.contains(setting)));
    assert!(results[0] != results[1] && results[2], "{results:?}");
}

#[test]
fn adds_a_node_only_after_another_command_has_released_the_directory() {
    let venue = Venue::start();
    let (_added_nodes, config) = (AddedNodes(&venue), venue.cluster.get_config());
    let count_nodes = || ClusterConfig::load(&config.path).unwrap().nodes.len();
    let lock = ReferenceFiles::lock_directory(config, TIMEOUT).unwrap();

    let child = start_queued_command(&venue, "admin add-node");

    assert_eq!(count_nodes(), 3);
    drop(lock);
    let output = child.wait_with_output().unwrap();
    assert_eq!(count_nodes(), 4, "{}", format_output(&output));
}

#[test]
fn adds_one_node_for_two_queued_replacements() {
    let venue = Venue::start();
    let config = venue.cluster.get_config();
    let lock = ReferenceFiles::lock_directory(config, TIMEOUT).unwrap();
    let children = [2, 3].map(|host| {
        start_queued_command(&venue, &format!("admin replace 0 --host 127.0.0.{host} --timeout 0"))
    });

    drop(lock);

    let outputs = children.map(|child| format_output(&child.wait_with_output().unwrap()));
    assert_eq!(ClusterConfig::load(&config.path).unwrap().nodes.len(), 4, "{outputs:?}");
}

#[test]
fn restarts_no_node_after_losing_the_lease() {
    let (venue, has_probed) = (Venue::start(), Arc::new(AtomicBool::new(false)));
    venue.wait_until_replicated();
    for node in 0..3 {
        let has_probed = has_probed.clone();
        intercept_commands(&venue, node, move |line| {
            // The command probes the disks once it has the lease.
            let is_lost = has_probed.fetch_or(line.contains("/trades"), SeqCst);
            (is_lost && line.contains("/restart-lease")).then(|| "false".to_owned())
        });
    }

    wait_until(|| {
        has_probed.store(false, SeqCst);
        let command = "admin rolling-restart --node 0 --timeout 0 --command false";
        let output = venue.run_operator_command(command, 1);

        assert!(!output.contains("--command failed"), "{output}");
        output.contains("another rolling restart") && has_probed.load(SeqCst)
    });
}

/// The request can arrive long after the command has last renewed its lease.
#[test]
fn restarts_no_node_for_a_command_whose_lease_another_has_taken() {
    let venue = Venue::start();
    let client = venue.cluster.get_admin_client(0);
    let lease = serde_json::json!({ "command_id": 2, "is_held": true });
    assert!(client.post_json::<bool>("/restart-lease", &lease).unwrap());

    let is_accepted: Option<bool> = client.post_json("/restart", &1).unwrap();

    assert_eq!(is_accepted, Some(false));
    assert_eq!(client.post_json::<Option<bool>>("/restart", &2).unwrap(), Some(true));
}

#[test]
fn restarts_no_node_while_another_command_restarts_one() {
    let venue = Venue::start();
    venue.wait_until_replicated();
    let inner_command = format!(
        "{LOTUS} admin rolling-restart --dir . --node 1 --timeout 1 --command false; false"
    );
    let mut command = create_command("admin rolling-restart --dir . --node 0 --command");
    command.arg(inner_command).current_dir(venue.directory.path());

    let [_, error] = capture_output(&mut command, 1);

    assert!(error.contains("another rolling restart"), "{error}");
    let output = venue.run_operator_command("admin rolling-restart --node 1 --command false", 1);
    assert!(output.contains("--command failed for node 1"), "{output}");
}

/// The shell outlives its rolling restart, which therefore renews no lease, as in a suspension.
#[test]
fn restarts_no_node_while_the_shell_command_of_a_killed_rolling_restart_can_stop_one() {
    let venue = Venue::start();
    venue.wait_until_replicated();
    let mut command = create_command("admin rolling-restart --dir . --node 0 --command");
    command.arg("kill -KILL $PPID; read line").current_dir(venue.directory.path());
    let mut first = command.stdin(Stdio::piped()).spawn().unwrap();
    let shell_input = first.stdin.take();
    assert_eq!(first.wait().unwrap().code(), None, "the shell has not run");

    let second = "admin rolling-restart --node 1 --command false";
    let output = venue.run_operator_command(&format!("{second} --timeout 12"), 1);

    assert!(output.contains("another rolling restart"), "{output}");
    drop(shell_input);
    let output = venue.run_operator_command(second, 1);
    assert!(output.contains("--command failed for node 1"), "{output}");
}

/// Without its lock file, the killed command looks like one from another copy of the directory.
#[test]
fn restarts_a_node_once_the_operator_confirms_that_the_earlier_command_has_ended() {
    let venue = Venue::start();
    venue.wait_until_replicated();
    let mut command = create_command("admin rolling-restart --dir . --node 0 --command");
    command.arg("rm restart-command.lock && kill -KILL $PPID").current_dir(venue.directory.path());
    assert_eq!(command.status().unwrap().code(), None, "the shell has not run");
    let second = "admin rolling-restart --node 1 --command false";
    let output = venue.run_operator_command(&format!("{second} --timeout 0"), 1);
    assert!(output.contains("--earlier-command-has-ended"), "{output}");

    let confirmed = format!("{second} --earlier-command-has-ended --timeout 60");
    let output = venue.run_operator_command(&confirmed, 1);

    assert!(output.contains("--command failed for node 1"), "{output}");
}

#[test]
fn stops_waiting_to_remove_a_node_that_another_command_undrains() {
    let venue = Venue::start();
    let _added_nodes = AddedNodes(&venue);
    venue.run_operator_command("admin add-node --role gateway", 0);
    // The removal waits while the node reports that it is active.
    let status = venue.wait_for_status(|status| {
        status.nodes.get(3).is_some_and(|node| node.status["membership"]["is_isolated"] == false)
    });
    let body = status.nodes[3].status.to_string();
    let config = ClusterConfig::load(&venue.cluster.get_config().path).unwrap();
    let (address, text) =
        (config.nodes[3].admin_address, fs::read_to_string(&config.path).unwrap());
    let proxy = start_proxy(address, move |line| line.contains("/status").then(|| body.clone()));
    fs::write(&config.path, text.replace(&address.to_string(), &proxy.to_string())).unwrap();

    let output = std::thread::scope(|scope| {
        let removal = scope.spawn(|| venue.run_command("admin remove 3", 1));
        venue.wait_for_status(|status| {
            status
                .nodes
                .get(3)
                .is_some_and(|node| node.state == lotus_transport::NodeState::Draining)
        });
        venue.run_command("admin undrain 3", 0);
        removal.join().unwrap()
    });

    assert!(output.contains("another command has undrained node 3"), "{output}");
}
