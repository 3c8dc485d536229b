//! `lotus standby`.

mod create;
mod rejoin;
mod status;

pub(super) use status::describe_role;

use super::UsageError;
use crate::output::{open_text_output, print_json, run_with_progress};
use anyhow::{Result, ensure};
use lotus_admin::{load_cluster_config, promote_site, switch_over};
use serde_json::json;
use std::io::Write;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

/// Run a second site that copies the venue and can take over
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write the directory of a standby site for a running venue
    Create(create::Arguments),
    /// Show both sites' roles, and how far the standby site is behind
    Status(status::Arguments),
    /// Make the site in --dir the primary, and the other its standby, without a loss
    Switchover(ChangeArguments),
    /// Make the site in --dir the primary after the loss of the other, which loses the last requests
    Promote {
        #[command(flatten)]
        change: ChangeArguments,
        /// Confirm that no node of the other site runs. If one is merely cut off, both sites trade
        #[arg(long)]
        primary_is_stopped: bool,
    },
    /// Export what the site in --dir has lost, discard its data, and make it a standby site again
    Rejoin(rejoin::Arguments),
}

#[derive(clap::Args)]
struct ChangeArguments {
    /// Directory of the standby site
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// How long to wait for both sites
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

pub fn run(Arguments { command }: Arguments) -> Result<()> {
    match command {
        Command::Create(arguments) => create::run(arguments),
        Command::Status(arguments) => status::run(arguments),
        Command::Switchover(arguments) => run_switchover(arguments),
        Command::Promote { change, primary_is_stopped } => {
            let cause = "a promotion loses the last acknowledged requests, and cannot stop a site \
                         that is cut off. Stop the primary site's nodes, and add --primary-is-stopped";
            ensure!(primary_is_stopped, UsageError(cause.to_owned()));
            run_promotion(change)
        }
        Command::Rejoin(arguments) => rejoin::run(arguments),
    }
}

fn run_switchover(ChangeArguments { directory, timeout }: ChangeArguments) -> Result<()> {
    let config = load_cluster_config(&directory)?;
    let has_changed = run_with_progress("Switching over", || switch_over(&config, timeout))?;
    print_json(json!({ "has_changed": has_changed }))?;
    let adverb = if has_changed { "now" } else { "already" };
    Ok(writeln!(
        open_text_output(),
        "The site in {} is {adverb} the primary.",
        directory.display()
    )?)
}

fn run_promotion(ChangeArguments { directory, timeout }: ChangeArguments) -> Result<()> {
    let config = load_cluster_config(&directory)?;
    let (site, complete_time) = run_with_progress("Promoting", || promote_site(&config, timeout))?;
    let (mut output, directory) = (open_text_output(), directory.display());
    let promoted = site.partitions.iter().filter(|(_, status)| status.site.activation.is_promotion);
    let rows = Vec::from_iter(promoted.map(|(id, status)| {
        let time = UNIX_EPOCH + Duration::from_nanos(status.site.synchronized_time.0);
        (id.0, time, status.site.activation.feed_number)
    }));
    let format_time = |time| humantime::format_rfc3339_micros(time).to_string();
    let complete_time =
        rows.iter().map(|row| row.1).min().map(|time| complete_time.max(Some(time)));
    let complete_time = complete_time.flatten().map(format_time);
    let partitions = rows.iter().map(|&(id, time, number)| {
        json!({ "partition": id, "last_time": format_time(time), "last_feed_number": number })
    });
    print_json(
        json!({ "complete_until": complete_time, "partitions": Vec::from_iter(partitions) }),
    )?;
    let Some(complete_time) = complete_time else {
        return Ok(writeln!(
            output,
            "The site in {directory} is the primary, and has lost nothing."
        )?);
    };
    writeln!(output, "partition  last surviving entry         last feed number")?;
    for (id, time, feed_number) in rows {
        writeln!(output, "{id:>9}  {}  {feed_number:>16}", format_time(time))?;
    }
    writeln!(output, "The site in {directory} is the primary.")?;
    writeln!(output, "It has every request that was acknowledged before {complete_time}.")?;
    writeln!(output, "The market stays closed until `lotus admin phase` opens it.")?;
    Ok(())
}
