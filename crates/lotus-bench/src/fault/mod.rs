//! Faults on the real processes of a local cluster, for `lotus bench` and `lotus fault`.

mod effects;
mod schedule;
mod spec;
mod stalls;
mod validation;

pub use schedule::{FaultEvent, FaultSchedule, clear_faults};
pub use spec::{Fault, FaultKind, FaultTarget, ScheduledFault, parse_seconds};
pub(crate) use stalls::generate_stalls;
pub use validation::validate_faults;
