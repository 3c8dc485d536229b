//! Options, events and errors of a session.

use crate::{Credentials, DisconnectReason, TlsOptions};
use lotus_types::{FirmId, Fork, PartitionId, RefuseReason, RejectReason, Report, RequestId};
use serde::{Deserialize, Serialize};
use std::{net::SocketAddr, sync::Arc, time::Duration};

/// Settings of a [`SessionState`](crate::SessionState).
#[derive(Clone, Debug)]
pub struct SessionOptions {
    /// Order addresses of gateways. At least one; the session learns the others from the venue.
    pub gateways: Arc<[SocketAddr]>,
    /// The gateway to try first and to return to, modulo their number. The default is the session id.
    pub first_gateway_index: usize,
    /// The login.
    pub credentials: Credentials,
    /// Whether the venue cancels the session's day orders once it has been without a connection for
    /// the grace period, also after a logout. The default is true.
    pub cancel_on_disconnect: bool,
    /// That grace period, from 1 s to 1 h. It also limits the heartbeat interval, and the extra time
    /// after a fault of the venue. The default, `None`, selects the venue's.
    pub disconnect_grace_period: Option<Duration>,
    /// For a tool that uses another program's session: cancel on disconnect then ignores this login
    /// and the orders that it enters. It overrides `cancel_on_disconnect`. FIX does not have it.
    pub is_auxiliary: bool,
    /// Whether a session without a saved position skips each partition's reports up to its first
    /// [`ReplayComplete`](SessionEvent::ReplayComplete), instead of getting all. Until then, requests
    /// for that partition are `Refused`; [`Client::connect`](crate::Client::connect) waits for it. A
    /// mass status request then lists the open orders. FIX does not have it.
    pub skips_replay: bool,
    /// How the blocking client connects. The default allows only loopback addresses.
    pub tls: TlsOptions,
    /// Time to connect and log in, 400 ms by default. The first attempts after losing a connection
    /// get a quarter of it, or four round trips if that is longer, and further consecutive failures lengthen it.
    pub login_timeout: Duration,
    /// The session moves when its oldest request or heartbeat has had no response of any kind for
    /// this long plus two order deadlines, after which a gateway sends `Pending`. The default of
    /// 190 ms makes that 200 ms. A gateway that is completely silent is left much sooner by sessions
    /// with a request, and after this time by the others. While other sessions of the process hear the
    /// gateway, only one of them moves in each second, and the rest wait up to eight times as long.
    pub response_timeout: Duration,
    /// Longest delay between connection attempts, 500 ms by default.
    pub max_backoff: Duration,
    /// The expiry stamped on new orders and replaces.
    pub order_lifetime: OrderLifetime,
    /// Bound on the rate difference between the client's and a gateway's monotonic clocks, in parts
    /// per million. The default is 200.
    pub max_drift_ppm: u32,
    /// Most requests without an outcome, 1,048,576 by default.
    pub max_outstanding_count: usize,
    /// Seeds the jitter and the order in which gateways are tried. The default is the session id.
    pub seed: u64,
}

impl SessionOptions {
    /// Returns the default settings.
    pub fn new(gateways: impl Into<Arc<[SocketAddr]>>, credentials: Credentials) -> Self {
        Self {
            gateways: gateways.into(),
            first_gateway_index: credentials.session.0 as usize,
            credentials,
            cancel_on_disconnect: true,
            disconnect_grace_period: None,
            is_auxiliary: false,
            skips_replay: false,
            tls: TlsOptions::default(),
            login_timeout: Duration::from_millis(400),
            response_timeout: Duration::from_millis(190),
            max_backoff: Duration::from_millis(500),
            order_lifetime: OrderLifetime::TwoDeadlines,
            max_drift_ppm: 200,
            max_outstanding_count: 1 << 20,
            seed: credentials.session.0.into(),
        }
    }
}

