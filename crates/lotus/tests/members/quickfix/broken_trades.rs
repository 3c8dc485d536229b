//! What every interface shows after `lotus admin break-trade`.

use super::QuickFix;
use crate::feed::exchange_until;
use crate::inspection::run_json;
use crate::venue::*;
use lotus_protocol::{ClientMessage, Message, PartitionPosition, ServerMessage};
use lotus_types::*;
use std::cell::RefCell;
use std::io::Write;
use std::net::{SocketAddr, TcpStream};

/// Sends `requests`, and returns the name of the report or feed message with `number`.
fn read_message_name(stream: &TcpStream, requests: &[ClientMessage], number: u64) -> &'static str {
    let has_number = |message: &_| {
        matches!(*message, ServerMessage::Report(Report { number: actual, .. })
            | ServerMessage::Feed(FeedMessage { number: actual, .. }) if actual == number)
    };
    exchange_until(stream, requests, has_number).get_name()
}

/// Returns the address and the requests of the feed, the drop copy and the order connection of session 1.
fn create_stream_requests(
    venue: &Venue,
    protocol_version: u16,
    from_number: u64,
) -> [(SocketAddr, Vec<ClientMessage>); 3] {
    let node = &venue.cluster.get_config().nodes[0];
    let lotus_client::Credentials { session, secret } = venue.get_credentials(1);
    let partition = SYMBOL.get_partition(PARTITION_COUNT);
    let subscribe = || ClientMessage::Subscribe { partition, from_number, count: 0 };
    let position =
        PartitionPosition { partition, last_report_number: from_number - 1, is_urgent: false };
    let login = ClientMessage::Login {
        protocol_version,
        session,
        secret,
        login_epoch: std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64,
        cancel_on_disconnect: false,
        is_auxiliary: false,
        disconnect_grace_period_ms: 0,
        partitions: vec![position],
    };
    let feed_login = ClientMessage::FeedLogin { protocol_version, session, secret };
    let copy_login = ClientMessage::DropCopyLogin { protocol_version, session, secret };
    [
        (node.feed_address, vec![feed_login, subscribe()]),
        (node.feed_address, vec![copy_login, subscribe()]),
        (node.order_address, vec![login]),
    ]
}

/// Opens those three connections, each from its first message.
fn open_streams(venue: &Venue, protocol_version: u16) -> [TcpStream; 3] {
    create_stream_requests(venue, protocol_version, 1).map(|(address, requests)| {
        let mut stream = TcpStream::connect(address).unwrap();
        requests.iter().for_each(|request| stream.write_all(&request.encode_frame()).unwrap());
        stream
    })
}

/// Repeats the break until the gateways have noticed which connections have ended.
fn wait_for_unnotified_sessions(venue: &Venue, expected: &[u32]) {
    lotus_testing::retry_until_ok(|| {
        let actual =
            run_json(venue, "admin break-trade AAPL 6", 0)[0]["unnotified_sessions"].take();
        (actual == serde_json::json!(expected)).then_some(()).ok_or(actual.to_string())
    });
}

