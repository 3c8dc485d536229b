//! `lotus up`.

use super::UsageError;
use crate::arguments::{CreationArguments, START_TIMEOUT};
use crate::output::{
    open_text_output, print_diagnostic, print_json, print_warnings, run_with_progress,
};
use anyhow::{Context, Result, ensure};
use lotus_access::{ListingRecord, ReferenceRecord};
use lotus_admin::{Interrupt, LocalCluster, NodeAdministration, ReferenceFiles};
use lotus_config::{ClusterConfig, MAX_NODE_COUNT, SettingOverride};
use serde_json::json;
use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

const DEFAULT_NODE_COUNT: u16 = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Create or restart a local cluster, one process per node
#[derive(clap::Args)]
pub struct Arguments {
    /// Directory for the cluster's configuration, journals and logs
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// Number of nodes [default: 3, or as many as DIR has]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=MAX_NODE_COUNT as i64))]
    nodes: Option<u16>,
    /// Return once every partition serves requests, and leave the cluster running
    #[arg(long)]
    detach: bool,
    #[command(flatten)]
    creation: CreationArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let interrupt = Interrupt::install()?;
    let is_restart = LocalCluster::exists(&arguments.directory);
    let cluster = if is_restart {
        open_cluster(&arguments)?
    } else {
        let options =
            arguments.creation.create_options(arguments.nodes.unwrap_or(DEFAULT_NODE_COUNT))?;
        LocalCluster::create(&arguments.directory, &options)?
    };
    print_warnings(ReferenceFiles::describe_ignored_columns(cluster.get_config()));
    cluster.start()?;
    let status = run_with_progress("Starting the cluster", || {
        cluster.wait_until_trading(START_TIMEOUT, || interrupt.check())
    })?;
    // The cluster trades, so no later failure of a call to its nodes may stop it.
    if arguments.detach {
        cluster.detach()?;
    }
    let role = super::standby::describe_idle_site(&status);
    if is_restart {
        let mut nodes = NodeAdministration { config: cluster.get_config().clone(), status };
        let error = nodes.store_missing_removals().err();
        print_warnings(
            error.map(|error| format!("the cluster file lists removed nodes: {error:#}")),
        );
        let result = change_venue_settings(cluster.get_config(), &arguments.creation).context(
            "the cluster keeps trading, but a venue setting of --set may not be in effect; check \
             `lotus admin settings`, and repeat the change with `lotus admin set`",
        );
        match result {
            Err(error) if !arguments.detach => print_warnings([format!("{error:#}")]),
            result => result?,
        }
    }
    // The file has any setting that was just changed.
    let config = ClusterConfig::load(&cluster.get_config().path)?;
    print_warnings(super::doctor::find_deadline_warning(&config));
    if arguments.detach {
        return print_usage(&config, &arguments, role);
    }
    print_usage(&config, &arguments, role)?;
    monitor_nodes(&cluster, &interrupt)?;
    // Nodes may have been added meanwhile.
    LocalCluster::open(&arguments.directory).as_ref().unwrap_or(&cluster).stop()?;
    Ok(writeln!(open_text_output(), "The cluster has stopped.")?)
}

/// Opens the existing cluster, refuses arguments that contradict it, and stores node settings.
fn open_cluster(arguments: &Arguments) -> Result<LocalCluster> {
    let cluster = LocalCluster::open(&arguments.directory)?;
    let (config, directory) = (cluster.get_config(), arguments.directory.display());
    for (name, given_count, count) in [
        ("nodes", arguments.nodes, config.iterate_members().count() as u16),
        ("partitions", arguments.creation.partitions, config.partition_count),
    ] {
        if let Some(given_count) = given_count.filter(|&given_count| given_count != count) {
            return Err(UsageError(format!(
                "the cluster in {directory} has {count} {name}, but --{name} is {given_count}; \
                 omit the option or use a new directory"
            ))
            .into());
        }
    }
    if let Some(name) = arguments.creation.find_changed_file(config)? {
        return Err(UsageError(format!(
            "--{name} differs from the {name} of the cluster in {directory}; \
             edit the cluster's own file and run `lotus admin apply-files`, or use a new directory"
        ))
        .into());
    }
    let settings = arguments.creation.apply_settings(config.settings.clone())?;
    if settings == config.settings {
        return Ok(cluster);
    }
    ensure!(
        cluster.list_running_nodes()?.is_empty(),
        UsageError(format!(
            "settings cannot change while nodes run; run `lotus down --dir {directory}` first"
        ))
    );
    config.check_settings(&settings)?;
    let node_settings = settings.with_venue_settings(&config.settings.format_venue_settings())?;
    lotus_config::update_settings(config, &node_settings)?;
    drop(cluster);
    LocalCluster::open(&arguments.directory)
}

