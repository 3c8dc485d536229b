//! The messages of the order port and the feed port.

use lotus_types::{
    FeedMessage, FirmId, Fork, GenerationId, Instrument, PartitionId, Price, Quantity,
    RefuseReason, RejectReason, Report, Request, RequestId, Secret, Sequence, SessionId, Side,
    SiteToken, Symbol, TradingPhase,
};
use std::net::SocketAddr;

/// A message from a member. Each port treats the other port's messages as a protocol error.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ClientMessage {
    /// The first message on the order port.
    Login {
        /// [`PROTOCOL_VERSION`](crate::PROTOCOL_VERSION) of the client.
        protocol_version: u16,
        /// The login.
        session: SessionId,
        /// Its secret.
        secret: Secret,
        /// Above the epoch of every earlier login of the session: Unix microseconds, raised if
        /// necessary.
        login_epoch: u64,
        /// Whether the session's day orders are canceled if it stays disconnected afterwards.
        cancel_on_disconnect: bool,
        /// Whether cancel on disconnect ignores this login and the orders that it
        /// enters. It overrides `cancel_on_disconnect`.
        is_auxiliary: bool,
        /// How long the session may then be without a connection: 1 s to 1 h, or 0
        /// for the venue's default.
        disconnect_grace_period_ms: u32,
        /// `None` asks for new request ids. A process that reconnects may instead continue those that
        /// it was issued, at an id above all that it has sent.
        next_request_id: Option<RequestId>,
        /// Whether the partitions that `partitions` omits send only the reports after this login.
        /// Otherwise they send all.
        skips_replay: bool,
        /// That of the session's last `LoginAccepted` that had one.
        site_token: SiteToken,
        /// Where replay starts. An omitted partition is not urgent.
        partitions: Vec<PartitionPosition>,
    },
    /// A new order, cancel or replace.
    Request {
        /// The request.
        request: Request,
        /// Latest `gateway_time` at which it may be sequenced, or 0 for none. Ignored for cancels.
        expiry: u64,
    },
    /// Sets the session's quotes. It is one request for each partition of its entries, in ascending
    /// order of partition, with consecutive ids.
    MassQuote {
        /// The id of the first of those requests.
        request_id: RequestId,
        /// As in [`Request`](Self::Request).
        expiry: u64,
        /// From 1 to [`MAX_QUOTE_ENTRY_COUNT`](lotus_types::MAX_QUOTE_ENTRY_COUNT).
        entries: Vec<lotus_types::QuoteEntry>,
    },
    /// Cancels all of the session's quotes. It is one mass cancel for each partition, with consecutive ids.
    QuoteCancel {
        /// The id of the request in partition 0.
        request_id: RequestId,
    },
    /// Keeps the connection alive and asks for the gateway's clock. Valid on both ports.
    Heartbeat {
        /// Any value; the reply echoes it.
        client_time: u64,
    },
    /// Asks for a logout with [`LogoutReason::Requested`]. Valid on both ports.
    Logout,
    /// Asks for the long name of `symbol`. Valid on both ports.
    NameRequest {
        /// The key.
        symbol: Symbol,
        /// The [hash](Symbol::find_name_hash) of the name that this connection's later requests mean
        /// by the key, or 0. If another name has the key, they count as unlisted.
        name_hash: u64,
    },
    /// Precedes a cancel or replace that names the new id of a replace which this connection has not
    /// carried. If that has failed, a cancel of the id is then refused instead of rejected.
    LostAlias {
        /// The instrument.
        symbol: Symbol,
        /// The new id.
        order_id: lotus_types::OrderId,
    },
    /// Allowed once before `Login`. A gateway that is ready for the session answers with a
    /// heartbeat of zeros, and any other with [`LogoutReason::Move`].
    Probe,
    /// The first message on the feed port.
    FeedLogin {
        /// [`PROTOCOL_VERSION`](crate::PROTOCOL_VERSION) of the client.
        protocol_version: u16,
        /// The login.
        session: SessionId,
        /// Its secret.
        secret: Secret,
    },
    /// Takes the place of `FeedLogin`. The connection's channels then carry the reports of every
    /// session of the firm instead of market data.
    DropCopyLogin {
        /// [`PROTOCOL_VERSION`](crate::PROTOCOL_VERSION) of the client.
        protocol_version: u16,
        /// Any login of the firm.
        session: SessionId,
        /// Its secret.
        secret: Secret,
    },
    /// Starts a channel, replacing this connection's earlier subscription to it.
    Subscribe {
        /// The channel.
        partition: PartitionId,
        /// Number of the first message, or 0 for the next one published.
        from_number: u64,
        /// Number of messages, or 0 for no end.
        count: u64,
        /// The generation of the message before `from_number`, if the client knows it.
        generation_id: GenerationId,
    },
    /// Asks for the resting orders of a channel.
    SnapshotRequest {
        /// The channel.
        partition: PartitionId,
        /// One instrument, or `None` for all of the channel's.
        symbol: Option<Symbol>,
    },
    /// Asks for the next trades of the login's firm or risk group, on a drop copy connection.
    TradePageRequest {
        /// The partition.
        partition: PartitionId,
        /// The trading day, or 0 for the last that has ended, or else the first.
        day_number: u32,
        /// 0, or the previous page's [`TradePageEnd::cursor`].
        cursor: u64,
    },
}