#[test]
fn breaks_a_trade_once_and_tells_both_sides_and_the_market() {
    let venue = Venue::start();
    let mut fix = QuickFix::log_on(&venue);
    let mut seller = venue.connect_client(1, 1);
    // The trades have the sequence numbers 3 and 6.
    for (order_id, quantity, price) in [(1, 2, "100"), (2, 9, "104")] {
        let order =
            format!("35=D|11=o{order_id}|1=fund|55=AAPL|54=1|38={quantity}|40=2|44={price}");
        fix.exchange_messages(&order, "150=0");
        submit_action(&mut seller, create_order(order_id, Side::Sell, 2, price));
        fix.expect_message(&format!("150=F|17=0-{}-0|527={}", 2 * order_id, 3 * order_id));
        receive_report(&mut seller);
    }
    fix.exchange_messages("35=G|41=o2|11=o3|55=AAPL|54=1|38=8|40=2|44=99", "150=5");
    assert!(venue.run_operator_command("admin break-trade AAPL 5", 1).contains("no trade AAPL#5"));

    for _ in 0..2 {
        let text = venue.run_operator_command("admin break-trade AAPL 6", 0);
        assert!(text.contains("2 at 104.00 between sessions 0 and 1"), "{text}");
    }

    fix.expect_message("150=H|19=0-4-0|527=6|31=104|32=2|11=o3|37=AAPL-4|1=fund|39=1|151=6|14=2");
    fix.exchange_messages("35=F|41=o3|11=c|55=AAPL|54=1", "150=4");
    let ReportKind::TradeBroken(execution) = receive_report(&mut seller).kind else {
        panic!("expected TradeBroken")
    };
    assert_eq!(
        (execution.order_id, execution.execution_number, execution.remaining_quantity),
        (OrderId(2), 4, Quantity(0))
    );
    assert_eq!(
        run_json(&venue, "drop-copy --session 1 --today --count 5", 0)[4]["trade_sequence"],
        6
    );
    assert!(venue.run_operator_command("admin trace o2", 0).contains("trade 6 broken: order o3"));
    let path = venue.directory.path().join("trades.csv");
    let text = venue.run_operator_command(&format!("admin trade-file {}", path.display()), 0);
    let rows = std::fs::read_to_string(path).unwrap();
    assert!(text.contains("Wrote 2 rows") && rows.starts_with("day,"), "{text}{rows}");
    assert_eq!([rows.matches("AAPL#3").count(), rows.matches("AAPL#6").count()], [2, 0]);

    for (protocol_version, report, event) in
        [(1, "MassCanceled", "FeedUnchanged"), (2, "TradeBroken", "FeedTradeBroken")]
    {
        let [feed, copies, session] = open_streams(&venue, protocol_version);
        assert_eq!(read_message_name(&feed, &[], 8), event);
        assert_eq!(read_message_name(&copies, &[], 5), report);
        assert_eq!(read_message_name(&session, &[], 5), report);
        wait_for_unnotified_sessions(&venue, if protocol_version == 1 { &[1] } else { &[] });
    }
    wait_for_unnotified_sessions(&venue, &[1]);
    let log = std::fs::read_to_string(venue.cluster.get_log_file(0)).unwrap();
    for recipient in ["session=1 is_drop_copy=false", "is_drop_copy=true"] {
        assert_eq!(log.matches(&format!("trade=AAPL#6 firm=1 {recipient}")).count(), 1, "{log}");
    }
    lotus_testing::retry_until_ok(|| {
        let messages = run_json(&venue, "feed AAPL --itch --from 1 --seconds 1", 0);
        let list_matches = |kind| {
            Vec::from_iter(
                messages
                    .iter()
                    .filter(|found| found["type"] == kind)
                    .map(|found| &found["match_number"]),
            )
        };
        let (trades, breaks) = (list_matches("executed"), list_matches("broken_trade"));
        (trades.len() == 2 && breaks == trades[1..]).then_some(()).ok_or(format!("{messages:?}"))
    });

    venue.run_operator_command("admin end-day", 0);
    venue.run_operator_command("admin break-trade AAPL 3", 1);
    venue.wait_until_replicated();
    venue.cluster.stop().unwrap();
    venue.run_operator_command("journal verify", 0);
    let text = venue.run_operator_command("journal export --kind trades", 0);
    assert!(text.contains("\nAAPL,3,") && !text.contains("\nAAPL,6,"), "{text}");
    let text = venue.run_operator_command("journal export --kind phases", 0);
    assert_eq!(text.matches("AAPL,6,broken-trade").count(), 1, "{text}");
    assert!(
        text.contains("end-of-day,1000000,"),
        "the closing price is not that of trade 3: {text}"
    );
}

