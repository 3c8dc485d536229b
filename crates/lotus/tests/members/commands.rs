//! `lotus order`, `lotus feed` and `lotus book`.

use crate::common::{capture_output, run_lotus};
use crate::venue::*;
use lotus_protocol::{ClientMessage, Message, ServerMessage, SubscribeRejectReason};
use lotus_types::*;
use serde_json::{Value, json};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::{Duration, Instant};

fn create_command(arguments: &str) -> Command {
    crate::common::create_command(&format!("{arguments} --timeout 60"))
}

/// Returns the standard output, or the standard error of a command that printed nothing.
fn run_command(command: &mut Command, expected_status: i32) -> String {
    let [output, error] = capture_output(command, expected_status);
    if output.is_empty() { error } else { output }
}

impl Venue {
    pub fn run_command(&self, arguments: &str, expected_status: i32) -> String {
        let directory = self.directory.path();
        run_command(create_command(arguments).arg("--dir").arg(directory), expected_status)
    }

    pub fn assert_output(&self, arguments: &str, expected_status: i32, expected_text: &str) {
        let text = self.run_command(arguments, expected_status);
        assert!(text.contains(expected_text), "{arguments}: {text:?} lacks {expected_text:?}");
    }

    /// Runs a command that has no `--timeout`, or needs its default. See [`run_lotus`].
    #[track_caller]
    pub fn run_operator_command(&self, arguments: &str, expected_status: i32) -> String {
        run_lotus(arguments, self.directory.path(), expected_status)
    }
}

