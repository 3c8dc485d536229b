//! Failure detection and leadership claims, both carried by heartbeats.
//!
//! Detection is per node pair. A node suspects a peer while it has no link to it, the link has been
//! silent for the adaptive timeout, or the peer says that it does not hear this node. Suspicion is a
//! hint for fast failover: no safety property may depend on it.

mod activity;
mod backlog;
mod clock;
mod detector;
mod diagnosis;
mod heartbeat;
mod lateness;
mod loss;
mod probes;
mod speed;
mod status;
mod traffic;
mod view;
mod wall_time;

pub(crate) use activity::LinkActivity;
pub(crate) use backlog::LinkBacklog;
pub(crate) use clock::RemoteClock;
pub use clock::WallTimeEstimate;
pub use detector::DetectorOptions;
pub(crate) use detector::{RoundTrip, SilentTicks};
pub(crate) use heartbeat::MembershipProcess;
pub(crate) use lateness::{CHECK_COUNT, LatenessBackoff, Silence};
pub(crate) use loss::LinkLoss;
pub use speed::LinkSpeed;
pub use status::{LinkStatus, MembershipStatus};
pub(crate) use view::{NodeView, View};
