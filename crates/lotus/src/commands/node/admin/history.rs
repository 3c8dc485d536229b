//! The queries that replay a partition's log in background jobs: trades, open orders and traces.

use super::{Answer, Api, ApiError};
use crate::output::{create_order_view, create_trace_view};
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use lotus_admin::{MAX_ORDER_COUNT, OrderList, TraceView};
use lotus_partition::{
    History, HistoryError, OrderQuery, TraceQuery, TraceSearch, TradePage, TradeQuery,
};
use lotus_types::PartitionId;
use tokio::sync::{Semaphore, oneshot};

/// Bounds the operators' jobs in the node's queue.
static JOB_PERMITS: Semaphore = Semaphore::const_new(2);
/// Bounds the traces, each of which holds a copy of its partition's state.
static TRACE_PERMITS: Semaphore = Semaphore::const_new(2);
const MAX_TRACE_RESULT_COUNT: usize = 100_000;

pub(super) fn create_routes() -> Router<Api> {
    Router::new()
        .route("/partitions/{partition}/trades", get(get_applied_index).post(query_trades))
        .route("/partitions/{partition}/orders", post(query_orders))
        .route("/partitions/{partition}/traces", post(query_traces))
}

impl Api {
    async fn capture_history(&self, partition: PartitionId) -> Result<History, ApiError> {
        let history = self.execute(move |running| running.node.capture_history(partition)).await?;
        let message = format!("the node has no current replica of partition {partition}");
        history.ok_or((StatusCode::SERVICE_UNAVAILABLE, message))
    }

    async fn run_scan<R: Send + 'static>(
        &self,
        scan: impl FnOnce() -> Result<R, HistoryError> + Send + 'static,
    ) -> Result<R, ApiError> {
        let permit = JOB_PERMITS.acquire().await;
        let (sender, receiver) = oneshot::channel();
        let job = move || drop((sender.send(scan().map_err(|error| error.to_string())), permit));
        self.execute(|running| running.node.spawn_scan(job)).await?;
        let result = receiver.await.unwrap_or_else(|_| Err("the job panicked".to_owned()));
        result.map_err(|cause| {
            (StatusCode::SERVICE_UNAVAILABLE, format!("cannot replay the journal: {cause}"))
        })
    }
}

async fn get_applied_index(
    State(api): State<Api>,
    Path(partition): Path<PartitionId>,
) -> Answer<u64> {
    Ok(Json(api.capture_history(partition).await?.get_last_index()))
}

async fn query_trades(
    State(api): State<Api>,
    Path(partition): Path<PartitionId>,
    Json(query): Json<TradeQuery>,
) -> Answer<TradePage> {
    let history = api.capture_history(partition).await?;
    api.run_scan(move || history.find_trades(query)).await.map(Json)
}

async fn query_orders(
    State(api): State<Api>,
    Path(partition): Path<PartitionId>,
    Json(mut query): Json<OrderQuery>,
) -> Answer<OrderList> {
    query.max_count = query.max_count.min(MAX_ORDER_COUNT);
    let history = api.capture_history(partition).await?;
    let (orders, total_count) = api.run_scan(move || history.find_open_orders(query)).await?;
    Ok(Json(OrderList { orders: orders.iter().map(create_order_view).collect(), total_count }))
}

async fn query_traces(
    State(api): State<Api>,
    Path(partition): Path<PartitionId>,
    Json(query): Json<TraceQuery>,
) -> Answer<Vec<TraceView>> {
    let _permit = TRACE_PERMITS.acquire().await;
    let mut search = TraceSearch::new(api.capture_history(partition).await?, query);
    while search.count_results() <= MAX_TRACE_RESULT_COUNT {
        let traces;
        (traces, search) = api.run_scan(move || Ok((search.run_step()?, search))).await?;
        if let Some(traces) = traces {
            return Ok(Json(traces.iter().map(create_trace_view).collect()));
        }
    }
    let message = format!(
        "the id selects more than {MAX_TRACE_RESULT_COUNT} reports; name the symbol and the \
         session, or run `lotus journal trace` on a backup"
    );
    Err((StatusCode::UNPROCESSABLE_ENTITY, message))
}
