//! The encoding of a [`LoginRecord`]. Formats 1 to 3 have no permissions. Their JSON omits that key,
//! and their binary encoding is that of the first two variants of [`StoredAccess`].

use crate::{LoginRecord, SecretHashes};
use lotus_types::{FirmId, Permissions};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Serialize, Deserialize)]
enum StoredAccess {
    Revoked,
    Unrestricted(SecretHashes),
    Restricted(Option<SecretHashes>, Permissions),
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "LoginRecord", deny_unknown_fields)]
struct ReadableRecord {
    firm: FirmId,
    hashes: Option<SecretHashes>,
    #[serde(default, skip_serializing_if = "is_unrestricted")]
    permissions: Permissions,
}

fn is_unrestricted(permissions: &Permissions) -> bool {
    *permissions == Permissions::default()
}

impl Serialize for LoginRecord {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return ReadableRecord::serialize(self, serializer);
        }
        let access = match is_unrestricted(&self.permissions) {
            true => self.hashes.map_or(StoredAccess::Revoked, StoredAccess::Unrestricted),
            false => StoredAccess::Restricted(self.hashes, self.permissions),
        };
        (self.firm, access).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for LoginRecord {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return ReadableRecord::deserialize(deserializer);
        }
        let (firm, access) = Deserialize::deserialize(deserializer)?;
        let (hashes, permissions) = match access {
            StoredAccess::Revoked => (None, Permissions::default()),
            StoredAccess::Unrestricted(hashes) => (Some(hashes), Permissions::default()),
            StoredAccess::Restricted(hashes, permissions) => (hashes, permissions),
        };
        Ok(Self { firm, hashes, permissions })
    }
}
