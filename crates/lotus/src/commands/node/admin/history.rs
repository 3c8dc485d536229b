//! The requests that replay a partition's log in background jobs: trades, orders, traces, breaks.

use super::{Answer, Api, ApiError};
use crate::output::{create_order_view, create_trace_view};
use axum::extract::{Path, State};
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use lotus_admin::{
    BINARY_MEDIA_TYPE, BreakRequest, BreakResponse, MAX_ORDER_COUNT, OrderList,
    REPLAY_ERROR_PREFIX, StreamPage, TraceView,
};
use lotus_node::{Node, SiteRole};
use lotus_partition::{
    ArchivedTrades, BreakSearch, History, HistoryError, ListedOrder, ListedOrderSearch, OrderQuery,
    TraceQuery, TraceSearch, TradePage, TradeQuery, TradeSide, TradeState,
};
use lotus_runtime::JobQueue;
use lotus_types::{OperatorAction, PartitionId};
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::sync::{Mutex, Semaphore, oneshot};

/// Bounds the operators' jobs in the node's queue.
static JOB_PERMITS: Semaphore = Semaphore::const_new(2);
/// Bounds the traces, each of which holds a copy of its partition's state.
static TRACE_PERMITS: Semaphore = Semaphore::const_new(2);
static ARCHIVED_TRADES: Mutex<ArchivedTrades> = Mutex::const_new(ArchivedTrades::new());
const MAX_TRACE_RESULT_COUNT: usize = 100_000;
const MAX_BREAK_ATTEMPT_COUNT: usize = 200;
const BREAK_ATTEMPT_INTERVAL: Duration = Duration::from_millis(10);

pub(super) fn create_routes(partition_count: u16) -> Router<Api> {
    Router::new()
        .route("/stream", get(move || async move { Json(partition_count) }))
        .route("/stream/{partition}", post(query_stream))
        .route("/partitions/{partition}/trades", get(get_applied_index).post(query_trades))
        .route("/partitions/{partition}/orders", post(query_orders))
        .route("/partitions/{partition}/listed-order", post(query_listed_order))
        .route("/partitions/{partition}/traces", post(query_traces))
        .route("/partitions/{partition}/retained-traces", post(query_retained_traces))
        .route("/partitions/{partition}/broken-trades", post(break_trade))
}

impl Api {
    pub(super) async fn capture_history(
        &self,
        partition: PartitionId,
    ) -> Result<History, ApiError> {
        let history = self
            .execute_on_partition(partition, move |node| node.capture_history(partition))
            .await?;
        history.ok_or_else(|| create_replica_error(partition))
    }

    pub(super) async fn run_scan<R: Send + 'static>(
        &self,
        scan: impl FnOnce() -> Result<R, HistoryError> + Send + 'static,
    ) -> Result<R, ApiError> {
        let permit = JOB_PERMITS.acquire().await;
        self.run_job(JobQueue::Scan, move || (scan(), permit).0).await
    }

    /// The archive directory may hang, which must not stop the members' replays in the scan queue.
    async fn run_search_step<R: Send + 'static>(
        &self,
        reads_archive_directory: bool,
        step: impl FnOnce() -> Result<R, HistoryError> + Send + 'static,
    ) -> Result<R, ApiError> {
        match reads_archive_directory {
            true => self.run_job(JobQueue::Export, step).await,
            false => self.run_scan(step).await,
        }
    }

    async fn run_job<R: Send + 'static>(
        &self,
        queue: JobQueue,
        scan: impl FnOnce() -> Result<R, HistoryError> + Send + 'static,
    ) -> Result<R, ApiError> {
        let (sender, receiver) = oneshot::channel();
        let job = move || drop(sender.send(scan().map_err(|error| error.to_string())));
        self.execute(move |running| running.node.spawn_scan(queue, job)).await?;
        let result = receiver.await.unwrap_or_else(|_| Err("the job panicked".to_owned()));
        result.map_err(create_replay_error)
    }
}

fn create_replica_error(partition: PartitionId) -> ApiError {
    let message = format!("the node has no current replica of partition {partition}");
    (StatusCode::SERVICE_UNAVAILABLE, message)
}

fn create_replay_error(cause: impl std::fmt::Display) -> ApiError {
    (StatusCode::SERVICE_UNAVAILABLE, format!("{REPLAY_ERROR_PREFIX}: {cause}"))
}

async fn get_applied_index(
    State(api): State<Api>,
    Path(partition): Path<PartitionId>,
) -> Answer<u64> {
    if api.execute_on_partition(partition, |node| node.poll_disk_hang()).await? {
        return Err((StatusCode::SERVICE_UNAVAILABLE, "the node's disk hangs".to_owned()));
    }
    Ok(Json(api.capture_history(partition).await?.get_last_index()))
}

