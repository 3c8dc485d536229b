//! A cluster on this or other machines, controlled through the `lotus` command line.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hex::FromHex;
use rustls::{ClientConfig, ClientConnection, StreamOwned};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;

use crate::client::Credentials;
use crate::client::stream::load_tls_config;
use crate::options::Options;
use crate::population::{
    BROKER_FIRM, BROKER_ROLES, MAKER_FIRM, Population, SessionKind, get_firm, list_broker_symbols,
};
use crate::upgrade::{UpgradeStep, install_binary};

const START_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Deserialize)]
pub struct Node {
    pub zone: usize,
    pub order_address: SocketAddr,
    pub feed_address: SocketAddr,
    pub fix_address: SocketAddr,
    pub itch_address: SocketAddr,
    admin_address: SocketAddr,
}

impl Node {
    fn fetch_readiness(&self, tls_config: Option<&Arc<ClientConfig>>) -> Result<bool> {
        let timeout = Duration::from_secs(10);
        let stream = TcpStream::connect_timeout(&self.admin_address, timeout)?;
        stream.set_read_timeout(Some(timeout))?;
        let host = self.admin_address;
        let Some(config) = tls_config else { return request_readiness(stream, host) };
        let connection = ClientConnection::new(Arc::clone(config), host.ip().into())?;
        request_readiness(StreamOwned::new(connection, stream), host)
    }
}

fn request_readiness(mut stream: impl Read + Write, host: SocketAddr) -> Result<bool> {
    stream.write_all(
        format!("GET /ready HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n\r\n").as_bytes(),
    )?;
    let mut response = String::new();
    stream.read_to_string(&mut response)?;
    Ok(response.starts_with("HTTP/1.1 200"))
}

#[derive(Deserialize)]
struct Status {
    nodes: Vec<Node>,
    partitions: Vec<IgnoredAny>,
}

#[derive(Deserialize)]
struct LoginRow {
    session: u32,
    secret: String,
}

/// Dropping it stops the nodes.
pub struct Cluster {
    binary: PathBuf,
    directory: PathBuf,
    /// `None` for a local cluster.
    stop_command: Option<String>,
    is_stopped: AtomicBool,
    pub tls_config: Option<Arc<ClientConfig>>,
    pub nodes: Vec<Node>,
    pub partition_count: usize,
    pub logins: Vec<Credentials>,
}

impl Cluster {
    pub fn start(options: &Options, population: &Population, run_directory: &Path) -> Result<Self> {
        let mut cluster = Self {
            binary: match options.next_lotus {
                Some(_) => install_binary(&options.lotus, run_directory)?,
                None => options.lotus.clone(),
            },
            directory: run_directory.join("cluster"),
            stop_command: options.stop_command.clone(),
            is_stopped: AtomicBool::new(false),
            tls_config: None,
            nodes: Vec::new(),
            partition_count: 0,
            logins: Vec::new(),
        };
        let mut command = cluster.create_command(&match &options.hosts[..] {
            [] => format!("up --detach --enable-faults --nodes {}", options.nodes),
            hosts => format!("init --host {}", hosts.join(",")),
        });
        let mut symbols = [&population.symbols[..], &list_broker_symbols()].concat();
        let mut logins = String::new();
        for session in population.iterate_sessions() {
            logins += &match population.get_session_kind(session) {
                SessionKind::Trader => format!("{session},{},,,\n", get_firm(session)),
                SessionKind::Maker { product, uses_fix } => {
                    symbols.extend(product.into_iter().filter(|_| !uses_fix));
                    format!("{session},{MAKER_FIRM},,,\n")
                }
                SessionKind::Broker { group } => {
                    let name = if group == 0 { String::new() } else { group.to_string() };
                    format!("{session},{BROKER_FIRM},,\"{}\",{name}\n", BROKER_ROLES[group])
                }
            };
        }
        let instruments = symbols.iter().map(|symbol| format!("{symbol:?},0.01,1\n"));
        let firms = (1..=BROKER_FIRM).map(|firm| format!("{firm},Firm {firm}\n"));
        for (name, header, rows) in [
            ("instruments", "symbol,tick_size,lot_size", instruments.collect::<String>()),
            ("firms", "firm,name", firms.collect()),
            ("logins", "session,firm,secret,roles,risk_group", logins),
        ] {
            let path = run_directory.join(format!("{name}.csv"));
            fs::write(&path, format!("{header}\n{rows}"))?;
            command.arg(format!("--{name}")).arg(path);
        }
        // Earlier releases lack the option.
        if options.replicas != 3 {
            command.args(["--replicas", &options.replicas.to_string()]);
        }
        command.args(options.settings.iter().flat_map(|setting| ["--set", setting]));
        capture_output(command)?;
        if let Some(script) = &options.start_command {
            cluster.run_script(script)?;
        }
        let ca_path = cluster.directory.join("tls/ca.pem");
        cluster.tls_config = ca_path.exists().then(|| load_tls_config(&ca_path)).transpose()?;

        let status = cluster.wait_for_status()?;
        (cluster.nodes, cluster.partition_count) = (status.nodes, status.partitions.len());
        // `lotus init` keeps the secrets outside the cluster directory.
        let secrets_path = fs::read_to_string(cluster.directory.join("secrets.path"));
        let secrets_directory = cluster.directory.join(secrets_path.unwrap_or_default().trim_end());
        for row in csv::Reader::from_path(secrets_directory.join("logins.csv"))?.deserialize() {
            let LoginRow { session, secret } = row?;
            let secret = FromHex::from_hex(secret).context("logins.csv has an invalid secret")?;
            cluster.logins.push(Credentials { session, secret });
        }
        Ok(cluster)
    }

