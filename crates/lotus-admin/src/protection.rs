//! The operator's kill switch and mass cancel, across a whole cluster.

use crate::AdminClient;
use crate::broadcast::{NODE_TIMEOUT, call_all_nodes, retry_until};
use anyhow::{Context, Result, ensure};
use lotus_config::ClusterConfig;
use lotus_ledger::FirmRisk;
use lotus_node::OperatorCommand;
use lotus_types::{FirmId, OperatorAction, PartitionId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

/// The JSON body of `POST /operator-commands`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorRequest {
    /// What to do.
    pub command: OperatorCommand,
    /// Those that have not confirmed it. The others may have forgotten its id.
    pub partitions: Vec<u16>,
}

/// Merges the answers of all nodes until each of `partitions` has given one. `call` gets those
/// that have not.
fn collect_partitions<T: Send>(
    config: &ClusterConfig,
    partitions: Range<u16>,
    timeout: Duration,
    call: impl Fn(&AdminClient, &[u16]) -> Result<BTreeMap<PartitionId, T>> + Sync,
) -> Result<BTreeMap<PartitionId, T>> {
    let (mut answers, mut missing) = (BTreeMap::new(), Vec::from_iter(partitions));
    retry_until(timeout, || {
        answers.extend(
            call_all_nodes(config, NODE_TIMEOUT, |client| call(client, &missing))?
                .into_values()
                .flatten(),
        );
        missing.retain(|&partition| !answers.contains_key(&PartitionId(partition)));
        ensure!(missing.is_empty(), "all partitions but {missing:?} confirmed within {timeout:?}");
        Ok(())
    })?;
    Ok(answers)
}

/// Applies `action` once in every partition that it concerns, and returns the number of canceled orders.
pub fn execute_operator_action(
    config: &ClusterConfig,
    action: OperatorAction,
    timeout: Duration,
) -> Result<u64> {
    let command_id = getrandom::u64().map_err(anyhow::Error::msg)?;
    let command = OperatorCommand { command_id, action };
    let partitions = match action {
        OperatorAction::CancelOrder { symbol, .. }
        | OperatorAction::CancelListedOrder { symbol, .. }
        | OperatorAction::SetReferencePrice { symbol, .. }
        | OperatorAction::MassCancel { symbol: Some(symbol), .. } => {
            let PartitionId(id) = symbol.get_partition(config.partition_count);
            id..id + 1
        }
        _ => 0..config.partition_count,
    };
    let counts = collect_partitions::<u64>(config, partitions, timeout, |client, missing| {
        client.post_json(
            "/operator-commands",
            &OperatorRequest { command, partitions: missing.to_vec() },
        )
    })
    .context("the command is not confirmed, and may still take effect")?;
    Ok(counts.values().sum())
}

/// Returns each partition's kill switches, limits and traded notional values.
pub fn fetch_firm_risks(
    config: &ClusterConfig,
    timeout: Duration,
) -> Result<BTreeMap<PartitionId, BTreeMap<FirmId, FirmRisk>>> {
    collect_partitions(config, 0..config.partition_count, timeout, |client, _| {
        client.get_json("/firm-risks")
    })
}
