//! One module per subcommand.

pub mod check;

/// A mistake in the arguments that clap cannot detect. The process exits with status 2.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UsageError(pub String);
