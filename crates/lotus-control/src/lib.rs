//! Operates clusters from the outside: creates them, runs their nodes as local processes, and
//! calls the nodes' admin API.

mod admin;
mod fault;
mod local_cluster;
mod ports;
mod process;
mod watchdog;

pub use admin::AdminClient;
pub use fault::{CrashTarget, NodeFault, PeerDelay};
pub use local_cluster::{LocalCluster, LocalClusterOptions};
