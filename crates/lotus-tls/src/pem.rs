//! Reads PEM files.

use encoding_rs_io::DecodeReaderBytes;
use rustls::RootCertStore;
use rustls::pki_types::pem::{Error, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use std::fs::File;
use std::net::IpAddr;
use std::path::Path;
use std::sync::Arc;
use std::{fmt, io};
use x509_parser::prelude::{GeneralName, X509Certificate};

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

/// Opens a file as UTF-8, or as its byte-order mark says.
fn open_text(path: &Path) -> io::Result<impl io::Read> {
    File::open(path).map(DecodeReaderBytes::new).map_err(|error| create_file_error(path, error))
}

/// Reads one or more certificates.
pub fn read_certificates(path: &Path) -> io::Result<Vec<CertificateDer<'static>>> {
    CertificateDer::pem_reader_iter(open_text(path)?)
        .collect::<Result<Vec<_>, _>>()
        .and_then(|items| if items.is_empty() { Err(Error::NoItemsFound) } else { Ok(items) })
        .map_err(|error| convert_error(path, "certificates", error))
}

pub(crate) fn read_private_key(path: &Path) -> io::Result<PrivateKeyDer<'static>> {
    PrivateKeyDer::from_pem_reader(open_text(path)?)
        .map_err(|error| convert_error(path, "an unencrypted private key", error))
}

pub(crate) fn parse_certificate<'a>(
    path: &Path,
    certificate: &'a CertificateDer,
) -> io::Result<X509Certificate<'a>> {
    let result = x509_parser::parse_x509_certificate(certificate);
    result.map(|(_, parsed)| parsed).map_err(|error| create_file_error(path, error))
}

/// Returns the IP addresses and DNS names of the first certificate in a file.
pub fn read_certificate_hosts(path: &Path) -> io::Result<Vec<String>> {
    let certificates = read_certificates(path)?;
    let certificate = parse_certificate(path, &certificates[0])?;
    let extension =
        certificate.subject_alternative_name().map_err(|error| create_file_error(path, error))?;
    let format_host = |name: &GeneralName| match *name {
        GeneralName::DNSName(name) => Some(name.to_owned()),
        GeneralName::IPAddress(bytes) => (<[u8; 4]>::try_from(bytes).map(IpAddr::from))
            .or_else(|_| <[u8; 16]>::try_from(bytes).map(IpAddr::from))
            .ok()
            .map(|ip| ip.to_string()),
        _ => None,
    };
    Ok(extension
        .iter()
        .flat_map(|item| &item.value.general_names)
        .filter_map(format_host)
        .collect())
}

pub(crate) fn read_root_store(path: &Path) -> io::Result<Arc<RootCertStore>> {
    create_root_store(path, read_certificates(path)?)
}

pub(crate) fn create_root_store(
    path: &Path,
    certificates: Vec<CertificateDer>,
) -> io::Result<Arc<RootCertStore>> {
    let mut store = RootCertStore::empty();
    for certificate in certificates {
        store.add(certificate).map_err(|error| create_file_error(path, error))?;
    }
    Ok(Arc::new(store))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_files_that_windows_saved_with_a_byte_order_mark() {
        let issued = crate::Authority::generate("test").unwrap();
        let text = format!("\u{feff}{}{}", issued.certificate, issued.key);
        let file = tempfile::NamedTempFile::new().unwrap();
        for bytes in [text.encode_utf16().flat_map(u16::to_le_bytes).collect(), text.into_bytes()] {
            std::fs::write(&file, bytes).unwrap();

            assert_eq!(read_root_store(file.path()).unwrap().len(), 1);
            read_private_key(file.path()).unwrap();
        }
    }
}
