//! `GET /status`, `GET /events` and `GET /processes`.

use super::{Answer, Api, ApiError};
use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};
use lotus_admin::StatusResponse;
use lotus_runtime::{ChildQuery, ProcessTree, Restart, Runtime, TimelineEvent};
use std::sync::Arc;

/// The most events that the scheduler lists between two turns.
pub(super) const EVENT_PAGE_LENGTH: usize = 128;

pub(super) fn create_routes() -> Router<Api> {
    Router::new()
        .route("/status", get(get_status))
        .route("/processes", get(get_processes))
        .route("/events", get(get_events))
}

async fn get_status(State(api): State<Api>) -> Answer<StatusResponse> {
    let status = api.fetch_status().await?;
    let files = api.file_report.borrow().clone();
    let (pid, busy_cpu_us) = (std::process::id(), lotus_driver::read_busy_cpu_time().as_micros());
    let (rss_bytes, busy_cpu_us) = (read_rss_bytes(), busy_cpu_us as u64);
    Ok(Json(StatusResponse { pid, rss_bytes, busy_cpu_us, files, status }))
}

pub(super) fn read_rss_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let value = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    Some(value.strip_suffix("kB")?.trim().parse::<u64>().ok()? * 1024)
}

async fn get_events(State(api): State<Api>) -> Answer<Vec<TimelineEvent>> {
    let mut events = Vec::<TimelineEvent>::new();
    loop {
        let number = events.last().map_or(0, |event| event.number);
        let page = api
            .execute(move |running| running.get_system().list_events(number, EVENT_PAGE_LENGTH))
            .await?;
        let is_last_page = page.len() < EVENT_PAGE_LENGTH;
        events.extend(page.into_iter().map(Arc::unwrap_or_clone));
        if is_last_page {
            return Ok(Json(events));
        }
    }
}

/// Reads the descendants of the supervisor at `path`, one page in each step of the scheduler.
async fn read_subtrees(
    api: &Api,
    thread: u64,
    path: Vec<u64>,
) -> Result<Vec<ProcessTree>, ApiError> {
    let (mut trees, mut next_key) = (Vec::new(), Some(0));
    while let Some(after_key) = next_key {
        let query = ChildQuery { path: path.clone(), after_key };
        let read_page =
            move |runtime: &Runtime| runtime.get_root_supervisor().read_child_page(&query);
        // The supervisor may have been removed since the last page.
        let Some(page) = api.execute_on_thread(thread, read_page).await? else { break };
        next_key = page.children.last().filter(|_| page.has_more).map(|child| child.key);
        for child in page.children.into_iter().filter(|child| child.restart != Restart::Temporary) {
            let children = match child.child_count > child.temporary_child_count {
                true => {
                    Box::pin(read_subtrees(api, thread, [&path[..], &[child.key]].concat())).await?
                }
                false => Vec::new(),
            };
            trees.push(ProcessTree { children, ..child.into() });
        }
    }
    Ok(trees)
}

async fn get_processes(State(api): State<Api>) -> Answer<ProcessTree> {
    let get_root =
        |runtime: &Runtime| ProcessTree::from_process(&runtime.get_root_supervisor().get_handle());
    let mut tree = api.execute_on_thread(0, get_root).await?;
    for thread in 0..api.count_threads().await? {
        tree.children.extend(read_subtrees(&api, thread, Vec::new()).await?);
    }
    Ok(Json(tree))
}
