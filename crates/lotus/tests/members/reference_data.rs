//! Changes to instruments, firms and logins while the venue runs.

use crate::orders::send_until_logout;
use crate::protection::receive_copy;
use crate::venue::*;
use lotus_access::{ChangeRequest, FirmLimits, ReferenceChange, SecretHashes};
use lotus_admin::{AdminClient, ChangeResponse};
use lotus_client::*;
use lotus_protocol::{ClientMessage, LogoutReason, Message, PROTOCOL_VERSION};
use lotus_types::*;
use std::io::Read;

fn assert_revoked<Event>(mut receive: impl FnMut() -> Result<Option<Event>, ClientError>) {
    loop {
        match receive() {
            Err(ClientError::Stopped(DisconnectReason::Logout { reason, .. })) => {
                // A subscriber on a busy machine may have been changing its replica.
                return assert!(matches!(
                    reason,
                    LogoutReason::Revoked | LogoutReason::BadCredentials
                ));
            }
            result => assert!(result.unwrap().is_some(), "the connection stayed open"),
        }
    }
}

#[test]
fn lists_adds_and_revokes_while_running_and_remembers_it() {
    let venue = Venue::start();
    let directory = venue.directory.path().display();
    venue.assert_output("order new buy NEW 10 5", 3, "not listed");
    venue.assert_output("admin list-instrument NEW --tick-size 0 --lot-size 10", 1, "tick_size");
    venue.run_command("admin list-instrument NEW --tick-size 0.5 --lot-size 10", 0);
    venue.run_command("admin list-instrument AAPL --tick-size 1 --lot-size 1", 0);
    venue.assert_output("admin add-firm 1 Other", 1, "firm 1 exists");
    venue.run_command("admin add-firm 7 =Seven", 0);
    let reuse = format!("admin add-login 1 --firm 7 --secret-file {directory}/unused.secret");
    venue.assert_output(&reuse, 1, "session 1 exists");
    let first_secret = venue.add_login(70, 7);
    venue.run_command(&format!("order new buy NEW 10 5.5 --order-id 1 {first_secret}"), 0);
    let second_secret = format!("--secret-file {directory}/second.secret");
    venue.run_command(&format!("admin replace-secret 70 {second_secret}"), 0);

    let revoked_secret = venue.directory.path().join("revoked.secret");
    lotus_config::write_secret(&revoked_secret, &venue.get_credentials(1).secret).unwrap();
    let revoked_login = format!("--session 1 --secret-file {}", revoked_secret.display());
    for (session, command) in [(1, "admin revoke-login 1"), (2, "admin revoke-firm 2")] {
        let (mut client, mut drop_copy) =
            (venue.connect_client(session, session), venue.connect_drop_copy(session));
        let accepted = submit_action(&mut client, create_order(1, Side::Buy, 10, "99"));
        assert_eq!((receive_copy(&mut drop_copy).report, venue.count_orders()), (accepted, 1));
        venue.run_command(command, 0);
        assert_revoked(|| client.receive(TIMEOUT));
        assert_revoked(|| drop_copy.receive(TIMEOUT));
        venue.assert_output("admin mass-cancel --symbol AAPL", 0, "Canceled 0 orders");
    }

    venue.cluster.stop().unwrap();
    venue.cluster.start().unwrap();
    venue.cluster.wait_until_trading(TIMEOUT, || Ok(())).unwrap();
    for login in [&revoked_login, "--session 2", &first_secret] {
        venue.assert_output(&format!("order status NEW 1 {login}"), 1, "the secret is wrong");
    }
    venue.assert_output(&format!("order status NEW 1 --session 70 {second_secret}"), 0, "10 open");
    venue.assert_output("order new buy AAPL 1 99.5", 3, "tick size");
    venue.assert_output("admin instruments", 0, "\nAAPL,1.00,1\nNEW,0.50,10\n");
    venue.assert_output("admin firms", 0, "\n7,'=Seven,active,");
    venue.run_command("admin restore-firm 2", 0);
    venue.run_command("order new buy AAPL 1 99 --session 2", 0);

    let exported = venue.run_command("admin export-reference", 0);
    let secret = std::fs::read_to_string(format!("{directory}/second.secret")).unwrap();
    assert!(!exported.contains(secret.trim()));
    std::fs::write(format!("{directory}/reference.json"), exported).unwrap();
    let other = Venue::start();
    other.run_command(&format!("admin import-reference {directory}/reference.json"), 0);
    other.assert_output("admin logins", 0, "\n1,1,revoked\n2,2,active\n3,3,active\n70,7,active\n");
    other.run_command(&format!("order new buy NEW 10 5 --session 70 {second_secret}"), 0);
}

