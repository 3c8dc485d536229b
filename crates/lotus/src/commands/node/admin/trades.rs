//! `GET` and `POST /partitions/{partition}/trades`.

use super::{Answer, Api, ApiError};
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use lotus_partition::{TradePage, TradeQuery};
use lotus_types::PartitionId;
use tokio::sync::{Semaphore, oneshot};

/// Bounds the trade queries in the node's job queue.
static TRADE_QUERY_PERMITS: Semaphore = Semaphore::const_new(2);

pub(super) fn create_routes() -> Router<Api> {
    Router::new().route("/partitions/{partition}/trades", get(get_applied_index).post(query_trades))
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
