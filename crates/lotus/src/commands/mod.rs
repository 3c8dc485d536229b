//! One module per subcommand.

pub mod bench;
pub mod bench_worker;
pub mod check;
pub mod fault;

/// A mistake in the arguments that clap cannot detect. The process exits with status 2.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UsageError(pub String);
