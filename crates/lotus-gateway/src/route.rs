//! A gateway's view of its stream to one partition's leader.

use lotus_runtime::Time;
use lotus_types::NodeId;

/// The stream that a fence has opened or is about to open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Stream {
    pub leader: NodeId,
    pub nonce: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) enum RouteState {
    #[default]
    Closed,
    /// The fence is sent. Whatever earlier streams carried is in doubt until it is applied.
    Fencing {
        stream: Stream,
        retry_time: Time,
        /// Whether the leader is newly elected. One that has closed a stream may not serve, and
        /// requests that followed the fence could not be refused until it does.
        accepts_requests: bool,
    },
    Open(Stream),
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Route {
    pub state: RouteState,
    /// The term in which the stream's node claimed to lead.
    pub term: u64,
    /// The stream number of the last report received, unless no stream has opened yet.
    pub received: Option<u64>,
    /// Increases when reports were lost beyond repair, so that every session must attach again.
    pub generation: u32,
    /// Fences in a row that timed out.
    pub timeout_count: u32,
}

impl Route {
    /// Returns the stream if it is open.
    #[inline]
    pub fn get_stream(&self) -> Option<Stream> {
        match self.state {
            RouteState::Open(stream) => Some(stream),
            _ => None,
        }
    }

    /// Returns the stream if it is open, or if requests may follow its fence.
    #[inline]
    pub fn get_request_stream(&self) -> Option<Stream> {
        match self.state {
            RouteState::Open(stream)
            | RouteState::Fencing { stream, accepts_requests: true, .. } => Some(stream),
            _ => None,
        }
    }

    /// Returns the stream if it is open or opening.
    pub fn get_current_stream(&self) -> Option<Stream> {
        match self.state {
            RouteState::Open(stream) | RouteState::Fencing { stream, .. } => Some(stream),
            RouteState::Closed => None,
        }
    }
}
