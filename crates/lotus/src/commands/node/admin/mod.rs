//! The HTTP admin API. It runs on its own thread, which also parses and serializes; the scheduler
//! executes one short closure per request, between two turns. Each topic has its own module.

mod authentication;
mod backup;
mod disk_monitor;
mod faults;
mod file_monitor;
mod health;
mod history;
mod inspection;
mod market;
mod metrics;
mod nodes;
mod protection;
mod recovery;
mod reference;
mod retention_upgrade;
mod site;
mod site_link;
mod status;
mod threads;

use super::RunningNode;
use crate::http_server::HttpListener;
use anyhow::Result;
use authentication::{Authenticator, authenticate_request};
use axum::extract::DefaultBodyLimit;
use axum::http::StatusCode;
use axum::{Router, middleware};
use lotus_config::ClusterConfig;
use lotus_driver::NodeTls;
use lotus_placement::{Change, ChangeError};
use std::time::Duration;
use tokio::sync::{mpsc, oneshot, watch};

/// Further requests are answered with 503 while this many wait for the scheduler.
const MAX_QUEUED_REQUESTS: usize = 64;
const SCHEDULER_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_BODY_LENGTH: usize = 64 << 10;

/// A request as the scheduler thread executes it.
pub(super) type SchedulerRequest = Box<dyn FnOnce(&mut RunningNode) + Send>;

/// The status code and plain text of an error response.
type ApiError = (StatusCode, String);

type Answer<T> = Result<axum::Json<T>, ApiError>;

#[derive(Clone)]
struct Api {
    allows_faults: bool,
    archive_directory: Option<std::path::PathBuf>,
    command_receipts: std::sync::Arc<std::sync::Mutex<lotus_admin::CommandReceipts>>,
    file_report: watch::Receiver<lotus_admin::FileReport>,
    is_disk_probe_late: std::sync::Arc<std::sync::atomic::AtomicBool>,
    requests: mpsc::Sender<SchedulerRequest>,
    threads: std::sync::Arc<std::sync::OnceLock<threads::ThreadHandles>>,
}

impl Api {
    /// Runs `function` on the thread of shard 0, unless the request is abandoned before that.
    async fn execute<R: Send + 'static>(
        &self,
        function: impl FnOnce(&mut RunningNode) -> R + Send + 'static,
    ) -> Result<R, ApiError> {
        await_result(|sender| {
            let request = move |running: &mut RunningNode| sender.send_with(|| function(running));
            self.requests.try_send(Box::new(request)).is_ok()
        })
        .await
    }

    /// Commits `change` in the control group, and returns its version once this node has applied it.
    async fn submit_change(&self, change: Change) -> Result<u64, ApiError> {
        let submission = self.execute(|running| running.node.get_control().submit(change)).await?;
        submission.await.map_err(|error| {
            let status = match error {
                ChangeError::Conflict { .. } => StatusCode::CONFLICT,
                ChangeError::Invalid(_) => StatusCode::UNPROCESSABLE_ENTITY,
                ChangeError::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            };
            (status, error.to_string())
        })
    }
}

/// Returns the result of a request from the thread that executes it.
struct ResultSender<R>(oneshot::Sender<R>);

impl<R> ResultSender<R> {
    /// Runs `function`, unless the request has been abandoned.
    fn send_with(self, function: impl FnOnce() -> R) {
        if !self.0.is_closed() {
            let _ = self.0.send(function());
        }
    }
}

/// Waits for the result of the request that `submit` queues, unless that returns false.
async fn await_result<R>(submit: impl FnOnce(ResultSender<R>) -> bool) -> Result<R, ApiError> {
    let create_error = |cause: &str| (StatusCode::SERVICE_UNAVAILABLE, cause.to_owned());
    let (sender, receiver) = oneshot::channel();
    if !submit(ResultSender(sender)) {
        return Err(create_error("too many requests are waiting for the node"));
    }
    let result = tokio::time::timeout(SCHEDULER_TIMEOUT, receiver).await.ok();
    result.and_then(Result::ok).ok_or_else(|| create_error("the node is starting or stalled"))
}

/// Listens on the node's admin address, and returns the queue that the scheduler must serve.
pub(super) fn start_server(
    config: &ClusterConfig,
    node_id: u16,
    tls: Option<&NodeTls>,
) -> Result<mpsc::Receiver<SchedulerRequest>> {
    lotus_types::Symbol::distrust_json_names();
    let (requests, receiver) = mpsc::channel(MAX_QUEUED_REQUESTS);
    let allows_faults = config.settings.fault_injection;
    let secrets = Vec::from_iter(config.admin_secret.iterate_accepted());
    let api = Api {
        allows_faults,
        archive_directory: super::options::get_archive_directory(config),
        command_receipts: Default::default(),
        file_report: file_monitor::start_monitor(config, node_id, requests.clone())?,
        is_disk_probe_late: Default::default(),
        requests,
        threads: Default::default(),
    };
    retention_upgrade::start_upgrade(api.clone(), &config.settings, node_id)?;
    disk_monitor::start_monitor(api.clone(), config, node_id)?;
    site_link::start_link(api.clone(), config)?;
    let router = Router::new()
        .merge(backup::create_routes())
        .merge(faults::create_routes())
        .merge(inspection::create_routes(config.partition_count))
        .merge(market::create_routes())
        .merge(metrics::create_routes(config, node_id))
        .merge(protection::create_routes())
        .merge(nodes::create_routes(config))
        .merge(recovery::create_routes())
        .merge(reference::create_routes())
        .merge(site::create_routes(config))
        .merge(status::create_routes())
        .merge(history::create_routes(config.partition_count))
        .layer(DefaultBodyLimit::max(MAX_BODY_LENGTH))
        .layer(middleware::from_fn_with_state(Authenticator::new(config), authenticate_request))
        .merge(health::create_routes())
        .with_state(api);

    let address = config.nodes[usize::from(node_id)].admin_address;
    let router =
        lotus_console::Console::new(config.clone(), address, None).create_router().merge(router);
    let tls = tls.filter(|tls| tls.client.get_scope().contains(address));
    let tls = tls.map(|tls| tls.server.clone());
    HttpListener::bind(address)?.start_server(router, tls, secrets)?;
    Ok(receiver)
}
