//! Writes the stopped cluster that [`super::fixture`] opens.

use crate::fix::RawSession;
use crate::venue::*;
use lotus_client::Credentials;
use lotus_config::{WriteMode, write_file};
use lotus_protocol::{ClientMessage, Message, PROTOCOL_VERSION, ServerMessage};
use lotus_testing::{retry_until_ok, run_tool};
use lotus_types::Side::{Buy, Sell};
use lotus_types::TimeInForce::{Day, GoodTillCancel, ImmediateOrCancel};
use lotus_types::*;
use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;

/// Replaces every secret in the fixture.
pub const TEST_SECRET: Secret = Secret(*b"public test secret, never use it");

/// A session with login epoch 1. The client library would use the present time, and could then not
/// log in again on a machine whose clock is more than a day behind.
struct Member {
    stream: TcpStream,
    input: Vec<u8>,
    last_request_id: u64,
    /// Every report so far, in its wire encoding.
    report_bytes: Vec<u8>,
}

impl Member {
    fn log_in(venue: &Venue, session: usize) -> Self {
        let stream = TcpStream::connect(venue.cluster.get_config().nodes[0].order_address).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        let mut member =
            Self { stream, input: Vec::new(), last_request_id: 0, report_bytes: Vec::new() };
        let Credentials { session, secret } = venue.get_credentials(session);
        member.send_message(ClientMessage::Login {
            protocol_version: PROTOCOL_VERSION,
            session,
            secret,
            login_epoch: 1,
            cancel_on_disconnect: false,
            is_auxiliary: false,
            skips_replay: false,
            site_token: Default::default(),
            disconnect_grace_period_ms: 0,
            next_request_id: None,
            partitions: Vec::new(),
        });
        let ServerMessage::LoginAccepted { first_request_id, .. } = member.receive_message() else {
            panic!("the login of session {session} was refused")
        };
        member.last_request_id = first_request_id.0 - 1;
        member
    }

    fn send_message(&mut self, message: ClientMessage) {
        self.stream.write_all(&message.encode_frame()).unwrap();
    }

    fn receive_message(&mut self) -> ServerMessage {
        loop {
            if let Some((message, length)) = ServerMessage::decode(&self.input).unwrap() {
                let is_report = matches!(message, ServerMessage::Report(_));
                self.report_bytes.extend(self.input.drain(..length).filter(|_| is_report));
                return message;
            }
            let mut buffer = [0; 4096];
            let length = self.stream.read(&mut buffer).unwrap();
            assert_ne!(length, 0, "the gateway closed the connection");
            self.input.extend(&buffer[..length]);
        }
    }

    fn submit_action(&mut self, action: Action) {
        retry_until_ok(|| {
            self.last_request_id += 1;
            let request_id = RequestId(self.last_request_id);
            let request = Request { request_id, symbol: SYMBOL, action };
            self.send_message(ClientMessage::Request { request, expiry: 0 });
            loop {
                match self.receive_message() {
                    ServerMessage::Report(report)
                        if report.kind.get_request_id() == Some(request_id) =>
                    {
                        return Ok(());
                    }
                    ServerMessage::Refused { reason, .. } => return Err(format!("{reason:?}")),
                    _ => {}
                }
            }
        });
    }

    /// An empty `price` makes a market order.
    fn enter_order(
        &mut self,
        (order_id, side, quantity, price): (u64, Side, u64, &str),
        time_in_force: TimeInForce,
        options: OrderOptions,
    ) {
        let (order_id, quantity) = (OrderId(order_id), Quantity(quantity));
        let price = Price::parse_decimal(price).ok();
        self.submit_action(Action::New { order_id, side, price, quantity, time_in_force, options });
    }
}

