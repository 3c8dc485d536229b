//! Calls the admin API of every node at once.

use crate::admin::NameCollision;
use crate::nodes::list_members;
use crate::{AdminClient, map_concurrently};
use anyhow::{Result, ensure};
use lotus_config::{ClusterConfig, NodeConfig};
use lotus_placement::Layout;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard, PoisonError, mpsc};
use std::time::{Duration, Instant};

/// Short, so that a paused node does not delay a kill switch at its successor.
pub(crate) const NODE_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// A node that a command omits must know that it has been absent.
const MIN_UNRESPONSIVE_DURATION: Duration =
    lotus_transport::Peers::MIN_ABSENCE.saturating_add(Duration::from_millis(50));

/// Returns the time of the oldest unanswered probe of each node. The process shares them, so that a
/// command of many calls waits for a paused node once.
fn lock_probe_times() -> MutexGuard<'static, BTreeMap<SocketAddr, Instant>> {
    static PROBE_TIMES: Mutex<BTreeMap<SocketAddr, Instant>> = Mutex::new(BTreeMap::new());
    PROBE_TIMES.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Asks every node in `config` for the layout. Each id arrives with the answer, or with `None`.
pub(crate) fn probe_nodes(config: &ClusterConfig) -> mpsc::Receiver<(u16, Option<Layout>)> {
    let (sender, receiver) = mpsc::channel();
    for &NodeConfig { id, admin_address, .. } in config.iterate_members() {
        let client = AdminClient::for_cluster(config, admin_address).with_timeout(PROBE_TIMEOUT);
        let (sender, start) = (sender.clone(), Instant::now());
        lock_probe_times().entry(admin_address).or_insert(start);
        std::thread::spawn(move || {
            let layout = client.get_json("/layout").ok();
            if start.elapsed() < PROBE_TIMEOUT {
                lock_probe_times().remove(&admin_address);
            }
            sender.send((id, layout)).is_ok()
        });
    }
    receiver
}

/// Returns the newest layout of any node, because a removed or cut-off one has an old layout. Also
/// returns the nodes, of at most one zone, that have not answered for long enough that their peers
/// have replaced them.
pub(crate) fn fetch_newest_layout(config: &ClusterConfig) -> (Option<Layout>, Vec<&NodeConfig>) {
    let threshold = (2 * config.settings.failure_timeout).max(MIN_UNRESPONSIVE_DURATION);
    let (receiver, mut layout) = (probe_nodes(config), None::<Layout>);
    let mut pending = Vec::from_iter(config.iterate_members());
    while let Some(zone) = pending.first().map(|node| node.zone) {
        let is_unresponsive = |node: &&NodeConfig| {
            let probe_time = lock_probe_times().get(&node.admin_address).copied();
            node.zone == zone && probe_time.is_some_and(|time| time.elapsed() > threshold)
        };
        match receiver.recv_timeout(POLL_INTERVAL) {
            Ok((id, answer)) => {
                pending.retain(|node| node.id != id);
                layout = layout.into_iter().chain(answer).max_by_key(|layout| layout.version);
            }
            Err(_) if layout.is_some() && pending.iter().all(is_unresponsive) => break,
            Err(mpsc::RecvTimeoutError::Timeout) => {}
            Err(mpsc::RecvTimeoutError::Disconnected) => break,
        }
    }
    (layout, pending)
}

/// Returns the members, without the unresponsive ones of [`fetch_newest_layout`]. Fails if `config`
/// has another `partition_count` than the cluster, because a command would then omit partitions.
pub(crate) fn list_responsive_nodes(config: &ClusterConfig) -> Result<Vec<NodeConfig>> {
    let (layout, pending) = fetch_newest_layout(config);
    if let Some(layout) = &layout {
        let (actual, expected) = (config.partition_count, layout.placement.get_group_count());
        ensure!(
            usize::from(actual) == expected,
            "{}: partition_count is {actual}, but the cluster was created with {expected}",
            config.path.display()
        );
    }
    let mut nodes = list_members(config, layout);
    nodes.retain(|node| pending.iter().all(|other| other.id != node.id));
    Ok(nodes)
}

/// Calls all nodes concurrently, and returns the answers by node id. Fails only if there is none.
pub(crate) fn call_all_nodes<T: Send>(
    config: &ClusterConfig,
    timeout: Duration,
    call: impl Fn(&AdminClient) -> Result<T> + Sync,
) -> Result<BTreeMap<u16, T>> {
    let results = map_concurrently(list_responsive_nodes(config)?, |node| {
        (node.id, call(&AdminClient::for_cluster(config, node.admin_address).with_timeout(timeout)))
    });
    let (mut answers, mut last_error, mut collision) = (BTreeMap::new(), None, None);
    for (node, result) in results {
        match result {
            Ok(answer) => _ = answers.insert(node, answer),
            Err(error) if error.is::<NameCollision>() => collision = Some(error),
            Err(error) => last_error = Some(error),
        }
    }
    match collision.or(last_error.map(|error| error.context("no node answers"))) {
        Some(error) if answers.is_empty() => Err(error),
        _ => Ok(answers),
    }
}

/// Calls `attempt` until it succeeds, and returns its last error after `timeout`, or a final one.
pub(crate) fn retry_until<T>(
    timeout: Duration,
    mut attempt: impl FnMut() -> Result<T>,
) -> Result<T> {
    let start = Instant::now();
    loop {
        match attempt() {
            Err(error) if start.elapsed() < timeout && !error.is::<NameCollision>() => {
                std::thread::sleep(POLL_INTERVAL)
            }
            result => return result,
        }
    }
}
