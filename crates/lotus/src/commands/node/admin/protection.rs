//! Kill switches, mass cancels, reference data and trades.

use super::{Api, ApiError, RunningNode};
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use lotus_control::{ChangeResponse, RecordPage, ReferenceVersions};
use lotus_types::{FirmId, PartitionId};
use lotus_venue::{FirmRisk, OperatorCommand, ReferenceChange, TradePage, TradeQuery};
use std::collections::BTreeMap;
use tokio::sync::{Semaphore, oneshot};

const RECORDS_PER_PAGE: usize = 256;

/// Bounds the trade queries in the node's job queue.
static TRADE_QUERY_PERMITS: Semaphore = Semaphore::const_new(2);

type Answer<T> = Result<Json<T>, ApiError>;

pub(super) fn create_routes() -> Router<Api> {
    Router::new()
        .route("/operator-commands", post(poll_command))
        .route("/firm-risks", get(list_firm_risks))
        .route("/reference/changes", post(submit_change))
        .route("/reference/versions", get(get_versions))
        .route("/reference/records/{after_version}", get(list_records))
        .route("/partitions/{partition}/trades", get(get_applied_index).post(query_trades))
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

async fn submit_change(
    State(api): State<Api>,
    Json(change): Json<ReferenceChange>,
) -> Answer<ChangeResponse> {
    tracing::info!(?change, "an operator sent a change of reference data");
    Ok(Json(match api.execute(|running| running.node.prepare_reference_change(change)).await? {
        Ok(change) => ChangeResponse::Committed(api.submit_change(change).await?),
        Err(error) => ChangeResponse::Rejected(error.to_string()),
    }))
}

async fn get_versions(State(api): State<Api>) -> Answer<ReferenceVersions> {
    let (node_version, partition_versions) =
        api.execute(|running| running.node.get_reference_versions()).await?;
    Ok(Json(ReferenceVersions { node_version, partition_versions }))
}

async fn list_records(
    State(api): State<Api>,
    Path(after_version): Path<u64>,
) -> Answer<RecordPage> {
    let list = move |running: &mut RunningNode| {
        running.node.list_reference_records(after_version, RECORDS_PER_PAGE)
    };
    let (records, version) = api.execute(list).await?;
    Ok(Json(RecordPage { records, version }))
}

fn create_unavailable_error(partition: PartitionId) -> ApiError {
    (
        StatusCode::SERVICE_UNAVAILABLE,
        format!("the node has no current replica of partition {partition}"),
    )
}

async fn get_applied_index(
    State(api): State<Api>,
    Path(partition): Path<PartitionId>,
) -> Answer<u64> {
    let index = api.execute(move |running| running.node.get_applied_index(partition)).await?;
    index.map(Json).ok_or_else(|| create_unavailable_error(partition))
}

async fn query_trades(
    State(api): State<Api>,
    Path(partition): Path<PartitionId>,
    Json(query): Json<TradeQuery>,
) -> Answer<TradePage> {
    let permit = TRADE_QUERY_PERMITS.acquire().await;
    let (sender, receiver) = oneshot::channel();
    let reply = move |result| drop((sender.send(result), permit));
    api.execute(move |running| running.node.query_trades(partition, query, reply)).await?;
    let result = receiver.await.map_err(|_| create_unavailable_error(partition))?;
    result.map(Json).map_err(|error| {
        let day_number = query.day_number;
        (StatusCode::SERVICE_UNAVAILABLE, format!("cannot replay day {day_number}: {error}"))
    })
}