/// How long after it is sent an order may still be sequenced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OrderLifetime {
    /// Twice the venue's order deadline. It must cover the one-way network delay.
    TwoDeadlines,
    /// This long.
    Fixed(Duration),
    /// No expiry: only the venue's deadline applies, which counts from the arrival at the gateway.
    Unlimited,
}

/// What a session needs to continue in another process. `default()` is the position of a session
/// that has never logged in.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionPosition {
    /// Epoch of the latest accepted login.
    pub login_epoch: u64,
    /// The id of the latest request, for information. Another process is issued new ids.
    pub last_request_id: RequestId,
    /// Number of the last report passed on, indexed by partition.
    pub last_report_numbers: Vec<u64>,
    /// The generations of those reports, likewise. Omitted ones are not checked.
    #[serde(default)]
    pub generation_ids: Vec<lotus_types::GenerationId>,
    /// From the last site that accepted a login. A site that it has superseded accepts none with it.
    #[serde(default)]
    pub site_token: lotus_types::SiteToken,
    /// With [`skips_replay`](SessionOptions::skips_replay), the partitions that still skip their
    /// reports and have no number yet.
    #[serde(default)]
    pub unstarted_partitions: std::collections::BTreeSet<PartitionId>,
}

/// A request that was queued for sending. Exactly one outcome event follows, or an
/// [`UnknownOutcome`](SessionAnomaly::UnknownOutcome).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SentRequest {
    /// The id that the session chose.
    pub request_id: RequestId,
    /// The partition of its symbol.
    pub partition: PartitionId,
    /// Requests with the same value are sent on the same connection. A request that is held during
    /// a move has a value of its own.
    pub connection: u32,
    /// The latest time on the caller's clock at which its expiry can fall, or `None` if it has no
    /// expiry. It is never sequenced after this time.
    pub latest_expiry: Option<u64>,
}

/// Why a request was not sent. It has no id and no outcome event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    /// The session has not logged in yet, or its first attempts at other gateways have failed.
    #[error("the session is not logged in")]
    Disconnected,
    /// See [`SessionOptions::max_outstanding_count`].
    #[error("{0} requests have no outcome yet, which is max_outstanding_count")]
    TooManyOutstanding(usize),
    /// The session was issued ids up to the highest possible one, which no correct venue does.
    #[error("the session has used request id 18446744073709551615")]
    RequestIdsExhausted,
    /// Only a [`FixSessionState`](crate::FixSessionState) returns this.
    #[error("FIX cannot express the request, or its order id is in use or not below 2^63")]
    Unsupported,
    /// See [`SessionState::send_quotes`](crate::SessionState::send_quotes).
    #[error("a mass quote needs send_quotes, with 1 to 256 entries of one partition")]
    InvalidEntries,
}

