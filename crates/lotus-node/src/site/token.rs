//! Lets a client stop a superseded site that cannot reach the promoted one.
//!
//! Each accepted login gets the site's epoch, and repeats it at later logins. A bare epoch would let
//! any member stop the venue, so it comes with a keyed hash that only the venue's sites can compute.
//! The key derives from the admin secret, so that a rotation replaces it.
//!
//! The sites rotate and finalize at different times, and can be cut apart in between. So each records
//! which keys the other has, signs with one of those, and verifies every key that the other may use.

use super::record::{create_write, read_value};
use super::{SiteRecord, SiteRole, read_record};
use crate::Node;
use crate::shards::ShardGroup;
use lotus_gateway::SiteTokenExchange;
use lotus_placement::{Change, Control};
use lotus_transport::Peers;
use lotus_types::{Secret, SiteToken};
use std::rc::Rc;
use std::sync::Arc;

/// Nodes of an earlier cluster version sign with [`SiteRecord::token_key`] alone.
const SECRET_VERSION: u16 = 5;
/// The other site's last [`KeyIds`]. The record exists once both sites have [`SECRET_VERSION`].
const PEER_KEYS_KEY: &str = "site/peer-keys";

/// For each admin secret that a site accepts, its proof of epoch 0, which supersedes nothing.
pub(super) type KeyIds = Vec<u64>;

fn create_token(record: &SiteRecord, secret: Option<&Secret>, epoch: u64) -> SiteToken {
    let key = secret.map_or(record.token_key, |secret| {
        let secret = secret.derive_secret("Lotus Exchange site token");
        blake3::keyed_hash(&secret.0, &record.token_key).into()
    });
    let hash = blake3::keyed_hash(&key, &epoch.to_le_bytes());
    let proof = hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
    SiteToken { epoch, proof: u64::from_le_bytes(*proof) }
}

fn compute_key_id(record: &SiteRecord, secret: &Secret) -> u64 {
    create_token(record, Some(secret), 0).proof
}

struct TokenKeys<'a> {
    record: &'a SiteRecord,
    /// See [`NodeOptions::site_secrets`](crate::NodeOptions::site_secrets).
    secrets: &'a [Secret],
    uses_secret: bool,
    peer_key_ids: Option<KeyIds>,
}

impl<'a> TokenKeys<'a> {
    fn new(
        record: &'a SiteRecord,
        control: &Control,
        peers: &Peers,
        group: &'a ShardGroup,
    ) -> Self {
        let (uses_secret, peer_key_ids) =
            (peers.get_cluster_version() >= SECRET_VERSION, read_value(control, PEER_KEYS_KEY));
        Self { record, secrets: &group.site_secrets, uses_secret, peer_key_ids }
    }

    /// Returns the newest secret that the other site has had, because it retires only older ones.
    fn select_signing_secret(&self) -> Option<&Secret> {
        let is_shared = |secret: &&Secret| {
            (self.peer_key_ids.iter().flatten())
                .any(|&id| id == compute_key_id(self.record, secret))
        };
        self.uses_secret.then(|| self.secrets.iter().rfind(is_shared).unwrap_or(&self.secrets[0]))
    }

    fn verify_token(&self, token: SiteToken) -> bool {
        let is_peer_unfinalized = self.record.find_peer().is_some() && self.peer_key_ids.is_none();
        let secrets = self.secrets.iter().map(Some);
        (secrets.chain((!self.uses_secret || is_peer_unfinalized).then_some(None)))
            .any(|secret| token == create_token(self.record, secret, token.epoch))
    }
}

pub(crate) fn create_token_exchange(
    (control, peers): (Control, Peers),
    group: Arc<ShardGroup>,
) -> SiteTokenExchange {
    Rc::new(move |token| {
        let Some(record) = read_record(&control) else { return Some(SiteToken::default()) };
        let keys = TokenKeys::new(&record, &control, &peers, &group);
        // A token with another proof may be from before a restore, so it is no error.
        if token.epoch > record.epoch && keys.verify_token(token) {
            group.confirmation.record_proved_epoch(token.epoch);
        }
        // A site that hands over has the next epoch before its gateways close, and before its
        // successor has it. A token of that epoch would stop the successor.
        (record.role == SiteRole::Primary && group.confirmation.find_later_epoch(&record).is_none())
            .then(|| create_token(&record, keys.select_signing_secret(), record.epoch))
    })
}

