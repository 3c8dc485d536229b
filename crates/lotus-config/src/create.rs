//! Writes the configuration files of a cluster directory.

use crate::cluster::list_all_roles;
use crate::files::{WriteMode, generate_bytes, write_file};
use crate::nodes::{format_node_file, read_document};
use crate::validation::validate_cluster;
use crate::{
    ClusterConfig, ConfigError, NodeConfig, ReferenceData, Settings, Transaction, generate_secret,
};
use serde::Serialize;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

/// Name of the cluster file in a cluster directory.
pub const CLUSTER_FILE_NAME: &str = "cluster.toml";
/// The zones that matching nodes must span. Node `n` of a new cluster is in zone `n % ZONE_COUNT`.
pub const ZONE_COUNT: u16 = 3;

/// The number of [`NodeAddresses`].
pub const NODE_PORT_COUNT: u16 = 6;

/// The peer, order, feed, admin, FIX and ITCH address of a node.
pub type NodeAddresses = [SocketAddr; NODE_PORT_COUNT as usize];

/// Returns the directory of one node inside a cluster directory.
pub fn get_node_directory(directory: &Path, node_id: u16) -> PathBuf {
    directory.join(format!("node-{node_id}"))
}

/// Returns the file that `lotus node --config` takes for one node of a cluster directory.
pub fn get_node_file(directory: &Path, node_id: u16) -> PathBuf {
    get_node_directory(directory, node_id).join("node.toml")
}

impl NodeConfig {
    /// Returns a node with both roles, in zone `id % 3`, with its data in the cluster directory.
    pub fn new(id: u16, addresses: NodeAddresses) -> Self {
        let [peer_address, order_address, feed_address, admin_address, fix_address, itch_address] =
            addresses;
        NodeConfig {
            id,
            zone: id % ZONE_COUNT,
            roles: list_all_roles(),
            peer_address,
            order_address,
            feed_address,
            admin_address,
            fix_address: Some(fix_address),
            itch_address: Some(itch_address),
            data_directory: get_node_directory(Path::new(""), id).join("data"),
            joined: false,
            removed: false,
        }
    }
}

#[derive(Serialize)]
struct Tables<'a> {
    settings: toml::Table,
    nodes: &'a [NodeConfig],
}

/// The nodes and the cluster version with which a cluster starts.
pub struct Founding {
    /// Their ids start at 0.
    pub nodes: Vec<NodeConfig>,
    /// See [`ClusterConfig::initial_version`].
    pub initial_version: u16,
}

impl Founding {
    /// Node `n` has `addresses[n]`, both roles and zone `n % 3`. The version is the newest.
    pub fn new(addresses: &[NodeAddresses]) -> Self {
        let create_node = |(id, addresses): (u16, &NodeAddresses)| NodeConfig::new(id, *addresses);
        let nodes = (0..=u16::MAX).zip(addresses).map(create_node).collect();
        Self { nodes, initial_version: lotus_types::MAX_CLUSTER_VERSION }
    }
}

