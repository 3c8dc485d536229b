//! Deterministic simulation of whole clusters.
//!
//! The real node code and the real client state machines run on a virtual network, virtual disks
//! and virtual clocks, in one thread. A seed determines the topology, the buffer sizes, the workload
//! and the faults, so every failure can be replayed. `docs/internals/simulation.md` describes the faults and
//! the checks.

mod administration;
mod audit;
mod client;
mod clock;
mod cost;
mod days;
mod diagnostics;
mod disk_replacement;
mod experience;
mod fault;
mod fault_generator;
mod fix;
mod heavy_member;
mod market;
mod market_data;
mod network;
mod node;
mod plan;
mod protection;
mod random;
mod recovery;
mod reference;
mod runner;
mod schedule;
mod simulation;
mod sites;
#[cfg(test)]
mod tests;
mod upgrade;
mod verification;

pub use cost::{Cost, Load, measure_cost};
pub use runner::{SeedResult, run_seeds, simulate_cluster};
