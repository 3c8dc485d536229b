//! Round trips, compatibility and malformed input.

use lotus_protocol::*;
use lotus_types::*;
use proptest::{collection::vec, option, prelude::*, sample::select};
use std::{fmt::Debug, net::IpAddr};

/// Values for the fields of any message. Fields of one type get different values, so that a swap
/// is detected.
#[derive(Clone, Debug)]
struct Values {
    numbers: [u64; 8],
    symbol: Symbol,
    side: Side,
    time_in_force: TimeInForce,
    options: OrderOptions,
    price: Option<Price>,
    is_set: bool,
}

fn generate_values() -> impl Strategy<Value = Values> {
    use TimeInForce::*;
    (
        prop::array::uniform8(1..=u64::MAX),
        (1..=u64::MAX).prop_map(|bits| Symbol(bits.to_le_bytes())),
        select(&[Side::Buy, Side::Sell]),
        select(&[Day, ImmediateOrCancel, FillOrKill, GoodTillCancel]),
        option::of((0..u64::MAX).prop_map(Price)),
        any::<bool>(),
    )
        .prop_map(|(numbers, symbol, side, time_in_force, price, is_set)| Values {
            numbers,
            symbol,
            side,
            time_in_force,
            options: OrderOptions {
                display_quantity: numbers[7] as u32,
                is_post_only: !is_set,
                self_trade_prevention: is_set.then_some(SelfTradePrevention::CancelBoth),
                terms: OrderTerms::NONE,
            },
            price,
            is_set,
        })
}

fn add_terms(options: OrderOptions, numbers: [u64; 8]) -> OrderOptions {
    let terms = OrderTerms {
        stop_price: Price(numbers[3]),
        min_quantity: numbers[4] as u32,
        self_trade_group: numbers[5] as u32,
        account_number: numbers[6] as u32,
        short_sale: options.is_post_only.then_some(ShortSale::Exempt),
        capacity: Some(Capacity::RisklessPrincipal),
        expire_date: lotus_types::BusinessDate(numbers[7] as u16),
    };
    OrderOptions { terms, ..options }
}

fn create_limits(numbers: [u64; 8]) -> QuoteLimits {
    QuoteLimits {
        window_ms: numbers[4] as u16,
        max_fill_count: numbers[5] as u32,
        max_quantity: numbers[6],
        max_notional: numbers[7],
    }
}

