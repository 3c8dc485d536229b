//! A private certificate authority. Keys are ECDSA P-256, which every TLS library supports.

use rcgen::{BasicConstraints, CertificateParams, DnType, Error, IsCa, Issuer, KeyPair};
use rcgen::{ExtendedKeyUsagePurpose, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use std::time::{Duration, SystemTime};

const DAY: Duration = Duration::from_hours(24);
const AUTHORITY_LIFETIME_DAYS: u32 = 20 * 365;
const CERTIFICATE_LIFETIME_DAYS: u32 = 825;

/// A certificate and its private key, in PEM format.
pub struct IssuedCertificate {
    /// The certificate.
    pub certificate: String,
    /// The private key.
    pub key: String,
}

/// Signs the certificates of one cluster's nodes.
pub struct Authority(Issuer<'static, KeyPair>);

impl Authority {
    /// Generates the self-signed certificate of an authority with the common name `name`.
    pub fn generate(name: &str) -> Result<IssuedCertificate, Error> {
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        let certificate = create_authority_parameters(name)?.self_signed(&key)?.pem();
        Ok(IssuedCertificate { certificate, key: key.serialize_pem() })
    }

    /// Loads the authority among `certificates` that has `key`, if there is one. Both are PEM text.
    pub fn load(certificates: &str, key: &str) -> Result<Option<Self>, Error> {
        // The parser's own message can quote a part of the key.
        let key = KeyPair::from_pem(key).map_err(|_| Error::CouldNotParseKeyPair)?;
        let has_key = |certificate: &CertificateDer| {
            x509_parser::parse_x509_certificate(certificate).is_ok_and(|(_, parsed)| {
                parsed.public_key().subject_public_key.data == key.public_key_raw()
            })
        };
        let mut certificates =
            CertificateDer::pem_slice_iter(certificates.as_bytes()).map_while(Result::ok);
        let Some(certificate) = certificates.find(has_key) else { return Ok(None) };
        Ok(Some(Self(Issuer::from_ca_cert_der(&certificate, key)?)))
    }

    /// Issues a server certificate for `hosts`, which are IP addresses or DNS names.
    pub fn issue_certificate(
        &self,
        name: &str,
        hosts: &[String],
    ) -> Result<IssuedCertificate, Error> {
        let mut parameters = create_parameters(name, hosts, CERTIFICATE_LIFETIME_DAYS)?;
        parameters.is_ca = IsCa::ExplicitNoCa;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        parameters.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
        let certificate = parameters.signed_by(&key, &self.0)?.pem();
        Ok(IssuedCertificate { certificate, key: key.serialize_pem() })
    }
}

fn create_authority_parameters(name: &str) -> Result<CertificateParams, Error> {
    let mut parameters = create_parameters(name, &[], AUTHORITY_LIFETIME_DAYS)?;
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    Ok(parameters)
}

fn create_parameters(
    name: &str,
    hosts: &[String],
    lifetime_days: u32,
) -> Result<CertificateParams, Error> {
    let mut parameters = CertificateParams::new(hosts)?;
    parameters.distinguished_name.push(DnType::CommonName, name);
    // Tolerates a verifier whose clock is behind.
    let start_time = SystemTime::now() - DAY;
    parameters.not_before = start_time.into();
    parameters.not_after = (start_time + DAY * lifetime_days).into();
    Ok(parameters)
}