async fn query_trades(
    State(api): State<Api>,
    Path(partition): Path<PartitionId>,
    headers: HeaderMap,
    Json(query): Json<TradeQuery>,
) -> Result<Response, ApiError> {
    let history = api.capture_history(partition).await?;
    let page = find_trades(&api, partition, history, query).await?;
    run_encoder(move || encode_page(&headers, &page, &page.sides)).await
}

/// Encoding a full page takes long enough to delay a kill switch on the server's only thread.
async fn run_encoder(
    encode: impl FnOnce() -> Response + Send + 'static,
) -> Result<Response, ApiError> {
    let result = tokio::task::spawn_blocking(encode).await;
    result.map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))
}

/// Writing and parsing JSON takes three times as long as finding the trades. `sides` are those of `page`.
fn encode_page(headers: &HeaderMap, page: &impl serde::Serialize, sides: &[TradeSide]) -> Response {
    let accepted_types = headers.get(ACCEPT).and_then(|value| value.to_str().ok()).unwrap_or("");
    if accepted_types.split(',').all(|media_type| media_type.trim() != BINARY_MEDIA_TYPE) {
        return Json(page).into_response();
    }
    let symbols = sides.iter().map(|side| side.execution.report.symbol);
    let long_symbols = BTreeSet::from_iter(symbols.filter(|symbol| symbol.has_long_name()));
    // A name that was never listed comes from a member, who can choose two with the same key.
    let listed_symbols = long_symbols.iter().filter(|symbol| !symbol.lacks_name());
    let names = Vec::from_iter(listed_symbols.map(ToString::to_string));
    let mut body = Vec::new();
    lotus_types::append_encoded(&mut body, &(names, page));
    ([(CONTENT_TYPE, BINARY_MEDIA_TYPE)], body).into_response()
}

async fn query_stream(
    State(api): State<Api>,
    Path(partition): Path<PartitionId>,
    headers: HeaderMap,
    Json(query): Json<TradeQuery>,
) -> Result<Response, ApiError> {
    let read_state = move |node: &Node| {
        (
            node.find_site_role().is_none_or(|role| role == SiteRole::Primary)
                && !node.is_waiting_for_site(),
            node.is_partition_trading(partition),
            node.capture_history(partition),
        )
    };
    let (is_primary, is_trading, history) = api.execute_on_partition(partition, read_state).await?;
    // A standby site can fall behind without limit, and a superseded one has trades that are void. A
    // site that waits at its start may be superseded.
    if !is_primary {
        let message = "this site does not trade; list the admin addresses of the primary site too";
        return Err((StatusCode::SERVICE_UNAVAILABLE, message.to_owned()));
    }
    let history = history.ok_or_else(|| create_replica_error(partition))?;
    let identity = history.create_identity().ok_or_else(|| {
        (StatusCode::SERVICE_UNAVAILABLE, format!("partition {partition} is starting a generation"))
    })?;
    let current_day = identity.day_number;
    let day_number = if query.day_number == 0 { current_day } else { query.day_number };
    // A day is in the future if this replica lags, or a restore has discarded the end of the last.
    let page = match query.day_number == 0 || day_number > current_day {
        true => {
            TradePage { sides: Vec::new(), next_index: None, last_index: 0, has_day_ended: false }
        }
        false => find_trades(&api, partition, history, query).await?,
    };
    let page = StreamPage { day_number, history: identity, page, may_lag: !is_trading };
    run_encoder(move || encode_page(&headers, &page, &page.page.sides)).await
}

async fn find_trades(
    api: &Api,
    partition: PartitionId,
    history: History,
    query: TradeQuery,
) -> Result<TradePage, ApiError> {
    let (result, history) = api.run_scan(move || Ok((history.find_trades(query), history))).await?;
    if !matches!(result, Err(HistoryError::Expired(_))) || !history.has_archive_directory() {
        if let Ok(mut archived_trades) = ARCHIVED_TRADES.try_lock() {
            archived_trades.discard_replay(partition, query);
        }
        return result.map_err(create_replay_error);
    }
    let mut archived_trades = ARCHIVED_TRADES.lock().await;
    api.run_search_step(true, move || archived_trades.find_trades((partition, &history), query))
        .await
}

