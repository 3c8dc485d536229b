//! The operator's kill switch and mass cancel, across a whole cluster.

use crate::broadcast::{NODE_TIMEOUT, call_all_nodes};
use crate::standby::retry_on_primary;
use crate::{AdminClient, fetch_command_ids};
use anyhow::{Result, ensure};
use lotus_config::ClusterConfig;
use lotus_ledger::FirmRisk;
use lotus_node::OperatorCommand;
use lotus_partition::MarketError;
use lotus_types::{CommandIds, FirmId, OperatorAction, PartitionId};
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
    /// What [`fetch_command_ids`] returned at the start of the command.
    pub observed_ids: CommandIds,
}

/// Merges the answers of all nodes until each of `partitions` has given one. `call` gets those
/// that have not, and returns `None` if another command has superseded this one.
pub(crate) fn collect_partitions<T: Send>(
    config: &ClusterConfig,
    partitions: Range<u16>,
    timeout: Duration,
    call: impl Fn(&AdminClient, &[u16]) -> Result<Option<BTreeMap<PartitionId, T>>> + Sync,
) -> Result<BTreeMap<PartitionId, T>> {
    let (mut answers, mut missing) = (BTreeMap::new(), Vec::from_iter(partitions));
    retry_on_primary(config, timeout, || {
        let responses = call_all_nodes(config, NODE_TIMEOUT, |client| call(client, &missing))?;
        let is_superseded = responses.values().any(Option::is_none);
        answers.extend(responses.into_values().flatten().flatten());
        missing.retain(|&partition| !answers.contains_key(&PartitionId(partition)));
        ensure!(
            missing.is_empty() || is_superseded,
            "all partitions but {missing:?} confirmed within {timeout:?}"
        );
        Ok(())
    })?;
    ensure!(missing.is_empty(), MarketError::Superseded);
    Ok(answers)
}

/// Applies `action` once in every partition that it concerns, and returns the number of canceled orders.
pub fn execute_operator_action(
    config: &ClusterConfig,
    action: OperatorAction,
    timeout: Duration,
) -> Result<u64> {
    let observed_ids = fetch_command_ids(config, action.get_subject())?;
    crate::standby::check_primary(config)?;
    execute_started_action(config, action, &observed_ids, timeout)
}

/// Like [`execute_operator_action`], for a command that has already read its `observed_ids`.
pub fn execute_started_action(
    config: &ClusterConfig,
    action: OperatorAction,
    observed_ids: &CommandIds,
    timeout: Duration,
) -> Result<u64> {
    let command_id = getrandom::u64().map_err(anyhow::Error::msg)?;
    let command = OperatorCommand { command_id, action };
    let partitions = match action {
        OperatorAction::CancelOrder { symbol, .. }
        | OperatorAction::CancelListedOrder { symbol, .. }
        | OperatorAction::CancelTracedOrder { symbol, .. }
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
            &OperatorRequest {
                command,
                partitions: missing.to_vec(),
                observed_ids: observed_ids.clone(),
            },
        )
    })
    .map_err(|error| {
        crate::admin::add_doubt_context(
            error,
            "the command is not confirmed, and may still take effect",
        )
    })?;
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
