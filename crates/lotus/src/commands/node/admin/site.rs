//! The routes under `/site`, which operators and the venue's other site call.

use super::{Answer, Api, ApiError};
use axum::body::Bytes;
use axum::extract::{RawQuery, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use lotus_admin::{list_peer_nodes, merge_nodes};
use lotus_config::ClusterConfig;
use lotus_node::{EntryRequest, EntryResponse, Node, RecordRequest, SiteChange, SiteStatus};
use lotus_partition::{EarlyCut, MirrorBatch, MirrorRefusal};
use lotus_types::PartitionId;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// An answer starts no further step after this long. A step reads no more than all earlier ones, so
/// the answer precedes the requester's timeout however slow the disk is.
const READ_TIME_LIMIT: Duration = Duration::from_millis(250);
/// Stands for [`RecordRequest::needs_confirmation`].
pub(super) const CONFIRMATION_QUERY: &str = "confirm";
/// Without a quorum the node still answers in time, because its record may supersede the requester.
const BARRIER_TIMEOUT: Duration = Duration::from_millis(500);
const FIRST_STEP_BYTE_COUNT: usize = 128 << 10;
const MAX_STEP_BYTE_COUNT: usize = MirrorBatch::MAX_BYTE_COUNT / 4;

type Config = Extension<Arc<ClusterConfig>>;

pub(super) fn create_routes(config: &ClusterConfig) -> Router<Api> {
    Router::new()
        .route("/site", get(get_status).post(change_site))
        .route("/site/records", post(answer_record_request))
        .route("/site/entries", post(answer_entry_request))
        .route("/site/cut", post(propose_early_cut))
        .layer(Extension(Arc::new(config.clone())))
}

async fn get_status(State(api): State<Api>) -> Answer<SiteStatus> {
    let statuses = api.execute_on_shards(|_, node| node.get_site_status()).await?;
    let merged = statuses.into_iter().reduce(|mut merged, status| {
        merged.partitions.extend(status.partitions);
        merged.copied_versions.extend(status.copied_versions);
        merged.has_stopped_replica |= status.has_stopped_replica;
        merged.trading_count += status.trading_count;
        merged
    });
    Ok(Json(merged.expect("a node has a shard")))
}

pub(super) async fn change_site(
    State(api): State<Api>,
    Json(change): Json<SiteChange>,
) -> Answer<()> {
    let change = api.execute(|running| running.node.prepare_site_change(change)).await?;
    if let Some(change) = change.map_err(|cause| (StatusCode::UNPROCESSABLE_ENTITY, cause))? {
        api.submit_change(change).await?;
    }
    Ok(Json(()))
}

/// Answers with the partitions that need no repetition.
async fn propose_early_cut(
    State(api): State<Api>,
    Json(cut): Json<EarlyCut>,
) -> Answer<Vec<PartitionId>> {
    Ok(Json(api.execute_on_shards(move |_, node| node.propose_early_cut(cut)).await?.concat()))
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
    RawQuery(query): RawQuery,
    body: Bytes,
) -> Result<Vec<u8>, ApiError> {
    let needs_confirmation = query.as_deref() == Some(CONFIRMATION_QUERY);
    let request = RecordRequest { needs_confirmation, ..decode_request(&body)? };
    let start = Instant::now();
    let is_current = match api
        .execute(move |running| running.node.submit_read_barrier(request))
        .await?
    {
        Some(barrier) => matches!(tokio::time::timeout(BARRIER_TIMEOUT, barrier).await, Ok(Ok(_))),
        None => true,
    };
    let response = api.execute(move |running| {
        let nodes = merge_nodes(&config, &running.node.get_control().get_layout());
        running.node.answer_record_request(request, list_peer_nodes(&nodes))
    });
    let (mut has_more, mut response) = (true, response.await?);
    response.is_current &= is_current;
    while has_more && start.elapsed() < READ_TIME_LIMIT {
        (has_more, response) = api
            .execute(move |running| {
                (running.node.continue_record_response(&mut response), response)
            })
            .await?;
    }
    Ok(encode_response(&response))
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
    Ok(encode_response(&read_batch(request, |request| read_step(&api, request)).await?))
}

/// Joins the steps of the answer to `request`.
async fn read_batch<F: Future<Output = Result<EntryResponse, ApiError>>>(
    request: EntryRequest,
    read_step: impl Fn(EntryRequest) -> F,
) -> Result<EntryResponse, ApiError> {
    let (start, limit) = (Instant::now(), request.max_byte_count);
    let create_step = |cursor, byte_count: usize| {
        let step_size = byte_count.clamp(FIRST_STEP_BYTE_COUNT, MAX_STEP_BYTE_COUNT);
        EntryRequest { cursor, max_byte_count: step_size.min(limit - byte_count), ..request }
    };
    let mut response = read_step(create_step(request.cursor, 0)).await?;
    while let Ok(batch) = &mut response.batch
        && start.elapsed() < READ_TIME_LIMIT
        && let Some(cursor) = batch.find_next_cursor(limit)
        && let Ok(step) = read_step(create_step(cursor, batch.count_bytes())).await?.batch
    {
        let is_empty = step.entries.is_empty();
        batch.append_step(step);
        if is_empty {
            break;
        }
    }
    Ok(response)
}

async fn read_step(api: &Api, request: EntryRequest) -> Result<EntryResponse, ApiError> {
    let capture = move |node: &Node| node.answer_entry_request(request);
    let EntryResponse { hosts, batch } =
        api.execute_on_partition(request.partition, capture).await?;
    let byte_count = request.max_byte_count;
    let batch = match batch {
        Ok(batch) if batch.is_archived() => {
            (tokio::task::spawn_blocking(move || batch.read_entries(byte_count)))
                .await
                .unwrap_or(Err(MirrorRefusal::Unavailable))
        }
        batch => batch.and_then(|batch| batch.read_entries(byte_count)),
    };
    Ok(EntryResponse { hosts, batch })
}

#[cfg(test)]
mod tests {
    use super::*;
    use lotus_ledger::SourcePosition;
    use lotus_partition::MirrorCursor;

    /// Returns the size of the batch that a disk with an endless log gives, and the time that it takes.
    fn read_endless_log(max_byte_count: usize, time_per_byte: Duration) -> (usize, Duration) {
        let position = SourcePosition { index: 1, term: 1 };
        let request = EntryRequest {
            source: [1; 16],
            requester: [2; 16],
            partition: lotus_types::PartitionId(0),
            cursor: MirrorCursor::After(position),
            record_version: None,
            progress: None,
            max_byte_count,
        };
        let disk_time = std::cell::Cell::new(Duration::ZERO);
        let read_step = |EntryRequest { cursor, max_byte_count, .. }| {
            let duration = time_per_byte * max_byte_count as u32;
            std::thread::sleep(duration);
            disk_time.set(disk_time.get() + duration);
            let batch = MirrorBatch {
                cursor,
                entries: [(position, vec![0; max_byte_count].into())].into(),
                digest: None,
                is_current: true,
                reference_version: 0,
                evidence_age: None,
            };
            std::future::ready(Ok(EntryResponse { hosts: Vec::new(), batch: Ok(batch) }))
        };
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let response = runtime.block_on(read_batch(request, read_step)).unwrap();
        (response.batch.unwrap().count_bytes(), disk_time.get())
    }

    #[test]
    fn answers_within_the_timeout_from_a_disk_that_reads_one_megabyte_per_second() {
        let (byte_count, duration) =
            read_endless_log(MirrorBatch::MAX_BYTE_COUNT, Duration::from_micros(1));

        assert!(
            byte_count > 0 && duration < Duration::from_millis(600),
            "{byte_count}, {duration:?}"
        );
    }

    #[test]
    fn ends_a_batch_at_the_size_that_the_request_allows() {
        assert_eq!(read_endless_log(100_000, Duration::ZERO).0, 100_000);
    }
}
