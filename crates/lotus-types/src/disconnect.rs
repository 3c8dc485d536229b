//! What a login asks of cancel on disconnect.

use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;
use std::time::Duration;

/// The grace periods that a login may choose.
pub const GRACE_PERIOD_RANGE: RangeInclusive<Duration> =
    Duration::from_secs(1)..=Duration::from_hours(1);

/// What happens to a session's day orders after a connection has ended. Part of the journal format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum DisconnectPolicy {
    /// They keep resting.
    #[default]
    KeepOrders,
    /// They are canceled, unless the session logs in again in time.
    CancelOrders(DisconnectTimeouts),
    /// The login does not count as a connection. Earlier orders keep their policy and their
    /// deadline, and the orders that this login enters keep resting.
    Auxiliary,
}

/// How long a session may be without a connection. Both are 0 in an attach of format 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DisconnectTimeouts {
    /// After the member has ended or lost its connection.
    pub grace_period_ms: u32,
    /// After the venue has. It includes the client's time to notice and to reconnect.
    pub failover_timeout_ms: u32,
}

impl DisconnectTimeouts {
    /// Returns the timeouts of a client that needs `failover_allowance` after a fault of the venue.
    pub fn new(grace_period: Duration, failover_allowance: Duration) -> Self {
        let convert = |duration: Duration| duration.as_millis().try_into().unwrap_or(u32::MAX);
        Self {
            grace_period_ms: convert(grace_period),
            failover_timeout_ms: convert(grace_period.saturating_add(failover_allowance)),
        }
    }
}
