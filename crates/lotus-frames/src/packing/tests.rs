//! Round trips of the packed items.

use super::*;
use lotus_ledger::encoding::Items;
use lotus_ledger::{Command, EntryHeader, RequestCommand};
use lotus_types::{
    Action, AveragePrice, BrokenExecution, CancelReason, CancelScope, Liquidity, OrderId,
    OrderOptions, Price, ProtectionAction, Quantity, RejectReason, ReportKind, RequestId,
    RequestKind, RequestLabel, SelfTradePrevention, Sequence, Side, Symbol, TimeInForce, Timestamp,
};
use std::fmt::Debug;

const SYMBOL: Symbol = Symbol(*b"ABCDEFGH");
/// Each field is one of these plus its own offset, so that swapped or truncated fields differ.
const BASES: [u64; 3] = [0, 0x0123_4567_89ab_cd00, u64::MAX - 20];

fn list_actions(base: u64, side: Side) -> Vec<Action> {
    let (order_id, new_order_id) = (OrderId(base), OrderId(base + 1));
    let (price, quantity) = (Price(base + 2), Quantity(base + 3));
    let create_order = |price, time_in_force, options| Action::New {
        order_id,
        side,
        price,
        quantity,
        time_in_force,
        options,
    };
    let options = OrderOptions {
        display_quantity: base as u32 + 4,
        is_post_only: true,
        self_trade_prevention: Some(SelfTradePrevention::CancelBoth),
        ..OrderOptions::NONE
    };
    let prevention_off = OrderOptions {
        self_trade_prevention: Some(SelfTradePrevention::Off),
        ..OrderOptions::NONE
    };
    let packed_kinds = [
        TimeInForce::Day,
        TimeInForce::ImmediateOrCancel,
        TimeInForce::FillOrKill,
        TimeInForce::GoodTillCancel,
    ];
    let mut actions =
        packed_kinds.map(|kind| create_order(Some(price), kind, OrderOptions::NONE)).to_vec();
    actions.extend([
        Action::Cancel { order_id, side },
        Action::Replace { order_id, new_order_id, side, price, quantity },
        create_order(None, TimeInForce::ImmediateOrCancel, OrderOptions::NONE),
        create_order(Some(price), TimeInForce::Day, options),
        create_order(Some(Price(0)), TimeInForce::Day, prevention_off),
        Action::Protection(ProtectionAction::OrderStatus { order_id }),
        Action::Protection(ProtectionAction::MassCancel {
            scope: CancelScope::Firm,
            side: Some(side),
        }),
        Action::Protection(ProtectionAction::KillSwitch { is_engaged: side == Side::Buy }),
    ]);
    let terms = lotus_types::OrderTerms { self_trade_group: 1, ..Default::default() };
    actions.push(create_order(
        Some(price),
        TimeInForce::Day,
        OrderOptions { terms, ..OrderOptions::NONE },
    ));
    use SelfTradePrevention::{CancelBoth, CancelIncoming, CancelResting};
    actions.extend([CancelIncoming, CancelResting, CancelBoth].map(|prevention| {
        let self_trade_prevention = Some(prevention);
        let options = OrderOptions { display_quantity: 0, self_trade_prevention, ..options };
        create_order(Some(price), TimeInForce::Day, options)
    }));
    let (price, quantity) = (Price(u32::MAX.into()), Quantity(7));
    actions.push(Action::Replace { order_id, new_order_id, side, price, quantity });
    let (price, time_in_force, options) = (Some(price), TimeInForce::Day, OrderOptions::NONE);
    actions.push(Action::New { order_id, side, price, quantity, time_in_force, options });
    actions
}

#[rustfmt::skip]
fn list_report_kinds(base: u64, side: Side) -> Vec<ReportKind> {
    use ReportKind::*;
    let (order_id, new_order_id, price) = (OrderId(base), OrderId(base + 1), Price(base + 2));
    let [quantity, open_quantity, executed_quantity] = [3, 4, 5].map(|offset| Quantity(base + offset));
    let (request_id, sequence) = (RequestId(base + 6), Sequence(base + 7));
    let (average_price, time_in_force) = (AveragePrice(base + 8), TimeInForce::GoodTillCancel);
    let mut kinds = vec![
        Replaced { request_id, sequence, order_id, new_order_id, side, price, open_quantity,
            executed_quantity, average_price },
        Executed { sequence, order_id, side, price, quantity, open_quantity, executed_quantity,
            average_price, liquidity: Liquidity::Auction },
        Rejected { request_id, order_id, reason: RejectReason::TradedNotionalLimit },
        MassCanceled { request_id, canceled_count: base + 9 },
        OrderStatus { request_id, order_id, side, price, open_quantity, executed_quantity,
            average_price, time_in_force, stop_price: price, expire_date: lotus_types::BusinessDate(9) },
        Triggered { sequence, order_id, side, open_quantity },
    ];
    for request_id in [None, Some(request_id)] {
        kinds.push(Canceled { request_id, sequence, order_id, side, canceled_quantity: quantity,
            executed_quantity, average_price, reason: CancelReason::Operator });
    }
    for action in list_actions(base, side) {
        if let Action::New { price, time_in_force, options, .. } = action {
            kinds.push(Accepted { request_id, sequence, order_id, side, price, quantity,
                time_in_force, options });
        }
    }
    kinds
}

