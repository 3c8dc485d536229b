//! `lotus admin`, with one module per topic.

mod market;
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
    #[command(flatten)]
    Market(market::Command),
    ForceRecovery(recovery::ForceRecoveryArguments),
}

pub fn run(arguments: Arguments) -> Result<()> {
    match arguments.command {
        Command::Market(command) => market::run(command),
        Command::ForceRecovery(arguments) => recovery::force_recovery(&arguments),
    }
}
