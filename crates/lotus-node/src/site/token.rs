//! Lets a client stop a superseded site that cannot reach the promoted one.
//!
//! Each accepted login gets the site's epoch, and repeats it at later logins. A bare epoch would let
//! any member stop the venue, so it comes with a keyed hash that only the venue's sites can compute.

use super::{SiteRecord, SiteRole, read_record};
use crate::shards::ShardGroup;
use lotus_gateway::SiteTokenExchange;
use lotus_placement::Control;
use lotus_types::SiteToken;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;

fn create_token(record: &SiteRecord, epoch: u64) -> SiteToken {
    let hash = blake3::keyed_hash(&record.token_key, &epoch.to_le_bytes());
    let proof = hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
    SiteToken { epoch, proof: u64::from_le_bytes(*proof) }
}

pub(crate) fn create_token_exchange(control: Control, group: Arc<ShardGroup>) -> SiteTokenExchange {
    Rc::new(move |token| {
        let Some(record) = read_record(&control) else { return Some(SiteToken::default()) };
        // A token with another proof may be from before a restore, so it is no error.
        if token.epoch > record.epoch && token == create_token(&record, token.epoch) {
            group.proved_epoch.fetch_max(token.epoch, Ordering::Relaxed);
        }
        // A site that hands over has the next epoch before its gateways close, and before its
        // successor has it. A token of that epoch would stop the successor.
        (record.role == SiteRole::Primary
            && group.proved_epoch.load(Ordering::Relaxed) <= record.epoch)
            .then(|| create_token(&record, record.epoch))
    })
}