/// Generates one message of every template.
fn generate_client_messages() -> impl Strategy<Value = Vec<ClientMessage>> {
    let position = any::<(u16, u64, bool)>().prop_map(|(index, last_report_number, is_urgent)| {
        PartitionPosition {
            partition: PartitionId(index),
            last_report_number,
            is_urgent,
            generation_id: Default::default(),
        }
    });
    let inputs = (generate_values(), any::<[u8; 32]>().prop_map(Secret), vec(position, 0..5));
    inputs.prop_map(|(values, secret, partitions)| {
        let Values { numbers, symbol, side, time_in_force, options, price, is_set } = values;
        let (order_id, quantity) = (OrderId(numbers[0]), Quantity(numbers[1]));
        let (protocol_version, session) = (numbers[0] as u16, SessionId(numbers[1] as u32));
        let partition = PartitionId(numbers[2] as u16);
        let create_request = |action| ClientMessage::Request {
            request: Request { request_id: RequestId(numbers[2]), symbol, action },
            expiry: numbers[3],
        };
        let (new_order_id, login_epoch) = (OrderId(numbers[4]), numbers[4]);
        vec![
            ClientMessage::Login {
                protocol_version,
                session,
                secret,
                login_epoch,
                cancel_on_disconnect: is_set,
                is_auxiliary: !is_set,
                skips_replay: is_set,
                site_token: SiteToken { epoch: numbers[3], proof: numbers[5] },
                disconnect_grace_period_ms: session.0,
                next_request_id: Some(RequestId(numbers[2])).filter(|id| id.0 > 0),
                partitions,
            },
            create_request(Action::New { order_id, side, price, quantity, time_in_force, options }),
            create_request(Action::New {
                order_id,
                side,
                price,
                quantity,
                time_in_force,
                options: add_terms(options, numbers),
            }),
            create_request(Action::Cancel { order_id, side }),
            create_request(Action::Replace {
                order_id,
                new_order_id,
                side,
                price: Price(numbers[5]),
                quantity,
            }),
            ClientMessage::Heartbeat { client_time: numbers[0] },
            ClientMessage::Logout,
            ClientMessage::Probe,
            ClientMessage::NameRequest { symbol, name_hash: numbers[0] },
            ClientMessage::LostAlias { symbol, order_id },
            ClientMessage::MassQuote {
                request_id: RequestId(numbers[2]),
                expiry: numbers[3],
                entries: vec![
                    QuoteEntry {
                        symbol,
                        bid_price: Price(numbers[4]),
                        bid_quantity: quantity,
                        offer_price: Price(numbers[5]),
                        offer_quantity: Quantity(numbers[6]),
                    };
                    2
                ],
            },
            ClientMessage::QuoteCancel { request_id: RequestId(numbers[2]) },
            create_request(Action::Protection(ProtectionAction::SetQuoteLimits(create_limits(
                numbers,
            )))),
            create_request(Action::Protection(ProtectionAction::ResetQuoteProtection {
                trigger_id: numbers[5],
            })),
            create_request(Action::Protection(ProtectionAction::MassCancel {
                scope: CancelScope::Firm,
                side: is_set.then_some(side),
            })),
            create_request(Action::Protection(ProtectionAction::KillSwitch { is_engaged: is_set })),
            create_request(Action::Protection(ProtectionAction::KillSwitchStatus)),
            create_request(Action::Protection(ProtectionAction::RiskStatus {
                risk_group: RiskGroupId(numbers[0] as u32),
            })),
            create_request(Action::Protection(ProtectionAction::GroupKillSwitch {
                risk_group: RiskGroupId(numbers[0] as u32),
                is_engaged: is_set,
            })),
            create_request(Action::Protection(ProtectionAction::SetLimit {
                risk_group: RiskGroupId(numbers[0] as u32),
                kind: LimitKind::MaxOpenOrders,
                value: numbers[1],
            })),
            create_request(Action::Protection(ProtectionAction::OrderStatus { order_id })),
            create_request(Action::Protection(ProtectionAction::MassStatus {
                side: is_set.then_some(side),
            })),
            ClientMessage::FeedLogin { protocol_version, session, secret },
            ClientMessage::Subscribe {
                partition,
                from_number: numbers[0],
                count: numbers[1],
                generation_id: Default::default(),
            },
            ClientMessage::SnapshotRequest { partition, symbol: is_set.then_some(symbol) },
            ClientMessage::DropCopyLogin { protocol_version, session, secret },
            ClientMessage::TradePageRequest {
                partition,
                day_number: numbers[1] as u32,
                cursor: numbers[0],
            },
        ]
    })
}

