//! `/reference/…`: changes of instruments, firms and logins.

use super::{Answer, Api, RunningNode};
use axum::extract::{Path, State};
use axum::routing::{get, post};
use axum::{Json, Router};
use lotus_access::ReferenceChange;
use lotus_admin::{ChangeResponse, RecordPage, ReferenceVersions};

const RECORDS_PER_PAGE: usize = 256;

pub(super) fn create_routes() -> Router<Api> {
    Router::new()
        .route("/reference/changes", post(submit_change))
        .route("/reference/versions", get(get_versions))
        .route("/reference/records/{after_version}", get(list_records))
}

async fn submit_change(
    State(api): State<Api>,
    Json(change): Json<ReferenceChange>,
) -> Answer<ChangeResponse> {
    tracing::info!(?change, "an operator sent a change of reference data");
    Ok(Json(match api.execute(|running| running.node.prepare_reference_change(change)).await? {
        Ok(change) => ChangeResponse::Committed(api.submit_change(change).await?),
        Err(error) => ChangeResponse::Rejected(error.to_string()),
    }))
}

async fn get_versions(State(api): State<Api>) -> Answer<ReferenceVersions> {
    let (node_version, partition_versions) =
        api.execute(|running| running.node.get_reference_versions()).await?;
    Ok(Json(ReferenceVersions { node_version, partition_versions }))
}

async fn list_records(
    State(api): State<Api>,
    Path(after_version): Path<u64>,
) -> Answer<RecordPage> {
    let list = move |running: &mut RunningNode| {
        running.node.list_reference_records(after_version, RECORDS_PER_PAGE)
    };
    let (records, version) = api.execute(list).await?;
    Ok(Json(RecordPage { records, version }))
}
