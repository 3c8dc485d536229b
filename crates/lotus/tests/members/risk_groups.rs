//! Login roles, risk groups and the credit limit.

use crate::common::run_lotus;
use crate::protection::receive_copy;
use crate::venue::*;
use lotus_admin::LocalCluster;
use lotus_client::*;
use lotus_types::*;

const SYMBOLS: [Symbol; 2] = [SYMBOL, Symbol(*b"MSFT\0\0\0\0")];

impl Venue {
    /// Adds a login of firm 0, and returns the arguments with which a member command uses it.
    pub fn add_client_login(&self, session: u32, options: &str) -> String {
        let file = self.directory.path().join(format!("{session}.secret"));
        let secret = format!("--secret-file {}", file.display());
        self.run_command(&format!("admin add-login {session} --firm 0 {secret} {options}"), 0);
        format!("--session {session} {secret}")
    }
}

#[test]
fn confines_a_sponsored_client_to_its_roles_and_its_risk_group() {
    let venue = Venue::start_with(&SYMBOLS, |_| {});
    let client = venue.add_client_login(8, "--roles trade,drop-copy --risk-group 1");
    let other_client = venue.add_client_login(9, "--risk-group 2");
    for login in ["", &other_client, &client] {
        venue.run_command(&format!("order new buy AAPL 10 99 {login}"), 0);
    }

    venue.assert_output(&format!("order mass-cancel --firm {client}"), 0, ": 1 orders canceled");
    venue.assert_output(&format!("book AAPL {client}"), 1, "expected one of [market-data]");
    venue.assert_output("order kill-switch engage --risk-group 2", 0, ": 1 orders canceled");
    venue.run_command(&format!("order kill-switch release {other_client}"), 0);
    venue.assert_output(&format!("order new buy AAPL 1 99 {other_client}"), 3, "kill switch");
    for request in [
        "kill-switch release --risk-group 2",
        "limits --risk-group 1",
        "set-limits --max-open-orders 0",
    ] {
        venue.assert_output(&format!("order {request} {other_client}"), 3, "do not permit");
    }
    venue.run_command(
        "order set-limits --risk-group 1 --max-order-quantity 5 --max-open-orders 9",
        0,
    );
    venue.assert_output(&format!("order new buy AAPL 6 99 {client}"), 3, "max_order_quantity");
    venue.assert_output(&format!("order limits {client}"), 0, "max_open_orders 9,");
    venue.assert_output("order kill-switch engage", 0, ": 1 orders canceled");
    venue.assert_output(&format!("order kill-switch release {client}"), 3, "do not permit");
    venue.assert_output(&format!("order new buy AAPL 1 99 {client}"), 3, "kill switch");

    let mut subscriber = subscribe_as_client(&venue, &venue.cluster, Start::Number(1));
    let copies = std::iter::repeat_with(|| receive_copy(&mut subscriber));
    let copies = copies.inspect(|copy| assert_eq!(copy.session, SessionId(8)));
    let is_last =
        |kind| matches!(kind, ReportKind::Rejected { reason: RejectReason::KillSwitch, .. });
    let numbers =
        Vec::from_iter(copies.take_while(|it| !is_last(it.report.kind)).map(|it| it.number));
    assert_eq!(numbers[..3], [1, 2, 3]);

    venue.run_command("admin set-roles 8 risk", 0);
    venue.assert_output(&format!("order new buy AAPL 1 99 {client}"), 3, "do not permit");
    venue.run_command("admin set-roles 8 drop-copy", 0);
    venue.assert_output(&format!("order list {client}"), 1, "expected one of [trade risk]");
    venue.assert_output("admin logins", 0, "8,0,active,drop-copy,1\n");
}

