//! The routes under `/site`, and the threads that call those of the venue's other site.
//!
//! One thread waits for the site to get a record. It then starts one for the records, and one for
//! each following partition that this node leads. Each has one request in flight.

use super::{Answer, Api, ApiError};
use axum::body::Bytes;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use lotus_admin::{SiteLink, list_peer_nodes, merge_nodes, read_first_site_record};
use lotus_config::ClusterConfig;
use lotus_node::{
    EntryRequest, EntryResponse, Node, RecordResponse, SiteChange, SiteStatus, SourceSelector,
};
use lotus_partition::MirrorRefusal;
use lotus_types::PartitionId;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

/// The least time between the starts of two requests, unless the first has left something behind.
const REQUEST_INTERVAL: Duration = Duration::from_millis(50);
/// How often a node that copies no records asks for the other site's role.
const ROLE_INTERVAL: Duration = Duration::from_secs(1);
/// How soon a partition that this node has started to lead is noticed.
const PARTITION_INTERVAL: Duration = Duration::from_millis(200);

type Config = Extension<Arc<ClusterConfig>>;

pub(super) fn create_routes(config: &ClusterConfig) -> Router<Api> {
    Router::new()
        .route("/site", get(get_status).post(change_site))
        .route("/site/records", post(answer_record_request))
        .route("/site/entries", post(answer_entry_request))
        .layer(Extension(Arc::new(config.clone())))
}

async fn get_status(State(api): State<Api>) -> Answer<SiteStatus> {
    let statuses = api.execute_on_shards(|_, node| node.get_site_status()).await?;
    let merged = statuses.into_iter().reduce(|mut merged, status| {
        merged.partitions.extend(status.partitions);
        merged.trading_count += status.trading_count;
        merged
    });
    Ok(Json(merged.expect("a node has a shard")))
}

async fn change_site(State(api): State<Api>, Json(change): Json<SiteChange>) -> Answer<()> {
    let change = api.execute(|running| running.node.prepare_site_change(change)).await?;
    if let Some(change) = change.map_err(|cause| (StatusCode::UNPROCESSABLE_ENTITY, cause))? {
        api.submit_change(change).await?;
    }
    Ok(Json(()))
}

fn decode_request<T: DeserializeOwned>(body: &[u8]) -> Result<T, ApiError> {
    postcard::from_bytes(body).map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))
}

fn encode_response(response: &impl Serialize) -> Vec<u8> {
    let mut body = Vec::new();
    lotus_types::append_encoded(&mut body, response);
    body
}

async fn answer_record_request(
    State(api): State<Api>,
    Extension(config): Config,
    body: Bytes,
) -> Result<Vec<u8>, ApiError> {
    let request = decode_request(&body)?;
    let response = api.execute(move |running| {
        let nodes = merge_nodes(&config, &running.node.get_control().get_layout());
        running.node.answer_record_request(request, list_peer_nodes(&nodes))
    });
    Ok(encode_response(&response.await?))
}

async fn answer_entry_request(
    State(api): State<Api>,
    Extension(config): Config,
    body: Bytes,
) -> Result<Vec<u8>, ApiError> {
    let request: EntryRequest = decode_request(&body)?;
    if request.partition.0 >= config.partition_count {
        return Err((
            StatusCode::NOT_FOUND,
            format!("there is no partition {}", request.partition),
        ));
    }
    let mut response = read_step(&api, request).await?;
    while let Ok(batch) = &mut response.batch
        && let Some(cursor) = batch.find_next_cursor()
        && let Ok(step) = read_step(&api, EntryRequest { cursor, ..request }).await?.batch
    {
        let is_empty = step.entries.is_empty();
        batch.append_step(step);
        if is_empty {
            break;
        }
    }
    Ok(encode_response(&response))
}

async fn read_step(api: &Api, request: EntryRequest) -> Result<EntryResponse, ApiError> {
    let capture = move |node: &Node| node.answer_entry_request(request);
    let EntryResponse { hosts, batch } =
        api.execute_on_partition(request.partition, capture).await?;
    let batch = match batch {
        Ok(batch) if batch.is_archived() => (tokio::task::spawn_blocking(|| batch.read_entries()))
            .await
            .unwrap_or(Err(MirrorRefusal::Unavailable)),
        batch => batch.and_then(|batch| batch.read_entries()),
    };
    Ok(EntryResponse { hosts, batch })
}

/// The requests of `future` to the other site block its thread.
fn spawn_thread(
    name: &str,
    future: impl Future<Output = ()> + Send + 'static,
) -> std::io::Result<JoinHandle<()>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
    std::thread::Builder::new().name(name.to_owned()).spawn(move || runtime.block_on(future))
}

