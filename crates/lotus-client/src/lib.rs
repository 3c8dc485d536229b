//! Member library of Lotus Exchange.

mod book;
mod machine;
mod poller;
mod retry;
mod session;
mod socket;
mod subscriber;

pub use book::{BookError, InstrumentSnapshot, Level, OrderBook, RestingOrder};
pub use machine::{Command, ConnectionId, Credentials, DisconnectReason, StateMachine};
pub use poller::Poller;
pub use session::{
    OrderLifetime, SendError, SentRequest, SessionAnomaly, SessionEvent, SessionOptions,
    SessionPosition, SessionState,
};
pub use subscriber::{
    FeedAnomaly, Snapshot, Start, SubscribeError, SubscriberEvent, SubscriberOptions,
    SubscriberState, Subscription,
};
