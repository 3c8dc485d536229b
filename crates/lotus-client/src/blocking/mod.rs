//! Blocking wrappers for one session or one subscriber.
//!
//! They have no thread: heartbeats and failover run only inside their methods. One that is not
//! called for three heartbeat intervals is disconnected, and reconnects when it is called again.

mod client;
mod driver;
mod pause;
mod subscriber;

pub use client::{Client, Outcome};
pub(crate) use pause::compute_reconnect_timeout;
pub use subscriber::Subscriber;

use crate::{DisconnectReason, SendError, SessionEvent, SessionPosition, SubscribeError};
use lotus_types::RequestId;
use std::collections::BTreeSet;
use std::{io, net::SocketAddr, time::Duration};

/// Failure of a [`Client`] or [`Subscriber`] call.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The event loop failed or the CA file is invalid. Socket errors cause a failover instead.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The venue ended the login permanently.
    #[error("the venue ended the session: {0}")]
    Stopped(DisconnectReason),
    /// A partition has rejected a request for all of them.
    #[error("the request was rejected: {0}")]
    Rejected(lotus_types::RejectReason),
    /// No request was sent.
    #[error("no {awaited} within {timeout:?}{}", format_failure(.last_failure))]
    Timeout {
        /// What the call waited for.
        awaited: &'static str,
        /// The call's timeout.
        timeout: Duration,
        /// The node and cause of the latest connection failure.
        last_failure: Option<(SocketAddr, String)>,
    },
    /// The request was sent and may have taken effect. Its outcome is a later event, or is replayed
    /// to the session's next client. If [`Client::receive`] returns this error, the outcome has
    /// [expired](crate::SessionAnomaly::UnknownOutcome) and never arrives, and the session continues.
    #[error("request {request_id} was sent, but its outcome is unknown")]
    InDoubt {
        /// The request.
        request_id: RequestId,
        /// The failure that ended the wait, if any.
        #[source]
        cause: Option<Box<ClientError>>,
    },
    /// [`Client::log_out`] has ended the session while requests had no outcome. They may have taken
    /// effect, and their reports are replayed to the session's next client.
    #[error("{} requests were sent, but had no outcome at the logout", .request_ids.len())]
    InDoubtAtLogout {
        /// The requests, in the order of sending.
        request_ids: Vec<RequestId>,
        /// The events that were not taken. No replay repeats the refusals among them.
        events: Vec<SessionEvent>,
        /// The position after `events`.
        position: SessionPosition,
        /// Why the wait ended, if not by its timeout.
        #[source]
        cause: Option<Box<ClientError>>,
    },
    /// A request to every partition has taken effect in only some. Sending it again is safe.
    #[error(
        "partitions {partitions:?} have not confirmed; the rest canceled {canceled_count} orders"
    )]
    Incomplete {
        /// The partitions in which it may not have taken effect.
        partitions: BTreeSet<u16>,
        /// The orders that the other partitions canceled.
        canceled_count: u64,
        /// Why the wait ended, if not by its timeout.
        #[source]
        cause: Option<DisconnectReason>,
    },
    /// The request was not sent.
    #[error(transparent)]
    Send(#[from] SendError),
    /// The subscription was not started.
    #[error(transparent)]
    Subscribe(#[from] SubscribeError),
}

fn format_failure(failure: &Option<(SocketAddr, String)>) -> String {
    let format = |(address, cause): &_| format!("; last failure at {address}: {cause}");
    failure.as_ref().map(format).unwrap_or_default()
}
