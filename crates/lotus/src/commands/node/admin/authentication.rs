//! Checks the secret of each request, and limits what the read-only secrets can occupy.

use super::{MAX_BODY_LENGTH, MAX_QUEUED_REQUESTS};
use crate::http_server::has_bearer_token;
use axum::body::to_bytes;
use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use lotus_config::ClusterConfig;
use lotus_types::Secret;
use std::sync::Arc;
use tokio::sync::Semaphore;

/// Of each read-only secret. Further ones wait, so that `/health` and operators always find room in
/// the scheduler's queue, and their jobs wait for few pages.
const MAX_CONCURRENT_REQUESTS: usize = MAX_QUEUED_REQUESTS / 16;

struct ReadOnlyRole {
    secrets: Vec<Secret>,
    permits: Arc<Semaphore>,
}

pub(super) struct Authenticator {
    admin_secrets: Vec<Secret>,
    metrics: ReadOnlyRole,
    stream: ReadOnlyRole,
}

impl Authenticator {
    pub fn new(config: &ClusterConfig) -> Arc<Self> {
        let [metrics, stream] = config.list_read_only_secrets().map(|secrets| ReadOnlyRole {
            secrets,
            permits: Arc::new(Semaphore::new(MAX_CONCURRENT_REQUESTS)),
        });
        let admin_secrets = config.admin_secret.iterate_accepted().collect();
        Arc::new(Self { admin_secrets, metrics, stream })
    }

    fn find_read_only_role(&self, path: &str) -> Option<&ReadOnlyRole> {
        let is_stream = path == "/stream" || path.starts_with("/stream/");
        (path == "/metrics").then_some(&self.metrics).or(is_stream.then_some(&self.stream))
    }
}

pub(super) async fn authenticate_request(
    State(authenticator): State<Arc<Authenticator>>,
    request: Request,
    next: Next,
) -> Response {
    if has_bearer_token(request.headers(), &authenticator.admin_secrets) {
        return next.run(request).await;
    }
    let role = authenticator.find_read_only_role(request.uri().path());
    let Some(role) = role.filter(|role| has_bearer_token(request.headers(), &role.secrets)) else {
        let message = "expected the header `Authorization: Bearer <admin secret>`";
        let headers = [(header::WWW_AUTHENTICATE, "Bearer")];
        return (StatusCode::UNAUTHORIZED, headers, message).into_response();
    };
    // A client that never completes its body must not hold a permit.
    let (head, body) = request.into_parts();
    let request = match to_bytes(body, MAX_BODY_LENGTH).await {
        Ok(bytes) => Request::from_parts(head, bytes.into()),
        Err(error) => return (StatusCode::BAD_REQUEST, error.to_string()).into_response(),
    };
    let permit = role.permits.clone().acquire_owned().await;
    // A separate task keeps the permit until the queued work has run, even if the client disconnects.
    let task = tokio::spawn(async move { (next.run(request).await, permit).0 });
    task.await.unwrap_or_else(|error| {
        (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()).into_response()
    })
}
