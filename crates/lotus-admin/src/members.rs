//! Reads the members' connections and orders from a running cluster.

use crate::broadcast::call_all_nodes;
use crate::replicas::Replicas;
use crate::{
    Directory, check_action, discover_nodes, execute_operator_action, fetch_market_status,
    map_concurrently,
};
use anyhow::{Context, Result, ensure};
use lotus_config::ClusterConfig;
use lotus_node::ConnectionView;
use lotus_partition::{ListedOrder, OrderQuery, OrderState, TraceFilter, TraceQuery};
use lotus_types::{FirmId, OperatorAction, OrderId, PartitionId, SessionId, Symbol};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::time::Duration;

/// The most orders in an [`OrderList`].
pub const MAX_ORDER_COUNT: usize = 100_000;
const CONCURRENT_PARTITION_COUNT: usize = 8;
const CONNECTIONS_TIMEOUT: Duration = Duration::from_secs(5);

/// How long a query waits for each partition.
#[derive(Clone, Copy)]
pub struct QueryTimeouts {
    /// For a replica that follows a live leader.
    pub replica_timeout: Duration,
    /// For that replica's answer, which can take a long replay.
    pub answer_timeout: Duration,
}

impl From<Duration> for QueryTimeouts {
    fn from(timeout: Duration) -> Self {
        Self { replica_timeout: timeout, answer_timeout: timeout }
    }
}

/// The order-entry connections of a cluster.
#[derive(Clone, Debug, Serialize)]
pub struct ConnectionList {
    /// By session.
    pub connections: Vec<ConnectionView>,
    /// The nodes whose connections are missing.
    pub unanswered_nodes: Vec<u16>,
}

/// The open orders that a query selects.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct OrderList {
    /// By partition and instrument, and then in priority order.
    pub orders: Vec<OrderView>,
    /// It includes the orders beyond the query's `max_count`.
    pub total_count: usize,
}

/// An open order. Numbers that may exceed 53 bits are decimal text.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OrderView {
    /// The instrument.
    pub symbol: String,
    /// The owner's firm.
    pub firm: FirmId,
    /// The owner.
    pub session: SessionId,
    /// The number by which the book knows it.
    pub order_id: String,
    /// The sequence number of the event that gave it its queue position, apart from refills.
    pub reference: lotus_types::Sequence,
    /// The last entry of its partition's log that the listing reflects. A node of 0.4.0 gives 0.
    #[serde(default)]
    pub log_index: u64,
    /// FIX's `ClOrdID`.
    pub client_order_id: Option<String>,
    /// FIX's `OrderID`.
    pub venue_order_id: Option<String>,
    /// FIX's `Account`.
    pub account: Option<String>,
    /// `buy` or `sell`.
    pub side: String,
    /// The limit and stop prices as text for a table, which commands of 0.4.0 also read.
    pub price: String,
    /// `None` for a market order. A node of 0.4.0 omits this field and the next two.
    #[serde(default)]
    pub limit_price: Option<String>,
    /// That of a stop order that has not been triggered.
    #[serde(default)]
    pub stop_price: Option<String>,
    /// As in a report.
    #[serde(default)]
    pub time_in_force: Option<String>,
    /// That of a good-till-date order.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expire_date: Option<String>,
    /// Including any hidden part.
    pub open_quantity: String,
    /// Also under earlier order ids.
    pub executed_quantity: String,
}

/// The life of one order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TraceView {
    /// The instrument.
    pub symbol: String,
    /// The owner.
    pub session: SessionId,
    /// FIX's `OrderID`.
    pub venue_order_id: Option<String>,
    /// The state after the last event.
    pub state: OrderState,
    /// Whether the order is older than the searched history, so that its first events are missing.
    pub is_carried: bool,
    /// Its reports, each with a `time` and a `description`.
    pub events: Vec<serde_json::Value>,
}

