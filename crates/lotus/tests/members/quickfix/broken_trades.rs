//! What every interface shows after `lotus admin break-trade`.

use super::QuickFix;
use crate::feed::exchange_until;
use crate::inspection::run_json;
use crate::venue::*;
use lotus_protocol::{ClientMessage, Message, PROTOCOL_VERSION, ServerMessage};
use lotus_types::*;
use std::io::Write;
use std::net::TcpStream;

/// Returns the name of the report or feed message with `number`.
fn read_message_name(stream: &TcpStream, number: u64) -> &'static str {
    let has_number = |message: &_| {
        matches!(*message, ServerMessage::Report(Report { number: actual, .. })
            | ServerMessage::Feed(FeedMessage { number: actual, .. }) if actual == number)
    };
    exchange_until(stream, &[], has_number).get_name()
}

/// Opens the feed, the drop copy and the order connection of session 1, each from its first message.
fn open_streams(venue: &Venue) -> [TcpStream; 3] {
    let protocol_version = PROTOCOL_VERSION;
    let node = &venue.cluster.get_config().nodes[0];
    let lotus_client::Credentials { session, secret } = venue.get_credentials(1);
    let partition = SYMBOL.get_partition(PARTITION_COUNT);
    let subscribe = || ClientMessage::Subscribe {
        partition,
        from_number: 1,
        count: 0,
        generation_id: Default::default(),
    };
    let login = ClientMessage::Login {
        protocol_version,
        session,
        secret,
        login_epoch: std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64,
        cancel_on_disconnect: false,
        is_auxiliary: false,
        skips_replay: false,
        site_token: Default::default(),
        disconnect_grace_period_ms: 0,
        next_request_id: None,
        partitions: Vec::new(),
    };
    let feed_login = ClientMessage::FeedLogin { protocol_version, session, secret };
    let copy_login = ClientMessage::DropCopyLogin { protocol_version, session, secret };
    [
        (node.feed_address, vec![feed_login, subscribe()]),
        (node.feed_address, vec![copy_login, subscribe()]),
        (node.order_address, vec![login]),
    ]
    .map(|(address, requests)| {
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
    assert_eq!([0, 1].map(|session| venue.compare_trade_files(session, "")), [1, 1]);

    let streams = open_streams(&venue);
    let expected = [(8, "FeedTradeBroken"), (5, "TradeBroken"), (5, "TradeBroken")];
    for (stream, (number, name)) in streams.iter().zip(expected) {
        assert_eq!(read_message_name(stream, number), name);
    }
    wait_for_unnotified_sessions(&venue, &[]);
    drop(streams);
    wait_for_unnotified_sessions(&venue, &[1]);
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
fn keeps_an_expired_order_expired_in_the_report_of_a_break() {
    let venue = Venue::start();
    let (mut fix, mut seller) = (QuickFix::log_on(&venue), venue.connect_client(1, 1));
    venue.run_steps(&[("admin reference-price AAPL 100", 0, ""), ("admin phase pre-open", 0, "")]);
    fix.exchange_messages("35=D|11=a|55=AAPL|54=1|38=10|40=2|44=100|59=2", "150=0");
    submit_action(&mut seller, create_order(1, Side::Sell, 4, "100"));
    venue.run_command("admin phase continuous", 0);
    let fill = fix.expect_message("150=F|11=a");
    fix.expect_message("150=C|39=C");

    venue.run_operator_command(&format!("admin break-trade AAPL {}", fill[&527]), 0);

    fix.expect_message("150=H|11=a|39=C|38=10|14=4|151=0");
}