impl Node {
    /// Returns `None` while this site signs without a secret.
    pub(super) fn list_key_ids(&self, record: &SiteRecord) -> Option<KeyIds> {
        let ids = self.group.site_secrets.iter().map(|secret| compute_key_id(record, secret));
        (self.peers.get_cluster_version() >= SECRET_VERSION).then(|| ids.collect())
    }

    /// Returns the change that records the other site's `key_ids`, if they are new.
    pub(super) fn prepare_peer_keys(&self, key_ids: Option<KeyIds>) -> Option<Change> {
        let key_ids = key_ids.filter(|_| self.peers.get_cluster_version() >= SECRET_VERSION)?;
        (read_value(&self.control, PEER_KEYS_KEY).as_ref() != Some(&key_ids))
            .then(|| Change::WriteRecords(vec![create_write(PEER_KEYS_KEY, &key_ids)]))
    }

    /// Returns whether the node would sign with the older of its secrets.
    pub(super) fn signs_with_old_secret(&self, record: &SiteRecord) -> bool {
        let keys = TokenKeys::new(record, &self.control, &self.peers, &self.group);
        keys.select_signing_secret().is_some_and(|secret| Some(secret) != keys.secrets.last())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PeerSite;

    const OLD: Secret = Secret([1; 32]);
    const NEW: Secret = Secret([2; 32]);

    fn create_record() -> SiteRecord {
        let (role, peer) = (SiteRole::Primary, PeerSite { id: [1; 16], ..PeerSite::NONE });
        SiteRecord { epoch: 1, role, is_promoted: false, peer, token_key: [7; 32] }
    }

    fn create_keys<'a>(
        record: &'a SiteRecord,
        secrets: &'a [Secret],
        peer_secrets: Option<&[Secret]>,
    ) -> TokenKeys<'a> {
        let list_ids = |it: &[Secret]| it.iter().map(|it| compute_key_id(record, it)).collect();
        TokenKeys { record, secrets, uses_secret: true, peer_key_ids: peer_secrets.map(list_ids) }
    }

    fn sign_epoch(keys: &TokenKeys) -> SiteToken {
        create_token(keys.record, keys.select_signing_secret(), 3)
    }

    #[test]
    fn verifies_the_other_sites_token_at_every_step_of_a_rotation() {
        let (record, old, both, new) = (create_record(), &[OLD][..], &[OLD, NEW][..], &[NEW][..]);
        // The verifier can have taken a further step since its last answer.
        for (signer, answer, verifier) in [
            (old, old, both),
            (both, old, old),
            (both, old, both),
            (both, both, new),
            (both, new, new),
            (new, both, both),
        ] {
            let token = sign_epoch(&create_keys(&record, signer, Some(answer)));

            assert!(create_keys(&record, verifier, Some(signer)).verify_token(token));
        }
        let token = sign_epoch(&create_keys(&record, old, Some(old)));
        assert!(!create_keys(&record, new, Some(new)).verify_token(token), "it is retired");
    }

    #[test]
    fn verifies_a_token_without_a_secret_only_until_both_sites_are_finalized() {
        let record = create_record();
        let unfinalized = TokenKeys { uses_secret: false, ..create_keys(&record, &[OLD], None) };
        let (finalized, token) = (create_keys(&record, &[OLD], None), sign_epoch(&unfinalized));

        assert!(finalized.verify_token(token) && unfinalized.verify_token(sign_epoch(&finalized)));
        assert!(!create_keys(&record, &[OLD], Some(&[OLD])).verify_token(token));
        let only_site = SiteRecord { peer: PeerSite::NONE, ..create_record() };
        assert!(!create_keys(&only_site, &[OLD], None).verify_token(token));
    }
}
