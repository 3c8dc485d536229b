//! The venue's side of a FIX session, driven by literal messages in virtual time.

mod bounded_work;
mod copies;
mod daily_restart;
mod expiry;
mod fields;
mod fixture;
mod known_issues;
mod member_rejects;
mod quotes;
mod recovery;
mod refusal_model;
mod rewinds;
mod session;
