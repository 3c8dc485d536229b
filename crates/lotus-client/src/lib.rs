//! Member library of Lotus Exchange.
//!
//! | Layer | Orders | Market data | For |
//! |---|---|---|---|
//! | Blocking | [`Client`] | [`Subscriber`] | one session on one thread |
//! | Event loop | [`Poller`] | [`Poller`] | thousands of sessions on one thread |
//! | No I/O | [`SessionState`] | [`SubscriberState`] | your own event loop, or a simulator |
//!
//! All layers run the same logic. A session moves between gateways by itself, gives each request
//! exactly one outcome and passes each report on exactly once. It never sends a request again, and
//! holds one only during a move, within its lifetime. A subscriber moves between replicas and yields each
//! channel without gaps or duplicates; [`OrderBook`] turns that stream into a book.
//! [`StreamSubscriber`] receives ITCH or native messages over SoupBinTCP or MoldUDP64.
//!
//! ```no_run
//! use lotus_client::{Client, Credentials, Outcome, SessionOptions};
//! use lotus_types::{OrderOptions, Action, OrderId, Price, Quantity, SessionId, Side, TimeInForce};
//! use std::time::Duration;
//!
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let secret = std::env::var("LOTUS_SECRET")?.parse()?;
//! let credentials = Credentials { session: SessionId(1), secret };
//! let options = SessionOptions::new(["127.0.0.1:7001".parse()?], credentials);
//! let timeout = Duration::from_secs(5);
//! let mut client = Client::connect(options, None, timeout)?;
//!
//! let action = Action::New {
//!     order_id: OrderId(1),
//!     side: Side::Buy,
//!     price: Some(Price::parse_decimal("101.25")?),
//!     quantity: Quantity(100),
//!     time_in_force: TimeInForce::Day,
//!     options: OrderOptions::NONE,
//! };
//! match client.submit("AAPL".parse()?, action, timeout)? {
//!     Outcome::Report(report) => println!("journaled: {report:?}"),
//!     other => println!("no effect: {other:?}"),
//! }
//! while let Some(event) = client.receive(timeout)? {
//!     println!("{event:?}");
//! }
//! # Ok(())
//! # }
//! ```

mod blocking;
mod book;
mod fix;
mod gateways;
mod machine;
mod names;
mod order_session;
mod poller;
mod retry;
mod rotation;
mod session;
mod socket;
mod stream;
mod subscriber;
mod unknown_outcomes;

pub use blocking::{Client, ClientError, Outcome, Subscriber};
pub use book::{BookError, InstrumentSnapshot, Level, OrderBook, RestingOrder};
pub use fix::FixSessionState;
pub use gateways::GatewayDirectory;
pub use lotus_protocol::TradePageEnd;
pub use lotus_tls::{TlsOptions, TlsScope};
pub use machine::{
    Command, ConnectionId, Credentials, DisconnectReason, ReconnectPriority, StateMachine,
};
pub use names::NameLookup;
pub use order_session::OrderSession;
pub use poller::Poller;
pub use session::{
    OrderLifetime, SendError, SentRequest, SessionAnomaly, SessionEvent, SessionOptions,
    SessionPosition, SessionState,
};
pub use stream::{
    MoldOptions, MoldReceiver, SoupOptions, SoupReceiver, StreamEvent, StreamPosition,
    StreamSubscriber, Transport,
};
pub use subscriber::{
    FeedAnomaly, Snapshot, Start, SubscribeError, SubscriberEvent, SubscriberOptions,
    SubscriberState, Subscription, TradePage,
};
