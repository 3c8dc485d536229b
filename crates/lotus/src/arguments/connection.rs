//! What the member commands share: how they find the venue, log in and print.

use super::parse_seconds;
use crate::commands::UsageError;
use anyhow::Context;
use lotus_admin::{load_cluster_config, refresh_nodes};
use lotus_client::{Credentials, InstrumentSnapshot, Subscriber, SubscriberOptions, TlsOptions};
use lotus_config::ClusterConfig;
use lotus_types::{SessionId, Symbol};
use std::env;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::time::Duration;

const SECRET_VARIABLE: &str = "LOTUS_SECRET";
/// How long `--dir` waits for the current node list before it uses that of its cluster file.
const DISCOVERY_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct ConnectionArguments {
    /// Directory of a local cluster, whose files give the addresses and the login
    #[arg(long = "dir", value_name = "DIR", global = true)]
    directory: Option<PathBuf>,
    /// Addresses to try: order ports for `order`, feed ports for `feed`, `book`, `drop-copy` and `trade-file`, ITCH ports for SoupBinTCP, admin ports for `stream`
    #[arg(long = "address", value_name = "HOST:PORT", value_delimiter = ',', global = true)]
    addresses: Vec<String>,
    /// Session to log in as [default with --dir: the first login]
    #[arg(long, value_name = "ID", global = true)]
    session: Option<u32>,
    /// File with the session's secret [default: the logins of --dir, or else $LOTUS_SECRET]
    #[arg(long, value_name = "FILE", global = true)]
    secret_file: Option<PathBuf>,
    /// Use TLS and trust the authorities in this PEM file [default with --dir: as the cluster does]
    #[arg(long, value_name = "FILE", global = true)]
    ca_file: Option<PathBuf>,
    /// Use no TLS even beyond loopback, for a venue on a private network
    #[arg(long, global = true, conflicts_with = "ca_file")]
    private_network: bool,
    /// How long to wait for the login, and for each answer
    #[arg(long, value_name = "SECONDS", default_value = "10", global = true)]
    #[arg(value_parser = parse_seconds)]
    pub timeout: Duration,
}

impl ConnectionArguments {
    /// Loads the cluster file of `--dir`, if that was given.
    pub fn load_config(&self) -> anyhow::Result<Option<ClusterConfig>> {
        self.directory.as_deref().map(load_cluster_config).transpose()
    }

    /// Returns where and how to log in. `list_addresses` selects the port in a cluster file.
    pub fn resolve(
        &self,
        list_addresses: fn(&ClusterConfig) -> Vec<SocketAddr>,
    ) -> anyhow::Result<(Vec<SocketAddr>, Credentials, TlsOptions)> {
        let config = self.load_config()?;
        let (addresses, tls) = self.resolve_addresses(config.as_ref(), list_addresses)?;
        let credentials = match &config {
            Some(config) if self.secret_file.is_none() => self.find_login(config)?,
            _ => self.read_credentials()?,
        };
        Ok((addresses, credentials, tls))
    }

    /// Returns a client for each admin address, with the secret of `lotus stream`.
    pub fn create_stream_clients(&self) -> anyhow::Result<Vec<lotus_admin::AdminClient>> {
        let config = self.load_config()?;
        let (addresses, tls) = self.resolve_addresses(config.as_ref(), |config| {
            config.iterate_members().map(|node| node.admin_address).collect()
        })?;
        let secret = match &config {
            Some(config) if self.secret_file.is_none() => config.derive_stream_secret(),
            _ => self.read_secret()?,
        };
        let create_client = |address| lotus_admin::AdminClient::new(address, secret, tls.clone());
        Ok(addresses.into_iter().map(|it| create_client(it).with_timeout(self.timeout)).collect())
    }

    fn resolve_addresses(
        &self,
        config: Option<&ClusterConfig>,
        list_addresses: fn(&ClusterConfig) -> Vec<SocketAddr>,
    ) -> anyhow::Result<(Vec<SocketAddr>, TlsOptions)> {
        let mut addresses = Vec::new();
        for text in &self.addresses {
            let resolved = text.to_socket_addrs();
            addresses
                .extend(resolved.with_context(|| format!("cannot resolve --address {text:?}"))?);
        }
        if addresses.is_empty() {
            let current = config.map(|config| refresh_nodes(config, DISCOVERY_TIMEOUT));
            addresses.extend(current.iter().flat_map(list_addresses));
        }
        if addresses.is_empty() {
            return Err(UsageError("pass --dir, or --address and --session".into()).into());
        }
        let tls = match &self.ca_file {
            Some(ca_file) => TlsOptions::with_ca_file(ca_file),
            None if self.private_network => TlsOptions::for_private_network(),
            None => config.map(ClusterConfig::get_tls_options).unwrap_or_default(),
        };
        if let Some(address) = addresses.iter().find(|&&address| tls.get_ca_file(address).is_err())
        {
            let message = format!("{address} is remote, so pass --ca-file or --private-network");
            return Err(UsageError(message).into());
        }
        Ok((addresses, tls))
    }

    pub fn connect_subscriber(&self) -> anyhow::Result<Subscriber> {
        self.connect_feed_port(false)
    }

    pub fn connect_drop_copy(&self) -> anyhow::Result<Subscriber> {
        self.connect_feed_port(true)
    }

    fn connect_feed_port(&self, is_drop_copy: bool) -> anyhow::Result<Subscriber> {
        let (addresses, credentials, tls) = self.resolve(ClusterConfig::list_feed_addresses)?;
        let options = SubscriberOptions {
            tls,
            is_drop_copy,
            ..SubscriberOptions::new(addresses, credentials)
        };
        Ok(Subscriber::connect(options, self.timeout)?)
    }

    /// Returns a snapshot of `symbol`, which must be listed.
    pub fn fetch_instrument(
        &self,
        subscriber: &mut Subscriber,
        symbol: Symbol,
    ) -> anyhow::Result<InstrumentSnapshot> {
        let mut snapshot = subscriber.fetch_snapshot(symbol, self.timeout)?;
        snapshot.instruments.pop().with_context(|| format!("the symbol {symbol} is not listed"))
    }

    fn find_login(&self, config: &ClusterConfig) -> anyhow::Result<Credentials> {
        let rows = config.load_login_rows(None, |_| None)?;
        let mut logins = rows.iter().filter_map(lotus_config::LoginRow::get_login);
        let login = logins.find(|login| self.session.is_none_or(|id| login.session.0 == id));
        let login = login.with_context(|| {
            let suffix = self.session.map(|id| format!(" for session {id}")).unwrap_or_default();
            format!(
                "{} has no login{suffix} with a secret; pass --secret-file",
                config.logins_file.display()
            )
        })?;
        Ok(Credentials { session: login.session, secret: login.secret })
    }

    fn read_credentials(&self) -> anyhow::Result<Credentials> {
        let session = self.session.ok_or_else(|| {
            UsageError("--session is required unless the login comes from --dir".into())
        })?;
        Ok(Credentials { session: SessionId(session), secret: self.read_secret()? })
    }

    fn read_secret(&self) -> anyhow::Result<lotus_types::Secret> {
        Ok(match &self.secret_file {
            Some(path) => lotus_config::read_secret(path)?,
            None => env::var(SECRET_VARIABLE)
                .map_err(|_| UsageError(format!("pass --secret-file or set {SECRET_VARIABLE}")))?
                .trim()
                .parse()
                .with_context(|| format!("{SECRET_VARIABLE} is invalid"))?,
        })
    }
}