/// What follows the trades of a [`ClientMessage::TradePageRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TradePageEnd {
    /// The partition.
    pub partition: PartitionId,
    /// The day of the trades.
    pub day_number: u32,
    /// The partition's current day.
    pub current_day_number: u32,
    /// Where the next page starts, at any replica.
    pub cursor: u64,
    /// The generation of the page's trades.
    pub generation_id: GenerationId,
    /// Whether the day has had no further trade so far.
    pub is_last: bool,
    /// Whether it is the last page and no trade or break can follow.
    pub has_day_ended: bool,
}

/// What a session has received from one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PartitionPosition {
    /// The partition.
    pub partition: PartitionId,
    /// Number of the last report received, or 0.
    pub last_report_number: u64,
    /// Whether the session has unanswered requests there, so the gateway should attach at once.
    pub is_urgent: bool,
    /// The generation of `last_report_number`, if the client knows it.
    pub generation_id: GenerationId,
}

/// A message from the venue.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ServerMessage {
    /// The login succeeded. Requests may follow at once.
    LoginAccepted {
        /// The session's firm.
        firm: FirmId,
        /// Argument of [`Symbol::get_partition`].
        partition_count: u16,
        /// The gateway's monotonic clock in nanoseconds, with an arbitrary origin.
        gateway_time: u64,
        /// Time from its arrival within which an order is sequenced or never.
        order_deadline_ns: u64,
        /// The client sends a message at least this often.
        heartbeat_interval_ms: u32,
        /// The lowest request id that this connection may use: the login's `next_request_id`, or
        /// else a random one.
        first_request_id: RequestId,
        /// For the session's later logins. It is the default if the venue has one site.
        site_token: SiteToken,
    },
    /// A committed report, live or replayed, in `number` order within its partition.
    Report(Report),
    /// Requests sent to `partition` on earlier connections that are still unanswered had no effect.
    /// Sent once per partition and login.
    ReplayComplete {
        /// The partition.
        partition: PartitionId,
        /// Number of the partition's last report that precedes this message.
        last_report_number: u64,
        /// The id of the generation that contains that number.
        generation_id: GenerationId,
    },
    /// The session's reports up to `last_report_number` are no longer retained, and the replay
    /// continues after them. `ReplayComplete` then says nothing about requests that they answered.
    ReportsExpired {
        /// The partition.
        partition: PartitionId,
        /// Number of the last report that cannot be sent.
        last_report_number: u64,
    },
    /// On both ports: the session's reports, or the channel's messages, have
    /// reached a fork and continue at `generation + 1`.
    GenerationStarted {
        /// The partition.
        partition: PartitionId,
        /// The numbers between which the stream jumps.
        fork: Fork,
    },
    /// The venue's gateways, after the login and after a change.
    GatewayList {
        /// Order addresses of those that are neither draining nor removed.
        addresses: Vec<SocketAddr>,
    },
    /// The client should log in at another gateway, and is served meanwhile.
    MoveRequest,
    /// The request has had no effect and never will. Not numbered and never replayed.
    Refused {
        /// The request.
        request_id: RequestId,
        /// Why it was not sequenced.
        reason: RefuseReason,
        /// Suggested delay before a retry.
        retry_after_us: u32,
    },
    /// The request has no outcome yet; exactly one follows.
    Pending {
        /// The request.
        request_id: RequestId,
    },
    /// A rejection that is not journaled, not numbered and never replayed.
    Invalid {
        /// The request.
        request_id: RequestId,
        /// Why it is invalid.
        reason: RejectReason,
    },
    /// Reply to a client's heartbeat, on both ports.
    Heartbeat {
        /// Echo of the client's value.
        client_time: u64,
        /// The clock of [`LoginAccepted`](Self::LoginAccepted).
        gateway_time: u64,
    },
    /// The reply to [`ClientMessage::NameRequest`].
    InstrumentName {
        /// The key.
        symbol: Symbol,
        /// Empty if the node knows no long name with that key.
        name: String,
    },
    /// The last message of a connection, on both ports.
    Logout {
        /// Why the connection ends.
        reason: LogoutReason,
        /// Depends on `reason`; otherwise 0.
        value: u64,
        /// Explanation for people.
        text: String,
    },
    /// The feed login succeeded. One [`ChannelInfo`](Self::ChannelInfo) per partition follows.
    FeedLoginAccepted {
        /// Number of channels, and the argument of [`Symbol::get_partition`].
        partition_count: u16,
        /// The client sends a message at least this often.
        heartbeat_interval_ms: u32,
    },
    /// Where a channel is served.
    ChannelInfo {
        /// The channel.
        partition: PartitionId,
        /// Feed addresses of its replicas, the leader first.
        addresses: Vec<SocketAddr>,
    },
    /// A subscription started. It separates the channel's new messages from those of an earlier one.
    Subscribed {
        /// The channel.
        partition: PartitionId,
        /// Number of the channel's next message on this connection.
        next_number: u64,
        /// The generation of the message before `next_number`.
        generation_id: GenerationId,
    },
    /// A snapshot request cannot be served, or a subscription cannot and the earlier one has ended.
    SubscribeRejected {
        /// The channel.
        partition: PartitionId,
        /// Why not.
        reason: SubscribeRejectReason,
    },
    /// A market-data message. Its channel is the partition of its symbol.
    Feed(FeedMessage),
    /// Directly precedes each [`Report`](Self::Report) of a drop copy channel.
    DropCopy {
        /// Position of the report in the firm's channel.
        number: u64,
        /// The session that received the report.
        session: SessionId,
        /// The names that the report has in FIX.
        names: lotus_types::OrderNames,
    },
    /// The next reports of a drop copy channel belong to other risk groups.
    DropCopySkipped {
        /// The channel.
        partition: PartitionId,
        /// The number of the first of them.
        number: u64,
        /// How many there are.
        count: u64,
    },
    /// Starts one instrument of a snapshot.
    SnapshotInstrument {
        /// Reference data.
        instrument: Instrument,
        /// Sequence number of the last event that the snapshot includes, or 0.
        last_sequence: Sequence,
        /// Trading phase of the instrument.
        phase: TradingPhase,
    },
    /// A resting order of a snapshot: bids, then offers, in priority order.
    SnapshotOrder {
        /// The instrument.
        symbol: Symbol,
        /// Public reference of the order.
        reference: Sequence,
        /// Side of the order.
        side: Side,
        /// Limit price.
        price: Price,
        /// Displayed quantity.
        quantity: Quantity,
    },
    /// Ends a snapshot.
    SnapshotComplete {
        /// The channel.
        partition: PartitionId,
        /// Number of the channel's first message that the snapshot does not include.
        next_number: u64,
        /// The snapshot's generation, which a `Subscribe` from `next_number` must state.
        generation_id: GenerationId,
    },
    /// Ends a page of trades.
    TradePageComplete(TradePageEnd),
    /// State of a subscribed channel that is idle.
    ChannelHeartbeat {
        /// The channel.
        partition: PartitionId,
        /// Number of the channel's next message on this connection.
        next_number: u64,
        /// Whether this replica has recent evidence that it lacks nothing that is committed.
        is_current: bool,
    },
}

