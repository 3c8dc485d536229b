//! `lotus admin`, with one module per topic.

mod directory;
mod market;
mod members;
mod metrics_secret;
pub mod nodes;
mod protection;
mod recovery;
mod reference;
mod restart;
mod resume_without;
mod schedule;
mod settings;
mod target;
mod trade_file;

use anyhow::Result;
use target::Target;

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
    #[command(flatten)]
    Protection(protection::Command),
    #[command(flatten)]
    Directory(directory::Command),
    #[command(flatten)]
    Reference(reference::Command),
    #[command(flatten)]
    Settings(settings::Command),
    #[command(flatten)]
    Members(members::Command),
    MetricsSecret(metrics_secret::Arguments),
    TradeFile(trade_file::Arguments),
    #[command(flatten)]
    Nodes(nodes::Command),
    RollingRestart(restart::Arguments),
    ResumeWithout(resume_without::Arguments),
    ForceRecovery(recovery::ForceRecoveryArguments),
}

pub fn run(arguments: Arguments) -> Result<()> {
    match arguments.command {
        Command::Market(command) => market::run(command),
        Command::Protection(command) => protection::run(command),
        Command::Directory(command) => directory::run(command),
        Command::Reference(command) => reference::run(command),
        Command::Settings(command) => settings::run(command),
        Command::Members(command) => members::run(command),
        Command::MetricsSecret(arguments) => metrics_secret::run(&arguments),
        Command::TradeFile(arguments) => trade_file::run(arguments),
        Command::Nodes(command) => nodes::run(command),
        Command::RollingRestart(arguments) => restart::run(arguments),
        Command::ResumeWithout(arguments) => resume_without::run(&arguments),
        Command::ForceRecovery(arguments) => recovery::force_recovery(&arguments),
    }
}
