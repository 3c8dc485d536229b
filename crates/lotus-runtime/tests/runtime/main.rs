//! The behaviour of the runtime, through its public API and in virtual time.

mod channels;
mod fixture;
mod inspection;
mod jobs;
mod mailboxes;
mod scheduling;
mod sockets;
mod supervision;
