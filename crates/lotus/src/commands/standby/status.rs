//! `lotus standby status`.

use crate::output::{open_text_output, print_json};
use anyhow::{Context, Result};
use lotus_admin::{ClusterStatus, SiteView, load_cluster_config};
use lotus_node::SiteRole;
use serde_json::json;
use std::io::Write;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Arguments {
    /// Directory of either site
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
}

const WAITING_ROLE: &str = "the primary, but has started without an answer from the other site, which \
    may have been promoted. Start that site, or run `lotus standby resume` if it was not promoted";

const STOPPED_SWITCHOVER_REMEDY: &str = "One site needs `lotus standby promote --accept-divergence`. \
    Stop this site and promote the other one, to keep the entries that only that one has.";

/// Says what the partitions of a primary site wait for that still follow the other site.
pub fn describe_following_partitions(status: &ClusterStatus) -> Option<String> {
    let following = status.partitions.iter().filter(|partition| partition.is_mirroring);
    let ids = Vec::from_iter(following.map(|partition| partition.id.0));
    (!ids.is_empty() && status.find_site_role() == Some(SiteRole::Primary)).then(|| {
        format!(
            "Partitions {ids:?} wait for the end of a switchover. It cannot complete after a forced \
             recovery, and `lotus standby status` then says which site to promote."
        )
    })
}

/// Names the nodes that wait for the other site, if the others do not.
pub fn describe_waiting_nodes(status: &ClusterStatus) -> Option<String> {
    let waiting = status.iterate_answers().filter(|(_, answer)| answer.is_waiting_for_site);
    let ids = Vec::from_iter(waiting.map(|(node, _)| node.id));
    (!ids.is_empty() && !status.is_waiting_for_site()).then(|| {
        format!("Nodes {ids:?} wait for the other site's answer, or for `lotus standby resume`.")
    })
}

/// Completes "It is" for a site whose role keeps it from trading.
pub fn describe_idle_site(status: &ClusterStatus) -> Option<&'static str> {
    match status.find_site_role()? {
        SiteRole::Primary => status.is_waiting_for_site().then_some(WAITING_ROLE),
        role => Some(describe_role(role)),
    }
}

fn describe_role(role: SiteRole) -> &'static str {
    match role {
        SiteRole::Primary => "the primary",
        SiteRole::Standby => "the standby",
        SiteRole::Superseded => "superseded by a promotion, and needs `lotus standby rejoin`",
    }
}

pub fn run(Arguments { directory }: Arguments) -> Result<()> {
    let config = load_cluster_config(&directory)?;
    let site = SiteView::fetch(&config)?;
    let record = site.get_record()?;
    let other = site.fetch_other_site(&config);
    let other_role = other.as_ref().ok().and_then(|other| Some(other.record.as_ref()?.role));
    let standby = if record.role == SiteRole::Primary { other.as_ref().ok() } else { Some(&site) };
    let lag_ms =
        standby.context("the standby site does not answer").and_then(SiteView::find_lag_ms);
    let lag_error = lag_ms.as_ref().err().map(|error| format!("{error:#}"));
    print_json(json!({
        "role": record.role,
        "epoch": record.epoch,
        "is_trading": site.check_trading().is_ok(),
        "is_waiting": site.is_waiting,
        "other_role": other_role,
        "lag_ms": lag_ms.as_ref().ok(),
        "lag_error": lag_error,
    }))?;
    let (mut output, directory) = (open_text_output(), directory.display());
    let role = if site.is_waiting { WAITING_ROLE } else { describe_role(record.role) };
    writeln!(output, "The site in {directory} is {role}.")?;
    match (other_role, &other) {
        (Some(role), _) => writeln!(output, "The other site is {}.", describe_role(role))?,
        (None, Ok(_)) => writeln!(output, "The other site is starting.")?,
        (None, Err(error)) => writeln!(output, "The other site is out of reach: {error:#}.")?,
    }
    match lag_ms {
        Ok(lag_ms) => writeln!(output, "The standby site is at most {lag_ms} ms behind.")?,
        Err(error) => writeln!(output, "The lag is unknown: {error:#}.")?,
    }
    if let Some(error) = site.check_errors().err().filter(|_| record.role == SiteRole::Primary) {
        writeln!(output, "This site cannot take over: {error:#}. {STOPPED_SWITCHOVER_REMEDY}")?;
    } else if standby.is_some_and(|standby| standby.check_errors().is_err()) {
        writeln!(output, "`lotus standby rejoin` copies the primary site again.")?;
    }
    Ok(())
}
