//! The rules that only logs before the current rules version need. None of them may change.

pub(crate) mod offer_check;
pub(crate) mod purchase_guard;
mod request_ids;
mod schedule;