#[test]
fn decides_no_login_on_a_wiped_node_until_it_has_the_changed_secrets() {
    let venue = Venue::start();
    let secret_file = format!("--secret-file {}/new.secret", venue.directory.path().display());
    venue.run_command(&format!("admin replace-secret 0 {secret_file}"), 0);
    venue.cluster.kill_nodes(&[1, 2]).unwrap();
    venue.cluster.wipe_node(0).unwrap();
    venue.cluster.start_node(0).unwrap();
    venue.wait_for_status(|status| status.nodes[0].error.is_none());
    let (node, protocol_version) = (&venue.cluster.get_config().nodes[0], PROTOCOL_VERSION);
    let Credentials { session, secret: old_secret } = venue.get_credentials(0);
    let old_login =
        ClientMessage::FeedLogin { protocol_version, session, secret: old_secret }.encode_frame();
    let old_login = [old_login, ClientMessage::Logout.encode_frame()].concat();
    let new_login = ClientMessage::Login {
        protocol_version,
        session,
        secret: lotus_config::read_secret(&venue.directory.path().join("new.secret")).unwrap(),
        login_epoch: 1,
        cancel_on_disconnect: false,
        is_auxiliary: false,
        skips_replay: false,
        site_token: Default::default(),
        disconnect_grace_period_ms: 0,
        next_request_id: None,
        partitions: Vec::new(),
    }
    .encode_frame();

    // `BadCredentials` would stop a client for good, although its secret is right.
    assert_eq!(send_until_logout(node.feed_address, &old_login).0, LogoutReason::Move);
    assert_eq!(send_until_logout(node.order_address, &new_login).0, LogoutReason::Move);
    assert_eq!(crate::fix::RawSession::log_on(&venue, 0, [0, 1], 1).receive_message(), None);
    let mut response = Vec::new();
    crate::itch::log_in(&venue, &Secret([0; 32]), [b' '; 10], 1)
        .read_to_end(&mut response)
        .unwrap();
    assert_eq!(response, b"\0\x02JS", "expected Login Rejected: session not available");

    venue.cluster.start().unwrap();
    let reason = lotus_testing::retry_until_ok(|| {
        let (reason, _) = send_until_logout(node.feed_address, &old_login);
        if reason == LogoutReason::Move { Err(reason) } else { Ok(reason) }
    });
    assert_eq!(reason, LogoutReason::BadCredentials);
}

pub fn edit_file(venue: &Venue, name: &str, edit: impl FnOnce(&str) -> String) {
    let path = venue.directory.path().join(name);
    std::fs::write(&path, edit(&std::fs::read_to_string(&path).unwrap())).unwrap();
}

pub fn remove_row(text: &str, prefix: &str) -> String {
    text.split_inclusive('\n').filter(|row| !row.starts_with(prefix)).collect()
}

fn wait_for_warnings(venue: &Venue, expected_count: usize) {
    venue.wait_for_status(|status| {
        status.nodes.iter().all(|node| node.warnings.len() == expected_count)
    });
}

