//! `POST /operator-commands` and `GET /firm-risks`: kill switches and mass cancels.

use super::{Answer, Api};
use axum::extract::State;
use axum::routing::{get, post};
use axum::{Json, Router};
use lotus_ledger::FirmRisk;
use lotus_node::OperatorCommand;
use lotus_types::{FirmId, PartitionId};
use std::collections::BTreeMap;

pub(super) fn create_routes() -> Router<Api> {
    Router::new()
        .route("/operator-commands", post(poll_command))
        .route("/firm-risks", get(list_firm_risks))
}

async fn poll_command(
    State(api): State<Api>,
    Json(command): Json<OperatorCommand>,
) -> Answer<BTreeMap<PartitionId, u64>> {
    tracing::info!(?command, "an operator sent a command");
    api.execute(move |running| running.node.poll_operator_command(command)).await.map(Json)
}

async fn list_firm_risks(
    State(api): State<Api>,
) -> Answer<BTreeMap<PartitionId, BTreeMap<FirmId, FirmRisk>>> {
    api.execute(|running| running.node.list_firm_risks()).await.map(Json)
}
