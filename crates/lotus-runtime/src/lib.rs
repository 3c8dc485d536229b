//! Supervised lightweight processes in the style of Erlang/OTP, on one thread and without I/O.
//!
//! A [`Runtime`] never reads a clock of its own, opens a socket or starts a thread. A driver gives
//! it a [`Clock`], calls [`Runtime::run_turn`] in a loop and serves its ports, so the same processes
//! run on real sockets and, deterministically, in virtual time.
//!
//! # Processes and addresses
//!
//! A [`Process`] is a struct with callbacks. Its [`Address`] is created first and outlives every
//! restart, so other processes can hold it from the beginning. A [`Supervisor`] starts the process
//! from a factory, and calls the factory again when the process exits.
//!
//! ```
//! use lotus_runtime::testing::ManualClock;
//! use lotus_runtime::*;
//!
//! struct Divider(u64);
//!
//! impl Process for Divider {
//!     type Message = u64;
//!
//!     fn handle_message(&mut self, divisor: u64, _: &mut Context<Self>) -> Outcome {
//!         self.0 /= divisor;
//!         Ok(())
//!     }
//! }
//!
//! let mut runtime = Runtime::new(ManualClock::default(), RuntimeOptions::default());
//! let divider = runtime.get_system().create_address("divider", ProcessOptions::default());
//! runtime.get_root_supervisor().start_child(&divider, Restart::Permanent, || Divider(100));
//!
//! divider.send(Lane::Normal, 5)?;
//! runtime.run_turn();
//! assert_eq!(divider.call(|divider, _| divider.0)?, 20);
//!
//! // The panic exits this process alone, and it is restarted within the same turn.
//! divider.send(Lane::Normal, 0)?;
//! runtime.run_turn();
//! assert_eq!(divider.call(|divider, _| divider.0)?, 100);
//! assert_eq!(divider.get_id().incarnation, 2);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! # Mailboxes
//!
//! A mailbox has two FIFO [`Lane`]s with separate capacities, and overload is always explicit:
//!
//! - A send to a full lane returns the message in [`SendError::Full`].
//! - A message whose [deadline](Address::send_with_deadline) is reached before it is handled goes
//!   to [`Process::handle_expired`].
//! - A process that cannot take more work [closes a lane](Address::set_lane_open). The messages
//!   then wait where urgent ones overtake them and deadlines apply.
//!
//! Besides messages, a process receives coalesced wakeups from [`Waker`]s, has one
//! [timer](Context::set_timer), and can be [called](Address::call) synchronously.
//!
//! # Scheduling
//!
//! [`ProcessOptions`] assigns a [`Class`] to each lane, to wakeups and to the timer. The scheduler
//! runs the highest class that has work, round-robin, for up to 16 messages per activation, and
//! preempts between messages. Each class has a budget per turn, in time and in
//! [reductions](lotus_types::charge_reductions). A callback cannot be interrupted: long work belongs
//! in a [`Job`], or returns when [`System::should_yield`] and continues in a later activation.
//!
//! # Failure
//!
//! | OTP | Here |
//! |---|---|
//! | `one_for_one`, `one_for_all`, `rest_for_one` | [`Strategy`] |
//! | `permanent`, `transient`, `temporary` | [`Restart`] |
//! | `intensity`, `period` | [`SupervisorOptions`] |
//! | `exit(Pid, kill)` | [`Address::exit`] |
//! | `whereis` | [`System::find_process`] |
//!
//! Two rules differ from OTP. Children that were added dynamically survive the restart of their
//! supervisor, unless they are temporary. A transient child that exits normally is removed.
//! There are no links or monitors: only its supervisor learns of a process's exit.
//!
//! When the root supervisor exceeds its intensity the node stops, and
//! [`Runtime::get_exit_reason`] names the chain of causes.
//!
//! # Ports
//!
//! Processes use [`Socket`]s and [`Listener`]s from the [`Network`], and run blocking work with
//! [`System::spawn_job`]. These are only buffers and queues: a driver moves the bytes and runs the
//! jobs. [`testing::Harness`] is such a driver, for several nodes in virtual time.
//!
//! Runtimes on different threads exchange batches through [channels](create_channel).

mod activations;
mod address;
mod budget;
mod cell;
mod channel;
mod histogram;
mod job;
mod mailbox;
mod metrics;
mod network;
mod process;
mod runtime;
mod scheduler;
mod supervisor;
mod system;
mod task;
pub mod testing;
mod time;
mod timeline;
mod waker;

pub use activations::{ACTIVATION_HISTORY, Activation, LongestActivations, TurnLength};
pub use address::{Address, CallError};
pub use budget::{MAX_ACTIVATION_REDUCTIONS, SLICE_REDUCTIONS};
pub use channel::{
    Batch, ChannelDelivery, ChannelReceiver, ChannelSender, Doorbell, Inbox, Outbox, create_channel,
};
pub use histogram::{Histogram, HistogramSnapshot};
pub use job::{Job, JobCompletion, JobPanic, JobQueue, JobRequest, JobTask};
pub use mailbox::{Lane, SendError};
pub use metrics::{Counter, CounterFamily, Metrics, MetricsSnapshot};
pub use network::{
    DatagramPort, DatagramSocket, Listener, ListenerPort, Network, NetworkCommand, PacketCounts,
    Socket, SocketPort, TrafficMeter, WriteError,
};
pub use process::{Context, ExitReason, Outcome, Process, ProcessId, ProcessOptions};
pub use runtime::{Runtime, RuntimeOptions};
pub use scheduler::Class;
pub use supervisor::{
    ChildPage, ChildQuery, ChildStatus, ProcessTree, Restart, Strategy, Supervisor,
    SupervisorOptions,
};
pub use system::System;
pub use task::ProcessHandle;
pub use time::{Clock, Time};
pub use timeline::{Timeline, TimelineEvent};
pub use waker::Waker;
