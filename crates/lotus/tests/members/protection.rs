//! Mass cancels, kill switches, limits, cancel on disconnect, and the isolation of firms.

use crate::venue::*;
use lotus_client::*;
use lotus_types::*;
use std::time::Duration;

/// `AAPL` and `MSFT` are in different partitions.
const SYMBOLS: [Symbol; 2] = [SYMBOL, Symbol(*b"MSFT\0\0\0\0")];

impl Venue {
    /// Adds a login, and returns the arguments with which a member command uses it.
    pub fn add_login(&self, session: u32, firm: u32) -> String {
        let file = self.directory.path().join(format!("{session}.secret"));
        let secret = format!("--secret-file {}", file.display());
        self.run_command(&format!("admin add-login {session} --firm {firm} {secret}"), 0);
        format!("--session {session} {secret}")
    }

    pub fn count_orders(&self) -> usize {
        let snapshot = self.connect_subscriber().fetch_snapshot(SYMBOL, TIMEOUT).unwrap();
        snapshot.instruments[0].orders.len()
    }

    pub fn connect_drop_copy(&self, session: usize) -> Subscriber {
        let addresses = self.cluster.get_config().list_feed_addresses();
        let options = SubscriberOptions::new(addresses, self.get_credentials(session));
        let mut subscriber =
            Subscriber::connect(SubscriberOptions { is_drop_copy: true, ..options }, TIMEOUT)
                .unwrap();
        subscriber.subscribe(SYMBOL.get_partition(PARTITION_COUNT), Start::Number(1)).unwrap();
        subscriber
    }
}

pub fn receive_copy(subscriber: &mut Subscriber) -> DropCopy {
    loop {
        match subscriber.receive(TIMEOUT).unwrap().expect("no drop copy arrived") {
            SubscriberEvent::DropCopy { copy, .. } => return copy,
            SubscriberEvent::Anomaly(anomaly) => panic!("{anomaly}"),
            _ => {}
        }
    }
}

#[test]
fn confines_mass_cancels_kill_switches_and_status_to_the_own_firm() {
    assert_ne!(SYMBOL.get_partition(PARTITION_COUNT), SYMBOLS[1].get_partition(PARTITION_COUNT));
    let venue = Venue::start_with(&SYMBOLS, |_| {});
    let second_login = venue.add_login(9, 0);
    for order in ["buy AAPL 10 99 --order-id 1", "sell AAPL 10 101", "buy MSFT 10 99 --tif gtc"] {
        venue.run_command(&format!("order new {order}"), 0);
        venue.run_command(&format!("order new {order} {second_login}"), 0);
    }

    venue.assert_output("order status AAPL 1 --session 1", 3, "no live order");
    venue.assert_output("order mass-cancel --firm --session 1", 0, ": 0 orders canceled");
    venue.assert_output("order kill-switch engage --session 1", 0, ": 0 orders canceled");
    venue.assert_output("order new buy AAPL 1 99 --session 1", 3, "kill switch is engaged");
    venue.run_command("order kill-switch release", 0);
    venue.assert_output("order new buy AAPL 1 99 --session 1", 3, "kill switch is engaged");
    venue.run_command("order kill-switch release --session 1", 0);
    venue.run_command("order new buy AAPL 1 99 --session 1", 0);

    venue.assert_output("order status AAPL 1", 0, "order 1, buy 10 open at 99.00, 0 executed");
    venue.assert_output("order mass-cancel AAPL --side sell --firm", 0, ": 2 orders canceled");
    venue.assert_output("order mass-cancel", 0, ": 2 orders canceled");
    venue.assert_output("order mass-cancel NOPE", 3, "not listed");
    venue.assert_output("admin kill-switch engage 77", 1, "firm 77 does not exist");
    venue.assert_output("admin kill-switch engage 0", 0, "Canceled 2 orders");
    venue.assert_output("admin firms", 0, "\n0,Firm 0,active,released,engaged,1000000,");
    venue.run_command("order kill-switch release", 0);
    venue.assert_output("order new buy MSFT 1 99", 3, "kill switch is engaged");
    venue.run_command("admin kill-switch release 0", 0);
    venue.run_command("order new buy MSFT 1 99", 0);
    venue.assert_output("admin mass-cancel --firm 0 --symbol AAPL", 0, "Canceled 0 orders");
    venue.assert_output("admin mass-cancel --all", 0, "Canceled 2 orders");

    venue.cluster.stop().unwrap();
    let rows = venue.run_operator_command("journal export --kind commands", 0);
    let counts = [",new,", ",cancel,", ",mass_cancel,"].map(|action| rows.matches(action).count());
    assert_eq!(counts, [11, 8, 7], "{rows}");
}

