//! `/reference/…`: the settings, instruments, firms and logins, and changes of them.

use super::{Answer, Api, RunningNode};
use axum::body::Bytes;
use axum::extract::rejection::JsonRejection;
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use lotus_access::ChangeRequest;
use lotus_admin::{ChangeResponse, MAX_CHANGE_COUNT, RecordPage, ReferenceVersions};
use lotus_node::PrepareError;
use lotus_placement::Change;
use lotus_types::{FirmId, PartitionId, PendingNames, RiskGroupId, RiskScope, SessionId, Symbol};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

const MAX_CHANGES_LENGTH: usize = MAX_CHANGE_COUNT << 10;
/// The logins that the scheduler thread looks up in one step.
const LOGIN_BATCH_LENGTH: usize = 128;
/// A change waits this long until the node has applied the earlier ones, and for a recall.
const PREPARE_TIMEOUT: Duration = Duration::from_millis(1500);
const RECALL_POLL_INTERVAL: Duration = Duration::from_millis(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(2);

pub(super) fn create_routes() -> Router<Api> {
    let changes = post(submit_changes).layer(DefaultBodyLimit::max(MAX_CHANGES_LENGTH));
    Router::new()
        .route("/reference/changes", changes)
        .route("/reference/other-firm", post(find_other_firm))
        .route("/reference/other-scope", post(find_other_scope))
        .route("/reference/has-sessions/{firm}", get(count_firm_sessions))
        .route("/reference/summary", post(list_summary))
        .route("/reference/versions", get(get_versions))
        .route("/reference/records/{after_version}", get(list_records::<false>))
        .route("/reference/records-and-logins/{after_version}", get(list_records::<true>))
}

async fn submit_changes(State(api): State<Api>, body: Bytes) -> Answer<ChangeResponse> {
    let mut names = PendingNames::default();
    let mut request = match names.run_in_scope(|| Json::<ChangeRequest>::from_bytes(&body)) {
        Ok(Json(request)) => request,
        // A command retries after an HTTP error, but an invalid value such as a colliding name is final.
        Err(JsonRejection::JsonDataError(error)) => {
            return Ok(Json(ChangeResponse::Rejected(error.body_text())));
        }
        Err(error) => return Err((error.status(), error.body_text())),
    };
    request.changes.truncate(MAX_CHANGE_COUNT);
    let request = Arc::new(request);
    let (change_count, first_change) = (request.changes.len(), request.changes.first());
    names.run_in_scope(|| {
        tracing::info!(change_count, ?first_change, "an operator sent changes of reference data");
    });
    let mut cause = "the node is fetching the reference data".to_owned();
    let deadline = Instant::now() + PREPARE_TIMEOUT;
    while Instant::now() < deadline {
        let (request, mut names) = (request.clone(), names.clone());
        let prepare = move |running: &mut RunningNode| match names.check_collisions() {
            Ok(()) => names.run_in_scope(|| running.node.prepare_reference_changes(&request)),
            Err(error) => Some(Err(PrepareError::Rejected(error.to_string()))),
        };
        match api.execute(prepare).await? {
            Some(Ok(prepared)) => {
                let version = api.submit_change(Change::WriteRecords(prepared.writes)).await?;
                return Ok(Json(ChangeResponse::Committed { version, records: prepared.records }));
            }
            Some(Err(PrepareError::Rejected(cause))) => {
                return Ok(Json(ChangeResponse::Rejected(cause)));
            }
            // A recall can hold the partitions, so its commit does not wait for another request.
            Some(Err(PrepareError::Waiting(wait_cause))) => {
                cause = wait_cause;
                tokio::time::sleep(RECALL_POLL_INTERVAL).await;
            }
            None => tokio::time::sleep(RETRY_INTERVAL).await,
        }
    }
    Err((StatusCode::SERVICE_UNAVAILABLE, cause))
}

/// What the commands of release 0.4.0 call.
async fn find_other_firm(
    State(api): State<Api>,
    Json(logins): Json<Vec<(SessionId, FirmId)>>,
) -> Answer<Option<(SessionId, FirmId)>> {
    let logins = Vec::from_iter(logins.into_iter().map(|(session, firm)| (session, firm, None)));
    let Json(conflict) = find_conflict(&api, &logins).await?;
    Ok(Json(conflict.map(|(session, scope)| (session, scope.firm))))
}

async fn find_other_scope(
    State(api): State<Api>,
    Json(logins): Json<Vec<(SessionId, RiskScope)>>,
) -> Answer<Option<(SessionId, RiskScope)>> {
    let logins = logins.into_iter().map(|(session, it)| (session, it.firm, Some(it.risk_group)));
    find_conflict(&api, &Vec::from_iter(logins)).await
}

async fn find_conflict(
    api: &Api,
    logins: &[(SessionId, FirmId, Option<RiskGroupId>)],
) -> Answer<Option<(SessionId, RiskScope)>> {
    for batch in logins.chunks(LOGIN_BATCH_LENGTH).map(<[_]>::to_vec) {
        let conflicts = api.execute_on_shards(move |_, node| node.find_other_scope(&batch)).await?;
        let conflict = conflicts.into_iter().flatten().next();
        if conflict.is_some() {
            return Ok(Json(conflict));
        }
    }
    Ok(Json(None))
}

async fn count_firm_sessions(
    State(api): State<Api>,
    Path(firm): Path<u32>,
) -> Answer<BTreeMap<PartitionId, u64>> {
    let counts =
        api.execute_on_shards(move |_, node| node.count_firm_sessions(FirmId(firm))).await?;
    Ok(Json(counts.into_iter().flatten().collect()))
}

async fn get_versions(State(api): State<Api>) -> Answer<ReferenceVersions> {
    let parts = api.execute_on_shards(|_, node| ReferenceVersions {
        node_version: node.get_reference().get_version(),
        is_imported: node.get_reference().is_imported(),
        is_isolated: node.get_control().is_isolated(),
        is_updating_sessions: node.is_updating_sessions(),
        partition_versions: node.list_reference_versions(),
    });
    let merge = |mut total: ReferenceVersions, part: ReferenceVersions| {
        total.node_version = total.node_version.min(part.node_version);
        total.is_imported &= part.is_imported;
        total.is_updating_sessions |= part.is_updating_sessions;
        total.partition_versions.extend(part.partition_versions);
        total
    };
    Ok(Json(parts.await?.into_iter().reduce(merge).expect("a node has a shard")))
}

async fn list_summary(
    State(api): State<Api>,
    Json(symbol): Json<Option<Symbol>>,
) -> Answer<RecordPage> {
    let read = move |running: &mut RunningNode| {
        let reference = running.node.get_reference();
        RecordPage { version: reference.get_version(), records: reference.list_summary(symbol) }
    };
    api.execute(read).await.map(Json)
}

async fn list_records<const INCLUDES_LOGINS: bool>(
    State(api): State<Api>,
    Path(after_version): Path<u64>,
) -> Answer<RecordPage> {
    let read = move |running: &mut RunningNode| {
        running.node.get_reference().read_records(after_version, INCLUDES_LOGINS)
    };
    let stored = api.read_records(read).await?;
    Ok(Json(RecordPage { version: stored.version, records: stored.decode_records().collect() }))
}
