//! Reads a trading day's trades from a running cluster.

use crate::AdminClient;
use crate::broadcast::{NODE_TIMEOUT, call_all_nodes, retry_until};
use anyhow::{Context, Result};
use lotus_config::ClusterConfig;
use lotus_partition::{TradePage, TradeQuery, TradeSide};
use lotus_types::PartitionId;
use std::time::Duration;

const TRADE_PAGE_TIMEOUT: Duration = Duration::from_secs(120);

/// Passes the trades of one partition to `visit`, continuing at another replica if one fails.
/// Returns whether the day has ended.
pub fn visit_trades(
    config: &ClusterConfig,
    partition: PartitionId,
    mut query: TradeQuery,
    timeout: Duration,
    mut visit: impl FnMut(TradeSide) -> Result<()>,
) -> Result<bool> {
    let path = format!("/partitions/{partition}/trades");
    let find_replica = |client: &AdminClient| {
        let applied_index: u64 = client.get_json(&path)?;
        Ok((applied_index, client.clone().with_timeout(TRADE_PAGE_TIMEOUT)))
    };
    let replicas = retry_until(timeout, || call_all_nodes(config, NODE_TIMEOUT, find_replica))?;
    let mut replicas = Vec::from_iter(replicas.into_values());
    replicas.sort_by_key(|(applied_index, _)| *applied_index);
    loop {
        let (_, client) = replicas.last().context("no node answers")?;
        let page: TradePage = match client.post_json(&path, &query) {
            Err(_) if replicas.len() > 1 => {
                replicas.pop();
                continue;
            }
            result => result?,
        };
        page.sides.into_iter().try_for_each(&mut visit)?;
        let Some(next_index) = page.next_index else { return Ok(page.has_day_ended) };
        query.after_index = next_index;
    }
}
