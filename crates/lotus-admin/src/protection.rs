//! The operator's kill switch and mass cancel, across a whole cluster.

use crate::AdminClient;
use crate::broadcast::{NODE_TIMEOUT, call_all_nodes, retry_until};
use anyhow::{Context, Result, ensure};
use lotus_config::ClusterConfig;
use lotus_ledger::FirmRisk;
use lotus_node::OperatorCommand;
use lotus_types::{FirmId, OperatorAction, PartitionId};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

/// Merges the answers of all nodes until each of `partitions` has given one.
fn collect_partitions<T: Send>(
    config: &ClusterConfig,
    partitions: Range<u16>,
    timeout: Duration,
    call: impl Fn(&AdminClient) -> Result<BTreeMap<PartitionId, T>> + Sync,
) -> Result<BTreeMap<PartitionId, T>> {
    let mut answers = BTreeMap::new();
    retry_until(timeout, || {
        answers.extend(call_all_nodes(config, NODE_TIMEOUT, &call)?.into_values().flatten());
        let is_missing = |&partition: &u16| !answers.contains_key(&PartitionId(partition));
        let missing: Vec<_> = partitions.clone().filter(is_missing).collect();
        ensure!(missing.is_empty(), "all partitions but {missing:?} confirmed within {timeout:?}");
        Ok(())
    })?;
    Ok(answers)
}

/// Applies `action` once in every partition, and returns the number of canceled orders.
pub fn execute_operator_action(
    config: &ClusterConfig,
    action: OperatorAction,
    timeout: Duration,
) -> Result<u64> {
    let command_id = getrandom::u64().map_err(anyhow::Error::msg)?;
    let command = OperatorCommand { command_id, action };
    let partitions = match action {
        OperatorAction::CancelOrder { symbol, .. } => {
            let PartitionId(id) = symbol.get_partition(config.partition_count);
            id..id + 1
        }
        _ => 0..config.partition_count,
    };
    let counts = collect_partitions::<u64>(config, partitions, timeout, |client| {
        client.post_json("/operator-commands", &command)
    })
    .context("the command is not confirmed, and may still take effect")?;
    Ok(counts.values().sum())
}

/// Returns each partition's kill switches, limits and traded notional values.
pub fn fetch_firm_risks(
    config: &ClusterConfig,
    timeout: Duration,
) -> Result<BTreeMap<PartitionId, BTreeMap<FirmId, FirmRisk>>> {
    collect_partitions(config, 0..config.partition_count, timeout, |client| {
        client.get_json("/firm-risks")
    })
}
