//! `GET /status`, `GET /events` and `GET /processes`.

use super::{Answer, Api, RunningNode};
use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};
use lotus_admin::StatusResponse;
use lotus_runtime::{ProcessTree, TimelineEvent};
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
    let status = api.execute(|running| running.node.get_status()).await?;
    let files = api.file_report.borrow().clone();
    Ok(Json(StatusResponse { pid: std::process::id(), rss_bytes: read_rss_bytes(), files, status }))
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

async fn get_processes(State(api): State<Api>) -> Answer<ProcessTree> {
    let get_tree =
        |running: &mut RunningNode| running.driver.get_runtime().get_root_supervisor().get_tree();
    let mut tree = api.execute(get_tree).await?;
    let feed_tree =
        api.execute_on_feed(|feed| feed.driver.get_runtime().get_root_supervisor().get_tree());
    tree.children.extend(feed_tree.await?.children);
    Ok(Json(tree))
}