/// Why the venue closes a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LogoutReason {
    /// The client sent a logout.
    #[error("the client logged out")]
    Requested,
    /// The two causes are not distinguished.
    #[error("the session is unknown or the secret is wrong")]
    BadCredentials,
    /// `value` is the supported version.
    #[error("the protocol version is not supported")]
    UnsupportedVersion,
    /// `text` names the field and value.
    #[error("a message was malformed or out of order")]
    ProtocolError,
    /// `value` is the epoch that won.
    #[error("the session logged in elsewhere with a higher epoch")]
    Superseded,
    /// The client's clock is wrong.
    #[error("the login epoch is more than a day ahead of the venue's clock")]
    InvalidEpoch,
    /// The client's saved position belongs to another session or venue, or to a lost history.
    #[error("the login names a partition or a report that does not exist")]
    InvalidReportNumber,
    /// `text` names the limit: that of the login, or [`IDLE_INTERVAL_COUNT`](crate::IDLE_INTERVAL_COUNT).
    #[error("the venue received no message in time")]
    IdleTimeout,
    /// The connection's output buffer overflowed.
    #[error("the client did not read its messages fast enough")]
    SlowConsumer,
    /// The client should log in at another node. `value` is 0 or
    /// [`MOVE_ALL_SESSIONS`](crate::MOVE_ALL_SESSIONS).
    #[error(
        "the node is starting, draining or cut off from the cluster, or its site is not the primary"
    )]
    Move,
    /// The operator revoked the login, or replaced its secret.
    #[error("the credentials were revoked")]
    Revoked,
    /// The login lacks the role for this kind of connection.
    #[error("the login lacks the role for this connection")]
    NotPermitted,
}

/// Why a node does not serve a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubscribeRejectReason {
    /// Use an address from the channel's [`ServerMessage::ChannelInfo`].
    #[error("the node has no replica of the partition")]
    NotHosted,
    /// Try another replica, or this one later.
    #[error("the node's replica cannot serve the request now")]
    Unavailable,
    /// Start from a snapshot or a later number.
    #[error("the message is no longer retained")]
    Expired,
    /// Discard what was received, and start again.
    #[error("the position is in a history that a restore or a forced recovery has discarded")]
    HistoryLost,
}

impl ServerMessage {
    /// Returns the reply to a [`ClientMessage::NameRequest`].
    pub fn describe_symbol(symbol: Symbol) -> Self {
        let is_known = symbol.has_long_name() && !symbol.lacks_name();
        Self::InstrumentName {
            symbol,
            name: if is_known { symbol.to_string() } else { String::new() },
        }
    }
}
