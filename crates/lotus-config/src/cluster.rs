//! The cluster file and the node file.

use crate::files::{parse_toml, read_text};
use crate::operator_secrets::{read_secrets_directory, resolve_secret_file};
use crate::validation::{Location, validate_cluster};
use crate::{ConfigError, ReferenceData, RotatingSecret, Settings, reference};
use lotus_types::Secret;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use toml::Spanned;

const METRICS_SECRET_PURPOSE: &str = "Lotus Exchange metrics secret";
const STREAM_SECRET_PURPOSE: &str = "Lotus Exchange stream secret";

/// What a node does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Holds partition replicas.
    Matching,
    /// Serves member sessions.
    Gateway,
}

/// One `[[nodes]]` table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// Index in [`ClusterConfig::nodes`].
    pub id: u16,
    /// Failure domain. The replicas of a partition are in different zones.
    pub zone: u16,
    /// Both roles by default.
    #[serde(default = "list_all_roles")]
    pub roles: Vec<Role>,
    /// Listener for other nodes.
    pub peer_address: SocketAddr,
    /// Listener for member sessions.
    pub order_address: SocketAddr,
    /// Listener for market data subscribers.
    pub feed_address: SocketAddr,
    /// Listener of the HTTP admin API.
    pub admin_address: SocketAddr,
    /// Listener for FIX sessions, if the node is a gateway and has one.
    pub fix_address: Option<SocketAddr>,
    /// Listener for SoupBinTCP, and the UDP address for MoldUDP64, if the node has one.
    pub itch_address: Option<SocketAddr>,
    /// Holds the journal. Absolute after loading.
    pub data_directory: PathBuf,
    /// Whether the node was added after the cluster's creation. The tools set it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub joined: bool,
    /// Whether the node has left the cluster. The tools set it, and then skip the node.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub removed: bool,
}

pub(crate) fn list_all_roles() -> Vec<Role> {
    vec![Role::Matching, Role::Gateway]
}

impl NodeConfig {
    /// Returns whether the node has `role`.
    pub fn has_role(&self, role: Role) -> bool {
        self.roles.contains(&role)
    }

