//! `POST /operator-commands`, `POST /command-ids`, `GET /command-ages` and `GET /firm-risks`.

use super::{Answer, Api};
use axum::extract::State;
use axum::routing::{get, post};
use axum::{Json, Router};
use lotus_admin::{CommandAges, CommandReceipts, OperatorRequest};
use lotus_ledger::FirmRisk;
use lotus_node::RestrictionStatus;
use lotus_types::{CommandIds, CommandSubject, FirmId, PartitionId, RestrictionScope};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::{MutexGuard, PoisonError};

pub(super) fn create_routes() -> Router<Api> {
    Router::new()
        .route("/operator-commands", post(poll_command))
        .route("/command-ids", post(list_command_ids))
        .route("/command-ages", get(list_command_ages))
        .route("/restrictions", post(list_restrictions))
        .route("/firm-risks", get(list_firm_risks))
}

impl Api {
    pub(super) fn lock_receipts(&self) -> MutexGuard<'_, CommandReceipts> {
        self.command_receipts.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

async fn list_command_ages(State(api): State<Api>) -> Json<CommandAges> {
    Json(api.lock_receipts().list_ages())
}

async fn poll_command(
    State(api): State<Api>,
    Json(OperatorRequest { command, partitions, observed_ids }): Json<OperatorRequest>,
) -> Answer<Option<BTreeMap<PartitionId, u64>>> {
    tracing::info!(?command, "an operator sent a command");
    api.lock_receipts().record_request(command.command_id);
    let results = api.execute_on_shards(move |_, node| {
        node.poll_operator_command(command, &observed_ids, |id| partitions.contains(&id.0)).ok()
    });
    let counts: Option<Vec<_>> = results.await?.into_iter().collect();
    Ok(Json(counts.map(|counts| counts.into_iter().flatten().collect())))
}

async fn list_command_ids(
    State(api): State<Api>,
    Json(subject): Json<CommandSubject>,
) -> Answer<CommandIds> {
    let lists = api.execute_on_shards(move |_, node| node.list_command_ids(subject)).await?;
    Ok(Json(lists.into_iter().flatten().collect()))
}

async fn list_restrictions(
    State(api): State<Api>,
    Json(mut ids): Json<BTreeSet<(RestrictionScope, u64)>>,
) -> Answer<Vec<RestrictionStatus>> {
    // A restriction that is in force on one shard can be released on another.
    let lists = api.execute_on_shards(|_, node| node.list_restrictions(BTreeSet::new())).await?;
    ids.extend(lists.iter().flatten().map(|status| (status.scope, status.command_id)));
    let lists = api.execute_on_shards(|_, node| node.list_restrictions(ids)).await?;
    Ok(Json(RestrictionStatus::merge_lists(lists)))
}

async fn list_firm_risks(
    State(api): State<Api>,
) -> Answer<BTreeMap<PartitionId, BTreeMap<FirmId, FirmRisk>>> {
    let mut risks = BTreeMap::new();
    for status in api.fetch_status().await?.partitions {
        let (partition, mut firms, mut start) =
            (status.partition, BTreeMap::new(), Bound::Unbounded);
        while let Some(page) = api
            .execute_on_partition(partition, move |node| node.list_firm_risks(partition, start))
            .await?
        {
            let Some(&(last_firm, _)) = page.last() else {
                risks.insert(partition, firms);
                break;
            };
            start = Bound::Excluded(last_firm);
            firms.extend(page);
        }
    }
    Ok(Json(risks))
}
