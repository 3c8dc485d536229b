//! `lotus standby rejoin`.
//!
//! The old directory is renamed to `DIR.rejoining` while its successor is written, so a repetition
//! continues an interrupted run. Nothing is deleted.

use super::create::{create_site, print_start_commands};
use crate::arguments::START_TIMEOUT;
use crate::commands::journal::{LOST_FILES, write_lost_files};
use crate::output::{open_text_output, print_json, run_with_progress};
use anyhow::{Context, Result, ensure};
use lotus_admin::{
    LocalCluster, SiteView, StandbyOptions, find_other_directory, load_cluster_config,
};
use lotus_config::{ClusterConfig, NodeAddresses, NodeConfig, Transaction};
use lotus_journal::ClusterId;
use lotus_ledger::Promotion;
use lotus_node::SiteRole;
use serde_json::json;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Arguments {
    /// Directory of the old site, with its nodes' data directories
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// Directory of the running primary site [default: where it was at `lotus standby create`]
    #[arg(long = "from", value_name = "PRIMARY_DIR")]
    primary_directory: Option<PathBuf>,
    /// A backup of the primary site to start from [default: its nodes write one beside DIR]
    #[arg(long = "backup", value_name = "DIR")]
    backup_directory: Option<PathBuf>,
}

fn list_addresses(node: &NodeConfig) -> Result<NodeAddresses> {
    let addresses = Vec::from_iter(node.list_addresses().into_iter().map(|(_, address)| address));
    addresses.try_into().ok().with_context(|| {
        format!(
            "node {} lacks a fix_address or an itch_address; use `lotus standby create`",
            node.id
        )
    })
}

/// Returns the promotions at which the partitions of `primary` left the history of `old`.
fn list_promotions<'a>(old: &ClusterConfig, primary: &'a SiteView) -> Vec<&'a Promotion> {
    let states = primary.partitions.values().map(|status| &status.site);
    states.filter_map(|state| state.find_promotion(old.cluster_id)).collect()
}

/// Says how complete the export is.
fn describe_old_data(promotions: &[&Promotion]) -> &'static str {
    if promotions.is_empty() {
        "Nothing was exported from it, because the primary was not promoted over this site. Keep it \
         if this site may have requests that the primary lacks; `lotus journal export` reads it."
    } else if promotions.iter().any(|promotion| promotion.has_diverged) {
        "Keep it: the sites had diverged before the promotion, so the files lack the earlier differences."
    } else {
        "The files have all its lost requests and trades, so you can delete it."
    }
}

/// Stops the old site if it is local, and writes what it has lost into its directory.
fn export_losses(directory: &Path, old: &ClusterConfig, primary: &SiteView) -> Result<()> {
    if old.is_local() {
        LocalCluster::open(directory)?.stop()?;
    }
    ensure!(
        SiteView::fetch(old).is_err(),
        "the site in {} runs; stop its nodes",
        directory.display()
    );
    if !list_promotions(old, primary).is_empty() {
        run_with_progress("Exporting the lost requests", || {
            write_lost_files(old, primary, directory)
        })
        .context("cannot read the old journals; if they are lost, use `lotus standby create`")?;
    }
    Ok(())
}

pub fn run(arguments: Arguments) -> Result<()> {
    let directory = PathBuf::from_iter(std::path::absolute(&arguments.directory)?.components());
    let directory = directory.canonicalize().unwrap_or(directory);
    let old_directory = directory.with_added_extension("rejoining");
    let is_interrupted = LocalCluster::exists(&old_directory);
    let old = load_cluster_config(if is_interrupted { &old_directory } else { &directory })?;
    let primary_directory =
        arguments.primary_directory.map_or_else(|| find_other_directory(&old), Ok)?;
    let primary = load_cluster_config(&primary_directory)?;
    let site = SiteView::fetch(&primary).context("the other site must be running")?;
    site.check_trading().context("the other site must be trading, and nothing was changed")?;
    ensure!(site.id != old.cluster_id, "--from and --dir are the same site");
    ensure!(
        old.admin_secret.current == primary.admin_secret.current,
        "--from is a site of another venue"
    );
    let mut output = open_text_output();
    if !is_interrupted && check_following(&old, &site)? {
        print_json(json!({ "has_changed": false }))?;
        return Ok(writeln!(
            output,
            "The site in {} is already the standby.",
            directory.display()
        )?);
    }
    let addresses = old.iterate_members().map(list_addresses).collect::<Result<_>>()?;
    if !is_interrupted {
        export_losses(&directory, &old, &site)?;
        for node in &old.nodes {
            lotus_journal::erase_machine_memory(&node.data_directory)?;
        }
        fs::rename(&directory, &old_directory)
            .with_context(|| format!("cannot rename {}", directory.display()))?;
    }
    // A transaction first undoes a killed creation.
    if !Transaction::run(&directory, |_| anyhow::Ok(LocalCluster::exists(&directory)))? {
        let old = load_cluster_config(&old_directory)?;
        let options = StandbyOptions {
            directory: &directory,
            backup_directory: arguments.backup_directory.as_deref(),
            addresses,
            host_names: old.iterate_members().map(|node| old.find_host_name(node.id)).collect(),
            settings: old.settings,
        };
        create_site(&primary, options)?;
    }
    let mut files = Vec::new();
    for name in LOST_FILES.into_iter().filter(|name| old_directory.join(name).exists()) {
        let path = directory.join(name);
        fs::copy(old_directory.join(name), &path)?;
        let row_count = BufReader::new(fs::File::open(&path)?).lines().count().saturating_sub(1);
        writeln!(output, "{} has {row_count} rows.", path.display())?;
        files.push(json!({ "path": path, "row_count": row_count }));
    }
    let kept_directory =
        directory.with_added_extension(format!("superseded-{}", ClusterId(old.cluster_id)));
    fs::rename(&old_directory, &kept_directory)?;
    let promotions = list_promotions(&old, &site);
    let advice = describe_old_data(&promotions);
    writeln!(output, "The old data is in {}. {advice}", kept_directory.display())?;
    print_json(
        json!({ "has_changed": true, "has_exported": !promotions.is_empty(), "files": files, "old_directory": kept_directory }),
    )?;
    let cluster = LocalCluster::open(&directory)?;
    if !cluster.get_config().is_local() {
        return print_start_commands(cluster.get_config(), &directory);
    }
    cluster.start()?;
    run_with_progress("Starting the site", || {
        cluster.wait_until_trading(START_TIMEOUT, || Ok(()))
    })?;
    cluster.detach()?;
    Ok(writeln!(output, "The site in {} is running as the standby.", directory.display())?)
}

/// Returns whether the site of `config` runs and follows `primary`. Fails if it has superseded that.
fn check_following(config: &ClusterConfig, primary: &SiteView) -> Result<bool> {
    let (Ok(site), Some(other)) = (SiteView::fetch(config), &primary.record) else {
        return Ok(false);
    };
    let Some(own) = &site.record else { return Ok(false) };
    ensure!(
        own.epoch <= other.epoch,
        "the site in --dir has superseded the other; rejoin that one"
    );
    let is_paired = other.peer.id == site.id && own.epoch == other.epoch;
    Ok(is_paired && own.role == SiteRole::Standby && site.check_errors().is_ok())
}