/// Asserts that the items survive as one sequence, and that `packed_count` of them are packed.
fn assert_round_trip<T: Item + Debug>(
    packed_count: usize,
    create_items: impl Fn(u64, Side) -> Vec<T>,
) {
    for (base, side) in BASES.into_iter().flat_map(|base| [(base, Side::Buy), (base, Side::Sell)]) {
        let (expected, mut bytes, mut decoded) = (create_items(base, side), Vec::new(), Vec::new());
        expected.iter().for_each(|item| item.append_to(&mut bytes));

        Items::<T>::new(&bytes).visit_all(|item| decoded.push(item)).unwrap();

        assert_eq!(format!("{decoded:?}"), format!("{expected:?}"));
        assert_eq!(
            expected.iter().filter(|item| item.append_packed(&mut bytes)).count(),
            packed_count
        );
        for item in expected {
            bytes.clear();
            item.append_to(&mut bytes);
            for length in 1..bytes.len() {
                let result = Items::<T>::new(&bytes[..length]).visit_next(drop);
                assert!(result.is_err(), "{item:?} decodes from its first {length} bytes");
            }
        }
    }
}

/// Returns each action without a tail, with previous order ids, and with a label.
fn list_requests(base: u64, side: Side) -> Vec<RequestCommand> {
    let label = RequestLabel {
        kind: RequestKind::Cancel,
        message_number: 3,
        side: Some(side),
        client_order_id: "A".parse().unwrap(),
        original_client_order_id: "B".parse().unwrap(),
        account: "C".parse().unwrap(),
    };
    let create_requests = |action| {
        [(0, None), (256, None), (0, Some(label))].map(|(id_count, label)| RequestCommand {
            session: SessionId(base as u32 + 10),
            login_token: base + 11,
            gateway_epoch: base as u32 + 12,
            request_id: RequestId(base + 13),
            instrument: (base as u16 + 20).into(),
            action,
            previous_order_ids: vec![OrderId(base); id_count].into(),
            chain_state: None,
            label: label.map(|it| Box::new((&it).into())),
        })
    };
    list_actions(base, side).into_iter().flat_map(create_requests).collect()
}

#[test]
fn restores_commands_with_every_kind_of_action() {
    assert_round_trip(54, |base, side| {
        let mut requests = list_requests(base, side);
        requests.push(RequestCommand { instrument: 1 << 16, ..requests[0].clone() });
        requests.into_iter().map(Command::Request).collect()
    });
}

#[test]
fn restores_the_header_of_an_entry() {
    assert_round_trip(1, |base, _| vec![EntryHeader::Commands { timestamp: Timestamp(base) }]);
}

#[test]
fn logs_a_forwarded_record_with_the_fields_that_the_leader_sets() {
    for expected in BASES.into_iter().flat_map(|base| list_requests(base, Side::Sell)) {
        let envelope =
            RequestEnvelope { firm: FirmId(1 << 30), symbol: SYMBOL, deadline: BASES[1] };
        let (mut frame, mut entry) = (Vec::new(), Vec::new());
        envelope.append_request((&expected).into(), &mut frame);

        let mut items = &frame[..];
        let (received, record) = RequestEnvelope::take_request(&mut items).unwrap();
        record.append_to(&mut entry, expected.instrument as u16, expected.gateway_epoch);

        let actual = Command::take_from(&mut &entry[..]).unwrap();
        assert_eq!(format!("{actual:?}"), format!("{:?}", Command::Request(expected)));
        assert_eq!((received, items.len()), (envelope, 0));
        for length in 0..frame.len() {
            assert!(RequestEnvelope::take_request(&mut &frame[..length]).is_err());
        }
    }
}

