//! `lotus standby status`.

use crate::output::{open_text_output, print_json};
use anyhow::{Context, Result};
use lotus_admin::{SiteView, load_cluster_config};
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

pub fn describe_role(role: SiteRole) -> &'static str {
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
        "other_role": other_role,
        "lag_ms": lag_ms.as_ref().ok(),
        "lag_error": lag_error,
    }))?;
    let (mut output, directory) = (open_text_output(), directory.display());
    writeln!(output, "The site in {directory} is {}.", describe_role(record.role))?;
    match (other_role, &other) {
        (Some(role), _) => writeln!(output, "The other site is {}.", describe_role(role))?,
        (None, Ok(_)) => writeln!(output, "The other site is starting.")?,
        (None, Err(error)) => writeln!(output, "The other site is out of reach: {error:#}.")?,
    }
    match lag_ms {
        Ok(lag_ms) => writeln!(output, "The standby site is at most {lag_ms} ms behind.")?,
        Err(error) => writeln!(output, "The lag is unknown: {error:#}.")?,
    }
    if standby.is_some_and(|standby| standby.check_errors().is_err()) {
        writeln!(output, "`lotus standby rejoin` copies the primary site again.")?;
    }
    Ok(())
}
