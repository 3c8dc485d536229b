//! Which connections use TLS, and whom their clients trust.

use crate::{TlsSession, create_crypto_provider, pem};
use rustls::client::Resumption;
use rustls::{ClientConfig, ClientConnection};
use serde::{Deserialize, Serialize};
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// The listeners that use TLS.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum TlsScope {
    /// None, because the network is private.
    Nowhere,
    /// Those whose address is not a loopback address.
    #[default]
    BeyondLoopback,
    /// All.
    Everywhere,
}

impl TlsScope {
    /// Returns whether the listener at `address` uses TLS.
    pub fn contains(self, address: SocketAddr) -> bool {
        match self {
            Self::Nowhere => false,
            Self::BeyondLoopback => !address.ip().to_canonical().is_loopback(),
            Self::Everywhere => true,
        }
    }
}

/// How a client connects. The default allows only loopback connections, so that a secret never
/// crosses a network unencrypted by omission.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TlsOptions {
    /// The addresses that need TLS.
    pub scope: TlsScope,
    /// PEM file of the trusted authorities. A node's certificate must name its IP address.
    pub ca_file: Option<PathBuf>,
}

impl TlsOptions {
    /// Uses TLS for every connection, trusting only the authorities in `ca_file`.
    pub fn with_ca_file(ca_file: impl Into<PathBuf>) -> Self {
        Self { scope: TlsScope::Everywhere, ca_file: Some(ca_file.into()) }
    }

    /// Uses no TLS, for a venue with the setting `private_network`.
    pub fn for_private_network() -> Self {
        Self { scope: TlsScope::Nowhere, ca_file: None }
    }

    /// Returns the authorities for a connection to `address`, or `None` if it is unencrypted.
    pub fn get_ca_file(&self, address: SocketAddr) -> io::Result<Option<&Path>> {
        let create_error = || {
            io::Error::other(format!(
                "{address} needs the venue's CA file, unless the network is declared private"
            ))
        };
        let get_file = || self.ca_file.as_deref().ok_or_else(create_error);
        self.scope.contains(address).then(get_file).transpose()
    }
}

/// [`TlsOptions`] with their authorities loaded.
#[derive(Clone, Debug, Default)]
pub struct TlsClient {
    options: TlsOptions,
    config: Option<Arc<ClientConfig>>,
}

impl TlsClient {
    /// Reads the CA file of `options`, if there is one.
    pub fn load(options: &TlsOptions) -> io::Result<Self> {
        let config = options.ca_file.as_deref().map(create_config).transpose()?;
        Ok(Self { options: options.clone(), config })
    }

    /// Returns the addresses that need TLS.
    pub fn get_scope(&self) -> TlsScope {
        self.options.scope
    }

    /// Returns whether any connection can use TLS.
    pub fn is_enabled(&self) -> bool {
        self.config.is_some()
    }

    /// Starts the session of a connection to `address`, or returns `None` if it needs none.
    pub fn start_session(&self, address: SocketAddr) -> io::Result<Option<TlsSession>> {
        let (Some(_), Some(config)) = (self.options.get_ca_file(address)?, &self.config) else {
            return Ok(None);
        };
        let connection = ClientConnection::new(config.clone(), address.ip().to_canonical().into());
        Ok(Some(TlsSession::new(connection.map_err(io::Error::other)?.into())))
    }
}

fn create_config(ca_file: &Path) -> io::Result<Arc<ClientConfig>> {
    let mut config = ClientConfig::builder_with_provider(create_crypto_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .map_err(io::Error::other)?
        .with_root_certificates(pem::read_root_store(ca_file)?)
        .with_no_client_auth();
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_unencrypted_remote_connection_unless_network_is_private() {
        let remote_address = "192.0.2.1:7001".parse().unwrap();
        let private_client = TlsClient::load(&TlsOptions::for_private_network()).unwrap();

        let error = TlsClient::default().start_session(remote_address).unwrap_err();
        assert!(error.to_string().contains("needs the venue's CA file"), "{error}");
        assert!(private_client.start_session(remote_address).unwrap().is_none());
        for address in ["127.0.0.9:1", "[::1]:1", "[::ffff:127.0.0.1]:1"] {
            let session = TlsClient::default().start_session(address.parse().unwrap());
            assert!(session.unwrap().is_none());
        }
    }
}
