//! `lotus init`.

use super::UsageError;
use super::creation::CreationArguments;
use anyhow::{Context, Result};
use lotus_config::{NodeAddresses, get_node_file};
use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::path::PathBuf;

/// Create a cluster directory to copy to real machines
#[derive(clap::Args)]
pub struct Arguments {
    /// Directory for the configuration, the secrets and each node's first records
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// Address or name of each node's machine, in order; node N is in zone N mod 3
    #[arg(long = "host", value_name = "HOST", value_delimiter = ',', required = true)]
    hosts: Vec<String>,
    /// First of a node's four ports: peer, order, feed, admin. A repeated host takes the next four
    #[arg(long, value_name = "PORT", default_value_t = 7000)]
    base_port: u16,
    #[command(flatten)]
    creation: CreationArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let mut addresses: Vec<NodeAddresses> = Vec::new();
    for host in &arguments.hosts {
        let ip = resolve_host(host)?;
        let earlier_count = addresses.iter().filter(|addresses| addresses[0].ip() == ip).count();
        let last_port = u16::try_from(usize::from(arguments.base_port) + 4 * earlier_count + 3)
            .map_err(|_| UsageError(format!("--base-port {} is too high", arguments.base_port)))?;
        addresses.push([3, 2, 1, 0].map(|offset| SocketAddr::new(ip, last_port - offset)));
    }
    let options = arguments.creation.create_options(addresses.len().try_into()?)?;
    let config = lotus_control::create_cluster(&arguments.directory, &addresses, &options)?;

    let mut output = io::stdout().lock();
    let directory = arguments.directory.display();
    writeln!(
        output,
        "Created {directory}. Copy it to each machine once, keeping file modes, and run:"
    )?;
    for (node, host) in config.nodes.iter().zip(&arguments.hosts) {
        let node_file = get_node_file(&arguments.directory, node.id);
        writeln!(
            output,
            "  on {host} (zone {}): lotus node --config {}",
            node.zone,
            node_file.display()
        )?;
    }
    Ok(writeln!(output, "To replace a lost disk, start its node with an empty data directory.")?)
}

/// Prefers IPv4, which every machine of a private network has.
fn resolve_host(host: &str) -> Result<IpAddr> {
    let addresses = (host.trim(), 0).to_socket_addrs();
    let addresses = addresses.with_context(|| format!("cannot resolve --host {host:?}"))?;
    let ip = addresses.map(|address| address.ip()).min_by_key(IpAddr::is_ipv6);
    ip.with_context(|| format!("--host {host:?} has no address"))
}
