//! Who may use the venue: the reference data and logins, and the member connection that the order
//! and feed ports authenticate against them.

mod connection;
mod logins;
mod reference;

pub use connection::{Acceptor, Connection, Logout, authenticate, check_credentials};
pub use logins::{Grant, LoginRecord, Logins, SecretHashes};
pub use reference::{
    FirmLimits, FirmRecord, Reference, ReferenceChange, ReferenceError, ReferenceRecord,
};
