//! The HTTP admin API. It runs on its own thread, which also parses and serializes; the scheduler
//! executes one short closure per request, between two turns.

use super::RunningNode;
use anyhow::{Context, Result};
use axum::extract::{DefaultBodyLimit, Path, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use lotus_config::ClusterConfig;
use lotus_control::{ForceRecoveryRequest, ForceRecoveryResponse, NodeFault};
use lotus_runtime::ProcessTree;
use lotus_types::{PartitionId, Secret};
use lotus_venue::NodeStatus;
use serde::Serialize;
use std::time::Duration;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};

/// Further requests are answered with 503 while this many wait for the scheduler.
const MAX_QUEUED_REQUESTS: usize = 64;
const SCHEDULER_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_BODY_LENGTH: usize = 64 << 10;

/// A request as the scheduler thread executes it.
pub(super) type SchedulerRequest = Box<dyn FnOnce(&mut RunningNode) + Send>;

/// The status code and plain text of an error response.
pub(super) type ApiError = (StatusCode, String);

#[derive(Clone)]
struct Api {
    secret: Secret,
    allows_faults: bool,
    requests: mpsc::Sender<SchedulerRequest>,
}

impl Api {
    /// Runs `function` on the scheduler thread, unless the request is abandoned before that.
    async fn execute<R: Send + 'static>(
        &self,
        function: impl FnOnce(&mut RunningNode) -> R + Send + 'static,
    ) -> Result<R, ApiError> {
        let create_error = |cause: &str| (StatusCode::SERVICE_UNAVAILABLE, cause.to_owned());
        let (sender, receiver) = oneshot::channel();
        let request = move |running: &mut RunningNode| {
            if !sender.is_closed() {
                let _ = sender.send(function(running));
            }
        };
        let queued = self.requests.try_send(Box::new(request));
        queued.map_err(|_| create_error("too many requests are waiting for the node"))?;
        let result = tokio::time::timeout(SCHEDULER_TIMEOUT, receiver).await.ok();
        result.and_then(Result::ok).ok_or_else(|| create_error("the node is starting or stalled"))
    }
}

/// Listens on the node's admin address, and returns the queue that the scheduler must serve.
pub(super) fn start_server(
    config: &ClusterConfig,
    node_id: u16,
) -> Result<mpsc::Receiver<SchedulerRequest>> {
    let (requests, receiver) = mpsc::channel(MAX_QUEUED_REQUESTS);
    let allows_faults = config.settings.fault_injection;
    let api = Api { secret: config.admin_secret, allows_faults, requests };
    let router = Router::new()
        .route("/status", get(get_status))
        .route("/processes", get(get_processes))
        .route("/partitions/{partition}/force-recovery", post(force_recovery))
        .route("/faults", post(inject_fault))
        .layer(DefaultBodyLimit::max(MAX_BODY_LENGTH))
        .layer(middleware::from_fn_with_state(api.clone(), authenticate_request))
        .with_state(api);

    let address = config.nodes[usize::from(node_id)].admin_address;
    let executor = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = executor.block_on(TcpListener::bind(address));
    let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
    let serve = move || executor.block_on(axum::serve(listener, router).into_future());
    std::thread::Builder::new().name("admin".to_owned()).spawn(serve)?;
    Ok(receiver)
}

async fn authenticate_request(State(api): State<Api>, request: Request, next: Next) -> Response {
    let secret = request.headers().get(header::AUTHORIZATION).and_then(|value| {
        let (scheme, token) = value.to_str().ok()?.split_once(' ')?;
        token.trim().parse::<Secret>().ok().filter(|_| scheme.eq_ignore_ascii_case("Bearer"))
    });
    // Secrets compare in constant time.
    if secret == Some(api.secret) {
        return next.run(request).await;
    }
    let message = "expected the header `Authorization: Bearer <admin secret>`";
    (StatusCode::UNAUTHORIZED, [(header::WWW_AUTHENTICATE, "Bearer")], message).into_response()
}

#[derive(Serialize)]
struct StatusResponse {
    pid: u32,
    /// `None` where `/proc` is unavailable.
    rss_bytes: Option<u64>,
    #[serde(flatten)]
    status: NodeStatus,
}

async fn get_status(State(api): State<Api>) -> Result<Json<StatusResponse>, ApiError> {
    let status = api.execute(|running| running.node.get_status()).await?;
    Ok(Json(StatusResponse { pid: std::process::id(), rss_bytes: read_rss_bytes(), status }))
}

fn read_rss_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let value = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    Some(value.strip_suffix("kB")?.trim().parse::<u64>().ok()? * 1024)
}

async fn get_processes(State(api): State<Api>) -> Result<Json<ProcessTree>, ApiError> {
    let get_tree =
        |running: &mut RunningNode| running.driver.get_runtime().get_root_supervisor().get_tree();
    api.execute(get_tree).await.map(Json)
}

async fn force_recovery(
    State(api): State<Api>,
    Path(partition): Path<u16>,
    Json(request): Json<ForceRecoveryRequest>,
) -> Result<Json<ForceRecoveryResponse>, ApiError> {
    if !request.accept_data_loss {
        let message = "accept_data_loss must be true, because acknowledged orders can be lost";
        return Err((StatusCode::UNPROCESSABLE_ENTITY, message.to_owned()));
    }
    let force = move |running: &mut RunningNode| {
        let is_forced = running.node.force_recovery(PartitionId(partition));
        tracing::warn!(partition, is_forced, "an operator requested a forced recovery");
        ForceRecoveryResponse { is_forced }
    };
    api.execute(force).await.map(Json)
}

async fn inject_fault(
    State(api): State<Api>,
    Json(fault): Json<NodeFault>,
) -> Result<StatusCode, ApiError> {
    if !api.allows_faults {
        let message = "the setting fault_injection is false in this cluster";
        return Err((StatusCode::FORBIDDEN, message.to_owned()));
    }
    tracing::warn!(?fault, "injecting a fault");
    api.execute(|running| running.inject_fault(fault)).await??;
    Ok(StatusCode::NO_CONTENT)
}
