//! Valid values from which the seed inputs are encoded.

use lotus_book::{Book, Event};
use lotus_client::Credentials;
use lotus_protocol::{
    ClientMessage, LogoutReason, PROTOCOL_VERSION, PartitionPosition, ServerMessage,
    SubscribeRejectReason,
};
use lotus_types::{
    Action, FeedMessage, FirmId, Instrument, OrderId, OrderOptions, Origin, PartitionId, Price,
    Quantity, RefuseReason, RejectReason, Report, Request, RequestId, Secret, Sequence, SessionId,
    Side, Symbol, TimeInForce, Timestamp, TradingPhase,
};
use std::net::SocketAddr;

pub const SYMBOL: Symbol = Symbol(*b"ACME\0\0\0\0");
pub const INSTRUMENT: Instrument =
    Instrument { symbol: SYMBOL, tick_size: Price(1), lot_size: Quantity(1) };
pub const CREDENTIALS: Credentials = Credentials { session: SessionId(1), secret: Secret([1; 32]) };
pub const ORIGIN: Origin =
    Origin { session: CREDENTIALS.session, firm: FirmId(0), timestamp: Timestamp(0) };
pub const PARTITION: PartitionId = PartitionId(0);
pub const WALL_TIME: Timestamp = Timestamp(1_700_000_000_000_000_000);

/// Orders that rest, trade, shrink, move and are canceled. The book accepts all of them.
pub const ACTIONS: [Action; 8] = [
    create_order(1, Side::Buy, Some(Price(100)), 10, TimeInForce::Day),
    create_order(2, Side::Buy, Some(Price(99)), 10, TimeInForce::Day),
    create_order(3, Side::Sell, Some(Price(102)), 10, TimeInForce::Day),
    create_order(4, Side::Sell, None, 4, TimeInForce::ImmediateOrCancel),
    create_order(5, Side::Buy, Some(Price(102)), 50, TimeInForce::FillOrKill),
    create_replace(2, 6, Price(99)),
    create_replace(6, 7, Price(101)),
    Action::Cancel { order_id: OrderId(7), side: Side::Buy },
];

const fn create_order(
    id: u64,
    side: Side,
    price: Option<Price>,
    quantity: u64,
    time_in_force: TimeInForce,
) -> Action {
    Action::New {
        order_id: OrderId(id),
        side,
        price,
        quantity: Quantity(quantity),
        time_in_force,
        options: OrderOptions::NONE,
    }
}

const fn create_replace(id: u64, new_id: u64, price: Price) -> Action {
    let (order_id, new_order_id) = (OrderId(id), OrderId(new_id));
    Action::Replace { order_id, new_order_id, side: Side::Buy, price, quantity: Quantity(5) }
}

/// Returns an address for in-memory networks and for files. No socket is opened.
pub fn get_address(index: u16) -> SocketAddr {
    ([127, 0, 0, 1], 7000 + index).into()
}

pub fn list_requests() -> impl Iterator<Item = Request> {
    (lotus_protocol::FIRST_REQUEST_ID_RANGE.start..).zip(ACTIONS).map(|(id, action)| Request {
        request_id: RequestId(id),
        symbol: SYMBOL,
        action,
    })
}

/// Returns the book after [`ACTIONS`], and its events with the requests that caused them.
pub fn create_book() -> (Book, Vec<(RequestId, Event)>) {
    let (mut book, mut history) = (Book::new(INSTRUMENT, 1), Vec::new());
    for Request { request_id, action, .. } in list_requests() {
        let mut events = Vec::new();
        book.apply(ORIGIN, &action, &mut events).expect("the sample action is valid");
        history.extend(events.into_iter().map(|event| (request_id, event)));
    }
    (book, history)
}

pub fn create_login(login_epoch: u64) -> ClientMessage {
    let Credentials { session, secret } = CREDENTIALS;
    let partitions = vec![PartitionPosition {
        partition: PARTITION,
        last_report_number: 0,
        is_urgent: true,
        generation_id: Default::default(),
    }];
    ClientMessage::Login {
        protocol_version: PROTOCOL_VERSION,
        session,
        secret,
        login_epoch,
        cancel_on_disconnect: true,
        is_auxiliary: false,
        skips_replay: false,
        site_token: Default::default(),
        disconnect_grace_period_ms: 0,
        next_request_id: Some(RequestId(lotus_protocol::FIRST_REQUEST_ID_RANGE.start)),
        partitions,
    }
}

