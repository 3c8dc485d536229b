//! Reads PEM files.

use rustls::RootCertStore;
use rustls::pki_types::pem::{Error, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use std::path::Path;
use std::sync::Arc;
use std::{fmt, io};

pub(crate) fn create_file_error(path: &Path, cause: impl fmt::Display) -> io::Error {
    io::Error::other(format!("{}: {cause}", path.display()))
}

/// Omits the parser's own message, which can quote a line of a key.
fn convert_error(path: &Path, expected_item: &str, error: Error) -> io::Error {
    match error {
        Error::Io(error) => create_file_error(path, error),
        _ => create_file_error(path, format_args!("expected {expected_item} in PEM format")),
    }
}

/// Reads one or more certificates.
pub fn read_certificates(path: &Path) -> io::Result<Vec<CertificateDer<'static>>> {
    CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect::<Result<Vec<_>, _>>)
        .and_then(|items| if items.is_empty() { Err(Error::NoItemsFound) } else { Ok(items) })
        .map_err(|error| convert_error(path, "certificates", error))
}

pub(crate) fn read_private_key(path: &Path) -> io::Result<PrivateKeyDer<'static>> {
    PrivateKeyDer::from_pem_file(path)
        .map_err(|error| convert_error(path, "an unencrypted private key", error))
}

pub(crate) fn read_root_store(path: &Path) -> io::Result<Arc<RootCertStore>> {
    let mut store = RootCertStore::empty();
    for certificate in read_certificates(path)? {
        store.add(certificate).map_err(|error| create_file_error(path, error))?;
    }
    Ok(Arc::new(store))
}
