//! `POST /operator-commands`, `POST /command-ids` and `GET /firm-risks`.

use super::{Answer, Api};
use axum::extract::State;
use axum::routing::{get, post};
use axum::{Json, Router};
use lotus_admin::OperatorRequest;
use lotus_ledger::FirmRisk;
use lotus_node::RestrictionStatus;
use lotus_types::{CommandIds, CommandSubject, FirmId, PartitionId, RestrictionScope};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

pub(super) fn create_routes() -> Router<Api> {
    Router::new()
        .route("/operator-commands", post(poll_command))
        .route("/command-ids", post(list_command_ids))
        .route("/restrictions", post(list_restrictions))
        .route("/firm-risks", get(list_firm_risks))
}

async fn poll_command(
    State(api): State<Api>,
    Json(OperatorRequest { command, partitions, observed_ids }): Json<OperatorRequest>,
) -> Answer<Option<BTreeMap<PartitionId, u64>>> {
    tracing::info!(?command, "an operator sent a command");
    api.execute(move |running| {
        running
            .node
            .poll_operator_command(command, &observed_ids, |id| partitions.contains(&id.0))
            .ok()
    })
    .await
    .map(Json)
}

async fn list_command_ids(
    State(api): State<Api>,
    Json(subject): Json<CommandSubject>,
) -> Answer<CommandIds> {
    api.execute(move |running| running.node.list_command_ids(subject)).await.map(Json)
}

async fn list_restrictions(
    State(api): State<Api>,
    Json(ids): Json<BTreeSet<(RestrictionScope, u64)>>,
) -> Answer<Vec<RestrictionStatus>> {
    api.execute(move |running| running.node.list_restrictions(ids)).await.map(Json)
}

async fn list_firm_risks(
    State(api): State<Api>,
) -> Answer<BTreeMap<PartitionId, BTreeMap<FirmId, FirmRisk>>> {
    let mut risks = BTreeMap::new();
    for status in api.execute(|running| running.node.get_status().partitions).await? {
        let (partition, mut firms, mut start) =
            (status.partition, BTreeMap::new(), Bound::Unbounded);
        while let Some(page) =
            api.execute(move |running| running.node.list_firm_risks(partition, start)).await?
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
