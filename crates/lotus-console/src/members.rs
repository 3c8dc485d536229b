//! The searches for connections and orders. They run when the operator asks, and are not cached.

use crate::{ApiError, Console, run_blocking};
use anyhow::{Context, Result, ensure};
use axum::extract::State;
use axum::routing::post;
use axum::{Json, Router};
use lotus_admin::{fetch_connections, fetch_open_orders, fetch_traces};
use lotus_partition::{OrderQuery, TraceFilter};
use lotus_types::{FirmId, SessionId};
use serde::Deserialize;
use serde_json::{Value, json};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

pub(crate) const SEARCH_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_ORDER_COUNT: usize = 500;

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum SearchKind {
    Connections,
    Orders,
    Traces,
}

/// The form as it was typed. An empty field selects everything.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Search {
    kind: SearchKind,
    firm: String,
    session: String,
    symbol: String,
    id: String,
}

pub(crate) fn create_routes() -> Router<Arc<Console>> {
    Router::new().route("/search", post(handle_search))
}

async fn handle_search(
    State(console): State<Arc<Console>>,
    Json(search): Json<Search>,
) -> Result<Json<Value>, ApiError> {
    let permits = console.search_permits.clone();
    run_blocking(permits, move || console.execute_search(search)).await.map(Json)
}

fn parse_field<T: FromStr>(name: &str, text: &str) -> Result<Option<T>> {
    let parse = || text.parse().ok().with_context(|| format!("{text:?} is not a valid {name}."));
    (!text.is_empty()).then(parse).transpose()
}

impl Console {
    fn execute_search(&self, Search { kind, firm, session, symbol, id }: Search) -> Result<Value> {
        let firm = parse_field("firm id", &firm)?.map(FirmId);
        let session = parse_field("session id", &session)?.map(SessionId);
        let symbol = parse_field("symbol", &symbol)?;
        Ok(match kind {
            SearchKind::Connections => json!(fetch_connections(&self.config, firm, session)?),
            SearchKind::Orders => {
                let query = OrderQuery { firm, session, symbol, max_count: MAX_ORDER_COUNT };
                json!(fetch_open_orders(&self.config, query, SEARCH_TIMEOUT)?)
            }
            SearchKind::Traces => {
                ensure!(!id.is_empty(), "A trace needs an order id, a ClOrdID or an OrderID.");
                let filter = TraceFilter { id, symbol, session };
                json!(fetch_traces(&self.config, filter, None, SEARCH_TIMEOUT)?)
            }
        })
    }
}
