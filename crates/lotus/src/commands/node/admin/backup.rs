//! `POST /partitions/{partition}/backup`, which answers once the copy is durable, and
//! `GET /backup/owner`.

use super::{Answer, Api};
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use lotus_admin::BackupRequest;
use lotus_partition::journal_copy::COPY_STEP_INTERVAL;
use lotus_types::PartitionId;
use tokio::sync::Semaphore;

/// A node writes one copy at a time.
static COPY_PERMITS: Semaphore = Semaphore::const_new(1);

pub(super) fn create_routes() -> Router<Api> {
    Router::new()
        .route("/partitions/{partition}/backup", post(write_backup))
        .route("/backup/owner", get(get_owner))
}

/// Returns the user id and the group id with which this node writes files.
async fn get_owner() -> Json<[u32; 2]> {
    Json([rustix::process::geteuid().as_raw(), rustix::process::getegid().as_raw()])
}

async fn write_backup(
    State(api): State<Api>,
    Path(partition): Path<u16>,
    Json(BackupRequest { directory, min_index }): Json<BackupRequest>,
) -> Answer<()> {
    if !directory.is_absolute() || !directory.is_dir() {
        let message = format!("{directory:?} is not the absolute path of a directory on this node");
        return Err((StatusCode::UNPROCESSABLE_ENTITY, message));
    }
    let permit = (COPY_PERMITS.try_acquire())
        .map_err(|_| (StatusCode::CONFLICT, "this node is writing another backup".to_owned()))?;
    let (id, mut previous) = (PartitionId(partition), None);
    let backup = loop {
        let backup = api.execute(move |running| running.node.capture_backup(id, previous));
        let backup = (backup.await?).ok_or((
            StatusCode::NOT_FOUND,
            format!("this node has no replica of partition {partition}"),
        ))?;
        if backup.is_complete() {
            break backup;
        }
        previous = Some(backup);
    };
    let index = backup.get_last_index();
    if index < min_index {
        let message = format!(
            "this replica of partition {partition} has committed index {index}, below min_index {min_index}"
        );
        return Err((StatusCode::CONFLICT, message));
    } else if !backup.is_final() {
        let message = format!(
            "this replica of partition {partition} has not applied its log yet; repeat the backup"
        );
        return Err((StatusCode::CONFLICT, message));
    }
    let write = move || {
        let _permit = permit;
        backup.write(&directory, || std::thread::sleep(COPY_STEP_INTERVAL))
    };
    let create_error = |cause: String| (StatusCode::INTERNAL_SERVER_ERROR, cause);
    let result = tokio::task::spawn_blocking(write)
        .await
        .map_err(|error| create_error(error.to_string()))?;
    result.map(Json).map_err(|error| create_error(error.to_string()))
}