#[test]
fn reports_edited_files_and_obeys_them_only_on_command() {
    let venue = Venue::start_with(&[SYMBOL, "OLD".parse().unwrap()], |_| {});
    for order in ["AAPL 10 99 --session 1", "AAPL 10 98 --session 2", "OLD 10 5 --session 3"] {
        venue.run_command(&format!("order new buy {order} --order-id 1"), 0);
    }
    venue.cluster.stop().unwrap();
    edit_file(&venue, "logins.csv", |text| remove_row(text, "2,").replace("\n1,1,", "\n1,3,"));
    edit_file(&venue, "instruments.csv", |text| remove_row(text, "OLD,"));
    edit_file(&venue, "cluster.toml", |text| {
        text.replace("[settings]\n", "[settings]\nmax_order_quantity = 5\n")
    });
    venue.cluster.start().unwrap();
    venue.cluster.wait_until_trading(TIMEOUT, || Ok(())).unwrap();

    wait_for_warnings(&venue, 4);
    for expected in [
        "max_order_quantity is 5 in the file, but 1000000 in the venue",
        "session 1 has firm 3 in the file, but firm 1 in the venue",
        "session 2 is not in the file",
        "instrument OLD is not in the file",
    ] {
        assert!(venue.run_operator_command("status", 0).contains(expected), "{expected}");
        venue.assert_output("admin apply-files", 0, expected);
        let read_log = || std::fs::read_to_string(venue.cluster.get_log_file(0)).unwrap();
        lotus_testing::wait_until(|| read_log().contains(expected));
    }
    submit_action(&mut venue.connect_client(2, 0), create_order(2, Side::Buy, 10, "97"));
    venue.assert_output("admin kill-switch engage 1", 0, "Canceled 1 order.");
    venue.assert_output("admin apply-files --confirm", 1, "refuse: session 1 has firm 3");
    assert_eq!(venue.count_orders(), 2);

    edit_file(&venue, "logins.csv", |text| text.replace("\n1,3,", "\n1,1,") + "9,3,\n");
    venue.run_command("admin apply-files --confirm", 0);
    assert_eq!(venue.count_orders(), 0);
    venue.assert_output("admin mass-cancel --all", 0, "Canceled 0 orders");
    venue.assert_output("order new buy OLD 1 5 --session 3", 3, "not listed");
    venue.assert_output("admin resume OLD", 1, "not listed");
    venue.run_command("order new buy AAPL 6 99 --session 9", 3);
    wait_for_warnings(&venue, 0);

    venue.assert_output("admin set order_deadline=1s", 2, "is a node setting");
    venue.assert_output("admin set extended_range=true", 1, "is fixed");
    venue.run_command("admin set max_order_quantity=6", 0);
    venue.run_command("order new buy AAPL 6 99 --session 9", 0);
    let list = "admin list-instrument AAPL --tick-size 0.05 --lot-size 1";
    venue.assert_output(list, 0, "changed its tick_size from 0.01 to 0.05");
    venue.assert_output("admin apply-files", 0, "The files agree");
    venue.run_command("admin delist-instrument AAPL", 0);
    assert_eq!(venue.count_orders(), 0);
    venue.assert_output(list, 0, "stays halted");

    edit_file(&venue, "logins.csv", |text| remove_row(text, "3,"));
    venue.run_command("admin write-files", 0);
    venue.assert_output("admin apply-files", 0, "The files agree");
    venue.assert_output("order new buy AAPL 1 99 --session 9", 3, "halted");
}

#[test]
fn lists_instruments_without_probes_as_a_file_that_agrees_with_the_venue() {
    let venue = Venue::start_with(&[SYMBOL, "_0".parse().unwrap()], |_| {});

    let listing = venue.run_command("admin instruments", 0);

    assert_eq!(listing, "symbol,tick_size,lot_size\nAAPL,0.01,1\n");
    edit_file(&venue, "instruments.csv", |_| listing.clone());
    venue.assert_output("admin apply-files", 0, "The files agree");
}

#[test]
fn revokes_a_firm_whose_connections_exceed_one_slice() {
    let venue = Venue::start();
    let rows = String::from_iter((100..3000).map(|session| format!("{session},2,\n")));
    edit_file(&venue, "logins.csv", |text| text.to_owned() + &rows);
    venue.run_command("admin apply-files --confirm", 0);
    let logins = venue.cluster.get_config().load_reference_data().unwrap().logins;
    let connect = |&lotus_config::Login { session, secret, .. }| {
        let credentials = Credentials { session, secret };
        let options = SessionOptions { credentials, ..venue.create_session_options(2, 0) };
        let mut client = Client::connect(options, None, TIMEOUT).unwrap();
        submit_action(&mut client, create_order(1, Side::Buy, 1, "99"));
        client
    };
    let clients = Vec::from_iter(logins.iter().rev().take(40).map(connect));
    assert_eq!(venue.count_orders(), 40);

    venue.run_command("admin revoke-firm 2", 0);

    clients.into_iter().for_each(|mut client| assert_revoked(|| client.receive(TIMEOUT)));
    venue.assert_output("admin mass-cancel --all", 0, "Canceled 0 orders");
}

