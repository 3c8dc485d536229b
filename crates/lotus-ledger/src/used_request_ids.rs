//! The request ids that a session's earlier connections have used (`journal/request-ids.md`).
//!
//! A login may state its first id, so a gateway cannot tell whether an id is new. A connection's ids
//! rise from a random start, so the highest one in each block of ids describes them all. The
//! session's record has the highest id of its current block, and a higher one needs no lookup.

use crate::copy_on_write::SharedMap;
use crate::sessions::SessionRecord;
use crate::{Ledger, OutputSink, RequestCommand};
use lotus_types::{RequestId, SessionId};
use serde::{Deserialize, Serialize};
use std::ops::Bound::{Excluded, Unbounded};

/// A random first id is in a given block with a chance of 2^-34.
const BLOCK_BITS: u32 = 28;
/// Lower ids are those of FIX requests, which a gateway assigns.
const FIRST_NATIVE_ID: RequestId = RequestId(1 << 53);
/// Each new block removes the expired ones among this many that follow it.
const EXPIRY_SAMPLE_LENGTH: usize = 4;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Block {
    highest_id: RequestId,
    /// The highest id of the connections before that of `epoch`, whose requests can be reordered.
    highest_earlier_id: RequestId,
    /// The [`SessionRecord::epoch`] of the last connection that has used the block.
    epoch: u32,
    /// No request with an id in the block follows this log index, unless the record has its id.
    log_index: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct UsedRequestIds {
    pub(crate) blocks: SharedMap<(SessionId, u64), Block>,
}

impl SessionRecord {
    /// Records `request_id` and returns true if it is new without a lookup in [`UsedRequestIds`].
    #[inline(always)]
    pub(crate) fn try_advance_request_id(&mut self, request_id: RequestId) -> bool {
        let highest_id = self.highest_request_id;
        if request_id > highest_id && (request_id.0 ^ highest_id.0) >> BLOCK_BITS == 0 {
            self.highest_request_id = request_id;
            return true;
        }
        request_id < FIRST_NATIVE_ID
    }
}

impl UsedRequestIds {
    /// Records `request_id` for the connection of `record`, and returns its block.
    fn record_id(&mut self, record: &SessionRecord, request_id: RequestId, index: u64) -> &Block {
        let block = self.blocks.entry((record.session, request_id.0 >> BLOCK_BITS)).or_default();
        if std::mem::replace(&mut block.epoch, record.epoch) != record.epoch {
            block.highest_earlier_id = block.highest_id;
        }
        (block.highest_id, block.log_index) = (block.highest_id.max(request_id), index);
        block
    }

    /// Moves the highest id of `record` into its block.
    fn take_highest_id(&mut self, record: &mut SessionRecord, index: u64) {
        let highest_id = std::mem::take(&mut record.highest_request_id);
        if highest_id >= FIRST_NATIVE_ID {
            self.record_id(record, highest_id, index);
        }
    }

    fn remove_expired_blocks(&mut self, after_key: (SessionId, u64), retention_boundary: u64) {
        let blocks = self.blocks.get_shard_mut(&after_key);
        let following = blocks.range((Excluded(after_key), Unbounded)).chain(&*blocks);
        let expired = (following.take(EXPIRY_SAMPLE_LENGTH))
            .filter(|(_, block)| block.log_index < retention_boundary);
        for key in Vec::from_iter(expired.map(|(&key, _)| key)) {
            blocks.remove(&key);
        }
    }
}

impl Ledger {
    /// Makes the ids of the session's current connection those of an earlier one.
    pub(crate) fn close_request_ids(&mut self, session: SessionId) {
        if self.rules_version >= 4
            && let Some(record) = self.sessions.records.get_mut(session)
        {
            self.used_request_ids.take_highest_id(record, self.applied_index + 1);
        }
    }

    /// Records the id of an admitted request. Declines the request and returns false if an earlier
    /// connection has used that id, or a higher one of its block.
    #[cold]
    pub(crate) fn claim_request_id(
        &mut self,
        command: &RequestCommand,
        sink: &mut impl OutputSink,
    ) -> bool {
        let RequestCommand { session, request_id, .. } = *command;
        let record = self.sessions.records.get_mut(session).expect("the request is admitted");
        let (used_ids, index) = (&mut self.used_request_ids, self.applied_index + 1);
        let key = (session, request_id.0 >> BLOCK_BITS);
        let is_block_new = !used_ids.blocks.contains_key(&key);
        used_ids.take_highest_id(record, index);
        let block = used_ids.record_id(record, request_id, index);
        let is_new = request_id > block.highest_earlier_id;
        record.highest_request_id = block.highest_id;
        if is_block_new {
            used_ids.remove_expired_blocks(key, self.retention_boundary);
        }
        if !is_new {
            sink.handle_used_request_id(record.gateway, command);
        }
        is_new
    }

    #[cfg(test)]
    pub(crate) fn count_request_id_blocks(&self) -> usize {
        self.used_request_ids.blocks.count_entries()
    }
}
