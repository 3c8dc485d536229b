//! Which children a supervisor restarts, and how often.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Which children restart with a failed one. They stop in reverse start order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Strategy {
    /// Only the failed child.
    OneForOne,
    /// All children.
    OneForAll,
    /// The failed child and the children that were added after it.
    RestForOne,
}

/// When the exit of a child causes a restart. A child whose exit causes none is removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Restart {
    /// Always.
    Permanent,
    /// If the exit reason [is abnormal](crate::ExitReason::is_abnormal).
    Transient,
    /// Never, and the child is not restarted with a sibling either.
    Temporary,
}

/// The restart policy of a supervisor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SupervisorOptions {
    /// Which children restart together.
    pub strategy: Strategy,
    /// The most restarts within `period`. One more exits the supervisor and all its children.
    pub max_restarts: usize,
    /// The sliding window of `max_restarts`.
    pub period: Duration,
}

impl SupervisorOptions {
    /// Returns `strategy` with the default intensity, 10 restarts in 5 seconds.
    pub const fn with_strategy(strategy: Strategy) -> SupervisorOptions {
        SupervisorOptions { strategy, max_restarts: 10, period: Duration::from_secs(5) }
    }
}

impl Default for SupervisorOptions {
    fn default() -> SupervisorOptions {
        SupervisorOptions::with_strategy(Strategy::OneForOne)
    }
}
