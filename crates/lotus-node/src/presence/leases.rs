//! When each session counts as gone, unless a gateway announces it again.

use lotus_runtime::Time;
use lotus_types::SessionId;
use rustc_hash::FxHashMap;

/// Bounds the work of one rehash or one search for expired leases.
pub(super) const SHARD_COUNT: usize = 61;

pub(super) struct Leases([FxHashMap<SessionId, Time>; SHARD_COUNT]);

impl Default for Leases {
    fn default() -> Self {
        Self(std::array::from_fn(|_| FxHashMap::default()))
    }
}

impl Leases {
    pub fn contains(&self, session: SessionId) -> bool {
        self.0[session.0 as usize % SHARD_COUNT].contains_key(&session)
    }

    /// Returns the session's expiry, which is [`Time::ZERO`] for a new lease.
    pub fn get_expiry_mut(&mut self, session: SessionId) -> &mut Time {
        self.0[session.0 as usize % SHARD_COUNT].entry(session).or_default()
    }

    /// Makes the lease last at least until `expiry`.
    pub fn extend_lease(&mut self, session: SessionId, expiry: Time) {
        let current = self.get_expiry_mut(session);
        *current = expiry.max(*current);
    }

    /// Moves the sessions of one shard whose leases have expired to `expired`, and returns the
    /// number of leases that were examined.
    pub fn take_expired(&mut self, shard: usize, now: Time, expired: &mut Vec<SessionId>) -> usize {
        let lease_count = self.0[shard].len();
        expired.extend(self.0[shard].extract_if(|_, expiry| *expiry <= now).map(|(id, _)| id));
        lease_count
    }
}
