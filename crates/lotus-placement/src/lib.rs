//! The control group: one replica group whose log holds the node directory, the target placement
//! and the application's records. It is in neither the order path nor the failover path.
//!
//! The state is a map of versioned [`Record`]s. The group's leader evaluates each [`Change`] and
//! commits the records that result. Voters read them from the log, and every node also fetches
//! newer records from any peer and keeps them in a file, so no start depends on a quorum.
//!
//! Each node runs two processes: `control` follows the state, and `placement` acts on the [`Layout`].

mod change;
mod compaction;
mod forks;
mod founding;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod gossip;
mod handle;
mod hosting;
mod layout;
mod message;
mod mirror;
mod pending_values;
mod placement_process;
mod planner;
mod process;
mod records;
mod storage;
mod submission;
mod synchronization;
mod versions;
mod voter;

pub use change::{Change, ChangeError, MAX_CHANGE_LENGTH, RecordWrite, WRITE_LOCK_KEY, WriteLock};
pub use founding::{FoundingError, check_founding, check_founding_record, record_founding};
pub use handle::{Control, ControlOptions, ControlStatus};
pub use hosting::GroupHost;
pub use layout::{JoinedNode, Layout, LayoutChange};
pub use message::announces_records;
pub use mirror::ControlLink;
pub use records::Record;
pub use storage::read_saved_records;
pub use submission::Submission;
