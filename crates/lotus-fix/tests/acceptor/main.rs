//! The venue's side of a FIX session, driven by literal messages in virtual time.

mod fixture;
mod recovery;
mod session;