async fn query_orders(
    State(api): State<Api>,
    Path(partition): Path<PartitionId>,
    Json(mut query): Json<OrderQuery>,
) -> Answer<OrderList> {
    query.max_count = query.max_count.min(MAX_ORDER_COUNT);
    let history = api.capture_history(partition).await?;
    let log_index = history.get_last_index();
    let (orders, total_count) = api.run_scan(move || history.find_open_orders(query)).await?;
    let orders = orders.iter().map(|order| create_order_view(order, log_index)).collect();
    Ok(Json(OrderList { orders, total_count }))
}

/// Answers with the action that cancels `order`, or with null if it has ended.
async fn query_listed_order(
    State(api): State<Api>,
    Path(partition): Path<PartitionId>,
    Json(order): Json<ListedOrder>,
) -> Answer<Option<OperatorAction>> {
    let _permit = TRACE_PERMITS.acquire().await;
    let mut search = ListedOrderSearch::new(api.capture_history(partition).await?, order);
    loop {
        let result;
        (result, search) = api.run_scan(move || Ok((search.run_step()?, search))).await?;
        if let Some(action) = result {
            return Ok(Json(action));
        }
    }
}

async fn query_retained_traces(
    State(mut api): State<Api>,
    partition: Path<PartitionId>,
    query: Json<TraceQuery>,
) -> Answer<Vec<TraceView>> {
    api.archive_directory = None;
    query_traces(State(api), partition, query).await
}

async fn query_traces(
    State(api): State<Api>,
    Path(partition): Path<PartitionId>,
    Json(query): Json<TraceQuery>,
) -> Answer<Vec<TraceView>> {
    let _permit = TRACE_PERMITS.acquire().await;
    let mut search = TraceSearch::new(api.capture_history(partition).await?, query);
    if let Some(directory) = api.archive_directory.clone() {
        search.set_archive_directory(directory, partition);
    }
    while search.count_results() <= MAX_TRACE_RESULT_COUNT {
        let traces;
        let reads_archive_directory = search.reads_archive_directory();
        let step = move || Ok((search.run_step()?, search));
        (traces, search) = api.run_search_step(reads_archive_directory, step).await?;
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

async fn break_trade(
    State(api): State<Api>,
    Path(partition): Path<PartitionId>,
    Json(request): Json<BreakRequest>,
) -> Answer<BreakResponse> {
    tracing::info!(?request, "an operator breaks a trade");
    let _permit = TRACE_PERMITS.acquire().await;
    let (mut search, mut attempt_count) =
        (BreakSearch::new(request.symbol, request.trade_sequence), 0);
    if let Some(directory) = api.archive_directory.clone() {
        let history = api.capture_history(partition).await?;
        search.set_part_reader(move |day_number| {
            history.open_archived_parts(&directory, partition, day_number)
        });
    }
    loop {
        let state;
        let history = api.capture_history(partition).await?;
        let reads_archive_directory = search.reads_archive_directory();
        let step = move || Ok((search.run_step(&history)?, search));
        (state, search) = api.run_search_step(reads_archive_directory, step).await?;
        let command = match state {
            None => continue,
            Some(TradeState::Missing) => return Ok(Json(BreakResponse::Missing)),
            Some(TradeState::BeforeGeneration) => return Ok(Json(BreakResponse::BeforeGeneration)),
            Some(TradeState::Expired) => return Ok(Json(BreakResponse::Expired)),
            Some(TradeState::Broken) => {
                let parties = search.get_sides().iter().map(Into::into).collect();
                return Ok(Json(BreakResponse::Broken(parties)));
            }
            Some(_) if attempt_count == MAX_BREAK_ATTEMPT_COUNT => {
                return Ok(Json(BreakResponse::Busy));
            }
            Some(TradeState::Standing(command)) => command,
        };
        attempt_count += 1;
        if !api
            .execute_on_partition(partition, move |node| {
                node.propose_trade_break(partition, command)
            })
            .await?
        {
            return Err((
                StatusCode::SERVICE_UNAVAILABLE,
                format!("the node does not lead partition {partition}"),
            ));
        }
        tokio::time::sleep(BREAK_ATTEMPT_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sends_a_binary_page_only_to_a_client_of_the_same_release() {
        for (accepted_types, expected) in [
            (format!("{BINARY_MEDIA_TYPE}, */*"), BINARY_MEDIA_TYPE),
            (format!("{BINARY_MEDIA_TYPE}1, */*"), "application/json"),
            ("*/*".to_owned(), "application/json"),
        ] {
            let headers = HeaderMap::from_iter([(ACCEPT, accepted_types.parse().unwrap())]);

            assert_eq!(encode_page(&headers, &7, &[]).headers()[CONTENT_TYPE], expected);
        }
    }
}