pub(super) fn start_link(api: Api, config: &ClusterConfig) -> anyhow::Result<()> {
    let (first_record, config) = (read_first_site_record(config)?, config.clone());
    spawn_thread("site", async move {
        while api.execute(|running| running.node.create_record_request().is_some()).await
            != Ok(true)
        {
            if let Some(record) = first_record.clone() {
                // The control group may have no quorum yet.
                let _ = change_site(State(api.clone()), Json(SiteChange::Initialize(record))).await;
            }
            std::thread::sleep(PARTITION_INTERVAL);
        }
        let mut threads = BTreeMap::<Option<PartitionId>, JoinHandle<()>>::new();
        loop {
            threads.retain(|_, thread| !thread.is_finished());
            let lists = api.execute_on_shards(|_, node| node.list_following_partitions()).await;
            for key in lists.into_iter().flatten().flatten().map(Some).chain([None]) {
                if threads.contains_key(&key) {
                    continue;
                }
                let (api, link) = (api.clone(), SiteLink::new(&config));
                let thread = match key {
                    Some(partition) => spawn_thread("mirror", copy_entries(api, link, partition)),
                    None => spawn_thread("site-records", exchange_records(api, link)),
                };
                match thread {
                    Ok(thread) => drop(threads.insert(key, thread)),
                    Err(error) => tracing::error!(%error, "cannot start a thread"),
                }
            }
            std::thread::sleep(PARTITION_INTERVAL);
        }
    })?;
    Ok(())
}

fn sleep_until(time: Instant) {
    std::thread::sleep(time.saturating_duration_since(Instant::now()));
}

async fn exchange_records(api: Api, mut link: SiteLink) {
    let (mut selector, mut next_role_time) = (SourceSelector::default(), Instant::now());
    let mut is_reachable = true;
    loop {
        let mut next_time = Instant::now() + REQUEST_INTERVAL;
        if let Ok(Some((request, peer))) =
            api.execute(|running| running.node.create_record_request()).await
            && (request.is_copying || Instant::now() >= next_role_time)
            && let Some(node) = selector.select_node(&peer)
        {
            let result = link.call::<RecordResponse>(node.admin_address, "/site/records", &request);
            if !result.as_ref().is_ok_and(|response| response.is_current) {
                selector.record_failure();
            }
            if std::mem::replace(&mut is_reachable, result.is_ok())
                && let Err(error) = &result
            {
                tracing::warn!("a node of the other site does not answer: {error:#}");
            }
            if let Ok(response) = result {
                next_role_time = Instant::now() + ROLE_INTERVAL;
                let change = api.execute(|running| running.node.handle_record_response(response));
                if let Ok(Some(change)) = change.await
                    && api.submit_change(change).await.is_ok()
                {
                    next_time = Instant::now();
                }
            }
        }
        sleep_until(next_time);
    }
}

/// Returns once this node does not lead `partition`, or that does not follow the other site.
async fn copy_entries(api: Api, mut link: SiteLink, partition: PartitionId) {
    let mut selector = SourceSelector::default();
    let create_request = move |node: &Node| {
        let is_following = node.list_following_partitions().contains(&partition);
        is_following.then(|| node.create_entry_request(partition))
    };
    while let Ok(Some(request)) = api.execute_on_partition(partition, create_request).await {
        let mut next_time = Instant::now() + REQUEST_INTERVAL;
        if let Some((request, peer)) = request
            && let Some(node) = selector.select_node(&peer)
        {
            match link.call::<EntryResponse>(node.admin_address, "/site/entries", &request) {
                Ok(response) => {
                    selector.record_response(&response);
                    if append_entries(&api, request, response).await == Ok(true) {
                        next_time = Instant::now();
                    }
                }
                Err(_) => selector.record_failure(),
            }
        }
        sleep_until(next_time);
    }
}

/// Returns whether it has proposed all entries of `response`, and the other site has more.
async fn append_entries(
    api: &Api,
    request: EntryRequest,
    EntryResponse { mut batch, .. }: EntryResponse,
) -> Result<bool, ApiError> {
    let is_partial = batch.as_ref().is_ok_and(|it| it.digest.is_none() && !it.entries.is_empty());
    let mut has_more = true;
    while has_more {
        let append = move |node: &Node| (node.handle_entries(request, &mut batch), batch);
        (has_more, batch) = api.execute_on_partition(request.partition, append).await?;
    }
    Ok(is_partial && batch.is_ok_and(|batch| batch.entries.is_empty()))
}
