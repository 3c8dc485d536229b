//! The web console: static pages from `web/`, and the API behind them.
//!
//! The console is a client of the nodes' admin API, so it runs alike inside a node and outside the
//! cluster. Browsers only read its caches; their number does not affect the load on the nodes.

mod actions;
mod assets;
mod authentication;
mod cache;
mod demo;
mod errors;
mod history;
mod members;
mod overview;
mod poller;
mod queries;

pub use authentication::parse_bearer_token;
pub use demo::{DemoControls, DemoFault, DemoStatus, OrderTicket};

use authentication::Sessions;
use axum::extract::DefaultBodyLimit;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Router, middleware};
use lotus_config::ClusterConfig;
use lotus_types::Secret;
use poller::Poller;
use queries::QueryCaches;
use std::net::SocketAddr;
use std::sync::Arc;
use tokio::sync::Semaphore;

const MAX_BODY_LENGTH: usize = 4 << 10;
/// Of queries, of searches and of actions. Each occupies a thread, and further ones wait.
const MAX_CONCURRENT_CALLS: usize = 8;

/// The status code and plain text of an error response.
type ApiError = (StatusCode, String);

/// The state of one console server.
pub struct Console {
    config: ClusterConfig,
    address: SocketAddr,
    demo: Option<Arc<dyn DemoControls>>,
    sessions: Sessions,
    poller: Poller,
    caches: QueryCaches,
    query_permits: Arc<Semaphore>,
    action_permits: Arc<Semaphore>,
    search_permits: Arc<Semaphore>,
}

impl Console {
    /// Creates a console that will be served at `address`. Without `demo`, it calls no node until
    /// a browser has logged in.
    pub fn new(
        config: ClusterConfig,
        address: SocketAddr,
        demo: Option<Arc<dyn DemoControls>>,
    ) -> Arc<Self> {
        let console = Arc::new(Self {
            config,
            address,
            demo,
            sessions: Sessions::default(),
            poller: Poller::default(),
            caches: QueryCaches::default(),
            query_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_CALLS)),
            search_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_CALLS)),
            action_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_CALLS)),
        });
        if console.demo.is_some() {
            console.request_polling();
        }
        console
    }

    /// Returns the token of a new session, which a link can carry as `#token=…`.
    pub fn create_session(&self) -> Secret {
        self.sessions.create_session(std::time::Instant::now())
    }

    /// Returns the routes `/` and `/console/…`, which do their own authentication.
    pub fn create_router(self: &Arc<Self>) -> Router {
        let api = (queries::create_routes().merge(actions::create_routes()))
            .merge(members::create_routes())
            .route("/logout", post(authentication::log_out))
            .layer(middleware::from_fn_with_state(self.clone(), authentication::require_session))
            .route("/login", post(authentication::log_in));
        assets::create_routes()
            .nest("/console/api", api)
            .layer(DefaultBodyLimit::max(MAX_BODY_LENGTH))
            .route_layer(middleware::from_fn_with_state(self.clone(), authentication::check_origin))
            .route_layer(middleware::map_response(assets::add_security_headers))
            .with_state(self.clone())
    }
}

/// Runs `call` on another thread with one of `permits`, and reports its error as status 422.
async fn run_blocking<T: Send + 'static>(
    permits: Arc<Semaphore>,
    call: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> Result<T, ApiError> {
    let permit = permits.acquire_owned().await;
    let task = tokio::task::spawn_blocking(move || {
        let _permit = permit;
        call().map_err(|error| {
            (StatusCode::UNPROCESSABLE_ENTITY, errors::describe_error(&format!("{error:#}")))
        })
    });
    task.await.map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()))?
}

/// No mutex of this crate guards an invariant that a panic could break.
fn lock_mutex<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
