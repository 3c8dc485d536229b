//! The upgrade from a release that has no peer protocol version in common with this one.
//!
//! Opening a data directory makes it unreadable for that release. A node therefore leaves it
//! unchanged until most nodes run this release (`journal/format-3.md`), and the files of one have a
//! row for everything that release 0.1.0 has left active.

use super::options::{create_driver_options, create_node_options};
use anyhow::{Context, Result, bail, ensure};
use lotus_admin::{Interrupt, check_format_1_rows};
use lotus_config::ClusterConfig;
use lotus_driver::Driver;
use lotus_journal::{ClusterId, FileSystem, Identity, OsFileSystem, StateFile};
use lotus_placement::{Layout, announces_records, check_founding};
use lotus_runtime::SupervisorOptions;
use lotus_transport::{Cluster, PeerHandler, RemovalProbe, Service};
use lotus_types::NodeId;
use std::cell::Cell;
use std::io::ErrorKind;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// The releases that write an earlier file format cannot connect to this one.
const FIRST_COMPATIBLE_FORMAT_VERSION: u16 = 4;
const WARNING_INTERVAL: Duration = Duration::from_secs(30);
const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// Returns the node's data directory and identity, if an incompatible release opened it last.
fn find_old_directory(config: &ClusterConfig, node_id: u16) -> Option<(&Path, Identity)> {
    let directory = config.nodes[usize::from(node_id)].data_directory.as_path();
    let identity = Identity { cluster_id: ClusterId(config.cluster_id), node_id };
    let version = lotus_journal::read_format_version(Arc::new(OsFileSystem), directory, identity)?;
    (version < FIRST_COMPATIBLE_FORMAT_VERSION).then_some((directory, identity))
}

/// Fails if the node runs an incompatible release, whose peers would refuse it after a restart.
pub fn check_rolling_upgrade(config: &ClusterConfig, node_id: u16) -> Result<()> {
    let Some((directory, _)) = find_old_directory(config, node_id) else { return Ok(()) };
    let lock = OsFileSystem.lock_directory(directory);
    ensure!(
        !lock.is_err_and(|error| error.kind() == ErrorKind::WouldBlock),
        "node {node_id} is running on the data directory of a release that cannot connect to \
         {RELEASE}; to upgrade, take a backup, stop every node, and then start each with {RELEASE}"
    );
    Ok(())
}

/// Whether a peer has control records. It has them from a node that has passed
/// [`wait_for_majority`], and this node's saved layout may be too old to show that majority.
#[derive(Default)]
struct UpgradeEvidence(Cell<bool>);

impl PeerHandler for UpgradeEvidence {
    fn handle_frame(&self, _: NodeId, frame: &[u8]) {
        self.0.set(self.0.get() || announces_records(frame));
    }

    fn handle_link_change(&self, _: NodeId) {}
}

/// If an incompatible release opened the data directory last, runs only the peer transport until
/// most members have connected to this node or a peer whose files pass
/// [`check_format_1_rows`]. Returns false after a signal or a removal.
pub fn wait_for_majority(
    config: &ClusterConfig,
    node_id: u16,
    interrupt: &Interrupt,
) -> Result<bool> {
    let Some((directory, identity)) = find_old_directory(config, node_id) else { return Ok(true) };
    let options = create_node_options(config, node_id, 1)?.cluster;
    if let Ok(store) = lotus_journal::read_store(Arc::new(OsFileSystem), directory, identity) {
        check_founding(&store, NodeId(node_id), &options.placement)?;
    }
    let _lock = (OsFileSystem.lock_directory(directory))
        .with_context(|| format!("cannot lock {}; is the node running?", directory.display()))?;
    let mut driver = Driver::new(create_driver_options(config, node_id)?)
        .context("cannot start the I/O driver")?;
    let root = driver.get_runtime().get_root_supervisor();
    let supervisor = root.start_supervisor("cluster", SupervisorOptions::default());
    let peers = Cluster::start(root.get_system(), &supervisor, options);
    let state_file = StateFile::new(Arc::new(OsFileSystem), directory, identity);
    let row_error = check_format_1_rows(config, &state_file).err();
    if let Some(Layout { placement, joined_nodes, .. }) = Layout::read_saved(state_file) {
        peers.set_placement(placement, |node| joined_nodes[&node].peer_address);
    }
    let (evidence, mut removal_probe) =
        (Rc::new(UpgradeEvidence::default()), RemovalProbe::default());
    peers.register(Service::Control, evidence.clone());
    let mut is_removed = false;
    let mut warning_time = Instant::now();
    while interrupt.check().is_ok() {
        driver.run_iteration().context("cannot poll for I/O")?;
        if let Some(reason) = driver.get_runtime().get_exit_reason() {
            bail!("node {node_id} stopped: {reason}");
        }
        let placement = peers.get_placement();
        // A peer that has stopped since it connected may run the previous release again.
        let is_upgraded = |&id: &u16| {
            id == node_id || peers.get_link(NodeId(id)).is_some() && !peers.is_suspected(NodeId(id))
        };
        let members = placement.iterate_nodes().filter(|&node| placement.is_member(node));
        let (upgraded, missing): (Vec<_>, Vec<_>) =
            members.map(|node| node.0).partition(is_upgraded);
        is_removed = removal_probe.poll_removal(&peers);
        if is_removed {
            tracing::warn!("stopping, because this node was removed from the cluster");
            break;
        } else if upgraded.len() > missing.len() && row_error.is_none() || evidence.0.get() {
            break;
        } else if Instant::now() >= warning_time {
            let cause = match &row_error {
                Some(error) => format!("until another node has started, because {error:#}"),
                None => {
                    format!("until most nodes run {RELEASE}; nodes {missing:?} have not connected")
                }
            };
            tracing::warn!(
                "waiting {cause}. The previous release can still open this node's data directory"
            );
            warning_time += WARNING_INTERVAL;
        }
    }
    driver.shut_down();
    Ok(!is_removed && interrupt.check().is_ok())
}
