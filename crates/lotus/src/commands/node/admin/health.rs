//! `GET /health` and `GET /ready`. Load balancers and supervisors call them without the secret, so
//! they reveal no detail, and all callers share one recent answer of the scheduler.

use super::Api;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Extension, Router};
use lotus_venue::{NodeStatus, PartitionPhase, PartitionStatus};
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
        let status = api.execute(|running| running.node.get_status()).await;
        let status = status.as_ref().map_err(|_| "the node is starting or stalled");
        let (health, readiness) = (status.map(drop), status.and_then(check_readiness));
        *last_answer.insert(Answer { time: Instant::now(), health, readiness })
    });
    refresh.await.expect("the task does not panic")
}

/// Returns why the node should get no new members, and a rolling restart should not go on yet.
pub(super) fn check_readiness(status: &NodeStatus) -> Result<(), &'static str> {
    let is_current = |PartitionStatus { phase, replica, .. }: &PartitionStatus| {
        matches!(phase, PartitionPhase::Standby | PartitionPhase::Trading)
            && replica.recovery.is_none()
            && replica.catch_up_source.is_none()
    };
    // A replica that is being built serves nobody yet, so healing takes no gateway out of service.
    let is_learner = |PartitionStatus { replica, .. }: &PartitionStatus| {
        replica.leader.is_some() && !replica.voters.contains(&status.node)
    };
    if status.control.state != lotus_cluster::NodeState::Active {
        Err("the node is draining")
    } else if status.membership.is_isolated {
        Err("the node is isolated")
    } else if !status.partitions.iter().all(|it| is_current(it) || is_learner(it)) {
        Err("a replica is recovering")
    } else if status.gateway.is_some_and(|gateway| gateway.open_partition_count == 0) {
        // The outage of one partition must not take every gateway out of service.
        Err("the gateway reaches no leader")
    } else {
        Ok(())
    }
}
