//! Market data over SoupBinTCP and MoldUDP64, in the ITCH or the native encoding.
//!
//! [`SoupReceiver`] and [`MoldReceiver`] have no I/O, and each yields one channel without gaps or
//! duplicates, from one session into the next. [`StreamSubscriber`] runs them on real sockets.

mod mold;
mod mold_poller;
mod soup;
mod subscriber;

pub use mold::MoldReceiver;
pub use mold_poller::MoldOptions;
pub use soup::{SoupOptions, SoupReceiver};
pub use subscriber::{StreamSubscriber, Transport};

use lotus_itch::{Message, SessionName};
use std::net::SocketAddr;

/// Where a channel's stream starts or continues.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StreamPosition {
    /// With `day` 0, the current session. With GLIMPSE content, a snapshot and then ITCH.
    pub session: SessionName,
    /// Number of a message in the session. With 0, SoupBinTCP starts at the most recent message,
    /// and MoldUDP64 at the next packet.
    pub sequence: u64,
}

impl StreamPosition {
    fn start_next_session(&mut self) {
        self.session.day += 1;
        self.sequence = 1;
    }
}

/// What a receiver tells the application.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StreamEvent {
    /// The node with this address has been heard, and the stream starts here. Produced once.
    Started(StreamPosition, SocketAddr),
    /// A complete GLIMPSE snapshot, which precedes `Started`.
    Snapshot {
        /// The snapshot without its end message.
        messages: Vec<Message>,
        /// The first ITCH message that it does not include.
        next_position: StreamPosition,
    },
    /// The next message: an ITCH message, or a frame of the native feed.
    Message(StreamPosition, Vec<u8>),
    /// The session has no more messages. The next day's follows.
    SessionEnded(SessionName),
    /// A node's reason for closing a connection, or a limit of its session. The stream continues.
    Warning(SocketAddr, String),
    /// The venue rejected the credentials, and the receiver has stopped.
    NotAuthorized,
    /// A restore or a forced recovery has truncated the session, and the receiver has stopped. Its
    /// last messages may be void. Start again in the current session, with empty books.
    HistoryChanged(SessionName),
    /// The venue no longer retains this message, and the receiver has stopped.
    /// Start from a snapshot or a later position.
    Expired(StreamPosition),
}
