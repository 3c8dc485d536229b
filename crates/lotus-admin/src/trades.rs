//! Reads a trading day's trades from a running cluster.

use crate::replicas::Replicas;
use anyhow::Result;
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
    let mut replicas = Replicas::find(config, partition, timeout)?;
    loop {
        let page: TradePage = replicas.post_json(&path, &query, TRADE_PAGE_TIMEOUT)?;
        page.sides.into_iter().try_for_each(&mut visit)?;
        let Some(next_index) = page.next_index else { return Ok(page.has_day_ended) };
        query.after_index = next_index;
    }
}