/// Returns the reports of sessions 0 and 1.
fn trade_two_days(venue: &Venue) -> [Vec<u8>; 2] {
    const PLAIN: OrderOptions = OrderOptions::NONE;
    let [mut seller, mut buyer] = [0, 1].map(|session| Member::log_in(venue, session));
    seller.enter_order((1, Sell, 100, "101"), GoodTillCancel, PLAIN);
    let iceberg = OrderOptions { display_quantity: 20, ..PLAIN };
    seller.enter_order((2, Sell, 50, "101"), GoodTillCancel, iceberg);
    let post_only = OrderOptions { is_post_only: true, ..PLAIN };
    seller.enter_order((3, Sell, 11, "103"), GoodTillCancel, post_only);
    seller.enter_order((4, Sell, 80, "102"), Day, PLAIN);
    buyer.enter_order((1, Buy, 30, "101"), ImmediateOrCancel, PLAIN);
    let self_trade_prevention = Some(SelfTradePrevention::CancelResting);
    let protected = OrderOptions { self_trade_prevention, ..PLAIN };
    buyer.enter_order((2, Buy, 40, "99"), GoodTillCancel, protected);
    let mut fix_session = RawSession::log_on(venue, 1, [2, 2], 1);
    fix_session.send("D", "11=from-fix|55=AAPL|54=1|38=9|40=2|44=100|59=1");
    fix_session.expect_messages(&["35=A", "150=0"]);

    venue.run_command("admin end-day", 0);
    venue.wait_for_replicas(|replica| replica["retention"]["finished_day_count"] == 1);
    venue.run_command("admin phase continuous", 0);

    buyer.enter_order((3, Buy, 5, ""), ImmediateOrCancel, PLAIN);
    buyer.enter_order((4, Buy, 60, "100"), Day, PLAIN);
    buyer.submit_action(Action::Replace {
        order_id: OrderId(2),
        new_order_id: OrderId(5),
        side: Buy,
        price: Price::parse_decimal("99.5").unwrap(),
        quantity: Quantity(45),
    });
    buyer.enter_order((6, Buy, 7, "98"), Day, PLAIN);
    buyer.submit_action(Action::Cancel { order_id: OrderId(6), side: Buy });
    seller.enter_order((5, Sell, 25, "104"), Day, iceberg);
    [seller.report_bytes, buyer.report_bytes]
}

/// Writes a gzipped tar file of a killed cluster. Its first day is in entries files, snapshots and
/// the archive directory, and its second only in the write-ahead logs and a backup.
pub fn write_fixture(path: &Path) {
    let venue = Venue::start_with(&[SYMBOL], |settings| {
        settings.archive_directory = Some("archive".into())
    });
    let (directory, config) = (venue.directory.path(), venue.cluster.get_config());
    let write_test_secret = |name| {
        let text = TEST_SECRET.expose_hex();
        write_file(&directory.join(name), text.as_bytes(), WriteMode::Replace).unwrap();
    };
    write_test_secret("70.secret");
    let revoked_login = config.load_reference_data().unwrap().logins[3];
    for command in [
        "list-instrument NEW --tick-size 0.5 --lot-size 10",
        "halt NEW",
        "add-firm 7 Seven",
        &format!("add-login 70 --firm 7 --secret-file {}/70.secret", directory.display()),
        "set-limits 7 --max-order-quantity 500",
        "revoke-login 3",
    ] {
        venue.run_command(&format!("admin {command}"), 0);
    }
    for (session, bytes) in trade_two_days(&venue).iter().enumerate() {
        fs::write(directory.join(format!("session-{session}.reports")), bytes).unwrap();
    }
    let mut reference_data = config.load_reference_data().unwrap();
    // The operator's file may still have the row of a revoked login.
    reference_data.logins.push(revoked_login);
    reference_data.logins.iter_mut().for_each(|login| login.secret = TEST_SECRET);
    let paths = [&config.instruments_file, &config.firms_file, &config.logins_file];
    reference_data.write_files(paths).unwrap();
    let hashes = Some(lotus_access::SecretHashes::compute(&TEST_SECRET));
    let sessions = [0, 1, 2, 70].map(SessionId);
    let changes = sessions.map(|session| lotus_access::ReferenceChange::SetSecret(session, hashes));
    let (version, _) = lotus_admin::commit_reference_changes(config, &changes, TIMEOUT).unwrap();
    lotus_admin::wait_for_reference_version(config, version, &[], TIMEOUT).unwrap();
    venue.run_operator_command(&format!("backup --to {}/backup", directory.display()), 0);
    lotus_testing::wait_until(|| {
        config.nodes.iter().all(|node| node.data_directory.join("committed-positions").exists())
    });
    venue.cluster.kill_nodes(&[0, 1, 2]).unwrap();

    ["peer.secret", "admin.secret"].into_iter().for_each(write_test_secret);
    pack_cluster(directory, path, &[]);
}

/// Writes the stopped cluster in `directory` to `path`, without the files that match `excluded_patterns`.
pub fn pack_cluster(directory: &Path, path: &Path, excluded_patterns: &[&str]) {
    let mut command = Command::new("tar");
    let patterns = ["node.log", "node.pid"].iter().chain(excluded_patterns);
    command.args(patterns.map(|pattern| format!("--exclude={pattern}")));
    run_tool(command.args(["--numeric-owner", "-czf"]).arg(path).arg("-C").arg(directory).arg("."));
}
