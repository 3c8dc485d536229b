//! The searches for connections and orders. They run when the operator asks, and are not cached.

use crate::{ApiError, Console, run_blocking};
use anyhow::{Context, Result, ensure};
use axum::extract::State;
use axum::routing::post;
use axum::{Json, Router};
use lotus_admin::{
    Directory, OrderList, OrderView, QueryTimeouts, fetch_connections, fetch_open_orders,
    fetch_traces,
};
use lotus_partition::{OrderQuery, TraceFilter};
use lotus_types::{FirmId, SessionId, Symbol};
use serde::Deserialize;
use serde_json::{Value, json};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

pub(crate) const SEARCH_TIMEOUT: Duration = Duration::from_secs(60);
/// A failover takes less than a second, so a longer wait for a replica would only hide an outage.
const QUERY_TIMEOUTS: QueryTimeouts =
    QueryTimeouts { replica_timeout: Duration::from_secs(3), answer_timeout: SEARCH_TIMEOUT };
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

/// A symbol that may be unlisted, and so must not reserve its key in a node's process.
struct UntrustedSymbol(Symbol);

impl FromStr for UntrustedSymbol {
    type Err = <Symbol as FromStr>::Err;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Symbol::parse_untrusted(text).map(Self)
    }
}

fn parse_field<T: FromStr>(name: &str, text: &str) -> Result<Option<T>> {
    let parse = || text.parse().ok().with_context(|| format!("{text:?} is not a valid {name}."));
    (!text.is_empty()).then(parse).transpose()
}

impl Console {
    fn execute_search(&self, Search { kind, firm, session, symbol, id }: Search) -> Result<Value> {
        let firm = parse_field("firm id", &firm)?.map(FirmId);
        let session = parse_field("session id", &session)?.map(SessionId);
        let symbol = parse_field("symbol", &symbol)?.map(|UntrustedSymbol(symbol)| symbol);
        Ok(match kind {
            SearchKind::Connections => json!(fetch_connections(&self.config, firm, session)?),
            SearchKind::Orders => {
                let query = OrderQuery { firm, session, symbol, max_count: MAX_ORDER_COUNT };
                json!(self.search_orders(query, &id)?)
            }
            SearchKind::Traces => {
                ensure!(!id.is_empty(), "A trace needs an order id, a ClOrdID or an OrderID.");
                let filter = TraceFilter { id: id.clone(), symbol, session };
                let (mut traces, archive_error) =
                    fetch_traces(&self.config, filter, None, QUERY_TIMEOUTS)?;
                // The page cannot mark a trace as incomplete.
                archive_error.map_or(Ok(()), Err)?;
                if let Some(firm) = firm {
                    let directory = Directory::fetch_with_logins(&self.config)?;
                    directory.find_firm(firm)?;
                    traces.retain(|trace| directory.find_session_firm(trace.session) == Some(firm));
                    ensure!(
                        !traces.is_empty(),
                        "Firm {firm} has no order {id:?} in the searched history."
                    );
                }
                json!(traces)
            }
        })
    }

    /// An `id` that is not empty selects by order id, `ClOrdID` or `OrderID`.
    fn search_orders(&self, query: OrderQuery, id: &str) -> Result<OrderList> {
        if id.is_empty() {
            return fetch_open_orders(&self.config, query, QUERY_TIMEOUTS);
        }
        let max_count = lotus_admin::MAX_ORDER_COUNT;
        let OrderList { mut orders, total_count } =
            fetch_open_orders(&self.config, OrderQuery { max_count, ..query }, QUERY_TIMEOUTS)?;
        ensure!(
            total_count <= max_count,
            "An id can be searched in at most {max_count} orders; give a symbol, firm or session too."
        );
        orders.retain(|OrderView { order_id, client_order_id, venue_order_id, .. }| {
            client_order_id.iter().chain(venue_order_id).chain([order_id]).any(|name| name == id)
        });
        let total_count = orders.len();
        orders.truncate(query.max_count);
        Ok(OrderList { orders, total_count })
    }
}
