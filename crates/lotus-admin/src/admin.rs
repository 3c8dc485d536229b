//! Client of a node's HTTP admin API.

use crate::NodeFault;
use anyhow::{Context, Result, anyhow, ensure};
use lotus_config::ClusterConfig;
use lotus_tls::TlsOptions;
use lotus_types::{ParseSymbolError, PartitionId, Secret};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::mpsc;
use std::time::{Duration, Instant};
use ureq::config::ConfigBuilder;
use ureq::http::Request;
use ureq::tls::{Certificate, TlsConfig};
use ureq::typestate::AgentScope;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(5);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const MAX_RESPONSE_LENGTH: u64 = 256 << 20;
/// The `postcard` form of a large answer, after the long names of its instruments. It is not
/// self-describing, so it names the release, and a node of another release answers with JSON.
pub const BINARY_MEDIA_TYPE: &str =
    concat!("application/x-lotus-postcard; release=", env!("CARGO_PKG_VERSION"));

struct ResponseBody {
    bytes: Vec<u8>,
    is_binary: bool,
}

impl ResponseBody {
    fn decode<T: DeserializeOwned>(&self) -> Result<T> {
        if !self.is_binary {
            return Ok(serde_json::from_slice(&self.bytes)?);
        }
        let (names, value): (Vec<&str>, T) = postcard::from_bytes(&self.bytes)?;
        // Parsing a long name makes its key display as that name.
        names.into_iter().try_for_each(|name| name.parse::<lotus_types::Symbol>().map(drop))?;
        Ok(value)
    }
}

/// Blocking client for one node. Each call uses a new connection, so it survives node restarts.
#[derive(Clone, Debug)]
pub struct AdminClient {
    address: SocketAddr,
    /// Each is sent only if the node has refused those before it.
    secrets: Vec<Secret>,
    tls: TlsOptions,
    timeout: Duration,
}

/// The error of a call that the node's release does not have.
#[derive(Debug)]
pub(crate) struct UnknownRoute;

impl std::fmt::Display for UnknownRoute {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(
            "HTTP 404 Not Found: the node has no such route, so it may run another release; use \
             the `lotus` binary that the nodes run",
        )
    }
}

/// Marks the error of a node that runs, but refuses the admin secret.
#[derive(Debug)]
pub(crate) struct SecretRefused;

impl std::fmt::Display for SecretRefused {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("the node refuses the admin secret")
    }
}

/// Marks the error of a request whose long name has the key of a listed one. No retry can change that.
#[derive(Debug)]
pub(crate) struct NameCollision;

impl std::fmt::Display for NameCollision {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("the symbol is not listed")
    }
}

/// Adds `warning`, which says that the request may have taken effect, unless `error` excludes that.
pub(crate) fn add_doubt_context(error: anyhow::Error, warning: &'static str) -> anyhow::Error {
    if error.is::<NameCollision>() { error } else { error.context(warning) }
}

impl AdminClient {
    /// Creates a client for a node's `admin_address`, with the cluster's secret and authorities.
    pub fn for_cluster(config: &ClusterConfig, address: SocketAddr) -> Self {
        Self::new(address, config.admin_secret.current, config.get_tls_options())
    }

    /// Creates a client for a node of the venue's other site, which may be at another step of a rotation.
    pub(crate) fn for_other_site(config: &ClusterConfig, address: SocketAddr) -> Self {
        let secrets = config.admin_secret.iterate_accepted().collect();
        Self { secrets, ..Self::for_cluster(config, address) }
    }

    /// Creates a client on a machine that has no cluster file yet.
    pub fn new(address: SocketAddr, secret: Secret, tls: TlsOptions) -> Self {
        Self { address, secrets: vec![secret], tls, timeout: DEFAULT_TIMEOUT }
    }

