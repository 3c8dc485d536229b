//! The credentials of all sessions. A node keeps only hashes of the secrets.

use lotus_itch::soup::Password;
use lotus_placement::Control;
use lotus_types::{FirmId, Secret, SessionId};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use std::cell::{Cell, RefCell};

/// What a node needs to verify a secret. A secret has 256 random bits, so a fast hash without a
/// salt reveals nothing about it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SecretHashes {
    /// Hashes compare in constant time.
    secret: blake3::Hash,
    /// This password has only 50 bits, and gives access to market data alone.
    soup_password: blake3::Hash,
}

impl SecretHashes {
    /// Hashes `secret`.
    pub fn compute(secret: &Secret) -> Self {
        let soup_password = hash_secret(Password::derive(secret).expose_bytes());
        Self { secret: hash_secret(&secret.0), soup_password }
    }
}

impl std::fmt::Debug for SecretHashes {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("SecretHashes(<hidden>)")
    }
}

fn hash_secret(bytes: &[u8]) -> blake3::Hash {
    blake3::keyed_hash(b"Lotus Exchange login verifier v1", bytes)
}

/// A login.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LoginRecord {
    /// The firm for which the session trades.
    pub firm: FirmId,
    /// `None` once the login is revoked.
    pub hashes: Option<SecretHashes>,
}

/// Stands for the credentials with which a connection logged in.
#[derive(Clone, Copy)]
pub struct Grant {
    session: SessionId,
    record: Option<LoginRecord>,
}

/// The credentials of all sessions. Collect it from `(session, firm, secret)`.
#[derive(Clone, Default)]
pub struct Logins {
    pub(super) records: RefCell<FxHashMap<SessionId, LoginRecord>>,
    pub(super) revoked_firms: RefCell<FxHashSet<FirmId>>,
    /// The version up to which the control group's records are applied.
    pub(super) version: Cell<u64>,
    /// The source of the records, from the node's start until it has caught up with them.
    pub(super) awaited_control: RefCell<Option<Control>>,
}

impl Logins {
    /// Returns whether the node has applied its peers' records since it started. Until then it may
    /// accept a replaced secret and refuse the new one, so it must decide no login.
    pub fn has_caught_up(&self) -> bool {
        let mut control = self.awaited_control.borrow_mut();
        control.take_if(|control| {
            control.get_status().has_synchronized_layout
                && control.list_changes(self.version.get(), 1).is_empty()
        });
        control.is_none()
    }

    /// Returns the session's firm if `secret` is its secret.
    pub(crate) fn authenticate(&self, session: SessionId, secret: &Secret) -> Option<FirmId> {
        let hash = hash_secret(&secret.0);
        let record = self.find_valid_record(session)?;
        (record.hashes?.secret == hash).then_some(record.firm)
    }

    /// Returns a grant if `password` is the session's SoupBinTCP password.
    pub fn authenticate_soup(&self, session: SessionId, password: &Password) -> Option<Grant> {
        let (hash, grant) = (hash_secret(password.expose_bytes()), self.create_grant(session));
        (grant.record?.hashes?.soup_password == hash).then_some(grant)
    }

    /// Returns the grant of a connection that has just authenticated.
    pub fn create_grant(&self, session: SessionId) -> Grant {
        Grant { session, record: self.find_valid_record(session) }
    }

    /// Returns whether the credentials are neither revoked nor replaced.
    #[inline]
    pub fn is_current(&self, grant: &Grant) -> bool {
        self.find_valid_record(grant.session) == grant.record
    }

    /// A session that this node does not know is not revoked: it may have just been added.
    pub fn is_revoked(&self, session: SessionId) -> bool {
        self.find_valid_record(session).is_none() && self.records.borrow().contains_key(&session)
    }

    /// Returns the sessions of `firm`.
    pub fn list_sessions(&self, firm: FirmId) -> Vec<SessionId> {
        let records = self.records.borrow();
        let of_firm = records.iter().filter(|(_, record)| record.firm == firm);
        let mut sessions: Vec<_> = of_firm.map(|(&session, _)| session).collect();
        sessions.sort_unstable();
        sessions
    }

    fn find_valid_record(&self, session: SessionId) -> Option<LoginRecord> {
        let record = *self.records.borrow().get(&session)?;
        (record.hashes.is_some() && !self.revoked_firms.borrow().contains(&record.firm))
            .then_some(record)
    }
}

impl FromIterator<(SessionId, FirmId, Secret)> for Logins {
    fn from_iter<I: IntoIterator<Item = (SessionId, FirmId, Secret)>>(logins: I) -> Self {
        let records = logins.into_iter().map(|(session, firm, secret)| {
            (session, LoginRecord { firm, hashes: Some(SecretHashes::compute(&secret)) })
        });
        Self { records: RefCell::new(records.collect()), ..Self::default() }
    }
}
