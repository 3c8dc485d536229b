//! `POST /partitions/{partition}/backup`, which answers once the copy is durable, and
//! `GET /backup/owner`.

use super::{Answer, Api, ApiError};
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use lotus_admin::BackupRequest;
use lotus_partition::HistoryError;
use lotus_partition::journal_copy::{Backup, COPY_STEP_INTERVAL};
use lotus_types::{PartitionId, Timestamp};
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};
use tokio::sync::Semaphore;

/// A copy starts again each time that retention removes entries which it has not copied yet.
const MAX_ATTEMPT_COUNT: u32 = 16;

/// A node serves one request at a time. A closed connection releases the permit, because the copy
/// may be blocked on its target indefinitely.
static COPY_PERMITS: Semaphore = Semaphore::const_new(1);
/// The canonical directories to which a copy is being written, also of abandoned requests.
static ACTIVE_DIRECTORIES: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());

/// Keeps its path in [`ACTIVE_DIRECTORIES`] until it is dropped.
struct DirectoryGuard(PathBuf);

impl DirectoryGuard {
    fn try_acquire(path: PathBuf) -> Option<Self> {
        let mut paths = ACTIVE_DIRECTORIES.lock().unwrap_or_else(PoisonError::into_inner);
        paths.insert(path.clone()).then(|| Self(path))
    }
}

impl Drop for DirectoryGuard {
    fn drop(&mut self) {
        ACTIVE_DIRECTORIES.lock().unwrap_or_else(PoisonError::into_inner).remove(&self.0);
    }
}

pub(super) fn create_routes() -> Router<Api> {
    Router::new()
        .route("/partitions/{partition}/backup", post(write_backup))
        .route("/backup/owner", get(get_owner))
}

/// Returns the user id and the group id with which this node writes files.
async fn get_owner() -> Json<[u32; 2]> {
    Json([rustix::process::geteuid().as_raw(), rustix::process::getegid().as_raw()])
}

/// Returns the time of the first entry that the copy omits, if a command awaits its skip record.
async fn write_backup(
    State(api): State<Api>,
    Path(partition): Path<u16>,
    Json(BackupRequest { directory, min_index, base }): Json<BackupRequest>,
) -> Answer<Option<Timestamp>> {
    let path = directory.clone();
    let resolve = move || path.canonicalize().ok().filter(|it| path.is_absolute() && it.is_dir());
    let Ok(Some(canonical_path)) = tokio::task::spawn_blocking(resolve).await else {
        let message = format!(
            "{directory:?} is not the absolute path of a directory on this node; the backup \
             directory must be shared with every node"
        );
        return Err((StatusCode::UNPROCESSABLE_ENTITY, message));
    };
    let (_permit, guard) = (COPY_PERMITS.try_acquire().ok())
        .zip(DirectoryGuard::try_acquire(canonical_path))
        .ok_or((StatusCode::CONFLICT, "this node is writing another backup".to_owned()))?;
    let (guard, mut attempt_count) = (Arc::new(guard), 0);
    let create_error = |cause: String| (StatusCode::INTERNAL_SERVER_ERROR, cause);
    loop {
        let mut backup = capture_backup(&api, partition, min_index).await?;
        base.iter().for_each(|(directory, node)| backup.set_base(directory, *node));
        let (guard, directory) = (guard.clone(), directory.clone());
        let write = move || {
            let _guard = guard;
            let end_time = backup.exclude_failed_entry()?;
            backup.detect_seal()?;
            if !backup.is_final() {
                return Ok(None);
            }
            backup.write(&directory, || std::thread::sleep(COPY_STEP_INTERVAL))?;
            Ok(Some(end_time))
        };
        attempt_count += 1;
        let result = tokio::task::spawn_blocking(write).await;
        match result.map_err(|error| create_error(error.to_string()))? {
            Err(HistoryError::Expired(_)) if attempt_count < MAX_ATTEMPT_COUNT => {}
            Err(error) => return Err(create_error(error.to_string())),
            Ok(Some(end_time)) => return Ok(Json(end_time)),
            Ok(None) => {
                let message = format!(
                    "this replica of partition {partition} has not applied its log yet; repeat the backup"
                );
                return Err((StatusCode::CONFLICT, message));
            }
        }
    }
}

async fn capture_backup(api: &Api, partition: u16, min_index: u64) -> Result<Backup, ApiError> {
    let (id, mut previous) = (PartitionId(partition), None);
    let backup = loop {
        let backup = api.execute_on_partition(id, move |node| node.capture_backup(id, previous));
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
    }
    Ok(backup)
}
