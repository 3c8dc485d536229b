//! Options, events and errors of a subscriber.

use crate::{Credentials, DisconnectReason, InstrumentSnapshot, TlsOptions};
use lotus_protocol::TradePageEnd;
use lotus_types::{DropCopy, FeedMessage, Fork, PartitionId, Symbol};
use std::{net::SocketAddr, time::Duration};

/// Settings of a [`SubscriberState`](crate::SubscriberState).
#[derive(Clone, Debug)]
pub struct SubscriberOptions {
    /// Feed addresses of any nodes, tried in order until one lists the channels. At least one.
    pub addresses: Vec<SocketAddr>,
    /// The login. A feed login does not disturb the session's order connection.
    pub credentials: Credentials,
    /// How the blocking client connects. The default allows only loopback addresses.
    pub tls: TlsOptions,
    /// Whether the channels carry the reports of every session of the login's firm, as
    /// [`SubscriberEvent::DropCopy`], instead of market data. The default is false.
    pub is_drop_copy: bool,
    /// A node is abandoned when it has sent nothing for this long, plus the time that its login
    /// took, although heartbeats were sent. The default is 80 ms.
    pub silence_timeout: Duration,
    /// Longest delay between connection attempts to one node, 500 ms by default.
    pub max_backoff: Duration,
    /// Seeds the jitter. The default is the session id.
    pub seed: u64,
}

impl SubscriberOptions {
    /// Returns the default settings.
    pub fn new(addresses: impl Into<Vec<SocketAddr>>, credentials: Credentials) -> Self {
        Self {
            addresses: addresses.into(),
            credentials,
            tls: TlsOptions::default(),
            is_drop_copy: false,
            silence_timeout: Duration::from_millis(80),
            max_backoff: Duration::from_millis(500),
            seed: credentials.session.0.into(),
        }
    }
}

/// Where a channel's stream starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// At the next message published.
    Live,
    /// At the first message of the current trading day, which is always retained.
    TradingDay,
    /// At this message number, from 1, of the history that this subscriber has received. A number
    /// from another process needs [`After`](Self::After) once the venue has been restored or recovered.
    Number(u64),
    /// After the message with this number, which an earlier process has received. The id is the
    /// result of [`find_generation_id`](crate::SubscriberState::find_generation_id) there.
    After(u64, lotus_types::GenerationId),
    /// After a snapshot of one instrument, or of all the channel's. The messages that follow cover
    /// the whole channel in either case.
    Snapshot(Option<Symbol>),
    /// One [`TradePage`] of a drop copy subscriber, and no stream.
    Trades {
        /// The trading day, or 0 for the last that has ended, or else the first.
        day_number: u32,
        /// 0, or the previous page's [`TradePageEnd::cursor`].
        cursor: u64,
    },
}

/// What to receive from a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Subscription {
    /// Where the stream starts.
    pub start: Start,
    /// Number of feed messages, or `None` for no end.
    pub count: Option<u64>,
}

impl From<Start> for Subscription {
    fn from(start: Start) -> Self {
        Self { start, count: None }
    }
}

/// Why a subscription was not started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubscribeError {
    /// Wait for [`SubscriberEvent::Ready`].
    #[error("the subscriber does not know the channels yet, or has stopped")]
    NotReady,
    /// The venue has fewer partitions.
    #[error("partition {partition} is not below partition_count {partition_count}")]
    UnknownPartition {
        /// The requested channel.
        partition: PartitionId,
        /// Number of channels.
        partition_count: u16,
    },
    /// `Start::Number` with 0, or with the reserved 2^64 - 1.
    #[error("message numbers start at 1")]
    ZeroNumber,
    /// A snapshot's position is in the market-data channel.
    #[error("a drop copy cannot start at a snapshot")]
    SnapshotOfDropCopy,
    /// Only a drop copy login may read trades.
    #[error("a page of trades needs a subscriber with is_drop_copy")]
    TradesOfFeed,
    /// A snapshot cannot be abandoned, because its end would be taken for the next one's.
    #[error("a snapshot of partition {0} is in progress")]
    SnapshotInProgress(PartitionId),
}

/// The books of a channel at one position.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Snapshot {
    /// The channel.
    pub partition: PartitionId,
    /// Number of the first message that the snapshot does not include.
    pub next_number: u64,
    /// The requested instruments that are listed.
    pub instruments: Vec<InstrumentSnapshot>,
}

/// Consecutive trades of the login's firm or risk group, in one partition and day.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TradePage {
    /// The `Executed` and `TradeBroken` reports, in log order. The `number` of each is 0.
    pub trades: Vec<DropCopy>,
    /// Their day and generation, and where the next page starts.
    pub end: TradePageEnd,
}

/// What a subscriber tells the application.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SubscriberEvent {
    /// The channels are known, so subscriptions can start. Produced once.
    Ready {
        /// Number of channels.
        partition_count: u16,
    },
    /// A replica started or resumed a channel's stream.
    Subscribed {
        /// The channel.
        partition: PartitionId,
        /// The replica.
        address: SocketAddr,
        /// Number of the next message to be passed on.
        next_number: u64,
    },
    /// The complete snapshot that [`Start::Snapshot`] asked for. Produced once per subscription.
    Snapshot(Snapshot),
    /// The page that [`Start::Trades`] asked for.
    Trades(TradePage),
    /// The next message of a channel.
    Message {
        /// The channel.
        partition: PartitionId,
        /// The message.
        message: FeedMessage,
    },
    /// The next message of a drop copy channel.
    DropCopy {
        /// The channel.
        partition: PartitionId,
        /// The report and its session.
        copy: DropCopy,
    },
    /// The channel continues in a generation that a restore or a forced recovery has started. Call
    /// [`OrderBook::start_generation`](crate::OrderBook::start_generation) on each of its books. A
    /// subscriber that has a discarded message is stopped instead.
    GenerationStarted {
        /// The channel.
        partition: PartitionId,
        /// The numbers between which the channel jumps.
        fork: Fork,
    },
    /// A subscription with a `count` has delivered everything.
    Completed(PartitionId),
    /// A connection or connection attempt ended. Its channels resume at other replicas.
    Disconnected {
        /// The node.
        address: SocketAddr,
        /// Why it ended.
        reason: DisconnectReason,
    },
    /// The venue refused the subscriber permanently.
    Stopped(DisconnectReason),
    /// A node broke the protocol. A correct venue never causes this.
    Anomaly(FeedAnomaly),
}

/// A gap or duplicate in one node's stream. The message is dropped and the channel moves to another
/// replica, so the stream that the application sees stays intact.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{address}, channel {partition}: expected message {expected_number}, got {actual_number}")]
pub struct FeedAnomaly {
    /// The node.
    pub address: SocketAddr,
    /// The channel.
    pub partition: PartitionId,
    /// The number that was due.
    pub expected_number: u64,
    /// The number that arrived.
    pub actual_number: u64,
}
