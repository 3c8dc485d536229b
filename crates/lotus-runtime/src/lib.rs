//! Supervised lightweight processes with bounded two-lane mailboxes.

mod address;
mod cell;
mod job;
mod mailbox;
mod monitor;
mod network;
mod process;
mod runtime;
mod scheduler;
mod supervisor;
mod system;
mod task;
pub mod testing;
mod time;
mod waker;

pub use address::{Address, CallError, Recipient};
pub use job::{Job, JobCompletion, JobPanic, JobQueue, JobRequest, JobTask};
pub use mailbox::{Lane, SendError};
pub use monitor::{ExitNotifier, ExitSubscription, MonitorId, Signal};
pub use network::{
    Listener, ListenerPort, Network, NetworkCommand, Socket, SocketPort, WriteError,
};
pub use process::{Context, ExitReason, Outcome, Process, ProcessId, ProcessOptions};
pub use runtime::{Runtime, RuntimeOptions};
pub use scheduler::Class;
pub use supervisor::{ProcessTree, Restart, Strategy, Supervisor, SupervisorOptions};
pub use system::System;
pub use task::ProcessHandle;
pub use time::{Clock, Time};
pub use waker::Waker;