fn list_reports_and_feed(values: &Values) -> impl Iterator<Item = ServerMessage> + use<> {
    let Values { numbers, symbol, side, time_in_force, options, price: limit, is_set } = *values;
    let (number, timestamp, sequence) = (numbers[0], Timestamp(numbers[1]), Sequence(numbers[2]));
    let (request_id, order_id) = (RequestId(numbers[3]), OrderId(numbers[4]));
    let (price, quantity) = (Price(numbers[5]), Quantity(numbers[6]));
    let (open_quantity, new_order_id) = (Quantity(numbers[7]), OrderId(numbers[6]));
    let (reference, liquidity) = (Sequence(numbers[3]), Liquidity::Taker);
    let (executed_quantity, average_price) = (Quantity(!numbers[0]), AveragePrice(!numbers[1]));
    let reports = [
        ReportKind::Accepted {
            request_id,
            sequence,
            order_id,
            side,
            price: limit,
            quantity,
            time_in_force,
            options,
        },
        ReportKind::Accepted {
            request_id,
            sequence,
            order_id,
            side,
            price: limit,
            quantity,
            time_in_force,
            options: add_terms(options, numbers),
        },
        ReportKind::Triggered { sequence, order_id, side, open_quantity },
        ReportKind::Replaced {
            request_id,
            sequence,
            order_id,
            new_order_id,
            side,
            price,
            open_quantity,
            executed_quantity,
            average_price,
        },
        ReportKind::Canceled {
            request_id: is_set.then_some(request_id),
            sequence,
            order_id,
            side,
            canceled_quantity: quantity,
            executed_quantity,
            average_price,
            reason: CancelReason::Unfilled,
        },
        ReportKind::Executed {
            sequence,
            order_id,
            side,
            price,
            quantity,
            open_quantity,
            executed_quantity,
            average_price,
            liquidity,
        },
        ReportKind::Rejected { request_id, order_id, reason: RejectReason::SideMismatch },
        ReportKind::TradeBroken(BrokenExecution {
            trade_sequence: sequence,
            execution_number: numbers[7],
            order_id,
            side,
            price,
            quantity,
            remaining_quantity: open_quantity,
            is_canceled: is_set,
            executed_quantity,
            average_price,
        }),
        ReportKind::MassCanceled { request_id, canceled_count: numbers[7] },
        ReportKind::MassQuoteApplied {
            request_id,
            entry_count: numbers[4] as u16,
            rejected_count: numbers[5] as u16,
            first_feed_number: numbers[6],
            feed_message_count: numbers[7] as u32,
        },
        ReportKind::QuoteRejected {
            request_id,
            entry_index: numbers[7] as u16,
            side,
            reason: [RejectReason::TradedNotionalLimit, RejectReason::InsufficientCredit]
                [usize::from(is_set)],
        },
        ReportKind::QuoteProtectionState {
            request_id: is_set.then_some(request_id),
            trigger_id: numbers[3],
            limits: create_limits(numbers),
        },
        ReportKind::KillSwitchState {
            request_id,
            canceled_count: numbers[7],
            is_engaged_by_firm: numbers[7] % 2 == 1,
            is_engaged_by_operator: numbers[7] % 3 == 1,
            is_engaged_by_group: numbers[7] % 5 == 1,
        },
        ReportKind::RiskState {
            request_id,
            state: RiskState {
                risk_group: RiskGroupId(numbers[7] as u32),
                is_engaged_by_group: is_set,
                limits: RiskLimits { max_open_orders: numbers[6], ..Default::default() },
                traded_value: u128::from(price.0).into(),
                open_value: (u128::from(numbers[5]) << 50).into(),
                granted_value: (u128::from(numbers[4]) << 4).into(),
                ..Default::default()
            },
        },
        ReportKind::OrderStatus {
            request_id,
            order_id,
            side,
            price,
            open_quantity,
            executed_quantity,
            average_price,
            time_in_force,
            stop_price: Price(numbers[7]),
            expire_date: lotus_types::BusinessDate(numbers[6] as u16),
        },
    ];
    let events = [
        FeedEvent::Added { side, price, quantity },
        FeedEvent::Executed { reference, price, quantity },
        FeedEvent::Reduced { reference, open_quantity, canceled_quantity: quantity },
        FeedEvent::Replaced { reference, price, quantity },
        FeedEvent::Deleted { reference },
        FeedEvent::Unchanged,
        FeedEvent::PhaseChanged { phase: TradingPhase::VolatilityAuction },
        FeedEvent::Imbalance {
            auction: Auction::Closing,
            price,
            paired_quantity: quantity,
            imbalance_quantity: open_quantity,
            imbalance_side: is_set.then_some(side),
        },
        FeedEvent::AuctionExecuted { reference, side, price, quantity },
        FeedEvent::Uncrossed { auction: Auction::Reopening, price, quantity },
        FeedEvent::DayEnded { closing_price: limit },
        FeedEvent::TradeBroken { trade_sequence: reference },
    ];
    let reports = reports.map(|kind| Report { number, timestamp, symbol, kind });
    let feed = events.map(|event| FeedMessage { number, timestamp, symbol, sequence, event });
    reports.map(ServerMessage::Report).into_iter().chain(feed.map(ServerMessage::Feed))
}

