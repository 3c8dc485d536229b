//! TLS for nodes and clients, on `rustls`. `docs/operators/security.md` describes the policy and the files.
//!
//! Errors name the file and the cause, and never contain key material.

mod authority;
mod client;
mod pem;
mod server;
mod session;
mod stream;

pub use authority::{Authority, IssuedCertificate};
pub use client::{TlsClient, TlsOptions, TlsScope};
pub use pem::{read_certificate_hosts, read_certificates};
pub use server::TlsServer;
pub use session::{TlsSession, WriteProgress};
pub use stream::TlsStream;

use rustls::crypto::{CryptoProvider, aws_lc_rs};
use std::sync::Arc;

/// Returns the algorithms of every connection.
pub fn create_crypto_provider() -> Arc<CryptoProvider> {
    let mut provider = aws_lc_rs::default_provider();
    // The fastest suite comes first. Its strength matches that of the certificates.
    let preferred_suite = aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256;
    provider.cipher_suites.sort_by_key(|&suite| suite != preferred_suite);
    Arc::new(provider)
}