#[test]
fn keeps_the_credit_limit_across_partitions_and_a_restore() {
    let (venue, output_directory) =
        (Venue::start_with(&SYMBOLS, |_| {}), tempfile::tempdir().unwrap());
    let [backup, restored] = ["backup", "restored"].map(|name| output_directory.path().join(name));
    venue.add_client_login(8, "--roles trade,drop-copy --risk-group 1");
    venue.run_command("admin set-limits 0 --max-traded-notional 3000", 0);
    let retries = "--timeout 60 --retries 100";
    venue.run_operator_command(&format!("order new buy AAPL 29 100 --tif gtc {retries}"), 0);
    venue.run_operator_command(&format!("backup --to {}", backup.display()), 0);
    venue.run_operator_command("admin set-roles 8 trade,risk", 0);
    venue.cluster.stop().unwrap();
    run_lotus(
        &format!("restore --from {} --unconfirmed-logins keep", backup.display()),
        &restored,
        0,
    );
    let cluster = LocalCluster::open(&restored).unwrap().with_executable(crate::common::LOTUS);
    cluster.start().unwrap();
    cluster.wait_until_trading(TIMEOUT, || Ok(())).unwrap();
    run_lotus("admin phase continuous", &restored, 0);

    run_lotus(&format!("order new buy MSFT 1 100 {retries}"), &restored, 0);

    run_lotus("order new buy MSFT 1 0.01 --timeout 60", &restored, 4);
    let [firms, logins] = ["admin firms", "admin logins"].map(|it| run_lotus(it, &restored, 0));
    assert!(firms.lines().nth(1).is_some_and(|row| row.ends_with(",3000")), "{firms}");
    assert!(logins.contains("8,0,active,trade,1"), "{logins}");
}

#[test]
fn matches_two_sponsored_clients_and_exports_the_terms_of_a_stop() {
    let venue = Venue::start();
    let [buyer, seller] =
        [8, 9].map(|id| venue.add_client_login(id, &format!("--risk-group {id}")) + " " + RETRIES);
    let terms = "--stop 100 --short --capacity agency --account 77";
    venue.run_command(&format!("order new buy AAPL 10 100 {buyer}"), 0);
    venue.run_command(&format!("order new sell AAPL 4 99 {terms} {seller}"), 0);
    venue.assert_output(&format!("order list {seller}"), 0, "stop");
    venue.assert_output(&format!("order new buy AAPL 1 99 --short {buyer}"), 3, "short sale");

    venue.run_command(&format!("order new sell AAPL 1 100 {seller}"), 0);

    let path = venue.directory.path().join("trades.csv");
    venue.run_operator_command("admin end-day", 0);
    venue.run_operator_command(&format!("admin trade-file {}", path.display()), 0);
    let text = std::fs::read_to_string(path).unwrap();
    let rows = Vec::from_iter(text.lines().filter(|row| row.ends_with(",#77,short,agency")));
    assert!(matches!(rows[..], [row] if row.contains(",sell,4,100.00,taker,")), "{text}");
    let path = venue.directory.path().join("group.csv");
    for (login, expected) in [("", "4 rows"), (&buyer, "2 rows"), (&seller, "2 rows")] {
        let login = login.replace(RETRIES, "");
        venue.assert_output(&format!("trade-file {} {login}", path.display()), 0, expected);
    }
    assert!(std::fs::read_to_string(path).unwrap().ends_with(",#77,short,agency\n"));
    let requests = venue.read_output("journal export --kind requests");
    assert!(requests.contains(",1000000,,,77,short,agency,\n"), "{requests}");
}

#[test]
fn serves_a_snapshot_after_a_drop_copy_login_only_with_the_role_market_data() {
    use lotus_protocol::{ClientMessage, LogoutReason, Message, PROTOCOL_VERSION};
    let venue = Venue::start();
    for (id, roles, expected) in [
        (8, "drop-copy", LogoutReason::NotPermitted),
        (9, "drop-copy,market-data", LogoutReason::Requested),
    ] {
        venue.add_client_login(id, &format!("--roles {roles}"));
        let path = venue.directory.path().join(format!("{id}.secret"));
        let (session, secret) = (SessionId(id), lotus_config::read_secret(&path).unwrap());
        let frames = [
            ClientMessage::DropCopyLogin { protocol_version: PROTOCOL_VERSION, session, secret },
            ClientMessage::SnapshotRequest { partition: PartitionId(0), symbol: None },
            ClientMessage::Logout,
        ]
        .map(|message| message.encode_frame());
        let address = venue.cluster.get_config().nodes[0].feed_address;

        let reason = lotus_testing::retry_until_ok(|| {
            let (reason, _) = crate::orders::send_until_logout(address, &frames.concat());
            if reason == LogoutReason::Move { Err(reason) } else { Ok(reason) }
        });

        assert_eq!(reason, expected, "{roles}");
    }
}