/// Generates one message of every template.
fn generate_server_messages() -> impl Strategy<Value = Vec<ServerMessage>> {
    use ServerMessage::*;
    let address = any::<(IpAddr, u16)>().prop_map(|(ip, port)| (ip.to_canonical(), port).into());
    (generate_values(), ".{0,40}", vec(address, 0..4)).prop_map(|(values, text, addresses)| {
        let Values { numbers, symbol, side, is_set, .. } = values;
        let (request_id, next_number) = (RequestId(numbers[0]), numbers[1]);
        let (partition, partition_count) = (PartitionId(numbers[2] as u16), numbers[2] as u16);
        let (price, quantity) = (Price(numbers[3]), Quantity(numbers[4]));
        let (gateway_time, heartbeat_interval_ms) = (numbers[5], numbers[6] as u32);
        let instrument = Instrument { symbol, tick_size: price, lot_size: quantity };
        let mut messages = vec![
            LoginAccepted {
                firm: FirmId(numbers[0] as u32),
                partition_count,
                gateway_time,
                order_deadline_ns: numbers[1],
                heartbeat_interval_ms,
                first_request_id: request_id,
                site_token: SiteToken { epoch: numbers[3], proof: numbers[5] },
            },
            ReplayComplete {
                partition,
                last_report_number: numbers[1],
                generation_id: Default::default(),
            },
            Refused {
                request_id,
                reason: [RefuseReason::Overloaded, RefuseReason::AmbiguousOrderId]
                    [numbers[2] as usize % 2],
                retry_after_us: numbers[1] as u32,
            },
            ReportsExpired { partition, last_report_number: numbers[1] },
            GenerationStarted {
                partition,
                fork: Fork {
                    last_number: numbers[1],
                    generation: numbers[2],
                    generation_id: Default::default(),
                },
            },
            Pending { request_id },
            Invalid { request_id, reason: RejectReason::UnknownSymbol },
            Heartbeat { client_time: numbers[0], gateway_time },
            InstrumentName { symbol, name: text.clone() },
            Logout { reason: LogoutReason::Move, value: numbers[0], text },
            DropCopySkipped { partition, number: numbers[0], count: numbers[1] },
            ServerMessage::DropCopy {
                number: numbers[0],
                session: SessionId(numbers[1] as u32),
                names: OrderNames {
                    client_order_id: numbers[0].to_string().parse().unwrap(),
                    account: "A".repeat(32).parse().unwrap(),
                    short_sale: is_set.then_some(ShortSale::Short),
                    capacity: Some(Capacity::Agency),
                },
            },
            FeedLoginAccepted { partition_count, heartbeat_interval_ms },
            GatewayList { addresses: Vec::clone(&addresses) },
            MoveRequest,
            ChannelInfo { partition, addresses },
            Subscribed { partition, next_number, generation_id: Default::default() },
            SubscribeRejected { partition, reason: SubscribeRejectReason::NotHosted },
            ChannelHeartbeat { partition, next_number, is_current: is_set },
            SnapshotInstrument {
                instrument,
                last_sequence: Sequence(numbers[0]),
                phase: TradingPhase::PreOpen,
            },
            SnapshotOrder { symbol, reference: Sequence(numbers[0]), side, price, quantity },
            SnapshotComplete { partition, next_number, generation_id: GenerationId(9) },
            TradePageComplete(lotus_protocol::TradePageEnd {
                partition,
                day_number: numbers[1] as u32,
                current_day_number: numbers[2] as u32,
                cursor: numbers[0],
                generation_id: GenerationId(9),
                is_last: true,
                has_day_ended: false,
            }),
        ];
        messages.extend(list_reports_and_feed(&values));
        messages
    })
}

fn read_u16(bytes: &[u8], offset: usize) -> usize {
    u16::from_le_bytes([bytes[offset], bytes[offset + 1]]).into()
}

fn write_u16(bytes: &mut [u8], offset: usize, value: usize) {
    bytes[offset..offset + 2].copy_from_slice(&(value as u16).to_le_bytes());
}

fn assert_round_trip<M: Message>(message: M) {
    let mut bytes = message.encode_frame();
    let length = bytes.len();
    for prefix_length in 0..length {
        assert_eq!(M::decode_frame(&bytes[..prefix_length]), Ok(None));
    }
    bytes.extend([0xff; 3]);
    assert_eq!(M::decode_frame(&bytes), Ok(Some((message, length))));
}