/// Sends one attempt of a command to `node`, and returns the reason if it is rejected.
fn send_change(
    venue: &Venue,
    node: usize,
    (command_id, base_version): (u64, u64),
    change: ReferenceChange,
) -> Option<String> {
    let config = venue.cluster.get_config();
    let client = AdminClient::for_cluster(config, config.nodes[node].admin_address);
    let request = ChangeRequest { command_id, base_version, first_index: 0, changes: vec![change] };
    match lotus_testing::retry_until_ok(|| client.post_json("/reference/changes", &request)) {
        ChangeResponse::Committed { version, .. } => {
            // A command that starts earlier would rightly find the record changed.
            lotus_testing::wait_until(|| fetch_version(venue) >= version);
            None
        }
        ChangeResponse::Rejected(reason) => Some(reason),
    }
}

fn fetch_version(venue: &Venue) -> u64 {
    lotus_admin::fetch_reference_version(venue.cluster.get_config(), TIMEOUT).unwrap()
}

#[test]
fn does_not_undo_a_later_change_when_a_request_is_repeated() {
    let venue = Venue::start();
    for (command_id, is_revoked, reversal, expected) in
        [(1, true, "restore", "1,active"), (2, false, "revoke", "1,revoked")]
    {
        let command = (command_id, fetch_version(&venue));
        let change = ReferenceChange::SetFirmRevoked(FirmId(1), is_revoked);
        assert_eq!(send_change(&venue, 0, command, change.clone()), None);
        assert_eq!(send_change(&venue, 1, command, change.clone()), None);
        venue.run_command(&format!("admin {reversal}-firm 1"), 0);

        send_change(&venue, 2, command, change.clone());
        venue.assert_output("admin firms", 0, expected);

        // This command's receipt replaces that of `command`.
        let other_command = (command_id + (1 << 32), fetch_version(&venue));
        let other_change = ReferenceChange::AddFirm(FirmId(9), "Other".into());
        assert_eq!(send_change(&venue, 0, other_command, other_change), None);
        assert!(send_change(&venue, 0, command, change).unwrap().contains("another command"));
    }
}

#[test]
fn rejects_a_change_of_a_record_that_has_changed_since_it_was_read_unless_it_revokes() {
    let venue = Venue::start();
    let (config, base_version) = (venue.cluster.get_config(), fetch_version(&venue));
    let send = |command_id, change| send_change(&venue, 0, (command_id, base_version), change);
    let set_limits = |max_order_quantity, session_rate| {
        let risk = RiskLimits { max_order_quantity, ..Default::default() };
        let rates = RateLimits { session_rate, ..Default::default() };
        ReferenceChange::SetFirmLimits(
            FirmId(1),
            Some(FirmLimits { risk: risk.into(), rates: rates.into() }),
        )
    };
    let hashes = Some(SecretHashes::compute(&Secret([1; 32])));
    assert_eq!(send(1, set_limits(10, 0)), None);
    assert_eq!(send(2, ReferenceChange::SetSecret(SessionId(2), None)), None);

    for change in [set_limits(0, 500), ReferenceChange::SetSecret(SessionId(2), hashes)] {
        let result = lotus_admin::commit_changes_since(config, base_version, &[change], TIMEOUT);
        assert!(result.unwrap_err().to_string().contains("another command has changed"));
    }
    assert_eq!(send(3, ReferenceChange::SetFirmRevoked(FirmId(1), true)), None);
    assert_eq!(send(4, ReferenceChange::SetSecret(SessionId(3), hashes)), None);
}

