//! Checks the worked example and the test vectors of `docs/members/protocol.md`.

use lotus_protocol::{ClientMessage, PartitionPosition, ServerMessage};
use lotus_types::*;

const SPECIFICATION: &str = include_str!("../../../docs/members/protocol.md");

/// Returns the bytes of each `hex` code block. A `#` starts a comment.
fn list_example_frames() -> Vec<Vec<u8>> {
    let parse_block = |text: &str| {
        let lines = text.split_once("```").unwrap().0.lines();
        let digits = lines.flat_map(|line| line.split('#').next().unwrap().split_whitespace());
        hex::decode(digits.collect::<String>()).unwrap()
    };
    SPECIFICATION.split("```hex").skip(1).map(parse_block).collect()
}

#[test]
fn encodes_the_worked_example() {
    let symbol: Symbol = "AAPL".parse().unwrap();
    let partition = symbol.get_partition(12);
    let (request_id, order_id) = (RequestId(0x2b67_91c4_05d3_e82a), OrderId(9));
    let (side, price, quantity) = (Side::Buy, Some(Price(1_012_500)), Quantity(100));
    let (time_in_force, options) = (TimeInForce::Day, OrderOptions::NONE);
    let action = Action::New { order_id, side, price, quantity, time_in_force, options };
    let mut frames = vec![Vec::new(); 5];

    ClientMessage::Login {
        protocol_version: 3,
        session: SessionId(7),
        secret: Secret([0xab; 32]),
        login_epoch: 1_800_000_000_000_000,
        cancel_on_disconnect: true,
        is_auxiliary: false,
        skips_replay: false,
        site_token: Default::default(),
        disconnect_grace_period_ms: 0,
        next_request_id: None,
        partitions: vec![PartitionPosition {
            partition,
            last_report_number: 3,
            is_urgent: false,
            generation_id: Default::default(),
        }],
    }
    .encode(&mut frames[0]);
    ServerMessage::LoginAccepted {
        firm: FirmId(2),
        partition_count: 12,
        gateway_time: 1_000_000_000,
        order_deadline_ns: 5_000_000,
        heartbeat_interval_ms: 10_000,
        first_request_id: request_id,
        site_token: Default::default(),
    }
    .encode(&mut frames[1]);
    let request = Request { request_id, symbol, action };
    ClientMessage::Request { request, expiry: 1_011_000_000 }.encode(&mut frames[2]);
    ServerMessage::ReplayComplete {
        partition,
        last_report_number: 3,
        generation_id: Default::default(),
    }
    .encode(&mut frames[3]);
    let sequence = Sequence(500);
    let kind = ReportKind::Accepted {
        request_id,
        sequence,
        order_id,
        side,
        price,
        quantity,
        time_in_force,
        options,
    };
    let timestamp = Timestamp(1_800_000_000_002_000_000);
    ServerMessage::Report(Report { number: 4, timestamp, symbol, kind }).encode(&mut frames[4]);

    assert_eq!(list_example_frames(), frames);
}

#[test]
fn assigns_the_listed_partitions() {
    for text in ["A", "AAPL", "BTC/USD", "S0000", "ZZZZZZZZ", "AAPL  270115C00150000"] {
        let symbol: Symbol = text.parse().unwrap();
        let [small, medium, large] = [12, 64, 1000].map(|count| symbol.get_partition(count));
        let row = format!("| {small} | {medium} | {large} |");
        let prefix = format!("| `{text}` |");
        let line = SPECIFICATION.lines().find(|line| line.starts_with(&prefix));
        assert!(line.is_some_and(|line| line.ends_with(&row)), "expected {prefix} .. {row}");
    }
}
