//! A local cluster, controlled through the `lotus` command line.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hex::FromHex;
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::client::Credentials;
use crate::population::{FIRM_COUNT, Population, get_firm};
use crate::run::Options;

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
    fn fetch_readiness(&self) -> io::Result<bool> {
        let timeout = Duration::from_secs(10);
        let mut stream = TcpStream::connect_timeout(&self.admin_address, timeout)?;
        stream.set_read_timeout(Some(timeout))?;
        let host = self.admin_address;
        stream.write_all(
            format!("GET /ready HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n\r\n").as_bytes(),
        )?;
        let mut response = String::new();
        stream.read_to_string(&mut response)?;
        Ok(response.starts_with("HTTP/1.1 200"))
    }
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
    pub nodes: Vec<Node>,
    pub partition_count: usize,
    pub logins: Vec<Credentials>,
}

impl Cluster {
    pub fn start(options: &Options, population: &Population, run_directory: &Path) -> Result<Self> {
        let mut cluster = Self {
            binary: options.lotus.clone(),
            directory: run_directory.join("cluster"),
            nodes: Vec::new(),
            partition_count: 0,
            logins: Vec::new(),
        };
        let mut command = cluster
            .create_command(&format!("up --detach --enable-faults --nodes {}", options.nodes));
        let instruments = population.symbols.iter().map(|symbol| format!("{symbol:?},0.01,1\n"));
        let firms = (1..=FIRM_COUNT).map(|firm| format!("{firm},Firm {firm}\n"));
        let logins =
            (1..=population.get_session_count()).map(|id| format!("{id},{},\n", get_firm(id)));
        for (name, header, rows) in [
            ("instruments", "symbol,tick_size,lot_size", instruments.collect::<String>()),
            ("firms", "firm,name", firms.collect()),
            ("logins", "session,firm,secret", logins.collect()),
        ] {
            let path = run_directory.join(format!("{name}.csv"));
            fs::write(&path, format!("{header}\n{rows}"))?;
            command.arg(format!("--{name}")).arg(path);
        }
        command.args(options.settings.iter().flat_map(|setting| ["--set", setting]));
        capture_output(command)?;

        let status: Status = serde_json::from_slice(&cluster.run_command("status --json")?)?;
        (cluster.nodes, cluster.partition_count) = (status.nodes, status.partitions.len());
        for row in csv::Reader::from_path(cluster.directory.join("logins.csv"))?.deserialize() {
            let LoginRow { session, secret } = row?;
            let secret = FromHex::from_hex(secret).context("logins.csv has an invalid secret")?;
            cluster.logins.push(Credentials { session, secret });
        }
        Ok(cluster)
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

    pub fn is_ready(&self) -> bool {
        self.nodes.iter().all(|node| node.fetch_readiness().unwrap_or(false))
    }

    pub fn list_addresses(&self, get_address: impl Fn(&Node) -> SocketAddr) -> Vec<SocketAddr> {
        self.nodes.iter().map(get_address).collect()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if self.directory.exists()
            && let Err(error) = self.run_command("down")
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
