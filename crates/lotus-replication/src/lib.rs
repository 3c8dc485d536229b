//! Replica groups: Raft logs that survive crashes, empty disks and old disks.
//!
//! [`Replicas`] starts one supervised process for each group that a node hosts, and the
//! application uses it through a [`Group`]. All decisions are made by a pure state machine, which
//! [`simulation`] runs without the runtime. `docs/internals/replication.md` describes the protocol.

mod archiver;
mod arena;
mod chunk;
mod codec;
mod compact;
mod configuration;
mod consensus;
mod effects;
mod election_log;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod group;
mod log;
mod maintenance;
mod message;
mod options;
mod process;
mod raft_adapter;
mod replicas;
mod segmented_queue;
pub mod simulation;
mod status;
mod storage;
mod term_start;
mod tombstones;
mod witness;

pub use configuration::{can_commit_alone, create_configuration, list_founded_groups};
pub use consensus::{detect_data_loss, is_initial_state};
pub use group::{Entries, Group, NotLeader};
pub use options::ReplicaOptions;
pub use replicas::{Replicas, route_replica_frame};
pub use status::{FollowerStatus, GroupStatus, HistoryStatus, Readiness, RecoveryPhase, Role};
pub use storage::ReplicaStorage;
pub use term_start::TermStart;