fn parse_lines(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn keeps_the_id_of_a_replaced_order() {
    let venue = Venue::start();
    venue.run_command("order new sell AAPL 100 101.25 --order-id 1", 0);

    assert_eq!(
        venue.run_command("order replace sell AAPL 1 50 101.3", 0),
        "AAPL sequence 2 replaced: order 1, 50 open at 101.30\n"
    );
    assert_eq!(
        venue.run_command("order cancel sell AAPL 1", 0),
        "AAPL sequence 3 canceled: order 1, 50 removed (requested)\n"
    );
}

#[test]
fn prints_orders_fills_the_feed_and_the_book() {
    let venue = Venue::start();
    assert_eq!(
        venue.run_command("order new sell AAPL 100 101.25 --order-id 1", 0),
        "AAPL sequence 1 accepted: order 1, sell 100 at 101.25\n"
    );
    assert_eq!(
        venue.run_command("order replace sell AAPL 1 50 101.3 --new-order-id 2", 0),
        "AAPL sequence 2 replaced: order 1 is now 2, 50 open at 101.30\n"
    );
    let lines = parse_lines(&venue.run_command("order market BUY AAPL 60 --session 1 --json", 0));
    let summary: Vec<_> =
        lines.iter().map(|line| json!([line["type"], line["sequence"], line["price"]])).collect();
    let expected = json!([["accepted", 3, null], ["executed", 4, "101.30"], ["canceled", 5, null]]);
    assert_eq!(json!(summary), expected);
    venue.run_command("order new buy AAPL 5 99 --order-id 3", 0);
    venue.run_command("order new buy AAPL 7 99", 0);
    venue.run_command("order new buy AAPL 8 98", 0);
    assert_eq!(
        venue.run_command("order cancel buy AAPL 3", 0),
        "AAPL sequence 9 canceled: order 3, 5 removed (requested)\n"
    );

    let channel = SYMBOL.get_partition(PARTITION_COUNT);
    assert_eq!(
        venue.run_command("feed AAPL --from 1 --count 2", 0),
        format!(
            "{channel}:1 AAPL sequence 1 added: sell 100 at 101.25\n\
             {channel}:2 AAPL sequence 2 replaced: reference 1, now 50 at 101.30\n"
        )
    );
    let lines = parse_lines(&venue.run_command("feed --from 1 --count 9 --json", 0));
    assert!(lines.iter().map(|line| line["sequence"].as_u64().unwrap()).eq(1..=9));

    // A standby's snapshot, taken if the leader is slow to answer, can be slightly behind.
    let start = Instant::now();
    let book = loop {
        let book = parse_lines(&venue.run_command("book AAPL --depth 1 --json", 0)).remove(0);
        if book["sequence"] == 9 || start.elapsed() > TIMEOUT {
            break book;
        }
    };
    assert_eq!(book["bids"], json!([{ "price": "99.00", "quantity": 7, "order_count": 1 }]));
    assert_eq!(book["offers"], json!([]));
    assert!(venue.run_command("book AAPL", 0).contains("98.00"));
}

#[test]
fn distinguishes_failures_by_exit_status() {
    let venue = Venue::start();
    for (arguments, status, expected) in [
        ("order new buy AAPL 1 1.005", 3, "multiple of the tick size"),
        ("order new buy MSFT 1 1 --json", 3, r#""reason":"UnknownSymbol""#),
        ("order cancel buy AAPL 77", 3, "rejected: order 77: the session has no live order"),
        ("order new buy AAPL 1 1.00001", 2, "at most 4 decimal places"),
        ("order new buy AAPL 1 1 --session 99", 1, "has no login for session 99"),
        ("book MSFT", 1, "the symbol MSFT is not listed"),
        ("feed MSFT", 1, "the symbol MSFT is not listed"),
        ("feed --channel 3", 2, "--channel 3"),
    ] {
        let text = venue.run_command(arguments, status);
        assert!(text.contains(expected), "{arguments}: {text}");
    }
}

#[test]
fn takes_the_secret_from_a_file_or_the_environment() {
    let venue = Venue::start();
    let address = venue.cluster.get_config().nodes[1].order_address;
    let arguments = format!("order new buy AAPL 1 1 --address {address} --session 2");
    let [wrong_secret, secret] = [1, 2].map(|id| venue.get_credentials(id).secret.expose_hex());
    let path = venue.directory.path().join("member.secret");
    std::fs::write(&path, format!("{secret}\n")).unwrap();
    std::fs::set_permissions(&path, PermissionsExt::from_mode(0o600)).unwrap();

    run_command(create_command(&arguments).arg("--secret-file").arg(&path), 0);
    run_command(create_command(&arguments).env("LOTUS_SECRET", &secret), 0);

    let text = run_command(create_command(&arguments).env("LOTUS_SECRET", &wrong_secret), 1);
    assert!(text.contains("the secret is wrong") && !text.contains(&wrong_secret), "{text}");
    assert!(run_command(&mut create_command(&arguments), 2).contains("LOTUS_SECRET"));
}

#[test]
fn does_not_send_an_order_after_a_late_login() {
    let order_deadline = Duration::from_secs(1);
    let venue = Venue::start_with(&[SYMBOL], |settings| settings.order_deadline = order_deadline);
    // The command connects here, and reaches the gateway only after a delay.
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = proxy.local_addr().unwrap();
    let gateway = venue.cluster.get_config().nodes[0].order_address;
    std::thread::spawn(move || {
        drop(proxy.accept());
        std::thread::sleep(2 * order_deadline);
        for client in proxy.incoming().flatten() {
            let server = TcpStream::connect(gateway).unwrap();
            for streams in [[&client, &server], [&server, &client]] {
                let [mut source, mut target] = streams.map(|stream| stream.try_clone().unwrap());
                std::thread::spawn(move || std::io::copy(&mut source, &mut target));
            }
        }
    });
    let mut command = create_command(&format!(
        "order new buy AAPL 1 1 --order-id 7 --session 0 --address {address}"
    ));

    let [_, error] = capture_output(
        command.env("LOTUS_SECRET", venue.get_credentials(0).secret.expose_hex()),
        4,
    );

    assert!(error.contains("not sent: the command started"), "{error}");
    venue.assert_output("order status AAPL 7", 3, "no live order");
}

#[test]
fn exits_with_the_outcome_when_no_output_can_be_written() {
    let venue = Venue::start();
    let open_full_device = || std::fs::File::create("/dev/full").unwrap();
    for request in ["new buy AAPL 1 1", "mass-cancel", "kill-switch engage"] {
        let mut command = create_command(&format!("order {request} {RETRIES}"));
        command.arg("--dir").arg(venue.directory.path());

        let status = command.stdout(open_full_device()).stderr(open_full_device()).status();

        assert_eq!(status.unwrap().code(), Some(0), "{request}");
    }
}

/// Returns a command for a mock node, which passes each message but a heartbeat to `respond`.
fn create_command_for_mock(
    arguments: &str,
    respond: impl Fn(ClientMessage, &dyn Fn(ServerMessage)) + Send + 'static,
) -> Command {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let send = |message: ServerMessage| _ = (&stream).write_all(&message.encode_frame());
            let (mut input, mut chunk) = (Vec::new(), [0; 4096]);
            while let Ok(length @ 1..) = (&stream).read(&mut chunk) {
                input.extend(&chunk[..length]);
                while let Some((message, length)) = ClientMessage::decode(&input).unwrap() {
                    input.drain(..length);
                    match message {
                        ClientMessage::Heartbeat { client_time } => {
                            send(ServerMessage::Heartbeat { client_time, gateway_time: 0 })
                        }
                        ClientMessage::FeedLogin { .. } | ClientMessage::DropCopyLogin { .. } => {
                            let (partition_count, heartbeat_interval_ms) = (1, 10_000);
                            send(ServerMessage::FeedLoginAccepted {
                                partition_count,
                                heartbeat_interval_ms,
                            });
                            send(ServerMessage::ChannelInfo {
                                partition: PartitionId(0),
                                addresses: vec![address],
                            });
                        }
                        _ => respond(message, &send),
                    }
                }
            }
        }
    });
    let mut command =
        crate::common::create_command(&format!("{arguments} --session 0 --address {address}"));
    command.env("LOTUS_SECRET", "00".repeat(32));
    command
}