#[test]
fn revokes_a_login_while_the_first_or_last_node_is_cut_off() {
    for node in [0, 2] {
        let venue = Venue::start_with(&[SYMBOL], |settings| settings.fault_injection = true);
        venue.wait_until_replicated();
        venue.run_operator_command(&format!("fault cut:node={node}"), 0);

        let output = venue.run_operator_command("admin revoke-login 1", 0);

        assert!(output.contains("did not answer or are cut off"), "{output}");
        venue.assert_output("admin logins", 0, "\n1,1,revoked\n");
    }
}

#[test]
fn resumes_an_unconfirmed_replacement_of_a_secret_and_accepts_no_other_existing_file() {
    let venue = Venue::start();
    let secret_file = format!("--secret-file {}/new.secret", venue.directory.path().display());
    let command = format!("admin replace-secret 1 {secret_file}");
    venue.wait_until_replicated();
    venue.cluster.kill_nodes(&[1, 2]).unwrap();
    lotus_testing::wait_until(|| {
        let output = venue.run_operator_command(&format!("{command} --timeout 0.1"), 1);
        output.contains("repeating it is safe")
    });
    venue.cluster.start().unwrap();

    venue.run_command(&command, 0);

    venue.run_command(&format!("order new buy AAPL 1 99 --session 1 {secret_file}"), 0);
    venue.assert_output(&command, 1, "new.secret exists");
}

#[test]
fn refuses_a_reference_price_above_the_maximum_of_the_venue() {
    let venue = Venue::start();
    let table = "symbol,tick_size,lot_size,reference_price\nAAPL,0.01,1,\nBRK.A,1,1,700000\n";
    edit_file(&venue, "instruments.csv", |_| table.to_owned());

    let output = venue.run_operator_command("admin apply-files --confirm", 1);

    assert!(output.contains("reference_price"), "{output}");
    assert!(!venue.run_command("admin instruments", 0).contains("BRK.A"));
}

#[test]
fn removes_the_price_band_with_the_reference_price() {
    let venue = Venue::start();
    let list = "admin list-instrument AAPL --tick-size 0.01 --lot-size 1 --reference-price 10";
    venue.run_command(list, 0);
    venue.assert_output("order new buy AAPL 1 100", 3, "band");
    edit_file(&venue, "instruments.csv", |_| "symbol,tick_size,lot_size\nAAPL,0.01,1\n".to_owned());

    venue.run_command("admin apply-files --confirm", 0);

    venue.run_command("order new buy AAPL 1 100", 0);
}

#[test]
fn refuses_a_long_replaced_secret_from_an_outdated_file_also_after_a_restore() {
    let venue = Venue::start();
    let directory = venue.directory.path().display();
    let outdated_file = std::fs::read_to_string(format!("{directory}/logins.csv")).unwrap();
    for index in 0..6 {
        venue.run_command(&format!("admin replace-secret 1 --secret-file {directory}/{index}"), 0);
    }
    venue.run_operator_command(&format!("backup --to {directory}/backup"), 0);
    let restored = tempfile::tempdir().unwrap();
    crate::common::run_lotus(
        &format!("restore --from {directory}/backup --unconfirmed-logins keep"),
        restored.path(),
        0,
    );

    for venue in [&venue, &Venue::open(restored)] {
        edit_file(venue, "logins.csv", |_| outdated_file.clone());
        venue.assert_output("admin apply-files", 0, "refuse: session 1 ");
        venue.assert_output("admin apply-files", 0, "Correct the refused rows first");
        let output = venue.run_operator_command("admin apply-files --confirm", 1);
        assert!(output.contains("no file changes the secret of session 1"), "{output}");
    }
}

#[test]
fn keeps_the_price_band_at_a_new_tick_size_and_under_an_operators_equal_price() {
    let venue = Venue::start();
    let list = "admin list-instrument AAPL --lot-size 1 --tick-size";
    venue.run_command(&format!("{list} 0.01 --reference-price 10.01"), 0);
    venue.assert_output(&format!("{list} 0.05"), 1, "give a new --reference-price");
    venue.run_command("admin reference-price AAPL 10.01", 0);
    edit_file(&venue, "instruments.csv", |text| text.replace("10.01", ""));

    venue.assert_output("admin apply-files --confirm", 0, "in effect");

    venue.assert_output("order new buy AAPL 1 100", 3, "band");
}

