//! `lotus init`.

use super::UsageError;
use crate::arguments::CreationArguments;
use crate::output::{open_text_output, print_json};
use anyhow::{Context, Result};
use lotus_admin::create_cluster;
use lotus_config::{NODE_PORT_COUNT, NodeAddresses, get_node_file};
use serde_json::json;
use std::io::Write;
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
    /// First of a node's ports: peer, order, feed, admin, FIX, ITCH. A repeated host takes the next
    #[arg(long, value_name = "PORT", default_value_t = 7000)]
    base_port: u16,
    #[command(flatten)]
    creation: CreationArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let addresses = resolve_hosts(&arguments.hosts, arguments.base_port)?;
    let options = arguments.creation.create_options(addresses.len().try_into()?)?;
    let mut secrets_directory = None;
    let config =
        create_cluster(&arguments.directory, &addresses, &options, |config, transaction| {
            transaction.track_files(&[config.get_login_hashes_file()])?;
            let files = lotus_admin::ReferenceFiles::load(config)?;
            files.write_login_hashes(config)?;
            let are_samples = arguments.creation.list_sample_flags();
            lotus_admin::record_sample_files(config, &files, are_samples, transaction)?;
            for (node, host) in config.nodes.iter().zip(&arguments.hosts) {
                // Members' software may verify the name instead of the address.
                if host.trim().parse::<IpAddr>().is_err()
                    && config.get_certificate_file(node.id).exists()
                {
                    let ips = [node.peer_address.ip()].into();
                    config.issue_certificate(node.id, &ips, &[host.trim().to_owned()])?;
                }
            }
            secrets_directory = config.move_operator_secrets(transaction)?;
            Ok(())
        })?;

    print_json(json!({ "partition_count": config.partition_count, "nodes": config.nodes }))?;
    let mut output = open_text_output();
    let directory = arguments.directory.display();
    writeln!(output, "Created {directory}. Copy it to each machine once, and run:")?;
    for (node, host) in config.nodes.iter().zip(&arguments.hosts) {
        let node_file = get_node_file(&arguments.directory, node.id);
        writeln!(
            output,
            "  on {host} (zone {}): lotus node --config {}",
            node.zone,
            node_file.display()
        )?;
    }
    if let Some(path) = secrets_directory {
        writeln!(output, "Keep {} here: it has the secrets that no node needs.", path.display())?;
    } else {
        eprintln!(
            "warning: neither the parent of {directory} nor the home directory is writable, so \
             logins.csv and tls/ca.key are inside it; leave them out of the copies"
        );
    }
    if let Some(ca_file) = config.get_tls_options().ca_file {
        writeln!(output, "Connections use TLS. Give members {}.", ca_file.display())?;
        writeln!(output, "Of the directory tls, node N needs only ca.pem and node-N.*.")?;
    }
    Ok(writeln!(output, "To replace a lost disk, start its node with an empty data directory.")?)
}

/// Returns the addresses of one node on each of `hosts`.
pub(super) fn resolve_hosts(hosts: &[String], base_port: u16) -> Result<Vec<NodeAddresses>> {
    let mut addresses: Vec<NodeAddresses> = Vec::new();
    for host in hosts {
        let ip = resolve_host(host)?;
        let earlier_count = addresses.iter().filter(|addresses| addresses[0].ip() == ip).count();
        addresses.push(create_addresses(ip, base_port, earlier_count)?);
    }
    Ok(addresses)
}

/// Returns the addresses of a node whose host has `earlier_count` other nodes from `base_port` on.
pub(super) fn create_addresses(
    ip: IpAddr,
    base_port: u16,
    earlier_count: usize,
) -> Result<NodeAddresses> {
    let port_count = usize::from(NODE_PORT_COUNT);
    let first_port = usize::from(base_port) + port_count * earlier_count;
    u16::try_from(first_port + port_count - 1)
        .map_err(|_| UsageError(format!("--base-port {base_port} is too high")))?;
    Ok(std::array::from_fn(|offset| SocketAddr::new(ip, (first_port + offset) as u16)))
}

/// Prefers IPv4, which every machine of a private network has.
pub(super) fn resolve_host(host: &str) -> Result<IpAddr> {
    let addresses = (host.trim(), 0).to_socket_addrs();
    let addresses = addresses.with_context(|| format!("cannot resolve --host {host:?}"))?;
    let ip = addresses.map(|address| address.ip()).min_by_key(IpAddr::is_ipv6);
    ip.with_context(|| format!("--host {host:?} has no address"))
}
