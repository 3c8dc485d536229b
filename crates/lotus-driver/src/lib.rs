//! Runs a [`Runtime`](lotus_runtime::Runtime) on real sockets, disks and threads.
//!
//! The [`Driver`] is one event loop on the scheduler thread. Each iteration reads a bounded amount
//! of input, runs one turn, starts the journal's write and sends a bounded amount of output, so
//! neither a flood nor a login storm delays peer traffic or timers for long.

mod clock;
mod connection_groups;
mod cpu_time;
mod descriptors;
mod driver;
mod heap;
mod jobs;
mod network;
mod sleep;
mod slow_disk;
mod spin;

pub use connection_groups::{ConnectionGroups, get_source_host};
pub use cpu_time::read_busy_cpu_time;
pub use descriptors::count_reserved_descriptors;
pub use driver::{Driver, DriverOptions, SecondaryDriver, ShardDriver};
pub use heap::Heap;
pub use network::warning_limiter::WarningLimiter;
pub use network::{NodeTls, PeerFaults};
pub use slow_disk::SlowFileSystem;