    /// Returns the listeners with their keys.
    pub fn list_addresses(&self) -> Vec<(&'static str, SocketAddr)> {
        let mut addresses = vec![
            ("peer_address", self.peer_address),
            ("order_address", self.order_address),
            ("feed_address", self.feed_address),
            ("admin_address", self.admin_address),
        ];
        addresses.extend(self.fix_address.map(|address| ("fix_address", address)));
        addresses.extend(self.itch_address.map(|address| ("itch_address", address)));
        addresses
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ClusterFile {
    cluster_id: Spanned<String>,
    partition_count: Spanned<u16>,
    initial_replicas: Option<Spanned<u8>>,
    initial_version: Option<u16>,
    peer_secret_file: Spanned<PathBuf>,
    admin_secret_file: Spanned<PathBuf>,
    instruments_file: PathBuf,
    firms_file: PathBuf,
    logins_file: PathBuf,
    #[serde(default)]
    restored: bool,
    created_by: Option<String>,
    settings: Option<Spanned<Settings>>,
    nodes: Vec<Spanned<NodeConfig>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NodeFile {
    cluster_file: PathBuf,
    node: u16,
}

/// A validated cluster file with its secrets. All paths are absolute.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterConfig {
    /// The cluster file.
    pub path: PathBuf,
    /// Carried by every journal file and peer handshake.
    pub cluster_id: [u8; 16],
    /// Number of partitions, fixed at creation.
    pub partition_count: u16,
    /// The setting `replicas` at creation, which gives the first layout.
    pub initial_replica_count: u8,
    /// The cluster version at creation. `lotus admin upgrade finalize` raises it only in the layout.
    pub initial_version: u16,
    /// Authenticates nodes to each other.
    pub peer_secret: RotatingSecret,
    /// Bearer token of the admin API.
    pub admin_secret: RotatingSecret,
    /// CSV file with the columns `symbol`, `tick_size` and `lot_size`.
    pub instruments_file: PathBuf,
    /// CSV file with the columns `firm` and `name`.
    pub firms_file: PathBuf,
    /// CSV file with the columns `session`, `firm` and `secret`.
    pub logins_file: PathBuf,
    /// The copy of `logins_file` that has only hashes.
    pub login_hashes_file: PathBuf,
    /// Where `lotus init` has put the secrets that no node needs. It exists only on that machine.
    pub secrets_directory: Option<PathBuf>,
    /// Whether `lotus restore` has filled the cluster, so that its first start needs the restored records.
    pub is_restored: bool,
    /// The release that has written the cluster file. Releases before 0.4.0 did not state it.
    pub creating_release: Option<String>,
    /// Tunable values.
    pub settings: Settings,
    /// The nodes, indexed by id.
    pub nodes: Vec<NodeConfig>,
}

impl ClusterConfig {
    /// Reads and validates a cluster file and its two secrets, but not its reference data.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        crate::Transaction::check_finished(&path.with_file_name(""))?;
        Self::parse(path, &read_text(path)?)
    }

    /// Loads the configuration of one node and returns it with the node's id. `path` is either a
    /// node file, or a cluster file together with `node_id`.
    pub fn load_node(path: &Path, node_id: Option<u16>) -> Result<(Self, u16), ConfigError> {
        let text = read_text(path)?;
        let (config, node_id) =
            if parse_toml::<toml::Table>(path, &text)?.contains_key("cluster_file") {
                let NodeFile { cluster_file, node } = parse_toml(path, &text)?;
                if let Some(node_id) = node_id.filter(|&node_id| node_id != node) {
                    let cause = format!("the file configures node {node}, but --node is {node_id}");
                    return Err(ConfigError::new(path, cause));
                }
                (Self::load(&path.with_file_name(cluster_file))?, node)
            } else {
                let config = Self::load(path)?;
                let cause = "this is a cluster file, so --node must select one of its nodes";
                (config, node_id.ok_or_else(|| ConfigError::new(path, cause))?)
            };
        if usize::from(node_id) >= config.nodes.len() {
            let last_id = config.nodes.len() - 1;
            let cause = format!("there is no node {node_id}: the cluster has nodes 0 to {last_id}");
            return Err(ConfigError::new(path, cause));
        }
        Ok((config, node_id))
    }

    /// Reads and validates the instruments, firms and logins. It omits logins without a secret.
    pub fn load_reference_data(&self) -> Result<ReferenceData, ConfigError> {
        let (instruments, reference_prices) =
            reference::read_venue_instruments(&self.instruments_file)?;
        // Commands append a listed instrument, and symbols are written in upper case by convention.
        let is_known = |symbol: lotus_types::Symbol| symbol.to_string() == "TOTAL";
        reference::check_totals_row(&self.instruments_file, &instruments, is_known)?;
        reference::check_instruments(
            &instruments,
            &reference_prices,
            self.partition_count,
            &self.settings,
        )
        .map_err(|cause| ConfigError::new(&self.instruments_file, cause))?;
        let firms = reference::read_firms(&self.firms_file)?;
        let rows = self.load_login_rows(Some(&firms), |_| None)?;
        let logins = rows.iter().filter_map(crate::LoginRow::get_login).collect();
        Ok(ReferenceData { instruments, reference_prices, firms, logins })
    }

    /// Returns the bearer token that is valid only for `GET /metrics`.
    pub fn derive_metrics_secret(&self) -> Secret {
        self.admin_secret.current.derive_secret(METRICS_SECRET_PURPOSE)
    }

    /// Returns the bearer token that is valid only for the routes of `lotus stream`.
    pub fn derive_stream_secret(&self) -> Secret {
        self.admin_secret.current.derive_secret(STREAM_SECRET_PURPOSE)
    }

    /// Returns the tokens of `GET /metrics` and of `lotus stream` for each accepted admin secret.
    pub fn list_read_only_secrets(&self) -> [Vec<Secret>; 2] {
        [METRICS_SECRET_PURPOSE, STREAM_SECRET_PURPOSE].map(|purpose| {
            self.admin_secret.iterate_accepted().map(|it| it.derive_secret(purpose)).collect()
        })
    }

    /// Returns whether all nodes are on this machine's loopback interface.
    pub fn is_local(&self) -> bool {
        self.nodes.iter().all(|node| node.peer_address.ip().is_loopback())
    }

    /// Returns the scheduler threads of node `node_id` on a machine with `core_count` cores. By
    /// default the machine's nodes share two thirds of those. The rest is for background work and,
    /// in a local cluster, for the load.
    pub fn compute_thread_count(&self, node_id: u16, core_count: usize) -> usize {
        /// Shard 0 carries the peer traffic and the log for all others.
        const MAX_DEFAULT_COUNT: usize = 12;
        let address = self.nodes[usize::from(node_id)].peer_address.ip();
        let is_neighbor = |node: &&NodeConfig| self.is_local() || node.peer_address.ip() == address;
        let node_count = self.iterate_members().filter(is_neighbor).count().max(1);
        self.settings
            .threads
            .unwrap_or((core_count * 2 / 3 / node_count).clamp(1, MAX_DEFAULT_COUNT))
    }

    /// Iterates over the nodes that were not removed.
    pub fn iterate_members(&self) -> impl Iterator<Item = &NodeConfig> {
        self.nodes.iter().filter(|node| !node.removed)
    }

    /// Returns the order addresses of the nodes with the gateway role.
    pub fn list_order_addresses(&self) -> Vec<SocketAddr> {
        let gateways = self.iterate_members().filter(|node| node.has_role(Role::Gateway));
        gateways.map(|node| node.order_address).collect()
    }

    /// Returns the FIX addresses of the nodes with the gateway role.
    pub fn list_fix_addresses(&self) -> Vec<SocketAddr> {
        let gateways = self.iterate_members().filter(|node| node.has_role(Role::Gateway));
        gateways.filter_map(|node| node.fix_address).collect()
    }

    /// Returns the feed addresses of all nodes.
    pub fn list_feed_addresses(&self) -> Vec<SocketAddr> {
        self.iterate_members().map(|node| node.feed_address).collect()
    }

    pub(crate) fn parse(path: &Path, text: &str) -> Result<Self, ConfigError> {
        let mut file: ClusterFile = parse_toml(path, text)?;
        let create_error =
            |offset, cause: &str| ConfigError::new(path, cause).with_offset(text, offset);
        let cluster_id = hex::FromHex::from_hex(file.cluster_id.get_ref()).map_err(|_| {
            create_error(file.cluster_id.span().start, "cluster_id must be 32 hexadecimal digits")
        })?;
        let path = std::path::absolute(path).map_err(|error| ConfigError::new(path, error))?;
        file.nodes.sort_by_key(|node| node.get_ref().id);
        let mut nodes: Vec<_> = file.nodes.iter().map(|node| node.get_ref().clone()).collect();
        for node in &mut nodes {
            node.data_directory = path.with_file_name(&node.data_directory);
        }
        let settings = file.settings.clone().map(Spanned::into_inner).unwrap_or_default();
        let partition_count = *file.partition_count.get_ref();
        validate_cluster(partition_count, &nodes, &settings).map_err(|(location, cause)| {
            let span = match location {
                Location::PartitionCount => Some(file.partition_count.span()),
                Location::Settings => file.settings.as_ref().map(Spanned::span),
                Location::Node(index) => file.nodes.get(index).map(Spanned::span),
            };
            create_error(span.map_or(0, |span| span.start), &cause)
        })?;
        if let Some(count) = &file.initial_replicas {
            crate::check_replica_count(*count.get_ref(), nodes.iter().filter(|node| !node.joined))
                .map_err(|cause| create_error(count.span().start, &cause))?;
        }
        let load_secret = |value: &Spanned<PathBuf>| {
            // The error for a missing file would print the value.
            if value.get_ref().to_string_lossy().trim().parse::<Secret>().is_ok() {
                let cause = "expected the path of a file that holds the secret, not the secret";
                return Err(create_error(value.span().start, cause));
            }
            RotatingSecret::load(path.with_file_name(value.get_ref()))
        };
        let secrets_directory = read_secrets_directory(&path)?;
        let logins_file = path.with_file_name(file.logins_file);
        Ok(Self {
            cluster_id,
            partition_count,
            initial_replica_count: file.initial_replicas.map_or(3, Spanned::into_inner),
            initial_version: file.initial_version.unwrap_or(lotus_types::FIRST_CLUSTER_VERSION),
            peer_secret: load_secret(&file.peer_secret_file)?,
            admin_secret: load_secret(&file.admin_secret_file)?,
            instruments_file: path.with_file_name(file.instruments_file),
            firms_file: path.with_file_name(file.firms_file),
            login_hashes_file: logins_file.with_extension("hashes.csv"),
            logins_file: resolve_secret_file(logins_file, secrets_directory.as_deref()),
            secrets_directory,
            is_restored: file.restored,
            creating_release: file.created_by,
            settings,
            nodes,
            path,
        })
    }
}
