//! The request ids that a session's earlier connections have used (`journal/request-ids.md`).
//!
//! A login may state its first id, so a gateway cannot tell whether an id is new. A connection's ids
//! rise from a random start, so the highest one in each block of ids describes them all. The
//! session's record has the highest id of its current block, and a higher one needs no lookup.
//! No block is ever removed: without it, a used id could not be told from a new one.

use crate::copy_on_write::SharedMap;
use crate::sessions::SessionRecord;
use crate::{Ledger, OutputSink, RequestCommand};
use lotus_types::{RequestId, SessionId};
use serde::{Deserialize, Serialize};

/// A random first id is in a given block with a chance of 2^-34.
const BLOCK_BITS: u32 = 28;
/// Lower ids are those of FIX requests, which a gateway assigns.
const FIRST_NATIVE_ID: RequestId = RequestId(1 << 53);

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Block {
    /// The number of ids from the start of the block through the highest used one.
    used_count: u32,
    /// The `used_count` of the connections before that of `epoch`, whose requests can be reordered.
    earlier_used_count: u32,
    /// The [`SessionRecord::epoch`] of the last connection that has used the block.
    epoch: u32,
}

fn get_block_offset(request_id: RequestId) -> u32 {
    request_id.0 as u32 & ((1 << BLOCK_BITS) - 1)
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
    fn record_id(&mut self, record: &SessionRecord, request_id: RequestId) -> &Block {
        let block = self.blocks.entry((record.session, request_id.0 >> BLOCK_BITS)).or_default();
        if std::mem::replace(&mut block.epoch, record.epoch) != record.epoch {
            block.earlier_used_count = block.used_count;
        }
        block.used_count = block.used_count.max(get_block_offset(request_id) + 1);
        block
    }

    /// Moves the highest id of `record` into its block.
    fn take_highest_id(&mut self, record: &mut SessionRecord) {
        let highest_id = std::mem::take(&mut record.highest_request_id);
        if highest_id >= FIRST_NATIVE_ID {
            self.record_id(record, highest_id);
        }
    }
}

impl Ledger {
    /// Makes the ids of the session's current connection those of an earlier one.
    pub(crate) fn close_request_ids(&mut self, session: SessionId) {
        if self.rules_version >= 4
            && let Some(record) = self.sessions.records.get_mut(session)
        {
            self.used_request_ids.take_highest_id(record);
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
        let (used_ids, offset) = (&mut self.used_request_ids, get_block_offset(request_id));
        // A connection's first request, or one that a cancel has overtaken, changes no block.
        let (highest_id, block_number) = (record.highest_request_id, request_id.0 >> BLOCK_BITS);
        if (highest_id.0 == 0 || highest_id.0 >> BLOCK_BITS == block_number)
            && used_ids.blocks.get(&(session, block_number)).is_none_or(|block| {
                highest_id.0 != 0
                    && block.epoch == record.epoch
                    && offset >= block.earlier_used_count
            })
        {
            record.highest_request_id = highest_id.max(request_id);
            return true;
        }
        used_ids.take_highest_id(record);
        let block = used_ids.record_id(record, request_id);
        let is_new = offset >= block.earlier_used_count;
        record.highest_request_id =
            RequestId(request_id.0 + u64::from(block.used_count - 1 - offset));
        if !is_new {
            sink.handle_used_request_id(record.gateway, command);
        }
        is_new
    }
}