#[test]
fn changes_the_tick_size_of_a_traded_instrument_whatever_its_listed_price() {
    let venue = Venue::start();
    let list = "admin list-instrument AAPL --lot-size 1 --tick-size";
    venue.run_command(&format!("{list} 0.01 --reference-price 10.01"), 0);
    venue.run_command("order new buy AAPL 1 10.50 --session 1", 0);
    venue.assert_output("order new sell AAPL 1 10.50 --session 2", 0, "executed");

    venue.assert_output(&format!("{list} 0.05"), 0, "tick_size from 0.01 to 0.05");

    venue.assert_output("order new buy AAPL 1 100", 3, "band");
}

#[test]
fn commits_no_change_of_the_files_while_another_command_has_the_directory() {
    let venue = Venue::start();
    let version = fetch_version(&venue);
    let _lock =
        lotus_admin::ReferenceFiles::lock_directory(venue.cluster.get_config(), TIMEOUT).unwrap();

    for command in
        ["apply-files --confirm", "write-files", "set max_order_quantity=9", "add-firm 9 Nine"]
    {
        let output = venue.run_operator_command(&format!("admin {command} --timeout 0.1"), 1);
        assert!(output.contains("another command is using"), "{output}");
    }

    assert_eq!(fetch_version(&venue), version);
}

#[test]
fn keeps_a_login_that_is_added_beside_a_row_without_a_secret_or_during_apply_files() {
    let venue = Venue::start();
    let config = venue.cluster.get_config();
    edit_file(&venue, "logins.csv", |text| text.to_owned() + "20,1,\n21,1,\n");
    let directory = lotus_admin::Directory::fetch_with_logins(config).unwrap();
    let files = lotus_admin::ReferenceFiles::load_with_new_secrets(config, &directory).unwrap();
    let creation = files.list_differences(config, &directory).unwrap().remove(0).change.unwrap();

    let logins = [venue.add_login(20, 1), venue.add_login(30, 2), "--session 21".to_owned()];

    let result = lotus_admin::commit_changes_since(config, directory.version, &[creation], TIMEOUT);
    assert_eq!(result.unwrap_err().to_string(), "session 20 exists");
    venue.run_command("admin apply-files --confirm", 0);
    for login in logins {
        venue.run_command(&format!("order new buy AAPL 1 99 {login}"), 0);
    }
}

#[test]
fn sends_an_unknown_secret_to_another_node_while_cut_off() {
    let venue = Venue::start();
    venue.wait_until_replicated();
    venue.run_command("admin add-firm 9 Other", 0);
    venue.cluster.kill_nodes(&[1, 2]).unwrap();
    let (session, secret) = (SessionId(0), Secret([0; 32]));
    let login = ClientMessage::FeedLogin { protocol_version: PROTOCOL_VERSION, session, secret };
    let address = venue.cluster.get_config().nodes[0].feed_address;

    lotus_testing::wait_until(|| {
        send_until_logout(address, &login.encode_frame()).0 == LogoutReason::Move
    });

    let response = crate::itch::log_in(&venue, &secret, [b' '; 10], 1);
    assert_eq!(std::io::read_to_string(response).unwrap(), "\0\x02JS");
}