#[test]
fn logs_out_version_1_at_a_live_break_and_logs_its_replays_once() {
    let venue = Venue::start_with(&[SYMBOL], |settings| {
        settings.session_heartbeat_interval = std::time::Duration::from_secs(60)
    });
    submit_action(&mut venue.connect_client(0, 0), create_order(1, Side::Buy, 2, "100"));
    submit_action(&mut venue.connect_client(1, 0), create_order(1, Side::Sell, 2, "100"));
    let (streams, trade_numbers) = (open_streams(&venue, 1), [3, 2, 2]);
    for (stream, number) in streams.iter().zip(trade_numbers) {
        assert!(read_message_name(stream, &[], number).ends_with("Executed"));
    }

    venue.run_operator_command("admin break-trade AAPL 3", 0);

    let assert_logouts = |streams: &[_]| {
        for (stream, number) in streams.iter().zip(trade_numbers) {
            read_message_name(stream, &[], number + 1);
            exchange_until(
                stream,
                &[],
                |message| matches!(message, ServerMessage::Logout { text, .. } if text.contains("AAPL#3")),
            );
        }
    };
    assert_logouts(&streams);
    // A failed connection may have lost the live logout.
    assert_logouts(&open_streams(&venue, 1));
    for (stream, number) in open_streams(&venue, 1).iter().zip(trade_numbers) {
        read_message_name(stream, &[], number + 1);
        exchange_until(stream, &[ClientMessage::Heartbeat { client_time: 7 }], |message| {
            matches!(message, ServerMessage::Heartbeat { client_time: 7, .. })
        });
    }
    venue.cluster.stop().unwrap();
    let log = std::fs::read_to_string(venue.cluster.get_log_file(0)).unwrap();
    assert_eq!(log.matches("trade=AAPL#3 firm=1").count(), 2, "{log}");
}

#[test]
fn completes_a_break_whose_leader_is_killed_or_paused_before_it_answers() {
    for is_killed in [true, false] {
        let venue = Venue::start_with(&[SYMBOL], |settings| settings.fault_injection = true);
        for (session, side) in [(0, Side::Buy), (1, Side::Sell)] {
            submit_action(&mut venue.connect_client(session, 0), create_order(1, side, 2, "100"));
        }
        let partition = usize::from(SYMBOL.get_partition(PARTITION_COUNT).0);
        let leader = venue.wait_until_replicated().partitions[partition].leader.unwrap();
        let set_standby_sync_delay = |delay_us| {
            for node in venue.cluster.get_node_ids().filter(|&node| node != leader) {
                let fault = lotus_admin::NodeFault::SetSyncDelay { delay_us };
                venue.cluster.get_admin_client(node).inject_fault(&fault).unwrap();
            }
        };
        set_standby_sync_delay(500_000);

        let text = std::thread::scope(|scope| {
            let command = scope.spawn(|| venue.run_operator_command("admin break-trade AAPL 3", 0));
            lotus_testing::retry_until_ok(|| {
                let log = std::fs::read_to_string(venue.cluster.get_log_file(leader)).unwrap();
                (log.contains("an operator breaks a trade") || command.is_finished())
                    .then_some(())
                    .ok_or(log)
            });
            match is_killed {
                true => venue.cluster.kill_nodes(&[leader]).unwrap(),
                false => venue.cluster.pause_nodes(&[leader]).unwrap(),
            }
            set_standby_sync_delay(0);
            command.join().unwrap()
        });

        assert!(text.contains("2 at 100.00 between sessions 0 and 1"), "{text}");
        let trace = venue.run_operator_command("admin trace 1 --session 0", 0);
        assert_eq!(trace.matches("trade 3 broken").count(), 1, "{trace}");
        venue.cluster.kill_nodes(&[leader]).unwrap();
    }
}