#[test]
fn applies_a_firms_limits_to_its_live_sessions_only() {
    let venue = Venue::start();
    venue.assert_output("order new buy AAPL 1000001 1", 3, "max_order_quantity");
    venue.assert_output("order new buy AAPL 200001 100", 3, "max_order_notional");
    let mut client = venue.connect_client(1, 0);
    venue.run_command("admin set-limits 1 --max-open-orders 1 --max-traded-notional 1000", 0);
    let mut find_rejection = |order_id| loop {
        let outcome = client.submit(SYMBOL, create_order(order_id, Side::Buy, 10, "100"), TIMEOUT);
        match outcome.unwrap() {
            Outcome::Report(Report { kind: ReportKind::Rejected { reason, .. }, .. }) => {
                break Some(reason);
            }
            Outcome::Report(_) => break None,
            _ => std::thread::sleep(Duration::from_millis(20)),
        }
    };
    assert_eq!([1, 2].map(&mut find_rejection), [None, Some(RejectReason::OpenOrderLimit)]);
    venue.run_command("order new sell AAPL 10 100", 0);
    assert_eq!(find_rejection(3), Some(RejectReason::TradedNotionalLimit));
    venue.run_command("order new sell AAPL 10 101", 0);
    venue.run_command("admin end-day", 0);
    venue.run_command("admin phase continuous", 0);
    assert_eq!(find_rejection(4), None);

    venue.run_command("admin set-limits 1 --reset --session-rate 1", 0);
    let outcomes =
        (5..100).map(|id| client.submit(SYMBOL, create_order(id, Side::Buy, 1, "99"), TIMEOUT));
    let refusal =
        outcomes.map(Result::unwrap).find(|outcome| !matches!(outcome, Outcome::Report(_)));
    assert!(matches!(refusal, Some(Outcome::Refused { reason: RefuseReason::Throttled, .. })));
    let cancel = Action::Cancel { order_id: OrderId(4), side: Side::Buy };
    assert!(matches!(client.submit(SYMBOL, cancel, TIMEOUT), Ok(Outcome::Report(_))));
}

#[test]
fn cancels_the_orders_of_a_client_that_dies_with_its_gateway() {
    let venue = Venue::start_with(&[SYMBOL], |settings| {
        settings.disconnect_grace_period = Duration::from_millis(300);
        settings.session_heartbeat_interval = Duration::from_secs(1);
    });
    venue.run_command("order new buy AAPL 10 99 --order-id 1", 0);
    let mut client = venue.connect_client(1, 2);
    submit_action(&mut client, create_order(1, Side::Buy, 10, "98"));
    venue.cluster.kill_nodes(&[2]).unwrap();
    drop(client);

    lotus_testing::wait_until(|| venue.count_orders() <= 1);
    let mut client = venue.connect_client(1, 0);
    let [_, canceled] = [(); 2].map(|()| receive_report(&mut client).kind);
    assert!(matches!(canceled, ReportKind::Canceled { reason: CancelReason::Disconnected, .. }));
    venue.assert_output("order status AAPL 1", 0, "10 open");
}

