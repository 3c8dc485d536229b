//! The rules that only logs before the current rules version need. None of them may change.

pub(crate) mod offer_check;
mod request_ids;
mod schedule;