/// Lengthens the root block and the frame as a later version of the schema would.
fn assert_extension_is_skipped<M: Message>(message: M, extension: &[u8]) {
    let mut bytes = message.encode_frame();
    let block_length = read_u16(&bytes, 2);
    bytes.splice(10 + block_length..10 + block_length, extension.iter().copied());
    bytes.extend(extension);
    let frame_length = bytes.len();
    write_u16(&mut bytes, 0, frame_length);
    write_u16(&mut bytes, 2, block_length + extension.len());
    write_u16(&mut bytes, 8, 2);
    assert_eq!(M::decode_frame(&bytes), Ok(Some((message, frame_length))));
}

/// Any bytes give an error, a request for more, or a message that survives a round trip.
fn assert_decoding_is_total<M: Message>(bytes: &[u8]) {
    match M::decode_frame(bytes) {
        Ok(Some((message, length))) => {
            assert!(length == read_u16(bytes, 0) && length <= bytes.len());
            assert_round_trip(message);
        }
        Ok(None) => assert!(bytes.len() < 2 || bytes.len() < read_u16(bytes, 0)),
        Err(error) => assert!(!error.to_string().is_empty()),
    }
}

fn assert_corruption_is_handled<M: Message>(message: M, changes: &[(usize, u8)]) {
    let mut bytes = message.encode_frame();
    let length = bytes.len();
    changes.iter().for_each(|&(index, byte)| bytes[index % length] = byte);
    assert_decoding_is_total::<M>(&bytes);
}

proptest! {
    #[test]
    fn decodes_what_was_encoded_only_when_complete(
        client_messages in generate_client_messages(),
        server_messages in generate_server_messages(),
    ) {
        client_messages.into_iter().for_each(assert_round_trip);
        server_messages.into_iter().for_each(assert_round_trip);
    }

    #[test]
    fn skips_fields_of_later_versions(
        client_messages in generate_client_messages(),
        server_messages in generate_server_messages(),
        extension in vec(any::<u8>(), 1..20),
    ) {
        for message in client_messages {
            assert_extension_is_skipped(message, &extension);
        }
        for message in server_messages {
            assert_extension_is_skipped(message, &extension);
        }
    }

    #[test]
    fn handles_corrupted_messages(
        client_messages in generate_client_messages(),
        server_messages in generate_server_messages(),
        changes in vec((any::<usize>(), prop_oneof![0..4_u8, any::<u8>()]), 1..4),
    ) {
        for message in client_messages {
            assert_corruption_is_handled(message, &changes);
        }
        for message in server_messages {
            assert_corruption_is_handled(message, &changes);
        }
    }

    #[test]
    fn handles_arbitrary_bytes_behind_any_header(
        body in vec(prop_oneof![0..3_u8, any::<u8>()], 0..160),
        block_length in 0..80_usize,
    ) {
        assert_decoding_is_total::<ClientMessage>(&body);
        assert_decoding_is_total::<ServerMessage>(&body);
        for template_id in 0..200 {
            let header = [10 + body.len(), block_length, template_id, SCHEMA_ID.into(), 1];
            let mut bytes = header.map(|value| (value as u16).to_le_bytes()).concat();
            bytes.extend(&body);
            assert_decoding_is_total::<ClientMessage>(&bytes);
            assert_decoding_is_total::<ServerMessage>(&bytes);
        }
    }
}

fn create_order(price: Option<Price>) -> ClientMessage {
    let (order_id, side, quantity) = (OrderId(1), Side::Buy, Quantity(1));
    let action = Action::New {
        order_id,
        side,
        price,
        quantity,
        time_in_force: TimeInForce::Day,
        options: OrderOptions::NONE,
    };
    let request = Request { request_id: RequestId(1), symbol: "A".parse().unwrap(), action };
    ClientMessage::Request { request, expiry: 0 }
}

fn create_login(partition_count: u16) -> ClientMessage {
    let partitions = (0..partition_count).map(|index| PartitionPosition {
        partition: PartitionId(index),
        last_report_number: 5,
        is_urgent: true,
        generation_id: Default::default(),
    });
    ClientMessage::Login {
        protocol_version: PROTOCOL_VERSION,
        session: SessionId(1),
        secret: Secret([7; 32]),
        cancel_on_disconnect: true,
        is_auxiliary: false,
        skips_replay: false,
        site_token: Default::default(),
        disconnect_grace_period_ms: 0,
        next_request_id: None,
        login_epoch: 1,
        partitions: partitions.collect(),
    }
}