#[test]
fn replaces_the_records_of_a_node_that_returns_after_a_forced_recovery_has_discarded_them() {
    let venue = Venue::start();
    let config = venue.cluster.get_config();
    venue.wait_until_replicated();
    venue.run_command("admin add-firm 9 Kept", 0);
    venue.cluster.kill_nodes(&[2]).unwrap();
    for id in 10..20 {
        venue.run_command(&format!("admin add-firm {id} Discarded"), 0);
    }
    let discarded_version = fetch_version(&venue);
    venue.cluster.stop().unwrap();
    venue.cluster.wipe_node(1).unwrap();
    venue.cluster.start_node(2).unwrap();
    let fetch_control_status = |node: usize| {
        let status =
            lotus_admin::ClusterStatus::fetch(config, TIMEOUT).nodes.remove(node).parsed_status;
        status.map(|status| status.control)
    };
    lotus_testing::wait_until(|| {
        let mut command = crate::common::create_command(
            "admin force-recovery --majority-lost --accept-data-loss --unconfirmed keep --was-resumed-without no",
        );
        command.arg("--dir").arg(venue.directory.path()).output().unwrap();
        fetch_control_status(2).is_some_and(|status| status.leader.is_some())
    });
    venue.cluster.start_node(1).unwrap();
    let revocation = ReferenceChange::SetFirmRevoked(FirmId(2), true);
    let (version, revoked) =
        lotus_admin::commit_reference_changes(config, &[revocation], TIMEOUT).unwrap();
    assert!(version > discarded_version, "a ledger at {discarded_version} would skip {version}");

    venue.cluster.start_node(0).unwrap();

    lotus_testing::wait_until(|| {
        let versions =
            [0, 1, 2].map(|node| fetch_control_status(node).map(|status| status.version));
        versions == [versions[2]; 3]
    });
    for node in &config.nodes {
        let client = AdminClient::for_cluster(config, node.admin_address).with_timeout(TIMEOUT);
        let page: lotus_admin::RecordPage = client.get_json("/reference/records/0").unwrap();
        assert!(page.records.contains(&revoked[0]), "node {}", node.id);
        let text = format!("{:?}", page.records);
        assert!(text.contains("Kept") && !text.contains("Discarded"), "{text}");
    }
}

#[test]
fn refuses_to_list_a_reserved_symbol() {
    let venue = Venue::start();
    venue.assert_output("admin list-instrument _X --tick-size 1 --lot-size 1", 1, "reserved");
    edit_file(&venue, "instruments.csv", |text| text.to_owned() + "_X,1,1\n");
    assert!(venue.run_operator_command("admin apply-files --confirm", 1).contains("reserved"));
    let error = venue.cluster.get_config().load_reference_data().map(drop).unwrap_err();
    assert!(error.to_string().contains("reserved"), "{error}");
}

#[test]
fn refuses_a_reference_price_for_a_delisted_instrument() {
    let venue = Venue::start();
    venue.run_command("admin delist-instrument AAPL", 0);

    venue.assert_output("admin reference-price AAPL 100", 1, "the symbol AAPL is not listed");
}

#[test]
fn accepts_only_the_probe_order_in_a_reserved_symbol() {
    let symbol = "_0".parse().unwrap();
    let venue = Venue::start_with(&[SYMBOL, symbol], |_| {});
    venue.run_command("admin list-instrument _0 --tick-size 0.0001 --lot-size 1", 0);

    for order in
        ["new sell _0 1 0.0001", "new buy _0 5 9", "market buy _0 5", "replace buy _0 1 5 10"]
    {
        venue.assert_output(&format!("order {order} --session 1"), 3, "not listed");
    }

    let mut client = venue.connect_client(0, 0);
    let report = lotus_testing::retry_until_ok(|| {
        match client.submit(symbol, PROBE_ORDER, TIMEOUT).unwrap() {
            Outcome::Report(report) => Ok(report),
            outcome => Err(format!("the probe got {outcome:?}")),
        }
    });
    assert!(matches!(report.kind, ReportKind::Accepted { .. }), "{report:?}");
}

#[test]
fn imports_neither_a_revoked_firm_nor_a_withdrawn_role_from_an_older_export() {
    let venue = Venue::start();
    let path = venue.directory.path().join("export.json");
    let mut export = crate::common::create_command("admin export-reference --dir");
    let [text, _] = crate::common::capture_output(export.arg(venue.directory.path()), 0);
    std::fs::write(&path, text).unwrap();
    venue.run_command("admin revoke-firm 1", 0);
    venue.run_command("admin set-roles 2 market-data", 0);

    let text = venue.run_command(&format!("admin import-reference {}", path.display()), 0);

    assert!(text.contains("revoked firm 1") && text.contains("session 2 further roles"), "{text}");
    for session in [1, 2] {
        venue.run_command(&format!("order new buy AAPL 1 1 --session {session} {RETRIES}"), 1);
    }
}
