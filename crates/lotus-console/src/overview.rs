//! The document that every browser polls. `web/api.js` has its types.

use crate::Console;
use crate::errors::describe_error;
use crate::history::History;
use crate::poller::Symbols;
use lotus_admin::{ClusterStatus, NodeReport};
use lotus_transport::{ClusterId, NodeState};
use serde_json::{Value, json};
use std::time::UNIX_EPOCH;

pub(crate) fn create_overview(
    console: &Console,
    cluster: &ClusterStatus,
    history: &History,
    symbols: &Symbols,
) -> Value {
    let describe_node = |node: &NodeReport| {
        let status = node.parsed_status.as_ref();
        json!({
            "id": node.id,
            "zone": node.zone,
            "address": node.admin_address,
            "error": node.error.as_deref().map(describe_error),
            "is_draining": node.state == NodeState::Draining,
            "is_drained": cluster.check_drained(lotus_types::NodeId(node.id)).is_ok(),
            "is_isolated": status.is_some_and(|status| status.membership.is_isolated),
            "session_count": status.and_then(|status| Some(status.gateway?.session_count)),
            "shards": status.map(|status| Vec::from_iter(status.shards.iter().map(ToString::to_string))),
            "request_rate": history.request_rates.get(&node.id),
            "rss_bytes": node.rss_bytes,
            "disk": status.map(|status| status.disk),
        })
    };
    let members = cluster.nodes.iter().filter(|node| node.state != NodeState::Removed);
    json!({
        "time_ms": UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
        "cluster_id": ClusterId(console.config.cluster_id).to_string(),
        "nodes": members.map(describe_node).collect::<Value>(),
        "partitions": cluster.partitions,
        "control": cluster.control,
        "tolerated_failure_count": cluster.tolerated_failure_count,
        "site": cluster.find_site_role().map(|role| json!({ "role": role, "lag_ms": cluster.find_standby_lag_ms() })),
        "allows_faults": console.config.settings.fault_injection,
        "markets": history.markets,
        "symbol_count": symbols.by_partition.values().map(Vec::len).sum::<usize>(),
        "points": history.points,
        "events": history.events,
        "demo": console.demo.as_ref().map(|demo| demo.poll_status()),
    })
}
