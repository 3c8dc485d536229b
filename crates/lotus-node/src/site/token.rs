//! Lets a client stop a superseded site that cannot reach the promoted one.
//!
//! Each accepted login gets the site's epoch, and repeats it at later logins. A bare epoch would let
//! any member stop the venue, so it comes with a keyed hash that only the venue's sites can compute.
//! The key derives from the admin secret, so that a rotation replaces it.

use super::{SiteRecord, SiteRole, read_record};
use crate::shards::ShardGroup;
use lotus_gateway::SiteTokenExchange;
use lotus_placement::Control;
use lotus_transport::Peers;
use lotus_types::{Secret, SiteToken};
use std::rc::Rc;
use std::sync::Arc;

/// Nodes of an earlier cluster version use [`SiteRecord::token_key`] alone.
const SECRET_VERSION: u16 = 5;

fn create_token(record: &SiteRecord, secret: Option<&Secret>, epoch: u64) -> SiteToken {
    let key = secret.map_or(record.token_key, |secret| {
        let secret = secret.derive_secret("Lotus Exchange site token");
        blake3::keyed_hash(&secret.0, &record.token_key).into()
    });
    let hash = blake3::keyed_hash(&key, &epoch.to_le_bytes());
    let proof = hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
    SiteToken { epoch, proof: u64::from_le_bytes(*proof) }
}

/// `secrets` are [`NodeOptions::site_secrets`](crate::NodeOptions::site_secrets).
pub(crate) fn create_token_exchange(
    (control, peers): (Control, Peers),
    group: Arc<ShardGroup>,
    secrets: Vec<Secret>,
) -> SiteTokenExchange {
    Rc::new(move |token| {
        let Some(record) = read_record(&control) else { return Some(SiteToken::default()) };
        let uses_secret = peers.get_cluster_version() >= SECRET_VERSION;
        let sign_epoch =
            |secret, epoch| create_token(&record, uses_secret.then_some(secret), epoch);
        // A token with another proof may be from before a restore, so it is no error.
        if token.epoch > record.epoch
            && secrets.iter().any(|secret| token == sign_epoch(secret, token.epoch))
        {
            group.confirmation.record_proved_epoch(token.epoch);
        }
        // A site that hands over has the next epoch before its gateways close, and before its
        // successor has it. A token of that epoch would stop the successor.
        (record.role == SiteRole::Primary && group.confirmation.find_later_epoch(&record).is_none())
            .then(|| sign_epoch(&secrets[0], record.epoch))
    })
}
