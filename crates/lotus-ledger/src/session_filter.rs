//! A set of sessions that costs one bit test to query, and may contain further ones.

use lotus_types::SessionId;
use serde::{Deserialize, Serialize};

/// It decides which sessions share a bit, so it is part of the log's rules.
const WORD_COUNT: usize = 1024;

/// One bit for each session id modulo 65,536. Empty until the first insertion.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SessionFilter(Vec<u64>);

/// Returns the index of the session's word, and its bit.
#[inline(always)]
fn get_position(session: SessionId) -> (usize, u64) {
    (session.0 as usize / 64 % WORD_COUNT, 1 << (session.0 % 64))
}

impl SessionFilter {
    pub fn insert(&mut self, session: SessionId) {
        let (index, bit) = get_position(session);
        self.0.resize(WORD_COUNT, 0);
        self.0[index] |= bit;
    }

    #[inline(always)]
    pub fn prefetch(&self, session: SessionId) {
        self.0.get(get_position(session).0).map(lotus_types::prefetch);
    }

    #[inline(always)]
    pub fn may_contain(&self, session: SessionId) -> bool {
        let (index, bit) = get_position(session);
        self.0.get(index).is_some_and(|&word| word & bit != 0)
    }
}