#[test]
fn names_each_break_of_a_replay_to_version_1_once_with_few_logouts() {
    const BREAK_COUNT: u64 = 6;
    /// The reports between two breaks, which put them into different chunks of a replay.
    const GAP_LENGTH: u64 = 130;
    let venue = Venue::start_with(&[SYMBOL], |settings| {
        settings.session_heartbeat_interval = std::time::Duration::from_secs(60)
    });
    let [_, mut seller] = [(0, Side::Buy), (1, Side::Sell)].map(|(session, side)| {
        let mut client = venue.connect_client(session, 0);
        for order_id in 1..=BREAK_COUNT {
            submit_action(&mut client, create_order(order_id, side, 2, "100"));
        }
        client
    });
    let sequences = (1..=BREAK_COUNT).map(|order_id| BREAK_COUNT + 2 * order_id);
    for sequence in sequences.clone() {
        for _ in 0..GAP_LENGTH {
            submit_action(&mut seller, Action::Cancel { order_id: OrderId(99), side: Side::Sell });
        }
        venue.run_operator_command(&format!("admin break-trade AAPL {sequence}"), 0);
    }
    drop(seller);
    venue.wait_until_replicated();

    let expected = Vec::from_iter(sequences.map(|sequence| format!("AAPL#{sequence}")));
    let mut names = [const { Vec::new() }; 3];
    let mut login_count = 0;
    while names.iter().any(|names| names.len() < expected.len()) {
        login_count += 1;
        let streams = open_streams(&venue, 1);
        for (stream, names) in streams.iter().zip(&mut names) {
            if names.len() == expected.len() {
                continue;
            }
            let received = RefCell::new(Vec::new());
            let is_end = |message: &ServerMessage| {
                received.borrow_mut().push(message.clone());
                matches!(
                    message,
                    &ServerMessage::Logout { .. }
                        | &ServerMessage::ReplayComplete { last_report_number: 1.., .. }
                )
            };
            let message = exchange_until(stream, &[], is_end);
            let ServerMessage::Logout { text, .. } = message else {
                panic!("{message:?} precedes the notice")
            };
            assert!(text.contains('#'), "the logout names no trade: {text:?}");
            // A client that loses its connection resumes after the last message that it has received.
            let mut after_placeholder = received.take().into_iter();
            for _ in 0..=names.len() {
                after_placeholder.find(|message| match message {
                    ServerMessage::Feed(message) => message.number > 3 * BREAK_COUNT,
                    _ => message.get_name() == "MassCanceled",
                });
            }
            assert_eq!(
                after_placeholder.next().map(|message| message.get_name()),
                Some("Logout"),
                "after the placeholder for {text:?}"
            );
            names.extend(text.split(' ').filter(|word| word.contains('#')).map(str::to_owned));
        }
    }

    assert!(names.iter().all(|names| *names == expected), "{names:?}");
    assert!(login_count < BREAK_COUNT, "{login_count} logouts for {BREAK_COUNT} breaks");
    let last_numbers = [4, 3 + GAP_LENGTH, 3 + GAP_LENGTH].map(|count| count * BREAK_COUNT);
    for (stream, last_number) in open_streams(&venue, 1).iter().zip(last_numbers) {
        read_message_name(stream, &[], last_number);
        exchange_until(stream, &[ClientMessage::Heartbeat { client_time: 7 }], |message| {
            matches!(message, ServerMessage::Heartbeat { client_time: 7, .. })
        });
    }
}

/// Replays each stream from number 1, and then from `from_number` as if the break's logout was lost.
fn resume_after_lost_logout(from_number: u64) {
    let venue = Venue::start_with(&[SYMBOL], |settings| {
        settings.session_heartbeat_interval = std::time::Duration::from_secs(60)
    });
    submit_action(&mut venue.connect_client(0, 0), create_order(1, Side::Buy, 2, "100"));
    submit_action(&mut venue.connect_client(1, 0), create_order(1, Side::Sell, 2, "100"));
    venue.run_operator_command("admin break-trade AAPL 3", 0);
    venue.wait_until_replicated();
    for (index, placeholder_number) in [4, 3, 3].into_iter().enumerate() {
        let is_trade_named = |from_number| {
            lotus_testing::retry_until_ok(|| {
                let (address, requests) = &create_stream_requests(&venue, 1, from_number)[index];
                let is_end = |message: &_| match *message {
                    ServerMessage::ChannelHeartbeat { next_number, .. } => {
                        next_number > placeholder_number
                    }
                    ServerMessage::ReplayComplete { last_report_number: 1.., .. }
                    | ServerMessage::Logout { .. }
                    | ServerMessage::SubscribeRejected { .. } => true,
                    _ => false,
                };
                match exchange_until(&TcpStream::connect(address).unwrap(), requests, is_end) {
                    ServerMessage::Logout { text, .. } if text.contains("AAPL#3") => Ok(true),
                    ServerMessage::ChannelHeartbeat { .. }
                    | ServerMessage::ReplayComplete { .. } => Ok(false),
                    message => Err(format!("{message:?}")),
                }
            })
        };

        // These connections lose the placeholder and the logout. The first may receive the break live.
        for _ in 0..2 {
            is_trade_named(1);
        }

        assert!(is_trade_named(from_number), "the resumed stream does not name the trade");
        assert!(!is_trade_named(from_number) && !is_trade_named(1), "stream {index} is locked out");
    }
}

#[test]
fn names_a_break_again_to_a_version_1_client_that_resumes_before_its_placeholder() {
    resume_after_lost_logout(3);
}

#[test]
#[should_panic(expected = "the resumed stream does not name the trade")]
fn known_issue_lost_logout_hides_version_1_break() {
    resume_after_lost_logout(1);
}
