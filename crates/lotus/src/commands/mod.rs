//! One module per subcommand.

pub mod admin;
pub mod backup;
pub mod bench;
pub mod bench_worker;
pub mod book;
pub mod certificate;
pub mod check;
pub mod completions;
pub mod console;
pub mod demo;
pub mod doctor;
pub mod down;
pub mod drop_copy;
pub mod fault;
pub mod feed;
pub mod init;
pub mod join;
pub mod journal;
pub mod node;
pub mod order;
pub mod restore;
pub mod sim;
pub mod standby;
pub mod status;
pub mod stream;
pub mod trade_file;
pub mod up;

/// A mistake in the arguments that clap cannot detect. The process exits with status 2.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UsageError(pub String);