/// Writes a cluster file with a new cluster id, secrets, reference data, node files and any
/// certificates that the nodes need.
/// No existing file is replaced, and a failure leaves nothing behind.
///
/// `create_data` runs before the cluster file is written, so a directory with a cluster file is
/// complete. It tracks what it writes.
pub fn create_cluster_files<E: From<ConfigError>>(
    directory: &Path,
    partition_count: u16,
    Founding { nodes, initial_version }: Founding,
    settings: &Settings,
    reference_data: &ReferenceData,
    create_data: impl FnOnce(&ClusterConfig, &mut Transaction) -> Result<(), E>,
) -> Result<ClusterConfig, E> {
    let path = directory.join(CLUSTER_FILE_NAME);
    validate_cluster(partition_count, &nodes, settings)
        .map_err(|(_, cause)| ConfigError::new(&path, cause))?;
    crate::check_replica_count(settings.replicas, &nodes)
        .map_err(|cause| ConfigError::new(&path, cause))?;
    crate::reference::check_instruments(
        &reference_data.instruments,
        &reference_data.reference_prices,
        partition_count,
        settings,
    )
    .map_err(|cause| ConfigError::new(&path, cause))?;

    let format_secret = || format!("{}\n", generate_secret().expose_hex()).into_bytes();
    let cluster_id = hex::encode(generate_bytes::<16>());
    let mut text = format!("cluster_id = \"{cluster_id}\"\npartition_count = {partition_count}\n");
    text += concat!("created_by = \"", env!("CARGO_PKG_VERSION"), "\"\n");
    text += &format!("initial_version = {initial_version}\n");
    if settings.replicas != Settings::default().replicas {
        text += &format!("initial_replicas = {}\n", settings.replicas);
    }
    let mut files = Vec::new();
    for (key, name, contents) in [
        ("peer_secret_file", "peer.secret", format_secret()),
        ("admin_secret_file", "admin.secret", format_secret()),
        ("instruments_file", "instruments.csv", reference_data.format_instruments()),
        ("firms_file", "firms.csv", reference_data.format_firms()),
        ("logins_file", "logins.csv", reference_data.format_logins()),
    ] {
        text += &format!("{key} = \"{name}\"\n");
        files.push((directory.join(name), contents));
    }
    for NodeConfig { id, .. } in &nodes {
        files.push((get_node_file(directory, *id), format_node_file(*id)));
    }
    let tables = Tables { settings: settings.collect_changes(&Settings::default()), nodes: &nodes };
    let tables = toml::to_string(&tables).map_err(|error| ConfigError::new(&path, error))?;
    let text = format!("{text}\n{tables}");

    Transaction::run(directory, |transaction| {
        let paths = std::iter::once(&path).chain(files.iter().map(|(path, _)| path));
        if let Some(path) = paths.clone().find(|path| path.exists()) {
            let cause = "the file already exists; create the cluster in a new directory";
            return Err(ConfigError::new(path, cause).into());
        }
        transaction.track_new_paths(paths)?;
        for (path, contents) in &files {
            write_file(path, contents, WriteMode::Create)?;
        }
        let config = ClusterConfig::parse(&path, &text)?;
        let certificates = nodes.iter().map(|node| config.get_certificate_file(node.id));
        let certificates = certificates.chain([config.get_ca_file()]);
        transaction
            .track_new_paths(certificates.flat_map(|path| [path.with_extension("key"), path]))?;
        config.nodes.iter().try_for_each(|node| config.issue_missing_certificate(node))?;
        create_data(&config, transaction)?;
        write_file(&path, text.as_bytes(), WriteMode::Create)?;
        Ok(config)
    })
}

/// Stores `settings` in the cluster file of `config`, keeping its comments and layout, and returns
/// the new configuration. The file is unchanged if the result would be invalid.
pub fn update_settings(
    config: &ClusterConfig,
    settings: &Settings,
) -> Result<ClusterConfig, ConfigError> {
    config.check_settings(settings)?;
    replace_settings(config, settings)
}

/// Like [`update_settings`], for a cluster that was never started, so that no setting is fixed yet.
pub fn replace_settings(
    config: &ClusterConfig,
    settings: &Settings,
) -> Result<ClusterConfig, ConfigError> {
    let (text, updated_config) = config.format_with_settings(settings)?;
    if updated_config.get_tls_options().scope != config.get_tls_options().scope {
        config.nodes.iter().try_for_each(|node| updated_config.issue_missing_certificate(node))?;
    }
    write_file(&config.path, text.as_bytes(), WriteMode::Replace)?;
    Ok(updated_config)
}

impl ClusterConfig {
    /// Sets [`is_restored`](Self::is_restored) in the cluster file. The cluster has never started, so
    /// it also gets the version of this release, whichever has written that file.
    pub fn mark_restored(&self) -> Result<(), ConfigError> {
        let mut document = read_document(&self.path)?;
        document["restored"] = toml_edit::value(true);
        document["initial_version"] = toml_edit::value(i64::from(lotus_types::MAX_CLUSTER_VERSION));
        write_file(&self.path, document.to_string().as_bytes(), WriteMode::Replace)
    }

    /// Fails if [`update_settings`] would refuse `settings`.
    pub fn check_settings(&self, settings: &Settings) -> Result<(), ConfigError> {
        if settings.extended_range != self.settings.extended_range {
            let cause = "extended_range is fixed when the cluster is created";
            return Err(ConfigError::new(&self.path, cause));
        }
        self.format_with_settings(settings).map(drop)
    }

    fn format_with_settings(&self, settings: &Settings) -> Result<(String, Self), ConfigError> {
        let path = &self.path;
        let mut document = read_document(path)?;
        let table = document.entry("settings").or_insert_with(toml_edit::table);
        for (key, value) in settings.collect_changes(&self.settings) {
            table[&key] = value.to_string().parse().expect("a TOML value prints as valid TOML");
        }
        let values = settings.create_table();
        for key in self.settings.create_table().keys().filter(|key| !values.contains_key(*key)) {
            table[key] = toml_edit::Item::None;
        }
        let text = document.to_string();
        Self::parse(path, &text).map(|config| (text, config))
    }
}
