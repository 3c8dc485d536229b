//! `GET /health` and `GET /ready`. Load balancers and supervisors call them without the secret, so
//! they reveal no detail, and all callers share one recent answer of the scheduler.

use super::Api;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Extension, Router};
use lotus_node::NodeStatus;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::Mutex;

const MAX_ANSWER_AGE: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
struct Answer {
    time: Instant,
    health: Result<(), &'static str>,
    readiness: Result<(), &'static str>,
}

type LastAnswer = Extension<Arc<Mutex<Option<Answer>>>>;
type ProbeResponse = Result<&'static str, (StatusCode, &'static str)>;

pub(super) fn create_routes() -> Router<Api> {
    let router = Router::new().route("/health", get(get_health));
    router.route("/ready", get(get_readiness)).layer(LastAnswer::default())
}

async fn get_health(State(api): State<Api>, last_answer: LastAnswer) -> ProbeResponse {
    create_response(fetch_answer(api, last_answer).await.health)
}

async fn get_readiness(State(api): State<Api>, last_answer: LastAnswer) -> ProbeResponse {
    create_response(fetch_answer(api, last_answer).await.readiness)
}

fn create_response(result: Result<(), &'static str>) -> ProbeResponse {
    result.map(|()| "ok").map_err(|cause| (StatusCode::SERVICE_UNAVAILABLE, cause))
}

async fn fetch_answer(api: Api, Extension(last_answer): LastAnswer) -> Answer {
    let mut last_answer = last_answer.lock_owned().await;
    if let Some(answer) = last_answer.filter(|answer| answer.time.elapsed() < MAX_ANSWER_AGE) {
        return answer;
    }
    // A separate task stores the answer even if this caller disconnects.
    let refresh = tokio::spawn(async move {
        let status = api.fetch_status().await;
        let status = status.as_ref().map_err(|_| "the node is starting or stalled");
        let (health, readiness) = (status.map(drop), status.and_then(NodeStatus::check_readiness));
        *last_answer.insert(Answer { time: Instant::now(), health, readiness })
    });
    refresh.await.expect("the task does not panic")
}
