//! Before rules 4, members chose their request ids, and a partition ignored a request whose id an
//! earlier connection of the session had passed.

use crate::attach::InitialPosition;
use crate::sessions::SessionRecord;
use lotus_types::RequestId;

/// Under rules 3 an id from this one on never counts as the session's highest. A session that has
/// used one under earlier rules starts again at 1.
const FIRST_EXHAUSTED_REQUEST_ID: RequestId = RequestId(u64::MAX << 32);

impl SessionRecord {
    /// Returns the highest id that precedes a new connection.
    pub(crate) fn start_request_ids(&mut self) -> RequestId {
        if self.highest_request_id >= FIRST_EXHAUSTED_REQUEST_ID {
            self.highest_request_id = RequestId(0);
        }
        self.highest_request_id
    }

    /// Records `request_id`, or returns `None` if it precedes the connection's `position`.
    #[cold]
    pub(crate) fn admit_request_id(
        &mut self,
        request_id: RequestId,
        position: Option<&InitialPosition>,
        rules_version: u16,
    ) -> Option<()> {
        if request_id <= self.highest_request_id {
            return position.is_none_or(|position| request_id > position.request_id).then_some(());
        }
        if request_id < FIRST_EXHAUSTED_REQUEST_ID || rules_version < 3 {
            self.highest_request_id = request_id;
        }
        Some(())
    }
}
