//! `lotus certificate`.

use super::UsageError;
use crate::output::print_result;
use anyhow::Result;
use lotus_admin::load_cluster_config;
use serde_json::json;
use std::collections::BTreeSet;
use std::path::PathBuf;

/// Issue or renew a node's TLS certificate with the cluster's private authority
#[derive(clap::Args)]
pub struct Arguments {
    /// Cluster directory that has the authority's key, tls/ca.key
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// The id of the node, which need not be in the cluster file
    #[arg(long, value_name = "N")]
    node: u16,
    /// IP addresses and DNS names to include besides the node's addresses in the cluster file
    #[arg(long = "host", value_name = "HOST", value_delimiter = ',')]
    hosts: Vec<String>,
}

pub fn run(Arguments { directory, node, hosts }: Arguments) -> Result<()> {
    let config = load_cluster_config(&directory)?;
    let entries = config.nodes.iter().filter(|entry| entry.id == node);
    let addresses = entries.flat_map(|entry| entry.list_addresses());
    let mut ips: BTreeSet<_> = addresses.map(|(_, address)| address.ip()).collect();
    let mut dns_names = Vec::new();
    for host in hosts.iter().map(|host| host.trim()) {
        match host.parse() {
            Ok(ip) => _ = ips.insert(ip),
            Err(_) if is_dns_name(host) => dns_names.push(host.to_owned()),
            Err(_) => Err(UsageError(format!("--host {host:?} is no IP address or DNS name")))?,
        }
    }
    if ips.is_empty() {
        let message = format!("node {node} is not in the cluster file; pass its IP with --host");
        return Err(UsageError(message).into());
    }
    config.issue_certificate(node, &ips, &dns_names)?;
    let file = config.get_certificate_file(node);
    let (certificate_file, key_file) = (file.display(), file.with_extension("key"));
    let key_file = key_file.display().to_string();
    let text =
        format!("Wrote {certificate_file} and {key_file}. Node {node} reads them when it starts.");
    print_result(
        text,
        json!({ "certificate_file": certificate_file.to_string(), "key_file": key_file }),
    )
}

fn is_dns_name(text: &str) -> bool {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_*".contains(&byte);
    text.split('.').all(|label| !label.is_empty() && label.bytes().all(is_allowed))
}
