//! What the web console reads from each node.

use super::status::EVENT_PAGE_LENGTH;
use super::threads::{THREAD_KEY_STRIDE, split_thread};
use super::{Answer, Api, ApiError, RunningNode};
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use lotus_admin::{InstrumentQuery, InstrumentView, MAX_RECENT_TRADE_COUNT, TradeView};
use lotus_admin::{NodeSample, SampleCursor};
use lotus_feed::RecentTrade;
use lotus_feed::RecentTrades;
use lotus_node::ConnectionView;
use lotus_runtime::{ChildPage, ChildQuery};
use lotus_types::{PartitionId, Price};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

pub(super) fn create_routes(partition_count: u16) -> Router<Api> {
    let start_id = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
    Router::new()
        .route("/sample", post(move |api, cursor| take_sample(api, cursor, start_id)))
        .route("/connections", get(list_connections))
        .route("/processes/children", post(list_children))
        .route("/partitions/{partition}/symbols", get(list_symbols))
        .route("/instrument", post(move |api, query| read_instrument(api, query, partition_count)))
}

fn create_not_found(subject: &str) -> ApiError {
    (StatusCode::NOT_FOUND, format!("this node has no such {subject}"))
}

async fn take_sample(
    State(api): State<Api>,
    Json(cursor): Json<SampleCursor>,
    start_id: u64,
) -> Answer<NodeSample> {
    let after_number = if cursor.start_id == start_id { cursor.event_number } else { 0 };
    let copy_values = move |running: &mut RunningNode| {
        let system = running.get_system();
        let events = system.list_events(after_number, EVENT_PAGE_LENGTH);
        (system.get_time(), events)
    };
    let (time, events) = api.execute(copy_values).await?;
    let metrics = api.fetch_metrics().await?;
    let mut counters = BTreeMap::<String, BTreeMap<_, _>>::new();
    for (family, label_value, count) in metrics.counters {
        counters.entry(family.name.into()).or_default().insert(label_value.into(), count);
    }
    let event_number = events.last().map_or(after_number, |event| event.number);
    Ok(Json(NodeSample {
        cursor: SampleCursor { start_id, event_number },
        time,
        counters,
        stages: metrics.stages.into_iter().map(|(name, stage)| (name.into(), stage)).collect(),
        events: events.into_iter().map(Arc::unwrap_or_clone).collect(),
        markets: super::market::run_market_pass(&api, None, Default::default()).await?.partitions,
    }))
}

async fn list_children(
    State(api): State<Api>,
    Json(mut query): Json<ChildQuery>,
) -> Answer<ChildPage> {
    let read_page = |thread, query: ChildQuery| {
        api.execute_on_thread(thread, move |runtime| {
            runtime.get_root_supervisor().read_child_page(&query)
        })
    };
    let is_root = query.path.is_empty() && query.after_key < THREAD_KEY_STRIDE;
    let page = read_page(split_thread(&mut query.path), query).await?;
    let mut page = page.ok_or_else(|| create_not_found("supervisor"))?;
    if is_root && !page.has_more {
        for thread in 1..api.count_threads().await? {
            let other_page = read_page(thread, ChildQuery::default()).await?;
            for child in other_page.into_iter().flat_map(|page| page.children) {
                page.children.push_mut(child).key += thread * THREAD_KEY_STRIDE;
            }
        }
    }
    Ok(Json(page))
}

async fn list_connections(State(api): State<Api>) -> Answer<Vec<ConnectionView>> {
    let hub = api.execute(|running| running.node.get_gateway_hub().cloned()).await?;
    Ok(Json(hub.map(|hub| hub.list_connections()).unwrap_or_default()))
}

async fn list_symbols(State(api): State<Api>, Path(id): Path<u16>) -> Answer<Vec<String>> {
    let mut symbols = Vec::new();
    loop {
        let offset = symbols.len();
        let page = api.execute_on_partition(PartitionId(id), move |node| {
            node.list_symbols(PartitionId(id), offset)
        });
        let page = page.await?.ok_or_else(|| create_not_found("replica"))?;
        if page.is_empty() {
            return Ok(Json(symbols));
        }
        symbols.extend(page.iter().map(ToString::to_string));
    }
}

/// The feed messages of a partition that a replay searches for trades. A node that has been running
/// has more in memory, so it needs no replay.
const RECENT_MESSAGE_COUNT: u64 = 30_000;

async fn read_instrument(
    State(api): State<Api>,
    Json(InstrumentQuery { symbol, after_feed_number, replays_log }): Json<InstrumentQuery>,
    partition_count: u16,
) -> Answer<InstrumentView> {
    let symbol = super::faults::parse_symbol(&symbol)?;
    let id = symbol.get_partition(partition_count);
    let depth = api.execute_on_partition(id, move |node| node.read_depth(id, symbol)).await?;
    let depth = depth.ok_or_else(|| create_not_found("book"))?;
    let (start, end) = (after_feed_number.saturating_add(1), depth.feed_number);
    let recent_start = start.max(end.saturating_sub(RECENT_MESSAGE_COUNT));
    let RecentTrades { trades, broken_sequences, first_number } = if replays_log {
        let history = api.capture_history(id).await?;
        let scan = move || history.find_instrument_messages(symbol, recent_start..=end);
        let (first_number, messages) = api.run_scan(scan).await?;
        let trades =
            RecentTrades::from_messages(messages.into_iter().rev(), MAX_RECENT_TRADE_COUNT);
        RecentTrades { first_number: Some(first_number), ..trades }
    } else {
        api.execute_on_feed(move |_, server| {
            server.list_trades(symbol, start..=end, MAX_RECENT_TRADE_COUNT)
        })
        .await?
    };
    let first_number = first_number.unwrap_or(end + 1);
    let format_level =
        |(price, quantity): (Price, u128)| (price.format_decimal(), quantity.to_string());
    let [bids, offers] = depth.levels.map(|levels| levels.into_iter().map(format_level).collect());
    Ok(Json(InstrumentView {
        feed_number: depth.feed_number,
        phase: depth.phase,
        is_delisted: depth.is_delisted,
        last_price: depth.last_price.map(Price::format_decimal),
        order_count: depth.order_count,
        bids,
        offers,
        trades: trades.into_iter().map(format_trade).collect(),
        broken_sequences,
        is_contiguous: first_number <= start,
        needs_replay: first_number > recent_start,
    }))
}

fn format_trade(
    RecentTrade { feed_number, sequence, time_ms, price, quantity }: RecentTrade,
) -> TradeView {
    TradeView {
        feed_number,
        sequence,
        time_ms,
        price: price.format_decimal(),
        quantity: quantity.to_string(),
    }
}
