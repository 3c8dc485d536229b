//! Calls the admin API of every node at once.

use crate::{AdminClient, discover_nodes, map_concurrently};
use anyhow::Result;
use lotus_config::ClusterConfig;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// Short, so that a paused node does not delay a kill switch at its successor.
pub(crate) const NODE_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Calls all nodes concurrently, and returns the answers by node id. Fails only if there is none.
pub(crate) fn call_all_nodes<T: Send>(
    config: &ClusterConfig,
    timeout: Duration,
    call: impl Fn(&AdminClient) -> Result<T> + Sync,
) -> Result<BTreeMap<u16, T>> {
    let results = map_concurrently(discover_nodes(config), |node| {
        (node.id, call(&AdminClient::for_cluster(config, node.admin_address).with_timeout(timeout)))
    });
    let (mut answers, mut last_error) = (BTreeMap::new(), None);
    for (node, result) in results {
        match result {
            Ok(answer) => _ = answers.insert(node, answer),
            Err(error) => last_error = Some(error),
        }
    }
    match last_error {
        Some(error) if answers.is_empty() => Err(error.context("no node answers")),
        _ => Ok(answers),
    }
}

/// Calls `attempt` until it succeeds, and returns its last error after `timeout`.
pub(crate) fn retry_until<T>(
    timeout: Duration,
    mut attempt: impl FnMut() -> Result<T>,
) -> Result<T> {
    let start = Instant::now();
    loop {
        match attempt() {
            Err(_) if start.elapsed() < timeout => std::thread::sleep(POLL_INTERVAL),
            result => return result,
        }
    }
}
