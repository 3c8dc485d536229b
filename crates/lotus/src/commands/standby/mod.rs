//! `lotus standby`.

mod archive;
mod create;
mod rejoin;
mod status;

pub(super) use status::{
    describe_following_partitions, describe_idle_site, describe_waiting_nodes,
};

use super::UsageError;
use crate::output::{open_text_output, print_json, run_with_progress};
use anyhow::{Result, ensure};
use lotus_admin::{
    PromotionOptions, PromotionResult, load_cluster_config, promote_site, remove_standby_site,
    resume_site, switch_over,
};
use lotus_types::{PartitionId, Timestamp};
use serde_json::json;
use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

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
        /// Promote a site that is already a primary, because the other was promoted and is lost.
        /// Each use starts a generation and closes the market
        #[arg(long)]
        supersede: bool,
        /// Promote a site that has stopped following, whose history may differ from the primary's
        #[arg(long)]
        accept_divergence: bool,
    },
    /// Let the primary site in --dir trade after a start without an answer from the other site
    Resume {
        #[command(flatten)]
        change: ChangeArguments,
        /// Confirm that the other site has not been promoted. If it has, both sites trade
        #[arg(long)]
        other_was_not_promoted: bool,
    },
    /// Export what the site in --dir has lost, discard its data, and make it a standby site again
    Rejoin(rejoin::Arguments),
    /// Make the primary site in --dir the venue's only site. The other site need not run
    Remove(ChangeArguments),
}

#[derive(clap::Args)]
struct ChangeArguments {
    /// Directory of the site that trades afterwards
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
        Command::Promote { change, primary_is_stopped, supersede, accept_divergence } => {
            let cause = "a promotion loses the last acknowledged requests, and cannot stop a site \
                         that is cut off. Stop the primary site's nodes, and add --primary-is-stopped";
            ensure!(primary_is_stopped, UsageError(cause.to_owned()));
            run_promotion(
                change,
                PromotionOptions { supersedes: supersede, accepts_divergence: accept_divergence },
            )
        }
        Command::Resume { change, other_was_not_promoted } => {
            let cause = "if the other site was promoted, this one would fill its orders again. Check \
                         that it was not, and add --other-was-not-promoted";
            ensure!(other_was_not_promoted, UsageError(cause.to_owned()));
            run_resumption(change)
        }
        Command::Remove(arguments) => run_removal(arguments),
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

fn run_resumption(ChangeArguments { directory, timeout }: ChangeArguments) -> Result<()> {
    let has_changed = resume_site(&load_cluster_config(&directory)?, timeout)?;
    print_json(json!({ "has_changed": has_changed }))?;
    let adverb = if has_changed { "now" } else { "already" };
    Ok(writeln!(open_text_output(), "The site in {} {adverb} trades.", directory.display())?)
}

fn run_removal(ChangeArguments { directory, timeout }: ChangeArguments) -> Result<()> {
    let has_changed = remove_standby_site(&load_cluster_config(&directory)?, timeout)?;
    print_json(json!({ "has_changed": has_changed }))?;
    let text = match has_changed {
        true => "The other site no longer follows. Stop its nodes, and never promote it.",
        false => "The venue has no standby site.",
    };
    Ok(writeln!(open_text_output(), "{text}")?)
}

fn convert_time(time: Timestamp) -> SystemTime {
    UNIX_EPOCH + Duration::from_nanos(time.0)
}

/// Returns the time before which a promotion has lost nothing. A partition has no synchronized time if
/// this site was the last to trade it, as after its part of a switchover, and then sets no limit.
fn find_complete_time(
    synchronized_times: impl Iterator<Item = (PartitionId, Option<Timestamp>)>,
    complete_times: &BTreeMap<PartitionId, SystemTime>,
) -> Option<SystemTime> {
    let times = synchronized_times.filter_map(|(id, time)| {
        time.map(|time| complete_times.get(&id).copied().unwrap_or(convert_time(time)))
    });
    times.min()
}

fn run_promotion(
    ChangeArguments { directory, timeout }: ChangeArguments,
    options: PromotionOptions,
) -> Result<()> {
    let config = load_cluster_config(&directory)?;
    let PromotionResult { site, has_changed, is_promoted, complete_times } =
        run_with_progress("Promoting", || promote_site(&config, options, timeout))?;
    let (mut output, directory) = (open_text_output(), directory.display());
    let format_time = |time| humantime::format_rfc3339_micros(time).to_string();
    let statuses = site.partitions.iter().filter(|_| is_promoted);
    let rows = Vec::from_iter(statuses.filter_map(|(&id, status)| {
        let last_time = format_time(convert_time(status.site.synchronized_time));
        Some((id, last_time, status.site.get_current_promotion()?))
    }));
    let has_diverged = rows.iter().any(|(.., promotion)| promotion.has_diverged);
    let times = rows.iter().map(|&(id, _, promotion)| (id, promotion.synchronized_time));
    let complete_time =
        find_complete_time(times, &complete_times).filter(|_| !has_diverged).map(format_time);
    let partitions = Vec::from_iter(rows.iter().map(|(id, time, promotion)| {
        json!({
            "partition": id.0,
            "last_time": time,
            "last_feed_number": promotion.feed_number,
            "has_diverged": promotion.has_diverged,
        })
    }));
    print_json(
        json!({ "has_changed": has_changed, "complete_until": complete_time, "partitions": partitions }),
    )?;
    if rows.is_empty() {
        return Ok(writeln!(
            output,
            "The site in {directory} is the primary, and has lost nothing."
        )?);
    }
    writeln!(output, "partition  last surviving entry         last feed number")?;
    for (id, time, promotion) in rows {
        let remark = if promotion.has_diverged { "  diverged" } else { "" };
        writeln!(output, "{:>9}  {time}  {:>16}{remark}", id.0, promotion.feed_number)?;
    }
    writeln!(output, "The site in {directory} is the primary.")?;
    let losses = match complete_time {
        Some(time) => &format!("It has every request that was acknowledged before {time}."),
        None if has_diverged => {
            "The diverged partitions have other reports than members got. Reconcile their orders and trades."
        }
        None => "It lacks everything that the other site acknowledged after that site's promotion.",
    };
    writeln!(output, "{losses}")?;
    let state = match has_changed {
        true => "The market stays closed until `lotus admin phase` opens it.",
        false => "That promotion had already completed, and nothing was changed.",
    };
    Ok(writeln!(output, "{state}")?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn takes_the_complete_time_from_the_partitions_that_a_switchover_has_not_handed_over() {
        let times = [None, Some(Timestamp(7)), Some(Timestamp(5))];

        let actual = find_complete_time((0..).map(PartitionId).zip(times), &BTreeMap::new());

        assert_eq!(actual, Some(convert_time(Timestamp(5))));
    }
}
