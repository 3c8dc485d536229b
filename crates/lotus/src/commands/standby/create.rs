//! `lotus standby create`.

use crate::commands::UsageError;
use crate::commands::init::resolve_hosts;
use crate::output::{open_text_output, print_json, run_with_progress};
use anyhow::{Result, ensure};
use lotus_admin::{
    LocalCluster, SiteView, StandbyOptions, create_standby_site, load_cluster_config,
};
use lotus_config::{ClusterConfig, Founding, get_node_file};
use serde_json::json;
use std::io::Write;
use std::net::IpAddr;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Arguments {
    /// A new directory for the standby site
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// Directory of the running primary site
    #[arg(long = "from", value_name = "PRIMARY_DIR")]
    primary_directory: PathBuf,
    /// A backup of the primary site to start from [default: its nodes write one beside DIR]
    #[arg(long = "backup", value_name = "DIR")]
    backup_directory: Option<PathBuf>,
    /// Address or name of each node's machine, as in `lotus init` [default: a local cluster]
    #[arg(long = "host", value_name = "HOST", value_delimiter = ',')]
    hosts: Vec<String>,
    /// First of a node's ports, as in `lotus init`
    #[arg(long, value_name = "PORT", default_value_t = 7000, requires = "hosts")]
    base_port: u16,
    /// Replace the standby site that the primary already has
    #[arg(long)]
    replace: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (directory, primary) =
        (&arguments.directory, load_cluster_config(&arguments.primary_directory)?);
    let cause = format!(
        "{} has a cluster; use a new directory, or `lotus standby rejoin`",
        directory.display()
    );
    ensure!(!LocalCluster::exists(directory), UsageError(cause));
    let has_standby = SiteView::fetch(&primary).is_ok_and(|site| site.get_record().is_ok());
    let cause = "the venue already has a second site, which would stop following; add --replace";
    ensure!(!has_standby || arguments.replace, UsageError(cause.to_owned()));
    let mut settings = primary.settings.clone();
    for setting in settings.remove_destinations() {
        eprintln!(
            "note: for MoldUDP64 from this site, add `{setting}` or other lines to its [settings]"
        );
    }
    let names = arguments.hosts.iter().map(|host| host.trim().to_owned());
    let options = StandbyOptions {
        directory,
        backup_directory: arguments.backup_directory.as_deref(),
        nodes: Founding::new(&resolve_hosts(&arguments.hosts, arguments.base_port)?).nodes,
        host_names: names.map(|name| name.parse::<IpAddr>().is_err().then_some(name)).collect(),
        settings,
    };
    let config = create_site(&primary, options)?;
    print_json(json!({ "partition_count": config.partition_count, "nodes": config.nodes }))?;
    print_start_commands(&config, directory)
}

pub fn create_site(primary: &ClusterConfig, options: StandbyOptions) -> Result<ClusterConfig> {
    let (config, notices) =
        run_with_progress("Copying the primary site", || create_standby_site(primary, options))?;
    notices.iter().for_each(|notice| eprintln!("note: {notice}"));
    Ok(config)
}

pub fn print_start_commands(config: &ClusterConfig, directory: &Path) -> Result<()> {
    let (mut output, name) = (open_text_output(), directory.display());
    if config.is_local() {
        writeln!(output, "Created the standby site. Start it:")?;
        return Ok(writeln!(output, "  lotus up --dir {name} --detach")?);
    }
    writeln!(
        output,
        "Created {name}. Copy it to each machine, in place of any old data, and run:"
    )?;
    if let Some(path) = config.settings.archive_directory.as_ref().filter(|it| it.is_relative()) {
        writeln!(output, "  (keep what each machine has in {})", directory.join(path).display())?;
    }
    for node in &config.nodes {
        let (host, node_file) = (node.peer_address.ip(), get_node_file(directory, node.id));
        writeln!(output, "  on {host}: lotus node --config {}", node_file.display())?;
    }
    Ok(())
}
