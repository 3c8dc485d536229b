//! A node of Lotus Exchange, free of I/O and clocks.
//!
//! [`Node::start`] builds the supervision tree of its first shard. An order takes this path through it:
//!
//! 1. `lotus-gateway`: a session process gives it a deadline and forwards it to the leader.
//! 2. `lotus-partition`: it is sequenced into a log entry, after any wait in a mailbox.
//! 3. `lotus-ledger`: once that entry is committed, every replica applies it to the owner's book.
//! 4. `lotus-gateway` and `lotus-feed`: reports reach the sessions, and events the subscribers.
//!
//! `docs/internals/architecture.md` explains the design.

mod days;
mod detached_snapshots;
mod dispatch;
mod inspection;
mod node;
mod operator;
mod options;
mod presence;
mod recovery;
mod reference;
mod restrictions;
mod shards;
mod site;
mod start;
mod status;

pub use lotus_feed::{FeedLink, FeedServer};
pub use lotus_gateway::ConnectionView;
pub use node::{MarketPass, Node};
pub use operator::OperatorCommand;
pub use options::{NodeOptions, RecordLoader};
pub use reference::PrepareError;
pub use restrictions::RestrictionStatus;
pub use site::{
    EntryRequest, EntryResponse, PeerNode, PeerSite, RecordRequest, RecordResponse, SiteChange,
    SiteRecord, SiteRole, SiteStatus, SourceSelector,
};
pub use start::ShardLink;
pub use status::{GatewayStatus, NodeStatus, ShardReport, ShardStatus};