/// What a session tells the application.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SessionEvent {
    /// Requests can be sent.
    LoggedIn {
        /// The gateway.
        gateway: SocketAddr,
        /// The session's firm.
        firm: FirmId,
        /// Number of partitions of the venue.
        partition_count: u16,
        /// The venue's order deadline.
        order_deadline: Duration,
    },
    /// A connection or connection attempt ended, and the session will try another gateway.
    Disconnected {
        /// The gateway.
        gateway: SocketAddr,
        /// Why it ended.
        reason: DisconnectReason,
    },
    /// The connection ended and the session does not reconnect. Requests without an outcome stay
    /// in doubt until [`connect`](crate::SessionState::connect) is called again.
    Stopped(DisconnectReason),
    /// The next report of a partition, live or replayed.
    Report {
        /// The partition of its symbol.
        partition: PartitionId,
        /// The report.
        report: Report,
        /// Whether it is the outcome of a request sent through this `SessionState`.
        is_outcome: bool,
    },
    /// Outcome: the request is invalid and was not journaled.
    Invalid {
        /// The partition of its symbol.
        partition: PartitionId,
        /// The request.
        request_id: RequestId,
        /// Why it is invalid.
        reason: RejectReason,
    },
    /// Outcome: the request has had no effect and never will.
    Refused {
        /// The partition of its symbol.
        partition: PartitionId,
        /// The request.
        request_id: RequestId,
        /// Why it was not sequenced.
        reason: RefuseReason,
        /// Suggested delay before a retry.
        retry_after: Duration,
    },
    /// Outcome: the request was sent on an earlier connection, has had no effect and never will.
    Voided {
        /// The partition of its symbol.
        partition: PartitionId,
        /// The request.
        request_id: RequestId,
    },
    /// The gateway has the request, and its outcome will be late.
    Pending {
        /// The partition of its symbol.
        partition: PartitionId,
        /// The request.
        request_id: RequestId,
    },
    /// Every report of the partition from before this login has been passed on.
    ReplayComplete(PartitionId),
    /// The venue no longer retains some of the reports that this login asked for.
    ReportsExpired {
        /// The partition.
        partition: PartitionId,
        /// The replay continues after this number.
        last_report_number: u64,
    },
    /// The reports continue in a generation that a restore or a forced recovery has started. Those
    /// passed on so far remain valid; a session that has a discarded one is stopped instead.
    GenerationStarted {
        /// The partition.
        partition: PartitionId,
        /// The report numbers between which the session jumps.
        fork: Fork,
    },
    /// The gateway broke the protocol, or the outcome of a request has expired.
    Anomaly(SessionAnomaly),
}

impl SessionEvent {
    /// Returns the request whose one outcome this event is.
    pub fn get_resolved_request_id(&self) -> Option<RequestId> {
        match *self {
            Self::Report { report, is_outcome: true, .. } => report.kind.get_request_id(),
            Self::Invalid { request_id, .. }
            | Self::Refused { request_id, .. }
            | Self::Voided { request_id, .. } => Some(request_id),
            _ => None,
        }
    }

    /// Returns the request of an [`UnknownOutcome`](SessionAnomaly::UnknownOutcome).
    pub fn get_unknown_request_id(&self) -> Option<RequestId> {
        match *self {
            Self::Anomaly(SessionAnomaly::UnknownOutcome { request_id, .. }) => Some(request_id),
            _ => None,
        }
    }
}

/// A failure to deliver a report or an outcome exactly once. All but
/// [`UnknownOutcome`](Self::UnknownOutcome) are violations of the protocol by a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SessionAnomaly {
    /// The session reconnects to fetch the missing reports.
    #[error("partition {partition}: expected report {expected_number}, got up to {actual_number}")]
    ReportGap {
        /// The partition.
        partition: PartitionId,
        /// The first missing number.
        expected_number: u64,
        /// The number in the report or `ReplayComplete` that revealed the gap.
        actual_number: u64,
    },
    /// The report is not passed on again.
    #[error("partition {partition}: report {} arrived again", report.number)]
    DuplicateReport {
        /// The partition.
        partition: PartitionId,
        /// The second copy.
        report: Report,
    },
    /// A response names a request that already has an outcome or was never sent. If it is a
    /// report, that is still passed on.
    #[error("{message} names request {request_id}, which awaits no response")]
    UnexpectedResponse {
        /// Name of the message in the schema.
        message: &'static str,
        /// The request.
        request_id: RequestId,
    },
    /// The request was sent on an earlier connection, and the reports that could answer it have
    /// expired. It may have had an effect, and gets no outcome. The session continues if the
    /// application [acknowledges](crate::SessionState::acknowledge_unknown_outcome) that within a
    /// second, and otherwise stops with [`Expired`](DisconnectReason::Expired).
    #[error(
        "partition {partition}: the reports that could answer request {request_id} have expired"
    )]
    UnknownOutcome {
        /// The partition of its symbol.
        partition: PartitionId,
        /// The request.
        request_id: RequestId,
    },
}
