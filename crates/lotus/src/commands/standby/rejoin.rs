//! `lotus standby rejoin`.
//!
//! The old directory is renamed to `DIR.rejoining` while its successor is written, so a repetition
//! continues an interrupted run. Nothing is deleted, and an archive keeps its path.

use super::archive::move_archive;
use super::create::{create_site, print_start_commands};
use crate::arguments::START_TIMEOUT;
use crate::commands::journal::{LOST_FILES, LOST_GAPS_FILE, write_lost_files};
use crate::output::{open_text_output, print_json, run_with_progress};
use anyhow::{Context, Result, ensure};
use lotus_admin::{
    Directory, LocalCluster, SiteView, StandbyOptions, find_other_directory, load_cluster_config,
    read_first_site_record,
};
use lotus_config::{
    ClusterConfig, NodeConfig, Transaction, check_replica_count, get_node_directory,
};
use lotus_journal::ClusterId;
use lotus_ledger::Promotion;
use lotus_node::{PeerNode, SiteRole};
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
    /// Replace the other standby site that the primary has got meanwhile
    #[arg(long)]
    replace: bool,
}

/// Returns the members of `old` with ids from 0 and new data directories. They are the same machines,
/// so they keep their addresses, zones and roles.
fn renumber_members(old: &ClusterConfig) -> Vec<NodeConfig> {
    let renumber_node = |(id, node): (u16, &NodeConfig)| NodeConfig {
        id,
        data_directory: get_node_directory(Path::new(""), id).join("data"),
        joined: false,
        ..node.clone()
    };
    (0..).zip(old.iterate_members()).map(renumber_node).collect()
}

/// Returns whether `old` is a site of the venue of `primary`. A rotation changes the admin secret, but
/// every site of a venue has had the same token key.
fn is_same_venue(old: &ClusterConfig, primary: &ClusterConfig, site: &SiteView) -> Result<bool> {
    let first_record = read_first_site_record(old)?;
    let is_named = site.record.as_ref().is_some_and(|record| {
        record.peer.id == old.cluster_id
            || first_record.is_some_and(|first| first.token_key == record.token_key)
    });
    let is_founder =
        read_first_site_record(primary)?.is_some_and(|it| it.peer.id == old.cluster_id);
    let shares_secret = (old.admin_secret.iterate_accepted())
        .any(|secret| primary.admin_secret.iterate_accepted().any(|other| other == secret));
    Ok(is_named || is_founder || shares_secret || !list_promotions(old, site).is_empty())
}

/// Returns whether the peer of `primary` is neither `old` nor its successor on the same machines.
fn has_other_standby(old: &ClusterConfig, primary: &SiteView) -> bool {
    let is_old_node =
        |node: &PeerNode| old.nodes.iter().any(|it| it.admin_address == node.admin_address);
    (primary.get_record().map(|record| &record.peer))
        .is_ok_and(|peer| peer.id != old.cluster_id && !peer.nodes.iter().any(is_old_node))
}

/// Returns the promotions at which the partitions of `primary` left the history of `old`.
fn list_promotions<'a>(old: &ClusterConfig, primary: &'a SiteView) -> Vec<&'a Promotion> {
    let states = primary.partitions.values().map(|status| &status.site);
    states.filter_map(|state| state.find_promotion(old.cluster_id)).collect()
}

/// Says how complete the export is.
fn describe_old_data(promotions: &[&Promotion], has_gaps: bool) -> &'static str {
    if promotions.is_empty() {
        "Nothing was exported from it, because the primary was not promoted over this site. Keep it \
         if this site may have requests that the primary lacks; `lotus journal export` reads it."
    } else if promotions.iter().any(|promotion| promotion.has_diverged) {
        "Keep it: the sites had diverged before the promotion, so the files lack the earlier differences."
    } else if has_gaps {
        "Keep it. The files are incomplete: retention has removed the entries in lost-gaps.csv, and \
         the archive on this machine lacks them."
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
        !SiteView::is_running(&SiteView::fetch(old)),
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
    ensure!(is_same_venue(&old, &primary, &site)?, "--from is a site of another venue");
    let mut output = open_text_output();
    if !is_interrupted && check_following(&old, &site)? {
        print_json(json!({ "has_changed": false }))?;
        return Ok(writeln!(
            output,
            "The site in {} is already the standby.",
            directory.display()
        )?);
    }
    let nodes = renumber_members(&old);
    let settings = Directory::fetch_summary(&primary, None)?.resolve_settings(&primary.settings)?;
    check_replica_count(settings.replicas, &nodes).map_err(anyhow::Error::msg).context(
        "nothing was changed, because this site is too small for the venue's setting replicas",
    )?;
    if !is_interrupted {
        export_losses(&directory, &old, &site)?;
        ensure!(
            arguments.replace || !has_other_standby(&old, &site),
            "the venue has another standby site, which would stop following; add --replace. Any \
             lost requests of this site are already in {}",
            directory.display()
        );
        for node in &old.nodes {
            lotus_journal::erase_machine_memory(&node.data_directory)?;
        }
        fs::rename(&directory, &old_directory)
            .with_context(|| format!("cannot rename {}", directory.display()))?;
    }
    move_archive(&old.settings, &old_directory, &directory).context(
        "cannot move the archive, which the other site may read; move it back to its path under \
         --dir, and repeat this command",
    )?;
    // A transaction first undoes a killed creation.
    if !Transaction::run(&directory, |_| anyhow::Ok(LocalCluster::exists(&directory)))? {
        let old = load_cluster_config(&old_directory)?;
        let options = StandbyOptions {
            directory: &directory,
            backup_directory: arguments.backup_directory.as_deref(),
            nodes,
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
    let advice = describe_old_data(&promotions, directory.join(LOST_GAPS_FILE).exists());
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
