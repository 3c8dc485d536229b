//! Credentials.

use std::{fmt, str::FromStr};
use subtle::ConstantTimeEq;

/// A 256-bit secret, written as 64 hexadecimal digits. Equality takes constant time, and `Debug`
/// hides the value.
#[derive(Clone, Copy)]
pub struct Secret(pub [u8; 32]);

/// Text that is not a valid [`Secret`]. The message omits the text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a secret must be 64 hexadecimal digits")]
pub struct ParseSecretError;

impl Secret {
    /// Returns the secret for a lesser `purpose`. It reveals nothing about this one.
    pub fn derive_secret(&self, purpose: &str) -> Self {
        Self(blake3::derive_key(purpose, &self.0))
    }

    /// Returns the secret as text, for writing to a credentials file.
    pub fn expose_hex(&self) -> String {
        hex::encode(self.0)
    }
}

impl FromStr for Secret {
    type Err = ParseSecretError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self).map_err(|_| ParseSecretError)
    }
}

impl PartialEq for Secret {
    fn eq(&self, other: &Self) -> bool {
        self.0.ct_eq(&other.0).into()
    }
}

impl Eq for Secret {}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(<hidden>)")
    }
}

/// What a gateway knew of the reference data when it checked a login's secret.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct LoginVersion {
    /// The version that it had applied.
    pub reference_version: u64,
    /// The version that last replaced the secret, or revoked the login or its firm; otherwise 0.
    pub event_version: u64,
    /// The login's permissions. A change of them counts as a replacement of the secret.
    pub permissions: crate::Permissions,
}
