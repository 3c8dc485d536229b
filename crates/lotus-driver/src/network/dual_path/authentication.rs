//! Authenticates the datagrams of a TLS connection.
//!
//! TLS ends a connection at the first invalid record, and a false acknowledgement discards the only
//! copy of a lost datagram. A forged datagram must therefore be dropped before either is examined.
//! The tag covers the receiver's connection id, so a datagram is valid in only one direction. A
//! replayed one is a duplicate, which the receiver tolerates.

use lotus_tls::TlsSession;
use subtle::ConstantTimeEq;

pub(super) const TAG_LENGTH: usize = 16;
const KEY_LABEL: &[u8] = b"EXPERIMENTAL Lotus Exchange peer datagrams";

#[derive(Default)]
pub(super) enum Authenticator {
    /// The connection has no TLS.
    #[default]
    Disabled,
    /// The TLS handshake has not finished, so no datagram is valid.
    Pending,
    Keyed([u8; blake3::KEY_LEN]),
}

impl Authenticator {
    /// Derives the key as soon as `session` has one.
    pub fn update_key(&mut self, session: &TlsSession) {
        if !matches!(self, Self::Keyed(_)) {
            *self = session.export_key(KEY_LABEL).map_or(Self::Pending, Self::Keyed);
        }
    }

    pub fn append_tag(&self, datagram: &mut Vec<u8>) {
        if let Self::Keyed(key) = self {
            let hash = blake3::keyed_hash(key, datagram);
            datagram.extend_from_slice(&hash.as_bytes()[..TAG_LENGTH]);
        }
    }

    /// Returns `datagram` without its tag, or `None` if that is invalid.
    pub fn verify_tag<'a>(&self, datagram: &'a [u8]) -> Option<&'a [u8]> {
        match self {
            Self::Disabled => Some(datagram),
            Self::Pending => None,
            Self::Keyed(key) => {
                let (body, tag) = datagram.split_last_chunk::<TAG_LENGTH>()?;
                let hash = blake3::keyed_hash(key, body);
                bool::from(hash.as_bytes()[..TAG_LENGTH].ct_eq(tag)).then_some(body)
            }
        }
    }
}
