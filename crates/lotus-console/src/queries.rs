//! The requests that read the cluster.

use crate::cache::Cache;
use crate::{ApiError, Console, run_blocking};
use anyhow::{Context, Result};
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::post;
use axum::{Json, Router};
use lotus_admin::{AdminClient, InstrumentQuery, InstrumentView, MAX_RECENT_TRADE_COUNT};
use lotus_runtime::{ChildPage, ChildQuery};
use lotus_types::Symbol;
use serde::Deserialize;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// After this, the book is shown with only the trades that the node has in memory.
const REPLAY_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct QueryCaches {
    instruments: Cache<Symbol, InstrumentView, 16>,
    child_pages: Cache<ChildRequest, ChildPage, 128>,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
struct ChildRequest {
    node: u16,
    query: ChildQuery,
}

pub(crate) fn create_routes() -> Router<Arc<Console>> {
    Router::new()
        .route("/overview", post(get_overview))
        .route("/symbols", post(list_symbols))
        .route("/instrument", post(read_instrument))
        .route("/children", post(list_children))
}

async fn get_overview(State(console): State<Arc<Console>>) -> impl IntoResponse {
    let overview = console.wait_for_snapshot().await.overview.clone();
    ([(header::CONTENT_TYPE, "application/json")], overview)
}

async fn list_symbols(State(console): State<Arc<Console>>) -> impl IntoResponse {
    Json(&console.wait_for_snapshot().await.symbols.by_partition).into_response()
}

async fn list_children(
    State(console): State<Arc<Console>>,
    Json(request): Json<ChildRequest>,
) -> Result<Json<ChildPage>, ApiError> {
    let snapshot = console.wait_for_snapshot().await;
    let page = run_blocking(console.query_permits.clone(), move || {
        let client = snapshot.node_clients.get(&request.node);
        let client = client.with_context(|| format!("Node {} does not answer.", request.node))?;
        console.caches.child_pages.get_or_fetch(request.clone(), Instant::now(), |_| {
            client.post_json("/processes/children", &request.query)
        })
    });
    page.await.map(Json)
}

async fn read_instrument(
    State(console): State<Arc<Console>>,
    Json(symbol): Json<String>,
) -> Result<Json<InstrumentView>, ApiError> {
    let snapshot = console.wait_for_snapshot().await;
    let view = run_blocking(console.query_permits.clone(), move || {
        let symbol = Symbol::parse_untrusted(&symbol)?;
        let partition = symbol.get_partition(console.config.partition_count);
        let client =
            snapshot.leaders.get(&partition.0).and_then(|id| snapshot.node_clients.get(id));
        let client = client.with_context(|| format!("Partition {partition} has no leader."))?;
        let fetch = |previous| fetch_instrument(client, symbol, previous);
        console.caches.instruments.get_or_fetch(symbol, Instant::now(), fetch)
    });
    view.await.map(Json)
}

/// Asks only for the trades since `previous`, so that the node reads each feed message once.
fn fetch_instrument(
    client: &AdminClient,
    symbol: Symbol,
    previous: Option<InstrumentView>,
) -> Result<InstrumentView> {
    let (after_feed_number, mut old_trades) =
        previous.map(|view| (view.feed_number, view.trades)).unwrap_or_default();
    let query =
        InstrumentQuery { symbol: symbol.to_string(), after_feed_number, replays_log: false };
    let mut view: InstrumentView = client.post_json("/instrument", &query)?;
    if view.needs_replay {
        let query = InstrumentQuery { replays_log: true, ..query };
        view = client
            .clone()
            .with_timeout(REPLAY_TIMEOUT)
            .post_json("/instrument", &query)
            .unwrap_or(view);
    }
    // A replica that is behind the previous one will report these again.
    old_trades.retain(|trade| view.is_contiguous && trade.feed_number <= view.feed_number);
    old_trades.retain(|trade| !view.broken_sequences.contains(&trade.sequence));
    view.trades.extend(old_trades);
    view.trades.truncate(MAX_RECENT_TRADE_COUNT);
    Ok(view)
}
