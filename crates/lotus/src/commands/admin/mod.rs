//! `lotus admin`, with one module per topic.

mod recovery;

use anyhow::Result;

/// Operator commands for a running cluster
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    ForceRecovery(recovery::ForceRecoveryArguments),
}

pub fn run(arguments: Arguments) -> Result<()> {
    match arguments.command {
        Command::ForceRecovery(arguments) => recovery::force_recovery(&arguments),
    }
}