/// Subscribes as the login 8 of `cluster`, whose secret is in `venue`.
fn subscribe_as_client(venue: &Venue, cluster: &LocalCluster, start: Start) -> Subscriber {
    let secret = lotus_config::read_secret(&venue.directory.path().join("8.secret")).unwrap();
    let addresses = cluster.get_config().list_feed_addresses();
    let options = SubscriberOptions::new(addresses, Credentials { session: SessionId(8), secret });
    let options = SubscriberOptions { is_drop_copy: true, ..options };
    let mut subscriber = Subscriber::connect(options, TIMEOUT).unwrap();
    subscriber
        .subscribe(SYMBOL.get_partition(cluster.get_config().partition_count), start)
        .unwrap();
    subscriber
}

fn receive_numbers<const COUNT: usize>(subscriber: &mut Subscriber) -> [u64; COUNT] {
    [(); COUNT].map(|()| receive_copy(subscriber).number)
}

#[test]
fn numbers_a_groups_drop_copy_without_the_rest_of_its_firm_across_days_and_a_restore() {
    let (venue, output_directory) = (Venue::start(), tempfile::tempdir().unwrap());
    let [backup, restored] = ["backup", "restored"].map(|name| output_directory.path().join(name));
    let clients = [8, 9].map(|id| venue.add_client_login(id, "--risk-group 1"));
    let submit_orders = |directory: &std::path::Path| {
        for login in ["", "", &clients[0], "", &clients[1], ""] {
            run_lotus(
                &format!("order new buy AAPL 10 99 --tif gtc {login} {RETRIES}"),
                directory,
                0,
            );
        }
    };
    submit_orders(venue.directory.path());
    venue.run_operator_command("admin end-day", 0);
    venue.run_operator_command("admin phase continuous", 0);
    submit_orders(venue.directory.path());

    let subscribe = |start| subscribe_as_client(&venue, &venue.cluster, start);
    assert_eq!(receive_numbers(&mut subscribe(Start::Number(1))), [1, 2, 3, 4]);
    assert_eq!(receive_numbers(&mut subscribe(Start::Number(2))), [2, 3, 4]);
    assert_eq!(receive_numbers(&mut subscribe(Start::TradingDay)), [3, 4]);

    venue.run_operator_command(&format!("backup --to {}", backup.display()), 0);
    venue.cluster.stop().unwrap();
    let restore = format!("restore --from {} --unconfirmed-logins keep", backup.display());
    run_lotus(&restore, &restored, 0);
    let cluster = LocalCluster::open(&restored).unwrap().with_executable(crate::common::LOTUS);
    cluster.start().unwrap();
    cluster.wait_until_trading(TIMEOUT, || Ok(())).unwrap();
    run_lotus("admin phase continuous", &restored, 0);
    submit_orders(&restored);
    let [last, first, second] =
        receive_numbers(&mut subscribe_as_client(&venue, &cluster, Start::Number(4)));
    assert_eq!([last, second], [4, first + 1]);
}

#[test]
fn continues_a_groups_numbers_from_its_firms_at_the_finalization() {
    let venue = Venue::start_before_finalization(|_| {});
    let client = venue.add_client_login(8, "--risk-group 1");
    let submit_orders = || {
        for login in ["", &client, ""] {
            venue.run_command(&format!("order new buy AAPL 10 99 {login} {RETRIES}"), 0);
        }
    };
    submit_orders();
    let mut subscriber = subscribe_as_client(&venue, &venue.cluster, Start::Number(1));
    assert_eq!(receive_numbers(&mut subscriber), [2]);

    venue.run_operator_command("admin upgrade finalize", 0);
    submit_orders();
    submit_orders();

    assert_eq!(receive_numbers(&mut subscriber), [4, 5]);
    let mut subscriber = subscribe_as_client(&venue, &venue.cluster, Start::Number(1));
    assert_eq!(receive_numbers(&mut subscriber), [2, 4, 5]);
}