#[test]
fn fails_if_no_node_serves_a_channel() {
    for arguments in ["drop-copy --seconds 0.5 --timeout 60", "feed --seconds 20 --timeout 3"] {
        let mut command = create_command_for_mock(arguments, |_, send| {
            let (partition, reason) = (PartitionId(0), SubscribeRejectReason::Unavailable);
            send(ServerMessage::SubscribeRejected { partition, reason });
        });

        let error = run_command(&mut command, 1);

        assert!(error.contains("no node served channel 0"), "{error}");
    }
}

#[test]
fn prints_the_outcome_of_an_order_although_the_replay_of_earlier_reports_would_not_end() {
    let arguments = "order new buy AAPL 1 1 --retries 0";
    let mut command = create_command_for_mock(arguments, move |message, send| match message {
        ClientMessage::Login { skips_replay, .. } => {
            send(ServerMessage::LoginAccepted {
                firm: FirmId(0),
                partition_count: 1,
                gateway_time: 0,
                order_deadline_ns: TIMEOUT.as_nanos() as u64,
                heartbeat_interval_ms: 10_000,
                first_request_id: RequestId(1),
                site_token: Default::default(),
            });
            if skips_replay {
                send(ServerMessage::ReplayComplete {
                    partition: PartitionId(0),
                    last_report_number: 7,
                    generation_id: Default::default(),
                });
            }
        }
        ClientMessage::Request { request: Request { request_id, .. }, .. } => {
            let (order_id, reason) = (OrderId(1), RejectReason::Halted);
            let kind = ReportKind::Rejected { request_id, order_id, reason };
            let timestamp = Timestamp(0);
            send(ServerMessage::Report(Report { number: 8, timestamp, symbol: SYMBOL, kind }));
        }
        _ => {}
    });

    assert!(run_command(&mut command, 3).contains("rejected"));
}