/// Returns what a member sends to the order port.
pub fn list_order_requests() -> Vec<ClientMessage> {
    let mut messages = vec![create_login(1)];
    messages.extend(list_requests().map(|request| ClientMessage::Request { request, expiry: 0 }));
    messages.extend([
        ClientMessage::Heartbeat { client_time: 1 },
        ClientMessage::Logout,
        ClientMessage::Probe,
        ClientMessage::NameRequest { symbol: Symbol([0x80; 8]), name_hash: 1 },
        ClientMessage::LostAlias { symbol: Symbol([0x80; 8]), order_id: OrderId(1) },
    ]);
    messages
}

/// Returns what a member sends to the feed port.
pub fn list_feed_requests() -> Vec<ClientMessage> {
    let Credentials { session, secret } = CREDENTIALS;
    vec![
        ClientMessage::FeedLogin { protocol_version: PROTOCOL_VERSION, session, secret },
        ClientMessage::SnapshotRequest { partition: PARTITION, symbol: Some(SYMBOL) },
        ClientMessage::Subscribe {
            partition: PARTITION,
            from_number: 1,
            count: 0,
            generation_id: Default::default(),
        },
    ]
}

/// Returns what the order port sends to a member that has sent [`ACTIONS`] and three more requests.
pub fn list_order_responses() -> Vec<ServerMessage> {
    let mut messages = vec![
        ServerMessage::LoginAccepted {
            firm: FirmId(1),
            partition_count: 1,
            gateway_time: 1,
            order_deadline_ns: 5_000_000,
            heartbeat_interval_ms: 10_000,
            first_request_id: RequestId(lotus_protocol::FIRST_REQUEST_ID_RANGE.start),
            site_token: Default::default(),
        },
        ServerMessage::ReplayComplete {
            partition: PARTITION,
            last_report_number: 0,
            generation_id: Default::default(),
        },
    ];
    let mut number = 0;
    for (request_id, event) in create_book().1 {
        event.for_each_report(request_id, |_, kind| {
            number += 1;
            messages.push(ServerMessage::Report(Report {
                number,
                timestamp: WALL_TIME,
                symbol: SYMBOL,
                kind,
            }));
        });
    }
    messages.extend([
        ServerMessage::Refused {
            request_id: RequestId(9),
            reason: RefuseReason::Overloaded,
            retry_after_us: 1,
        },
        ServerMessage::Invalid { request_id: RequestId(10), reason: RejectReason::UnknownSymbol },
        ServerMessage::Pending { request_id: RequestId(11) },
        ServerMessage::Heartbeat { client_time: 0, gateway_time: 2 },
        ServerMessage::InstrumentName { symbol: Symbol([0x80; 8]), name: "BAJAJ-AUTO".to_owned() },
        ServerMessage::Logout { reason: LogoutReason::Move, value: 0, text: "€".to_owned() },
    ]);
    messages
}

/// Returns what the feed port sends to a member that starts from a snapshot.
pub fn list_feed_responses() -> Vec<ServerMessage> {
    let (partition, symbol, timestamp) = (PARTITION, SYMBOL, WALL_TIME);
    let mut messages = vec![
        ServerMessage::FeedLoginAccepted { partition_count: 1, heartbeat_interval_ms: 10_000 },
        ServerMessage::ChannelInfo { partition, addresses: vec![get_address(0), get_address(1)] },
        ServerMessage::SnapshotInstrument {
            instrument: INSTRUMENT,
            last_sequence: Sequence(0),
            phase: TradingPhase::Continuous,
        },
        ServerMessage::SnapshotOrder {
            symbol,
            reference: Sequence(99),
            side: Side::Buy,
            price: Price(1),
            quantity: Quantity(1),
        },
        ServerMessage::SnapshotComplete {
            partition,
            next_number: 1,
            generation_id: Default::default(),
        },
        ServerMessage::Subscribed { partition, next_number: 1, generation_id: Default::default() },
        ServerMessage::ChannelHeartbeat { partition, next_number: 1, is_current: true },
    ];
    messages.extend((1..).zip(create_book().1).map(|(number, (_, event))| {
        let (sequence, event) = (event.sequence, event.get_feed_event());
        ServerMessage::Feed(FeedMessage { number, timestamp, symbol, sequence, event })
    }));
    messages.push(ServerMessage::SubscribeRejected {
        partition,
        reason: SubscribeRejectReason::NotHosted,
    });
    messages.extend([
        ServerMessage::GatewayList { addresses: vec![get_address(0), get_address(2)] },
        ServerMessage::MoveRequest,
    ]);
    messages
}