/// Nodes take the venue settings from the control group, so they change once the cluster runs.
fn change_venue_settings(config: &ClusterConfig, creation: &CreationArguments) -> Result<()> {
    let overrides = creation.list_overrides();
    if overrides.iter().any(SettingOverride::is_venue_setting) {
        let lock = ReferenceFiles::lock_directory(config, START_TIMEOUT)?;
        let config = &ClusterConfig::load(&config.path)?;
        let venue = lotus_admin::Directory::fetch_with_timeout(config, START_TIMEOUT)?;
        let (change, _) = venue.prepare_settings_change(config, &overrides)?;
        let (version, _) = lotus_admin::commit_reference_changes(config, &[change], START_TIMEOUT)?;
        lotus_config::update_settings(config, &creation.apply_settings(config.settings.clone())?)?;
        drop(lock);
        lotus_admin::wait_for_reference_version(config, version, &[], START_TIMEOUT)?;
    }
    Ok(())
}

fn print_usage(config: &ClusterConfig, arguments: &Arguments, role: Option<&str>) -> Result<()> {
    let directory = arguments.directory.display();
    if let Some(role) = role {
        print_json(json!({ "partition_count": config.partition_count, "nodes": config.nodes }))?;
        writeln!(open_text_output(), "The site in {directory} is running. It is {role}.")?;
        return Ok(writeln!(open_text_output(), "  lotus standby status --dir {directory}")?);
    }
    // The instruments only improve the hints, so a stall of the nodes must not fail the start.
    let venue = lotus_admin::Directory::fetch(config);
    print_warnings(
        venue.as_ref().err().map(|error| format!("cannot list the instruments: {error:#}")),
    );
    let records = venue.iter().flat_map(lotus_admin::Directory::iterate_records);
    let instruments = Vec::from_iter(records.filter_map(|record| match record {
        ReferenceRecord::Listing(listing @ ListingRecord { is_delisted: false, .. }) => {
            Some(listing).filter(|listing| !listing.instrument.symbol.is_reserved())
        }
        _ => None,
    }));
    print_json(json!({ "partition_count": config.partition_count, "nodes": config.nodes }))?;
    let mut output = open_text_output();
    writeln!(
        output,
        "The cluster in {directory} is running: {} nodes, {} partitions{}.",
        config.iterate_members().count(),
        config.partition_count,
        venue.as_ref().map(|_| format!(", {} instruments", instruments.len())).unwrap_or_default(),
    )?;
    if let Some(address) = config.list_fix_addresses().first() {
        writeln!(output, "FIX 4.4 is at {address}; `lotus status` lists every gateway.")?;
    }
    writeln!(output, "  lotus status --dir {directory}")?;
    if let Some(ListingRecord { instrument, reference_price, .. }) = instruments.first() {
        let (symbol, lot_size) = (instrument.symbol.format_argument(), instrument.lot_size);
        let default_price = lotus_types::Price(instrument.tick_size.0.saturating_mul(10_000));
        let price = reference_price.unwrap_or(default_price).format_decimal();
        writeln!(output, "  lotus order --dir {directory} new buy {symbol} {lot_size} {price}")?;
        writeln!(output, "  lotus book --dir {directory} {symbol}")?;
    }
    if arguments.detach {
        writeln!(output, "  lotus down --dir {directory}")?;
    } else {
        writeln!(output, "Press Ctrl-C to stop it.")?;
    }
    Ok(())
}

/// Reports each node that exits, until an interrupt or until none is left.
fn monitor_nodes(cluster: &LocalCluster, interrupt: &Interrupt) -> Result<()> {
    let mut previous_nodes: Vec<_> = cluster.iterate_member_ids().collect();
    loop {
        std::thread::sleep(POLL_INTERVAL);
        let nodes = cluster.list_running_nodes()?;
        let exited_nodes = previous_nodes.iter().filter(|node| !nodes.contains(node));
        for error in exited_nodes.filter_map(|&node| cluster.check_running(node).err()) {
            print_diagnostic(error);
        }
        if nodes.is_empty() || interrupt.check().is_err() {
            return Ok(());
        }
        previous_nodes = nodes;
    }
}
