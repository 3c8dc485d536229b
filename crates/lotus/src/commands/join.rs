//! `lotus join`.

use super::UsageError;
use super::admin::nodes::{NewNodeArguments, register_node, start_added_node};
use anyhow::{Context, Result, ensure};
use lotus_admin::{AdminClient, LocalCluster, MissingCertificate, NodeAdministration};
use lotus_config::{ClusterFiles, Transaction, read_secret, write_cluster_files};
use lotus_tls::{TlsOptions, TlsScope};
use std::net::ToSocketAddrs;
use std::path::PathBuf;

/// Add this machine to a running cluster, and fetch the configuration of its node
#[derive(clap::Args)]
pub struct Arguments {
    /// New directory for the cluster's configuration and the node's data
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// Admin address of any running node
    #[arg(long, value_name = "HOST:PORT")]
    seed: String,
    /// File with the cluster's admin secret, which only its owner may read
    #[arg(long, value_name = "FILE")]
    secret_file: PathBuf,
    /// The cluster's tls/ca.pem, if it uses TLS
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
    /// Reach the seed without TLS, in a cluster with the setting private_network
    #[arg(long, conflicts_with = "ca_file")]
    private_network: bool,
    #[command(flatten)]
    node: NewNodeArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments { directory, seed, secret_file, ca_file, private_network, node } = arguments;
    let address =
        seed.to_socket_addrs().ok().and_then(|all| all.min_by_key(|address| address.is_ipv6()));
    let address =
        address.with_context(|| format!("cannot resolve --seed {seed:?} as HOST:PORT"))?;
    ensure!(
        ca_file.is_some() || private_network || address.ip().is_loopback(),
        UsageError("pass --ca-file, or --private-network if the cluster has no TLS".to_owned())
    );
    let secret = read_secret(&secret_file)?;
    let result = Transaction::run(&directory, |transaction| {
        // The directory has a cluster file if the machine has another node.
        if !LocalCluster::exists(&directory) {
            let scope = if ca_file.is_some() { TlsScope::Everywhere } else { TlsScope::Nowhere };
            let client = AdminClient::new(address, secret, TlsOptions { scope, ca_file });
            let files: ClusterFiles = client.get_json("/cluster-files")?;
            transaction
                .track_files(&Vec::from_iter(files.keys().map(|name| directory.join(name))))?;
            write_cluster_files(&directory, &files)?;
        }
        let mut config = transaction.load_cluster_config()?;
        ensure!(
            config.admin_secret.iterate_accepted().any(|it| it == secret),
            "{} holds another cluster",
            directory.display()
        );
        // The seed may be the only way to the running nodes, if they joined after that file was written.
        if let Ok(layout) = AdminClient::for_cluster(&config, address).get_json("/layout") {
            config.nodes = lotus_admin::merge_nodes(&config, &layout);
        }
        let mut cluster = NodeAdministration::new(config);
        register_node(&mut cluster, &node).map(|registration| (cluster, registration))
    });
    if let Err(error) = &result
        && let Some(MissingCertificate { tls_directory, .. }) = error.downcast_ref()
    {
        // The rollback has removed it. A failure here must not hide the instructions in `error`.
        let _ = lotus_config::create_directories(tls_directory);
    }
    let (mut cluster, registration) = result?;
    start_added_node(&mut cluster, &directory, &node, registration).map(drop)
}
