//! `lotus admin`, with one module per topic.

mod directory;
mod market;
mod members;
pub mod nodes;
mod protection;
mod read_only_secret;
mod recovery;
mod reference;
mod restart;
mod resume_without;
mod rotation;
mod schedule;
mod settings;
mod skip_without;
mod stalled_replicas;
mod target;
mod trade_file;
mod upgrade;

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
    /// Write a secret with which Prometheus can read the metrics and do nothing else
    MetricsSecret(read_only_secret::Arguments),
    /// Write a secret with which `lotus stream` can read trades and order events, and do nothing else
    StreamSecret(read_only_secret::Arguments),
    TradeFile(trade_file::Arguments),
    #[command(flatten)]
    Nodes(nodes::Command),
    RollingRestart(restart::Arguments),
    RotateSecrets(rotation::Arguments),
    /// Show or complete a rolling upgrade
    #[command(subcommand)]
    Upgrade(upgrade::Command),
    ResumeWithout(resume_without::Arguments),
    SkipWithout(skip_without::Arguments),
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
        Command::MetricsSecret(arguments) => {
            read_only_secret::run(&arguments, lotus_config::ClusterConfig::derive_metrics_secret)
        }
        Command::StreamSecret(arguments) => {
            read_only_secret::run(&arguments, lotus_config::ClusterConfig::derive_stream_secret)
        }
        Command::TradeFile(arguments) => trade_file::run(arguments),
        Command::Nodes(command) => nodes::run(command),
        Command::RollingRestart(arguments) => restart::run(arguments),
        Command::RotateSecrets(arguments) => rotation::run(&arguments),
        Command::Upgrade(command) => upgrade::run(command),
        Command::ResumeWithout(arguments) => resume_without::run(&arguments),
        Command::SkipWithout(arguments) => skip_without::run(&arguments),
        Command::ForceRecovery(arguments) => recovery::force_recovery(&arguments),
    }
}
