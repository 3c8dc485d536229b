//! A fast, deterministic simulation of one replica group, without the runtime.
//!
//! It runs the production state machine and wire encoding against modelled links and disks. Each
//! seed draws its own timing, size limits and mix of faults, injects those faults, ends them all,
//! and then requires progress. Disks are emptied, damaged or rolled back only within the promise:
//! never while that would leave a majority of any configuration, past or present, with data loss
//! that Recovery has not repaired yet, or remove the last copy of an archived entry. Groups
//! with fixed voters then lose some of them permanently, and an operator forces them.

mod archive;
mod checker;
mod disk;
mod faults;
mod membership;
mod network;
mod overrides;
mod parameters;
#[cfg(test)]
mod tests;
mod world;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use rand::SeedableRng;
use rand_pcg::Pcg64Mcg;

use self::faults::FaultPlan;
use self::parameters::Parameters;
use self::world::World;

/// The settings of [`run_seed`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SimulationOptions {
    /// Whether to print every fault and message to standard error.
    pub is_traced: bool,
}

/// What happened in a run without a violation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// The simulated events.
    pub event_count: u64,
    /// The injected faults.
    pub fault_count: u64,
    /// The disks that were emptied, damaged or rolled back.
    pub lost_disk_count: u64,
    /// The committed entries.
    pub committed_count: u64,
    /// The terms that had a leader.
    pub leadership_count: u64,
    /// The committed entries that changed the voters.
    pub voter_change_count: u64,
    /// The chunks sent for Recovery's copy.
    pub copy_chunk_count: u64,
    /// The chunks stored by catch-ups and backfills.
    pub archive_chunk_count: u64,
    /// The snapshots stored by catch-ups and backfills.
    pub installed_snapshot_count: u64,
    /// The times that retention removed a prefix of an archive.
    pub removed_prefix_count: u64,
    /// The overrides that replicas accepted.
    pub override_count: u64,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("seed {seed} at {time:?}: {kind:?}: {description}")]
pub struct Violation {
    /// The seed that reproduces it.
    pub seed: u64,
    /// The virtual time since the start.
    pub time: Duration,
    /// Which promise was broken.
    pub kind: ViolationKind,
    /// The nodes, indexes and terms involved.
    pub description: String,
}

/// The promises that the simulation checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ViolationKind {
    /// A leader lacks an entry that was committed in an earlier term.
    LostEntry,
    /// Two different entries were committed or archived at one index.
    ChangedEntry,
    /// A term had two leaderships.
    DuplicateLeader,
    /// The group did not recover, commit and return to its preferred leader after the faults.
    NoProgress,
    /// An archive kept a gap after the faults.
    IncompleteHistory,
    /// A replica removed an archived entry that no retention boundary had expired.
    RemovedHistory,
    /// An override kept the numbers of an entry at whose index another had been committed.
    ReusedIndex,
    /// A replica committed the index of a snapshot whose history an override had discarded.
    DiscardedSnapshot,
    /// An assertion failed.
    Panic,
}

/// A violation without its seed and time.
type Failure = (ViolationKind, String);

/// Runs the simulation that `seed` determines.
pub fn run_seed(seed: u64, options: SimulationOptions) -> Result<Summary, Violation> {
    let mut random = Pcg64Mcg::seed_from_u64(seed);
    let mut parameters = Parameters::generate(&mut random);
    // These seeds simulate the control group.
    parameters.options.adopts_peer_expiry = seed % 4 == 1;
    parameters.options.sent_entry_bytes = [0, 256, 4096][(seed % 3) as usize];
    let plan = FaultPlan::generate(&mut random, parameters.spare_count > 0);
    let mut world = World::new(parameters, random, options.is_traced);
    // A witness deposes stale leaders early, so most seeds run without one.
    world.has_witness = seed % 8 == 3;
    world.has_process_crashes = matches!(seed % 8, 1 | 3 | 4 | 6);
    world.has_local_retention = matches!(seed % 8, 0 | 2 | 7);
    world.has_slow_jobs = seed.is_multiple_of(4);
    world.has_damaged_survivors = matches!(seed % 16, 2..=4 | 13);
    world.ignores_majority_snapshots = !(seed / 16).is_multiple_of(4);
    if seed % 5 == 4 {
        world.cluster_version = lotus_types::MIN_CLUSTER_VERSION;
    }
    if seed % 4 == 2 {
        world.evidence_delay = parameters.options.election_timeout / 4;
    }
    let result = catch_unwind(AssertUnwindSafe(|| {
        plan.run(&mut world)?;
        world.end_faults()?;
        world.check_progress()?;
        world.check_restart_without_former_members()?;
        world.check_override(&plan)
    }));
    let (kind, description) = match result {
        Ok(Ok(())) => return Ok(world.get_summary()),
        Ok(Err(failure)) => failure,
        Err(payload) => {
            let literal = payload.downcast_ref::<&str>().map(|text| text.to_string());
            let text = literal.or_else(|| payload.downcast_ref::<String>().cloned());
            (ViolationKind::Panic, text.unwrap_or_default())
        }
    };
    Err(Violation { seed, time: Duration::from_nanos(world.now.0), kind, description })
}