impl Venue {
    /// Checks that the trade file which `session` fetches with `options` is the operator's for the firm
    /// with that number, without its two columns. Returns its number of rows.
    pub fn compare_trade_files(&self, session: u32, options: &str) -> usize {
        let path = self.directory.path().join("own-trades.csv");
        let read_rows = |command: &str| {
            self.run_operator_command(
                &format!("{command} {session} {}{options}", path.display()),
                0,
            );
            let text = std::fs::read_to_string(&path).unwrap();
            Vec::from_iter(text.lines().map(|row| Vec::from_iter(row.split(',').map(String::from))))
        };
        let mut expected = read_rows("admin trade-file --firm");
        expected.iter_mut().for_each(|row| drop(row.drain(8..10)));
        assert_eq!(read_rows("trade-file --session"), expected);
        expected.len() - 1
    }
}

#[test]
fn gives_each_firm_only_its_own_drop_copy_and_trades_through_a_failover() {
    let venue = Venue::start();
    let (second_login, mut live) = (venue.add_login(9, 0), venue.connect_drop_copy(0));
    let mut client = venue.connect_client(0, 0);
    let accepted = submit_action(&mut client, create_order(u64::MAX, Side::Sell, 10, "100"));
    assert_eq!(
        receive_copy(&mut live),
        DropCopy { number: 1, session: SessionId(0), report: accepted, names: None }
    );
    let status = lotus_admin::ClusterStatus::fetch(venue.cluster.get_config(), TIMEOUT);
    let leader = status.partitions[usize::from(SYMBOL.get_partition(PARTITION_COUNT).0)].leader;
    venue.cluster.kill_nodes(&[leader.unwrap()]).unwrap();
    venue.run_command("order new buy AAPL 4 100 --session 1 --order-id 7", 0);
    venue.run_command(&format!("order new sell AAPL 5 101 {second_login}"), 0);

    let copies = [(); 2].map(|()| receive_copy(&mut live));
    assert_eq!(copies.map(|copy| (copy.number, copy.session.0)), [(2, 0), (3, 9)]);
    let text = venue.run_command("drop-copy --session 1 --from 1 --count 2", 0);
    assert_eq!(text.matches(" session 1 AAPL ").count(), 2, "{text}");
    assert!(text.ends_with("executed: order 7, 4 at 100.00 as taker, 0 open\n"), "{text}");

    venue.run_command("admin end-day", 0);
    venue.run_command("admin phase continuous", 0);
    venue.run_command("order new buy AAPL 1 100 --session 2 --order-id 1", 0);
    venue.run_command("order new sell AAPL 1 100 --session 3", 0);
    venue.run_command("order new buy AAPL 1 99 --session 1 --order-id 8", 0);
    venue.assert_output("drop-copy --session 1 --today --count 1", 0, "accepted: order 8,");
    let list_rows = |options: &str| {
        let path = venue.directory.path().join("trades.csv");
        venue.run_command(&format!("admin trade-file {}{options}", path.display()), 0);
        let text = std::fs::read_to_string(path).unwrap();
        Vec::from_iter(
            text.lines().skip(1).map(|row| row.splitn(4, ',').last().unwrap().to_owned()),
        )
    };
    let expected = [
        "AAPL,sell,4,100.00,maker,0,Firm 0,0,#18446744073709551615,,,,",
        "AAPL,buy,4,100.00,taker,1,Firm 1,1,#7,,,,",
    ];
    assert_eq!(list_rows(""), expected);
    assert_eq!(list_rows(" --firm 1"), expected[1..]);
    assert_eq!(list_rows(" --firm 2 --day 2"), ["AAPL,buy,1,100.00,maker,2,Firm 2,2,#1,,,,"]);
    let requests = [(1, ""), (1, " --day 2"), (2, " --day 2")];
    assert_eq!(requests.map(|(session, day)| venue.compare_trade_files(session, day)), [1, 0, 1]);
    let path = venue.directory.path().join("future.csv");
    venue.assert_output(
        &format!("trade-file {} --day 3", path.display()),
        1,
        "after the current day 2",
    );
}

