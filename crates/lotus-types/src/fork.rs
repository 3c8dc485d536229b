//! Where a numbered stream passes from one generation of a partition's history into the next.

use serde::{Deserialize, Serialize};

/// A restore or a forced recovery starts a *generation*. Every stream of the partition (a session's
/// reports, the feed, a firm's drop copy, an instrument's events) then skips the numbers that the
/// lost history can have used. A number therefore identifies its generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fork {
    /// The stream's last number before the generation. The higher ones up to `generation` are void.
    pub last_number: u64,
    /// The Unix time in microseconds at which the generation started. The stream continues at the
    /// next number.
    pub generation: u64,
}
