//! The connections of the admin API and the console: TLS, timeouts and a limit on their number.

use anyhow::Context;
use axum::Router;
use axum::http::{HeaderMap, Request};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use lotus_driver::{ConnectionGroups, WarningLimiter, count_reserved_descriptors, get_source_host};
use lotus_runtime::Time;
use lotus_tls::TlsServer;
use lotus_types::Secret;
use std::cell::RefCell;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::{AbortHandle, LocalSet};
use tokio_rustls::TlsAcceptor;

/// For the TLS handshake, and for each request's header including the idle time before it.
const HEADER_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_HEADER_LENGTH: usize = 64 << 10;
/// How long to wait after `accept` fails, typically because no descriptor is free.
const RETRY_DELAY: Duration = Duration::from_millis(20);

/// Returns whether `headers` have one of `secrets` as their bearer token. Secrets compare in constant time.
pub fn has_bearer_token(headers: &HeaderMap, secrets: &[Secret]) -> bool {
    lotus_console::parse_bearer_token(headers).is_some_and(|token| secrets.contains(&token))
}

/// Returns how many connections a listener admits, which is normally 128.
pub fn count_max_connections() -> usize {
    count_reserved_descriptors() / 8
}

struct Server {
    router: TowerToHyperService<Router>,
    tls: Option<TlsAcceptor>,
    secrets: Vec<Secret>,
    unauthenticated_tasks: RefCell<ConnectionGroups<IpAddr, AbortHandle>>,
    warning_limiter: RefCell<WarningLimiter>,
    start_time: Instant,
}

/// A bound listener, and the executor that will serve it.
pub struct HttpListener {
    executor: tokio::runtime::Runtime,
    listener: TcpListener,
}

impl HttpListener {
    pub fn bind(address: SocketAddr) -> anyhow::Result<Self> {
        let executor = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = executor.block_on(TcpListener::bind(address));
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
        Ok(Self { executor, listener })
    }

    pub fn get_address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Serves `router` on a new thread until the process exits. A connection that has not presented
    /// one of `secrets` can be closed to admit another. The router must check each request's secret itself.
    pub fn start_server(
        self,
        router: Router,
        tls: Option<TlsServer>,
        secrets: Vec<Secret>,
    ) -> io::Result<()> {
        let serve = move || {
            let server = Rc::new(Server {
                router: TowerToHyperService::new(router),
                tls: tls.map(|server| server.get_config().into()),
                secrets,
                unauthenticated_tasks: RefCell::default(),
                warning_limiter: RefCell::default(),
                start_time: Instant::now(),
            });
            LocalSet::new().block_on(&self.executor, server.accept_connections(self.listener));
        };
        std::thread::Builder::new().name("http".to_owned()).spawn(serve).map(drop)
    }
}

impl Server {
    async fn accept_connections(self: Rc<Self>, listener: TcpListener) {
        let permits = Arc::new(Semaphore::new(count_max_connections()));
        for id in 0.. {
            let Ok((stream, address)) = listener.accept().await else {
                tokio::time::sleep(RETRY_DELAY).await;
                continue;
            };
            if permits.available_permits() == 0 {
                let Some(task) = self.unauthenticated_tasks.borrow_mut().evict() else { continue };
                task.abort();
            }
            let (permit, server) = (permits.clone().acquire_owned().await, self.clone());
            let task = tokio::task::spawn_local(async move {
                server.serve_connection(id, stream, address).await;
                server.unauthenticated_tasks.borrow_mut().remove(id);
                drop(permit);
            });
            let mut tasks = self.unauthenticated_tasks.borrow_mut();
            tasks.insert(id, get_source_host(address), task.abort_handle());
        }
    }

    async fn serve_connection(&self, id: u64, stream: TcpStream, address: SocketAddr) {
        // A failure only delays responses.
        let _ = stream.set_nodelay(true);
        let Some(tls) = &self.tls else { return self.serve_requests(id, stream).await };
        match tokio::time::timeout(HEADER_TIMEOUT, tls.accept(stream)).await {
            Ok(Ok(stream)) => self.serve_requests(id, stream).await,
            // A socket error is not logged, because connections are abandoned routinely.
            Ok(Err(cause)) if cause.kind() == io::ErrorKind::InvalidData => {
                let now = Time::default() + self.start_time.elapsed();
                if self.warning_limiter.borrow_mut().admit_warning(now) {
                    tracing::warn!(%address, %cause, "a handshake failed");
                }
            }
            _ => {}
        }
    }

    async fn serve_requests(&self, id: u64, stream: impl AsyncRead + AsyncWrite + Unpin) {
        let service = service_fn(|request: Request<_>| {
            if has_bearer_token(request.headers(), &self.secrets) {
                self.unauthenticated_tasks.borrow_mut().remove(id);
            }
            self.router.call(request)
        });
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(HEADER_TIMEOUT)
            .max_buf_size(MAX_HEADER_LENGTH)
            .serve_connection(TokioIo::new(stream), service);
        if let Err(error) = connection.await {
            tracing::debug!(%error, "an admin connection failed");
        }
    }
}