#[test]
fn prints_every_field_of_a_drop_copy_as_json_without_large_numbers() {
    let venue = Venue::start();
    let order = Action::New {
        order_id: OrderId(18_446_744_073_709_551_001),
        side: Side::Buy,
        price: Some(Price(100)),
        quantity: Quantity(50),
        time_in_force: TimeInForce::GoodTillCancel,
        options: OrderOptions {
            display_quantity: 10,
            is_post_only: true,
            self_trade_prevention: Some(SelfTradePrevention::CancelBoth),
            ..OrderOptions::NONE
        },
    };
    submit_action(&mut venue.connect_client(0, 0), order);

    let line = venue.run_command("drop-copy --today --count 1 --json", 0);

    let actual: serde_json::Value = serde_json::from_str(&line).unwrap();
    let expected = serde_json::json!({
        "order_id": "18446744073709551001", "time_in_force": "gtc", "display_quantity": 10,
        "is_post_only": true, "self_trade_prevention": "cancel-both", "report_number": 1,
    });
    for (key, value) in expected.as_object().unwrap() {
        assert_eq!(&actual[key], value, "{key} in {line}");
    }
    assert!(actual["timestamp_ns"].is_string() && actual["request_id"].is_string(), "{line}");
}

#[test]
fn applies_a_change_of_the_venues_limits_to_those_that_a_firm_has_not_overridden() {
    let venue = Venue::start();
    let format_order = |quantity| format!("order new buy AAPL {quantity} 1 --session 1 {RETRIES}");
    venue.run_command("admin set-limits 1 --max-open-orders 2", 0);

    venue.run_command("admin set max_order_quantity=7 max_open_orders=1 session_rate=777", 0);

    venue.assert_output(&format_order(8), 3, "quantity");
    for status in [0, 0, 3] {
        venue.run_command(&format_order(7), status);
    }
    let firms: serde_json::Value =
        serde_json::from_str(&venue.run_command("admin firms --json", 0)).unwrap();
    assert!(firms.as_array().unwrap().iter().all(|firm| firm["session_rate"] == 777), "{firms}");
}

#[test]
fn shows_a_kill_switch_in_the_status_until_every_partition_has_confirmed_it() {
    let venue = Venue::start();
    let warning = "have not confirmed the operator's kill switch of firm 1";
    venue.cluster.kill_nodes(&[1, 2]).unwrap();
    let action =
        lotus_types::OperatorAction::KillSwitch { firm: lotus_types::FirmId(1), is_engaged: true };

    lotus_admin::execute_operator_action(
        venue.cluster.get_config(),
        action,
        std::time::Duration::ZERO,
    )
    .unwrap_err();

    let text = venue.run_operator_command("status", 0);
    assert!(text.contains(warning), "{text}");
    [1, 2].into_iter().for_each(|node| venue.cluster.start_node(node).unwrap());
    venue.wait_for_status(|status| status.is_trading);
    let text = venue.run_operator_command("status", 0);
    assert!(!text.contains(warning), "{text}");
}

#[test]
fn reports_both_kill_switches_to_a_query_and_in_the_drop_copy() {
    let venue = Venue::start();
    for (command, expected) in [
        ("order kill-switch engage --session 1", "firm engaged, operator released"),
        ("admin kill-switch engage 1", "firm engaged, operator engaged"),
        ("order kill-switch release --session 1", "firm released, operator engaged"),
        ("admin kill-switch release 1", "firm released, operator released"),
    ] {
        venue.run_command(command, 0);

        let text = venue.run_command(&format!("order kill-switch status --session 1 {RETRIES}"), 0);

        assert_eq!(text.matches(expected).count(), usize::from(PARTITION_COUNT), "{text}");
    }
    let command = "drop-copy --from 1 --session 1 --count 1";
    venue.assert_output(command, 0, "kill switch: firm engaged, operator released");
}