/// Returns the connections that match every filter that is given.
pub fn fetch_connections(
    config: &ClusterConfig,
    firm: Option<FirmId>,
    session: Option<SessionId>,
) -> Result<ConnectionList> {
    let answers = call_all_nodes::<Vec<ConnectionView>>(config, CONNECTIONS_TIMEOUT, |client| {
        client.get_json("/connections")
    })?;
    let nodes = discover_nodes(config).into_iter().map(|node| node.id);
    let unanswered_nodes = nodes.filter(|node| !answers.contains_key(node)).collect();
    let mut connections = Vec::from_iter(answers.into_values().flatten().filter(|view| {
        firm.is_none_or(|only| only == view.firm) && session.is_none_or(|only| only == view.session)
    }));
    if connections.is_empty() && (firm.is_some() || session.is_some()) {
        check_action(config, OperatorAction::MassCancel { firm, session, symbol: None })?;
    }
    connections.sort_by_key(|view| view.session);
    Ok(ConnectionList { connections, unanswered_nodes })
}

/// Sends `query` to the partition of `symbol`, or else to all, and passes on each answer.
pub(crate) fn query_partitions<T: DeserializeOwned + Send>(
    config: &ClusterConfig,
    symbol: Option<Symbol>,
    (name, query): (&str, &(impl Serialize + Sync)),
    QueryTimeouts { replica_timeout, answer_timeout }: QueryTimeouts,
    mut handle_answer: impl FnMut(T),
) -> Result<()> {
    let partitions = match symbol {
        Some(symbol) => vec![symbol.get_partition(config.partition_count)],
        None => (0..config.partition_count).map(PartitionId).collect(),
    };
    let query_partition = |&partition: &PartitionId| {
        let mut replicas =
            Replicas::find(config, partition, replica_timeout).with_context(|| {
                format!("partition {partition} has no replica that follows a leader")
            })?;
        replicas.post_json((partition, name), query, answer_timeout)
    };
    for batch in partitions.chunks(CONCURRENT_PARTITION_COUNT) {
        for answer in map_concurrently(batch, query_partition) {
            handle_answer(answer?);
        }
    }
    Ok(())
}

/// Fails unless every partition that `query` concerns answers.
pub fn fetch_open_orders(
    config: &ClusterConfig,
    query: OrderQuery,
    timeouts: impl Into<QueryTimeouts>,
) -> Result<OrderList> {
    let (mut list, timeouts) = (OrderList::default(), timeouts.into());
    query_partitions(config, query.symbol, ("orders", &query), timeouts, |answer: OrderList| {
        list.total_count += answer.total_count;
        list.orders.extend(answer.orders);
        list.orders.truncate(query.max_count);
    })?;
    if list.total_count == 0 {
        let OrderQuery { firm, session, .. } = query;
        let symbol = query.symbol.map(|symbol| resolve_symbol(config, symbol));
        if symbol != query.symbol {
            return fetch_open_orders(config, OrderQuery { symbol, ..query }, timeouts);
        }
        check_action(config, OperatorAction::MassCancel { firm, session, symbol })?;
    }
    Ok(list)
}

/// Corrects the letter case of `symbol`.
fn resolve_symbol(config: &ClusterConfig, symbol: Symbol) -> Symbol {
    let action = OperatorAction::MassCancel { firm: None, session: None, symbol: Some(symbol) };
    match check_action(config, action) {
        Ok(()) => symbol,
        Err(_) => Directory::fetch(config).map_or(symbol, |venue| venue.resolve_symbol(symbol)),
    }
}

/// Turns `#9` into `9`, and `aapl-17` into `AAPL-17`.
fn resolve_id(config: &ClusterConfig, id: &str) -> String {
    let is_number = |text: &str| text.parse::<u64>().is_ok();
    if let Some((symbol, number)) = id.rsplit_once('-').filter(|parts| is_number(parts.1))
        && let Ok(symbol) = Symbol::parse_untrusted(symbol)
    {
        return format!("{}-{number}", resolve_symbol(config, symbol));
    }
    id.strip_prefix('#').filter(|number| is_number(number)).unwrap_or(id).to_owned()
}

