//! Checks the venue's promises under load and faults, from the outside.
//!
//! This crate follows the manual alone and depends on no other crate of the venue. It controls a
//! cluster through the `lotus` command line and uses the documented ports.
//!
//! Clients turn everything that they send and receive into [`record::Record`]s. One
//! [`check::PartitionChecker`] per partition consumes them while the load runs, and retains only
//! live orders, unmatched events and digests.

pub mod check;
mod client;
mod cluster;
mod export;
mod faults;
mod halts;
mod options;
mod pipeline;
mod population;
pub mod record;
mod run;
mod summary;
mod upgrade;
mod workload;

pub use faults::FaultKind;
pub use options::Options;
pub use run::run_check;
pub use summary::Summary;