    /// Limits each call, which otherwise waits 5 s for a paused node.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Calls `GET path` and parses the JSON response.
    pub fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        let body = self.send_request("GET", path, Vec::new())?;
        body.decode()
            .with_context(|| format!("GET {path} at {} returned unexpected JSON", self.address))
    }

    /// Calls `POST path` with a JSON body and parses the JSON response.
    pub fn post_json<T: DeserializeOwned>(
        &self,
        path: &str,
        request: &impl Serialize,
    ) -> Result<T> {
        let body = self.send_request("POST", path, serde_json::to_vec(request)?)?;
        body.decode()
            .with_context(|| format!("POST {path} at {} returned unexpected JSON", self.address))
    }

    /// Calls `POST /partitions/{partition}/{resource}`, which may take long. Fails before the timeout
    /// once the node's replica has been unreachable or unable to answer for 5 s.
    pub(crate) fn post_to_replica<T: DeserializeOwned>(
        &self,
        (partition, resource): (PartitionId, &str),
        request: &impl Serialize,
    ) -> Result<T> {
        let (path, body) =
            (format!("/partitions/{partition}/{resource}"), serde_json::to_vec(request)?);
        let context = format!("POST {path} at {}", self.address);
        let ((sender, receiver), client) = (mpsc::channel(), self.clone());
        std::thread::spawn(move || sender.send(client.send_request("POST", &path, body)).is_ok());
        let (prober, mut last_success) =
            (self.clone().with_timeout(DEFAULT_TIMEOUT), Instant::now());
        let response = loop {
            match receiver.recv_timeout(PROBE_INTERVAL) {
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                result => break result??,
            }
            match prober.fetch_applied_index(partition) {
                Ok(_) => last_success = Instant::now(),
                Err(_) if last_success.elapsed() < DEFAULT_TIMEOUT => {}
                Err(error) => return Err(error.context(format!("{context} was abandoned"))),
            }
        };
        response.decode().with_context(|| format!("{context} returned unexpected JSON"))
    }

    /// Fails unless the node's replica of `partition` follows a live leader and its disk responds.
    pub(crate) fn fetch_applied_index(&self, partition: PartitionId) -> Result<u64> {
        self.get_json(&format!("/partitions/{partition}/trades"))
    }

    /// Calls `POST /faults`. The cluster must have the setting `fault_injection`.
    pub fn inject_fault(&self, fault: &NodeFault) -> Result<()> {
        self.send_request("POST", "/faults", serde_json::to_vec(fault)?).map(drop)
    }

    fn configure_agent(&self) -> Result<ConfigBuilder<AgentScope>> {
        // A proxy from the environment or a redirect would receive the secret.
        let config = ureq::Agent::config_builder().proxy(None).max_redirects(0);
        let config = config.http_status_as_error(false).timeout_global(Some(self.timeout));
        Ok(match self.tls.get_ca_file(self.address)? {
            Some(ca_file) => config.tls_config(create_tls_config(ca_file)?),
            None => config,
        })
    }

    fn send_request(&self, method: &str, path: &str, body: Vec<u8>) -> Result<ResponseBody> {
        self.run_request(&self.configure_agent()?.build().new_agent(), method, path, body)
    }

    fn run_request(
        &self,
        agent: &ureq::Agent,
        method: &str,
        path: &str,
        body: Vec<u8>,
    ) -> Result<ResponseBody> {
        let (last_secret, secrets) = self.secrets.split_last().expect("a client has a secret");
        for secret in secrets {
            match self.run_attempt(agent, (method, path), secret, body.clone()) {
                Err(error) if error.is::<SecretRefused>() => {}
                result => return result,
            }
        }
        self.run_attempt(agent, (method, path), last_secret, body)
    }

    fn run_attempt(
        &self,
        agent: &ureq::Agent,
        (method, path): (&str, &str),
        secret: &Secret,
        body: Vec<u8>,
    ) -> Result<ResponseBody> {
        let scheme = if self.tls.get_ca_file(self.address)?.is_some() { "https" } else { "http" };
        let request = Request::builder()
            .method(method)
            .uri(format!("{scheme}://{}{path}", self.address))
            .header("Authorization", format!("Bearer {}", secret.expose_hex()))
            .header("Content-Type", "application/json")
            .header("Accept", format!("{BINARY_MEDIA_TYPE}, */*"))
            .body(body)?;
        let exchange = || {
            let response = agent.run(request);
            let (head, body) = response.map_err(ureq::Error::into_io)?.into_parts();
            let body = body.into_with_config().limit(MAX_RESPONSE_LENGTH).read_to_vec()?;
            let status = head.status;
            // Every route explains its own 404.
            ensure!(status != 404 || !body.is_empty(), UnknownRoute);
            if !status.is_success() {
                let error = anyhow!("HTTP {status}: {}", String::from_utf8_lossy(&body).trim());
                return Err(match status.as_u16() {
                    401 => error.context(SecretRefused),
                    422 if error.to_string().contains(ParseSymbolError::COLLISION_TEXT) => {
                        error.context(NameCollision)
                    }
                    _ => error,
                });
            }
            let media_type = head.headers.get("Content-Type");
            let is_binary = media_type.is_some_and(|value| value == BINARY_MEDIA_TYPE);
            Ok(ResponseBody { bytes: body, is_binary })
        };
        exchange().with_context(|| format!("{method} {path} at {} failed", self.address))
    }
}

/// A node's connection to the admin API of the venue's other site. It stays open between calls, so
/// that each takes one round trip.
pub struct SiteLink {
    config: ClusterConfig,
    connection: Option<(AdminClient, ureq::Agent)>,
}

impl SiteLink {
    /// A node that takes longer to accept a connection or to start its answer is left.
    const RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);
    /// So is one whose answer makes no progress for this long. A transfer has no other limit.
    const STALL_TIMEOUT: Duration = Duration::from_secs(2);

    /// Creates a link with the secret and the authorities of `config`.
    pub fn new(config: &ClusterConfig) -> Self {
        Self { config: config.clone(), connection: None }
    }

    /// Calls `POST path` at `address`. Both bodies are encoded with `postcard`.
    pub fn call<T: DeserializeOwned>(
        &mut self,
        address: SocketAddr,
        path: &str,
        request: &impl Serialize,
    ) -> Result<T> {
        let (client, agent) = match self.connection.take() {
            Some(connection) if connection.0.address == address => connection,
            _ => {
                let client = AdminClient::for_other_site(&self.config, address);
                let [timeout, stall_timeout] =
                    [Self::RESPONSE_TIMEOUT, Self::STALL_TIMEOUT].map(Some);
                let config =
                    client.configure_agent()?.timeout_global(None).timeout_connect(timeout);
                let config =
                    config.timeout_per_read(stall_timeout).timeout_per_write(stall_timeout);
                (client, config.timeout_recv_response(timeout).build().new_agent())
            }
        };
        let mut body = Vec::new();
        lotus_types::append_encoded(&mut body, request);
        let response = client.run_request(&agent, "POST", path, body)?;
        self.connection = Some((client, agent));
        postcard::from_bytes(&response.bytes)
            .with_context(|| format!("POST {path} at {address} returned an unexpected answer"))
    }
}

fn create_tls_config(ca_file: &Path) -> Result<TlsConfig> {
    let certificates = lotus_tls::read_certificates(ca_file)?;
    let roots = certificates.iter().map(|der| Certificate::from_der(der).to_owned());
    let builder = TlsConfig::builder().root_certs(roots.into());
    Ok(builder.unversioned_rustls_crypto_provider(lotus_tls::create_crypto_provider()).build())
}
