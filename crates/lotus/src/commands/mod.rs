//! One module per subcommand.

pub mod bench;
pub mod bench_worker;
pub mod book;
pub mod check;
pub mod fault;
pub mod feed;
mod member;
pub mod order;

/// A mistake in the arguments that clap cannot detect. The process exits with status 2.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UsageError(pub String);
