//! The request ids that one connection may use.
//!
//! They start at a random value and rise in bounded steps. An id of another client, or of a run that
//! has ended, is therefore outside the range, and nothing about earlier connections is stored.

use lotus_types::RequestId;
use std::ops::Range;

/// The possible values of `first_request_id`. They are above the ids of FIX requests and of earlier
/// releases, which are Unix microseconds, and fit a signed integer.
pub const FIRST_REQUEST_ID_RANGE: Range<u64> = 1 << 53..1 << 63;

/// The most by which a request id may exceed the connection's previous one.
pub const MAX_REQUEST_ID_STEP: u64 = 1 << 24;

/// Maps a uniformly `random` value to a `first_request_id`. Half of the range remains above it.
pub fn issue_first_request_id(random: u64) -> RequestId {
    let Range { start, end } = FIRST_REQUEST_ID_RANGE;
    RequestId(start + random % (end / 2 - start))
}

/// Returns whether `request_id` is valid after `previous_id`, which is initially
/// `first_request_id` minus 1.
#[inline]
pub fn is_next_request_id(previous_id: RequestId, request_id: RequestId) -> bool {
    request_id > previous_id && request_id.0 - previous_id.0 <= MAX_REQUEST_ID_STEP
}
