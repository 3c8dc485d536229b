//! The venue's side of a FIX session, driven by literal messages in virtual time.

mod bounded_work;
mod copies;
mod expiry;
mod fields;
mod fixture;
mod recovery;
mod refusal_model;
mod rewinds;
mod session;
