//! The operator's kill switch, mass cancel, reference data and trades, across a whole cluster.

use crate::AdminClient;
use crate::admin::call_all_nodes;
use anyhow::{Context, Result, bail, ensure};
use lotus_config::ClusterConfig;
use lotus_types::{FirmId, OperatorAction, PartitionId};
use lotus_venue::{
    FirmRisk, OperatorCommand, ReferenceChange, ReferenceRecord, TradePage, TradeQuery, TradeSide,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

/// Short, so that a paused node does not delay a kill switch at its successor.
const NODE_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const TRADE_PAGE_TIMEOUT: Duration = Duration::from_secs(120);

/// The answer to `GET /reference/versions`.
#[derive(Serialize, Deserialize)]
pub struct ReferenceVersions {
    /// What the node's logins reflect.
    pub node_version: u64,
    /// What the partitions that it leads have committed.
    pub partition_versions: Vec<(PartitionId, u64)>,
}

/// The answer to `GET /reference/records/{after_version}`.
#[derive(Serialize, Deserialize)]
pub struct RecordPage {
    /// The next records.
    pub records: Vec<ReferenceRecord>,
    /// Where the next page starts. It equals `after_version` at the end.
    pub version: u64,
}

/// The answer to `POST /reference/changes`.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeResponse {
    /// The change has this version.
    Committed(u64),
    /// The change is invalid for this reason.
    Rejected(String),
}

/// Calls `attempt` until it succeeds, and returns its last error after `timeout`.
fn retry_until<T>(timeout: Duration, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let start = Instant::now();
    loop {
        match attempt() {
            Err(_) if start.elapsed() < timeout => std::thread::sleep(POLL_INTERVAL),
            result => return result,
        }
    }
}

/// Merges the answers of all nodes until every partition has given one.
fn collect_partitions<T: Send>(
    config: &ClusterConfig,
    timeout: Duration,
    call: impl Fn(&AdminClient) -> Result<BTreeMap<PartitionId, T>> + Sync,
) -> Result<BTreeMap<PartitionId, T>> {
    let mut answers = BTreeMap::new();
    retry_until(timeout, || {
        answers.extend(call_all_nodes(config, NODE_TIMEOUT, &call)?.into_values().flatten());
        let is_missing = |&partition: &u16| !answers.contains_key(&PartitionId(partition));
        let missing: Vec<_> = (0..config.partition_count).filter(is_missing).collect();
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
    let counts = collect_partitions::<u64>(config, timeout, |client| {
        client.post_json("/operator-commands", &command)
    })?;
    Ok(counts.values().sum())
}

/// Returns each partition's kill switches, limits and traded notional values.
pub fn fetch_firm_risks(
    config: &ClusterConfig,
    timeout: Duration,
) -> Result<BTreeMap<PartitionId, BTreeMap<FirmId, FirmRisk>>> {
    collect_partitions(config, timeout, |client| client.get_json("/firm-risks"))
}

/// Returns a client of a node that has the newest reference data.
fn find_newest_node(config: &ClusterConfig) -> Result<AdminClient> {
    let answers = call_all_nodes(config, NODE_TIMEOUT, |client| {
        let versions: ReferenceVersions = client.get_json("/reference/versions")?;
        Ok((versions.node_version, client.clone()))
    })?;
    let newest = answers.into_values().max_by_key(|(version, _)| *version);
    Ok(newest.context("no node answers")?.1.with_timeout(5 * NODE_TIMEOUT))
}

/// Returns every change that was made to the configured reference data, logins last.
pub fn fetch_reference_records(config: &ClusterConfig) -> Result<Vec<ReferenceRecord>> {
    let (client, mut records, mut version) = (find_newest_node(config)?, Vec::new(), 0);
    loop {
        let page: RecordPage = client.get_json(&format!("/reference/records/{version}"))?;
        records.extend(page.records);
        if std::mem::replace(&mut version, page.version) == page.version {
            records.sort_by_key(|record| matches!(record, ReferenceRecord::Login(..)));
            return Ok(records);
        }
    }
}

/// Commits `changes` in order, and waits until they are in effect in every partition and on every
/// node that answers. Returns the nodes that did not answer.
pub fn apply_reference_changes(
    config: &ClusterConfig,
    changes: &[ReferenceChange],
    timeout: Duration,
) -> Result<Vec<u16>> {
    let mut version = 0;
    for change in changes {
        let submit = || find_newest_node(config)?.post_json("/reference/changes", change);
        match retry_until(timeout, submit)
            .context("the change is not confirmed; repeating it is safe")?
        {
            ChangeResponse::Committed(committed) => version = committed,
            ChangeResponse::Rejected(reason) => bail!("{reason}"),
        }
    }
    let mut partitions: BTreeSet<_> = (0..config.partition_count).collect();
    retry_until(timeout, || {
        let answers = call_all_nodes(config, NODE_TIMEOUT, |client| {
            client.get_json::<ReferenceVersions>("/reference/versions")
        })?;
        for (partition, committed) in answers.values().flat_map(|answer| &answer.partition_versions)
        {
            partitions.retain(|&other| other != partition.0 || *committed < version);
        }
        let nodes = Vec::from_iter(answers.keys().filter(|&id| answers[id].node_version < version));
        ensure!(
            partitions.is_empty() && nodes.is_empty(),
            "the change is committed, but not yet in effect in partitions {partitions:?} and on \
             nodes {nodes:?}"
        );
        let members = crate::discover_nodes(config).into_iter();
        Ok(members.map(|node| node.id).filter(|id| !answers.contains_key(id)).collect())
    })
}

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