/// Searches from `first_day_number`, by default the previous day. Fails if it finds no order.
/// If it finds orders only once it omits the archived parts of a cut day, it also returns the
/// error of the complete search.
pub fn fetch_traces(
    config: &ClusterConfig,
    filter: TraceFilter,
    first_day_number: Option<u32>,
    timeouts: impl Into<QueryTimeouts>,
) -> Result<(Vec<TraceView>, Option<anyhow::Error>)> {
    let current_day = fetch_market_status(config)?.iter().map(|status| status.day_number).max();
    let first_day_number = first_day_number.unwrap_or(current_day.unwrap_or_default().max(2) - 1);
    let (query, timeouts) = (TraceQuery { filter, first_day_number }, timeouts.into());
    let search = |resource| {
        let mut traces = Vec::new();
        let collect = |answer: Vec<_>| traces.extend(answer);
        query_partitions(config, query.filter.symbol, (resource, &query), timeouts, collect)?;
        anyhow::Ok(traces)
    };
    let traces = match search("traces") {
        Err(error) if config.settings.archive_directory.is_some() => {
            return match search("retained-traces") {
                Ok(traces) if !traces.is_empty() => Ok((traces, Some(error))),
                _ => Err(error),
            };
        }
        result => result?,
    };
    if traces.is_empty() {
        let TraceFilter { id, symbol, session } = query.filter.clone();
        let resolved_symbol = symbol.map(|symbol| resolve_symbol(config, symbol));
        // A `ClOrdID` can be any text, so the id is first searched as it was typed.
        let resolved_id =
            if resolved_symbol == symbol { resolve_id(config, &id) } else { id.clone() };
        if (resolved_symbol, &resolved_id) != (symbol, &id) {
            let filter = TraceFilter { id: resolved_id, symbol: resolved_symbol, session };
            return fetch_traces(config, filter, Some(first_day_number), timeouts);
        }
        check_action(config, OperatorAction::MassCancel { firm: None, session, symbol })?;
    }
    ensure!(
        !traces.is_empty(),
        "the retained journal has no order {:?} since day {first_day_number}; \
         retention may have removed it, and a refused request is never journaled",
        query.filter.id
    );
    Ok((traces, None))
}

/// Cancels one order, which `id` names by its current number, its `ClOrdID` or FIX's `OrderID`.
/// Fails unless it is open.
pub fn cancel_order(
    config: &ClusterConfig,
    symbol: Symbol,
    session: SessionId,
    id: &str,
    timeout: Duration,
) -> Result<()> {
    let try_cancel = |order_id| {
        let action = OperatorAction::CancelOrder { symbol, session, order_id };
        execute_operator_action(config, action, timeout).map(|canceled_count| canceled_count > 0)
    };
    // These differ for a decimal `ClOrdID` of at least 2^63.
    let (native_id, fix_id) = (OrderId::from_operator_text(id), OrderId::from_client_order_id(id));
    let mut is_canceled = try_cancel(native_id)? || (fix_id != native_id && try_cancel(fix_id)?);
    if !is_canceled && id.starts_with(&format!("{symbol}-")) {
        let query = OrderQuery {
            firm: None,
            session: Some(session),
            symbol: Some(symbol),
            max_count: MAX_ORDER_COUNT,
        };
        let orders = fetch_open_orders(config, query, timeout)?.orders;
        if let Some(order) = orders.iter().find(|order| order.venue_order_id.as_deref() == Some(id))
        {
            let &OrderView { reference, log_index, .. } = order;
            let order_id = OrderId::from_operator_text(&order.order_id);
            let order = ListedOrder { symbol, session, order_id, reference, log_index };
            is_canceled = crate::cancel_listed_order(config, order, timeout)?;
            ensure!(is_canceled, "order {id} has just ended, so nothing was canceled");
        }
    }
    ensure!(
        is_canceled,
        "session {session} has no open order {id:?} in {symbol}; use an id that `lotus admin orders` lists"
    );
    Ok(())
}