    fn wait_for_status(&self) -> Result<Status> {
        let start = Instant::now();
        loop {
            match self.run_command("status --json") {
                Err(_) if start.elapsed() < START_TIMEOUT => {
                    std::thread::sleep(Duration::from_millis(200))
                }
                result => return Ok(serde_json::from_slice(&result?)?),
            }
        }
    }

    /// Returns the version of the layout, unless a replica is moving.
    pub fn find_settled_layout_version(&self) -> Option<u64> {
        let status: Value =
            serde_json::from_slice(&self.run_command("status --json").ok()?).ok()?;
        let is_settled =
            status["partitions"].as_array()?.iter().all(|it| it["is_settled"] != false);
        status["layout"]["version"].as_u64().filter(|_| is_settled)
    }

    fn run_script(&self, script: &str) -> Result<()> {
        let mut command = Command::new("sh");
        command.args(["-c", script]).env("LOTUS_DIR", &self.directory).stdin(Stdio::null());
        let status = command.status().with_context(|| format!("cannot run {command:?}"))?;
        ensure!(status.success(), "{command:?} failed ({status})");
        Ok(())
    }

    /// Stops the nodes, unless that has been tried. Their data is then in the local directory.
    pub fn stop_nodes(&self) -> Result<()> {
        match &self.stop_command {
            _ if self.is_stopped.swap(true, SeqCst) => Ok(()),
            Some(script) => self.run_script(script),
            None => self.run_command("down").map(drop),
        }
    }

    /// `arguments` are separated by spaces.
    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(&self.binary);
        command.args(arguments.split(' ')).arg("--dir").arg(&self.directory).stdin(Stdio::null());
        command
    }

    pub fn run_command(&self, arguments: &str) -> Result<Vec<u8>> {
        capture_output(self.create_command(arguments))
    }

    pub fn run_upgrade_step(&self, (binary, arguments): UpgradeStep) -> Result<()> {
        install_binary(binary, &self.binary.with_file_name(""))?;
        self.run_command(&arguments).map(drop)
    }

    pub fn is_ready(&self) -> bool {
        self.nodes
            .iter()
            .all(|node| node.fetch_readiness(self.tls_config.as_ref()).unwrap_or(false))
    }

    pub fn list_addresses(&self, get_address: impl Fn(&Node) -> SocketAddr) -> Vec<SocketAddr> {
        self.nodes.iter().map(get_address).collect()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if self.directory.exists()
            && let Err(error) = self.stop_nodes()
        {
            eprintln!("{error:#}");
        }
    }
}

fn capture_output(mut command: Command) -> Result<Vec<u8>> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    ensure!(output.status.success(), "{command:?} failed ({}): {stdout}{stderr}", output.status);
    Ok(output.stdout)
}
