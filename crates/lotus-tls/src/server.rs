//! A node's certificate and key.

use crate::pem::{
    create_file_error, create_root_store, parse_certificate, read_certificates, read_private_key,
};
use crate::{TlsSession, create_crypto_provider};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::NoServerSessionStorage;
use rustls::{RootCertStore, ServerConfig, ServerConnection};
use std::io;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

/// Accepts TLS 1.3 and, for members' older software, TLS 1.2.
#[derive(Clone, Debug)]
pub struct TlsServer {
    config: Arc<ServerConfig>,
    certificate_file: PathBuf,
    chain: Vec<CertificateDer<'static>>,
}

impl TlsServer {
    /// Reads a certificate, followed by any intermediates, and its private key.
    pub fn load(certificate_file: &Path, key_file: &Path) -> io::Result<Self> {
        let chain = read_certificates(certificate_file)?;
        let mut config = ServerConfig::builder_with_provider(create_crypto_provider())
            .with_safe_default_protocol_versions()
            .map_err(io::Error::other)?
            .with_no_client_auth()
            .with_single_cert(chain.clone(), read_private_key(key_file)?)
            .map_err(|error| create_file_error(key_file, error))?;
        // A client reconnects to another node, which could not resume the session.
        config.send_tls13_tickets = 0;
        config.session_storage = Arc::new(NoServerSessionStorage {});
        Ok(Self { config: Arc::new(config), certificate_file: certificate_file.into(), chain })
    }

    /// Checks that a client that trusts `ca_file` accepts the certificate for `ip` at `time`.
    pub fn verify_certificate(
        &self,
        ca_file: &Path,
        ip: IpAddr,
        time: SystemTime,
    ) -> io::Result<()> {
        let time = UnixTime::since_unix_epoch(time.duration_since(UNIX_EPOCH).unwrap_or_default());
        let authorities = read_certificates(ca_file)?;
        self.verify_chain(create_root_store(ca_file, authorities.clone())?, ip, time)?;

        // Unlike rustls, OpenSSL also checks the validity period of the issuing authority.
        let mut valid_authorities = Vec::new();
        for authority in authorities {
            let validity = parse_certificate(ca_file, &authority)?.validity().clone();
            let period = validity.not_before.timestamp()..=validity.not_after.timestamp();
            if period.contains(&time.as_secs().cast_signed()) {
                valid_authorities.push(authority);
            }
        }
        self.verify_chain(create_root_store(ca_file, valid_authorities)?, ip, time).map_err(|_| {
            let path = self.certificate_file.display();
            let cause = format!("the authority that issued {path} has expired or is not yet valid");
            create_file_error(ca_file, cause)
        })
    }

    fn verify_chain(
        &self,
        roots: Arc<RootCertStore>,
        ip: IpAddr,
        time: UnixTime,
    ) -> io::Result<()> {
        let provider = create_crypto_provider();
        let verifier = WebPkiServerVerifier::builder_with_provider(roots, provider).build();
        let name = ip.to_canonical().into();
        (verifier.map_err(io::Error::other)?)
            .verify_server_cert(&self.chain[0], &self.chain[1..], &name, &[], time)
            .map(drop)
            .map_err(|error| create_file_error(&self.certificate_file, error))
    }

    /// Returns the configuration, for a server with its own I/O.
    pub fn get_config(&self) -> Arc<ServerConfig> {
        self.config.clone()
    }

    /// Starts the session of an accepted connection.
    pub fn start_session(&self) -> io::Result<TlsSession> {
        let connection = ServerConnection::new(self.get_config()).map_err(io::Error::other)?;
        Ok(TlsSession::new(connection.into()))
    }
}