#[test]
fn decodes_every_record_that_a_leader_accepts() {
    let accepted_records = (0..=u16::MAX).filter(|flags_and_terms| {
        let mut bytes = [&flags_and_terms.to_le_bytes()[..], &[0; 62]].concat();
        // The fixed part is followed by the length of an empty tail, which is three zero bytes.
        let fixed_lengths = if bytes[0] & 8 == 0 { [28, 36, 40, 28] } else { [36, 44, 52, 36] };
        bytes[fixed_lengths[usize::from(flags_and_terms & 3)]] = 3;
        let mut rest = &bytes[..];
        let is_accepted = RequestRecord::take_from(&mut rest).is_some();
        let mut decoded_rest = &bytes[..];
        assert!(
            !is_accepted || (Command::take_from(&mut decoded_rest).is_ok() && decoded_rest == rest)
        );
        is_accepted
    });
    assert_eq!(accepted_records.count(), 28 * 256);
}

#[test]
fn lets_a_gateway_copy_a_broken_trade_but_no_labeled_report() {
    let broken = ReportKind::TradeBroken(BrokenExecution {
        trade_sequence: Sequence(1),
        execution_number: 2,
        order_id: OrderId(3),
        side: Side::Sell,
        price: Price(4),
        quantity: Quantity(5),
        remaining_quantity: Quantity(6),
        is_canceled: true,
        executed_quantity: Quantity(7),
        average_price: AveragePrice(8),
    });
    for (kind, labels) in
        [(broken, None), (list_report_kinds(0, Side::Buy)[0], Some(Box::default()))]
    {
        let report = Report { number: 7, timestamp: Timestamp(8), symbol: SYMBOL, kind };
        let is_labeled = labels.is_some();
        let report = LabeledReport { report, labels };
        let (item, mut bytes) =
            (Downstream::Report { stream_number: 1, session: SessionId(2), report }, Vec::new());
        item.append_to(&mut bytes);

        assert_eq!(PackedReport::split_first(&bytes).is_none(), is_labeled);
        assert_round_trip(1, |_, _| vec![item.clone(), Downstream::Closed]);
    }
}

#[test]
fn restores_every_kind_of_report() {
    assert_round_trip(20, |base, side| {
        let create_items = |kind| {
            let report =
                Report { number: base + 10, timestamp: Timestamp(base + 11), symbol: SYMBOL, kind };
            let (session, report) =
                (SessionId(base as u32 + 12), LabeledReport { report, labels: None });
            [Downstream::Closed, Downstream::Report { stream_number: base + 20, session, report }]
        };
        list_report_kinds(base, side).into_iter().flat_map(create_items).collect()
    });
}

#[test]
fn reads_the_same_fields_of_every_kind_of_report_without_decoding_it() {
    for kind in list_report_kinds(BASES[1], Side::Sell) {
        let report = Report { number: 7, timestamp: Timestamp(8), symbol: SYMBOL, kind };
        let (session, labeled) = (SessionId(9), LabeledReport { report, labels: None });
        let (mut bytes, mut expected_bytes) = (Vec::new(), Vec::new());
        Downstream::Report { stream_number: 10, session, report: labeled }.append_to(&mut bytes);
        Downstream::Closed.append_to(&mut bytes);
        ServerMessage::Report(report).encode(&mut expected_bytes);

        let (packed, rest) = PackedReport::split_first(&bytes).unwrap();

        let ReportFrame { bytes, number, request_id, is_rejection } = packed.frame;
        assert_eq!((packed.session, packed.stream_number, number), (session, 10, 7));
        assert_eq!((bytes, request_id), (&expected_bytes[..], kind.get_request_id()));
        assert_eq!(is_rejection, matches!(kind, ReportKind::Rejected { .. }));
        assert!(rest.len() == 1 && PackedReport::split_first(rest).is_none());
    }
}

#[test]
fn encodes_the_header_of_a_stream_like_postcard() {
    let stream = StreamId { partition: PartitionId(1000), shard: 31, nonce: BASES[1] };
    for header in
        [FrameHeader::Upstream(stream), FrameHeader::Downstream(stream), FrameHeader::Presence]
    {
        let (mut bytes, mut expected) = (Vec::new(), Vec::new());
        header.append_to(&mut bytes);
        append_encoded(&mut expected, &header);

        assert_eq!(bytes, expected);
        assert_eq!(
            format!("{:?}", FrameHeader::split_frame(&bytes)),
            format!("Ok(({header:?}, []))")
        );
    }
}