#[test]
fn refuses_an_oversized_frame_from_its_first_two_bytes() {
    assert_eq!(ClientMessage::decode(&32_768_u16.to_le_bytes()), Ok(None));
    let error = ClientMessage::decode(&32_769_u16.to_le_bytes()).unwrap_err();
    assert_eq!(error.to_string(), "frame_length 32769 is outside 10..=32768");
    assert_eq!(ClientMessage::decode(&[0, 0]), Err(ProtocolError::FrameLength(0)));
}

#[test]
fn names_the_field_and_value_in_errors() {
    let (order, login) = (create_order(None), create_login(2));
    for (message, offset, value, expected) in [
        (&order, 2, 55, "NewOrder: block_length 55 is outside 56..=56"),
        (&order, 2, 57, "NewOrder: block_length 57 is outside 56..=56"),
        (&order, 4, 101, "template_id 101 is not a message of this direction"),
        (&order, 6, 1, "schema_id 1 is not 19544"),
        (&order, 58, 0x0103, "NewOrder: side has the undefined value 3"),
        (&order, 58, 0x0001, "NewOrder: time_in_force has the undefined value 0"),
        (&login, 0, 87, "Login: the frame ends before partitions"),
        (&login, 87, 10, "Login: group block_length 10 is outside 11..=38"),
        (&login, 89, 65_535, "Login: num_in_group 65535 is outside 0..=3"),
    ] {
        let mut bytes = message.encode_frame();
        write_u16(&mut bytes, offset, value);
        assert_eq!(ClientMessage::decode(&bytes).unwrap_err().to_string(), expected);
    }
}

#[test]
fn skips_group_fields_of_later_versions() {
    let mut bytes = create_login(2).encode_frame();
    bytes.push(0xff);
    bytes.insert(91 + 19, 0xff);
    write_u16(&mut bytes, 0, 131);
    write_u16(&mut bytes, 87, 20);
    assert_eq!(ClientMessage::decode(&bytes), Ok(Some((create_login(2), 131))));
}

#[test]
fn decodes_a_login_without_the_fields_of_later_versions() {
    let mut bytes = create_login(2).encode_frame();
    for range in [121..129, 102..110, 57..87] {
        bytes.drain(range);
    }
    write_u16(&mut bytes, 0, 83);
    write_u16(&mut bytes, 2, 47);
    write_u16(&mut bytes, 57, 11);
    assert_eq!(ClientMessage::decode(&bytes), Ok(Some((create_login(2), 83))));
}

#[test]
fn fits_a_login_with_every_partition_in_one_frame() {
    assert_round_trip(create_login(MAX_PARTITION_COUNT));
}

#[test]
fn never_turns_a_limit_order_into_a_market_order() {
    let bytes = create_order(Some(Price(u64::MAX))).encode_frame();
    let expected = create_order(Some(Price(u64::MAX - 1)));
    assert_eq!(ClientMessage::decode(&bytes), Ok(Some((expected, bytes.len()))));
}

#[test]
fn truncates_long_text_at_a_character_boundary() {
    let create_logout = |count| ServerMessage::Logout {
        reason: LogoutReason::ProtocolError,
        value: 0,
        text: "€".repeat(count),
    };
    let bytes = create_logout(1000).encode_frame();
    let expected = create_logout(MAX_TEXT_LENGTH / 3);
    assert_eq!(ServerMessage::decode(&bytes), Ok(Some((expected, bytes.len()))));
}

#[test]
fn independent_decoder_and_python_client_agree_on_every_template() {
    use proptest::{strategy::ValueTree, test_runner::TestRunner};
    let strategy = vec((generate_client_messages(), generate_server_messages()), 20);
    let samples = strategy.new_tree(&mut TestRunner::deterministic()).unwrap().current();
    let mut frames = Vec::new();
    for (client_messages, server_messages) in samples {
        frames.extend(client_messages.iter().map(Message::encode_frame));
        frames.extend(server_messages.iter().map(Message::encode_frame));
    }

    let template_count = lotus_sbe_check::compare_decoders(&frames);

    assert_eq!(template_count, lotus_sbe_check::TEMPLATE_COUNT);
}
